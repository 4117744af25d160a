//! The order in which waiting entries get into blocks, and how many may wait. No I/O, and no clock.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::{
    Hash,
    admission::{Admitted, Class, Refusal},
};

/// An entry's place in its queue: when it is due, and then its number of arrival.
pub(super) type Place = (usize, u64);

/// An author, and whether these are its attachments, which wait apart from its other entries.
type FlowId = ([u8; 32], bool);

fn flow_id(admitted: &Admitted) -> FlowId {
    (admitted.author, admitted.class == Class::Attachment)
}

/// One author's entries, as fair queueing calls them.
#[derive(Default)]
struct Flow {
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
    /// Fair queueing, for a few authors. Each flow's entries lie end to end on one scale of bytes, and an entry is due
    /// where it ends. None starts before the earliest start of those that wait, and no flow is ever forgotten. So no flow
    /// can have turns saved up: it gets only as many bytes ahead of another's entry as that one has had since then.
    Fair,
}

#[derive(Default)]
pub(super) struct Queue {
    order: Order,
    max_bytes: usize,
    max_flow_bytes: usize,
    entries: BTreeMap<Place, Hash>,
    flows: HashMap<FlowId, Flow>,
    bytes: usize,
    arrivals: u64,
    /// In fair order, where each waiting entry starts, with its number of arrival.
    starts: BTreeSet<Place>,
    /// The latest that any entry has been due. Once nothing waits, all flows start even from here.
    last_due: usize,
}

impl Queue {
    pub fn new(order: Order, max_bytes: usize, max_flow_bytes: usize) -> Self {
        Self { order, max_bytes, max_flow_bytes, ..Self::default() }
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
        let flow = self.flows.get(&flow_id(admitted));
        flow.is_some_and(|flow| flow.stake + stake > 1.0 || flow.subjects.contains(&subject))
    }

    /// The last entry may overrun a limit, so that one of any size gets in. Half of the room is kept for flows with
    /// nothing waiting, so that it takes thousands of authors to keep another out.
    pub fn push(&mut self, hash: Hash, admitted: &Admitted, cost: usize) -> Result<Place, Refusal> {
        let is_waiting = self.flows.get(&flow_id(admitted)).is_some_and(|flow| flow.bytes > 0);
        if self.bytes >= if is_waiting { self.max_bytes / 2 } else { self.max_bytes } {
            return Err(Refusal::retry_later("the queue is full"));
        }
        let flow = self.flows.entry(flow_id(admitted)).or_default();
        if flow.bytes >= self.max_flow_bytes {
            return Err(Refusal::retry_later("the author has too much waiting"));
        }
        self.arrivals += 1;
        if self.order == Order::Fair {
            let start = flow.due.max(self.starts.first().map_or(self.last_due, |&(start, _)| start));
            self.starts.insert((start, self.arrivals));
            flow.due = start + cost;
            self.last_due = self.last_due.max(flow.due);
        }
        if let Class::Bulk { subject, stake } = admitted.class {
            flow.stake += stake;
            flow.subjects.insert(subject);
        }
        flow.bytes += cost;
        self.bytes += cost;
        self.entries.insert((flow.due, self.arrivals), hash);
        Ok((flow.due, self.arrivals))
    }

    /// Undoes [`Self::push`], for an entry that has been served.
    pub fn remove(&mut self, place: Place, admitted: &Admitted, cost: usize) {
        self.entries.remove(&place);
        self.bytes -= cost;
        let flow = self.flows.get_mut(&flow_id(admitted)).expect("every entry has a flow");
        flow.bytes -= cost;
        if let Class::Bulk { subject, stake } = admitted.class {
            flow.stake -= stake;
            flow.subjects.remove(&subject);
        }
        if self.order == Order::Fair {
            self.starts.remove(&(place.0 - cost, place.1));
        } else if flow.bytes == 0 {
            self.flows.remove(&flow_id(admitted));
        }
    }
}
