//! A bounded number of places on the way to the log, and a fair queue for them.
//!
//! The accounts that wait are served round robin, one request each. So an account with a thousand requests delays
//! another by one place, and each of the log's blocks frees many.
//!
//! Accounts are cheap, and a request that is not accepted is free. So the places are for requests of rank 0: those that
//! would be accepted now, from accounts with no refusal since they last paid. All others share a quarter as many more,
//! as at the replicas: half go to the lowest rank, and half to those that have waited longest.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use federation::{Key, Request, State};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// What a request takes of the log's budget.
const REQUEST_BYTES: u64 = 256;

/// The lower goes first.
type Rank = u32;

pub(crate) fn rank(state: &State, request: &Request) -> Rank {
    if state.would_accept(request) { state.accounts().refusals(&request.account) } else { Rank::MAX }
}

/// A request takes more of its account's share while places are few.
const WHOLE_SHARE: usize = 1 << 28;

pub(crate) struct Places {
    /// The most that there may be, whatever the log's budget.
    limit: usize,
    /// How many places one account can hold now: a quarter, or four if that is more.
    share: AtomicUsize,
    /// For rank 0, and for the others.
    lines: [Mutex<Line>; 2],
    /// Each account that has a place, or waits for one. Its ranks are kept apart, so that replays of its doubtful
    /// requests do not hold up its sound ones.
    accounts: Mutex<HashMap<(Key, Rank), Weak<Account>>>,
}

struct Account {
    /// [`WHOLE_SHARE`] permits. So one account alone makes nobody of rank 0 wait.
    share: Arc<Semaphore>,
    /// Held by the account's one request that is in the common line.
    first_in_line: tokio::sync::Mutex<()>,
}

/// A semaphore that serves in turn the first of the lowest rank, and the first of all. By rank alone, a few accounts with few
/// refusals could keep out all that have more.
#[derive(Default)]
struct Line {
    capacity: usize,
    taken: usize,
    arrivals: u64,
    waiting: BTreeMap<(Rank, u64), oneshot::Sender<()>>,
    /// The ranks of the same, by their order of arrival.
    ranks: BTreeMap<u64, Rank>,
    ignores_rank_next: bool,
}

/// Stands in a line, or has been served by it.
struct Ticket<'a> {
    line: &'a Mutex<Line>,
    number: (Rank, u64),
}

impl<'a> Ticket<'a> {
    async fn served(line: &'a Mutex<Line>, rank: Rank) -> Self {
        let (call, called) = oneshot::channel();
        let ticket = {
            let mut locked = line.lock();
            locked.arrivals += 1;
            let number = (rank, locked.arrivals);
            locked.waiting.insert(number, call);
            locked.ranks.insert(number.1, rank);
            locked.serve();
            Self { line, number }
        };
        let _ = called.await;
        ticket
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut line = self.line.lock();
        if line.leave(self.number).is_none() {
            line.taken -= 1;
            line.serve();
        }
    }
}

impl Line {
    fn leave(&mut self, number: (Rank, u64)) -> Option<oneshot::Sender<()>> {
        self.ranks.remove(&number.1);
        self.waiting.remove(&number)
    }

    fn next(&self) -> Option<(Rank, u64)> {
        match self.ignores_rank_next {
            true => self.ranks.first_key_value().map(|(&arrival, &rank)| (rank, arrival)),
            false => self.waiting.keys().next().copied(),
        }
    }

    fn serve(&mut self) {
        while self.taken < self.capacity
            && let Some(call) = self.next().and_then(|number| self.leave(number))
        {
            self.ignores_rank_next ^= true;
            self.taken += 1;
            let _ = call.send(());
        }
    }
}

/// It is free again when this is dropped.
pub(crate) struct Place<'a> {
    _held: (Ticket<'a>, OwnedSemaphorePermit, Arc<Account>),
}

impl Places {
    pub fn new(limit: usize) -> Self {
        let places = Self { limit, share: 0.into(), lines: Default::default(), accounts: Mutex::default() };
        places.fit(u64::MAX, u64::MAX);
        places
    }

    /// More places than the log can serve in a second would only lengthen the replicas' queues, and requests beyond
    /// the state's `room` would only be deferred.
    pub fn fit(&self, log_bytes_per_s: u64, room: u64) {
        let capacity = self.limit.min((log_bytes_per_s / REQUEST_BYTES).min(room) as usize);
        self.share.store((capacity / 4).clamp(4, WHOLE_SHARE), Relaxed);
        for (line, capacity) in self.lines.iter().zip([capacity, capacity.div_ceil(4)]) {
            let mut line = line.lock();
            line.capacity = capacity;
            line.serve();
        }
    }

    /// Waits for a place.
    pub async fn take(&self, account: Key, rank: Rank) -> Place<'_> {
        let account = self.account((account, rank));
        // Each of its others counts as refused already. Or one refusal would buy any number of places.
        let others = Arc::strong_count(&account) as Rank - 1;
        let rank = if rank == 0 { 0 } else { rank.saturating_add(others) };
        let part = (WHOLE_SHARE / self.share.load(Relaxed)) as u32;
        let share = Arc::clone(&account.share).acquire_many_owned(part).await.expect("it is never closed");
        let first_in_line = account.first_in_line.lock().await;
        let ticket = Ticket::served(&self.lines[usize::from(rank > 0)], rank).await;
        drop(first_in_line);
        Place { _held: (ticket, share, account) }
    }

    /// By requests of rank 0. The others must not make the federation seem overloaded.
    pub fn taken(&self) -> usize {
        self.lines[0].lock().taken
    }

    fn account(&self, key: (Key, Rank)) -> Arc<Account> {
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
        let share = Arc::new(Semaphore::new(WHOLE_SHARE));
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
        let held: Vec<_> = (0..100).filter_map(|_| places.take(account(1), 0).now_or_never()).collect();
        assert_eq!(held.len(), 6);
        assert!(places.take(account(2), 0).now_or_never().is_some());
    }

    #[test]
    fn no_more_places_are_given_out_than_the_state_has_room_for() {
        let places = &Places::new(400);
        places.fit(u64::MAX, 10);
        let mut waiting: FuturesUnordered<_> = (0..200).map(|it| places.take(account(it), 0)).collect();
        let mut held = Vec::new();
        let counts = [10, 5, 30, 1_000].map(|room| {
            places.fit(u64::MAX, room);
            held.extend((0..1_000).filter_map(|_| waiting.next().now_or_never()?));
            held.len()
        });
        assert_eq!(counts, [10, 10, 30, 200]);
    }

    #[test]
    fn a_busy_accounts_share_follows_the_room() {
        let places = Places::new(400);
        let _keeps_it_busy = places.take(account(1), 0).now_or_never();
        let further = [1_000, 40, 1_000].map(|room| {
            places.fit(u64::MAX, room);
            Vec::from_iter((0..400).filter_map(|_| places.take(account(1), 0).now_or_never())).len()
        });
        assert_eq!(further, [99, 9, 99]);
    }

    #[test]
    fn a_newcomer_waits_for_one_request_of_each_account_and_not_for_all() {
        let places = &Places::new(8);
        let ask = async |number| (number, places.take(account(number), 0).await);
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
    fn a_crowd_of_a_worse_rank_takes_no_place_of_rank_0_and_is_passed_by_a_better_one() {
        let places = &Places::new(8);
        let ask = async |number, rank| (number, places.take(account(number), rank).await);
        let mut waiting: FuturesUnordered<_> = (0..100).map(|number| ask(number, 2)).collect();
        let mut held: Vec<_> = (0..100).filter_map(|_| waiting.next().now_or_never()?).collect();
        assert!(held.len() == 2 && ask(0, 0).now_or_never().is_some());
        assert!(ask(200, 1).now_or_never().is_none(), "it leaves the line, and takes nothing with it");
        waiting.push(ask(201, 1));
        assert!(waiting.next().now_or_never().is_none());
        held.pop();
        assert_eq!(waiting.next().now_or_never().unwrap().unwrap().0, 201);
    }

    #[test]
    fn one_account_that_has_had_a_refusal_does_not_starve_one_that_has_had_two() {
        let places = &Places::new(8);
        let ask = async |number, rank| (number, places.take(account(number), rank).await);
        let mut waiting: FuturesUnordered<_> = (0..100).map(|_| ask(1, 1)).collect();
        let mut held: Vec<_> = (0..100).filter_map(|_| waiting.next().now_or_never()?).collect();
        waiting.push(ask(2, 2));
        assert!(waiting.next().now_or_never().is_none());
        held.pop();
        assert_eq!((0..10).find_map(|_| waiting.next().now_or_never()?).unwrap().0, 2);
    }

    #[test]
    fn a_stream_of_a_better_rank_does_not_starve_an_account_with_many_refusals() {
        let places = &Places::new(8);
        let ask = async |number, rank| (number, places.take(account(number), rank).await);
        let mut held: Vec<_> = (1..=2).filter_map(|number| ask(number, 1).now_or_never()).collect();
        let mut waiting = FuturesUnordered::from_iter([ask(0, 1_000)]);
        let serve_next = |number| {
            waiting.push(ask(number, 1));
            assert!(waiting.next().now_or_never().is_none());
            held.pop();
            held.insert(0, (0..10).find_map(|_| waiting.next().now_or_never()?).unwrap());
            held[0].0
        };
        assert_eq!([3, 4, 5].map(serve_next), [3, 0, 4]);
    }

    #[test]
    fn accounts_that_have_left_are_forgotten() {
        let places = Places::new(8);
        (0..=255).for_each(|number| drop(places.take(account(number), 0).now_or_never()));
        assert!(places.accounts.lock().len() < 16);
    }
}
