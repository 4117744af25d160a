//! The log's blocks, each with the state after it.

use bulletin::Hash;
use federation::{Position, State, Timestamp, cut::Cut};
use follower::anchor::Anchor;
use harness::history::LogBlock;
use std::sync::Arc;

use crate::time::{NEVER, Time};

pub(crate) struct Log {
    /// One, until the bulletin forks. Clients and the judge go by the first.
    pub branches: Vec<Branch>,
    /// Those that cuts have left behind, and that no host follows any more.
    pub dropped: Vec<Branch>,
    /// Every entry so far, for a corrupt leader to repeat.
    pub seen: Vec<Vec<u8>>,
}

#[derive(Clone)]
pub(crate) struct Branch {
    /// By position. The first holds the state at genesis.
    pub blocks: Vec<Arc<Block>>,
    pub waiting: Vec<Vec<u8>>,
    pub is_hurried: bool,
    /// When its replicas are gone.
    pub ends_at: Time,
}

pub(crate) struct Block {
    pub hash: Hash,
    pub made_at: Time,
    /// Its size for a reader.
    pub bytes: usize,
    /// And for its volume.
    pub size: u64,
    pub timestamp: Timestamp,
    pub state: Arc<State>,
    pub record: LogBlock,
    /// Only a cut block has this.
    pub cut: Option<Cut>,
}

impl Log {
    pub fn new(state: State) -> Self {
        let record = LogBlock {
            position: Position(0),
            hash: [0; 32],
            time_us: 0,
            stamp_us: 0,
            uptime: state.uptime(),
            entries: Vec::new(),
            events: Vec::new(),
        };
        let (hash, state) = (state.id().0, Arc::new(state));
        let genesis = Arc::new(Block {
            hash,
            made_at: Time::ZERO,
            bytes: 0,
            size: 0,
            timestamp: Timestamp(0),
            state,
            record,
            cut: None,
        });
        Self {
            branches: vec![Branch {
                blocks: vec![genesis],
                waiting: Vec::new(),
                is_hurried: false,
                ends_at: NEVER,
            }],
            dropped: Vec::new(),
            seen: Vec::new(),
        }
    }

    /// The anchor of a signer that has no block.
    pub fn origin(&self) -> Anchor {
        Anchor { position: Position(0), hash: self.branches[0].blocks[0].hash }
    }

    /// The newest state.
    pub fn state(&self) -> Arc<State> {
        Arc::clone(&self.branches[0].head().state)
    }
}

impl Branch {
    pub fn head(&self) -> &Block {
        self.blocks.last().expect("there is genesis")
    }
}
