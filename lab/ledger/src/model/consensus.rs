//! Bitcoin's consensus rules that hold a transaction against the chain. `tx` has those that need no chain, and
//! `script` the signatures.

use bitcoin::absolute::LockTime;
use bitcoin::{Amount, Transaction, relative};

use super::rejection::require;
use super::{Blockchain, Coin, Rejection};

const COINBASE_MATURITY: u32 = 100;
pub(super) const MAX_BLOCK_SIGOP_COST: u64 = 80_000;

/// Whether the lock time lets the transaction into the next block (BIP 113).
pub(super) fn is_final(tx: &Transaction, chain: &Blockchain) -> bool {
    let passed = match tx.lock_time {
        LockTime::Blocks(height) => height.to_consensus_u32() <= chain.height(),
        LockTime::Seconds(time) => time.to_consensus_u32() < chain.median_time(chain.height()),
    };
    passed || !tx.is_lock_time_enabled()
}

/// Whether each input's coin is as old in the next block as its sequence number demands (BIP 68).
pub(super) fn is_old_enough(tx: &Transaction, coins: &[Coin], chain: &Blockchain) -> bool {
    // Core reads the version as unsigned.
    let enforced = tx.version.0 as u32 >= 2;
    let is_met = |lock, coin: &Coin| match lock {
        relative::LockTime::Blocks(blocks) => coin.height + u32::from(blocks.value()) <= chain.height() + 1,
        relative::LockTime::Time(time) => {
            let born = chain.median_time(coin.height.saturating_sub(1));
            u64::from(born) + 512 * u64::from(time.value()) <= chain.median_time(chain.height()).into()
        }
    };
    let mut locks = tx.input.iter().map(|input| input.sequence.to_relative_lock_time()).zip(coins);
    !enforced || locks.all(|(lock, coin)| lock.is_none_or(|lock| is_met(lock, coin)))
}

/// The fee, in satoshis, of a well-formed transaction that spends `coins` in the next block.
pub(super) fn fee(tx: &Transaction, coins: &[Coin], chain: &Blockchain) -> Result<u64, Rejection> {
    let mut spent = 0u64;
    for coin in coins {
        let is_mature = !coin.is_coinbase || chain.height() + 1 - coin.height >= COINBASE_MATURITY;
        require(is_mature, "bad-txns-premature-spend-of-coinbase")?;
        spent = spent.saturating_add(coin.value.to_sat());
        require(spent <= Amount::MAX_MONEY.to_sat(), "bad-txns-inputvalues-outofrange")?;
    }
    let paid: u64 = tx.output.iter().map(|output| output.value.to_sat()).sum();
    spent.checked_sub(paid).ok_or(Rejection::Rule("bad-txns-in-belowout"))
}

/// What a miner may create at this height, on regtest.
pub(super) fn subsidy(height: u32) -> u64 {
    Amount::from_int_btc(50).to_sat().checked_shr(height / 150).unwrap_or(0)
}
