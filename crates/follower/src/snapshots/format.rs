//! A snapshot is the state's bytes, then the hash of the block that it reflects. Every node makes the same bytes
//! at the same positions, and names the file by its [`Checkpoint`], so the name is also the checksum.

use std::sync::Arc;

use bulletin::Hash;
use federation::{Checkpoint, Digest, Position, State, state::BadSnapshot};
use sha2::{Digest as _, Sha256};

use crate::anchor::Anchor;

/// A state, and the hash of its last block.
#[derive(Clone)]
pub struct Snapshot {
    /// The state.
    pub state: Arc<State>,
    /// Where it stands in the log's hash chain.
    pub hash: Hash,
}

impl Snapshot {
    /// Its last block.
    pub fn anchor(&self) -> Anchor {
        Anchor { position: self.state.position(), hash: self.hash }
    }

    /// Its name and its bytes.
    pub fn encode(&self) -> (Checkpoint, Vec<u8>) {
        let mut bytes = self.state.snapshot();
        bytes.extend(self.hash);
        (name(self.state.position(), &bytes), bytes)
    }

    /// The snapshot that `checkpoint` names, if these are its bytes. Nothing is parsed before that is known.
    pub fn decode(checkpoint: Checkpoint, bytes: &[u8], opening: &State) -> Option<Self> {
        Self::try_decode(checkpoint, bytes, opening).ok()
    }

    /// The same, and why not.
    pub(crate) fn try_decode(
        checkpoint: Checkpoint,
        bytes: &[u8],
        opening: &State,
    ) -> Result<Self, BadSnapshot> {
        let named = bytes.split_last_chunk().filter(|_| name(checkpoint.position, bytes) == checkpoint);
        let (state, hash) = named.ok_or(BadSnapshot::Damaged)?;
        let snapshot = Self { state: Arc::new(opening.restore(state)?), hash: *hash };
        if snapshot.state.position() == checkpoint.position {
            Ok(snapshot)
        } else {
            Err(BadSnapshot::Damaged)
        }
    }
}

fn name(position: Position, bytes: &[u8]) -> Checkpoint {
    Checkpoint { position, bytes: bytes.len() as u64, digest: Digest(Sha256::digest(bytes).into()) }
}
