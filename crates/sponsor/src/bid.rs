//! Whether a transaction needs a child, and what that pays.

use bitcoin::Amount;
use federation::{
    FeeRate, Height, State,
    transaction::{MAX_CHILD_VBYTES, MAX_VBYTES},
};

use crate::{key::child_vbytes, needs::Need};

/// Of `fee_patience_blocks`, these are kept for getting mined once a pin is evicted.
const BLOCKS_TO_MINE: u64 = 2;

/// The most that a transaction of `vbytes` and its child pay together. It is enough to evict the largest pin that pays
/// less than the market.
pub fn cap(bid: FeeRate, vbytes: u64) -> Amount {
    bid.of(vbytes + MAX_CHILD_VBYTES + child_vbytes(1))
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
    tip: Height,
    patience_blocks: u64,
}

impl Market {
    pub fn of(state: &State) -> Self {
        let bid = state.payout_fee_rate();
        Self {
            enough: state.market_fee_rate().min(bid),
            bid,
            kept_for_payouts: cap(state.params().max_fee_rate, MAX_VBYTES),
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
        self.is_met(need.flight.planned.fee, need.flight.planned.vbytes)
            || need.children.iter().any(|(_, child)| self.is_met(child.fees.ancestor, child.ancestor_vsize))
    }

    /// The bid for a transaction that pays too little. There is none yet if evicting a stranger's child would cost extra:
    /// its maker pays if fees dip meanwhile.
    pub fn bid_for(&self, need: &Need, has_own_child: bool) -> Option<Bid> {
        let planned = &need.flight.planned;
        let rates = need.children.iter().map(|(_, child)| FeeRate::paid(child.fees.base, child.vsize));
        let bid = Bid {
            rate: self.bid,
            parent_fee: planned.fee,
            parent_vbytes: planned.vbytes,
            rival_rate: rates.max().unwrap_or_default(),
            evicted: need.children.iter().map(|(_, child)| child.fees.descendant).max(),
        };
        let is_overdue = self.tip.since(planned.planned_tip) + BLOCKS_TO_MINE >= self.patience_blocks;
        (has_own_child || is_overdue || bid.fee(1) == Bid { evicted: None, ..bid }.fee(1)).then_some(bid)
    }
}

/// What a new child must do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bid {
    rate: FeeRate,
    parent_fee: Amount,
    parent_vbytes: u64,
    /// The highest rate that a child which it evicts pays for itself.
    rival_rate: FeeRate,
    /// The fee of what it takes the place of.
    evicted: Option<Amount>,
}

impl Bid {
    /// The fee of a child that spends this many coins.
    pub fn fee(&self, coins: usize) -> Amount {
        let vbytes = child_vbytes(coins);
        let less_parents = |in_all: Amount| in_all.checked_sub(self.parent_fee).unwrap_or_default();
        // Before version 31, Core wants a replacement's own rate above that of what it replaces.
        let to_outrank =
            self.evicted.map_or(Amount::ZERO, |_| (self.rival_rate + FeeRate::per_kvb(1)).of(vbytes));
        // Before version 30, Core wants 1 sat/vB on top of what is replaced.
        let to_evict = self.evicted.map_or(Amount::ZERO, |fee| fee + Amount::from_sat(vbytes));
        let wanted = less_parents(self.rate.of(self.parent_vbytes + vbytes)).max(to_evict).max(to_outrank);
        wanted.min(less_parents(cap(self.rate, self.parent_vbytes)))
    }
}
