//! Depositors' balances.
//!
//! The opening balances file is a run of 40-byte records in ascending order of account: the account, then its
//! balance as 8 big-endian bytes. Those accounts stay in one sorted array that all clones and snapshots share,
//! which costs 40 bytes an account where a hash map costs 86.

use std::{io::Read, sync::Arc};

use bitcoin::Amount;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{Digest, Key, genesis::BalancesFile};

/// Every account's balance.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Accounts {
    #[serde(skip)]
    opening: Arc<Vec<Key>>,
    /// The current balances of `opening`, in the same order.
    opening_balances: Vector<Amount>,
    #[serde(deserialize_with = "crate::decode_map")]
    later: OrdMap<Key, Amount>,
    total: Amount,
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
        let mut keys: Vec<Key> = Vec::with_capacity(expected.accounts.min(1 << 24) as usize);
        let (mut balances, mut total, mut hash) = (Vector::new(), Amount::ZERO, Sha256::new());
        for _ in 0..expected.accounts {
            let (mut account, mut balance) = (Key::default(), [0; 8]);
            file.read_exact(&mut account.0)?;
            file.read_exact(&mut balance)?;
            hash.update(account.0);
            hash.update(balance);
            if keys.last().is_some_and(|last| *last >= account) {
                return Err(BadBalances::Order(account));
            }
            let balance = Amount::from_sat(u64::from_be_bytes(balance));
            total = add_money(total, balance)?;
            keys.push(account);
            balances.push_back(balance);
        }
        if Digest(hash.finalize().into()) != expected.sha256 || total != expected.total {
            return Err(BadBalances::Mismatch);
        }
        Ok(Self { opening: Arc::new(keys), opening_balances: balances, later: OrdMap::new(), total })
    }

    /// An account's balance, or `None` if it has never had one.
    pub fn balance(&self, account: &Key) -> Option<Amount> {
        match self.opening.binary_search(account) {
            Ok(index) => Some(self.opening_balances[index]),
            Err(_) => self.later.get(account).copied(),
        }
    }

    /// How many accounts there are.
    pub fn count(&self) -> usize {
        self.opening.len() + self.later.len()
    }

    /// The sum of all balances, as kept along the way.
    pub fn total(&self) -> Amount {
        self.total
    }

    /// The sum of all balances, added up afresh.
    pub(crate) fn recount(&self) -> Amount {
        self.opening_balances.iter().chain(self.later.values()).copied().sum()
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
        match self.opening.binary_search(&account) {
            Ok(index) => &mut self.opening_balances[index],
            Err(_) => self.later.entry(account).or_default(),
        }
    }

    /// Gives accounts from a snapshot the opening keys, which snapshots leave out. False if they do not fit.
    pub(crate) fn share_keys_of(&mut self, other: &Self) -> bool {
        self.opening = Arc::clone(&other.opening);
        self.opening.len() == self.opening_balances.len()
    }
}
