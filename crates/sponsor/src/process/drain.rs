//! Emptying the wallet of a sponsor that retires.

use std::{collections::BTreeSet, fmt};

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::{Amount, Script, TxOut, Txid};
use federation::{FeeRate, coin::Coin, estimate::CALM_CAP, transaction::hook_script};
use serde::Serialize;
use service::DataDir;

use super::{Rpc, Setup};
use crate::{
    Node, Wallet,
    key::{spend_vbytes, total},
    purse::Purse,
    upkeep::INPUT_VBYTES,
    wallet::Kind,
};

const TARGET_BLOCKS: u16 = 6;
/// About 58,000 vbytes, well within what nodes relay.
const COINS_PER_TRANSACTION: usize = 1_000;
/// An estimate above the calm rate may cost at most one part in so many of the coins. More takes the operator's word.
const DEAR_FRACTION: u64 = 100;

/// What a drain has sent. With those payments and their fees, the four sums make up all that the wallet held.
#[derive(Debug, Serialize)]
pub struct Drained {
    /// The transactions.
    pub items: Vec<Sent>,
    /// Their fee rate.
    pub fee_rate_kvb: FeeRate,
    /// What earlier, waiting transactions spend. Their change needs another call.
    pub waiting: Amount,
    /// What payouts and children that have not settled have paid the wallet.
    pub unsettled: Amount,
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
/// each transaction at once, since a later one may fail. It leaves [`tied`] coins, unless `rate` is at least
/// `max_fee_rate`: that is for a stolen key, whose coins cannot wait.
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
    let params = &setup.federation.genesis.charter.params;
    let is_urgent = rate.is_some_and(|rate| rate >= params.max_fee_rate);
    let tied =
        if is_urgent { BTreeSet::new() } else { tied(&wallet, node, until, params.confirmation_depth)? };
    let (unsettled, free): (Vec<_>, Vec<_>) =
        free.into_iter().rev().partition(|coin| tied.contains(&coin.outpoint.txid));
    let is_estimate = rate.is_none();
    let rate = rate.map_or_else(|| plausible_rate(setup, node, &free), Ok)?;
    let mut drained = Drained {
        items: Vec::new(),
        fee_rate_kvb: rate,
        waiting: busy.iter().map(|coin| coin.amount).sum(),
        unsettled: total(&unsettled),
        immature: wallet.immature(),
        uneconomic: total(&free),
        from: wallet.first_block(),
        until,
    };
    let worthy = &free[..free.partition_point(|coin| coin.amount > rate.of(INPUT_VBYTES))];
    // The estimate outbids only what fees have overtaken, such as the sponsor's last split. The node refuses any other replacement.
    let is_worthy = |coin: &Coin| coin.amount > rate.of(INPUT_VBYTES) && !tied.contains(&coin.outpoint.txid);
    let mut stuck = Vec::from_iter(busy.into_iter().filter(is_worthy));
    if !is_estimate || stuck.len() > COINS_PER_TRANSACTION / 2 {
        stuck.clear();
    }
    let mut pay = |coins: &[Coin]| -> Result<Result<Option<Sent>, String>> {
        let fee = rate.of(spend_vbytes(coins.len(), 1));
        let Some(amount) = total(coins).checked_sub(fee).filter(|it| *it >= to.minimal_non_dust()) else {
            return Ok(Ok(None));
        };
        let transaction = key.spend(coins, vec![TxOut { value: amount, script_pubkey: to.into() }]);
        let txid = transaction.compute_txid();
        Ok(node.submit(&[transaction])?.map(|()| Some(Sent { txid, amount, fee })))
    };
    for coins in worthy.chunks(COINS_PER_TRANSACTION).chain(worthy.is_empty().then_some(worthy)) {
        let stuck = std::mem::take(&mut stuck);
        let verdict = match pay(&[coins, &stuck].concat())? {
            Err(_) if !stuck.is_empty() => pay(coins)?,
            Ok(Some(payment)) => {
                drained.waiting -= total(&stuck);
                Ok(Some(payment))
            }
            verdict => verdict,
        };
        let Some(payment) =
            verdict.map_err(|reason| anyhow!("the ledger node refuses the payment: {reason}"))?
        else {
            break;
        };
        sent(payment.txid);
        drained.items.push(payment);
        drained.uneconomic -= total(coins);
    }
    Ok(drained)
}

/// Our children, and the transactions with a hook that have paid us, with fewer than `depth` confirmations. After a
/// reorganisation, a spend of their outputs would be a payout's descendant that no child can afford to evict.
fn tied(wallet: &Wallet, node: &mut Rpc, tip: u32, depth: u64) -> Result<BTreeSet<Txid>> {
    let young = || wallet.rows().filter(|(height, _)| u64::from(tip - height) + 1 < depth);
    let children = young().filter(|(_, row)| matches!(row.kind, Kind::Child { .. }));
    let (mut tied, hook) = (BTreeSet::from_iter(children.map(|(_, row)| row.txid)), hook_script());
    for height in BTreeSet::from_iter(young().map(|(height, _)| height)) {
        let hash =
            node.hash_at(height)?.context("nothing was sent: a block has been replaced, so try again")?;
        node.read_block(hash, &mut |transaction| {
            if transaction.output.iter().any(|output| output.script_pubkey == hook) {
                tied.insert(transaction.compute_txid());
            }
        })?;
    }
    Ok(tied)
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
            (
                self.unsettled,
                "come from payouts or children that have not settled. Run this again once they have",
            ),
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
