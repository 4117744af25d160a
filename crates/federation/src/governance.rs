//! Custodians' votes. One proposes a motion, and it is carried when a threshold of the active committee's
//! custodians has approved it.

use std::{collections::BTreeSet, sync::Arc};

use bitcoin::{Amount, OutPoint, Txid};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

pub use crate::motion::{Action, Motion};
use crate::{
    CeremonyId, Digest, Epoch, Event, Height, Key, MemberIndex, Planned, State, Statement, Timestamp,
    ceremony::AbortReason, committee::BadCommittee, entry::Seal, volume::BadAmendment,
};

/// A motion may stay open for 30 days.
pub const MAX_MOTION_LIFETIME_MS: u64 = 30 * 86_400_000;
/// The most deposits that one motion releases, which keeps it about as long as the largest rotation.
pub const MAX_RELEASES: usize = 500;
const MAX_OPEN_PER_CUSTODIAN: usize = 16;
/// How long a carried motion is remembered. Only a threshold of custodians can add one.
const FOR_EVER: Timestamp = Timestamp(u64::MAX);

/// A motion that is collecting approvals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenMotion {
    /// The motion.
    pub motion: Motion,
    /// Whose custodian proposed it.
    pub proposer: MemberIndex,
    /// Whose custodians have approved it.
    pub approvals: BTreeSet<MemberIndex>,
    signed: Vec<Approval>,
}

/// A custodian's signature, by the statement that it is on.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Approval {
    ByProposal(Seal),
    ById(Seal),
}

/// A motion with the signatures that carried it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vote {
    pub(crate) motion: Motion,
    signed: Vec<Approval>,
}

impl Vote {
    /// What each custodian is said to have signed.
    pub(crate) fn statements(&self) -> impl Iterator<Item = (&Seal, Statement)> {
        let id = self.motion.id();
        self.signed.iter().map(move |approval| match approval {
            Approval::ByProposal(seal) => (seal, Statement::Propose(self.motion.clone())),
            Approval::ById(seal) => (seal, Statement::Approve(id)),
        })
    }
}

/// Why a motion cannot be carried now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Objection {
    #[error("the motion is stale: it was made at ceremony {0}, and the newest is {1}")]
    Stale(CeremonyId, CeremonyId),
    #[error("the motion has expired")]
    Expired,
    #[error("a motion must expire within 30 days")]
    TooLong,
    #[error("its custodian already has {MAX_OPEN_PER_CUSTODIAN} open motions of this kind")]
    TooMany,
    #[error("the motion is stale: its parent, epoch {0}, is not the active epoch")]
    Parent(Epoch),
    #[error("a ceremony is already running")]
    CeremonyRunning,
    #[error("no ceremony is running")]
    NoCeremony,
    #[error(transparent)]
    Committee(#[from] BadCommittee),
    #[error(transparent)]
    Amendment(#[from] BadAmendment),
    #[error("the keys of {0} are older than `max_key_age_days`, and must be renewed")]
    ExpiredKeys(String),
    #[error("the federation is not halted")]
    NotHalted,
    #[error("the custodians have voted already, and the members have yet to agree on the next block")]
    Rewound,
    #[error("block {0} is not among the settled blocks that are still remembered")]
    Forgotten(Height),
    #[error("a motion releases from 1 to {MAX_RELEASES} deposits, and each only once")]
    ReleaseCount,
    #[error("no deposit {0} is held")]
    NotHeld(OutPoint),
    #[error("the coin of held deposit {0} is not yet settled and spendable under the active key")]
    NotMoved(OutPoint),
    #[error("the account {0} is no public key, so nobody could withdraw from it")]
    NoKey(Key),
    #[error("no such payout is in flight")]
    NoPayout,
    #[error("no such deposit is lost and still waited for, and no such move is stuck")]
    NotLost,
    #[error("nothing is disbursed or released during a halt")]
    Halted,
    #[error("the reserve can disburse from 1 to {} sat now, and keep its floor and what it owes", .0.to_sat())]
    Reserve(Amount),
    #[error("only a key that awaits a bequest can be forfeited, and epoch {0} has none")]
    NotForfeitable(Epoch),
    #[error("the key of epoch {0} has more than held deposits to spend, or may have after a reorganisation")]
    NotEmptied(Epoch),
    #[error("a release of dust must name each address's number: make it anew with this release")]
    Unnumbered,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Motions {
    #[serde(deserialize_with = "crate::decode_map")]
    open: OrdMap<Digest, Arc<OpenMotion>>,
    /// Closed motions with their expiry, until which their approvals could be replayed from the log. Carried ones stay [`FOR_EVER`].
    #[serde(deserialize_with = "crate::decode_map")]
    closed: OrdMap<Digest, Timestamp>,
    /// Every rotation that was carried. They are kept for ever, since each [proof](crate::proof) starts with them.
    pub(crate) rotations: Vector<Arc<Vote>>,
}

impl Motions {
    /// Closes the open motions of these kinds: their approvals were given with something in mind that has passed.
    pub(crate) fn void(&mut self, is_outdated: impl Fn(&Action) -> bool) {
        for (id, open) in self.open.clone() {
            if is_outdated(&open.motion.action) {
                self.open.remove(&id);
                self.closed.insert(id, open.motion.expires);
            }
        }
    }

    /// Voids every approval: they were given with another ceremony, committee or term in mind.
    pub(crate) fn void_all(&mut self) {
        self.void(|_| true);
    }

    /// Closes the amendments of a volume that has ended, which could never be carried.
    pub(crate) fn void_amendments(&mut self) {
        self.void(|action| matches!(action, Action::Amend(_)));
    }
}

impl State {
    /// The motions that are collecting approvals, by id.
    pub fn open_motions(&self) -> impl Iterator<Item = (&Digest, &OpenMotion)> {
        self.motions.open.iter().map(|(id, open)| (id, &**open))
    }

    /// Whether the motion with this id is known to have been carried. Rules 2 kept that only of rotations.
    pub fn is_carried(&self, id: &Digest) -> bool {
        self.motions.closed.get(id) == Some(&FOR_EVER)
            || self.motions.rotations.iter().any(|vote| vote.motion.id() == *id)
    }

    /// Whether the vote on this motion is over, however it ended.
    pub fn is_closed(&self, id: &Digest) -> bool {
        self.motions.closed.contains_key(id)
    }

    /// Whether this objection of [`Self::check_motion`] will stand in every later block. Only then is its motion void.
    pub fn is_final(&self, objection: &Objection) -> bool {
        match objection {
            Objection::Stale(its, newest) => its < newest,
            Objection::Parent(parent) => self.active().is_some_and(|active| *parent < active.epoch),
            Objection::Amendment(BadAmendment::Stale(volume)) => *volume <= self.volume().number,
            // What could lift these would also make the motion stale.
            Objection::Amendment(_) | Objection::NoCeremony => true,
            Objection::Expired | Objection::Committee(_) | Objection::ReleaseCount | Objection::NoKey(_) => {
                true
            }
            _ => false,
        }
    }

    /// Says why a motion could not be carried now.
    pub fn check_motion(&self, motion: &Motion) -> Result<(), Objection> {
        self.check_form(motion)?;
        self.check_money(&motion.action)?;
        if let Action::Amend(amendment) = &motion.action {
            self.volume_of(amendment).check_keys(amendment)?;
        }
        let Some(committee) = motion.action.committee() else { return Ok(()) };
        let expired: Vec<_> = self.expired_members(committee).map(|card| &*card.name).collect();
        if !expired.is_empty() {
            return Err(Objection::ExpiredKeys(expired.join(", ")));
        }
        // A payout waits behind this, and most cards were checked when the active committee took them in.
        let checked = self.active().map_or(&[][..], |active| &active.committee.members);
        let mut new_cards = committee.members.iter().filter(|card| !checked.contains(card));
        Ok(new_cards.try_for_each(|card| card.check())?)
    }

    /// The checks that cost no more than the motion's length. All others wait for the last approval, which closes the motion.
    /// Else one custodian, and anyone who copies its entry, could keep every node checking signatures or searching the vault.
    fn check_form(&self, motion: &Motion) -> Result<(), Objection> {
        let newest = self.newest_ceremony().id;
        require(motion.ceremony == newest, Objection::Stale(motion.ceremony, newest))?;
        require(motion.expires >= self.now, Objection::Expired)?;
        require(motion.expires <= self.now + MAX_MOTION_LIFETIME_MS, Objection::TooLong)?;
        match &motion.action {
            Action::Rotate { parent, committee } => {
                committee.check_form()?;
                require(
                    self.active().is_some_and(|active| active.epoch == *parent),
                    Objection::Parent(*parent),
                )?;
                require(self.running_ceremony().is_none(), Objection::CeremonyRunning)
            }
            // A running ceremony's cut-offs are counted in parameters, and must never come forward.
            Action::Amend(amendment) => {
                self.check_amendment(amendment)?;
                self.volume().count_signatures(amendment)?;
                amendment.committee.iter().try_for_each(|committee| committee.check_form())?;
                require(self.running_ceremony().is_none(), Objection::CeremonyRunning)
            }
            Action::Abort => require(self.running_ceremony().is_some(), Objection::NoCeremony),
            Action::Release(all) => check_releases(all.iter().copied()),
            Action::ReleaseDust(all) => check_releases(all.iter().map(|dust| (dust.outpoint, dust.account))),
            Action::ReleaseUnnumberedDust(_) => Err(Objection::Unnumbered),
            Action::Disburse { account, .. } => check_account(*account),
            _ => Ok(()),
        }
    }

    /// It may pass over the vault, but only once.
    fn check_money(&self, action: &Action) -> Result<(), Objection> {
        match action {
            Action::Rotate { .. } | Action::Amend(_) | Action::Abort => Ok(()),
            Action::Resume { height } => {
                require(self.is_halted(), Objection::NotHalted)?;
                require(self.awaits_resume(), Objection::Rewound)?;
                require(self.can_rewind_to(*height), Objection::Forgotten(*height))
            }
            Action::Release(releases) => {
                let releasable = self.releasable();
                releases.iter().try_for_each(|&(deposit, _)| {
                    let held = self.held.get(&deposit).ok_or(Objection::NotHeld(deposit))?;
                    require(releasable.contains(held), Objection::NotMoved(deposit))
                })
            }
            Action::ReleaseLate(_) => require(!self.is_halted(), Objection::Halted),
            Action::ReleaseDust(all) => self.check_dust(all),
            Action::ReleaseUnnumberedDust(_) => Err(Objection::Unnumbered),
            Action::Forfeit { epoch } => self.check_forfeit(*epoch),
            Action::Pass { txid } => {
                // A vote on another payout of its epoch may have passed it since the custodians listed them.
                let is_old = |it: &Planned| it.is_payout() && it.signer != self.active_epoch();
                let flight = self.vault.flight_of(txid);
                require(
                    flight.is_some_and(|it| it.holds_back_payouts() || is_old(&it.planned)),
                    Objection::NoPayout,
                )
            }
            Action::Abandon { txid } => require(
                self.is_stuck_move(txid) || self.vault.lost_deposits().any(|lost| lost == txid),
                Objection::NotLost,
            ),
            Action::Disburse { amount, .. } => {
                require(!self.is_halted(), Objection::Halted)?;
                let most = self.disbursable();
                require((Amount::ONE_SAT..=most).contains(amount), Objection::Reserve(most))
            }
        }
    }

    /// Says why this member's custodian could not open the vote on a motion now.
    pub fn check_proposal(&self, proposer: MemberIndex, motion: &Motion) -> Result<(), Objection> {
        // Counted apart, so that no motion about money can change a rotation or a volume: see [`crate::succession`].
        let alike = |other: &Action| other.is_about_succession() == motion.action.is_about_succession();
        let open = self.motions.open.values();
        let open = open.filter(|open| open.proposer == proposer && alike(&open.motion.action)).count();
        require(open < MAX_OPEN_PER_CUSTODIAN, Objection::TooMany)?;
        self.check_form(motion)
    }

    pub(crate) fn propose(&mut self, seal: Seal, motion: &Motion) {
        let Some(proposer) = self.custodian(&seal.author) else { return };
        let id = motion.id();
        if self.motions.closed.contains_key(&id) {
            return;
        }
        if !self.motions.open.contains_key(&id) {
            if let Err(objection) = self.check_proposal(proposer, motion) {
                // Anyone can send it again later, so it has failed only if that would be no use.
                if self.is_final(&objection) {
                    self.emit(Event::MotionFailed { motion: id, reason: objection.to_string() });
                }
                return;
            }
            let open = OpenMotion {
                motion: motion.clone(),
                proposer,
                approvals: BTreeSet::new(),
                signed: Vec::new(),
            };
            self.motions.open.insert(id, Arc::new(open));
        }
        self.count_approval(Approval::ByProposal(seal), id);
    }

    pub(crate) fn approve(&mut self, seal: Seal, id: Digest) {
        self.count_approval(Approval::ById(seal), id);
    }

    fn count_approval(&mut self, approval: Approval, id: Digest) {
        let (Approval::ByProposal(Seal { author, .. }) | Approval::ById(Seal { author, .. })) = &approval;
        let (Some(member), Some(active)) = (self.custodian(author), self.active()) else { return };
        let (custodian, threshold) =
            (active.committee.card(member).name.clone(), active.committee.threshold());
        let Some(open) = self.motions.open.get_mut(&id).map(Arc::make_mut) else { return };
        if !open.approvals.insert(member) {
            return;
        }
        open.signed.push(approval);
        let (approvals, motion, signed) = (open.approvals.len(), open.motion.clone(), open.signed.clone());
        self.emit(Event::MotionApproved { motion: id, custodian, approvals });
        if approvals >= threshold {
            self.motions.open.remove(&id);
            self.motions.closed.insert(id, motion.expires);
            self.carry(id, motion, signed);
        }
    }

    fn carry(&mut self, id: Digest, motion: Motion, signed: Vec<Approval>) {
        if let Err(objection) = self.check_motion(&motion) {
            return self.emit(Event::MotionFailed { motion: id, reason: objection.to_string() });
        }
        self.emit(Event::MotionCarried { motion: id });
        self.motions.closed.insert(id, FOR_EVER);
        if motion.action.committee().is_some() {
            self.motions.rotations.push_back(Arc::new(Vote { motion: motion.clone(), signed }));
        }
        match motion.action {
            Action::Rotate { committee, .. } => self.start_ceremony(committee),
            Action::Abort => self.abort_ceremony(AbortReason::Vote),
            Action::Resume { height } => self.resume(height),
            Action::Release(releases) => {
                releases.iter().for_each(|(deposit, to)| self.release(deposit, *to));
                self.dust.released.extend(releases.iter().map(|(deposit, _)| *deposit));
            }
            Action::ReleaseLate(height) => self.late_through = height,
            Action::ReleaseDust(all) => all.iter().for_each(|dust| self.release_dust(dust)),
            Action::ReleaseUnnumberedDust(_) => unreachable!("the motion was checked"),
            Action::Forfeit { epoch } => self.forfeit(epoch),
            Action::Pass { txid } => self.passed_with(&txid).into_iter().for_each(|txid| self.pass(txid)),
            Action::Abandon { txid } if self.is_stuck_move(&txid) => self.abandon_move(txid),
            Action::Abandon { txid } => self.abandon(txid),
            Action::Disburse { account, amount } => self.disburse(account, amount),
            Action::Amend(amendment) => {
                amendment.committee.iter().for_each(|committee| self.start_ceremony(Arc::clone(committee)));
                self.carried_amendment = Some(amendment);
            }
        }
    }

    /// What a vote to pass this payout passes, oldest first. If its key cannot pay, that key's others would hold as much up.
    fn passed_with(&self, txid: &Txid) -> Vec<Txid> {
        let Some(named) = self.vault.flight_of(txid).map(|it| &it.planned) else { return Vec::new() };
        let is_absent = !self.can_sign(named.signer);
        let is_meant = |it: &Planned| {
            it.txid == *txid || is_absent && it.signer == named.signer && it.number >= self.relayed()
        };
        let flights = self.vault.flights().filter(|it| it.holds_back_payouts() && is_meant(&it.planned));
        flights.map(|it| it.planned.txid).collect()
    }

    pub(crate) fn pass(&mut self, txid: Txid) {
        self.vault.let_pass(&txid);
        self.emit(Event::PayoutPassed { txid });
    }

    fn custodian(&self, author: &Key) -> Option<MemberIndex> {
        self.active()?.committee.custodian(author)
    }

    pub(crate) fn has_approved(&self, author: &Key, id: &Digest) -> bool {
        let approved =
            |open: &Arc<OpenMotion>| self.custodian(author).is_some_and(|m| open.approvals.contains(&m));
        self.motions.closed.contains_key(id) || self.motions.open.get(id).is_some_and(approved)
    }

    pub(crate) fn is_stale_proposal(&self, author: &Key, motion: &Motion) -> bool {
        motion.expires < self.now
            || motion.ceremony < self.newest_ceremony().id
            || self.has_approved(author, &motion.id())
    }

    pub(crate) fn forget_expired_motions(&mut self) {
        let Motions { open, closed, .. } = &mut self.motions;
        let expiries = open.iter().map(|(id, open)| (id, &open.motion.expires)).chain(closed.iter());
        let expired: Vec<Digest> = expiries.filter(|(_, at)| **at < self.now).map(|(id, _)| *id).collect();
        for id in expired {
            open.remove(&id);
            closed.remove(&id);
        }
    }
}

fn require(holds: bool, objection: Objection) -> Result<(), Objection> {
    if holds { Ok(()) } else { Err(objection) }
}

fn check_account(account: Key) -> Result<(), Objection> {
    require(account.point().is_some(), Objection::NoKey(account))
}

fn check_releases(mut all: impl ExactSizeIterator<Item = (OutPoint, Key)> + Clone) -> Result<(), Objection> {
    let count = BTreeSet::from_iter(all.clone().map(|(deposit, _)| deposit)).len();
    require(count == all.len() && (1..=MAX_RELEASES).contains(&count), Objection::ReleaseCount)?;
    all.try_for_each(|(_, account)| check_account(account))
}
