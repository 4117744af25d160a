//! What keeps a leader from leaving an entry out. No I/O, and no clock.
//!
//! An entry that has headed a replica's queue for a while, and is in no proposal, is **demanded:** the replica sends it to all
//! others. The leader must then order it **unjudged.** Each replica demands only at the rate of its share of the budget, and the
//! shares leave some over. So an honest leader has the bytes and the room, whatever outsiders send and whoever else lies.
//!
//! A share also pays for the [stray](super::inventory) entries in its owner's blocks. So **whatever no honest replica has admitted
//! gets one share of the log for each liar,** whether that leads or not.
//!
//! The bytes go in pieces with the beats, so that they hold up no vote.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    budget::{MAX_SAVED_BYTES, MIN_COST_BYTES, Room, cost},
    messages::Piece,
    pool::Pool,
};
use crate::{
    Cluster, Hash, MAX_ENTRY_BYTES,
    block::{ENTRY_OVERHEAD_BYTES, Tagged},
};

/// However large the budget is, so that a beat stays small.
const MAX_SHARE_BYTES_PER_S: u32 = 256 << 10;
/// A sender that has paused makes up for this much time, and a receiver allows for ten times as much.
const SLACK: Duration = Duration::from_millis(50);
/// The queue is looked at this often while an entry may wait at its head.
const LOOKS: u32 = 4;
/// A replica keeps what another can demand in this time, and two entries of any size.
const KEPT_TIME: Duration = Duration::from_secs(4);
/// A leader orders entries before it hears who vouches for them, as far as its share pays for them in this time. Voters allow it
/// half as much again.
const CREDIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Share {
    bytes_per_s: u32,
}

impl Share {
    fn of(cluster: &Cluster) -> Self {
        let parts = cluster.replicas.len() as u32 + 1;
        Self { bytes_per_s: (cluster.bytes_per_s.get() / parts).clamp(1, MAX_SHARE_BYTES_PER_S) }
    }

    fn time_for(self, bytes: usize) -> Duration {
        Duration::from_secs(bytes as u64) / self.bytes_per_s
    }

    fn bytes_in(self, time: Duration) -> usize {
        (time * self.bytes_per_s).as_secs() as usize
    }
}

/// This replica's own demands.
pub(super) struct Demander {
    share: Share,
    /// The head of the queue, each with when it came there.
    watched: BTreeMap<Hash, Instant>,
    watched_at: Instant,
    /// Each encoded, with how much of it has been sent.
    unsent: VecDeque<(Hash, Bytes, usize)>,
    /// From when the leader owes each.
    owed: BTreeMap<Hash, Instant>,
}

impl Demander {
    pub fn new(cluster: &Cluster, now: Instant) -> Self {
        let (share, watched) = (Share::of(cluster), BTreeMap::new());
        Self { share, watched, watched_at: now, unsent: VecDeque::new(), owed: BTreeMap::new() }
    }

    /// Demands what has been at the head of the queue for `patience`. What has been owed for `limit` may have been lost on
    /// its way, and is sent again.
    pub fn watch(
        &mut self,
        pool: &mut Pool,
        proposed: impl FnOnce() -> HashSet<Hash>,
        (patience, limit): (Duration, Duration),
        now: Instant,
    ) {
        if now < self.watched_at + patience / LOOKS || !self.unsent.is_empty() {
            return;
        }
        let mut passed_over = proposed();
        passed_over.extend(self.owed.iter().filter(|(_, from)| now < **from + limit).map(|(hash, _)| *hash));
        let watched = std::mem::take(&mut self.watched);
        for append in pool.head(&passed_over, self.share.bytes_in(patience), MAX_SAVED_BYTES, |_| true) {
            let (hash, mut bytes) = (append.entry_hash(), Vec::new());
            let since = watched.get(&hash).copied().unwrap_or(now);
            if now < since + patience {
                self.watched.insert(hash, since);
                continue;
            }
            append.write(&mut bytes);
            self.unsent.push_back((hash, bytes.into(), 0));
            metrics::counter!("bulletin_demands_total").increment(1);
        }
        self.watched_at = now;
    }

    /// What the next beat takes along, and the entries that this completes. Our log has this height.
    pub fn pieces(
        &mut self,
        pool: &Pool,
        height: u64,
        spent_until: &mut Instant,
        now: Instant,
    ) -> (Vec<Piece>, Vec<Hash>) {
        let (mut pieces, mut sent) = (Vec::new(), Vec::new());
        self.unsent.retain(|(hash, ..)| pool.get(hash).is_some());
        *spent_until = (*spent_until).max(now.checked_sub(SLACK).unwrap_or(now));
        while *spent_until < now
            && let Some((hash, bytes, offset)) = self.unsent.front_mut()
        {
            let most = self.share.bytes_in(now - *spent_until).max(MIN_COST_BYTES);
            let piece = bytes.slice(*offset..bytes.len().min(*offset + most));
            *spent_until += self.share.time_for(piece.len().max(MIN_COST_BYTES));
            let start = std::mem::replace(offset, *offset + piece.len());
            pieces.push(Piece { height, offset: start as u32, bytes: piece });
            if *offset == bytes.len() {
                // The leader may have to save up for it.
                self.owed.entry(*hash).or_insert(now + self.share.time_for(bytes.len()));
                sent.push(*hash);
                self.unsent.pop_front();
            }
        }
        (pieces, sent)
    }

    /// Those that are on their way, or owed.
    pub fn open(&self) -> impl Iterator<Item = Hash> {
        self.unsent.iter().map(|(hash, ..)| hash).chain(self.owed.keys()).copied()
    }

    /// From when the leader has owed the oldest that still waits.
    pub fn owed_from(&mut self, pool: &Pool) -> Option<Instant> {
        self.owed.retain(|hash, _| pool.get(hash).is_some());
        self.owed.values().copied().min()
    }
}

struct Demand {
    append: Tagged,
    /// That of its sender's log.
    height: u64,
    /// When its sender's share had paid for it.
    earned_at: Instant,
}

#[derive(Default)]
struct Inbox {
    partial: Vec<u8>,
    demands: BTreeMap<Hash, Demand>,
    cost_bytes: usize,
}

/// The other replicas' demands. Every replica keeps them, since a proposal may name them, and it may lead next.
pub(super) struct Demands {
    share: Share,
    inboxes: Vec<Inbox>,
    /// Up to when each replica has spent its share, this one too.
    pub spent_until: Vec<Instant>,
}

impl Demands {
    pub fn new(cluster: &Cluster, now: Instant) -> Self {
        Self {
            share: Share::of(cluster),
            inboxes: cluster.replicas.iter().map(|_| Inbox::default()).collect(),
            spent_until: vec![now.checked_sub(10 * SLACK).unwrap_or(now); cluster.replicas.len()],
        }
    }

    /// Charges a leader for a final entry that nobody has vouched for.
    pub fn charge(&mut self, leader: usize, cost: usize, now: Instant) {
        let spent_until = self.spent_until[leader].max(now) + self.share.time_for(cost);
        self.spent_until[leader] = spent_until.min(now + 2 * KEPT_TIME);
    }

    /// How many bytes of stray entries this leader can afford.
    pub fn credit_bytes(&self, leader: usize, now: Instant) -> usize {
        self.share.bytes_in(now + CREDIT - self.spent_until[leader].max(now))
    }

    pub fn is_overdrawn(&self, leader: usize, now: Instant) -> bool {
        self.spent_until[leader] > now + CREDIT * 3 / 2
    }

    /// Gives the hash of the entry that this completes.
    pub fn heard(&mut self, place: usize, piece: &Piece, now: Instant) -> Option<Hash> {
        let (inbox, share, spent_until) =
            (&mut self.inboxes[place], self.share, &mut self.spent_until[place]);
        // Nobody vouches for a demand that is far beyond its sender's share.
        if *spent_until > now + KEPT_TIME {
            return None;
        }
        *spent_until = (*spent_until).max(now.checked_sub(10 * SLACK).unwrap_or(now))
            + share.time_for(piece.bytes.len().max(MIN_COST_BYTES));
        if piece.offset as usize != inbox.partial.len() {
            inbox.partial.clear();
        }
        let length = inbox.partial.len() + piece.bytes.len();
        if piece.offset as usize != inbox.partial.len() || length > ENTRY_OVERHEAD_BYTES + MAX_ENTRY_BYTES {
            return None;
        }
        inbox.partial.extend(&piece.bytes);
        let append = Tagged::read(&mut &inbox.partial[..]).ok()?;
        inbox.partial.clear();

        let (hash, earned_at) = (append.entry_hash(), *spent_until);
        if !inbox.demands.contains_key(&hash) {
            if inbox.cost_bytes > share.bytes_in(KEPT_TIME) + MAX_ENTRY_BYTES {
                // Only a liar has this much unmet, or a replica whose leader is about to go.
                inbox.cost_bytes -= cost(&inbox.demands.pop_first()?.1.append);
                return None;
            }
            inbox.cost_bytes += cost(&append);
            inbox.demands.insert(hash, Demand { append, height: piece.height, earned_at });
        }
        Some(hash)
    }

    pub fn forget_the_met(&mut self, pool: &Pool) {
        for inbox in &mut self.inboxes {
            let met = inbox.demands.extract_if(.., |hash, it| pool.final_height(hash) > Some(it.height));
            inbox.cost_bytes -= met.map(|(_, it)| cost(&it.append)).sum::<usize>();
        }
    }

    pub fn get(&self, hash: &Hash) -> Option<&Tagged> {
        self.inboxes.iter().find_map(|inbox| Some(&inbox.demands.get(hash)?.append))
    }

    pub fn hashes(&self) -> impl Iterator<Item = Hash> {
        self.inboxes.iter().flat_map(|inbox| inbox.demands.keys().copied())
    }

    /// Those that the leader should order now, the first to be due first.
    pub fn due(&mut self, pool: &Pool, proposed: &HashSet<Hash>, now: Instant) -> Vec<(Hash, Tagged)> {
        self.forget_the_met(pool);
        let all = self.inboxes.iter().flat_map(|inbox| &inbox.demands);
        let mut due: Vec<_> =
            all.filter(|(hash, it)| it.earned_at <= now && !proposed.contains(*hash)).collect();
        due.sort_by_key(|(_, it)| it.earned_at + self.share.time_for(cost(&it.append)));
        due.into_iter().map(|(hash, it)| (*hash, it.append.clone())).collect()
    }

    /// Takes as many of `due` as `room` pays for, and leaves in that what is for other entries. They join `proposed`.
    pub fn meet(
        &self,
        due: Vec<(Hash, Tagged)>,
        room: &mut Room,
        proposed: &mut HashSet<Hash>,
        mut may_enter: impl FnMut(&Hash, usize) -> bool,
    ) -> Vec<Tagged> {
        let (mut met, spare_bytes) = (Vec::new(), room.earned_bytes / (self.inboxes.len() + 1));
        room.earned_bytes -= spare_bytes;
        for (hash, append) in due {
            if proposed.contains(&hash) || !may_enter(&hash, append.encoded_len()) {
                continue;
            }
            let earned_bytes = cost(&append).min(room.earned_bytes);
            let Some(saved_bytes) = room.saved_bytes.checked_sub(cost(&append) - earned_bytes) else {
                // What is not spent is saved up for it.
                *room = Room::default();
                break;
            };
            *room = Room { earned_bytes: room.earned_bytes - earned_bytes, saved_bytes };
            proposed.insert(hash);
            met.push(append);
        }
        room.earned_bytes += spare_bytes;
        met
    }
}
