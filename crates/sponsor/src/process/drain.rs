//! Emptying the wallet of a sponsor that retires.

use std::fmt;

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::{Amount, Script, TxOut, Txid};
use federation::{FeeRate, coin::Coin, estimate::CALM_CAP};
use serde::Serialize;
use service::DataDir;

use super::{Rpc, Setup};
use crate::{
    Node,
    key::{spend_vbytes, total},
    purse::Purse,
    upkeep::INPUT_VBYTES,
};

const TARGET_BLOCKS: u16 = 6;
/// About 58,000 vbytes, well within what nodes relay.
const COINS_PER_TRANSACTION: usize = 1_000;
/// An estimate above the calm rate may cost at most one part in so many of the coins. More takes the operator's word.
const DEAR_FRACTION: u64 = 100;

/// What a drain has sent. With those payments and their fees, the three sums make up all that the wallet held.
#[derive(Debug, Serialize)]
pub struct Drained {
    /// The transactions.
    pub items: Vec<Sent>,
    /// Their fee rate.
    pub fee_rate_kvb: FeeRate,
    /// What earlier, waiting transactions spend. Their change needs another call.
    pub waiting: Amount,
    /// Coinbase outputs that cannot be spent yet.
    pub immature: Amount,
    /// Coins that are not worth their fee at this rate.
    pub uneconomic: Amount,
    /// The first block that was searched for coins.
    pub from: u32,
    /// The last.
    pub until: u32,
}

/// One transaction of a drain.
#[derive(Debug, Serialize)]
pub struct Sent {
    /// Its id.
    pub txid: Txid,
    /// What the recipient gets.
    pub amount: Amount,
    /// What the miner gets.
    pub fee: Amount,
}

/// Pays `to` all the free coins that are worth their fee, at `rate` or else at a plausible estimate. It tells `sent` of
/// each transaction at once, since a later one may fail.
pub fn drain(
    setup: &Setup,
    node: &mut Rpc,
    to: &Script,
    rate: Option<FeeRate>,
    progress: impl Fn(u32),
    sent: impl Fn(Txid),
) -> Result<Drained> {
    ensure!(
        !DataDir::is_locked(setup.data_dir()),
        "the sponsor is running, and counts on these coins: stop it first"
    );
    let key = setup.unlock()?;
    ensure!(to != key.script().as_script(), "nothing was sent: `--to` is the sponsor's own address");
    let mut wallet = setup.wallet(key.script());
    node.catch_up(&mut wallet, progress)?;
    let (until, _) =
        wallet.last_block().context("the ledger node has not reached the wallet's first block")?;
    let Purse { free, busy } = Purse::of(wallet.coins().collect(), node)?;
    let free = Vec::from_iter(free.into_iter().rev());
    let rate = rate.map_or_else(|| plausible_rate(setup, node, &free), Ok)?;
    let mut drained = Drained {
        items: Vec::new(),
        fee_rate_kvb: rate,
        waiting: busy.iter().map(|coin| coin.amount).sum(),
        immature: wallet.immature(),
        uneconomic: total(&free),
        from: wallet.first_block(),
        until,
    };
    let worthy = &free[..free.partition_point(|coin| coin.amount > rate.of(INPUT_VBYTES))];
    for coins in worthy.chunks(COINS_PER_TRANSACTION) {
        let fee = rate.of(spend_vbytes(coins.len(), 1));
        let Some(amount) = total(coins).checked_sub(fee).filter(|it| *it >= to.minimal_non_dust()) else {
            break;
        };
        let transaction = key.spend(coins, vec![TxOut { value: amount, script_pubkey: to.into() }]);
        let txid = transaction.compute_txid();
        node.submit(&[transaction])?
            .map_err(|reason| anyhow!("the ledger node refuses the payment: {reason}"))?;
        sent(txid);
        drained.items.push(Sent { txid, amount, fee });
        drained.uneconomic -= total(coins);
    }
    Ok(drained)
}

/// The node's estimate, unless spending these coins at that rate is so dear that the operator should choose.
fn plausible_rate(setup: &Setup, node: &mut Rpc, coins: &[Coin]) -> Result<FeeRate> {
    let params = &setup.federation.genesis.charter.params;
    let rate = node.bounded_estimate(TARGET_BLOCKS, params.block_vbytes)?;
    let rate = rate.context("the ledger node has no fee estimate yet, so give --fee-rate")?;
    let cost: Amount = coins.iter().map(|coin| coin.amount.min(rate.of(INPUT_VBYTES))).sum();
    ensure!(
        rate <= CALM_CAP || rate <= params.max_fee_rate && cost <= total(coins) / DEAR_FRACTION,
        "nothing was sent: the ledger node estimates {rate} sat/vB, which would cost about {} of the wallet's {} sat. \
         Check that rate elsewhere, and give --fee-rate",
        cost.to_sat(),
        total(coins).to_sat()
    );
    Ok(rate)
}

impl fmt::Display for Drained {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fee_rate_kvb: rate, from, until, .. } = self;
        for Sent { txid, amount, fee } in &self.items {
            writeln!(f, "{txid}\t{} sat\tfee {} sat, at {rate} sat/vB", amount.to_sat(), fee.to_sat())?;
        }
        let left = [
            (self.waiting, "are spent by waiting transactions. Run this again once they are mined"),
            (self.immature, "are newly mined. Run this again after 100 blocks"),
            (self.uneconomic, "stay, in coins that are not worth their fee at this rate"),
        ];
        for (amount, why) in left.iter().filter(|(amount, _)| *amount > Amount::ZERO) {
            writeln!(f, "{} sat {why}.", amount.to_sat())?;
        }
        write!(
            f,
            "Nothing else is left of what blocks {from} to {until} paid the wallet. Keep the key until all is mined."
        )
    }
}
