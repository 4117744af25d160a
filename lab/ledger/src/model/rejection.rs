//! Why a transaction is refused, in Core's words.

use chain::code;

/// Why a transaction is refused. It prints as the message of Core's `sendrawtransaction`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// It breaks the rule that Core knows by this name.
    #[error("{0}")]
    Rule(&'static str),
    /// It pays too little, which a child in the same package may make up for.
    #[error("{rule}, {paid} < {needed}")]
    Fee {
        /// Core's name for the rule.
        rule: &'static str,
        /// Satoshis.
        paid: u64,
        /// Satoshis.
        needed: u64,
    },
    /// An input is not properly signed.
    #[error("mempool-script-verify-flag-failed ({0})")]
    Script(#[from] ScriptError),
    /// An input is unknown, or spent in a block.
    #[error("bad-txns-inputs-missingorspent")]
    MissingInputs,
    /// It is mined, and has an unspent output.
    #[error("Transaction outputs already in utxo set")]
    AlreadyMined,
    /// It pays more than its sender allowed.
    #[error("Fee exceeds maximum configured by user (e.g. -maxtxfee, maxfeerate)")]
    MaxFee,
    /// It burns more than its sender allowed.
    #[error("Unspendable output exceeds maximum configured by user (maxburnamount)")]
    MaxBurn,
}

impl Rejection {
    /// The error code of `sendrawtransaction`.
    pub fn code(&self) -> i32 {
        match self {
            Self::Rule(_) | Self::Fee { .. } | Self::Script(_) => code::REJECTED,
            Self::MissingInputs | Self::MaxFee | Self::MaxBurn => code::VERIFY,
            Self::AlreadyMined => code::ALREADY_IN_CHAIN,
        }
    }

    /// The `reject-reason` of `testmempoolaccept`.
    pub fn reason(&self) -> String {
        match self {
            Self::Rule(rule) | Self::Fee { rule, .. } => (*rule).into(),
            Self::MissingInputs => "missing-inputs".into(),
            Self::AlreadyMined => "txn-already-known".into(),
            Self::MaxFee => "max-fee-exceeded".into(),
            Self::Script(_) | Self::MaxBurn => self.to_string(),
        }
    }
}

/// Why an input is not properly signed, in Core's words where it has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScriptError {
    #[error("The stand-in ledger verifies only taproot key-path spends and anchors")]
    Unsupported,
    #[error("Witness requires empty scriptSig")]
    ScriptSig,
    #[error("Witness program was passed an empty witness")]
    NoWitness,
    #[error("Invalid Schnorr signature size")]
    Size,
    #[error("Invalid Schnorr signature hash type")]
    HashType,
    #[error("Invalid Schnorr signature")]
    Signature,
}

/// Refuses under the name `rule` unless it `holds`.
pub(super) fn require(holds: bool, rule: &'static str) -> Result<(), Rejection> {
    if holds { Ok(()) } else { Err(Rejection::Rule(rule)) }
}

/// Refuses under the name `rule` unless the fee is enough.
pub(super) fn require_fee(paid: u64, needed: u64, rule: &'static str) -> Result<(), Rejection> {
    if paid >= needed { Ok(()) } else { Err(Rejection::Fee { rule, paid, needed }) }
}
