//! How entries and deadlines move a ceremony along.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bitcoin::secp256k1::schnorr::Signature;
use threshold::keygen::{Complaint, Context, Dealing, GroupKey};

use super::{AbortReason, Ceremony, Exclusion, Phase};
use crate::{CeremonyId, Committee, Epoch, Event, Key, MemberIndex, State, Uptime, settlement::Observation};

impl State {
    /// The committee has been checked.
    pub(crate) fn start_ceremony(&mut self, committee: Arc<Committee>) {
        let id = CeremonyId(self.ceremonies.len() as u64);
        let epoch = self.active().map_or(Epoch(0), |active| active.epoch + 1);
        let keys = committee.members.iter().map(|card| card.encryption.point().expect("it signed its card"));
        let context = Context {
            federation: self.id.0,
            ceremony: id.0,
            threshold: committee.threshold,
            encryption_keys: keys.collect(),
        };
        self.ceremonies.push_back(Arc::new(Ceremony {
            id,
            epoch,
            committee,
            context: Arc::new(context),
            started_at: self.position,
            dealings: BTreeMap::new(),
            excluded: BTreeMap::new(),
            false_complainers: BTreeSet::new(),
            ready: BTreeMap::new(),
            phase: Phase::Dealing { deadline: self.active().map(|_| self.next_deadline()) },
        }));
        self.motions.void_all();
        self.emit(Event::CeremonyStarted { ceremony: id, epoch });
    }

    /// A member's first dealing is the one that counts, for better or worse.
    pub(crate) fn take_dealing(&mut self, author: &Key, id: CeremonyId, bytes: &[u8]) {
        let Some((ceremony, dealer)) = self.seat(author, id) else { return };
        if !matches!(ceremony.phase, Phase::Dealing { .. }) || !ceremony.awaits(dealer) {
            return;
        }
        match Dealing::check(bytes, &ceremony.context, dealer) {
            Ok(dealing) => {
                let member = ceremony.name(dealer);
                self.ceremony_mut(id).dealings.insert(dealer, Arc::new(dealing));
                self.emit(Event::Dealt { ceremony: id, member });
            }
            Err(_) => self.exclude(id, dealer, Exclusion::InvalidDealing),
        }
        let deadline = self.next_deadline();
        let ceremony = self.ceremony_mut(id);
        if ceremony.awaited().next().is_none() {
            self.end_dealing(id);
        } else if ceremony.deadline().is_none() && ceremony.dealings.len() >= ceremony.committee.threshold() {
            ceremony.phase = Phase::Dealing { deadline: Some(deadline) };
        }
    }

    fn end_dealing(&mut self, id: CeremonyId) {
        for silent in self.newest_ceremony().awaited().collect::<Vec<_>>() {
            self.exclude(id, silent, Exclusion::Silent);
        }
        if self.lacks_dealers() {
            return self.abort_ceremony(AbortReason::TooFewDealers);
        }
        self.ceremony_mut(id).phase =
            Phase::Verdicts { deadline: self.next_deadline(), answered: BTreeSet::new() };
        self.emit(Event::VerdictsOpened { ceremony: id });
    }

    /// Complaints are judged whenever they come: a member that slept through the verdicts may find a bad share.
    pub(crate) fn take_verdict(&mut self, author: &Key, id: CeremonyId, complaints: &[Complaint]) {
        let Some((ceremony, member)) = self.seat(author, id) else { return };
        let dealers_before = ceremony.dealings.len();
        for complaint in complaints {
            self.judge(id, member, complaint);
        }
        let deadline = self.proving_deadline();
        let ceremony = self.ceremony_mut(id);
        match &mut ceremony.phase {
            Phase::Verdicts { answered, .. } => {
                answered.insert(member);
                if ceremony.awaited().next().is_none() {
                    self.open_proving(id, deadline);
                }
            }
            // The key has changed, but the deadline stays: late complaints cannot stretch a ceremony.
            &mut Phase::Proving { deadline, .. } if ceremony.dealings.len() < dealers_before => {
                self.open_proving(id, deadline);
            }
            _ => {}
        }
    }

    fn judge(&mut self, id: CeremonyId, author: MemberIndex, complaint: &Complaint) {
        let (ceremony, dealer) = (self.ceremony_mut(id), complaint.dealer());
        if !ceremony.would_judge(author, dealer) {
            return;
        }
        let member = ceremony.name(author);
        if !complaint.is_true(&ceremony.context, author, &ceremony.dealings[&dealer]) {
            ceremony.false_complainers.insert(author);
            self.emit(Event::FalseComplaint { ceremony: id, member });
        } else if let Phase::Activated { without_share, .. } = &mut ceremony.phase {
            without_share.insert(author);
            let alarm = Event::RotateNow { epoch: ceremony.epoch, member, dealer: ceremony.name(dealer) };
            self.emit(alarm);
        } else {
            self.exclude(id, dealer, Exclusion::BadShare);
        }
    }

    fn exclude(&mut self, id: CeremonyId, dealer: MemberIndex, reason: Exclusion) {
        let ceremony = self.ceremony_mut(id);
        ceremony.dealings.remove(&dealer);
        ceremony.excluded.insert(dealer, reason.clone());
        let member = ceremony.name(dealer);
        self.emit(Event::DealerExcluded { ceremony: id, member, reason });
    }

    /// The counted dealers together know the key, so there must be a threshold of them.
    fn lacks_dealers(&self) -> bool {
        let ceremony = self.newest_ceremony();
        ceremony.dealings.len() < ceremony.committee.threshold()
    }

    fn open_proving(&mut self, id: CeremonyId, deadline: Uptime) {
        if self.lacks_dealers() {
            return self.abort_ceremony(AbortReason::TooFewDealers);
        }
        let ceremony = self.newest_ceremony();
        let Ok(key) = GroupKey::derive(&ceremony.context, &ceremony.counted()) else {
            return self.abort_ceremony(AbortReason::NoKey);
        };
        let epoch = ceremony.epoch;
        let key_id = self.epochs.watch(key.output_key().into(), epoch);
        let ceremony = self.ceremony_mut(id);
        let mut excused: BTreeSet<_> = std::mem::take(&mut ceremony.ready).into_keys().collect();
        if let Phase::Proving { excused: earlier, .. } = &mut ceremony.phase {
            excused.append(earlier);
        }
        ceremony.phase = Phase::Proving { deadline, key_id, key: Arc::new(key), signed: false, excused };
        self.emit(Event::ProvingOpened { ceremony: id });
    }

    /// Proofs are taken after activation too, since only proven members count toward a key's margin.
    pub(crate) fn take_share_proof(
        &mut self,
        author: &Key,
        id: CeremonyId,
        seen: Observation,
        proof: &Signature,
    ) {
        let Some((ceremony, member)) = self.seat(author, id) else { return };
        let Some(key) = ceremony.key() else { return };
        if ceremony.ready.contains_key(&member) || !key.verify_share_proof(member, &seen.to_bytes(), proof) {
            return;
        }
        let name = ceremony.name(member);
        self.ceremony_mut(id).ready.insert(member, seen);
        self.emit(Event::MemberReady { ceremony: id, member: name });
        self.activate_if_proven();
    }

    pub(crate) fn take_key_proof(&mut self, author: &Key, id: CeremonyId, signature: &Signature) {
        if self.seat(author, id).is_none() {
            return;
        }
        let Phase::Proving { key, signed: signed @ false, .. } = &mut self.ceremony_mut(id).phase else {
            return;
        };
        if threshold::verify(&key.output_key(), &key.proving_message(), signature) {
            *signed = true;
            self.emit(Event::KeyProven { ceremony: id });
            self.activate_if_proven();
        }
    }

    /// P2: the committee has signed with the key, and `min_ready` members have each proven their share.
    fn activate_if_proven(&mut self) {
        let ceremony = Arc::clone(self.newest_ceremony());
        let Phase::Proving { key_id, key, signed: true, .. } = &ceremony.phase else { return };
        if ceremony.ready.len() < ceremony.committee.min_ready.into() {
            return;
        }
        self.ceremony_mut(ceremony.id).phase =
            Phase::Activated { key: Arc::clone(key), without_share: BTreeSet::new() };
        self.activate(&ceremony, *key_id);
    }

    pub(crate) fn check_ceremony_deadline(&mut self) {
        let ceremony = self.newest_ceremony();
        if ceremony.deadline().is_none_or(|deadline| self.uptime < deadline) {
            return;
        }
        let all_ready = ceremony.ready.len() >= ceremony.committee.min_ready.into();
        match ceremony.phase {
            Phase::Dealing { .. } => self.end_dealing(ceremony.id),
            Phase::Verdicts { .. } => self.open_proving(ceremony.id, self.proving_deadline()),
            _ if all_ready => self.abort_ceremony(AbortReason::Unsigned),
            _ => self.abort_ceremony(AbortReason::TooFewReady),
        }
    }

    pub(crate) fn abort_ceremony(&mut self, reason: AbortReason) {
        let ceremony = Arc::clone(self.newest_ceremony());
        let failed: Vec<MemberIndex> = match (reason, &ceremony.phase) {
            (AbortReason::TooFewDealers, _) => ceremony.excluded.keys().copied().collect(),
            // A complaint at the last moment leaves nobody the time to prove again. Its dealer is to blame for that.
            (_, Phase::Proving { excused, .. }) if !excused.is_empty() => {
                let cheated = |member| ceremony.excluded.get(&member) == Some(&Exclusion::BadShare);
                let withheld = |member| ceremony.awaits(member) && !excused.contains(&member);
                let members = ceremony.committee.iter().map(|(member, _)| member);
                members.filter(|member| cheated(*member) || withheld(*member)).collect()
            }
            _ => ceremony.awaited().collect(),
        };
        let names = failed.iter().map(|member| ceremony.name(*member)).collect();
        let record = self.ceremony_mut(ceremony.id);
        record.phase = Phase::Aborted { reason, failed };
        self.emit(Event::CeremonyAborted { ceremony: ceremony.id, reason, failed: names });
        // There is no older committee to carry on, or to vote for another attempt.
        if self.active().is_none() {
            self.start_ceremony(Arc::clone(&ceremony.committee));
        }
    }

    fn next_deadline(&self) -> Uptime {
        self.uptime + self.params.phase_deadline_ms
    }

    /// Founding starts again by itself, and every attempt is kept. So each waits twice as long for its proofs,
    /// which delays nothing: the last proof activates the key at once.
    fn proving_deadline(&self) -> Uptime {
        let failed_foundings = if self.active().is_none() { self.newest_ceremony().id.0 } else { 0 };
        self.uptime + (self.params.phase_deadline_ms << failed_foundings.min(20))
    }

    fn ceremony_mut(&mut self, id: CeremonyId) -> &mut Ceremony {
        Arc::make_mut(&mut self.ceremonies[id.0 as usize])
    }
}
