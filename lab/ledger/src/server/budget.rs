//! A bound on the memory that requests or answers take while they are on their way.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Budget(Arc<Semaphore>);

/// Bytes that count against a budget until the last reference to them is gone.
struct Charged {
    bytes: Vec<u8>,
    _share: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(bytes)))
    }

    /// Sets `bytes` aside until the share is dropped, if that many are left.
    pub fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }

    /// Sets `cost` aside for as long as `bytes` live.
    pub fn charge(&self, bytes: Vec<u8>, cost: usize) -> Option<Bytes> {
        self.take(cost).map(|share| Bytes::from_owner(Charged { bytes, _share: share }))
    }
}
