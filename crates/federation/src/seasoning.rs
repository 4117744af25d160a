//! A deposit is credited when it settles, but its coin is **young** until `seasoning_blocks` more have settled.
//!
//! Nothing spends, moves or releases a young coin. So a rewind of up to that many blocks removes no outsider's
//! transaction that one of ours depends on, and ours can always be sent again: the loss is the deposit alone.
//!
//! Nor can its account withdraw that credit. If it could, it would be paid with old coins and could pay them back in,
//! until the whole vault was young. As it is, the coins that are not young cover all that is **available**.
//!
//! Credited coins wait here, outside the pools. A held coin that is kept apart waits in its record, until `Held::usable_from`.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Height, Key, State, books::Tally, coin::Coin};

/// The credited coins that are young.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct YoungCoins {
    /// By the height of their block.
    #[serde(deserialize_with = "crate::decode_map")]
    coins: OrdMap<(Height, OutPoint), (Epoch, Coin)>,
    /// No tally here is empty.
    tallies: BTreeMap<Epoch, Tally>,
    /// What accounts were credited for them, by the height of its block. A rewind makes none of it available sooner.
    #[serde(deserialize_with = "crate::decode_map")]
    credits: OrdMap<(Height, Key), Amount>,
    /// The sum of each account's, if it has any.
    #[serde(deserialize_with = "crate::decode_map")]
    credit_of: OrdMap<Key, Amount>,
}

impl YoungCoins {
    fn remove(&mut self, place: &(Height, OutPoint)) -> (Epoch, Coin) {
        let (epoch, coin) = self.coins.remove(place).expect("the caller has seen it");
        let tally = self.tallies.get_mut(&epoch).expect("every young coin is tallied");
        *tally = Tally { count: tally.count - 1, amount: tally.amount - coin.amount };
        if tally.count == 0 {
            self.tallies.remove(&epoch);
        }
        (epoch, coin)
    }
}

impl State {
    /// The credited coins that are young, oldest first.
    pub fn young_coins(&self) -> impl Iterator<Item = (Epoch, Coin)> {
        self.young.coins.values().copied()
    }

    /// Their tally, for each epoch that has any.
    pub fn young_tallies(&self) -> &BTreeMap<Epoch, Tally> {
        &self.young.tallies
    }

    pub(crate) fn young_value(&self) -> Amount {
        self.young.tallies.values().map(|tally| tally.amount).sum()
    }

    /// The settled height at which this epoch's youngest coin can be spent, if any that it must hand over is young.
    pub fn seasoned_at(&self, epoch: Epoch) -> Option<Height> {
        let youngest = |_| self.young.coins.iter().rfind(|(_, (its, _))| *its == epoch);
        let ((height, _), _) = self.young.tallies.get(&epoch).and_then(youngest)?;
        Some(*height + self.params.seasoning_blocks)
    }

    /// Starts the wait of a coin in the block that is being settled. One that settles again waits afresh.
    pub(crate) fn season(&mut self, epoch: Epoch, coin: Coin) {
        let place = (self.settled_height(), coin.outpoint);
        if self.young.coins.contains_key(&place) {
            return self.vault.copies.push((epoch, coin));
        }
        self.young.coins.insert(place, (epoch, coin));
        self.young.tallies.entry(epoch).or_default().add(coin.amount);
    }

    /// For a forecast: as if the blocks that have not settled held the same deposits as the last ones that have. Gives those coins.
    pub(crate) fn presume_unsettled_deposits(&mut self) -> BTreeMap<OutPoint, Amount> {
        let mut presumed = BTreeMap::new();
        let (settled, blocks) = (self.settled_height(), self.tip().since(self.settled_height()));
        let newest_first = self.young.coins.clone().into_iter().rev();
        for ((height, old), (epoch, coin)) in newest_first.take_while(|((at, _), _)| *at + blocks > settled) {
            let outpoint = OutPoint { vout: !old.vout, ..old };
            self.young.coins.insert((height + blocks, outpoint), (epoch, Coin { outpoint, ..coin }));
            self.young.tallies.entry(epoch).or_default().add(coin.amount);
            presumed.extend(
                (epoch < self.active_epoch() && !self.is_retired(epoch)).then_some((outpoint, coin.amount)),
            );
        }
        presumed
    }

    /// What an account may withdraw now, fees included: its balance, less the credit for coins that are young.
    pub fn available(&self, account: &Key) -> Amount {
        let young = self.young.credit_of.get(account).copied().unwrap_or_default();
        self.accounts.balance(account).unwrap_or_default() - young
    }

    /// Starts the wait of what an account is credited in the block that is being settled.
    pub(crate) fn season_credit(&mut self, account: Key, credit: Amount) {
        *self.young.credits.entry((self.settled_height(), account)).or_default() += credit;
        *self.young.credit_of.entry(account).or_default() += credit;
    }

    /// Hands the coins that have waited long enough to their pools, and makes their credit available.
    pub(crate) fn pool_seasoned_coins(&mut self) {
        while let Some(&((height, account), credit)) = self.young.credits.get_min()
            && height + self.params.seasoning_blocks <= self.settled_height()
        {
            self.young.credits.remove(&(height, account));
            let left = self.young.credit_of.remove(&account).unwrap_or_default() - credit;
            if left > Amount::ZERO {
                self.young.credit_of.insert(account, left);
            }
        }
        let before = self.young.coins.len();
        while let Some(&(place, _)) = self.young.coins.get_min()
            && place.0 + self.params.seasoning_blocks <= self.settled_height()
        {
            let (epoch, coin) = self.young.remove(&place);
            self.vault.add(epoch, coin);
        }
        self.checkpoints.count_matured((before - self.young.coins.len()) as u64);
    }

    /// After a rewind, hands the coins of lost blocks to their pools, for `Vault::orphan` to set aside with the others.
    pub(crate) fn pool_lost_young_coins(&mut self) {
        while let Some(&(place, _)) = self.young.coins.get_max()
            && place.0 > self.settled_height()
        {
            let (epoch, coin) = self.young.remove(&place);
            self.vault.add(epoch, coin);
        }
    }
}
