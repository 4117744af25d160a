//! Every transaction that pays nobody. A **reshape** spends coins of one key, and gives the active key [pieces](super::pieces).
//!
//! It has three [occasions](Work), and each has its [patience](super::patience). Beyond that nothing is remembered: each
//! review looks at the coins as they are. So late change, deposits in a grace window and rotations on top of one another
//! need no case of their own.
//!
//! A reshape **borrows** its coins until it settles, so reshapes leave a share of the vault free for withdrawals. The
//! share is of value and does not follow demand, since a run on the bridge is just what demand does not predict.

use bitcoin::Amount;

use super::{
    draft::Draft,
    patience::Work,
    pieces::{Bounds, Cut, cut},
};
use crate::{
    Epoch, FeeRate, Height, Purpose, State,
    books::Tally,
    coin::{Coin, value_of},
    transaction::Size,
    vault::{Flight, Pool},
};

/// Planning a whole sweep in one block of the log would stall every node's payouts.
pub(super) const RESHAPES_PER_REVIEW: usize = 8;
/// A slow log must not limit a sweep, so a block may plan one reshape for each such time that it took. That is more than a
/// ledger takes at a block a second.
const MS_PER_RESHAPE: u64 = 8;
/// But no more than this, whatever time its leader has put on it.
const MAX_RESHAPES_PER_REVIEW: usize = 48;
/// What reshapes leave free: a third for a run, and the rest for the change that its payouts tie up. It is under half,
/// so that what has settled under a new key is enough to let the rest of the old key's coins go.
const FREE_PERCENT: u64 = 45;
/// A held coin must be worth this many times a move of its own, or spam would drain the reserve cheaply.
pub(super) const MOVE_WORTH: u64 = 4;
/// Unsettled reshapes fill this many blocks beyond `confirmation_depth`, so that the ledger limits a sweep, and not settlement.
const WINDOW_BLOCKS: u64 = 2;
/// And one more for each of these times that a block does not exceed. Across the world, that is what it takes to sign a
/// sweep, and to agree on its block (journal/192-the-sweep-after-a-loss.md).
const WINDOW_MS: [u64; 2] = [1_000, 2_000];
/// A lack of coins hurries only a key that holds one part in this many of the vault. Dust would help no request, and
/// whoever sent it could otherwise have it swept in a spike.
const HELPFUL_PARTS: u64 = 10;
/// A split that borrows most of the vault waits this long after a payout or a deposit, whose owner may want it back.
const IDLE_MS: u64 = 30_000;

impl State {
    /// Runs at each review, whose block came `block_ms` after the one before.
    pub(super) fn plan_reshapes(&mut self, block_ms: u64) {
        let (settled, market) = (self.settled_height(), self.market_fee_rate());
        if !self.are_fees_too_high() {
            self.recover_what_can_pay();
        }
        let due = self.due_work();
        self.planner.patience.note_rate(settled, market);
        self.planner.patience.note_due(settled, &due);
        if self.are_fees_too_high() {
            return;
        }
        self.plan_moves();
        let earned = (block_ms / MS_PER_RESHAPE) as usize;
        for _ in 0..earned.clamp(RESHAPES_PER_REVIEW, MAX_RESHAPES_PER_REVIEW) {
            let Some(draft) = self.due_work().into_iter().find_map(|work| self.draft_reshape(work)) else {
                return due.into_iter().for_each(|work| self.leave_what_cannot_pay(work));
            };
            self.vault.take(draft.signer, &draft.inputs);
            self.launch(draft);
        }
        self.planner.request_review();
    }

    pub(crate) fn piece(&self) -> Amount {
        self.params.piece_of(self.planner.vault_value)
    }

    fn due_work(&self) -> Vec<Work> {
        let active = self.active_epoch();
        let old = self.epochs().filter(|it| it.epoch < active);
        let old = old.filter(|it| it.retired_time.is_none() || self.vault.pool(it.epoch).is_some());
        let mut due: Vec<Work> = old.map(|record| Work::Sweep(record.epoch)).collect();
        if let Some(pool) = self.vault.pool(active) {
            let (giants, small, half) = self.misshapen(pool);
            due.extend((giants + small > half).then_some(Work::Shape));
            due.extend((pool.count() > self.params.max_coins).then_some(Work::Thin));
        }
        due
    }

    /// What the active key has in giants, what in coins of less than half a piece, and half of its
    /// value. Arriving coins count as in shape until they settle. It passes over twice `pool_coins` coins at most.
    fn misshapen(&self, pool: &Pool) -> (Amount, Amount, Amount) {
        let bounds = self.bounds(Amount::MAX_MONEY);
        let from = |least| pool.smallest_from(least).map(|coin| coin.amount).sum::<Amount>();
        let giants = from(bounds.largest_in_shape() + Amount::ONE_SAT);
        (giants, pool.value() - from(bounds.piece / 2), (pool.value() + self.arriving_value()) / 2)
    }

    fn draft_reshape(&self, work: Work) -> Option<Draft> {
        let signer = if let Work::Sweep(epoch) = work { epoch } else { self.active_epoch() };
        let pool = self.vault.pool(signer)?;
        let is_hurried = work != Work::Thin
            && self.lacks_liquidity()
            && pool.value() >= self.planner.vault_value / HELPFUL_PARTS;
        let is_time = (self.is_time_for(self.planner.patience.due_since(work)?)
            || work == Work::Sweep(signer) && self.is_about_to_freeze(signer))
            && !self.awaits_an_affordable_rate(pool);

        // A key that cannot sign takes nothing from payouts, and its flights must hold up no other key's.
        let loads = || self.vault.loads().filter(|(it, _)| it.signer == signer || self.can_sign(it.signer));
        let all = || loads().filter(|(route, _)| route.is_reshape);
        // Nor may merges that wait for cheap fees hold up a sweep.
        let ahead =
            || all().filter(|(route, _)| signer == self.active_epoch() || route.signer != route.destination);
        let in_transit = WINDOW_MS.iter().filter(|ms| self.params.block_interval_ms <= **ms).count() as u64;
        let window = (self.params.confirmation_depth + WINDOW_BLOCKS + in_transit) * self.params.block_vbytes;
        if ahead().map(|(_, load)| load.vbytes).sum::<u64>() + self.params.max_vbytes() > window {
            return None;
        }
        let free: Amount = self.paying_pools().map(|(_, pool)| pool.value()).sum();
        let kept = (free + all().map(|(_, load)| load.value).sum()) / 100 * FREE_PERCENT;
        let spare = free.checked_sub(kept).unwrap_or_default();
        let bounds = self.bounds(if self.can_sign(signer) { spare } else { Amount::MAX_MONEY });
        let is_alone = ahead().next().is_none();

        let choose = |bounds: Bounds, is_time: bool| match work {
            Work::Sweep(_) => self.choose_sweep(pool, bounds, is_time, is_alone),
            _ if !is_time => None,
            Work::Shape => {
                within_or_beyond(bounds, is_alone && self.may_borrow_all(), |it| self.choose_shape(pool, it))
            }
            Work::Thin => {
                let paying = pool.smallest_from(bounds.fee_rate.of(Size::INPUT_VBYTES) + Amount::ONE_SAT);
                cut(paying.take_while(|coin| coin.amount < bounds.piece / 2), bounds).filter(Cut::is_merge)
            }
        };
        let hurried = (is_hurried && !is_time).then(|| choose(self.in_a_hurry(bounds), true));
        let may_wait = matches!(work, Work::Sweep(_)) && !is_time;
        let excess = || may_wait.then(|| self.choose_excess(pool, bounds, is_alone)).flatten();
        let Cut { inputs, outputs } =
            hurried.flatten().or_else(|| choose(bounds, is_time)).or_else(excess)?;
        let purpose = match work {
            Work::Sweep(_) => Purpose::Sweep,
            _ if outputs.len() > inputs.len() => Purpose::Split,
            _ => Purpose::Merge,
        };
        Some(Draft { purpose, signer, inputs, payments: Vec::new(), change: outputs })
    }

    pub(super) fn bounds(&self, max_value: Amount) -> Bounds {
        let (params, fee_rate) = (&self.params, self.sweep_fee_rate());
        let (max_inputs, max_vbytes) = (params.max_inputs(), params.max_vbytes());
        let (piece, least_output, budget) =
            (self.piece(), params.worth_making(fee_rate), self.spare_reserve());
        Bounds { fee_rate, piece, least_output, max_inputs, max_vbytes, max_value, budget }
    }

    /// Splits and moves add coins, so they leave the reserve what a handover would cost at today's rate.
    pub(super) fn beside_a_handover(&self, bounds: Bounds) -> Bounds {
        bounds.leaving(self.sweep_cost_at(bounds.fee_rate))
    }

    /// Any large account can make requests lack coins, at no cost. So above the usual rate, work that goes only for that
    /// reason leaves the reserve what a handover would cost once fees are back.
    fn in_a_hurry(&self, bounds: Bounds) -> Bounds {
        let usual = self.usual_sweep_fee_rate();
        if usual < bounds.fee_rate { bounds.leaving(self.sweep_cost_at(usual)) } else { bounds }
    }

    /// The rate of reshapes at the median of the remembered rates, or today's if that is less.
    pub(super) fn usual_sweep_fee_rate(&self) -> FeeRate {
        let usual = self.planner.patience.usual_rate().map(|it| self.params.clamp(it + FeeRate::per_vb(1)));
        usual.into_iter().fold(self.sweep_fee_rate(), FeeRate::min)
    }

    /// An old key's coins that are out of shape, and then its pieces. So what stays free meanwhile suits payouts, and is
    /// few coins: the handover ends one settlement after the others have gone.
    fn choose_sweep(&self, pool: &Pool, bounds: Bounds, is_time: bool, is_alone: bool) -> Option<Cut> {
        let is_due = |coin: &Coin| is_time || bounds.is_valuable(coin);
        // A giant that has to stay funds one payout, so the other coins keep their own share free.
        let giant =
            pool.largest_first().next().map(|it| it.amount).filter(|it| *it > bounds.largest_in_shape());
        let its_share = giant.unwrap_or_default() / 100 * (100 - FREE_PERCENT);
        let beside =
            Bounds { max_value: bounds.max_value.checked_sub(its_share).unwrap_or_default(), ..bounds };
        let misshapen = || {
            cut(giants(pool, bounds).take_while(is_due), bounds)
                .or_else(|| cut(small_coins(pool, bounds).take_while(is_due), beside))
        };
        let largest = |bounds| cut(pool.largest_first().take_while(is_due), bounds);
        // A reserve that will run out saves the largest coins first.
        let is_funded = self.can_sweep(pool, bounds.fee_rate);
        is_funded.then(misshapen).flatten().or_else(|| within_or_beyond(bounds, is_alone, largest))
    }

    /// The active key's coins that are out of shape. Small ones are merged only if splits cannot be enough.
    fn choose_shape(&self, pool: &Pool, bounds: Bounds) -> Option<Cut> {
        let split = cut(giants(pool, bounds), self.beside_a_handover(bounds));
        split.filter(|it| it.outputs.len() > it.inputs.len()).or_else(|| {
            let (_, small, half) = self.misshapen(pool);
            cut(small_coins(pool, bounds), bounds).filter(|it| it.is_merge() && small > half)
        })
    }

    fn may_borrow_all(&self) -> bool {
        let is_idle = |last| self.uptime.since(last) > IDLE_MS.max(self.planner.settle_ms);
        self.lacks_liquidity() || self.planner.last_deposit.max(self.planner.last_close).is_none_or(is_idle)
    }

    /// Whether fees are low enough for work that has been due since then.
    fn is_time_for(&self, due: Height) -> bool {
        let (waited, patience) = (self.settled_height().since(due), self.params.sweep_patience_blocks);
        self.planner.patience.accepts(self.market_fee_rate(), waited, patience)
    }

    fn can_sweep(&self, pool: &Pool, rate: FeeRate) -> bool {
        let all = Tally { count: pool.count(), amount: pool.value() };
        self.params.cost_to_sweep(all, rate) <= self.spare_reserve()
    }

    /// Whether the reserve could sweep these coins at a rate that it remembers, but not at today's. Spending it on some of
    /// them now would leave nothing for the others when fees fall. Only an emergency does that.
    pub(super) fn awaits_an_affordable_rate(&self, pool: &Pool) -> bool {
        let would_do = |market| self.can_sweep(pool, self.params.clamp(market + FeeRate::per_vb(1)));
        self.params.sweep_patience_blocks > 0
            && !would_do(self.market_fee_rate())
            && self.planner.patience.lowest_rate().is_some_and(would_do)
    }

    /// Whether a sponsor may raise this stuck reshape now: if it would be planned now, or requests lack coins. Keys that
    /// [hold too much](Self::keys_that_hold_too_much) are waiting too, but otherwise
    /// `waiting` is [`Self::keys_whose_valuables_wait`].
    pub(crate) fn may_bump_reshape(&self, Flight { planned, .. }: &Flight, waiting: &[Epoch]) -> bool {
        let (value, fee) = (value_of(&planned.inputs), self.sweep_fee_rate().of(planned.vbytes));
        let due = self.planner.patience.due_since(Work::Sweep(planned.signer));
        let bounds = self.bounds(value);
        let has_valuables = planned.inputs.iter().any(|coin| bounds.is_valuable(coin));
        let is_urgent = match planned.purpose {
            Purpose::Move { .. } => value >= fee * MOVE_WORTH,
            _ => {
                due.is_some()
                    && (has_valuables
                        || waiting.contains(&planned.signer)
                        || self.is_about_to_freeze(planned.signer))
                    || self.lacks_liquidity() && value >= self.piece() / 2
            }
        };
        !self.are_fees_too_high() && (is_urgent || self.is_time_for(due.unwrap_or(planned.planned_tip)))
    }

    /// The keys that have a valuable coin free, and none on its way. Sweeps of small coins have then borrowed all that
    /// may be borrowed, so they must not wait for cheap fees.
    pub(crate) fn keys_whose_valuables_wait(&self) -> Vec<Epoch> {
        let bounds = self.bounds(Amount::MAX_MONEY);
        let has_one = |pool: &Pool| pool.largest_first().next().is_some_and(|coin| bounds.is_valuable(&coin));
        let mut keys = Vec::from_iter(self.vault.pools().filter(|(_, pool)| has_one(pool)).map(|it| it.0));
        for Flight { planned, .. } in self.vault.flights() {
            if planned.purpose == Purpose::Sweep && bounds.is_valuable(&planned.inputs[0]) {
                keys.retain(|epoch| *epoch != planned.signer);
            }
        }
        keys
    }

    /// Whether this old key has coins that wait for cheaper fees, and the settled height at which they stop waiting.
    pub fn sweep_waits_until(&self, epoch: Epoch) -> Option<Height> {
        let due = self.planner.patience.due_since(Work::Sweep(epoch))?;
        let waits =
            self.vault.pool(epoch).is_some() && !self.is_time_for(due) && !self.is_about_to_freeze(epoch);
        waits.then(|| due + self.params.sweep_patience_blocks)
    }
}

/// Largest first, without those that are too large to borrow.
fn giants(pool: &Pool, bounds: Bounds) -> impl Iterator<Item = Coin> {
    pool.largest_to(bounds.max_value).take_while(move |coin| coin.amount > bounds.largest_in_shape())
}

/// Largest first.
fn small_coins(pool: &Pool, bounds: Bounds) -> impl Iterator<Item = Coin> {
    pool.largest_to(bounds.piece / 2 - Amount::ONE_SAT)
}

/// What `choose` finds within the bounds. If nothing could move otherwise, and `may_exceed`, it takes the fewest coins
/// that will do, however little that leaves free.
pub(super) fn within_or_beyond(
    bounds: Bounds,
    may_exceed: bool,
    choose: impl Fn(Bounds) -> Option<Cut>,
) -> Option<Cut> {
    let beyond = [1, 2, bounds.max_inputs].map(|max_inputs| Bounds {
        max_inputs,
        max_value: Amount::MAX_MONEY,
        ..bounds
    });
    std::iter::once(bounds).chain(beyond.into_iter().filter(|_| may_exceed)).find_map(choose)
}
