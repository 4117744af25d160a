//! The judge. Safety is [`harness::check`]'s, as for real processes; liveness is that all work gets done in the end.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use audit::{Auditor, Failure};
use bitcoin::Txid;
use federation::{
    Digest, Epoch, Event, Height, State,
    ceremony::Exclusion,
    withdrawals::{Deferral, Refusal},
};
use harness::{
    History, Promise,
    history::{LogBlock, MAX_WAIT_MS, Reading, Sighting, Submitted},
};
use ledger::model::{Entry, Rate};
use signer::{Call, misbehave::Lie};

use crate::{
    scenario::{Climate, Fault, Phase, name},
    world::{
        World,
        findings::Findings,
        log::{Block, Branch},
        signers::Pid,
    },
};

/// All work must be done this long after the last fault has ended.
const PATIENCE: Duration = Duration::from_secs(300);
/// Or this many blocks, where they are slow.
const PATIENCE_BLOCKS: u32 = 100;
/// Members look for their transactions every second, and report within another. The rest is slack.
const EVICTION_SHOWS_WITHIN: Duration = Duration::from_secs(5);
/// How long a run goes on after the log has forked.
const FORK_LENGTH: Duration = Duration::from_secs(12);

const HANDOVER: &str = "Retirement is broken: a handover is not complete";
/// It is due when that handover is.
const LATE_BEQUEST: &str = "a key whose retirement a pin has delayed is not inherited";

/// What came of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// How bad the faults were.
    pub climate: Climate,
    /// Every broken promise, and all work that was left undone. A good run has none.
    pub failures: Vec<String>,
    /// Covers every entry, ledger verdict and nonce of the run, with their times.
    pub fingerprint: Digest,
    /// How much time was simulated.
    pub length: Duration,
    /// The longest that an accepted withdrawal waited for the ledger.
    pub longest_wait: Duration,
    /// How often each fault struck, by the phase that the log was really in.
    pub strikes: BTreeMap<(Fault, Phase), u64>,
    /// How often a signer took up each lie.
    pub lies: BTreeMap<Lie, u64>,
    /// How often other things happened that a run should reach.
    pub counts: BTreeMap<&'static str, u64>,
}

impl World {
    /// Looks at each block of the log as it is made.
    pub fn inspect(&mut self, block: &Block) {
        for event in &block.record.events {
            if let Event::BlockSettled { height, .. } = event {
                self.findings
                    .sightings
                    .push(Sighting { settled: *height, highest_tip: self.chain.highest_tip });
            }
            if let Event::DealerExcluded { member, reason, .. } = event
                && !matches!(reason, Exclusion::Silent | Exclusion::NoEscrow)
                && self.faults.forked_at.is_none()
                && !self.scenario.corrupt.iter().any(|liar| name(*liar) == *member)
            {
                self.findings.failures.push(format!("{member} is honest, and was excluded for {reason:?}"));
            }
            if let Event::Inherited { liars, .. } = event
                && let Some(honest) =
                    liars.iter().find(|it| !self.scenario.corrupt.iter().any(|liar| name(*liar) == **it))
            {
                self.findings
                    .failures
                    .push(format!("{honest} is honest, and was named as a liar in a bequest"));
            }
            if self.scenario.is_greedy {
                self.mind_the_honest(event);
            }
            if matches!(event, Event::Retired { .. }) && block.state.is_paused() {
                self.findings.count("handovers completed in a pause");
            }
            milestone(event).into_iter().for_each(|what| self.findings.count(what));
        }
        if !block.record.events.is_empty()
            && self.findings.failures.is_empty()
            && !block.state.books().is_balanced()
        {
            self.findings.failures.push(format!("the books do not balance at {}", block.record.position));
        }
    }

    /// A payout that the ledger has dropped must soon be shown as evicted, and not as merely broadcast.
    pub fn watch_evictions(&mut self, state: &State) {
        let before = std::mem::take(&mut self.findings.evicted_since);
        for flight in state.vault().flights().filter(|flight| flight.planned.is_payout() && !flight.orphaned)
        {
            let (payout, ledger) = (&flight.planned, &self.chain.ledger);
            let is_there = ledger.mempool().get(payout.txid).is_some()
                || ledger.chain().height_of(payout.txid).is_some();
            if is_there || !self.chain.taken_us.contains_key(&payout.txid) {
                continue;
            }
            let since = before.get(&payout.txid).copied().unwrap_or(self.now);
            self.findings.evicted_since.insert(payout.txid, since);
            let is_called_broadcast = payout.number < state.relayed() && !state.is_evicted(flight);
            if self.now >= since + EVICTION_SHOWS_WITHIN
                && is_called_broadcast
                && self.findings.failures.is_empty()
            {
                self.findings
                    .failures
                    .push(format!("Truth is broken: payout #{} is evicted, and not shown so", payout.number));
            }
        }
    }

    /// On a forked log, a payout can be signed and then never be submitted. It counts for P1.
    pub fn overhear(&mut self, pid: Pid, call: &Call) {
        let (Call::Signed { number, signatures, .. }, Some(_)) = (call, self.faults.forked_at) else {
            return;
        };
        let Some(branch) = self.signers.host_of(pid).map(|host| host.branch) else { return };
        let Some(position) = self.signers.process(pid).map(|process| process.position) else { return };
        let Some(flight) = self.log.branches[branch].blocks[position].state.vault().flight(*number) else {
            return;
        };
        let (transaction, time_us) = (Arc::new(flight.planned.signed(signatures)), self.unix_us());
        self.chain.submissions.push(Submitted {
            time_us,
            user: "overheard".into(),
            transaction,
            accepted: false,
            node: None,
            error_us: 0,
        });
    }

    /// Ends the run when all is done, or should have been.
    pub fn watch_progress(&mut self) {
        if let Some(forked_at) = self.faults.forked_at {
            return self.findings.is_over |= self.now >= forked_at + FORK_LENGTH;
        }
        let (patience, state) = (PATIENCE.max(self.blocks(PATIENCE_BLOCKS)), self.log.state());
        let undone = self.undone(&state, &BTreeSet::new());
        // Until a pin must have expired, each duty that waits for nothing else has its patience anew.
        let may_be_pinned = patience..self.blocks(self.scenario.expiry_blocks as u32);
        if may_be_pinned.contains(&self.now.saturating_sub(self.faults.calm_from)) {
            let pinned = self.pinned(&state);
            let inexcusable = self.undone(&state, &pinned);
            for duty in undone.difference(&inexcusable) {
                self.findings.excused_until.insert(duty, self.now);
            }
            self.findings.held_up.extend(old_epochs(&state).filter(|it| awaits(&state, *it, &pinned)));
        }
        let is_overdue = |duty: &&&str| {
            let duty = if **duty == LATE_BEQUEST { HANDOVER } else { duty };
            let excused_until = self.findings.excused_until.get(duty).copied().unwrap_or_default();
            self.now >= self.faults.calm_from.max(excused_until) + patience
        };
        if let Some(duty) = undone.iter().find(is_overdue) {
            self.findings.failures.push(format!("{duty}, {patience:?} after the last fault"));
            self.findings.is_over = true;
            self.note(format_args!("{:?}", self.log.state().books()));
            self.note_signers();
            self.note_mempool();
        }
        self.findings.is_over |= undone.is_empty() && self.now >= self.faults.calm_from;
    }

    /// Settled transactions that are back in the mempool with two descendants that are not the sponsor's, and pay less than the market with
    /// those or alone. No child can then be added or evict those, and P4 sets no limit until they expire (journal/bugs/94).
    /// What spends their coins is pinned too, once it is signed or its turn cannot come.
    fn pinned(&self, state: &State) -> BTreeSet<Txid> {
        let (vault, mempool, script) =
            (state.vault(), self.chain.ledger.mempool(), self.chain.sponsor.script());
        let underpays = |txids: &BTreeSet<Txid>| {
            let entries = txids.iter().filter_map(|txid| mempool.get(*txid));
            let (fee, vbytes) = entries.fold((0, 0), |sum, it| (sum.0 + it.fee, sum.1 + it.tx.vbytes));
            Rate::of(fee, vbytes) < self.market().rate
        };
        let undone = vault.flights().filter(|flight| flight.orphaned).map(|flight| flight.planned.txid);
        let stuck = undone.filter(|txid| mempool.get(*txid).is_some() && underpays(&[*txid].into()));
        // The sponsor can take its own transactions back.
        let is_firm = |txid: &&Txid| {
            let repays = |it: &Arc<Entry>| it.tx.output.iter().all(|it| it.script_pubkey == *script);
            !mempool.get(**txid).is_some_and(repays)
        };
        let families = stuck.map(|txid| BTreeSet::from_iter(mempool.with_descendants([txid])));
        let is_pinned =
            |family: &BTreeSet<Txid>| family.iter().filter(is_firm).count() > 2 && underpays(family);
        let mut pinned: BTreeSet<Txid> = families.filter(is_pinned).flatten().collect();
        let mut turns_stand = false;
        // A transaction is planned after those whose coins it spends.
        for flight in vault.flights() {
            let planned = &flight.planned;
            if planned.inputs.iter().any(|coin| pinned.contains(&coin.outpoint.txid))
                && (flight.signatures().is_some() || planned.is_payout() && turns_stand)
            {
                pinned.insert(planned.txid);
                turns_stand |= planned.is_payout() && mempool.get(planned.txid).is_none();
            }
        }
        pinned
    }

    /// The duties that are not done. These `pinned` transactions are excused, and so are handovers while only they hold them up.
    fn undone(&self, state: &State, pinned: &BTreeSet<Txid>) -> BTreeSet<&'static str> {
        let excused =
            pinned.iter().filter_map(|txid| state.vault().flight_of(txid)).filter(|it| !it.orphaned);
        let excused: BTreeSet<_> =
            excused.flat_map(|it| &it.planned.payments).map(|it| it.sequence).collect();
        let is_held_up = old_epochs(state).next().is_some()
            && old_epochs(state).all(|epoch| awaits(state, epoch, pinned))
            && state.running_ceremony().is_none();
        // Custodians wait for a handover's end before they vote for the next.
        let is_late = |epoch| self.findings.held_up.first().is_some_and(|first| epoch >= *first);
        let unbequeathed = || state.unbequeathed().filter(|_| self.scenario.awaits_bequests());
        let settled = state.settled_height();
        let is_owed = |epoch| state.holders(epoch).retired_time.is_none();
        let stuck =
            state.vault().flights().filter(|flight| flight.orphaned || is_owed(flight.planned.signer));
        let stuck = stuck.filter(|flight| !pinned.contains(&flight.planned.txid));
        let duties = [
            (state.active().is_some(), "no key is active"),
            (!self.faults.is_cutting, "a cut is not over"),
            (
                state.books().unsettled.count <= excused.len() as u64,
                "P4 is broken: an accepted withdrawal has not settled",
            ),
            (!state.is_halted(), "the federation is halted"),
            (self.is_settled_on_chain(state), "the settled block is not on the chain"),
            (settled > self.people.last_order_tip, "blocks do not settle"),
            (is_held_up || self.has_handed_over(state), HANDOVER),
            (unbequeathed().all(is_late), "a retired key is not inherited"),
            (!unbequeathed().any(is_late), LATE_BEQUEST),
            (self.has_amended(state), "an amendment has not been carried"),
            (!state.is_paused(), "P4 is broken: a pause goes on that no honest member wants"),
            (self.people.undecided.is_empty(), "a request is undecided"),
            (
                self.people.theft.as_ref().is_none_or(|it| it.is_over),
                "Policy is broken: the robbed account does not pay again",
            ),
            (stuck.count() == 0, "a planned transaction has not settled"),
        ];
        duties.into_iter().filter(|(is_done, _)| !is_done).map(|(_, undone)| undone).collect()
    }

    pub fn is_settled_on_chain(&self, state: &State) -> bool {
        state.settled_hash(state.settled_height()) == self.chain.hash_at(state.settled_height())
    }

    fn note_signers(&mut self) {
        for pid in self.signers.running() {
            let member = self.signers.host_of(pid).expect("it is running").member;
            let status = self.signers.process(pid).expect("it is running").signer.status();
            self.note(format_args!("{}: {status:?}", name(member)));
        }
    }

    fn note_mempool(&mut self) {
        for entry in Vec::from_iter(self.chain.ledger.mempool().entries().cloned()) {
            let (tx, fee) = (&entry.tx, entry.fee);
            let spent = Vec::from_iter(tx.input.iter().map(|input| input.previous_output).take(3));
            self.note(format_args!("mempool: {}, {fee} sat for {} vB, spends {spent:?}", tx.txid, tx.vbytes));
        }
    }

    pub fn judge(mut self) -> Outcome {
        let violations = if self.faults.forked_at.is_some() { self.check_fork() } else { self.check_all() };
        let mut failures: Vec<String> = violations.iter().map(ToString::to_string).collect();
        if self.scenario.is_ledger_hostile {
            let history = self.history(records(&self.log.branches[0]).collect());
            failures.extend(
                harness::hostile::judge(&history, &self.findings.upsets_us).iter().map(ToString::to_string),
            );
        }
        failures.extend(self.audit().err().map(|failure| format!("Audit is broken: {failure}")));
        if self.findings.signed_without_mandate {
            failures.push("P1 is broken: a signer answered a request that the log had not planned".into());
        }
        // Liars alone must not stop a ceremony.
        if self.scenario.allows_no_abort()
            && self.log.state().ceremonies().count() > self.scenario.committees.len()
        {
            failures.push("n−t liars made a ceremony abort".into());
        }
        if !self.replays_alike() {
            failures.push("a replay from genesis gives another state than going on from snapshots".into());
        }
        self.count_fork_near_amendment();
        self.judge_branches();
        self.judge_cuts();
        self.judge_theft();
        failures.append(&mut self.findings.failures);
        let (fingerprint, longest_wait) = (self.fingerprint(), self.longest_wait());
        let Findings { strikes, lies, mut counts, nonce_uses, .. } = self.findings;
        counts
            .insert("children that the sponsor had mined", self.chain.sponsor.statement().items.len() as u64);
        counts.insert("partial signatures", nonce_uses.len() as u64);
        Outcome {
            climate: self.scenario.climate,
            failures,
            fingerprint,
            length: self.now,
            longest_wait,
            strikes,
            lies,
            counts,
        }
    }

    fn check_all(&self) -> Vec<harness::Violation> {
        harness::check(&self.history(records(&self.log.branches[0]).collect()))
    }

    /// P5 holds on each branch. P1 holds across them: both may plan to spend a coin, but only one plan is signed.
    fn check_fork(&self) -> Vec<harness::Violation> {
        let check = |log: Vec<LogBlock>, promise: Promise| {
            harness::check(&self.history(log))
                .into_iter()
                .filter(move |violation| violation.promise == promise)
        };
        let mut signed: BTreeSet<_> =
            self.chain.submissions.iter().map(|it| it.transaction.compute_txid()).collect();
        let mut both: Vec<LogBlock> = self.log.branches.iter().flat_map(records).collect();
        both.sort_by_key(|block| block.position);
        for block in &mut both {
            block.events.retain(|event| match event {
                Event::Planned { transaction } => signed.remove(&transaction.txid),
                event => matches!(event, Event::Activated { .. }),
            });
        }
        let each = self.log.branches.iter().flat_map(|branch| check(records(branch).collect(), Promise::P5));
        check(both, Promise::P1).chain(each).collect()
    }

    /// There are no gateways here, so clients have no answers or listings to hold against the log. They read the last state.
    fn history(&self, log: Vec<LogBlock>) -> History {
        let state = self.log.state();
        let read = |account| {
            let balance = state.accounts().balance(&account).unwrap_or_default();
            Reading { account, position: state.position(), balance }
        };
        History {
            genesis: self.genesis.clone(),
            opening: self.opening.clone(),
            log,
            exchanges: Vec::new(),
            readings: self.people.depositors.accounts().into_iter().map(read).collect(),
            listings: Vec::new(),
            statements: Vec::new(),
            submissions: self.chain.submissions.clone(),
            chain: (0..).map_while(|height| self.chain.block_at(Height(height)).cloned()).collect(),
            tips: self.findings.tips.clone(),
            markets: Vec::new(),
            sightings: self.findings.sightings.clone(),
            nonce_uses: self.findings.nonce_uses.clone(),
            baits: Vec::new(),
            due: self.log.state().next_sequence(),
            max_wait_ms: (self.scenario.climate == Climate::Tolerable).then_some(MAX_WAIT_MS),
        }
    }

    fn audit(&self) -> Result<(), Failure> {
        let mut auditor = Auditor::new(State::new(&self.genesis, self.opening.clone()));
        for (parent, block) in self.log.branches[0].blocks.iter().zip(&self.log.branches[0].blocks[1..]) {
            let LogBlock { position, entries, .. } = &block.record;
            // The auditor only counts and measures the bytes.
            let mut bytes = vec![Vec::new(); entries.len()];
            let unexplained = block.size.saturating_sub(federation::volume::size_of(&bytes));
            bytes.extend(unexplained.checked_sub(12).map(|length| vec![0; length as usize]));
            let (height, timestamp_ms) = (position.0, block.timestamp.0);
            let ordered = bulletin::Block {
                height,
                hash: block.hash,
                parent: parent.hash,
                timestamp_ms,
                entries: bytes.into_iter().map(Into::into).collect(),
            };
            match &block.cut {
                Some(cut) => {
                    auditor.apply_with(&ordered, &[], |state| Ok(state.apply_cut(&block.hash, cut)))?
                }
                None => auditor.apply(&ordered, entries)?,
            }
        }
        auditor.finish()
    }

    fn replays_alike(&self) -> bool {
        let mut state = State::new(&self.genesis, self.opening.clone());
        for block in &self.log.branches[0].blocks[1..] {
            match &block.cut {
                Some(cut) => state.apply_cut(&block.hash, cut),
                None => state.apply(&block.hash, block.timestamp, block.size, &block.record.entries),
            };
        }
        state.snapshot() == self.log.state().snapshot()
    }

    fn longest_wait(&self) -> Duration {
        let (mut accepted_us, mut longest_us) = (Vec::new(), 0);
        for block in &self.log.branches[0].blocks {
            for event in &block.record.events {
                match event {
                    Event::Accepted { .. } => accepted_us.push(block.record.time_us),
                    Event::Planned { transaction } if transaction.is_payout() => {
                        let taken_us = self.chain.taken_us.get(&transaction.txid).unwrap_or(&0);
                        let first = transaction.payments[0].sequence.0 as usize;
                        longest_us = longest_us.max(taken_us.saturating_sub(accepted_us[first]));
                    }
                    _ => {}
                }
            }
        }
        Duration::from_micros(longest_us)
    }

    fn fingerprint(&self) -> Digest {
        let heads: Vec<_> = self.log.branches.iter().map(|branch| branch.head().hash).collect();
        let verdicts = self.chain.submissions.iter().map(|it| (it.time_us, &it.transaction, it.accepted));
        let nonces: Vec<_> = self.findings.nonce_uses.iter().map(|it| &it.nonce).collect();
        Digest::of("simulator/run", &(heads, verdicts.collect::<Vec<_>>(), nonces, self.scheduled))
    }
}

fn old_epochs(state: &State) -> impl Iterator<Item = Epoch> {
    state.unretired_epochs().filter(|it| it.last_grace_height.is_some()).map(|it| it.epoch)
}

fn awaits(state: &State, epoch: Epoch, txids: &BTreeSet<Txid>) -> bool {
    !txids.is_empty() && state.flights_awaited_by(epoch).any(|it| txids.contains(&it.planned.txid))
}

fn records(branch: &Branch) -> impl Iterator<Item = LogBlock> {
    branch.blocks[1..].iter().map(|block| block.record.clone())
}

fn milestone(event: &Event) -> Option<&'static str> {
    Some(match event {
        Event::Accepted { .. } => "withdrawals accepted",
        Event::Transferred { .. } => "transfers accepted",
        Event::Paused { .. } => "pauses",
        Event::Deferred { reason: Deferral::Limited, .. } => "withdrawals deferred by the limit",
        Event::Refused { reason: Refusal::FeeTooLow, .. } => "withdrawals refused for their price",
        Event::Refused { reason: Refusal::NotAvailable, .. } => "withdrawals refused for young credit",
        Event::Refused { .. } => "withdrawals refused",
        Event::AddressOpened { .. } => "addresses opened",
        Event::Deferred { reason: Deferral::AwaitingBlock, .. } => "openings deferred",
        Event::DepositCredited { deposit } if deposit.number.0 > 0 => {
            "deposits to numbered addresses credited"
        }
        Event::DepositHeld { deposit, .. } if deposit.number.0 > 0 => "deposits to numbered addresses held",
        Event::DepositCredited { .. } => "deposits credited",
        Event::DepositHeld { .. } => "deposits held",
        Event::DepositReleased { .. } => "deposits released",
        Event::BequestFailed { .. } => "bequests that failed",
        Event::Inherited { liars, .. } if !liars.is_empty() => "keys inherited in spite of liars",
        Event::Inherited { .. } => "keys inherited",
        Event::Retired { .. } => "handovers completed",
        Event::VolumeOpened { by_size: true, .. } => "volumes ended by size",
        Event::VolumeOpened { .. } => "amendments carried",
        Event::CeremonyAborted { .. } => "ceremonies aborted",
        Event::DealerExcluded { reason: Exclusion::Silent, .. } => "dealers excluded: silent",
        Event::DealerExcluded { reason: Exclusion::InvalidDealing, .. } => {
            "dealers excluded: invalid dealing"
        }
        Event::DealerExcluded { reason: Exclusion::BadShare, .. } => "dealers excluded: bad share",
        Event::FalseComplaint { .. } => "false complaints",
        Event::DealerExcluded { reason: Exclusion::NoEscrow, .. } => "dealers excluded: no escrow",
        Event::DealerExcluded { reason: Exclusion::InvalidEscrow, .. } => "dealers excluded: invalid escrow",
        Event::EscrowOpened { .. } => "ceremonies with escrows",
        Event::DealerCheated { .. } => "bad shares found once the key was fixed",
        Event::Resumed { .. } => "halts ended by a vote",
        Event::Planned { transaction } if transaction.part.is_some() => "parts of withdrawals",
        _ => return None,
    })
}
