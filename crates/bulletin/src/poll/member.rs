//! A member's links to the replicas.

use std::{collections::VecDeque, convert::Infallible, io, sync::Mutex, time::Duration};

use futures::future::{join_all, pending};
use tokio::{
    io::AsyncWriteExt,
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{Claim, LINK_TIMEOUT, MemberState, UNPROMPTED, greeting};
use crate::{
    Cluster, Hash, ReplicaInfo,
    block::Signature,
    lock,
    wire::{self, RECONNECT, Request, Response},
};

/// No replica can make a member sign more often. It is a little faster than an honest one asks, so a backlog drains.
const SIGN_INTERVAL: Duration = Duration::from_millis(20);
/// Of a longer backlog, the oldest questions go unanswered.
const QUEUED_QUESTIONS: usize = 4;

type Sign = dyn Fn(&[u8]) -> Signature + Send + Sync;

/// Tells the replicas how far a member has the log on disk.
pub struct Member {
    key: [u8; 32],
    sign: Box<Sign>,
    /// One signature serves all replicas.
    newest: watch::Sender<Option<(Claim, Signature)>>,
    state: Mutex<MemberState>,
}

impl Member {
    /// One that signs messages in this way, under this key. Until it has [stored](Self::has_stored) a block, it claims position 0.
    pub fn new(key: [u8; 32], sign: impl Fn(&[u8]) -> [u8; 64] + Send + Sync + 'static) -> Self {
        Self { key, sign: Box::new(sign), newest: watch::Sender::new(None), state: Mutex::default() }
    }

    /// Says at once that this block is durable.
    pub fn has_stored(&self, position: u64, hash: Hash) {
        let state = lock(&self.state);
        self.announce(Claim { question: UNPROMPTED, position, hash, state: *state });
    }

    /// What its answers say.
    pub fn state(&self) -> MemberState {
        *lock(&self.state)
    }

    /// Says at once that it is in this state.
    pub fn set_state(&self, state: MemberState) {
        self.change_state(|_| state);
    }

    /// One that is [unsure](MemberState::Unsure) answers as any starting member from now on.
    pub fn end_the_doubt(&self) {
        self.change_state(|state| if state == MemberState::Unsure { MemberState::Starting } else { state });
    }

    fn change_state(&self, change: impl FnOnce(MemberState) -> MemberState) {
        let mut current = lock(&self.state);
        let state = change(*current);
        let newest = *self.newest.borrow();
        *current = state;
        if let Some((claim, _)) = newest.filter(|(claim, _)| claim.state != state) {
            self.announce(Claim { state, ..claim });
        }
    }

    fn announce(&self, claim: Claim) {
        self.newest.send_replace(Some((claim, (self.sign)(&claim.message()))));
    }

    /// Keeps a link to each replica.
    pub async fn attend(&self, cluster: &Cluster) -> Infallible {
        let keep_linked = async |replica: &ReplicaInfo| {
            let mut pause = RECONNECT.first;
            loop {
                let began = Instant::now();
                let Err(error) = self.converse(cluster, replica).await;
                tracing::debug!(replica = replica.name, %error, "no link for polls");
                pause = if began.elapsed() > LINK_TIMEOUT { RECONNECT.first } else { pause };
                sleep(pause).await;
                pause = RECONNECT.longest.min(2 * pause);
            }
        };
        join_all(cluster.replicas.iter().map(keep_linked)).await;
        pending().await
    }

    async fn converse(&self, cluster: &Cluster, replica: &ReplicaInfo) -> io::Result<Infallible> {
        let (mut frames, mut write) = wire::connect(&replica.client_address, cluster.namespace).await?;
        let mut send =
            async |request: Request| timeout(LINK_TIMEOUT, write.write_all(&request.frame())).await?;
        send(Request::Attend).await?;
        let nonce = match timeout(LINK_TIMEOUT, wire::receive(&mut frames)).await?? {
            Response::Greeting { nonce } => nonce,
            other => return Err(other.unexpected()),
        };
        send(Request::Identity { key: self.key, signature: (self.sign)(&greeting(&replica.key, &nonce)) })
            .await?;

        let (mut newest, mut questions) = (self.newest.subscribe(), VecDeque::new());
        newest.mark_changed();
        let (mut heard_at, mut may_sign_at) = (Instant::now(), Instant::now());
        loop {
            let is_due = async {
                if may_sign_at > Instant::now() {
                    sleep_until(may_sign_at).await;
                }
            };
            let answer = tokio::select! {
                biased;
                Ok(()) = newest.changed() => *newest.borrow_and_update(),
                response = wire::receive(&mut frames) => {
                    let question = match response? {
                        Response::Question(question) => question,
                        other => return Err(other.unexpected()),
                    };
                    heard_at = Instant::now();
                    questions.push_back(question);
                    questions.drain(..questions.len().saturating_sub(QUEUED_QUESTIONS));
                    None
                }
                () = is_due, if !questions.is_empty() => {
                    may_sign_at = Instant::now() + SIGN_INTERVAL;
                    questions.pop_front().and_then(|question| self.answer(question))
                }
                () = sleep_until(heard_at + LINK_TIMEOUT) => return Err(io::ErrorKind::TimedOut.into()),
            };
            if let Some((claim, signature)) = answer {
                send(Request::Answer { claim, signature }).await?;
            }
        }
    }

    fn answer(&self, question: Hash) -> Option<(Claim, Signature)> {
        // This is read first, so that the block is no older than the catching up.
        let state = self.state();
        let newest = *self.newest.borrow();
        let claim = Claim { question, state, ..newest.map(|(claim, _)| claim).unwrap_or_default() };
        match question {
            UNPROMPTED => newest,
            _ => Some((claim, (self.sign)(&claim.message()))),
        }
    }
}
