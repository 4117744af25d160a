//! What Core 31 relays by default. Where we do not model a rule's exceptions we refuse, so that whatever this
//! ledger takes, Core would take too.

use bitcoin::script::Instruction;
use bitcoin::{Script, Transaction, TxIn, Weight};

use super::rejection::require;
use super::{Coin, Rejection};

const MAX_WEIGHT: Weight = Weight::from_wu(400_000);
const MIN_BASE_BYTES: usize = 65;
pub(super) const MAX_CLUSTER_COUNT: usize = 64;
pub(super) const MAX_CLUSTER_VBYTES: u64 = 101_000;
pub(super) const MAX_REPLACED_CLUSTERS: usize = 100;

/// A fee rate in Core's unit, satoshis per 1,000 vbytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rate(pub u64);

impl Rate {
    /// The least that is relayed, and the least by which a replacement must outbid.
    pub const MIN_RELAY: Self = Self(100);
    /// The estimate while no one else bids.
    pub const QUIET: Self = Self(1_000);

    /// The rate that `fee` pays for `vbytes`, rounded down.
    pub fn of(fee: u64, vbytes: u64) -> Self {
        Self(fee.saturating_mul(1_000) / vbytes)
    }

    /// The fee for `vbytes`, rounded up.
    pub fn fee(self, vbytes: u64) -> u64 {
        self.0.saturating_mul(vbytes).div_ceil(1_000)
    }
}

pub(super) fn check_standard(tx: &Transaction) -> Result<(), Rejection> {
    require(matches!(tx.version.0, 1..=3), "version")?;
    require(tx.weight() <= MAX_WEIGHT, "tx-size")?;
    require(tx.output.iter().all(|output| is_standard_output(&output.script_pubkey)), "scriptpubkey")?;
    // Core excepts one dust output of a transaction without a fee, if a child spends it at once.
    require(tx.output.iter().all(|output| output.value >= output.script_pubkey.minimal_non_dust()), "dust")?;
    require(tx.base_size() >= MIN_BASE_BYTES, "tx-size-small")?;
    require(tx.input.iter().all(|input| input.witness.taproot_annex().is_none()), "bad-witness-nonstandard")
}

/// An anchor's witness must be empty, or anyone who relays the transaction could lower its fee rate.
pub(super) fn check_witnesses(tx: &Transaction, spent: &[Coin]) -> Result<(), Rejection> {
    let is_stuffed = |(input, coin): (&TxIn, &Coin)| is_anchor(coin.script) && !input.witness.is_empty();
    require(!tx.input.iter().zip(spent).any(is_stuffed), "bad-witness-nonstandard")
}

/// Whether this is pay-to-anchor (BIP 433).
pub(super) fn is_anchor(script: &Script) -> bool {
    script.as_bytes() == [0x51, 0x02, 0x4e, 0x73]
}

/// Core also takes bare public keys and bare multisig.
fn is_standard_output(script: &Script) -> bool {
    match script.as_bytes() {
        [0x6a, data @ ..] => Script::from_bytes(data).instructions().all(|instruction| match instruction {
            Ok(Instruction::PushBytes(_)) => true,
            Ok(Instruction::Op(op)) => op.to_u8() <= bitcoin::opcodes::all::OP_PUSHNUM_16.to_u8(),
            Err(_) => false,
        }),
        [0x00, ..] => script.is_p2wpkh() || script.is_p2wsh(),
        _ => script.is_witness_program() || script.is_p2pkh() || script.is_p2sh(),
    }
}

/// Whether an output with this script never enters the set of coins.
pub(super) fn is_unspendable(script: &Script) -> bool {
    script.is_op_return() || script.len() > 10_000
}
