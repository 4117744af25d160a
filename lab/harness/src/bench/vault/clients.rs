//! Depositors. They send each request until it is decided, and check every answer and every payment.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use anyhow::{Context, Result, ensure};
use bitcoin::{Amount, ScriptBuf, WPubkeyHash, hashes::Hash};
use federation::{
    Body, Entry, Event, Key, Planned, Request, RequestId, Sequence, State, Timestamp, withdrawals::Refusal,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::scenarios::{Scenario, shares, spread};

/// One account holds all the honest money, so that no request fails for its balance.
pub(super) const ACCOUNT: Key = Key([7; 32]);
/// A deferred request is sent again after a second, and later after a tenth of its age.
const RETRY_MS: u64 = 1_000;
/// A request reaches the log this long after its quote was given.
const QUOTE_AGE_MS: u64 = 300;
const RUN_REQUESTS: usize = 5_000;
const LEAST_SATS: u64 = 1_000;

pub(super) struct Clients {
    rng: ChaCha8Rng,
    mean_gap_ms: f64,
    median_sats: f64,
    /// When the next usual request comes. Infinite while the doors are closed.
    next_ms: f64,
    /// The run's requests, the last first.
    run: Vec<(Timestamp, u64)>,
    /// Deferred requests, by when they are sent again.
    retries: BTreeMap<(Timestamp, RequestId), Request>,
    /// Sent in this block of the log, and not answered yet.
    asked: HashMap<RequestId, Request>,
    /// Accepted and not yet paid, in order.
    owed: VecDeque<(Sequence, Request)>,
    /// The state before the ledger's last block, and until when requests come with quotes from that.
    quoting: Option<(State, Timestamp)>,
    /// The accepted requests that were not an honest client's.
    pub(super) hostile: BTreeSet<Sequence>,
    /// What their accounts have been paid since the ledger's last block.
    pub(super) loot: BTreeMap<Key, u64>,
    /// This and the next two count only honest requests.
    pub(super) sent: u64,
    /// Those that expired undecided count too.
    pub(super) refused: u64,
    /// They are not among the `refused`.
    pub(super) fee_too_low: u64,
    pub(super) accepted: u64,
    /// With the fees.
    pub(super) withdrawn: Amount,
    /// The honest clients' part of those.
    pub(super) fees: Amount,
    /// From the first send until the ledger took the payout.
    pub(super) waits_ms: Vec<u64>,
}

impl Clients {
    pub(super) fn new(scenario: &Scenario, rng: ChaCha8Rng) -> Self {
        Self {
            rng,
            mean_gap_ms: 1_000.0 / scenario.withdrawal_rate,
            median_sats: scenario.median_withdrawal,
            next_ms: f64::INFINITY,
            run: Vec::new(),
            retries: Default::default(),
            asked: HashMap::new(),
            owed: VecDeque::new(),
            quoting: None,
            hostile: BTreeSet::new(),
            loot: BTreeMap::new(),
            sent: 0,
            fee_too_low: 0,
            fees: Amount::ZERO,
            refused: 0,
            accepted: 0,
            withdrawn: Amount::ZERO,
            waits_ms: Vec::new(),
        }
    }

    pub(super) fn start(&mut self, now: Timestamp) {
        self.next_ms = now.0 as f64;
    }

    pub(super) fn stop(&mut self) {
        self.next_ms = f64::INFINITY;
    }

    /// Asks for `sats` more between these times, in heavy-tailed parts.
    pub(super) fn plan_run(&mut self, sats: u64, from: Timestamp, span_ms: u64) {
        let amounts = shares(&mut self.rng, sats, RUN_REQUESTS, 1.5, LEAST_SATS);
        self.run = amounts.into_iter().map(|sats| (from + self.rng.gen_range(0..span_ms), sats)).collect();
        self.run.sort_unstable_by(|a, b| b.cmp(a));
    }

    /// Sends this many more requests of the median amount between these times.
    pub(super) fn plan_burst(&mut self, count: usize, from: Timestamp, span_ms: u64) {
        self.run.extend((0..count).map(|_| (from + self.rng.gen_range(0..span_ms), self.median_sats as u64)));
        self.run.sort_unstable_by(|a, b| b.cmp(a));
    }

    /// The ledger has a new block, which may move the market. The quotes that are on their way do not know.
    pub(super) fn note_block(&mut self, state: &State, now: Timestamp) {
        self.quoting = Some((state.clone(), now + QUOTE_AGE_MS));
    }

    /// When the next request is sent, if any is left.
    pub(super) fn next_send(&self) -> Option<Timestamp> {
        let usual = self.next_ms.is_finite().then_some(Timestamp(self.next_ms as u64));
        let retry = self.retries.first_key_value().map(|((time, _), _)| *time);
        [usual, retry, self.run.last().map(|(time, _)| *time)].into_iter().flatten().min()
    }

    pub(super) fn is_done(&self) -> bool {
        self.next_send().is_none() && self.owed.is_empty()
    }

    /// Adds what is due by `now` to a block of the log, after the `hostile` requests.
    pub(super) fn send(
        &mut self,
        now: Timestamp,
        state: &State,
        hostile: Vec<Request>,
        entries: &mut Vec<Entry>,
    ) {
        let mut due = hostile;
        while let Some(retry) = self.retries.first_entry().filter(|it| it.key().0 <= now) {
            let request = retry.remove();
            if request.id.expired(now, state.params()) { self.refused += 1 } else { due.push(request) }
        }
        while let Some((time, sats)) = self.run.pop_if(|(time, _)| *time <= now) {
            due.push(self.request(time, sats, state));
        }
        while self.next_ms < (now.0 + 1) as f64 {
            let sats = (self.median_sats * spread(&mut self.rng, 1.8)) as u64;
            due.push(self.request(Timestamp(self.next_ms as u64), sats.max(LEAST_SATS), state));
            self.next_ms += self.mean_gap_ms * self.rng.sample::<f64, _>(Exp1);
        }
        self.quoting.take_if(|(_, until)| *until <= now);
        for request in due {
            self.asked.insert(request.id, request.clone());
            #[expect(clippy::disallowed_methods, reason = "the depositors are ideal")]
            entries.push(Entry::presumed_signed(request.account, Body::Request(request), Default::default()));
        }
    }

    fn request(&mut self, time: Timestamp, sats: u64, state: &State) -> Request {
        self.sent += 1;
        let script = match self.rng.gen_ratio(1, 4) {
            true => Key(self.rng.r#gen()).script(),
            false => ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(self.rng.r#gen())),
        };
        let id = RequestId::new(time, self.rng.r#gen());
        let quoting = self.quoting.as_ref().filter(|(_, until)| time < *until).map_or(state, |(old, _)| old);
        let amount = Amount::from_sat(sats);
        Request {
            account: ACCOUNT,
            id,
            amount,
            max_fee: Some(quoting.quote(amount, &script).max_fee),
            script,
            terms: None,
        }
    }

    /// Takes a block's answers. Each request in it must have exactly one.
    pub(super) fn hear(&mut self, events: &[Event], now: Timestamp) -> Result<()> {
        for event in events {
            let (Event::Accepted { request, .. }
            | Event::Refused { request, .. }
            | Event::Deferred { request, .. }) = event
            else {
                continue;
            };
            let asked = self.asked.remove(&request.id).filter(|asked| asked == request);
            let request = asked.with_context(|| format!("nobody asked for {event:?}"))?;
            match event {
                Event::Accepted { sequence, fee, .. } => {
                    ensure!(
                        Some(*fee) <= request.max_fee,
                        "withdrawal {sequence} pays {fee}, above its bound"
                    );
                    ensure!(
                        sequence.0 == self.accepted,
                        "sequence {sequence} follows {} others",
                        self.accepted
                    );
                    self.accepted += 1;
                    self.withdrawn += request.amount + *fee;
                    if request.account == ACCOUNT {
                        self.fees += *fee
                    } else {
                        self.hostile.insert(*sequence);
                    }
                    self.owed.push_back((*sequence, request));
                }
                _ if request.account != ACCOUNT => {}
                Event::Refused { reason: Refusal::FeeTooLow, .. } => self.fee_too_low += 1,
                Event::Deferred { .. } => {
                    let again = now + RETRY_MS.max(now.since(request.id.time()) / 10);
                    self.retries.insert((again, request.id), request);
                }
                _ => self.refused += 1,
            }
        }
        ensure!(self.asked.is_empty(), "{} requests got no answer", self.asked.len());
        Ok(())
    }

    /// P4: the ledger has taken this payout, so its outputs must pay the oldest withdrawals that are owed, or a part of one.
    pub(super) fn receive(&mut self, payout: &Planned, now: Timestamp) -> Result<()> {
        for output in payout.unsigned().output.iter().take(payout.payments.len()) {
            let (sequence, request) = self.owed.front_mut().context("a payout pays what is not owed")?;
            let is_last = payout.part.is_none_or(|part| part.index + 1 == part.count);
            let is_right =
                if is_last { output.value == request.amount } else { output.value < request.amount };
            let is_right = is_right && output.script_pubkey == request.script;
            ensure!(is_right, "payout {} does not pay withdrawal {sequence} in order", payout.txid);
            request.amount -= output.value;
            if request.account != ACCOUNT {
                *self.loot.entry(request.account).or_default() += output.value.to_sat();
            } else if is_last {
                self.waits_ms.push(now.since(request.id.time()));
            }
            if is_last {
                self.owed.pop_front();
            }
        }
        Ok(())
    }
}
