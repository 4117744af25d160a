//! What keeps a leader from serving little more than [demands](super::demands). No I/O, and no clock.
//!
//! In each period a voter notes what it would order itself with two thirds of the budget, of the entries that a quorum holds. The
//! leader must order those, **or as many bytes of others that have their turn in the voter's queue.** So two queues need not agree
//! on any order, and an overload excuses a leader only as far as it spends the budget on that.

use std::{collections::HashSet, time::Duration};

use tokio::time::Instant;

use super::{
    budget::cost,
    pool::{Pool, Settled, Turn},
};
use crate::{Cluster, Hash};

/// What the leader owes to one queue.
#[derive(Default)]
struct Debt {
    entries: Vec<Hash>,
    bytes: usize,
    paid_bytes: usize,
}

/// One period's.
pub(super) struct Quota {
    pub ends_at: Instant,
    budget_bytes: usize,
    control: Debt,
    /// Later control entries pay nothing, or the leader could serve only its friends.
    last_due: usize,
    /// Those too take room from requests.
    control_bytes: usize,
    bulk: Debt,
    /// What has paid already, in this period or before.
    counted: HashSet<Hash>,
    /// Of final entries that were not in our queues: those that others demanded, and all that someone had admitted.
    demanded_bytes: usize,
    foreign_bytes: usize,
}

impl Quota {
    pub fn new(
        cluster: &Cluster,
        pool: &mut Pool,
        proposed: HashSet<Hash>,
        is_common: impl Fn(&Hash) -> bool,
        (now, period): (Instant, Duration),
    ) -> Self {
        let (budget_bytes, mut last_due) = (cluster.bytes_in(period), 0);
        let (mut control, mut bulk) = (Debt::default(), Debt::default());
        pool.is_overloaded = false;
        for append in pool.head(&proposed, budget_bytes * 2 / 3, 0, is_common) {
            let debt = match pool.turn(&append.entry_hash()) {
                Some(Turn::Control { due }) => {
                    // The same entries in another order of arrival are due up to their own length apart.
                    last_due = last_due.max(due + cost(&append));
                    &mut control
                }
                Some(Turn::Bulk) => &mut bulk,
                None => continue,
            };
            debt.entries.push(append.entry_hash());
            debt.bytes += cost(&append);
        }
        // Those that we lack pay once they are final.
        let counted = proposed.into_iter().filter(|hash| pool.get(hash).is_some()).collect();
        let ends_at = now + period;
        Self {
            ends_at,
            budget_bytes,
            control,
            last_due,
            control_bytes: 0,
            bulk,
            counted,
            demanded_bytes: 0,
            foreign_bytes: 0,
        }
    }

    /// Takes a final entry that some honest replica has admitted, or that was demanded.
    pub fn settle(&mut self, &Settled { hash, cost, turn }: &Settled, is_demanded: bool) {
        if self.counted.insert(hash) {
            self.control_bytes += if matches!(turn, Some(Turn::Control { .. })) { cost } else { 0 };
            match turn {
                Some(Turn::Control { due }) if due > self.last_due => {}
                Some(Turn::Control { .. }) => self.control.paid_bytes += cost,
                Some(Turn::Bulk) => self.bulk.paid_bytes += cost,
                None if is_demanded => self.demanded_bytes += cost,
                None => self.foreign_bytes += cost,
            }
        }
    }

    /// How much of the budget the leader has withheld from our queues, and how much of it others' demands have taken.
    pub fn close(
        mut self,
        pool: &Pool,
        proposed: &HashSet<Hash>,
        demanded: &HashSet<Hash>,
    ) -> (usize, usize) {
        for &hash in proposed {
            if let Some(append) = pool.get(&hash) {
                self.settle(&Settled { hash, cost: cost(append), turn: pool.turn(&hash) }, false);
            }
        }
        // Each replica draws its own lots for the room in a full queue, so the leader then has other requests than we have.
        self.bulk.paid_bytes += if pool.is_overloaded { self.foreign_bytes } else { 0 };
        // Statements that have come since the period began may take half.
        self.bulk.paid_bytes +=
            (self.control_bytes.min(self.budget_bytes / 2) * 2 / 3).saturating_sub(self.control.bytes);
        let is_open = |hash| pool.get(hash).is_some() && !proposed.contains(hash) && !demanded.contains(hash);
        let open = [&self.control, &self.bulk].into_iter().filter(|it| it.entries.iter().any(is_open));
        let withheld = open.map(|it| self.budget_bytes * it.bytes.saturating_sub(it.paid_bytes) / it.bytes);
        (withheld.max().unwrap_or(0), self.demanded_bytes)
    }
}
