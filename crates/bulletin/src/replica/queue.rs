//! The order in which waiting entries get into blocks, and how many may wait. No I/O, and no clock.

use std::collections::{BTreeMap, HashMap, HashSet};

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
    /// Weighted fair queueing: an entry is due when it would be through, if all flows were served at once and evenly.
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
    /// How many bytes a flow that always had entries would have been served.
    served: usize,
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

    /// The last entry may overrun a limit, so that one of any size gets in.
    pub fn push(&mut self, hash: Hash, admitted: &Admitted, cost: usize) -> Result<Place, Refusal> {
        if self.bytes >= self.max_bytes {
            return Err(Refusal::retry_later("the queue is full"));
        }
        let flow = self.flows.entry(flow_id(admitted)).or_default();
        if flow.bytes >= self.max_flow_bytes {
            return Err(Refusal::retry_later("the author has too much waiting"));
        }
        if self.order == Order::Fair {
            flow.due = flow.due.max(self.served) + cost;
        }
        if let Class::Bulk { subject, stake } = admitted.class {
            flow.stake += stake;
            flow.subjects.insert(subject);
        }
        flow.bytes += cost;
        self.bytes += cost;
        self.arrivals += 1;
        self.entries.insert((flow.due, self.arrivals), hash);
        Ok((flow.due, self.arrivals))
    }

    /// Undoes [`Self::push`], for an entry that has been served.
    pub fn remove(&mut self, place: Place, admitted: &Admitted, cost: usize) {
        self.entries.remove(&place);
        self.bytes -= cost;
        self.served += cost.div_ceil(self.flows.len());
        let flow = self.flows.get_mut(&flow_id(admitted)).expect("every entry has a flow");
        flow.bytes -= cost;
        if let Class::Bulk { subject, stake } = admitted.class {
            flow.stake -= stake;
            flow.subjects.remove(&subject);
        }
        if flow.bytes == 0 {
            self.flows.remove(&flow_id(admitted));
        }
    }
}
