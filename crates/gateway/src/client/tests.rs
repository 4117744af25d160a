//! The client against scripted gateways. Only counts and least times are asserted, which no busy machine can break.

use std::{
    future::pending,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::{Router, routing::get};
use futures::future::join_all;
use tokio::{net::TcpListener, time::sleep};

use super::*;
use crate::problem::Fault;

const PATIENCE: Duration = Duration::from_secs(60);

/// A gateway that answers only probes, and each after this long.
async fn gateway(probe_takes: Duration) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route("/readyz", get(move || sleep(probe_takes)));
    tokio::spawn(async { axum::serve(listener, router).await });
    url
}

async fn client_of_two() -> Client {
    Client::new([gateway(Duration::ZERO).await, gateway(Duration::ZERO).await])
}

fn undecided<T>(fault: Fault, retry_after_s: Option<u32>) -> Result<T, Error> {
    Err(Problem { retry_after_s, ..fault.at(Position(1)) }.into())
}

/// Calls until a call goes to this gateway first.
async fn await_choice(client: &Client, expected: usize) {
    let start = Instant::now();
    while client.persist(PATIENCE, async |gateway| Ok(gateway)).await.unwrap() != expected {
        assert!(start.elapsed() < PATIENCE, "gateway {expected} is never chosen");
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn calls_go_to_the_nearest_gateway_that_passes_its_probes() {
    let (stalled, far) = (gateway(PATIENCE).await, gateway(Duration::from_millis(200)).await);
    await_choice(&Client::new([&far, &stalled, &gateway(Duration::ZERO).await]), 2).await;
    await_choice(&Client::new([&stalled, &far]), 1).await;
}

#[tokio::test]
async fn a_gateway_that_sits_on_a_request_loses_it_and_the_next_one() {
    let client = Client::new([gateway(Duration::ZERO).await, gateway(Duration::from_millis(200)).await]);
    let send = async |gateway| if gateway == 0 { pending().await } else { Ok(gateway) };
    assert_eq!(client.persist(PATIENCE, send).await.unwrap(), 1);
    assert_eq!(client.best(), 1);
}

#[tokio::test]
async fn a_slow_log_does_not_double_the_load() {
    const REQUESTS: usize = 5_000;
    let (client, sent) = (client_of_two().await, AtomicUsize::new(0));
    let send = async |_| {
        sent.fetch_add(1, Relaxed);
        sleep(Duration::from_secs(1)).await;
        Ok(())
    };
    join_all((0..REQUESTS).map(|_| client.persist(PATIENCE, &send))).await;
    assert!(sent.load(Relaxed) < REQUESTS * 5 / 4, "{sent:?}");
}

#[tokio::test]
async fn a_request_that_is_shed_tries_the_other_gateway_once_and_then_waits_for_its_turn() {
    let (client, start, calls) = (client_of_two().await, Instant::now(), Mutex::new(Vec::new()));
    let send = async |gateway| {
        calls.lock().push((gateway, start.elapsed()));
        if calls.lock().len() <= 2 { undecided(Fault::Busy, Some(1)) } else { Ok(()) }
    };
    client.persist(PATIENCE, send).await.unwrap();
    let [(0, _), (1, shed_at), (_, back_at)] = calls.lock()[..] else { panic!("{calls:?}") };
    assert!(back_at - shed_at >= Duration::from_secs(1), "{calls:?}");
}

#[tokio::test]
async fn rounds_of_failures_grow_rarer_and_end_with_the_last_error() {
    let (client, sent) = (client_of_two().await, AtomicUsize::new(0));
    let send = async |_| {
        sent.fetch_add(1, Relaxed);
        undecided::<()>(Fault::CatchingUp, None)
    };
    assert!(client.persist(Duration::from_secs(1), &send).await.unwrap_err().is_undecided());
    // Pauses of at least 50, 100, 200, 400 and 800 ms lie between six rounds.
    assert!((2..=12).contains(&sent.swap(0, Relaxed)));
    client.persist(Duration::ZERO, &send).await.unwrap_err();
    assert_eq!(sent.load(Relaxed), 2);
}

#[tokio::test]
async fn a_turn_that_lies_beyond_the_callers_patience_is_not_waited_for() {
    let (client, sent) = (Client::new([gateway(Duration::ZERO).await]), AtomicUsize::new(0));
    let send = async |_| {
        sent.fetch_add(1, Relaxed);
        undecided::<()>(Fault::Busy, Some(5))
    };
    client.persist(Duration::from_secs(4), &send).await.unwrap_err();
    assert_eq!(sent.load(Relaxed), 1);
}
