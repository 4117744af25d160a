//! Asks the replicas for members' answers and for their own votes, and draws the conclusions.
//!
//! One replica is asked at a time. When an answer is late all are, and the first to complete a quorum is asked from then on.

use std::{
    collections::{BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bulletin::poll::{ANSWER_BYTES, Answers, Asker, Heard, Member, MemberState, ROUND_INTERVAL};
use federation::{Key, Position, State, Volume};
use tokio::{sync::mpsc, time::sleep};

use crate::{
    Federation,
    anchor::Anchor,
    member,
    progress::{Known, STARTING_POLL, Shared},
    votes::{Moment, Votes, age, now},
};

/// A follower of confirmed blocks polls this often when no call waits, to know whether it has caught up.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// And at most this often when calls do.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An answer is late after this long, so no relay can hold one up for more.
const LATE_AFTER: Duration = Duration::from_millis(250);
/// All replicas are then asked this often.
const ASK_ALL_INTERVAL: Duration = Duration::from_millis(500);
/// A relay forgets a request soon after this.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(1_500);
/// How often it looks again while it waits for something that rings no bell.
const BUSY_TICK: Duration = Duration::from_millis(20);
/// After a fork, a branch that has not grown for this long while the members went on is dead.
const DEAD_BRANCH_AFTER: Duration = Duration::from_secs(2);
/// A starting signer can do without the replicas' votes after this long. It may be unable to reach enough replicas.
const VOTES_TIMEOUT: Duration = Duration::from_secs(2);
const QUEUED_ANSWERS: usize = 64;

/// The most that a relay sends a follower of confirmed blocks each second: answers for a block and for a poll in each round.
pub fn poll_bytes_per_s(members: usize) -> u64 {
    (2 * members * ANSWER_BYTES) as u64 * 1_000 / ROUND_INTERVAL.as_millis() as u64
}

pub(crate) struct Poller {
    federation: Federation,
    shared: Arc<Shared>,
    member: Option<Arc<Member>>,
    /// When it started, and at which position.
    start: (Moment, Position),
    volume: Arc<Volume>,
    askers: Vec<Asker>,
    heard: mpsc::Receiver<Heard>,
    /// The replica that is asked first.
    relay: usize,
    /// When it last brought news.
    relay_heard: Moment,
    votes: Votes,
    /// The blocks whose confirmation is wanted, oldest first, and since when.
    unconfirmed: VecDeque<(Position, Moment)>,
    /// The same for polls that are not fresh yet.
    open_since: VecDeque<Moment>,
    awaited: (Position, Moment),
    polled: Moment,
    asked_all: Moment,
    has_lost_its_relay: bool,
}

impl Poller {
    pub fn new(federation: Federation, shared: Arc<Shared>, member: Option<Arc<Member>>) -> Self {
        let state = Arc::clone(shared.known.lock().tally.state());
        let (volume, (output, heard)) = (Arc::clone(state.volume()), mpsc::channel(QUEUED_ANSWERS));
        let cluster = federation.cluster_of(&volume);
        let askers = (0..cluster.replicas.len()).map(|replica| Asker::new(&cluster, replica, output.clone()));
        Self {
            askers: askers.collect(),
            heard,
            relay: usize::from(rand::random::<u16>()) % cluster.replicas.len(),
            relay_heard: 0,
            votes: Votes::new(&federation, &volume, &shared.news),
            start: (now(), state.position()),
            federation,
            shared,
            member,
            volume,
            unconfirmed: VecDeque::new(),
            open_since: VecDeque::new(),
            awaited: (Position(0), 0),
            polled: 0,
            asked_all: 0,
            has_lost_its_relay: true,
        }
    }

    pub async fn run(mut self) -> Infallible {
        let shared = Arc::clone(&self.shared);
        loop {
            if shared.known.lock().tally.state().volume().namespace != self.volume.namespace {
                self = Self { start: self.start, ..Self::new(self.federation, self.shared, self.member) };
            }
            let pause = self.look(&mut shared.known.lock());
            tokio::select! {
                Some(heard) = self.heard.recv() => self.on_heard(heard),
                () = shared.news.notified() => {}
                () = sleep(pause) => {}
            }
        }
    }

    /// Says how long it can wait before the next look.
    fn look(&mut self, known: &mut Known) -> Duration {
        let tip = known.tally.state().position();
        let is_near = self.shared.sight().has_the_heads(tip);
        known.fresh = known.fresh.max(known.tally.fresh());
        if is_near {
            self.prove(known);
        }
        self.notice_a_losing_branch(known);

        let wanted = self.unproven_moment(known);
        self.votes.want(wanted.filter(|_| is_near).unwrap_or(0));
        known.unproven = wanted.filter(|_| is_near).and_then(|since| self.votes.shortfall(tip, since));
        self.ask_members(known, is_near, wanted);
        match wanted {
            Some(since) if since > self.polled && self.shared.is_confirming => {
                BUSY_POLL_INTERVAL.saturating_sub(age(self.polled))
            }
            None if self.unconfirmed.is_empty() && self.open_since.is_empty() => IDLE_POLL_INTERVAL / 2,
            _ => BUSY_TICK,
        }
    }

    fn needs_polls(&self) -> bool {
        self.shared.is_confirming || self.is_starting()
    }

    fn is_starting(&self) -> bool {
        self.member.as_ref().is_some_and(|member| member.state() != MemberState::CaughtUp)
    }

    /// The moment for which a proof of the present is wanted.
    fn unproven_moment(&self, known: &Known) -> Option<Moment> {
        let wanted = (known.calls > 0)
            .then_some(known.wanted_moment)
            .max(known.floor.is_none().then_some(self.start.0));
        wanted.filter(|wanted| *wanted > self.shared.proven.borrow().0)
    }

    /// For a read, a fresh poll counts only together with the replicas' votes, or if no member at all is missing from it. Votes can wait long for a
    /// block on a slow log.
    fn prove(&self, known: &mut Known) {
        let tip = known.tally.state().position();
        let voted = self.votes.proven(tip);
        let proven = match (self.shared.is_confirming, &self.member) {
            (true, _) => voted.min(known.fresh).max(known.tally.unanimous()),
            // Without a quorum's anchors in its log, it may be on a branch that has lost confirmed blocks.
            (false, Some(_)) if known.fresh == 0 && self.is_starting() => 0,
            (false, Some(_)) if known.fresh > STARTING_POLL && age(self.start.0) > VOTES_TIMEOUT => {
                voted.max(known.fresh)
            }
            (false, _) => voted,
        };
        // A member's anchor may lie before the snapshot that it started from.
        let is_stored = self.member.is_none() || tip > self.start.1;
        if is_stored && proven > self.shared.proven.borrow().0 {
            known.floor.get_or_insert(tip);
            self.shared.proven.send_replace((proven, tip));
            self.member.iter().for_each(|member| member.set_state(MemberState::CaughtUp));
        }
    }

    fn notice_a_losing_branch(&self, Known { tally, grew, .. }: &Known) {
        let fork = self.shared.sight().fork().filter(|_| self.shared.is_confirming);
        if let Some((_, rival)) = fork
            && (tally.is_losing() || tally.is_outrun() && age(*grew) > DEAD_BRANCH_AFTER)
        {
            self.shared.leave_for.send_replace(Some(rival));
        }
    }

    fn ask_members(&mut self, known: &mut Known, is_near: bool, wanted: Option<Moment>) {
        let (tip, confirmed) = (known.tally.state().position(), known.tally.confirmed());
        // History is confirmed by its own reports.
        let is_eager = self.shared.is_confirming && is_near;
        let goal = if is_eager { tip } else { known.wanted_position.min(tip) };
        self.unconfirmed.retain(|(position, _)| (confirmed + 1..=tip).contains(position));
        let is_late = |since: &Moment| age(*since) > LATE_AFTER;
        // Only the oldest matter once they are late.
        if goal > self.unconfirmed.back().map_or(confirmed, |it| it.0)
            && !self.unconfirmed.front().is_some_and(|it| is_late(&it.1))
        {
            self.unconfirmed.push_back((goal, now()));
        }
        let polls = self.needs_polls() && (is_near || self.shared.is_confirming);
        self.open_since.retain(|poll| polls && *poll > known.fresh);
        let is_polling = polls || !self.unconfirmed.is_empty();
        known.polling_since = is_polling.then(|| known.polling_since.unwrap_or_else(now));
        if !is_polling {
            return;
        }

        let enough = least_quorum(known.tally.state());
        let is_late =
            self.unconfirmed.front().map(|it| &it.1).into_iter().chain(self.open_since.front()).any(is_late);
        if std::mem::take(&mut self.has_lost_its_relay) || is_late && age(self.asked_all) > ASK_ALL_INTERVAL {
            self.asked_all = now();
            self.polled = self.asked_all;
            for asker in &self.askers {
                asker.poll(self.polled, enough);
                self.unconfirmed
                    .front()
                    .into_iter()
                    .for_each(|(oldest, _)| asker.await_position(oldest.0, enough));
            }
        }
        // To ask for a block before it comes saves a round trip.
        let awaited = if is_eager
            && (confirmed == tip || self.awaited.0 >= tip && age(self.awaited.1) < ASK_AGAIN_AFTER)
        {
            tip + 1
        } else {
            goal
        };
        if awaited > confirmed && (awaited > self.awaited.0 || age(self.awaited.1) > ASK_AGAIN_AFTER) {
            self.awaited = (awaited, now());
            self.askers[self.relay].await_position(awaited.0, enough);
            // The next look asks for the block after this one.
            self.shared.news.notify_one();
        }
        let interval = if wanted > Some(self.polled) { BUSY_POLL_INTERVAL } else { IDLE_POLL_INTERVAL };
        if polls && age(self.polled) >= interval {
            self.polled = now();
            self.askers[self.relay].poll(self.polled, enough);
        }
        if polls && !is_late && self.polled > self.open_since.back().copied().unwrap_or(known.fresh) {
            self.open_since.push_back(self.polled);
        }
    }

    fn on_heard(&mut self, Heard { replica, poll, answers }: Heard) {
        let Some(Answers { claim, signatures }) = answers else {
            self.has_lost_its_relay |= replica == self.relay && age(self.asked_all) > LATE_AFTER;
            return;
        };
        let anchor = Anchor { position: Position(claim.position), hash: claim.hash };
        let (poll, counts) = match claim.state {
            MemberState::CaughtUp => (poll, true),
            MemberState::Starting => (poll.min(STARTING_POLL), self.is_starting()),
            MemberState::Unsure => return,
        };
        // Checking signatures is the cost of all this, so those that can change nothing are passed over.
        let candidates: Vec<_> = {
            let known = self.shared.known.lock();
            let needs_all = self.shared.is_confirming && self.unproven_moment(&known).is_some();
            let is_wanted = self.needs_polls() || !self.unconfirmed.is_empty();
            let is_useful =
                anchor.position > known.tally.confirmed() || poll > known.fresh || poll > 0 && needs_all;
            if !counts || !is_wanted || !is_useful {
                return;
            }
            let members = known.tally.confirmers().filter(|member| known.tally.is_news(member, anchor, poll));
            let with_signature = |member: Key| {
                let theirs = signatures.iter().filter(move |(prefix, _)| member.0.starts_with(prefix));
                theirs.map(move |(_, signature)| (member, *signature))
            };
            BTreeSet::from_iter(members).into_iter().flat_map(with_signature).collect()
        };
        let members = member::who_signed(&self.federation.genesis.id, &claim.message(), &candidates);
        let tally = &mut self.shared.known.lock().tally;
        let before = (tally.confirmed(), tally.fresh());
        let is_news = !members.is_empty();
        tally.hear_all(members, anchor, poll);
        self.shared.announce(tally);
        let completes_a_quorum = before != (tally.confirmed(), tally.fresh());
        if replica != self.relay && (completes_a_quorum || is_news && age(self.relay_heard) > LATE_AFTER) {
            (self.relay, self.awaited) = (replica, (Position(0), 0));
        }
        if replica == self.relay && is_news {
            self.relay_heard = now();
        }
    }
}

/// No quorum has fewer members.
fn least_quorum(state: &State) -> u16 {
    let members = state.confirmers().flat_map(|committee| &committee.members).map(|card| card.identity);
    let spare: usize = state.confirmers().map(|it| it.members.len() - it.threshold()).sum();
    let of_all = BTreeSet::from_iter(members).len().saturating_sub(spare) as u16;
    state.confirmers().map(|committee| committee.threshold).fold(of_all, u16::max)
}
