//! How far each provider's node has reported its verdicts, so that the one record has each once, in that node's order.

use std::collections::HashMap;
use std::sync::Arc;

use super::record::{Origin, Row, Verdict};
use crate::model::Tx;
use crate::sim::Submission;

#[derive(Default)]
pub struct Reports(HashMap<String, Progress>);

#[derive(Default)]
struct Progress {
    count: u64,
    last_us: u64,
}

impl Reports {
    /// Notes a row from before a restart.
    pub(super) fn replay(&mut self, row: &Row) {
        if let Some(origin) = row.origin() {
            self.0.insert(origin.node.clone(), Progress { count: origin.index + 1, last_us: row.unix_us });
        }
    }

    /// Gives `append` those of a node's rows that are new, and returns how many we then have. They start at its index
    /// `from`. A report without rows says that the node has no more than `from`: it may have lost some with its disk.
    pub fn take(
        &mut self,
        node: &str,
        from: u64,
        rows: Vec<(Arc<Tx>, Submission)>,
        mut append: impl FnMut(Verdict),
    ) -> u64 {
        let progress = self.0.entry(node.into()).or_default();
        if rows.is_empty() {
            progress.count = progress.count.min(from);
        }
        let known = progress.count.checked_sub(from).and_then(|known| usize::try_from(known).ok());
        for (tx, row) in rows.into_iter().skip(known.unwrap_or(usize::MAX)) {
            // Another reading of the clock must not put one node's verdicts out of their order.
            let unix_us = row.unix_us.max(progress.last_us);
            let error_us = row.error_us.saturating_add(unix_us - row.unix_us);
            let origin = Some(Origin { node: node.into(), index: progress.count, error_us });
            append(Verdict { unix_us, user: row.user, tx, reason: row.reason, origin });
            *progress = Progress { count: progress.count + 1, last_us: unix_us };
        }
        progress.count
    }
}
