//! Rot in a gateway's index costs a rebuild, and neither an answer nor the process.

use std::fs;

use anyhow::{Context, Result};
use client::api::WithdrawalQuery;
use federation::Position;
use fjall::{Database, KeyspaceCreateOptions};
use futures::future::try_join_all;
use harness::Options;

use crate::bank::*;

const WITHDRAWALS: u64 = 600;

#[tokio::test(flavor = "multi_thread")]
async fn rot_in_a_table_does_not_end_the_gateway() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let requests: Vec<_> = (0..WITHDRAWALS).map(|serial| bank.request(serial % 20, 1_000)).collect();
    let accepted = try_join_all(requests.iter().map(|request| bank.ask(0, request))).await?;
    bank.devnet.stop("g1").await?;

    // Half of a table is events, which lie in its middle, and which no start reads.
    let folder = bank.devnet.data_dir("g1").join("index-5");
    let store = Database::builder(&folder).open()?;
    store.keyspace("index", KeyspaceCreateOptions::default)?.rotate_memtable_and_wait()?;
    drop(store);
    let table = fs::read_dir(folder.join("keyspaces/1/tables"))?.next().context("no table")??.path();
    let mut bytes = fs::read(&table)?;
    let middle = bytes.len() / 2;
    bytes[middle] ^= 4;
    fs::write(table, bytes)?;

    bank.devnet.start("g1").await?;
    let pid = bank.devnet.pid("g1").context("it has just started")?;
    let all = WithdrawalQuery { limit: Some(1_000), ..WithdrawalQuery::default() };
    let page = eventually("the whole list", async || bank.gateways[0].withdrawals(&all).await.ok()).await?;
    assert_eq!(page.items.len() as u64, WITHDRAWALS);
    // That list reads only some of the events.
    let last = bank.recorder.events_after(Position(0)).last().context("no event")?.0;
    let read_all = async || {
        let mut events = bank.gateways[0].events(Position(0)).await.ok()?;
        while events.next().await.ok()??.position < last {}
        Some(())
    };
    eventually("all events", read_all).await?;
    for (request, accepted) in requests.iter().zip(accepted) {
        assert_eq!(bank.ask(0, request).await?, accepted);
    }
    let log = fs::read_to_string(bank.devnet.dir().join(bank.devnet.node("g1")?.log_file()))?;
    assert!(log.contains("starting anew") && log.contains("will be rebuilt"), "no read met the rot:\n{log}");
    assert_eq!(bank.devnet.pid("g1"), Some(pid));
    bank.close(WITHDRAWALS).await
}
