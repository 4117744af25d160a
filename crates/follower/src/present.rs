//! How a command reads the log up to the present.
//!
//! Being [caught up](Update::caught_up) is not enough for that. It rests on the heads of `f + 1` replicas, and those can
//! lack a block that another replica has already shown to someone. [`Voter`] says what proves the present.

use std::{sync::Arc, time::Duration};

use bulletin::{Cluster, Voter};
use federation::{Position, State, Volume};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Error, Federation, Follower, Options, Update,
    genesis::{PATIENCE, patiently},
};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// Tells a reader when it has all that was final when this was made.
#[derive(Default)]
pub struct Present(Option<Poll>);

/// One question to each replica of one volume.
struct Poll {
    volume: u64,
    began: Instant,
    needed: usize,
    questions: JoinSet<u64>,
    votes: Vec<u64>,
}

impl Present {
    /// To be asked after each block, with the volume that the next one belongs to. It asks the replicas only once the
    /// reader has caught up, and fails if too few of them have answered some time after that.
    pub fn is_reached(
        &mut self,
        federation: &Federation,
        (volume, position): (&Volume, Position),
        caught_up: bool,
    ) -> Result<bool, Error> {
        self.0.take_if(|poll| poll.volume != volume.number);
        if self.0.is_none() && caught_up {
            self.0 = Some(Poll::start(volume.number, &federation.cluster_of(volume)));
        }
        let Some(poll) = &mut self.0 else { return Ok(false) };
        poll.votes.extend(std::iter::from_fn(|| poll.questions.try_join_next()).flatten());
        let reached = poll.votes.iter().filter(|&&vote| vote <= position.since(volume.base)).count();
        if reached < poll.needed && poll.began.elapsed() > PATIENCE {
            return Err(Error::Unproven { reached, needed: poll.needed });
        }
        Ok(reached >= poll.needed)
    }
}

impl Poll {
    fn start(volume: u64, cluster: &Cluster) -> Self {
        let count = cluster.replicas.len();
        let questions = (0..count).map(|replica| highest_vote(cluster.clone(), replica)).collect();
        Self {
            volume,
            began: Instant::now(),
            needed: count - cluster.max_faulty(),
            questions,
            votes: Vec::new(),
        }
    }
}

/// Asks until the replica names one.
async fn highest_vote(cluster: Cluster, replica: usize) -> u64 {
    let mut voter = Voter::new(&cluster, &cluster.replicas[replica]);
    loop {
        if let Ok(Ok(Some(height))) = timeout(ANSWER_TIMEOUT, voter.highest_vote()).await {
            return height.get();
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

impl Follower {
    /// Reads on until its state has all that was final when this was called. `see` gets each update on the way.
    pub async fn reach_present(&mut self, mut see: impl FnMut(Update)) -> Result<(), Error> {
        let mut present = Present::default();
        loop {
            let update = patiently(self.next()).await??;
            let (state, caught_up) = (Arc::clone(&update.state), update.caught_up);
            see(update);
            if present.is_reached(self.federation(), (state.volume(), state.position()), caught_up)? {
                return Ok(());
            }
        }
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
