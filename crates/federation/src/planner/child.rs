//! A stuck transaction is never replaced: it gets a child that pays for both.
//!
//! A child spends the last free change output of its parent, and is the only spend of an unsettled output. If fees
//! rise again, the next child spends the next output and pays for the parent by itself, because the ledger takes no
//! package deeper than a parent and a child. The earlier child stays valid, and is mined afterwards. The child
//! that takes the last free output pays `max_fee_rate`, as no other can follow it.
//!
//! `rescue` sees to it that a transaction has such outputs, and the money for its children.

use std::{cell::OnceCell, collections::BTreeSet};

use bitcoin::{Amount, Txid};

use super::Draft;
use crate::{
    FeeRate, Planned, Purpose, State,
    coin::{Coin, value_of},
    transaction::{DUST, MAX_CHILD_VBYTES, Size},
    vault::Flight,
};

/// Planning more in one block of the log would hold up every node's payouts.
const MAX_CHILDREN_PER_BLOCK: usize = 64;
/// Core's limit on a transaction of version 2 together with its unconfirmed children. We leave room for four.
const MAX_CLUSTER_VBYTES: u64 = 101_000;

/// A child pays `rate` for itself, its parent, and `padding` vbytes more.
#[derive(Clone, Copy)]
struct Bid {
    rate: FeeRate,
    padding: u64,
}

impl State {
    pub(super) fn plan_children(&mut self) {
        // This runs in every block of the log, so whatever takes a pass over the vault is worked out only once.
        let ancestors = OnceCell::new();
        let due = self.stuck().filter(|(flight, missing)| self.is_due_a_child(flight, *missing, &ancestors));
        let mut due: Vec<Flight> = due.map(|(flight, _)| flight.clone()).collect();
        if due.is_empty() {
            return;
        }
        // A child of what a lost deposit strands could be stranded for good too, with the coins that top it up.
        let stranded = self.vault.lost_with_deposits();
        due.retain(|flight| !stranded.contains(&flight.planned.txid));
        due.sort_by_key(|flight| (flight.planned.is_best_effort(), !flight.planned.is_payout()));
        // Anyone can bring about any number of best-effort moves, so the others save nothing for them.
        let awaited = due.partition_point(|flight| !flight.planned.is_best_effort());

        let (mut planned, mut spare) = (0, OnceCell::new());
        for (place, parent) in due.iter().enumerate() {
            let waiting = if place < awaited { awaited } else { due.len() } - place;
            if let Some(draft) = self.draft_child(parent, waiting as u64, &spare) {
                let settled = draft.inputs.iter().filter(|coin| coin.outpoint.txid != parent.planned.txid);
                self.vault.take(draft.signer, &settled.copied().collect::<Vec<_>>());
                self.launch(draft);
                spare.take();
                planned += 1;
            }
            if planned == MAX_CHILDREN_PER_BLOCK {
                return self.planner.request_review();
            }
        }
    }

    fn is_due_a_child(&self, flight: &Flight, missing: bool, ancestors: &OnceCell<BTreeSet<Txid>>) -> bool {
        let (planned, market) = (&flight.planned, self.market_fee_rate());
        let may_be_mined = !missing || self.can_sign(planned.signer);
        let may_be_awaited = planned.is_best_effort() || !self.awaits_a_retired_key(flight);
        if !may_be_mined || !may_be_awaited || !self.can_sign(planned.destination) {
            return false;
        }
        let holds_up_a_payout = flight.orphaned
            && ancestors.get_or_init(|| self.vault.ancestors_of_payouts()).contains(&planned.txid);
        // Nobody waits for the others by the block, so they are bumped only to a rate that has come to stay.
        let is_pressing = planned.is_payout() || holds_up_a_payout;
        self.pays_less_than(flight, if is_pressing { market } else { market.min(self.lasting_fee_rate()) })
    }

    /// Whether a flight, together with its newest child, pays less than this rate. While another child could follow, the
    /// newest counts as padded: a recipient's may be keeping it out, which pays as much for that many vbytes more.
    pub(crate) fn pays_less_than(&self, flight: &Flight, rate: FeeRate) -> bool {
        let (mut fee, mut vbytes) = (flight.planned.fee, flight.planned.vbytes);
        if let Some(child) = flight.children.last().and_then(|txid| self.vault.flight_of(txid)) {
            let is_last = self.vault.outputs_for_children(flight).is_empty();
            fee += child.planned.fee;
            vbytes += child.planned.vbytes + if is_last { 0 } else { padding(&flight.planned) };
        }
        fee.to_sat() / vbytes < rate.0
    }

    /// The best child that we have the coins for. The reserve must last for `waiting` such children.
    fn draft_child(&self, parent: &Flight, waiting: u64, spare: &OnceCell<Amount>) -> Option<Draft> {
        let (planned, outputs) = (&parent.planned, self.vault.outputs_for_children(parent));
        let (market, padding) = (self.market_fee_rate(), padding(planned));
        // Only payouts have to be in the next block, by which the market may have doubled again.
        let ahead =
            self.params.clamp(market + if planned.is_payout() { market.0.max(2) } else { market.0 / 4 + 1 });
        let best = if outputs.len() == 1 { self.params.max_fee_rate } else { ahead };
        let modest = self.sweep_fee_rate();
        let padded = |rate| Bid { rate, padding };
        // Without the padding it might not outbid an earlier child.
        let bare = |rate| Bid { rate, padding: if parent.children.is_empty() { 0 } else { padding } };
        let choices = [
            (&[padded(best)][..], waiting),
            (&[bare(best), padded(ahead)], waiting),
            (&[padded(ahead)], waiting),
            (&[padded(modest)], waiting),
            (&[bare(modest)], 1),
        ];
        choices.into_iter().find_map(|(bids, count)| {
            let draft = self.fund_child(planned, &outputs, bids)?;
            let cost = (draft.fee() * count).min(Amount::MAX_MONEY);
            // Anyone can bring about a best-effort move, so its child must not cost what others need.
            let is_affordable = if planned.is_best_effort() {
                *spare.get_or_init(|| self.spare_for_moves()) >= cost
            } else {
                self.can_afford(cost)
            };
            is_affordable.then_some(draft)
        })
    }

    /// A child that meets all these bids. If the parent's output is too small, it adds settled coins of the same key,
    /// or else more outputs of the parent: a key that waits for its first sweep has no others.
    fn fund_child(&self, parent: &Planned, outputs: &[Coin], bids: &[Bid]) -> Option<Draft> {
        let output = *outputs.last()?;
        let fee = |inputs: usize, outputs: u64| {
            let vbytes = parent.vbytes + Size::of(inputs, outputs).vbytes();
            let totals = bids.iter().map(|bid| bid.rate.of(vbytes + bid.padding));
            totals.max().unwrap_or_default() - parent.fee
        };
        let top_up = |have: Amount, outputs: u64| {
            // No epoch waits for a best-effort move, so no coin of ours may depend on one.
            let pool = self.vault.pool(parent.destination).filter(|_| !parent.is_best_effort())?;
            pool.cover(|coins| fee(1 + coins, outputs) + DUST - have, max_inputs(parent) - 1)
        };
        let more_outputs = || {
            let outputs: Vec<Coin> = outputs.iter().rev().take(max_inputs(parent)).copied().collect();
            let count = (2..=outputs.len()).find(|n| value_of(&outputs[..*n]) >= fee(*n, 1) + DUST)?;
            Some(outputs[1..count].to_vec())
        };

        let purpose = child_purpose(parent, output);
        let (mut inputs, mut change) = (vec![output], Vec::new());
        if !matches!(parent.purpose, Purpose::Move { .. }) {
            if output.amount < fee(1, 1) + DUST {
                inputs.extend(top_up(output.amount, 1).or_else(more_outputs)?);
            }
        } else if output.amount < fee(1, 1) + DUST.max(output.amount / 2) {
            // A held coin stands for one deposit, so it is neither used up nor merged with other money.
            inputs.extend(top_up(Amount::ZERO, 2)?);
            change.push(output.amount);
        }
        let fee = fee(inputs.len(), change.len() as u64 + 1);
        change.push(value_of(&inputs) - change.iter().copied().sum() - fee);
        Some(Draft { purpose, signer: parent.destination, inputs, payments: Vec::new(), change })
    }
}

/// The vbytes that a child pays for beyond its own and its parent's. A recipient's child that is not being mined then pays
/// less than ours, however large it is, and the ledger evicts it.
fn padding(parent: &Planned) -> u64 {
    if parent.is_payout() { MAX_CHILD_VBYTES } else { 0 }
}

/// The most inputs that a child of this parent may have, beside two outputs.
fn max_inputs(parent: &Planned) -> usize {
    let room = if parent.version == 3 { MAX_CHILD_VBYTES } else { (MAX_CLUSTER_VBYTES - parent.vbytes) / 4 };
    ((room - Size::of(0, 2).vbytes()) / Size::INPUT_VBYTES) as usize
}

/// The child that spends a moved coin moves it on.
fn child_purpose(parent: &Planned, output: Coin) -> Purpose {
    if let Purpose::Move { deposits, best_effort, .. } = &parent.purpose
        && let Some(deposit) = deposits.get(output.outpoint.vout as usize)
    {
        return Purpose::Move {
            deposits: vec![*deposit],
            best_effort: *best_effort,
            parent: Some(parent.txid),
        };
    }
    Purpose::Child { parent: parent.txid, urgent: parent.is_payout() }
}
