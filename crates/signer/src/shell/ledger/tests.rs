//! Against nodes that answer as Bitcoin Core may, and the stand-in does not.

use axum::{Json, Router, routing::post};
use bitcoin::{Txid, hashes::Hash};

use super::*;

type Said = Result<Value, (i32, &'static str)>;

/// A node that gives each call's method and parameters to `answer`.
async fn node(answer: impl Fn(&str, &Value) -> Said + Clone + Send + Sync + 'static) -> Client {
    let one = move |call: &Value| match answer(call["method"].as_str().unwrap(), &call["params"]) {
        Ok(result) => json!({ "id": call["id"], "result": result }),
        Err((code, message)) => json!({ "id": call["id"], "error": { "code": code, "message": message } }),
    };
    let serve = move |Json(body): Json<Value>| async move {
        Json(body.as_array().map_or_else(|| one(&body), |calls| calls.iter().map(&one).collect()))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://s1:secret@{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(serve))).into_future());
    client
}

fn has_logged(node: &Node, words: &str) -> bool {
    node.complaints.lock().unwrap().reasons().any(|reason| reason.contains(words))
}

fn small_block() -> bitcoin::Block {
    let mut block = bitcoin::constants::genesis_block(Network::Regtest);
    for version in [2, 3] {
        let version = bitcoin::transaction::Version(version);
        block.txdata.push(Transaction { version, ..block.txdata[0].clone() });
    }
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    block
}

/// Reads a block of three transactions from a node that does this to it.
async fn read(ours: &Node, garble: fn(&mut Vec<Transaction>)) -> Result<(Summary, Vec<Chunk>), Error> {
    let mut served = small_block();
    garble(&mut served.txdata);
    let (hash, hex) = (served.block_hash(), bitcoin::consensus::encode::serialize_hex(&served));
    let client = node(move |method, _| Ok(if method == "getblock" { json!(hex) } else { json!(hash) })).await;
    ours.block(&client, Height(1), Watchlist { keys: Vec::new(), addresses: 0 }).await
}

#[tokio::test]
async fn a_block_whose_transactions_do_not_match_its_header_is_not_taken() {
    let ours = Node::new(Network::Regtest);
    assert!(read(&ours, |_| {}).await.is_ok());
    let garbles: [fn(&mut Vec<Transaction>); 3] =
        [|all| all[1].output[0].value = bitcoin::Amount::ONE_SAT, |all| all.push(all[2].clone()), Vec::clear];
    for garble in garbles {
        let refusal = read(&ours, garble).await.expect_err("a garbled block was taken");
        assert!(refusal.to_string().contains("do not match its header"), "{refusal}");
    }
}

/// A node on signet with this estimate, and this much in a mempool whose floor is 0.1 sat/vB.
async fn estimating(estimate: Said, waiting_vbytes: u64) -> Client {
    node(move |method, params| match method {
        "estimatesmartfee" if *params == json!([2, "economical"]) => estimate.clone(),
        "getmempoolinfo" => Ok(json!({
            "loaded": true, "size": 1, "bytes": waiting_vbytes, "minrelaytxfee": 0.000001, "mempoolminfee": 0.000001,
        })),
        _ => Ok(json!({
            "chain": "signet", "blocks": 7, "headers": 7, "bestblockhash": "0".repeat(64), "initialblockdownload": false,
        })),
    })
    .await
}

/// The check at the start passes while the node is down, and the node can be swapped after its first tip.
#[tokio::test]
async fn no_answer_is_taken_from_a_node_on_another_network() {
    let block = small_block();
    let (hash, hex) = (block.block_hash(), bitcoin::consensus::encode::serialize_hex(&block));
    let client = node(move |method, _| {
        Ok(match method {
            "getblock" => json!(hex),
            "getblockhash" => json!(hash),
            "waitfornewblock" => json!({ "hash": hash, "height": 7 }),
            _ => json!({
                "chain": "signet", "blocks": 7, "headers": 7, "bestblockhash": hash, "initialblockdownload": false,
            }),
        })
    })
    .await;
    for network in [Network::Signet, Network::Bitcoin] {
        for question in [
            Question::Tip { known: None },
            Question::Tip { known: Some(hash) },
            Question::Block { height: Height(1), watched: Watchlist { keys: Vec::new(), addresses: 0 } },
            Question::Find(Vec::new()),
        ] {
            let ours = Node::new(network);
            let answer = ours.ask(&client, 0, question).await;
            let is_taken = matches!(answer, Answer::Tip(Ok(_)) | Answer::Block(Ok(_)) | Answer::Find(Ok(_)));
            assert_eq!(is_taken, network == Network::Signet);
            assert_eq!(has_logged(&ours, "another network"), !is_taken);
        }
    }
}

#[tokio::test]
async fn a_node_without_an_estimate_gives_its_tip_and_no_rate_and_the_log_says_why() {
    for (estimate, reason) in [
        (Ok(json!({ "errors": ["Insufficient data or no feerate found"], "blocks": 0 })), "too few blocks"),
        (Ok(json!({ "feerate": 0 })), "too few blocks"),
        (Ok(json!({ "feerate": -1 })), "malformed"),
        (Err((-32603, "Fee estimation disabled")), "Fee estimation disabled"),
    ] {
        let ours = Node::new(Network::Signet);
        let tip = ours.tip(&estimating(estimate, 0).await, 1_000_000, None).await.unwrap();
        assert_eq!((tip.height, tip.fee_rate, tip.floor), (Height(7), None, FeeRate::per_kvb(100)));
        assert!(has_logged(&ours, reason), "{reason}");
    }
}

#[tokio::test]
async fn fractions_count_and_an_estimate_that_empty_blocks_belie_is_capped() {
    for (btc_per_kvb, waiting_vbytes, reported) in
        [(0.000002, 0, 200), (0.000011, 0, 1_100), (0.004, 0, 10_000), (0.004, 3_000_000, 400_000)]
    {
        let ours = Node::new(Network::Signet);
        read(&ours, |_| {}).await.unwrap();
        let client = estimating(Ok(json!({ "feerate": btc_per_kvb })), waiting_vbytes).await;
        let tip = ours.tip(&client, 1_000_000, None).await.unwrap();
        assert_eq!(tip.fee_rate, Some(FeeRate::per_kvb(reported)));
        assert_eq!(has_logged(&ours, "too high"), reported == 10_000);
    }
}

const ABSENT: Said = Err((code::NOT_FOUND, "Transaction not in mempool"));

#[tokio::test]
async fn a_submission_succeeds_only_if_the_node_then_has_it_and_the_log_gets_every_other_reason() {
    let (yes, something) = (Ok(json!(Txid::all_zeros())), Ok(json!({})));
    for (verdict, entry, change, reason) in [
        (yes.clone(), something.clone(), Ok(Value::Null), None),
        (yes.clone(), ABSENT, something.clone(), None),
        (yes.clone(), ABSENT, Ok(Value::Null), Some("its mempool does not hold it")),
        (yes, Err((code::METHOD_NOT_FOUND, "Method not found")), Ok(Value::Null), Some("Method not found")),
        (Err((code::REJECTED, "a local policy")), ABSENT, Ok(Value::Null), Some("a local policy")),
    ] {
        let client = node(move |method, _| match method {
            "sendrawtransaction" => verdict.clone(),
            "getmempoolentry" => entry.clone(),
            _ => change.clone(),
        });
        let ours = Node::new(Network::Regtest);
        let outcome = ours.submit(&client.await, &small_block().txdata[1], OutPoint::null(), true).await;
        assert_eq!(outcome.is_ok(), reason.is_none(), "{outcome:?}");
        assert_eq!(has_logged(&ours, reason.unwrap_or_default()), reason.is_some());
    }
}

#[tokio::test]
async fn a_look_tells_missing_from_mined_without_a_block() {
    let txid = |byte| Txid::from_byte_array([byte; 32]);
    let (unspent_input, pooled, mined) = (json!(txid(12)), json!(txid(1)), json!(txid(3)));
    let client = node(move |method, params| match (method, &params[0], params[2].as_bool()) {
        ("gettxout", txid, Some(true)) if *txid == unspent_input => Ok(json!({})),
        ("gettxout", txid, Some(false)) if *txid == mined => Ok(json!({})),
        ("gettxout", ..) => Ok(Value::Null),
        (_, txid, _) if *txid == pooled => Ok(json!({})),
        _ => ABSENT,
    });
    let sought = [1, 2, 3, 4].map(|it| (OutPoint::new(txid(10 + it), 0), OutPoint::new(txid(it), 1)));
    let found = find(&client.await, &sought).await.unwrap();
    assert_eq!(found, [Found::Pooled, Found::Missing, Found::Mined, Found::Unclear]);
}
