//! Listening, and finding ports to listen on.

use std::fs;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;

use crate::{
    explain,
    predecessor::{Held, outwait},
};

/// Above the ports that people pick by hand, and below those that a kernel usually gives to outgoing connections.
const RESERVABLE: Range<u16> = 10_240..32_768;
/// One lock guards this many ports. It is the UDP port with the first one's number: unlike a file, that is the same
/// for every process that shares these ports, whatever its user or its temporary folder.
const SLOT: u16 = 16;
const ATTEMPTS: u32 = 1_000;

/// Listens on `address`, also straight after a predecessor was killed there. Accepted connections inherit
/// `TCP_NODELAY`. Must be called inside a Tokio runtime.
pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket =
        outwait(Held::Port(address.port()), Duration::ZERO, io::ErrorKind::AddrInUse, || listen(address));
    let socket = socket.map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => io::Error::new(
            error.kind(),
            format!("cannot listen on {address}: the port is in use by another process"),
        ),
        _ => explain(format!("cannot listen on {address}"), error),
    })?;
    TcpListener::from_std(socket.into())
}

fn listen(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(4096)?;
    Ok(socket)
}

/// Consecutive ports that were free, and that [`free_ports`] gives to no one else while this value lives.
#[derive(Debug)]
pub struct Ports {
    range: Range<u16>,
    _locks: Vec<UdpSocket>,
}

impl Ports {
    /// The first port.
    pub fn base(&self) -> u16 {
        self.range.start
    }

    /// All the ports.
    pub fn range(&self) -> Range<u16> {
        self.range.clone()
    }

    /// The loopback address with the port at `index`, which must be below the count that was reserved.
    pub fn address(&self, index: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.range().nth(index).expect("no such port was reserved")).into()
    }
}

/// [`RESERVABLE`], cut short where this kernel starts its outgoing ports lower: an outgoing connection could
/// otherwise take a node's port while the node is down.
fn reservable() -> Range<u16> {
    let outgoing = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    match outgoing.split_whitespace().next().and_then(|first| first.parse::<u16>().ok()) {
        Some(first) if (RESERVABLE.start + 2_048..RESERVABLE.end).contains(&first) => RESERVABLE.start..first,
        _ => RESERVABLE,
    }
}

/// Reserves `count` consecutive ports, for a test or a devnet. Keep the value for as long as nodes may be
/// started or restarted on them: it is what keeps other processes' reservations away.
pub fn free_ports(count: usize) -> io::Result<Ports> {
    let reservable = reservable();
    let exhausted = || io::Error::other(format!("found no {count} consecutive free ports in {reservable:?}"));
    let count = u16::try_from(count).ok().filter(|_| count <= reservable.len()).ok_or_else(exhausted)?;
    for _ in 0..ATTEMPTS {
        let base = rand::thread_rng().gen_range(reservable.start..=reservable.end - count) / SLOT * SLOT;
        let range = base..base + count;
        let lock = |slot| UdpSocket::bind((Ipv4Addr::LOCALHOST, slot)).ok();
        // A devnet outlives the command that reserved its ports, so the locks alone do not tell.
        if let Some(locks) = range.clone().step_by(SLOT.into()).map(lock).collect()
            && range.clone().all(is_free)
        {
            return Ok(Ports { range, _locks: locks });
        }
    }
    Err(exhausted())
}

/// Binds without listening: a child that another thread is just forking would inherit a listener for a moment.
fn is_free(port: u16) -> bool {
    Socket::new(Domain::IPV4, Type::STREAM, None)
        .and_then(|socket| {
            socket.set_reuse_address(true)?;
            socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)).into())
        })
        .is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_never_overlap() {
        let mut all: Vec<_> = (0..40).map(|_| free_ports(50).unwrap()).collect();
        all.sort_by_key(Ports::base);
        assert!(all.windows(2).all(|pair| pair[0].range().end <= pair[1].base()));
    }

    /// Locks were once files under `TMPDIR`, which a process with another `TMPDIR` did not see.
    #[test]
    fn a_reservation_is_seen_without_any_file() {
        let ports = free_ports(50).unwrap();
        for port in ports.range() {
            let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, port / SLOT * SLOT));
            assert_eq!(lock.unwrap_err().kind(), io::ErrorKind::AddrInUse);
        }
    }

    #[tokio::test]
    async fn a_port_in_use_is_named() {
        let ports = free_ports(1).unwrap();
        let _first = bind(ports.address(0)).unwrap();
        assert!(!is_free(ports.base()));
        let error = bind(ports.address(0)).unwrap_err().to_string();
        assert!(error.contains("in use") && error.contains(&ports.base().to_string()), "{error}");
    }
}
