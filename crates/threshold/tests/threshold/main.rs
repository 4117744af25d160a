//! The crate as its callers see it.

mod committee;
mod escrows;
mod keygen_attacks;
mod offsets;
mod properties;
mod resharing;
mod second_auditor;
mod signing_attacks;
