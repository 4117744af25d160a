//! Each role's config, as a devnet writes it. Paths start at the node's own folder.

use std::path::{Path, PathBuf};

use super::{
    Node,
    funding::SPONSOR_COINS,
    layout::{DATA, GENESIS, KEY_FILE, PASSPHRASE},
    placement::listen,
};

pub(super) fn genesis_file() -> PathBuf {
    Path::new("..").join(GENESIS)
}

pub(super) fn replica_config(node: &Node, follower: &follower::Config, regions: bool) -> replica::Config {
    use replica::{Config, Preset};
    let [peers, clients, metrics] = [0, 1, 2].map(|port| listen(node, port));
    Config {
        passphrase_file: Some(PASSPHRASE.into()),
        timing: if regions { Preset::Regions } else { Preset::OneSite },
        follower: follower.clone(),
        ..Config::new(genesis_file(), KEY_FILE.into(), DATA.into(), peers, clients, metrics)
    }
}

pub(super) fn signer_config(node: &Node, follower: &follower::Config, ledger: String) -> signer::Config {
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

pub(super) fn sponsor_config(
    node: &Node,
    follower: &follower::Config,
    ledger: String,
) -> sponsor::process::Config {
    use sponsor::process::Config;
    Config {
        passphrase_file: Some(PASSPHRASE.into()),
        coins: SPONSOR_COINS,
        follower: follower.clone(),
        ..Config::new(genesis_file(), KEY_FILE.into(), DATA.into(), listen(node, 0), ledger)
    }
}

pub(super) fn gateway_config<'a>(
    node: &Node,
    follower: &follower::Config,
    sponsors: impl Iterator<Item = &'a Node>,
) -> gateway::Config {
    gateway::Config {
        sponsors: sponsors.map(|it| (it.name.clone(), it.address(it.ports[0]))).collect(),
        follower: follower.clone(),
        ..gateway::Config::new(listen(node, 0), genesis_file(), DATA)
    }
}
