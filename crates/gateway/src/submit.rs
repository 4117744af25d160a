//! The answer to a withdrawal request. 200, 409 and 422 are for good, so they come from the log alone: from the
//! request's one decision, or from its expiry without one. Whatever this gateway cannot tell is 503.

use std::{future::pending, sync::Arc};

use bitcoin::{Address, Network, ScriptBuf, address::NetworkUnchecked};
use federation::{
    Position, Request, Timestamp,
    withdrawals::{Deferral, MAX_CLOCK_LEAD_MS},
};
use tokio::time::{Instant, timeout};

use crate::{
    api::{Accepted, Problem, SignedRequest, WithdrawalStatus},
    index::{Decision, Outcome},
    problem::Fault,
    shared::Gateway,
    view::View,
    waiters::News,
};

type Answer = Result<Accepted, Problem>;

impl Gateway {
    pub async fn submit(&self, signed: &SignedRequest) -> Answer {
        let with_turn = |problem| Problem {
            retry_after_s: self.turns.give(&problem, Instant::now().into_std()),
            ..problem
        };
        self.decide(signed).await.map_err(with_turn)
    }

    async fn decide(&self, signed: &SignedRequest) -> Answer {
        let request = self.read(signed).map_err(|fault| self.problem(fault))?;
        self.check_room(&request).map_err(|fault| self.problem(fault))?;
        // Before any lasting answer, so that nobody causes a conflict without the account's key.
        if !request.account.signed(&request.message(self.view().state.id()), &signed.signature) {
            return Err(self.problem(Fault::BadSignature));
        }
        if !knows(&self.view(), &request) && !self.reaches_the_present().await {
            return Err(self.problem(Fault::CatchingUp));
        }
        // Joining comes before looking: a decision is then either in the view, or told to the waiter.
        let waiter = self.waiters.join(&request);
        let view = self.view();
        if let Some(answer) = final_answer(&view, &request).await {
            return answer;
        }
        self.check_worth_passing_on(&view, &request).map_err(|fault| self.problem(fault))?;
        let mut waiter = waiter.ok_or_else(|| self.problem(Fault::Busy))?;

        let news = tokio::select! {
            biased;
            never = self.append(request.seal(&signed.signature), view.state.position()) => never,
            news = timeout(self.decision_timeout, waiter.news()) => news,
        };
        match news {
            Ok(News::Decided(decision)) => answer(&request, &decision),
            Ok(News::Deferred(reason)) => Err(self.problem(Fault::Deferred(reason))),
            // The log is silent about a request that expired on its way there.
            Err(_) => {
                let answer = final_answer(&self.view(), &request).await;
                answer.unwrap_or_else(|| Err(self.problem(Fault::Undecided)))
            }
        }
    }

    fn read(&self, signed: &SignedRequest) -> Result<Request, Fault> {
        let network = self.view().state.network();
        let script = script_of(&signed.address, network).ok_or(Fault::BadAddress(network))?;
        let &SignedRequest { account, id, amount, max_fee, .. } = signed;
        Ok(Request { account, id, amount, max_fee, script })
    }

    /// Sheds load before the signature check, which is most of a request's cost here. Every signer would repeat that
    /// check even for a request that the log only defers, so what is on its way there counts as backlog already.
    fn check_room(&self, request: &Request) -> Result<(), Fault> {
        let View { state, started, .. } = &*self.view();
        if state.is_decided(request) || request.id.expired(state.now(), state.params()) {
            Ok(())
        } else if *started && !self.is_caught_up() {
            Err(Fault::CatchingUp)
        } else if self.waiters.is_full() || self.writer.open_appends() > 2 * self.waiters.capacity {
            // An append outlives a client that has given up.
            Err(Fault::Busy)
        } else if state.deferral() == Some(Deferral::Overloaded)
            || state.backlog() + self.waiters.count() as u64 > state.params().max_backlog
        {
            Err(Fault::Deferred(Deferral::Overloaded))
        } else {
            Ok(())
        }
    }

    /// The account's first deposit may be in a block that another gateway has shown, and this one has not seen.
    /// So it waits to pass the head that the replicas name after this call, which depends on nobody's clock.
    async fn reaches_the_present(&self) -> bool {
        let (now, mut views) = (Instant::now(), self.views.subscribe());
        let seen = views
            .wait_for(|view| self.progress.head_after(now).is_some_and(|head| view.state.position() > head));
        self.is_caught_up() && timeout(self.decision_timeout, seen).await.is_ok()
    }

    fn check_worth_passing_on(&self, view: &View, request: &Request) -> Result<(), Fault> {
        let latest = view.state.now().max(Timestamp(service::now_ms())) + MAX_CLOCK_LEAD_MS;
        if !self.is_caught_up() {
            Err(Fault::CatchingUp)
        } else if !knows(view, request) {
            Err(Fault::UnknownAccount)
        } else if request.id.time() > latest {
            Err(Fault::Deferred(Deferral::FutureId))
        } else {
            view.state.deferral().map_or(Ok(()), |reason| Err(Fault::Deferred(reason)))
        }
    }

    /// Never returns, since a replica's word decides nothing. One that refuses may just have seen the decision first.
    async fn append<T>(&self, entry: Vec<u8>, seen: Position) -> T {
        // A client's retry joins the append of its last try, unless that has an outcome. It may have been deferred in
        // a block that we had `seen` already, and then no news would come.
        let mut outcome = self.writer.append(entry.clone()).await;
        if outcome.as_ref().is_ok_and(|height| *height <= seen.0) {
            outcome = self.writer.append(entry).await;
        }
        if let Err(refused) = outcome {
            tracing::debug!(%refused, "the bulletin did not take a request");
        }
        pending().await
    }
}

/// The answer that the log has given for good, up to this view.
async fn final_answer(view: &Arc<View>, request: &Request) -> Option<Answer> {
    let expired = request.id.expired(view.state.now(), view.state.params());
    // The state knows every decision that has not expired, so a new request touches no disk.
    if view.started && !expired && !view.state.is_decided(request) {
        return None;
    }
    let (account, id) = (request.account, request.id);
    match view.read(move |view| view.index.decision(&account, id)).await {
        Some(decision) => Some(answer(request, &decision)),
        // The index has every block from genesis to one past the expiry, and no later block can decide it.
        // An unknown account's request is invalid, however old.
        None if expired && knows(view, request) => Some(Err(Fault::Expired.at(view.state.position()))),
        None => None,
    }
}

fn answer(request: &Request, decision: &Decision) -> Answer {
    let (&Request { account, id, .. }, position) = (request, decision.position);
    match decision.outcome {
        _ if decision.request != *request => Err(Fault::Conflict.at(position)),
        Outcome::Refused(reason, price) => Err(Problem { price, ..Fault::Refused(reason).at(position) }),
        Outcome::Accepted(sequence, fee) => {
            Ok(Accepted { status: WithdrawalStatus::Accepted, sequence, fee, account, id, position })
        }
    }
}

fn knows(view: &View, request: &Request) -> bool {
    view.state.accounts().balance(&request.account).is_some()
}

pub(crate) fn script_of(address: &str, network: Network) -> Option<ScriptBuf> {
    Some(address.parse::<Address<NetworkUnchecked>>().ok()?.require_network(network).ok()?.script_pubkey())
}
