//! The one handler behind every route that takes a signed request.

use std::time::Instant;

use axum::Json;
use client::api::{Accepted, Problem, RequestKind, SignedRequest, UsedOrder};
use federation::Key;

use super::Shared;
use crate::{
    gauges,
    index::{Decision, Outcome},
    problem::Fault,
    view::View,
    waits::attempt::Attempt,
};

pub(super) async fn decide(
    gateway: &Shared,
    request: &SignedRequest,
    kind: RequestKind,
) -> Result<Json<Accepted>, Problem> {
    let arrived = Instant::now();
    let mut attempt = Attempt::new(&gateway.waits, arrived);
    let mut answer = gateway.submit(request, kind, &mut attempt).await;
    attempt.end(answer.as_ref().err());
    if let (Err(problem), Some(order)) = (&mut answer, request.terms.as_ref().and_then(|terms| terms.order))
        && problem.code == "order_used"
    {
        let account = request.account;
        let first = gateway.view().look_up(move |view| used_order(view, &account, order)).await;
        problem.first = first.ok().map(|first| first.request.id.into());
    }
    gauges::count_answer(&answer, arrived.elapsed());
    answer.map(Json)
}

/// The request that used this order number.
pub(super) fn used_order(view: &View, account: &Key, order: u64) -> Result<UsedOrder, Problem> {
    let position = view.state.position();
    if !view.state.used_orders().contains(account, order) {
        return Err(Fault::NotFound("used order number").at(position));
    }
    let decision = match view.index.payment_of(account, order) {
        // A control may close a number that was paid before the index begins.
        None => {
            view.check_history_after(Default::default()).map(|()| view.index.closing_of(account, order))?
        }
        payment => payment,
    };
    let Some(Decision { request, outcome: Outcome::Accepted(sequence, fee), .. }) = decision else {
        return Err(Fault::Unrecorded.at(position));
    };
    Ok(UsedOrder { position, request, sequence, fee })
}
