//! Depositors' balances, and the owners of numbered addresses.
//!
//! The opening balances file is a run of 40-byte records in ascending order of account: the account, then its
//! balance as 8 big-endian bytes. They stay in one sorted array that all clones share, and that snapshots leave out.
//!
//! Every account has a number for life. Later `keys`, balances and owners are arrays in [pages](crate::page), so a
//! key is stored once, and a change of balance rewrites no key.

mod column;
mod keys;

use std::{
    io::Read,
    sync::{Arc, mpsc},
    thread,
};

use bitcoin::Amount;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use self::{column::Column, keys::Keys};
use crate::{
    Digest, Key, Request,
    genesis::BalancesFile,
    page::{Page, SLOTS},
};

/// Later accounts are numbered from 0, and those of the opening balances from here, in their order.
pub(crate) const FIRST_FOUNDER: u32 = 1 << 31;
/// How many changed balances wait outside the pages. Each takes some 8 bytes in every snapshot, and the more there
/// are, the more of them share the writing of one page.
pub const MAX_CHANGES: usize = 1 << 19;
const RECORDS_PER_SLICE: usize = 4;
const RECORDS_PER_READ: usize = 8_192;

/// Every account's balance.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Accounts {
    #[serde(skip)]
    opening: Arc<Opening>,
    later: Keys,
    /// By account: one more than its balance, or 0 if that is as at the founding.
    balances: Column<MAX_CHANGES>,
    /// The account of each numbered address, from address 1 on.
    owners: Column<SLOTS>,
    addresses: u32,
    total: Amount,
    /// How many requests each account has had refused since its balance last changed, if any.
    #[serde(deserialize_with = "crate::decode_map")]
    refusals: OrdMap<Key, u32>,
}

#[derive(Default)]
struct Opening {
    records: Vec<(Key, Amount)>,
    /// Where each slice of the range of keys starts. A slice has a few records, so a search misses the cache only twice or so.
    starts: Vec<u32>,
}

impl Opening {
    fn new(records: Vec<(Key, Amount)>) -> Self {
        let slices = records.len().div_ceil(RECORDS_PER_SLICE);
        let mut starts = Vec::with_capacity(slices + 1);
        for (place, (key, _)) in (0..).zip(&records) {
            starts.resize(slice_of(key, slices) + 1, place);
        }
        starts.resize(slices + 1, records.len() as u32);
        Self { starts, records }
    }

    fn place(&self, account: &Key) -> Option<usize> {
        let slice = slice_of(account, self.starts.len().checked_sub(1)?);
        let [start, end] = self.starts[slice..].first_chunk()?.map(|place| place as usize);
        Some(start + self.records[start..end].binary_search_by(|(key, _)| key.cmp(account)).ok()?)
    }
}

fn slice_of(key: &Key, slices: usize) -> usize {
    let prefix = u32::from_be_bytes(*key.0.first_chunk().expect("a key is longer"));
    ((u64::from(prefix) * slices as u64) >> u32::BITS) as usize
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
    #[error("the opening balances can list at most {FIRST_FOUNDER} accounts")]
    TooMany,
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

/// About `count` records, and the sum of their balances.
fn parse(
    count: usize,
    encoded: impl Iterator<Item = [u8; 40]>,
) -> Result<(Vec<(Key, Amount)>, Amount), BadBalances> {
    let (mut records, mut total) = (Vec::<(Key, Amount)>::new(), Amount::ZERO);
    // Growing would copy the records, and so nearly double a node's peak of memory.
    let _or_the_count_is_false = records.try_reserve_exact(count);
    for record in encoded {
        let account = Key(*record.first_chunk().expect("a record has 40 bytes"));
        let balance = Amount::from_sat(u64::from_be_bytes(*record.last_chunk().expect("the same")));
        if records.last().is_some_and(|(last, _)| *last >= account) {
            return Err(BadBalances::Order(account));
        }
        total = add_money(total, balance)?;
        records.push((account, balance));
    }
    Ok((records, total))
}

impl Accounts {
    /// Reads the opening balances that `expected` describes.
    pub fn opening(expected: &BalancesFile, mut file: impl Read) -> Result<Self, BadBalances> {
        if expected.accounts > FIRST_FOUNDER.into() {
            return Err(BadBalances::TooMany);
        }
        let (count, mut hash) = (expected.accounts as usize, Sha256::new());
        let (filled, buffers) = mpsc::sync_channel(4);
        // A starting node waits for this. Reading and hashing take about as long as filling fresh memory does.
        let (records, total) = thread::scope(|scope| {
            let parser = scope.spawn(move || parse(count, buffers.into_iter().flatten()));
            for first in (0..count).step_by(RECORDS_PER_READ) {
                let mut buffer = vec![[0; 40]; RECORDS_PER_READ.min(count - first)];
                file.read_exact(buffer.as_flattened_mut())?;
                hash.update(buffer.as_flattened());
                let Ok(()) = filled.send(buffer) else { break };
            }
            drop(filled);
            parser.join().expect("parsing never panics")
        })?;
        if Digest(hash.finalize().into()) != expected.sha256 || total != expected.total {
            return Err(BadBalances::Mismatch);
        }
        Ok(Self { opening: Arc::new(Opening::new(records)), total, ..Self::default() })
    }

    /// An account's balance, or `None` if it has never had one.
    pub fn balance(&self, account: &Key) -> Option<Amount> {
        self.balance_of(self.number(account)?)
    }

    fn balance_of(&self, number: u32) -> Option<Amount> {
        let changed = self.balances.get(number).checked_sub(1).map(Amount::from_sat);
        changed.or_else(|| Some(self.founder(number)?.1))
    }

    fn founder(&self, number: u32) -> Option<&(Key, Amount)> {
        self.opening.records.get(number.checked_sub(FIRST_FOUNDER)? as usize)
    }

    fn number(&self, account: &Key) -> Option<u32> {
        let founder = self.opening.place(account).map(|place| FIRST_FOUNDER + place as u32);
        founder.or_else(|| self.later.number(account))
    }

    fn number_or_next(&mut self, account: Key) -> u32 {
        self.number(&account).unwrap_or_else(|| {
            assert!(self.later.count() < FIRST_FOUNDER, "so many accounts take 90 GB of memory");
            self.later.push(account)
        })
    }

    /// Builds the index that the first use of an account would otherwise wait for. That takes a while, and clones share it.
    pub fn prepare(&self) {
        self.later.buckets();
    }

    /// How many numbered addresses have been opened. They count from 1.
    pub fn addresses(&self) -> u32 {
        self.addresses
    }

    /// The account that a numbered address belongs to, if it has been opened.
    pub fn owner(&self, address: u32) -> Option<Key> {
        let place = address.checked_sub(1).filter(|place| *place < self.addresses)?;
        let number = self.owners.get(place) as u32;
        self.founder(number).map(|(key, _)| *key).or_else(|| self.later.get(number))
    }

    /// Gives the next numbered address to `owner`, and returns it. That opens no balance.
    pub fn open_address(&mut self, owner: Key) -> u32 {
        let number = self.number_or_next(owner);
        self.owners.set(self.addresses, number.into());
        self.addresses += 1;
        self.addresses
    }

    /// How many of a [signer](Request::signer)'s requests have been refused since it last paid or its own balance changed.
    ///
    /// No rule depends on this. Queues serve the account with the fewest first, so one whose requests come to nothing
    /// sinks behind those that pay. A request is refused only once, so no replay adds to it.
    pub fn refusals(&self, account: &Key) -> u32 {
        self.refusals.get(account).copied().unwrap_or(0)
    }

    pub(crate) fn count_refusal(&mut self, request: &Request) {
        // A lying leader can order the requests of any number of strangers.
        if self.balance(&request.account).is_some() {
            self.refusals.insert(request.signer(), self.refusals(&request.signer()).saturating_add(1));
        }
    }

    pub(crate) fn forget_refusals(&mut self, signer: &Key) {
        self.refusals.remove(signer);
    }

    /// The sum of all balances, as kept along the way.
    pub fn total(&self) -> Amount {
        self.total
    }

    /// The sum of all balances, added up afresh.
    pub(crate) fn recount(&self) -> Amount {
        let founders = (FIRST_FOUNDER..=u32::MAX).take(self.opening.records.len());
        founders.chain(0..self.later.count()).filter_map(|number| self.balance_of(number)).sum()
    }

    /// Adds to an account's balance, which it opens if need be.
    pub fn credit(&mut self, account: Key, amount: Amount) {
        self.change(account, |balance| balance + amount);
        self.total += amount;
    }

    /// The caller has checked the balance.
    pub fn debit(&mut self, account: Key, amount: Amount) {
        self.change(account, |balance| balance - amount);
        self.total -= amount;
    }

    fn change(&mut self, account: Key, change: impl FnOnce(Amount) -> Amount) {
        self.refusals.remove(&account);
        let number = self.number_or_next(account);
        self.balances.set(number, change(self.balance_of(number).unwrap_or_default()).to_sat() + 1);
    }

    /// Those that can be replaced come first, so that a node fetches them while its sources still have them.
    pub(crate) fn pages(&self) -> impl Iterator<Item = &Page> {
        self.balances.pages().chain(self.owners.pages()).chain(self.later.pages())
    }

    /// Gives accounts from a snapshot what that leaves out: the opening balances, and pages. `None` if they do not fit.
    pub(crate) fn fill(&mut self, opening: &Self, pages: Vec<Page>) -> Option<()> {
        let mut pages = pages.into_iter();
        self.opening = Arc::clone(&opening.opening);
        self.balances.fill(&mut pages)?;
        self.owners.fill(&mut pages)?;
        self.later.fill(&mut pages)?;
        pages.next().is_none().then_some(())
    }
}
