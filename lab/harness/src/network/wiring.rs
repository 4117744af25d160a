//! Changes a devnet's configs, before it starts, so that its nodes reach each other only through our network.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
};

use anyhow::{Context, Result};
use toml::{Table, Value};

use super::{Shape, relay::Route};
use crate::{
    Devnet, Role,
    devnet::{Node, layout::LEDGER, ledger_of},
};

/// The load's name on the network.
const CLIENTS: &str = "clients";
/// Each route has a loopback address of its own, so that its relay knows who is calling.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
/// And each caller may have one, so that a node knows it too.
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 2, 0, 1);

/// All who have a link.
pub(crate) fn names(devnet: &Devnet) -> Vec<String> {
    devnet.nodes().iter().map(|node| node.name.clone()).chain([CLIENTS.into()]).collect()
}

/// Returns the routes, which all use `port`, and the URLs at which clients reach the gateways.
/// Two signers are linked directly unless one is `exposed`.
pub(super) fn wire(
    devnet: &Devnet,
    shape: Shape,
    port: u16,
    exposed: &[String],
) -> Result<(Vec<Route>, Vec<String>)> {
    let mut wires = Wires { devnet, shape, exposed, port, caller: CLIENTS, routes: Vec::new() };
    let gateways = devnet.with_role(Role::Gateway).map(|node| Ok(format!("http://{}", wires.to(node, 0)?)));
    let gateways = gateways.collect::<Result<_>>()?;
    for node in devnet.nodes().iter().filter(|node| node.name != LEDGER) {
        wires.caller = &node.name;
        devnet.configure(&node.name, |config| wires.connect(node.role, config))?;
    }
    Ok((wires.routes, gateways))
}

/// The address at which an attacker reaches a node's port, by the port's place in the node's list.
pub(super) type Approaches = BTreeMap<(String, String, usize), SocketAddr>;

/// Adds routes from each attacker to every port but the ledger's. Defences tell callers apart by their addresses,
/// so every caller in `names` then gets one of its own, except toward itself.
pub(super) fn wire_attackers(
    devnet: &Devnet,
    shape: Shape,
    port: u16,
    (attackers, names): (&[&str], &[String]),
    routes: &mut Vec<Route>,
) -> Result<Approaches> {
    let mut wires =
        Wires { devnet, shape, exposed: &[], port, caller: CLIENTS, routes: std::mem::take(routes) };
    let mut approaches = Approaches::new();
    for attacker in attackers {
        wires.caller = attacker;
        for node in devnet.nodes().iter().filter(|node| node.role != Role::Ledger) {
            for place in 0..node.ports.len() {
                approaches.insert((attacker.to_string(), node.name.clone(), place), wires.to(node, place)?);
            }
        }
    }
    *routes = wires.routes;
    for route in routes.iter_mut().filter(|route| !attackers.is_empty() && route.caller != route.callee) {
        let place = names.iter().position(|name| *name == route.caller).expect("every caller has a link");
        route.source = Some(Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + place as u32));
    }
    Ok(approaches)
}

struct Wires<'a> {
    devnet: &'a Devnet,
    shape: Shape,
    exposed: &'a [String],
    port: u16,
    caller: &'a str,
    routes: Vec<Route>,
}

impl Wires<'_> {
    fn connect(&mut self, role: Role, config: &mut Table) -> Result<()> {
        if role == Role::Ledger {
            return self.connect_to_ledger(&mut config["provider"]["miner"]);
        }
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
            Role::Signer | Role::Sponsor => {
                if role == Role::Signer {
                    let endpoints = self.routes_to(role, 0, |node| node.address(node.ports[0]))?;
                    config.insert("endpoints".into(), endpoints.into());
                }
                self.connect_to_ledger(&mut config["ledger"])?;
            }
            Role::Gateway | Role::Ledger => {}
        }
        Ok(())
    }

    fn connect_to_ledger(&mut self, url: &mut Value) -> Result<()> {
        let (login, _) = url.as_str().and_then(|url| url.split_once('@')).context("no ledger")?;
        let ledger = ledger_of(self.devnet.node(self.caller)?, self.devnet.nodes());
        *url = format!("{login}@{}", self.to(ledger, 0)?).into();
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
        let target =
            node.address(node.ports[port]).parse().context("relays serve only nodes on this machine")?;
        let host = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + self.routes.len() as u32);
        let address = SocketAddr::from((host, self.port));
        let delay = self.shape.one_way_delay(self.devnet, self.caller, &node.name);
        self.routes.push(Route {
            caller: self.caller.into(),
            callee: node.name.clone(),
            address,
            target,
            source: None,
            delay,
        });
        Ok(address)
    }
}
