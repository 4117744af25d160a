//! A test for the source in rules-2.tar.xz. It saves federations in many states, just as they vote to upgrade.
//! `lab/upgrade/save` runs it, and `save-3.rs` takes each of them on to the next upgrade.

use bitcoin::{Amount, Network, TxOut, consensus::serialize};
use federation::{
    Amendment, FeeRate, Genesis, Key, Params, Purpose, RULES, State, accounts::Accounts, governance::Action,
    settlement::Memo,
};

use crate::world::{BTC, World, sats};

const ALICE: Key = Key([0xa1; 32]);
const BOB: Key = Key([0xb0; 32]);

fn save(name: &str, world: World) {
    let amendment = world.state.amendment();
    save_after(name, world, amendment);
}

fn save_after(name: &str, mut world: World, amendment: Amendment) {
    world.vote(Action::Amend(Amendment { rules: RULES.next(), ..amendment }.into()));
    assert_eq!(world.state.volume().rules, RULES.next());
    let books = world.state.books();
    let sums = [books.assets(), books.balances, books.liabilities()].map(Amount::to_sat);
    let flights: Vec<_> = world.state.vault().flights().map(|it| serialize(&it.planned.unsigned())).collect();
    let chain: Vec<_> = world.chain.iter().map(serialize).collect();
    let mempool: Vec<_> =
        world.mempool.iter().map(|(tx, rate, signer)| (serialize(tx), rate, signer)).collect();
    let ledger = (chain, mempool, world.market);
    let all = (&world.genesis, &world.balances, world.state.snapshot(), sums, flights, ledger);
    let folder = std::env::var("SAVE_TO").unwrap();
    std::fs::write(format!("{folder}/{name}.bin"), postcard::to_stdvec(&all).unwrap()).unwrap();
}

fn priced() -> Params {
    Params {
        fee_cover_percent: 125,
        min_deposit: sats(40_000),
        pool_coins: 20,
        seasoning_blocks: 4,
        reorg_memory_blocks: 4,
        ..Params::default()
    }
}

fn funded(params: Params) -> World {
    let mut world = World::funded(params, &[BTC; 30]);
    world.advance(10);
    pay_out(&mut world);
    world.settle();
    world
}

fn pay_out(world: &mut World) {
    world.withdraw(100_000);
    world.wait(500);
}

fn has_flight(world: &World, test: impl Fn(&Purpose) -> bool) -> bool {
    world.state.vault().flights().any(|it| test(&it.planned.purpose))
}

#[test]
fn flat_fees_with_an_open_batch() {
    let mut world = World::small();
    pay_out(&mut world);
    world.withdraw(20_000);
    save("flat-fees", world);
}

#[test]
fn paused() {
    let mut world = funded(priced());
    world.vote_to_pause(0..2, true);
    save("paused", world);
}

#[test]
fn halted() {
    let mut world = funded(priced());
    world.pay(&world.address(0), &[500_000], Some(Memo::Account(ALICE)));
    pay_out(&mut world);
    world.advance(7);
    let lost = world.reorganise(7);
    world.advance(8);
    world.mine_these(lost);
    assert!(world.state.awaits_resume());
    save("halted", world);
}

#[test]
fn stranded() {
    let mut world = World::small();
    let fork = world.tip();
    world.pay(&world.address(0), &[5_000_000], Some(Memo::Account(world.account())));
    world.settle();
    world.withdraw(4_000_000);
    world.wait(500);
    world.mempool.clear();
    world.reorganise(6);
    world.advance(8);
    world.resume(fork);
    assert!(world.state.vault().lost_with_deposits().len() > 1);
    save("stranded", world);
}

#[test]
fn with_a_rotation_in_the_same_vote() {
    let world = funded(priced());
    let Action::Rotate { committee, .. } = world.rotation(2..6) else { unreachable!() };
    let amendment = Amendment { committee: Some(committee), ..world.state.amendment() };
    save_after("rotating", world, amendment);
}

#[test]
fn in_mid_sweep() {
    let mut world = funded(priced());
    world.rotate(2..6);
    world.advance(2);
    pay_out(&mut world);
    assert!(has_flight(&world, |it| matches!(it, Purpose::Sweep)));
    save("in-mid-sweep", world);
}

#[test]
fn with_a_child() {
    let mut world = funded(priced());
    pay_out(&mut world);
    world.market = FeeRate(100);
    while !has_flight(&world, |it| matches!(it, Purpose::Child { .. })) {
        world.advance(1);
    }
    save("with-a-child", world);
}

#[test]
fn with_an_oversized_payout() {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[150_000; 400]);
    world.withdraw(40_000_000);
    world.wait(500);
    assert!(world.state.vault().flights().any(|it| it.planned.version == 2 && it.planned.is_payout()));
    save("oversized", world);
}

#[test]
fn with_a_move_and_a_block_that_is_only_agreed() {
    let mut world = funded(priced());
    world.rotate(2..6);
    while !world.is_retired(0) {
        world.advance(1);
    }
    world.pay(&world.address(0), &[700_000], Some(Memo::Account(ALICE)));
    world.pay(&world.address(1), &[600_000], None);
    world.advance(4);
    let ours = TxOut { value: sats(500_000), script_pubkey: world.address(1) };
    let memo = |account| TxOut { value: Amount::ZERO, script_pubkey: Memo::Account(account).script() };
    world.unsigned.insert(federation::Epoch(0));
    world.advance(6);
    world.send(vec![ours.clone(), ours, memo(BOB), memo(ALICE)]);
    world.advance(5);
    world.mine();
    world.post_reports();
    world.step();
    assert!(world.state.wanted_chunks().count() > 0);
    assert!(has_flight(&world, |it| matches!(it, Purpose::Move { .. })));
    save("only-agreed", world);
}

#[test]
fn with_too_little_seasoning_on_signet() {
    let params = Params { seasoning_blocks: 2, reorg_memory_blocks: 8, ..priced() };
    let mut world = World::at_genesis(params, 27 * BTC);
    world.genesis = world.genesis.replace(&format!("{:?}", Network::Regtest.to_string()), "\"signet\"");
    let genesis = Genesis::parse(&world.genesis).unwrap();
    let accounts = Accounts::opening(genesis.charter.balances.as_ref().unwrap(), &world.balances[..]);
    world.state = State::new(&genesis, accounts.unwrap());
    world.step_by(0);
    world.finish_ceremony();
    world.pay(&world.address(0), &[BTC; 30], Some(Memo::Reserve));
    world.advance(30);
    world.pay(&world.address(0), &[600_000], None);
    world.settle();
    assert_eq!(world.state.network(), Network::Signet);
    save("short-seasoning", world);
}
