//! The one handler behind every route that takes a signed request.

use std::time::Instant;

use axum::Json;
use client::api::{Accepted, Problem, RequestKind, SignedRequest};

use super::Shared;
use crate::gauges;

pub(super) async fn decide(
    gateway: &Shared,
    request: &SignedRequest,
    kind: RequestKind,
) -> Result<Json<Accepted>, Problem> {
    let arrived = Instant::now();
    let answer = gateway.submit(request, kind).await;
    gauges::count_answer(&answer, arrived.elapsed());
    answer.map(Json)
}
