//! A planned transaction: fixed byte for byte by the state machine, and never replaced.
//!
//! Its last output is the **hook**, a pay-to-anchor output (BIP 433) that anyone can spend. A sponsor raises its fee with
//! a child that spends the hook, and no coin of ours, so P1 stands.

use std::ops::Range;

use bitcoin::{
    Amount, OutPoint, Script, ScriptBuf, TapSighashType, Transaction, TxIn, TxOut, Txid, VarInt, Witness,
    absolute::LockTime,
    hashes::Hash,
    secp256k1::schnorr::Signature,
    sighash::{Prevouts, SighashCache},
    transaction::Version,
};
use serde::{Deserialize, Serialize};
use threshold::{Claim, Hints, signing::Message};
use utoipa::ToSchema;

use crate::{
    Epoch, Height, Key, PlanNumber, Sequence, Term, Uptime,
    coin::{Coin, output_keys},
};

/// The least that a taproot output may hold.
pub const DUST: Amount = Amount::from_sat(330);
/// What the hook holds: the least that is no dust.
pub const HOOK: Amount = Amount::from_sat(240);
/// Our transactions have version 3 (BIP 431), so that nobody can pin them.
pub const VERSION: u8 = 3;
/// The limit on a transaction of that version.
pub const MAX_VBYTES: u64 = 10_000;
/// The limit on its one unconfirmed child, be that a sponsor's or a stranger's.
pub const MAX_CHILD_VBYTES: u64 = 1_000;
/// This many inputs leave room for a few outputs.
pub const MAX_INPUTS: usize = 165;

/// The hook's script, which an empty witness spends.
pub fn hook_script() -> ScriptBuf {
    ScriptBuf::from_bytes(vec![0x51, 0x02, 0x4e, 0x73])
}

/// What a transaction is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Purpose {
    /// Pays withdrawals. The ledger must get payouts in the order of their numbers.
    Payout,
    /// Hands an old key's coins to the active key.
    Sweep,
    /// Cuts a giant coin up for the pool.
    Split,
    /// Only version 2 of the rules planned these. Pays the fee that a stuck `parent` lacks.
    /// Its first input is change of the parent. It is `urgent` if that is a payout.
    Child {
        #[schema(value_type = String)]
        parent: Txid,
        urgent: bool,
    },
    /// Hands the coins of these held `deposits` to the active key. No epoch waits for it. With a `parent` it is that
    /// move's child, and names no deposit.
    Move {
        #[schema(value_type = Vec<String>)]
        deposits: Vec<OutPoint>,
        #[schema(value_type = Option<String>)]
        parent: Option<Txid>,
    },
    /// Joins the active key's small coins.
    Merge,
}

impl Purpose {
    /// Whether it only turns free coins into other free coins.
    pub fn is_reshaping(&self) -> bool {
        matches!(self, Self::Sweep | Self::Split | Self::Merge)
    }

    pub(crate) fn parent(&self) -> Option<Txid> {
        match self {
            Self::Child { parent, .. } => Some(*parent),
            Self::Move { parent, .. } => *parent,
            _ => None,
        }
    }
}

/// One withdrawal's output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Payment {
    /// The withdrawal.
    pub sequence: Sequence,
    /// What its recipient gets.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// The recipient.
    #[schema(value_type = String)]
    pub script: ScriptBuf,
}

/// A payout's place among those that pay one withdrawal. They have consecutive numbers, and one payment each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Part {
    /// Counts from 0.
    pub index: u64,
    /// How many parts there are, which is at least 2.
    pub count: u64,
}

/// A transaction that the federation has decided to sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Planned {
    /// Its place in planning order.
    pub number: PlanNumber,
    /// Its id, which no witness changes.
    pub txid: Txid,
    /// [`VERSION`], or perhaps 2 if version 2 of the rules planned it.
    pub version: u8,
    /// What it is for.
    pub purpose: Purpose,
    /// The epoch whose coins it spends, and whose committee must sign it.
    pub signer: Epoch,
    /// That epoch's key.
    pub signer_key: Key,
    /// The coins that it spends.
    pub inputs: Vec<Coin>,
    /// Its first outputs, in sequence order.
    pub payments: Vec<Payment>,
    /// Its place, if it pays only part of a withdrawal.
    pub part: Option<Part>,
    /// The epoch that was active when it was planned.
    pub destination: Epoch,
    /// That epoch's key.
    pub destination_key: Key,
    /// Its next outputs, all to that key. There is at least one.
    pub change: Vec<Amount>,
    /// Whether the hook follows those. It does unless version 2 of the rules planned it.
    pub has_hook: bool,
    /// What it pays the miner.
    pub fee: Amount,
    /// Its size once signed.
    pub vbytes: u64,
    /// When it was planned.
    pub planned_at: Uptime,
    /// The ledger's tip at that time.
    pub planned_tip: Height,
    /// The term in which it was planned, which is its lock time. So two terms never plan the same transaction, and their
    /// partial signatures cannot add up. The ledger ignores the lock time, since every input is final.
    pub term: Term,
}

impl Planned {
    /// The transaction without witnesses.
    pub fn unsigned(&self) -> Transaction {
        let input = |coin: &Coin| TxIn { previous_output: coin.outpoint, ..TxIn::default() };
        let payments =
            self.payments.iter().map(|p| TxOut { value: p.amount, script_pubkey: p.script.clone() });
        let script = self.destination_key.script();
        let change = self.change.iter().map(|&value| TxOut { value, script_pubkey: script.clone() });
        let hook = self.has_hook.then(|| TxOut { value: HOOK, script_pubkey: hook_script() });
        Transaction {
            version: Version(self.version.into()),
            lock_time: LockTime::from_consensus(self.term.0.try_into().expect("each cut takes a vote")),
            input: self.inputs.iter().map(input).collect(),
            output: payments.chain(change).chain(hook).collect(),
        }
    }

    /// The output key of each input.
    pub fn input_keys(&self) -> Vec<Key> {
        output_keys(self.signer_key, &self.inputs)
    }

    /// The message to sign for each of these inputs: BIP 341's, for the key path with the default hash type.
    pub fn sighashes(&self, inputs: Range<usize>) -> Vec<[u8; 32]> {
        self.sighashes_under(&self.input_keys(), inputs)
    }

    /// The same, each with the address whose key must sign it.
    pub fn messages(&self, inputs: Range<usize>) -> Vec<Message> {
        let message = |(digest, coin): (_, &Coin)| Message { digest, offset: coin.number.0 };
        self.sighashes(inputs.clone()).into_iter().zip(&self.inputs[inputs]).map(message).collect()
    }

    /// Whether these are valid signatures, one for each input.
    pub fn is_signed_by(&self, signatures: &[Signature]) -> bool {
        if signatures.len() != self.inputs.len() {
            return false;
        }
        let keys = self.input_keys();
        let messages = self.sighashes_under(&keys, 0..keys.len());
        let claim = |((Key(key), message), &signature)| Claim { key, message, signature, hints: Hints::NONE };
        let claims: Vec<Claim> = keys.into_iter().zip(messages).zip(signatures).map(claim).collect();
        !threshold::verify_each(&claims).contains(&false)
    }

    fn sighashes_under(&self, keys: &[Key], inputs: Range<usize>) -> Vec<[u8; 32]> {
        let output = |(coin, key): (&Coin, &Key)| TxOut { value: coin.amount, script_pubkey: key.script() };
        let spent: Vec<TxOut> = self.inputs.iter().zip(keys).map(output).collect();
        let mut cache = SighashCache::new(self.unsigned());
        let sighash = |index| {
            let hash = cache.taproot_key_spend_signature_hash(
                index,
                &Prevouts::All(&spent),
                TapSighashType::Default,
            );
            hash.expect("there is one spent output for each input").to_byte_array()
        };
        inputs.map(sighash).collect()
    }

    /// The transaction as the ledger takes it, given one signature for each input.
    pub fn signed(&self, signatures: &[Signature]) -> Transaction {
        assert_eq!(signatures.len(), self.inputs.len(), "one signature for each input");
        let mut transaction = self.unsigned();
        for (input, signature) in transaction.input.iter_mut().zip(signatures) {
            input.witness = Witness::from_slice(&[signature.serialize()]);
        }
        transaction
    }

    /// Whether it pays withdrawals.
    pub fn is_payout(&self) -> bool {
        self.purpose == Purpose::Payout
    }

    /// Whether a withdrawal waits for it: it is a payout, or a payout's child.
    pub fn is_urgent(&self) -> bool {
        matches!(self.purpose, Purpose::Payout | Purpose::Child { urgent: true, .. })
    }

    /// Whether no epoch waits for it.
    pub fn is_best_effort(&self) -> bool {
        matches!(self.purpose, Purpose::Move { .. })
    }

    /// The transaction whose fee it pays, if it is a child.
    pub fn parent(&self) -> Option<Txid> {
        self.purpose.parent()
    }

    /// Where its hook is.
    pub fn hook(&self) -> Option<OutPoint> {
        self.has_hook.then(|| OutPoint::new(self.txid, (self.payments.len() + self.change.len()) as u32))
    }

    /// What it costs the reserve: its fee and its hook.
    pub fn cost(&self) -> Amount {
        self.fee + HOOK * u64::from(self.has_hook)
    }

    /// The turn in which it is signed: the number of its withdrawal's first part, or else its own.
    pub fn turn(&self) -> PlanNumber {
        PlanNumber(self.number.0 - self.part.map_or(0, |part| part.index))
    }

    /// What its recipients get in all.
    pub fn paid(&self) -> Amount {
        self.payments.iter().map(|payment| payment.amount).sum()
    }

    /// The coins that it makes for us.
    pub fn change_coins(&self) -> impl DoubleEndedIterator<Item = Coin> + ExactSizeIterator {
        let vout = |index| (self.payments.len() + index) as u32;
        let coin = move |(index, &amount)| Coin::new(amount, OutPoint::new(self.txid, vout(index)));
        self.change.iter().enumerate().map(coin)
    }

    pub(crate) fn is_change(&self, vout: u32) -> bool {
        vout as usize >= self.payments.len()
    }
}

/// The exact size of a transaction that is still being put together. It always counts the hook.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    inputs: u64,
    outputs: u64,
    output_bytes: u64,
}

impl Size {
    /// What one more input adds, rounded up.
    pub(crate) const INPUT_VBYTES: u64 = 58;
    /// What one more change output adds.
    pub(crate) const CHANGE_VBYTES: u64 = 43;

    /// What the hook adds.
    const HOOK_VBYTES: u64 = 13;

    /// What one more payment adds.
    pub(crate) fn of_payment(script: &Script) -> u64 {
        9 + script.len() as u64
    }

    pub(crate) fn of(inputs: usize, change: u64) -> Self {
        Self::default().with_inputs(inputs).with_change(change)
    }

    pub(crate) fn with_inputs(self, count: usize) -> Self {
        Self { inputs: self.inputs + count as u64, ..self }
    }

    pub(crate) fn with_change(self, count: u64) -> Self {
        Self {
            outputs: self.outputs + count,
            output_bytes: self.output_bytes + count * Self::CHANGE_VBYTES,
            ..self
        }
    }

    pub(crate) fn with_payment(self, script: &Script) -> Self {
        Self { outputs: self.outputs + 1, output_bytes: self.output_bytes + Self::of_payment(script), ..self }
    }

    pub(crate) fn vbytes(self) -> u64 {
        let counts = (VarInt(self.inputs).size() + VarInt(self.outputs + 1).size()) as u64;
        let base = 8 + counts + 41 * self.inputs + self.output_bytes + Self::HOOK_VBYTES;
        let witness = 2 + 66 * self.inputs;
        base + witness.div_ceil(4)
    }
}
