//! What the members' anchors prove about a follower's own log. No I/O, and no clock.
//!
//! A block is **confirmed** once a [quorum](federation::State::confirmers) has anchors at or beyond it. Two quorums share
//! `2t − n` members, and a sound one vouches for one branch only. So confirmed blocks form one chain, whatever the replicas do.
//!
//! A poll is **fresh** once a quorum has answered it with anchors in this log. One of those has every block that was confirmed
//! before the poll began, and so has this log.
//!
//! A quorum is of one term, or those who have left a branch for a [cut](crate::cut) could count on both. An anchor's hash fixes its
//! term, so the tally starts afresh at a cut, and knows no block before it.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
};

use bulletin::Hash;
use federation::{Key, Position, State};

use crate::anchor::Anchor;

/// An anchor that is further behind the log's end counts for nothing.
const REMEMBERED_HASHES: usize = 4096;
/// How many of one member's anchors beyond the log's end are kept. The nearest are, or a log that lags would reach none.
const ANCHORS_AHEAD: usize = 16;

/// Counts members' answers, whose signatures the caller has checked.
pub struct Tally {
    /// After the log's last block. Its committees are the ones that count, also for earlier blocks.
    state: Arc<State>,
    /// The last few blocks' hashes, newest first.
    hashes: VecDeque<Hash>,
    members: HashMap<Key, Standing>,
    confirmed: Position,
}

#[derive(Default)]
struct Standing {
    /// Its highest anchor in this log.
    reached: Option<Position>,
    /// The newest poll that it has answered with an anchor in this log.
    polled: u64,
    /// Anchors that the log has yet to reach, each with the newest poll that it answered.
    ahead: BTreeMap<Position, (Hash, u64)>,
    /// Whether the last anchor that could be compared was of another branch.
    is_astray: bool,
}

impl Standing {
    fn compare(&mut self, anchor: Anchor, poll: u64, own: Hash) {
        self.is_astray = anchor.hash != own;
        if !self.is_astray {
            (self.reached, self.polled) = (self.reached.max(Some(anchor.position)), self.polled.max(poll));
        }
    }
}

impl Tally {
    /// For a log that ends with this state, whose block has this hash.
    pub fn new(state: Arc<State>, hash: Hash) -> Self {
        let confirmed = state.confirmed_by_reports();
        Self { state, hashes: [hash].into(), members: HashMap::new(), confirmed }
    }

    /// Adds the log's next block.
    pub fn extend(&mut self, state: Arc<State>, hash: Hash) {
        let position = state.position();
        assert_eq!(position, self.state.position() + 1, "a log has no gaps");
        if state.term() != self.state.term() {
            self.hashes.clear();
            for standing in self.members.values_mut() {
                *standing = Standing { ahead: std::mem::take(&mut standing.ahead), ..Standing::default() };
            }
        }
        self.state = state;
        self.hashes.push_front(hash);
        self.hashes.truncate(REMEMBERED_HASHES);
        for standing in self.members.values_mut() {
            if let Some((theirs, poll)) = standing.ahead.remove(&position) {
                standing.compare(Anchor { position, hash: theirs }, poll, hash);
            }
        }
        self.count();
    }

    /// Adds what these members have signed. Later polls have greater numbers, and 0 stands for an answer to none.
    pub fn hear_all(&mut self, members: impl IntoIterator<Item = Key>, anchor: Anchor, poll: u64) {
        for member in members {
            let standing = self.members.entry(member).or_default();
            if let Some(age) = self.state.position().0.checked_sub(anchor.position.0) {
                let own = usize::try_from(age).ok().and_then(|age| self.hashes.get(age));
                own.into_iter().for_each(|own| standing.compare(anchor, poll, *own));
            } else {
                let known = standing.ahead.entry(anchor.position).or_insert((anchor.hash, poll));
                if poll > known.1 {
                    *known = (anchor.hash, poll);
                }
                if standing.ahead.len() > ANCHORS_AHEAD {
                    standing.ahead.pop_last();
                }
            }
        }
        self.count();
    }

    /// The same for one member.
    pub fn hear(&mut self, member: Key, anchor: Anchor, poll: u64) {
        self.hear_all([member], anchor, poll);
    }

    /// The last block of this log that is known to be confirmed. It never falls.
    pub fn confirmed(&self) -> Position {
        self.confirmed
    }

    /// The newest poll that is fresh, or 0.
    pub fn fresh(&self) -> u64 {
        self.state.reached_by_quorum(|card| Some(self.polled(&card.identity))).unwrap_or(0)
    }

    /// The newest poll that *every* member has answered with an anchor in this log, or 0. One sound holder of a block is then
    /// enough to keep it from being missed.
    pub fn unanimous(&self) -> u64 {
        self.confirmers().map(|member| self.polled(&member)).min().unwrap_or(0)
    }

    /// Whether t members of a committee are on another branch, so that this one can never be confirmed.
    pub fn is_losing(&self) -> bool {
        self.has_threshold(|standing| standing.is_astray)
    }

    /// Whether t members of a committee are on another branch or beyond this log's end.
    pub fn is_outrun(&self) -> bool {
        self.has_threshold(|standing| standing.is_astray || !standing.ahead.is_empty())
    }

    /// The first committee of which too few have answered this poll or a later one: how many have, and how many must.
    pub fn shortfall(&self, poll: u64) -> Option<(usize, usize)> {
        let counts = self.state.confirmers().map(|committee| {
            let answered = committee.members.iter().filter(|card| self.polled(&card.identity) >= poll);
            (answered.count(), committee.threshold())
        });
        counts.into_iter().find(|(answered, needed)| answered < needed)
    }

    /// The state after the log's last block.
    pub fn state(&self) -> &Arc<State> {
        &self.state
    }

    /// The identities that count. One that serves in two committees comes twice.
    pub(crate) fn confirmers(&self) -> impl Iterator<Item = Key> {
        self.state.confirmers().flat_map(|committee| &committee.members).map(|card| card.identity)
    }

    /// Whether this answer would say more than the member already has, if its signature were checked.
    pub(crate) fn is_news(&self, member: &Key, anchor: Anchor, poll: u64) -> bool {
        self.members.get(member).is_none_or(|standing| match standing.ahead.get(&anchor.position) {
            Some((_, polled)) => poll > *polled,
            None => Some(anchor.position) > standing.reached || poll > standing.polled,
        })
    }

    fn polled(&self, member: &Key) -> u64 {
        self.members.get(member).map_or(0, |standing| standing.polled)
    }

    fn has_threshold(&self, test: impl Fn(&Standing) -> bool) -> bool {
        self.state.confirmers().any(|committee| {
            let standings = committee.members.iter().filter_map(|card| self.members.get(&card.identity));
            standings.filter(|standing| test(standing)).count() >= committee.threshold()
        })
    }

    fn count(&mut self) {
        let anchored = self.state.reached_by_quorum(|card| self.members.get(&card.identity)?.reached);
        self.confirmed =
            self.confirmed.max(anchored.unwrap_or_default()).max(self.state.confirmed_by_reports());
    }
}
