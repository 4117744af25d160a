//! When reshaping goes ahead. It waits for cheap fees, and grows less choosy the longer it has been due.
//!
//! Nobody can put it off for long, since all work goes once its patience has run out. Nor can fewer than half of the
//! members bring it forward, since they cannot move the market rate outside the honest estimates.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Epoch, FeeRate, Height, units::median};

/// Two weeks on Bitcoin, so that the history has seen a weekend and outlasts most spikes.
const REMEMBERED_BLOCKS: usize = 2_016;

/// An occasion for reshaping, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Work {
    /// This old key has coins, or may yet be paid some.
    Sweep(Epoch),
    /// Most of the active key's value is in coins that are far larger or smaller than a piece.
    Shape,
    /// The active key has too many coins.
    Thin,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Patience {
    /// The market rate at each of the last settled blocks, oldest first, in whole satoshis so that noise does not count.
    rates: Arc<Vec<u64>>,
    /// The settled height at the last of them.
    noted: Height,
    /// The settled height at which each work came due.
    due: BTreeMap<Work, Height>,
}

impl Patience {
    /// Blocks that settle together count once. Else the rate at the end of an outage would stand for all of it.
    pub(super) fn note_rate(&mut self, settled: Height, market: FeeRate) {
        if std::mem::replace(&mut self.noted, settled) != settled {
            let rates = Arc::make_mut(&mut self.rates);
            rates.push(market.whole());
            rates.drain(..rates.len().saturating_sub(REMEMBERED_BLOCKS));
        }
    }

    /// This is all the work that is due now. What was due before keeps its age.
    pub(super) fn note_due(&mut self, settled: Height, all: &[Work]) {
        self.due = all.iter().map(|work| (*work, self.due_since(*work).unwrap_or(settled))).collect();
    }

    pub(super) fn due_since(&self, work: Work) -> Option<Height> {
        self.due.get(&work).copied()
    }

    /// The median of the remembered rates.
    pub(super) fn usual_rate(&self) -> Option<FeeRate> {
        median(self.rates.iter().copied()).map(FeeRate::per_vb)
    }

    /// The lowest of them.
    pub(super) fn lowest_rate(&self) -> Option<FeeRate> {
        self.rates.iter().copied().min().map(FeeRate::per_vb)
    }

    /// Whether the share of blocks that were cheaper than `market` is no more than the share of `patience` that has passed.
    pub(super) fn accepts(&self, market: FeeRate, waited: u64, patience: u64) -> bool {
        let cheaper = self.rates.iter().filter(|rate| **rate < market.whole()).count() as u64;
        cheaper * patience <= waited.min(patience) * self.rates.len() as u64
    }
}
