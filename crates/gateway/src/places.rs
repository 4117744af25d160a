//! A fixed number of places on the way to the log, and a fair queue for them.
//!
//! The accounts that wait are served round robin, one request each. So an account with a thousand requests delays
//! another by one place, and each of the log's blocks frees many.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use federation::Key;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

pub(crate) struct Places {
    capacity: usize,
    /// It serves those who wait in their order of arrival.
    free: Semaphore,
    /// Each account that has a place, or waits for one.
    accounts: Mutex<HashMap<Key, Weak<Account>>>,
}

struct Account {
    /// A quarter of the places, or four if that is more. So one account alone makes nobody wait.
    share: Arc<Semaphore>,
    /// Held by the account's one request that is in the common queue.
    first_in_line: tokio::sync::Mutex<()>,
}

/// It is free again when this is dropped.
pub(crate) struct Place<'a> {
    _held: (SemaphorePermit<'a>, OwnedSemaphorePermit, Arc<Account>),
}

impl Places {
    pub fn new(capacity: usize) -> Self {
        let capacity = capacity.min(Semaphore::MAX_PERMITS);
        Self { capacity, free: Semaphore::new(capacity), accounts: Mutex::default() }
    }

    /// Waits for a place.
    pub async fn take(&self, account: Key) -> Place<'_> {
        let account = self.account(account);
        let share = Arc::clone(&account.share).acquire_owned().await.expect("it is never closed");
        let first_in_line = account.first_in_line.lock().await;
        let place = self.free.acquire().await.expect("it is never closed");
        drop(first_in_line);
        Place { _held: (place, share, account) }
    }

    pub fn taken(&self) -> usize {
        self.capacity - self.free.available_permits()
    }

    fn account(&self, key: Key) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        if let Some(account) = accounts.get(&key).and_then(Weak::upgrade) {
            return account;
        }
        // Accounts that have left are forgotten whenever the map would have to grow.
        if accounts.len() == accounts.capacity() {
            accounts.retain(|_, account| account.strong_count() > 0);
            let left = accounts.len();
            accounts.reserve(left);
        }
        let share = Arc::new(Semaphore::new((self.capacity / 4).max(4)));
        let account = Arc::new(Account { share, first_in_line: Default::default() });
        accounts.insert(key, Arc::downgrade(&account));
        account
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

    use super::*;

    fn account(number: u8) -> Key {
        Key([number; 32])
    }

    #[test]
    fn one_account_leaves_places_for_the_others() {
        let places = Places::new(24);
        let held: Vec<_> = (0..100).filter_map(|_| places.take(account(1)).now_or_never()).collect();
        assert_eq!(held.len(), 6);
        assert!(places.take(account(2)).now_or_never().is_some());
    }

    #[test]
    fn a_newcomer_waits_for_one_request_of_each_account_and_not_for_all() {
        let places = &Places::new(8);
        let ask = async |number| (number, places.take(account(number)).await);
        let mut waiting: FuturesUnordered<_> = (0..300).map(|index| ask((index % 3) as u8)).collect();
        let mut held: Vec<_> = (0..300).filter_map(|_| waiting.next().now_or_never()?).collect();
        waiting.push(ask(9));
        assert!(waiting.next().now_or_never().is_none() && held.len() == 8);
        let mut serve_next = || {
            held.pop();
            let (number, place) = (0..10).find_map(|_| waiting.next().now_or_never()?).unwrap();
            held.insert(0, (number, place));
            number
        };
        assert!((0..4).any(|_| serve_next() == 9));
    }

    #[test]
    fn accounts_that_have_left_are_forgotten() {
        let places = Places::new(8);
        (0..=255).for_each(|number| drop(places.take(account(number)).now_or_never()));
        assert!(places.accounts.lock().len() < 16);
    }
}
