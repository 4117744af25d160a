//! Members find and spend coins at numbered addresses, and rebuild an agreed block's chunks whatever is watched since.

use bitcoin::{Amount, TxOut};
use federation::{AddressNumber, FeeRate, Key, Params, addresses::opening_script};
use signer::ledger::Question;

use crate::world::{World, ms};

const DEPOSIT: Amount = Amount::from_sat(100_000);

fn world() -> World {
    let params = Params { address_step: 1, max_fee_rate: FeeRate::per_vb(30), ..Params::default() };
    World::unfounded_with(params, 4, 4, 100).found(100)
}

impl World {
    fn owner(&self) -> Key {
        self.net.nodes[0].card.identity
    }

    fn open_address(&mut self) {
        let before = self.state.opened_addresses();
        self.request(0, opening_script(&self.owner()));
        self.run_until("the opening", |world| world.state.opened_addresses() > before);
    }

    fn key_at(&self, number: u32) -> Key {
        self.state.active().unwrap().group_key.at(AddressNumber(number)).unwrap()
    }

    fn pay_keys(&mut self, keys: &[Key]) {
        let outputs = keys.iter().map(|key| TxOut { value: DEPOSIT, script_pubkey: key.script() }).collect();
        self.ledger.pay(self.now_us(), outputs, self.now_us()).unwrap();
    }

    fn await_credit(&mut self, deposits: u64) {
        self.run_until("the credit", |it| {
            it.state.accounts().balance(&it.owner()) == Some(DEPOSIT * deposits)
        });
    }

    /// Pays address 1 and another key, and has that block agreed while its chunks are lost. Then more is watched, and
    /// every member restarts, so that nobody has the scan that it voted with.
    fn settle_after(&mut self, unwatched: Key, watch_it: impl FnOnce(&mut Self)) {
        self.chunk_delay = ms(1_000_000);
        self.pay_keys(&[unwatched, self.key_at(1)]);
        self.run_until("the vote", |world| world.state.wanted_chunks().next().is_some());
        watch_it(self);
        assert!(self.state.wanted_chunks().next().is_some());
        self.chunk_delay = ms(0);
        for node in 0..4 {
            self.net.kill(node);
            self.net.restart(node);
        }
        self.await_credit(1);
        assert_eq!(self.state.held_deposits().count(), 0);
    }
}

#[test]
fn the_ledger_takes_a_sweep_of_coins_at_several_addresses() {
    let mut world = world();
    for number in 1..=4 {
        world.open_address();
        world.pay_keys(&[world.key_at(number)]);
        world.await_credit(number.into());
    }
    world.rotate(0..4);
    world.await_retirement();
    let taken = world.planned.iter().filter(|(_, planned)| world.taken.contains_key(&planned.txid));
    assert_eq!(taken.flat_map(|(_, planned)| &planned.inputs).filter(|coin| coin.number.0 > 0).count(), 4);
}

/// Anyone can pay an address before it is watched. Settlement would stop for good if that changed a wanted chunk.
#[test]
fn a_chunk_that_was_agreed_before_a_step_can_be_rebuilt() {
    let mut world = world();
    world.open_address();
    world.settle_after(world.key_at(3), World::open_address);
}

/// The same goes for a key. A first play of the same world tells which key the ceremony will make.
#[test]
fn a_chunk_that_was_agreed_before_the_newest_key_was_watched_can_be_rebuilt() {
    let play = |paid| {
        let mut world = world();
        world.open_address();
        world.settle_after(paid, |world| world.rotate(0..4));
        world.key_at(0)
    };
    let foreseen = play(Key([7; 32]));
    assert_eq!(play(foreseen), foreseen);
}

/// To the duties, a table that is being built is a block that has not been read yet.
#[test]
fn members_that_cannot_scan_for_a_new_step_sign_payouts_and_vote_on_no_block() {
    let mut world = world();
    (0..4).for_each(|node| world.net.nodes[node].fails = |it| matches!(it, Question::Block { .. }));
    world.open_address();
    let agreed = world.state.agreed_height();
    world.pay_keys(&[world.key_at(1)]);
    assert!(world.waits_over(ms(4_000)).into_iter().all(|wait| wait < ms(1_000)));
    assert_eq!(world.state.agreed_height(), agreed);
    (0..4).for_each(|node| world.net.nodes[node].fails = |_| false);
    world.await_credit(1);
}
