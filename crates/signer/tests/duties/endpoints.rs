//! Where signers call one another.

use bitcoin::{Amount, TxOut};
use federation::{Card, Epoch, settlement::Memo};
use signer::{Action, Input, Signer, Time};

use crate::world::World;

#[test]
fn a_retired_keys_signers_call_one_another_where_their_newest_cards_say() {
    let mut world = World::funded(4, 8, 10);
    world.bequeaths = false;
    let old_address = world.state.active().unwrap().group_key.script();
    let node = &mut world.net.nodes[1];
    node.card = Card::new("s1", "moved:1", &node.identity, &node.encryption, &node.custodian);
    for members in [0..4, 4..8] {
        world.rotate(members);
        world.run_until("retirement", |world| world.state.unretired_epochs().count() == 1);
    }
    let memo = Memo::Account(world.net.nodes[0].card.identity).script();
    let outputs = [(Amount::ONE_BTC, old_address), (Amount::ZERO, memo)];
    let outputs = outputs.map(|(value, script_pubkey)| TxOut { value, script_pubkey });
    world.ledger.pay(world.now_us(), outputs.into(), world.now_us()).unwrap();
    world.run_until("a move", |world| world.state.vault().flights().any(|it| it.planned.signer == Epoch(0)));

    let (caller, mover) = (&world.net.nodes[0], world.net.nodes[1].card.identity);
    let mut signer = Signer::new(caller.card.identity, vec![caller.encryption.clone()]);
    let actions = signer.step(Time::ZERO, [Input::Log { state: world.state.clone(), caught_up: true }]);
    let endpoint = actions.iter().find_map(|action| match action {
        Action::Connect(peers) => peers.get(&mover),
        _ => None,
    });
    assert_eq!(endpoint.unwrap(), "moved:1");
}
