//! The bulletin's log, applied to the state machine. Signers, gateways and replicas each run a [`Follower`].
//!
//! ```text
//!                                     ┌─► a signer syncs its record, and tells the replicas ─┐
//! replicas ─► reader ─► open ─► apply ┤                                                      ├─► Update ─► the node
//!                                     └─► others hold it until t members have done so ───────┘      └─► snapshots
//! ```
//!
//! A node starts from its own newest sound snapshot; else from one that it fetches; else from its operator's
//! bookmark, or from genesis. It replays the rest. A failed write is fatal, and a fork is not.
//! `docs/architecture.md` says why this is safe.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests may touch the disk"))]

pub mod anchor;
mod apply;
mod archive;
pub mod bound;
pub mod census;
mod config;
mod confirmation;
pub mod cut;
mod data_folder;
mod dissent;
mod drafts;
mod error;
mod export;
mod filed;
mod files;
mod follower;
mod genesis;
mod held;
mod lack;
pub mod lateness;
mod machine;
pub mod member;
mod moved;
mod open;
mod poller;
mod progress;
mod reader;
pub mod records;
mod release;
mod reopening;
pub mod roll_call;
mod scout;
mod sight;
pub mod snapshots;
mod stored;
pub mod tally;
mod update;
mod volumes;
mod votes;
mod writer;

pub use bulletin::{Cluster, Fork, Hash, LINGER, Refused, ReplicaInfo, Voter};

pub use crate::{
    config::{Config, Recovery},
    drafts::Drafts,
    error::Error,
    export::Exported,
    follower::{Follower, Options},
    genesis::{Federation, MIRRORS, patiently},
    moved::Moved,
    open::Run,
    poller::poll_bytes_per_s,
    progress::{Doubt, Progress},
    reader::Reader,
    records::Synced,
    release::{next_release, release_stamps},
    reopening::{note_files, note_identity},
    update::Update,
    votes::Present,
    writer::Writer,
};
