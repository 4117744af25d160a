//! P5: no node's memory, disk, log or messages hold a signing key, or any share but the node's own.

use std::{collections::BTreeSet, fs};

use anyhow::Result;
use harness::{
    Devnet, Options, Recorder, Rotation, evidence,
    load::Profile,
    network::Wiretap,
    search::{Scanner, Secrets, scalar},
};
use rayon::prelude::*;

use crate::CUSTODY;

#[tokio::test(flavor = "multi_thread")]
async fn no_node_holds_a_key_or_another_nodes_share() -> Result<()> {
    let devnet = Devnet::scratch(
        CUSTODY,
        &Options { signers: 7, spares: 2, ..Options::quick() }.with("snapshot_interval", 100),
    )?;
    let wiretap = Wiretap::install(&devnet)?;
    for name in devnet.names(harness::Role::Signer) {
        evidence::misbehave(&devnet, &name, &[""; 0])?;
    }
    devnet.up().await?;
    let recorder = Recorder::through(&devnet, &wiretap.gateways).await?;
    let load = recorder.load(Profile::default()).await?;

    // With no blocks, the first scan finds the federation in mid-handover, with both keys in use.
    devnet.ledger().mining(0).await?;
    let rotation = devnet.rotate(&Rotation { min_ready: Some(7), ..Rotation::to("s3-s9")? }).await?;
    let state = recorder.await_activation(&rotation).await?;
    assert_eq!(Secrets::gather(&devnet, &state)?.search_nodes(&devnet)?, devnet.nodes().len());
    devnet.ledger().mining(250).await?;
    recorder.await_handover(&rotation).await?;
    let is_inherited =
        |state: &federation::State| state.bequests().any(|it| !it.is_running() && it.escrows.is_empty());
    let state = recorder.wait_for("the bequest", is_inherited).await?;
    load.stop().await;
    let history = recorder.finish().await?;
    assert_eq!(harness::check(&history), []);
    let secrets = Secrets::gather(&devnet, &state)?;
    assert_eq!(secrets.search_nodes(&devnet)?, devnet.nodes().len());

    let (scanner, streams) = (secrets.scanner(), wiretap.streams());
    secrets.expect_none(streams.par_iter().flat_map(|stream| scanner.bytes(stream)).collect(), "messages")?;

    // The same scans do find what is known to be there: an account that a client named, and the exported shares.
    let account = Scanner::new([scalar(history.exchanges[0].request.account.0)?].into_iter());
    assert!(streams.iter().any(|stream| account.bytes(stream).contains(&(0, true))));
    // A running replica deletes its old votes under the scan.
    devnet.kill("b1").await?;
    assert!(account.disk(&devnet.dir().join("b1"))?.contains(&(0, true)));
    // The first heir that has proven its share is a founder too.
    let bequest = state.bequests().next().unwrap();
    let heir = bequest.name(*bequest.ready.keys().next().unwrap());
    // A bequest that ran out of time and was tried again has left one more.
    let file = evidence::shares_file(&devnet, &heir);
    let exported = BTreeSet::from_iter(fs::read_to_string(&file)?.lines()).len();
    assert!(exported >= 3);
    assert_eq!(scanner.disk(&file)?.len(), exported);
    Ok(())
}
