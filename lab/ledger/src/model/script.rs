//! Taproot key-path spends (BIP 341) and spends of pay-to-anchor (BIP 433), the only kinds that the federation and its
//! sponsors make. Every other kind is refused.

use bitcoin::sighash::{Annex, Prevouts, SighashCache};
use bitcoin::{TapSighashType, Transaction, TxIn, TxOut};
use rayon::prelude::*;
use secp256k1::{Message, SECP256K1, XOnlyPublicKey, schnorr};

use super::Tx;
use super::policy::is_anchor;
use super::rejection::ScriptError;

/// About a millisecond's work.
const SIGNATURES_PER_TASK: usize = 25;

/// Verifies every input against the output that it spends, unless that has been done. Called on a Rayon
/// thread it spreads over that pool; elsewhere it stays on its own thread.
pub(super) fn verify(tx: &Tx, spent: impl FnOnce() -> Vec<TxOut>) -> Result<(), ScriptError> {
    if let Some(verdict) = tx.signatures.get() {
        return *verdict;
    }
    // Outside `get_or_init`, where a Rayon thread that waits could pick up this same transaction.
    let verdict = verify_inputs(tx, &spent());
    *tx.signatures.get_or_init(|| verdict)
}

fn verify_inputs(tx: &Transaction, spent: &[TxOut]) -> Result<(), ScriptError> {
    assert_eq!(tx.input.len(), spent.len());
    let mut cache = SighashCache::new(tx);
    // Anyone may spend an anchor. With a `script_sig` it is refused below.
    let claims = (tx.input.iter().enumerate())
        .filter(|(index, input)| !is_anchor(&spent[*index].script_pubkey) || !input.script_sig.is_empty())
        .map(|(index, input)| Claim::of(input, index, spent, &mut cache))
        .collect::<Result<Vec<_>, _>>()?;
    let all_hold = match rayon::current_thread_index() {
        Some(_) => claims.par_iter().with_min_len(SIGNATURES_PER_TASK).all(Claim::holds),
        None => claims.iter().all(Claim::holds),
    };
    if all_hold { Ok(()) } else { Err(ScriptError::Signature) }
}

/// That `key` signed `message`.
struct Claim<'a> {
    key: &'a [u8],
    message: Message,
    signature: &'a [u8],
}

impl<'a> Claim<'a> {
    fn of(
        input: &'a TxIn,
        index: usize,
        spent: &'a [TxOut],
        cache: &mut SighashCache<&Transaction>,
    ) -> Result<Self, ScriptError> {
        let script = &spent[index].script_pubkey;
        if !script.is_p2tr() && !is_anchor(script) {
            return Err(ScriptError::Unsupported);
        }
        if !input.script_sig.is_empty() {
            return Err(ScriptError::ScriptSig);
        }
        let annex = input.witness.taproot_annex().and_then(|bytes| Annex::new(bytes).ok());
        let (signature, hash_type) = match input.witness.len() - usize::from(annex.is_some()) {
            0 => return Err(ScriptError::NoWitness),
            1 => split_signature(&input.witness[0])?,
            _ => return Err(ScriptError::Unsupported),
        };
        let sighash = cache
            .taproot_signature_hash(index, &Prevouts::All(spent), annex, None, hash_type)
            .map_err(|_| ScriptError::HashType)?;
        Ok(Self { key: &script.as_bytes()[2..], message: sighash.into(), signature })
    }

    fn holds(&self) -> bool {
        let verify = || {
            let key = XOnlyPublicKey::from_slice(self.key)?;
            SECP256K1.verify_schnorr(&schnorr::Signature::from_slice(self.signature)?, &self.message, &key)
        };
        verify().is_ok()
    }
}

fn split_signature(bytes: &[u8]) -> Result<(&[u8], TapSighashType), ScriptError> {
    match bytes.split_at_checked(64) {
        Some((signature, [])) => Ok((signature, TapSighashType::Default)),
        // The default type must be left out. The `bitcoin` crate's own parser lets this through.
        Some((_, [0])) => Err(ScriptError::HashType),
        Some((signature, &[byte])) => {
            Ok((signature, TapSighashType::from_consensus_u8(byte).map_err(|_| ScriptError::HashType)?))
        }
        _ => Err(ScriptError::Size),
    }
}
