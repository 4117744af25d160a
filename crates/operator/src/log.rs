//! The certified log, for a command that must not wait for ever.
//!
//! Votes are most needed while signers are down, so this reads blocks that the members have not confirmed. What a command
//! shows of them is [`Marked`].

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bulletin::Refused;
use federation::{Event, Position, RULES, State};
use follower::{Federation, Follower, Hash, Options, Update, snapshots::Snapshot};
use serde::Serialize;
use tokio::time::timeout;

use crate::scratch::{Scratch, needs_another_release};

/// The longest silence. Reading a long log may take any time, so long as blocks keep coming.
pub(crate) const PATIENCE: Duration = Duration::from_secs(15);

/// What a command has read from the log, and whether that is confirmed.
#[derive(Serialize)]
pub struct Marked<T> {
    #[serde(flatten)]
    shown: T,
    confirmed: bool,
}

impl<T: fmt::Display> fmt::Display for Marked<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = self.shown.to_string();
        match self.confirmed {
            true => f.write_str(&shown),
            false => writeln!(f, "{}\n{UNCONFIRMED}", shown.trim_end()),
        }
    }
}

/// What is said of anything that was read from an unconfirmed block.
pub const UNCONFIRMED: &str = "UNCONFIRMED: the log has this, but the members are not seen to have it yet. \
     It counts once they do, which `custody status` shows.";

/// A reader and writer of the log.
pub struct Log {
    federation: Federation,
    follower: Follower,
    state: Arc<State>,
    /// The hash of the last block that was read.
    hash: Option<Hash>,
}

impl Log {
    /// Reads all of the log that was final when this was called. That takes `n − f` replicas within reach.
    pub async fn open_at_present(federation: Federation) -> Result<Self> {
        let mut log = Self::start(federation).await?;
        log.catch_up().await?;
        log.read_to_present(&mut Vec::new()).await?;
        Ok(log)
    }

    /// Reads the log as far as `f + 1` replicas have it, for a command that hands over. If it meets the next rules, it leaves their release a state to start from.
    pub(crate) async fn open_or_hand_on(federation: Federation, scratch: &mut Scratch) -> Result<Self> {
        let mut log = Self::start(federation).await?;
        let outcome = log.catch_up().await;
        if needs_another_release(&outcome) {
            log.into_last_snapshot().await?.save(scratch.create()?)?;
            return Err(outcome.expect_err("it has failed"));
        }
        outcome.map(|()| log)
    }

    /// Finds a state to start from, and reads nothing yet.
    pub async fn start(federation: Federation) -> Result<Self> {
        let follower =
            Follower::start(&federation, Options { unconfirmed: true, ..Options::default() }).await?;
        let log = Self { state: follower.state(), federation, follower, hash: None };
        let advice = "use the release of the rules that `custody status` shows. After an upgrade, commands also \
                      need a bookmark from after the change, which `custody log bookmark` fetches";
        log.state.volume().rules.check().context(advice)?;
        Ok(log)
    }

    /// Reads on as far as `f + 1` replicas have the log. It fails where the rules change.
    pub(crate) async fn catch_up(&mut self) -> Result<()> {
        let head = self.federation.live_position().await?;
        while self.state.position() < head {
            self.read_block().await?;
        }
        Ok(())
    }

    /// For a caller that has met the next rules: reads on to where they begin, and gives what their release starts from.
    pub async fn into_last_snapshot(mut self) -> Result<Snapshot> {
        self.read_to(Position(u64::MAX)).await?;
        Ok(Snapshot { state: self.state, hash: self.hash.expect("it started under this build's rules") })
    }

    /// The state after the last block that was read.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Whether the members confirm the last block that was read. It waits a moment for that.
    pub async fn is_confirmed(&self) -> bool {
        self.follower.progress().confirmed_soon(self.state.position()).await >= self.state.position()
    }

    /// Adds to something that was read from this log whether it is confirmed.
    pub async fn mark<T>(&self, shown: T) -> Marked<T> {
        Marked { shown, confirmed: self.is_confirmed().await }
    }

    /// The same for a motion's failure. Unconfirmed blocks can be lost, and what they made void can then be carried.
    pub async fn mark_failure<T>(&self, outcome: Result<T>) -> Result<T> {
        match outcome {
            Err(failure) if !self.is_confirmed().await => anyhow::bail!(
                "{}. That is UNCONFIRMED: the members are not seen to have this log's last blocks. Make no second motion \
                 for the same purpose until they do",
                format!("{failure:#}").trim_end_matches(". Make a new one")
            ),
            outcome => outcome,
        }
    }

    /// The federation that it reads.
    pub(crate) fn federation(&self) -> &Federation {
        &self.federation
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
    pub async fn read_to_present(&mut self, events: &mut Vec<Event>) -> Result<()> {
        let see = |update: Update| {
            self.hash = Some(update.hash);
            events.extend(update.events);
        };
        let reached = self.follower.reach_present(see).await;
        self.state = self.follower.state();
        Ok(reached?)
    }

    async fn read_block(&mut self) -> Result<Vec<Event>> {
        let update = next_update(&mut self.follower).await?;
        (self.state, self.hash) = (update.state, Some(update.hash));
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
