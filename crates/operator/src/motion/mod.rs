//! A vote, from file to log.
//!
//! 1. Anyone makes a [`Proposal`] from the log's state.
//! 2. Each custodian reads its [`Review`] and runs its [`preflight()`], online.
//! 3. Each signs an [`Approval`], on the cold machine.
//! 4. Anyone can [`submit()`] the approvals.

mod actions;
mod amendment;
mod approval;
mod dust;
mod preflight;
mod proposal;
mod review;
mod standing;
mod submit;

pub use self::actions::{Rotation, abandon, check_fork, check_lost, last_common_block, release, release_all};
pub use self::amendment::{Changes, ReplicaChanges};
pub use self::approval::{Approval, Vote};
pub use self::dust::check_dust;
pub use self::preflight::preflight;
pub use self::proposal::Proposal;
pub use self::review::Review;
pub use self::standing::Standing;
pub use self::submit::{Submitted, submit};
