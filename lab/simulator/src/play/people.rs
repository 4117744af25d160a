//! Depositors, custodians and operators. They act on what the log shows, and try again until it has effect.

use std::{sync::Arc, time::Duration};

use bitcoin::TxOut;
use federation::{
    Amount, Height, Key, Request, State, Statement,
    governance::{Action, Motion},
    settlement::Memo,
};
use harness::load::{Order, Profile, Schedule, quoted};
use rand::{Rng, seq::IteratorRandom};

use crate::{
    scenario::{Fault, Member},
    time::ms,
    world::{World, agenda::Due, faults::Place},
};

/// So that each payment fits the smallest block.
const COINS_PER_PAYMENT: usize = 40;
const RESEND_AFTER: Duration = Duration::from_secs(3);
const MOTION_LIFETIME_MS: u64 = 60_000;

impl World {
    /// Whether every handover has been made, and its old key has retired.
    pub fn has_handed_over(&self, state: &State) -> bool {
        state.epochs().filter(|epoch| epoch.retired_time.is_some()).count() + 1
            == self.scenario.committees.len()
    }

    /// Funds the first key, starts the load once that has settled, and sends undecided requests again.
    pub fn look_after_money(&mut self) {
        let state = self.log.state();
        let Some(active) = state.active() else { return };
        if !std::mem::replace(&mut self.people.is_funded, true) {
            self.fund(&active.group_key);
        }
        if self.people.schedule.is_none() && state.can_afford(Amount::ZERO) && self.has_seasoned(&state) {
            let rate = self.scenario.withdrawals_per_s;
            let deposit_rate = if self.scenario.is_ledger_hostile { rate / 4.0 } else { 0.5 };
            let deposit_rate = if self.scenario.has_addresses { 3.0 * deposit_rate } else { deposit_rate };
            let profile = Profile { rate, bursty: true, deposit_rate, seed: self.scenario.seed };
            self.people.schedule =
                Some(Schedule::new(profile, self.people.depositors, &state, self.unix_us()));
            self.people.next_vote = self.now + self.up_to(ms(3_000));
            self.plan_order();
        }
        self.pay_new_addresses(&state);
        let is_open = |request: &Request| {
            !state.is_decided(request) && !request.id.expired(state.now(), state.params())
        };
        self.people.undecided.retain(|_, (request, ..)| is_open(request));
        let mut overdue = Vec::new();
        for (_, entry, sent_at) in self.people.undecided.values_mut() {
            // A gateway turns requests away while none would be accepted.
            if self.now >= *sent_at + RESEND_AFTER && state.deferral().is_none() {
                *sent_at = self.now;
                overdue.push(entry.clone());
            }
        }
        overdue.into_iter().for_each(|entry| self.send_request(entry));
    }

    /// No request is sent until the first coins can be spent. On a hostile ledger none may be refused, so there they
    /// must have been cut up too.
    fn has_seasoned(&self, state: &State) -> bool {
        let (has_coins, has_flights) =
            (state.vault().pools().next().is_some(), state.vault().flights().next().is_some());
        if self.scenario.is_ledger_hostile { has_coins && !has_flights } else { has_coins || has_flights }
    }

    /// Coins of very different sizes, the smallest hardly worth their fee.
    fn fund(&mut self, key: &Key) {
        let weights: Vec<u64> = (0..self.scenario.coins).map(|_| 1 << self.rng.gen_range(0..16)).collect();
        let (total, sum) = (self.opening.total() + self.scenario.reserve, weights.iter().sum::<u64>());
        let coin = |weight| TxOut {
            value: total * weight / sum + Amount::from_sat(330),
            script_pubkey: key.script(),
        };
        let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Reserve.script() };
        let coins: Vec<TxOut> = weights.into_iter().map(coin).collect();
        for part in coins.chunks(COINS_PER_PAYMENT) {
            self.pay([part, std::slice::from_ref(&memo)].concat());
        }
    }

    fn plan_order(&mut self) {
        if let Some((at_us, order)) = self.people.schedule.as_mut().and_then(Iterator::next) {
            self.after(Duration::from_micros(at_us - self.unix_us()), Due::Order(Box::new(order)));
        }
    }

    pub fn carry_out(&mut self, order: Order) {
        let state = self.log.state();
        let is_forked = self.faults.forked_at.is_some();
        if !is_forked
            && (self.has_handed_over(&state) && self.has_amended(&state)
                || self.people.orders >= self.scenario.max_orders)
        {
            return;
        }
        self.people.orders += 1;
        self.people.last_order_tip = self.chain.tip().height;
        match order {
            Order::Withdraw { request, pen, .. } => {
                let request = self.withdraw_to_an_address(request, &state);
                let request = self.choose_recipient(request);
                let request = self.transfer_instead(request, &state);
                let request = self.overreach(quoted(request, &state), &state);
                let signed = pen.sign(&request);
                let entry = request.seal(&signed.signature);
                self.people.undecided.insert(request.id, (request, entry.clone(), self.now));
                self.send_request(entry);
            }
            Order::Deposit { account, amount, stale } => self.deposit(&state, account, amount, stale),
        }
        self.plan_order();
    }

    /// Some requests allow a satoshi less than the price of a payout, and some reach into young credit. Beside a greedy
    /// account none does, since no honest request may be refused there.
    fn overreach(&mut self, request: Request, state: &State) -> Request {
        if state.params().fee_cover_percent == 0 || self.scenario.is_greedy || !self.rng.gen_ratio(1, 4) {
            return request;
        }
        let available = state.available(&request.account);
        if Some(available) < state.accounts().balance(&request.account) {
            return quoted(Request { amount: available, ..request }, state);
        }
        Request {
            max_fee: Some(state.quote(request.amount, &request.script).fee - Amount::ONE_SAT),
            ..request
        }
    }

    pub fn send_request(&mut self, entry: Vec<u8>) {
        let branch = self.rng.gen_range(0..self.log.branches.len());
        if self.scenario.fork_in_handover.is_some() && self.log.branches.len() > 1 {
            self.post(Place::Client, 1 - branch, entry.clone());
        }
        self.post(Place::Client, branch, entry);
    }

    /// A `stale` deposit goes to any key that was ever seen: retired, unproven or aborted.
    pub fn key_to_pay(&mut self, state: &State, stale: bool) -> Key {
        let any = state.watched_keys().choose(&mut self.rng).filter(|_| stale).map(|watched| watched.key);
        any.or(state.active().map(|active| active.group_key)).expect("the load began after founding")
    }

    /// A few have no memo.
    fn deposit(&mut self, state: &State, account: Key, amount: Amount, stale: bool) {
        if self.scenario.has_addresses && self.rng.gen_ratio(3, 4) {
            return self.open_address(state, account, amount, stale);
        }
        let key = self.key_to_pay(state, stale);
        let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Account(account).script() };
        let memo = self.rng.gen_ratio(9, 10).then_some(memo);
        self.pay([TxOut { value: amount, script_pubkey: key.script() }].into_iter().chain(memo).collect());
    }

    /// Lets operators go, releases held deposits, ends a halt, and starts the next handover.
    pub fn govern(&mut self) {
        let state = self.log.state();
        if self.scenario.operators_leave {
            self.dismiss_operators(&state);
        }
        if let Some(held) = state
            .held_deposits()
            .find(|held| state.releasable().contains(held))
            .filter(|_| self.rng.gen_ratio(1, 20))
        {
            let account = self.people.depositors.account(0);
            self.vote(&state, Action::Release(vec![(held.deposit.outpoint, account)]));
        }
        if self.now < self.people.next_vote {
            return;
        }
        let action = if state.is_halted() {
            state.awaits_resume().then(|| self.resumption(&state))
        } else {
            self.abandonment(&state).or_else(|| self.rotation(&state))
        };
        if state.is_halted() || !self.amend_instead(&state, action.as_ref().and_then(Action::committee)) {
            let Some(action) = action else { return };
            self.vote(&state, action);
        }
        self.people.next_vote = self.now + ms(1_500) + self.up_to(ms(3_000));
    }

    fn resumption(&self, state: &State) -> Action {
        let is_common = |height: &Height| state.settled_hash(*height) == self.chain.hash_at(*height);
        let height = (0..=state.settled_height().0).rev().map(Height).find(is_common);
        Action::Resume { height: height.unwrap_or(state.params().start_height) }
    }

    /// As the runbook says: a retirement waits for a lost deposit, which the ledger has neither mined again nor pooled.
    fn abandonment(&self, state: &State) -> Option<Action> {
        let old = state.unretired_epochs().filter(|record| record.last_grace_height.is_some());
        let ledger = &self.chain.ledger;
        let mut awaited = old.flat_map(|record| state.deposits_awaited_by(record.epoch)).copied();
        let txid = awaited.find(|txid| {
            ledger.chain().height_of(*txid).is_none() && ledger.mempool().get(*txid).is_none()
        })?;
        Some(Action::Abandon { txid })
    }

    fn rotation(&mut self, state: &State) -> Option<Action> {
        let parent = state.active().filter(|_| self.people.schedule.is_some())?;
        let mut lineup = self.scenario.committees.get(parent.epoch.0 as usize + 1)?.clone();
        let is_sweeping = state.unretired_epochs().count() > 1;
        if state.running_ceremony().is_some() || is_sweeping && !lineup.hasty {
            return None;
        }
        // After an abort, custodians settle for fewer members that are ready.
        lineup.lenient |= state.newest_ceremony().id != parent.ceremony;
        for &member in &lineup.members {
            if self.rng.gen_ratio(1, 4) {
                self.people.operators[member].renew_card(&mut self.rng);
            }
            self.start(member);
            self.signers.hosts[member].in_service = true;
        }
        Some(Action::Rotate { parent: parent.epoch, committee: Arc::new(self.people.committee(&lineup)) })
    }

    /// Custodians' keys are cold, so a threshold of them can vote whatever has become of the signers.
    pub fn vote(&mut self, state: &State, action: Action) {
        self.vote_on(0, state, action);
    }

    pub fn vote_on(&mut self, branch: usize, state: &State, action: Action) {
        let Some(committee) = state.active().map(|active| &active.committee) else { return };
        let motion = Motion {
            ceremony: state.newest_ceremony().id,
            expires: state.now() + MOTION_LIFETIME_MS,
            action,
        };
        for (index, card) in committee.members.iter().take(committee.threshold()).enumerate() {
            let statement =
                if index == 0 { Statement::Propose(motion.clone()) } else { Statement::Approve(motion.id()) };
            let entry =
                statement.seal(state, &self.people.operators[self.people.member(&card.identity)].custodian);
            self.after(ms(10) * index as u32, Due::Append(branch, entry));
        }
    }

    fn dismiss_operators(&mut self, state: &State) {
        let to_come = &self.scenario.committees[state.epochs().count()..];
        let is_needed = |member: Member| {
            let identity = &self.people.operators[member].card.identity;
            state.is_serving(identity)
                || self.scenario.awaits_bequests() && state.to_bequeath(identity).next().is_some()
                || to_come.iter().any(|lineup| lineup.members.contains(&member))
        };
        let hosts = self.signers.hosts.iter().enumerate();
        let idle = hosts.filter(|(_, host)| host.in_service && !is_needed(host.member));
        let idle: Vec<_> = idle.map(|(id, _)| id).collect();
        if self.scenario.reorganises_behind_leavers && !idle.is_empty() {
            self.after(Duration::ZERO, Due::Strike(Fault::DeepReorg));
        }
        for host in idle {
            self.note(format_args!("host {host} is no longer needed"));
            self.switch_off(host);
        }
    }
}
