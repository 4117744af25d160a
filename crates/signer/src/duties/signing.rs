//! Answering other signers' calls. Every secret nonce lives here, or in the `stockpile` until it is ordered.
//!
//! P5: a nonce is given to one link, leaves that link's stock when a request names it, and is consumed by the one
//! job that it is moved into. A closed link takes its stock with it, and so does a restart.
//!
//! Only members that still serve are answered. A retired one is linked to us while a late deposit needs its signature,
//! and anyone can make such a deposit.

use std::collections::BTreeMap;

use federation::{Key, Position};
use threshold::signing::{Answer, PublicNonce, SecretNonce};

use crate::{
    Action, Call, Job, Lane, LinkId, Mandate, Refusal, Reply, SessionId, Subject, Time,
    contract::message::MAX_ORDER,
    duties::{ceremony::Ceremonies, relayer::Relayer, step::Step, stockpile::Stockpile},
    timing::LOG_WAIT,
};

/// The most secret nonces kept for one link. The oldest go first, which clears out any that were skipped.
const MAX_STOCK: usize = 2 * MAX_ORDER;
/// The most calls of one peer, in one lane, that wait for the log or for a thread.
const MAX_CALLS: usize = 64;
/// The most signatures and nonces that those calls are for.
const MAX_LOAD: usize = 4 * MAX_ORDER;

/// The signing duty.
#[derive(Default)]
pub(crate) struct Signing {
    callers: BTreeMap<LinkId, Caller>,
    pub answers: u64,
}

/// The far end of an accepted link.
struct Caller {
    peer: Key,
    lane: Lane,
    /// A closed link is kept while it has jobs out. Otherwise a peer could dial again and again, and fill the queue.
    is_open: bool,
    stock: BTreeMap<u64, SecretNonce>,
    next_nonce: u64,
    /// The position that its ping waits for, and its challenge.
    ping: Option<(Position, u32)>,
    waiting: Vec<(Time, Call)>,
    /// The weight of each running job. We do not know which ends, so the lightest is struck off.
    running: Vec<usize>,
}

impl Signing {
    pub fn accept(&mut self, link: LinkId, peer: Key, lane: Lane) {
        let caller = Caller {
            peer,
            is_open: true,
            lane,
            stock: BTreeMap::new(),
            next_nonce: 0,
            ping: None,
            waiting: Vec::new(),
            running: Vec::new(),
        };
        self.callers.insert(link, caller);
    }

    pub fn close(&mut self, link: LinkId) {
        let Some(caller) = self.callers.get_mut(&link) else { return };
        (caller.is_open, caller.stock, caller.ping, caller.waiting) = Default::default();
        if caller.running.is_empty() {
            self.callers.remove(&link);
        }
    }

    fn has_room_for(&self, link: LinkId, call: &Call) -> bool {
        let Some(caller) = self.callers.get(&link) else { return false };
        let links =
            self.callers.values().filter(|other| (other.peer, other.lane) == (caller.peer, caller.lane));
        let weights = links.flat_map(Caller::weights);
        size(call) <= MAX_ORDER && weights.clone().count() < MAX_CALLS && weights.sum::<usize>() < MAX_LOAD
    }

    /// Queues a call. This may come before there is any state to answer from.
    pub fn called(&mut self, now: Time, link: LinkId, call: Call, actions: &mut Vec<Action>) {
        let has_room = self.has_room_for(link, &call);
        let Some(caller) = self.callers.get_mut(&link) else { return };
        match call {
            Call::Ping { position, challenge } => caller.ping = Some((position, challenge)),
            call if has_room => caller.waiting.push((now, call)),
            call => actions.extend(refuse(link, &call, Refusal::Busy)),
        }
    }

    /// Answers those whose position the log has reached.
    fn answer_pings(&mut self, step: &mut Step) {
        for (&link, caller) in &mut self.callers {
            let is_due = |(position, _): &mut (Position, _)| {
                *position <= step.state.position() && step.state.is_serving(&caller.peer)
            };
            if let Some((_, challenge)) = caller.ping.take_if(is_due) {
                step.act(Action::Reply(link, Reply::Pong(challenge)));
            }
        }
    }

    /// Serves every call that the state allows by now.
    pub fn reconcile(
        &mut self,
        step: &mut Step,
        ceremonies: &Ceremonies,
        relayer: &Relayer,
        stockpile: &mut Stockpile,
    ) {
        self.answer_pings(step);
        for (&link, caller) in self.callers.iter_mut().filter(|(_, caller)| !caller.waiting.is_empty()) {
            for (arrived, call) in std::mem::take(&mut caller.waiting) {
                if !step.state.is_serving(&caller.peer) {
                    step.actions.extend(refuse(link, &call, Refusal::NoMandate));
                } else if step.since(arrived) < LOG_WAIT && is_early(step, ceremonies, &call) {
                    caller.waiting.push((arrived, call));
                } else if let Some(job) = caller.serve(step, link, call, ceremonies, relayer, stockpile) {
                    caller.running.push(job.weight());
                    step.act(Action::Run(caller.lane, job));
                }
            }
        }
    }

    pub fn has_background_jobs(&self) -> bool {
        self.callers.values().any(|caller| caller.lane == Lane::Background && !caller.running.is_empty())
    }

    pub fn nonces_made(
        &mut self,
        step: &mut Step,
        link: LinkId,
        secret: Vec<SecretNonce>,
        public: Vec<PublicNonce>,
    ) {
        if let Some(caller) = self.job_done(link) {
            caller.supply(step, link, secret, public);
        }
    }

    pub fn signed(
        &mut self,
        step: &mut Step,
        link: LinkId,
        session: SessionId,
        answer: Result<Answer, Refusal>,
    ) {
        self.job_done(link);
        self.answers += u64::from(answer.is_ok());
        step.act(Action::Reply(link, Reply::Answer(session, answer)));
    }

    pub fn verified(&mut self, link: LinkId) {
        self.job_done(link);
    }

    fn job_done(&mut self, link: LinkId) -> Option<&mut Caller> {
        let caller = self.callers.get_mut(&link)?;
        caller.running.sort_unstable();
        caller.running.remove(0);
        if !caller.is_open {
            self.close(link);
        }
        self.callers.get_mut(&link).filter(|caller| caller.is_open)
    }
}

impl Caller {
    /// Those of its calls that wait, for the log or for a thread.
    fn weights(&self) -> impl Iterator<Item = usize> + Clone {
        self.waiting.iter().map(|(_, call)| size(call)).chain(self.running.iter().copied())
    }

    fn serve(
        &mut self,
        step: &mut Step,
        link: LinkId,
        call: Call,
        ceremonies: &Ceremonies,
        relayer: &Relayer,
        stockpile: &mut Stockpile,
    ) -> Option<Job> {
        match call {
            Call::Ping { .. } => None,
            Call::Order(count) => {
                let Some((secret, public)) = stockpile.take(count) else {
                    return Some(Job::Nonces { link, count, salt: stockpile.salts.next(step) });
                };
                self.supply(step, link, secret, public);
                None
            }
            Call::Sign { session, subject, first_message, first_nonce, request } => {
                // The nonces go first, so that they are gone whatever comes of the request.
                let job = self.take_nonces(first_nonce, request.message_count()).and_then(|nonces| {
                    let part = first_message..first_message.saturating_add(nonces.len());
                    let mandate = self.mandate(step, subject)?.part(part)?;
                    let share = ceremonies.share(&mandate)?;
                    Ok(Job::Sign { link, session, mandate, share, request, nonces })
                });
                job.map_err(|refusal| step.act(Action::Reply(link, Reply::Answer(session, Err(refusal)))))
                    .ok()
            }
            Call::Signed { number, signatures } => {
                let flight = step.state.vault().flight(number).filter(|_| !relayer.is_signed(number))?;
                let mandate = self.mandate(step, Subject::of(&flight.planned)).ok()?;
                let is_whole = signatures.len() == mandate.message_count();
                is_whole.then_some(Job::Verify { link, number, mandate, signatures })
            }
        }
    }

    /// Only for work of this link's lane, or a cheap urgent call could buy work on a sweep, ahead of payouts.
    fn mandate(&self, step: &Step, subject: Subject) -> Result<Mandate, Refusal> {
        let mandate = Mandate::find(step.state, subject)?;
        if mandate.lane() == self.lane { Ok(mandate) } else { Err(Refusal::BadRequest) }
    }

    /// Fills an order.
    fn supply(&mut self, step: &mut Step, link: LinkId, secret: Vec<SecretNonce>, public: Vec<PublicNonce>) {
        self.stock.extend((self.next_nonce..).zip(secret));
        self.next_nonce += public.len() as u64;
        while self.stock.len() > MAX_STOCK {
            self.stock.pop_first();
        }
        step.act(Action::Reply(link, Reply::Nonces(public)));
    }

    fn take_nonces(&mut self, first: u64, count: usize) -> Result<Vec<SecretNonce>, Refusal> {
        let numbers = first..first.saturating_add(count as u64);
        let nonces: Vec<SecretNonce> = numbers.filter_map(|number| self.stock.remove(&number)).collect();
        if nonces.len() == count { Ok(nonces) } else { Err(Refusal::NoNonce) }
    }
}

/// The reply that turns a call down, if its caller waits for one.
fn refuse(link: LinkId, call: &Call, refusal: Refusal) -> Option<Action> {
    match call {
        Call::Sign { session, .. } => Some(Action::Reply(link, Reply::Answer(*session, Err(refusal)))),
        Call::Order(_) => Some(Action::Reply(link, Reply::Nonces(Vec::new()))),
        Call::Ping { .. } | Call::Signed { .. } => None,
    }
}

/// Whether a call names something that our log has not reached, or a share that is still being derived.
fn is_early(step: &Step, ceremonies: &Ceremonies, call: &Call) -> bool {
    match call {
        Call::Sign { subject, .. } => {
            let share = Mandate::find(step.state, *subject).and_then(|mandate| ceremonies.share(&mandate));
            matches!(share, Err(Refusal::Behind))
        }
        Call::Signed { number, .. } => *number >= step.state.vault().next_number(),
        Call::Ping { .. } | Call::Order(_) => false,
    }
}

/// A waiting request takes room for its list of signers too.
fn size(call: &Call) -> usize {
    let signers = if let Call::Sign { request, .. } = call { request.signers().len() } else { 0 };
    call.size().max(signers)
}
