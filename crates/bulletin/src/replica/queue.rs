//! The order in which waiting entries get into blocks, and how many may wait. No I/O, and no clock.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::{
    Hash,
    admission::{Admitted, Class, Refusal},
};

/// An entry's place in its queue: when it is due, and then its number of arrival.
pub(super) type Place = (usize, u64);

/// An author, and whether these are its attachments, which wait apart from its other entries.
type LaneId = ([u8; 32], bool);

fn lane_id(admitted: &Admitted) -> LaneId {
    (admitted.author, admitted.class == Class::Attachment)
}

/// The entries of one author.
#[derive(Default)]
struct Lane {
    bytes: usize,
    /// When the last of them is due.
    due: usize,
    /// The sum of their stakes, and their subjects.
    stake: f64,
    subjects: HashSet<u128>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Order {
    #[default]
    Arrival,
    /// Weighted fair queueing: an entry is due when it would be through, if all lanes were served at once and evenly.
    Fair,
}

#[derive(Default)]
pub(super) struct Queue {
    order: Order,
    max_bytes: usize,
    max_lane_bytes: usize,
    entries: BTreeMap<Place, Hash>,
    lanes: HashMap<LaneId, Lane>,
    bytes: usize,
    arrivals: u64,
    /// How many bytes a lane that always had entries would have been served.
    served: usize,
}

impl Queue {
    pub fn new(order: Order, max_bytes: usize, max_lane_bytes: usize) -> Self {
        Self { order, max_bytes, max_lane_bytes, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The entries' hashes, the first to be served first.
    pub fn entries(&self) -> impl Iterator<Item = &Hash> {
        self.entries.values()
    }

    /// Whether this entry would come to nothing after those of its author that are here.
    pub fn defeats(&self, admitted: &Admitted) -> bool {
        let Class::Bulk { subject, stake } = admitted.class else { return false };
        let lane = self.lanes.get(&lane_id(admitted));
        lane.is_some_and(|lane| lane.stake + stake > 1.0 || lane.subjects.contains(&subject))
    }

    /// The last entry may overrun a limit, so that one of any size gets in.
    pub fn push(&mut self, hash: Hash, admitted: &Admitted, cost: usize) -> Result<Place, Refusal> {
        if self.bytes >= self.max_bytes {
            return Err(Refusal::retry_later("the queue is full"));
        }
        let lane = self.lanes.entry(lane_id(admitted)).or_default();
        if lane.bytes >= self.max_lane_bytes {
            return Err(Refusal::retry_later("the author has too much waiting"));
        }
        if self.order == Order::Fair {
            lane.due = lane.due.max(self.served) + cost;
        }
        if let Class::Bulk { subject, stake } = admitted.class {
            lane.stake += stake;
            lane.subjects.insert(subject);
        }
        lane.bytes += cost;
        self.bytes += cost;
        self.arrivals += 1;
        self.entries.insert((lane.due, self.arrivals), hash);
        Ok((lane.due, self.arrivals))
    }

    /// Undoes [`Self::push`], for an entry that has been served.
    pub fn remove(&mut self, place: Place, admitted: &Admitted, cost: usize) {
        self.entries.remove(&place);
        self.bytes -= cost;
        self.served += cost.div_ceil(self.lanes.len());
        let lane = self.lanes.get_mut(&lane_id(admitted)).expect("every entry has a lane");
        lane.bytes -= cost;
        if let Class::Bulk { subject, stake } = admitted.class {
            lane.stake -= stake;
            lane.subjects.remove(&subject);
        }
        if lane.bytes == 0 {
            self.lanes.remove(&lane_id(admitted));
        }
    }
}
