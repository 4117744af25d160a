//! Plays one scenario with one seed: founds and funds a federation, opens the doors, hands over, and checks the end.

use anyhow::{Context, Result, ensure};
use bitcoin::{Amount, Network};
use federation::{
    Entry, Epoch, Event, Genesis, Key, Params, PlanNumber, State, Statement, Timestamp,
    accounts::Accounts,
    genesis::{BalancesFile, Charter, Replica},
    settlement::Memo,
    transaction::DUST,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::{
    Coins, Figures, Scenario,
    attackers::{Attackers, STAKES},
    clients::{ACCOUNT, Clients},
    committee::{Member, report},
    figures::Meter,
    forecasts::Trial,
    miner::Miner,
    relayer::Relayer,
    scenarios::{TEN_MINUTES_MS, shares, spread},
    sponsorship::Sponsorship,
};

const START: Timestamp = Timestamp(1_800_000_000_000);
const NEVER: Timestamp = Timestamp(u64::MAX);
const MEAN_COIN_SATS: u64 = 20_000_000;
/// The least and the most time between two blocks of the log. Longer gaps would stop its uptime.
const LOG_PACE_MS: (u64, u64) = (25, 1_000);
/// Whatever has not happened after this many blocks of the ledger never will.
const PATIENCE_BLOCKS: u64 = 1_500;

impl Scenario {
    /// Plays it. `settings` override the parameters that `genesis assemble` would choose for its ledger.
    pub fn play(&self, settings: &[(String, String)], seed: u64) -> Result<Figures> {
        // This ledger stamps no block ahead, so a grace window needs no margin.
        let ledger = [
            ("block_interval_ms", self.block_interval_ms),
            ("block_vbytes", self.block_vbytes),
            ("grace_margin_s", 0),
        ];
        let ledger = ledger.map(|(name, value)| (name.to_owned(), value.to_string()));
        let network =
            if self.block_interval_ms < TEN_MINUTES_MS { Network::Regtest } else { Network::Bitcoin };
        let mut world = World::new(
            self,
            operator::founding::usual_params(network, &[&ledger, settings].concat())?,
            seed,
        )?;
        let run = self.run.map_or(String::new(), |run| format!(", run from block {}", run.start));
        let violation = world.play().err().map(|error| format!("seed {seed}{run}: {error:#}"));
        Ok(Figures {
            name: self.name.clone(),
            correct: violation.is_none(),
            violations: violation.into_iter().collect(),
            batch_interval_ms: world.state.params().batch_interval_ms,
            ..world.meter.figures(&world.clients, &world.sponsorship)
        })
    }
}

struct World<'a> {
    scenario: &'a Scenario,
    /// Draws the ledger's side. The clients have their own, so that no answer changes what the ledger does.
    rng: ChaCha8Rng,
    state: State,
    /// The committee of each epoch.
    members: Vec<Member>,
    /// What they have posted for the log's next block.
    posted: Vec<Entry>,
    /// When they report next, and how far they had relayed at the last time.
    next_report: (Timestamp, (PlanNumber, bool)),
    miner: Miner,
    next_block: Timestamp,
    /// Since the doors opened.
    blocks: u64,
    relayer: Relayer,
    sponsorship: Sponsorship,
    clients: Clients,
    /// While the doors are open to them.
    attackers: Option<Attackers>,
    /// When the next deposit comes, in milliseconds. Infinite while the doors are closed.
    next_deposit_ms: f64,
    /// When the doors close, even if a handover goes on.
    closing_time: Timestamp,
    /// The opening balance and every deposit that is owed to anyone, less its fee.
    paid_in: Amount,
    meter: Meter,
}

impl<'a> World<'a> {
    fn new(scenario: &'a Scenario, params: Params, seed: u64) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let members: Vec<_> =
            (0..=scenario.handovers).map(|epoch| Member::new(&format!("s{epoch}"), &mut rng)).collect();
        let vault = Amount::from_sat(MEAN_COIN_SATS * scenario.coin_count as u64);
        let opening = vault - scenario.reserve.unwrap_or(vault / 10);
        let stakes = STAKES.iter().filter(|_| scenario.is_attacked);
        let mut balances: Vec<_> =
            stakes.map(|(account, percent)| (*account, vault * *percent / 100)).collect();
        let honest = opening.checked_sub(balances.iter().map(|(_, stake)| *stake).sum());
        balances.push((ACCOUNT, honest.context("the reserve leaves the depositors nothing")?));
        let (balances, file) = BalancesFile::encode("balances", balances)?;
        let accounts = Accounts::opening(&balances, &file[..])?;
        let (peer_address, client_address) = ("localhost:2".into(), "localhost:3".into());
        let replicas =
            vec![Replica { name: "b1".into(), key: [1; 32], peer_address, client_address, provider: None }];
        let mut miner = Miner::new(params.block_vbytes);
        let sponsorship = Sponsorship::new(&mut miner, scenario.sponsor);
        let committee = members[0].committee();
        let charter = Charter {
            rules: federation::RULES,
            network: Network::Regtest,
            params,
            balances: Some(balances),
            replicas,
            committee,
        };
        let mut state = State::new(&Genesis::parse(&charter.to_toml())?, accounts);
        state.apply(&[0; 32], START, 0, []);
        Ok(Self {
            scenario,
            clients: Clients::new(scenario, ChaCha8Rng::seed_from_u64(rng.r#gen())),
            rng,
            state,
            members,
            posted: Vec::new(),
            next_report: (START, Default::default()),
            miner,
            next_block: NEVER,
            blocks: 0,
            relayer: Relayer::default(),
            sponsorship,
            attackers: None,
            next_deposit_ms: f64::INFINITY,
            closing_time: NEVER,
            paid_in: opening,
            meter: Meter::default(),
        })
    }

    fn play(&mut self) -> Result<()> {
        let Scenario { block_interval_ms, handover_at, handovers, blocks, coin_count, .. } = *self.scenario;
        self.hold_ceremony(0)?;
        self.fund()?;

        let start = self.state.now();
        let handover = start + handover_at * block_interval_ms;
        (self.meter, self.blocks) = (Meter::new(&self.miner, &self.state), 0);
        self.clients.start(start);
        if self.scenario.stops_on_time {
            self.closing_time = start + blocks * block_interval_ms;
        }
        if self.scenario.deposit_rate > 0.0 {
            self.next_deposit_ms = start.0 as f64;
        }
        if let Some(run) = self.scenario.run {
            let block = handover.0.saturating_add_signed(run.start * block_interval_ms as i64);
            let from = Timestamp(block + self.rng.gen_range(0..block_interval_ms));
            self.clients.plan_run(
                MEAN_COIN_SATS * coin_count as u64 / 3,
                from,
                run.blocks * block_interval_ms,
            );
        }
        self.clients.plan_burst(
            self.scenario.burst,
            Timestamp(handover.0 - block_interval_ms),
            block_interval_ms,
        );
        if self.scenario.is_attacked {
            self.attackers = Some(Attackers::new(ChaCha8Rng::seed_from_u64(self.rng.r#gen()), start));
        }
        for old in 0..handovers {
            self.run_to(handover + old * (blocks / handovers) * block_interval_ms)?;
            self.hand_over(old as usize)?;
        }
        self.run_to(start + blocks * block_interval_ms)?;

        self.meter.ended(&self.miner, &self.state);
        self.close_the_doors();
        self.run_until("every request to be paid or refused", |it| it.clients.is_done())?;
        self.come_to_rest()?;
        self.check_the_books()
    }

    fn close_the_doors(&mut self) {
        self.clients.stop();
        self.attackers = None;
        self.next_deposit_ms = f64::INFINITY;
    }

    fn hand_over(&mut self, old: usize) -> Result<()> {
        self.meter.trial = Trial::begin(&self.state, &self.miner);
        self.posted.push(self.members[old].hand_over_to(&self.members[old + 1], &self.state)?);
        self.step()?;
        self.hold_ceremony(old + 1)?;
        self.meter.activated(&self.miner, &self.state);
        self.run_until("the old epoch to retire", |it| it.state.unretired_epochs().count() == 1)?;
        self.meter.retired(&self.miner);
        Ok(())
    }

    fn hold_ceremony(&mut self, epoch: usize) -> Result<()> {
        for _ in 0..PATIENCE_BLOCKS {
            if self.state.running_ceremony().is_none() {
                break;
            }
            self.posted.extend(self.members[epoch].play(&self.state, &self.miner, &mut self.rng)?);
            self.step()?;
        }
        let record = self.state.epoch(Epoch(epoch as u64)).context("the ceremony made no key")?;
        self.miner.scripts.insert(record.group_key.script());
        Ok(())
    }

    fn key(&self) -> Result<Key> {
        Ok(self.state.active().context("no key is active")?.group_key)
    }

    fn fund(&mut self) -> Result<()> {
        let (count, now) = (self.scenario.coin_count, self.state.now());
        let sigma = match self.scenario.coins {
            Coins::Equal => 0.0,
            Coins::HeavyTailed => 2.0,
        };
        let coins = shares(&mut self.rng, MEAN_COIN_SATS * count as u64, count, sigma, 1_000);
        self.miner.move_market(self.scenario, 0);
        self.miner.deposit(&self.key()?.script(), &coins, Memo::Reserve, now)?;
        self.next_block = now;
        self.come_to_rest()
    }

    /// Runs until all that anyone has sent is settled and free to spend, and nothing more is planned.
    fn come_to_rest(&mut self) -> Result<()> {
        self.run_until("the vault to come to rest", |it| {
            let World { state, miner, .. } = it;
            let at_rest =
                || state.books().coins.values().map(|of| of.free.count + of.held.count).sum::<u64>();
            let is_quiet = !state.is_urgent() && state.vault().flights().next().is_none();
            is_quiet
                && state.young_tallies().is_empty()
                && !miner.has_pending_coins()
                && miner.coins.len() as u64 == at_rest()
        })
    }

    fn check_the_books(&self) -> Result<()> {
        let books = self.state.books();
        ensure!(self.meter.least_reserve() >= 0, "the reserve has been below zero");
        ensure!(books.is_balanced() && self.state.recount(), "the books do not balance: {books:?}");
        let owed = self.paid_in - self.clients.withdrawn;
        ensure!(books.liabilities() == owed, "the books owe {}, and not {owed}", books.liabilities());
        let held: Amount = self.miner.coins.values().copied().sum();
        ensure!(books.assets() == held, "the books have {}, and the ledger {held}", books.assets());
        Ok(())
    }

    fn run_to(&mut self, time: Timestamp) -> Result<()> {
        while self.state.now() < time {
            self.step()?;
        }
        Ok(())
    }

    fn run_until(&mut self, what: &str, is_reached: impl Fn(&Self) -> bool) -> Result<()> {
        let last = self.miner.tip() + PATIENCE_BLOCKS;
        while !is_reached(self) {
            ensure!(self.miner.tip() < last, "waited {PATIENCE_BLOCKS} blocks for {what}");
            self.step()?;
        }
        Ok(())
    }

    /// One block of the log, as soon as there is something for it.
    fn step(&mut self) -> Result<()> {
        let last = self.state.now();
        if last >= self.closing_time {
            self.close_the_doors();
        }
        let at_once = (!self.posted.is_empty() || self.state.is_review_due()).then_some(last);
        let due = [at_once, self.clients.next_send(), self.state.batch_deadline(), Some(self.next_block)];
        let now = due
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(NEVER)
            .clamp(last + LOG_PACE_MS.0, last + LOG_PACE_MS.1);

        let mut entries = std::mem::take(&mut self.posted);
        while self.next_block <= now {
            self.mine(now)?;
        }
        let relayed = self.relayer.relayed(&self.state);
        if self.next_report.0 <= now || self.next_report.1 != relayed {
            let (report, chunks) = report(&self.state, &self.miner, relayed.0);
            let (members, state) = (&self.members, &self.state);
            let post = |statement| members.iter().filter_map(move |it| it.post(&statement, state));
            entries.extend(post(Statement::Report(report)));
            self.posted.extend(chunks.into_iter().filter_map(|chunk| post(Statement::Chunk(chunk)).next()));
            self.next_report = (now + self.state.params().presence_ms / 3, relayed);
        }
        let hostile = self.attackers.as_mut().map_or(Vec::new(), |it| it.requests(now, &self.state));
        self.clients.send(now, &self.state, hostile, &mut entries);

        let events = self.state.apply(&[0; 32], now, 0, &entries);
        self.clients.hear(&events, now)?;
        self.meter.read_reserve(&self.state);
        for event in &events {
            match event {
                Event::Planned { transaction } => {
                    self.meter.planned(transaction);
                    self.relayer.sign(transaction);
                }
                Event::DepositCredited { deposit } | Event::DepositHeld { deposit, .. } => {
                    self.paid_in -= deposit.fee
                }
                Event::Disbursed { amount, .. } => {
                    self.paid_in += *amount;
                    self.sponsorship.repay(*amount);
                }
                Event::BlockSettled { height, .. } => self.miner.prune_up_to(*height),
                // It is no longer ours.
                Event::CoinLeft { coin, .. } => drop(self.miner.coins.remove(&coin.outpoint)),
                Event::CoinRecovered { coin, .. } => {
                    self.miner.coins.insert(coin.outpoint, coin.amount);
                }
                _ => {}
            }
        }
        self.relay(now)?;
        self.relayer.publish_stuck(&mut self.state);
        self.sponsorship.step(&self.state, &mut self.miner, now);
        // A child may have brought in a payout that the mempool had refused.
        self.relay(now)?;
        if let Some(action) = self.sponsorship.claim(&self.state, self.miner.tip()) {
            let epoch = self.state.active().context("no key is active")?.epoch;
            self.posted.push(self.members[epoch.0 as usize].carry(action, &self.state)?);
        }
        Ok(())
    }

    fn relay(&mut self, now: Timestamp) -> Result<()> {
        for payout in self.relayer.relay(&mut self.miner.ledger, &mut self.state, now) {
            self.clients.receive(&payout, now)?;
            if self.attackers.is_some() {
                self.miner.pin(&payout, now);
            }
        }
        Ok(())
    }

    /// One block of the ledger, with the deposits that have come since the last.
    fn mine(&mut self, now: Timestamp) -> Result<()> {
        let Scenario { deposit_rate, median_deposit, block_interval_ms, random_blocks, .. } = *self.scenario;
        // The worst moment for a rise is just before a block: all of ours that has waited for it pays too little.
        let is_open = self.clients.sent > 0;
        self.miner.move_market(self.scenario, if is_open { self.blocks } else { 0 });

        let mut deposits = Vec::new();
        while self.next_deposit_ms < self.next_block.0 as f64 {
            self.next_deposit_ms += 1_000.0 / deposit_rate * self.rng.sample::<f64, _>(Exp1);
            let sats = (median_deposit * spread(&mut self.rng, 1.8)) as u64;
            deposits.push(self.state.params().min_deposit.to_sat() + sats);
        }
        self.paid_in += Amount::from_sat(deposits.iter().sum());
        self.miner.deposit(&self.key()?.script(), &deposits, Memo::Account(ACCOUNT), now)?;
        self.send_hostile_coins(now)?;
        self.sponsorship.top_up(&mut self.miner, now)?;
        self.clients.note_block(&self.state, now);

        self.miner.mine(now)?;
        self.meter.mined(
            &self.relayer.take_mined(&self.miner.ledger),
            &self.miner,
            &self.state,
            &self.clients,
        );
        self.blocks += 1;
        let gap = if random_blocks { self.rng.sample(Exp1) } else { 1.0 };
        self.next_block = self.next_block + (gap * block_interval_ms as f64) as u64;
        self.next_report.0 = now;
        Ok(())
    }

    /// The attackers pay back in what they have been paid, and send dust.
    fn send_hostile_coins(&mut self, now: Timestamp) -> Result<()> {
        let (key, loot) = (self.key()?, std::mem::take(&mut self.clients.loot));
        let Some(attackers) = &mut self.attackers else { return Ok(()) };
        let dust = attackers.dust(&key, &self.state);
        if dust.iter().all(|output| output.script_pubkey != Memo::Reserve.script()) {
            self.paid_in += dust.iter().map(|output| output.value).sum();
        }
        self.miner.pay(dust, now)?;
        for (account, sats) in loot.into_iter().filter(|(_, sats)| *sats >= DUST.to_sat()) {
            self.paid_in += Amount::from_sat(sats);
            self.miner.deposit(&key.script(), &[sats], Memo::Account(account), now)?;
        }
        Ok(())
    }
}
