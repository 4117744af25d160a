//! How long withdrawals wait, and where.

use std::{collections::BTreeMap, fmt};

use federation::{Position, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::words::delay;

/// How long recent withdrawals waited: from a valid request's first arrival at this gateway, until a member's Bitcoin node took
/// its payout. One that is a second overdue counts as it has waited so far. If under a tenth came here, the others count too,
/// from the block that accepted them. Accounts that flood this gateway are left out, or if no other asks, count from that block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waits {
    /// The log position that this answer reflects.
    pub position: Position,
    /// False if this gateway could not show that the answer is the present.
    pub caught_up: bool,
    /// Accepted withdrawals that are still waiting.
    pub waiting: u64,
    /// How long ago the oldest of them was accepted.
    pub oldest_waiting_ms: u64,
    /// Over the last ten seconds, and the time for which a batch gathers. Null if no wait has ended or been overdue in those.
    pub now: Option<Wait>,
    /// The same for the accounts that flood: in a crowd, they keep asking while their last requests wait.
    #[serde(default)]
    pub flooding: Option<Wait>,
    /// The seconds of the last ten minutes in which waits ended or were overdue, oldest first.
    pub items: Vec<Wait>,
}

/// The waits of one span of time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    /// When its last second began, by the log's clock.
    pub time: Timestamp,
    /// How many ended in it.
    pub count: u64,
    /// How many more were overdue at its end.
    pub overdue: u64,
    /// The median of both kinds.
    pub p50_ms: u64,
    /// Their 99th percentile.
    pub p99_ms: u64,
    /// The longest.
    pub max_ms: u64,
    /// The mean time in each stage.
    pub stages_ms: BTreeMap<Stage, u64>,
    /// The stage that holds them up most, leaving out the time for which a batch is meant to gather.
    pub stage: Stage,
}

/// A part of a withdrawal's wait. They come in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It is turned away, until its client's last try arrives.
    Retries,
    /// Until a block of the log accepts it.
    Acceptance,
    /// Until its batch is planned as a payout.
    Batch,
    /// Until that is signed.
    Signing,
    /// Until a Bitcoin node has taken it.
    Bitcoin,
}

impl Stage {
    /// In order.
    pub const ALL: [Self; 5] = [Self::Retries, Self::Acceptance, Self::Batch, Self::Signing, Self::Bitcoin];
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stage = match self.stage {
            Stage::Retries => "for their clients' next try, having been turned away",
            Stage::Acceptance => "to be accepted on the log",
            Stage::Batch => "for their batch's turn, behind earlier payouts",
            Stage::Signing => "for their payout to be signed",
            Stage::Bitcoin => "for the Bitcoin nodes to take their payout",
        };
        write!(f, "median {}, p99 {}, mostly {stage}", delay(self.p50_ms), delay(self.p99_ms))
    }
}
