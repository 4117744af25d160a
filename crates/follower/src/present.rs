//! How a command reads the log up to the present.
//!
//! Being [caught up](Update::caught_up) is not enough for that. It rests on the heads of `f + 1` replicas, and those can
//! lack a block that another replica has already shown to someone. [`Voter`] says what proves the present.

use std::{sync::Arc, time::Duration};

use bulletin::{Cluster, ReplicaInfo, Voter};
use federation::State;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use crate::{
    Error, Federation, Follower, Options, Update,
    genesis::{PATIENCE, patiently},
};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

impl Follower {
    /// Reads on until its state has all that was final when this was called. `see` gets each update on the way.
    pub async fn reach_present(&mut self, mut see: impl FnMut(Update)) -> Result<(), Error> {
        loop {
            let update = patiently(self.next()).await??;
            let caught_up = update.caught_up;
            see(update);
            if caught_up && self.reach_votes(&mut see).await? {
                return Ok(());
            }
        }
    }

    /// Reads on to the highest votes of `n − f` replicas. It gives false if the volume ends before that.
    async fn reach_votes(&mut self, see: &mut impl FnMut(Update)) -> Result<bool, Error> {
        let volume = Arc::clone(self.state().volume());
        let cluster = self.federation().cluster_of(&volume);
        let needed = cluster.replicas.len() - cluster.max_faulty();
        let mut questions: FuturesUnordered<_> =
            cluster.replicas.iter().map(|replica| highest_vote(&cluster, replica)).collect();
        let (mut votes, mut heard_enough_by) = (Vec::new(), std::pin::pin!(sleep(PATIENCE)));
        while self.state().volume().number == volume.number {
            let height = self.state().position().since(volume.base);
            let reached = votes.iter().filter(|&&vote| vote <= height).count();
            if reached >= needed {
                return Ok(true);
            }
            tokio::select! {
                Some(vote) = questions.next() => votes.push(vote),
                update = self.next() => see(update?),
                () = &mut heard_enough_by => return Err(Error::Unproven { reached, needed }),
            }
        }
        Ok(false)
    }
}

/// Asks until the replica names one.
async fn highest_vote(cluster: &Cluster, replica: &ReplicaInfo) -> u64 {
    let mut voter = Voter::new(cluster, replica);
    loop {
        if let Ok(Ok(Some(height))) = timeout(ANSWER_TIMEOUT, voter.highest_vote()).await {
            return height.get();
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

impl Federation {
    /// A state that reflects all that was final when this was called.
    pub async fn current_state(&self) -> Result<Arc<State>, Error> {
        let mut follower = Follower::start(self, Options::default()).await?;
        follower.reach_present(drop).await?;
        Ok(follower.state())
    }
}
