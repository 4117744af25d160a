//! Writes a new devnet's folder: genesis, keys, one config for each node, and the manifest last.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use federation::{
    Card, Committee, Genesis,
    genesis::{BalancesFile, Charter, Replica},
};
use follower::Recovery;
use keys::{CustodianKey, KeyFile, Passphrase, ReplicaKey, SignerKeys, SponsorKey, WorkFactor};
use rayon::prelude::*;
use serde::Serialize;
use service::Ports;
use sponsor::HotKey;

use super::{
    Manifest, Node, Options, Role, Usage,
    configs::{gateway_config, genesis_file, replica_config, signer_config, sponsor_config},
    layout::{
        BALANCES, CARDS, COINS, CONFIG, CUSTODIANS, DATA, DEPOSITORS, GENESIS, KEY_FILE, MANIFEST,
        PASSPHRASE, REPLICA_CARDS,
    },
    ledger_of,
    money::Money,
    placement::{listen, place_nodes},
};

/// Returns the reservation of the ports, if it chose them.
pub(super) fn init(dir: &Path, options: &Options) -> Result<Option<Ports>> {
    ensure!(!dir.join(MANIFEST).exists(), "{} already holds a devnet", dir.display());
    let (nodes, ports) = place_nodes(options)?;
    let password = random_word();
    let ledger = ledger::Config::new(listen(&nodes[0], 0), &password, DATA);
    let Money { coins, balances, depositors } = Money::of(options)?;
    let (params, ledger) = options.parameters(ledger, coins.len())?;
    let of = |role| nodes.iter().filter(move |node| node.role == role);
    let signers: Vec<Member> = of(Role::Signer).map(Member::generate).collect();
    let replicas: Vec<_> = of(Role::Bulletin).map(|node| (node, ReplicaKey::generate())).collect();
    let sponsors: Vec<_> = of(Role::Sponsor).map(|node| (node, SponsorKey::generate())).collect();
    let cards: Vec<Card> = signers.iter().map(Member::card).collect();
    let replica_cards: Vec<Replica> =
        replicas.iter().map(|(node, key)| describe_replica(node, key)).collect();
    let committee = Committee::new(cards[..options.signers.into()].to_vec(), options.threshold, None);
    committee.check().map_err(|error| Usage(error.to_string()))?;

    let (balances, balances_bytes) = BalancesFile::encode(BALANCES, balances)?;
    let charter = Charter {
        rules: federation::RULES,
        network: bitcoin::Network::Regtest,
        params,
        balances: Some(balances),
        replicas: replica_cards[..options.replicas.into()].to_vec(),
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
    if options.addresses > 0 {
        fs::write(dir.join(super::layout::ADDRESSES), options.addresses.to_string())?;
    }
    fs::write(dir.join(DEPOSITORS), serde_json::to_vec(&depositors)?)?;
    fs::write(dir.join(CARDS), serde_json::to_vec_pretty(&cards)?)?;
    fs::write(dir.join(REPLICA_CARDS), serde_json::to_vec_pretty(&replica_cards)?)?;
    let custodians = new_passphrase(&dir.join(CUSTODIANS))?;
    signers.par_iter().try_for_each(|member| member.save(dir, &custodians))?;
    replicas.par_iter().try_for_each(|(node, key)| save_key(dir, node, key))?;
    sponsors.par_iter().try_for_each(|(node, key)| save_key(dir, node, key))?;

    let login = |user: &str, to: &Node| format!("http://{user}:{password}@{}", to.address(to.ports[0]));
    let ledger_url = |node: &Node| login(&node.name, ledger_of(node, &nodes));
    let call_ms = options.own_call_ms()?;
    let ledger_config = |node: &Node| ledger::Config {
        listen: listen(node, 0),
        provider: node
            .provider
            .and(call_ms)
            .map(|call_ms| ledger::ProviderNode::new(ledger_url(node), call_ms)),
        ..ledger.clone()
    };
    let follower = follower::Config {
        recovery: Some(Recovery { sources: of(Role::Bulletin).map(Node::url).collect() }),
        ..follower::Config::new(genesis_file())
    };
    for node in &nodes {
        match node.role {
            Role::Ledger => save_config(dir, node, &ledger_config(node)),
            Role::Bulletin => save_config(dir, node, &replica_config(node, &follower, options.has_regions())),
            Role::Signer => save_config(dir, node, &signer_config(node, &follower, ledger_url(node))),
            Role::Gateway => save_config(dir, node, &gateway_config(node, &follower, of(Role::Sponsor))),
            Role::Sponsor => save_config(dir, node, &sponsor_config(node, &follower, ledger_url(node))),
        }?;
    }
    let manifest = Manifest {
        federation_id: Genesis::parse(&genesis)?.id,
        genesis: GENESIS.into(),
        ledger: login("user", &nodes[0]),
        gateways: of(Role::Gateway).map(Node::url).collect(),
        sponsors: sponsors.iter().map(|(_, key)| wallet_address(key)).collect(),
        nodes: nodes.clone(),
    };
    manifest.save(dir)?;
    Ok(ports)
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
        Card::new(&node.name, &node.place(), &keys.identity, keys.newest_encryption(), &custodian.0)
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
        provider: node.provider.map(Into::into),
    }
}

fn wallet_address(key: &SponsorKey) -> String {
    let address = bitcoin::Address::from_script(HotKey::new(&key.0).script(), bitcoin::Network::Regtest);
    address.expect("it is a taproot script").to_string()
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

/// Random text for a password or a passphrase.
fn random_word() -> String {
    format!("{:032x}", rand::random::<u128>())
}
