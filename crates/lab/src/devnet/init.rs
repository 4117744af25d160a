//! Writes a new devnet's folder: genesis, keys, one config for each node, and the manifest last.

use std::{
    collections::BTreeMap,
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use federation::{
    Card, Committee, Genesis,
    genesis::{BalancesFile, Charter, Replica},
};
use follower::Recovery;
use keys::{CustodianKey, KeyFile, Passphrase, ReplicaKey, SignerKeys, WorkFactor};
use rayon::prelude::*;
use serde::Serialize;
use service::Ports;

use super::{
    BALANCES, CARDS, COINS, CUSTODIANS, DEPOSITORS, GENESIS, Manifest, Node, Options, PASSPHRASE, Role,
    Usage, manifest,
    money::{Money, random_word, read_lines},
};

pub(super) const CONFIG: &str = "config.toml";
const KEY_FILE: &str = "node.key";
const DATA: &str = "data";

/// Returns the reservation of the ports, if it chose them.
pub(super) fn init(dir: &Path, options: &Options) -> Result<Option<Ports>> {
    ensure!(!dir.join(manifest::FILE).exists(), "{} already holds a devnet", dir.display());
    let (nodes, ports) = place_nodes(options)?;
    let password = random_word();
    let ledger = ledger::Config::new(listen(&nodes[0], 0), &password, DATA);
    let (params, ledger) = options.parameters(ledger)?;
    let of = |role| nodes.iter().filter(move |node| node.role == role);
    let signers: Vec<Member> = of(Role::Signer).map(Member::generate).collect();
    let replicas: Vec<_> = of(Role::Bulletin).map(|node| (node, ReplicaKey::generate())).collect();
    let cards: Vec<Card> = signers.iter().map(Member::card).collect();
    let committee = Committee::new(cards[..options.signers.into()].to_vec(), options.threshold, None);
    committee.check().map_err(|error| Usage(error.to_string()))?;

    let Money { coins, balances, depositors } = Money::of(options)?;
    let (balances, balances_bytes) = BalancesFile::encode(BALANCES, balances)?;
    let charter = Charter {
        network: bitcoin::Network::Regtest,
        params,
        balances: Some(balances),
        replicas: replicas.iter().map(|(node, key)| describe_replica(node, key)).collect(),
        committee,
    };
    let genesis = charter.to_toml();

    // Nothing has been written so far, so bad options leave no half-made folder behind.
    for folder in nodes.iter().map(|node| node.name.as_str()).chain([CUSTODIANS]) {
        fs::create_dir_all(dir.join(folder)).with_context(|| format!("cannot write to {}", dir.display()))?;
    }
    fs::write(dir.join(GENESIS), &genesis)?;
    fs::write(dir.join(BALANCES), balances_bytes)?;
    fs::write(dir.join(COINS), coins.iter().map(|coin| format!("{}\n", coin.to_sat())).collect::<String>())?;
    fs::write(dir.join(DEPOSITORS), serde_json::to_vec(&depositors)?)?;
    fs::write(dir.join(CARDS), serde_json::to_vec_pretty(&cards)?)?;
    let custodians = new_passphrase(&dir.join(CUSTODIANS))?;
    signers.par_iter().try_for_each(|member| member.save(dir, &custodians))?;
    replicas.par_iter().try_for_each(|(node, key)| save_key(dir, node, key))?;

    let ledger_url = |user: &str| format!("http://{user}:{password}@{}", nodes[0].address(nodes[0].ports[0]));
    let follower = follower::Config {
        recovery: Some(Recovery::from_founding(of(Role::Bulletin).map(Node::url).collect())),
        ..follower::Config::new(genesis_file())
    };
    for node in &nodes {
        match node.role {
            Role::Ledger => save_config(dir, node, &ledger),
            Role::Bulletin => save_config(dir, node, &replica_config(node, &follower, options.regions)),
            Role::Signer => save_config(dir, node, &signer_config(node, &follower, ledger_url(&node.name))),
            Role::Gateway => save_config(dir, node, &gateway_config(node, &follower)),
        }?;
    }
    let manifest = Manifest {
        federation_id: Genesis::parse(&genesis)?.id,
        genesis: GENESIS.into(),
        ledger: ledger_url("user"),
        gateways: of(Role::Gateway).map(Node::url).collect(),
        nodes: nodes.clone(),
    };
    manifest.save(dir)?;
    Ok(ports)
}

/// Names every node, the ledger first, and gives it a host and ports that no other node has on any host.
fn place_nodes(options: &Options) -> Result<(Vec<Node>, Option<Ports>)> {
    let numbered =
        |prefix: &'static str, count: u16| (1..=count).map(move |number| format!("{prefix}{number}"));
    let mut kinds = vec![("ledger".to_string(), Role::Ledger, "ledger", 1)];
    kinds.extend(numbered("g", options.gateways).map(|name| (name, Role::Gateway, "gateway", 1)));
    kinds.extend(numbered("b", options.replicas).map(|name| (name, Role::Bulletin, "bulletin", 3)));
    kinds.extend(
        numbered("s", options.signers + options.spares).map(|name| (name, Role::Signer, "signer", 2)),
    );

    let needed: usize = kinds.iter().map(|(.., ports)| ports).sum();
    let reserved = options.base_port.is_none().then(|| service::free_ports(needed)).transpose()?;
    let base = options.base_port.or(reserved.as_ref().map(Ports::base)).expect("one of the two is there");
    let mut free = base..=u16::MAX;
    if free.len() < needed {
        return Err(Usage(format!("--base-port {base} leaves no room for {needed} ports")).into());
    }
    let hosts = options.hosts.as_deref().map(read_hosts).transpose()?.unwrap_or_default();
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
            metrics_port: ports[ports.len() - 1],
            ports,
            data_dir: Path::new(&name).join(DATA),
            command: vec![subcommand.into(), "--config".into(), format!("{name}/{CONFIG}")],
            pid: None,
            name,
        }
    };
    Ok((kinds.into_iter().map(place).collect(), reserved))
}

fn read_hosts(file: &Path) -> Result<BTreeMap<String, String>> {
    let lines = read_lines(file, |line| {
        let (node, host) = line.split_once(',').context("expected `node,host`")?;
        Ok((node.trim().to_string(), host.trim().trim_matches(['[', ']']).to_string()))
    })?;
    Ok(lines.into_iter().collect())
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// A node on loopback stays there. Any other listens on all its host's addresses, since the one that its peers
/// use may be a name, or translated on the way.
fn listen(node: &Node, port: usize) -> SocketAddr {
    let ip = match node.host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if is_loopback(&node.host) => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, node.ports[port])
}

struct Member<'a> {
    node: &'a Node,
    keys: SignerKeys,
    custodian: CustodianKey,
}

impl<'a> Member<'a> {
    fn generate(node: &'a Node) -> Self {
        Self { node, keys: SignerKeys::generate(), custodian: CustodianKey::generate() }
    }

    fn card(&self) -> Card {
        let Self { node, keys, custodian } = self;
        Card::new(
            &node.name,
            &node.address(node.ports[0]),
            &keys.identity,
            keys.newest_encryption(),
            &custodian.0,
        )
    }

    /// The custodian's key is cold even here: it lies outside the signer's folder, and no bundle takes it.
    fn save(&self, dir: &Path, custodians: &Passphrase) -> Result<()> {
        let file = dir.join(CUSTODIANS).join(format!("{}.key", self.node.name));
        self.custodian.create(file, custodians, WorkFactor::DEVNET)?;
        save_key(dir, self.node, &self.keys)
    }
}

fn describe_replica(node: &Node, key: &ReplicaKey) -> Replica {
    Replica {
        name: node.name.clone(),
        key: bulletin::ReplicaKey::from_bytes(*key.0).public(),
        peer_address: node.address(node.ports[0]),
        client_address: node.address(node.ports[1]),
    }
}

fn new_passphrase(folder: &Path) -> Result<Passphrase> {
    let passphrase = Passphrase::new(random_word());
    passphrase.save(folder.join(PASSPHRASE))?;
    Ok(passphrase)
}

fn save_key(dir: &Path, node: &Node, key: &impl KeyFile) -> Result<()> {
    let folder = dir.join(&node.name);
    Ok(key.create(folder.join(KEY_FILE), &new_passphrase(&folder)?, WorkFactor::DEVNET)?)
}

fn save_config(dir: &Path, node: &Node, config: &impl Serialize) -> Result<()> {
    Ok(fs::write(dir.join(&node.name).join(CONFIG), toml::to_string(config)?)?)
}

fn genesis_file() -> PathBuf {
    Path::new("..").join(GENESIS)
}

fn replica_config(node: &Node, follower: &follower::Config, regions: bool) -> follower::replica::Config {
    use follower::replica::{Config, Preset};
    let [peers, clients, metrics] = [0, 1, 2].map(|port| listen(node, port));
    Config {
        passphrase_file: Some(PASSPHRASE.into()),
        timing: if regions { Preset::Regions } else { Preset::OneSite },
        follower: follower.clone(),
        ..Config::new(genesis_file(), KEY_FILE.into(), DATA.into(), peers, clients, metrics)
    }
}

fn signer_config(node: &Node, follower: &follower::Config, ledger: String) -> signer::Config {
    signer::Config {
        passphrase_file: Some(PASSPHRASE.into()),
        follower: follower.clone(),
        ..signer::Config::new(
            genesis_file(),
            KEY_FILE.into(),
            DATA.into(),
            listen(node, 0),
            listen(node, 1),
            ledger,
        )
    }
}

fn gateway_config(node: &Node, follower: &follower::Config) -> gateway::Config {
    gateway::Config {
        follower: follower.clone(),
        ..gateway::Config::new(listen(node, 0), genesis_file(), DATA)
    }
}
