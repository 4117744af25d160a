//! HTTP: who gets in, and how answers go out.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use base64::prelude::*;
use bitcoin::hashes::{Hash, sha256};
use bytes::Bytes;
use futures::StreamExt;
use service::http::Limits;
use tokio::net::TcpListener;

use super::body::{Bodies, OVERLOADED};
use super::methods::Caller;
use super::node::Node;
use super::rpc;
use super::workers::Workers;
use crate::Config;

const LIMITS: Limits = Limits { connections: 4_096, idle: Duration::from_secs(300), buffer_bytes: 128 << 10 };
const MAX_USER_BYTES: usize = 256;
const SLICE_BYTES: usize = 64 << 10;

/// What a request must get past: the password, and the limits on bodies.
struct Door {
    node: Arc<Node>,
    /// Hashes are compared, so that timing tells nothing about the password.
    password: sha256::Hash,
    bodies: Bodies,
    workers: Option<Workers>,
}

pub async fn serve(listener: TcpListener, node: Arc<Node>, config: Config, probes: service::Probes) {
    let door = Door {
        node,
        password: sha256::Hash::hash(config.password.as_bytes()),
        bodies: Bodies::new(),
        workers: config.provider.map(|provider| Workers::new(Duration::from_millis(provider.call_ms))),
    };
    let router = Router::new().route("/", post(handle)).merge(probes.router()).with_state(Arc::new(door));
    match service::http::serve(listener, router, LIMITS).await {}
}

async fn handle(State(door): State<Arc<Door>>, request: Request) -> Result<Response, Response> {
    let Some(user) = door.user(request.headers()) else {
        let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="jsonrpc""#)];
        return Err((StatusCode::UNAUTHORIZED, challenge, "Wrong user name or password\n").into_response());
    };
    let (body, shares) = door.bodies.read(request.into_body()).await.map_err(IntoResponse::into_response)?;
    let is_queued = door.workers.is_some();
    let work = async move {
        let worker = match &door.workers {
            Some(workers) => Some(workers.next().await?),
            None => None,
        };
        let caller = Caller { node: door.node.clone(), user, worker: worker.into(), _shares: shares };
        Some(rpc::answer(&Arc::new(caller), &body).await)
    };
    // As in Core, a request keeps its place and runs although its caller has left.
    let answer = if is_queued { tokio::spawn(work).await.ok().flatten() } else { work.await };
    let (status, parts) = answer.ok_or_else(|| OVERLOADED.into_response())?;
    Ok(respond(status, parts))
}

impl Door {
    fn user(&self, headers: &HeaderMap) -> Option<String> {
        let encoded = headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Basic ")?;
        let credentials = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?).ok()?;
        let (user, password) = credentials.split_once(':')?;
        (user.len() <= MAX_USER_BYTES && sha256::Hash::hash(password.as_bytes()) == self.password)
            .then(|| user.into())
    }
}

/// A long answer is not copied, and goes out in slices between which other requests get their turn.
fn respond(status: StatusCode, parts: Vec<Bytes>) -> Response {
    let length: usize = parts.iter().map(Bytes::len).sum();
    let body = if length <= SLICE_BYTES {
        Body::from(parts.concat())
    } else {
        let slices = parts.into_iter().flat_map(|part| {
            (0..part.len())
                .step_by(SLICE_BYTES)
                .map(move |start| part.slice(start..part.len().min(start + SLICE_BYTES)))
        });
        Body::from_stream(futures::stream::iter(slices).then(|slice| async {
            if slice.len() == SLICE_BYTES {
                tokio::task::yield_now().await;
            }
            Ok::<_, Infallible>(slice)
        }))
    };
    let headers =
        [(header::CONTENT_TYPE, "application/json".into()), (header::CONTENT_LENGTH, length.to_string())];
    (status, headers, body).into_response()
}
