//! The one rule of admission: whose request goes to the log next. No I/O, and no clock.
//!
//! **The oldest ticket of the highest priority goes first, but an account that has just been served steps back** behind all that have not. So one
//! that asks for little passes any flood from up to a thousand accounts, a crowd is served in its order of arrival, and a
//! busy account has all that the others leave.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
};

use federation::Key;

use crate::pace::Load;

/// Each time that it is served, an account lets this many others pass. Up to one request in so many is thus "little".
const STEP_BACK: u64 = 1_024;
/// Its steps add up to this at most, which outlasts the time until other gateways' requests show in the log.
const FURTHEST_BACK: u64 = 8 * STEP_BACK;
/// For the search for an account that may have one of the last places. Beyond it, others hold so many that some soon end.
const MAX_PASSED_OVER: usize = 64;

/// A request's priority, its number in the order of arrival, and one that tells apart two calls with that number.
pub(crate) type Ticket = (Reverse<u8>, u64, u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// Of an account that has no place.
    Light(Ticket),
    /// Of one that has, but had no other request waiting when it got it.
    ByAge(Ticket),
    /// Until this many have been served, and since that many had.
    SteppedBack(u64, u64),
}

struct Account<T> {
    waiting: BTreeMap<Ticket, T>,
    /// It has one while any of its requests waits.
    turn: Option<Turn>,
    places: u64,
    has_refusals: bool,
}

/// Requests that wait, and the count of those that have a **place** on the way to the log.
pub(crate) struct Line<T> {
    pub places: u64,
    pub taken: u64,
    pub waiting: u64,
    served: u64,
    accounts: HashMap<Key, Account<T>>,
    turns: BTreeMap<Turn, Key>,
}

impl<T> Line<T> {
    pub fn new(places: u64) -> Self {
        Self { places, taken: 0, waiting: 0, served: 0, accounts: HashMap::new(), turns: BTreeMap::new() }
    }

    /// Busy, if the account has a place or has stepped back.
    pub fn load(&self, key: &Key) -> Load {
        let is_light = self.accounts.get(key).is_none_or(|it| matches!(it.turn, Some(Turn::Light(_))));
        if is_light { Load::Light } else { Load::Busy }
    }

    /// Whether a request of this account waits.
    pub fn holds(&self, key: &Key) -> bool {
        self.accounts.get(key).is_some_and(|it| it.turn.is_some())
    }

    /// The requests of light accounts that are served next, in order.
    pub fn light(&self) -> impl Iterator<Item = &Ticket> {
        self.turns.keys().map_while(|turn| if let Turn::Light(ticket) = turn { Some(ticket) } else { None })
    }

    /// About how many would be served before this ticket: of those that wait here, and of all that have tickets.
    pub fn ahead(&self, key: &Key, ticket: Ticket) -> (u64, u64) {
        let since = |first: &Ticket| if first.0 > ticket.0 { 0 } else { ticket.1.saturating_sub(first.1) };
        let own = self.accounts.get(key).map(|it| &it.waiting);
        if let Some((own, first)) = own.and_then(|own| Some((own.len() as u64, own.keys().next()?))) {
            // Most of the tickets since its first may be a flood's, which it need not wait for.
            let waiting = since(first).min(self.waiting).min((1 + own) * self.turns.len() as u64);
            return (waiting, since(first) * own / self.waiting);
        }
        let Some(first) = self.light().next() else { return (0, 0) };
        let is_last = self.turns.range(Turn::Light(ticket)..).next().is_none();
        let waiting =
            if is_last { self.turns.len() } else { self.turns.range(..Turn::Light(ticket)).count() };
        (waiting as u64, since(first))
    }

    pub fn join(&mut self, key: Key, has_refusals: bool, ticket: Ticket, request: T) {
        let new = || Account { waiting: BTreeMap::new(), turn: None, places: 0, has_refusals };
        let account = self.accounts.entry(key).or_insert_with(new);
        account.waiting.insert(ticket, request);
        (account.has_refusals, self.waiting) = (has_refusals, self.waiting + 1);
        self.seat(key, |turn| turn);
    }

    /// Takes a request out of the line, or else frees its place.
    pub fn leave(&mut self, key: Key, ticket: Ticket) {
        let account = self.accounts.get_mut(&key).expect("it has joined");
        if account.waiting.remove(&ticket).is_none() {
            (account.places, self.taken) = (account.places - 1, self.taken - 1);
        } else {
            self.waiting -= 1;
        }
        self.seat(key, |turn| turn);
    }

    /// Gives out a place, if one is free. With `below`, only to an account that has fewer, and has not stepped back.
    pub fn serve(&mut self, below: Option<u64>) -> Option<(T, Load)> {
        let spare = self.places.checked_sub(self.taken + 1)?;
        let stepped_back = Turn::SteppedBack(0, 0)..Turn::SteppedBack(self.served + 1, 0);
        while let Some((_, &key)) = self.turns.range(stepped_back.clone()).next() {
            self.seat(key, |_| None);
        }
        // A busy account leaves a sixteenth of the places, so that a newcomer need not wait for one to end. Accounts are
        // cheap and a refusal is free, so those that have had one since they last paid leave a quarter.
        let may_have_one = |account: &Account<T>| {
            account.places < below.unwrap_or(u64::MAX).min(4 + 16 * spare)
                && !(account.has_refusals && spare < self.places / 4)
        };
        let is_due = |turn: &Turn| below.is_none_or(|below| below > 0 && *turn < stepped_back.start);
        let first = self.turns.iter().take(MAX_PASSED_OVER).take_while(|(turn, _)| is_due(turn));
        let key = first.map(|(_, key)| *key).find(|key| may_have_one(&self.accounts[key]))?;
        let load = self.load(&key);
        let account = self.accounts.get_mut(&key).expect("it has a turn");
        let (_, request) = account.waiting.pop_first().expect("it has a turn");
        account.places += 1;
        (self.waiting, self.taken) = (self.waiting - 1, self.taken + 1);
        self.count_as_served(key);
        Some((request, load))
    }

    /// Call it also for what other gateways have served, or an account would have a share at each.
    pub fn count_as_served(&mut self, key: Key) {
        self.served += 1;
        let now = self.served;
        if self.accounts.contains_key(&key) {
            self.seat(key, |turn| {
                let from = if let Some(Turn::SteppedBack(until, _)) = turn { until.max(now) } else { now };
                Some(Turn::SteppedBack((from + STEP_BACK).min(now + FURTHEST_BACK), now))
            });
        }
    }

    /// Puts an account where it belongs. `step` changes the turn to which it has stepped back, if it has.
    fn seat(&mut self, key: Key, step: impl FnOnce(Option<Turn>) -> Option<Turn>) {
        let account = self.accounts.get_mut(&key).expect("it has joined");
        let before = account.turn.inspect(|turn| _ = self.turns.remove(turn));
        let back = step(before.filter(|turn| matches!(turn, Turn::SteppedBack(..))));
        let by_age = if account.places == 0 { Turn::Light } else { Turn::ByAge };
        account.turn = account.waiting.keys().next().map(|oldest| back.unwrap_or(by_age(*oldest)));
        match account.turn {
            Some(turn) => _ = self.turns.insert(turn, key),
            None if account.places == 0 => _ = self.accounts.remove(&key),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pace::Pace;

    fn plain(number: u64) -> Ticket {
        (Reverse(0), number, 0)
    }

    fn account(number: u64) -> Key {
        Key(std::array::from_fn(|at| number.to_be_bytes()[at % 8]))
    }

    /// A line in which the request with each ticket is from the account at that index.
    fn line(places: u64, accounts: impl IntoIterator<Item = u64>) -> Line<(u64, u64)> {
        let mut line = Line::new(places);
        (0..)
            .zip(accounts)
            .for_each(|(ticket, from)| line.join(account(from), false, plain(ticket), (from, ticket)));
        line
    }

    /// The next to be served, whose place is then free again.
    fn next(line: &mut Line<(u64, u64)>) -> Option<(u64, u64)> {
        line.serve(None)
            .map(|(request, _)| request)
            .inspect(|&(from, ticket)| line.leave(account(from), plain(ticket)))
    }

    #[test]
    fn a_newcomer_passes_a_flood_from_five_hundred_accounts_which_share_the_rest_evenly() {
        let mut line = line(1, (0..10_000).map(|it| it % 500));
        assert!((0..2_000).all(|ticket| next(&mut line) == Some((ticket % 500, ticket))));
        assert_eq!(line.ahead(&account(999), plain(10_000)), (0, 0));
        assert_eq!(line.ahead(&account(0), plain(10_000)), (8_000, 16));
        line.join(account(999), false, plain(10_000), (999, 10_000));
        assert_eq!(next(&mut line), Some((999, 10_000)));
    }

    #[test]
    fn a_crowd_is_served_by_age_and_so_is_an_account_that_asks_for_little() {
        let mut line = line(1, (0..5_000).map(|it| if it % 1_100 == 0 { 0 } else { it }));
        assert!((0..5_000).all(|ticket| next(&mut line).unwrap().1 == ticket));
        assert!(line.accounts.is_empty() && line.turns.is_empty() && line.waiting + line.taken == 0);
    }

    #[test]
    fn a_crowd_does_not_starve_a_busy_account() {
        let mut line = line(1, (0..12_000).map(|it| if it < 100 { 0 } else { it }));
        let served = (0..10 * STEP_BACK).filter(|_| next(&mut line).unwrap().0 == 0).count();
        assert_eq!(served, 10);
    }

    #[test]
    fn bots_that_send_other_requests_to_each_gateway_get_no_more_than_at_one() {
        // The bots' tickets are the oldest. The crowd sends each request to all five gateways.
        let mut line = line(1, (0..30_000).map(|it| if it < 10_000 { it % 100 } else { it }));
        let (mut bots, mut on_their_way) = (0, BTreeMap::new());
        for time in 0..15_000 {
            let (from, _) = next(&mut line).unwrap();
            if from < 100 {
                bots += 5;
                on_their_way.insert(time + 1_000, from);
            }
            let shown = on_their_way.remove(&time);
            shown.into_iter().for_each(|from| (0..4).for_each(|_| line.count_as_served(account(from))));
        }
        assert!((1_500..2_500).contains(&bots), "{bots} beside a crowd of {}", 15_000 - bots / 5);
    }

    #[test]
    fn a_request_that_comes_back_with_its_ticket_has_kept_its_place() {
        let mut line = line(1, 0..100);
        line.leave(account(10), plain(10));
        (0..5).for_each(|_| _ = next(&mut line));
        assert_eq!(line.ahead(&account(10), plain(10)), (5, 5));
        line.join(account(10), false, plain(10), (10, 10));
        assert!((5..100).all(|ticket| next(&mut line) == Some((ticket, ticket))));
    }

    #[test]
    fn a_higher_priority_passes_a_crowd_and_counts_only_its_equals_and_betters_as_ahead() {
        let mut line = line(1, 0..100);
        line.join(account(100), false, (Reverse(1), 100, 0), (100, 100));
        let ahead = |priority| line.ahead(&account(999), (Reverse(priority), 999, 0)).0;
        assert_eq!([0, 1, 2].map(ahead), [101, 1, 0]);
        assert_eq!(line.serve(None), Some(((100, 100), Load::Light)));
    }

    #[test]
    fn one_account_has_nearly_all_the_places_and_leaves_some_for_another() {
        for (places, own) in [(3, 3), (8, 7), (1_700, 1_600)] {
            let mut line = line(places, [0; 2_000]);
            assert_eq!(std::iter::from_fn(|| line.serve(None)).count(), own);
            line.join(account(1), false, plain(2_000), (1, 2_000));
            assert_eq!(line.serve(None).is_some(), places > 3);
        }
    }

    #[test]
    fn no_more_places_are_given_out_than_there_are() {
        let mut line = line(0, 0..200);
        let taken = [10, 5, 30, 1_000].map(|places| {
            line.places = places;
            while line.serve(None).is_some() {}
            line.taken
        });
        assert_eq!(taken, [10, 10, 30, 200]);
    }

    #[test]
    fn accounts_with_refusals_leave_a_quarter_of_the_places_and_are_served_by_age_among_a_crowd() {
        let mut line = Line::new(8);
        (0..20).for_each(|it| line.join(account(it), true, plain(it), (it, it)));
        assert_eq!(std::iter::from_fn(|| line.serve(None)).count(), 6);
        (20..5_000).for_each(|it| line.join(account(it), false, plain(it), (it, it)));
        assert_eq!(next(&mut line), Some((20, 20)));
        (0..6).for_each(|it| line.leave(account(it), plain(it)));
        assert!((6..20).all(|it| next(&mut line) == Some((it, it))));
    }

    #[test]
    fn while_the_log_stands_still_light_accounts_borrow_half_a_second_and_a_busy_one_nothing() {
        let passed = [1, 5_000].map(|accounts| {
            let (mut line, mut pace) = (line(10_000, (0..5_000).map(|it| it % accounts)), Pace::default());
            pace.advance(1_000, 3_000);
            std::iter::from_fn(|| line.serve(pace.lends_below()).map(|(_, load)| pace.spend(load))).count()
        });
        assert_eq!(passed, [451, 1_951]);
    }

    /// Five gateways, a pace of 3,000 a second and a trip of 450 ms. Each light request goes to `spread` of them, and each of a
    /// hundred bots' to one. Gives the most that the log carried in a second after the first two, the least, and the longest
    /// that a light request then waited.
    fn storm(light_per_block: u64, bots_per_block: u64, spread: u64) -> (u64, u64, u64) {
        const BLOCK_MS: u64 = 25;
        let mut gateways = [(); 5].map(|()| (Line::new(10_000), Pace::default()));
        let mut trips = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        let (mut number, mut carried, mut longest) = (0, [0; 12], 0);
        for now in (0..12_000).step_by(BLOCK_MS as usize) {
            for ((from, ticket), senders) in trips.remove(&now).unwrap_or_default() {
                carried[now as usize / 1_000] += 1;
                for (at, (line, pace)) in gateways.iter_mut().enumerate() {
                    let own = senders.iter().find(|(sender, _)| *sender == at).map(|(_, load)| *load);
                    pace.count_on_the_log(own.unwrap_or(line.load(&account(from))), own.is_some());
                    match own {
                        Some(_) => line.leave(account(from), plain(ticket)),
                        None => line.count_as_served(account(from)),
                    }
                }
            }
            for it in 0..light_per_block + bots_per_block {
                number += 1;
                let from = if it < light_per_block { 100 + number } else { number / 5 % 100 };
                for (at, (line, _)) in (0..).zip(&mut gateways) {
                    if from >= 100 && at < spread || from < 100 && at == number % 5 && line.waiting < 1_000 {
                        line.join(account(from), false, plain(number), (from, number, now));
                    }
                }
            }
            for (at, (line, pace)) in gateways.iter_mut().enumerate() {
                pace.advance(BLOCK_MS, 3_000);
                while let Some(((from, ticket, since), load)) = line.serve(pace.lends_below()) {
                    pace.spend(load);
                    trips.entry(now + 450).or_default().entry((from, ticket)).or_default().push((at, load));
                    longest = longest.max(if from >= 100 && now > 2_000 { now - since } else { 0 });
                }
            }
        }
        (*carried[3..].iter().max().unwrap(), *carried[3..].iter().min().unwrap(), longest)
    }

    #[test]
    fn at_two_and_ten_times_the_pace_five_gateways_keep_it_together_and_no_light_request_waits() {
        for (light, bots, spread) in [(12, 138, 5), (50, 100, 5), (12, 738, 5), (50, 100, 1)] {
            let (most, least, longest) = storm(light, bots, spread);
            assert!(
                most <= 3_300 && least >= 2_700 && longest == 0,
                "{most}, {least}, {longest} with {light}"
            );
        }
    }
}
