//! Ledger nodes as operators really have them: unfit, busy, or behind a cookie file.

use std::sync::{Arc, Mutex};

use axum::{Json, Router, http::StatusCode, routing::post};
use serde_json::{Value, json};

use crate::founders::Founders;

/// How a node differs from the stand-in, in its answers to one method.
#[derive(Clone)]
enum Quirk {
    Fields(Value),
    Refusal(i32),
    Status(StatusCode),
    BusyOnce,
}

type Quirks = Arc<Mutex<Option<(&'static str, Quirk)>>>;

/// Gives the URL of a node that is `ledger`, but for its quirk.
async fn imitate(ledger: &str, quirks: Quirks) -> String {
    let ledger = chain::Client::new(ledger).unwrap();
    let answer = async move |Json(call): Json<Value>| {
        let method = call["method"].as_str().unwrap();
        let quirk = quirks.lock().unwrap().clone().filter(|(only, _)| *only == method).map(|it| it.1);
        let mut result = ledger.call::<Value>(method, call["params"].clone()).await;
        match (quirk, &mut result) {
            (Some(Quirk::Fields(Value::Object(fields))), Ok(Value::Object(result))) => result.extend(fields),
            (Some(Quirk::Refusal(code)), _) => {
                result = Err(chain::RpcError { code, message: "no".into() }.into())
            }
            (Some(Quirk::Status(status)), _) => return Err(status),
            (Some(Quirk::BusyOnce), _) => {
                *quirks.lock().unwrap() = None;
                return Err(StatusCode::SERVICE_UNAVAILABLE);
            }
            _ => {}
        }
        match result {
            Ok(result) => Ok(Json(json!({ "result": result }))),
            Err(chain::Error::Rpc(error)) => Ok(Json(json!({ "error": error }))),
            Err(_) => Err(StatusCode::BAD_GATEWAY),
        }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://any:a/b#c?d@{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(answer))).into_future());
    url
}

#[tokio::test]
async fn an_unfit_ledger_node_is_named_and_a_busy_one_fails_no_audit() {
    let founders = Founders::found().await;
    let (alice, quirks) = (founders.alice(), Quirks::default());
    let ledger = alice.run("printf %s \"$LEDGER\"").await;
    let url = imitate(&ledger, quirks.clone()).await;
    let complaints = async |url: &str| {
        let check = format!("CUSTODY_LEDGER='{url}' custody config check signer signer.toml --json || true");
        let checks: Value = serde_json::from_str(&alice.run(&check).await).unwrap();
        let checks = checks["checks"].as_array().unwrap().iter();
        let bad = checks.filter(|check| check["subject"] == "ledger" && check["outcome"] != "ok");
        bad.map(|check| check["detail"].as_str().unwrap().to_owned()).collect::<String>()
    };
    assert_eq!(complaints(&url).await, "");
    let (login, node) = ledger.trim_start_matches("http://").split_once('@').unwrap();
    std::fs::write(alice.file(".cookie"), login).unwrap();
    assert_eq!(complaints(&format!("http://{node}?cookie={}", alice.file(".cookie").display())).await, "");

    for (method, quirk, why) in [
        ("waitfornewblock", Quirk::Refusal(-1), "too old"),
        ("getblockchaininfo", Quirk::Fields(json!({ "pruneheight": 900_000 })), "has pruned"),
        ("getblockchaininfo", Quirk::Fields(json!({ "headers": 900_000 })), "still downloading"),
        ("getnetworkinfo", Quirk::Fields(json!({ "localrelay": false })), "-blocksonly"),
        ("getnetworkinfo", Quirk::Fields(json!({ "connections": 0 })), "no peers"),
        ("estimatesmartfee", Quirk::Refusal(-32603), "cannot estimate"),
        ("getmempoolinfo", Quirk::Fields(json!({ "minrelaytxfee": 0.001 })), "-minrelaytxfee is 100"),
        ("sendrawtransaction", Quirk::Status(StatusCode::FORBIDDEN), "does not allow sendrawtransaction"),
    ] {
        *quirks.lock().unwrap() = Some((method, quirk));
        assert!(complaints(&url).await.contains(why), "{why}");
    }

    for method in ["getblockchaininfo", "gettxout", "getblock"] {
        *quirks.lock().unwrap() = Some((method, Quirk::BusyOnce));
        alice.run(&format!("custody audit --genesis genesis.toml --ledger '{url}'")).await;
        assert!(quirks.lock().unwrap().is_none(), "the audit never called {method}");
    }
}
