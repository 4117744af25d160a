//! More requests, or more connections, than there is room for.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::{Duration, Instant},
};

use anyhow::Result;
use client::api::SignedRequest;
use futures::future::try_join_all;
use harness::{Devnet, Options, PATIENCE, patiently};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

use crate::{bank::*, bookmark::get};

#[tokio::test(flavor = "multi_thread")]
async fn while_payouts_are_behind_new_requests_are_turned_away_unchecked_and_old_ones_are_answered()
-> Result<()> {
    let bank = Bank::open(Options::quick().with("max_backlog", 5)).await?;
    bank.devnet.pause("ledger")?;
    let first = bank.request(0, 10_000);
    let answer = bank.ask(0, &first).await?;
    let mut last = bank.request(1, 10_000);
    while !verdict(&bank.ask_once(0, &last).await).ends_with("overloaded") {
        assert!(bank.recorder.state().next_sequence().0 < 100, "nothing is turned away");
        last = bank.request(1, 10_000);
    }

    let forged = SignedRequest { signature: first.signature, ..bank.request(2, 10_000) };
    assert_eq!(verdict(&bank.ask_once(0, &forged).await), "503 overloaded");
    assert_eq!(bank.ask_once(0, &first).await?, answer);

    bank.devnet.resume("ledger")?;
    assert_eq!(verdict(&bank.ask(0, &forged).await), "400 bad_signature");
    let accepted = bank.ask(0, &last).await?.sequence.0 + 1;
    bank.close(accepted).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_has_not_caught_up_since_its_start_does_not_judge_by_an_old_backlog() -> Result<()> {
    let bank = Bank::open(Options::quick().with("max_backlog", 5)).await?;
    bank.devnet.pause("ledger")?;
    while !verdict(&bank.ask_once(0, &bank.request(1, 10_000)).await).ends_with("overloaded") {
        assert!(bank.recorder.state().next_sequence().0 < 100, "nothing is turned away");
    }
    let backlogged = bank.recorder.catch_up().await?.position();
    let is_read = async || bank.gateways[0].status().await.ok().filter(|it| it.position >= backlogged);
    eventually("the gateway to read the backlog", is_read).await?;
    bank.devnet.kill("g1").await?;
    // Two replicas still serve the past, and cannot show that it is the present.
    let reported =
        bank.recorder.wait_for("reports", |state| state.confirmed_by_reports() >= backlogged).await?;
    let has_all =
        async || bank.gateways[1].status().await.ok().filter(|it| it.position > reported.position() + 5);
    eventually("the log to go on", has_all).await?;
    for replica in ["b3", "b4"] {
        bank.devnet.kill(replica).await?;
    }
    let noticed = async || bank.gateways[1].status().await.ok().filter(|status| !status.caught_up);
    eventually("the log to stand still", noticed).await?;
    bank.devnet.start("g1").await?;
    let has_replayed_it = async || {
        let overview = get(&bank, "g1", "overview").await.ok()?;
        let position = overview["known"]["status"]["position"].as_u64()?;
        (position >= backlogged.0 && bank.gateways[0].status().await.is_err()).then_some(())
    };
    eventually("the gateway to read the backlog again", has_replayed_it).await?;
    assert_eq!(verdict(&bank.ask_once(0, &bank.request(1, 10_000)).await), "503 catching_up");
    Ok(())
}

const CALL: &str = "GET /healthz HTTP/1.1\r\nhost: gateway\r\n\r\n";

/// A gateway with limits of its own, which nobody else calls.
struct Door {
    address: SocketAddr,
    _devnet: Devnet,
}

impl Door {
    async fn open(connections: i64, idle: Duration) -> Result<Self> {
        let Bank { devnet, recorder, .. } = Bank::open(Options::quick()).await?;
        drop(recorder);
        devnet.kill("g2").await?;
        devnet.configure("g2", |config| {
            config.insert("max_connections".into(), connections.into());
            config.insert("idle_timeout_ms".into(), (idle.as_millis() as i64).into());
            Ok(())
        })?;
        devnet.start("g2").await?;
        let node = devnet.node("g2")?;
        let address = node.address(node.ports[0]).parse()?;
        drop(eventually("the gateway to listen", async || TcpStream::connect(address).await.ok()).await?);
        Ok(Self { address, _devnet: devnet })
    }

    async fn say(&self, from: Ipv4Addr, words: &str) -> Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into())?;
        let mut stream = socket.connect(self.address).await?;
        stream.write_all(words.as_bytes()).await?;
        Ok(stream)
    }

    /// The connection, if a call on it was answered.
    async fn call(&self, from: Ipv4Addr) -> Option<TcpStream> {
        let (mut stream, mut status) = (self.say(from, CALL).await.ok()?, [0; 12]);
        stream.read_exact(&mut status).await.ok()?;
        assert_eq!(&status, b"HTTP/1.1 200");
        Some(stream)
    }
}

async fn await_hang_up(mut stream: TcpStream) -> Result<()> {
    patiently("the gateway to hang up", async { Ok(stream.read_to_end(&mut Vec::new()).await?) }).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_are_counted_and_those_that_idle_or_stall_are_closed() -> Result<()> {
    const IDLE: Duration = Duration::from_secs(2);
    let (door, from) = (Door::open(3, IDLE).await?, Ipv4Addr::LOCALHOST);
    let holders =
        [door.say(from, "").await?, door.say(from, &CALL[..30]).await?, door.say(from, CALL).await?];
    try_join_all(holders.map(await_hang_up)).await?;

    let (started, mut served) = (Instant::now(), Vec::new());
    while served.len() < 4 {
        served.push(eventually("a seat", async || door.call(from).await).await?);
    }
    assert!(started.elapsed() >= IDLE, "a fourth connection was served beside three");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn one_address_cannot_keep_all_the_connections() -> Result<()> {
    let (door, mut held) = (Door::open(16, 10 * PATIENCE).await?, Vec::new());
    while held.len() < 16 {
        held.push(eventually("a seat", async || door.call(Ipv4Addr::new(127, 0, 0, 2)).await).await?);
    }
    eventually("a seat for another address", async || door.call(Ipv4Addr::LOCALHOST).await).await?;
    await_hang_up(held.remove(0)).await
}

/// The body is more than the sockets' buffers hold, so it can be sent only if the gateway reads it.
#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_sends_all_of_an_oversized_body_first_still_gets_its_answer() -> Result<()> {
    const BYTES: usize = 16 << 20;
    let bank = Bank::open(Options::quick()).await?;
    bank.level(0).await?;
    let node = bank.devnet.node("g1")?;
    let (mut stream, mut answer) = (TcpStream::connect(node.address(node.ports[0])).await?, String::new());
    let head =
        format!("POST /v1/withdrawals HTTP/1.1\r\nconnection: close\r\ncontent-length: {BYTES}\r\n\r\n");
    stream.write_all(&[head.into_bytes(), vec![b' '; BYTES]].concat()).await?;
    patiently("the answer", async { Ok(stream.read_to_string(&mut answer).await?) }).await?;
    assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("too_large"), "{answer}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_closes_its_half_of_the_connection_still_gets_its_answer() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (node, body) = (bank.devnet.node("g1")?, serde_json::to_string(&bank.request(0, 10_000))?);
    let (mut stream, mut answer) = (TcpStream::connect(node.address(node.ports[0])).await?, String::new());
    let call = format!("POST /v1/withdrawals HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(call.as_bytes()).await?;
    stream.shutdown().await?;
    patiently("the answer", async { Ok(stream.read_to_string(&mut answer).await?) }).await?;
    assert!(answer.starts_with("HTTP/1.1 "), "it got no answer");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_is_late_is_not_called_malformed() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    bank.level(0).await?;
    let node = bank.devnet.node("g1")?;
    let (mut stream, mut answer) = (TcpStream::connect(node.address(node.ports[0])).await?, String::new());
    stream
        .write_all(b"POST /v1/withdrawals HTTP/1.1\r\nconnection: close\r\ncontent-length: 400\r\n\r\n")
        .await?;
    patiently("the answer", async { Ok(stream.read_to_string(&mut answer).await?) }).await?;
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("busy"), "{answer}");
    Ok(())
}
