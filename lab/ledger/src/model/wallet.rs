//! One taproot key, for the faucet and for tests.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::key::{Keypair, TapTweak};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Address, Amount, Network, OutPoint, ScriptBuf, Sequence, TapSighashType, Transaction, TxIn, TxOut,
    Witness, absolute, transaction,
};
use secp256k1::SECP256K1;

/// A key that anyone can derive from a number: never for real money.
#[derive(Clone, Debug)]
pub struct Wallet {
    key: Keypair,
    script: ScriptBuf,
}

impl Wallet {
    /// The same `seed` gives the same key, and the same signatures.
    pub fn new(seed: u64) -> Self {
        let secret = sha256::Hash::hash(&seed.to_be_bytes());
        let internal = Keypair::from_seckey_slice(SECP256K1, secret.as_ref()).expect("a hash is a valid key");
        let script = ScriptBuf::new_p2tr(SECP256K1, internal.x_only_public_key().0, None);
        Self { key: internal.tap_tweak(SECP256K1, None).to_keypair(), script }
    }

    /// The tweaked key pair, which signs for [`Self::script`].
    pub fn key(&self) -> &Keypair {
        &self.key
    }

    /// Its script.
    pub fn script(&self) -> &ScriptBuf {
        &self.script
    }

    /// Its regtest address.
    pub fn address(&self) -> Address {
        Address::from_script(&self.script, Network::Regtest).expect("a taproot script has an address")
    }

    /// An output that pays it.
    pub fn output(&self, satoshis: u64) -> TxOut {
        TxOut { value: Amount::from_sat(satoshis), script_pubkey: self.script.clone() }
    }

    /// Spends its coins, each given with its satoshis. What `outputs` leave over is the fee.
    pub fn spend(&self, coins: &[(OutPoint, u64)], outputs: Vec<TxOut>) -> Transaction {
        self.spend_in(transaction::Version::TWO, coins, outputs)
    }

    /// The same, in a transaction of this version.
    pub fn spend_in(
        &self,
        version: transaction::Version,
        coins: &[(OutPoint, u64)],
        outputs: Vec<TxOut>,
    ) -> Transaction {
        let sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
        let input = |&(previous_output, _): &_| TxIn { previous_output, sequence, ..TxIn::default() };
        let mut tx = Transaction {
            version,
            lock_time: absolute::LockTime::ZERO,
            input: coins.iter().map(input).collect(),
            output: outputs,
        };
        self.sign(&mut tx, &coins.iter().map(|&(_, satoshis)| self.output(satoshis)).collect::<Vec<_>>());
        tx
    }

    /// Signs every input afresh. `spent` must hold one output for each.
    pub fn sign(&self, tx: &mut Transaction, spent: &[TxOut]) {
        let mut cache = SighashCache::new(tx);
        for index in 0..spent.len() {
            let sighash = cache
                .taproot_key_spend_signature_hash(index, &Prevouts::All(spent), TapSighashType::Default)
                .expect("there is one spent output for each input");
            let signature = SECP256K1.sign_schnorr_no_aux_rand(&sighash.into(), &self.key);
            *cache.witness_mut(index).expect("the input exists") =
                Witness::from_slice(&[signature.serialize()]);
        }
    }
}
