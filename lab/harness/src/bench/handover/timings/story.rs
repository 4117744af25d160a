//! What the log says happened, joined to the stamps: each block's way to the signers, and each transaction's to Bitcoin.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use federation::{Event, Planned, Purpose};
use service::stages::{Point, tag};

use super::{
    collect::ms,
    trace::{Mark, Trace},
};
use crate::history::{History, LogBlock, ledger::Ledger};

pub(super) struct Story<'a> {
    pub history: &'a History,
    pub trace: &'a Trace,
    pub plans: BTreeMap<u64, Plan<'a>>,
    /// Each transaction's sessions, at any coordinator.
    sessions: HashMap<u64, Vec<Mark>>,
}

pub(super) struct Plan<'a> {
    pub planned: &'a Planned,
    pub block: &'a LogBlock,
    /// By the ledger's record.
    pub taken: Option<f64>,
}

/// How a transaction first came to be signed and taken.
#[derive(Clone, Copy)]
pub(super) struct Signing {
    pub coordinator: usize,
    /// When its first session was opened, and its last.
    pub opened: [f64; 2],
    /// The last session's last answer.
    pub collected: Mark,
    pub signed: f64,
    pub submitted: f64,
    pub taken: f64,
}

impl<'a> Story<'a> {
    pub fn new(history: &'a History, ledger: &Ledger, trace: &'a Trace) -> Self {
        let (mut plans, mut sessions) = (BTreeMap::new(), HashMap::<_, Vec<_>>::new());
        for (block, event) in history.events() {
            if let Event::Planned { transaction } = event {
                let taken =
                    ledger.get(&transaction.txid).and_then(|it| it.taken).map(|(_, time_us)| ms(time_us));
                plans.insert(transaction.number.0, Plan { planned: transaction, block, taken });
            }
        }
        for mark in [Point::Opened, Point::OpenedInBackground].into_iter().flat_map(|point| trace.all(point))
        {
            sessions.entry(mark.detail).or_default().push(*mark);
        }
        Self { history, trace, plans, sessions }
    }

    /// The first replica's stamp is its leader's.
    pub fn proposal(&self, block: &LogBlock) -> Option<Mark> {
        self.trace.first(Point::Proposed, tag(&block.hash))
    }

    /// When a block was proposed. Without the stamp, the log's own time must do.
    pub fn time_of(&self, block: &LogBlock) -> f64 {
        self.proposal(block).map_or(ms(block.time_us), |it| it.time)
    }

    /// The first block with such an event that was made in that time.
    pub fn block_with(&self, times: &Range<f64>, test: impl Fn(&Event) -> bool) -> Option<&'a LogBlock> {
        let mut found = self.history.events().filter(|(_, event)| test(event)).map(|(block, _)| block);
        found.find(|block| (times.start..=times.end).contains(&self.time_of(block)))
    }

    /// Those that were planned in that time, and taken.
    pub fn taken(&self, purpose: Purpose, times: &Range<f64>) -> Vec<(f64, &Plan<'a>)> {
        let plans = self
            .plans
            .values()
            .filter(|it| it.planned.purpose == purpose && times.contains(&self.time_of(it.block)));
        let mut taken = Vec::from_iter(plans.filter_map(|it| Some((it.taken?, it))));
        taken.sort_by(|a, b| a.0.total_cmp(&b.0));
        taken
    }

    /// It follows the signer whose node first said that it had the transaction. If that one signed nothing itself, it follows
    /// whichever coordinator finished first.
    pub fn signing(&self, number: u64) -> Option<Signing> {
        let (trace, sessions) = (self.trace, self.sessions.get(&number)?);
        let taken = trace.first(Point::Taken, number)?;
        let is_ours = |it: &&Mark| it.node == taken.node && it.time <= taken.time;
        let submitted = trace.marks(Point::Submitted, number).iter().find(is_ours)?;
        // A sweep is signed in parts, and the last of a coordinator's makes it whole.
        let mut whole = BTreeMap::new();
        for opened in sessions {
            if let Some(signed) = trace.after(opened, Point::Signed).filter(|it| it.time <= submitted.time) {
                let newest = whole.entry(opened.node).or_insert((opened, signed.time));
                if self.plans.get(&number)?.planned.purpose == Purpose::Payout {
                    *newest = if signed.time < newest.1 { (opened, signed.time) } else { *newest };
                } else if signed.time > newest.1 {
                    *newest = (opened, signed.time);
                }
            }
        }
        let (last, signed) = *whole.get(&taken.node).or(whole.values().min_by(|a, b| a.1.total_cmp(&b.1)))?;
        Some(Signing {
            coordinator: last.node,
            opened: [sessions.iter().find(|it| it.node == last.node)?.time, last.time],
            collected: trace.after(last, Point::Collected)?,
            signed,
            submitted: submitted.time,
            taken: taken.time,
        })
    }
}

/// The time by which this share of the transactions' inputs had been taken. They are in the order of that time.
pub(super) fn time_of_share(taken: &[(f64, &Plan)], percent: usize) -> Option<f64> {
    let (all, mut sum) = (taken.iter().map(|(_, it)| it.planned.inputs.len()).sum::<usize>(), 0);
    let reaches = |(_, it): &&(f64, &Plan)| {
        sum += it.planned.inputs.len();
        100 * sum >= percent * all
    };
    taken.iter().find(reaches).map(|(time, _)| *time)
}

/// The lengths of the stages between these points. Each begins when all before it have ended, so that what overlaps counts
/// once. A stage that lacks the stamp of its start or its end counts for nothing, and its time is left unexplained.
pub(super) fn lengths<const N: usize>(start: f64, ends: [Option<f64>; N]) -> [f64; N] {
    let (mut reached, mut is_known) = (start, true);
    ends.map(|end| {
        let length = end.filter(|_| is_known).map_or(0.0, |end| (end - reached).max(0.0));
        (reached, is_known) = (end.map_or(reached, |end| end.max(reached)), end.is_some());
        length
    })
}

#[cfg(test)]
mod tests {
    use super::lengths;

    #[test]
    fn an_overlap_counts_once_and_no_stage_takes_the_time_of_a_missing_stamp() {
        assert_eq!(lengths(10.0, [Some(30.0), Some(20.0), Some(35.0)]), [20.0, 0.0, 5.0]);
        assert_eq!(lengths(10.0, [Some(30.0), None, Some(90.0), Some(91.0)]), [20.0, 0.0, 0.0, 1.0]);
    }
}
