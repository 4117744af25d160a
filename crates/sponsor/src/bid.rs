//! Whether a transaction needs a child, and what that pays.
//!
//! One rule keeps the sponsor out of its own way: **an eviction pays all that Bitcoin asks, and where size makes that dear,
//! the smallest transaction makes it.** What is our own is evicted at any such price, and a stranger's up to [`ceiling`].

use std::collections::BTreeMap;

use bitcoin::{Amount, Txid};
use chain::MempoolEntry;
use federation::{
    FeeRate, Height, Purpose, State,
    settlement::MAX_BLOCKS_TO_MINE,
    transaction::{DUST, MAX_CHILD_VBYTES, MAX_VBYTES},
};

use crate::{
    key::{Anchor, child_vbytes},
    needs::Need,
};

/// Of `fee_patience_blocks`, these are kept for getting mined once a pin is evicted.
const BLOCKS_TO_MINE: u64 = 2;
/// No node relays a smaller transaction.
const LEAST_VBYTES: u64 = 65;

/// The most that a transaction of `vbytes` and its child pay together, unless an eviction takes more. It is above the fee
/// of the largest pin that pays less than the market.
pub fn cap(bid: FeeRate, vbytes: u64) -> Amount {
    bid.of(vbytes + MAX_CHILD_VBYTES + child_vbytes(1))
}

/// The most that a stranger can make them pay. The smallest pin under the market has the highest rate of its own, and
/// our child must pay that for its greater size.
fn ceiling(bid: FeeRate, vbytes: u64) -> Amount {
    cap(bid, vbytes).max(bid.of(vbytes + LEAST_VBYTES) * child_vbytes(1) / LEAST_VBYTES)
}

/// What the log says of fees.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Market {
    /// Nobody outbids what pays this much: the market's rate, or `max_fee_rate` while that is less.
    enough: FeeRate,
    /// What a sponsor offers.
    pub bid: FeeRate,
    /// What reshapes must leave in the wallet: the most that one payout can cost.
    pub kept_for_payouts: Amount,
    max_rate: FeeRate,
    tip: Height,
    patience_blocks: u64,
}

/// What each waiting payout or sweep pays, and since which block the estimate has called that enough.
#[derive(Debug, Default)]
pub(crate) struct Waits(BTreeMap<Txid, (FeeRate, Height)>);

impl Waits {
    /// Where blocks keep passing over an overdue one while others wait for them, the estimate is wrong. Its rate then
    /// doubles until they take it. Where nothing waits, no fee would help.
    pub fn mark_passed_over(&mut self, needs: &mut [Need], market: &Market, is_contested: bool) {
        let before = std::mem::take(&mut self.0);
        for need in needs.iter_mut().filter(|it| is_contested && it.is_pooled && market.is_met_by(it)) {
            let planned = &need.flight.planned;
            let packages =
                need.children.iter().map(|(_, it)| FeeRate::paid(it.fees.ancestor, it.ancestor_vsize));
            let paid = packages.fold(FeeRate::paid(planned.fee, planned.vbytes), FeeRate::max);
            let since = before.get(&planned.txid).filter(|it| it.0 == paid).map_or(market.tip, |it| it.1);
            self.0.insert(planned.txid, (paid, since));
            let bid = match market.tip.since(since) {
                // A sweep pays less than payouts, so that alone may be why.
                _ if !need.is_urgent && need.children.is_empty() && paid < market.bid => market.bid,
                MAX_BLOCKS_TO_MINE.. => (paid + paid).max(market.bid).min(market.max_rate),
                _ => paid,
            };
            let is_overdue = market.tip.since(planned.planned_tip) >= market.patience_blocks;
            let is_awaited = need.is_urgent || planned.purpose == Purpose::Sweep;
            need.own_bid = (is_overdue && is_awaited && bid > paid).then_some(bid);
        }
    }
}

impl Market {
    pub fn of(state: &State) -> Self {
        let bid = state.payout_fee_rate();
        Self {
            enough: state.market_fee_rate().min(bid),
            bid,
            kept_for_payouts: cap(state.params().max_fee_rate, MAX_VBYTES),
            max_rate: state.params().max_fee_rate,
            tip: state.tip(),
            patience_blocks: state.params().fee_patience_blocks,
        }
    }

    /// What the sponsor's own node says, within the bounds of a state that may be old.
    pub fn seen(state: &State, tip: Height, estimate: Option<FeeRate>) -> Self {
        let rate = estimate.unwrap_or(state.market_fee_rate()).min(state.params().max_fee_rate);
        let bid = state.params().bid(rate);
        Self { enough: rate.min(bid), bid, tip, ..Self::of(state) }
    }

    pub fn is_met(&self, fee: Amount, vbytes: u64) -> bool {
        fee >= self.enough.of(vbytes)
    }

    /// Whether it pays enough, alone or with anyone's child.
    pub fn is_met_by(&self, need: &Need) -> bool {
        let planned = &need.flight.planned;
        let mut packages = need.children.iter().map(|(_, child)| (child.fees.ancestor, child.ancestor_vsize));
        need.own_bid.is_none()
            && (self.is_met(planned.fee, planned.vbytes)
                || packages.any(|(fee, size)| self.is_met(fee, size)))
    }

    /// The bids for a transaction that pays too little, to be tried in this order. There is none yet if evicting a stranger's
    /// child would cost extra: its maker pays if fees dip meanwhile.
    pub fn bids_for(&self, need: &Need, own_child: Option<&MempoolEntry>) -> Vec<Bid> {
        let planned = &need.flight.planned;
        let bid = |rival| Bid {
            rate: need.own_bid.unwrap_or(self.bid),
            anchor: need.anchor,
            parent_fee: planned.fee,
            parent_vbytes: planned.vbytes,
            rival,
        };
        let children = need.children.iter().map(|(_, child)| child);
        if let Some(child) = own_child {
            return vec![bid(Some(Rival::own(child)))];
        } else if let Anchor::Own(_) = need.anchor {
            // The node does not tell which is ours. But it asks only for that one, so the first bid that it takes is no dearer.
            let mut bids = Vec::from_iter(children.map(|child| bid(Some(Rival::own(child)))));
            bids.sort_by_key(|bid| bid.fee(1));
            return bids;
        }
        let dearest = |left: Rival, right: Rival| Rival {
            fees: left.fees.max(right.fees),
            rate: left.rate.max(right.rate),
            ..left
        };
        let bid = bid(children.map(|child| Rival { is_own: false, ..Rival::own(child) }).reduce(dearest));
        let is_overdue = self.tip.since(planned.planned_tip) + BLOCKS_TO_MINE >= self.patience_blocks;
        Vec::from_iter((is_overdue || bid.fee(1) == Bid { rival: None, ..bid }.fee(1)).then_some(bid))
    }
}

/// What a new transaction takes the place of.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rival {
    /// With those of its descendants.
    fees: Amount,
    /// What it pays for itself.
    rate: FeeRate,
    is_own: bool,
}

impl Rival {
    pub fn own(entry: &MempoolEntry) -> Self {
        Self { fees: entry.fees.descendant, rate: FeeRate::paid(entry.fees.base, entry.vsize), is_own: true }
    }

    /// The least fee with which a transaction of this size evicts it.
    pub fn price(&self, vbytes: u64) -> Amount {
        // Before version 30, Core wants 1 sat/vB on top of what is replaced. Before version 31, it wants a higher rate too.
        (self.fees + Amount::from_sat(vbytes)).max((self.rate + FeeRate::per_kvb(1)).of(vbytes))
    }
}

/// What a new child must do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bid {
    rate: FeeRate,
    anchor: Anchor,
    parent_fee: Amount,
    parent_vbytes: u64,
    rival: Option<Rival>,
}

impl Bid {
    /// The fee of a child that spends this many confirmed coins.
    pub fn fee(&self, coins: usize) -> Amount {
        let (wanted, limit) = (self.wanted(coins), self.limit());
        wanted.min(limit)
    }

    /// What this many coins must be worth, to pay that and leave change.
    pub fn value_needed(&self, coins: usize) -> Amount {
        (self.fee(coins) + DUST).checked_sub(self.anchor.coin().amount).unwrap_or_default()
    }

    /// Whether a child with this many coins would be refused at the limit, where one with a single coin would not.
    pub fn is_too_large(&self, coins: usize) -> bool {
        self.anchor.child_vbytes(coins) > MAX_CHILD_VBYTES
            || self.wanted(coins) > self.limit() && self.wanted(1) <= self.limit()
    }

    fn wanted(&self, coins: usize) -> Amount {
        let vbytes = self.anchor.child_vbytes(coins);
        let to_evict = self.rival.map_or(Amount::ZERO, |rival| rival.price(vbytes));
        self.less_parents(self.rate.of(self.parent_vbytes + vbytes)).max(to_evict)
    }

    fn limit(&self) -> Amount {
        let (least, cap) = (self.wanted(1), self.less_parents(cap(self.rate, self.parent_vbytes)));
        let is_own = self.rival.is_some_and(|rival| rival.is_own);
        if is_own || least <= self.less_parents(ceiling(self.rate, self.parent_vbytes)) {
            cap.max(least)
        } else {
            cap
        }
    }

    fn less_parents(&self, in_all: Amount) -> Amount {
        in_all.checked_sub(self.parent_fee).unwrap_or_default()
    }
}
