//! JSON-RPC as Core speaks it: version 2.0 if the request says so, and otherwise Core's older dialect, in which
//! every answer has both `result` and `error`, and an error shows in the HTTP status.

use std::sync::Arc;

use axum::http::StatusCode;
use bytes::Bytes;
use chain::{RpcError, code};
use serde::{Deserialize, Deserializer};
use serde_json::json;
use serde_json::value::RawValue;

use super::methods::{self, Caller, SHORT_ANSWER_BYTES};
use super::params::{AtMost, error, parse};

const MAX_BATCH: usize = 50_000;
const MAX_ID_BYTES: usize = 256;

#[derive(Default, Deserialize)]
struct Request<'a> {
    jsonrpc: Option<String>,
    /// Absent is not the same as null: in version 2.0 it asks for no answer.
    #[serde(default, borrow, deserialize_with = "present")]
    id: Option<&'a RawValue>,
    method: Option<String>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

fn present<'de, D: Deserializer<'de>>(input: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(input).map(Some)
}

/// The status and the body, in parts, for a request or a batch.
pub async fn answer(caller: &Arc<Caller>, body: &[u8]) -> (StatusCode, Vec<Bytes>) {
    let refuse = |code, message: &str| Request::default().reply(Err(error(code, message)));
    let Ok(json) = parse::<&RawValue>(body) else { return refuse(code::PARSE, "Parse error") };
    if json.get().starts_with('{') {
        return answer_one(caller, json).await;
    }
    if !json.get().starts_with('[') {
        return refuse(code::PARSE, "Top-level object parse error");
    }
    let Ok(AtMost::<&RawValue, MAX_BATCH>(batch)) = parse(body) else {
        return refuse(code::INVALID_REQUEST, &format!("A batch holds at most {MAX_BATCH} requests"));
    };
    // The last bytes to leave carry the cost of all the short answers before them.
    let cost = body.len() + batch.len() * 2 * SHORT_ANSWER_BYTES;
    let Some(closing) = caller.node.answers.charge("]\n".into(), cost) else {
        return Request::default().reply(Err(methods::over_budget()));
    };
    let mut parts = vec![Bytes::from("[")];
    for request in batch {
        let (_, reply) = answer_one(caller, request).await;
        parts.extend((parts.len() > 1 && !reply.is_empty()).then(|| ",".into()));
        parts.extend(reply);
        tokio::task::coop::consume_budget().await;
    }
    parts.push(closing);
    (StatusCode::OK, parts)
}

async fn answer_one(caller: &Arc<Caller>, json: &RawValue) -> (StatusCode, Vec<Bytes>) {
    let Some(request) = parse::<Request>(json.get().as_bytes()).ok().filter(|_| json.get().starts_with('{'))
    else {
        return Request::default().reply(Err(error(code::INVALID_REQUEST, "Invalid Request object")));
    };
    if request.id.is_some_and(|id| id.get().len() > MAX_ID_BYTES) {
        return Request::default().reply(Err(error(code::INVALID_REQUEST, "The id is too long")));
    }
    request.reply(match &request.method {
        Some(method) => methods::call(caller, method, request.params).await,
        None => Err(error(code::INVALID_REQUEST, "Missing method")),
    })
}

impl Request<'_> {
    fn reply(&self, result: Result<Bytes, RpcError>) -> (StatusCode, Vec<Bytes>) {
        let is_v2 = self.jsonrpc.as_deref() == Some("2.0");
        if is_v2 && self.id.is_none() {
            return (StatusCode::NO_CONTENT, Vec::new());
        }
        let status = match result.as_ref().map_err(|error| error.code) {
            Ok(_) => StatusCode::OK,
            Err(_) if is_v2 => StatusCode::OK,
            Err(code::INVALID_REQUEST) => StatusCode::BAD_REQUEST,
            Err(code::METHOD_NOT_FOUND) => StatusCode::NOT_FOUND,
            Err(_) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let opening = match (is_v2, result.is_ok()) {
            (true, true) => r#"{"jsonrpc":"2.0","result":"#,
            (true, false) => r#"{"jsonrpc":"2.0","error":"#,
            (false, true) => r#"{"error":null,"result":"#,
            (false, false) => r#"{"result":null,"error":"#,
        };
        let value = result.unwrap_or_else(|error| json!(error).to_string().into());
        let closing = format!(",\"id\":{}}}\n", self.id.map_or("null", RawValue::get));
        (status, vec![opening.into(), value, closing.into()])
    }
}
