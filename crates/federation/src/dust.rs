//! Held deposits that can never be worth moving. Anyone can make millions, so beyond the first few the state keeps only
//! their totals and their addresses, and gateways keep the list. The motion that releases one must therefore say what it was.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

pub use crate::motion::Dust;
use crate::{
    AddressNumber, Epoch, Event, Height, Key, KeyId, State,
    books::{Tally, signed},
    coin::Deposit,
    epochs::WatchedKey,
    governance::Objection,
};

/// With this many held deposits on record, further dust is only counted.
pub const MAX_RECORDED: usize = 1_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CountedDust {
    pub(crate) tallies: BTreeMap<KeyId, Tally>,
    /// Every deposit that a motion has released by name. Only votes add to it.
    pub(crate) released: OrdSet<OutPoint>,
}

/// The addresses that counted dust may lie at.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DustAddresses {
    /// Each has taken a payment of its own, and only watched ones can be paid.
    noted: OrdSet<(KeyId, AddressNumber)>,
    /// Rules 4 noted none. So for each key that had such dust then, this is the last address that was watched.
    presumed: BTreeMap<KeyId, AddressNumber>,
}

impl DustAddresses {
    fn contains(&self, key: KeyId, number: AddressNumber) -> bool {
        self.noted.contains(&(key, number)) || self.presumed.get(&key) >= Some(&number)
    }
}

impl CountedDust {
    pub(crate) fn value(&self) -> Amount {
        self.tallies.values().map(|tally| tally.amount).sum()
    }

    /// Takes one deposit off a tally, unless that cannot hold it.
    fn take(&mut self, key: KeyId, amount: Amount) -> Option<()> {
        let tally = self.tallies.get_mut(&key)?;
        *tally = Tally { count: tally.count.checked_sub(1)?, amount: tally.amount.checked_sub(amount)? };
        Some(())
    }
}

impl State {
    /// Whether any held deposit has no record.
    pub fn has_counted_dust(&self) -> bool {
        self.dust.tallies.values().any(|tally| tally.count > 0)
    }

    /// What is only counted, for each key that has any.
    pub fn counted_dust(&self) -> impl Iterator<Item = (KeyId, &WatchedKey, Tally)> {
        let tallies = self.dust.tallies.iter().filter(|(_, tally)| tally.count > 0);
        tallies.map(|(key, tally)| (*key, self.watched_key(*key).expect("it was paid"), *tally))
    }

    /// The output keys of the addresses that are noted for counted dust that is still owed.
    pub fn counted_dust_keys(&self) -> impl Iterator<Item = Key> {
        self.counted_dust().filter(|(id, ..)| !self.is_forfeited(*id)).flat_map(|(id, watched, _)| {
            let paid =
                self.dust_addresses.noted.range((id, AddressNumber(0))..=(id, AddressNumber(u32::MAX)));
            watched
                .key
                .at_each(&Vec::from_iter(paid.map(|(_, number)| *number)))
                .expect("a ceremony has made the key")
        })
    }

    pub(crate) fn count_dust(&mut self, key: KeyId, deposit: &Deposit) {
        self.dust.tallies.entry(key).or_default().add(deposit.amount);
        self.dust_addresses.noted.insert((key, deposit.number));
    }

    /// If this key had counted dust under rules 4, that may lie at any address up to this one.
    pub fn last_presumed_dust_address(&self, key: KeyId) -> Option<AddressNumber> {
        self.dust_addresses.presumed.get(&key).copied()
    }

    pub(crate) fn presume_dust_addresses(&mut self) {
        let last = AddressNumber(self.settlement.watched_addresses);
        self.dust_addresses.presumed = self.counted_dust().map(|(key, ..)| (key, last)).collect();
    }

    /// Whether a deposit of this amount that is held now gets no record.
    pub(crate) fn is_only_counted(&self, amount: Amount) -> bool {
        self.held.count() >= MAX_RECORDED && amount < self.params.min_deposit.min(self.least_ever_moved())
    }

    /// Whether the custodians could release this dust now, if it is as stated.
    pub fn is_dust_releasable(&self, outpoint: &OutPoint, epoch: Epoch, height: Height) -> bool {
        self.epoch(epoch).is_some()
            && !self.is_halted()
            && !self.vault.is_orphan(&outpoint.txid)
            && self.settled_height().0.checked_sub(height.0) >= Some(self.params.seasoning_blocks)
    }

    /// The custodians vouch for what each deposit was. Whatever they state, the reserve pays no more than a disbursement could.
    pub(crate) fn check_dust(&self, all: &[Dust]) -> Result<(), Objection> {
        let (mut left, mut cost) = (self.dust.clone(), Amount::ZERO);
        for &Dust { outpoint, amount, epoch, number, height, .. } in all {
            let is_other = self.held.get(&outpoint).is_some() || left.released.contains(&outpoint);
            let key = self.epoch(epoch).filter(|_| !is_other && amount < self.params.min_deposit);
            let key = key.filter(|record| self.dust_addresses.contains(record.key_id, number));
            key.and_then(|record| left.take(record.key_id, amount)).ok_or(Objection::NotHeld(outpoint))?;
            if !self.is_dust_releasable(&outpoint, epoch, height) {
                return Err(Objection::NotMoved(outpoint));
            }
            cost += amount - self.deposit_fee(amount);
        }
        if cost > self.disbursable() { Err(Objection::Reserve(self.disbursable())) } else { Ok(()) }
    }

    /// Its coin is left, at the reserve's expense. So no false statement can put a coin that does not exist into a sweep.
    pub(crate) fn release_dust(&mut self, &Dust { outpoint, amount, epoch, number, height, account }: &Dust) {
        let key = self.activated(epoch).key_id;
        self.dust.take(key, amount).expect("the motion was checked");
        self.dust.released.insert(outpoint);
        let deposit = Deposit { outpoint, amount, fee: Amount::ZERO, account: None, epoch, height, number };
        let coin = deposit.coin();
        let deposit = self.credit(account, deposit);
        self.reserve -= signed(amount);
        self.emit(Event::DepositReleased { deposit, account });
        self.emit(Event::CoinLeft { epoch, coin });
    }
}
