//! A member's part in key generation, and the shares that come of it.
//!
//! P5: a share exists only here and in the jobs that use it, and only while its key has something left to sign.
//! After a restart it is derived again, from the dealings in the state and the encryption key in the key file.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use federation::{
    CeremonyId, Key, MemberIndex, Statement,
    ceremony::{Ceremony, Phase},
    settlement::Observation,
};
use threshold::{
    Secret,
    keygen::{Complaint, GroupKey, Share},
};

use crate::{
    Action, Job, Lane, Mandate, Refusal,
    step::Step,
    time::{REPOST_AFTER, Retry},
};

const READ_KEYS_EVERY: Duration = Duration::from_secs(2);

/// The ceremony duty.
#[derive(Default)]
pub(crate) struct Ceremonies {
    encryption_keys: BTreeMap<Key, Arc<Secret>>,
    read_keys: Retry,
    seats: BTreeMap<CeremonyId, Seat>,
}

/// What we have done in one ceremony.
#[derive(Default)]
struct Seat {
    dealing: Work<Vec<u8>>,
    complaints: Work<Vec<Complaint>>,
    /// The key that `share` is for. A late exclusion changes it.
    key: Option<Arc<GroupKey>>,
    /// Done without a share if a counted dealer gave us a bad one.
    share: Work<Option<Arc<Share>>>,
    post_dealing: Retry,
    post_verdict: Retry,
    post_proof: Retry,
}

/// The result of a job that is run once.
#[derive(Default)]
enum Work<T> {
    #[default]
    Due,
    Running,
    Done(T),
}

impl<T> Work<T> {
    fn get_or_run(&mut self, step: &mut Step, job: impl FnOnce() -> Job) -> Option<&T> {
        match self {
            Work::Due => {
                step.act(Action::Run(Lane::Urgent, job()));
                *self = Work::Running;
                None
            }
            Work::Running => None,
            Work::Done(result) => Some(result),
        }
    }
}

impl Ceremonies {
    pub fn add_keys(&mut self, keys: Vec<Arc<Secret>>) {
        self.encryption_keys.extend(keys.into_iter().map(|secret| (secret.public().into(), secret)));
    }

    /// Takes our seat in each of the `live` ceremonies, and forgets the shares of all others.
    pub fn reconcile(&mut self, step: &mut Step, live: &[CeremonyId], observation: Option<Observation>) {
        self.seats.retain(|id, _| live.contains(id));
        let state = step.state;
        for ceremony in live.iter().filter_map(|id| state.ceremony(*id)) {
            let Some(me) = ceremony.committee.member(&step.me) else { continue };
            // Whoever cannot open its shares does not deal either, so that it is named as silent at once.
            let Some(secret) = self.encryption_keys.get(&ceremony.committee.card(me).encryption) else {
                if self.read_keys.is_due(step.now, READ_KEYS_EVERY) {
                    step.act(Action::ReadKeys);
                }
                continue;
            };
            let seat = self.seats.entry(ceremony.id).or_default();
            seat.derive(step, ceremony, me, secret);
            if matches!(ceremony.phase, Phase::Dealing { .. }) {
                seat.deal(step, ceremony, me);
            } else {
                seat.give_verdict(step, ceremony, me, secret);
                seat.prove(step, ceremony, me, observation);
            }
        }
    }

    /// Our share for a mandate. [`Refusal::Behind`] while it is being derived.
    pub fn share(&self, mandate: &Mandate) -> Result<Arc<Share>, Refusal> {
        match &self.seats.get(&mandate.ceremony().id).ok_or(Refusal::NoShare)?.share {
            Work::Done(share) => share.clone().ok_or(Refusal::NoShare),
            Work::Due | Work::Running => Err(Refusal::Behind),
        }
    }

    pub fn shares_held(&self) -> usize {
        self.seats.values().filter(|seat| matches!(seat.share, Work::Done(Some(_)))).count()
    }

    pub fn dealt(&mut self, ceremony: CeremonyId, dealing: Vec<u8>) {
        if let Some(seat) = self.seats.get_mut(&ceremony) {
            seat.dealing = Work::Done(dealing);
        }
    }

    pub fn inspected(&mut self, ceremony: CeremonyId, complaints: Vec<Complaint>) {
        if let Some(seat) = self.seats.get_mut(&ceremony) {
            seat.complaints = Work::Done(complaints);
        }
    }

    pub fn derived(&mut self, ceremony: CeremonyId, key: &GroupKey, share: Option<Arc<Share>>) {
        if let Some(seat) = self.seats.get_mut(&ceremony).filter(|seat| seat.is_for(key)) {
            match share {
                Some(_) => tracing::info!(%ceremony, "we hold a share"),
                None => tracing::warn!(%ceremony, "we were dealt a bad share"),
            }
            seat.share = Work::Done(share);
        }
    }
}

impl Seat {
    fn is_for(&self, key: &GroupKey) -> bool {
        self.key.as_ref().is_some_and(|ours| ours.transcript_hash() == key.transcript_hash())
    }

    /// A restart may make a second dealing. The first on the log counts, and nothing of either is needed later.
    fn deal(&mut self, step: &mut Step, ceremony: &Arc<Ceremony>, me: MemberIndex) {
        if step.caught_up
            && ceremony.awaits(me)
            && let Some(dealing) =
                self.dealing.get_or_run(step, || Job::Deal { ceremony: ceremony.clone(), me })
            && self.post_dealing.is_due(step.now, REPOST_AFTER)
        {
            step.act(Action::Post(Statement::Dealing { ceremony: ceremony.id, dealing: dealing.clone() }));
        }
    }

    fn derive(&mut self, step: &mut Step, ceremony: &Arc<Ceremony>, me: MemberIndex, secret: &Arc<Secret>) {
        let Some(key) = ceremony.key() else { return };
        if !self.is_for(key) {
            (self.key, self.share, self.post_proof) = (Some(key.clone()), Work::Due, Retry::default());
        }
        let job = || Job::Derive { ceremony: ceremony.clone(), key: key.clone(), me, secret: secret.clone() };
        self.share.get_or_run(step, job);
    }

    /// A member that slept through the verdicts still inspects, and complains late if it has cause.
    fn give_verdict(
        &mut self,
        step: &mut Step,
        ceremony: &Arc<Ceremony>,
        me: MemberIndex,
        secret: &Arc<Secret>,
    ) {
        if let Phase::Activated { without_share, .. } = &ceremony.phase {
            // The dealers are final now, so errors that cancel will stay cancelled.
            if !matches!(self.share, Work::Done(None)) || without_share.contains(&me) {
                return;
            }
        }
        let job = || Job::Inspect { ceremony: ceremony.clone(), me, secret: secret.clone() };
        let Some(complaints) = self.complaints.get_or_run(step, job) else { return };
        let standing =
            complaints.iter().filter(|complaint| ceremony.dealings.contains_key(&complaint.dealer()));
        let complaints: Vec<Complaint> = standing.cloned().collect();
        let awaited = matches!(ceremony.phase, Phase::Verdicts { .. }) && ceremony.awaits(me);
        if step.caught_up
            && (awaited || !complaints.is_empty())
            && self.post_verdict.is_due(step.now, REPOST_AFTER)
        {
            step.act(Action::Post(Statement::Verdict { ceremony: ceremony.id, complaints }));
        }
    }

    fn prove(
        &mut self,
        step: &mut Step,
        ceremony: &Ceremony,
        me: MemberIndex,
        observation: Option<Observation>,
    ) {
        if let (Some(key), Work::Done(Some(share)), Some(observation)) = (&self.key, &self.share, observation)
            && step.caught_up
            && !ceremony.ready.contains_key(&me)
            && step.state.is_serving(&step.me)
            && self.post_proof.is_due(step.now, REPOST_AFTER)
        {
            let job =
                Job::Prove { ceremony: ceremony.id, key: key.clone(), share: share.clone(), observation };
            step.act(Action::Run(Lane::Urgent, job));
        }
    }
}
