//! A signer that lies, for tests. Only the cargo feature `misbehave` builds this.
//!
//! A [`Liar`] stands between an honest [`Signer`] and its driver, and changes what passes. So the honest duties
//! hold no line that lies, and real processes and the simulator tell the same lies.

mod ceremony;
mod coordinator;
mod evidence;
mod log;
mod process;

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

pub use evidence::Evidence;
use federation::{Key, PlanNumber, State, Statement};
pub(crate) use process::Process;
use rand::{CryptoRng, RngCore};
use serde::{Deserialize, Serialize};
use threshold::Secret;

use crate::{
    Action, Call, Input, Job, Reply, Signer, Time,
    ledger::{Answer, Question},
};

/// How long [`Lie::SlowPartials`] sits on an answer.
const STALL: Duration = Duration::from_secs(2);

/// The `[misbehave]` table of a signer's configuration. Relative paths start at that file's folder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The lies to tell. With none, the signer is honest.
    pub lies: BTreeSet<Lie>,
    /// Gets a line `ceremony member output_key share` for each share that is derived.
    pub export_shares: Option<PathBuf>,
    /// Gets a line `public_nonce message` for each partial signature, before it is made.
    pub trace_nonces: Option<PathBuf>,
    /// Gets a line `peer signed` or `peer refused` for each [`Bait`].
    pub trace_baits: Option<PathBuf>,
}

/// One way to misbehave. They combine, but of those that replace the dealing only the first has effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lie {
    /// Keeps its links open, and says nothing to peers, log or ledger.
    Silent,
    /// Posts its dealing, verdict and proof just before each deadline.
    LastMoment,
    /// Deals wrong shares to some of the members.
    BadShares,
    /// Deals with too many commitments, too few, or none.
    WrongDegree,
    /// Waits for the others' dealings, and deals so as to cancel them.
    RogueKey,
    /// Deals under another dealer's ephemeral key.
    CopiedEphemeralKey,
    /// Posts its dealing from an earlier ceremony, or else another member's.
    ReplayedDealing,
    /// Posts two different dealings.
    TwoDealings,
    /// Complains of good shares.
    FalseComplaints,
    /// Deals junk, and sends junk entries, some of them well signed, beside each statement.
    MalformedEntries,
    /// Proves neither its share nor the key.
    WithheldProof,
    /// Posts proofs of its share and of the key that do not verify.
    FalseProof,
    /// Reports invented deposits, tips, fees, relayed payouts, stuck transactions and reorganisations.
    FalseReports,
    /// Answers pings and gives out nonces, but never signs.
    WithheldPartials,
    /// Signs two seconds late.
    SlowPartials,
    /// Sends wrong partial signatures.
    BadPartials,
    /// Answers pings, so that it keeps its place, but neither coordinates nor relays.
    IdleCoordinator,
    /// Instead of coordinating, asks for signatures on what the log has not planned.
    UnplannedSpends,
    /// Instead of coordinating, asks for two signatures with each nonce.
    ReusedNonces,
    /// Deals wrong shares to the last n − `min_ready` members, whom a test keeps away, and escrows the right ones.
    CheatTheAbsent,
    /// Deals itself a wrong share, says that it is good, and complains of it once proving has begun.
    SelfAccusation,
    /// Posts an escrow from which a member cannot get its share.
    InvalidEscrow,
    /// Posts no escrow.
    WithheldEscrow,
    /// Says of every escrow both that it is valid and that it is not.
    FalseFindings,
    /// Keeps the signatures of each payout with an even number from everyone, and has the next payout signed and
    /// submitted as if the ledger had taken that one.
    ReorderedPayouts,
}

impl Lie {
    /// The lies about absent members and their escrows.
    pub const ABOUT_ESCROWS: [Lie; 5] = [
        Lie::CheatTheAbsent,
        Lie::SelfAccusation,
        Lie::InvalidEscrow,
        Lie::WithheldEscrow,
        Lie::FalseFindings,
    ];

    /// Every other lie but [`Lie::ReorderedPayouts`]. Seeds draw from this list, so adding to it would change what each of them means.
    pub const ALL: [Lie; 19] = [
        Lie::Silent,
        Lie::LastMoment,
        Lie::BadShares,
        Lie::WrongDegree,
        Lie::RogueKey,
        Lie::CopiedEphemeralKey,
        Lie::ReplayedDealing,
        Lie::TwoDealings,
        Lie::FalseComplaints,
        Lie::MalformedEntries,
        Lie::WithheldProof,
        Lie::FalseProof,
        Lie::FalseReports,
        Lie::WithheldPartials,
        Lie::SlowPartials,
        Lie::BadPartials,
        Lie::IdleCoordinator,
        Lie::UnplannedSpends,
        Lie::ReusedNonces,
    ];
}

/// Any source of randomness that is fit for keys.
pub trait Random: RngCore + CryptoRng {}
impl<R: RngCore + CryptoRng> Random for R {}

/// What a liar wants done after a step.
#[derive(Default)]
pub struct Deeds {
    /// As from an honest signer.
    pub actions: Vec<Action>,
    /// Bytes to append to the log as they are.
    pub junk: Vec<Vec<u8>>,
    /// What peers have made of its requests without a mandate.
    pub baits: Vec<Bait>,
}

/// A peer's answer to a request that no log has planned.
pub struct Bait {
    /// The peer's identity.
    pub peer: Key,
    /// If so, P1 is broken.
    pub is_signed: bool,
    /// The subject, if it was a planned transaction under another number. A fork's other branch may have planned just that.
    pub renumbered: Option<crate::Subject>,
}

/// Changes what one signer says.
pub struct Liar {
    lies: BTreeSet<Lie>,
    identity: Arc<Secret>,
    /// The encryption key that the honest duty last used in a ceremony.
    encryption: Option<Arc<Secret>>,
    state: Option<Arc<State>>,
    /// Ceremony statements that wait for their moment.
    held: Vec<Statement>,
    stalled: Vec<(Time, Action)>,
    rogue: coordinator::Rogue,
    /// The submissions that it only pretends to have made.
    pretended: Vec<PlanNumber>,
}

impl Liar {
    /// A liar with this identity.
    pub fn new(lies: BTreeSet<Lie>, identity: Arc<Secret>) -> Self {
        let rogue = coordinator::Rogue::new(&lies);
        let (held, stalled, pretended) = Default::default();
        Self { lies, identity, encryption: None, state: None, held, stalled, rogue, pretended }
    }

    /// Makes [`Lie::UnplannedSpends`] lie about `first_message` too. The simulator does without, since one more call
    /// would change what each of its seeds means.
    fn overrunning(mut self) -> Self {
        self.rogue.overruns = self.tells(Lie::UnplannedSpends);
        self
    }

    /// [`Signer::step`], with lies.
    pub fn step(
        &mut self,
        honest: &mut Signer,
        now: Time,
        inputs: Vec<Input>,
        rng: &mut impl Random,
    ) -> Deeds {
        let mut deeds = Deeds::default();
        let pretended = self.pretended.drain(..).map(|number| Input::Ledger(Answer::Submit(number, Ok(()))));
        let mut passed: Vec<_> = pretended.collect();
        for input in inputs {
            if let Input::Log { state, .. } = &input {
                self.state = Some(Arc::clone(state));
            }
            passed.extend(self.rogue.intercept(input, &mut deeds, rng));
        }
        let actions = honest.step(now, passed);
        let Some(state) = self.state.clone() else { return Deeds { actions, ..deeds } };
        for action in actions {
            self.twist(now, &state, action, &mut deeds, rng);
        }
        self.release_held(&state, &mut deeds, rng);
        deeds.actions.extend(self.stalled.extract_if(.., |(due, _)| *due <= now).map(|(_, action)| action));
        self.rogue.order(now, &state, &mut deeds.actions, rng);
        if self.tells(Lie::Silent) {
            deeds
                .actions
                .retain(|action| !matches!(action, Action::Post(_) | Action::Call(..) | Action::Reply(..)));
        }
        deeds
    }

    fn tells(&self, lie: Lie) -> bool {
        self.lies.contains(&lie)
    }

    fn twist(&mut self, now: Time, state: &State, action: Action, deeds: &mut Deeds, rng: &mut impl Random) {
        let is_idle = self.tells(Lie::IdleCoordinator) || self.tells(Lie::Silent) || self.rogue.is_active();
        if let Action::Run(
            _,
            Job::Deal { dealer: crate::Dealer::Member(_, secret), .. }
            | Job::Inspect { secret, .. }
            | Job::Derive { secret, .. },
        ) = &action
        {
            self.encryption = Some(Arc::clone(secret));
        }
        let is_reordering = self.tells(Lie::ReorderedPayouts);
        let is_kept_back = |number: PlanNumber| {
            let is_payout = state.vault().flight(number).is_some_and(|it| it.planned.is_payout());
            is_reordering && is_payout && number.0.is_multiple_of(2)
        };
        match action {
            Action::Post(Statement::Signed { number, .. }) | Action::Call(_, Call::Signed { number, .. })
                if is_kept_back(number) => {}
            Action::Ledger(Question::Submit { planned, .. }) if is_kept_back(planned.number) => {
                self.pretended.push(planned.number)
            }
            Action::Post(statement) => self.twist_statement(state, statement, deeds, rng),
            Action::Run(_, Job::Inspect { ceremony, me, secret, .. }) if self.tells(Lie::FalseComplaints) => {
                self.held.push(ceremony::false_verdict(&ceremony, me, &secret, rng));
            }
            Action::Run(lane, Job::Derive { ceremony, key, me, secret })
                if self.tells(Lie::SelfAccusation) =>
            {
                deeds
                    .actions
                    .extend(ceremony::self_accusation(&ceremony, me, &secret, rng).map(Action::Post));
                deeds.actions.push(Action::Run(lane, Job::Derive { ceremony, key, me, secret }));
            }
            Action::Run(lane, Job::Prove { ceremony, key, share, .. }) if self.tells(Lie::FalseReports) => {
                let observation = log::false_observation(rng);
                deeds.actions.push(Action::Run(lane, Job::Prove { ceremony, key, share, observation }));
            }
            Action::Reply(link, Reply::Answer(session, Ok(answer))) => {
                let answer = if self.tells(Lie::BadPartials) { answer.corrupted() } else { answer };
                let due = if self.tells(Lie::SlowPartials) { now + STALL } else { now };
                if !self.tells(Lie::WithheldPartials) {
                    self.stalled.push((due, Action::Reply(link, Reply::Answer(session, Ok(answer)))));
                }
            }
            Action::Call(_, Call::Order(_) | Call::Sign { .. } | Call::Signed { .. }) if is_idle => {}
            // The question never comes back, which stops the relayer for good.
            Action::Ledger(Question::Submit { .. }) if is_idle => {}
            action => deeds.actions.push(action),
        }
    }

    fn twist_statement(
        &mut self,
        state: &State,
        statement: Statement,
        deeds: &mut Deeds,
        rng: &mut impl Random,
    ) {
        if self.tells(Lie::MalformedEntries) {
            deeds.junk.push(log::junk(&statement, state, &self.identity, rng));
        }
        match statement {
            Statement::Report(report) if self.tells(Lie::FalseReports) => {
                deeds.actions.extend(log::false_report(report, state, rng).into_iter().map(Action::Post));
            }
            Statement::ShareProof { .. } | Statement::KeyProof { .. } if self.tells(Lie::WithheldProof) => {}
            Statement::ShareProof { ceremony, observation, .. } if self.tells(Lie::FalseProof) => {
                let signature = Secret::generate(rng).sign(&[0; 32]);
                self.held.push(Statement::KeyProof { ceremony, signature });
                self.held.push(Statement::ShareProof { ceremony, observation, proof: signature });
            }
            Statement::Escrow { .. } if self.tells(Lie::WithheldEscrow) => {}
            Statement::Dealing { .. }
            | Statement::Verdict { .. }
            | Statement::Escrow { .. }
            | Statement::ShareProof { .. } => {
                // The honest duty posts again while the first is still held.
                self.held.retain(|held| std::mem::discriminant(held) != std::mem::discriminant(&statement));
                self.held.push(statement);
            }
            statement => deeds.actions.push(Action::Post(statement)),
        }
    }

    fn release_held(&mut self, state: &State, deeds: &mut Deeds, rng: &mut impl Random) {
        let me = self.identity.public().into();
        for statement in self.held.extract_if(.., |held| ceremony::is_due(&self.lies, state, held)) {
            let statements = match &self.encryption {
                Some(secret) => ceremony::falsify(&self.lies, state, &me, secret, statement, rng),
                None => vec![statement],
            };
            deeds.actions.extend(statements.into_iter().map(Action::Post));
        }
    }
}
