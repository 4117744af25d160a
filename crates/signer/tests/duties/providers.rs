//! Five providers, each with one ledger node for all its members. Waits count from when the first sees a block as final.

use std::{collections::BTreeMap, time::Duration};

use bitcoin::{ScriptBuf, Txid, WPubkeyHash, hashes::Hash};
use federation::{Committee, Epoch, FeeRate, Params, governance};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use signer::Time;

use crate::world::{World, ms};

/// One way, between the east, the west, Europe, Asia and the south.
const DELAYS_MS: [[u64; 5]; 5] = [
    [1, 35, 45, 85, 60],
    [35, 1, 75, 55, 85],
    [45, 75, 1, 105, 95],
    [85, 55, 105, 1, 125],
    [60, 85, 95, 125, 1],
];
/// When each sees a block as final, after it was proposed.
const FINAL_MS: [u64; 5] = [155, 145, 195, 175, 205];
const FIRST_FINAL_MS: u128 = 145;
const CALL: Duration = Duration::from_millis(10);

/// The sizes of the providers, two decimal digits each. Members are listed by provider, the furthest first.
type Sizes = u64;

fn sizes(packed: Sizes) -> [usize; 5] {
    [4, 3, 2, 1, 0].map(|place| (packed / 100_u64.pow(place) % 100) as usize)
}

fn site_of(packed: Sizes, node: usize) -> usize {
    let sizes = sizes(packed);
    (0..5).rev().flat_map(|site| std::iter::repeat_n(site, sizes[site])).nth(node).unwrap_or(0)
}

pub struct Providers {
    sizes: Sizes,
    /// When each thread of each provider's ledger node is free. There are 16 for 100 members.
    threads: [Vec<Time>; 5],
    taken: BTreeMap<(usize, Txid), Time>,
    /// The share of its time that each member loses to other tenants, and until when it is off its processor.
    stolen: Vec<(f64, Time)>,
    rng: ChaCha20Rng,
    looks: bool,
    /// How much sooner the leads see a block, as they would if it did not have to be final.
    sooner_ms: u64,
}

impl Providers {
    pub fn final_after(&self, node: usize) -> Duration {
        let site = site_of(self.sizes, node);
        let is_lead = node == 0 || site_of(self.sizes, node - 1) != site;
        ms(FINAL_MS[site] - if is_lead { self.sooner_ms } else { 0 })
    }

    /// When the node takes it, and when the member learns that: by the answer, or by a look that finds a free thread.
    pub fn submit(&mut self, node: usize, txid: Txid, now: Time) -> (Time, Time) {
        let site = site_of(self.sizes, node);
        let thread = self.threads[site].iter_mut().min().unwrap();
        let began = now.max(*thread);
        *thread = began + CALL;
        let taken = *self.taken.entry((site, txid)).or_insert(began + CALL);
        (taken, if self.looks { taken.max(began) } else { began + CALL } + ms(2))
    }

    /// Asked once a millisecond. A theft lasts 10 ms on average, and one in fifty ten times as long.
    pub fn is_stolen(&mut self, node: usize, now: Time) -> bool {
        let (share, until) = &mut self.stolen[node];
        if *share > 0.0 && now >= *until && self.rng.gen_bool(*share / (1.0 - *share) / 12.0) {
            *until = now + ms(self.rng.gen_range(1..20)) * if self.rng.gen_bool(0.02) { 10 } else { 1 };
        }
        now < *until
    }
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn world<const SIZES: Sizes>(one_way_ms: fn(usize, usize) -> u64) -> World {
    let members = sizes(SIZES).into_iter().sum();
    let params = Params {
        max_fee_rate: FeeRate::per_vb(30),
        batch_interval_ms: 85,
        payouts_per_turn: setting("PER_TURN", 1) as u64,
        ..Params::default()
    };
    let mut world = World::unfounded_with(params, members, members, 1_500);
    (world.net.one_way_ms, world.has_near_nodes) = (one_way_ms, true);
    let mut world = world.found(1_500);
    world.providers = Some(Providers {
        sizes: SIZES,
        threads: [(); 5].map(|()| vec![Time::ZERO; (16 * members).div_ceil(100)]),
        taken: BTreeMap::new(),
        looks: setting("LOOKS", 1) > 0,
        sooner_ms: setting("SOONER", 0) as u64,
        stolen: vec![(0.0, Time::ZERO); members],
        rng: ChaCha20Rng::seed_from_u64(setting("SEED", 1) as u64),
    });
    load(&mut world, 10, 500);
    world
}

fn around_the_world<const SIZES: Sizes>() -> World {
    world::<SIZES>(|from, to| DELAYS_MS[site_of(SIZES, from)][site_of(SIZES, to)])
}

fn members_at(world: &World, site: usize) -> Vec<usize> {
    let sizes = world.providers.as_ref().unwrap().sizes;
    (0..world.net.nodes.len()).filter(|node| site_of(sizes, *node) == site).collect()
}

fn ask(world: &mut World, count: usize) {
    (0..count).for_each(|_| world.request(330, ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros())));
}

/// Each accepted withdrawal's wait, from number `first` on, the shortest first.
fn waits(world: &mut World, first: usize) -> Vec<u128> {
    world.run_for(ms(25));
    world.run_until("the payouts", |world| world.longest_since_acceptance().is_some());
    world.run_for(ms(600));
    let paid =
        world.payouts().flat_map(|it| it.payments.iter().map(|paid| (paid.sequence.0 as usize, it.txid)));
    let wait = |(number, txid): (usize, _)| (world.taken[&txid] - world.accepted[number]).as_millis();
    let mut waits =
        Vec::from_iter(paid.filter(|(number, _)| *number >= first).map(|it| wait(it) - FIRST_FINAL_MS));
    waits.sort_unstable();
    waits
}

/// The median and the p99 of the waits of an even load.
fn load(world: &mut World, per_s: usize, span_ms: usize) -> (u128, u128) {
    let first = world.accepted.len();
    for tick in 0..span_ms / 25 {
        ask(world, per_s * (tick + 1) / 40 - per_s * tick / 40);
        world.run_for(ms(25));
    }
    let waits = waits(world, first);
    (waits[waits.len() / 2], waits[waits.len() * 99 / 100])
}

/// The first and the last wait of a thousand requests in one block. These members vanish just before that is final.
fn burst(world: &mut World, lost: &[usize]) -> (u128, u128) {
    let first = world.accepted.len();
    ask(world, 1_000);
    while world.accepted.len() == first {
        world.run_for(ms(1));
    }
    world.run_for(ms(FIRST_FINAL_MS as u64 - 100));
    lost.iter().for_each(|node| world.net.nodes[*node].paused = true);
    let waits = waits(world, first);
    assert_eq!(waits.len(), 1_000);
    (waits[0], waits[999])
}

/// Withdrawals a second that reach the ledger in the last two of three seconds of an overload.
fn rate(world: &mut World) -> usize {
    let began = world.net.now;
    load(world, setting("OVERLOAD", 7_000), 3_000);
    let is_within = |txid| (began + ms(1_000)..began + ms(3_000)).contains(&world.taken[txid]);
    world.payouts().filter(|it| is_within(&it.txid)).map(|it| it.payments.len()).sum::<usize>() / 2
}

/// The first members of three sites leave, and the old key goes on paying.
fn hand_over(world: &mut World) {
    let leavers = [0, 1, 2].map(|site| members_at(world, site)[0]);
    let staying = world.net.nodes.iter().enumerate().filter(|(node, _)| !leavers.contains(node));
    let cards = staying.map(|(_, it)| it.card.clone()).collect();
    let committee = Committee::new(cards, None, None).into();
    world.vote(governance::Action::Rotate { parent: Epoch(0), committee });
    world.run_until("activation", |world| world.state.epochs().count() > 1);
    world.mining = false;
}

const EQUAL: Sizes = 202_020_202;
/// Without the east, exactly a threshold is left.
const UNEQUAL: Sizes = 403_030_201;

fn early_sites(world: &World) -> Vec<usize> {
    let early = world.state.early_lists(world.state.newest_ceremony())[0].early;
    early.iter().map(|member| site_of(world.providers.as_ref().unwrap().sizes, member.into())).collect()
}

#[test]
fn the_founding_and_a_handover_make_those_early_that_come_after_the_nearest_two_sites() {
    let mut world = around_the_world::<UNEQUAL>();
    assert_eq!(early_sites(&world), [4, 2, 2, 2]);
    world.rotate(0..13);
    assert_eq!(early_sites(&world), [4, 2, 2, 2]);
}

/// Between the two nearest of the rest, a turn is that far, the node's 12 ms, and two jobs.
#[test]
fn soon_after_any_loss_a_turn_takes_one_way_between_the_nearest_two_that_are_left() {
    for (site, one_way_ms) in [55, 45, 35, 35, 35].into_iter().enumerate() {
        let mut world = around_the_world::<EQUAL>();
        let lost = members_at(&world, site);
        burst(&mut world, &lost);
        load(&mut world, 10, 2_000);
        let (first, _) = (world.payouts().count(), load(&mut world, 20_000, 150));
        let taken = Vec::from_iter(world.payouts().skip(first).map(|it| world.taken[&it.txid]));
        assert!(taken[6] - taken[2] <= 4 * ms(one_way_ms + 14), "provider {site}: {taken:?}");
    }
}

/// Without the east, the west and Asia have just enough members to wait, and one of them signs only after a poll.
#[test]
fn members_that_leave_bring_no_third_site_into_a_turn() {
    let mut world = around_the_world::<505_050_505>();
    hand_over(&mut world);
    let lost = members_at(&world, 0);
    burst(&mut world, &lost);
    load(&mut world, 10, 2_000);
    let (first, _) = (world.payouts().count(), load(&mut world, 20_000, 150));
    let taken = Vec::from_iter(world.payouts().skip(first).map(|it| world.taken[&it.txid]));
    assert!(world.payouts().all(|it| it.signer == Epoch(0)));
    assert!(taken[6] - taken[2] <= 4 * ms(55 + 14), "{taken:?}");
}

/// It takes four payouts. Between the east and the west a turn is 35 ms, the node's 12, and two jobs.
#[test]
fn a_turn_takes_one_way_between_two_providers() {
    let (first, last) = burst(&mut around_the_world::<EQUAL>(), &[]);
    assert!(first <= 145 && last <= first + 3 * 49, "{first} to {last} ms");
}

/// With one list, a burst takes about as long at the very moment of the loss as later, and no session has to be repeated. The shortest
/// timeout here is 200 ms.
#[track_caller]
fn costs_no_timeout(mut world: World, site: usize) {
    world.keeps_first_list = true;
    let (lost, hedges) = (members_at(&world, site), world.net.total(|it| it.hedges));
    let at_loss = burst(&mut world, &lost);
    assert_eq!(world.net.total(|it| it.hedges), hedges, "provider {site}");
    let later = burst(&mut world, &[]);
    assert!(
        at_loss.0 <= later.0 + 40 && at_loss.1 <= later.1 + 40,
        "provider {site}: {at_loss:?}, {later:?}"
    );
}

#[test]
fn losing_any_provider_costs_no_timeout() {
    (0..5).for_each(|site| costs_no_timeout(around_the_world::<EQUAL>(), site));
}

#[test]
fn nor_does_it_if_they_are_unequal() {
    (0..5).for_each(|site| costs_no_timeout(around_the_world::<UNEQUAL>(), site));
}

#[test]
fn nor_if_all_are_equally_far_from_one_another() {
    let one_way_ms = |from, to| if site_of(EQUAL, from) == site_of(EQUAL, to) { 1 } else { 40 };
    (0..5).for_each(|site| costs_no_timeout(world::<EQUAL>(one_way_ms), site));
}

#[test]
fn a_slow_provider_costs_no_more_than_a_lost_one() {
    let (mut slow, mut lost) = (around_the_world::<EQUAL>(), around_the_world::<EQUAL>());
    slow.net.one_way_ms = |from, to| {
        let (from, to) = (site_of(EQUAL, from), site_of(EQUAL, to));
        DELAYS_MS[from][to] + if from == 1 { 300 } else { 0 }
    };
    let west = members_at(&lost, 1);
    assert!(burst(&mut slow, &[]).1 <= burst(&mut lost, &west).1);
    assert!(load(&mut slow, 1_000, 2_000).1 <= load(&mut lost, 1_000, 2_000).1 + 25);
}

#[test]
fn sites_that_were_once_near_get_a_lead_each_when_the_route_changes() {
    let mut world = World::funded(4, 4, 100);
    world.mining = false;
    world.net.one_way_ms = |from, to| if from / 2 == to / 2 { 1 } else { 40 };
    let leads = |world: &World| world.net.total(|it| (it.rank == Some(0)).into());
    assert_eq!(leads(&world), 1);
    world.run_for(Duration::from_secs(3 * 60));
    assert_eq!(leads(&world), 2);
}

#[test]
fn spare_teams_are_shed_while_most_members_are_late() {
    let mut world = around_the_world::<EQUAL>();
    let mut sessions_each = |lag| {
        world.net.lag = lag;
        load(&mut world, 10, 1_000);
        let (sessions, payouts) = (world.net.total(|it| it.sessions), world.payouts().count());
        load(&mut world, 10, 1_000);
        (world.net.total(|it| it.sessions) - sessions) as usize / (world.payouts().count() - payouts)
    };
    let (usual, strained) = (sessions_each(|_, _| ms(0)), sessions_each(|_, _| ms(60)));
    assert!(
        (10..=12).contains(&usual) && 2 * strained < usual,
        "{usual} sessions for a payout, and then {strained}"
    );
}

#[test]
#[ignore = "it only prints figures"]
fn figures() {
    let sites = ["east", "west", "europe", "asia", "south", "none"];
    let wanted = std::env::var("LOST").unwrap_or(sites.join(","));
    for (site, name) in sites.iter().enumerate().filter(|(_, name)| wanted.contains(**name)) {
        let mut world = match (setting("MEMBERS", 25), setting("UNEQUAL", 0)) {
            (25, 0) => around_the_world::<505_050_505>(),
            (25, _) => around_the_world::<807_050_302>(),
            (_, 0) => around_the_world::<2_020_202_020>(),
            (_, _) => around_the_world::<3_327_201_208>(),
        };
        // Most lose this share, and one in twelve five times as much.
        let share = setting("STOLEN", 0) as f64 / 100.0;
        for (node, stolen) in world.providers.as_mut().unwrap().stolen.iter_mut().enumerate() {
            stolen.0 = if node % 12 == 7 { 5.0 * share } else { share };
        }
        if setting("LEAVERS", 0) > 0 {
            hand_over(&mut world);
        }
        let lost = members_at(&world, site);
        if setting("CALM_LOSS", 0) > 0 {
            for tick in 0..160 {
                ask(&mut world, setting("CALM_LOSS", 0));
                world.run_for(ms(25));
                lost.iter().for_each(|node| world.net.nodes[*node].paused = tick >= 60);
            }
            println!("FIG {name:<6} calm_loss={}", waits(&mut world, 5).last().unwrap());
            continue;
        }
        let at_loss = burst(&mut world, &lost);
        load(&mut world, 10, 1_000);
        let later = burst(&mut world, &[]);
        let (sessions, payouts) = (world.net.total(|it| it.sessions), world.payouts().count());
        let calm = load(&mut world, 40, 4_000);
        let payouts = world.payouts().count() - payouts;
        let each = (world.net.total(|it| it.sessions) - sessions) / payouts as u64;
        let (sessions, before) = (world.net.total(|it| it.sessions), world.payouts().count());
        let (run, rate) = (load(&mut world, 2_000, 4_000), rate(&mut world));
        let full = (world.net.total(|it| it.sessions) - sessions) / (world.payouts().count() - before) as u64;
        println!(
            "FIG {name:<6} at_loss={at_loss:?} later={later:?} calm={calm:?} payouts={payouts} sessions={each} run={run:?} rate={rate} sessions={full}"
        );
    }
}
