//! The wallet's one key, and the two kinds of transaction that it signs.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, TapSighashType, Transaction, TxIn, TxOut, Witness,
    absolute::LockTime,
    hashes::Hash,
    key::{Keypair, TapTweak},
    sighash::{Prevouts, SighashCache},
    transaction::Version,
};
use federation::{
    Key,
    coin::Coin,
    transaction::{HOOK, hook_script},
};
use secp256k1::SECP256K1;
use threshold::Secret;

/// A sponsor's key. Its address is the descriptor `tr(KEY)`, so an ordinary wallet can spend from it too.
#[derive(Debug)]
pub struct HotKey {
    tweaked: Secret,
    script: ScriptBuf,
}

/// The output of a parent that its child spends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Anchor {
    Hook(OutPoint),
    /// A payment to the wallet itself.
    Own(Coin),
}

impl Anchor {
    pub fn coin(self) -> Coin {
        match self {
            Self::Hook(outpoint) => Coin::new(HOOK, outpoint),
            Self::Own(coin) => coin,
        }
    }

    /// The size of a child that spends it and this many confirmed coins.
    pub fn child_vbytes(self, coins: usize) -> u64 {
        match self {
            Self::Hook(_) => child_vbytes(coins),
            Self::Own(_) => (444 + 230 * coins as u64).div_ceil(4),
        }
    }
}

impl HotKey {
    /// Takes the secret of a key file.
    pub fn new(secret: &Secret) -> Self {
        let mut internal = Keypair::from_seckey_slice(SECP256K1, &*secret.to_bytes()).expect("it is a key");
        let mut pair = internal.tap_tweak(SECP256K1, None).to_keypair();
        let tweaked = Secret::from_bytes(&pair.secret_bytes()).expect("it is a key");
        internal.non_secure_erase();
        pair.non_secure_erase();
        Self { script: Key::from(tweaked.public()).script(), tweaked }
    }

    /// The script that the wallet's coins have.
    pub fn script(&self) -> &ScriptBuf {
        &self.script
    }

    pub(crate) fn output(&self, value: Amount) -> TxOut {
        TxOut { value, script_pubkey: self.script.clone() }
    }

    /// A child without its signatures: the anchor, then `coins`, and one output. There is none unless they cover `fee`.
    pub(crate) fn draft_child(&self, anchor: Anchor, coins: &[Coin], fee: Amount) -> Option<Transaction> {
        let inputs = [&[anchor.coin()], coins].concat();
        let change = self.output(total(&inputs).checked_sub(fee)?);
        Some(draft(Version(3), inputs.iter().map(|coin| coin.outpoint), vec![change]))
    }

    /// A child that pays `fee`, which its inputs must cover.
    pub(crate) fn child(&self, anchor: Anchor, coins: &[Coin], fee: Amount) -> Transaction {
        let draft = self.draft_child(anchor, coins, fee).expect("the coins were chosen for this fee");
        match anchor {
            Anchor::Hook(_) => {
                self.sign(draft, Some(TxOut { value: HOOK, script_pubkey: hook_script() }), coins)
            }
            Anchor::Own(coin) => self.sign(draft, None, &[&[coin], coins].concat()),
        }
    }

    /// Spends `coins` alone. What `outputs` leave over is the fee.
    pub(crate) fn spend(&self, coins: &[Coin], outputs: Vec<TxOut>) -> Transaction {
        self.sign(draft(Version::TWO, coins.iter().map(|coin| coin.outpoint), outputs), None, coins)
    }

    fn sign(&self, draft: Transaction, hook: Option<TxOut>, coins: &[Coin]) -> Transaction {
        let spent: Vec<TxOut> =
            hook.into_iter().chain(coins.iter().map(|coin| self.output(coin.amount))).collect();
        let mut cache = SighashCache::new(draft);
        for index in spent.len() - coins.len()..spent.len() {
            let message = cache
                .taproot_key_spend_signature_hash(index, &Prevouts::All(&spent), TapSighashType::Default)
                .expect("there is one spent output for each input");
            let signature = self.tweaked.sign(message.as_byte_array());
            *cache.witness_mut(index).expect("the input exists") =
                Witness::from_slice(&[signature.serialize()]);
        }
        cache.into_transaction()
    }
}

fn draft(version: Version, inputs: impl Iterator<Item = OutPoint>, output: Vec<TxOut>) -> Transaction {
    let input = |previous_output| TxIn {
        previous_output,
        sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
        ..TxIn::default()
    };
    Transaction { version, lock_time: LockTime::ZERO, input: inputs.map(input).collect(), output }
}

pub(crate) fn total(coins: &[Coin]) -> Amount {
    coins.iter().map(|coin| coin.amount).sum()
}

/// The size of a child that spends this many coins.
pub(crate) const fn child_vbytes(coins: usize) -> u64 {
    (379 + 230 * coins as u64).div_ceil(4)
}

/// The size of a spend without a hook, or at most 4 vbytes more.
pub(crate) fn spend_vbytes(coins: usize, outputs: usize) -> u64 {
    (58 + 230 * coins as u64 + 172 * outputs as u64).div_ceil(4)
}

#[cfg(test)]
mod tests {
    use bitcoin::hex::FromHex;

    use super::*;

    #[test]
    fn the_script_is_that_of_an_ordinary_taproot_wallet_and_sizes_are_exact() {
        let secret = Secret::from_bytes(&<[u8; 32]>::from_hex(&"07".repeat(32)).unwrap()).unwrap();
        let key = HotKey::new(&secret);
        assert_eq!(*key.script(), ScriptBuf::new_p2tr(SECP256K1, secret.public(), None));
        let coin = Coin::new(Amount::from_sat(1_000), OutPoint::null());
        for count in [1, 2, 15, 300] {
            let coins = vec![coin; count];
            let spend = key.spend(&coins, vec![key.output(HOOK); count]).vsize() as u64;
            assert!((spend..=spend + 4).contains(&spend_vbytes(count, count)));
            if count <= 15 {
                for anchor in [Anchor::Hook(OutPoint::null()), Anchor::Own(coin)] {
                    assert_eq!(key.child(anchor, &coins, HOOK).vsize() as u64, anchor.child_vbytes(count));
                }
            }
        }
    }
}
