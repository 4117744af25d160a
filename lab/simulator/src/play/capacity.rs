//! Thin links: all that a member sends shares one queue, and all that it receives another.
//!
//! The queues are first come, first served and have no bound, which is worse than TCP, where a small urgent message
//! gets its share beside a large one. So whatever is sent needlessly shows, as a queue that does not drain.

use std::time::Duration;

use serde::Serialize;

use crate::{
    scenario::name,
    world::{World, faults::Place},
};

/// What a packet's headers and a frame's own add to a message.
const OVERHEAD_BYTES: usize = 100;
/// No scenario has so much to say that it needs a longer queue. A longer one means that slowness has caused traffic.
const LONGEST_QUEUE: Duration = Duration::from_secs(10);

impl World {
    /// Queues a message at both ends' links, and returns how long it takes to get through them.
    /// The log and the ledger have room for everything.
    pub fn transmit(&mut self, from: Place, to: Place, bytes: impl FnOnce() -> usize) -> Duration {
        let Some(kbit_per_s) = self.scenario.link_kbit_per_s else { return Duration::ZERO };
        let takes = Duration::from_micros((bytes() + OVERHEAD_BYTES) as u64 * 8_000 / kbit_per_s);
        let mut longest = Duration::ZERO;
        for (direction, place) in [from, to].into_iter().enumerate() {
            let Place::Member(member) = place else { continue };
            let empty_at = &mut self.links.empty_at.entry(member).or_default()[direction];
            *empty_at = self.now.max(*empty_at) + takes;
            let queue = *empty_at - self.now;
            // A liar may fill its own link, for instance by ordering nonces from everyone.
            let is_honest = !self.scenario.corrupt.contains(&member);
            if is_honest && queue > LONGEST_QUEUE && !std::mem::replace(&mut self.findings.is_over, true) {
                self.findings.failures.push(format!("the link of {} has drowned", name(member)));
            }
            longest = longest.max(queue);
        }
        longest
    }
}

/// A message's size on a link between signers.
pub(super) fn size(message: &impl Serialize) -> usize {
    postcard::to_stdvec(message).expect("a message encodes").len()
}
