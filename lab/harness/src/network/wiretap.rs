//! Relays that change nothing, and keep all that they carry.

use anyhow::Result;

use super::{
    Shape,
    links::Links,
    relay::{Relays, Tape},
    wiring,
};
use crate::{Devnet, Role, lock};

/// Records every byte that passes between a devnet's nodes, and between its gateways and their clients.
pub struct Wiretap {
    /// The URLs at which clients are recorded.
    pub gateways: Vec<String>,
    tape: Tape,
    _relays: Relays,
    _port: service::Ports,
}

impl Wiretap {
    /// The devnet must not have started, and cannot run once this is dropped.
    pub fn install(devnet: &Devnet) -> Result<Self> {
        let (tape, port) = (Tape::default(), service::free_ports(1)?);
        let (routes, gateways) =
            wiring::wire(devnet, Shape::default(), port.base(), &devnet.names(Role::Signer))?;
        let links = Links::map(&tempfile::tempfile()?, wiring::names(devnet))?;
        let mut relays = Relays::new(links, Some(tape.clone()));
        routes.into_iter().try_for_each(|route| relays.open(route))?;
        Ok(Self { gateways, tape, _relays: relays, _port: port })
    }

    /// Each direction of each connection so far.
    pub fn streams(&self) -> Vec<Vec<u8>> {
        lock(&self.tape).values().cloned().collect()
    }
}
