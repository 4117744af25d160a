//! A Byzantine-fault-tolerant log of opaque entries. Of `3f + 1` replicas, `f` may crash or lie.
//!
//! - A [`Replica`] orders entries into blocks, and keeps them all. Consensus is `commonware`'s
//!   simplex; an [`Admission`] hook says which entries are welcome.
//! - A [`Writer`] offers an entry to every replica until `f + 1` of them call it final.
//! - A [`Reader`] takes blocks from one replica, believes only their certificates, and keeps asking
//!   the others whether that replica is holding anything back.
//! - [`poll`] relays the word of the application's members on how far they have the log on disk.
//! - [`export`] saves a range of the log, and verifies it offline.
//!
//! `docs/protocol.md` gives the formats.

mod admission;
mod block;
mod certificate;
mod chain;
mod cluster;
mod codec;
pub mod export;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod head;
mod health;
pub mod poll;
mod possession;
mod reader;
mod replica;
mod resupply;
mod survey;
mod voter;
mod wire;
mod writer;

pub use admission::{Admission, AdmitAll, Admitted, Class, Committee, Confirmers, Refusal};
pub use block::{Block, Hash, MAX_ENTRY_BYTES, Record};
pub use chain::{Fork, Verified};
pub use cluster::{Cluster, InvalidCluster, ReplicaInfo, ReplicaKey, check_addresses};
pub use reader::{AtFork, Progress, Reader, block_at};
pub use replica::{
    Archived, Config, Limits, Local, OwnLog, Preset, Replica, ReplicaError, Status, Timing, Volume,
};
pub use resupply::{Certified, Holder, Holding, keep_offering};
pub use survey::Sighting;
pub use voter::Voter;
pub use writer::{LINGER, Refused, Writer};

/// Locks a mutex. A panic elsewhere is a broken invariant, so it spreads.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a thread panicked while holding the lock")
}
