//! Malformed, oversized and flooding input, from a client that knows the password.

use bitcoin::absolute::LockTime;
use bitcoin::consensus::serialize;
use bitcoin::hex::DisplayHex;
use bitcoin::{OutPoint, Transaction};
use chain::{Error, code};
use futures::future::join_all;
use ledger::Wallet;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::process::{PATIENCE, Process};

/// `test:password`.
const AUTHORIZATION: &str = "Authorization: Basic dGVzdDpwYXNzd29yZA==";

/// Sends a request that claims a body of `length` bytes.
async fn open(ledger: &Process, length: usize, body: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(ledger.config.listen).await.unwrap();
    let head = format!(
        "POST / HTTP/1.1\r\nConnection: close\r\n{AUTHORIZATION}\r\nContent-Length: {length}\r\n\r\n"
    );
    stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    stream
}

async fn answer(mut stream: TcpStream) -> String {
    let mut answer = String::new();
    tokio::time::timeout(PATIENCE, stream.read_to_string(&mut answer)).await.unwrap().unwrap();
    answer
}

/// A valid spend of a new deposit.
async fn payout(ledger: &Process) -> Transaction {
    let wallet = Wallet::new(1);
    let deposit = ledger.sim.pay(&[wallet.output(10_000)], true).await.unwrap().compute_txid();
    wallet.spend(&[(OutPoint::new(deposit, 0), 10_000)], vec![wallet.output(9_000)])
}

async fn assert_still_pays(ledger: &Process) {
    ledger.rpc.send_raw_transaction(&payout(ledger).await).await.unwrap();
}

#[tokio::test]
async fn malformed_and_oversized_requests_are_told_what_is_wrong() {
    let ledger = Process::start(0).await;
    let call =
        |method: &str, params: Value| json!({ "id": 1, "method": method, "params": params }).to_string();
    let cases = [
        (String::new(), "Parse error"),
        ("{\"method\":".into(), "Parse error"),
        ("[".repeat(1_000_000), "Parse error"),
        ("17".into(), "Top-level object parse error"),
        ("[17]".into(), "Invalid Request object"),
        ("{}".into(), "Missing method"),
        (json!({ "id": "x".repeat(1_000), "method": "getrawmempool" }).to_string(), "The id is too long"),
        (json!(vec![0; 50_001]).to_string(), "A batch holds at most"),
        (call("getblockhash", json!("text")), "Params must be an array or object"),
        (call("getblockhash", json!(vec![0; 1_000_000])), "Too many parameters"),
        (call("getblock", json!(["é".repeat(100_000)])), "blockhash must be of length 64"),
        (call("sendrawtransaction", json!(["02000000ffffffffffffffffff"])), "TX decode failed"),
        (call("submitpackage", json!([vec!["00"; 26]])), "between 1 and 25"),
        (call("generatetoaddress", json!([u32::MAX, ledger::sim::nobody()])), "At most"),
        (
            call("sim_pay", json!([vec![json!({ "script": "51", "amount": u64::MAX }); 2]])),
            "bad-txns-vout-negative",
        ),
        (call("sim_pay", json!([[{ "script": "zz", "amount": 1 }]])), "Wrong type passed for outputs"),
        (call("sim_fee_market", json!([1e300, 2])), "share from 0 to 1"),
    ];
    for (body, expected) in cases {
        let answer = answer(open(&ledger, body.len(), body.as_bytes()).await).await;
        assert!(answer.contains(expected) && answer.len() < 2_000, "{expected}: {answer}");
    }
    assert!(answer(open(&ledger, 1 << 40, b"").await).await.starts_with("HTTP/1.1 413"));
    assert!(answer(open(&ledger, 12 << 20, &vec![b' '; 12 << 20]).await).await.starts_with("HTTP/1.1 413"));
    let mut not_http = TcpStream::connect(ledger.config.listen).await.unwrap();
    not_http.write_all(b"\x16\x03\x01 hello\r\n\r\n").await.unwrap();
    assert!(answer(not_http).await.starts_with("HTTP/1.1 400"));

    ledger.sim.mining(u64::MAX).await.unwrap();
    assert_still_pays(&ledger).await;
}

#[tokio::test]
async fn no_corruption_of_a_transactions_bytes_is_accepted_or_does_harm() {
    let ledger = Process::start(0).await;
    let (original, mut rng) = (serialize(&payout(&ledger).await), rand::rngs::StdRng::seed_from_u64(0));
    let corrupt = |_| {
        let mut bytes = original.clone();
        let at = rng.gen_range(0..bytes.len());
        match rng.gen_range(0..4) {
            0 => bytes.truncate(at),
            1 => bytes.insert(at, rng.r#gen()),
            _ => bytes[at] ^= rng.gen_range(1..=255),
        }
        ("sendrawtransaction", json!([bytes.to_lower_hex_string()]))
    };
    for answer in ledger.rpc.batch::<Value>(&(0..5_000).map(corrupt).collect::<Vec<_>>()).await.unwrap() {
        assert!(matches!(
            answer.unwrap_err().code(),
            Some(code::DESERIALIZATION | code::VERIFY | code::REJECTED)
        ));
    }
    assert_still_pays(&ledger).await;
}

#[tokio::test]
async fn uploads_that_never_finish_are_turned_away_and_leave_room_for_payouts() {
    let ledger = Process::start(0).await;
    let mut stalled = Vec::new();
    for _ in 0..100 {
        stalled.push(open(&ledger, 10 << 20, b"").await);
    }
    assert_still_pays(&ledger).await;
    let (first, _, _others) =
        futures::future::select_all(stalled.into_iter().map(|stream| Box::pin(answer(stream)))).await;
    assert!(first.starts_with("HTTP/1.1 503") && first.contains("Work queue depth exceeded"), "{first}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_rejected_transactions_is_recorded_on_disk_and_not_in_memory() {
    let ledger = Process::start(100).await;
    let mut junk = payout(&ledger).await;
    junk.input[0].witness = bitcoin::Witness::from_slice(&[vec![0; 100_000]]);
    let before_mib = ledger.peak_mib();
    let flood = async |sender: u32| {
        for count in 0..500 {
            let tx =
                Transaction { lock_time: LockTime::from_consensus(sender * 500 + count), ..junk.clone() };
            assert!(matches!(ledger.rpc.send_raw_transaction(&tx).await, Err(Error::Rpc(_))));
        }
    };
    tokio::join!(join_all((0..6).map(flood)), assert_still_pays(&ledger));
    assert!(ledger.file("record").metadata().unwrap().len() > 300_000_000);
    assert!(ledger.peak_mib() - before_mib < 150, "{before_mib} MiB became {}", ledger.peak_mib());
}

#[tokio::test]
async fn answers_that_are_never_read_stop_at_a_limit_and_leave_room_for_payouts() {
    let ledger = Process::start(0).await;
    let large = ledger.sim.pay(&vec![Wallet::new(1).output(1_000); 2_300], true).await.unwrap();
    for _ in 0..100 {
        ledger.rpc.send_raw_transaction(&large).await.unwrap();
    }
    let request = br#"{"id":1,"method":"sim_submissions"}"#;
    let mut unread = Vec::new();
    let refusal = loop {
        assert!(unread.len() < 30, "20 MB each, and no end");
        let mut stream = open(&ledger, request.len(), request).await;
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        if &status != b"HTTP/1.1 200" {
            break answer(stream).await;
        }
        unread.push(stream);
    };
    assert!(refusal.contains("Too many answers are waiting to be read"), "{refusal}");
    assert_still_pays(&ledger).await;
}

#[tokio::test]
async fn requests_of_undeclared_length_are_charged_only_what_they_send() {
    let ledger = Process::start(0).await;
    let body = r#"{"id":1,"method":"waitfornewblock","params":[500]}"#;
    let head =
        format!("POST / HTTP/1.1\r\nConnection: close\r\n{AUTHORIZATION}\r\nTransfer-Encoding: chunked");
    let poll = async |_| {
        let mut stream = TcpStream::connect(ledger.config.listen).await.unwrap();
        let request = format!("{head}\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
        stream.write_all(request.as_bytes()).await.unwrap();
        answer(stream).await
    };
    assert!(join_all((0..128).map(poll)).await.iter().all(|answer| answer.contains(r#""height":0"#)));
}

/// A block that seemed to follow an activation would use up the grace window of a deposit that came before it.
#[tokio::test]
async fn a_burst_of_blocks_is_not_stamped_ahead_of_the_clock() {
    let ledger = Process::start(0).await;
    ledger.sim.mine(600).await.unwrap();
    let tip = ledger.rpc.get_blockchain_info().await.unwrap().tip();
    let stamp_s = ledger.rpc.get_block(tip.hash).await.unwrap().header.time;
    assert!(u64::from(stamp_s) <= std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
}
