//! How a handover will go: the planner itself runs ahead on a copy of the state, against an imagined ledger. No rule reads this.
//!
//! On that ledger fees, withdrawals and members stay as they are today, and blocks come evenly. Whatever is planned is signed
//! at once, and mined before what pays the market's rate. Nobody pays an old address any more.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bitcoin::{Amount, BlockHash, OutPoint, hashes::Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Chunk, Flaw, Observation, Output, Summary};
use crate::{
    Epoch, Event, Height, Planned, Purpose, State, books::Tally, ceremony::Ceremony, coin::Coin,
    vault::Flight,
};

/// What a handover will take, at the fees and the load of the moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Forecast {
    /// The ledger's height at that moment.
    pub tip: Height,
    /// The height by which 99% of what old keys held in the books then has moved, by value. Null, as are the next two, if that takes over 5,000 blocks.
    pub value_moved: Option<Height>,
    /// The same by the number of coins.
    pub coins_moved: Option<Height>,
    /// The height at which the last old key retires.
    pub retired: Option<Height>,
    /// What the reserve pays for the sweeps that are still to be planned.
    #[schema(value_type = u64)]
    pub cost: Amount,
}

impl Forecast {
    /// How far it looks: five weeks on Bitcoin.
    pub const HORIZON_BLOCKS: u64 = 5_000;
}

/// Payouts take coins for this many blocks. By then the new key has enough to pay alone, or the sweep waits for far longer.
const PAYING_BLOCKS: u64 = 64;

/// The ledger's blocks that have not settled, with our transactions in them.
type Unsettled = BTreeMap<Height, Vec<Arc<Planned>>>;

impl State {
    /// The handover that a rotation would begin now. This and [`Self::forecast`] take as long as planning the sweep does.
    pub fn forecast_rotation(&self) -> Option<Forecast> {
        let (mut next, active) = (self.clone(), self.active()?);
        let mut ceremony = Ceremony::clone(self.ceremony(active.ceremony)?);
        let seen = Observation { tip: self.tip(), fee_rate: Some(self.estimated_fee_rate()) };
        ceremony.ready.values_mut().for_each(|its| *its = seen);
        ceremony.epoch = active.epoch + 1;
        let key_id = next.epochs.watch(active.group_key, ceremony.epoch);
        next.activate(&ceremony, key_id);
        let presumed = next.presume_unsettled_deposits();
        next.forecast_beside(presumed)
    }

    /// The handover that is under way, if one is. Nothing can be foreseen in a halt.
    pub fn forecast(&self) -> Option<Forecast> {
        self.forecast_beside(BTreeMap::new())
    }

    /// The `presumed` coins take time and money like any. But they are no part of the 99%, which a guess of a few coins could
    /// move by all the time that young coins wait.
    fn forecast_beside(&self, mut presumed: BTreeMap<OutPoint, Amount>) -> Option<Forecast> {
        self.unretired_epochs().nth(1).filter(|_| !self.is_halted())?;
        let tip = self.tip().max(self.settled_height());
        let mut forecast =
            Forecast { tip, value_moved: None, coins_moved: None, retired: None, cost: Amount::ZERO };
        let (mut state, mut unsettled, mut at_first) = (self.clone(), Unsettled::new(), None);
        let (span_ms, block_ms) = (self.payouts_span_ms(), self.params.block_interval_ms);
        let payouts_vbytes = self.vault.payout_vbytes() * block_ms / span_ms;
        let room = self.params.block_vbytes - payouts_vbytes.min(self.params.block_vbytes / 2);
        let amounts = Vec::from_iter(self.payouts_in_flight().map(Planned::paid));
        let payouts_in = |blocks: u64| blocks.min(PAYING_BLOCKS) * amounts.len() as u64 * block_ms / span_ms;
        state.presume_the_present();
        for height in (self.settled_height().0..=tip.0 + Forecast::HORIZON_BLOCKS).map(Height) {
            if height > self.settled_height() {
                // The payouts of the next block are in flight already.
                let room = if height <= tip + 1 { self.params.block_vbytes } else { room };
                let block = state.mine(height, room, &unsettled);
                block.iter().flat_map(|it| &it.inputs).for_each(|coin| _ = presumed.remove(&coin.outpoint));
                unsettled.insert(height, block);
            }
            if height < tip {
                continue;
            }
            let mut left = state.left_under_old_keys(&unsettled);
            left.count = left.count.saturating_sub(presumed.len() as u64);
            left.amount = left.amount.checked_sub(presumed.values().copied().sum()).unwrap_or_default();
            let all: Tally = *at_first.get_or_insert(left);
            forecast.value_moved =
                forecast.value_moved.or((left.amount <= all.amount / 100).then_some(height));
            forecast.coins_moved = forecast.coins_moved.or((left.count <= all.count / 100).then_some(height));
            state.settlement.tip = height;
            while unsettled.len() as u64 >= self.params.confirmation_depth
                && let Some((deep, ours)) = unsettled.pop_first()
            {
                let ahead_ms = deep.since(tip) * self.params.block_interval_ms;
                state.settle_imagined(deep, if deep > tip { self.now.0 + ahead_ms } else { 0 }, &ours);
            }
            forecast.cost += state.plan_all();
            if state.unretired_epochs().count() == 1 {
                return Some(Forecast { retired: Some(height), ..forecast });
            }
            for number in payouts_in(height.since(tip))..payouts_in(height.since(tip) + 1) {
                state.imagine_a_payout(amounts[number as usize % amounts.len()]);
            }
        }
        Some(forecast)
    }

    fn payouts_in_flight(&self) -> impl Iterator<Item = &Planned> {
        self.vault.flights().filter(|it| it.holds_back_payouts() && !it.orphaned).map(|it| &*it.planned)
    }

    /// The time in which those were asked for.
    fn payouts_span_ms(&self) -> u64 {
        let span_ms =
            self.payouts_in_flight().next().map_or(0, |oldest| self.uptime.since(oldest.planned_at));
        span_ms.max(self.params.block_interval_ms * self.params.confirmation_depth / 2).max(1)
    }

    /// Fills in what the log has yet to learn: absent members stay away, and the others report at once.
    fn presume_the_present(&mut self) {
        let present =
            self.settlement.reports.clone().into_iter().filter(|(member, _)| self.is_present(member));
        let renewed = present.map(|(member, mut heard)| {
            Arc::make_mut(&mut heard.report).position = self.position;
            (member, heard)
        });
        self.settlement.reports = renewed.collect();
        self.presume_grace_tips();
        self.close_batch();
    }

    /// Our transactions in a block with this much room. Payouts outbid the others.
    fn mine(&self, height: Height, mut room: u64, unsettled: &Unsettled) -> Vec<Arc<Planned>> {
        let mined = BTreeSet::from_iter(unsettled.values().flatten().map(|planned| planned.number));
        let is_bid = |flight: &Flight| {
            let Planned { fee, vbytes, purpose, .. } = &*flight.planned;
            *purpose == Purpose::Payout
                || *fee >= self.market_fee_rate().of(*vbytes)
                || self.may_bump_reshape(flight, &[])
        };
        let can_sign = |epoch: &Epoch| {
            let holders = self.holders(*epoch);
            self.able_members(holders.epoch) >= holders.committee.threshold()
        };
        let signers = BTreeSet::from_iter(self.epochs().map(|it| it.epoch).filter(can_sign));
        let lost = self.vault.lost_with_deposits();
        let waiting = self.vault.flights().filter(|flight| {
            let Planned { number, planned_tip, signer, txid, .. } = &*flight.planned;
            let is_valid = signers.contains(signer) && !lost.contains(txid);
            *planned_tip < height && !mined.contains(number) && is_valid && is_bid(flight)
        });
        let mut block = Vec::from_iter(waiting.map(|flight| Arc::clone(&flight.planned)));
        block.sort_by_key(|planned| !planned.is_payout());
        // Imagined payouts have had their room.
        let vbytes = |it: &Planned| if it.is_payout() && it.payments.is_empty() { 0 } else { it.vbytes };
        block.retain(|planned| room.checked_sub(vbytes(planned)).map(|left| room = left).is_some());
        block
    }

    /// The coins that the ledger has under the keys that are to retire.
    fn left_under_old_keys(&self, unsettled: &Unsettled) -> Tally {
        let is_old = |epoch: Epoch| epoch < self.active_epoch() && !self.is_retired(epoch);
        let mined = BTreeSet::from_iter(unsettled.values().flatten().map(|planned| planned.number));
        let free = self
            .vault
            .pools()
            .map(|(epoch, pool)| (epoch, Tally { count: pool.count(), amount: pool.value() }));
        let young = self.young_tallies().iter().map(|(epoch, tally)| (*epoch, *tally));
        let flying =
            self.vault.flights().map(|Flight { planned, .. }| match mined.contains(&planned.number) {
                true => (planned.destination, planned.change.iter().copied().collect()),
                false => (planned.signer, planned.inputs.iter().map(|coin| coin.amount).collect()),
            });
        let old = free.chain(young).chain(flying).filter(|(epoch, _)| is_old(*epoch));
        let mut left = Tally::default();
        old.for_each(|(_, coins)| left += coins);
        left
    }

    fn settle_imagined(&mut self, height: Height, time_ms: u64, ours: &[Arc<Planned>]) {
        let output = |planned: &Planned, Coin { outpoint, amount, .. }| {
            let key = self.activated(planned.destination).key_id;
            Output { outpoint, amount, key, memo: None, flaw: Flaw::None }
        };
        let outputs = ours.iter().filter_map(|it| Some(output(it, it.change_coins().next()?))).collect();
        let (hash, time_s) = (BlockHash::all_zeros(), (time_ms / 1_000) as u32);
        let block = Summary { height, hash, parent: hash, time_s, chunks: Vec::new() };
        self.start_grace_windows(&block);
        self.settle_block(&block, &[Arc::new(Chunk { height, outputs })]);
    }

    /// Lets the planner do all that it would before the ledger's next block, and gives what its sweeps cost.
    fn plan_all(&mut self) -> Amount {
        while self.is_review_due() {
            self.plan();
        }
        let cost = |event| match event {
            Event::Planned { transaction } if transaction.purpose == Purpose::Sweep => transaction.cost(),
            _ => Amount::ZERO,
        };
        self.events.drain(..).map(cost).sum()
    }
}
