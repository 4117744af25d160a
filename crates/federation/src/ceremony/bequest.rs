//! Where a [bequest](crate::bequests) differs from a ceremony that makes a key.
//!
//! Its dealers are the key's holders. The first threshold of sound dealings is combined a little in each block, so that
//! no payout waits behind that. It ends once a threshold of heirs has proven its shares: they sign together every day.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use threshold::keygen::{Combining, EncryptedShares};

use super::{AbortReason, Ceremony, Exclusion, Phase};
use crate::{CeremonyId, Committee, Epoch, MemberIndex, MemberSet, State, epochs::EpochRecord};

/// What a bequest has beyond a ceremony's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bequest {
    /// The epoch whose members deal.
    pub holders: Epoch,
    /// The epoch whose members get the shares.
    pub heirs: Epoch,
    /// The holders' committee. A snapshot has it only in their epoch's record.
    #[serde(skip)]
    pub(crate) dealers: Arc<Committee>,
    /// The size of the dealings and escrows that it has taken.
    pub(crate) bytes: u64,
    combining: Option<Combining>,
    /// What takes the dealings' place, once no heir needs an escrow.
    pub(super) shares: Option<Arc<EncryptedShares>>,
}

impl Bequest {
    pub(crate) fn new(holders: &EpochRecord, heirs: Epoch) -> Self {
        let dealers = Arc::clone(&holders.committee);
        Self { holders: holders.epoch, heirs, dealers, bytes: 0, combining: None, shares: None }
    }
}

impl Ceremony {
    /// Whether its dealers are fixed, and the heirs' verification shares are being worked out.
    pub fn is_combining(&self) -> bool {
        self.bequest.as_ref().is_some_and(|bequest| bequest.combining.is_some())
    }

    pub(super) fn count_bytes(&mut self, posted: &[u8]) {
        self.bequest.iter_mut().for_each(|bequest| bequest.bytes += posted.len() as u64);
    }

    pub(super) fn is_proven_bequest(&self) -> bool {
        self.bequest.is_some() && self.ready.len() >= self.committee.threshold()
    }

    /// Whether an escrow is kept only until this member has looked at its share.
    pub fn keeps_escrow_for(&self, member: MemberIndex) -> bool {
        let good = self.findings_of(member).good_shares;
        self.escrows.keys().any(|dealer| !good.contains(*dealer) && !self.cheats.contains(dealer))
    }

    /// Replaces a finished bequest's dealings by their sum, if every heir has found all its shares good.
    pub(super) fn compact(&mut self) {
        if self.bequest.is_none() || self.is_running() || self.dealings.is_empty() || !self.escrows.is_empty()
        {
            return;
        }
        let shares = EncryptedShares::new(&self.context, &self.counted()).expect("they have given a key");
        self.bequest_mut().shares = Some(Arc::new(shares));
        self.drop_dealings();
    }

    /// The dealers and heirs that were caught lying.
    fn liars(&self) -> Vec<String> {
        let has_lied = |why: &Exclusion| !matches!(why, Exclusion::Silent | Exclusion::NoEscrow);
        let dealers =
            self.dealers_that(|it| self.cheats.contains(&it) || self.excluded.get(&it).is_some_and(has_lied));
        let heirs = self.false_complainers.union(&self.false_provers).map(|heir| self.name(*heir));
        dealers.iter().map(|dealer| self.dealer_name(dealer)).chain(heirs).collect()
    }

    fn bequest_mut(&mut self) -> &mut Bequest {
        self.bequest.as_mut().expect("it has a bequest's id")
    }
}

impl State {
    pub(super) fn start_combining(&mut self, id: CeremonyId, sound: MemberSet) {
        let ceremony = self.ceremony_mut(id);
        ceremony.count_only(sound.iter().take(ceremony.dealers().threshold()).collect());
        match Combining::new(&ceremony.context, &ceremony.counted()) {
            Ok(combining) => ceremony.bequest_mut().combining = Some(combining),
            Err(_) => self.abort(id, AbortReason::NoKey),
        }
    }

    pub(super) fn combine(&mut self, id: CeremonyId) {
        let (deadline, key_id) = (self.proving_deadline(id), self.activated(self.kept(id).epoch).key_id);
        let ceremony = self.ceremony_mut(id);
        let Some(mut combining) = ceremony.bequest_mut().combining.take() else { return };
        match combining.step(&ceremony.context, &ceremony.counted()) {
            Ok(None) => ceremony.bequest_mut().combining = Some(combining),
            Ok(Some(key)) => {
                ceremony.phase = Phase::Proving { deadline, key_id, key: Arc::new(key), signed: true }
            }
            Err(_) => self.abort(id, AbortReason::NoKey),
        }
    }

    pub(super) fn finish_bequest(&mut self, id: CeremonyId) {
        let ceremony = self.ceremony_mut(id);
        ceremony.phase = Phase::Activated { key: Arc::clone(ceremony.key().expect("it is being proven")) };
        let liars = ceremony.liars();
        ceremony.compact();
        self.inherit(liars);
    }
}
