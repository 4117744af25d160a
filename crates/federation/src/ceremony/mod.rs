//! Key generation on the log: `dealing → verdicts → (escrow →) proving → activated`, or `aborted`. It keeps P2.
//!
//! This file holds a ceremony's record. `statements` adds what members say to it, `soundness` says which dealings may
//! go into the key, and `phases` moves it along. `activate_if_proven` there is the only way for a key to become
//! active. Everything is public, so anyone who replays the log derives the same key.
//!
//! A [bequest](crate::bequests) takes the same phases to reshare a retired key. `bequest` has what differs.

mod bequest;
mod findings;
mod phases;
mod proofs;
mod soundness;
mod statements;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use threshold::{
    Secret,
    keygen::{Context, Dealing, DeriveError, Escrow, GroupKey, Share},
};

pub(crate) use self::proofs::Proven;
pub use self::{bequest::Bequest, findings::Findings};
pub use crate::reasons::{AbortReason, Exclusion};
use crate::{
    CeremonyId, Committee, Digest, Epoch, Event, KeyId, MemberIndex, MemberSet, Position, State, Uptime,
    settlement::Observation, units::BlockName,
};

/// The public record of one attempt to make a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ceremony {
    /// Its number.
    pub id: CeremonyId,
    /// The epoch that its key will have, or has.
    pub epoch: Epoch,
    /// Its members.
    pub committee: Arc<Committee>,
    /// What its dealings and complaints are bound to.
    pub context: Arc<Context>,
    /// The context's hash, which every statement's basis needs.
    pub(crate) context_hash: [u8; 32],
    /// Where on the log it started.
    pub started_at: Position,
    /// The block there, to which its statements are [bound](crate::basis). Ceremony 0 has none until block 1.
    pub started_in: Option<BlockName>,
    /// What its cut-offs are counted from. A founding ceremony has none until a threshold of members has come up.
    pub began: Option<Uptime>,
    /// The dealings that may still count, and from proving on those that do. Members derive their shares from these,
    /// so they are kept until the key has been bequeathed or forfeited.
    pub dealings: BTreeMap<MemberIndex, Arc<Dealing>>,
    /// Their dealers' escrows. Each is kept until every member has found its share of that dealing good.
    pub escrows: BTreeMap<MemberIndex, Arc<Escrow>>,
    /// What statements name each valid dealing by, also once it is left out.
    pub dealing_digests: BTreeMap<MemberIndex, Digest>,
    /// The same for each well-formed escrow.
    pub escrow_digests: BTreeMap<MemberIndex, Digest>,
    /// All that each member's verdicts have said.
    pub findings: BTreeMap<MemberIndex, Findings>,
    /// The dealers that were left out for what they did, or failed to do.
    pub excluded: BTreeMap<MemberIndex, Exclusion>,
    /// Counted dealers that were proven, once the key was fixed, to have dealt a bad share.
    pub cheats: BTreeSet<MemberIndex>,
    /// Members that complained of a good share. Their complaints are not heard again.
    pub false_complainers: BTreeSet<MemberIndex>,
    /// Members that posted a false proof of their share or of the key. Their proofs are not checked again.
    pub false_provers: BTreeSet<MemberIndex>,
    /// Members that have proven their share, and what they saw of the ledger.
    pub ready: BTreeMap<MemberIndex, Observation>,
    /// How far it has come.
    pub phase: Phase,
    /// The dealers whose dealings are no longer kept.
    dropped: MemberSet,
    /// What else it needs if it reshares a key, and makes none.
    pub bequest: Option<Bequest>,
}

/// Where a ceremony stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Phase {
    /// Waits for dealings. A founding ceremony has no deadline until a threshold of members has come up.
    Dealing { deadline: Option<Uptime> },
    /// Waits for each member's verdict on its shares, as it has since it was `opened`.
    Verdicts { opened: Uptime, deadline: Uptime },
    /// Waits until a threshold of dealings is sound, by escrows or by late dealings and verdicts.
    Escrow { deadline: Uptime },
    /// Waits for members' proofs, and until the committee has `signed` with the key.
    Proving { deadline: Uptime, key_id: KeyId, key: Arc<GroupKey>, signed: bool },
    /// Its key was activated.
    Activated { key: Arc<GroupKey> },
    /// It ended without a key. The members that `failed` were enough to cause that, whatever the others did.
    Aborted { reason: AbortReason, failed: Vec<MemberIndex> },
}

/// What a statement's basis names a dealing or an escrow by.
pub fn digest_of(posted: &[u8]) -> Digest {
    Digest(threshold::tagged_hash("custody/posted/v1", &[posted]))
}

impl Ceremony {
    /// One that starts in the block that `state` is applying. The committee has been checked.
    pub(crate) fn new(
        state: &State,
        id: CeremonyId,
        epoch: Epoch,
        committee: Arc<Committee>,
        reshares: Option<GroupKey>,
    ) -> Self {
        let keys = committee.members.iter().map(|card| card.encryption.point().expect("it signed its card"));
        let context = Context {
            federation: state.id.0,
            ceremony: id.0,
            threshold: committee.threshold,
            encryption_keys: keys.collect(),
            reshares,
        };
        Self {
            id,
            epoch,
            committee,
            context_hash: context.hash(),
            context: Arc::new(context),
            started_at: state.position,
            started_in: state.block_name(state.position),
            began: None,
            dealings: BTreeMap::new(),
            escrows: BTreeMap::new(),
            dealing_digests: BTreeMap::new(),
            escrow_digests: BTreeMap::new(),
            findings: BTreeMap::new(),
            excluded: BTreeMap::new(),
            cheats: BTreeSet::new(),
            false_complainers: BTreeSet::new(),
            false_provers: BTreeSet::new(),
            ready: BTreeMap::new(),
            phase: Phase::Dealing { deadline: None },
            dropped: MemberSet::default(),
            bequest: None,
        }
    }

    /// Who may deal: its members, or in a bequest the key's holders. A dealer's index is its place here.
    pub fn dealers(&self) -> &Committee {
        self.bequest.as_ref().map_or(&self.committee, |bequest| &bequest.dealers)
    }

    /// The dealers that may still count, and from proving on those that do.
    pub fn counted_dealers(&self) -> MemberSet {
        self.dealings.keys().copied().chain(self.dropped.iter()).collect()
    }

    /// Nobody can derive a share from this record afterwards, or give a verdict on a dealing.
    pub(crate) fn drop_dealings(&mut self) {
        self.dropped = self.counted_dealers();
        self.dealings.clear();
        self.escrows.clear();
        self.dealing_digests.clear();
        self.escrow_digests.clear();
    }

    /// Whether it has neither activated nor aborted.
    pub fn is_running(&self) -> bool {
        !matches!(self.phase, Phase::Activated { .. } | Phase::Aborted { .. })
    }

    /// When the current phase ends at the latest.
    pub fn deadline(&self) -> Option<Uptime> {
        match self.phase {
            Phase::Dealing { deadline } => deadline,
            Phase::Verdicts { deadline, .. }
            | Phase::Escrow { deadline }
            | Phase::Proving { deadline, .. } => Some(deadline),
            Phase::Activated { .. } | Phase::Aborted { .. } => None,
        }
    }

    /// The key that is being proven, or was activated.
    pub fn key(&self) -> Option<&Arc<GroupKey>> {
        match &self.phase {
            Phase::Proving { key, .. } | Phase::Activated { key, .. } => Some(key),
            _ => None,
        }
    }

    /// The counted dealings, in dealer order.
    pub fn counted(&self) -> Vec<&Dealing> {
        self.dealings.values().map(|dealing| &**dealing).collect()
    }

    /// A member's share of the key, from its encryption key and what the log holds for it.
    pub fn share(&self, me: MemberIndex, secret: &Secret) -> Result<Share, DeriveError> {
        if let (Some(Bequest { shares: Some(shares), .. }), Some(key)) = (&self.bequest, self.key()) {
            return shares.open(&self.context, key, me, secret).ok_or(DeriveError::WrongKey(me));
        }
        let escrow_of = |dealer| self.escrows.get(&dealer).map(|escrow| &**escrow);
        Share::derive_with_escrows(&self.context, &self.counted(), escrow_of, me, secret)
    }

    /// Whether its dealers are yet to be fixed.
    pub fn is_gathering(&self) -> bool {
        matches!(self.phase, Phase::Dealing { .. } | Phase::Verdicts { .. } | Phase::Escrow { .. })
            && !self.is_combining()
    }

    /// Whether it would take this member's dealing, as it does after the dealing phase too.
    pub fn takes_dealing(&self, member: MemberIndex) -> bool {
        usize::from(member) < self.dealers().members.len()
            && self.is_gathering()
            && !self.dealings.contains_key(&member)
            && !self.excluded.contains_key(&member)
    }

    /// Whether the current phase still waits for this member. A bequest's first phase waits for holders, and the others for heirs.
    pub fn awaits(&self, member: MemberIndex) -> bool {
        match &self.phase {
            Phase::Dealing { .. } => self.takes_dealing(member),
            Phase::Verdicts { .. } => !self.findings.contains_key(&member),
            Phase::Escrow { .. } => {
                self.bequest.is_none() && (self.takes_dealing(member) || self.lacks_escrow(member))
                    || self.has_unchecked(member)
            }
            Phase::Proving { .. } => !self.ready.contains_key(&member),
            Phase::Activated { .. } | Phase::Aborted { .. } => false,
        }
    }

    /// The members that the current phase still waits for.
    pub fn awaited(&self) -> MemberSet {
        self.awaited_committee().iter().map(|(member, _)| member).filter(|it| self.awaits(*it)).collect()
    }

    fn awaited_committee(&self) -> &Committee {
        if matches!(self.phase, Phase::Dealing { .. }) { self.dealers() } else { &self.committee }
    }

    /// After an [unsigned](AbortReason::Unsigned) abort, the members that had not proven their share. They did not cause
    /// it, but with them the committee might have signed.
    pub fn absent(&self) -> MemberSet {
        let is_unsigned = matches!(self.phase, Phase::Aborted { reason: AbortReason::Unsigned, .. });
        self.members_that(|it| {
            is_unsigned && !self.ready.contains_key(&it) && !self.false_provers.contains(&it)
        })
    }

    fn members_that(&self, test: impl Fn(MemberIndex) -> bool) -> MemberSet {
        self.context.members().filter(|member| test(*member)).collect()
    }

    fn dealers_that(&self, test: impl Fn(MemberIndex) -> bool) -> MemberSet {
        self.context.dealers().filter(|dealer| test(*dealer)).collect()
    }

    /// A dealer's name.
    pub fn dealer_name(&self, dealer: MemberIndex) -> String {
        self.dealers().card(dealer).name.clone()
    }

    /// A member's name.
    pub fn name(&self, member: MemberIndex) -> String {
        self.committee.card(member).name.clone()
    }
}

impl State {
    /// Every ceremony so far that was to make a key, oldest first.
    pub fn ceremonies(&self) -> impl DoubleEndedIterator<Item = &Arc<Ceremony>> {
        self.ceremonies.iter()
    }

    /// The ceremony with this id. A bequest is kept only while it runs, or its heirs hold the key.
    pub fn ceremony(&self, id: CeremonyId) -> Option<&Arc<Ceremony>> {
        if id.is_bequest() {
            return self.bequests.ceremonies.get(&id);
        }
        self.ceremonies.get(usize::try_from(id.0).ok()?)
    }

    /// The last ceremony to have started.
    pub fn newest_ceremony(&self) -> &Arc<Ceremony> {
        self.ceremonies.last().expect("genesis starts a ceremony")
    }

    /// The ceremony that is running. There is at most one.
    pub fn running_ceremony(&self) -> Option<&Arc<Ceremony>> {
        Some(self.newest_ceremony()).filter(|ceremony| ceremony.is_running())
    }

    /// A ceremony that the caller has found.
    fn kept(&self, id: CeremonyId) -> &Arc<Ceremony> {
        self.ceremony(id).expect("it was found before")
    }

    pub(crate) fn ceremony_mut(&mut self, id: CeremonyId) -> &mut Ceremony {
        Arc::make_mut(match id.is_bequest() {
            true => &mut self.bequests.ceremonies[&id],
            false => &mut self.ceremonies[id.0 as usize],
        })
    }

    /// Tells of a step in making a key. Of a bequest, only the start and the end are told.
    fn emit_step(&mut self, id: CeremonyId, event: Event) {
        if !id.is_bequest() {
            self.emit(event);
        }
    }
}
