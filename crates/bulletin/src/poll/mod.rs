//! Polls: the application's **members** sign how far they have the log on disk, and replicas relay that to whoever asks.
//!
//! ```text
//! member ── an answer after each sync ──►         ◄── await a position, or poll with a challenge ──
//!                                          replica                                                   asker
//!        ◄─ one question for all challenges ─      ── the answers ──►
//! ```
//!
//! Askers check every signature, so a relay can withhold answers and do nothing worse. What the answers prove, and how they
//! are signed, is the application's business.

mod asker;
mod member;
pub(crate) mod question;

use std::time::Duration;

pub use asker::{Asker, Heard};
pub use member::Member;

use crate::{
    Hash,
    block::Signature,
    codec::{Field, kinds},
};

/// A replica asks its members at most this often, however many challenges wait.
pub const ROUND_INTERVAL: Duration = Duration::from_millis(25);
/// What one member's answer adds to a frame.
pub const ANSWER_BYTES: usize = size_of::<(KeyPrefix, Signature)>();
/// A replica relays the answers to a request for this long.
pub(crate) const REQUEST_LIFETIME: Duration = Duration::from_secs(2);
/// A replica speaks to each member this often, so that both ends notice a dead link.
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A link that owes a frame for this long is dead.
const LINK_TIMEOUT: Duration = Duration::from_secs(5);
/// The most members that a replica relays for.
pub(crate) const MAX_MEMBERS: usize = 1024;
/// Stands for the question of an answer that nobody has asked for.
pub(crate) const UNPROMPTED: Hash = [0; 32];

/// The least time between blocks, and between rounds of questions, since every member answers each. A replica so takes about 2,000
/// answers of each kind in a second, and on its link, at 140 bytes each, about a tenth of the log's budget.
pub(crate) fn members_time(members: usize, budget_bytes_per_s: u32) -> Duration {
    let each = Duration::from_micros(500).max(Duration::from_secs(1_400) / budget_bytes_per_s);
    (each * members as u32).min(Duration::from_millis(100))
}

/// The start of a member's key. It only tells an asker which keys to try.
pub type KeyPrefix = [u8; 4];

/// What a member signs: "this block is my newest on disk, now that I have seen this question".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    pub(crate) question: Hash,
    /// The block's place, as the application counts.
    pub position: u64,
    /// The block's hash.
    pub hash: Hash,
    /// Whether the member may have had later blocks.
    pub state: MemberState,
}

kinds! {
    /// Whether a member can be sure that it has forgotten no block.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub enum MemberState {
        /// It has yet to catch up. Its disk may be old or empty, and it may be on any branch, so it confirms nothing.
        #[default]
        0 => Starting,
        /// It has caught up since it started.
        2 => CaughtUp,
        /// It tells only which blocks it can hand over. It may have vouched for later ones, or may not vouch for these.
        /// Only a starting replica has a use for that.
        3 => Unsure,
    }
}

impl Claim {
    /// The bytes that are signed.
    pub fn message(&self) -> Vec<u8> {
        [&[1], &self.to_bytes()[..]].concat()
    }
}

/// One claim, and the signatures of members who are said to have made it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answers {
    /// What they signed.
    pub claim: Claim,
    /// Unchecked.
    pub signatures: Vec<(KeyPrefix, [u8; 64])>,
}

/// What a member signs to open its link. It names the replica, so that a liar cannot pass it on to another.
pub(crate) fn greeting(replica: &[u8], nonce: &[u8; 16]) -> Vec<u8> {
    [&[0], replica, nonce].concat()
}
