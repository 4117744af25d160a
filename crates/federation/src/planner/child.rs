//! A stuck transaction is never replaced: it gets a child that pays for both.
//!
//! A child spends the last free change output of its parent, and is the only spend of an unsettled output. If it fails,
//! the next child spends the next output and pays for the parent by itself, because the ledger takes no package deeper
//! than a parent and a child. The earlier child stays valid, and is mined afterwards.
//!
//! So a payout has two change outputs, each with the money for a child. The first child bids above the market.
//! The last bids `max_fee_rate`, as no other can follow it, and comes as late as `fee_patience_blocks` allows.

use std::{cell::OnceCell, collections::BTreeSet};

use bitcoin::{Amount, Txid};

use super::draft::Draft;
use crate::{
    FeeRate, Planned, Purpose, State,
    coin::{Coin, value_of},
    reserve::Priority,
    transaction::{DUST, MAX_CHILD_VBYTES, Size},
    vault::Flight,
};

/// Every payout has at least this many change outputs, and so has whatever else is worth them.
pub(super) const OUTPUTS_FOR_CHILDREN: u64 = 2;
/// In a tiny vault an output holds no more than one part in this many of it, or few payouts would tie all of it up.
const CHILD_MONEY_PARTS: u64 = 200;
/// The share of a block that we bid for at a time. To bid for more than a block can take is to bid against ourselves.
const BLOCK_SHARE_PERCENT: u64 = 60;
/// Planning more in one block of the log would hold up every node's payouts.
const MAX_CHILDREN_PER_BLOCK: usize = 64;
/// Core's limit on a transaction of version 2 together with its unconfirmed children. We leave room for four.
const MAX_CLUSTER_VBYTES: u64 = 101_000;

impl State {
    /// What each change output of a payout of this size must hold: a last child's fee, and a coin that is worth keeping.
    pub(super) fn child_money(&self, vbytes: u64) -> Amount {
        let fee = self.params.max_fee_rate.of(vbytes + Size::of(1, 1).vbytes() + MAX_CHILD_VBYTES);
        (fee + self.least_change()).min(self.planner.vault_value / CHILD_MONEY_PARTS).max(self.least_change())
    }

    pub(super) fn plan_children(&mut self) {
        // This runs in every block of the log, so whatever takes a pass over the vault is worked out only once.
        let ancestors = OnceCell::new();
        let mut due: Vec<(Priority, bool, Flight)> = Vec::new();
        for (flight, missing) in self.stuck() {
            let priority = self.priority_of_child(flight, &ancestors);
            if self.is_due_a_child(flight, missing, priority) {
                due.push((priority, self.blocks_payouts(flight, missing), flight.clone()));
            }
        }
        if due.is_empty() {
            return;
        }
        // A child of what a lost deposit strands could be stranded for good too, with the coins that top it up.
        let stranded = self.vault.lost_with_deposits();
        due.retain(|(.., flight)| !stranded.contains(&flight.planned.txid));
        due.sort_by_key(|(priority, ..)| *priority);

        let share = self.params.block_vbytes * BLOCK_SHARE_PERCENT / 100;
        // Payouts bid more than the others, and so have a share of their own.
        let (mut planned, mut bid_vbytes) = (0, [false, true].map(|payouts| self.vbytes_bid_for(payouts)));
        for (priority, blocks_payouts, parent) in due {
            let bid_vbytes = &mut bid_vbytes[usize::from(parent.planned.is_payout())];
            if *bid_vbytes >= share && !blocks_payouts {
                continue;
            }
            let Some(draft) = self.draft_child(&parent, priority) else { continue };
            let settled = draft.inputs.iter().filter(|coin| coin.outpoint.txid != parent.planned.txid);
            self.vault.take(draft.signer, &settled.copied().collect::<Vec<_>>());
            *bid_vbytes += parent.planned.vbytes + Size::of(draft.inputs.len(), 1).vbytes();
            self.launch(draft);
            planned += 1;
            if planned == MAX_CHILDREN_PER_BLOCK {
                return self.planner.request_review();
            }
        }
    }

    /// The size of the payouts, or the others, that were given a child since the ledger's last block, with those children.
    fn vbytes_bid_for(&self, payouts: bool) -> u64 {
        let with_parent =
            |child: &Planned| Some(child.vbytes + self.vault.flight_of(&child.parent()?)?.planned.vbytes);
        let planned = self.vault.flights().map(|flight| &*flight.planned);
        planned
            .filter(|it| it.planned_tip >= self.tip() && it.is_urgent() == payouts)
            .filter_map(with_parent)
            .sum()
    }

    fn priority_of_child(&self, flight: &Flight, ancestors: &OnceCell<BTreeSet<Txid>>) -> Priority {
        let holds_up_a_payout = flight.orphaned
            && ancestors.get_or_init(|| self.vault.ancestors_of_payouts()).contains(&flight.planned.txid);
        if flight.planned.is_payout() || holds_up_a_payout {
            Priority::Owed
        } else if flight.planned.is_best_effort() {
            Priority::Optional
        } else {
            Priority::Handover
        }
    }

    /// Whether the ledger has never taken this payout, so that all later ones wait for it.
    pub(crate) fn blocks_payouts(&self, flight: &Flight, missing: bool) -> bool {
        missing && flight.holds_back_payouts() && flight.planned.number >= self.relayed()
    }

    fn is_due_a_child(&self, flight: &Flight, missing: bool, priority: Priority) -> bool {
        let (planned, market) = (&flight.planned, self.market_fee_rate());
        // An orphan has been signed already.
        let may_be_mined = !missing || flight.orphaned || self.can_sign(planned.signer);
        let may_be_awaited = planned.is_best_effort() || !self.awaits_a_retired_key(flight);
        if !may_be_mined || !may_be_awaited || !self.can_sign(planned.destination) {
            return false;
        }
        // Nobody waits for the others by the block, so they are bumped only to a rate that has come to stay.
        if priority != Priority::Owed {
            return self.pays_less_than(flight, market.min(self.lasting_fee_rate()), false);
        }
        // The first child follows the first block that passes a payout over, and the last leaves one block to be mined in.
        let (since, blocks) = match self.newest_child(flight) {
            None => (planned.planned_tip, 1),
            Some(child) => (child.planned_tip, self.params.fee_patience_blocks - 2),
        };
        // P4: patience is for getting mined, and not for getting broadcast.
        let has_waited = self.tip().since(since) >= blocks || self.blocks_payouts(flight, missing);
        has_waited && self.pays_less_than(flight, market, !missing)
    }

    fn newest_child(&self, flight: &Flight) -> Option<&Planned> {
        Some(&self.vault.flight_of(flight.children.last()?)?.planned)
    }

    /// Whether a flight, together with its newest child, pays less than this rate. If it `may_be_pinned`, that child
    /// counts as padded while another could follow: a recipient's larger one may be keeping it out.
    pub(crate) fn pays_less_than(&self, flight: &Flight, rate: FeeRate, may_be_pinned: bool) -> bool {
        let (mut fee, mut vbytes) = (flight.planned.fee, flight.planned.vbytes);
        if let Some(child) = self.newest_child(flight) {
            let is_padded = may_be_pinned && !self.vault.outputs_for_children(flight).is_empty();
            fee += child.fee;
            vbytes += child.vbytes + if is_padded { padding(&flight.planned) } else { 0 };
        }
        fee.to_sat() / vbytes < rate.0
    }

    /// A child that bids the maximum if it is the last and we can pay that, and otherwise somewhat above the market.
    fn draft_child(&self, parent: &Flight, priority: Priority) -> Option<Draft> {
        let (planned, outputs) = (&parent.planned, self.vault.outputs_for_children(parent));
        let padding = if parent.children.is_empty() && outputs.len() > 1 { 0 } else { padding(planned) };
        let bid = |rate, priority| {
            self.fund_child(planned, &outputs, rate, padding).filter(|it| self.can_pay(priority, it.fee()))
        };
        // A move's key may retire, and then no second child would come. Nor may fees eat what we still owe.
        if planned.is_best_effort() {
            return bid(self.params.max_fee_rate, priority).filter(|child| child.fee() <= child.change[0]);
        }
        let market = self.market_fee_rate();
        let (usual, priority_of_highest) = match priority {
            // A second rise would cost the maximum, so there is room for one more.
            Priority::Owed => (self.params.clamp(market + market.0 * 3 / 4 + 2), Priority::Owed),
            _ => (self.payout_fee_rate(), Priority::Optional),
        };
        let is_last = outputs.len() == 1;
        let highest = is_last.then(|| bid(self.params.max_fee_rate, priority_of_highest));
        highest.flatten().or_else(|| bid(usual, priority))
    }

    /// A child that pays `rate` for itself, its parent and `padding` vbytes more. A sweep of small coins, or a payout of
    /// a tiny vault, may have too small an output. Then it adds settled coins of the same key, or else more outputs.
    fn fund_child(&self, parent: &Planned, outputs: &[Coin], rate: FeeRate, padding: u64) -> Option<Draft> {
        let output = *outputs.last()?;
        let fee = |inputs| rate.of(parent.vbytes + Size::of(inputs, 1).vbytes() + padding) - parent.fee;
        let need = |inputs| fee(inputs) + if parent.is_payout() { self.least_change() } else { DUST };
        let top_up = || {
            // No epoch waits for a move, so no coin of ours may depend on one.
            let pool = self.vault.pool(parent.destination).filter(|_| !parent.is_best_effort())?;
            pool.cover(|coins| need(1 + coins) - output.amount, max_inputs(parent) - 1)
        };
        let more_outputs = || {
            let outputs: Vec<Coin> = outputs.iter().rev().take(max_inputs(parent)).copied().collect();
            let count = (2..=outputs.len()).find(|n| value_of(&outputs[..*n]) >= need(*n))?;
            Some(outputs[1..count].to_vec())
        };
        let mut inputs = vec![output];
        if output.amount < need(1) {
            inputs.extend(top_up().or_else(more_outputs)?);
        }
        let purpose = match parent.purpose {
            Purpose::Move { .. } => Purpose::Move { deposits: Vec::new(), parent: Some(parent.txid) },
            _ => Purpose::Child { parent: parent.txid, urgent: parent.is_payout() },
        };
        let change = vec![value_of(&inputs) - fee(inputs.len())];
        Some(Draft { purpose, signer: parent.destination, inputs, payments: Vec::new(), change })
    }
}

/// The vbytes that a payout's last child pays for beyond its own and its parent's. A recipient's child that is not being
/// mined then pays less than ours, however large it is, and the ledger evicts it.
fn padding(parent: &Planned) -> u64 {
    if parent.is_payout() { MAX_CHILD_VBYTES } else { 0 }
}

/// The most inputs that a child of this parent may have.
fn max_inputs(parent: &Planned) -> usize {
    let room = if parent.version == 3 { MAX_CHILD_VBYTES } else { (MAX_CLUSTER_VBYTES - parent.vbytes) / 4 };
    ((room - Size::of(0, 1).vbytes()) / Size::INPUT_VBYTES) as usize
}
