//! Five gateways' places and the state, in virtual time. The clients, the log's delays and the signers' turns are models.

#![allow(clippy::disallowed_methods, reason = "half a million requests go unsigned")]

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::{Arc, LazyLock},
};

use bitcoin::XOnlyPublicKey;
use federation::{
    Body, Entry, Event, Key, Params, Request, RequestId, State, Statement, planner::Timing, settlement::Memo,
    withdrawals::Deferral,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Name, Place, Places};
use crate::world::{BTC, STEP_MS, World, hash_at, recipient, sats};

const GATEWAYS: usize = 5;
/// The first accounts are busy and honest, the next are bots, and the rest are light.
const ACCOUNTS: [u64; 3] = [8, 108, 20_000];
/// The load begins after this long with 50 requests a second, and lasts until the second time. Trouble begins at the third.
const TIMES_MS: [u64; 3] = [2_000, 27_000, 7_000];
const TO_THE_LEADER_MS: u64 = 50;
/// The round trip that a payout needs if it finds no queue.
const TRIP_MS: u64 = 140;

/// Requests a second.
#[derive(Clone, Copy, Default)]
struct Demand {
    /// Three in ten come from the busy accounts. These and the crowd's go to every gateway until they are accepted.
    mixed: u64,
    crowd: u64,
    /// Each goes to one gateway, once.
    bots: u64,
}

#[derive(Clone, Copy)]
struct Machines {
    /// From a block's time until all have it.
    log_ms: u64,
    /// A mean. Each varies by a third.
    turn_ms: u64,
    /// How much later than the others a needed signer has each block.
    lag_ms: u64,
    /// About once a second, the log stalls for up to this long.
    log_stall_ms: u64,
    /// The same for that signer's view of it.
    signer_stall_ms: u64,
    /// For how long there are no blocks as these take over.
    gap_ms: u64,
}

/// They carry 4,600 withdrawals a second.
const SOUND: Machines =
    Machines { log_ms: 225, turn_ms: 62, lag_ms: 0, log_stall_ms: 0, signer_stall_ms: 0, gap_ms: 0 };
/// They carry 2,800.
const A_PROVIDER_LOST: Machines = Machines { log_ms: 325, turn_ms: 100, lag_ms: 150, gap_ms: 500, ..SOUND };

struct Call {
    at: u64,
    request: Request,
    /// The only gateway that it goes to, if it is a bot's.
    only: Option<usize>,
}

fn account(number: u64) -> Key {
    static ALL: LazyLock<Vec<Key>> = LazyLock::new(|| {
        let keys = std::iter::repeat_with({
            let mut rng = ChaCha8Rng::seed_from_u64(0);
            move || Key(rng.r#gen())
        });
        keys.filter(|key| XOnlyPublicKey::from_slice(&key.0).is_ok()).take(ACCOUNTS[2] as usize).collect()
    });
    ALL[number as usize]
}

fn entry(request: &Request) -> Entry {
    Entry::presumed_signed(request.account, Body::Request(request.clone()), Default::default())
}

/// A request's id holds its index among the calls.
fn index(request: &Request) -> usize {
    u32::from_le_bytes(request.id.as_bytes()[12..].try_into().unwrap()) as usize
}

fn apply(world: &mut World, entries: &[Entry]) -> Vec<Event> {
    world.state.apply(&hash_at(world.now), world.now, 0, entries)
}

/// No block of the ledger comes, so the backlog's limits are out of the way.
fn world() -> World {
    let (max_backlog_ms, max_backlog, fee_patience_blocks) = (600_000, 1_000_000, 100);
    let params =
        Params { max_backlog_ms, max_backlog, fee_patience_blocks, pool_coins: 2_000, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 2_000]);
    let mut fund = |number| {
        let amount = if number < ACCOUNTS[1] { BTC } else { BTC / 100 };
        entry(&Request { script: Memo::Account(account(number)).script(), ..world.request(amount) })
    };
    let transfers = Vec::from_iter((0..ACCOUNTS[2]).map(&mut fund));
    apply(&mut world, &transfers);
    world
}

fn calls(world: &World, demand: Demand, rng: &mut ChaCha8Rng) -> Vec<Call> {
    let ([busy, bots, all], mut calls) = (ACCOUNTS, Vec::new());
    for at in 0..TIMES_MS[1] {
        let it = if at < TIMES_MS[0] { Demand { mixed: 50, ..Demand::default() } } else { demand };
        let kinds =
            [(it.mixed * 3 / 10, 0..busy), (it.mixed * 7 / 10 + it.crowd, bots..all), (it.bots, busy..bots)];
        for (per_s, accounts) in kinds {
            for _ in at * per_s / 1_000..(at + 1) * per_s / 1_000 {
                let mut tail = [0; 10];
                tail[6..].copy_from_slice(&(calls.len() as u32).to_le_bytes());
                let (account, id) =
                    (account(rng.gen_range(accounts.clone())), RequestId::new(world.now + at, tail));
                let script = if rng.gen_ratio(1, 3) { account.script() } else { recipient() };
                let request =
                    Request { account, id, amount: sats(1_000), max_fee: None, script, terms: None };
                calls.push(Call {
                    at,
                    request,
                    only: (accounts.start == busy).then(|| rng.gen_range(0..GATEWAYS)),
                });
            }
        }
    }
    calls
}

/// Does with its places what `submit` does.
struct Gateway<'a> {
    places: &'a Places,
    calls: &'a [Call],
    /// By time, the calls that will come.
    coming: BTreeMap<u64, Vec<usize>>,
    /// Those that wait for the next signatures.
    unsigned: Vec<usize>,
    /// With the time at which each gives up.
    waiting: BTreeMap<usize, (u64, Place<'a>)>,
    passed_on: HashMap<usize, Place<'a>>,
}

impl Gateway<'_> {
    fn come_back(&mut self, call: usize, at: u64) {
        if self.calls[call].only.is_none() {
            self.coming.entry(at).or_default().push(call);
        }
    }

    fn join(&mut self, state: &State, call: usize, now: u64, may_wait: bool) {
        let (request, mut name) = (&self.calls[call].request, Name::default());
        if state.is_decided(request) {
            return;
        }
        name[..8].copy_from_slice(&call.to_le_bytes());
        let told = self.places.retry_after_s(state, request, &name);
        self.places.count_as_asked(request, &name);
        let ticket = self.places.ticket(name, true);
        let is_held = || state.would_only_defer(request, state.now()) == Some(Deferral::AwaitingSignatures);
        if told.is_none() && may_wait && state.vault().unsigned_payouts().nth(5).is_some() && is_held() {
            return self.unsigned.push(call);
        }
        match told.map_or_else(|| self.places.join(state, request, ticket), Err) {
            Ok(place) => _ = self.waiting.insert(call, (now + 3_000, place)),
            Err(seconds) => self.come_back(call, now + 1_000 * u64::from(seconds)),
        }
    }

    fn follow(&mut self, before: &State, state: &State, events: &[Event], now: u64) {
        self.places.fit(state, events);
        for event in events {
            if let Event::Accepted { request, .. } | Event::Deferred { request, .. } = event {
                let call = index(request);
                let was_here = self.passed_on.remove(&call).is_some() | self.waiting.remove(&call).is_some();
                if was_here && matches!(event, Event::Deferred { .. }) {
                    self.come_back(call, now + 50);
                }
            }
        }
        let next = |state: &State| state.vault().unsigned_payouts().next().map(|it| it.planned.number);
        if next(before) != next(state) {
            std::mem::take(&mut self.unsigned)
                .into_iter()
                .for_each(|call| self.join(state, call, now, false));
        }
    }

    /// Gives the calls that go to the log now.
    fn work(&mut self, state: &State, now: u64) -> Vec<usize> {
        while let Some(due) = self.coming.first_entry().filter(|it| *it.key() <= now) {
            due.remove().into_iter().for_each(|call| self.join(state, call, now, true));
        }
        let (mut called, mut late) = (Vec::new(), Vec::new());
        for (call, (deadline, place)) in &mut self.waiting {
            if place.called.try_recv().is_ok() {
                called.push(*call);
            } else if *deadline <= now {
                late.push(*call);
            }
        }
        self.passed_on.extend(called.iter().map(|call| (*call, self.waiting.remove(call).unwrap().1)));
        for call in late {
            self.waiting.remove(&call);
            self.come_back(call, now + 1_000);
        }
        called
    }
}

/// For each 5 s of the load.
#[derive(Debug)]
struct Figures {
    /// Of honest requests.
    p99_ms: Vec<u64>,
    paid_per_s: Vec<u64>,
}

impl Figures {
    fn wait_ms(&self) -> u64 {
        *self.p99_ms.iter().max().unwrap()
    }

    /// In the last 15 s.
    fn paid_at_last(&self) -> u64 {
        self.paid_per_s[2..].iter().sum::<u64>() / 3
    }
}

fn play(seed: u64, demand: Demand, first: Machines, then: Machines) -> Figures {
    let (mut world, mut rng) = (world(), ChaCha8Rng::seed_from_u64(seed));
    let (calls, places) = (calls(&world, demand, &mut rng), [(); GATEWAYS].map(|()| Places::new(10_000)));
    let mut gateways = Vec::from_iter(places.iter().enumerate().map(|(at, places)| {
        let mut coming = BTreeMap::<_, Vec<_>>::new();
        let own = calls.iter().enumerate().filter(|(_, call)| call.only.is_none_or(|only| only == at));
        own.for_each(|(index, call)| coming.entry(call.at + 10 * at as u64).or_default().push(index));
        places.fit(&world.state, &[]);
        let (unsigned, waiting, passed_on) = Default::default();
        Gateway { places, calls: &calls, coming, unsigned, waiting, passed_on }
    }));
    let (mut view, mut blocks) = (world.state.clone(), VecDeque::<(u64, State, Vec<Event>)>::new());
    let (mut requests, mut signatures) = (VecDeque::new(), VecDeque::new());
    let (mut accepted, mut paid_at) = (VecDeque::new(), vec![u64::MAX; calls.len()]);
    let (mut shown_at, mut late_shown_at, mut signed_at) = (0, 0, 0);
    let mut in_the_pool = vec![false; calls.len()];
    let [begin, end, trouble] = TIMES_MS;
    for now in (0..end + 10_000).step_by(STEP_MS as usize) {
        let machines = if now < trouble { first } else { then };
        while let Some((_, state, events)) = blocks.pop_front_if(|(at, ..)| *at <= now) {
            gateways.iter_mut().for_each(|it| it.follow(&view, &state, &events, now));
            for event in &events {
                if let Event::Deferred { request, .. } = event {
                    in_the_pool[index(request)] = false;
                }
            }
            view = state;
        }
        for call in gateways.iter_mut().flat_map(|it| it.work(&view, now)) {
            if !std::mem::replace(&mut in_the_pool[call], true) {
                requests.push_back((now + TO_THE_LEADER_MS, entry(&calls[call].request)));
            }
        }
        world.now = world.now + STEP_MS;
        if (trouble..trouble + then.gap_ms).contains(&now) {
            continue;
        }
        let mut entries = Vec::new();
        for on_their_way in [&mut signatures, &mut requests] {
            entries.extend(
                std::iter::from_fn(|| on_their_way.pop_front_if(|(at, _)| *at <= now)).map(|it| it.1),
            );
        }
        let events = apply(&mut world, &entries);
        let mut stall = |most| if rng.gen_ratio(STEP_MS as u32, 1_000) { rng.gen_range(0..=most) } else { 0 };
        shown_at = shown_at.max(now + machines.log_ms + stall(machines.log_stall_ms));
        late_shown_at = late_shown_at.max(shown_at + machines.lag_ms + stall(machines.signer_stall_ms));
        for event in &events {
            match event {
                Event::Accepted { request, .. } => accepted.push_back(index(request)),
                Event::Planned { transaction } if transaction.is_payout() => {
                    let turn_ms = rng.gen_range(machines.turn_ms * 2 / 3..=machines.turn_ms * 4 / 3);
                    let last = signed_at;
                    signed_at = (late_shown_at + TRIP_MS).max(last + turn_ms);
                    // As a coordinator measures them. It cannot tell why an answer took so long.
                    let timing = Timing {
                        total_ms: (signed_at - shown_at) as u16,
                        turn_ms: if shown_at < last { signed_at - last } else { 0 } as u16,
                        verdict_ms: 15,
                        ..Timing::default()
                    };
                    let (number, all) =
                        (transaction.number, world.signatures(&Arc::clone(transaction)).unwrap());
                    world.say(0, Statement::Signed { number, signatures: all, timing });
                    let entry = Entry::open(&world.outbox.pop().unwrap(), world.state.id()).unwrap();
                    signatures.push_back((signed_at + TO_THE_LEADER_MS, entry));
                    accepted
                        .drain(..transaction.payments.len())
                        .for_each(|call| paid_at[call] = signed_at + 15);
                }
                _ => {}
            }
        }
        blocks.push_back((shown_at, world.state.clone(), events));
    }
    let windows = || (begin..end).step_by(5_000).map(|from| from..from + 5_000);
    let p99_ms = windows().map(|window| {
        let honest =
            calls.iter().zip(&paid_at).filter(|(it, _)| it.only.is_none() && window.contains(&it.at));
        let mut waits = Vec::from_iter(honest.map(|(call, paid_at)| (paid_at - call.at).min(99_999)));
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    });
    let paid_per_s =
        windows().map(|window| paid_at.iter().filter(|at| window.contains(*at)).count() as u64 / 5);
    Figures { p99_ms: p99_ms.collect(), paid_per_s: paid_per_s.collect() }
}

fn mixed(mixed: u64) -> Demand {
    Demand { mixed, ..Demand::default() }
}

#[test]
fn a_step_from_idle_to_seven_eighths_of_what_turns_carry_holds_nobody_back() {
    let it = play(1, mixed(4_000), SOUND, SOUND);
    assert!(it.wait_ms() < 700, "{it:?}");
}

/// Each measured turn is then as long as the gap between payouts, so a pace below the turns' would fall for ever.
#[test]
fn a_needed_signer_that_lags_or_stutters_costs_its_delay_and_none_of_the_rate() {
    let late = |lag_ms, signer_stall_ms| Machines { lag_ms, signer_stall_ms, ..SOUND };
    let cases = [
        (4_000, SOUND, late(250, 0)),
        (3_600, SOUND, late(50, 400)),
        (4_000, late(150, 200), late(150, 200)),
    ];
    for (per_s, first, then) in cases {
        let it = play(2, mixed(per_s), first, then);
        assert!(it.wait_ms() < 1_500 && it.paid_at_last() > per_s * 97 / 100, "{it:?}");
    }
}

#[test]
fn a_slow_log_that_stutters_costs_its_delay_and_none_of_the_rate() {
    let it = play(3, mixed(3_600), SOUND, Machines { log_ms: 350, log_stall_ms: 300, ..SOUND });
    assert!(it.wait_ms() < 1_200 && it.paid_at_last() > 3_500, "{it:?}");
}

#[test]
fn the_backlog_of_a_long_gap_drains_on_a_log_that_stays_slow() {
    let limping =
        Machines { log_ms: 650, log_stall_ms: 400, gap_ms: 2_500, lag_ms: 200, turn_ms: 90, ..SOUND };
    let it = play(1, mixed(2_000), SOUND, limping);
    assert!(it.p99_ms[4] < 3_000 && it.paid_at_last() > 2_150, "{it:?}");
}

#[test]
fn bots_get_what_a_crowd_leaves_of_the_turns_and_hold_it_up_little() {
    let it = play(4, Demand { mixed: 50, crowd: 500, bots: 5_000 }, SOUND, SOUND);
    assert!(it.wait_ms() < 900 && it.paid_at_last() > 4_140, "{it:?}");
}

#[test]
fn a_crowd_beside_bots_gets_through_the_loss_of_a_provider() {
    let sweeping = Machines { turn_ms: 80, ..SOUND };
    let it = play(5, Demand { mixed: 50, crowd: 2_000, bots: 5_000 }, sweeping, A_PROVIDER_LOST);
    assert!(it.wait_ms() < 1_500 && it.p99_ms[4] < 1_000 && it.paid_at_last() > 2_520, "{it:?}");
}

#[test]
fn busy_accounts_that_come_back_after_a_gap_are_no_flood() {
    let it = play(1, mixed(4_000), SOUND, Machines { gap_ms: 2_000, lag_ms: 100, turn_ms: 58, ..SOUND });
    assert!(it.p99_ms[4] < 1_500 && it.paid_at_last() > 4_400, "{it:?}");
}
