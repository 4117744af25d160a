//! What a follower knows of its own log: how much of it is confirmed, and whether it is the present.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bulletin::{Fork, Hash};
use federation::{Position, State, Term};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::{
    Error,
    sight::Sight,
    tally::Tally,
    votes::{Moment, age, now},
};

/// A starting signer counts the answers of starting members as ones to this poll, which is older than any real one. A quorum that
/// rests on them thus proves nothing without the replicas' votes. No other follower counts them for any poll.
pub(crate) const STARTING_POLL: Moment = 1;
/// A follower that shows only confirmed blocks has lost the members once its newest fresh poll is this old.
const POLL_LIFETIME: Duration = Duration::from_secs(3);

/// Why a follower's blocks may not be getting confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Doubt {
    #[error("{0}. More than f replicas are faulty, and only a branch that t members are on can go on")]
    Forked(Fork),
    #[error(
        "block {position} is stamped over an hour ahead of this node's clock, and waits; check both clocks"
    )]
    FromTheFuture { position: Position },
    #[error("a block counts once {needed} members have it on disk, and only {answered} answer")]
    TooFew { answered: usize, needed: usize },
    #[error("its operator has stopped this signer for a cut, and it waits for the file cut-{0}")]
    Stopped(Term),
    #[error(
        "a replica says that the log has been cut; get the file cut-{0} from the custodians, and install it"
    )]
    NoCutFile(Term),
    #[error("this node refuses the file cut-{0}, and its own log messages say why")]
    RefusedCut(Term),
    #[error(
        "the end of this signer's records has rotted, so it confirms nothing until it sees the log grow; see \"Damaged records\" in the runbook"
    )]
    Rotted,
}

/// How far a [`Follower`](crate::Follower) is, for other tasks to ask.
#[derive(Clone)]
pub struct Progress(pub(crate) Arc<Shared>);

/// The follower's thread adds blocks, and its [poller](crate::poller) adds answers.
pub(crate) struct Shared {
    /// Whether the follower shows only confirmed blocks.
    pub is_confirming: bool,
    sight: watch::Receiver<Sight>,
    pub known: Mutex<Known>,
    pub confirmed: watch::Sender<Position>,
    /// A log that reaches this position has all that counted at this moment.
    pub proven: watch::Sender<(Moment, Position)>,
    /// Set to a replica of the members' branch, when this log is on another.
    pub leave_for: watch::Sender<Option<usize>>,
    /// The position of the last update that the node has taken.
    pub delivered: AtomicU64,
    /// Wakes the poller.
    pub news: Arc<Notify>,
}

pub(crate) struct Known {
    pub tally: Tally,
    /// When the log last grew.
    pub grew: Moment,
    /// The position of the first proof of the present since the start. The disk may have been old.
    pub floor: Option<Position>,
    /// The newest fresh poll.
    pub fresh: Moment,
    /// Since when polls have been asked for without a pause, if they are now.
    pub polling_since: Option<Moment>,
    pub wanted_position: Position,
    /// When the newest call of [`Progress::present`] came, and how many such calls wait.
    pub wanted_moment: Moment,
    pub calls: usize,
    /// Why the replicas' votes do not prove that moment.
    pub unproven: Option<(usize, usize)>,
    /// Why the follower's thread applies nothing.
    pub stuck: Option<Doubt>,
    pub refused_cut: Option<Doubt>,
    pub missed_cut: Option<Doubt>,
    /// Whether the signer may have vouched for blocks that it can no longer read.
    pub has_rotted: bool,
    pub has_stopped: bool,
}

impl Shared {
    pub fn new(state: Arc<State>, hash: Hash, sight: watch::Receiver<Sight>, is_confirming: bool) -> Self {
        let (delivered, tally) = (state.position().0.into(), Tally::new(state, hash));
        let confirmed = watch::Sender::new(tally.confirmed());
        let known = Known {
            tally,
            grew: now(),
            floor: None,
            fresh: 0,
            polling_since: None,
            wanted_position: Position(0),
            wanted_moment: 0,
            calls: 0,
            unproven: None,
            stuck: None,
            refused_cut: None,
            missed_cut: None,
            has_rotted: false,
            has_stopped: false,
        };
        let (proven, leave_for, news) = Default::default();
        Self { is_confirming, sight, known: Mutex::new(known), confirmed, proven, leave_for, delivered, news }
    }

    /// A copy, since whoever held the channel's lock while it waited for `known` would deadlock with the poller and the reader.
    pub fn sight(&self) -> Sight {
        self.sight.borrow().clone()
    }

    /// Adds blocks that have been applied, and by a signer synced.
    pub fn extend(&self, blocks: impl IntoIterator<Item = (Arc<State>, Hash)>) {
        let mut known = self.known.lock();
        blocks.into_iter().for_each(|(state, hash)| known.tally.extend(state, hash));
        known.grew = now();
        self.announce(&known.tally);
        // A signer's poller has nothing to do on the ordinary path.
        if self.is_confirming
            || known.floor.is_none()
            || known.calls > 0
            || known.wanted_position > known.tally.confirmed()
        {
            self.news.notify_one();
        }
    }

    /// Forgets the blocks after this one.
    pub fn rewind(&self, state: Arc<State>, hash: Hash) {
        let mut known = self.known.lock();
        (known.tally, known.grew, known.floor, known.fresh) = (Tally::new(state, hash), now(), None, 0);
        self.proven.send_replace(Default::default());
        self.leave_for.send_replace(None);
    }

    pub fn announce(&self, tally: &Tally) {
        self.confirmed.send_if_modified(|confirmed| {
            let is_higher = tally.confirmed() > *confirmed;
            *confirmed = tally.confirmed().max(*confirmed);
            is_higher
        });
    }
}

/// Keeps the poller at work for as long as a call waits.
struct Call<'a>(&'a Shared);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.known.lock().calls -= 1;
    }
}

impl Progress {
    /// Whether the last update had all that there was when the node started, and is still no more than about two seconds behind.
    /// It becomes false by itself when the node is cut off. If only confirmed blocks are shown, a quorum must answer polls too.
    pub fn is_caught_up(&self) -> bool {
        let (shared, delivered) = (&*self.0, Position(self.0.delivered.load(Ordering::Relaxed)));
        let Known { floor, fresh, has_stopped, .. } = *shared.known.lock();
        !has_stopped
            && floor.is_some_and(|floor| floor <= delivered)
            && (!shared.is_confirming || age(fresh) < POLL_LIFETIME)
            && shared.sight().has_the_heads(delivered)
    }

    /// Whether the replicas say that the log grows, and this follower has read what they had a moment ago.
    pub fn is_live(&self) -> bool {
        self.0.sight().is_live()
    }

    /// For how long no replica has shown a new block, if the log stands still or this node is cut off from it.
    pub fn stalled_for(&self) -> Option<Duration> {
        self.0.sight().stalled_for()
    }

    /// The state after the last block that has been applied. It may not be confirmed, so it is only for an operator's eyes.
    pub fn newest(&self) -> Arc<State> {
        Arc::clone(self.0.known.lock().tally.state())
    }

    /// The last block of this follower's log that is known to be confirmed.
    pub fn confirmed(&self) -> Position {
        *self.0.confirmed.borrow()
    }

    /// The same, as it rises.
    pub fn confirmations(&self) -> watch::Receiver<Position> {
        self.0.confirmed.subscribe()
    }

    /// Has the members asked until this block is confirmed. A follower of unconfirmed blocks does not ask otherwise.
    pub fn want_confirmed(&self, position: Position) {
        let mut known = self.0.known.lock();
        if position > known.wanted_position {
            known.wanted_position = position;
            self.0.news.notify_one();
        }
    }

    /// The same, and it waits a moment for that. It gives the last block that is then known to be confirmed.
    pub async fn confirmed_soon(&self, position: Position) -> Position {
        const WAIT: Duration = Duration::from_secs(3);
        self.want_confirmed(position);
        let _ = tokio::time::timeout(WAIT, self.confirmations().wait_for(|it| *it >= position)).await;
        self.confirmed()
    }

    /// Waits for a confirmed position that covers all that was confirmed when this was called. A follower of unconfirmed blocks
    /// asks only the replicas, and gives one that covers all that was final. Cancel-safe.
    pub async fn present(&self) -> Position {
        let (shared, since) = (&*self.0, now());
        let call = {
            let mut known = shared.known.lock();
            (known.wanted_moment, known.calls) = (known.wanted_moment.max(since), known.calls + 1);
            Call(shared)
        };
        shared.news.notify_one();
        let proven = shared.proven.subscribe().wait_for(|(at, _)| *at >= since).await.map(|it| it.1);
        let position = proven.expect("the sender is borrowed");
        drop(call);
        if shared.is_confirming {
            let _ = self.confirmations().wait_for(|confirmed| *confirmed >= position).await;
        }
        position
    }

    /// What an operator should be told.
    pub fn doubt(&self) -> Option<Doubt> {
        let (fork, known) = (self.0.sight().fork(), self.0.known.lock());
        let too_few = || {
            // Members' answers say nothing to a log that is far behind theirs.
            let is_near = self.0.sight().has_the_heads(known.tally.state().position());
            known.polling_since.filter(|since| is_near && age(*since) > POLL_LIFETIME)?;
            let is_starting = !self.0.is_confirming && known.floor.is_none();
            let poll = if is_starting { STARTING_POLL } else { now() - POLL_LIFETIME.as_nanos() as u64 };
            let (answered, needed) = known.tally.shortfall(poll)?;
            Some(Doubt::TooFew { answered, needed })
        };
        known
            .refused_cut
            .or(known.stuck)
            .or(fork.map(|(fork, _)| Doubt::Forked(fork)))
            .or(known.missed_cut)
            .or(known.has_rotted.then_some(Doubt::Rotted))
            .or_else(too_few)
    }

    /// Why [`Self::present`] has not returned.
    pub(crate) fn explain(&self) -> Error {
        let (doubt, unproven) = (self.doubt(), self.0.known.lock().unproven);
        match (doubt, unproven) {
            (Some(Doubt::Forked(fork)), _) => fork.into(),
            (Some(doubt), _) => Error::Unconfirmed(doubt),
            (None, Some((reached, needed))) => Error::Unproven { reached, needed },
            (None, None) => Error::Unreachable,
        }
    }
}
