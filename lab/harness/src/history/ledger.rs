//! The ledger's record and chain, indexed.

use std::{collections::HashMap, sync::Arc};

use bitcoin::{
    OutPoint, TapSighashType, Transaction, TxOut, Txid,
    hashes::Hash,
    secp256k1::{XOnlyPublicKey, schnorr::Signature},
    sighash::{Prevouts, SighashCache},
};
use federation::Height;

use super::{History, Submitted, addresses::Addresses};

/// Whether this is 240 sat to BIP 433's pay-to-anchor script.
pub(crate) fn is_hook(output: &TxOut) -> bool {
    output.value.to_sat() == 240 && output.script_pubkey.as_bytes() == [0x51, 0x02, 0x4e, 0x73]
}

/// One transaction, however often and with whichever witnesses it was submitted.
pub(crate) struct Seen<'a> {
    pub(crate) txid: Txid,
    /// One for each witness.
    pub(crate) versions: Vec<&'a Transaction>,
    /// The index and time of its first acceptance.
    pub(crate) taken: Option<(usize, u64)>,
    /// The index of each node's first acceptance.
    taken_by_nodes: Vec<usize>,
    pub(crate) mined: Option<Height>,
}

impl<'a> Seen<'a> {
    pub(crate) fn transaction(&self) -> &'a Transaction {
        self.versions[0]
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.taken.is_some() || self.mined.is_some()
    }

    /// Whether the record proves that some node had taken it before any took `later`, however wrong their clocks are within
    /// their bounds. One node's own order needs no clock.
    pub(crate) fn is_surely_before(&self, later: &Seen, record: &[Submitted]) -> bool {
        let precedes = |first: usize, second: usize| {
            let (one, other) = (&record[first], &record[second]);
            first < second
                && (one.node == other.node || one.time_us + one.error_us + other.error_us <= other.time_us)
        };
        later
            .taken_by_nodes
            .iter()
            .all(|&second| self.taken_by_nodes.iter().any(|&first| precedes(first, second)))
    }

    pub(crate) fn inputs(&self) -> impl Iterator<Item = OutPoint> + use<'a> {
        self.transaction().input.iter().map(|input| input.previous_output)
    }
}

pub(crate) struct Ledger<'a> {
    /// In the order of first appearance.
    pub(crate) transactions: Vec<Seen<'a>>,
    index: HashMap<Txid, usize>,
    pub(crate) addresses: Addresses,
}

impl<'a> Ledger<'a> {
    pub(crate) fn of(history: &'a History) -> Self {
        let mut ledger =
            Self { transactions: Vec::new(), index: HashMap::new(), addresses: Addresses::of(history) };
        // Every member may submit the same transaction, which need not be hashed each time.
        let mut repeats = HashMap::new();
        for (index, submitted) in history.submissions.iter().enumerate() {
            let place = repeats.entry(Arc::as_ptr(&submitted.transaction));
            let place = *place.or_insert_with(|| ledger.note(&submitted.transaction));
            let seen = &mut ledger.transactions[place];
            if submitted.accepted {
                seen.taken.get_or_insert((index, submitted.time_us));
                if seen.taken_by_nodes.iter().all(|&other| history.submissions[other].node != submitted.node)
                {
                    seen.taken_by_nodes.push(index);
                }
            }
        }
        for (block, height) in history.chain.iter().zip(0..) {
            for transaction in &block.txdata {
                let place = ledger.note(transaction);
                ledger.transactions[place].mined = Some(Height(height));
            }
        }
        ledger
    }

    /// Gives its place in `transactions`.
    fn note(&mut self, transaction: &'a Transaction) -> usize {
        let txid = transaction.compute_txid();
        let index = *self.index.entry(txid).or_insert(self.transactions.len());
        if index == self.transactions.len() {
            self.transactions.push(Seen {
                txid,
                versions: Vec::new(),
                taken: None,
                taken_by_nodes: Vec::new(),
                mined: None,
            });
        }
        let seen = &mut self.transactions[index];
        if !seen.versions.contains(&transaction) {
            seen.versions.push(transaction);
        }
        index
    }

    pub(crate) fn get(&self, txid: &Txid) -> Option<&Seen<'a>> {
        self.index.get(txid).map(|index| &self.transactions[*index])
    }

    pub(crate) fn output(&self, coin: &OutPoint) -> Option<&'a TxOut> {
        self.get(&coin.txid)?.transaction().output.get(coin.vout as usize)
    }

    pub(crate) fn is_ours(&self, output: &TxOut) -> bool {
        self.addresses.get(&output.script_pubkey).is_some()
    }

    /// What a transaction of ours pays to others or to numbered addresses, with the outputs' indices. Its hook is no payment.
    pub(crate) fn payments(&self, transaction: &'a Transaction) -> impl Iterator<Item = (usize, &'a TxOut)> {
        let hooks = usize::from(transaction.output.last().is_some_and(is_hook));
        let outputs = transaction.output[..transaction.output.len() - hooks].iter();
        outputs
            .enumerate()
            .filter(|(_, output)| self.addresses.get(&output.script_pubkey).is_none_or(|it| it.number > 0))
    }

    pub(crate) fn is_our_coin(&self, coin: &OutPoint) -> bool {
        self.output(coin).is_some_and(|output| self.is_ours(output))
    }

    /// The transactions for which the federation has signed. Anyone can submit one that it has not.
    pub(crate) fn signed(&self) -> impl Iterator<Item = &Seen<'a>> {
        let spending =
            self.transactions.iter().filter(|seen| seen.inputs().any(|coin| self.is_our_coin(&coin)));
        spending.filter(|seen| {
            seen.is_valid() || seen.versions.iter().any(|version| self.has_our_signature(version))
        })
    }

    pub(crate) fn has_our_signature(&self, transaction: &Transaction) -> bool {
        let spent = transaction.input.iter().map(|input| self.output(&input.previous_output));
        // What cannot be verified is held against the federation.
        let Some(spent) = spent.collect::<Option<Vec<&TxOut>>>() else { return true };
        let mut cache = SighashCache::new(transaction);
        let mut verify = |index: usize| {
            let key = XOnlyPublicKey::from_slice(&spent[index].script_pubkey.as_bytes()[2..]).ok()?;
            let signature = Signature::from_slice(transaction.input[index].witness.nth(0)?).ok()?;
            let hash = cache.taproot_key_spend_signature_hash(
                index,
                &Prevouts::All(&spent),
                TapSighashType::Default,
            );
            Some(threshold::verify(&key, &hash.ok()?.to_byte_array(), &signature))
        };
        (0..spent.len()).any(|index| self.is_ours(spent[index]) && verify(index) == Some(true))
    }
}
