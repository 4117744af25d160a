//! A signer's [`Status`], as Prometheus metrics.

use metrics::{counter, describe_counter, describe_gauge, gauge};

use crate::Status;

type Metric = (&'static str, &'static str, fn(&Status) -> u64);

const GAUGES: &[Metric] = &[
    ("signer_position", "The log position that the signer acts on.", |s| s.position.0),
    ("signer_chain_height", "The tip of the signer's own ledger node.", |s| {
        s.chain_height.unwrap_or_default().0
    }),
    ("signer_scanned_height", "The last ledger block that it has scanned for deposits.", |s| {
        s.scanned_height.unwrap_or_default().0
    }),
    ("signer_serving", "1 while an unretired epoch or the running ceremony needs it.", |s| s.serving.into()),
    ("signer_payout_lead", "1 while it leads payouts, and no other region's lead is quicker.", |s| {
        (s.rank == Some(0) && !s.was_outrun).into()
    }),
    ("signer_shares", "The keys that it holds a share of.", |s| s.shares as u64),
    ("signer_peers", "The other signers that it has a link to.", |s| s.peers as u64),
    ("signer_relayed", "Its ledger node has taken every payout below this number.", |s| s.relayed.0),
    ("signer_unrelayed", "Transactions in flight that its ledger node may lack.", |s| s.unrelayed as u64),
];

const COUNTERS: &[Metric] = &[
    ("signer_answers_total", "Requests answered with partial signatures.", |s| s.answers),
    ("signer_sessions_total", "Signing sessions started as coordinator.", |s| s.sessions),
    ("signer_hedges_total", "Sessions started beside a stalled one.", |s| s.hedges),
    ("signer_signatures_asked_total", "Signatures asked for as coordinator, in vain or not.", |s| s.asked),
    ("signer_signatures_total", "Signatures made as coordinator.", |s| s.signatures),
    ("signer_liars_total", "Times that a member was caught sending a bad partial signature.", |s| s.liars),
];

pub(super) fn flag_fork(is_forked: bool) {
    gauge!("signer_log_forked").set(u8::from(is_forked));
}

pub(super) fn describe() {
    describe_gauge!("signer_log_forked", "1 once it has been shown another branch of the log than its own.");
    GAUGES.iter().for_each(|(name, help, _)| describe_gauge!(*name, *help));
    COUNTERS.iter().for_each(|(name, help, _)| describe_counter!(*name, *help));
}

pub(super) fn publish(status: &Status) {
    GAUGES.iter().for_each(|(name, _, read)| gauge!(*name).set(read(status) as f64));
    COUNTERS.iter().for_each(|(name, _, read)| counter!(*name).absolute(read(status)));
}
