//! Which nodes a devnet has, and where each listens.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::Path,
};

use anyhow::Result;
use service::Ports;

use super::{
    Node, Options, Provider, Role, Usage,
    layout::{CONFIG, DATA, LEDGER},
    providers::Deal,
};

/// Names every node, the ledger first, and gives it a host and ports that no other node has on any host.
pub(super) fn place_nodes(options: &Options) -> Result<(Vec<Node>, Option<Ports>)> {
    let numbered =
        |prefix: &'static str, count: u16| (1..=count).map(move |number| format!("{prefix}{number}"));
    let mut kinds = vec![(LEDGER.to_string(), Role::Ledger, "ledger", 1)];
    let ledger_nodes = options.own_call_ms()?.map_or(0, |_| Provider::ALL.len() as u16);
    kinds.extend(numbered("l", ledger_nodes).map(|name| (name, Role::Ledger, "ledger", 1)));
    kinds.extend(numbered("g", options.gateways).map(|name| (name, Role::Gateway, "gateway", 1)));
    kinds.extend(
        numbered("b", options.replicas + options.spare_replicas)
            .map(|name| (name, Role::Bulletin, "bulletin", 3)),
    );
    kinds.extend(
        numbered("s", options.signers + options.spares).map(|name| (name, Role::Signer, "signer", 2)),
    );
    kinds.extend(numbered("p", options.sponsors).map(|name| (name, Role::Sponsor, "sponsor", 1)));

    let needed: usize = kinds.iter().map(|(.., ports)| ports).sum();
    let reserved = options.base_port.is_none().then(|| service::free_ports(needed)).transpose()?;
    let base = options.base_port.or(reserved.as_ref().map(Ports::base)).expect("one of the two is there");
    let mut free = base..=u16::MAX;
    if free.len() < needed {
        return Err(Usage(format!("--base-port {base} leaves no room for {needed} ports")).into());
    }
    let mut hosts = options.hosts.as_deref().map(read_hosts).transpose()?.unwrap_or_default();
    let called = numbered("l", ledger_nodes).cycle().chain(std::iter::repeat(LEDGER.to_string()));
    for (sponsor, ledger) in numbered("p", options.sponsors).zip(called) {
        if let Some(beside_ledger) = hosts.get(&ledger).cloned() {
            hosts.entry(sponsor).or_insert(beside_ledger);
        }
    }
    if let Some((name, ..)) = kinds.iter().find(|(name, ..)| !hosts.contains_key(name))
        && !hosts.values().all(|host| is_loopback(host))
    {
        return Err(
            Usage(format!("--hosts does not place {name}, and other hosts cannot reach loopback")).into()
        );
    }
    let place = |(name, role, subcommand, ports): (String, Role, &str, usize)| {
        let ports: Vec<u16> = free.by_ref().take(ports).collect();
        Node {
            role,
            host: hosts.get(&name).cloned().unwrap_or(Ipv4Addr::LOCALHOST.to_string()),
            provider: None,
            metrics_port: ports[ports.len() - 1],
            ports,
            data_dir: Path::new(&name).join(DATA),
            command: vec![subcommand.into(), "--config".into(), format!("{name}/{CONFIG}")],
            pid: None,
            name,
        }
    };
    let (mut nodes, deal): (Vec<Node>, _) = (kinds.into_iter().map(place).collect(), Deal::of(options)?);
    for role in nodes[1..].chunk_by_mut(|one, next| one.role == next.role) {
        role.iter_mut().enumerate().for_each(|(index, node)| node.provider = deal.provider(node.role, index));
    }
    Ok((nodes, reserved))
}

fn read_hosts(file: &Path) -> Result<BTreeMap<String, String>> {
    let lines = operator::table::read(file, ["node", "host"], |[node, host]| {
        Ok((node.to_string(), host.trim_matches(['[', ']']).to_string()))
    })?;
    Ok(lines.into_iter().collect())
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// A node on loopback stays there. Any other listens on all its host's addresses, since the one that its peers
/// use may be a name, or translated on the way.
pub(super) fn listen(node: &Node, port: usize) -> SocketAddr {
    let ip = match node.host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if is_loopback(&node.host) => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, node.ports[port])
}
