//! All that a sponsor asks of a ledger node.

use bitcoin::{BlockHash, OutPoint, Transaction, TxOut, Txid};
use chain::{Error, MempoolEntry, Tip};

/// A ledger node with no wallet and no index. A list is answered item by item, in one round trip.
pub trait Node {
    /// The last block of the best chain.
    fn tip(&mut self) -> Result<Tip, Error>;

    /// The best chain's block at this height, unless that is above the tip.
    fn hash_at(&mut self, height: u32) -> Result<Option<BlockHash>, Error>;

    /// Shows `see` all of a block's transactions in order, or none if it fails. Returns the hash of the block before.
    fn read_block(&mut self, hash: BlockHash, see: &mut dyn FnMut(&Transaction)) -> Result<BlockHash, Error>;

    /// Unspent outputs, as the chain has them or as it would if the whole mempool were mined.
    fn outputs(&mut self, outpoints: &[OutPoint], with_mempool: bool) -> Result<Vec<Option<TxOut>>, Error>;

    /// What the mempool has of these transactions.
    fn entries(&mut self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error>;

    /// The size of the mempool.
    fn waiting_vbytes(&mut self) -> Result<u64, Error>;

    /// Submits one transaction, or a parent and its child as a package. The inner error is the node's reason to refuse.
    fn submit(&mut self, transactions: &[Transaction]) -> Result<Result<(), String>, Error>;
}
