//! Key generation without a trusted dealer, over a public log.
//!
//! 1. Each member posts one [`Dealing`], which anyone can [check](Dealing::check).
//! 2. Each member [inspects](Dealing::inspect) its share of every dealing, and posts a [`Complaint`] about a
//!    bad one. Anyone can [judge](Complaint::is_true) that, with no reply from the dealer.
//! 3. For the members that have not said that their share is good, the dealer posts an [`Escrow`]. Anyone can
//!    [check](Escrow::is_valid) that they will be able to open a good one from it.
//! 4. From the dealings that are counted, anyone derives the [`GroupKey`], and each member its [`Share`].
//! 5. Each member [proves](Share::prove) that it holds its share.
//!
//! The same steps [reshare](Dealing::reshare) a key that exists, if the [`Context`] names one.
//!
//! No step keeps a secret for the next. A member that restarts needs only the log and its encryption key.

mod complaint;
mod context;
mod dealing;
mod escrow;
mod group_key;
#[cfg(feature = "misbehave")]
pub mod misbehave;
mod polynomial;
mod reshare;
mod share;

pub use complaint::Complaint;
pub use context::Context;
pub use dealing::{Dealing, DealingError, Flaw};
pub use escrow::Escrow;
pub use group_key::{DeriveError, GroupKey};
pub use reshare::{Combining, EncryptedShares};
pub use share::Share;

pub use crate::multiscalar::Tables;
