//! HTTP: who gets in, and how much they may send.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use base64::prelude::*;
use bitcoin::hashes::{Hash, sha256};
use bytes::Bytes;
use futures::StreamExt;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use super::budget::Budget;
use super::methods::Caller;
use super::node::Node;
use super::rpc;

const MAX_CONNECTIONS: usize = 4_096;
const MAX_BUFFER_BYTES: usize = 128 << 10;
const MAX_USER_BYTES: usize = 256;
/// The largest block, in hex, fits.
const MAX_BODY_BYTES: usize = 10 << 20;
/// The largest standard transaction, in hex, fits. Longer bodies have a budget of their own to exhaust.
const MAX_ORDINARY_BODY_BYTES: usize = 1 << 20;
const BODY_BUDGET_BYTES: usize = 64 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const SLICE_BYTES: usize = 64 << 10;

struct Door {
    node: Arc<Node>,
    /// Hashes are compared, so that timing tells nothing about the password.
    password: sha256::Hash,
    ordinary_bodies: Budget,
    long_bodies: Budget,
}

pub async fn serve(listener: TcpListener, node: Arc<Node>, password: String, probes: service::Probes) {
    let door = Door {
        node,
        password: sha256::Hash::hash(password.as_bytes()),
        ordinary_bodies: Budget::new(BODY_BUDGET_BYTES),
        long_bodies: Budget::new(BODY_BUDGET_BYTES),
    };
    let router = Router::new().route("/", post(handle)).merge(probes.router()).with_state(Arc::new(door));
    let seats = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(seat) = seats.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of file descriptors, most likely: some will come back.
            tokio::time::sleep(Duration::from_millis(10)).await;
            continue;
        };
        // A client that does not read its answer would otherwise hold on to that memory for ever.
        #[cfg(target_os = "linux")]
        let _best_effort = socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(BODY_TIMEOUT));
        let connection = hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move { drop((connection.await, seat)) });
    }
}

async fn handle(State(door): State<Arc<Door>>, request: Request) -> Result<Response, Response> {
    let Some(user) = door.user(request.headers()) else {
        let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="jsonrpc""#)];
        return Err((StatusCode::UNAUTHORIZED, challenge, "Wrong user name or password\n").into_response());
    };
    let refuse = |status: StatusCode, why: &'static str| (status, why).into_response();
    let too_long = || refuse(StatusCode::PAYLOAD_TOO_LARGE, "The request is longer than 10 MiB\n");

    let declared = request.body().size_hint().exact().map_or(MAX_BODY_BYTES, |bytes| bytes as usize);
    let budget = match declared {
        bytes if bytes <= MAX_ORDINARY_BODY_BYTES => &door.ordinary_bodies,
        bytes if bytes <= MAX_BODY_BYTES => &door.long_bodies,
        _ => return Err(too_long()),
    };
    let share = budget
        .take(declared)
        .ok_or_else(|| refuse(StatusCode::SERVICE_UNAVAILABLE, "Work queue depth exceeded\n"))?;
    let body = tokio::time::timeout(BODY_TIMEOUT, axum::body::to_bytes(request.into_body(), declared))
        .await
        .map_err(|_| refuse(StatusCode::REQUEST_TIMEOUT, "The request's body did not come in time\n"))?
        .map_err(|_| too_long())?;

    let caller = Caller { node: door.node.clone(), user, _share: share };
    let (status, parts) = rpc::answer(&Arc::new(caller), &body).await;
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
