//! More requests, or more connections, than there is room for.

use std::time::{Duration, Instant};

use anyhow::Result;
use gateway::api::SignedRequest;
use harness::{Options, Role, patiently};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::bank::*;

#[tokio::test(flavor = "multi_thread")]
async fn while_payouts_are_behind_new_requests_are_turned_away_unchecked_and_old_ones_are_answered()
-> Result<()> {
    let bank = Bank::open(Options::quick().with("max_backlog", 5)).await?;
    let signers = bank.devnet.names(Role::Signer);
    signers.iter().try_for_each(|signer| bank.devnet.pause(signer))?;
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

    signers.iter().try_for_each(|signer| bank.devnet.resume(signer))?;
    assert_eq!(verdict(&bank.ask(0, &forged).await), "400 bad_signature");
    let accepted = bank.ask(0, &last).await?.sequence.0 + 1;
    bank.close(accepted).await
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_are_counted_and_those_that_idle_or_stall_are_closed() -> Result<()> {
    const IDLE: Duration = Duration::from_secs(2);
    const CALL: &str = "GET /healthz HTTP/1.1\r\nhost: gateway\r\n\r\n";
    let Bank { devnet, recorder, .. } = Bank::open(Options::quick()).await?;
    drop(recorder);
    devnet.kill("g2").await?;
    devnet.configure("g2", |config| {
        config.insert("max_connections".into(), 3.into());
        config.insert("idle_timeout_ms".into(), (IDLE.as_millis() as i64).into());
        Ok(())
    })?;
    devnet.start("g2").await?;
    let node = devnet.nodes().iter().find(|node| node.name == "g2").expect("there are two gateways");
    let say = async |words: &str| {
        let mut stream = TcpStream::connect((node.host.as_str(), node.ports[0])).await.ok()?;
        stream.write_all(words.as_bytes()).await.ok().map(|()| stream)
    };
    drop(eventually("the gateway to listen", async || say("").await).await?);

    let started = Instant::now();
    let holders = [say("").await, say(&CALL[..30]).await, say(CALL).await];
    let (mut fourth, mut status) = (say(CALL).await.expect("the kernel queues it"), [0; 12]);
    patiently("a seat", async { Ok(fourth.read_exact(&mut status).await?) }).await?;
    assert_eq!(&status, b"HTTP/1.1 200");
    assert!(started.elapsed() >= IDLE, "a fourth connection was served beside three");
    for holder in holders {
        let mut holder = holder.expect("the gateway listens");
        patiently("the gateway to hang up", async { Ok(holder.read_to_end(&mut Vec::new()).await?) }).await?;
    }
    Ok(())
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
