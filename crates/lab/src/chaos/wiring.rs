//! Changes a devnet's configs, before it starts, so that its nodes reach each other only through our network.

use std::{fs, net::SocketAddr};

use anyhow::{Context, Result};
use toml::{Table, Value};

use super::{
    CLIENTS, LEDGER,
    network::{Network, Tape},
};
use crate::{Devnet, Role, devnet::Node, lock};

/// Records every byte that passes between a devnet's nodes, and between its gateways and their clients.
pub struct Wiretap {
    /// The URLs at which clients are recorded.
    pub gateways: Vec<String>,
    tape: Tape,
    _network: Network,
}

impl Wiretap {
    /// The devnet must not have started, and cannot run once this is dropped.
    pub fn install(devnet: &Devnet) -> Result<Self> {
        let tape = Tape::default();
        let mut network = Network::new(Some(tape.clone()))?;
        let gateways = wire(devnet, &mut network, &devnet.names(Role::Signer))?;
        Ok(Self { gateways, tape, _network: network })
    }

    /// Each direction of each connection so far.
    pub fn streams(&self) -> Vec<Vec<u8>> {
        lock(&self.tape).values().cloned().collect()
    }
}

/// Returns the URLs at which clients reach the gateways. Two signers are linked directly unless one is `exposed`.
pub(super) fn wire(devnet: &Devnet, network: &mut Network, exposed: &[String]) -> Result<Vec<String>> {
    for node in devnet.nodes().iter().filter(|node| node.role != Role::Ledger) {
        let mut wires = Wires { devnet, network, exposed, caller: &node.name };
        devnet.configure(&node.name, |config| wires.connect(node.role, config))?;
        fs::write(devnet.clock_file(&node.name), 0_i64.to_le_bytes())?;
    }
    let mut clients = Wires { devnet, network, exposed, caller: CLIENTS };
    devnet.with_role(Role::Gateway).map(|node| Ok(format!("http://{}", clients.to(node, 0)?))).collect()
}

struct Wires<'a> {
    devnet: &'a Devnet,
    network: &'a mut Network,
    exposed: &'a [String],
    caller: &'a str,
}

impl Wires<'_> {
    fn connect(&mut self, role: Role, config: &mut Table) -> Result<()> {
        let follower = config.get_mut("follower").and_then(Value::as_table_mut).context("no follower")?;
        follower
            .insert("replicas".into(), self.routes_to(Role::Bulletin, 1, |node| node.name.clone())?.into());
        let sources = self.routes_to(Role::Bulletin, 2, |node| node.name.clone())?;
        let urls: Vec<_> =
            sources.values().filter_map(Value::as_str).map(|it| format!("http://{it}")).collect();
        follower["recovery"]["sources"] = urls.into();
        match role {
            Role::Bulletin => {
                config.insert("peers".into(), self.routes_to(role, 0, |node| node.name.clone())?.into());
            }
            Role::Signer => {
                let endpoints = self.routes_to(role, 0, |node| node.address(node.ports[0]))?;
                config.insert("endpoints".into(), endpoints.into());
                let (login, _) =
                    config["ledger"].as_str().and_then(|url| url.split_once('@')).context("no ledger")?;
                config["ledger"] = format!("{login}@{}", self.to(self.devnet.node(LEDGER)?, 0)?).into();
            }
            Role::Gateway | Role::Ledger => {}
        }
        Ok(())
    }

    fn routes_to(&mut self, role: Role, port: usize, key: impl Fn(&Node) -> String) -> Result<Table> {
        let Self { devnet, exposed, caller, .. } = *self;
        let is_exposed = |name: &str| exposed.iter().any(|it| it == name);
        let is_routed = |node: &&Node| role != Role::Signer || is_exposed(caller) || is_exposed(&node.name);
        devnet
            .with_role(role)
            .filter(is_routed)
            .map(|node| Ok((key(node), self.to(node, port)?.to_string().into())))
            .collect()
    }

    fn to(&mut self, node: &Node, port: usize) -> Result<SocketAddr> {
        let target = node.address(node.ports[port]).parse().context("chaos runs on one machine")?;
        Ok(self.network.route(self.caller, &node.name, target)?)
    }
}
