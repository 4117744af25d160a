//! A replica's part in [polls](crate::poll). It serves all volumes, and needs neither a log nor a vote.
//!
//! It checks one signature when a member links up, and none after that: a member that sends junk spoils only its own say.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    convert::Infallible,
    sync::Mutex,
    time::Duration,
};

use futures::future::join3;
use tokio::{
    sync::{Notify, broadcast, mpsc},
    time::{Instant, sleep},
};

use crate::{
    Hash,
    block::{Challenge, Signature},
    lock,
    poll::{
        ANSWER_BYTES, Answers, Claim, MAX_MEMBERS, MemberState, PING_INTERVAL, REQUEST_LIFETIME,
        ROUND_INTERVAL, UNPROMPTED, members_time, question,
    },
    wire::Response,
};

/// The answers that come after `enough` are gathered for this long, so that they share a frame.
const GATHER_LATE_ANSWERS: Duration = Duration::from_millis(2);
/// A member that has not answered a ping for this long is forgotten.
const FORGET_MEMBER_AFTER: Duration = Duration::from_secs(10);
/// A connection's oldest request makes way beyond this many. An honest asker opens about sixty a second.
const OPEN_REQUESTS: usize = 64;
const QUEUED_QUESTIONS: usize = 8;
/// About what a request's frames hold beside the signatures.
const REQUEST_OVERHEAD_BYTES: usize = 512;

type Key = [u8; 32];
/// Where a connection's frames go. What does not fit is dropped, and its asker asks again.
pub(super) type Outbox = mpsc::Sender<Response>;

pub(super) struct Relay {
    board: Mutex<Board>,
    questions: broadcast::Sender<Hash>,
    has_challenges: Notify,
    has_late_answers: Notify,
}

#[derive(Default)]
struct Board {
    /// Each member's newest answer, and when it came.
    members: HashMap<Key, (Claim, Signature, Instant)>,
    /// By the number of their connection.
    askers: HashMap<u64, Asker>,
}

struct Asker {
    outbox: Outbox,
    /// Waits for the next round. A later challenge takes its place, since the answers to that prove more.
    challenge: Option<(Challenge, u16)>,
    open: Vec<Open>,
}

/// A request that takes one answer from each member.
struct Open {
    wanted: Wanted,
    enough: usize,
    answered: HashSet<Key>,
    unsent: BTreeMap<Claim, Answers>,
    expires: Instant,
}

#[derive(Clone, Copy)]
enum Wanted {
    From(u64),
    Question(Hash),
}

impl Open {
    fn new(wanted: Wanted, enough: u16) -> Self {
        let (answered, unsent, expires) =
            (HashSet::new(), BTreeMap::new(), Instant::now() + REQUEST_LIFETIME);
        Self { wanted, enough: enough.into(), answered, unsent, expires }
    }

    /// Says whether it wanted this answer.
    fn take(&mut self, key: &Key, claim: Claim, signature: Signature) -> bool {
        let is_wanted = match self.wanted {
            Wanted::From(position) => claim.position >= position && claim.state == MemberState::CaughtUp,
            Wanted::Question(question) => claim.question == question,
        } && self.answered.insert(*key);
        if is_wanted {
            let answers = self.unsent.entry(claim).or_insert(Answers { claim, signatures: Vec::new() });
            answers.signatures.push((*key.first_chunk().expect("a key is longer"), signature));
        }
        is_wanted
    }

    fn has_enough(&self) -> bool {
        self.answered.len() >= self.enough
    }

    fn send(&mut self, outbox: &Outbox) {
        for answers in std::mem::take(&mut self.unsent).into_values() {
            let _ = outbox.try_send(Response::Answers(answers));
        }
    }
}

impl Asker {
    fn add(&mut self, open: Open) {
        self.open.drain(..self.open.len().saturating_sub(OPEN_REQUESTS - 1));
        self.open.push(open);
    }
}

impl Board {
    fn asker(&mut self, connection: u64, outbox: &Outbox) -> &mut Asker {
        let new = || Asker { outbox: outbox.clone(), challenge: None, open: Vec::new() };
        self.askers.entry(connection).or_insert_with(new)
    }

    /// Gives the question, if any challenge waits.
    fn open_round(&mut self) -> Option<Hash> {
        let waiting = self.askers.values_mut().filter_map(|asker| Some((asker.challenge.take()?, asker)));
        let waiting: Vec<_> = waiting.collect();
        let challenges: Vec<_> = waiting.iter().map(|((challenge, _), _)| *challenge).collect();
        let (question, paths) = (!challenges.is_empty()).then(|| question::pose(&challenges))?;
        for (((challenge, enough), asker), path) in waiting.into_iter().zip(paths) {
            let _ = asker.outbox.try_send(Response::Posed { challenge, path });
            asker.add(Open::new(Wanted::Question(question), enough));
        }
        Some(question)
    }

    /// A request that ends gets what there is, so that its asker can tell who is missing.
    fn expire(&mut self, now: Instant) {
        self.members.retain(|_, (.., at)| now < *at + FORGET_MEMBER_AFTER);
        self.askers.retain(|_, Asker { outbox, challenge, open }| {
            open.extract_if(.., |open| open.expires <= now).for_each(|mut open| open.send(outbox));
            !outbox.is_closed() && (challenge.is_some() || !open.is_empty())
        });
    }
}

impl Relay {
    pub fn new() -> Self {
        Self {
            board: Mutex::default(),
            questions: broadcast::Sender::new(QUEUED_QUESTIONS),
            has_challenges: Notify::new(),
            has_late_answers: Notify::new(),
        }
    }

    /// About what the answers to one request will take.
    pub fn bytes_per_request(&self) -> usize {
        REQUEST_OVERHEAD_BYTES + lock(&self.board).members.len() * ANSWER_BYTES
    }

    /// What a member's link is to pass on.
    pub fn questions(&self) -> broadcast::Receiver<Hash> {
        self.questions.subscribe()
    }

    pub fn on_answer(&self, key: &Key, claim: Claim, signature: Signature) {
        let Board { members, askers } = &mut *lock(&self.board);
        if members.len() >= MAX_MEMBERS && !members.contains_key(key) {
            return;
        }
        members.insert(*key, (claim, signature, Instant::now()));
        for Asker { outbox, open, .. } in askers.values_mut() {
            for open in open.iter_mut() {
                let had_enough = open.has_enough();
                match open.take(key, claim, signature) {
                    true if had_enough => self.has_late_answers.notify_one(),
                    true if open.has_enough() => open.send(outbox),
                    _ => {}
                }
            }
            open.retain(|open| open.answered.len() < members.len() || !open.unsent.is_empty());
        }
    }

    pub fn on_await(&self, connection: u64, outbox: &Outbox, position: u64, enough: u16) {
        let (mut board, mut open) = (lock(&self.board), Open::new(Wanted::From(position), enough));
        for (key, (claim, signature, _)) in &board.members {
            open.take(key, *claim, *signature);
        }
        if open.has_enough() {
            open.send(outbox);
        }
        board.asker(connection, outbox).add(open);
    }

    pub fn on_poll(&self, connection: u64, outbox: &Outbox, challenge: Challenge, enough: u16) {
        lock(&self.board).asker(connection, outbox).challenge = Some((challenge, enough));
        self.has_challenges.notify_one();
    }

    pub async fn run(&self, budget_bytes_per_s: impl Fn() -> u32) -> Infallible {
        let rounds = async {
            loop {
                self.has_challenges.notified().await;
                let Some(question) = lock(&self.board).open_round() else { continue };
                let _ = self.questions.send(question);
                metrics::counter!("bulletin_poll_rounds_total").increment(1);
                let members = lock(&self.board).members.len();
                sleep(ROUND_INTERVAL.max(members_time(members, budget_bytes_per_s()))).await;
            }
        };
        let late_answers = async {
            loop {
                self.has_late_answers.notified().await;
                sleep(GATHER_LATE_ANSWERS).await;
                for Asker { outbox, open, .. } in lock(&self.board).askers.values_mut() {
                    open.iter_mut().filter(|open| open.has_enough()).for_each(|open| open.send(outbox));
                }
            }
        };
        let upkeep = async {
            loop {
                sleep(PING_INTERVAL).await;
                let _ = self.questions.send(UNPROMPTED);
                let mut board = lock(&self.board);
                board.expire(Instant::now());
                metrics::gauge!("bulletin_linked_members").set(board.members.len() as f64);
            }
        };
        let (never, ..): (Infallible, Infallible, Infallible) = join3(rounds, late_answers, upkeep).await;
        never
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    fn answer(relay: &Relay, member: u8, question: Hash, position: u64) {
        relay.on_answer(
            &[member; 32],
            Claim { question, position, hash: [position as u8; 32], state: MemberState::CaughtUp },
            [member; 64],
        );
    }

    /// The members whose answers have been sent since the last look.
    fn sent(inbox: &mut mpsc::Receiver<Response>) -> Vec<u8> {
        let signatures = std::iter::from_fn(|| inbox.try_recv().ok()).flat_map(|response| match response {
            Response::Answers(answers) => answers.signatures,
            _ => Vec::new(),
        });
        let mut members: Vec<_> = signatures.map(|(prefix, _)| prefix[0]).collect();
        members.sort_unstable();
        members
    }

    fn running() -> Arc<Relay> {
        let relay = Arc::new(Relay::new());
        let own = Arc::clone(&relay);
        tokio::spawn(async move { own.run(|| u32::MAX).await });
        relay
    }

    #[tokio::test(start_paused = true)]
    async fn the_answer_that_makes_enough_is_passed_on_with_no_timer_and_each_member_counts_once() {
        let (relay, (outbox, mut inbox)) = (running(), mpsc::channel(16));
        (1..=4).for_each(|member| answer(&relay, member, UNPROMPTED, 6));
        answer(&relay, 1, UNPROMPTED, 7);
        relay.on_await(0, &outbox, 7, 3);
        (8..100).for_each(|position| answer(&relay, 1, UNPROMPTED, position));
        answer(&relay, 2, UNPROMPTED, 7);
        assert!(sent(&mut inbox).is_empty());
        answer(&relay, 3, UNPROMPTED, 8);
        assert_eq!(sent(&mut inbox), [1, 2, 3]);
        // One of those may be a liar's, so the rest follow.
        answer(&relay, 4, UNPROMPTED, 7);
        sleep(2 * GATHER_LATE_ANSWERS).await;
        assert_eq!(sent(&mut inbox), [4]);
    }

    #[tokio::test(start_paused = true)]
    async fn no_number_of_challenges_makes_more_than_forty_questions_a_second_or_piles_up() {
        let (relay, (outbox, _inbox)) = (running(), mpsc::channel(1));
        let (mut questions, mut asked) = (relay.questions(), 0);
        for _ in 0..990 {
            (0..20).for_each(|connection| relay.on_poll(connection, &outbox, rand::random(), 3));
            relay.on_await(0, &outbox, u64::MAX, 3);
            sleep(Duration::from_millis(1)).await;
            asked += usize::from(questions.try_recv().is_ok());
        }
        assert!((30..=40).contains(&asked), "{asked}");
        assert!(lock(&relay.board).askers.values().all(|asker| asker.open.len() <= OPEN_REQUESTS));
        sleep(REQUEST_LIFETIME + 2 * PING_INTERVAL).await;
        assert!(lock(&relay.board).askers.is_empty());
    }
}
