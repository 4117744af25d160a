//! A snapshot is the state's bytes, then the hash of the block that it reflects. Every node makes the same bytes
//! at the same positions, and names the file by its [`Checkpoint`], so the name is also the checksum. It covers the
//! state's [pages](federation::page) too, which are stored apart.

use std::sync::Arc;

use bulletin::Hash;
use federation::{Checkpoint, Digest, Position, State, page::Page, state::BadSnapshot};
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

    /// The snapshot that `checkpoint` names, if these are its bytes and its pages.
    pub fn decode(
        checkpoint: Checkpoint,
        bytes: &[u8],
        pages: Vec<Page>,
        opening: &State,
    ) -> Result<Self, BadSnapshot> {
        let (state, hash) = split(checkpoint, bytes).ok_or(BadSnapshot::Damaged)?;
        let snapshot = Self { state: Arc::new(opening.restore_with(state, pages)?), hash: *hash };
        if snapshot.state.position() == checkpoint.position {
            Ok(snapshot)
        } else {
            Err(BadSnapshot::Damaged)
        }
    }
}

/// The state's bytes and the block's hash, if `checkpoint` names these bytes. Nothing is parsed before that is known.
pub(super) fn split(checkpoint: Checkpoint, bytes: &[u8]) -> Option<(&[u8], &Hash)> {
    bytes.split_last_chunk().filter(|_| name(checkpoint.position, bytes) == checkpoint)
}

fn name(position: Position, bytes: &[u8]) -> Checkpoint {
    Checkpoint { position, bytes: bytes.len() as u64, digest: Digest(Sha256::digest(bytes).into()) }
}
