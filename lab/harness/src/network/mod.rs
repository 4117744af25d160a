//! A network with distances and thin links, which can be cut, slowed and made lossy. It needs no privileges:
//! every connection runs through a relay of ours.
//!
//! A relayed connection takes two file descriptors, and in an outage clients open tens of thousands. So the relays
//! run in processes of their own, which all listen on a route, and which the kernel deals connections to. Routes between
//! signers are many and carry few connections, so each of those has one process.

mod links;
mod relay;
mod shape;
mod wiretap;
mod wiring;

use std::{
    fs::File,
    io::{self, Read, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Mutex,
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tokio::task::block_in_place;

use self::{
    links::Links,
    relay::{Relays, Route, Rule},
};
pub use self::{
    links::Traffic,
    shape::{Places, Shape},
    wiretap::Wiretap,
};
pub(crate) use self::{relay::Effect, wiring::names};
use crate::{Devnet, Role, devnet::Usage, lock};

/// Enough for 15,000 connections of clients, and for those that they abandon during the longest cut.
const PROCESSES: usize = 8;
/// A route between two signers carries a connection for each lane, and other routes carry about as many.
const CONNECTIONS_PER_ROUTE: usize = 2;
/// What a relay process needs besides, mostly for its part of the clients' connections.
const SPARE_DESCRIPTORS: usize = 500;
const STOPPED: &str = "a relay has stopped";

/// The first line of a relay process's input: where the links are, and whose they are.
type Greeting = (PathBuf, Vec<String>);

/// Each further line.
#[derive(Serialize, Deserialize)]
enum Order {
    Open(Route),
    Impose(u64, Rule),
    Lift(u64),
    /// Asks for a line in return, which says that all before it is in force.
    Confirm,
}

/// The relay processes. They end when it is dropped, and also if this process is killed.
pub struct Network {
    /// The URLs at which clients reach the gateways.
    pub(crate) gateways: Vec<String>,
    approaches: wiring::Approaches,
    processes: Mutex<Vec<Child>>,
    links: Links,
    shape: Shape,
    _port: service::Ports,
}

/// A rule holds until this is dropped.
pub(crate) struct InForce<'a>(&'a Network, u64);

impl Network {
    /// Puts the devnet, which must not have started, on a new network of `binary`'s relays.
    /// Two signers are linked directly unless one is `exposed`.
    pub fn install(binary: &Path, devnet: &Devnet, shape: Shape, exposed: &[String]) -> Result<Self> {
        Self::with_attackers(binary, devnet, shape, exposed, &[])
    }

    /// The same, with a way for these callers to every node. One that is no node gets a link too, in the east.
    pub(crate) fn with_attackers(
        binary: &Path,
        devnet: &Devnet,
        shape: Shape,
        exposed: &[String],
        attackers: &[&str],
    ) -> Result<Self> {
        if shape.has_regions() && devnet.has_providers() != (shape.places == Some(Places::Providers)) {
            return Err(Usage("a devnet with providers goes with --network providers".into()).into());
        }
        let strangers = attackers.iter().copied().filter(|name| devnet.node(name).is_err());
        let names: Vec<String> =
            names(devnet).into_iter().chain(strangers.clone().map(String::from)).collect();
        // In memory if possible: a page that is being written to a disk holds up whoever changes it.
        let file = NamedTempFile::new_in("/dev/shm").or_else(|_| NamedTempFile::new())?;
        let links = Links::map(file.as_file(), names.clone())?;
        let nodes = devnet.nodes().iter().filter(|node| node.role != Role::Ledger);
        for name in nodes.map(|node| node.name.as_str()).chain(strangers) {
            links.of(name).cap(shape.link_mbit);
        }
        let port = service::free_ports(1)?;
        let (mut routes, gateways) = wiring::wire(devnet, shape, port.base(), exposed)?;
        let approaches =
            wiring::wire_attackers(devnet, shape, port.base(), (attackers, &names), &mut routes)?;
        let is_signer = |name: &str| devnet.node(name).is_ok_and(|node| node.role == Role::Signer);
        let (dealt, shared): (Vec<_>, Vec<_>) =
            routes.into_iter().partition(|route| is_signer(&route.caller) && is_signer(&route.callee));
        check_descriptors(shared.len(), dealt.len())?;
        let start =
            |_| Command::new(binary).arg("relay").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let processes = (0..PROCESSES).map(start).collect::<io::Result<_>>()?;
        let network =
            Self { gateways, approaches, processes: Mutex::new(processes), links, shape, _port: port };
        let greeting: Greeting = (file.path().into(), names);
        network.tell(&greeting)?;
        shared.into_iter().try_for_each(|route| network.tell(&Order::Open(route)))?;
        // At random, or a number of signers that the processes divide would give one all calls to the same signer.
        for route in dealt {
            let process = rand::random::<usize>() % PROCESSES;
            tell(&mut lock(&network.processes)[process..=process], &Order::Open(route))?;
        }
        network.confirm().map(|()| network)
    }

    /// Where an attacker reaches a node's port, which is given by its place in the node's list.
    pub(crate) fn address(&self, attacker: &str, node: &str, port: usize) -> SocketAddr {
        self.approaches[&(attacker.into(), node.into(), port)]
    }

    /// Where the nodes are, and how thin their links.
    pub(crate) fn shape(&self) -> Shape {
        self.shape
    }

    /// What a node has received and sent so far.
    pub fn traffic(&self, name: &str) -> Traffic {
        self.links.of(name).traffic()
    }

    /// How often faults have met what a node received and sent.
    pub(crate) fn hindered(&self, name: &str) -> links::Hindered {
        self.links.of(name).hindered()
    }

    /// Nothing passes between these nodes and the others, in either direction.
    pub(crate) fn partition(
        &self,
        nodes: &[String],
        others: &[String],
        breaks: bool,
    ) -> Result<[InForce<'_>; 2]> {
        let cut = Effect::Cut { breaks };
        Ok([self.impose(nodes, others, cut)?, self.impose(others, nodes, cut)?])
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

    fn tell(&self, order: &impl Serialize) -> Result<()> {
        tell(&mut lock(&self.processes), order)
    }
}

/// Each relay process listens on every `shared` route, has its part of the `dealt` ones and of the connections,
/// and raises its limit as far as it may.
fn check_descriptors(shared: usize, dealt: usize) -> Result<()> {
    let routes = shared + dealt;
    let needed = shared + (dealt + 2 * CONNECTIONS_PER_ROUTE * routes) / PROCESSES + SPARE_DESCRIPTORS;
    let allowed = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    ensure!(
        needed as u64 <= allowed,
        "the relays for this devnet's {routes} routes need about {needed} file descriptors each, and the hard limit \
         is {allowed}: raise `ulimit -Hn`, take fewer signers, or give the nodes machines of their own"
    );
    Ok(())
}

fn tell(processes: &mut [Child], order: &impl Serialize) -> Result<()> {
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
    // A real network does not queue for the nodes' processors either.
    crate::load::favour_this_thread();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _inside = runtime.enter();
    let mut lines = io::stdin().lines();
    let (file, names): Greeting = serde_json::from_str(&lines.next().context("no orders came")??)?;
    let mut relays =
        Relays::new(Links::map(&File::options().read(true).write(true).open(file)?, names)?, None);
    for line in lines {
        match serde_json::from_str(&line?)? {
            Order::Open(route) => relays.open(route)?,
            Order::Impose(id, rule) => relays.impose(id, rule),
            Order::Lift(id) => relays.lift(id),
            Order::Confirm => io::stdout().write_all(b"\n")?,
        }
    }
    Ok(())
}
