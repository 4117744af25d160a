//! What the replicas' highest votes prove: that a log has all that was *final* at some moment. [`Voter`] says why.
//!
//! This needs no member, so it serves those who must go on without a quorum. And it rests on other machines than a
//! [poll](crate::tally) does, so it catches what lying members beside a restored or cloned signer could hide from one.

use std::{
    collections::VecDeque,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use bulletin::{Cluster, Voter};
use federation::{Position, Volume};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{Error, Federation, genesis::PATIENCE};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// So no number of calls costs a replica more than a hundred signatures a second.
const ASK_AT_MOST_EVERY: Duration = Duration::from_millis(10);
const ASK_AGAIN_AFTER_FAILURE: Duration = Duration::from_millis(50);
/// A log that lags by more blocks than this may prove nothing until it has caught up.
const REMEMBERED_VOTES: usize = 256;

/// A time in this process, which also numbers its polls. 0 is never, and no two are equal.
pub(crate) type Moment = u64;

pub(crate) fn now() -> Moment {
    static LAST: LazyLock<(Instant, Mutex<Moment>)> = LazyLock::new(|| (Instant::now(), Mutex::new(0)));
    let mut last = LAST.1.lock();
    *last = (LAST.0.elapsed().as_nanos() as u64).max(*last + 1);
    *last
}

pub(crate) fn age(moment: Moment) -> Duration {
    if moment == 0 { Duration::MAX } else { Duration::from_nanos(now().saturating_sub(moment)) }
}

/// For one replica: "after this moment it had voted for nothing above this height", newest first.
type Said = Mutex<VecDeque<(Moment, u64)>>;

/// Questions to the replicas of one volume. An answer serves all who wanted one before its question.
pub(crate) struct Votes {
    pub volume: u64,
    base: Position,
    needed: usize,
    said: Vec<Arc<Said>>,
    wanted: watch::Sender<Moment>,
    _askers: JoinSet<()>,
}

impl Votes {
    /// `news` rings at each answer.
    pub fn new(federation: &Federation, volume: &Volume, news: &Arc<Notify>) -> Self {
        let (cluster, wanted) = (federation.cluster_of(volume), watch::Sender::new(0));
        let said: Vec<Arc<Said>> = cluster.replicas.iter().map(|_| Arc::default()).collect();
        let ask = |(replica, said)| ask(cluster.clone(), replica, wanted.subscribe(), said, Arc::clone(news));
        let _askers = said.iter().cloned().enumerate().map(ask).collect();
        let needed = said.len() - cluster.max_faulty();
        Self { volume: volume.number, base: volume.base, needed, said, wanted, _askers }
    }

    /// Asks each replica until it has answered a question put after this moment. 0 stops that.
    pub fn want(&self, since: Moment) {
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, since) != since);
    }

    /// The latest moment for which a log that has come this far in the volume is proven to lack nothing.
    pub fn proven(&self, position: Position) -> Moment {
        let mut moments: Vec<_> = self.vouched(position).collect();
        moments.sort_unstable();
        moments[moments.len() - self.needed]
    }

    /// If too few replicas vouch for this moment: how many do, and how many must.
    pub fn shortfall(&self, position: Position, since: Moment) -> Option<(usize, usize)> {
        let reached = self.vouched(position).filter(|at| *at >= since).count();
        (reached < self.needed).then_some((reached, self.needed))
    }

    fn vouched(&self, position: Position) -> impl Iterator<Item = Moment> {
        let height = position.since(self.base);
        self.said.iter().map(move |said| said.lock().iter().find(|it| it.1 <= height).map_or(0, |it| it.0))
    }
}

async fn ask(
    cluster: Cluster,
    replica: usize,
    mut wanted: watch::Receiver<Moment>,
    said: Arc<Said>,
    news: Arc<Notify>,
) {
    let (mut voter, mut answered) = (Voter::new(&cluster, &cluster.replicas[replica]), 0);
    while wanted.wait_for(|since| *since > answered).await.is_ok() {
        let asked = now();
        let Ok(Ok(Some(height))) = timeout(ANSWER_TIMEOUT, voter.highest_vote()).await else {
            sleep(ASK_AGAIN_AFTER_FAILURE).await;
            continue;
        };
        answered = asked;
        {
            let mut said = said.lock();
            said.pop_front_if(|(_, earlier)| *earlier == height.get());
            said.push_front((asked, height.get()));
            said.truncate(REMEMBERED_VOTES);
        }
        news.notify_one();
        sleep(ASK_AT_MOST_EVERY.saturating_sub(age(asked))).await;
    }
}

/// Tells the user of a bare [`Reader`](crate::Reader) when it has all that was final when this was made.
#[derive(Default)]
pub struct Present(Option<(Votes, Moment)>);

impl Present {
    /// To be asked after each block, with the volume that the next one belongs to. It asks the replicas only once the
    /// reader has caught up, and fails if too few of them have answered some time after that.
    pub fn is_reached(
        &mut self,
        federation: &Federation,
        (volume, position): (&Volume, Position),
        caught_up: bool,
    ) -> Result<bool, Error> {
        self.0.take_if(|(votes, ..)| votes.volume != volume.number);
        if self.0.is_none() && caught_up {
            self.0 = Some((Votes::new(federation, volume, &Arc::default()), now()));
        }
        let Some((votes, since)) = &self.0 else { return Ok(false) };
        votes.want(*since);
        match votes.shortfall(position, *since) {
            Some((reached, needed)) if age(*since) > PATIENCE => Err(Error::Unproven { reached, needed }),
            shortfall => Ok(shortfall.is_none()),
        }
    }
}
