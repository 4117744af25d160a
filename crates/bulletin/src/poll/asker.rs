//! An asker's link to one replica.

use std::{collections::VecDeque, io};

use tokio::{
    io::AsyncWriteExt,
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{Answers, LINK_TIMEOUT, MAX_MEMBERS, UNPROMPTED, question};
use crate::{
    Cluster, Hash,
    block::{Challenge, Malformed},
    wire::{self, RECONNECT, Request, Response},
};

const QUEUED_REQUESTS: usize = 16;
/// More polls than can be open at a time.
const REMEMBERED_POLLS: usize = 256;

/// What comes of an [`Asker`]'s requests.
#[derive(Debug)]
pub struct Heard {
    /// The replica's place in the cluster.
    pub replica: usize,
    /// The number of the poll that these answer, or 0. If they verify, they were signed after that poll was asked for.
    pub poll: u64,
    /// `None` if the link has failed, and the open requests with it.
    pub answers: Option<Answers>,
}

/// Asks one replica for members' answers. It connects when it is needed. A request may be lost, so its caller must repeat it.
pub struct Asker {
    requests: mpsc::Sender<(u64, Request)>,
    _task: AbortOnDropHandle<()>,
}

impl Asker {
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(cluster: &Cluster, replica: usize, output: mpsc::Sender<Heard>) -> Self {
        let (requests, queue) = mpsc::channel(QUEUED_REQUESTS);
        let address = cluster.replicas[replica].client_address.clone();
        let link = Link { address, namespace: cluster.namespace, replica, queue, output };
        Self { requests, _task: AbortOnDropHandle::new(tokio::spawn(link.run())) }
    }

    /// Asks for each member's first answer at or beyond this position. The replica sends none until it has `enough`.
    pub fn await_position(&self, position: u64, enough: u16) {
        let _ = self.requests.try_send((0, Request::Await { position, enough }));
    }

    /// Asks for answers to a new challenge, which will be [`Heard`] under this number.
    pub fn poll(&self, number: u64, enough: u16) {
        let _ = self.requests.try_send((number, Request::Poll { challenge: rand::random(), enough }));
    }
}

struct Link {
    address: String,
    namespace: Hash,
    replica: usize,
    queue: mpsc::Receiver<(u64, Request)>,
    output: mpsc::Sender<Heard>,
}

impl Link {
    async fn run(mut self) {
        while let Some(first) = self.queue.recv().await {
            if let Err(error) = self.converse(first).await {
                tracing::debug!(address = self.address, %error, "a relay has failed");
                let _ = self.output.send(Heard { replica: self.replica, poll: 0, answers: None }).await;
                sleep(RECONNECT.first).await;
            }
        }
    }

    /// Ends well once the link has been idle for a while.
    async fn converse(&mut self, first: (u64, Request)) -> io::Result<()> {
        let (mut frames, mut write) = wire::connect(&self.address, self.namespace).await?;
        let (mut polls, mut next) = (Polls::default(), Some(first));
        // Each signature costs the caller a check, so a replica may send only as many as were asked for.
        let (mut allowance, mut deadline, mut is_owed) = (0, Instant::now(), false);
        loop {
            if let Some((number, request)) = next.take() {
                if let Request::Poll { challenge, .. } = request {
                    polls.asked(number, challenge);
                }
                timeout(LINK_TIMEOUT, write.write_all(&request.frame())).await??;
                allowance = (allowance + MAX_MEMBERS).min(QUEUED_REQUESTS * MAX_MEMBERS);
                if !std::mem::replace(&mut is_owed, true) {
                    deadline = Instant::now() + LINK_TIMEOUT;
                }
            }
            let response = tokio::select! {
                biased;
                Some(request) = self.queue.recv() => {
                    next = Some(request);
                    continue;
                }
                response = wire::receive(&mut frames) => response?,
                () = sleep_until(deadline) => return if is_owed { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) },
            };
            (deadline, is_owed) = (Instant::now() + LINK_TIMEOUT, false);
            match response {
                Response::Posed { challenge, path } => polls.posed(&challenge, &path),
                Response::Answers(answers) => {
                    let left = allowance.checked_sub(answers.signatures.len().max(1));
                    allowance = left.ok_or(Malformed("more answers than were asked for"))?;
                    let poll = polls.number_of(&answers.claim.question);
                    let _ =
                        self.output.send(Heard { replica: self.replica, poll, answers: Some(answers) }).await;
                }
                other => return Err(other.unexpected()),
            }
        }
    }
}

/// Each recent poll's number, its challenge, and the question that holds that, once it is known.
#[derive(Default)]
struct Polls(VecDeque<(u64, Challenge, Option<Hash>)>);

impl Polls {
    fn asked(&mut self, number: u64, challenge: Challenge) {
        self.0.push_front((number, challenge, None));
        self.0.truncate(REMEMBERED_POLLS);
    }

    fn posed(&mut self, challenge: &Challenge, path: &[Hash]) {
        if let Some((_, _, question)) = self.0.iter_mut().find(|(_, own, _)| own == challenge) {
            *question = Some(question::follow(challenge, path));
        }
    }

    fn number_of(&self, question: &Hash) -> u64 {
        let poll = self.0.iter().find(|(_, _, known)| *known == Some(*question) && *question != UNPROMPTED);
        poll.map_or(0, |(number, ..)| *number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_counts_for_a_poll_only_if_its_question_holds_that_polls_challenge() {
        let (mut polls, (old, paths)) = (Polls::default(), question::pose(&[[1; 16], [9; 16]]));
        polls.asked(5, [1; 16]);
        polls.asked(6, [2; 16]);
        polls.posed(&[1; 16], &paths[0]);
        // A relay that passes the old question off as the new one's.
        polls.posed(&[2; 16], &paths[0]);
        assert_eq!([old, UNPROMPTED, [7; 32]].map(|question| polls.number_of(&question)), [5, 0, 0]);
    }
}
