//! What the members tell a starting replica, in [polls](crate::poll). Those that are ahead [hand over](crate::resupply) what it lacks.
//!
//! Hashes are not compared. A member on another branch shows that the log has already forked, and no wait would mend that.

use std::{collections::HashMap, time::Duration};

use super::node::Node;
use crate::{
    Confirmers,
    poll::{Answers, Claim, MemberState},
};

/// An answer counts for this long after its question. Whoever gave it may have got a block since, from a node that then lost it.
pub(super) const ANSWER_LIFETIME: Duration = Duration::from_secs(5);
/// An answer that only repeats the last is not worth a signature check more often.
const RENEW_AFTER: Duration = Duration::from_secs(1);

/// What a member has said of the blocks beyond some position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Word {
    /// It has not answered lately.
    Silent,
    /// It has some.
    Ahead,
    /// It has none.
    Denies,
    /// It has none to hand over, and says no more than that.
    Unsure,
}

/// The members' answers to this run's polls. All times count from the first poll.
#[derive(Default)]
pub(super) struct Claims {
    /// Each one's newest, and when that was asked for.
    newest: HashMap<[u8; 32], (Duration, Claim)>,
    /// The lowest position that each has given once it had caught up. That covers all that it had confirmed before this run.
    caught_up_at: HashMap<[u8; 32], u64>,
}

impl Claims {
    /// Keeps those answers to the poll of this time that are news and well signed.
    pub fn check(&mut self, node: &Node, confirmers: &Confirmers, asked: Duration, answers: &Answers) {
        let Answers { claim, signatures } = answers;
        for (_, key) in confirmers.members() {
            let mut theirs = signatures.iter().filter(|(prefix, _)| key.starts_with(prefix));
            if self.is_news(key, asked, claim)
                && theirs.any(|(_, it)| node.admission.is_from_member(key, &claim.message(), it))
            {
                self.keep(*key, asked, *claim);
            }
        }
    }

    fn is_news(&self, key: &[u8; 32], asked: Duration, claim: &Claim) -> bool {
        self.newest.get(key).is_none_or(|(at, old)| {
            let differs = (old.position, old.state) != (claim.position, claim.state);
            asked >= *at + RENEW_AFTER || asked > *at && differs
        })
    }

    pub fn keep(&mut self, key: [u8; 32], asked: Duration, claim: Claim) {
        self.newest.insert(key, (asked, claim));
        if claim.state == MemberState::CaughtUp {
            let lowest = self.caught_up_at.entry(key).or_insert(claim.position);
            *lowest = claim.position.min(*lowest);
        }
    }

    pub fn word(&self, key: &[u8; 32], end: u64, now: Duration) -> Word {
        match self.newest.get(key).filter(|(asked, _)| now < *asked + ANSWER_LIFETIME) {
            None => Word::Silent,
            Some((_, claim)) if claim.position > end => Word::Ahead,
            Some((_, claim)) if claim.state == MemberState::Unsure => Word::Unsure,
            Some(_) => Word::Denies,
        }
    }

    /// Whether this member has had nothing beyond `end` at a time when it had caught up.
    pub fn is_sure_of(&self, key: &[u8; 32], end: u64) -> bool {
        self.caught_up_at.get(key).is_some_and(|position| *position <= end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_cannot_hide_an_answer_behind_an_older_one() {
        let (mut claims, key) = (Claims::default(), [1; 32]);
        claims.keep(key, Duration::from_millis(400), Claim { position: 9, ..Claim::default() });
        assert!(!claims.is_news(&key, Duration::from_millis(200), &Claim::default()));
        assert!(claims.is_news(&key, Duration::from_millis(600), &Claim::default()));
    }
}
