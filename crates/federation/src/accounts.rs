//! Depositors' balances.
//!
//! The opening balances file is a run of 40-byte records in ascending order of account: the account, then its
//! balance as 8 big-endian bytes. They stay in one sorted array that all clones and snapshots share, which costs
//! 40 bytes an account where a hash map costs 86. Only the balances that have changed since are copied on write.

use std::{io::Read, sync::Arc};

use bitcoin::Amount;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{Digest, Key, genesis::BalancesFile};

/// Every account's balance.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Accounts {
    #[serde(skip)]
    opening: Arc<Opening>,
    /// Balances that replace those in `opening`, by their place there.
    #[serde(deserialize_with = "crate::decode_map")]
    changed: OrdMap<usize, Amount>,
    #[serde(deserialize_with = "crate::decode_map")]
    later: OrdMap<Key, Amount>,
    total: Amount,
    /// How many requests each account has had refused since its balance last changed, if any.
    #[serde(deserialize_with = "crate::decode_map")]
    refusals: OrdMap<Key, u32>,
}

#[derive(Default)]
struct Opening {
    records: Vec<(Key, Amount)>,
    /// Where the keys with each first two bytes start. It spares a search its first 16 steps, and their cache misses.
    starts: Vec<usize>,
}

impl Opening {
    fn new(records: Vec<(Key, Amount)>) -> Self {
        let start = |wanted| records.partition_point(|(key, _)| prefix(key) < wanted);
        Self { starts: (0..=1 << 16).map(start).collect(), records }
    }

    fn place(&self, account: &Key) -> Option<usize> {
        let &[start, end] = self.starts.get(prefix(account)..)?.first_chunk()?;
        Some(start + self.records[start..end].binary_search_by(|(key, _)| key.cmp(account)).ok()?)
    }
}

fn prefix(key: &Key) -> usize {
    u16::from_be_bytes([key.0[0], key.0[1]]).into()
}

/// Why opening balances cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadBalances {
    #[error("cannot read the opening balances: {0}")]
    Read(#[from] std::io::Error),
    #[error("the opening balances list account {0} twice, or out of order")]
    Order(Key),
    #[error("the opening balances come to more than 21 million coins")]
    Total,
    #[error("the opening balances are not the ones that the genesis file names")]
    Mismatch,
}

impl BalancesFile {
    /// Encodes opening balances: the description for the genesis file, and the bytes to store as `file`.
    pub fn encode(file: &str, mut balances: Vec<(Key, Amount)>) -> Result<(Self, Vec<u8>), BadBalances> {
        balances.sort_unstable();
        if let Some(pair) = balances.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(BadBalances::Order(pair[0].0));
        }
        let mut bytes = Vec::with_capacity(40 * balances.len());
        let mut total = Amount::ZERO;
        for (account, balance) in &balances {
            total = add_money(total, *balance)?;
            bytes.extend(account.0);
            bytes.extend(balance.to_sat().to_be_bytes());
        }
        let sha256 = Digest(Sha256::digest(&bytes).into());
        Ok((Self { file: file.into(), sha256, accounts: balances.len() as u64, total }, bytes))
    }
}

fn add_money(total: Amount, more: Amount) -> Result<Amount, BadBalances> {
    total.checked_add(more).filter(|sum| *sum <= Amount::MAX_MONEY).ok_or(BadBalances::Total)
}

impl Accounts {
    /// Reads the opening balances that `expected` describes. Give it a buffered reader.
    pub fn opening(expected: &BalancesFile, mut file: impl Read) -> Result<Self, BadBalances> {
        let mut records: Vec<(Key, Amount)> = Vec::with_capacity(expected.accounts.min(1 << 24) as usize);
        let (mut total, mut hash) = (Amount::ZERO, Sha256::new());
        for _ in 0..expected.accounts {
            let (mut account, mut balance) = (Key::default(), [0; 8]);
            file.read_exact(&mut account.0)?;
            file.read_exact(&mut balance)?;
            hash.update(account.0);
            hash.update(balance);
            if records.last().is_some_and(|(last, _)| *last >= account) {
                return Err(BadBalances::Order(account));
            }
            let balance = Amount::from_sat(u64::from_be_bytes(balance));
            total = add_money(total, balance)?;
            records.push((account, balance));
        }
        if Digest(hash.finalize().into()) != expected.sha256 || total != expected.total {
            return Err(BadBalances::Mismatch);
        }
        Ok(Self { opening: Arc::new(Opening::new(records)), total, ..Self::default() })
    }

    /// An account's balance, or `None` if it has never had one.
    pub fn balance(&self, account: &Key) -> Option<Amount> {
        match self.opening.place(account) {
            Some(place) => Some(*self.changed.get(&place).unwrap_or(&self.opening.records[place].1)),
            None => self.later.get(account).copied(),
        }
    }

    /// How many of an account's requests have been refused since its balance last changed, which always costs a fee.
    ///
    /// No rule depends on this. Queues serve the account with the fewest first, so one whose requests come to nothing
    /// sinks behind those that pay. A request is refused only once, so no replay adds to it.
    pub fn refusals(&self, account: &Key) -> u32 {
        self.refusals.get(account).copied().unwrap_or(0)
    }

    pub(crate) fn count_refusal(&mut self, account: Key) {
        // A lying leader can order the requests of any number of strangers.
        if self.balance(&account).is_some() {
            self.refusals.insert(account, self.refusals(&account).saturating_add(1));
        }
    }

    /// The sum of all balances, as kept along the way.
    pub fn total(&self) -> Amount {
        self.total
    }

    /// The sum of all balances, added up afresh.
    pub(crate) fn recount(&self) -> Amount {
        let opening = self.opening.records.iter().enumerate();
        let current = opening.map(|(place, (_, balance))| self.changed.get(&place).unwrap_or(balance));
        current.chain(self.later.values()).copied().sum()
    }

    pub(crate) fn credit(&mut self, account: Key, amount: Amount) {
        *self.balance_mut(account) += amount;
        self.total += amount;
    }

    /// The caller has checked the balance.
    pub(crate) fn debit(&mut self, account: Key, amount: Amount) {
        *self.balance_mut(account) -= amount;
        self.total -= amount;
    }

    fn balance_mut(&mut self, account: Key) -> &mut Amount {
        self.refusals.remove(&account);
        match self.opening.place(&account) {
            Some(place) => self.changed.entry(place).or_insert(self.opening.records[place].1),
            None => self.later.entry(account).or_default(),
        }
    }

    /// Gives accounts from a snapshot the opening balances, which snapshots leave out. False if they do not fit.
    pub(crate) fn share_opening_of(&mut self, other: &Self) -> bool {
        self.opening = Arc::clone(&other.opening);
        self.changed.get_max().is_none_or(|(place, _)| *place < self.opening.records.len())
    }
}
