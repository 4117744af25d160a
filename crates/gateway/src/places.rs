//! The places on the way to the log: as many as the log's budget and the signers' turns have room for, given out by
//! [one rule](crate::line). The log decides requests in its own order, so this is the last point at which one can pass another.
//!
//! Gateways know nothing of one another. Each takes the part of the room that its requests have lately had of the log.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use bitcoin::secp256k1::schnorr::Signature;
use federation::{Digest, Event, Key, Request, RequestId, State, Uptime};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::line::{Line, Ticket};

/// What a request takes of the log's budget.
const REQUEST_BYTES: u64 = 256;
/// A request waits here only if its turn should come within this time.
const SOON_S: u64 = 2;
/// No request is told to stay away for longer, since those before it may give up.
const MAX_RETRY_AFTER_S: u64 = 8;
/// Between this many and twice as many tickets are remembered.
const TICKETS: usize = 1 << 17;
/// Each refusal since its account last paid makes a request this many tickets younger, up to [`MAX_REFUSALS`].
const TICKETS_PER_REFUSAL: u64 = 1_024;
const MAX_REFUSALS: u32 = 16;
/// The time over which gateways' parts of the log are measured.
const LATELY_MS: f64 = 500.0;
/// A gateway counts as having passed on this many more. So one that was idle gets a part, and busy ones' parts draw level.
const HEAD_START: f64 = 32.0;
/// Whoever floods the log past the gateways leaves no room. So each is sure of an eighth of what turns carry, within these bounds.
const LEAST_PLACES: (u64, u64) = (8, 256);

/// What needs no turn must not wait behind what does. And accounts are cheap, while a request that is not accepted is free.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Withdrawals,
    /// With openings, controls and announcements.
    Transfers,
    /// Those that would not be accepted now, and those of accounts with a refusal since they last paid.
    Doubtful,
}

/// The lanes in which a request needs a place, one after the other, each with its ticket there.
pub(crate) fn lanes(state: &State, request: &Request, ticket: u64) -> Vec<(Lane, u64)> {
    let is_sound = state.would_accept(request);
    let refusals =
        if is_sound { state.accounts().refusals(&request.signer()).min(MAX_REFUSALS) } else { MAX_REFUSALS };
    let doubtful =
        (refusals > 0).then_some((Lane::Doubtful, ticket + u64::from(refusals) * TICKETS_PER_REFUSAL));
    let own = if request.is_withdrawal() && !state.would_guard(request) {
        Lane::Withdrawals
    } else {
        Lane::Transfers
    };
    doubtful.into_iter().chain(is_sound.then_some((own, ticket))).collect()
}

/// Covers all of a request, and its signatures.
pub(crate) type Name = [u8; 32];

pub(crate) fn name(request: &Request, signature: &Signature, further: &[u8]) -> Name {
    threshold::tagged_hash("ticket", &[&request.message(&Digest::default()).0, signature.as_ref(), further])
}

pub(crate) struct Places(Mutex<Inner>);

struct Inner {
    /// The most in a lane, whatever the log's budget.
    limit: u64,
    /// By [`Lane`], each with how many it serves in a second.
    lanes: [(Line<oneshot::Sender<()>>, u64); 3],
    /// The newer generation, and the older.
    tickets: [HashMap<Name, u64>; 2],
    issued: u64,
    calls: u64,
    /// The withdrawals that have a place.
    passed_on: HashSet<(Key, RequestId)>,
    /// The withdrawals that the log has lately carried: this gateway's, and all.
    lately: (f64, f64),
    fitted: Uptime,
    /// How long a withdrawal holds its place, as a moving average.
    trip_ms: f64,
}

/// A request in its line, and then its place, until this is dropped.
pub(crate) struct Place<'a> {
    places: &'a Places,
    lane: Lane,
    account: Key,
    id: RequestId,
    ticket: Ticket,
    called: oneshot::Receiver<()>,
    since: Option<Instant>,
}

impl Places {
    pub fn new(limit: usize) -> Self {
        Self(Mutex::new(Inner {
            limit: limit as u64,
            lanes: [(); 3].map(|()| (Line::new(0), 1)),
            tickets: Default::default(),
            issued: 0,
            calls: 0,
            passed_on: HashSet::new(),
            lately: (0.0, 0.0),
            fitted: Uptime(0),
            trip_ms: LATELY_MS,
        }))
    }

    /// Follows a block. More places than the log serves in a second would only lengthen the replicas' queues.
    pub fn fit(&self, state: &State, events: &[Event]) {
        let inner = &mut *self.0.lock();
        let before = std::mem::replace(&mut inner.fitted, state.uptime());
        let kept = (-(state.uptime().since(before) as f64) / LATELY_MS).exp();
        let (mut own, mut all) = (inner.lately.0 * kept, inner.lately.1 * kept);
        for event in events {
            let (Event::Accepted { request, .. } | Event::Deferred { request, .. }) = event else { continue };
            all += f64::from(request.is_withdrawal());
            if inner.passed_on.contains(&(request.signer(), request.id)) {
                own += 1.0;
            } else if matches!(event, Event::Accepted { .. }) {
                inner.lanes[Lane::Withdrawals as usize].0.count_as_served(request.signer());
            }
        }
        inner.lately = (own, all);
        let part = |whole: u64| (whole as f64 * (own + HEAD_START) / (all + HEAD_START)) as u64;

        let (log_per_s, room) =
            (state.params().log_bytes_per_s / REQUEST_BYTES, state.room(inner.trip_ms as u64));
        let most = inner.limit.min(log_per_s);
        let least =
            (room.per_s.min(log_per_s) * inner.trip_ms as u64 / 8_000).clamp(LEAST_PLACES.0, LEAST_PLACES.1);
        let places = part(room.places.min(log_per_s)).max(least).min(most);
        let sizes = [(places, part(room.per_s.min(log_per_s))), (most, 0), (places.div_ceil(4), 0)];
        for ((line, speed), (places, per_s)) in inner.lanes.iter_mut().zip(sizes) {
            (line.places, *speed) = (places, per_s.max(places).max(1));
            call(line);
        }
    }

    /// Whether this request has a ticket, and so a good signature.
    pub fn has_seen(&self, name: &Name) -> bool {
        self.0.lock().tickets.iter().any(|generation| generation.contains_key(name))
    }

    /// The number of a well-signed request, in the order in which this gateway first saw them.
    pub fn ticket(&self, name: Name) -> u64 {
        let Inner { tickets, issued, .. } = &mut *self.0.lock();
        let number = tickets.iter().find_map(|generation| generation.get(&name)).copied();
        *issued += u64::from(number.is_none());
        if tickets[0].len() >= TICKETS {
            tickets.swap(0, 1);
            tickets[0].clear();
        }
        *tickets[0].entry(name).or_insert(number.unwrap_or(*issued))
    }

    /// Puts a request in line, by its ticket. If its turn would not come soon, says instead
    /// after how many seconds it should come back.
    pub fn join(&self, request: &Request, (lane, ticket): (Lane, u64)) -> Result<Place<'_>, u16> {
        let inner = &mut *self.0.lock();
        inner.calls += 1;
        let ticket = (ticket, inner.calls);
        let (line, per_s) = &mut inner.lanes[lane as usize];
        let (waiting, older) = line.ahead(&request.signer(), ticket);
        if waiting > SOON_S * *per_s {
            return Err((older / *per_s - 1).min(MAX_RETRY_AFTER_S) as u16);
        }
        let (caller, called) = oneshot::channel();
        line.join(request.signer(), ticket, caller);
        call(line);
        Ok(Place {
            places: self,
            lane,
            account: request.signer(),
            id: request.id,
            ticket,
            called,
            since: None,
        })
    }

    /// The requests that have a place or wait for one, apart from doubtful ones.
    pub fn in_progress(&self) -> u64 {
        self.0.lock().lanes[..Lane::Doubtful as usize].iter().map(|(line, _)| line.taken + line.waiting).sum()
    }
}

fn call(line: &mut Line<oneshot::Sender<()>>) {
    while let Some(caller) = line.serve() {
        let _is_leaving = caller.send(());
    }
}

impl Place<'_> {
    /// Waits for the place.
    pub async fn take(&mut self) {
        let _ = (&mut self.called).await;
        if self.lane == Lane::Withdrawals {
            self.since = Some(Instant::now());
            self.places.0.lock().passed_on.insert((self.account, self.id));
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let inner = &mut *self.places.0.lock();
        let (line, _) = &mut inner.lanes[self.lane as usize];
        if line.leave(self.account, self.ticket) {
            call(line);
        }
        if let Some(since) = self.since {
            inner.passed_on.remove(&(self.account, self.id));
            // A gap in the log says nothing of the next trips.
            let trip_ms = since.elapsed().min(Duration::from_secs(1)).as_millis() as f64;
            inner.trip_ms += (trip_ms - inner.trip_ms) / 256.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use federation::Params;
    use futures::FutureExt;

    use super::*;
    use crate::world::{BTC, World};

    /// A gateway with this many places, which serve as many in a second.
    fn gateway(limit: usize) -> (World, Places) {
        let params = Params { log_bytes_per_s: 200 * REQUEST_BYTES, ..Params::default() };
        let (world, places) = (World::funded(params, &[BTC; 20]), Places::new(limit));
        places.fit(&world.state, &[]);
        (world, places)
    }

    fn join<'a>(places: &'a Places, world: &World, request: &Request) -> Result<Place<'a>, u16> {
        let ticket = places.ticket(request.message(world.state.id()).0);
        places.join(request, lanes(&world.state, request, ticket)[0])
    }

    fn has_a_place(place: &mut Place) -> bool {
        place.take().now_or_never().is_some()
    }

    #[test]
    fn what_cannot_be_served_soon_is_told_when_to_come_back_and_then_passes_all_that_came_later() {
        let (mut world, places) = gateway(1);
        let requests = [(); 1_002].map(|()| world.request(1_000));
        let answers = requests.each_ref().map(|request| join(&places, &world, request));
        let told = [401, 402, 1_001].map(|at| answers[at].as_ref().err().copied());
        assert_eq!(told, [None, Some(1), Some(4)]);
        assert!(places.has_seen(&requests[402].message(world.state.id()).0) && !places.has_seen(&[0; 32]));

        let first = answers.into_iter().next();
        let [mut later, mut earlier] = [700, 402].map(|at| join(&places, &world, &requests[at]).unwrap());
        drop(first);
        assert!(has_a_place(&mut earlier) && !has_a_place(&mut later));
    }

    #[test]
    fn a_transfer_and_a_withdrawal_wait_neither_for_each_other_nor_for_an_overdraft() {
        let (mut world, places) = gateway(1);
        let payee = world.stranger().1;
        let requests = [world.request(1_000 * BTC), world.transfer(payee, BTC), world.request(1_000)];
        let mut first = requests.each_ref().map(|request| join(&places, &world, request).unwrap());
        let mut second = requests.each_ref().map(|request| join(&places, &world, request).unwrap());
        assert!(first.iter_mut().all(has_a_place) && !second.iter_mut().any(has_a_place));
    }

    #[test]
    fn an_account_with_one_refusal_passes_a_crowd_that_would_be_refused() {
        let (mut world, places) = gateway(4);
        assert!(matches!(world.withdraw(1_000 * BTC), Event::Refused { .. }));
        let crowd = [(); 3].map(|()| Request { account: world.stranger().1, ..world.request(1_000) });
        let [first, mut second, _third] =
            crowd.each_ref().map(|request| join(&places, &world, request).unwrap());
        let request = world.request(1_000);
        let mut sound = join(&places, &world, &request).unwrap();
        drop(first);
        assert!(has_a_place(&mut sound) && !has_a_place(&mut second));
        assert!(lanes(&world.state, &request, 7)[1..] == [(Lane::Withdrawals, 7)], "it still waits its turn");
    }

    #[test]
    fn a_gateway_leaves_room_for_what_others_pass_on_and_takes_it_back_when_they_stop() {
        let (mut world, places) = gateway(1_000);
        let count = |world: &World, events: &[Event]| {
            places.fit(&world.state, events);
            places.0.lock().lanes[Lane::Withdrawals as usize].0.places
        };
        let foreign = vec![world.withdraw(1_000); 96];
        assert_eq!([count(&world, &[]), count(&world, &foreign)], [200, 50]);
        world.wait(5_000);
        assert_eq!(count(&world, &[]), 199);
    }
}
