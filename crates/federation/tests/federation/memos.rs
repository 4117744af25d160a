//! No deposit goes to an account that its transaction does not name beyond doubt, or that nobody can sign for.

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use federation::{
    Key,
    deposits::HoldReason,
    governance::{Action, Objection},
    settlement::Memo,
};

use crate::world::{World, sats};

const ALICE: Key = Key([0xa1; 32]);
const BOB: Key = Key([0xb0; 32]);
/// No point of the curve has this x.
const NO_KEY: Key = Key([3; 32]);

/// Settles one transaction, whose outputs are spelled by letters. Gives Alice's and Bob's credit, and why anything is held.
fn settle(world: &mut World, outputs: &str) -> (u64, u64, Vec<HoldReason>) {
    let data = |script_pubkey| TxOut { value: Amount::ZERO, script_pubkey };
    let alices = Memo::Account(ALICE).script().into_bytes();
    let output = |letter| match letter {
        '1' => TxOut { value: sats(100_000), script_pubkey: world.address(0) },
        '2' => TxOut { value: sats(200_000), script_pubkey: world.address(0) },
        'a' => data(Memo::Account(ALICE).script()),
        'b' => data(Memo::Account(BOB).script()),
        'r' => data(Memo::Reserve.script()),
        'x' => data(Memo::Account(NO_KEY).script()),
        // Alice's, a byte short; cut off inside its push; and without the push's length.
        's' => data([&[0x6a, 34], &alices[2..36]].concat().into()),
        'c' => data(alices[..30].to_vec().into()),
        'l' => data([&[0x6a], &alices[2..]].concat().into()),
        '=' => data(ScriptBuf::new_op_return([7; 76])),
        _ => data(ScriptBuf::new_op_return(b"other data")),
    };
    let outputs = outputs.chars().map(output).collect();
    let before: Vec<_> = world.state.held_deposits().map(|held| held.deposit.outpoint).collect();
    let credit = |world: &World| [ALICE, BOB].map(|account| world.balance(account));
    let earlier = credit(world);
    world.send(outputs);
    world.settle();
    let held = world.state.held_deposits().filter(|held| !before.contains(&held.deposit.outpoint));
    let reasons =
        held.inspect(|held| assert_eq!(held.deposit.account, None)).map(|held| held.reason).collect();
    (credit(world)[0] - earlier[0], credit(world)[1] - earlier[1], reasons)
}

#[test]
fn different_memos_are_held_in_every_order() {
    let mut world = World::small();
    let orders = (0..4usize.pow(4)).map(|it| [0, 2, 4, 6].map(|shift| ['1', 'a', '2', 'b'][it >> shift & 3]));
    let orders: Vec<String> =
        orders.map(String::from_iter).filter(|order| "1a2b".chars().all(|it| order.contains(it))).collect();
    assert_eq!(orders.len(), 24);
    for order in orders {
        assert_eq!(settle(&mut world, &order), (0, 0, vec![HoldReason::Ambiguous; 2]), "{order}");
    }
}

#[test]
fn a_bad_memo_in_a_batch_gives_nobody_the_output_before_it() {
    let mut world = World::small();
    for outputs in ["1x2b", "1s2b", "1c2b", "1l2b", "1a2x", "1a2s", "s12b", "1aa2b", "1ab2", "12ar", "1r2b"] {
        assert_eq!(settle(&mut world, outputs), (0, 0, vec![HoldReason::Ambiguous; 2]), "{outputs}");
    }
}

#[test]
fn other_data_and_a_repeated_memo_leave_no_doubt() {
    let mut world = World::small();
    for outputs in ["a1a2", "12aa", "-1a-2", "12=a"] {
        assert_eq!(settle(&mut world, outputs), (300_000, 0, vec![]), "{outputs}");
    }
    assert_eq!(settle(&mut world, "1s"), (0, 0, vec![HoldReason::NoMemo]));
}

#[test]
fn a_deposit_to_no_key_is_held_and_can_be_released_only_to_a_key() {
    let mut world = World::small();
    assert_eq!(settle(&mut world, "1x"), (0, 0, vec![HoldReason::BadMemo]));
    assert_eq!(world.state.accounts().balance(&NO_KEY), None);
    let deposit: OutPoint = world.state.held_deposits().next().unwrap().deposit.outpoint;
    let release = |account| Action::Release(vec![(deposit, account)]);

    let objection = world.state.check_motion(&world.motion(release(NO_KEY)));
    assert!(matches!(objection, Err(Objection::NoKey(NO_KEY))), "{objection:?}");
    world.vote(release(NO_KEY));
    assert_eq!(world.state.accounts().balance(&NO_KEY), None);
    world.vote(release(ALICE));
    assert_eq!(world.balance(ALICE), 100_000);
}
