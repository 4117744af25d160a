//! A network that can be cut, slowed and made lossy without privileges: every link runs through a relay of ours.
//!
//! A relayed connection takes two file descriptors, and in an outage clients open tens of thousands. So the relays
//! run in processes of their own, which all listen on every route, and which the kernel deals connections to.

mod relay;
mod wiretap;
mod wiring;

use std::{
    io::{self, Read, Write},
    path::Path,
    process::{Child, Command, Stdio},
    sync::Mutex,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use self::relay::{Relays, Route, Rule};
pub use self::wiretap::Wiretap;
pub(crate) use self::{relay::Effect, wiring::CLIENTS};
use crate::{Devnet, lock};

/// Enough for 15,000 connections of clients, and for those that they abandon during the longest cut.
const PROCESSES: usize = 8;
const STOPPED: &str = "a relay has stopped";

/// One line of a relay process's input.
#[derive(Serialize, Deserialize)]
enum Order {
    Open(Route),
    Impose(u64, Rule),
    Lift(u64),
    /// Asks for a line in return, which says that all before it is in force.
    Confirm,
}

/// The relay processes. They end when it is dropped, and also if this process is killed.
pub(crate) struct Network {
    processes: Mutex<Vec<Child>>,
    port: service::Ports,
}

/// A rule holds until this is dropped.
pub(crate) struct InForce<'a>(&'a Network, u64);

impl Network {
    /// Puts the devnet, which must not have started, on a new network. Also returns the URLs at which clients reach
    /// the gateways. Two signers are linked directly unless one is `exposed`.
    pub(crate) fn install(binary: &Path, devnet: &Devnet, exposed: &[String]) -> Result<(Self, Vec<String>)> {
        let start =
            |_| Command::new(binary).arg("relay").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let processes = (0..PROCESSES).map(start).collect::<io::Result<_>>()?;
        let network = Self { processes: Mutex::new(processes), port: service::free_ports(1)? };
        let (routes, gateways) = wiring::wire(devnet, network.port.base(), exposed)?;
        routes.into_iter().try_for_each(|route| network.tell(&Order::Open(route)))?;
        network.confirm()?;
        Ok((network, gateways))
    }

    /// Affects all that any of `from` sends to any of `to`, whichever of them dialled.
    pub(crate) fn impose(&self, from: &[String], to: &[String], effect: Effect) -> Result<InForce<'_>> {
        let in_force = InForce(self, rand::random());
        self.tell(&Order::Impose(in_force.1, Rule::new(from, to, effect)))?;
        self.confirm().map(|()| in_force)
    }

    /// Waits until every order has been carried out. Fails if a relay process has ended.
    pub(crate) fn confirm(&self) -> Result<()> {
        block_in_place(|| {
            let mut processes = lock(&self.processes);
            tell(&mut processes, &Order::Confirm)?;
            processes.iter_mut().try_for_each(|process| {
                let output = process.stdout.as_mut().expect("it is piped");
                output.read_exact(&mut [0]).context(STOPPED)
            })
        })
    }

    fn tell(&self, order: &Order) -> Result<()> {
        tell(&mut lock(&self.processes), order)
    }
}

fn tell(processes: &mut [Child], order: &Order) -> Result<()> {
    let line = serde_json::to_string(order)? + "\n";
    let mut inputs = processes.iter_mut().map(|process| process.stdin.as_mut().expect("it is piped"));
    inputs.try_for_each(|input| input.write_all(line.as_bytes())).context(STOPPED)
}

impl Drop for InForce<'_> {
    fn drop(&mut self) {
        let _the_next_confirmation_fails_too = self.0.tell(&Order::Lift(self.1));
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for process in lock(&self.processes).iter_mut() {
            let _already_gone = process.kill().and_then(|()| process.wait());
        }
    }
}

/// One relay process: it follows the orders on its standard input, until that ends.
pub fn relay() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _inside = runtime.enter();
    let mut relays = Relays::new(None);
    for line in io::stdin().lines() {
        match serde_json::from_str(&line?)? {
            Order::Open(route) => relays.open(route)?,
            Order::Impose(id, rule) => relays.impose(id, rule),
            Order::Lift(id) => relays.lift(id),
            Order::Confirm => io::stdout().write_all(b"\n")?,
        }
    }
    Ok(())
}
