//! Keeps the engine from waiting on lost peers for a certificate that it lacks.
//!
//! The library asks one peer at a time, waits long enough for the slowest link, and then most likely
//! asks the same peer again, linked or not. Meanwhile this replica cannot vote, and the log may need it. So a peer whose answer
//! is overdue counts as having said "I don't have it", and is not asked again until it has been heard from.

use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use tokio::time::Instant;

use super::peers::Peers;
use crate::lock;

/// A request is forgotten after this long, and its peer is tried again: one that does not vote yet speaks only when asked.
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// The library's messages start with the request's number and one of these tags.
type RequestId = [u8; 8];
const REQUEST: u8 = 0;
const FOUND: u8 = 1;
const NOT_FOUND: u8 = 2;

fn header(message: &[u8]) -> Option<(RequestId, u8)> {
    let (id, rest) = message.split_first_chunk()?;
    Some((*id, *rest.first()?))
}

#[derive(Debug)]
struct Request {
    id: RequestId,
    peer: PublicKey,
    sent_at: Instant,
    due: Instant,
    is_given_up: bool,
}

/// One channel's unanswered requests. No I/O, and no clock.
#[derive(Debug)]
struct Requests {
    open: Vec<Request>,
    least_wait: Duration,
    /// About twice what each peer's slowest recent answer took, so that a slow link is not asked for the same thing for ever.
    waits: BTreeMap<PublicKey, Duration>,
    peers: Peers,
}

impl Requests {
    fn new(peers: Peers, least_wait: Duration) -> Self {
        Self { open: Vec::new(), least_wait, waits: BTreeMap::new(), peers }
    }

    /// Notes a request, unless another peer should get it.
    fn ask(&mut self, peer: PublicKey, id: RequestId, now: Instant) -> bool {
        self.open.retain(|it| now < it.sent_at + FORGET_AFTER);
        let heard_at = lock(&self.peers.heard_at).get(&peer).copied();
        if self.open.iter().any(|it| it.is_given_up && it.peer == peer && heard_at < Some(it.due)) {
            return false;
        }
        let wait = self.waits.get(&peer).copied().unwrap_or_default().max(self.least_wait);
        self.open.push(Request { id, peer, sent_at: now, due: now + wait, is_given_up: false });
        true
    }

    fn answered(&mut self, peer: &PublicKey, id: RequestId, is_found: bool, now: Instant) {
        for request in self.open.extract_if(.., |it| it.id == id && it.peer == *peer).filter(|_| is_found) {
            let wait = self.waits.entry(request.peer).or_default();
            *wait = (*wait * 7 / 8).max(2 * (now - request.sent_at));
        }
    }

    /// Gives up one overdue request, or else says when to look again.
    fn give_up(&mut self, now: Instant) -> Result<(PublicKey, RequestId), Instant> {
        let latest = now + self.least_wait;
        let next = self.open.iter_mut().filter(|it| !it.is_given_up).min_by_key(|it| it.due).ok_or(latest)?;
        next.is_given_up = next.due <= now;
        if next.is_given_up { Ok((next.peer.clone(), next.id)) } else { Err(next.due.min(latest)) }
    }
}

/// Either end of a channel on which the engine fetches.
#[derive(Clone, Debug)]
pub(super) struct Fetching<T>(T, Arc<Mutex<Requests>>);

/// Every peer has at least `least_wait` for an answer.
pub(super) fn channel<S, R>(
    (sender, receiver): (S, R),
    peers: &Peers,
    least_wait: Duration,
) -> (Fetching<S>, Fetching<R>) {
    let requests = Arc::new(Mutex::new(Requests::new(peers.clone(), least_wait)));
    (Fetching(sender, requests.clone()), Fetching(receiver, requests))
}

impl<S: LimitedSender<PublicKey = PublicKey>> LimitedSender for Fetching<S> {
    type PublicKey = PublicKey;
    type Checked<'a> = Fetching<S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Fetching(self.0.check(recipients)?, self.1.clone()))
    }
}

impl<S: CheckedSender<PublicKey = PublicKey>> CheckedSender for Fetching<S> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.0.recipients()
    }

    /// When a request is rejected, the library tries another peer at once.
    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into().coalesce();
        let now = lock(&self.1).peers.timer.now();
        if let Some((id, REQUEST)) = header(message.as_ref())
            && !self.recipients().pop().is_some_and(|peer| lock(&self.1).ask(peer, id, now))
        {
            return Unreliable::Rejected;
        }
        self.0.send(message, priority)
    }
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Fetching<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let timer = lock(&self.1).peers.timer.clone();
        loop {
            let look_again = match lock(&self.1).give_up(timer.now()) {
                Ok((peer, id)) => return Ok((peer, [&id[..], &[NOT_FOUND]].concat().into())),
                Err(at) => at,
            };
            let (peer, bytes) = tokio::select! {
                biased;
                message = self.0.recv() => message?,
                () = timer.sleep_until(look_again) => continue,
            };
            if let Some((id, tag @ (FOUND | NOT_FOUND))) = header(bytes.as_ref()) {
                lock(&self.1).answered(&peer, id, tag == FOUND, timer.now());
            }
            return Ok((peer, bytes));
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.0.capacity()
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519::PrivateKey};

    use super::*;

    const WAIT: Duration = Duration::from_millis(300);

    fn start() -> (Requests, [PublicKey; 2], Instant) {
        let keys = [0, 1].map(|seed| PrivateKey::from_seed(seed).public_key());
        (Requests::new(Peers::new(Arc::new(crate::replica::timer::RealTime)), WAIT), keys, Instant::now())
    }

    #[test]
    fn a_peer_whose_answer_is_overdue_is_not_asked_until_it_is_heard_or_the_request_is_forgotten() {
        for is_heard in [false, true] {
            let (mut requests, [lost, other], start) = start();
            assert!(requests.ask(lost.clone(), [1; 8], start));
            assert_eq!(requests.give_up(start + WAIT / 2), Err(start + WAIT));
            assert_eq!(requests.give_up(start + WAIT), Ok((lost.clone(), [1; 8])));
            assert!(requests.give_up(start + WAIT).is_err());
            lock(&requests.peers.heard_at).insert(lost.clone(), if is_heard { start + WAIT } else { start });
            assert_eq!(requests.ask(lost.clone(), [2; 8], start + WAIT), is_heard);
            assert!(requests.ask(other, [3; 8], start + WAIT));
            assert!(requests.ask(lost, [4; 8], start + FORGET_AFTER));
        }
    }

    #[test]
    fn a_late_answer_earns_more_time_for_its_sender_alone() {
        let (mut requests, [slow, other], start) = start();
        assert!(requests.ask(slow.clone(), [1; 8], start));
        assert!(requests.give_up(start + WAIT).is_ok());
        let now = start + 3 * WAIT;
        requests.answered(&slow, [1; 8], true, now);
        assert!(requests.ask(slow.clone(), [2; 8], now) && requests.ask(other.clone(), [3; 8], now));
        requests.answered(&slow, [3; 8], true, now);
        assert_eq!(requests.give_up(now + WAIT), Ok((other, [3; 8])));
        assert_eq!(requests.give_up(now + 5 * WAIT), Err(now + 6 * WAIT));
    }
}
