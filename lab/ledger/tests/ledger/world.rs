//! A model ledger with a wallet, and short ways to use them.

use std::sync::Arc;

use bitcoin::{OutPoint, Transaction, Txid};
use ledger::model::{Block, Guards, Limits, Tx};
use ledger::{Ledger, Wallet};

pub const NOW_US: u64 = 1_700_000_000_000_000;
pub const COIN: u64 = 100_000_000;

/// An output of the wallet, with its satoshis.
pub type Coin = (OutPoint, u64);

pub fn coin(tx: &Tx, vout: u32) -> Coin {
    (OutPoint::new(tx.txid, vout), tx.output[vout as usize].value.to_sat())
}

pub fn txids<'a>(txs: impl IntoIterator<Item = &'a Arc<Tx>>) -> Vec<Txid> {
    txs.into_iter().map(|tx| tx.txid).collect()
}

pub struct World {
    pub ledger: Ledger,
    pub wallet: Wallet,
    serial: u64,
}

impl World {
    pub fn new() -> Self {
        Self::with(Limits::default())
    }

    pub fn with(limits: Limits) -> Self {
        Self { ledger: Ledger::new(limits), wallet: Wallet::new(1), serial: 0 }
    }

    /// Confirmed coins of one bitcoin each.
    pub fn coins(&mut self, count: u32) -> Vec<Coin> {
        self.serial += 1;
        let tx =
            self.ledger.pay(self.serial, vec![self.wallet.output(COIN); count as usize], NOW_US).unwrap();
        assert!(self.mine().contains(&tx.txid));
        (0..count).map(|vout| coin(&tx, vout)).collect()
    }

    pub fn coin(&mut self) -> Coin {
        self.coins(1)[0]
    }

    /// Splits the coins into `outputs` new ones, less exactly `fee`. One input and one output make 111 vbytes.
    pub fn split(&self, coins: &[Coin], outputs: u64, fee: u64) -> Arc<Tx> {
        let total = coins.iter().map(|coin| coin.1).sum::<u64>() - fee;
        let share = |index| self.wallet.output(total / outputs + u64::from(index < total % outputs));
        Tx::new(self.wallet.spend(coins, (0..outputs).map(share).collect()))
    }

    pub fn spend(&self, coin: Coin, fee: u64) -> Arc<Tx> {
        self.split(&[coin], 1, fee)
    }

    /// An ordinary spend, changed and then signed.
    pub fn altered(&self, coin: Coin, change: impl FnOnce(&mut Transaction)) -> Arc<Tx> {
        let mut tx = Transaction::clone(&self.spend(coin, 1_000_000));
        change(&mut tx);
        let spent = vec![self.wallet.output(coin.1); tx.input.len()];
        self.wallet.sign(&mut tx, &spent);
        Tx::new(tx)
    }

    pub fn send(&mut self, tx: &Arc<Tx>) -> Result<(), String> {
        self.ledger.send("test", tx, Guards::default(), NOW_US).map_err(|rejection| rejection.reason())
    }

    #[track_caller]
    pub fn accept(&mut self, tx: Arc<Tx>) -> Arc<Tx> {
        assert_eq!(self.send(&tx), Ok(()));
        tx
    }

    #[track_caller]
    pub fn refuse(&mut self, tx: Arc<Tx>, reason: &str) {
        assert_eq!(self.send(&tx), Err(reason.into()));
        assert!(!self.waits(&tx));
    }

    pub fn waits(&self, tx: &Tx) -> bool {
        self.ledger.mempool().get(tx.txid).is_some()
    }

    /// Mines a block, and returns what it took from the mempool.
    pub fn mine(&mut self) -> Vec<Txid> {
        txids(&self.ledger.mine(NOW_US).transactions[1..])
    }

    /// Mines exactly these.
    pub fn mine_only(&mut self, txs: &[Arc<Tx>]) -> Result<Arc<Block>, String> {
        let draft = self.ledger.draft_with(txs, NOW_US).map_err(|rejection| rejection.reason())?;
        let block = draft.seal(self.wallet.script().clone());
        self.ledger.apply(&ledger::model::Change::Extend(block.clone()), NOW_US);
        Ok(block)
    }
}
