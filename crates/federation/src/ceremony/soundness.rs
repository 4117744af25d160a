//! Which dealings may go into a key: those from which every member, present or not, gets a good share.
//!
//! So an activated key outlasts n − t liars, whoever was absent. A member either says itself that its share is good,
//! or has it in the dealer's escrow. Checking escrows takes seconds, so members do that beside their other work, and
//! the state machine only counts what they say: among n − t + 1 members that agree, one is honest.

use threshold::keygen::Tables;

use super::{Ceremony, Findings};
use crate::{MemberIndex, MemberSet};

impl Ceremony {
    /// All that this member's verdicts have said.
    pub fn findings_of(&self, member: MemberIndex) -> Findings {
        self.findings.get(&member).copied().unwrap_or_default()
    }

    /// The members that have not found this dealer's share good. Its escrow must hold theirs.
    pub fn unconfirmed(&self, dealer: MemberIndex) -> MemberSet {
        let everyone = MemberSet::first(self.committee.members.len());
        everyone.without(self.finders(|findings| findings.good_shares.contains(dealer)))
    }

    /// Those of the members that have given a verdict for whom this holds.
    fn finders(&self, test: impl Fn(&Findings) -> bool) -> MemberSet {
        self.findings.iter().filter(|(_, it)| test(it)).map(|(member, _)| *member).collect()
    }

    /// Whether every honest member is sure of a good share from this dealer, if at most n − t members lie.
    pub fn is_sound(&self, dealer: MemberIndex) -> bool {
        let mut vouchers = self.finders(|findings| findings.valid_escrows.contains(dealer));
        if self.is_own(dealer, dealer) {
            vouchers.insert(dealer);
        }
        self.unconfirmed(dealer).is_empty()
            || self.escrows.contains_key(&dealer) && self.includes_an_honest_member(vouchers)
    }

    /// Whether this member vouches for this dealer's escrow by having made it. In a bequest their indices are of two
    /// committees, and only an heir's check counts.
    pub fn is_own(&self, member: MemberIndex, dealer: MemberIndex) -> bool {
        self.bequest.is_none() && member == dealer
    }

    /// Checks this dealer's escrow, which is too slow for the state machine to do.
    pub fn is_escrow_valid(&self, dealer: MemberIndex) -> bool {
        self.is_escrow_valid_by(&Tables::default(), dealer)
    }

    /// The same, for one of many checks that share these tables.
    pub fn is_escrow_valid_by(&self, tables: &Tables, dealer: MemberIndex) -> bool {
        let posted = self.escrows.get(&dealer).zip(self.dealings.get(&dealer));
        posted.is_some_and(|(escrow, dealing)| escrow.is_valid_by(tables, &self.context, dealing))
    }

    /// Whether an honest member has found this dealer's escrow invalid, if at most n − t members lie.
    pub(super) fn is_refuted(&self, dealer: MemberIndex) -> bool {
        let objects = |findings: &Findings| findings.invalid_escrows.contains(dealer);
        self.escrows.contains_key(&dealer) && self.includes_an_honest_member(self.finders(objects))
    }

    fn includes_an_honest_member(&self, members: MemberSet) -> bool {
        members.len() > self.committee.max_faulty()
    }

    /// Whether this member has dealt, and its dealing cannot count until it posts an escrow.
    pub fn lacks_escrow(&self, dealer: MemberIndex) -> bool {
        self.dealings.contains_key(&dealer) && !self.escrows.contains_key(&dealer) && !self.is_sound(dealer)
    }

    /// Whether this member has yet to confirm its share of some dealing.
    pub(super) fn has_unconfirmed(&self, member: MemberIndex) -> bool {
        !self.findings_of(member).good_shares.includes(self.dealings.keys().copied().collect())
    }

    /// Whether this member has yet to confirm a share, or to check an escrow that is in doubt.
    pub(super) fn has_unchecked(&self, member: MemberIndex) -> bool {
        let is_owed =
            |dealer| !self.is_own(member, dealer) && !self.findings_of(member).covers_escrow(dealer);
        self.has_unconfirmed(member)
            || self.escrows.keys().any(|dealer| is_owed(*dealer) && !self.is_sound(*dealer))
    }
}
