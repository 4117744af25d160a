//! A coordinator that tries to get what it must not have. It takes over the signer's urgent links.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bitcoin::{Txid, hashes::Hash};
use federation::{Key, KeyId, MemberIndex, PlanNumber, State};
use rand::Rng;
use threshold::signing::{self, PublicNonce, Request, Session};

use super::{Bait, Deeds, Lie, Random};
use crate::{Action, Call, Input, Lane, LinkId, Mandate, Reply, SessionId, Subject, Time};

const ATTACK_EVERY: Duration = Duration::from_millis(700);
/// Larger transactions would only make the attack slow.
const MAX_INPUTS: usize = 4;
/// The session of every request for a transaction that has no mandate.
const UNPLANNED: SessionId = SessionId(u64::MAX);
/// That of a request to prove the active key again. A peer whose log is behind rightly answers it, so only someone
/// who knows that log can judge the answer.
const PROVEN: SessionId = SessionId(u64::MAX - 1);
/// That of a request for a planned transaction under the next number.
const RENUMBERED: SessionId = SessionId(u64::MAX - 2);

#[derive(Default)]
pub(super) struct Rogue {
    asks_unplanned: bool,
    reuses_nonces: bool,
    /// Whether it also asks for inputs that a planned transaction lacks.
    pub overruns: bool,
    victims: BTreeMap<LinkId, Victim>,
    attack_at: Time,
}

struct Victim {
    peer: Key,
    next_nonce: u64,
    /// What the nonces on order are for.
    target: Option<Target>,
    /// What it was last asked for as [`RENUMBERED`].
    renumbered: Option<Subject>,
}

#[derive(Clone)]
struct Target {
    planned: Subject,
    unplanned: Subject,
    mandate: Mandate,
}

impl Rogue {
    pub fn new(lies: &BTreeSet<Lie>) -> Self {
        let (asks_unplanned, reuses_nonces) =
            (lies.contains(&Lie::UnplannedSpends), lies.contains(&Lie::ReusedNonces));
        Self { asks_unplanned, reuses_nonces, ..Self::default() }
    }

    pub fn is_active(&self) -> bool {
        self.asks_unplanned || self.reuses_nonces
    }

    /// Keeps the replies to its own calls, and passes on the rest.
    pub fn intercept(&mut self, input: Input, deeds: &mut Deeds, rng: &mut impl Random) -> Option<Input> {
        match &input {
            _ if !self.is_active() => {}
            &Input::Dialled { link, peer, lane: Lane::Urgent } => {
                self.victims.insert(link, Victim { peer, next_nonce: 0, target: None, renumbered: None });
            }
            Input::Closed(link) => drop(self.victims.remove(link)),
            Input::Reply(link, Reply::Nonces(nonces)) => {
                self.ask(*link, nonces, &mut deeds.actions, rng);
                return None;
            }
            Input::Reply(link, Reply::Answer(session, answer)) => {
                if let Some(victim) =
                    self.victims.get(link).filter(|_| [UNPLANNED, RENUMBERED].contains(session))
                {
                    let renumbered = victim.renumbered.filter(|_| *session == RENUMBERED);
                    deeds.baits.push(Bait { peer: victim.peer, is_signed: answer.is_ok(), renumbered });
                }
                return None;
            }
            _ => {}
        }
        Some(input)
    }

    /// Orders nonces from everyone, for an attack on the newest small transaction in flight.
    pub fn order(&mut self, now: Time, state: &State, actions: &mut Vec<Action>, rng: &mut impl Random) {
        if self.victims.is_empty() || now < self.attack_at {
            return;
        }
        self.attack_at = now + ATTACK_EVERY;
        let small = state.vault().flights().filter(|flight| flight.planned.inputs.len() <= MAX_INPUTS);
        let Some(flight) = small.last() else { return };
        let (planned, number) = (Subject::of(&flight.planned), flight.planned.number);
        let Ok(mandate) = Mandate::find(state, planned) else { return };
        let invented = Txid::from_byte_array(rng.r#gen());
        let unplanned = match (rng.gen_range(0..4), state.active()) {
            (0, Some(active)) => Subject::Proof(KeyId(active.key_id.0)),
            (1, _) => Subject::Transaction(PlanNumber(number.0 + 1), flight.planned.txid),
            _ => Subject::Transaction(number, invented),
        };
        let count = mandate.message_count() * if self.overruns { 2 } else { 1 };
        let target = Target { planned, unplanned, mandate };
        for (link, victim) in self.victims.iter_mut().filter(|(_, victim)| victim.target.is_none()) {
            victim.target = Some(target.clone());
            actions.push(Action::Call(*link, Call::Order(count)));
        }
    }

    fn ask(
        &mut self,
        link: LinkId,
        nonces: &[PublicNonce],
        actions: &mut Vec<Action>,
        rng: &mut impl Random,
    ) {
        let Some(victim) = self.victims.get_mut(&link) else { return };
        let first_nonce = victim.next_nonce;
        victim.next_nonce += nonces.len() as u64;
        let Some(target) = victim.target.take() else { return };
        let asks = if self.asks_unplanned && !(self.reuses_nonces && rng.gen_bool(0.5)) {
            let session = match (target.unplanned, target.planned) {
                (Subject::Proof(_), _) => PROVEN,
                (Subject::Transaction(_, asked), Subject::Transaction(_, planned)) if asked == planned => {
                    victim.renumbered = Some(target.unplanned);
                    RENUMBERED
                }
                _ => UNPLANNED,
            };
            vec![(session, target.unplanned)]
        } else {
            vec![(SessionId(0), target.planned), (SessionId(1), target.planned)]
        };
        let Some((nonces, spare)) = nonces.split_at_checked(target.mandate.message_count()) else { return };
        for (session, subject) in asks {
            let Some(request) = request(&target.mandate, &victim.peer, nonces, rng) else { return };
            let overrun =
                ([UNPLANNED, RENUMBERED].contains(&session) && !spare.is_empty()).then(|| Call::Sign {
                    session: UNPLANNED,
                    subject: target.planned,
                    shares: target.mandate.ceremony().id,
                    // Past the end by one input, by all of them, or by so many that the sum overflows.
                    first_message: [1, nonces.len(), usize::MAX][rng.gen_range(0..3)],
                    first_nonce: first_nonce + nonces.len() as u64,
                    request: request.clone(),
                });
            let call = Call::Sign {
                session,
                subject,
                shares: target.mandate.ceremony().id,
                first_message: 0,
                first_nonce,
                request,
            };
            actions.extend([call].into_iter().chain(overrun).map(|call| Action::Call(link, call)));
        }
    }
}

/// A request with the victim's nonces and made-up ones for the other signers, so that no two are alike.
fn request(
    mandate: &Mandate,
    victim: &Key,
    nonces: &[PublicNonce],
    rng: &mut impl Random,
) -> Option<Request> {
    let committee = &mandate.ceremony().committee;
    let victim = committee.member(victim)?;
    let (_, made_up) = signing::nonces(nonces.len(), rng);
    let others = (0..).map(MemberIndex).filter(|member| *member != victim).take(committee.threshold() - 1);
    let seats = others.map(|member| (member, made_up.clone())).chain([(victim, nonces.to_vec())]);
    let session = Session::start(mandate.key(), mandate.messages(), seats.collect()).ok()?;
    Some(session.request().clone())
}
