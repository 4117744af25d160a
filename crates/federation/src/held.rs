//! The held deposits. Anyone can make hundreds of thousands, so nothing that runs for each block may pass over them all.
//! Every change goes through [`HeldDeposits::update`], which keeps the sums and indexes that spare such passes.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, Txid, hashes::Hash};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use crate::{
    Height, KeyId, Planned,
    books::Tally,
    coin::Coin,
    deposits::{Held, Place},
    page::Page,
    paged_map::PagedMap,
    steps::step,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HeldDeposits {
    all: PagedMap<OutPoint, Held>,
    /// No snapshot holds this: [`HeldDeposits::reindex`] works it out.
    #[serde(skip)]
    index: Index,
}

/// One key's coins that are kept apart.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Apart {
    coins: OrdSet<Coin>,
    pub(crate) tally: Tally,
}

impl Apart {
    pub(crate) fn largest_first(&self) -> impl Iterator<Item = Coin> {
        self.coins.iter().rev().copied().map(step)
    }
}

#[derive(Clone, Default, PartialEq)]
struct Index {
    /// The sum of all their amounts.
    value: Amount,
    /// None here is empty.
    apart: BTreeMap<KeyId, Apart>,
    /// What is owed for those in moves or among the ordinary coins.
    mixed: Tally,
    /// Those that the custodians have given up.
    lost: Tally,
    /// Each deposit under each of its carriers.
    carried: OrdSet<(Txid, OutPoint)>,
    /// The late ones that name an account and have `min_deposit`, by whether they are among the ordinary coins, and by age.
    late: OrdSet<(bool, Height, OutPoint)>,
    min_deposit: Amount,
}

impl Index {
    /// Counts a deposit in, or out again.
    fn count(&mut self, held: &Held, is_in: bool) {
        fn set<T: Ord + Clone>(set: &mut OrdSet<T>, item: T, is_in: bool) {
            if is_in {
                set.insert(item)
            } else {
                set.remove(&item)
            };
        }
        let add = |sum: Amount, its: Amount| if is_in { sum + its } else { sum - its };
        let tally = |it: &mut Tally, its: Amount| {
            *it =
                Tally { count: if is_in { it.count + 1 } else { it.count - 1 }, amount: add(it.amount, its) }
        };
        let deposit = &held.deposit;
        self.value = add(self.value, deposit.amount);
        match held.place {
            Place::Apart => {
                let apart = self.apart.entry(held.key).or_default();
                set(&mut apart.coins, deposit.coin(), is_in);
                tally(&mut apart.tally, deposit.amount);
                if apart.coins.is_empty() {
                    self.apart.remove(&held.key);
                }
            }
            Place::Moving | Place::Vault(_) => tally(&mut self.mixed, deposit.amount - deposit.fee),
            Place::Lost => tally(&mut self.lost, deposit.amount),
        }
        held.carriers().for_each(|txid| set(&mut self.carried, (txid, deposit.outpoint), is_in));
        if deposit.amount >= self.min_deposit && held.is_late_for_an_account() {
            let has_arrived = matches!(held.place, Place::Vault(_));
            set(&mut self.late, (has_arrived, deposit.height, deposit.outpoint), is_in);
        }
    }
}

fn first_outpoint() -> OutPoint {
    OutPoint::new(Txid::all_zeros(), 0)
}

impl HeldDeposits {
    pub(crate) fn new(min_deposit: Amount) -> Self {
        Self { all: PagedMap::default(), index: Index { min_deposit, ..Index::default() } }
    }

    pub(crate) fn pages(&self) -> Vec<&Page> {
        self.all.pages()
    }

    /// Gives those in a snapshot their pages. `None` if they do not fit.
    pub(crate) fn fill(&mut self, pages: Vec<Page>, min_deposit: Amount) -> Option<()> {
        self.all.fill(pages).map(|()| _ = self.reindex(min_deposit))
    }

    /// Works out what a snapshot leaves out, and says whether that is what was kept.
    pub(crate) fn reindex(&mut self, min_deposit: Amount) -> bool {
        let kept = std::mem::replace(&mut self.index, Index { min_deposit, ..Index::default() });
        self.all.values().for_each(|held| self.index.count(held, true));
        kept == self.index
    }

    /// Follows an amendment.
    pub(crate) fn set_min_deposit(&mut self, min_deposit: Amount) {
        if min_deposit != self.index.min_deposit {
            self.reindex(min_deposit);
        }
    }

    pub(crate) fn get(&self, deposit: &OutPoint) -> Option<&Held> {
        self.all.get(deposit)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Held> {
        self.all.values().map(step)
    }

    pub(crate) fn count(&self) -> usize {
        self.all.len()
    }

    pub(crate) fn value(&self) -> Amount {
        self.index.value
    }

    /// The coins that are kept apart, by key, oldest first.
    pub(crate) fn apart(&self) -> impl Iterator<Item = (KeyId, &Apart)> {
        self.index.apart.iter().map(|(key, apart)| (*key, apart))
    }

    /// Of the deposits that are not kept apart: what is owed, and what is lost.
    pub(crate) fn mixed_and_lost(&self) -> (Tally, Tally) {
        (self.index.mixed, self.index.lost)
    }

    /// Those that this transaction has paid.
    pub(crate) fn paid_by(&self, txid: &Txid) -> impl Iterator<Item = &Held> {
        self.all.range(OutPoint::new(*txid, 0)..=OutPoint::new(*txid, u32::MAX)).map(|(_, held)| step(held))
    }

    /// Those whose money these transactions have carried.
    pub(crate) fn carried_by<'a>(&self, carriers: impl Iterator<Item = &'a Txid>) -> BTreeSet<OutPoint> {
        let of = |txid: &'a Txid| {
            self.index.carried.range((*txid, first_outpoint())..).take_while(move |(its, _)| its == txid)
        };
        carriers.flat_map(of).map(|(_, deposit)| step(*deposit)).collect()
    }

    /// The late ones up to this height that name an account and have `min_deposit`, oldest first: those that are among the
    /// ordinary coins, or the others.
    pub(crate) fn late(&self, have_arrived: bool, through: Height) -> impl Iterator<Item = &Held> {
        let all = self.index.late.range((have_arrived, Height(0), first_outpoint())..);
        all.take_while(move |it| it.0 == have_arrived && it.1 <= through).map(|it| step(&self.all[&it.2]))
    }

    pub(crate) fn insert(&mut self, held: Held) {
        self.index.count(&held, true);
        self.all.set(held.deposit.outpoint, Some(held));
    }

    pub(crate) fn remove(&mut self, deposit: &OutPoint) -> Option<Held> {
        let held = self.all.get(deposit)?.clone();
        self.index.count(&held, false);
        self.all.set(*deposit, None);
        Some(held)
    }

    /// Changes a deposit, if it is held.
    pub(crate) fn update(&mut self, deposit: &OutPoint, change: impl FnOnce(&mut Held)) {
        if let Some(mut held) = self.all.get(deposit).cloned() {
            self.index.count(&held, false);
            change(&mut held);
            self.insert(held);
        }
    }

    /// Records that a move has brought a deposit's money to this key.
    pub(crate) fn arrive(&mut self, deposit: &OutPoint, txid: Txid, key: KeyId) {
        assert!(self.all.contains_key(deposit), "a deposit is not released while it is being moved");
        self.update(deposit, |held| (held.place, held.key) = (Place::Vault(txid), key));
    }

    /// Follows each deposit's money through these transactions of one block. Like a move, they keep it from being
    /// released until they have `seasoned`.
    pub(crate) fn follow<'a>(&mut self, settled: impl Iterator<Item = &'a Planned>, seasoned: Height) {
        let mut spenders = BTreeMap::<Txid, BTreeSet<Txid>>::new();
        for planned in settled {
            for coin in &planned.inputs {
                spenders.entry(coin.outpoint.txid).or_default().insert(planned.txid);
            }
        }
        for deposit in self.carried_by(spenders.keys()) {
            self.update(&deposit, |held| {
                held.usable_from = held.usable_from.max(seasoned);
                let mut open: Vec<Txid> = held.carriers().collect();
                let mut known = BTreeSet::from_iter(held.trail.iter().copied());
                while let Some(txid) = open.pop() {
                    for &spender in spenders.get(&txid).into_iter().flatten() {
                        if known.insert(spender) {
                            held.trail.push(spender);
                            open.push(spender);
                        }
                    }
                }
            });
        }
    }
}
