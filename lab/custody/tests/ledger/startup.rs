//! Starting and stopping.

use tokio::process::Command;

use crate::process::{PATIENCE, Process};

/// It must exit with 1, and say why in one line.
pub async fn assert_fails(command: &mut Command, why: &str) {
    let output = tokio::time::timeout(PATIENCE, command.output()).await.unwrap().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.code() == Some(1) && message.lines().count() == 1 && message.contains(why),
        "{message}"
    );
}

#[tokio::test]
async fn a_taken_folder_a_taken_port_or_a_bad_setting_is_one_clear_line() {
    let ledger = Process::start(0).await;
    assert_fails(&mut ledger.command(), "in use by another running node").await;
    assert_fails(ledger.command().env("CUSTODY_DATA_DIR", "other"), "the port is in use").await;
    assert_fails(ledger.command().env("CUSTODY_BLOCK_TIMING", "sometimes"), "config.toml: `block_timing`")
        .await;
    assert_fails(ledger.command().env("CUSTODY_BLOCK_VBYTES", "5"), "config.toml: `block_vbytes`").await;
}

#[tokio::test]
async fn probes_need_no_password_and_sigterm_ends_it_cleanly() {
    let mut ledger = Process::start(0).await;
    ledger.sim.mine(2).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for (path, expected) in [("healthz", "ok"), ("readyz", "ready"), ("metrics", "\nledger_height 2\n")] {
        let response = http.get(format!("http://{}/{path}", ledger.config.listen)).send().await.unwrap();
        assert!(response.error_for_status().unwrap().text().await.unwrap().contains(expected));
    }

    let child = ledger.child.as_mut().unwrap();
    Command::new("sh").arg("-c").arg(format!("kill -TERM {}", child.id().unwrap())).status().await.unwrap();
    assert!(tokio::time::timeout(PATIENCE, child.wait()).await.unwrap().unwrap().success());
}
