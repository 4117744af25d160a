//! The one handler behind every route that takes a signed request.

use std::time::Instant;

use axum::Json;
use client::api::{Accepted, Problem, RequestKind, SignedRequest};

use super::{Shared, policies};
use crate::gauges;

pub(super) async fn decide(
    gateway: &Shared,
    request: &SignedRequest,
    kind: RequestKind,
) -> Result<Json<Accepted>, Problem> {
    let arrived = Instant::now();
    let mut answer = gateway.submit(request, kind).await;
    if let (Err(problem), Some(order)) = (&mut answer, request.terms.as_ref().and_then(|terms| terms.order))
        && problem.code == "order_used"
    {
        let account = request.account;
        let first = gateway.view().look_up(move |view| policies::find(view, &account, order)).await;
        problem.first = first.ok().map(|first| first.request.id.into());
    }
    gauges::count_answer(&answer, arrived.elapsed());
    answer.map(Json)
}
