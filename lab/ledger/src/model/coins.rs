//! An output that can be spent.

use bitcoin::{Amount, Script, TxOut};

use super::{Tx, policy};

/// An output that can be spent.
#[derive(Clone, Copy, Debug)]
pub struct Coin<'a> {
    /// Its amount.
    pub value: Amount,
    /// Its script.
    pub script: &'a Script,
    /// The height of its block, or the next height while it is unconfirmed.
    pub height: u32,
    /// Whether a miner made it.
    pub is_coinbase: bool,
}

impl<'a> Coin<'a> {
    pub(super) fn of(tx: &'a Tx, vout: u32, height: u32) -> Option<Self> {
        let output = tx.output.get(vout as usize)?;
        let coin = Self {
            value: output.value,
            script: &output.script_pubkey,
            height,
            is_coinbase: tx.is_coinbase(),
        };
        (!policy::is_unspendable(coin.script)).then_some(coin)
    }
}

pub(super) fn outputs(coins: &[Coin]) -> Vec<TxOut> {
    coins.iter().map(|coin| TxOut { value: coin.value, script_pubkey: coin.script.into() }).collect()
}
