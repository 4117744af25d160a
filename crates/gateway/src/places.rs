//! The way to the log. Requests get a place on it at the [pace](crate::pace) that the signers' turns and the log's budget allow,
//! in the order of [one rule](crate::line). The log decides them as they come, so this is the last point at which one can pass another.

use std::{cmp::Reverse, collections::HashMap};

use bitcoin::secp256k1::schnorr::Signature;
use federation::{Digest, Event, Key, Request, RequestId, State, Uptime};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    line::{Line, Ticket},
    pace::{Load, Pace},
};

/// What a request takes of the log's budget.
const REQUEST_BYTES: u64 = 256;
/// A request waits here only if its turn should come within this time.
const SOON_MS: u64 = 1_500;
/// No request is told to stay away for longer, since those before it may give up.
const MAX_RETRY_AFTER_S: u64 = 8;
/// Between this many and twice as many tickets are remembered.
const TICKETS: usize = 1 << 17;
/// A line is short for moments while those that were told to come back are away, so a quote's priority falls only after this.
const PRIORITY_LASTS_MS: u64 = 2_000;
/// However much of the log others have had, a gateway has this many places.
const LEAST_PLACES: u64 = 8;

/// What needs no turn must not wait behind what does, and no flood of payments may hold up the freeze that would end it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Withdrawals,
    /// With openings.
    Transfers,
    /// With announcements.
    Controls,
    /// Withdrawals that wait to be paid in parts. It has one place.
    Parts,
    /// Those that would not be accepted now, which cost their senders nothing.
    Doubtful,
}

impl Lane {
    /// The lane of a request that would be accepted.
    fn by_kind(state: &State, request: &Request) -> Self {
        match (state.would_guard(request), request.is_withdrawal()) {
            (true, _) => Self::Controls,
            (false, true) => Self::Withdrawals,
            (false, false) => Self::Transfers,
        }
    }
}

/// Covers all of a request, and its signatures.
pub(crate) type Name = [u8; 32];

pub(crate) fn name(request: &Request, signature: &Signature, further: &[u8]) -> Name {
    threshold::tagged_hash("ticket", &[&request.message(&Digest::default()).0, signature.as_ref(), further])
}

/// An account could spoil its own requests, and head the line for nothing. So one with a refusal since it last paid has none,
/// and nor has a request that would not be charged.
fn priority(state: &State, request: &Request, lane: Lane) -> Reverse<u8> {
    Reverse(if lane != Lane::Doubtful && state.accounts().refusals(&request.signer()) == 0 {
        request.priority()
    } else {
        0
    })
}

pub(crate) struct Places(Mutex<Inner>);

struct Inner {
    /// The most in a lane, whatever the log's budget.
    limit: u64,
    /// By [`Lane`].
    lanes: [(Line<Caller>, Pace); 5],
    /// The newer generation, and the older. Each says whether its request's signatures are known to be good.
    tickets: [HashMap<Name, (u64, bool)>; 2],
    issued: u64,
    calls: u64,
    /// The requests that have a place.
    passed_on: HashMap<(Key, RequestId), (Lane, Load)>,
    fitted: Uptime,
    /// The priority that quotes name, and since when.
    needed: (u8, Uptime),
}

type Caller = ((Key, RequestId), oneshot::Sender<()>);

/// A request in its line, and then its place, until this is dropped.
pub(crate) struct Place<'a> {
    places: &'a Places,
    pub lane: Lane,
    request: &'a Request,
    ticket: Ticket,
    pub called: oneshot::Receiver<()>,
}

impl Places {
    pub fn new(limit: usize) -> Self {
        Self(Mutex::new(Inner {
            limit: limit as u64,
            lanes: [(); 5].map(|()| (Line::new(0), Pace::default())),
            tickets: Default::default(),
            issued: 0,
            calls: 0,
            passed_on: HashMap::new(),
            fitted: Uptime(0),
            needed: (0, Uptime(0)),
        }))
    }

    /// Follows a block.
    pub fn fit(&self, state: &State, events: &[Event]) {
        let (log_per_s, inner) = (state.params().log_bytes_per_s / REQUEST_BYTES, &mut *self.0.lock());
        let ms = state.uptime().since(std::mem::replace(&mut inner.fitted, state.uptime()));
        events.iter().for_each(|event| inner.count(state, event));
        let percent = inner.lanes[Lane::Withdrawals as usize].1.percent(state.work_ms());
        // What a crowd has borrowed waits at the replicas, where no priority passes it. A twelfth of the log lets that drain.
        let withdrawals = state.pace(percent).min(log_per_s - log_per_s / 12);
        for lane in [Lane::Withdrawals, Lane::Transfers, Lane::Controls, Lane::Parts, Lane::Doubtful] {
            let per_s = match lane {
                Lane::Withdrawals => withdrawals,
                Lane::Transfers | Lane::Controls | Lane::Parts => log_per_s,
                // Replicas give them a sixteenth of the log. Beside a line for turns, they get a sixteenth of that.
                Lane::Doubtful if inner.lanes[Lane::Withdrawals as usize].0.waiting > 0 => withdrawals / 16,
                Lane::Doubtful => log_per_s / 16,
            };
            let (line, pace) = &mut inner.lanes[lane as usize];
            pace.advance(ms, per_s);
            // More places than the log serves in a second would only lengthen the replicas' queues.
            let places = pace.part_of(log_per_s).max(LEAST_PLACES).min(inner.limit);
            line.places = if lane == Lane::Parts { 1 } else { places };
            inner.call(lane);
        }
        inner.note_the_priority_needed();
    }

    /// Whether this request's signatures are known to be good.
    pub fn has_checked(&self, name: &Name) -> bool {
        self.0.lock().find(name).is_some_and(|(_, is_checked)| is_checked)
    }

    /// A request's number, in the order in which this gateway first saw them.
    pub fn ticket(&self, name: Name, is_checked: bool) -> u64 {
        self.0.lock().ticket(name, is_checked)
    }

    /// Notes what busy accounts ask for. Call it before [`Self::ticket`], which makes a request old.
    pub fn count_as_asked(&self, request: &Request, name: &Name) {
        let inner = &mut *self.0.lock();
        let is_new = inner.find(name).is_none();
        let (line, pace) = &mut inner.lanes[Lane::Withdrawals as usize];
        if request.is_withdrawal() && line.load(&request.signer()) == Load::Busy {
            pace.count_as_asked(is_new);
        }
    }

    /// If a request's turn would not come soon, says after how many seconds it should come back. This is cheap, and
    /// needs no good signature: only those in line count against an account.
    pub fn retry_after_s(&self, state: &State, request: &Request, name: &Name) -> Option<u16> {
        let (lane, inner) = (Lane::by_kind(state, request), self.0.lock());
        let number = inner.find(name).map_or(inner.issued + 1, |(number, _)| number);
        inner.retry_after_s(lane, request, (priority(state, request, lane), number, 0))
    }

    /// Puts a well-signed request in line, by its ticket, or says after how many seconds it should come back.
    pub fn join<'a>(&'a self, state: &State, request: &'a Request, ticket: u64) -> Result<Place<'a>, u16> {
        let lane = match state.would_accept(request) {
            true => Lane::by_kind(state, request),
            false if state.would_hold_parts(request) => Lane::Parts,
            false => Lane::Doubtful,
        };
        let has_refusals = state.accounts().refusals(&request.signer()) > 0;
        let inner = &mut *self.0.lock();
        inner.calls += 1;
        let ticket = (priority(state, request, lane), ticket, inner.calls);
        inner.retry_after_s(lane, request, ticket).map_or(Ok(()), Err)?;
        let (caller, called) = oneshot::channel();
        let caller = ((request.account, request.id), caller);
        inner.lanes[lane as usize].0.join(request.signer(), has_refusals, ticket, caller);
        inner.call(lane);
        Ok(Place { places: self, lane, request, ticket, called })
    }

    /// The priority that passes a crowd, or 0 if none waits.
    pub fn priority_needed(&self) -> u8 {
        self.0.lock().needed.0
    }

    /// The requests that have a place or wait for one, apart from doubtful ones.
    pub fn in_progress(&self) -> u64 {
        self.0.lock().lanes[..Lane::Doubtful as usize].iter().map(|(line, _)| line.taken + line.waiting).sum()
    }
}

impl Inner {
    fn find(&self, name: &Name) -> Option<(u64, bool)> {
        self.tickets.iter().find_map(|generation| generation.get(name)).copied()
    }

    fn ticket(&mut self, name: Name, is_checked: bool) -> u64 {
        let (number, was_checked) = self.find(&name).unwrap_or((self.issued + 1, false));
        self.issued = self.issued.max(number);
        if self.tickets[0].len() >= TICKETS {
            self.tickets.swap(0, 1);
            self.tickets[0].clear();
        }
        self.tickets[0].insert(name, (number, is_checked || was_checked));
        number
    }

    fn retry_after_s(&self, lane: Lane, request: &Request, ticket: Ticket) -> Option<u16> {
        let ((line, pace), signer) = (&self.lanes[lane as usize], request.signer());
        let load = if line.holds(&signer) { line.load(&signer) } else { Load::Light };
        // A place is held for less than a second.
        let per_s = pace.own_per_s(load).min(line.places.max(LEAST_PLACES) * 2).max(1);
        let (waiting, older) = line.ahead(&signer, ticket);
        let seconds = (older / per_s).saturating_sub(1).clamp(1, MAX_RETRY_AFTER_S);
        (waiting * 1_000 > SOON_MS * per_s).then_some(seconds as u16)
    }

    /// If a light account's withdrawal would wait for over a second, it is the least with which it would wait a quarter of that.
    fn note_the_priority_needed(&mut self) {
        let (line, pace) = &self.lanes[Lane::Withdrawals as usize];
        let per_s = pace.own_per_s(Load::Light) as usize;
        let to_pass = line.light().nth(per_s).and(line.light().nth(per_s / 4));
        let needed = to_pass.map_or(0, |(Reverse(priority), ..)| priority + 1);
        if needed >= self.needed.0 || self.fitted.since(self.needed.1) > PRIORITY_LASTS_MS {
            self.needed = (needed, self.fitted);
        }
    }

    /// Notes a request that the log has carried, whoever passed it on.
    fn count(&mut self, state: &State, event: &Event) {
        let (request, lane) = match event {
            Event::Accepted { request, .. } => (request, Lane::Withdrawals),
            Event::Deferred { request, .. } if request.is_withdrawal() => (request, Lane::Withdrawals),
            Event::Transferred { request, .. } => (request, Lane::Transfers),
            Event::Refused { request, .. } => (request, Lane::Doubtful),
            _ => return,
        };
        if let Some((lane, load)) = self.passed_on.get(&(request.account, request.id)) {
            return self.lanes[*lane as usize].1.count_on_the_log(*load, true);
        }
        let (line, pace) = &mut self.lanes[lane as usize];
        let load = if state.is_busy(&request.account) { Load::Busy } else { line.load(&request.signer()) };
        pace.count_on_the_log(load, false);
        if !matches!(event, Event::Deferred { .. }) {
            line.count_as_served(request.signer());
        }
    }

    /// Gives out what places it can. Credit comes only with blocks, so one request may always be on its way to cause one.
    fn call(&mut self, lane: Lane) {
        let (line, pace) = &mut self.lanes[lane as usize];
        while let Some(((request, caller), load)) = line.serve(pace.lends_below().filter(|_| line.taken > 0))
        {
            pace.spend(load);
            self.passed_on.insert(request, (lane, load));
            let _is_leaving = caller.send(());
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let inner = &mut *self.places.0.lock();
        inner.passed_on.remove(&(self.request.account, self.request.id));
        inner.lanes[self.lane as usize].0.leave(self.request.signer(), self.ticket);
        inner.call(self.lane);
    }
}

#[cfg(test)]
mod rush;

#[cfg(test)]
mod tests {
    use federation::{
        Epoch, Params,
        terms::{Control, Terms},
    };

    use super::*;
    use crate::world::{BTC, World, sats};

    /// A gateway with this many places, and a log that carries 640 requests a second.
    fn gateway(limit: usize, coins: &[u64]) -> (World, Places) {
        let params = Params { log_bytes_per_s: 640 * REQUEST_BYTES, pool_coins: 2_000, ..Params::default() };
        let (world, places) = (World::funded(params, coins), Places::new(limit));
        places.fit(&world.state, &[]);
        (world, places)
    }

    fn name_of(request: &Request) -> Name {
        request.message(&Digest::default()).0
    }

    fn join<'a>(places: &'a Places, world: &World, request: &'a Request) -> Result<Place<'a>, u16> {
        places.join(&world.state, request, places.ticket(name_of(request), true))
    }

    fn has_a_place(place: &mut Place) -> bool {
        place.called.try_recv().is_ok()
    }

    #[test]
    fn what_cannot_be_served_soon_is_told_when_to_come_back_and_then_passes_all_that_came_later() {
        let (mut world, places) = gateway(1, &[BTC; 20]);
        let requests = [(); 100].map(|()| world.request(1_000));
        let answers = requests.each_ref().map(|request| join(&places, &world, request));
        let told = [25, 26, 99].map(|at| answers[at].as_ref().err().copied());
        assert_eq!(told, [None, Some(1), Some(5)]);

        let first = answers.into_iter().next();
        let [mut later, mut earlier] = [70, 26].map(|at| join(&places, &world, &requests[at]).unwrap());
        drop(first);
        assert!(has_a_place(&mut earlier) && !has_a_place(&mut later));
    }

    #[test]
    fn a_flood_is_turned_away_unchecked_and_a_forgery_counts_against_nobody() {
        let (mut world, places) = gateway(1, &[BTC; 20]);
        let (requests, next) = ([(); 26].map(|()| world.request(1_000)), world.request(1_000));
        let told = || places.retry_after_s(&world.state, &next, &name_of(&next));
        requests.iter().for_each(|request| _ = places.ticket(name_of(request), false));
        assert!(told().is_none() && !places.has_checked(&name_of(&requests[0])));

        let _line = requests.each_ref().map(|request| join(&places, &world, request).unwrap());
        assert!(told() == Some(1) && places.has_checked(&name_of(&requests[0])));
        let other = Request { account: Key([7; 32]), ..next.clone() };
        assert_eq!(places.retry_after_s(&world.state, &other, &name_of(&other)), None);
    }

    #[test]
    fn a_freeze_passes_its_own_accounts_flood_of_withdrawals_transfers_and_overdrafts() {
        let (mut world, places) = gateway(1, &[BTC; 20]);
        let payee = world.stranger().1;
        let kinds = |world: &mut World| {
            [world.request(1_000 * BTC), world.transfer(payee, BTC), world.request(1_000)]
        };
        let flood = [(); 100].map(|()| kinds(&mut world));
        let mut first = flood[0].each_ref().map(|request| join(&places, &world, request).unwrap());
        assert!(first.iter_mut().all(has_a_place), "none of these kinds waits for another");
        let mut rest =
            Vec::from_iter(flood[1..].iter().flatten().map(|request| join(&places, &world, request)));
        assert!(
            rest[rest.len() - 3..].iter().all(Result::is_err) && !rest.iter_mut().flatten().any(has_a_place)
        );

        let terms = Some(Terms { control: Some(Control::Freeze), ..Terms::default() }.into());
        let blank = world.request(0);
        let freeze =
            Request { id: blank.id.kept_for(&blank.account), script: Default::default(), terms, ..blank };
        assert_eq!(places.retry_after_s(&world.state, &freeze, &name_of(&freeze)), None);
        assert!(has_a_place(&mut join(&places, &world, &freeze).unwrap()));
    }

    #[test]
    fn an_account_with_any_number_of_refusals_passes_a_crowd_that_would_be_refused() {
        let (mut world, places) = gateway(4, &[BTC; 20]);
        (0..20).for_each(|_| assert!(matches!(world.withdraw(1_000 * BTC), Event::Refused { .. })));
        let crowd = [(); 10].map(|()| Request { account: world.stranger().1, ..world.request(1_000) });
        let request = world.request(1_000);
        let mut line = crowd.each_ref().map(|request| join(&places, &world, request).unwrap());
        assert!(!has_a_place(&mut line[9]) && has_a_place(&mut join(&places, &world, &request).unwrap()));
    }

    #[test]
    fn withdrawals_in_parts_wait_in_order_and_hold_up_no_small_one() {
        let (mut world, places) = gateway(100, &[BTC / 50; 2_000]);
        world.unsigned.insert(Epoch(0));
        (0..2).for_each(|_| assert!(matches!(world.withdraw(4 * BTC), Event::Accepted { .. })));
        let (large, small) = ([(); 3].map(|()| world.request(4 * BTC)), world.request(1_000));
        large.iter().for_each(|request| _ = places.ticket(name_of(request), true));
        let [mut first, mut third, mut second] =
            [0, 2, 1].map(|at| join(&places, &world, &large[at]).unwrap());
        assert!(has_a_place(&mut first) && has_a_place(&mut join(&places, &world, &small).unwrap()));
        drop(first);
        assert!(has_a_place(&mut second) && !has_a_place(&mut third));
    }

    #[test]
    fn a_priority_counts_only_if_it_would_be_charged_and_its_account_has_no_refusal() {
        let (mut world, places) = gateway(1, &[BTC; 20]);
        let priority_of = |world: &mut World, amount| {
            let terms = Some(Terms { priority_fee: sats(1_000), ..Terms::default() }.into());
            let request = Request { terms, max_fee: Some(sats(100_000)), ..world.request(amount) };
            join(&places, world, &request).unwrap().ticket.0.0
        };
        assert_eq!([1_000, 1_000 * BTC].map(|amount| priority_of(&mut world, amount)), [1, 0]);
        assert!(matches!(world.withdraw(1_000 * BTC), Event::Refused { .. }));
        assert_eq!(priority_of(&mut world, 1_000), 0);
    }

    #[test]
    fn a_quote_names_a_priority_only_behind_a_crowd() {
        let (mut world, places) = gateway(1, &[BTC; 20]);
        let request = world.request(1_000);
        let needed = |accounts: std::ops::Range<u64>| {
            for (ticket, account) in (0..700).zip(accounts.cycle()) {
                let key = Key(std::array::from_fn(|at| account.to_be_bytes()[at % 8]));
                let caller = ((key, request.id), oneshot::channel().0);
                let line = &mut places.0.lock().lanes[Lane::Withdrawals as usize].0;
                line.join(key, false, (Reverse(0), ticket, account), caller);
            }
            places.0.lock().note_the_priority_needed();
            places.priority_needed()
        };
        assert_eq!([needed(0..1), needed(1..500), needed(500..700)], [0, 0, 1]);

        places.0.lock().lanes[Lane::Withdrawals as usize].0 = Line::new(1);
        let later = [1_000, 2_000].map(|ms| {
            world.wait(ms);
            places.fit(&world.state, &[]);
            places.priority_needed()
        });
        assert_eq!(later, [1, 0]);
    }

    #[test]
    fn one_account_goes_at_the_pace_of_the_log_and_waits_while_that_stands_still() {
        let (mut world, places) = gateway(1_000, &[BTC; 20]);
        let requests = [(); 500].map(|()| world.request(1_000));
        let mut line = Vec::from_iter(requests.iter().map(|request| join(&places, &world, request).unwrap()));
        let mut passed = || line.iter_mut().map(has_a_place).filter(|has| *has).count();
        assert!((85..100).contains(&passed()));
        world.step_by(100);
        places.fit(&world.state, &[]);
        assert!((55..=60).contains(&passed()));
    }
}
