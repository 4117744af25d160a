//! Pages: the large parts of a state that seldom change. A snapshot names each by its hash, so a node stores and
//! fetches it once, however many snapshots have it.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{Digest, Rules};

/// How many keys or numbers a page holds.
pub const SLOTS: usize = 1 << 14;
/// A page of keys is the largest.
pub const MAX_BYTES: usize = 32 * SLOTS;

/// Bytes that never change, and that clones share. A state's encoding leaves them out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    #[serde(skip)]
    shared: Arc<(Box<[u8]>, OnceLock<Digest>)>,
}

impl Page {
    /// The page with these bytes.
    pub fn new(bytes: impl Into<Box<[u8]>>) -> Self {
        Self { shared: Arc::new((bytes.into(), OnceLock::new())) }
    }

    /// What it holds.
    pub fn bytes(&self) -> &[u8] {
        &self.shared.0
    }

    /// Its SHA-256 hash. The first call works that out, and no block needs it.
    pub fn name(&self) -> Digest {
        *self.shared.1.get_or_init(|| Digest(Sha256::digest(self.bytes()).into()))
    }
}

/// The pages that a snapshot names. From version 3 of the rules on, every release lists them right after its version.
pub fn named_in(snapshot: impl std::io::Read) -> Option<Vec<Digest>> {
    let mut scratch = [0; 32];
    let (Rules(rules), rest) = postcard::from_io((snapshot, &mut scratch)).ok()?;
    if rules < 3 { Some(Vec::new()) } else { Some(postcard::from_io(rest).ok()?.0) }
}
