//! The open batch: accepted withdrawals with their reserved coins, until it closes into a payout.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use super::Draft;
use crate::{
    Epoch, FeeRate, Purpose, Request, Sequence, State, Timestamp, Uptime,
    coin::{Coin, value_of},
    transaction::{DUST, Payment, Size},
};

/// However few coins are free, an accepted withdrawal waits no longer than this for its payout.
pub(crate) const MAX_BATCH_INTERVAL_MS: u64 = 30_000;
/// This long after a payout, no more requests are expected.
const QUIET_MS: u64 = 1_000;
/// The least time between two blocks of an honest bulletin.
const BLOCK_MS: u64 = 25;
/// A batch looks for a coin this many times its expected outflow, as a second input costs half as much again.
const HEADROOM: u64 = 6;

/// A payout that can still grow. Its coins always cover its payments, its fee and one change output.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Batch {
    pub(super) epoch: Epoch,
    pub(super) inputs: Vec<Coin>,
    payments: Vec<Payment>,
    fee_rate: FeeRate,
    /// Its size so far, without change.
    size: Size,
    /// Its coins less its payments.
    surplus: Amount,
    /// When its first request was made.
    opened: Uptime,
    /// How long it has waited while the log's clock stood still, judging by the number of blocks.
    untimed_ms: u64,
}

impl Batch {
    fn new(epoch: Epoch, fee_rate: FeeRate, opened: Uptime) -> Self {
        Self {
            opened,
            untimed_ms: 0,
            epoch,
            inputs: Vec::new(),
            payments: Vec::new(),
            fee_rate,
            size: Size::default(),
            surplus: Amount::ZERO,
        }
    }

    pub(super) fn surplus(&self) -> Amount {
        self.surplus
    }

    fn fee(&self) -> Amount {
        self.fee_rate.of(self.size.with_change(1).vbytes())
    }
}

/// The coins that would pay one request.
pub(crate) struct Funding {
    epoch: Epoch,
    /// Whether the request joins the open batch, rather than starting the next.
    joins: bool,
    coins: Vec<Coin>,
    /// The ledger fees that the reserve would then owe for unclosed batches.
    pub(crate) fees: Amount,
}

/// Why a request cannot be funded.
pub(crate) enum Unfunded {
    /// It could be, once the coins in flight have settled.
    ForNow,
    /// It is more than we hold, or takes more coins than fit one transaction.
    AtAll,
}

impl State {
    /// Chooses coins, and changes nothing. An old key pays only what the active key cannot.
    pub(crate) fn find_funding(&self, request: &Request) -> Result<Funding, Unfunded> {
        let open = self.planner.batch.as_ref().filter(|open| self.can_sign(open.epoch));
        if let Some(funding) = open.and_then(|open| self.fund(open, request, 0)) {
            return Ok(funding);
        }
        let newest_first = self.vault.pools().rev().map(|(epoch, _)| epoch);
        for epoch in newest_first.filter(|epoch| self.can_sign(*epoch)) {
            let joining =
                open.filter(|open| open.epoch == epoch).and_then(|open| self.fund(open, request, usize::MAX));
            let starting = || self.fund(&self.batch_for(request, epoch), request, usize::MAX);
            if let Some(funding) = joining.or_else(starting) {
                return Ok(funding);
            }
        }
        // Could one transaction hold the amount, if what is on its way were one coin under one key?
        let max_inputs = (self.max_vbytes() / Size::INPUT_VBYTES) as usize;
        let largest = self.vault.pools().flat_map(|(_, pool)| pool.largest_first().take(max_inputs));
        let coming = self.arriving_value() + self.young_value();
        let within_reach = largest.map(|coin| coin.amount).sum::<Amount>() + coming;
        let moving = coming > Amount::ZERO || self.vault.pools().count() > 1;
        Err(if moving && within_reach > request.amount { Unfunded::ForNow } else { Unfunded::AtAll })
    }

    /// An empty batch, timed from `request`, so that the wait for a block is not added to the batch's own. Its id is
    /// believed only for where it falls between the last block and this one.
    fn batch_for(&self, request: &Request, epoch: Epoch) -> Batch {
        let made = Uptime(self.uptime.0.saturating_sub(self.now.since(request.id.time())));
        Batch::new(epoch, self.payout_fee_rate(), made.max(self.planner.last_block))
    }

    /// Adds a request to `batch` with at most `max_coins` more coins: the best fit, or else the largest ones.
    fn fund(&self, batch: &Batch, request: &Request, max_coins: usize) -> Option<Funding> {
        let size = batch.size.with_payment(&request.script).with_change(1);
        let fee_with = |coins: usize| batch.fee_rate.of(size.with_inputs(coins).vbytes());
        let need_with = |coins: usize| request.amount + fee_with(coins) + DUST;
        let fits = |coins: usize| coins <= max_coins && size.with_inputs(coins).vbytes() <= self.max_vbytes();

        let mut coins = Vec::new();
        if batch.surplus < need_with(0) {
            let pool = self.vault.pool(batch.epoch).filter(|_| fits(1))?;
            let headroom = self.planner.demand.over(self.params.batch_interval_ms) * HEADROOM;
            coins.extend(pool.best_fit(need_with(1) - batch.surplus + headroom));
            let (mut have, mut largest) = (batch.surplus + value_of(&coins), pool.largest_first());
            while have < need_with(coins.len()) {
                let coin = largest.next().filter(|_| fits(coins.len() + 1))?;
                have += coin.amount;
                coins.push(coin);
            }
        }
        let joins = !batch.payments.is_empty();
        let closing = self.planner.batch.as_ref().filter(|_| !joins).map_or(Amount::ZERO, Batch::fee);
        let fees = fee_with(coins.len()) + closing;
        fits(coins.len()).then_some(Funding { epoch: batch.epoch, joins, coins, fees })
    }

    /// Reserves the coins of an accepted request. Batches close in order, so payouts keep sequence order.
    pub(crate) fn join_batch(&mut self, request: &Request, sequence: Sequence, funding: Funding) {
        if !funding.joins {
            self.close_batch();
        }
        self.vault.take(funding.epoch, &funding.coins);
        self.planner.demand.record(request.amount);
        self.planner.note_activity(self.uptime);
        let batch = self.planner.batch.take().unwrap_or_else(|| self.batch_for(request, funding.epoch));
        let batch = self.planner.batch.insert(batch);
        batch.size = batch.size.with_inputs(funding.coins.len()).with_payment(&request.script);
        batch.surplus = batch.surplus + value_of(&funding.coins) - request.amount;
        batch.inputs.extend(funding.coins);
        batch.payments.push(Payment { sequence, amount: request.amount, script: request.script.clone() });
    }

    /// After a block stamped ahead, the log's clock stands still until real time catches up. Payouts must not.
    pub(super) fn count_block(&mut self) {
        let stood_still = std::mem::replace(&mut self.planner.last_block, self.uptime) == self.uptime;
        if let Some(batch) = self.planner.batch.as_mut().filter(|_| stood_still) {
            batch.untimed_ms += BLOCK_MS;
        }
    }

    pub(super) fn is_batch_due(&self) -> bool {
        let is_full = |batch: &Batch| batch.size.vbytes() >= self.max_vbytes() / 2;
        self.batch_deadline() == Some(self.now) || self.planner.batch.as_ref().is_some_and(is_full)
    }

    /// The first block from this time on closes the open batch. The bulletin times one for it.
    pub fn batch_deadline(&self) -> Option<Timestamp> {
        let batch = self.planner.batch.as_ref()?;
        let (opened, interval_ms) = (batch.opened, self.params.batch_interval_ms);
        let due = self.planner.last_close.map_or(opened, |last| {
            // A request that ends a quiet spell would only wait for company that is unlikely to come.
            let is_alone = opened.since(last) >= QUIET_MS.max(interval_ms);
            (last + self.payout_gap_ms()).max(if is_alone { opened } else { opened + interval_ms })
        });
        Some(self.now + due.since(self.uptime + batch.untimed_ms))
    }

    /// Each payout keeps a coin in flight until it settles. This far apart they tie up at most half of the free ones.
    fn payout_gap_ms(&self) -> u64 {
        let free: u64 = self.vault.pools().map(|(_, pool)| pool.count()).sum();
        (2 * self.planner.settle_ms / free.max(1)).min(MAX_BATCH_INTERVAL_MS)
    }

    /// Whether a batch is open, or the last one closed so lately that the next is expected. The log then keeps its
    /// pace, which also tells when a batch opened if its request's id does not.
    pub(crate) fn is_paying(&self) -> bool {
        let is_recent = |last| self.uptime.since(last) < QUIET_MS;
        self.planner.batch.is_some() || self.planner.last_close.is_some_and(is_recent)
    }

    pub(super) fn close_batch(&mut self) {
        let Some(Batch { epoch, inputs, payments, fee_rate, size, surplus, .. }) = self.planner.batch.take()
        else {
            return;
        };
        self.planner.last_close = Some(self.uptime);
        let pieces = self.piece_count(surplus);
        let change =
            self.cut_into_change(surplus, pieces, size, fee_rate).expect("acceptance left room for change");
        self.launch(Draft { purpose: Purpose::Payout, signer: epoch, inputs, payments, change });
    }
}
