//! The withdrawals that have come to this gateway, and have no decision. It reads no clock.
//!
//! Anyone can send anything, so a request waits only once its signature has been checked and the log would accept it.
//! Until then its tries are kept under a name that covers all its bytes, where no other request can touch them.

use std::{
    collections::{BTreeMap, HashMap},
    time::{Duration, Instant},
};

use federation::{Key, RequestId, Timestamp};

use super::Sample;
use crate::places::Name;

/// A try is remembered for its client's next for this long, and so are a crowd and a flood.
const REMEMBERED: Duration = Duration::from_secs(30);
/// A client may have given up, so after a try its request goes on waiting only for this long.
const BETWEEN_TRIES: Duration = Duration::from_secs(3);
/// Of valid requests, and of each generation of the others. Further valid ones count from their acceptance.
const MAX_KEPT: usize = 1 << 17;
/// An account floods once this many of its valid requests have come in a crowd, each while another of its own was open,
/// and within `FLOOD_GAP` of the last.
const FLOOD: u8 = 4;
const FLOOD_GAP: Duration = Duration::from_secs(3);
/// A flood is proven anew after this long, since each proof costs a signature's check.
const PROVEN_FOR: Duration = Duration::from_secs(10);

pub(crate) type Id = (Key, RequestId);

/// How a try ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    /// With an answer that owes nothing to speed or room.
    Answered,
    /// With none, or with one to come back when the federation has got further.
    Pending,
    NoRoom,
}

#[derive(Default)]
pub(crate) struct Arrivals {
    valid: BTreeMap<Id, Arrival>,
    /// The first and the last try of what was turned away before it was known to be valid. The newer generation is first.
    unchecked: [HashMap<Name, (Instant, Instant)>; 2],
    /// How many such requests an account has had, and when the last.
    floods: HashMap<Key, (u8, Instant)>,
    /// When a valid request last found no room.
    crowd: Option<Instant>,
}

struct Arrival {
    name: Name,
    first: Instant,
    last: Instant,
    /// None during a try.
    left: Option<Instant>,
}

impl Arrival {
    fn sample(&self, account: Key, until: Instant) -> Sample {
        let ms = |span: Duration| span.as_millis() as u64;
        Sample {
            account: Some(account),
            is_ours: true,
            ms: [ms(self.last - self.first), ms(until - self.last), 0, 0, 0],
        }
    }
}

impl Arrivals {
    /// A try of a valid request came at that time.
    pub fn valid(&mut self, id: Id, name: Name, came: Instant) {
        if self.valid.contains_key(&id) || self.valid.len() >= MAX_KEPT {
            self.repeated(&id, &name, came);
            return;
        }
        if self.crowd.is_some() && self.would_prove_a_flood(&id, came) {
            let earlier =
                self.floods.get(&id.0).filter(|(count, at)| *count >= FLOOD || came - *at < FLOOD_GAP);
            self.floods.insert(id.0, (earlier.map_or(1, |(count, _)| FLOOD.min(count + 1)), came));
        }
        let first = self.first_try(&name, came).unwrap_or(came);
        self.valid.insert(id, Arrival { name, first, last: came, left: None });
    }

    /// Notes a further try, if this request is known to be valid. A copy that comes during a try is none.
    pub fn repeated(&mut self, id: &Id, name: &Name, came: Instant) -> bool {
        let Some(known) = self.valid.get_mut(id).filter(|it| it.name == *name) else { return false };
        known.last = known.left.take().map_or(known.last, |_| came);
        true
    }

    /// When a request that is not known to be valid was first turned away, if it has just been.
    pub fn first_try(&self, name: &Name, now: Instant) -> Option<Instant> {
        let (first, last) = self.unchecked.iter().find_map(|it| it.get(name))?;
        (now - *last < REMEMBERED).then_some(*first)
    }

    /// Whether this request, if it is valid and meets a crowd, would add to the proof of a flood.
    pub fn would_prove_a_flood(&self, id: &Id, now: Instant) -> bool {
        let is_proven =
            self.floods.get(&id.0).is_some_and(|(count, at)| *count >= FLOOD && now - *at < PROVEN_FOR);
        let of_account = self.valid.range((id.0, RequestId::new(Timestamp(0), [0; 10]))..);
        !is_proven
            && of_account
                .take_while(|(it, _)| it.0 == id.0)
                .any(|(other, it)| other != id && it.left.is_none())
    }

    /// The try that `came` then is over.
    pub fn left(&mut self, id: Id, name: Name, (came, now): (Instant, Instant), end: End) {
        match (self.valid.get_mut(&id).filter(|it| it.name == name), end) {
            (Some(_), End::Answered) => drop(self.valid.remove(&id)),
            (Some(arrival), _) => {
                arrival.left = Some(now);
                self.crowd = self.crowd.max((end == End::NoRoom).then_some(now));
            }
            (None, End::Answered) => {}
            (None, _) => {
                let first = self.first_try(&name, came).unwrap_or(came);
                if self.unchecked[0].len() >= MAX_KEPT {
                    self.unchecked.swap(0, 1);
                    self.unchecked[0].clear();
                }
                self.unchecked[0].insert(name, (first, now));
            }
        }
    }

    /// Its wait so far, if it came here.
    pub(super) fn accepted(&mut self, id: &Id, now: Instant) -> Option<Sample> {
        Some(self.valid.remove(id)?.sample(id.0, now))
    }

    /// Forgets what is old, and gives the waits that go on. Between tries, only that of a request that has come back before does.
    pub(super) fn waiting(&mut self, now: Instant) -> impl Iterator<Item = Sample> {
        self.crowd.take_if(|at| now - *at >= REMEMBERED);
        self.floods.retain(|_, (_, at)| now - *at < REMEMBERED);
        self.valid.retain(|_, it| now - it.left.unwrap_or(now) < REMEMBERED);
        let goes_on =
            move |it: &Arrival| it.left.is_none_or(|at| it.last > it.first && now - at < BETWEEN_TRIES);
        self.valid.iter().filter(move |(_, it)| goes_on(it)).map(move |(id, it)| it.sample(id.0, now))
    }

    /// Whether this account's requests wait mostly behind its own.
    pub(super) fn is_flooding(&self, sample: &Sample) -> bool {
        sample.account.and_then(|it| self.floods.get(&it)).is_some_and(|(count, _)| *count >= FLOOD)
    }

    /// Whether nothing is remembered of valid requests.
    #[cfg(test)]
    pub(super) fn is_empty(&self) -> bool {
        self.valid.is_empty()
    }

    /// Whether valid requests have lately found no room.
    pub(super) fn is_crowded(&self) -> bool {
        self.crowd.is_some()
    }
}
