//! The wallet's confirmed coins and its history, as the ledger's blocks show them. It needs no secret.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, Transaction, Txid};
use chain::Error;
use federation::coin::Coin;
use serde::{Deserialize, Serialize};

use crate::Node;

/// After a deeper reorganisation it reads on from the last block that had something of ours.
const RECENT_BLOCKS: usize = 144;
const COINBASE_MATURITY: u32 = 100;

/// What one script has had since a first block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wallet {
    script: ScriptBuf,
    first_block: u32,
    coins: BTreeMap<OutPoint, Held>,
    /// The blocks before the recent ones, less those that have nothing of ours.
    older: Vec<Page>,
    recent: VecDeque<Page>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Held {
    amount: Amount,
    /// The first block that may spend it.
    mature_at: u32,
}

/// What one block did to the wallet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Page {
    height: u32,
    hash: BlockHash,
    gained: Vec<OutPoint>,
    lost: Vec<(OutPoint, Held)>,
    rows: Vec<Row>,
}

/// A mined transaction that took from the wallet or gave to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub txid: Txid,
    pub kind: Kind,
    pub taken: Amount,
    pub given: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Child {
        parent: Txid,
    },
    Upkeep,
    /// A payment to the wallet, or from it.
    Payment,
}

impl Wallet {
    /// A wallet that has read nothing. It will not see what was paid to it before `first_block`.
    pub fn new(script: ScriptBuf, first_block: u32) -> Self {
        Self { script, first_block, coins: BTreeMap::new(), older: Vec::new(), recent: VecDeque::new() }
    }

    /// The script of its coins.
    pub fn script(&self) -> &ScriptBuf {
        &self.script
    }

    /// Where it began to read.
    pub fn first_block(&self) -> u32 {
        self.first_block
    }

    /// The height and the hash of the last block that it has read.
    pub fn last_block(&self) -> Option<(u32, BlockHash)> {
        self.recent.back().or(self.older.last()).map(|page| (page.height, page.hash))
    }

    /// The coins that the next block may spend. Some may be spent in the mempool.
    pub fn coins(&self) -> impl Iterator<Item = Coin> {
        let next = self.next_height();
        let mature = self.coins.iter().filter(move |(_, held)| held.mature_at <= next);
        mature.map(|(&outpoint, held)| Coin::new(held.amount, outpoint))
    }

    /// Those of these coins that it still has. A reorganisation may have undone the others.
    pub(crate) fn still_held(&self, coins: &[Coin]) -> Vec<Coin> {
        let is_held = |coin: &&Coin| {
            self.coins.get(&coin.outpoint).is_some_and(|it| it.mature_at <= self.next_height())
        };
        coins.iter().filter(is_held).copied().collect()
    }

    /// The sum of [`Self::coins`].
    pub fn balance(&self) -> Amount {
        self.coins().map(|coin| coin.amount).sum()
    }

    /// The sum of its other coins, which are coinbase outputs that are still too young.
    pub fn immature(&self) -> Amount {
        self.coins.values().map(|held| held.amount).sum::<Amount>() - self.balance()
    }

    /// Follows the node's best chain for at most `max_blocks`, and says whether it has reached the tip.
    pub fn read(&mut self, node: &mut impl Node, max_blocks: u32) -> Result<bool, Error> {
        let tip = node.tip()?;
        while self.last_block().is_some_and(|(height, hash)| height >= tip.height && hash != tip.hash) {
            self.undo();
        }
        for _ in 0..max_blocks {
            let (height, last) = (self.next_height(), self.last_block());
            if height > tip.height {
                break;
            }
            let Some(hash) = node.hash_at(height)? else { break };
            let mut page = Page { height, hash, gained: Vec::new(), lost: Vec::new(), rows: Vec::new() };
            let parent = node.read_block(hash, &mut |transaction| self.note(transaction, &mut page))?;
            self.recent.push_back(page);
            if last.is_some_and(|(_, hash)| hash != parent) {
                self.undo();
                self.undo();
            } else if self.recent.len() > RECENT_BLOCKS {
                self.older.extend(self.recent.pop_front().filter(|page| !page.rows.is_empty()));
            }
        }
        Ok(self.next_height() > tip.height)
    }

    /// Its history, oldest first, with heights.
    pub(crate) fn rows(&self) -> impl Iterator<Item = (u32, &Row)> {
        let pages = self.older.iter().chain(&self.recent);
        pages.flat_map(|page| page.rows.iter().map(|row| (page.height, row)))
    }

    fn next_height(&self) -> u32 {
        self.last_block().map_or(self.first_block, |(height, _)| height + 1)
    }

    fn note(&mut self, transaction: &Transaction, page: &mut Page) {
        let inputs = transaction.input.iter().map(|input| input.previous_output);
        let lost: Vec<_> = inputs.filter_map(|outpoint| self.coins.remove_entry(&outpoint)).collect();
        let outputs = (0..).zip(&transaction.output);
        let gained: Vec<_> = outputs.filter(|(_, output)| output.script_pubkey == self.script).collect();
        if lost.is_empty() && gained.is_empty() {
            return;
        }
        let kind = match &transaction.input[..] {
            _ if lost.is_empty() || gained.len() < transaction.output.len() => Kind::Payment,
            all if all.len() == lost.len() => Kind::Upkeep,
            [hook, rest @ ..] if hook.witness.is_empty() && rest.len() == lost.len() => {
                Kind::Child { parent: hook.previous_output.txid }
            }
            _ => Kind::Payment,
        };
        let txid = transaction.compute_txid();
        let taken = lost.iter().map(|(_, held)| held.amount).sum();
        let given = gained.iter().map(|(_, output)| output.value).sum();
        page.rows.push(Row { txid, kind, taken, given });
        page.lost.extend(lost);
        let mature_at = page.height + if transaction.is_coinbase() { COINBASE_MATURITY } else { 0 };
        for (vout, output) in gained {
            self.coins.insert(OutPoint::new(txid, vout), Held { amount: output.value, mature_at });
            page.gained.push(OutPoint::new(txid, vout));
        }
    }

    fn undo(&mut self) {
        let Some(page) = self.recent.pop_back().or_else(|| self.older.pop()) else { return };
        // In this order, since a coin may have come and gone within the block.
        self.coins.extend(page.lost);
        page.gained.iter().for_each(|outpoint| _ = self.coins.remove(outpoint));
    }
}
