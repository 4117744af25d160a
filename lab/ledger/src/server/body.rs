//! Reading requests' bodies, within limits on each one and on all together.

use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::StatusCode;
use futures::StreamExt;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::budget::Budget;

/// The largest block, in hex, fits.
const MAX_BYTES: usize = 10 << 20;
/// The largest standard transaction, in hex, fits. Longer bodies have a budget of their own to exhaust.
const MAX_ORDINARY_BYTES: usize = 1 << 20;
const BUDGET_BYTES: usize = 64 << 20;
/// A body of unknown length is charged in steps of at least this.
const STEP_BYTES: usize = 4 << 10;
const TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

pub type Refusal = (StatusCode, &'static str);
const TOO_LONG: Refusal = (StatusCode::PAYLOAD_TOO_LARGE, "The request is longer than 10 MiB\n");
pub const OVERLOADED: Refusal = (StatusCode::SERVICE_UNAVAILABLE, "Work queue depth exceeded\n");
const TOO_SLOW: Refusal = (StatusCode::REQUEST_TIMEOUT, "The request's body did not come in time\n");
const BROKEN: Refusal = (StatusCode::BAD_REQUEST, "The request's body is broken off\n");

/// What a body was charged. It is given back on drop.
pub type Shares = Vec<OwnedSemaphorePermit>;

pub struct Bodies {
    ordinary: Budget,
    long: Budget,
}

impl Bodies {
    pub fn new() -> Self {
        Self { ordinary: Budget::new(BUDGET_BYTES), long: Budget::new(BUDGET_BYTES) }
    }

    pub async fn read(&self, body: Body) -> Result<(Vec<u8>, Shares), Refusal> {
        let declared = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut chunks = body.into_data_stream();
        let result = timeout(TIMEOUT, self.collect(&mut chunks, declared)).await.unwrap_or(Err(TOO_SLOW));
        if result.is_err() {
            // Most clients read no answer until they have sent everything, and would only see a reset.
            let discard = async { while let Some(Ok(_)) = chunks.next().await {} };
            let _gave_up = timeout(DISCARD_TIMEOUT, discard).await;
        }
        result
    }

    async fn collect(
        &self,
        chunks: &mut BodyDataStream,
        declared: usize,
    ) -> Result<(Vec<u8>, Shares), Refusal> {
        let (mut bytes, mut shares, mut charged) = (Vec::new(), Vec::new(), 0);
        loop {
            let needed = declared.max(bytes.len());
            if needed > charged {
                if needed > MAX_BYTES {
                    return Err(TOO_LONG);
                }
                let budget = if needed <= MAX_ORDINARY_BYTES { &self.ordinary } else { &self.long };
                let step = (needed - charged).max(STEP_BYTES);
                shares.push(budget.take(step).ok_or(OVERLOADED)?);
                charged += step;
                bytes.reserve(needed - bytes.len());
            }
            match chunks.next().await {
                Some(chunk) => bytes.extend_from_slice(&chunk.map_err(|_| BROKEN)?),
                None => return Ok((bytes, shares)),
            }
        }
    }
}
