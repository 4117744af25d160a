//! The federation's HTTP API.

pub mod api;
pub mod client;
mod config;

pub use client::Client;
pub use config::Config;
