//! A signer that stops by itself. This is a binary of its own, as a signer takes over its process's signals.

#![allow(clippy::disallowed_methods, reason = "tests may touch the disk")]

use std::{fs, net::TcpListener};

use federation::{
    Card, Committee, Params,
    genesis::{Charter, Replica},
};
use keys::{CustodianKey, KeyFile, Passphrase, ReplicaKey, SignerKeys, WorkFactor};
use service::DataDir;

/// Its ports go only with its last thread. A successor that got the folder before that could not listen.
#[test]
fn a_signer_that_has_stopped_keeps_its_folder_until_its_process_ends() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    let (keys, passphrase) = (SignerKeys::generate(), Passphrase::new("test"));
    keys.create(path("key"), &passphrase, WorkFactor::DEVNET).unwrap();
    passphrase.save(path("passphrase")).unwrap();
    let card = Card::new("s1", "s:1", &keys.identity, keys.newest_encryption(), &CustodianKey::generate().0);
    let replica = Replica {
        name: "b1".into(),
        key: bulletin::ReplicaKey::from_bytes(*ReplicaKey::generate().0).public(),
        peer_address: "p:1".into(),
        client_address: "c:1".into(),
        provider: None,
    };
    let charter = Charter {
        rules: federation::RULES,
        network: bitcoin::Network::Regtest,
        params: Params::default(),
        balances: None,
        replicas: vec![replica],
        committee: Committee::new(vec![card], None, None),
    };
    fs::write(path("genesis"), charter.to_toml()).unwrap();

    // The first thing that can stop it once it has the folder is a port that is taken.
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = squatter.local_addr().unwrap();
    let mut config =
        signer::Config::new(path("genesis"), path("key"), path("data"), taken, taken, String::new());
    config.passphrase_file = Some(path("passphrase"));
    let error = signer::run(&config, &path("config")).unwrap_err().to_string();
    assert!(error.contains("the port is in use"), "{error}");
    assert!(DataDir::is_locked(path("data")));
}
