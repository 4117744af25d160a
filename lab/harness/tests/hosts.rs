//! `lab/hosts/host`, with a stand-in for the binary. Borrowed hosts are dear, so it must not wait on them for ever.

use std::{fs, os::unix::fs::symlink, process::Command};

use anyhow::Result;
use axum::{Router, http::StatusCode, routing::get};
use serde_json::{Value, json};
use tokio::net::TcpListener;

async fn node(status: StatusCode, reason: &'static str) -> Result<Value> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let node = json!({"host": "127.0.0.1", "metrics_port": listener.local_addr()?.port()});
    let routes = Router::new().route("/readyz", get(async move || (status, reason)));
    tokio::spawn(async move { axum::serve(listener, routes).await });
    Ok(node)
}

/// Whether `bench` succeeded, what it said on its standard error, and what the binary was called with.
fn bench(nodes: &[Value], patience_s: &str) -> Result<(bool, String, Option<String>)> {
    let dir = tempfile::tempdir()?;
    let (kit, work) = (dir.path().join("kit"), dir.path().join("work"));
    fs::create_dir_all(&kit)?;
    fs::create_dir_all(work.join("kit/net"))?;
    fs::write(work.join("kit/net/devnet.json"), json!({"nodes": nodes}).to_string())?;
    symlink(concat!(env!("CARGO_MANIFEST_DIR"), "/../hosts/host"), kit.join("host"))?;
    symlink("/bin/echo", kit.join("custody"))?;
    let mut command = Command::new("bash");
    command.arg(kit.join("host")).arg("alpha").arg(&work).arg("bench").env("READY_S", patience_s);
    let output = command.output()?;
    let called = fs::read_to_string(work.join("kit/report.json")).ok();
    Ok((output.status.success(), String::from_utf8(output.stderr)?, called))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_starts_only_if_all_nodes_are_ready_and_otherwise_names_the_others() -> Result<()> {
    let ready = node(StatusCode::OK, "ready").await?;
    let unready = node(StatusCode::SERVICE_UNAVAILABLE, "it lacks a block").await?;

    let (succeeded, said, called) = bench(std::slice::from_ref(&ready), "180")?;
    assert!(succeeded && called.is_some_and(|it| it.starts_with("bench handover --attach net")), "{said}");

    let named = format!(":{}/readyz", unready["metrics_port"]);
    let (succeeded, said, called) = bench(&[ready, unready], "0")?;
    assert!(!succeeded && called.is_none(), "{said}");
    assert!(said.lines().any(|line| line.contains(&named) && line.contains("it lacks a block")), "{said}");
    Ok(())
}
