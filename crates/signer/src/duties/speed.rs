//! Who is too slow for background work. Every session waits for its slowest member, so one that keeps us waiting is the last
//! choice for as many times its delay as the committee has members.
//!
//! So a slow member gets work only as fast as it clears it, and all that are left out come back by themselves. Liars are
//! fewer than a third, so however they take turns at being late, they cost a coordinator less than a third of its time. By
//! being quick they only get more work.

use std::time::Duration;

use federation::Committee;

use super::{
    peers::{Line, Peer, Peers},
    step::Step,
};
use crate::{
    Lane, Time,
    timing::{BACKGROUND_SLACK, MIN_BACKGROUND_TIMEOUT},
};

/// What a committee's members are measured against.
pub(crate) struct Par {
    /// A reply that takes longer is late. It follows the others', so it covers distance, and a host where all are slow.
    limit: Duration,
    members: u32,
    now: Time,
}

impl Par {
    pub fn measure(step: &Step, peers: &Peers, committee: &Committee) -> Self {
        let peers = committee.members.iter().filter_map(|card| peers.get(&card.identity));
        let mut times: Vec<_> = peers.filter_map(|peer| peer.speed.last.max(owing(step.now, peer))).collect();
        times.sort_unstable();
        // A team has this many honest members, so liars cannot raise the limit.
        let most = times.get(committee.threshold().saturating_sub(committee.max_faulty() + 1));
        Self {
            limit: most.map_or(Duration::MAX, |most| 2 * *most + BACKGROUND_SLACK),
            members: committee.members.len() as u32,
            now: step.now,
        }
    }

    /// For how much longer it is the last choice.
    pub fn penalty(&self, peer: &Peer) -> Duration {
        let left = |(at, took): (Time, Duration)| {
            (at + took.saturating_sub(self.limit) * self.members).saturating_sub(self.now)
        };
        left(peer.speed.worst).max(left((self.now, owing(self.now, peer).unwrap_or_default())))
    }

    /// Whether it is so late with what it owes that it may never deliver.
    pub fn is_overdue(&self, peer: &Peer) -> bool {
        owing(self.now, peer).is_some_and(|time| time.saturating_sub(self.limit) > MIN_BACKGROUND_TIMEOUT)
    }
}

/// For how long it has owed us background work.
fn owing(now: Time, peer: &Peer) -> Option<Duration> {
    peer.line(Lane::Background).and_then(Line::oldest_debt).map(|asked| now - asked)
}
