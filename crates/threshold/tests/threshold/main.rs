//! The crate as its callers see it.

mod committee;
mod properties;
