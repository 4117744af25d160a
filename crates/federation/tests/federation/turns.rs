//! Who is early for a payout, and when the signers will be ready for the next.

use federation::{
    CeremonyId, Epoch, MemberSet, Params, PlanNumber, Planned, Statement, planner::Timing, settlement::Memo,
};

use crate::{
    members::Member,
    world::{BTC, World},
};

/// Between the east, the west, Europe, Asia and the south.
const ROUND_TRIPS_MS: [[u16; 5]; 5] = [
    [2, 70, 90, 170, 120],
    [70, 2, 150, 110, 170],
    [90, 150, 2, 210, 190],
    [170, 110, 210, 2, 250],
    [120, 170, 190, 250, 2],
];
/// Of 13 members, of whom 9 sign and 4 are early.
const SITES: [usize; 13] = [0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 4];
const EUROPE_AND_THE_SOUTH: [usize; 4] = [7, 8, 9, 12];

fn truth(from: usize, to: usize) -> u16 {
    ROUND_TRIPS_MS[SITES[from]][SITES[to]]
}

fn say_distances(world: &mut World, members: usize, word: impl Fn(usize, usize) -> u16) {
    let (position, ceremony) = (world.state.position(), world.ceremony().id);
    let size = world.ceremony().committee.members.len();
    for from in 0..members {
        let ms = (0..size).map(|to| word(from, to)).collect();
        world.say(from, Statement::Remoteness { position, ceremony, ms });
    }
    world.step();
}

/// Its members have said this under one key, and have made the next.
fn around_the_world(word: fn(usize, usize) -> u16) -> World {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 20]);
    world.members.push(Member::new(12, &mut world.rng));
    world.rotate(0..13);
    world.advance(40);
    say_distances(&mut world, 13, word);
    world.rotate(0..13);
    world.advance(40);
    world
}

fn seats(members: MemberSet) -> Vec<usize> {
    members.iter().map(usize::from).collect()
}

fn lists(world: &World) -> Vec<(Vec<usize>, Vec<usize>)> {
    let lists = world.state.early_lists(&world.ceremony());
    lists.iter().map(|list| (seats(list.without), seats(list.early))).collect()
}

fn pay(world: &mut World) -> Planned {
    world.withdraw(10_000);
    while world.state.batched().next().is_some() {
        world.step_by(25);
    }
    world.planned().rfind(|it| it.is_payout()).unwrap().clone()
}

#[test]
fn a_key_has_a_list_for_the_loss_of_each_site_that_it_can_spare() {
    let expected = [
        (vec![], EUROPE_AND_THE_SOUTH.to_vec()),
        (vec![0, 1, 2, 3], EUROPE_AND_THE_SOUTH.to_vec()),
        (vec![4, 5, 6], vec![9, 10, 11, 12]),
        (vec![7, 8, 9], vec![3, 10, 11, 12]),
        (vec![10, 11], EUROPE_AND_THE_SOUTH.to_vec()),
        (vec![12], vec![7, 8, 9, 10]),
    ];
    assert_eq!(lists(&around_the_world(truth)), expected);
}

#[test]
fn no_later_word_changes_a_keys_lists() {
    let mut world = around_the_world(truth);
    let before = lists(&world);
    say_distances(&mut world, 13, |from, to| truth(12 - from, 12 - to));
    assert_eq!(lists(&world), before);
    world.rotate(0..13);
    assert_ne!(lists(&world)[0], before[0], "the next key was to go by it");
}

#[test]
fn liars_cannot_make_themselves_near() {
    let world = around_the_world(|from, to| if SITES[from] >= 3 { 1 } else { truth(from, to) });
    assert_eq!(lists(&world)[0].1, EUROPE_AND_THE_SOUTH);
}

#[test]
fn whatever_is_said_no_list_has_more_than_2t_minus_n_minus_1_members() {
    let words: [fn(usize, usize) -> u16; 4] =
        [|_, _| 0, |_, _| 1, |_, _| u16::MAX, |from, to| (from * 7_919 + to * 31) as u16 % 50];
    for word in words {
        assert!(lists(&around_the_world(word)).iter().all(|(_, early)| early.len() == 4));
    }
}

#[test]
fn a_word_on_another_number_of_members_is_not_taken() {
    let mut world = World::small();
    let (position, author) = (world.state.position(), world.members[0].card.identity);
    for (ceremony, size) in [(0, 3), (0, 5), (1, 4)] {
        world.say(0, Statement::Remoteness { position, ceremony: CeremonyId(ceremony), ms: vec![9; size] });
    }
    world.say(0, Statement::Remoteness { position, ceremony: CeremonyId(0), ms: vec![7; 4] });
    world.step();
    assert_eq!(world.state.remoteness(&author, CeremonyId(0)), Some(&[7; 4][..]));
}

#[test]
fn a_payout_keeps_the_list_that_it_was_planned_with_while_later_ones_get_the_one_last_named() {
    let mut world = around_the_world(truth);
    world.publishes = false;
    world.unsigned.insert(Epoch(2));
    let early = |world: &World, payout| seats(world.state.cue(payout).early);
    let name = |world: &mut World, payout: &Planned, list| {
        let (signatures, timing) = (world.signatures(payout).unwrap(), Timing { list, ..Timing::default() });
        world.say(0, Statement::Signed { number: payout.number, signatures, timing });
        world.step();
        pay(world)
    };
    let [first, second] = [(); 2].map(|()| pay(&mut world));
    let third = name(&mut world, &first, 2);
    let fourth = name(&mut world, &second, 200);
    assert_eq!(early(&world, &second), EUROPE_AND_THE_SOUTH);
    assert_eq!(early(&world, &third), [9, 10, 11, 12]);
    assert_eq!(early(&world, &fourth), EUROPE_AND_THE_SOUTH, "there is no such list");
}

#[test]
fn a_founding_waits_for_all_founders_words_or_a_second_after_a_threshold() {
    let waits = |world: &World| world.state.awaits_remoteness(&world.ceremony());
    for (speakers, waits_at_first, waits_later) in [(2, true, true), (3, true, false), (4, false, false)] {
        let mut world = World::unfounded(Params::default(), 0);
        say_distances(&mut world, speakers, |from, to| if from.min(to) == 0 { 200 } else { 2 });
        assert_eq!(waits(&world), waits_at_first);
        world.wait(1_000);
        assert_eq!(waits(&world), waits_later);
    }
}

#[test]
fn payouts_share_a_turn_only_once_custodians_have_voted_for_that() {
    let mut world = World::funded(Params { pool_coins: 100, ..Params::default() }, &[BTC; 100]);
    let behind = |world: &mut World| {
        world.unsigned.insert(Epoch(0));
        for _ in 0..2_000 {
            let request = world.request(1_000);
            world.post(&request);
        }
        world.step();
        let payouts = world.state.vault().unsigned_payouts().map(|it| &*it.planned);
        let behind = Vec::from_iter(payouts.take(5).map(|it| it.number.since(world.state.cue(it).turn)));
        world.unsigned.clear();
        world.settle();
        world.settle();
        behind
    };
    assert_eq!(behind(&mut world), [0; 5]);
    world.amend(|amendment| _ = amendment.params.insert("payouts_per_turn".into(), 3));
    assert_eq!(behind(&mut world), [0, 1, 2, 2, 2]);
}

/// Pays for a while, among members this far apart. A payout's signatures reach the log 400 ms after its planning, and say this.
/// Gives the mean of the last gaps between two payouts, and the most that were unsigned.
fn pace(trip_ms: u16, timing: Timing) -> (u64, usize) {
    let params = Params { pool_coins: 2_000, batch_interval_ms: 20, ..Params::default() };
    let mut world = World::unfounded(params, 1_800 * BTC);
    say_distances(&mut world, 4, |_, _| trip_ms);
    world.finish_ceremony();
    world.pay(&world.address(0), &[BTC; 2_000], Some(Memo::Reserve));
    world.advance(20);
    world.publishes = false;
    let (mut next, mut most) = (PlanNumber(0), 0);
    for _ in 0..600 {
        let oldest = world.state.vault().unsigned_payouts().next().map(|it| (*it.planned).clone());
        if let Some(payout) =
            oldest.filter(|it| it.number >= next && world.state.uptime().since(it.planned_at) >= 390)
        {
            let signatures = world.signatures(&payout).unwrap();
            world.say(0, Statement::Signed { number: payout.number, signatures, timing });
            next = payout.number + 1;
        }
        let request = world.request(1_000);
        world.post(&request);
        world.step_by(10);
        most = most.max(world.state.vault().unsigned_payouts().count());
    }
    let times = Vec::from_iter(world.planned().rev().take(7).map(|it| it.planned_at));
    (times[0].since(times[6]) / 6, most)
}

#[test]
fn batches_close_a_measured_turn_apart_however_long_the_round_trip() {
    for (turn_ms, trip_ms) in [(100, 20), (100, 250), (150, 250)] {
        let (gap_ms, _) =
            pace(trip_ms, Timing { total_ms: trip_ms, turn_ms, verdict_ms: 10, ..Timing::default() });
        assert_eq!(gap_ms, u64::from(turn_ms), "with a round trip of {trip_ms} ms");
    }
}

#[test]
fn a_queue_at_the_signers_puts_the_next_batches_off() {
    let gap_ms =
        |total_ms| pace(100, Timing { total_ms, turn_ms: 100, verdict_ms: 10, ..Timing::default() }).0;
    assert!(gap_ms(100) == 100 && gap_ms(350) > 100);
}

#[test]
fn a_false_measure_queues_six_payouts_at_most_and_stops_none() {
    assert_eq!(pace(100, Timing::default()).1, 6);
    assert_eq!(
        pace(100, Timing { total_ms: 999, turn_ms: u16::MAX, verdict_ms: u16::MAX, ..Timing::default() }).0,
        400
    );
}

#[test]
fn after_a_payout_that_took_a_second_two_turns_are_unsigned_at_most() {
    assert_eq!(pace(100, Timing { total_ms: 1_000, ..Timing::default() }).1, 2);
}
