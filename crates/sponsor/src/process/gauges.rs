//! A sponsor's metrics. The alarms in `deploy/` are made of them.

use bitcoin::Amount;
use metrics::{counter, describe_counter, describe_gauge, gauge};

use crate::{Report, Wallet};

pub(super) fn describe() {
    describe_gauge!("sponsor_wallet_height", "The last block of the ledger that the wallet has read.");
    describe_gauge!("sponsor_balance_sats", "The wallet's confirmed coins.");
    describe_gauge!("sponsor_low_balance_sats", "The balance below which the wallet is low.");
    describe_gauge!("sponsor_coins", "How many confirmed coins the wallet has.");
    describe_gauge!("sponsor_spent_sats", "What mined children and upkeep have cost the wallet.");
    describe_gauge!("sponsor_unhelped_transactions", "Stuck transactions that need a child and got none.");
    describe_counter!("sponsor_children_total", "Children that the ledger node took, replacements included.");
    describe_counter!("sponsor_upkeep_total", "Splits and merges of the wallet that the ledger node took.");
    report(&Report::default());
}

/// It is made at each scrape, since readiness lapses when the worker hangs.
pub(super) fn readiness(is_ready: bool) -> String {
    let help = "1 while it follows both the log and the ledger, and so can act.";
    format!("# HELP sponsor_ready {help}\n# TYPE sponsor_ready gauge\nsponsor_ready {}\n", u8::from(is_ready))
}

pub(super) fn height(height: u32) {
    gauge!("sponsor_wallet_height").set(height);
}

/// Only for a wallet that has reached the tip, so that one which is still reading is not called low.
pub(super) fn wallet(wallet: &Wallet) {
    let statement = wallet.statement(0);
    gauge!("sponsor_balance_sats").set(statement.balance.to_sat() as f64);
    gauge!("sponsor_spent_sats").set(statement.spent.to_sat() as f64);
    gauge!("sponsor_coins").set(wallet.coins().count() as f64);
}

pub(super) fn low_balance(amount: Amount) {
    gauge!("sponsor_low_balance_sats").set(amount.to_sat() as f64);
}

pub(super) fn report(report: &Report) {
    counter!("sponsor_children_total").increment(report.children.len() as u64);
    counter!("sponsor_upkeep_total").increment(report.upkeep.is_some().into());
    let reshapes = report.unhelped.len() - report.unhelped_payouts;
    for (kind, count) in [("payout", report.unhelped_payouts), ("reshape", reshapes)] {
        gauge!("sponsor_unhelped_transactions", "kind" => kind).set(count as f64);
    }
}
