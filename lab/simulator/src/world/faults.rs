//! The faults that are in force.

use bitcoin::Txid;
use federation::{Epoch, FeeRate};
use ledger::model::Rate;
use std::collections::{BTreeMap, BTreeSet};

use crate::{
    scenario::{Member, Phase},
    time::Time,
};

/// One end of a path that can be cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    Member(Member),
    Log,
    Ledger,
    Client,
}

/// The faults that are in force.
#[derive(Default)]
pub(crate) struct Faults {
    pub phase: Option<Phase>,
    pub entered: BTreeMap<Phase, usize>,
    /// Until when nothing gets from any of these places to any of those.
    pub cuts: Vec<(Time, Vec<Place>, Vec<Place>)>,
    pub outage_until: Time,
    pub disorder_until: Time,
    pub lost_replies_until: Time,
    pub fee_spike: (Time, Rate),
    pub slow_blocks_until: Time,
    pub is_pinning: bool,
    /// Each payout that was pinned, with the market's rate at the time.
    pub pinned: BTreeSet<(Txid, FeeRate)>,
    /// The epoch that was active when the last handover ended. A split lasts until the next one has.
    pub active: Option<Epoch>,
    pub log_skew: (Time, i64),
    /// The block that carried the first rotation.
    pub handover_began: Option<federation::Position>,
    pub forked_at: Option<Time>,
    /// From the loss of the log until every host has the same cut.
    pub is_cutting: bool,
    /// When the last fault that has struck so far ends, of those that end at all.
    pub calm_from: Time,
}

impl Faults {
    pub fn is_cut(&self, now: Time, from: Place, to: Place) -> bool {
        self.cuts
            .iter()
            .any(|(until, these, those)| now < *until && these.contains(&from) && those.contains(&to))
    }

    pub fn log_skew_ms(&self, now: Time) -> i64 {
        if now < self.log_skew.0 { self.log_skew.1 } else { 0 }
    }
}
