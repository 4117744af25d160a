//! P5: no node's memory, disk, log or messages hold a signing key, or any share but the node's own.
//!
//! This test is the only code in the project that puts a key together.

use std::{collections::BTreeMap, fs};

use anyhow::Result;
use bitcoin::{
    hex::FromHex,
    key::{Keypair, TapTweak},
    secp256k1::SECP256K1,
};
use federation::{State, epochs::EpochRecord};
use harness::{Devnet, Options, Recorder, Rotation, evidence, load::Profile, network::Wiretap};
use k256::{Scalar, elliptic_curve::PrimeField};
use rayon::prelude::*;

use crate::{
    CUSTODY,
    scan::{Found, Scanner},
};

/// Something to look for.
struct Needle {
    name: String,
    scalar: Scalar,
    /// The one node whose memory may hold it.
    owner: Option<String>,
    /// Whether its owner is signing with it, so that the scan must find it there.
    in_use: bool,
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_holds_a_key_or_another_nodes_share() -> Result<()> {
    let devnet = Devnet::scratch(
        CUSTODY,
        &Options { signers: 7, spares: 2, ..Options::quick() }.with("snapshot_interval", 100),
    )?;
    let wiretap = Wiretap::install(&devnet)?;
    for name in devnet.names(harness::Role::Signer) {
        evidence::misbehave(&devnet, &name, &[""; 0])?;
    }
    devnet.up().await?;
    let recorder = Recorder::through(&devnet, &wiretap.gateways).await?;
    let load = recorder.load(Profile::default()).await?;

    // With no blocks, the first scan finds the federation in mid-handover, with both keys in use.
    devnet.ledger().mining(0).await?;
    let rotation = devnet.rotate(&Rotation { min_ready: Some(7), ..Rotation::to("s3-s9")? }).await?;
    let state = recorder.await_activation(&rotation).await?;
    scan_nodes(&devnet, &needles(&devnet, &state))?;
    devnet.ledger().mining(250).await?;
    let state = recorder.await_handover(&rotation).await?;
    load.stop().await;
    let history = recorder.finish().await?;
    assert_eq!(harness::check(&history), []);
    let needles = needles(&devnet, &state);
    scan_nodes(&devnet, &needles)?;

    let (scanner, streams) = (Scanner::new(needles.iter().map(|it| it.scalar)), wiretap.streams());
    let in_messages: Found = streams.par_iter().flat_map(|stream| scanner.bytes(stream)).collect();
    assert_eq!(names(&needles, in_messages), [""; 0], "in messages");

    // The same scans do find what is known to be there: an account that a client named, and the exported shares.
    let account =
        Scanner::new([scalar(history.exchanges[0].request.account.to_string().as_str())].into_iter());
    assert!(streams.iter().any(|stream| account.bytes(stream).contains(&(0, true))));
    // A running replica deletes its old votes under the scan.
    devnet.kill("b1").await?;
    assert!(account.disk(&devnet.dir().join("b1"))?.contains(&(0, true)));
    assert_eq!(scanner.disk(&evidence::shares_file(&devnet, "s5"))?.len(), 2);
    Ok(())
}

fn scan_nodes(devnet: &Devnet, needles: &[Needle]) -> Result<()> {
    let (scanner, running) = (Scanner::new(needles.iter().map(|it| it.scalar)), devnet.processes());
    assert_eq!(running.len(), devnet.nodes().len());
    running.iter().try_for_each(|(node, _)| devnet.pause(&node.name))?;
    running.par_iter().try_for_each(|(node, pid)| {
        let (name, mut in_memory) = (&node.name, scanner.memory(*pid)?);
        let is_own = |index: usize| needles[index].owner.as_ref() == Some(name);
        for index in (0..needles.len()).filter(|index| is_own(*index) && needles[*index].in_use) {
            assert!(in_memory.contains(&(index, true)), "the scan misses {}", needles[index].name);
        }
        in_memory.retain(|(index, _)| !is_own(*index));
        assert_eq!(names(needles, in_memory), [""; 0], "in the memory of {name}");
        let on_disk = scanner.disk(&devnet.dir().join(name))?;
        assert_eq!(names(needles, on_disk), [""; 0], "on the disk or in the log of {name}");
        anyhow::Ok(())
    })?;
    running.iter().try_for_each(|(node, _)| devnet.resume(&node.name))
}

fn names(needles: &[Needle], found: Found) -> Vec<&str> {
    found.into_iter().map(|(index, _)| needles[index].name.as_str()).collect()
}

/// Every epoch's shares, and its key before and after the taproot tweak.
fn needles(devnet: &Devnet, state: &State) -> Vec<Needle> {
    let mut needles = Vec::new();
    for record in state.epochs() {
        let (epoch, shares) = (record.epoch, exported_shares(devnet, record));
        let untweaked = interpolate(&shares);
        let tweaked = Keypair::from_seckey_slice(SECP256K1, &untweaked.to_bytes()).unwrap();
        let tweaked = tweaked.tap_tweak(SECP256K1, None).to_keypair();
        assert_eq!(record.group_key, tweaked.x_only_public_key().0.into(), "these are not the key's shares");
        for (form, scalar) in [("untweaked", untweaked), ("tweaked", from_bytes(tweaked.secret_bytes()))] {
            needles.push(Needle {
                name: format!("epoch {epoch}'s {form} key"),
                scalar,
                owner: None,
                in_use: false,
            });
        }
        for (card, scalar) in record.committee.members.iter().zip(shares.into_values()) {
            let (name, owner) = (format!("{}'s share of epoch {epoch}", card.name), Some(card.name.clone()));
            needles.push(Needle { name, scalar, owner, in_use: record.retired_time.is_none() });
        }
    }
    needles
}

/// By their x.
fn exported_shares(devnet: &Devnet, record: &EpochRecord) -> BTreeMap<u64, Scalar> {
    let share = |name: &str| {
        let (lines, key) =
            (fs::read_to_string(evidence::shares_file(devnet, name)).unwrap(), record.group_key);
        scalar(lines.lines().find_map(|line| line.split_once(&format!(" {key} "))).unwrap().1)
    };
    (1..).zip(record.committee.members.iter().map(|card| share(&card.name))).collect()
}

fn interpolate(shares: &BTreeMap<u64, Scalar>) -> Scalar {
    let weight = |x: u64| -> Scalar {
        let others = shares.keys().filter(|other| **other != x).map(|other| Scalar::from(*other));
        others.map(|other| other * (other - Scalar::from(x)).invert().unwrap()).product()
    };
    shares.iter().map(|(x, share)| weight(*x) * share).sum()
}

fn scalar(hex: &str) -> Scalar {
    from_bytes(FromHex::from_hex(hex).unwrap())
}

fn from_bytes(bytes: [u8; 32]) -> Scalar {
    Scalar::from_repr(bytes.into()).unwrap()
}
