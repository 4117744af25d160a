//! A snapshot is `state ‖ credentials ‖ u32 length of those ‖ hash of its block`. Every node makes the same bytes
//! at the same positions, and names the file by its [`Checkpoint`], so the name is also the checksum. It covers the
//! state's [pages](federation::page) too, which are stored apart.
//!
//! The [`Credentials`] repeat a little of the state, so that a stranger's snapshot can be judged without decoding that.

use std::sync::Arc;

use bulletin::Hash;
use federation::{
    Checkpoint, Digest, Position, State, endorsement::Credentials, page::Page, state::BadSnapshot,
};
use sha2::{Digest as _, Sha256};

use crate::anchor::Anchor;

/// Snapshots of earlier rules have neither credentials nor their length. A snapshot's first byte tells.
const CREDENTIALS_FROM_RULES: u8 = 4;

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
        if bytes[0] >= CREDENTIALS_FROM_RULES {
            let credentials = Credentials::of(&self.state).map(|it| it.to_bytes()).unwrap_or_default();
            bytes.extend(&credentials);
            bytes.extend((credentials.len() as u32).to_be_bytes());
        }
        bytes.extend(self.hash);
        (name(self.state.position(), &bytes), bytes)
    }

    /// The snapshot that `checkpoint` names, if these are its bytes and its pages. The checkpoint must be trusted.
    pub fn decode(
        checkpoint: Checkpoint,
        bytes: &[u8],
        pages: Vec<Page>,
        opening: &State,
    ) -> Result<Self, BadSnapshot> {
        let Parts { state, hash, .. } = split(checkpoint, bytes).ok_or(BadSnapshot::Damaged)?;
        match opening.restore_with(state, pages)? {
            state if state.position() != checkpoint.position => Err(BadSnapshot::Damaged),
            state if !state.has_a_true_committee() => Err(BadSnapshot::Forged),
            state => Ok(Self { state: Arc::new(state), hash: *hash }),
        }
    }
}

/// The parts of a snapshot, none of them decoded.
pub(super) struct Parts<'a> {
    pub state: &'a [u8],
    pub credentials: &'a [u8],
    hash: &'a Hash,
}

/// `None` unless `checkpoint` names these bytes.
pub(super) fn split(checkpoint: Checkpoint, bytes: &[u8]) -> Option<Parts<'_>> {
    let (rest, hash) = bytes.split_last_chunk().filter(|_| name(checkpoint.position, bytes) == checkpoint)?;
    let (rest, length) =
        if *rest.first()? >= CREDENTIALS_FROM_RULES { rest.split_last_chunk()? } else { (rest, &[0; 4]) };
    let (state, credentials) = rest.split_at(rest.len().checked_sub(u32::from_be_bytes(*length) as usize)?);
    Some(Parts { state, credentials, hash })
}

fn name(position: Position, bytes: &[u8]) -> Checkpoint {
    Checkpoint { position, bytes: bytes.len() as u64, digest: Digest(Sha256::digest(bytes).into()) }
}
