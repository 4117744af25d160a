//! Ledger blocks that are full of taproot outputs.

use std::ops::Range;

use anyhow::{Context, Result};
use bitcoin::{Transaction, TxOut};
use federation::{Amount, Height, Key, State};
use threshold::Secret;
use tokio::task::block_in_place;

use crate::{Devnet, Recorder, devnet::Metrics, eventually};

const OUTPUTS_PER_TRANSACTION: usize = 1_000;
/// With its share of the transaction.
const OUTPUT_VBYTES: usize = 44;
const PAYMENT: Amount = Amount::from_sat(1_000);

/// How many outputs fill a block.
pub(super) fn capacity(state: &State) -> usize {
    (state.params().block_vbytes as usize / OUTPUT_VBYTES).max(1)
}

/// Transactions with these outputs, which no mempool has.
pub(super) async fn paying(devnet: &Devnet, outputs: &[TxOut]) -> Result<Vec<Transaction>> {
    let mut transactions = Vec::new();
    for outputs in outputs.chunks(OUTPUTS_PER_TRANSACTION) {
        transactions.push(devnet.ledger().pay(outputs, false).await?);
    }
    Ok(transactions)
}

/// Mines a block of these, and gives its height or a later one.
pub(super) async fn mine(devnet: &Devnet, transactions: &[Transaction]) -> Result<Height> {
    let ledger = devnet.ledger();
    ledger.client().generate_block(&ledger::sim::nobody(), transactions).await?;
    Ok(Height(ledger.client().get_blockchain_info().await?.blocks.into()))
}

/// Mines blocks in which each output pays another stranger, so that signers must try it under every key. Gives the Unix
/// microseconds from the mining of each until all members have scanned it.
pub(super) async fn have_scanned(
    devnet: &Devnet,
    recorder: &Recorder,
    blocks: u16,
) -> Result<Vec<Range<u64>>> {
    let (state, mut scans) = (recorder.state(), Vec::new());
    let stranger = || Key::from(Secret::generate(&mut rand::thread_rng()).public());
    for _ in 0..blocks {
        let outputs =
            (0..capacity(&state)).map(|_| TxOut { value: PAYMENT, script_pubkey: stranger().script() });
        let transactions = paying(devnet, &block_in_place(|| Vec::from_iter(outputs))).await?;
        let mined_us = service::now_us();
        let height = mine(devnet, &transactions).await?;
        for member in &state.active().context("no key is active")?.committee.members {
            let has_scanned = async || {
                let metrics = Metrics::of(devnet.node(&member.name)?).await?;
                Ok(metrics.value("signer_scanned_height").filter(|scanned| *scanned >= height.0 as f64))
            };
            eventually("a member to scan the block", has_scanned).await?;
        }
        scans.push(mined_us..service::now_us());
        recorder.wait_for("the full block to settle", |state| state.settled_height() >= height).await?;
    }
    Ok(scans)
}
