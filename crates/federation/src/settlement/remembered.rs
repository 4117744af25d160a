//! What is remembered of a settled block, for a rewind. In a handover that is every coin that the last blocks have swept,
//! so a large block's transactions lie in [pages](crate::page), and no snapshot writes them twice.

use bitcoin::{BlockHash, Txid};
use serde::{Deserialize, Serialize};

use crate::{
    Height,
    page::{self, Page},
    vault::Flight,
};

/// Fewer bytes are not worth a file.
const MIN_PAGED_BYTES: usize = 128 << 10;

/// Every transaction in a block that paid us, with its flight if it was ours.
type Transactions = Vec<(Txid, Option<Flight>)>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SettledBlock {
    pub(super) height: Height,
    pub(super) hash: BlockHash,
    /// Empty if there are pages.
    few: Transactions,
    /// The transactions' encoding.
    #[serde(skip)]
    pub(super) pages: Vec<Page>,
}

impl SettledBlock {
    pub(super) fn new(height: Height, hash: BlockHash, transactions: Transactions) -> Self {
        let bytes = crate::encode(&transactions);
        match bytes.len() < MIN_PAGED_BYTES {
            true => Self { height, hash, few: transactions, pages: Vec::new() },
            false => Self {
                height,
                hash,
                few: Vec::new(),
                pages: bytes.chunks(page::MAX_BYTES).map(Page::new).collect(),
            },
        }
    }

    pub(super) fn transactions(&self) -> Transactions {
        if self.pages.is_empty() {
            return self.few.clone();
        }
        let bytes = Vec::from_iter(self.pages.iter().map(Page::bytes)).concat();
        postcard::from_bytes(&bytes).expect("a snapshot's pages are checked by their names")
    }
}
