//! Money from nowhere: the ledger's one departure from Bitcoin's consensus.
//!
//! An outpoint whose txid is `TAG ‖ serial ‖ amount` counts as a confirmed coin of that amount under the faucet's
//! key, although no block made it. Each payment spends one such coin. So the faucet has no state and never runs
//! short, and no payment depends on another, whatever is reorganised, evicted or held back.

use std::sync::{Arc, LazyLock};

use bitcoin::hashes::Hash;
use bitcoin::opcodes::all::OP_RETURN;
use bitcoin::{Amount, OutPoint, Transaction, TxOut, Txid};
use serde::{Deserialize, Serialize};

use super::{Coin, Rate, Tx, Wallet};

/// The name under which the record lists the faucet's payments.
pub const USER: &str = "faucet";

const TAG: &[u8; 16] = b"stand-in faucet.";
const PAYMENT_VOUT: u32 = 0;
/// Not a coin to [`coin`], so that no submitted transaction can conflict with a filler.
const FILLER_VOUT: u32 = 1;
const CHANGE_SATOSHIS: u64 = 1_000;
/// A bound on one input and the fields around it.
const OVERHEAD_VBYTES: u64 = 72;

static WALLET: LazyLock<Wallet> = LazyLock::new(|| Wallet::new(u64::MAX));

/// A transaction with `outputs` first, then change. Payments conflict only if both `serial` and total are equal.
pub fn pay(serial: u64, mut outputs: Vec<TxOut>, rate: Rate) -> Arc<Tx> {
    outputs.push(WALLET.output(CHANGE_SATOSHIS));
    let vbytes = OVERHEAD_VBYTES + outputs.iter().map(|output| output.size() as u64).sum::<u64>();
    let total =
        outputs.iter().map(|output| output.value.to_sat()).fold(rate.fee(vbytes), u64::saturating_add);
    Tx::new(WALLET.spend(&[(mint(serial, total, PAYMENT_VOUT), total)], outputs))
}

fn mint(serial: u64, satoshis: u64, vout: u32) -> OutPoint {
    let bytes = [&TAG[..], &serial.to_be_bytes(), &satoshis.to_be_bytes()].concat();
    OutPoint { txid: Txid::from_slice(&bytes).expect("the parts make 32 bytes"), vout }
}

/// The coin that `outpoint` names, if it is one of the faucet's.
pub(super) fn coin(outpoint: OutPoint) -> Option<Coin<'static>> {
    let satoshis = *outpoint.txid.as_byte_array().strip_prefix(TAG)?.last_chunk()?;
    let value = Amount::from_sat(u64::from_be_bytes(satoshis));
    (outpoint.vout == PAYMENT_VOUT).then(|| Coin {
        value,
        script: WALLET.script(),
        height: 0,
        is_coinbase: false,
    })
}

/// Other people's traffic in a block: a transaction that takes up room and makes no coin. Only this recipe is
/// kept, so hours of full blocks cost no memory or disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Filler {
    pub serial: u64,
    pub vbytes: u64,
    pub fee: u64,
}

impl Filler {
    pub const MIN_VBYTES: u64 = 100;
    pub const MAX_VBYTES: u64 = 100_000;

    pub fn transaction(&self) -> Transaction {
        // An output is an amount, a length of up to 5 bytes, and its script.
        let mut script = vec![0; (self.vbytes - OVERHEAD_VBYTES - 8 - 5) as usize];
        script[0] = OP_RETURN.to_u8();
        let output = TxOut { value: Amount::ZERO, script_pubkey: script.into() };
        WALLET.spend(&[(mint(self.serial, self.fee, FILLER_VOUT), self.fee)], vec![output])
    }
}
