//! Whose deposit an output is. A wallet may shuffle outputs and a person may mistype, so an owner is never guessed:
//! a transaction names one beyond doubt, or its deposits are held.

use bitcoin::{Script, ScriptBuf, Transaction, script::Instruction};
use serde::{Deserialize, Serialize};

use crate::{AddressNumber, Key, Rules};

/// Whom a deposit is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memo {
    /// The federation's reserve.
    Reserve,
    /// A depositor.
    Account(Key),
    /// The owner of the numbered address that it pays. No script says this.
    Address(AddressNumber),
}

impl Memo {
    /// The account that it names.
    pub fn account(self) -> Option<Key> {
        match self {
            Memo::Reserve | Memo::Address(_) => None,
            Memo::Account(account) => Some(account),
        }
    }

    /// The `OP_RETURN` script that carries the memo. That of a numbered address carries nothing.
    pub fn script(&self) -> ScriptBuf {
        let push = match self {
            Memo::Reserve => b"LL\x00".to_vec(),
            Memo::Account(account) => [&b"LL\x01"[..], &account.0].concat(),
            Memo::Address(_) => Vec::new(),
        };
        ScriptBuf::new_op_return(
            bitcoin::script::PushBytesBuf::try_from(push).expect("it is 35 bytes at most"),
        )
    }

    /// The memo in a script that is exactly `OP_RETURN <push>`.
    pub fn parse(script: &Script) -> Option<Self> {
        let mut rest = script.is_op_return().then(|| script.instructions().skip(1))?;
        let (Some(Ok(Instruction::PushBytes(push))), None) = (rest.next(), rest.next()) else { return None };
        match push.as_bytes() {
            b"LL\x00" => Some(Memo::Reserve),
            [b'L', b'L', 1, account @ ..] => Some(Memo::Account(Key(account.try_into().ok()?))),
            _ => None,
        }
    }
}

/// Why a transaction credits nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    /// It has no flaw.
    None,
    /// It is a coinbase.
    Coinbase,
    /// It has different memos.
    Ambiguous,
    /// Its only memo names an account that is no public key, from which nobody could withdraw.
    BadMemo,
}

/// What a transaction says of one of its outputs to us.
pub(super) type Owner = (Option<Memo>, Flaw);

/// What an output that is meant as a memo says.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Note {
    Memo(Memo),
    /// It begins as a memo does, and is none. Skipping it would give its deposit to another memo's account.
    Malformed,
}

impl Note {
    fn read(script: &Script) -> Option<Self> {
        // The letters follow `OP_RETURN` at once if the push's length was left out, and otherwise after one or two bytes.
        // But the opcode and the length of any push of 76 bytes read as those letters too.
        let first = if script.len() == 3 + 76 { 3 } else { 1 };
        let has_prefix = script.as_bytes().windows(2).take(4).skip(first).any(|pair| pair == b"LL");
        Memo::parse(script)
            .map(Note::Memo)
            .or((script.is_op_return() && has_prefix).then_some(Note::Malformed))
    }

    fn valid(self) -> Option<Memo> {
        let Note::Memo(memo) = self else { return None };
        memo.account().is_none_or(|account| account.point().is_some()).then_some(memo)
    }
}

/// A transaction's notes, each with its place.
fn notes(tx: &Transaction) -> Vec<(usize, Note)> {
    let outputs = tx.output.iter().enumerate();
    outputs.filter_map(|(vout, it)| Some((vout, Note::read(&it.script_pubkey)?))).collect()
}

/// The owner of all a transaction's outputs to address 0 of our keys. Wallets reorder outputs, so no place counts.
fn owner(tx: &Transaction) -> Owner {
    let notes = notes(tx);
    match notes.first() {
        Some((_, first)) if notes.iter().any(|(_, note)| note != first) => (None, Flaw::Ambiguous),
        Some((_, only @ Note::Memo(_))) => {
            only.valid().map_or((None, Flaw::BadMemo), |memo| (Some(memo), Flaw::None))
        }
        Some((_, Note::Malformed)) | None => (None, Flaw::None),
    }
}

/// The owners that these rules give to `ours`, which are the places of those outputs, in order. Earlier rules went by the
/// order, and an audit must judge their blocks so.
pub(super) fn owners_under(rules: Rules, tx: &Transaction, ours: &[usize]) -> Vec<Owner> {
    let by_order = match rules {
        Rules(2) => Some(owners_in_version_2(tx, ours)),
        Rules(3) => batch_in_version_3(tx, ours),
        _ => None,
    };
    by_order.unwrap_or_else(|| vec![owner(tx); ours.len()])
}

/// Version 3 also took a series of runs: one or more of our outputs, and then their valid memo.
fn batch_in_version_3(tx: &Transaction, ours: &[usize]) -> Option<Vec<Owner>> {
    let mut owners = Vec::with_capacity(ours.len());
    for (place, note) in notes(tx) {
        let end = ours.partition_point(|vout| *vout < place);
        if end == owners.len() {
            return None;
        }
        owners.resize(end, (Some(note.valid()?), Flaw::None));
    }
    (owners.len() == ours.len()).then_some(owners)
}

/// Version 2 took a transaction's only memo, or else the first one after the output.
fn owners_in_version_2(tx: &Transaction, ours: &[usize]) -> Vec<Owner> {
    let memos = tx.output.iter().enumerate();
    let memos: Vec<_> =
        memos.filter_map(|(vout, it)| Some((vout, Memo::parse(&it.script_pubkey)?))).collect();
    let index = |vout| if memos.len() == 1 { 0 } else { memos.partition_point(|(place, _)| place < vout) };
    ours.iter().map(|vout| (memos.get(index(vout)).map(|(_, memo)| *memo), Flaw::None)).collect()
}
