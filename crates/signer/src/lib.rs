//! A member's process.

mod config;

pub use config::Config;
