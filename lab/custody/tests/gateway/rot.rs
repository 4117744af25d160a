//! Rot in a gateway's index costs a rebuild, and neither an answer nor the process.

use std::fs;

use anyhow::{Context, Result};
use client::api::WithdrawalQuery;
use fjall::{Database, KeyspaceCreateOptions};
use futures::future::try_join_all;
use harness::Options;

use crate::bank::*;

const WITHDRAWALS: u64 = 600;

#[tokio::test(flavor = "multi_thread")]
async fn rot_in_a_table_does_not_end_the_gateway() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let recipients = Vec::from_iter((0..WITHDRAWALS).map(|_| somebody()));
    let request = |(serial, to): (u64, _)| bank.sign(serial % 20, id_at(service::now_ms()), to, 1_000);
    let requests = Vec::from_iter((0..WITHDRAWALS).zip(&recipients).map(request));
    let accepted = try_join_all(requests.iter().map(|request| bank.ask(0, request))).await?;
    bank.devnet.stop("g1").await?;

    // A recipient first shows in its request's event. The rot is in the middle of those, which no start reads.
    let folder = bank.devnet.data_dir("g1").join("index-5");
    let store = Database::builder(&folder).open()?;
    store.keyspace("index", KeyspaceCreateOptions::default)?.rotate_memtable_and_wait()?;
    drop(store);
    let table = fs::read_dir(folder.join("keyspaces/1/tables"))?.next().context("no table")??.path();
    let mut bytes = fs::read(&table)?;
    let find = |to: &bitcoin::Address| {
        let hash = to.script_pubkey().as_bytes()[2..].to_vec();
        bytes.windows(hash.len()).position(|it| it == hash)
    };
    let mut places = Vec::from_iter(recipients.iter().step_by(10).filter_map(find));
    places.sort_unstable();
    bytes[*places.get(places.len() / 2).context("the table shows no recipient")?] ^= 4;
    fs::write(table, bytes)?;

    bank.devnet.start("g1").await?;
    let pid = bank.devnet.pid("g1").context("it has just started")?;
    let all = WithdrawalQuery { limit: Some(1_000), ..WithdrawalQuery::default() };
    let page = eventually("the whole list", async || bank.gateways[0].withdrawals(&all).await.ok()).await?;
    assert_eq!(page.items.len() as u64, WITHDRAWALS);
    for (request, accepted) in requests.iter().zip(accepted) {
        assert_eq!(bank.ask(0, request).await?, accepted);
    }
    let log = fs::read_to_string(bank.devnet.dir().join(bank.devnet.node("g1")?.log_file()))?;
    assert!(log.contains("starting anew") && log.contains("will be rebuilt"), "no read met the rot:\n{log}");
    assert_eq!(bank.devnet.pid("g1"), Some(pid));
    bank.close(WITHDRAWALS).await
}
