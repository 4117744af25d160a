//! The faults of a hostile ledger. None of them touches a node of the federation.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use bitcoin::Transaction;
use client::api::SignedRequest;
use federation::{Amount, Epoch, FeeRate, State};
use ledger::model::Rate;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use threshold::Secret;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Fault, Kind, World};
use crate::{Role, hostile, lock};

const DUST_COINS: usize = 500;
/// Slow blocks take this many times as long as the federation was told to expect.
const SLOWNESS: u64 = 4;
const PIN_EVERY: Duration = Duration::from_millis(300);
const PINNERS_DEPOSIT: Amount = Amount::from_int_btc(10);

/// What other people bid for block space.
#[derive(Default)]
pub(super) struct Market {
    rate: FeeRate,
    /// What it falls back to.
    lasting: FeeRate,
    rises: u32,
    /// Whether they fill the mempool too, so that whatever pays less is evicted and refused.
    is_crowded: bool,
}

impl World {
    /// Gives the recipient who pins an account to withdraw from.
    pub(super) async fn fund_pinner(&self) -> Result<()> {
        let account = pinners_account().public().into();
        self.recorder.deposit(account, PINNERS_DEPOSIT).await?;
        let has_seasoned = |state: &State| state.available(&account) > Amount::ZERO;
        self.recorder.wait_for("the pinner's deposit", has_seasoned).await.map(drop)
    }

    /// Calls `begin` once the fault is in place, and returns once it has ended. The handover is from `old`.
    pub(super) async fn inflict_from_outside(
        &self,
        fault: &Fault,
        old: Epoch,
        begin: impl FnOnce() -> Instant,
    ) -> Result<()> {
        let (devnet, state) = (&self.machines.devnet, self.recorder.state());
        let rng = &mut ChaCha8Rng::seed_from_u64(fault.size as u64);
        match fault.kind {
            Kind::FeeRise | Kind::Eviction => {
                let rise = self.raise_fees(fault, rng).await?;
                sleep_until(begin()).await;
                self.calm_fees(rise).await?;
            }
            Kind::Pin => {
                // Pinning holds up only a payout that needs a child, so fees rise half-way.
                let end = begin();
                self.pin_until(end - fault.duration() / 2).await?;
                let rise = self.raise_fees(fault, rng).await?;
                self.pin_until(end).await?;
                self.calm_fees(rise).await?;
            }
            Kind::Dust => {
                let key = state.active().expect("the federation is funded").group_key;
                devnet.ledger().pay(&hostile::dust(&key, DUST_COINS, state.params(), rng), true).await?;
                begin();
            }
            Kind::SlowBlocks => {
                self.set_block_interval(SLOWNESS * state.params().block_interval_ms).await?;
                sleep_until(begin() + Duration::from_millis(SLOWNESS * state.params().block_interval_ms))
                    .await;
                self.set_block_interval(state.params().block_interval_ms).await?;
            }
            Kind::Split => {
                let committee = &state.epoch(old).expect("it has been active").committee;
                let is_old = |name: &String| committee.members.iter().any(|card| card.name == *name);
                let (these, those): (Vec<_>, Vec<_>) =
                    devnet.names(Role::Signer).into_iter().partition(is_old);
                let _cuts = self.network.partition(&these, &those, fault.lossy)?;
                begin();
                let has_retired =
                    |state: &State| state.epoch(old).is_some_and(|it| it.retired_time.is_some());
                self.recorder.wait_for("a handover across a split", has_retired).await?;
            }
            kind => unreachable!("{kind:?} is no outsider's doing"),
        }
        Ok(())
    }

    /// Notes that the ledger has just changed under the federation, which gets a few blocks to catch up.
    pub(super) fn note_upset(&self) {
        lock(&self.upsets_us).push(service::now_us());
    }

    /// A reorganisation stops the miner for a moment, and must not find it started again.
    async fn set_block_interval(&self, interval_ms: u64) -> Result<()> {
        let _hands = self.machines.hands().await;
        Ok(self.machines.devnet.ledger().mining(interval_ms).await?)
    }

    /// Returns the number of this rise.
    async fn raise_fees(&self, fault: &Fault, rng: &mut ChaCha8Rng) -> Result<u32> {
        let mut market = self.market.lock().await;
        market.rate = hostile::risen(market.rate, self.recorder.state().params(), rng);
        market.rises += 1;
        if fault.lossy {
            market.lasting = market.rate;
        }
        market.is_crowded |= fault.kind == Kind::Eviction;
        self.set_market(&market).await?;
        self.note_upset();
        Ok(market.rises)
    }

    /// Ends a rise, unless it lasts or another has come since.
    async fn calm_fees(&self, rise: u32) -> Result<()> {
        let mut market = self.market.lock().await;
        if market.rises == rise && market.rate > market.lasting {
            (market.rate, market.is_crowded) = (market.lasting, false);
            self.set_market(&market).await?;
        }
        Ok(())
    }

    async fn set_market(&self, market: &Market) -> Result<()> {
        let (ledger, rate) = (self.machines.devnet.ledger(), market.rate.whole() as f64);
        let share = if rate > 0.0 { 1.0 } else { 0.0 };
        Ok(if market.is_crowded { ledger.crowd(rate).await } else { ledger.fee_market(rate, share).await }?)
    }

    /// Withdraws over and over, and pins each of those payouts once the ledger has it.
    async fn pin_until(&self, end: Instant) -> Result<()> {
        let (client, mut pinned) = (self.machines.devnet.ledger().client(), BTreeSet::new());
        loop {
            let (state, to) = (self.recorder.state(), hostile::pinner().address());
            let (rate, floor) = (self.market.lock().await.rate, client.get_mempool_info().await?.floor);
            for payout in state.vault().flights().map(|flight| &flight.planned).filter(|it| it.is_payout()) {
                let pins = hostile::pin(payout, rate, Rate(floor.to_sat_per_kwu() * 4));
                if !pins.is_empty()
                    && client.get_mempool_entry(payout.txid).await?.is_some()
                    && pinned.insert(payout.txid)
                {
                    for transaction in &pins {
                        self.offer(transaction).await;
                    }
                }
            }
            if Instant::now() >= end {
                return Ok(());
            }
            let (amount, any_price) = (hostile::PINNED_AMOUNT, Some(Amount::MAX_MONEY));
            let request = SignedRequest::new(state.id(), &pinners_account(), &to, amount, any_price);
            self.recorder.withdraw(&request).await;
            sleep(PIN_EVERY).await;
        }
    }

    async fn offer(&self, transaction: &Transaction) {
        let _may_be_refused = self.machines.devnet.ledger().client().send_raw_transaction(transaction).await;
    }
}

fn pinners_account() -> Secret {
    Secret::from_bytes(&[0x70; 32]).expect("it is below the group's order")
}
