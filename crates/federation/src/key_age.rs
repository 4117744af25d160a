//! A signer's keys expire, so that thefts of key files do not add up over the years.
//!
//! An encryption key opens every share that is dealt to it, and a threshold of identity keys can report a deposit that
//! never was. So no rotation may bring either into a new epoch once it is `max_key_age_days` old. Age is looked at only
//! then: an old key never stops a payout.

use std::collections::BTreeMap;

use crate::{Card, Committee, Key, State, Timestamp};

const DAY_MS: u64 = 86_400_000;
/// Operators are warned this long before, which spans a quarterly rotation, or for the last quarter of a shorter life.
const WARNING_MS: u64 = 90 * DAY_MS;

impl State {
    /// The members whose keys no rotation may use any more.
    pub(crate) fn expired_members<'a>(&self, committee: &'a Committee) -> impl Iterator<Item = &'a Card> {
        let now = self.now;
        self.expiries(committee).filter(move |(_, expiry)| *expiry <= now).map(|(card, _)| card)
    }

    /// The active members that should renew their keys by the next rotation, and when those expire.
    pub fn expiring_members(&self) -> impl Iterator<Item = (&Card, Timestamp)> {
        let horizon = self.now + WARNING_MS.min(self.max_key_age_ms() / 4);
        let expiries = self.active().into_iter().flat_map(|active| self.expiries(&active.committee));
        expiries.filter(move |(_, expiry)| *expiry <= horizon)
    }

    /// A key's age counts from the first activation of a card that had it, in either role and under any name.
    fn expiries<'a>(
        &self,
        committee: &'a Committee,
    ) -> impl Iterator<Item = (&'a Card, Timestamp)> + use<'a> {
        let mut first_used = BTreeMap::new();
        for record in self.epochs() {
            for key in record.committee.members.iter().flat_map(hot_keys) {
                first_used.entry(key).or_insert(record.activated_time);
            }
        }
        let max_age_ms = self.max_key_age_ms();
        committee.members.iter().filter_map(move |card| {
            let oldest = hot_keys(card).into_iter().filter_map(|key| first_used.get(&key)).min()?;
            Some((card, *oldest + max_age_ms))
        })
    }

    fn max_key_age_ms(&self) -> u64 {
        self.params.max_key_age_days * DAY_MS
    }
}

/// The keys in a signer's key file. The custodian's is never on a machine with a network.
fn hot_keys(card: &Card) -> [Key; 2] {
    [card.identity, card.encryption]
}
