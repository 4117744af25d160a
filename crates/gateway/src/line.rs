//! The one rule of admission: who gets the next of a few places. No I/O, and no clock.
//!
//! **The oldest ticket goes first, but an account that has just been served steps back** behind all that have not. So one
//! that asks for little passes any flood from up to a thousand accounts, a crowd is served in its order of arrival, and a
//! busy account has all that the others leave.

use std::collections::{BTreeMap, HashMap};

use federation::Key;

/// Each time that it is served, an account lets this many others pass. Up to one request in so many is thus "little".
const STEP_BACK: u64 = 1_024;
/// Its steps add up to this at most, which outlasts the time until other gateways' requests show in the log.
const FURTHEST_BACK: u64 = 8 * STEP_BACK;
/// For the search for an account that may have one of the last places. Beyond it, others hold so many that some soon end.
const MAX_PASSED_OVER: usize = 64;

/// The lower is the older. The second number tells apart two calls with one ticket.
pub(crate) type Ticket = (u64, u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    ByAge(Ticket),
    /// Until this many have been served, and since that many had.
    SteppedBack(u64, u64),
}

struct Account<T> {
    waiting: BTreeMap<Ticket, T>,
    /// It has one while any of its requests waits.
    turn: Option<Turn>,
    places: u64,
}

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

    /// About how many would be served before this ticket: of those that wait here, and of all that have tickets.
    pub fn ahead(&self, key: &Key, (number, _): Ticket) -> (u64, u64) {
        let own = self.accounts.get(key).map(|it| &it.waiting).filter(|waiting| !waiting.is_empty());
        let first = match (own, self.turns.keys().next()) {
            (Some(own), _) => own.keys().next(),
            (None, Some(Turn::ByAge(ticket))) => Some(ticket),
            (None, _) => None,
        };
        let older = first.map_or(0, |(first, _)| number.saturating_sub(*first));
        let rounds = 1 + own.map_or(0, BTreeMap::len) as u64;
        (older.min(self.waiting).min(rounds * self.turns.len() as u64), older)
    }

    pub fn join(&mut self, key: Key, ticket: Ticket, request: T) {
        let new = || Account { waiting: BTreeMap::new(), turn: None, places: 0 };
        self.accounts.entry(key).or_insert_with(new).waiting.insert(ticket, request);
        self.waiting += 1;
        self.seat(key, |turn| turn);
    }

    /// Takes a request out of the line, or else frees its place and says so.
    pub fn leave(&mut self, key: Key, ticket: Ticket) -> bool {
        let account = self.accounts.get_mut(&key).expect("it has joined");
        let had_a_place = account.waiting.remove(&ticket).is_none();
        if had_a_place {
            (account.places, self.taken) = (account.places - 1, self.taken - 1);
        } else {
            self.waiting -= 1;
        }
        self.seat(key, |turn| turn);
        had_a_place
    }

    /// Gives out a place, if one is free.
    pub fn serve(&mut self) -> Option<T> {
        let spare = self.places.checked_sub(self.taken + 1)?;
        let stepped_back = Turn::SteppedBack(0, 0)..Turn::SteppedBack(self.served + 1, 0);
        while let Some((_, &key)) = self.turns.range(stepped_back.clone()).next() {
            self.seat(key, |_| None);
        }
        // A busy account leaves a sixteenth of the places, so that a newcomer need not wait for one to end.
        let may_have_one = |key: &&Key| self.accounts[*key].places < 4 + 16 * spare;
        let key = *self.turns.values().take(MAX_PASSED_OVER).find(may_have_one)?;
        let account = self.accounts.get_mut(&key).expect("it has a turn");
        let (_, request) = account.waiting.pop_first().expect("it has a turn");
        account.places += 1;
        (self.waiting, self.taken) = (self.waiting - 1, self.taken + 1);
        self.count_as_served(key);
        Some(request)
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
        account.turn = account.waiting.keys().next().map(|oldest| back.unwrap_or(Turn::ByAge(*oldest)));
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

    fn account(number: u64) -> Key {
        Key(std::array::from_fn(|at| number.to_be_bytes()[at % 8]))
    }

    /// A line in which the request with each ticket is from the account at that index.
    fn line(places: u64, accounts: impl IntoIterator<Item = u64>) -> Line<(u64, u64)> {
        let mut line = Line::new(places);
        (0..).zip(accounts).for_each(|(ticket, from)| line.join(account(from), (ticket, 0), (from, ticket)));
        line
    }

    /// The next to be served, whose place is then free again.
    fn next(line: &mut Line<(u64, u64)>) -> Option<(u64, u64)> {
        line.serve().inspect(|&(from, ticket)| assert!(line.leave(account(from), (ticket, 0))))
    }

    #[test]
    fn a_newcomer_passes_a_flood_from_five_hundred_accounts_which_share_the_rest_evenly() {
        let mut line = line(1, (0..10_000).map(|it| it % 500));
        assert!((0..2_000).all(|ticket| next(&mut line) == Some((ticket % 500, ticket))));
        assert_eq!(line.ahead(&account(999), (10_000, 0)), (0, 0));
        assert_eq!(line.ahead(&account(0), (10_000, 0)), (8_000, 8_000));
        line.join(account(999), (10_000, 0), (999, 10_000));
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
        assert!(!line.leave(account(10), (10, 0)));
        (0..5).for_each(|_| _ = next(&mut line));
        assert_eq!(line.ahead(&account(10), (10, 0)), (5, 5));
        line.join(account(10), (10, 0), (10, 10));
        assert!((5..100).all(|ticket| next(&mut line) == Some((ticket, ticket))));
    }

    #[test]
    fn one_account_has_nearly_all_the_places_and_leaves_some_for_another() {
        for (places, own) in [(3, 3), (8, 7), (1_700, 1_600)] {
            let mut line = line(places, [0; 2_000]);
            assert_eq!(std::iter::from_fn(|| line.serve()).count(), own);
            line.join(account(1), (2_000, 0), (1, 2_000));
            assert_eq!(line.serve().is_some(), places > 3);
        }
    }

    #[test]
    fn no_more_places_are_given_out_than_there_are() {
        let mut line = line(0, 0..200);
        let taken = [10, 5, 30, 1_000].map(|places| {
            line.places = places;
            while line.serve().is_some() {}
            line.taken
        });
        assert_eq!(taken, [10, 10, 30, 200]);
    }
}
