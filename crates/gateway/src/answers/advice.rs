//! Each alarm in a few words, and the first thing to do about it. docs/runbook.md has the rest.

use super::signers::Signers;

const BRING_BACK: &str =
    "Have their operators start those signers, and run `custody config check signer signer.toml`.";
const TOP_UP: &str = "Top up the reserve: `custody account deposit --reserve` says how.";

#[rustfmt::skip]
const ALL: &[(&str, &str, &str)] = &[
    ("log_stalled", "The log stands still", "Start the replicas that are down, with their data folders. If they run, check their clocks, and this gateway's path to them. Nothing is lost meanwhile."),
    ("unconfirmed", "Too few signers confirm the log", "Start the missing signers, with their data folders, and see that they reach a replica. Nothing is lost, and service resumes by itself."),
    ("log_forked", "The log has forked", "Stop every second copy of a replica. Empty no data folder, and follow the runbook."),
    ("replicas_waiting", "The replicas cannot start voting", "Start the nodes that they name, with their data folders. If that cannot be done, each waiting replica's operator waives them, by writing the names in its `/readyz` to `bulletin/vote-without-witnesses` in its data folder. That gives up any block that only they hold, and does not stand in for a quorum."),
    ("halted", "Halted by a deep reorganisation", "Once the members' ledger nodes agree on a chain, vote on `custody motion new resume`, unless that is done."),
    ("books_unbalanced", "The books do not balance", "Stop the gateways, empty no data folder, and keep the evidence with `custody log export`."),
    ("paused", "Withdrawals are paused", "Ask the voters why. Each ends its vote with `custody pause --withdraw`."),
    ("state_differs", "Members disagree on the state", "Those who upgraded last put back the previous binary. Never delete a signer's anchor."),
    ("key_frozen", "A key has too few signers", BRING_BACK),
    ("false_complaint", "A member's share may be public", "Treat its key file as stolen, and rotate it out. Abort the ceremony if it still runs."),
    ("reserve_low", "The reserve is used up", TOP_UP),
    ("payouts_behind", "Payouts are behind", "If a payout lacks signers, bring them back. If ledger nodes refuse it, read a signer's log. A mere backlog passes as blocks settle."),
    ("fees_too_high", "Fees are too high", "Check the estimate against a source of your own. Then wait for fees to fall, or fill the sponsors' wallets and amend `max_fee_rate`."),
    ("ledger_stalled", "The ledger stands still", "Compare the members' heights with a source of your own. If the chain has moved on, each operator checks its ledger node's peers."),
    ("coins_orphaned", "Transactions from lost blocks are not back", "Let settlement catch up. Then send lost deposits to the ledger again, and pay any shortfall into the reserve."),
    ("coins_frozen", "Coins lie under a retired key", "Have a threshold of that key's former members run their signers until it is inherited."),
    ("pause_wanted", "Members want to pause", "Ask them why. If you agree, run `custody pause` on your signer's machine."),
    ("outflow_high", "Outflow is high", "See who is withdrawing, with `custody list withdrawals`. If it is theft, run `custody pause`."),
    ("withdrawals_slow", "Withdrawals are slow", "Have the operators of the nodes that are named see to the cause. If none is, see whether the busiest accounts should ask so much."),
    ("transaction_stuck", "Transactions are stuck", "Start a sponsor, or pay its wallet. Anyone can do either. That cannot help a transaction that has no anchor output."),
    ("fee_rate_unknown", "The fee rate is unknown", "Each operator checks `estimatesmartfee 2` on its ledger node."),
    ("retirement_stalled", "A handover has stalled", "Keep the old signers running, and look at `custody list transactions`, the sponsors and the reserve."),
    ("deposits_stranded", "Late deposits cannot move", "Remove the cause if you can, and otherwise tell the payer. Withdrawals are not affected."),
    ("bequest_failed", "A retired key is not inherited", "Have the members that are named run their signers. It is tried again by itself."),
    ("replicas_absent", "Replicas are missing", "Start those replicas, with their data folders, or mend the paths to them. Restart no other unless `custody may-leave --briefly` says yes."),
    ("history_at_risk", "Old log segments have too few copies", "Copy their files into the replicas' archives, from whoever has them. Until then, delete no archive and no data folder."),
    ("disk_unbounded", "Disks will fill up", "Read those nodes' logs. Mount the archive, or make room in it."),
    ("liquidity_short", "Free coins have run out", "It passes as blocks settle. Put off any rotation."),
    ("no_margin", "No more signers may fail", BRING_BACK),
    ("reserve_short", "The reserve may not cover a handover", TOP_UP),
    ("reserve_draining", "The reserve is draining", TOP_UP),
    ("settlement_behind", "Blocks are not settling", "Have the operators of members that are absent or behind see to their signers and ledger nodes."),
    ("keys_expiring", "Signers' keys expire", "Those operators make new keys and cards, and the custodians rotate to them."),
    ("dealer_cheated", "A dealer has cheated", "Rotate it out, without delay."),
    ("ceremony_aborted", "The last ceremony aborted", "Bring back the members that it lacked, and propose again. No money is at risk."),
    ("members_absent", "Signers are missing", BRING_BACK),
    ("nodes_slow", "Nodes are slow", "Have their operators see to the cause. Withdrawals would wait for them if others failed."),
    ("deposits_held", "Deposits are held", "Find out from the payers whose they are, and vote on `custody motion new release`."),
];

/// The title and the advice of the alarm with this code.
pub(super) fn of(code: &str, signers: &Signers) -> Option<(&'static str, String)> {
    let &(_, title, advice) = ALL.iter().find(|row| row.0 == code)?;
    if advice != BRING_BACK {
        return Some((title, advice.into()));
    }
    // It is no use to start a signer that runs.
    let (mut advice, is_any_missing) = signers.remedies();
    advice.extend(is_any_missing.then_some(BRING_BACK));
    let tight = signers.keys.iter().filter(|key| key.summary.margin <= 0);
    let warnings =
        Vec::from_iter(tight.map(|key| format!("Switch off no signer of epoch {} that runs.", key.epoch())));
    advice.extend(warnings.iter().map(String::as_str));
    Some((title, advice.join(" ")))
}
