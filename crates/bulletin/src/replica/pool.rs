//! The entries that wait for a block, and the writers that wait for them. No I/O, and no clock.

use std::{
    cell::Cell,
    collections::{BTreeMap, HashMap, HashSet, hash_map::Entry},
    net::IpAddr,
};

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use super::{Limits, audience::large_bytes};
use crate::admission::{Admitted, Class, Refusal};
use crate::block::{AppendId, MAX_BODY_BYTES, RawBlock, Tagged};

/// What an entry counts as at least, since its bookkeeping takes about that much.
const MIN_COST_BYTES: usize = 256;
/// Between this many and twice as many final appends are remembered, to answer late resends.
const REMEMBERED_APPENDS: usize = 100_000;
/// A writer that reconnects leaves an old connection behind, and a liar may repeat its append.
const MAX_WAITERS: usize = 4;
/// At the usual pace, this many for one block is 2,500 a second.
const CROWD: usize = 64;

/// Tells a connection that the append with this tag is final at this height.
pub(super) type Waiter = mpsc::Sender<(u64, u64)>;

/// What a leader must leave out of its block.
pub(super) struct Bounds<'a> {
    /// The appends in the blocks that it builds on.
    pub proposed: &'a HashSet<AppendId>,
    /// It takes large entries until it has this many bytes of them.
    pub allowance: usize,
}

struct Pending {
    append: Tagged,
    admitted: Admitted,
    arrival: u64,
    waiters: Vec<Waiter>,
}

#[derive(Default)]
struct Queue {
    by_arrival: BTreeMap<u64, AppendId>,
    /// How many entries each author has here.
    authors: HashMap<[u8; 32], usize>,
    bytes: usize,
}

impl Queue {
    /// The second half is kept for authors that have nothing waiting, so that a few cannot keep the others out.
    fn has_room(&self, author: &[u8; 32], cost: usize, limit: usize) -> bool {
        self.bytes + cost <= if self.authors.contains_key(author) { limit / 2 } else { limit }
    }

    fn push(&mut self, arrival: u64, id: AppendId, author: [u8; 32], cost: usize) {
        self.by_arrival.insert(arrival, id);
        *self.authors.entry(author).or_default() += 1;
        self.bytes += cost;
    }

    fn remove(&mut self, pending: &Pending) {
        self.by_arrival.remove(&pending.arrival);
        if let Entry::Occupied(count) =
            self.authors.entry(pending.admitted.author).and_modify(|count| *count -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
        self.bytes -= cost(&pending.append);
    }
}

pub(super) struct Pool {
    limits: Limits,
    pending: HashMap<AppendId, Pending>,
    /// Indexed by class.
    queues: [Queue; 3],
    arrivals: u64,
    /// The heights of final appends: the newer generation, and the older.
    done: [HashMap<AppendId, u64>; 2],
    /// Keyed by address too, or anyone could use up an author's allowance by replaying its entries.
    spent: HashMap<(IpAddr, Class, [u8; 32]), usize>,
    spent_in_second: u64,
    /// This replica's own marker, and who waits for its height.
    watched: Option<(AppendId, oneshot::Sender<u64>)>,
}

fn cost(append: &Tagged) -> usize {
    append.encoded_len().max(MIN_COST_BYTES)
}

impl Pool {
    pub fn new(limits: Limits) -> Self {
        let (pending, queues, done, spent) = Default::default();
        Self { limits, pending, queues, arrivals: 0, done, spent, spent_in_second: 0, watched: None }
    }

    /// The height of the next final block that holds this append, whether or not it comes through this pool.
    pub fn watch_for(&mut self, id: AppendId) -> oneshot::Receiver<u64> {
        let (sender, height) = oneshot::channel();
        self.watched = Some((id, sender));
        height
    }

    /// If the append is already pending or final, sees that `waiter` learns its height.
    pub fn join(&mut self, id: &AppendId, tag: u64, waiter: &Waiter) -> bool {
        if let Some(&height) = self.done.iter().find_map(|generation| generation.get(id)) {
            let _ = waiter.try_send((tag, height));
            return true;
        }
        let Some(Pending { waiters, .. }) = self.pending.get_mut(id) else { return false };
        waiters.retain(|other| !other.is_closed() && !other.same_channel(waiter));
        if waiters.len() < MAX_WAITERS {
            waiters.push(waiter.clone());
        }
        true
    }

    /// Queues an admitted append that came `from` this address in this `second`.
    pub fn insert(
        &mut self,
        (id, append): (AppendId, &Tagged),
        admitted @ Admitted { class, author }: Admitted,
        from: IpAddr,
        second: u64,
        waiter: &Waiter,
    ) -> Result<(), Refusal> {
        // It may have become final while it was being admitted.
        if self.join(&id, append.tag, waiter) {
            return Ok(());
        }
        let queue = &mut self.queues[class as usize];
        if !queue.has_room(&author, cost(append), self.limits.queue_bytes) {
            return Err(Refusal::retry_later("the queue is full"));
        }
        if std::mem::replace(&mut self.spent_in_second, second) != second {
            self.spent.clear();
        }
        let spent = self.spent.entry((from, class, author)).or_default();
        if *spent >= self.limits.author_bytes_per_s {
            return Err(Refusal::retry_later("the author is over its rate limit"));
        }
        *spent += cost(append);

        self.arrivals += 1;
        queue.push(self.arrivals, id, author, cost(append));
        // A copy, so that a small entry does not keep a large socket buffer alive.
        let append = Tagged { tag: append.tag, entry: Bytes::copy_from_slice(&append.entry) };
        self.pending
            .insert(id, Pending { append, admitted, arrival: self.arrivals, waiters: vec![waiter.clone()] });
        Ok(())
    }

    /// Whether an entry that calls for a block waits, and is within `bounds`.
    pub fn wants_block(&self, bounds: &Bounds) -> bool {
        let wants =
            |class| self.waiting(class, bounds.proposed, &Cell::new(bounds.allowance)).next().is_some();
        wants(Class::Control) || wants(Class::Bulk)
    }

    /// Whether a crowd of bulk entries waits, within `bounds`.
    pub fn is_crowded(&self, bounds: &Bounds) -> bool {
        self.waiting(Class::Bulk, bounds.proposed, &Cell::new(bounds.allowance)).nth(CROWD - 1).is_some()
    }

    /// The next block's entries, oldest first within each class. They stay pending until final.
    pub fn select(&self, bounds: &Bounds, max_entries: usize) -> Vec<Tagged> {
        let allowance = Cell::new(bounds.allowance);
        let mut queues = [Class::Control, Class::Bulk, Class::Background]
            .map(|class| self.waiting(class, bounds.proposed, &allowance).peekable());
        let (mut chosen, mut bytes) = (Vec::new(), 0);
        // Each turn fills the block up to a mark, so that every class has room whatever the others do.
        let turns = [(Class::Control, 5), (Class::Background, 6), (Class::Bulk, 8), (Class::Control, 8)];
        for (class, eighths) in turns {
            let mark = MAX_BODY_BYTES / 8 * eighths;
            while chosen.len() < max_entries * eighths / 8
                && let Some(append) =
                    queues[class as usize].next_if(|next| bytes + next.encoded_len() <= mark)
            {
                bytes += append.encoded_len();
                chosen.push(append.clone());
            }
        }
        chosen
    }

    /// Large entries use up the `allowance`, and small ones pass those that are left.
    fn waiting(
        &self,
        class: Class,
        proposed: &HashSet<AppendId>,
        allowance: &Cell<usize>,
    ) -> impl Iterator<Item = &Tagged> {
        let ids = self.queues[class as usize].by_arrival.values();
        ids.filter(|id| !proposed.contains(*id)).map(|id| &self.pending[id].append).filter(|append| {
            let size = large_bytes(append);
            allowance.replace(allowance.get().saturating_sub(size)) > 0 || size == 0
        })
    }

    /// Removes a final block's entries, and tells their writers.
    pub fn finalize(&mut self, block: &RawBlock) {
        for append in block.appends() {
            let id = append.id();
            if self.done[0].len() >= REMEMBERED_APPENDS {
                self.done.swap(0, 1);
                self.done[0].clear();
            }
            self.done[0].entry(id).or_insert(block.height);
            if let Some((_, sender)) = self.watched.take_if(|(watched, _)| *watched == id) {
                let _ = sender.send(block.height);
            }
            let Some(pending) = self.pending.remove(&id) else { continue };
            self.queues[pending.admitted.class as usize].remove(&pending);
            for waiter in pending.waiters {
                // A writer that does not read its answers loses them, and will ask again.
                let _ = waiter.try_send((append.tag, block.height));
            }
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queues.iter().map(|queue| queue.bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

    fn offer(pool: &mut Pool, append: &Tagged, class: Class, from: IpAddr, waiter: &Waiter) -> bool {
        pool.insert((append.id(), append), Admitted { class, author: [1; 32] }, from, 0, waiter).is_ok()
    }

    fn beside(proposed: &HashSet<AppendId>) -> Bounds<'_> {
        Bounds { proposed, allowance: usize::MAX }
    }

    fn tagged(tag: u64, bytes: usize) -> Tagged {
        Tagged { tag, entry: vec![0; bytes].into() }
    }

    #[test]
    fn a_resend_is_answered_and_a_new_tag_is_ordered_again() {
        let (mut pool, (waiter, mut told)) = (Pool::new(Limits::default()), mpsc::channel(8));
        let (first, second, none) = (tagged(1, 10), tagged(2, 10), HashSet::new());
        for _ in 0..2 {
            offer(&mut pool, &first, Class::Bulk, HOME, &waiter);
        }
        assert!(!pool.wants_block(&beside(&[first.id()].into())));
        // A lying leader's other bytes under the same tag settle nothing.
        pool.finalize(&RawBlock::new(4, 0, [0; 32], &[tagged(1, 11)]));
        pool.finalize(&RawBlock::new(5, 0, [0; 32], &pool.select(&beside(&none), 100)));
        offer(&mut pool, &first, Class::Bulk, HOME, &waiter);
        assert_eq!(std::iter::from_fn(|| told.try_recv().ok()).collect::<Vec<_>>(), [(1, 5), (1, 5)]);
        assert_eq!(pool.queued_bytes(), 0);

        offer(&mut pool, &second, Class::Bulk, HOME, &waiter);
        assert_eq!(pool.select(&beside(&none), 100), [second]);
    }

    #[test]
    fn only_bulk_entries_that_are_not_yet_proposed_make_a_crowd() {
        for class in [Class::Control, Class::Bulk, Class::Background] {
            let (mut pool, waiter) = (Pool::new(Limits::default()), mpsc::channel(1).0);
            assert!((0..CROWD as u64).all(|tag| offer(&mut pool, &tagged(tag, 10), class, HOME, &waiter)));
            assert_eq!(pool.is_crowded(&beside(&HashSet::new())), class == Class::Bulk);
            assert!(!pool.is_crowded(&beside(&[tagged(0, 10).id()].into())));
        }
    }

    #[test]
    fn every_class_has_room_and_background_causes_no_block() {
        let (mut pool, waiter) = (Pool::new(Limits::default()), mpsc::channel(1).0);
        for (class, first_tag) in [(Class::Background, 0), (Class::Bulk, 100), (Class::Control, 200)] {
            for tag in first_tag..first_tag + 16 {
                assert!(offer(&mut pool, &tagged(tag, MAX_BODY_BYTES / 16 - 12), class, HOME, &waiter));
            }
            assert_eq!(pool.wants_block(&beside(&HashSet::new())), class != Class::Background);
        }
        let tags: Vec<_> =
            pool.select(&beside(&HashSet::new()), 100).iter().map(|append| append.tag).collect();
        assert_eq!(tags, (200..210).chain(0..2).chain(100..104).collect::<Vec<_>>());
        let tags: Vec<_> = pool.select(&beside(&HashSet::new()), 8).iter().map(|append| append.tag).collect();
        assert_eq!(tags, [200, 201, 202, 203, 204, 0, 100, 101]);
    }

    #[test]
    fn small_entries_pass_large_ones_that_must_wait_and_large_ones_keep_their_order() {
        let (mut pool, waiter) = (Pool::new(Limits::default()), mpsc::channel(1).0);
        for (tag, bytes) in (0..).zip([10_000, 50_000, 10_000, 100]) {
            offer(&mut pool, &tagged(tag, bytes), Class::Control, HOME, &waiter);
        }
        let chosen = pool.select(&Bounds { proposed: &HashSet::new(), allowance: 40_000 }, 100);
        assert_eq!(chosen.iter().map(|append| append.tag).collect::<Vec<_>>(), [0, 1, 3]);
        let proposed = chosen.iter().map(Tagged::id).collect();
        let wants_block = |allowance| pool.wants_block(&Bounds { proposed: &proposed, allowance });
        assert_eq!([wants_block(0), wants_block(1)], [false, true]);
    }

    #[test]
    fn a_replayer_elsewhere_does_not_use_up_an_authors_allowance() {
        let limits = Limits { author_bytes_per_s: 2 * MIN_COST_BYTES, ..Limits::default() };
        let (mut pool, waiter, away) = (Pool::new(limits), mpsc::channel(1).0, [10, 0, 0, 1].into());
        let taken = [1, 2, 3].map(|tag| offer(&mut pool, &tagged(tag, 1), Class::Control, away, &waiter));
        assert_eq!(taken, [true, true, false]);
        assert!(offer(&mut pool, &tagged(4, 1), Class::Control, HOME, &waiter));
    }

    /// Anyone can send markers, which all count as one author's, and a member can sign any amount of junk.
    #[test]
    fn one_author_at_many_addresses_leaves_room_for_the_others() {
        let (mut pool, waiter) = (Pool::new(Limits::default()), mpsc::channel(1).0);
        for tag in 0..100_000 {
            offer(&mut pool, &tagged(tag, 0), Class::Background, [10, 0, 0, tag as u8].into(), &waiter);
        }
        let admitted = Admitted { class: Class::Background, author: [2; 32] };
        for heartbeat in [tagged(1, 200), tagged(2, 200)] {
            assert_eq!(pool.insert((heartbeat.id(), &heartbeat), admitted, HOME, 0, &waiter), Ok(()));
            pool.finalize(&RawBlock::new(heartbeat.tag, 0, [0; 32], &[heartbeat]));
        }
    }

    #[test]
    fn authors_with_one_entry_each_fill_a_queue_to_its_limit_and_no_further() {
        let limits = Limits { queue_bytes: 100 * MIN_COST_BYTES, ..Limits::default() };
        let (mut pool, waiter) = (Pool::new(limits), mpsc::channel(1).0);
        for author in 0..200 {
            let append = tagged(author.into(), 1);
            let admitted = Admitted { class: Class::Bulk, author: [author; 32] };
            assert_eq!(pool.insert((append.id(), &append), admitted, HOME, 0, &waiter).is_ok(), author < 100);
        }
    }
}
