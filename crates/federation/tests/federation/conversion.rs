//! States that the last release has really written are taken over whole, and go on. `lab/upgrade/save` has made them.
//! Those named `from-N-…` were written under rules N, and have had one vote under each later release.

use bitcoin::{Amount, Network, consensus};
use federation::{
    AddressNumber, Epoch, Event, FeeRate, Genesis, Height, Key, RULES, State, Statement,
    accounts::Accounts,
    deposits::HoldReason,
    governance::{Action, Motion},
    page::Page,
    state::BadSnapshot,
};

use crate::world::World;

const ALICE: Key = Key([0xa1; 32]);
const BOB: Key = Key([0xb0; 32]);

/// The chain, the mempool with fee rates and signers, and the market's rate.
type Ledger = (Vec<Vec<u8>>, Vec<(Vec<u8>, FeeRate, Option<Epoch>)>, FeeRate);
/// The genesis file, the opening balances, the snapshot, its pages, its books, its flights' bytes, and the ledger.
type Saved = (String, Vec<u8>, Vec<u8>, Vec<Vec<u8>>, [u64; 3], Vec<Vec<u8>>, Ledger);

fn load(name: &str) -> (State, Saved) {
    let bytes = std::fs::read(format!("{}/tests/version-4/{name}.bin", env!("CARGO_MANIFEST_DIR")));
    let saved: Saved = postcard::from_bytes(&bytes.unwrap()).unwrap();
    let genesis = Genesis::parse(&saved.0).unwrap();
    let accounts = Accounts::opening(genesis.charter.balances.as_ref().unwrap(), &saved.1[..]).unwrap();
    (State::new(&genesis, accounts), saved)
}

/// The books, every flight's bytes and the market's rate must be the same.
fn take_over(name: &str) -> World {
    let (opening, (_, _, snapshot, pages, sums, flights, (chain, mempool, market))) = load(name);
    let state = opening.restore_with(&snapshot, pages.iter().map(|it| Page::new(&it[..])).collect()).unwrap();
    let books = state.books();
    assert_eq!([books.assets(), books.balances, books.liabilities()].map(Amount::to_sat), sums);
    assert!(state.rules() == RULES && state.recount() && books.is_balanced());
    let ours = state.vault().flights().map(|flight| consensus::serialize(&flight.planned.unsigned()));
    assert_eq!(ours.collect::<Vec<_>>(), flights);
    assert_eq!(state.market_fee_rate(), market);
    assert_eq!(
        opening.restore_with(&state.snapshot(), state.pages().cloned().collect()).unwrap().snapshot(),
        state.snapshot()
    );

    let chain = chain.iter().map(|block| consensus::deserialize(block).unwrap()).collect();
    let pooled =
        |(bytes, rate, signer): &(Vec<u8>, _, _)| (consensus::deserialize(bytes).unwrap(), *rate, *signer);
    let mut world = World::taken_over(state, chain, mempool.iter().map(pooled).collect());
    world.market = market;
    world
}

/// It pays a withdrawal during a handover, which ends with nothing left in flight or unpaid.
fn hand_over(mut world: World) {
    world.market = FeeRate::per_vb(1);
    world.advance(20);
    let old = world.state.active().unwrap().epoch;
    world.rotate(6..10);
    let answer = world.withdraw(50_000);
    assert!(matches!(answer, Event::Accepted { .. }), "{answer:?}");
    world.wait(500);
    world.advance(80);
    assert!(world.state.epochs().take(old.0 as usize + 1).all(|epoch| epoch.retired_time.is_some()));
    assert_eq!((world.state.vault().flights().count(), world.state.books().unsettled.count), (0, 0));
    world.bequeath();
    assert!(world.state.recount());
}

#[test]
fn payouts_children_and_sweeps_that_were_in_flight_settle() {
    for name in ["flat-fees", "oversized", "with-a-child", "in-mid-sweep"] {
        println!("{name}");
        let world = take_over(&format!("from-2-{name}"));
        // The blocks under later rules may have planned more.
        let upgraded = world.state.volumes().find(|volume| volume.rules.0 > 2).unwrap().opened;
        let is_old = |at| world.state.uptime().since(at) >= world.state.now().since(upgraded);
        let old = || world.state.vault().flights().filter(|it| is_old(it.planned.planned_at));
        assert!(old().count() > 0 && old().all(|flight| flight.planned.hook().is_none()));
        hand_over(world);
    }
    for name in ["in-mid-sweep", "in-parts", "from-3-in-mid-sweep", "from-3-in-parts"] {
        println!("{name}");
        let world = take_over(name);
        assert!(world.state.vault().flights().count() > 1);
        hand_over(world);
    }
}

#[test]
fn a_pause_lasts() {
    for mut world in ["paused", "from-3-paused", "from-2-paused"].map(take_over) {
        assert!(matches!(world.withdraw(50_000), Event::Deferred { .. }));
        world.vote_to_pause(0..2, false);
        hand_over(world);
    }
}

#[test]
fn a_halt_can_still_be_ended() {
    for mut world in ["halted", "from-3-halted", "from-2-halted"].map(take_over) {
        let is_on_chain = |height: &u64| {
            world.state.settled_hash(Height(*height)) == Some(world.chain[*height as usize - 1].block_hash())
        };
        let fork = (1..=world.state.settled_height().0).rev().find(is_on_chain).unwrap();
        let credit = world.balance(ALICE);
        world.resume(Height(fork));
        world.advance(20);
        assert!(credit > 0 && world.balance(ALICE) == credit && world.state.vault().orphans().count() == 0);
        hand_over(world);
    }
}

#[test]
fn a_ceremony_that_the_same_vote_has_started_ends() {
    let mut rotating = take_over("rotating");
    rotating.finish_ceremony();
    for world in [rotating, take_over("from-3-rotating"), take_over("from-2-rotating")] {
        assert_eq!(world.state.active().unwrap().epoch, Epoch(1));
        hand_over(world);
    }
}

#[test]
fn a_block_that_was_only_agreed_is_read_by_the_new_rule_for_memos() {
    let mut world = take_over("from-2-only-agreed");
    assert_eq!(world.state.agreed_height(), world.state.settled_height());
    world.advance(20);
    let mut reasons: Vec<_> = world.state.held_deposits().map(|held| held.reason as u8).collect();
    reasons.sort_unstable();
    let due = [HoldReason::Late, HoldReason::NoMemo, HoldReason::Ambiguous, HoldReason::Ambiguous];
    assert_eq!((reasons, world.balance(BOB)), (due.map(|it| it as u8).into(), 0));

    let held = world.state.held_deposits().map(|held| (held.deposit.outpoint, ALICE)).collect();
    world.vote(Action::Release(held));
    assert_eq!(world.state.held_deposits().count(), 0, "the late one's move has settled");
    hand_over(world);
}

/// The members' last reports still vote for the old reading, and one new report has them counted again.
#[test]
fn a_batch_that_has_settled_stays_credited_and_one_that_was_only_agreed_is_held() {
    let mut world = take_over("from-3-only-agreed");
    let credits = |world: &World| [ALICE, BOB].map(|account| world.balance(account));
    let (before, settled) = (credits(&world), world.state.settled_height());
    world.step();
    world.say(0, Statement::Report(world.honest_report()));
    world.step();
    assert_eq!(world.state.agreed_height(), settled);
    world.advance(2);
    let ambiguous = world.state.held_deposits().filter(|held| held.reason == HoldReason::Ambiguous);
    assert_eq!((ambiguous.count(), credits(&world)), (2, before));
    assert!(!before.contains(&0));
    hand_over(world);
}

#[test]
fn a_block_that_was_only_agreed_settles() {
    let mut world = take_over("only-agreed");
    world.advance(1);
    assert!(world.balance(BOB) > 0 && world.balance(ALICE) == world.balance(BOB));
    hand_over(world);
}

#[test]
fn a_fresh_opening_claims_only_what_was_mined_after_it() {
    let mut world = take_over("openings");
    world.settle();
    let balance = |number| world.balance(world.state.owner_of(AddressNumber(number)).unwrap());
    assert!(balance(1) == 0 && balance(2) > 400_000 && world.state.held_deposits().count() == 1);
}

/// The members' last votes were cast under rules 4, which named nothing. Restarted signers tell their tip before they have read.
#[test]
fn the_first_opening_after_the_upgrade_claims_nothing_that_was_mined_before_it() {
    let mut world = take_over("openings");
    let script = world.state.active().unwrap().group_key.at(AddressNumber(3)).unwrap().script();
    world.pay(&script, &[500_000], None);
    // The state holds nothing of a shallow block, so this may as well have been in the last one.
    let (payment, ..) = world.mempool.pop().unwrap();
    world.chain.last_mut().unwrap().txdata.push(payment);
    world.step();
    world.report_only_the_tip();
    let request = crate::addresses::opening(&mut world, &BOB);
    assert!(matches!(world.ask(&request), Some(Event::AddressOpened { number: AddressNumber(3), .. })));
    world.settle();
    assert_eq!((world.balance(BOB), world.state.held_deposits().count()), (0, 2));
}

#[test]
fn held_deposits_whose_moves_were_in_flight_are_released() {
    let mut world = take_over("held");
    world.advance(40);
    let held: Vec<_> = world.state.held_deposits().map(|held| (held.deposit.outpoint, ALICE)).collect();
    assert_eq!(held.len(), 45);
    world.vote(Action::Release(held));
    assert_eq!(world.state.held_deposits().count(), 0);
    hand_over(world);
}

#[test]
fn no_approval_outlives_the_upgrade_whether_or_not_it_was_handed_in() {
    assert_eq!(take_over("from-3-open-motion").state.open_motions().count(), 0);
    let mut world = take_over("open-motion");
    assert_eq!(world.state.open_motions().count(), 0);

    let ceremony = world.state.newest_ceremony();
    let action = Action::Disburse { account: world.account(), amount: Amount::from_sat(10_000) };
    let motion = Motion { ceremony: ceremony.id, expires: world.state.now() + 86_400_000, action };
    let bases = [ceremony.basis_of_votes(), world.state.basis_of_proposal(&motion)].map(Option::unwrap);
    for (basis, counts) in bases.iter().zip([false, true]) {
        for member in 0..4 {
            let custodian = &world.members[member].custodian;
            world.outbox.push(Statement::Propose(motion.clone()).seal_on(world.state.id(), basis, custodian));
        }
        world.step();
        assert_eq!(world.state.is_carried(&motion.id()), counts);
    }
}

#[test]
fn a_key_that_awaited_its_bequest_is_inherited_and_its_late_deposit_released() {
    for mut world in ["bequeathing", "from-3-bequeathing"].map(take_over) {
        world.bequeath();
        world.operators_leave = true;
        world.advance(30);
        let late = world.state.held_deposits().next().unwrap().deposit.outpoint;
        world.vote(Action::Release([(late, ALICE)].into()));
        assert!(world.balance(ALICE) > 600_000 && world.state.recount());
    }
}

#[test]
fn pages_of_addresses_keep_their_owners() {
    for mut world in ["addresses", "from-3-addresses"].map(take_over) {
        assert!(world.state.pages().count() > 0);
        let before = world.balance(world.account());
        world.settle();
        assert!(world.balance(world.account()) > before + 400_000);
        hand_over(world);
    }
}

#[test]
fn what_a_lost_deposit_has_stranded_is_still_missing() {
    let mut world = take_over("from-2-stranded");
    let missing = world.state.books().missing;
    world.advance(20);
    assert!(missing > Amount::ZERO && world.state.books().missing == missing);
    assert_eq!(world.state.books().unsettled.count, 1);
}

#[test]
fn short_seasoning_is_raised_and_no_rewind_reaches_a_coin_that_may_be_spent() {
    let mut world = take_over("from-2-short-seasoning");
    let (params, settled) = (world.state.params().clone(), world.state.settled_height());
    assert_eq!((params.seasoning_blocks, params.check_for(Network::Signet)), (8, Ok(())));
    let remembers = |back: u64| world.state.settled_hash(Height(settled.0 - back)).is_some();
    assert_eq!([remembers(2), remembers(3)], [true, false]);

    let is_releasable =
        |world: &World| world.state.releasable().contains(world.state.held_deposits().next().unwrap());
    world.advance(7);
    assert!(!is_releasable(&world) && world.state.young_coins().count() == 1);
    world.advance(1);
    assert!(is_releasable(&world) && world.state.young_coins().count() == 0);
}

#[test]
fn a_snapshot_that_is_cut_short_or_too_long_is_refused() {
    let (opening, (_, _, snapshot, ..)) = load("in-mid-sweep");
    let longer = [&snapshot[..], &[0]].concat();
    for bytes in (1..snapshot.len()).step_by(97).map(|length| &snapshot[..length]).chain([&longer[..]]) {
        assert_eq!(opening.restore(bytes).err(), Some(BadSnapshot::Inconvertible));
    }
}

/// Bug 481. Rules 4 did not note its address.
#[test]
fn counted_dust_takes_no_room_and_can_be_released_with_its_number() {
    let mut world = take_over("counted-dust");
    let (number, epoch, account) = (AddressNumber(7), Epoch(0), world.account());
    let key = world.state.active().unwrap().group_key.at(number).unwrap();
    assert_eq!(world.state.counted_dust_keys().count(), 0, "the upgrade has noted addresses one by one");
    let paid = world.chain.iter().zip(1..).find_map(|(block, height)| {
        let payment = block.txdata.iter().find(|it| it.output[0].script_pubkey == key.script())?;
        Some((bitcoin::OutPoint::new(payment.compute_txid(), 0), Height(height)))
    });
    let ((outpoint, height), amount) = (paid.unwrap(), Amount::from_sat(330));
    world.advance(10);
    let dust = federation::dust::Dust { outpoint, amount, epoch, number, height, account };
    world.vote(Action::ReleaseDust(vec![dust]));
    assert!(!world.state.has_counted_dust());
}
