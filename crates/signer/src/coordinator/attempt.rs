//! Getting one mandate signed, as in ROAST: when a session stalls, start another without the members that it waits
//! for, and keep the first open. The first session to finish wins.

use std::time::Duration;

use federation::MemberIndex;
use threshold::signing::Session;

use super::{
    peers::{Line, Pace, Peer, Peers, WRITE_OFF_AFTER},
    turn::BACKGROUND_GRACE,
};
use crate::{Action, Job, Lane, LinkId, Mandate, SessionId, Time, io::Step};

const MAX_SESSIONS: usize = 6;
/// Background answers come from low-priority threads, so they are only ever late by comparison with one another.
const MIN_BACKGROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// A generous guess at the arithmetic on a session's critical path.
pub(super) fn work_time(messages: usize) -> Duration {
    Duration::from_micros(300) * messages as u32
}

pub(super) struct Attempt {
    pub mandate: Mandate,
    pub sessions: Vec<Open>,
    /// Since when we have been waiting for nonces.
    gathering: Option<Time>,
    /// Where in the committee the choice of background signers starts, so that all get equal work.
    offset: usize,
}

/// A session that may still finish.
pub(super) struct Open {
    pub id: SessionId,
    pub seats: Vec<Seat>,
    /// None while a job has it.
    pub session: Option<Box<Session>>,
    pub asked_at: Time,
    pub answered_at: Time,
}

pub(super) struct Seat {
    pub member: MemberIndex,
    pub link: LinkId,
    pub first_nonce: u64,
    pub has_answered: bool,
}

/// What came of [`Attempt::advance`].
#[derive(PartialEq, Eq)]
pub(super) enum Progress {
    Waiting,
    Gathering,
    Started,
}

struct Candidate<'a> {
    member: MemberIndex,
    peer: &'a Peer,
    line: &'a Line,
}

impl Open {
    fn missing(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(|seat| !seat.has_answered)
    }
}

impl Attempt {
    pub fn new(mandate: Mandate, number: u64) -> Self {
        let committee = &mandate.ceremony().committee;
        // A coordinator's own flights are a committee's size apart, and must not all get the same signers.
        let size = committee.members.len() as u64;
        let offset = ((number + number / size * u64::from(committee.threshold)) % size) as usize;
        Self { mandate, sessions: Vec::new(), gathering: None, offset }
    }

    /// Starts a session if one is needed and possible, as `id`. Orders nonces for it if it `may_order`.
    pub fn advance(
        &mut self,
        step: &mut Step,
        peers: &mut Peers,
        id: SessionId,
        may_order: bool,
    ) -> Progress {
        self.sessions.retain(|open| {
            step.since(open.asked_at) < WRITE_OFF_AFTER && open.missing().all(|seat| peers.is_open(seat.link))
        });
        let committee = &self.mandate.ceremony().committee;
        let (quorum, count, pace) =
            (committee.quorum(), self.mandate.message_count(), peers.pace(committee, step.now));
        if !self.sessions.iter().all(|open| self.is_stalled(step, open, &pace)) {
            return Progress::Waiting;
        }
        // Ask everyone at once who is still there, so that many stalled members cost one timeout and not one each.
        let stalled_at = self.sessions.last().map_or(Time::ZERO, |open| open.asked_at);
        peers.probe(step, stalled_at);
        let candidates = self.candidates(step, peers, &pace, stalled_at);
        if candidates.len() < quorum {
            return Progress::Waiting;
        }
        let stocked = candidates.iter().filter(|candidate| candidate.line.stock() >= count).take(quorum);
        let chosen: Vec<_> = stocked.map(|candidate| (candidate.member, candidate.line.link)).collect();
        if chosen.len() == quorum {
            self.start(step, peers, id, chosen);
            return Progress::Started;
        }
        if may_order {
            let since = *self.gathering.get_or_insert(step.now);
            let asked = self.whom_to_ask(step, &candidates, since);
            for link in asked.iter().map(|candidate| candidate.line.link).collect::<Vec<_>>() {
                peers.line(link).expect("a candidate has a line").fill_to(step, count);
            }
        }
        Progress::Gathering
    }

    fn is_stalled(&self, step: &Step, open: &Open, pace: &Pace) -> bool {
        if open.session.is_none() {
            return false;
        }
        match self.mandate.lane() {
            Lane::Urgent => {
                step.since(open.asked_at) > pace.timeout + work_time(self.mandate.message_count())
            }
            Lane::Background => {
                open.missing().any(|seat| pace.is_silent(seat.member, BACKGROUND_GRACE))
                    || self.is_straggling(step, open.asked_at, open.answered_at, open.missing().count())
            }
        }
    }

    /// Whether a few members are far behind the rest. If many are, the host is busy and more work would not help.
    fn is_straggling(&self, step: &Step, asked_at: Time, last_at: Time, missing: usize) -> bool {
        let taken = last_at.saturating_sub(asked_at);
        missing <= self.mandate.ceremony().committee.slack()
            && step.since(last_at.max(asked_at)) > MIN_BACKGROUND_TIMEOUT + 2 * taken
    }

    /// The members that could join a new session, best first.
    fn candidates<'a>(
        &self,
        step: &Step,
        peers: &'a Peers,
        pace: &Pace,
        stalled_at: Time,
    ) -> Vec<Candidate<'a>> {
        let (ceremony, lane) = (self.mandate.ceremony(), self.mandate.lane());
        let is_awaited =
            |member| self.sessions.iter().flat_map(Open::missing).any(|seat| seat.member == member);
        let mut candidates: Vec<Candidate> = (ceremony.committee.iter())
            .filter_map(|(member, card)| {
                let peer = peers.get(&card.identity)?;
                let is_free =
                    !peer.is_shunned(step.now) && peer.heard_at >= stalled_at && !is_awaited(member);
                is_free.then_some(Candidate { member, peer, line: peer.line(lane)? })
            })
            .collect();

        let grace = if lane == Lane::Urgent { Duration::ZERO } else { BACKGROUND_GRACE };
        let is_sound = |c: &Candidate| !pace.is_silent(c.member, grace) && !c.peer.is_suspect(step.now);
        if candidates.iter().filter(|candidate| is_sound(candidate)).count() >= ceremony.committee.quorum() {
            candidates.retain(is_sound);
        }
        // A member that is late may yet sign. One that has lied is quick, and will lie again.
        // Suspects get a turn each, or fast ones could keep a slow honest one out.
        let doubt = |c: &Candidate| {
            (c.peer.has_lied(step.now), pace.is_silent(c.member, grace), c.peer.last_fault(step.now))
        };
        let is_unproven = |c: &Candidate| !ceremony.ready.contains_key(&c.member);
        match lane {
            Lane::Urgent => candidates.sort_by_key(|c| (doubt(c), is_unproven(c), pace.delay(c.member))),
            Lane::Background => candidates.sort_by_cached_key(|c| {
                let size = ceremony.committee.members.len();
                let is_in_debt =
                    c.line.oldest_debt().is_some_and(|at| step.since(at) > MIN_BACKGROUND_TIMEOUT);
                let place = (usize::from(c.member) + size - self.offset) % size;
                (doubt(c), !self.is_supplying(c.line), is_unproven(c), is_in_debt, place)
            }),
        }
        candidates
    }

    /// Whether a member has the nonces for us, or is making them for this very attempt.
    fn is_supplying(&self, line: &Line) -> bool {
        let ordered_for_us = line.order.zip(self.gathering).is_some_and(|((_, at), since)| at >= since);
        ordered_for_us || line.stock() >= self.mandate.message_count()
    }

    /// Nonces are half of a sweep's cost, so it asks no more members than it needs, until some of them straggle.
    fn whom_to_ask<'a>(
        &self,
        step: &Step,
        candidates: &'a [Candidate<'a>],
        since: Time,
    ) -> &'a [Candidate<'a>] {
        let needed = &candidates[..self.mandate.ceremony().committee.quorum()];
        let missing = needed.iter().filter(|c| c.line.stock() < self.mandate.message_count()).count();
        let last_at = needed.iter().map(|candidate| candidate.line.stocked_at).max().unwrap_or(since);
        let ask_all =
            self.mandate.lane() == Lane::Urgent || self.is_straggling(step, since, last_at, missing);
        if ask_all { candidates } else { needed }
    }

    fn start(
        &mut self,
        step: &mut Step,
        peers: &mut Peers,
        id: SessionId,
        chosen: Vec<(MemberIndex, LinkId)>,
    ) {
        let seat = |(member, link)| {
            let line = peers.line(link).expect("a candidate has a line");
            let (first_nonce, nonces) = line.take(self.mandate.message_count());
            (Seat { member, link, first_nonce, has_answered: false }, (member, nonces))
        };
        let (seats, nonces) = chosen.into_iter().map(seat).unzip();
        if self.sessions.len() == MAX_SESSIONS {
            // ROAST drops no session. Whoever makes us drop one must not be free to stall the next.
            for seat in self.sessions.remove(0).missing() {
                peers.at(seat.link).into_iter().for_each(|(peer, _)| peer.shun(step.now));
            }
        }
        self.sessions.push(Open { id, seats, session: None, asked_at: step.now, answered_at: step.now });
        self.gathering = None;
        step.act(Action::Run(
            self.mandate.lane(),
            Job::Start { session: id, mandate: self.mandate.clone(), nonces },
        ));
    }
}
