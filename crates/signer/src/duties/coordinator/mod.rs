//! Gathers signatures. A coordinator holds no secret and is not trusted, so any number may work at once.
//!
//! Three policies decide what we should coordinate: one for a new key's `proof`, one for `payouts`, and one for
//! `sweeps` and all else that can wait. Each goes by our `turn` in the committee concerned, and by how many `waves` of
//! stand-bys are due. `sessions` then gets the signatures, from the `peers` that keep the best `pace`.

mod pace;
mod payouts;
mod peers;
mod proof;
mod sessions;
mod sweeps;
mod turn;
mod waves;

use std::time::Duration;

use bitcoin::secp256k1::schnorr::Signature;
use federation::Statement;
use payouts::Payouts;
use peers::Peers;
use proof::Proof;
use sessions::Sessions;
use sweeps::Sweeps;
use threshold::signing::{self, Session};
pub(crate) use turn::Turns;

use crate::{
    Action, LinkId, Reply, SessionId, Subject, Time,
    duties::{relayer::Relayer, step::Step},
    timing::{
        PING_AT_REST, PING_IN_SWEEP, PING_ON_CALL, PING_WHEN_OVERDUE, TICK_IN_SESSION, TICK_STANDING_BY,
    },
};

/// The nonces that the lead and its stand-bys hold from every peer, so that a payout takes one round trip.
const STOCK: usize = 32;

/// The coordinator duty.
#[derive(Default)]
pub(crate) struct Coordinator {
    pub peers: Peers,
    pub sessions: Sessions,
    proof: Proof,
    payouts: Payouts,
    sweeps: Sweeps,
}

impl Coordinator {
    /// Drops what is done, takes up what has become ours, and moves the rest along.
    ///
    /// Before `busy_until`, other members may still have the backlog of background work that we have just cleared.
    pub fn reconcile(&mut self, step: &mut Step, turns: &Turns, relayer: &Relayer, busy_until: Time) {
        self.sessions.drop_finished(step, relayer);
        self.proof.reconcile(step, turns, &mut self.sessions);
        self.payouts.reconcile(step, turns, relayer, &mut self.sessions);
        self.sweeps.reconcile(step, turns, relayer, &mut self.sessions, busy_until);
        self.sessions.advance(step, &mut self.peers);
        self.peers.probe(step, step.ago(self.ping_interval(turns)));
        if turns.needs_stock() {
            self.peers.restock(step, STOCK);
        }
    }

    fn ping_interval(&self, turns: &Turns) -> Duration {
        if self.proof.is_overdue() || self.payouts.is_overdue() {
            PING_WHEN_OVERDUE
        } else if turns.is_on_call() {
            PING_ON_CALL
        } else if self.sweeps.is_waiting() {
            PING_IN_SWEEP
        } else {
            PING_AT_REST
        }
    }

    /// How soon the next step must come, if something urgent is waiting on the clock.
    pub fn tick(&self) -> Option<Duration> {
        let tick = if self.sessions.has_urgent() { TICK_IN_SESSION } else { TICK_STANDING_BY };
        (self.proof.is_waiting() || self.payouts.is_waiting()).then_some(tick)
    }

    pub fn started(&mut self, step: &mut Step, id: SessionId, started: Result<Box<Session>, signing::Error>) {
        self.sessions.started(step, &mut self.peers, id, started);
    }

    pub fn replied(&mut self, step: &mut Step, link: LinkId, reply: Reply) {
        let Some((peer, lane)) = self.peers.at(link) else { return };
        self.sessions.wake(lane);
        match reply {
            Reply::Pong(challenge) => peer.ponged(step.now, challenge),
            Reply::Nonces(nonces) => peer.delivered(step.now, lane, nonces),
            Reply::Answer(id, answer) => self.sessions.answered(step, &mut self.peers, link, id, answer),
        }
    }

    /// Takes the outcome of a session, and passes on whatever is now fully signed.
    pub fn finished(
        &mut self,
        step: &mut Step,
        id: SessionId,
        result: Result<Vec<Signature>, signing::Error>,
        relayer: &mut Relayer,
    ) {
        match self.sessions.finished(step, &mut self.peers, id, result) {
            Some((Subject::Transaction(number, _), signatures)) => relayer.made(number, signatures),
            Some((Subject::Proof(_), signatures)) => {
                let ceremony = step.state.newest_ceremony().id;
                step.act(Action::Post(Statement::KeyProof { ceremony, signature: signatures[0] }));
                self.proof.posted(step.now);
            }
            None => {}
        }
    }
}
