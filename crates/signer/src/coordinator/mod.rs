//! Gathers signatures. A coordinator holds no secret and is not trusted, so any number may work at once.
//!
//! `turn` says what we should coordinate, and an `attempt` runs the sessions for one mandate. `team` chooses their
//! signers by what `peers` knows of each, `pace` says when they are late, and `stake` how much one may be for.

mod attempt;
mod pace;
mod peers;
mod stake;
mod standstill;
mod team;
mod turn;

use std::{collections::BTreeMap, time::Duration};

use attempt::{Attempt, Need, Open};
use bitcoin::secp256k1::schnorr::Signature;
use federation::{CeremonyId, Epoch, KeyId, Statement, ceremony::Phase};
use pace::Pace;
use peers::Peers;
use stake::Stake;
use standstill::Standstill;
use threshold::signing::{self, Answer, Session};
pub(crate) use turn::Turn;

use crate::{
    Action, Call, Job, Lane, LinkId, Mandate, Refusal, Reply, SessionId, Subject, Time,
    relayer::{Relayer, Tracked},
    step::Step,
    time::{REPOST_AFTER, Retry, wave},
};

/// The nonces that the lead and its stand-bys hold from every peer, so that a payout takes one round trip.
const STOCK: usize = 32;
/// The most mandates of one key that have sessions open, by lane.
const MAX_URGENT: usize = 24;
const MAX_BACKGROUND: usize = 3;
/// About this many background sessions keep a whole committee busy. More only add to what a failure spoils.
const BACKGROUND_SESSIONS: usize = 64;
/// The most signatures that open sessions are for, in each lane. A session holds 128 bytes for each, for each signer.
const MAX_MESSAGES: usize = 2_048;
/// A key's proof is seen to be done only on the log, so stand-bys allow for that.
const PROOF_PATIENCE: Duration = Duration::from_millis(300);

/// A sweep has hundreds of flights, which are too many to look through at every message.
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// How often we look at the clock, while an urgent session of ours may stall, and while another member's may.
const TICK_IN_SESSION: Duration = Duration::from_millis(5);
const TICK_STANDING_BY: Duration = Duration::from_millis(25);

/// How long a peer may go unheard before it is pinged.
const PROBE_WHEN_OVERDUE: Duration = Duration::from_millis(300);
const PROBE_ON_CALL: Duration = Duration::from_secs(1);
const PROBE_IN_SWEEP: Duration = Duration::from_millis(1_500);
const PROBE_AT_REST: Duration = Duration::from_secs(10);

/// The coordinator duty.
#[derive(Default)]
pub(crate) struct Coordinator {
    pub peers: Peers,
    attempts: BTreeMap<Subject, Attempt>,
    standstill: Standstill,
    background_review: Retry,
    /// Whether a background attempt may have something to do. Most steps are about payouts, and pass them over.
    has_background_news: bool,
    stake: Stake,
    next_session: SessionId,
    /// The key that is being proven, and from when the waves of its coordinators count.
    proving: Option<(KeyId, Time)>,
    /// Whether a payout that could be signed is not.
    awaits_payout: bool,
    pub hedges: u64,
    pub liars: u64,
    pub asked: u64,
    pub signatures: u64,
}

/// What the older attempts for one key, in one lane, have taken up.
#[derive(Default)]
struct Budget {
    signing: usize,
    messages: usize,
    /// One attempt orders nonces at a time, so stocks need no reservations.
    is_ordering: bool,
}

impl Coordinator {
    pub fn sessions(&self) -> u64 {
        self.next_session.0
    }

    /// How soon the next step must come, if something urgent is waiting on the clock.
    pub fn tick(&self) -> Option<Duration> {
        let is_ours = self.attempts.values().any(|attempt| attempt.mandate.lane() == Lane::Urgent);
        let tick = if is_ours { TICK_IN_SESSION } else { TICK_STANDING_BY };
        (self.awaits_payout || self.proving.is_some()).then_some(tick)
    }

    pub fn has_background_jobs(&self) -> bool {
        self.background().flat_map(|attempt| &attempt.sessions).any(|open| open.session.is_none())
    }

    fn background(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.values().filter(|attempt| attempt.mandate.lane() == Lane::Background)
    }

    /// Our place in the active committee, if we have one.
    pub fn turn(&self, step: &Step) -> Option<Turn> {
        Turn::new(step, &step.state.active()?.committee, &self.peers)
    }

    /// Takes up what has become ours, drops what is done, and moves the rest along.
    pub fn reconcile(&mut self, step: &mut Step, turn: Option<&Turn>, relayer: &Relayer, busy_until: Time) {
        let state = step.state;
        self.attempts.retain(|subject, _| match subject {
            Subject::Proof(id) => unproven_key(step) == Some(*id),
            Subject::Transaction(number, _) => {
                relayer.tracker.is_open(*number) && !relayer.is_signed(*number)
            }
        });
        let next_turn = state.running_ceremony().and_then(|c| Turn::new(step, &c.committee, &self.peers));
        let on_call = turn.into_iter().chain(&next_turn).any(Turn::is_on_call);
        let mut unheard = if on_call { PROBE_ON_CALL } else { PROBE_AT_REST };
        if let Some(turn) = &next_turn {
            unheard = unheard.min(self.take_up_proof(step, turn));
        } else {
            self.proving = None;
        }
        self.awaits_payout = false;
        let is_review_due = self.background_review.is_due(step.now, REVIEW_EVERY);
        if is_review_due {
            self.peers.write_off_debts(step.now);
            self.has_background_news = true;
        }
        if let Some(turn) = turn {
            unheard = unheard.min(self.take_up_payouts(step, turn, relayer));
            if is_review_due {
                // While we cannot finish our own part, that others do not finish theirs is nothing against them.
                let has_work = self.background().next().is_some();
                self.standstill.advance(step.now, relayer, if has_work { step.now } else { busy_until });
                unheard = unheard.min(self.take_up_background(step, turn, relayer));
            }
        }
        self.advance_attempts(step);
        self.peers.probe(step, step.ago(unheard));
        if on_call {
            self.peers.restock(step, STOCK);
        }
    }

    /// Each `take_up_` returns how long a peer may now go unheard before it is pinged.
    fn take_up_proof(&mut self, step: &Step, turn: &Turn) -> Duration {
        let key = unproven_key(step).filter(|_| step.caught_up);
        self.proving = key.map(|key| self.proving.filter(|(old, _)| *old == key).unwrap_or((key, step.now)));
        let Some((key, since)) = self.proving else { return PROBE_AT_REST };
        // Liars may hold the first n−t places. An honest member's wave must still come early in the phase.
        let liars = step.state.newest_ceremony().committee.max_faulty();
        let quarter = Duration::from_millis(step.state.params().phase_deadline_ms / 4);
        let patience = (turn.pace.patience() + PROOF_PATIENCE).min(quarter / wave(liars).max(1));
        if step.now >= since + patience * wave(turn.rank) {
            self.take_up(step, Subject::Proof(key), 0);
        }
        if step.since(since) > patience { PROBE_WHEN_OVERDUE } else { PROBE_AT_REST }
    }

    fn take_up_payouts(&mut self, step: &Step, turn: &Turn, relayer: &Relayer) -> Duration {
        let mut unheard = PROBE_AT_REST;
        for (payout, is_signable) in self.with_quorums(step, relayer.unsigned_payouts()) {
            self.awaits_payout |= is_signable;
            if is_signable && step.since(payout.since) > turn.pace.patience() {
                unheard = PROBE_WHEN_OVERDUE;
            }
            let has_come = is_signable && turn.has_come_for_payout(step, payout);
            self.take_or_leave(step, payout, has_come.then_some(0));
        }
        unheard
    }

    fn take_up_background(&mut self, step: &Step, turn: &Turn, relayer: &Relayer) -> Duration {
        let mut is_sweeping = false;
        let flights = relayer.unsigned().filter(|flight| !flight.planned.is_payout());
        for (flight, is_signable) in self.with_quorums(step, flights) {
            let mut claim = None;
            if is_signable {
                is_sweeping = true;
                claim = turn.claim_to_background(flight, self.standstill.waves(flight.planned.number));
            }
            self.take_or_leave(step, flight, claim);
        }
        if !is_sweeping {
            self.stake.rest();
            return PROBE_AT_REST;
        }
        PROBE_IN_SWEEP
    }

    /// Says of each flight whether a quorum of its key's members can be reached. A committee that has left may leave
    /// flights behind for ever, and they must not keep us busy.
    fn with_quorums<'a>(
        &self,
        step: &Step,
        flights: impl Iterator<Item = &'a Tracked>,
    ) -> Vec<(&'a Tracked, bool)> {
        let mut known = BTreeMap::new();
        let has_quorum = |epoch: &Epoch| {
            let committee = step.state.epoch(*epoch).map(|record| &record.committee);
            committee.is_some_and(|committee| Pace::measure(step, &self.peers, committee).has_quorum)
        };
        flights
            .map(|flight| (flight, *known.entry(flight.planned.signer).or_insert_with_key(has_quorum)))
            .collect()
    }

    fn take_or_leave(&mut self, step: &Step, flight: &Tracked, claim: Option<usize>) {
        let subject = Subject::of(&flight.planned);
        if let Some(claim) = claim {
            self.take_up(step, subject, claim);
        } else if self.attempts.get(&subject).is_some_and(|attempt| !attempt.has_begun()) {
            self.attempts.remove(&subject);
        }
    }

    fn take_up(&mut self, step: &Step, subject: Subject, claim: usize) {
        if let Some(attempt) = self.attempts.get_mut(&subject) {
            attempt.claim = claim;
        } else if let Ok(mandate) = Mandate::find(step.state, subject) {
            self.attempts.insert(subject, Attempt::new(mandate, claim));
        }
    }

    /// By our claim, or all heirs would rush to the same flight, and then oldest first. Each key has a budget of its
    /// own, so that a frozen committee holds up no other.
    fn advance_attempts(&mut self, step: &mut Step) {
        let mut budgets: BTreeMap<(Lane, CeremonyId), Budget> = BTreeMap::new();
        let is_all = std::mem::take(&mut self.has_background_news);
        let mut attempts: Vec<_> = self.attempts.values_mut().collect();
        attempts.retain(|attempt| is_all || attempt.mandate.lane() == Lane::Urgent);
        attempts.sort_by_key(|attempt| if attempt.has_begun() { 0 } else { attempt.claim });
        for attempt in attempts {
            let lane = attempt.mandate.lane();
            let used = budgets.entry((lane, attempt.mandate.ceremony().id)).or_default();
            let is_spent =
                used.is_ordering || used.signing >= max_signing(step, lane) || used.messages >= MAX_MESSAGES;
            if is_spent && !attempt.has_begun() {
                continue;
            }
            match attempt.need(step, &mut self.peers) {
                Need::Nonces(from) if !used.is_ordering => {
                    attempt.order(step, &mut self.peers, from);
                    used.is_ordering = true;
                }
                Need::Session(team) => {
                    let mut count = attempt.unsigned();
                    if lane == Lane::Background {
                        if attempt.is_retrying() {
                            self.stake.lose();
                        }
                        count = count.min(self.stake.limit());
                    }
                    self.hedges += u64::from(!attempt.sessions.is_empty());
                    self.asked += count as u64;
                    attempt.start(step, &mut self.peers, self.next_session, team, count);
                    self.next_session.0 += 1;
                }
                Need::Nonces(_) | Need::Patience => {}
            }
            used.signing += usize::from(attempt.has_begun());
            used.messages += attempt.open_messages();
        }
    }

    pub fn started(&mut self, step: &mut Step, id: SessionId, started: Result<Box<Session>, signing::Error>) {
        let session = started.expect("we chose a quorum of distinct members, each with enough nonces");
        let Some((subject, open)) = find(&mut self.attempts, id) else { return };
        for seat in &open.seats {
            let Some(line) = self.peers.line(seat.link) else { continue };
            line.owed.insert(id, step.now);
            let (first_message, first_nonce) = (open.part.start, seat.first_nonce);
            let request = session.request().clone();
            let call = Call::Sign { session: id, subject, first_message, first_nonce, request };
            step.act(Action::Call(seat.link, call));
        }
        (open.session, open.asked_at, open.answered_at) = (Some(session), step.now, step.now);
    }

    pub fn replied(&mut self, step: &mut Step, link: LinkId, reply: Reply) {
        self.has_background_news |= self.peers.at(link).is_some_and(|(_, lane)| lane == Lane::Background);
        match reply {
            Reply::Pong => self.peers.at(link).into_iter().for_each(|(peer, _)| peer.ponged(step.now)),
            Reply::Nonces(nonces) => {
                if self.peers.line(link).is_some_and(|line| !line.deliver(step.now, nonces)) {
                    self.peers.at(link).into_iter().for_each(|(peer, _)| peer.shun(step.now));
                }
            }
            Reply::Answer(id, answer) => self.answered(step, link, id, answer),
        }
    }

    fn answered(&mut self, step: &mut Step, link: LinkId, id: SessionId, answer: Result<Answer, Refusal>) {
        let Some(asked_at) = self.peers.line(link).and_then(|line| line.owed.remove(&id)) else { return };
        let Some((peer, lane)) = self.peers.at(link) else { return };
        if lane == Lane::Urgent {
            peer.heard(step.now, asked_at);
        }
        let Some((_, open)) = find(&mut self.attempts, id) else { return };
        let seat = open.seats.iter_mut().find(|seat| seat.link == link);
        let (Some(seat), Some(session)) = (seat, &mut open.session) else { return };
        match answer.map(|answer| session.receive(seat.member, answer)) {
            Ok(Ok(())) => {
                (seat.has_answered, open.answered_at) = (true, step.now);
                if let Some(answered) = open.session.take_if(|session| session.is_complete()) {
                    step.act(Action::Run(lane, Job::Finish { session: id, answered }));
                }
                return;
            }
            Ok(Err(_)) => peer.blame(step.now),
            Err(refusal) => {
                tracing::debug!(member = %seat.member, ?refusal, "a member did not sign");
                peer.shun(step.now);
            }
        }
        self.attempts.values_mut().for_each(|attempt| attempt.sessions.retain(|open| open.id != id));
    }

    /// Passes on the verified signatures, or blames the liars.
    pub fn finished(
        &mut self,
        step: &mut Step,
        id: SessionId,
        result: Result<Vec<Signature>, signing::Error>,
        relayer: &mut Relayer,
    ) {
        let Some((subject, open)) = find(&mut self.attempts, id) else { return };
        let first = open.part.start;
        let attempt = self.attempts.get_mut(&subject).expect("it was just found");
        let mandate = attempt.mandate.clone();
        attempt.sessions.retain(|open| open.id != id);
        self.has_background_news |= mandate.lane() == Lane::Background;
        let part = match result {
            Ok(part) => part,
            Err(error) => return self.blame(step, &mandate, &error),
        };
        if mandate.lane() == Lane::Background {
            self.stake.win(part.len());
        }
        let Some(signatures) = attempt.signed(first, part) else { return };
        self.attempts.remove(&subject);
        self.signatures += signatures.len() as u64;
        match subject {
            Subject::Transaction(number, _) => relayer.made(number, signatures),
            Subject::Proof(key) => {
                let ceremony = mandate.ceremony().id;
                step.act(Action::Post(Statement::KeyProof { ceremony, signature: signatures[0] }));
                self.proving = Some((key, step.now + REPOST_AFTER));
            }
        }
    }

    fn blame(&mut self, step: &Step, mandate: &Mandate, error: &signing::Error) {
        let signing::Error::Liars(liars) = error else { unreachable!("a complete session failed: {error}") };
        for card in liars.iter().map(|liar| mandate.ceremony().committee.card(*liar)) {
            tracing::warn!(member = card.name, "a member sent a bad partial signature");
            self.liars += 1;
            self.peers.blame(&card.identity, step.now);
        }
    }
}

fn max_signing(step: &Step, lane: Lane) -> usize {
    let coordinators = step.state.active().map_or(1, |active| active.committee.members.len());
    match lane {
        Lane::Urgent => MAX_URGENT,
        Lane::Background => MAX_BACKGROUND.min(BACKGROUND_SESSIONS.div_ceil(coordinators)),
    }
}

fn find(attempts: &mut BTreeMap<Subject, Attempt>, id: SessionId) -> Option<(Subject, &mut Open)> {
    attempts.iter_mut().find_map(|(subject, attempt)| {
        Some((*subject, attempt.sessions.iter_mut().find(|open| open.id == id)?))
    })
}

/// The key that the running ceremony still needs a threshold signature from.
fn unproven_key(step: &Step) -> Option<KeyId> {
    match step.state.running_ceremony()?.phase {
        Phase::Proving { key_id, signed: false, .. } => Some(key_id),
        _ => None,
    }
}
