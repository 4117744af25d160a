//! Depositors transfer, and operators pause and unpause while the liars vote against them.

use federation::{Amount, Request, State, Statement, settlement::Memo};
use rand::{Rng, seq::SliceRandom};

use crate::{
    time::ms,
    world::{World, agenda::Due, faults::Place},
};

impl World {
    /// Makes one request in three a transfer. Some open an account, or try to with too little, and some reach into young credit.
    pub fn transfer_instead(&mut self, request: Request, state: &State) -> Request {
        if !self.scenario.is_braked() || !self.rng.gen_ratio(1, 3) {
            return request;
        }
        let depositors = self.people.depositors;
        let payee = depositors.account(self.rng.gen_range(0..2 * depositors.count));
        let available = state.available(&request.account);
        let has_young = Some(available) < state.accounts().balance(&request.account);
        let amount = if has_young { available.max(Amount::ONE_SAT) } else { request.amount };
        Request { amount, script: Memo::Account(payee).script(), ..request }
    }

    /// In half of the seeds, operators keep a pause on until an epoch has retired.
    pub fn vote_on_pausing(&mut self) {
        let state = self.log.state();
        let Some(active) = state.active() else { return };
        let retired = state.epochs().filter(|epoch| epoch.retired_time.is_some()).count();
        let is_over = self.has_handed_over(&state);
        self.people.pausing_since = match self.people.pausing_since {
            _ if is_over => None,
            None => self.rng.gen_ratio(1, 16).then_some(retired),
            Some(since) if self.scenario.seed.is_multiple_of(2) => (since == retired).then_some(since),
            since => since.filter(|_| !self.rng.gen_ratio(1, 8)),
        };
        let wants_pause = self.people.pausing_since.is_some();
        for card in &active.committee.members {
            let member = self.people.member(&card.identity);
            let pause = wants_pause != self.scenario.corrupt.contains(&member);
            if state.pause_voters().any(|voter| voter == card) != pause && self.rng.gen_ratio(1, 2) {
                let vote = Statement::Pause { position: state.position(), pause };
                let entry = vote.seal(&state, &self.people.operators[member].identity);
                self.people.pause_votes.push(entry.clone());
                self.post(Place::Client, 0, entry);
            }
        }
        // A lying leader puts an old vote on the log again.
        if let Some(old) = self.people.pause_votes.choose(&mut self.rng).cloned() {
            self.after(ms(0), Due::Smuggle(old));
        }
    }
}
