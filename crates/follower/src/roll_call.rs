//! Which signers run now. The log cannot tell: it calls a dead member present for `presence_ms`, and a signer that starts
//! beside too few others posts nothing. So every serving member is [polled](bulletin::poll) by name.
//!
//! It is only for an operator's eyes. A lying replica can hide no member, since all are asked when an answer is missing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bulletin::poll::{Answers, Asker, Claim, Heard, MemberState};
use federation::{Key, Position, State, settlement::Report};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::{sleep, timeout},
};

use crate::{
    Federation, Progress,
    lateness::Lateness,
    member,
    votes::{Moment, age, now},
};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// One replica has this long to bring every answer. No caller can make polls more frequent.
const ASK_ALL_AFTER: Duration = Duration::from_millis(200);
/// A member is silent once it has missed this many polls. They are counted and not timed, so that a pause of ours blames nobody.
const MISSED_POLLS: usize = 4;
/// An answer shows that its member runs for this long after it was asked for.
const ANSWER_HOLDS_FOR: Duration = Duration::from_millis(2_500);
/// Twice that, so that a link which was only missing after a start is not taken for cut when its other end dies.
const REPORTS_KEPT_FOR: Duration = ANSWER_HOLDS_FOR.saturating_mul(2);
/// How long a caller waits for the answers to a poll of its own.
const PATIENCE: Duration = Duration::from_secs(2);
/// And how long in all, until the members have taken another block. A client gives a gateway five seconds.
const PATIENCE_FOR_A_BLOCK: Duration = Duration::from_millis(3_500);
const QUEUED_ANSWERS: usize = 256;

type Reports = Arc<BTreeMap<Key, Arc<Report>>>;

/// What the polls show. A member that is in none of these sets may be running, or not.
#[derive(Clone, Debug, Default)]
pub struct Roll {
    /// Those that have just answered, have caught up, and keep up with the log.
    pub running: BTreeSet<Key>,
    /// Those whose last answer was that they have not caught up.
    pub starting: BTreeSet<Key>,
    /// Those that have answered none of the last few polls.
    pub silent: BTreeSet<Key>,
    /// Those that have just answered, and lack blocks that were confirmed seconds ago.
    pub behind: BTreeSet<Key>,
    /// Those whose last answer is overdue.
    pub overdue: BTreeSet<Key>,
    /// Those that keep answering late, and by how much.
    pub slow: BTreeMap<Key, Duration>,
    /// The members' reports at each of the last polls. They begin well before any of those that run gave its last answer.
    pub earlier: Vec<Reports>,
}

impl Roll {
    /// Whether this member has just answered, and has caught up since its start.
    pub fn answers(&self, member: &Key) -> bool {
        self.running.contains(member) || self.behind.contains(member)
    }
}

/// Keeps asking who runs.
pub struct RollCall {
    federation: Federation,
    progress: Progress,
    book: watch::Sender<Book>,
    is_wanted: Notify,
}

#[derive(Default)]
struct Book {
    members: BTreeMap<Key, Line>,
    /// The last polls that a running member could have answered, oldest first, each with what was confirmed by then.
    polls: VecDeque<(Moment, Position)>,
    /// The members' reports at the last few polls, oldest first.
    reports: VecDeque<(Moment, Reports)>,
    lateness: Lateness,
}

struct Line {
    /// The newest poll that it has answered, or else when it was first expected to.
    poll: Moment,
    claim: Option<Claim>,
}

impl Line {
    fn has_answered(&self, since: Moment) -> bool {
        self.claim.is_some() && self.poll >= since
    }
}

impl Book {
    fn expect(&mut self, state: &State, poll: Moment) {
        let cards = state.serving_committees().chain(state.confirmers()).flat_map(|it| &it.members);
        let serving: BTreeSet<Key> = cards.map(|card| card.identity).collect();
        self.members.retain(|member, _| serving.contains(member));
        for member in &serving {
            self.members.entry(*member).or_insert_with(|| Line { poll: poll - 1, claim: None });
            self.lateness.asked(member.0, Duration::from_nanos(poll));
        }
        let report = |member| Some((member, Arc::clone(&state.heard(&member)?.report)));
        self.reports.push_back((poll, Arc::new(serving.into_iter().filter_map(report).collect())));
        while self.reports.get(1).is_some_and(|(at, _)| Duration::from_nanos(poll - at) >= REPORTS_KEPT_FOR) {
            self.reports.pop_front();
        }
    }

    /// Holds this poll against those who missed it. Their silence says nothing unless the way to the replicas was open.
    fn count(&mut self, poll: Moment, confirmed: Position, is_log_live: bool) {
        let is_fair = is_log_live || self.members.values().any(|line| line.has_answered(poll));
        if is_fair && self.polls.back().is_none_or(|last| poll - last.0 >= ASK_EVERY.as_nanos() as u64) {
            self.polls.push_back((poll, confirmed));
            self.polls.drain(..self.polls.len().saturating_sub(MISSED_POLLS));
        }
        let Roll { silent, starting, .. } = self.roll(poll);
        let is_up = |it| self.members.contains_key(&it) && !silent.contains(&it) && !starting.contains(&it);
        self.lateness.retain(|member| is_up(Key(*member)));
        self.lateness.judge(Duration::from_nanos(now()));
    }

    fn oldest_poll(&self) -> (Moment, Position) {
        self.polls.front().copied().filter(|_| self.polls.len() == MISSED_POLLS).unwrap_or_default()
    }

    fn position_of(&self, member: &Key) -> Option<u64> {
        Some(self.members.get(member)?.claim?.position)
    }

    fn roll(&self, since: Moment) -> Roll {
        let (mut roll, (oldest, confirmed)) = (Roll::default(), self.oldest_poll());
        roll.earlier = self.reports.iter().map(|(_, reports)| Arc::clone(reports)).collect();
        for (member, line) in &self.members {
            roll.slow.extend(self.lateness.slow(&member.0).map(|late| (*member, late)));
            roll.overdue.extend(self.lateness.is_overdue(&member.0).then_some(*member));
            let set = match line.claim {
                _ if line.poll < oldest => &mut roll.silent,
                Some(Claim { state: MemberState::Starting | MemberState::Unsure, .. }) => &mut roll.starting,
                Some(claim) if line.poll >= since && claim.position >= confirmed.0 => &mut roll.running,
                Some(_) if line.poll >= since => &mut roll.behind,
                _ => continue,
            };
            set.insert(*member);
        }
        roll
    }
}

impl RollCall {
    /// One that asks those who serve in this follower's newest state, once it [runs](Self::run).
    pub fn new(federation: Federation, progress: Progress) -> Self {
        Self { federation, progress, book: watch::Sender::default(), is_wanted: Notify::new() }
    }

    /// What the last polls have shown.
    pub fn recent(&self) -> Roll {
        self.book.borrow().roll(now().saturating_sub(ANSWER_HOLDS_FOR.as_nanos() as u64))
    }

    /// The same, but a member counts as running only if it takes a block after this call. One that is stopped for a cut, or whose
    /// disk hangs, goes on answering.
    pub async fn fresh(&self) -> Roll {
        let (since, mut book) = (now(), self.book.subscribe());
        self.is_wanted.notify_one();
        let is_complete = |book: &Book| {
            let is_settled = |line: &Line| line.has_answered(since) || line.poll < book.oldest_poll().0;
            !book.members.is_empty() && book.members.values().all(is_settled)
        };
        let _ = timeout(PATIENCE, book.wait_for(is_complete)).await;
        let first: BTreeMap<_, _> = {
            let book = book.borrow();
            book.roll(since).running.into_iter().map(|member| (member, book.position_of(&member))).collect()
        };
        let has_moved =
            |book: &Book, member| first.get(member).is_some_and(|at| book.position_of(member) > *at);
        let have_all_moved = |book: &Book| {
            let is_done = first.keys().all(|member| has_moved(book, member));
            if !is_done {
                self.is_wanted.notify_one();
            }
            is_done
        };
        let _ = timeout(PATIENCE_FOR_A_BLOCK.saturating_sub(age(since)), book.wait_for(have_all_moved)).await;
        let book = self.book.borrow();
        let movers = first.keys().filter(|member| has_moved(&book, member)).copied().collect();
        let roll = book.roll(since);
        Roll { running: &roll.running & &movers, ..roll }
    }

    /// Polls once a second, and whenever a caller waits.
    pub async fn run(&self) -> Infallible {
        loop {
            let volume = self.progress.newest().volume().clone();
            let (cluster, (output, mut heard)) =
                (self.federation.cluster_of(&volume), mpsc::channel(QUEUED_ANSWERS));
            let askers: Vec<_> =
                (0..cluster.replicas.len()).map(|at| Asker::new(&cluster, at, output.clone())).collect();
            let ask = async {
                let is_current = |_: &usize| self.progress.newest().volume().namespace == volume.namespace;
                for first in (0..askers.len()).cycle().take_while(is_current) {
                    self.poll(&askers, first).await;
                }
            };
            let listen = async {
                while let Some(heard) = heard.recv().await {
                    self.note(heard);
                }
            };
            tokio::select! {
                () = ask => {}
                () = listen => {}
            }
        }
    }

    async fn poll(&self, askers: &[Asker], first: usize) {
        let (poll, confirmed) = (now(), self.progress.confirmed());
        self.book.send_modify(|book| book.expect(&self.progress.newest(), poll));
        askers[first].poll(poll, 1);
        sleep(ASK_ALL_AFTER).await;
        if !self.book.borrow().members.values().all(|line| line.has_answered(poll)) {
            askers.iter().for_each(|asker| asker.poll(poll, 1));
        }
        while age(poll) < ASK_EVERY {
            // A start can take less than a second, and its alarm must not outlast it.
            if !self.recent().starting.is_empty() {
                askers[first].poll(now(), 1);
            }
            let pause = ASK_ALL_AFTER.min(ASK_EVERY.saturating_sub(age(poll)));
            if timeout(pause, self.is_wanted.notified()).await.is_ok() {
                break;
            }
        }
        let is_log_live = self.progress.is_live();
        self.book.send_modify(|book| book.count(poll, confirmed, is_log_live));
    }

    fn note(&self, Heard { poll, answers, .. }: Heard) {
        let Some(Answers { claim, signatures }) = answers else { return };
        let candidates: Vec<_> = {
            let book = self.book.borrow();
            let awaited = book.members.iter().filter(|(_, line)| line.poll < poll);
            let with_signature = |member: Key| {
                let theirs = signatures.iter().filter(move |(prefix, _)| member.0.starts_with(prefix));
                theirs.map(move |(_, signature)| (member, *signature))
            };
            awaited.flat_map(|(member, _)| with_signature(*member)).collect()
        };
        if !candidates.is_empty() {
            let signed = member::who_signed(&self.federation.genesis.id, &claim.message(), &candidates);
            self.book.send_modify(|book| {
                for member in signed {
                    book.lateness.answered(
                        &member.0,
                        Duration::from_nanos(poll),
                        Duration::from_nanos(now()),
                    );
                    book.members.insert(member, Line { poll, claim: Some(claim) });
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Moment = 1_000_000_000;
    const MEMBER: Key = Key([1; 32]);

    /// After an answer at position 7 to the poll of second 1, and then so many polls without one.
    fn after(missed: u64, is_log_live: bool) -> Book {
        let mut claim = Claim::default();
        (claim.position, claim.state) = (7, MemberState::CaughtUp);
        let mut book = Book::default();
        book.members.insert(MEMBER, Line { poll: SECOND, claim: Some(claim) });
        (0..=missed).for_each(|poll| book.count((1 + poll) * SECOND, Position(7), is_log_live));
        book
    }

    #[test]
    fn a_member_that_is_unsure_does_not_run() {
        let mut book = after(0, true);
        book.members
            .values_mut()
            .flat_map(|line| &mut line.claim)
            .for_each(|it| it.state = MemberState::Unsure);
        assert!(book.roll(SECOND).running.is_empty());
    }

    #[test]
    fn a_member_runs_only_by_a_fresh_answer_and_is_silent_only_by_fair_polls() {
        assert!(after(0, true).roll(SECOND).running.contains(&MEMBER));
        let unknown = after(3, true).roll(2 * SECOND);
        assert!(unknown.running.is_empty() && unknown.silent.is_empty());
        assert!(after(4, true).roll(2 * SECOND).silent.contains(&MEMBER));
        assert!(after(100, false).roll(2 * SECOND).silent.is_empty());
    }
}
