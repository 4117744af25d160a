//! The sponsor's real decisions on the ledger's model, with no sockets and no clock. The same calls give the same
//! transactions.

use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use chain::{EntryFees, Error, MempoolEntry, Tip};
use federation::{Digest, State};
use ledger::{
    Ledger,
    model::{Guards, Tx},
};
use sponsor::{DEFAULT_COINS, HotKey, Node, Sponsor, Wallet};
pub use sponsor::{Problem, Report, Statement};
use threshold::Secret;

/// A sponsor whose key anyone can derive from a number.
#[derive(Debug)]
pub struct Modelled {
    user: String,
    seed: u64,
    wanted_coins: u64,
    sponsor: Sponsor,
    /// How many outputs it has asked its node about. Each is a call.
    pub outputs_asked: usize,
}

impl Modelled {
    /// A sponsor with an empty wallet, which submits as `user`.
    pub fn new(user: &str, seed: u64) -> Self {
        Self::keeping(user, seed, DEFAULT_COINS)
    }

    /// The same for one that keeps this many coins ready. Funded with as many equal ones, it splits none ahead.
    pub fn keeping(user: &str, seed: u64, wanted_coins: u64) -> Self {
        let secret =
            Secret::from_bytes(&Digest::of("model/sponsor", &seed).0).expect("a hash is a valid key");
        let key = HotKey::new(&secret);
        let wallet = Wallet::new(key.script().clone(), 0);
        let sponsor = Sponsor::new(key, wallet, wanted_coins);
        Self { user: user.into(), seed, wanted_coins, sponsor, outputs_asked: 0 }
    }

    /// The script of its coins.
    pub fn script(&self) -> &ScriptBuf {
        self.wallet().script()
    }

    /// Outputs that top it up with this many equal coins.
    pub fn funding(&self, total_satoshis: u64, coins: u64) -> Vec<TxOut> {
        let value = Amount::from_sat(total_satoshis / coins);
        vec![TxOut { value, script_pubkey: self.script().clone() }; coins as usize]
    }

    /// Reads all new blocks, and does a step.
    pub fn step(&mut self, state: &State, ledger: &mut Ledger, now_us: u64) -> Report {
        let mut node = Model { ledger, user: &self.user, now_us, outputs_asked: &mut self.outputs_asked };
        loop {
            let report = self.sponsor.step(state, &mut node).expect("the model always answers");
            if !report.is_reading {
                return report;
            }
        }
    }

    /// Forgets all but the key.
    pub fn wipe(&mut self) {
        *self = Self::keeping(&self.user, self.seed, self.wanted_coins);
    }

    /// Its coins, as of its last step.
    pub fn wallet(&self) -> &Wallet {
        self.sponsor.wallet()
    }

    /// Their sum.
    pub fn balance(&self) -> Amount {
        self.wallet().balance()
    }

    /// Its whole history, as of its last step.
    pub fn statement(&self) -> Statement {
        self.wallet().statement(0)
    }

    /// What mined children and upkeep have cost it. The hooks, which the vault paid, are left out.
    pub fn fees_paid(&self) -> Amount {
        self.statement().spent
    }
}

struct Model<'a> {
    ledger: &'a mut Ledger,
    user: &'a str,
    now_us: u64,
    outputs_asked: &'a mut usize,
}

impl Model<'_> {
    fn entry(&self, txid: Txid) -> Option<MempoolEntry> {
        let mempool = self.ledger.mempool();
        let entry = mempool.get(txid)?;
        let (ancestors, descendants) = (mempool.with_ancestors([txid]), mempool.with_descendants([txid]));
        let ancestors = || ancestors.iter().filter_map(|txid| mempool.get(*txid));
        let descendant_fees = descendants.iter().filter_map(|txid| mempool.get(*txid)).map(|it| it.fee);
        Some(MempoolEntry {
            vsize: entry.tx.vbytes,
            fees: EntryFees {
                base: Amount::from_sat(entry.fee),
                ancestor: Amount::from_sat(ancestors().map(|it| it.fee).sum()),
                descendant: Amount::from_sat(descendant_fees.sum()),
            },
            ancestor_vsize: ancestors().map(|it| it.tx.vbytes).sum(),
            descendant_count: descendants.len() as u64,
            spent_by: mempool.children(&entry.tx).into_iter().collect(),
        })
    }
}

impl Node for Model<'_> {
    fn tip(&mut self) -> Result<Tip, Error> {
        let tip = self.ledger.chain().tip();
        Ok(Tip { hash: tip.hash(), height: tip.height })
    }

    fn hash_at(&mut self, height: u32) -> Result<Option<BlockHash>, Error> {
        Ok(self.ledger.chain().at(height).map(|block| block.hash()))
    }

    fn read_block(&mut self, hash: BlockHash, see: &mut dyn FnMut(&Transaction)) -> Result<BlockHash, Error> {
        let block = self.ledger.chain().block(hash).expect("the hash came from this ledger");
        block.transactions.iter().for_each(|transaction| see(transaction));
        Ok(block.header.prev_blockhash)
    }

    fn outputs(&mut self, outpoints: &[OutPoint], with_mempool: bool) -> Result<Vec<Option<TxOut>>, Error> {
        *self.outputs_asked += outpoints.len();
        let output = |outpoint: &OutPoint| {
            let coin = self.ledger.coin(*outpoint, with_mempool)?;
            Some(TxOut { value: coin.value, script_pubkey: coin.script.into() })
        };
        Ok(outpoints.iter().map(output).collect())
    }

    fn entries(&mut self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error> {
        Ok(txids.iter().map(|txid| self.entry(*txid)).collect())
    }

    fn waiting_vbytes(&mut self) -> Result<u64, Error> {
        Ok(self.ledger.waiting_vbytes())
    }

    /// A parent comes from the log, so only the child's signatures are verified.
    #[allow(clippy::disallowed_methods, reason = "the state machine has verified what the log holds")]
    fn submit(&mut self, transactions: &[Transaction]) -> Result<Result<(), String>, Error> {
        let (last, parents) = transactions.split_last().expect("there is something to submit");
        #[expect(clippy::disallowed_methods, reason = "the signers may be ideal")]
        let parents = parents.iter().cloned().map(Tx::presumed_signed);
        let package: Vec<_> = parents.chain([Tx::new(last.clone())]).collect();
        Ok(match self.ledger.submit_package(self.user, &package, Guards::default(), self.now_us) {
            Ok(outcome) => {
                outcome.verdicts.into_iter().rev().try_for_each(|it| it.map_err(|why| why.to_string()))
            }
            Err(problem) => Err(problem.to_string()),
        })
    }
}
