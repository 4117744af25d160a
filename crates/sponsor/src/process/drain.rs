//! Emptying the wallet of a sponsor that retires.

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::{Amount, Script, TxOut, Txid};
use federation::{FeeRate, coin::Coin};
use service::DataDir;

use super::{Rpc, Setup};
use crate::{
    Node,
    key::{spend_vbytes, total},
    purse::Purse,
};

const TARGET_BLOCKS: u16 = 6;
/// About 58,000 vbytes, well within what nodes relay.
const COINS_PER_TRANSACTION: usize = 1_000;

/// Pays `to` all the free coins that are worth their fee, and tells `sent` of each transaction and what it pays. Returns
/// what waiting transactions spend, whose change needs another call once they are mined.
pub fn drain(
    setup: &Setup,
    node: &mut Rpc,
    to: &Script,
    progress: impl Fn(u32),
    mut sent: impl FnMut(Txid, Amount),
) -> Result<Amount> {
    ensure!(
        !DataDir::is_locked(setup.data_dir()),
        "the sponsor is running, and counts on these coins: stop it first"
    );
    let key = setup.unlock()?;
    let mut wallet = setup.wallet(key.script());
    node.catch_up(&mut wallet, progress)?;
    let estimate = node.fee_estimate(TARGET_BLOCKS)?.context("the ledger node has no fee estimate yet")?;
    let rate = FeeRate::per_kvb(estimate.to_sat_per_kwu() * 4);
    let Purse { free, busy } = Purse::survey(&wallet, node)?;
    let worthy: Vec<Coin> =
        free.into_iter().rev().filter(|coin| coin.amount > rate.of(spend_vbytes(1, 1))).collect();
    for coins in worthy.chunks(COINS_PER_TRANSACTION) {
        let value = total(coins) - rate.of(spend_vbytes(coins.len(), 1));
        let transaction = key.spend(coins, vec![TxOut { value, script_pubkey: to.into() }]);
        let txid = transaction.compute_txid();
        node.submit(&[transaction])?
            .map_err(|reason| anyhow!("the ledger node refuses the payment: {reason}"))?;
        sent(txid, value);
    }
    Ok(busy.iter().map(|coin| coin.amount).sum())
}
