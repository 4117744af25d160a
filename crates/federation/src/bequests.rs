//! Who can sign for a retired key, since anyone can pay its address for ever.
//!
//! Once an epoch has retired, it **bequeaths** its key, and each that it inherited: it reshares them to the active
//! committee, whose members are the **heirs**. Its operators may leave when that is done. If too many have left before,
//! the custodians can **forfeit** the key, and its deposits are then **lost**.
//!
//! Retirement depends on money, which [`crate::Succession`] does not see. So nothing about rotations may depend on a
//! bequest: it has an id from a range of its own, voids no motion, and gives way to any ceremony that makes a key.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{
    Body, CeremonyId, Entry, Epoch, Event, Key, KeyId, MemberSet, Position, State, Statement, Uptime,
    ceremony::{AbortReason, Bequest, Ceremony, Phase},
    deposits::{Deposit, Held, HoldReason, Place},
    epochs::EpochRecord,
};

/// The id of the first bequest. Ceremonies that make keys stay below it, since each takes a vote.
const FIRST_ID: u64 = 1 << 32;
/// How often failures double the wait before a key's next bequest, from `phase_deadline_ms` on.
const MAX_DOUBLINGS: u32 = 6;
/// After each bequest the log rests, so that bequests take at most this fraction of its budget.
const BUDGET_DIVISOR: u64 = 4;

impl CeremonyId {
    /// Whether it names a bequest.
    pub fn is_bequest(self) -> bool {
        self.0 >= FIRST_ID
    }
}

/// Who can sign for an epoch's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeyState {
    /// Its own committee, which has not retired.
    InService,
    /// Only a committee that has retired, and has yet to bequeath it.
    AwaitingBequest,
    /// A later committee, which has not retired.
    Inherited,
    /// Nobody. The custodians have given it up.
    Forfeited,
}

/// The bequests of one key that have failed since it last changed hands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failures {
    /// How many.
    pub count: u32,
    /// Why the last one did.
    pub reason: AbortReason,
    /// The names of the holders or heirs that it failed for.
    pub failed: Vec<String>,
    /// When the next may start.
    pub retry_at: Uptime,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bequests {
    /// The running one, and the last that succeeded for each key.
    #[serde(serialize_with = "without_committees", deserialize_with = "crate::decode_map")]
    pub(crate) ceremonies: OrdMap<CeremonyId, Arc<Ceremony>>,
    running: Option<CeremonyId>,
    started: u64,
    #[serde(deserialize_with = "crate::decode_map")]
    keys: OrdMap<Epoch, RetiredKey>,
    /// The block in which the last epoch retired.
    pub(crate) retired_at: Position,
    /// No bequest starts before this.
    rest_until: Uptime,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct RetiredKey {
    bequeathed_in: Option<CeremonyId>,
    failures: Option<Failures>,
    is_forfeited: bool,
}

/// All inherited keys have the same heirs, whose cards take more room than all else that is kept of a key.
fn without_committees<S: Serializer>(
    all: &OrdMap<CeremonyId, Arc<Ceremony>>,
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_map(all.iter().map(|(id, ceremony)| {
        let mut ceremony = Ceremony::clone(ceremony);
        ceremony.committee = Arc::default();
        (id, ceremony)
    }))
}

impl Bequests {
    pub(crate) fn has_started(&self, id: CeremonyId) -> bool {
        (FIRST_ID..FIRST_ID + self.started).contains(&id.0)
    }
}

impl State {
    /// The bequest that is running. There is at most one.
    pub fn running_bequest(&self) -> Option<&Arc<Ceremony>> {
        self.ceremony(self.bequests.running?)
    }

    /// That, and the bequests whose heirs still hold their keys, oldest first.
    pub fn bequests(&self) -> impl Iterator<Item = &Arc<Ceremony>> {
        self.bequests.ceremonies.values()
    }

    /// The ceremony whose shares sign for an activated epoch's key now: its own, or its last bequest.
    pub fn sharing(&self, epoch: Epoch) -> &Arc<Ceremony> {
        let bequest = self.bequests.keys.get(&epoch).and_then(|key| key.bequeathed_in);
        self.ceremony(bequest.unwrap_or(self.activated(epoch).ceremony))
            .expect("it is kept until the next bequest")
    }

    /// The epoch whose members have those shares.
    pub fn holders(&self, epoch: Epoch) -> &EpochRecord {
        self.activated(self.sharing(epoch).bequest.as_ref().map_or(epoch, |bequest| bequest.heirs))
    }

    /// Who can sign for an activated epoch's key.
    pub fn key_state(&self, epoch: Epoch) -> KeyState {
        let holders = self.holders(epoch);
        match holders.retired_time {
            Some(_) if self.bequests.keys.get(&epoch).is_some_and(|key| key.is_forfeited) => {
                KeyState::Forfeited
            }
            Some(_) => KeyState::AwaitingBequest,
            None if holders.epoch == epoch => KeyState::InService,
            None => KeyState::Inherited,
        }
    }

    /// Whether no committee that serves can sign for this epoch's key.
    pub(crate) fn is_frozen(&self, epoch: Epoch) -> bool {
        self.holders(epoch).retired_time.is_some()
    }

    /// Whether deposits to this key are lost. An aborted ceremony's key needs no vote, since nothing can ever activate it.
    pub fn is_forfeited(&self, key: KeyId) -> bool {
        match self.epoch_of(key) {
            Some(record) => self.key_state(record.epoch) == KeyState::Forfeited,
            None => !matches!(self.newest_ceremony().phase, Phase::Proving { key_id, .. } if key_id == key),
        }
    }

    /// Whether this deposit's own coin lies under such a key, or its money is written off.
    pub(crate) fn has_lost_coin(&self, held: &Held) -> bool {
        held.place == Place::Lost || held.coin().is_some() && self.is_forfeited(held.key)
    }

    /// Whether a deposit that is held for this reason lies under a forfeited key. Of dust there may be no record.
    pub fn is_lost_deposit(&self, deposit: &Deposit, reason: HoldReason) -> bool {
        let paid = self.epoch(deposit.epoch).filter(|_| reason != HoldReason::Early);
        match self.held_deposit(&deposit.outpoint) {
            Some(held) => self.has_lost_coin(held),
            None => paid.is_some_and(|it| self.is_forfeited(it.key_id)),
        }
    }

    /// The epochs whose keys await a bequest, oldest first.
    pub fn unbequeathed(&self) -> impl DoubleEndedIterator<Item = Epoch> {
        self.epochs().map(|record| record.epoch).filter(|it| self.key_state(*it) == KeyState::AwaitingBequest)
    }

    /// Those that the signer with this identity has a share of. It must not leave while there is one.
    pub fn to_bequeath(&self, identity: &Key) -> impl Iterator<Item = Epoch> {
        self.unbequeathed().filter(|epoch| self.holders(*epoch).committee.member(identity).is_some())
    }

    /// The failed bequests of an epoch's key, if it still awaits one.
    pub fn failed_bequests(&self, epoch: Epoch) -> Option<&Failures> {
        self.bequests.keys.get(&epoch)?.failures.as_ref()
    }

    pub(crate) fn is_bequeathing(&self, identity: &Key) -> bool {
        self.running_bequest().is_some_and(|running| running.dealers().member(identity).is_some())
    }

    /// Whether the bulletin should admit this entry, whose author it [knows](Self::knows). A member that no longer serves
    /// may only deal its shares.
    pub fn may_say(&self, entry: &Entry) -> bool {
        match entry.body() {
            Body::Request(request) => self.may_ask(request),
            Body::Statement(Statement::Dealing { ceremony, .. } | Statement::Escrow { ceremony, .. })
                if self.bequests.running == Some(*ceremony) =>
            {
                true
            }
            Body::Statement(_) => self.is_in_office(entry.author()),
        }
    }

    /// Whether no branch of the log can have other heirs, or a key that is retired here and not there.
    pub(crate) fn is_succession_confirmed(&self) -> bool {
        let activation = self.activated(self.active_epoch()).activated_at;
        self.confirmed_by_reports() >= activation.max(self.bequests.retired_at)
    }

    /// Runs at the end of each block.
    pub(crate) fn advance_bequests(&mut self) {
        match (self.running_bequest().cloned(), self.running_ceremony()) {
            (_, Some(_)) => self.abort_bequest(AbortReason::Rotation),
            (Some(running), None) => self.advance_phase(&running),
            (None, None) if self.uptime >= self.bequests.rest_until => self.start_bequest(),
            (None, None) => {}
        }
    }

    /// The holders who have waited longest go first, and begin with their newest key. A key whose bequest has failed goes last.
    fn start_bequest(&mut self) {
        let is_due = |epoch: &Epoch| self.failed_bequests(*epoch).is_none_or(|it| self.uptime >= it.retry_at);
        let due = self.unbequeathed().rev().filter(is_due);
        let place =
            |epoch: &Epoch| (self.failed_bequests(*epoch).map(|it| it.retry_at), self.holders(*epoch).epoch);
        let Some(epoch) = due.min_by_key(place) else {
            return;
        };
        let (id, heirs) = (CeremonyId(FIRST_ID + self.bequests.started), self.active_epoch());
        let key = self.sharing(epoch).key().expect("it has been activated").as_ref().clone();
        let mut ceremony =
            Ceremony::new(self, id, epoch, Arc::clone(&self.activated(heirs).committee), Some(key));
        ceremony.bequest = Some(Bequest::new(self.holders(epoch), heirs));
        self.bequests.ceremonies.insert(id, Arc::new(ceremony));
        self.bequests.running = Some(id);
        self.bequests.started += 1;
        self.emit(Event::BequestStarted { epoch, holders: self.holders(epoch).epoch, heirs });
    }

    pub(crate) fn abort_bequest(&mut self, reason: AbortReason) {
        if let Some(id) = self.bequests.running {
            self.abort(id, reason);
        }
    }

    /// Ends the running bequest, which the members that `failed` have made impossible.
    pub(crate) fn fail_bequest(&mut self, reason: AbortReason, failed: MemberSet) {
        let ceremony = self.end_bequest();
        self.bequests.ceremonies.remove(&ceremony.id);
        let named =
            if reason == AbortReason::TooFewDealers { ceremony.dealers() } else { &ceremony.committee };
        let failed: Vec<_> = failed.iter().map(|member| named.card(member).name.clone()).collect();
        if !matches!(reason, AbortReason::Rotation | AbortReason::Cut | AbortReason::Vote) {
            let failures = &mut self.bequests.keys.entry(ceremony.epoch).or_default().failures;
            let before = failures.as_ref().map_or(0, |it| it.count);
            let retry_at = self.uptime + (self.params.phase_deadline_ms << before.min(MAX_DOUBLINGS));
            *failures =
                Some(Failures { count: before.saturating_add(1), reason, failed: failed.clone(), retry_at });
        }
        self.emit(Event::BequestFailed { epoch: ceremony.epoch, reason, failed });
    }

    /// Ends the running bequest, whose heirs have proven their shares.
    pub(crate) fn inherit(&mut self, liars: Vec<String>) {
        let ceremony = self.end_bequest();
        self.replace_sharing(
            ceremony.epoch,
            RetiredKey { bequeathed_in: Some(ceremony.id), ..RetiredKey::default() },
        );
        self.emit(Event::Inherited { epoch: ceremony.epoch, heirs: self.active_epoch(), liars });
    }

    fn end_bequest(&mut self) -> Arc<Ceremony> {
        let ceremony = Arc::clone(self.running_bequest().expect("only the running one ends"));
        let bytes = ceremony.bequest.as_ref().map_or(0, |bequest| bequest.bytes);
        self.bequests.rest_until = self.uptime + 1_000 * BUDGET_DIVISOR * bytes / self.params.log_bytes_per_s;
        self.bequests.running = None;
        ceremony
    }

    /// Drops what a key's holders derived their shares from, and the dealings of all failed attempts to make it.
    fn replace_sharing(&mut self, epoch: Epoch, next: RetiredKey) {
        match self.bequests.keys.insert(epoch, next).and_then(|before| before.bequeathed_in) {
            Some(id) => drop(self.bequests.ceremonies.remove(&id)),
            None => {
                let own = self.ceremonies.iter_mut().filter(|ceremony| ceremony.epoch == epoch);
                own.for_each(|ceremony| Arc::make_mut(ceremony).drop_dealings());
            }
        }
    }

    /// Ends all attempts to pass this key on.
    pub(crate) fn give_up_key(&mut self, epoch: Epoch) {
        if self.running_bequest().is_some_and(|running| running.epoch == epoch) {
            self.abort_bequest(AbortReason::Vote);
        }
        self.replace_sharing(epoch, RetiredKey { is_forfeited: true, ..RetiredKey::default() });
    }

    /// Puts back the committees that a snapshot leaves out. `None` if the snapshot is damaged.
    pub(crate) fn relink_bequests(&mut self) -> Option<()> {
        for id in self.bequests.ceremonies.keys().copied().collect::<Vec<_>>() {
            let bequest = self.bequests.ceremonies[&id].bequest.as_ref().filter(|_| id.is_bequest())?;
            let [dealers, heirs] =
                [bequest.holders, bequest.heirs].map(|it| Some(self.epoch(it)?.committee.clone()));
            let ceremony = self.ceremony_mut(id);
            (ceremony.bequest.as_mut()?.dealers, ceremony.committee) = (dealers?, heirs?);
        }
        let mut named =
            self.bequests.keys.values().filter_map(|key| key.bequeathed_in).chain(self.bequests.running);
        (named.all(|id| self.ceremony(id).is_some()) && self.bequests().all(|it| it.is_whole())).then_some(())
    }
}
