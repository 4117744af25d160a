//! A test for the source in rules-4.tar.xz. It saves federations in many states, just as they vote to upgrade.
//! `lab/upgrade/save` runs it, and `crates/federation/tests/federation/conversion.rs` takes each of them over.

use bitcoin::{
    Amount,
    consensus::{deserialize, serialize},
};
use federation::{
    AddressNumber, Amendment, Epoch, Event, FeeRate, Genesis, Key, Params, Purpose, RULES, State, Statement,
    accounts::Accounts, governance::Action, page::Page, settlement::Memo,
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
    assert_eq!(world.state.volume().rules, RULES.next(), "{name}");
    let books = world.state.books();
    let sums = [books.assets(), books.balances, books.liabilities()].map(Amount::to_sat);
    let flights: Vec<_> = world.state.vault().flights().map(|it| serialize(&it.planned.unsigned())).collect();
    let chain: Vec<_> = world.chain.iter().map(serialize).collect();
    let mempool: Vec<_> =
        world.mempool.iter().map(|(tx, rate, signer)| (serialize(tx), rate, signer)).collect();
    let ledger = (chain, mempool, world.market);
    let pages: Vec<_> = world.state.pages().map(|page| page.bytes().to_vec()).collect();
    let all = (&world.genesis, &world.balances, world.state.snapshot(), pages, sums, flights, ledger);
    let folder = std::env::var("SAVE_TO").unwrap();
    std::fs::write(format!("{folder}/{name}.bin"), postcard::to_stdvec(&all).unwrap()).unwrap();
}

fn funded() -> World {
    let params = Params {
        fee_cover_percent: 125,
        min_deposit: sats(100_000),
        pool_coins: 20,
        seasoning_blocks: 4,
        reorg_memory_blocks: 4,
        ..Params::default()
    };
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

fn retire_the_first_key(world: &mut World) {
    world.rotate(2..6);
    while !world.is_retired(0) {
        world.advance(1);
    }
}

/// They vote again as soon as they may, so that all which only earlier rules could make is still there.
#[test]
fn each_that_rules_3_have_saved() {
    type Ledger = (Vec<Vec<u8>>, Vec<(Vec<u8>, FeeRate, Option<Epoch>)>, FeeRate);
    type Saved = (String, Vec<u8>, Vec<u8>, Vec<Vec<u8>>, [u64; 3], Vec<Vec<u8>>, Ledger);
    for file in std::fs::read_dir(std::env::var("TAKE_FROM").unwrap()).unwrap() {
        let path = file.unwrap().path();
        let (text, balances, snapshot, pages, _, _, (chain, mempool, market)): Saved =
            postcard::from_bytes(&std::fs::read(&path).unwrap()).unwrap();
        let genesis = Genesis::parse(&text).unwrap();
        let accounts = Accounts::opening(genesis.charter.balances.as_ref().unwrap(), &balances[..]).unwrap();
        let pages = pages.iter().map(|bytes| Page::new(&bytes[..])).collect();
        let state = State::new(&genesis, accounts).restore_with(&snapshot, pages).unwrap();
        let chain = chain.iter().map(|block| deserialize(block).unwrap()).collect();
        let pooled = |(bytes, rate, signer): &(Vec<u8>, _, _)| (deserialize(bytes).unwrap(), *rate, *signer);
        let mut world = World::taken_over(state, chain, mempool.iter().map(pooled).collect());
        (world.genesis, world.balances, world.market) = (text, balances, market);
        if world.state.running_ceremony().is_some() {
            world.finish_ceremony();
        }
        let name = path.file_stem().unwrap().display().to_string();
        save(&if name.starts_with("from-") { name } else { format!("from-3-{name}") }, world);
    }
}

#[test]
fn paused() {
    let mut world = funded();
    world.vote_to_pause(0..2, true);
    save("paused", world);
}

#[test]
fn halted() {
    let mut world = funded();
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
fn with_a_rotation_in_the_same_vote() {
    let world = funded();
    let Action::Rotate { committee, .. } = world.rotation(2..6) else { unreachable!() };
    let amendment = Amendment { committee: Some(committee), ..world.state.amendment() };
    save_after("rotating", world, amendment);
}

#[test]
fn in_mid_sweep_after_a_cut() {
    let mut world = funded();
    world.cut();
    world.report();
    world.rotate(2..6);
    world.advance(2);
    pay_out(&mut world);
    assert!(world.state.vault().flights().any(|it| matches!(it.planned.purpose, Purpose::Sweep)));
    save("in-mid-sweep", world);
}

#[test]
fn with_a_withdrawal_in_parts() {
    let mut world = World::funded(Params::default(), &[150_000; 400]);
    world.withdraw(40_000_000);
    world.wait(500);
    assert!(world.state.vault().flights().any(|it| it.planned.part.is_some()));
    save("in-parts", world);
}

#[test]
fn with_a_key_that_awaits_its_bequest() {
    let mut world = funded();
    retire_the_first_key(&mut world);
    world.pay(&world.address(0), &[700_000], Some(Memo::Account(ALICE)));
    world.settle();
    save("bequeathing", world);
}

#[test]
fn with_pages_of_addresses_and_a_payment_to_one() {
    let params = Params { address_step: 1 << 15, pool_coins: 20, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 30]);
    let owner = world.account();
    while world.state.pages().count() == 0 {
        for _ in 0..2_000 {
            let request = crate::addresses::opening(&mut world, &owner);
            world.post(&request);
        }
        assert!(world.step().iter().any(|it| matches!(it, Event::AddressOpened { .. })));
    }
    // The requests are forgotten, which keeps the file small.
    for _ in 0..40 {
        world.wait(20_000);
        world.advance(1);
    }
    let key = world.state.active().unwrap().group_key;
    world.pay(&key.at(AddressNumber(1)).unwrap().script(), &[500_000], None);
    save("addresses", world);
}

#[test]
fn with_a_motion_that_lacks_one_vote() {
    let mut world = funded();
    let motion = world.motion(Action::Disburse { account: world.account(), amount: sats(1_000) });
    (0..2).for_each(|voter| world.custodian_says(voter, Statement::Propose(motion.clone())));
    world.step();
    save("open-motion", world);
}

/// One deposit is credited and still seasons. Another is in a block that has not settled.
#[test]
fn with_a_deposit_in_a_block_that_is_only_agreed() {
    let mut world = funded();
    world.pay(&world.address(0), &[500_000], Some(Memo::Account(BOB)));
    world.advance(1);
    world.pay(&world.address(0), &[500_000], Some(Memo::Account(ALICE)));
    world.advance(5);
    world.mine();
    world.post_reports();
    world.step();
    assert!(world.state.wanted_chunks().count() > 0 && world.balance(BOB) > 0 && world.balance(ALICE) == 0);
    save("only-agreed", world);
}

/// Address 1 was paid before its opening, and address 2 after it. Neither payment has settled.
#[test]
fn with_fresh_openings() {
    let mut world = funded();
    let key = world.state.active().unwrap().group_key;
    world.pay(&key.at(AddressNumber(1)).unwrap().script(), &[500_000], None);
    world.advance(1);
    for _ in 0..2 {
        let (_, owner) = world.stranger();
        let request = crate::addresses::opening(&mut world, &owner);
        assert!(matches!(world.ask(&request), Some(Event::AddressOpened { .. })));
    }
    world.pay(&key.at(AddressNumber(2)).unwrap().script(), &[500_000], None);
    world.advance(1);
    save("openings", world);
}

/// The first key has deposits that are held, some of which are on their way to the second.
#[test]
fn with_held_deposits_in_mid_handover() {
    let mut world = funded();
    world.pay(&world.address(0), &[60_000; 40], None);
    world.advance(12);
    world.pay(&world.address(0), &[400_000; 5], None);
    world.rotate(2..6);
    world.advance(1);
    assert!(world.state.vault().flights().any(|it| matches!(it.planned.purpose, Purpose::Move { .. })));
    save("held", world);
}

/// It lies at an address that is watched and not open.
#[test]
fn counted_dust() {
    let mut world = funded();
    world.pay(&world.address(0), &[330; federation::dust::MAX_RECORDED], None);
    world.settle();
    let numbered = world.state.active().unwrap().group_key.at(AddressNumber(7)).unwrap();
    world.pay(&numbered.script(), &[330], None);
    world.settle();
    assert!(world.state.has_counted_dust());
    save("counted-dust", world);
}
