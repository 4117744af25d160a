//! Seeded random histories: any parameters, any vault, and every misfortune in any order. Then everything heals,
//! and every withdrawal must settle, every old epoch retire, and the books match the ledger coin for coin.
//!
//! `CHAOS_SEEDS=0..20000 cargo test -p federation chaos` runs more of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::{RefUnwindSafe, catch_unwind},
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use federation::{
    Amendment, Event, FeeRate, Height, Params, governance::Action, params::FIXED, settlement::Memo,
    transaction::DUST, vault::Flight,
};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha20Rng;

use crate::world::{BTC, World, sats};

#[test]
fn random_histories_keep_every_promise() {
    run_seeds(|_| 0);
}

#[test]
fn random_histories_keep_every_promise_with_seasoning() {
    run_seeds(|seed| 1 + seed % 12);
}

#[test]
fn random_histories_keep_every_promise_with_amendments() {
    run_each_seed(|seed| Chaos { amendments: Some(random_params), ..Chaos::new(seed, seed % 3) }.run());
}

#[test]
fn random_histories_keep_every_promise_while_prices_and_limits_are_amended() {
    run_each_seed(|seed| Chaos { amendments: Some(random_prices), ..Chaos::new(seed, seed % 3) }.run());
}

/// Each ends with whatever its last amendment chose, which may be flat fees and a window of thousands of blocks.
#[test]
fn random_histories_keep_every_promise_with_long_windows_and_any_patience() {
    run_each_seed(|seed| Chaos::with_long_windows(seed).run());
}

/// An amendment raised `min_fee_rate`, and a write-off waited for that spike to end (bug 101).
#[test]
fn a_history_that_raises_the_lowest_fee_rate_retires_its_keys() {
    Chaos::with_long_windows(7_000_179).run();
}

/// An amendment leaves the reserve short while a batch is open.
#[test]
fn a_history_whose_amendment_leaves_the_reserve_short_pays_the_open_batch() {
    Chaos { amendments: Some(random_prices), ..Chaos::new(40_590, 0) }.run();
}

#[test]
fn random_histories_with_prices_on_never_overdraw_the_reserve() {
    run_each_seed(|seed| Chaos::drawn(seed, seed % 3, priced).run());
}

/// Only a sponsor can then get mined what was planned more cheaply.
#[test]
fn random_histories_end_well_although_fees_stay_up() {
    run_each_seed(|seed| Chaos { fees_stay_up: true, ..Chaos::drawn(seed, seed % 4, priced) }.run());
}

#[test]
fn random_histories_end_well_although_fees_stay_up_and_parameters_are_amended() {
    let draw = |rng: &mut ChaCha20Rng| Params {
        fee_patience_blocks: rng.gen_range(3..=12),
        sweep_patience_blocks: magnitude(rng, 100),
        ..priced(rng)
    };
    run_each_seed(|seed| {
        Chaos { fees_stay_up: true, amendments: Some(draw), ..Chaos::drawn(seed, seed % 4, draw) }.run()
    });
}

/// Deposits season for as long as blocks are remembered, and those that a rewind takes away never return.
#[test]
fn random_histories_that_rewind_as_far_as_they_may_strand_nothing() {
    let (rewinds, losses) = (AtomicU64::new(0), AtomicU64::new(0));
    run_each_seed(|seed| {
        let mut chaos = Chaos::drawn(seed, 4, |rng| Params { reorg_memory_blocks: 4, ..priced(rng) });
        for step in 0..200 {
            chaos.happen();
            if step % 25 == 24 && !chaos.world.state.is_halted() {
                chaos.lose(chaos.deepest_loss());
                chaos.advance();
                rewinds.fetch_add(chaos.world.state.halts().min(1), Ordering::Relaxed);
            }
            let vault = chaos.world.state.vault();
            assert!(vault.lost_with_deposits().iter().all(|txid| vault.flight_of(txid).is_none()));
        }
        losses.fetch_add(std::mem::take(&mut chaos.strays).len() as u64, Ordering::Relaxed);
        chaos.abandons = true;
        chaos.heal();
        chaos.check_withdrawals();
    });
    assert!(rewinds.into_inner() > 0 && losses.into_inner() > 0);
}

/// Without seasoning a lost deposit strands transactions. Custodians abandon it at once, and in the end it returns.
#[test]
fn random_histories_end_well_although_abandoned_deposits_return() {
    let stranded = AtomicU64::new(0);
    run_each_seed(|seed| {
        let mut chaos = Chaos::new(seed, 0);
        chaos.world.operators_leave = false;
        for _ in 0..200 {
            chaos.happen();
            let world = &mut chaos.world;
            let lost = world.state.vault().lost_deposits().next().copied();
            if let Some(txid) = lost.filter(|_| !world.state.is_halted()) {
                stranded.fetch_add(world.state.vault().stranded_by(&txid).count() as u64, Ordering::Relaxed);
                world.vote(Action::Abandon { txid });
            }
            assert!(world.state.recount());
        }
        chaos.heal();
        chaos.check_withdrawals();
    });
    assert!(stranded.into_inner() > 0);
}

/// With flat fees, `sweep_cost` left out a sweep's header. So a last coin waited for a reserve that raised no alarm.
#[test]
fn what_the_alarm_asks_for_sweeps_a_vault_of_one_coin() {
    for seed in [40_366, 40_769] {
        Chaos::new(seed, 0).run();
    }
}

fn run_seeds(seasoning_blocks: fn(u64) -> u64) {
    run_each_seed(|seed| Chaos::new(seed, seasoning_blocks(seed)).run());
}

pub fn run_each_seed(run: impl Fn(u64) + Sync + RefUnwindSafe) {
    let seeds = std::env::var("CHAOS_SEEDS").unwrap_or("0..48".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (next, end) = (AtomicU64::new(first.parse().unwrap()), end.parse::<u64>().unwrap());
    let work = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let fails = |seed: &u64| catch_unwind(|| run(*seed)).is_err();
        seeds.take_while(|seed| *seed < end).filter(fails).collect::<Vec<_>>()
    };
    let failed: Vec<u64> = thread::scope(|scope| {
        let count = thread::available_parallelism().unwrap().get().min(16);
        let named = || thread::Builder::new().name(thread::current().name().unwrap().into());
        let workers: Vec<_> = (0..count).map(|_| named().spawn_scoped(scope, work).unwrap()).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}

/// A number up to `max`, with every order of magnitude as likely as any other.
pub fn magnitude(rng: &mut ChaCha20Rng, max: u64) -> u64 {
    (max as f64 + 1.0).powf(rng.r#gen()) as u64 - 1
}

/// Half of the parameters are as usual. The rest go to the ends of their ranges, as far as a short test can.
fn random_params(rng: &mut ChaCha20Rng) -> Params {
    let mut pick = |usual, min, max| match rng.gen_range(0..8) {
        0 => min,
        1 => max,
        2 | 3 => min + magnitude(rng, max - min),
        _ => usual,
    };
    let min_fee_rate = pick(1, 1, 1_000);
    let params = Params {
        confirmation_depth: pick(2, 1, 6),
        grace_blocks: pick(3, 0, 12),
        reorg_memory_blocks: pick(64, 1, 10_000),
        block_interval_ms: pick(1_000, 0, 86_400_000),
        block_vbytes: pick(1_000_000, 2_000, 8_000_000),
        min_deposit: sats(pick(1_000, 0, BTC)),
        withdrawal_fee: sats(pick(1_000, 0, BTC)),
        reserve_floor: sats(pick(0, 0, BTC)),
        min_fee_rate: FeeRate::per_vb(min_fee_rate),
        max_fee_rate: FeeRate::per_vb(pick(min_fee_rate.max(500), min_fee_rate, 100_000)),
        batch_interval_ms: pick(100, 0, 30_000),
        phase_deadline_ms: pick(10_000, 400, 60_000),
        liquidity_patience_ms: pick(20_000, 0, 86_400_000),
        presence_ms: pick(15_000, 1_000, 86_400_000),
        max_backlog: pick(40_000, 1, 10_000_000),
        pool_coins: pick(100, 20, 1_000),
        fee_patience_blocks: 3,
        ..Params::default()
    };
    Params { min_deposit: params.min_deposit.max(params.least_min_deposit()), ..params }
}

fn priced(rng: &mut ChaCha20Rng) -> Params {
    let params = Params { fee_cover_percent: [100, 125, 150][rng.gen_range(0..3)], ..random_params(rng) };
    Params { min_deposit: params.min_deposit.max(params.least_min_deposit()), ..params }
}

fn random_prices(rng: &mut ChaCha20Rng) -> Params {
    let params = Params {
        fee_cover_percent: [0, 50, 100, 150][rng.gen_range(0..4)],
        outflow_limit: sats(magnitude(rng, 1_000 * BTC) * rng.gen_range(0..2)),
        outflow_window_s: 1 + magnitude(rng, 86_399),
        max_coins: 20 + magnitude(rng, 50_000),
        ..random_params(rng)
    };
    Params { min_deposit: params.min_deposit.max(params.least_min_deposit()), ..params }
}

/// The other draws keep both of these short.
fn random_waits(rng: &mut ChaCha20Rng) -> Params {
    let patiences = [Params::default().fee_patience_blocks, 3 + magnitude(rng, 997)];
    Params {
        grace_blocks: magnitude(rng, 3_000),
        fee_patience_blocks: patiences[rng.gen_range(0..2)],
        ..random_prices(rng)
    }
}

pub type Draw = fn(&mut ChaCha20Rng) -> Params;

pub struct Chaos {
    pub world: World,
    /// Others' transactions from lost blocks, which return only much later.
    strays: Vec<Transaction>,
    /// Payments to a key that was not watched yet.
    pub premature: BTreeSet<Txid>,
    /// Withdrawals and deposits are up to this large.
    pub scale: u64,
    amendments: Option<Draw>,
    /// Whether a retirement's time counts from the end of its grace window. Nothing else may wait for that.
    has_long_windows: bool,
    /// Whether fees end as high as we may pay.
    fees_stay_up: bool,
    /// Whether the custodians give up on each lost deposit.
    abandons: bool,
}

impl Chaos {
    fn new(seed: u64, seasoning_blocks: u64) -> Self {
        Self::drawn(seed, seasoning_blocks, random_params)
    }

    fn with_long_windows(seed: u64) -> Self {
        let chaos = Self::drawn(seed, seed % 3, random_waits);
        Self { amendments: Some(random_waits), has_long_windows: true, ..chaos }
    }

    fn drawn(seed: u64, seasoning_blocks: u64, draw: Draw) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let params = Params { seasoning_blocks, ..draw(&mut rng) };
        let scale = [100_000, 10 * BTC, 50_000 * BTC][rng.gen_range(0..3)];
        let coins: Vec<u64> = (0..magnitude(&mut rng, 300)).map(|_| magnitude(&mut rng, scale)).collect();
        let mut world = World::unfounded(params, coins.iter().sum::<u64>() / 2);
        world.finish_ceremony();
        world.pay(&world.address(0), &coins, Some(Memo::Reserve));
        world.rng = rng;
        world.twin = Some(world.state.clone());
        world.operators_leave = world.rng.r#gen();
        Self::of(world, scale)
    }

    pub fn of(world: World, scale: u64) -> Self {
        Self {
            world,
            strays: Vec::new(),
            premature: BTreeSet::new(),
            scale,
            amendments: None,
            has_long_windows: false,
            fees_stay_up: false,
            abandons: false,
        }
    }

    fn run(mut self) {
        for step in 1..=150 {
            self.happen();
            // Anyone can have a gateway forecast any state.
            if step % 75 == 0 {
                self.world.state.forecast_rotation();
            }
            if let Some(draw) = self.amendments
                && self.world.rng.gen_ratio(1, 8)
            {
                self.amend(draw);
            }
        }
        self.heal();
        self.check_withdrawals();
        self.check_coins();
    }

    fn happen(&mut self) {
        let world = &mut self.world;
        match world.rng.gen_range(0..100) {
            0..30 => self.advance(),
            30..34 => self.mine(),
            34..37 => world.post_reports(),
            37..52 => self.withdraw(),
            52..66 => self.deposit(),
            66..71 => world.market = FeeRate::per_vb(1 + magnitude(&mut world.rng, 200_000)),
            71..73 => world.market = FeeRate::per_vb(1),
            73..75 => world.wait(3_000),
            75..87 => self.rotate(),
            87..90 => self.reorganise(),
            90..94 => self.vote(),
            94..96 => {
                let epoch = world.state.epochs().choose(&mut world.rng).unwrap().epoch;
                world.unsigned.insert(epoch);
            }
            96..98 => world.unsigned.clear(),
            _ => world.twin = Some(world.state.restore(&world.state.snapshot()).unwrap()),
        }
        self.world.step();
    }

    fn withdraw(&mut self) {
        let world = &mut self.world;
        for _ in 0..=magnitude(&mut world.rng, 12) {
            let coins = world.state.vault().pools().flat_map(|(_, pool)| pool.largest_first());
            let coin = coins.choose(&mut world.rng).map_or(DUST, |coin| coin.amount).to_sat();
            let amount = match world.rng.gen_range(0..10) {
                0 => u64::MAX - magnitude(&mut world.rng, BTC),
                1 => world
                    .balance(world.account())
                    .saturating_sub(world.state.params().withdrawal_fee.to_sat()),
                2 | 3 => coin.saturating_sub(magnitude(&mut world.rng, 100_000)),
                _ => magnitude(&mut world.rng, self.scale),
            };
            let request = world.request(amount);
            world.post(&request);
        }
    }

    /// Pays any key that is known, which the next one is from the moment that its dealings are fixed.
    fn deposit(&mut self) {
        let world = &mut self.world;
        let watched = world.state.watched_keys().choose(&mut world.rng).unwrap().key.script();
        let script = match world.rng.r#gen() {
            true => watched,
            false => world.foreseen_address().unwrap_or(world.state.active().unwrap().group_key.script()),
        };
        let count = 1 + magnitude(&mut world.rng, 20);
        let amounts: Vec<u64> = (0..count).map(|_| magnitude(&mut world.rng, self.scale)).collect();
        let memo =
            [None, Some(Memo::Reserve), Some(Memo::Account(world.account()))][world.rng.gen_range(0..3)];
        let txid = world.pay(&script, &amounts, memo).txid;
        if world.state.watched_keys().all(|watched| watched.key.script() != script) {
            self.premature.insert(txid);
        }
    }

    pub fn rotate(&mut self) {
        let world = &mut self.world;
        if world.state.running_ceremony().is_some() {
            return world.play_phase();
        }
        let (first, size) = (world.rng.gen_range(0..8), world.rng.gen_range(1..=4));
        world.vote(world.rotation(first..first + size));
    }

    /// Draws every parameter that can change afresh, in a block with withdrawals.
    pub fn amend(&mut self, draw: Draw) {
        self.withdraw();
        let world = &mut self.world;
        let drawn = toml::Table::try_from(draw(&mut world.rng)).unwrap();
        let free = drawn.into_iter().filter(|(name, _)| !FIXED.contains(&name.as_str()));
        let params = free.map(|(name, value)| (name, value.try_into().unwrap())).collect();
        world.vote(Action::Amend(Amendment { params, ..world.state.amendment() }.into()));
    }

    pub fn vote(&mut self) {
        let World { state, rng, .. } = &mut self.world;
        let account = federation::Key([1; 32]);
        let action = match rng.gen_range(0..6) {
            0 => Some(Action::Abort),
            1 => state.vault().flights().choose(rng).map(|flight| Action::Pass { txid: flight.planned.txid }),
            2 => Some(Action::Resume { height: Height(rng.gen_range(0..=state.settled_height().0)) }),
            _ => state
                .held_deposits()
                .choose(rng)
                .map(|h| Action::Release(vec![(h.deposit.outpoint, account)])),
        };
        if let Some(action) = action {
            self.world.vote(action);
        }
    }

    /// Loses blocks, though no more than a vote can rewind. Ours are signed already, and return to the mempool.
    fn reorganise(&mut self) {
        let deepest = self.deepest_loss().min(10);
        let depth = self.world.rng.gen_range(0..=deepest);
        self.lose(depth);
    }

    fn deepest_loss(&self) -> u64 {
        let world = &self.world;
        let settled = world.state.settled_height().0;
        let remembered = |height: &u64| world.state.settled_hash(Height(*height)).is_some();
        let heights = world.events.iter().filter_map(|event| match event {
            Event::BlockSettled { height, .. } => Some(height.0),
            _ => None,
        });
        let is_start_forgotten = heights.max() > Some(world.state.params().reorg_memory_blocks);
        let oldest = (1..=settled).find(remembered).filter(|_| is_start_forgotten).unwrap_or(0);
        world.tip().0.saturating_sub(oldest)
    }

    fn lose(&mut self, depth: u64) {
        let world = &mut self.world;
        let lost = world.reorganise(depth as usize);
        let ours: BTreeSet<Txid> = world.planned().map(|planned| planned.txid).collect();
        let mut returning = Vec::new();
        for transaction in lost {
            if ours.contains(&transaction.compute_txid()) || world.rng.r#gen() {
                returning.push((transaction, FeeRate::per_kvb(u64::MAX), None));
            } else {
                self.strays.push(transaction);
            }
        }
        world.mempool.splice(0..0, returning);
        for _ in 0..depth {
            world.mine_these(Vec::new());
        }
    }

    /// Unlike `World::mine`, this mines nothing before its parents, nor anything that is unsigned.
    pub fn mine(&mut self) {
        let world = &mut self.world;
        let txids: Vec<Txid> = world.mempool.iter().map(|(tx, ..)| tx.compute_txid()).collect();
        let mut absent: BTreeSet<Txid> = self.strays.iter().map(Transaction::compute_txid).collect();
        absent.extend(&txids);
        let raised = world.raised();
        let (mut mined, mut waiting) = (Vec::new(), Vec::new());
        for (entry, txid) in std::mem::take(&mut world.mempool).into_iter().zip(txids) {
            let (transaction, rate, signer) = &entry;
            let funded = transaction.input.iter().all(|input| !absent.contains(&input.previous_output.txid));
            let bumped = raised.contains(&txid);
            if funded && signer.is_none_or(|epoch| world.signs(epoch)) && (*rate >= world.market || bumped) {
                absent.remove(&txid);
                mined.push(entry.0);
            } else {
                waiting.push(entry);
            }
        }
        world.mempool = waiting;
        world.mine_these(mined);
    }

    pub fn advance(&mut self) {
        self.mine();
        let world = &mut self.world;
        world.report();
        if world.state.is_halted() && world.rng.r#gen() {
            let kept = |height: &u64| {
                let block = world.chain.get(*height as usize - 1);
                block.is_some_and(|block| {
                    world.state.settled_hash(Height(*height)) == Some(block.block_hash())
                })
            };
            let fork = (1..=world.state.settled_height().0).rfind(kept).unwrap_or(0);
            world.vote(Action::Resume { height: Height(fork) });
        }
    }

    fn heal(&mut self) {
        self.world.unsigned.clear();
        let highest = self.world.state.params().max_fee_rate;
        self.world.market = if self.fees_stay_up { highest } else { FeeRate::per_vb(1) };
        self.world
            .mempool
            .extend(self.strays.drain(..).map(|transaction| (transaction, FeeRate::per_kvb(u64::MAX), None)));
        if self.world.state.running_ceremony().is_some() {
            self.world.finish_ceremony();
        }
        self.settle_down();
        // Whatever was left behind must not hold up the next handover either.
        self.world.rotate(0..1);
        self.settle_down();
        assert!(self.world.twin.as_ref().unwrap().snapshot() == self.world.state.snapshot());
    }

    fn settle_down(&mut self) {
        let mut calm = 0;
        let ends = self.world.state.unretired_epochs().filter_map(|epoch| epoch.last_grace_height);
        let end = ends.max().filter(|_| self.has_long_windows);
        for round in 0..2_000 + end.map_or(0, |end| end.0.saturating_sub(self.world.tip().0)) {
            if round >= 2_000 && !matches!(self.unfinished(), None | Some("a retirement" | "a flight")) {
                break;
            }
            self.advance();
            self.world.wait(1_000);
            self.top_up();
            let lost = self.world.state.vault().lost_deposits().next().copied();
            if let Some(txid) = lost.filter(|_| self.abandons && !self.world.state.is_halted()) {
                self.world.vote(Action::Abandon { txid });
            }
            calm = if self.unfinished().is_none() { calm + 1 } else { 0 };
            if calm > self.world.state.params().confirmation_depth + 1 {
                return;
            }
        }
        panic!("stuck: {:?}", self.unfinished());
    }

    /// The one thing that operators must do: pay in what the alarm asks for, when a retirement has long waited for
    /// nothing else, and the reserve could not pay for a handover even at today's rate.
    fn top_up(&mut self) {
        let (world, state) = (&self.world, &self.world.state);
        let is_idle = world.chain.iter().rev().take(30).all(|block| block.txdata.is_empty());
        let is_short = !state.can_afford(state.sweep_cost_at(state.sweep_fee_rate()));
        if self.unfinished() == Some("a retirement") && is_idle && is_short {
            self.world.top_up();
        }
    }

    fn unfinished(&self) -> Option<&'static str> {
        let state = &self.world.state;
        let is_live = |epoch| state.epoch(epoch).unwrap().retired_time.is_none();
        let has_signers = |flight: &Flight| !self.world.operators_leave || is_live(flight.planned.signer);
        let causes = [
            (state.is_halted(), "halted"),
            (state.settled_height() + state.params().confirmation_depth <= self.world.tip(), "settlement"),
            (state.books().unsettled.count > 0, "a withdrawal"),
            (state.epochs().rev().skip(1).any(|old| is_live(old.epoch)), "a retirement"),
            (state.vault().flights().any(has_signers), "a flight"),
        ];
        causes.into_iter().find_map(|(holds, cause)| holds.then_some(cause))
    }

    /// P4: the ledger has paid what was accepted, no more and no less.
    pub fn check_withdrawals(&self) {
        let accepted = self.world.events.iter().filter_map(|event| match event {
            Event::Accepted { request, .. } => Some(request.amount),
            _ => None,
        });
        let outputs = self.world.chain.iter().flat_map(|block| &block.txdata).flat_map(|tx| &tx.output);
        let paid = outputs.filter(|output| output.script_pubkey.is_p2wpkh()).map(|output| output.value);
        assert_eq!(accepted.sum::<Amount>(), paid.sum());
    }

    /// P3: no deposit is classified twice, and every coin that the ledger holds for an epoch is accounted for.
    pub fn check_coins(&self) {
        let (world, state) = (&self.world, &self.world.state);
        let mut classified = BTreeSet::new();
        let mut known: BTreeMap<OutPoint, Amount> = BTreeMap::new();
        for event in &world.events {
            match event {
                Event::DepositCredited { deposit }
                | Event::ReserveFunded { deposit }
                | Event::DepositHeld { deposit, .. } => assert!(classified.insert(deposit.outpoint)),
                Event::CoinRecovered { coin, .. } => assert!(known.remove(&coin.outpoint).is_some()),
                Event::CoinLeft { coin, .. } => assert!(known.insert(coin.outpoint, coin.amount).is_none()),
                _ => {}
            }
        }
        let free = state.vault().pools().flat_map(|(_, pool)| pool.largest_first());
        let held = state.held_deposits().filter_map(|held| held.coin());
        let flying = state.vault().flights().flat_map(|flight| flight.planned.inputs.iter().copied());
        for coin in free.chain(state.young_coins().map(|(_, coin)| coin)).chain(held).chain(flying) {
            assert!(known.insert(coin.outpoint, coin.amount).is_none());
        }

        let mut unspent = BTreeMap::new();
        for transaction in world.chain.iter().flat_map(|block| &block.txdata) {
            let txid = transaction.compute_txid();
            unspent.extend((0..).map(|vout| OutPoint::new(txid, vout)).zip(&transaction.output));
            transaction.input.iter().for_each(|input| _ = unspent.remove(&input.previous_output));
        }
        assert!(known.iter().all(|(outpoint, amount)| unspent[outpoint].value == *amount));
        // Nobody is given an address before its key is watched.
        let ours = unspent.iter().filter(|(outpoint, output)| {
            output.script_pubkey.is_p2tr() && !self.premature.contains(&outpoint.txid)
        });
        assert!(ours.into_iter().all(|(outpoint, _)| known.contains_key(outpoint)));
        assert!(state.recount() && state.vault().orphaned_coins().next().is_none());
    }
}
