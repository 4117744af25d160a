//! Everything on a depositor's side of the API. It needs neither the log nor a gateway's index.
//!
//! | Module | Answers |
//! |---|---|
//! | [`api`] | What does the API take and give? |
//! | [`Client`] | How does a request get through, if only one of several gateways is honest? |
//! | [`trust`], [`proven`], [`ownership`] | Which of their answers are proven, from the genesis file alone? |
//! | [`instructions`], [`depositor`], [`policies`] | What does `custody account` do with those? |

pub mod api;
pub mod canvass;
pub mod depositor;
mod gateways;
pub mod instructions;
pub mod ownership;
pub mod policies;
pub mod proven;
pub mod trust;
pub mod words;

pub use gateways::{Authorities, Client, Error, Events, check_url};
