//! What lies in pages: accounts in their hundreds of thousands, against a plain model, and coins.

use std::collections::BTreeSet;

use federation::{
    Amount, Digest, Epoch, Genesis, Key, Params, State,
    accounts::{Accounts, MAX_CHANGES},
    genesis::BalancesFile,
    governance::Action,
    page::{self, Page, SLOTS},
    state::BadSnapshot,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{BTC, World};

const FOUNDERS: usize = 2 * SLOTS;

/// They all start alike, as a stranger's would who tries to crowd one page or bucket.
fn key(index: usize) -> Key {
    let mut bytes = [7; 32];
    bytes[24..].copy_from_slice(&(index as u64).to_be_bytes());
    Key(bytes)
}

/// Founders with 1,000 sat each, and this many later accounts with 1 sat each.
fn accounts(later: usize) -> Accounts {
    let balances = (0..FOUNDERS).map(|index| (key(index), Amount::from_sat(1_000))).collect();
    let (described, file) = BalancesFile::encode("b", balances).unwrap();
    let mut accounts = Accounts::opening(&described, &file[..]).unwrap();
    (FOUNDERS..FOUNDERS + later).for_each(|index| accounts.credit(key(index), Amount::ONE_SAT));
    accounts
}

fn state_of(accounts: &Accounts) -> State {
    State::new(&Genesis::parse(&World::at_genesis(Params::default(), 0).genesis).unwrap(), accounts.clone())
}

fn copies(state: &State) -> Vec<Page> {
    state.pages().map(|page| Page::new(page.bytes())).collect()
}

#[test]
fn folding_loses_no_balance_and_a_restored_state_folds_alike() {
    let (mut rng, later) = (ChaCha8Rng::seed_from_u64(1), MAX_CHANGES + 3 * SLOTS + 5);
    let (mut ours, mut model) = (accounts(later), [vec![1_000; FOUNDERS], vec![1; later]].concat());
    let (before, model_before) = (state_of(&ours), model.clone());
    let opening = state_of(&accounts(0));
    let mut twin = opening.restore_with(&before.snapshot(), copies(&before)).unwrap().accounts().clone();
    // In order, so that every page has its turn, and with amounts of every width.
    for index in (0..model.len()).chain(0..4 * SLOTS) {
        let new =
            if rng.gen_ratio(1, 100_000) { 1 << 45 } else { rng.gen_range(0..1 << (index / SLOTS % 28)) };
        for accounts in [&mut ours, &mut twin] {
            accounts.debit(key(index), Amount::from_sat(model[index]));
            accounts.credit(key(index), Amount::from_sat(new));
        }
        model[index] = new;
    }
    let after = state_of(&ours);
    assert!(after.snapshot() == state_of(&twin).snapshot());
    assert_eq!(after.pages().count(), model.len().div_ceil(SLOTS) + later / SLOTS, "every page was folded");
    assert!(after.snapshot().len() < 8 * MAX_CHANGES);
    let restored = opening.restore_with(&after.snapshot(), copies(&after)).unwrap();
    for (state, model) in [(restored, model), (before, model_before)] {
        let balances = (0..=model.len()).map(|index| state.accounts().balance(&key(index)));
        assert!(balances.eq(model.into_iter().map(|sats| Some(Amount::from_sat(sats))).chain([None])));
    }
}

#[test]
fn a_full_page_of_keys_or_of_owners_never_changes() {
    let mut accounts = accounts(SLOTS);
    // Founders, later accounts and strangers, most of them twice.
    let owner = |address: u32| key(address as usize * 7 % (FOUNDERS + 2 * SLOTS));
    let (mut names, mut opened) = (BTreeSet::new(), 0);
    for _ in 0..3 {
        for _ in 0..2 * SLOTS + 1 {
            opened += 1;
            assert_eq!(accounts.open_address(owner(opened)), opened);
        }
        let state = state_of(&accounts);
        let earlier = std::mem::replace(&mut names, state.pages().map(Page::name).collect());
        assert!(earlier.is_subset(&names) && names.len() > 2);
        assert!(state.pages().all(|page| page.bytes().len() <= page::MAX_BYTES));
        assert!(state.snapshot().len() < 40 * SLOTS);
    }
    assert!((1..=opened).all(|address| accounts.owner(address) == Some(owner(address))));
    assert_eq!([0, opened + 1].map(|address| accounts.owner(address)), [None; 2]);
    assert_eq!(accounts.balance(&key(FOUNDERS + SLOTS)), None, "an address opens no balance");
}

#[test]
fn two_branches_can_give_one_number_to_different_accounts() {
    let [mut one, mut other] = std::array::repeat(accounts(SLOTS - 1));
    let keys = [Key([1; 32]), Key([2; 32])];
    one.credit(keys[0], Amount::ONE_SAT);
    other.credit(keys[1], Amount::ONE_BTC);
    assert_eq!(keys.map(|key| one.balance(&key)), [Some(Amount::ONE_SAT), None]);
    assert_eq!(keys.map(|key| other.balance(&key)), [None, Some(Amount::ONE_BTC)]);
}

#[test]
fn a_snapshot_takes_only_the_pages_that_it_names() {
    let state = state_of(&accounts(2 * SLOTS));
    let (snapshot, pages) = (state.snapshot(), copies(&state));
    assert_eq!(page::named_in(&snapshot[..]), Some(pages.iter().map(Page::name).collect()));
    let ([first, second], other) = ([&pages[0], &pages[1]], &Page::new(vec![0; page::MAX_BYTES]));
    let restore =
        |pages: &[&Page]| state.restore_with(&snapshot, pages.iter().copied().cloned().collect()).err();
    assert_eq!(restore(&[first, second]), None);
    for wrong in [&[first][..], &[second, first], &[first, other], &[first, second, second]] {
        assert_eq!(restore(wrong), Some(BadSnapshot::Damaged));
    }
}

/// What a snapshot must write, if these pages are on the disk. They then include its own.
fn written(state: &State, stored: &mut BTreeSet<Digest>) -> usize {
    let new = state.pages().filter(|page| stored.insert(page.name()));
    state.snapshot().len() + new.map(|page| page.bytes().len()).sum::<usize>()
}

#[test]
fn no_snapshot_writes_free_or_swept_coins_again_and_a_restored_state_rewinds_alike() {
    const COINS: u64 = 20_000;
    // Most of the value is in pieces, so nothing is merged.
    let coins = Vec::from_iter((0..COINS).map(|it| if it < 400 { BTC } else { 100_000 + it }));
    let mut world = World::funded(Params::default(), &coins);
    let (mut stored, all) = (BTreeSet::new(), 48 * COINS as usize);
    assert!(written(&world.state, &mut stored) > all / 2);
    world.withdraw(50_000);
    world.wait(500);
    world.settle();
    let again = written(&world.state, &mut stored);
    assert!(again < all / 4, "{again} bytes");

    let (fork, free) = (world.tip(), world.state.vault().pool(Epoch(0)).unwrap().count());
    world.rotate(4..8);
    world.wait(2_000);
    world.advance(20);
    assert!(world.state.vault().pool(Epoch(0)).is_none());
    assert!(written(&world.state, &mut stored) > all / 2, "a rewind needs the sweeps' inputs");
    world.advance(1);
    let again = written(&world.state, &mut stored);
    assert!(again < all / 4, "{again} bytes");

    world.twin = Some(world.state.restore_with(&world.state.snapshot(), copies(&world.state)).unwrap());
    world.reorganise((world.tip().0 - fork.0) as usize);
    (0..25).for_each(|_| world.mine_these(Vec::new()));
    world.report();
    world.vote(Action::Resume { height: fork });
    let flights = world.state.vault().flights().filter(|it| it.orphaned && it.planned.signer == Epoch(0));
    assert_eq!(flights.map(|it| it.planned.inputs.len() as u64).sum::<u64>(), free);
    assert_eq!(world.twin.as_ref().unwrap().snapshot(), world.state.snapshot());
}
