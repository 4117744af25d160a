//! The certified log, for a command that must not wait for ever.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bulletin::Refused;
use federation::{Event, Position, RULES, State};
use follower::{Federation, Follower, Options, Update};
use tokio::time::timeout;

/// The longest silence. Reading a long log may take any time, so long as blocks keep coming.
const PATIENCE: Duration = Duration::from_secs(15);

/// A reader and writer of the log.
pub struct Log {
    federation: Federation,
    follower: Follower,
    state: Arc<State>,
}

impl Log {
    /// Reads all of the log that was final when this was called. That takes `n − f` replicas within reach.
    pub async fn open_at_present(federation: Federation) -> Result<Self> {
        let mut log = Self::open(federation).await?;
        log.read_to_present(&mut Vec::new()).await?;
        Ok(log)
    }

    /// Reads the log as far as `f + 1` replicas have it, which may be a few blocks short of the present.
    pub async fn open(federation: Federation) -> Result<Self> {
        let follower = Follower::start(&federation, Options::default()).await?;
        let mut log = Self { state: follower.state(), federation, follower };
        let advice =
            "after an upgrade, commands need the new release, and need a bookmark from after the change";
        log.state.volume().rules.check().context(advice)?;
        let head = log.head().await?;
        while log.state.position() < head {
            log.read_block().await?;
        }
        Ok(log)
    }

    /// The state after the last block that was read.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The federation that it reads.
    pub(crate) fn federation(&self) -> &Federation {
        &self.federation
    }

    /// The newest position that the replicas have.
    pub(crate) async fn head(&self) -> Result<Position> {
        Ok(self.federation.live_position().await?)
    }

    /// Reads on, and gives the events on the way. It stops where this release can go no further.
    pub(crate) async fn read_to(&mut self, position: Position) -> Result<Vec<Event>> {
        let mut events = Vec::new();
        while self.state.position() < position && self.state.volume().rules == RULES {
            events.extend(self.read_block().await?);
        }
        Ok(events)
    }

    /// Reads on to the present, and adds the events on the way, also if it then fails.
    pub(crate) async fn read_to_present(&mut self, events: &mut Vec<Event>) -> Result<()> {
        let reached = self.follower.reach_present(|update| events.extend(update.events)).await;
        self.state = self.follower.state();
        Ok(reached?)
    }

    async fn read_block(&mut self) -> Result<Vec<Event>> {
        let update = next_update(&mut self.follower).await?;
        self.state = update.state;
        Ok(update.events)
    }

    /// Waits until the entry is final, or refused.
    pub(crate) async fn append(&self, entry: Vec<u8>) -> Result<Result<Position, Refused>> {
        let answer = timeout(PATIENCE, self.federation.writer().append(entry)).await.ok();
        Ok(answer
            .context("the bulletin has not taken the entry yet; sending it again is safe")?
            .map(Position))
    }
}

pub(crate) async fn next_update(follower: &mut Follower) -> Result<Update> {
    Ok(timeout(PATIENCE, follower.next()).await.map_err(|_| follower::Error::Unreachable)??)
}
