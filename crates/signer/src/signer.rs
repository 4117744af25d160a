//! The duties, put together.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use federation::{CeremonyId, Height, Key, PlanNumber, Position, State};
use threshold::Secret;

use crate::{
    Action, Done, Input, Lane, LinkId, Time,
    allowance::{Allowance, Limits},
    ceremony::Ceremonies,
    coordinator::{Coordinator, Turns},
    ledger::Answer,
    relayer::Relayer,
    signing::Signing,
    step::Step,
    stockpile::Stockpile,
    watcher::Watcher,
    workload::Workload,
};

/// Steps come at least this often.
const IDLE_TICK: Duration = Duration::from_millis(200);

/// One member, without its I/O. The same inputs at the same times always give the same actions.
pub struct Signer {
    view: View,
    duties: Duties,
    wake_at: Time,
}

/// What the log has told a member.
struct View {
    me: Key,
    /// None until the log has been caught up with once. Until then we neither vote, report nor answer.
    state: Option<Arc<State>>,
    caught_up: bool,
}

impl View {
    fn step<'a>(&'a self, now: Time, actions: &'a mut Vec<Action>) -> Option<Step<'a>> {
        Some(Step { now, me: self.me, state: self.state.as_ref()?, caught_up: self.caught_up, actions })
    }
}

#[derive(Default)]
struct Duties {
    /// The ceremonies whose keys are being made, are unretired, or have something in flight.
    live: Vec<CeremonyId>,
    /// Whether we are a member of any of them.
    involved: bool,
    rank: Option<usize>,
    ceremonies: Ceremonies,
    watcher: Watcher,
    signing: Signing,
    allowance: Allowance,
    stockpile: Stockpile,
    workload: Workload,
    coordinator: Coordinator,
    relayer: Relayer,
}

/// What a signer shows its operator. The counts start at 0 with the process.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// The log position that it acts on.
    pub position: Position,
    /// The tip of its ledger node.
    pub chain_height: Option<Height>,
    /// Whether the federation still needs it.
    pub serving: bool,
    /// Its place among its neighbours that coordinate payouts. A lead has 0.
    pub rank: Option<usize>,
    /// Whether another member got the newest payout signed first.
    pub was_outrun: bool,
    /// The keys that it holds a share of.
    pub shares: usize,
    /// The nonces that it has made ahead.
    pub stockpile: usize,
    /// The other signers that it has an urgent link to.
    pub peers: usize,
    /// Its ledger node has taken every payout below this number.
    pub relayed: PlanNumber,
    /// Transactions in flight that its ledger node is not known to have.
    pub unrelayed: usize,
    /// Requests that it has answered with partial signatures.
    pub answers: u64,
    /// Sessions that it has started.
    pub sessions: u64,
    /// Those of them that it started beside a stalled one.
    pub hedges: u64,
    /// Signatures that its sessions were for. What exceeds those made was wasted, or is under way.
    pub asked: u64,
    /// Signatures that its sessions have made.
    pub signatures: u64,
    /// Times that it caught a member sending a bad partial signature.
    pub liars: u64,
}

impl Signer {
    /// The signer with this identity and these encryption keys. It never sees its identity's secret.
    pub fn new(identity: Key, encryption_keys: Vec<Arc<Secret>>) -> Self {
        let mut duties = Duties::default();
        duties.add_keys(encryption_keys);
        for lane in Lane::ALL {
            duties.coordinator.peers.dialled(Time::ZERO, LinkId::loopback(lane), identity, lane);
            duties.signing.accept(LinkId::loopback(lane), identity, lane);
        }
        Self { view: View { me: identity, state: None, caught_up: false }, duties, wake_at: Time::ZERO }
    }

    /// Takes in what has happened, if anything, and says what to do about it.
    pub fn step(&mut self, now: Time, inputs: impl IntoIterator<Item = Input>) -> Vec<Action> {
        let (mut inputs, mut outward): (Vec<Input>, _) = (inputs.into_iter().collect(), Vec::new());
        loop {
            let mut actions = Vec::new();
            let wakes_all = now >= self.wake_at || inputs.is_empty() || !inputs.iter().all(is_for_signing);
            for input in inputs.drain(..) {
                self.take(now, input, &mut actions);
            }
            match self.view.step(now, &mut actions) {
                Some(mut step) if !wakes_all => self.duties.answer_calls(&mut step),
                Some(mut step) => self.wake_at = now + self.duties.reconcile(&mut step).unwrap_or(IDLE_TICK),
                None => self.wake_at = now + IDLE_TICK,
            }
            for action in actions {
                match action {
                    Action::Call(link, call) if link < LinkId::FIRST => inputs.push(Input::Call(link, call)),
                    Action::Reply(link, reply) if link < LinkId::FIRST => {
                        inputs.push(Input::Reply(link, reply))
                    }
                    action => outward.push(action),
                }
            }
            if inputs.is_empty() {
                return outward;
            }
        }
    }

    /// When the next step is due, even if nothing happens.
    pub fn wake_at(&self) -> Time {
        self.wake_at
    }

    /// How much each peer may have sent by now, by lane.
    pub(crate) fn limits(&self) -> [Limits; 2] {
        self.duties.allowance.limits
    }

    fn take(&mut self, now: Time, input: Input, actions: &mut Vec<Action>) {
        let Self { view, duties, .. } = self;
        if let Input::Log { state, caught_up } = &input
            && (*caught_up || view.state.is_some())
        {
            (view.state, view.caught_up) = (Some(Arc::clone(state)), *caught_up);
        }
        match (input, view.step(now, actions)) {
            (Input::Log { .. }, Some(mut step)) => duties.follow(&mut step),
            (Input::Keys(keys), _) => duties.add_keys(keys),
            (Input::Dialled { link, peer, lane }, _) => {
                duties.coordinator.peers.dialled(now, link, peer, lane)
            }
            (Input::Accepted { link, peer, lane }, _) => duties.signing.accept(link, peer, lane),
            (Input::Closed(link), _) => {
                duties.coordinator.peers.closed(now, link);
                duties.signing.close(link);
            }
            (Input::Call(link, call), _) => duties.signing.called(now, link, call, actions),
            (Input::Ledger(answer), _) => duties.take_answer(now, answer),
            (Input::Reply(link, reply), Some(mut step)) => duties.coordinator.replied(&mut step, link, reply),
            (Input::Done(done), Some(mut step)) => duties.take_result(&mut step, done),
            // Without a state we have asked for nothing.
            (Input::Log { .. } | Input::Reply(..) | Input::Done(_), None) => {}
        }
    }

    /// The figures for its metrics.
    pub fn status(&self) -> Status {
        let Duties { ceremonies, watcher, signing, stockpile, coordinator, relayer, rank, .. } = &self.duties;
        let Some(state) = &self.view.state else { return Status::default() };
        let counts = &coordinator.sessions.counts;
        Status {
            position: state.position(),
            chain_height: watcher.chain.tip.map(|tip| tip.height),
            serving: state.is_serving(&self.view.me),
            rank: *rank,
            was_outrun: relayer.was_outrun,
            shares: ceremonies.shares_held(),
            stockpile: stockpile.count(),
            peers: coordinator.peers.links_to_others(Lane::Urgent).count(),
            relayed: relayer.relayed(state),
            unrelayed: relayer.tracker.open().count(),
            answers: signing.answers,
            sessions: counts.sessions,
            hedges: counts.hedges,
            asked: counts.asked,
            signatures: counts.signatures,
            liars: counts.liars,
        }
    }
}

/// Half of all inputs are other members' calls and our answers, which give no other duty anything to do.
fn is_for_signing(input: &Input) -> bool {
    matches!(input, Input::Call(..) | Input::Done(Done::Nonces { .. } | Done::Signed { .. }))
}

impl Duties {
    /// The newest comes last, as in the key file.
    fn add_keys(&mut self, keys: Vec<Arc<Secret>>) {
        self.stockpile.salts.secret = keys.last().cloned();
        self.ceremonies.add_keys(keys);
    }

    /// Works out, once for each state, which committees matter and so whom to be linked with.
    fn follow(&mut self, step: &mut Step) {
        let state = step.state;
        self.relayer.forget_settled(state);
        let in_flight: BTreeSet<_> = state.vault().flights().map(|flight| flight.planned.signer).collect();
        let epochs =
            state.epochs().filter(|epoch| epoch.retired_time.is_none() || in_flight.contains(&epoch.epoch));
        let live: Vec<_> =
            epochs.map(|epoch| epoch.ceremony).chain(state.running_ceremony().map(|c| c.id)).collect();
        if live == self.live {
            return;
        }
        // A member's newest card has the last word on its endpoint.
        let cards = live.iter().filter_map(|id| state.ceremony(*id)).flat_map(|c| &c.committee.members);
        let mut peers: BTreeMap<Key, String> =
            cards.map(|card| (card.identity, card.endpoint.clone())).collect();
        (self.live, self.involved) = (live, peers.remove(&step.me).is_some());
        step.act(Action::Connect(if self.involved { peers } else { BTreeMap::new() }));
    }

    /// Returns how soon the next step must come, if something urgent is waiting on the clock.
    fn reconcile(&mut self, step: &mut Step) -> Option<Duration> {
        self.watcher.chain.reconcile(step, self.involved);
        self.ceremonies.reconcile(step, &self.live, self.watcher.observation());
        if !self.involved {
            self.rank = None;
            return None;
        }
        self.relayer.tracker.follow(step, &self.watcher.chain);
        self.allowance.reconcile(step, &self.relayer);
        self.signing.reconcile(step, &self.ceremonies, &self.relayer, &mut self.stockpile);
        let turns = Turns::new(step, &self.coordinator.peers, &self.live);
        self.rank = turns.rank();
        self.relayer.reconcile(step, &turns);
        self.relayer.share(step, |lane| self.coordinator.peers.links_to_others(lane));
        // A ledger node that lags misses what others have seen mined, which is no sign of a standstill either.
        let lags = self.watcher.chain.top().is_none_or(|top| top < step.state.tip());
        let busy_until = if lags { step.now } else { self.workload.busy_until };
        self.coordinator.reconcile(step, &turns, &self.relayer, busy_until);
        self.note_workload(step.now);
        self.stockpile.reconcile(step, &self.watcher.chain, self.workload.signed_at);
        if step.caught_up && step.state.is_serving(&step.me) {
            self.watcher.report(step, &self.relayer);
            if let Some(turn) = turns.active() {
                self.watcher.chunks.post(step, &self.watcher.chain, turn.place, turn.pace.patience());
            }
        }
        self.coordinator.tick()
    }

    fn answer_calls(&mut self, step: &mut Step) {
        if self.involved {
            self.signing.reconcile(step, &self.ceremonies, &self.relayer, &mut self.stockpile);
            self.note_workload(step.now);
        }
    }

    fn note_workload(&mut self, now: Time) {
        let is_signing =
            self.signing.has_background_jobs() || self.coordinator.sessions.has_background_jobs();
        self.workload.note(now, is_signing, self.stockpile.is_growing, self.relayer.tracker.progress_at);
    }

    fn take_result(&mut self, step: &mut Step, done: Done) {
        match done {
            Done::Dealt { ceremony, dealing } => self.ceremonies.dealt(ceremony, dealing),
            Done::Inspected { ceremony, good, complaints } => {
                self.ceremonies.inspected(ceremony, good, complaints)
            }
            Done::Escrowed { ceremony, escrow } => self.ceremonies.escrowed(ceremony, escrow),
            Done::CheckedEscrow { ceremony, dealer, is_valid } => {
                self.ceremonies.checked_escrow(ceremony, dealer, is_valid)
            }
            Done::Derived { ceremony, share, .. } => self.ceremonies.derived(ceremony, share),
            Done::Proved(proof) => step.act(Action::Post(proof)),
            Done::Nonces { link, secret, public } => self.signing.nonces_made(step, link, secret, public),
            Done::Stockpiled { secret, public } => self.stockpile.made(secret, public),
            Done::Signed { link, session, answer } => self.signing.signed(step, link, session, answer),
            Done::Started { session, started } => self.coordinator.started(step, session, started),
            Done::Finished { session, signatures } => {
                self.coordinator.finished(step, session, signatures, &mut self.relayer);
            }
            Done::Verified { link, number, signatures } => {
                self.signing.verified(link);
                if let Some(signatures) = signatures {
                    self.relayer.received(step.now, number, signatures);
                }
            }
        }
    }

    fn take_answer(&mut self, now: Time, answer: Answer) {
        match answer {
            Answer::Tip(tip) => self.watcher.chain.tip_read(now, tip),
            Answer::Block(block) => self.watcher.chain.block_read(now, block.ok()),
            Answer::Mempool(pooled) => self.relayer.tracker.checked(now, pooled.ok()),
            Answer::Submit(number, verdict) => self.relayer.submitted(now, number, verdict),
        }
    }
}
