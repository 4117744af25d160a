//! Whether a view is the present: whether it has all that was final, and so all that any gateway had confirmed, when a
//! call came. [`Voter`] says what proves that.
//!
//! While calls wait, each replica is asked one question at a time. An answer serves every call that came before its
//! question, so no number of calls costs a replica more than a hundred signatures a second.

use std::{convert::Infallible, sync::Arc, time::Duration};

use federation::Volume;
use follower::{Federation, Voter};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};

use crate::view::View;

/// How long a call waits. It outlasts a change of leader, and is less than a client waits for an answer.
const PATIENCE: Duration = Duration::from_secs(3);
const ASK_AT_MOST_EVERY: Duration = Duration::from_millis(10);
const ASK_AGAIN_AFTER_FAILURE: Duration = Duration::from_millis(50);

type Views = watch::Sender<Arc<View>>;

/// The calls that wait for the present, and how much of it is proven.
#[derive(Default)]
pub(crate) struct Present {
    /// When the newest call came.
    wanted: watch::Sender<Option<Instant>>,
    /// The newest view has all that was final at this moment.
    proven: watch::Sender<Option<Instant>>,
}

impl Present {
    /// Waits until the newest view has all that is final now, and says whether that came about in time.
    pub async fn is_reached(&self) -> bool {
        let now = Some(Instant::now());
        self.wanted.send_modify(|wanted| *wanted = now.max(*wanted));
        timeout(PATIENCE, self.proven.subscribe().wait_for(|proven| *proven >= now)).await.is_ok()
    }

    /// Asks the replicas of whichever volume the newest view is in.
    pub async fn run(&self, federation: &Federation, views: &Views) -> Infallible {
        loop {
            let volume = Arc::clone(views.borrow().state.volume());
            let cluster = federation.cluster_of(&volume);
            let quorum = cluster.replicas.len() - cluster.max_faulty();
            let vouched = Mutex::new(vec![None; cluster.replicas.len()]);
            let ask = async |(index, replica)| {
                let (mut voter, mut last) = (Voter::new(&cluster, replica), None);
                loop {
                    last = Some(self.next_word(&mut voter, last, &volume, views).await);
                    let mut vouched = vouched.lock();
                    vouched[index] = last;
                    let proven = reached_by(quorum, vouched.clone());
                    self.proven.send_modify(|known| *known = proven.max(*known));
                }
            };
            let mut turns = views.subscribe();
            tokio::select! {
                _ = join_all(cluster.replicas.iter().enumerate().map(ask)) => {}
                _ = turns.wait_for(|view| view.state.volume().number != volume.number) => {}
            }
        }
    }

    /// Waits for a call that came after `last`, and gives a later moment at which this replica had voted for no block that
    /// the newest view lacks. A vote for the volume's last block never counts, since the log has gone on elsewhere.
    async fn next_word(
        &self,
        voter: &mut Voter<'_>,
        last: Option<Instant>,
        volume: &Volume,
        views: &Views,
    ) -> Instant {
        let mut not_before = last.map_or_else(Instant::now, |last| last + ASK_AT_MOST_EVERY);
        loop {
            let is_waiting =
                |came: &Option<Instant>| *came > last && came.is_some_and(|at| at.elapsed() < PATIENCE);
            drop(self.wanted.subscribe().wait_for(is_waiting).await);
            if Instant::now() < not_before {
                sleep_until(not_before).await;
            }
            let asked = Instant::now();
            let reach_its_vote = async {
                let height = voter.highest_vote().await.ok()??.get();
                let has_it = |view: &Arc<View>| {
                    view.state.volume().number == volume.number
                        && view.state.position().since(volume.base) >= height
                };
                views.subscribe().wait_for(has_it).await.ok().map(drop)
            };
            if let Ok(Some(())) = timeout(PATIENCE, reach_its_vote).await {
                return asked;
            }
            not_before = asked + ASK_AGAIN_AFTER_FAILURE;
        }
    }
}

/// The latest moment that `count` of these have reached.
fn reached_by(count: usize, mut moments: Vec<Option<Instant>>) -> Option<Instant> {
    moments.sort_unstable();
    moments[moments.len() - count]
}
