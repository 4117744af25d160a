//! Holds the leader to this replica's queue: by [demands](super::demands), by its own share, and by a [quota](super::quota).

use std::{collections::HashSet, time::Duration};

use tokio::time::Instant;

use super::{
    budget::cost,
    consensus::Consensus,
    demands::Demander,
    inventory::SMALL_BYTES,
    messages::{News, Piece, Prefix, prefix},
    quota::Quota,
    rota::{VIEWS_AHEAD, leader_of, term_of},
};
use crate::{Hash, lock};

/// So that a beat stays small. That is 250,000 a second.
const MAX_HOLDS: usize = 4_096;

pub(super) struct Watch<'a> {
    consensus: &'a Consensus,
    demander: Demander,
    /// Demanded entries that we have yet to say that we hold.
    untold: Vec<Prefix>,
    term: u64,
    quota: Option<Quota>,
    has_missed_its_quota: bool,
    /// What the leader has withheld from our queues, and may be saving up for demands.
    saved_bytes: usize,
    /// One entry at a time is timed, from when it came.
    timed: Option<(Hash, Instant)>,
}

impl<'a> Watch<'a> {
    pub fn new(consensus: &'a Consensus) -> Self {
        let (demander, untold) = (Demander::new(&consensus.node.cluster, consensus.now()), Vec::new());
        Self {
            consensus,
            demander,
            untold,
            term: 0,
            quota: None,
            has_missed_its_quota: false,
            saved_bytes: 0,
            timed: None,
        }
    }

    pub fn heard(&mut self, place: usize, news: &News) {
        lock(&self.consensus.inventory).heard(place, &news.holds);
        for piece in &news.pieces {
            if let Some(hash) = lock(&self.consensus.demands).heard(place, piece, self.consensus.now()) {
                self.untold.extend((self.untold.len() < MAX_HOLDS).then(|| prefix(&hash)));
                self.consensus.offered.notify_waiters();
            }
        }
    }

    /// Since when this term's leader has owed the oldest of our demands, and whether it is unfair in another way.
    pub fn verdict(&mut self, term: u64) -> (Option<Instant>, bool) {
        let Consensus { node, demands, .. } = self.consensus;
        if std::mem::replace(&mut self.term, term) != term {
            (self.quota, self.has_missed_its_quota, self.timed) = (None, false, None);
        }
        let leader = leader_of(term, node.cluster.max_faulty());
        let is_overdrawn = lock(demands).is_overdrawn(leader, self.consensus.now());
        let is_unfair = is_overdrawn || self.has_missed_its_quota;
        // Beside f liars, a leader's own objection would depose it.
        (self.demander.owed_from(&lock(&node.pool)), is_unfair && leader != self.consensus.me)
    }

    /// What the next beats take along. The application can go without a block for `rest`.
    pub fn news(&mut self, rest: Duration) -> (Vec<Prefix>, Vec<Piece>) {
        let (consensus @ Consensus { node, me, lookout, .. }, now) = (self.consensus, self.consensus.now());
        let (patience, limit, is_abreast) = {
            let (logged_view, lookout) = (node.logged_view(), lock(lookout));
            let is_abreast = !lookout.is_excused() && lookout.final_view() <= logged_view + VIEWS_AHEAD;
            (lookout.echo_limit(), lookout.block_limit(), is_abreast)
        };
        // If our log lags, what we hold may long be final. If we are cut off, what we send is lost, and what we know is old.
        if !is_abreast {
            (self.demander, self.quota) = (Demander::new(&node.cluster, now), None);
            self.has_missed_its_quota = false;
        }
        let (mut pool, mut demands, mut inventory) =
            (lock(&node.pool), lock(&consensus.demands), lock(&consensus.inventory));
        let admitted = pool.take_untold(MAX_HOLDS);
        let mut holds: Vec<_> = admitted.iter().map(prefix).chain(self.untold.drain(..)).collect();
        inventory.heard(*me, &holds);

        for (leader, entries) in std::mem::take(&mut pool.settled) {
            for entry in entries {
                // A leader must go by what the others know.
                let is_known = leader != Some(*me) && inventory.holds(*me, &entry.hash);
                if is_known || inventory.is_vouched_for(&entry.hash) {
                    let is_demanded = entry.turn.is_none() && demands.get(&entry.hash).is_some();
                    self.quota.iter_mut().for_each(|quota| quota.settle(&entry, is_demanded));
                } else if let Some(leader) = leader.filter(|leader| is_abreast || leader == me) {
                    demands.charge(leader, entry.cost, now);
                }
                if let Some(((_, since), leader)) = self.timed.take_if(|it| it.0 == entry.hash).zip(leader)
                    && inventory.is_common(&entry.hash)
                {
                    let name = node.cluster.replicas[leader].name.clone();
                    metrics::histogram!("bulletin_entry_wait_seconds", "leader" => name).record(now - since);
                }
                inventory.forget(&entry.hash);
            }
        }
        demands.forget_the_met(&pool);
        let fresh = admitted.into_iter().map(|hash| (hash, now));
        self.timed = self.timed.into_iter().chain(fresh).find(|(hash, _)| pool.turn(hash).is_some());

        if is_abreast && self.quota.as_ref().is_none_or(|it| it.ends_at <= now) {
            // What has missed only the leader must have time to be demanded, and has its own limit from then on.
            let (proposed, period) = (proposed(consensus), limit.max(2 * patience));
            let mut open: HashSet<_> = self.demander.open().collect();
            let (withheld, demanded) =
                self.quota.take().map_or((0, usize::MAX), |it| it.close(&pool, &proposed, &open));
            let unexplained = (self.saved_bytes + withheld).saturating_sub(demanded);
            open.extend(demands.hashes());
            let open = open.iter().filter_map(|hash| demands.get(hash).or(pool.get(hash)));
            self.saved_bytes = unexplained.min(open.map(cost).sum());
            self.has_missed_its_quota = withheld > demanded && unexplained > self.saved_bytes;
            let is_common = |hash: &Hash| inventory.is_common(hash);
            self.quota = Some(Quota::new(&node.cluster, &mut pool, proposed, is_common, (now, period)));
        }

        // Entries that cause no block wait for one that comes anyway.
        let rest = if pool.wants_block(&HashSet::new()) { Duration::ZERO } else { rest };
        self.demander.watch(&mut pool, || proposed(consensus), (patience + rest, limit), now);
        let (pieces, sent) =
            self.demander.pieces(&pool, node.log.height(), &mut demands.spent_until[*me], now);
        let sent = Vec::from_iter(sent.iter().map(prefix));
        inventory.heard(*me, &sent);
        holds.extend(sent);
        (holds, pieces)
    }

    /// What a peer must hear again if it may have missed it.
    pub fn large_entries(&self) -> Vec<Prefix> {
        lock(&self.consensus.node.pool).longer_than(SMALL_BYTES).take(MAX_HOLDS).collect()
    }
}

/// The entries that this term's leader has proposed, and that are not final yet.
fn proposed(consensus: &Consensus) -> HashSet<Hash> {
    let last = lock(&consensus.last_block).clone();
    let last = last.filter(|(_, view, _)| term_of(*view) == *consensus.rota.term.borrow());
    let entries = last.and_then(|(.., last)| {
        lock(&consensus.bodies).entries_up_to(last.hash, last.block.height, consensus.node.log.height()).ok()
    });
    entries.unwrap_or_default()
}
