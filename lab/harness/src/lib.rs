//! Everything that tries a federation from outside.
//!
//! A [`Devnet`] runs real processes. A [`Recorder`] acts as their clients, sends them [`load`], and writes down
//! a [`History`]. [`check`] holds that history against the five promises, and [`mod@bench`] measures it.
//! [`chaos`] does all that under a script of faults, on a [`network`] that it can cut.
//!
//! ```no_run
//! # use harness::{Devnet, Options, Recorder, Rotation, load::Profile};
//! # async fn scenario(custody: &str) -> anyhow::Result<()> {
//! let devnet = Devnet::temporary(custody, &Options { spares: 1, ..Options::quick() }).await?;
//! let recorder = Recorder::start(&devnet).await?;
//! let load = recorder.load(Profile::default()).await?;
//! devnet.kill("s1").await?;
//! let rotation = devnet.rotate(&Rotation::to("s2-s5")?).await?;
//! recorder.await_handover(&rotation).await?;
//! load.stop().await;
//! assert_eq!(harness::check(&recorder.finish().await?), []);
//! # Ok(()) }
//! ```

pub mod bench;
pub mod chaos;
mod check;
mod depositors;
pub mod devnet;
pub mod evidence;
pub mod flood;
pub mod greed;
pub mod history;
pub mod hostile;
pub mod load;
pub mod network;
mod patience;
mod recorder;
pub mod search;

pub use check::{Promise, Violation, check};
pub use depositors::{BUSY_ACCOUNTS, Depositors};
pub use devnet::{Devnet, Options, Role, Rotation};
pub use history::{Answer, History};
pub use patience::{PATIENCE, eventually, patiently, poll_every};
pub use recorder::{LogGrowth, Recorder};

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a thread panicked while holding the lock")
}

/// A quarter of the way from a committee's threshold to everyone: so many members leave a key some margin.
pub fn with_margin(committee: &federation::Committee) -> u16 {
    committee.threshold + committee.max_faulty().div_ceil(4) as u16
}
