//! Serving HTTP to strangers: connections are counted, no address can keep them all, and none may idle or stall for long.

use std::{convert::Infallible, time::Duration};

use axum::Router;
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpListener;

use crate::Seats;

const RESERVED_DESCRIPTORS: usize = 512;
#[cfg(target_os = "linux")]
const UNREAD_TIMEOUT: Duration = Duration::from_secs(30);

/// What one server lets its clients hold.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Beyond this many, the busiest address gives way: see [`Seats`].
    pub connections: usize,
    /// A connection is closed unless a whole header arrives this soon after its start, or its last answer.
    pub idle: Duration,
    /// Of each connection's buffers, and so of a header. At least 8 KiB.
    pub buffer_bytes: usize,
}

impl Limits {
    /// For a node's metrics port. Each connection may also hold a snapshot open, and a node dies if it cannot open
    /// a file, so they must stay few.
    pub const METRICS: Self =
        Self { connections: 128, idle: Duration::from_secs(30), buffer_bytes: 32 << 10 };
}

/// How many connections one port may have. The rest of the process's file descriptors are for its disk, its peers
/// and its metrics port.
pub fn spare_descriptors() -> usize {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    limit.saturating_sub(RESERVED_DESCRIPTORS).max(limit / 2)
}

/// Serves HTTP/1.1 until it is dropped.
pub async fn serve(listener: TcpListener, router: Router, limits: Limits) -> Infallible {
    let mut seats = Seats::new(limits.connections.min(spare_descriptors()));
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            // Out of file descriptors, most likely: some will come back.
            tokio::time::sleep(Duration::from_millis(10)).await;
            continue;
        };
        if !seats.make_room(from.ip()).await {
            continue;
        }
        // A client that does not read its answer would otherwise hold on to that memory for ever.
        #[cfg(target_os = "linux")]
        let _best_effort = socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(UNREAD_TIMEOUT));
        let router = TowerToHyperService::new(router.clone());
        seats.seat(from.ip(), |seat| {
            let answer = move |request| {
                seat.set_in_use();
                router.call(request)
            };
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(limits.idle)
                .max_buf_size(limits.buffer_bytes)
                .serve_connection(TokioIo::new(stream), service_fn(answer))
        });
    }
}
