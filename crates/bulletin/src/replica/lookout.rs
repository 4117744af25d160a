//! When a replica gives up the leader's term. No I/O, and no clock. Safety rests on none of it.
//!
//! **One measure: for how long has the leader owed us something?** It owes an echo of our last beat, the next final block, and
//! the entries that we have [demanded](super::demands). A dead, deaf, slow or flapping leader is late with the first, and a liar
//! with the others. Time counts only while a quorum's echoes are on time, since else the fault may be ours, and no other leader
//! would do better.
//!
//! **One rule: we give a term up once its leader is late, and `f + 1` replicas object to it.** A vote to give up cannot be taken
//! back, and costs the leader our votes. An objection can, so one voter's hiccup costs nothing more than its length. We object
//! when half of our patience is over, so that the objections travel during the other half.
//!
//! A leader makes way for a replica earlier in the list, once that has been without fault for far longer than it was late.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    Timing,
    bodies::Helper,
    messages::{Beat, Mood},
    rota::{leader_of, term_of},
};

pub(super) const BEAT_EVERY: Duration = Duration::from_millis(15);
/// While all replicas rest, nobody's echoes are judged.
const RESTING_BEAT_EVERY: Duration = Duration::from_millis(250);
/// Work comes in runs, so beats stay quick for this long after the last.
const REST_AFTER: Duration = Duration::from_secs(1);
/// An echo is in doubt this long after the quickest, and late after twice that. Machines that share their processors stop for
/// 100 ms, and a change of leader costs more.
const LEAST_PATIENCE: Duration = Duration::from_millis(80);
/// What is known of a link fades by one part in this many of the time that passes.
const FADE: u32 = 64;
/// A block may take this many round trips to a quorum, if that is more than a view's timeout.
const ROUND_TRIPS: u32 = 3;
/// After this many times that, a replica gives up alone. Its engine then repeats what the others may have missed.
const ALONE_AFTER: u32 = 4;
/// Timeouts double whenever every leader has been overdue, this many times at most.
const MAX_DOUBLINGS: usize = 5;
/// Half of them is tried after this many final blocks.
const RECOVERY_BLOCKS: u32 = 32;
/// A lost disk may have proposed in this many terms after that of the newest certificate, and a second proposal would get the
/// replica banned.
const SILENT_TERMS: u64 = 2;
/// A replica gets its place back once it has been without fault for [`FADE`] times as long as it was late, within these
/// bounds. So a wrong verdict is soon undone, and a flapping leader stays out.
const LEAST_PROBATION: Duration = Duration::from_secs(2);
const LONGEST_PROBATION: Duration = Duration::from_secs(60);
/// That doubles with each further failure, unless it has led for this long in between. Nor does it grow beyond this.
const PARDON_AFTER: Duration = Duration::from_secs(3_600);

#[derive(Clone)]
struct Peer {
    beat: Beat,
    /// When we sent the newest beat that it has echoed, and when that echo came.
    echoed: Option<(Instant, Instant)>,
    /// About the quickest recent round trip, and the longest that an echo has lately taken beyond that, in a pause or a queue.
    round_trip: Option<Duration>,
    pause: Duration,
    /// From when we make way for it, and how often it has lately failed as the leader.
    fit_at: Instant,
    failures: u32,
}

impl Peer {
    /// How old its newest echo may be.
    fn allowance(&self) -> Option<Duration> {
        Some(self.round_trip? + LEAST_PATIENCE.max(2 * self.pause))
    }

    fn is_heard_since(&self, since: Instant) -> bool {
        self.echoed.is_some_and(|(_, came_at)| came_at > since)
    }

    fn put_on_probation(&mut self, time: Duration, now: Instant) {
        let times = 2u32.saturating_pow(self.failures.saturating_sub(1));
        let time = time.clamp(LEAST_PROBATION, LONGEST_PROBATION) * times;
        self.fit_at = self.fit_at.max(now + time.min(PARDON_AFTER));
    }

    fn lag(&self, since: Instant, now: Instant) -> Duration {
        now - self.echoed.map_or(since, |(sent_at, _)| sent_at.max(since))
    }
}

/// What the rest of the replica knows.
#[derive(Clone, Copy)]
pub(super) struct Situation {
    pub term: u64,
    pub mood: Mood,
    /// How long the application can go without a block.
    pub rest: Duration,
    /// Since when the leader has owed the oldest of our demands.
    pub demanded_at: Option<Instant>,
    /// It has overdrawn its own share, or missed its [quota](super::quota).
    pub is_unfair: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    /// The leader makes way, or may have proposed in this term before it lost its disk.
    Declined,
    /// It is late, and more than `f` object to it.
    Opposed,
    /// Too many have given up already.
    Hopeless,
    /// The log has long stood still.
    Standstill,
}

/// Replicas go by their places in the cluster.
pub(super) struct Lookout {
    me: usize,
    max_faulty: usize,
    timing: Timing,
    /// When our beats' clock showed this. It starts at the system's time, so that no echo of an earlier run fits.
    origin: (Instant, u64),
    /// Our own place has what we tell the others.
    peers: Vec<Peer>,
    looked_at: Instant,
    beat_at: Instant,
    worked_at: Instant,
    rested_at: Instant,
    /// The last time at which no quorum was on time.
    excused_at: Instant,
    term: u64,
    term_began: Instant,
    final_view: u64,
    grew_at: Instant,
    /// Until when the application has let the next block wait.
    block_owed_from: Instant,
    /// When the leader's echo was last beyond doubt.
    echoed_at: Instant,
    is_overdue: bool,
    overdue_terms: usize,
    final_blocks: u32,
    /// The first term that we may lead.
    first_term: u64,
}

impl Lookout {
    /// `floor` is the view of the certificate that the engine starts from, or 0.
    pub fn new(me: usize, replicas: usize, timing: Timing, floor: u64, now: Instant, now_ms: u64) -> Self {
        let peer = Peer {
            beat: Beat::default(),
            echoed: None,
            round_trip: None,
            pause: Duration::ZERO,
            fit_at: now + LEAST_PROBATION,
            failures: 0,
        };
        Self {
            me,
            max_faulty: (replicas - 1) / 3,
            timing,
            origin: (now, now_ms),
            peers: vec![peer; replicas],
            looked_at: now,
            beat_at: now,
            worked_at: now,
            rested_at: now,
            excused_at: now,
            term: term_of(floor + 1),
            term_began: now,
            final_view: floor,
            grew_at: now,
            block_owed_from: now,
            echoed_at: now,
            is_overdue: false,
            overdue_terms: 0,
            final_blocks: 0,
            first_term: if floor == 0 { 0 } else { term_of(floor) + SILENT_TERMS + 1 },
        }
    }

    /// Says whether this ends a pause, in which our link may have been down.
    pub fn heard(&mut self, place: usize, beat: Beat, now: Instant) -> bool {
        let (peer, (origin, origin_ms)) = (&mut self.peers[place], self.origin);
        peer.beat = beat;
        if beat.mood != Mood::Resting {
            self.worked_at = now;
        }
        let since = beat.echo_ms.checked_sub(origin_ms).map(Duration::from_millis);
        let sent_at = since.filter(|it| *it <= now - origin).map(|it| origin + it);
        let Some(sent_at) = sent_at.filter(|at| peer.echoed.is_none_or(|(last, _)| last < *at)) else {
            return false;
        };
        let round_trip = *peer.round_trip.insert(peer.round_trip.unwrap_or(Duration::MAX).min(now - sent_at));
        let Some((last_sent_at, came_at)) = peer.echoed.replace((sent_at, now)) else { return true };
        // One outage must earn little, so a pause counts for at most twice the last.
        if last_sent_at > self.rested_at {
            let pause = (now - last_sent_at).saturating_sub(round_trip + BEAT_EVERY);
            peer.pause = peer.pause.max(pause.min(2 * LEAST_PATIENCE.max(peer.pause)));
        }
        now - came_at > LEAST_PATIENCE
    }

    /// Our engine has voted to give this view up.
    pub fn voted_to_give_up(&mut self, view: u64) {
        let own = &mut self.peers[self.me].beat;
        own.given_up = own.given_up.max(view);
    }

    pub fn finalized(&mut self, view: u64, now: Instant) {
        if view <= self.final_view {
            return;
        }
        (self.final_view, self.grew_at) = (view, now);
        self.final_blocks = (self.final_blocks + 1) % RECOVERY_BLOCKS;
        if self.final_blocks == 0 {
            self.overdue_terms = self.overdue_terms.saturating_sub(self.max_faulty + 1);
        }
        // No later term has begun, so no lost disk has proposed in one.
        self.first_term = self.first_term.min(term_of(view) + 1);
    }

    /// Why we give the term up, if for now we do.
    pub fn look(&mut self, situation: Situation, now: Instant) -> Option<Cause> {
        self.keep_time(situation, now);
        let (leader, limit) = (leader_of(self.term, self.max_faulty), self.block_limit());
        let (patience, echo_limit) = (self.patience(), self.echo_limit());
        let places = 0..self.peers.len();
        let overdue_by =
            Vec::from_iter(places.clone().map(|it| self.overdue_by(it, patience, echo_limit, now)));
        let is_doubted = !overdue_by[leader].is_zero();
        let late = places.filter(|place| overdue_by[*place] > patience);
        let late = late.fold(0u32, |all, place| all | 1 << place);
        if !is_doubted {
            self.echoed_at = now;
        }
        let owed_from = situation.demanded_at.unwrap_or(now).min(self.block_owed_from).min(self.echoed_at);
        self.is_overdue =
            situation.is_unfair || now - owed_from.max(self.term_began).max(self.excused_at) > limit;
        let objections = late | u32::from(is_doubted || self.is_overdue) << leader;
        let before = self.peers[self.me].beat;
        (self.peers[self.me].beat.objections, self.peers[self.me].beat.mood) = (objections, situation.mood);
        (0..self.max_faulty).for_each(|place| self.watch(place, overdue_by[place], now));
        self.peers[self.me].beat.leads_from = if self.makes_way(now) { u64::MAX } else { self.first_term };
        if self.peers[self.me].beat != before {
            self.beat_at = now;
        }

        // If all leaders fail in turn, haste does not help, and terms must not race.
        let terms = self.term.saturating_sub(term_of(self.final_view));
        let may_hurry = terms <= self.max_faulty as u64 + 1 + SILENT_TERMS || self.is_overdue;
        let is_late = self.is_overdue || late >> leader & 1 == 1;
        let causes = [
            (may_hurry && self.peers[leader].beat.leads_from > self.term, Cause::Declined),
            (may_hurry && is_late && self.is_opposed(leader, now), Cause::Opposed),
            (self.is_hopeless(now), Cause::Hopeless),
            (now - self.block_owed_from.max(self.term_began) > ALONE_AFTER * limit, Cause::Standstill),
        ];
        causes.into_iter().find_map(|(holds, cause)| holds.then_some(cause))
    }

    fn keep_time(&mut self, situation: Situation, now: Instant) {
        let faded = (now - std::mem::replace(&mut self.looked_at, now)) / FADE;
        for peer in &mut self.peers {
            peer.round_trip = peer.round_trip.map(|it| it + faded);
            peer.pause = peer.pause.saturating_sub(faded);
        }
        if situation.term > self.term {
            self.end_term(now);
            (self.term, self.term_began) = (situation.term, now);
        }
        if situation.mood != Mood::Resting {
            self.worked_at = now;
        }
        if now - self.worked_at > REST_AFTER {
            self.rested_at = now;
        } else {
            self.beat_at = self.beat_at.min(now + BEAT_EVERY);
        }
        self.block_owed_from = self.block_owed_from.max(now.min(self.grew_at + situation.rest));
        if self.others().filter(|peer| !self.is_on_time(peer, now)).count() > self.max_faulty {
            self.excused_at = now;
        }
    }

    fn end_term(&mut self, now: Instant) {
        let leader = &mut self.peers[leader_of(self.term, self.max_faulty)];
        // One that was away all the time, or has declined from the start, has not failed in it.
        let has_led = leader.beat.leads_from <= self.term || self.grew_at > self.term_began;
        if leader.is_heard_since(self.term_began) && has_led {
            leader.failures = if now - self.term_began < PARDON_AFTER { leader.failures + 1 } else { 1 };
            leader.put_on_probation(if self.is_overdue { LONGEST_PROBATION } else { Duration::ZERO }, now);
        }
        if self.is_overdue {
            self.overdue_terms = (self.overdue_terms + 1).min(MAX_DOUBLINGS * (self.max_faulty + 1));
            self.final_blocks = 0;
        }
    }

    fn others(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().enumerate().filter(|(place, _)| *place != self.me).map(|(_, peer)| peer)
    }

    fn is_on_time(&self, peer: &Peer, now: Instant) -> bool {
        // Our own pause must excuse the leader before it makes it late.
        peer.allowance().is_some_and(|it| peer.lag(self.rested_at, now) <= it + LEAST_PATIENCE / 4)
    }

    /// What is allowed for the echoes of the nearest quorum. Liars can raise it only while they are needed.
    fn quorums_allowance(&self) -> Duration {
        let mut all: Vec<_> = self.others().filter(|it| self.is_on_time(it, self.looked_at)).collect();
        all.sort_by_key(|peer| peer.allowance());
        all.truncate(self.peers.len() - self.max_faulty - 1);
        all.last().and_then(|peer| peer.allowance()).unwrap_or_default()
    }

    /// The most that any leader's echo may take, however slow it has always been.
    pub fn echo_limit(&self) -> Duration {
        let set = Duration::from_millis(self.timing.leader_timeout_ms) + LEAST_PATIENCE;
        set.max(self.quorums_allowance() * 5 / 4)
    }

    /// The most that a leader may take to make a block final, or an entry that we have demanded.
    pub fn block_limit(&self) -> Duration {
        self.block_time() * self.stretch()
    }

    /// What that is until leaders have failed it.
    pub fn block_time(&self) -> Duration {
        Duration::from_millis(self.timing.view_timeout_ms).max(ROUND_TRIPS * self.quorums_allowance())
    }

    /// What the timeout for a block is multiplied by.
    pub fn stretch(&self) -> u32 {
        1 << (self.overdue_terms / (self.max_faulty + 1))
    }

    /// Where more replicas than can lie have paused lately, another leader would too. One's own pauses earn it nothing.
    fn patience(&self) -> Duration {
        let mut pauses: Vec<_> = self.others().map(|peer| peer.pause).collect();
        pauses.sort_unstable();
        pauses.into_iter().nth_back(self.max_faulty).unwrap_or_default().max(LEAST_PATIENCE)
    }

    /// For how long its echo has been in doubt.
    fn overdue_by(&self, place: usize, patience: Duration, limit: Duration, now: Instant) -> Duration {
        let (peer, since) = (&self.peers[place], self.excused_at.max(self.rested_at));
        let lag = if place == self.me { Duration::ZERO } else { peer.lag(since, now) };
        lag.saturating_sub(peer.round_trip.map_or(limit, |it| limit.min(it + patience)))
    }

    /// Its word is stale, and it casts no votes.
    fn is_down(&self, place: usize, limit: Duration, now: Instant) -> bool {
        place != self.me && self.peers[place].lag(self.rested_at, now) > limit
    }

    /// Whether more replicas than can lie find this one late.
    pub fn is_opposed(&self, place: usize, now: Instant) -> bool {
        let limit = self.block_limit();
        let objects = |other: &usize| {
            self.peers[*other].beat.objections >> place & 1 == 1 && !self.is_down(*other, limit, now)
        };
        (0..self.peers.len()).filter(objects).count() > self.max_faulty
    }

    /// Whoever has voted to give up casts no final votes until the others finalize a block. They may be too few.
    fn is_hopeless(&self, now: Instant) -> bool {
        let limit = self.block_limit();
        let (down, up): (Vec<_>, Vec<_>) =
            (0..self.peers.len()).partition(|it| self.is_down(*it, limit, now));
        let views = up.iter().map(|place| self.peers[*place].beat.given_up);
        let given_up = views.filter(|view| *view > self.final_view && term_of(*view) == self.term).count();
        down.len() <= self.max_faulty && down.len() + given_up > self.max_faulty
    }

    fn watch(&mut self, place: usize, late_by: Duration, now: Instant) {
        let Peer { echoed, beat, .. } = self.peers[place];
        let is_there = echoed.is_some_and(|(_, came_at)| now - came_at < REST_AFTER);
        let is_willing = beat.leads_from <= self.term + 1;
        if !is_there || !is_willing || self.objects_to(place) || self.is_opposed(place, now) {
            self.peers[place].put_on_probation(echoed.map_or(Duration::ZERO, |_| late_by * FADE), now);
        }
    }

    /// Whether a replica before the leader has passed its probation, and none whose turn comes between ours and its would keep the place.
    fn makes_way(&self, now: Instant) -> bool {
        let gives_way =
            |place: usize| self.peers[place].beat.leads_from == u64::MAX || self.objects_to(place);
        let leader = leader_of(self.term, self.max_faulty);
        let fit = (0..leader).find(|place| now > self.peers[*place].fit_at).filter(|_| self.me >= leader);
        fit.is_some_and(|fit| (self.me + 1..=self.max_faulty).chain(0..fit).all(gives_way))
    }

    /// Whether an echo has just come from it, however old.
    pub fn hears(&self, place: usize, now: Instant) -> bool {
        self.peers[place].echoed.is_some_and(|(_, came_at)| now - came_at < LEAST_PATIENCE)
    }

    fn objects_to(&self, place: usize) -> bool {
        self.peers[self.me].beat.objections >> place & 1 == 1
    }

    pub fn doubts_the_leader(&self) -> bool {
        self.objects_to(leader_of(self.term, self.max_faulty))
    }

    /// Whether no quorum was on time at the last look.
    pub fn is_excused(&self) -> bool {
        self.excused_at == self.looked_at
    }

    pub fn final_view(&self) -> u64 {
        self.final_view
    }

    pub fn may_lead(&self, term: u64) -> bool {
        term >= self.first_term
    }

    /// Whether some replica's application wants blocks at the usual pace.
    pub fn is_anyone_restless(&self, now: Instant) -> bool {
        let is_restless = |peer: &Peer| peer.beat.mood == Mood::Restless;
        self.others()
            .any(|peer| is_restless(peer) && peer.echoed.is_some_and(|(_, at)| now - at < REST_AFTER))
    }

    /// The peers, those with the freshest echoes first. The last echo of a near one
    /// that has just been lost is fresher than any of a far one, so the silent come last.
    pub fn nearest(&self, now: Instant) -> Vec<Helper> {
        let mut places: Vec<_> = (0..self.peers.len()).filter(|place| *place != self.me).collect();
        places.sort_by_key(|place| (!self.hears(*place, now), self.peers[*place].lag(self.origin.0, now)));
        let limit = self.echo_limit();
        let time = |place: usize| self.peers[place].allowance().unwrap_or(limit).min(limit);
        let helper = |place| Helper { place, time: time(place), is_heard: self.hears(place, now) };
        places.into_iter().map(helper).collect()
    }

    pub fn next_beat_at(&self) -> Instant {
        self.beat_at
    }

    /// A beat for each peer, if they are due.
    pub fn beats(&mut self, now: Instant) -> Option<Vec<(usize, Beat)>> {
        if now < self.beat_at {
            return None;
        }
        self.beat_at = now + if self.rested_at == self.looked_at { RESTING_BEAT_EVERY } else { BEAT_EVERY };
        let clock_ms = self.origin.1 + (now - self.origin.0).as_millis() as u64;
        let beat = |(place, peer): (usize, &Peer)| {
            (place, Beat { clock_ms, echo_ms: peer.beat.clock_ms, ..self.peers[self.me].beat })
        };
        Some(self.peers.iter().enumerate().filter(|(place, _)| *place != self.me).map(beat).collect())
    }
}
