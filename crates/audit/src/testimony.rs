//! What the members have said of each ledger block, kept until an auditor's own ledger node has borne it out.
//!
//! The state machine takes a threshold's word for what a block pays the federation. A true word is exactly what [`scan_under`]
//! gives, for the addresses that were watched when the block was agreed. So no rule of crediting is repeated here.

use bitcoin::{Block, BlockHash};
use federation::{
    Digest, Event, Height, RULES, Rules, State,
    settlement::{Watched, Watchlist, scan_under},
};
use serde::{Deserialize, Serialize};

/// Every agreed block, and what is still to be compared of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    /// The height before the first of `blocks`.
    base: Height,
    blocks: Vec<(BlockHash, Option<Contents>)>,
    /// Blocks that had settled before a rewind. What they classified stands, so a lie in them does too.
    rewound: Vec<Claim>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Contents {
    watched: Watched,
    /// The digest of its chunks' digests.
    chunks: Digest,
}

/// The members' word on one settled block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The block's height.
    pub height: Height,
    /// Its hash.
    pub hash: BlockHash,
    /// Whether the log has since left this block's branch, so that a ledger node need not know it.
    pub is_rewound: bool,
    parent: Option<BlockHash>,
    contents: Contents,
}

/// Each way of reading memos, with the tag under which its release's audit notes a block. So a claim is true only by the
/// rules that it was made under.
const READINGS: [(Rules, &str); 3] =
    [(RULES, TAG), (Rules(3), "custody/audit/chunks/v2"), (Rules(2), "custody/audit/chunks/v1")];
const TAG: &str = "custody/audit/chunks/v3";

fn pays(block: &Block, height: Height, watched: &Watchlist, claimed: Digest) -> bool {
    let read = |(rules, tag)| Digest::of(tag, &scan_under(rules, block, height, watched).0.chunks);
    READINGS.into_iter().map(read).any(|digest| digest == claimed)
}

impl Claim {
    /// Whether that is true of the block with its hash. `state` is the audit's last.
    pub fn is_true_of(&self, block: &Block, state: &State) -> bool {
        let watched = state.watchlist(self.contents.watched);
        self.parent.is_none_or(|it| it == block.header.prev_blockhash)
            && pays(block, self.height, &watched, self.contents.chunks)
    }
}

impl Testimony {
    /// Starts after the blocks that this state has agreed on.
    pub(super) fn after(state: &State) -> Self {
        Self { base: state.agreed_height(), blocks: Vec::new(), rewound: Vec::new() }
    }

    /// Forgets the blocks that were agreed and not settled, if an upgrade has dropped them from this state.
    pub(super) fn trim_to(&mut self, state: &State) {
        self.blocks.truncate(state.agreed_height().since(self.base) as usize);
    }

    /// Notes one block of the log. `settled` is the height before it, and `state` the state after it.
    pub(super) fn take(&mut self, settled: Height, events: &[Event], state: &State) {
        for event in events {
            match *event {
                Event::Resumed { height } => self.rewind(height, settled),
                // Chunks are taken only after their block is agreed, so one that has settled at once has none.
                Event::BlockSettled { height, hash } => self.add(height, hash, &[], state),
                _ => {}
            }
        }
        state.agreed_blocks().for_each(|block| self.add(block.height, block.hash, &block.chunks, state));
    }

    fn add(&mut self, height: Height, hash: BlockHash, chunks: &[Digest], state: &State) {
        if height > self.base + self.blocks.len() as u64 {
            let contents = Contents { watched: state.watched_at(height), chunks: Digest::of(TAG, &chunks) };
            self.blocks.push((hash, Some(contents)));
        }
    }

    fn rewind(&mut self, height: Height, settled: Height) {
        // An empty block has classified nothing, so whatever it left out is judged if it is mined again.
        let empty = READINGS.map(|(_, tag)| Digest::of(tag, &Vec::<Digest>::new()));
        let lost =
            self.on_branch(settled).filter(|it| it.height > height && !empty.contains(&it.contents.chunks));
        let lost: Vec<_> = lost.map(|claim| Claim { is_rewound: true, ..claim }).collect();
        self.rewound.extend(lost);
        self.base = self.base.min(height);
        self.blocks.truncate(height.since(self.base) as usize);
    }

    fn on_branch(&self, settled: Height) -> impl DoubleEndedIterator<Item = Claim> {
        let claim = |(index, (hash, contents)): (usize, &(BlockHash, Option<Contents>))| {
            let (height, parent) =
                (self.base + index as u64 + 1, index.checked_sub(1).map(|it| self.blocks[it].0));
            Some(Claim { height, hash: *hash, is_rewound: false, parent, contents: (*contents)? })
        };
        self.blocks.iter().enumerate().filter_map(claim).filter(move |claim| claim.height <= settled)
    }

    /// All that has not been borne out, of the blocks that have ever settled. The newest come first, before a node prunes them.
    pub fn open_claims(&self, state: &State) -> Vec<Claim> {
        self.on_branch(state.settled_height()).rev().chain(self.rewound.iter().copied()).collect()
    }

    /// How many settled blocks an earlier release has audited, which kept nothing of them.
    pub fn unrecorded(&self, state: &State) -> u64 {
        self.base.min(state.settled_height()).since(state.params().start_height)
    }

    /// Takes one of the [open claims](Self::open_claims) off the list.
    pub fn bear_out(&mut self, claim: &Claim) {
        match claim.is_rewound {
            true => self.rewound.retain(|it| it != claim),
            false => self.blocks[claim.height.since(self.base) as usize - 1].1 = None,
        }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Amount, Network, OutPoint, TxOut, constants::genesis_block};
    use federation::{
        Key, KeyId,
        settlement::{Chunk, Flaw, Memo, Output},
    };

    use super::*;

    #[test]
    fn a_batch_is_judged_by_the_rules_that_it_was_reported_under() {
        let (ours, memos) = (Key([1; 32]), [0xa1, 0xb0].map(|it| Memo::Account(Key([it; 32]))));
        let (mut block, value) = (genesis_block(Network::Regtest), Amount::ONE_BTC);
        let scripts = memos.iter().flat_map(|memo| [ours.script(), memo.script()]);
        block.txdata[0].output = scripts.map(|script_pubkey| TxOut { value, script_pubkey }).collect();
        block.txdata[0].input[0].previous_output.vout = 0;
        let is_true = |version: u8, flaw: Flaw| {
            let output = |(vout, memo)| Output {
                outpoint: OutPoint::new(block.txdata[0].compute_txid(), vout),
                amount: value,
                key: KeyId(0),
                memo: (flaw == Flaw::None).then_some(memo),
                flaw,
            };
            let chunk =
                Chunk { height: Height(1), outputs: [0, 2].into_iter().zip(memos).map(output).collect() };
            let claimed = Digest::of(&format!("custody/audit/chunks/v{version}"), &vec![chunk.digest()]);
            pays(&block, Height(1), &Watchlist { keys: vec![ours], addresses: 0 }, claimed)
        };
        assert_eq!([1, 2, 3].map(|version| is_true(version, Flaw::None)), [true, true, false]);
        assert_eq!([1, 2, 3].map(|version| is_true(version, Flaw::Ambiguous)), [false, false, true]);
    }
}
