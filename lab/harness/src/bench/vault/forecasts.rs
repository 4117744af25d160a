//! Each handover's forecast from before the vote, beside what the ledger then showed.

use std::collections::{HashMap, HashSet};

use bitcoin::{Amount, OutPoint, Txid};
use federation::{Epoch, Height, Planned, Purpose, State, settlement::Forecast};
use serde::Serialize;

use super::miner::Miner;

/// Each figure as forecast, and then as played. All but the cost count blocks from the vote.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "they are those of `Forecast`")]
pub struct Comparison {
    pub value_moved: [u64; 2],
    pub coins_moved: [u64; 2],
    pub retired: [u64; 2],
    pub cost: [u64; 2],
}

impl Comparison {
    /// The forecast's largest error, in percent of what was played.
    pub fn error_percent(&self) -> u64 {
        let error = |[forecast, played]: [u64; 2]| (100 * forecast.abs_diff(played)).div_ceil(played.max(1));
        [self.value_moved, self.coins_moved, self.retired, self.cost].map(error).into_iter().fold(0, u64::max)
    }
}

/// Follows one handover on the ledger.
pub(super) struct Trial {
    comparison: Comparison,
    start: Height,
    old: Epoch,
    /// The old key's coins on the ledger, but for deposits that had not settled at the vote, and their number and value then.
    left: HashMap<OutPoint, Amount>,
    at_first: (usize, Amount),
}

impl Trial {
    /// Just before the vote.
    pub(super) fn begin(state: &State, miner: &Miner) -> Option<Self> {
        let Forecast { tip, value_moved, coins_moved, retired, cost } = state.forecast_rotation()?;
        let [value_moved, coins_moved, retired] = [value_moved, coins_moved, retired]
            .map(|at| [at.map_or(Forecast::HORIZON_BLOCKS, |at| at.since(tip)), 0]);
        let ours = HashSet::<Txid>::from_iter(state.vault().flights().map(|it| it.planned.txid));
        let is_unsettled = |txid| {
            miner.ledger.chain().height_of(txid).is_some_and(|at| u64::from(at) > state.settled_height().0)
        };
        let mut left = miner.coins.clone();
        left.retain(|outpoint, _| ours.contains(&outpoint.txid) || !is_unsettled(outpoint.txid));
        Some(Self {
            comparison: Comparison { value_moved, coins_moved, retired, cost: [cost.to_sat(), 0] },
            start: miner.tip(),
            old: state.active()?.epoch,
            at_first: (left.len(), left.values().copied().sum()),
            left,
        })
    }

    pub(super) fn planned(&mut self, planned: &Planned) {
        self.comparison.cost[1] +=
            if planned.purpose == Purpose::Sweep { planned.cost().to_sat() } else { 0 };
    }

    /// After a block with these transactions of ours.
    pub(super) fn mined(&mut self, ours: &[impl AsRef<Planned>], miner: &Miner) {
        let to_the_old_key = ours.iter().map(AsRef::as_ref).filter(|it| it.destination == self.old);
        self.left.extend(to_the_old_key.flat_map(Planned::change_coins).map(|it| (it.outpoint, it.amount)));
        self.left.retain(|outpoint, _| miner.coins.contains_key(outpoint));
        let Comparison { value_moved, coins_moved, .. } = &mut self.comparison;
        let value: Amount = self.left.values().copied().sum();
        for ([_, played], is_reached) in [
            (value_moved, value <= self.at_first.1 / 100),
            (coins_moved, self.left.len() <= self.at_first.0 / 100),
        ] {
            if *played == 0 && is_reached {
                *played = miner.tip().since(self.start);
            }
        }
    }

    pub(super) fn retired(mut self, miner: &Miner) -> Comparison {
        self.comparison.retired[1] = miner.tip().since(self.start);
        self.comparison
    }
}
