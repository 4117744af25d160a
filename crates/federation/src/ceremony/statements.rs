//! What members' statements add to a ceremony's record.
//!
//! Dealings, verdicts and escrows are taken whenever they come, until the dealers are fixed. A phase only tells honest
//! members what to do next, so ending one early shuts nobody out.

use std::sync::Arc;

use bitcoin::secp256k1::schnorr::Signature;
use threshold::keygen::{Complaint, Dealing, Escrow};

use super::{Ceremony, Exclusion, Findings, Phase, Proven, digest_of};
use crate::{CeremonyId, Event, Key, MemberIndex, State, Statement, settlement::Observation};

/// What each escrow adds to the time for checking, for each member that it is for. It is several times what a core needs,
/// so that an honest member is not named for being slow, even if it has to check every escrow of a large committee.
const CHECKING_MS_PER_MEMBER: u64 = 20;

impl Ceremony {
    /// Whether this member's complaint of this dealer could still change anything. This bounds the work that
    /// complaints cause: each one that is judged uses up a dealer or its author.
    fn would_judge(&self, author: MemberIndex, dealer: MemberIndex) -> bool {
        self.dealings.contains_key(&dealer)
            && !self.cheats.contains(&dealer)
            && !self.false_complainers.contains(&author)
    }

    /// Whether this verdict could add to the record. A member's first does, whatever it says.
    pub fn takes_verdict(&self, author: MemberIndex, findings: Findings, complaints: &[Complaint]) -> bool {
        self.findings.get(&author).is_none_or(|known| known.with(findings) != *known)
            || complaints.iter().any(|complaint| self.would_judge(author, complaint.dealer()))
    }

    /// Whether this member's proof of its share would be checked. Each check uses the member up, one way or the other.
    pub(super) fn takes_share_proof(&self, member: MemberIndex) -> bool {
        !self.ready.contains_key(&member) && !self.false_provers.contains(&member)
    }

    fn takes_escrow(&self, dealer: MemberIndex) -> bool {
        self.is_gathering() && self.lacks_escrow(dealer)
    }
}

impl State {
    /// A member's first dealing is the one that counts, for better or worse.
    pub(crate) fn take_dealing(
        &mut self,
        author: &Key,
        id: CeremonyId,
        bytes: &[u8],
        proven: Option<Proven>,
    ) {
        let Some((ceremony, dealer)) = self.dealers_seat(author, id) else { return };
        if !ceremony.takes_dealing(dealer) {
            return;
        }
        let checked = match proven {
            Some(Proven::Dealing(dealing)) => Ok(*dealing),
            _ => Dealing::check(bytes, &ceremony.context, dealer),
        };
        match checked {
            Ok(dealing) => {
                let member = ceremony.dealer_name(dealer);
                let ceremony = self.ceremony_mut(id);
                ceremony.dealings.insert(dealer, Arc::new(dealing));
                ceremony.dealing_digests.insert(dealer, digest_of(bytes));
                ceremony.count_bytes(bytes);
                self.emit_step(id, Event::Dealt { ceremony: id, member });
            }
            Err(_) => self.exclude(id, dealer, Exclusion::InvalidDealing),
        }
    }

    /// Verdicts are taken after activation too: a member that was absent then releases its escrows, or names a cheat.
    pub(crate) fn take_verdict(
        &mut self,
        author: &Key,
        id: CeremonyId,
        findings: Findings,
        complaints: &[Complaint],
    ) {
        let Some((ceremony, member)) = self.seat(author, id) else { return };
        if !ceremony.takes_verdict(member, findings, complaints) {
            return;
        }
        for complaint in complaints {
            self.judge(id, member, complaint);
        }
        let ceremony = self.ceremony_mut(id);
        ceremony.findings.insert(member, ceremony.findings_of(member).with(findings));
        let Ceremony { escrows, findings, committee, .. } = ceremony;
        if findings.len() == committee.members.len() {
            escrows.retain(|dealer, _| findings.values().any(|it| !it.good_shares.contains(*dealer)));
        }
        ceremony.compact();
    }

    fn judge(&mut self, id: CeremonyId, author: MemberIndex, complaint: &Complaint) {
        let (ceremony, dealer) = (self.ceremony_mut(id), complaint.dealer());
        if !ceremony.would_judge(author, dealer) {
            return;
        }
        let member = ceremony.name(author);
        if !complaint.is_true(&ceremony.context, author, &ceremony.dealings[&dealer]) {
            ceremony.false_complainers.insert(author);
            self.emit_step(id, Event::FalseComplaint { ceremony: id, member });
        } else if ceremony.is_gathering() {
            self.exclude(id, dealer, Exclusion::BadShare);
        } else {
            // The dealing is sound all the same. So the key stays, and no member can restart proving.
            ceremony.cheats.insert(dealer);
            let dealer = ceremony.dealer_name(dealer);
            self.emit_step(id, Event::DealerCheated { ceremony: id, member, dealer });
        }
    }

    /// A dealer's first escrow is the one that counts. Only its form is checked here.
    pub(crate) fn take_escrow(&mut self, author: &Key, id: CeremonyId, bytes: &[u8]) {
        let Some((ceremony, dealer)) = self.dealers_seat(author, id) else { return };
        if !ceremony.takes_escrow(dealer) {
            return;
        }
        // The upper bound limits the work that an escrow causes.
        let fits = |escrow: &Escrow| {
            escrow.members().includes(ceremony.unconfirmed(dealer))
                && escrow.members().len() <= ceremony.committee.max_faulty()
        };
        match Escrow::from_bytes(bytes).filter(fits) {
            Some(escrow) => {
                let (member, later) = (ceremony.dealer_name(dealer), self.escrow_deadline(id, self.uptime));
                let checking_ms = CHECKING_MS_PER_MEMBER * escrow.members().len() as u64;
                let ceremony = self.ceremony_mut(id);
                ceremony.escrows.insert(dealer, Arc::new(escrow));
                ceremony.escrow_digests.insert(dealer, digest_of(bytes));
                ceremony.count_bytes(bytes);
                // On thin links escrows come slowly. No dealer is given up on while they are still coming.
                if let Phase::Escrow { deadline } = &mut ceremony.phase {
                    *deadline = later.max(*deadline) + checking_ms;
                }
                self.emit_step(id, Event::Escrowed { ceremony: id, member });
            }
            None => self.exclude(id, dealer, Exclusion::InvalidEscrow),
        }
    }

    pub(super) fn exclude(&mut self, id: CeremonyId, dealer: MemberIndex, reason: Exclusion) {
        let ceremony = self.ceremony_mut(id);
        ceremony.dealings.remove(&dealer);
        ceremony.escrows.remove(&dealer);
        ceremony.excluded.insert(dealer, reason.clone());
        let member = ceremony.dealer_name(dealer);
        self.emit_step(id, Event::DealerExcluded { ceremony: id, member, reason });
    }

    /// Proofs are taken after activation too, since only proven members count toward a key's margin.
    pub(crate) fn take_share_proof(
        &mut self,
        author: &Key,
        id: CeremonyId,
        seen: Observation,
        proof: &Signature,
        proven: Option<Proven>,
    ) {
        let Some((ceremony, member)) = self.seat(author, id) else { return };
        let Some(key) = ceremony.key().filter(|_| ceremony.takes_share_proof(member)) else { return };
        if !matches!(proven, Some(Proven::Share)) && !key.verify_share_proof(member, &seen.to_bytes(), proof)
        {
            return self.note_false_proof(id, member);
        }
        let name = ceremony.name(member);
        self.ceremony_mut(id).ready.insert(member, seen);
        self.emit_step(id, Event::MemberReady { ceremony: id, member: name });
        self.activate_if_proven();
    }

    pub(crate) fn take_key_proof(&mut self, author: &Key, id: CeremonyId, signature: &Signature) {
        let Some((ceremony, member)) = self.seat(author, id) else { return };
        let Phase::Proving { key, signed: false, .. } = &ceremony.phase else { return };
        if ceremony.false_provers.contains(&member) {
            return;
        }
        if !threshold::verify(&key.output_key(), &key.proving_message(), signature) {
            return self.note_false_proof(id, member);
        }
        if let Phase::Proving { signed, .. } = &mut self.ceremony_mut(id).phase {
            *signed = true;
        }
        self.emit_step(id, Event::KeyProven { ceremony: id });
        self.activate_if_proven();
    }

    /// The proof's basis names this very key, so it is no stray copy: its author has lied.
    fn note_false_proof(&mut self, id: CeremonyId, author: MemberIndex) {
        self.ceremony_mut(id).false_provers.insert(author);
    }

    /// The ceremony that an entry names, unless it has aborted, and its author's place there.
    pub(super) fn seat(&self, author: &Key, id: CeremonyId) -> Option<(&Ceremony, MemberIndex)> {
        let ceremony = self.unaborted(id)?;
        Some((ceremony, ceremony.committee.member(author)?))
    }

    /// The same for a dealer.
    pub(super) fn dealers_seat(&self, author: &Key, id: CeremonyId) -> Option<(&Ceremony, MemberIndex)> {
        let ceremony = self.unaborted(id)?;
        Some((ceremony, ceremony.dealers().member(author)?))
    }

    fn unaborted(&self, id: CeremonyId) -> Option<&Arc<Ceremony>> {
        self.ceremony(id).filter(|ceremony| !matches!(ceremony.phase, Phase::Aborted { .. }))
    }

    pub(crate) fn is_stale_in_ceremony(&self, author: &Key, statement: &Statement) -> bool {
        let is_dealers = matches!(statement, Statement::Dealing { .. } | Statement::Escrow { .. });
        let seat = if is_dealers { Self::dealers_seat } else { Self::seat };
        let stale =
            |id: &CeremonyId, test: &dyn Fn(&Ceremony, MemberIndex) -> bool| match seat(self, author, *id) {
                Some((ceremony, member)) => test(ceremony, member),
                None => self.ceremony(*id).is_some() || self.bequests.has_started(*id),
            };
        // A dealing that is still awaited may be in a block that this state has yet to apply.
        match statement {
            Statement::Dealing { ceremony, .. } => stale(ceremony, &|c, member| !c.takes_dealing(member)),
            Statement::Verdict { ceremony, findings, complaints } => stale(ceremony, &|c, member| {
                let is_early = |complaint: &Complaint| c.takes_dealing(complaint.dealer());
                !c.takes_verdict(member, *findings, complaints) && !complaints.iter().any(is_early)
            }),
            Statement::Escrow { ceremony, .. } => {
                stale(ceremony, &|c, member| !c.takes_escrow(member) && !c.takes_dealing(member))
            }
            Statement::ShareProof { ceremony, .. } => {
                stale(ceremony, &|c, member| !c.takes_share_proof(member))
            }
            Statement::KeyProof { ceremony, .. } => stale(ceremony, &|c, member| {
                !c.is_running() || c.bequest.is_some() || c.false_provers.contains(&member)
            }),
            _ => false,
        }
    }
}
