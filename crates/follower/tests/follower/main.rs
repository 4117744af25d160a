//! Followers against a real replica, on real sockets and files. The members are played by the test.

#![allow(clippy::disallowed_methods, reason = "tests may touch the disk")]
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod admission;
mod anchor;
mod archive;
mod assumptions;
mod audit;
mod charges;
mod confirmed;
mod copies;
mod cut;
mod dissent;
mod false_snapshots;
mod forger;
mod forks;
mod late_answers;
mod long_cut;
mod member;
mod pages;
mod present;
mod records;
mod restart;
mod resupply;
mod rot;
mod site;
mod upgrades;
mod volumes;
mod wiped;
