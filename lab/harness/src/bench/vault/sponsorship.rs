//! One real sponsor, and custodians who repay it from the reserve once a month.

use std::collections::HashSet;

use anyhow::Result;
use bitcoin::{Amount, TxOut, Txid};
use federation::{FeeRate, Height, Key, State, Timestamp, governance::Action};
use sponsor_model::Modelled;

use super::{Figures, market::DAY_BLOCKS, miner::Miner};

/// Its credit stays in this account, and it tops its wallet up from money of its own.
const ACCOUNT: Key = Key([0xc; 32]);
const MONTH_BLOCKS: u64 = 30 * DAY_BLOCKS;
const WALLET_COINS: u64 = 600;

pub(super) struct Sponsorship {
    sponsor: Modelled,
    /// What the ledger's next block pays into its wallet.
    top_ups: Vec<TxOut>,
    /// What it had to go by at its last step.
    seen: (Height, FeeRate, usize, usize),
    /// The payouts that it has given a child.
    payouts: HashSet<Txid>,
    most_children: u64,
    /// What it had spent at the last vote, when that was, and the most that it has spent between two.
    last_vote: (Amount, Height),
    dearest_month: Amount,
    repaid: Amount,
}

impl Sponsorship {
    pub(super) fn new(miner: &mut Miner, wallet: Amount) -> Self {
        let sponsor = Modelled::keeping("p1", 1, WALLET_COINS);
        miner.others.insert(sponsor.script().clone());
        let mut top_ups = sponsor.funding(wallet.to_sat(), WALLET_COINS);
        top_ups.retain(|output| output.value > Amount::ZERO);
        let (seen, payouts, most_children, last_vote, dearest_month, repaid) = Default::default();
        Self { sponsor, top_ups, seen, payouts, most_children, last_vote, dearest_month, repaid }
    }

    /// Lets it act, if anything that it looks at has changed.
    pub(super) fn step(&mut self, state: &State, miner: &mut Miner, now: Timestamp) {
        let signed = state.stuck().filter(|(flight, _)| flight.signatures().is_some()).count();
        let newest = state.stuck().last().map_or(0, |(flight, _)| flight.planned.number.0 as usize);
        let seen = (miner.tip(), state.market_fee_rate(), signed, newest);
        if std::mem::replace(&mut self.seen, seen) == seen {
            return;
        }
        let children = self.sponsor.step(state, &mut miner.ledger, now.0 * 1_000).children;
        self.most_children = self.most_children.max(children.len() as u64);
        let is_payout = |txid: &Txid| state.vault().flight_of(txid).is_some_and(|it| it.planned.is_payout());
        self.payouts.extend(children.into_iter().map(|(parent, ..)| parent).filter(is_payout));
    }

    /// The month's motion, if it is due and there is something to repay with.
    pub(super) fn claim(&mut self, state: &State, tip: Height) -> Option<Action> {
        if tip.since(self.last_vote.1) < MONTH_BLOCKS {
            return None;
        }
        let spent = self.sponsor.fees_paid();
        self.dearest_month = self.dearest_month.max(spent - self.last_vote.0);
        self.last_vote = (spent, tip);
        let amount = (spent - self.repaid).min(state.disbursable());
        (amount > Amount::ZERO).then_some(Action::Disburse { account: ACCOUNT, amount })
    }

    pub(super) fn repay(&mut self, amount: Amount) {
        self.repaid += amount;
        self.top_ups.extend(self.sponsor.funding(amount.to_sat(), 1));
    }

    /// Just before a block, so that no rise in fees evicts the payment.
    pub(super) fn top_up(&mut self, miner: &mut Miner, now: Timestamp) -> Result<()> {
        if self.top_ups.is_empty() { Ok(()) } else { miner.pay(std::mem::take(&mut self.top_ups), now) }
    }

    /// Fills in its figures, and takes what it is still owed off the reserve. Gives what it has spent on payouts.
    pub(super) fn account(&self, figures: &mut Figures) -> u64 {
        let statement = self.sponsor.statement();
        figures.sponsor_fees = statement.spent.to_sat();
        figures.sponsor_month_fees = self.dearest_month.max(statement.spent - self.last_vote.0).to_sat();
        figures.sponsor_children_at_once = self.most_children;
        figures.reserve_at_end -= (statement.spent - self.repaid).to_sat() as i64;
        let for_payouts = statement.items.iter().filter(|child| self.payouts.contains(&child.parent));
        for_payouts.map(|child| child.fee.to_sat()).sum()
    }
}
