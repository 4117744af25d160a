//! Signers built with the feature `misbehave`: making them lie, and reading what they give away.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    path::PathBuf,
};

use anyhow::Result;
use bitcoin::hex::FromHex;

use crate::{
    Devnet, History,
    history::{Bait, NonceUse},
};

/// It lies outside every node's folder, so that it outlives their disks and a scan of them does not find it.
const FOLDER: &str = "evidence";
const NONCE_DIGITS: usize = 2 * 130;

/// From its next start, a signer tells these lies (perhaps none), exports its shares, and traces its nonces and baits.
pub fn misbehave(devnet: &Devnet, name: &str, lies: &[impl AsRef<str>]) -> Result<()> {
    fs::create_dir_all(devnet.dir().join(FOLDER))?;
    let lies: Vec<&str> = lies.iter().map(AsRef::as_ref).collect();
    let [shares, nonces, baits] =
        ["shares", "nonces", "baits"].map(|kind| format!("../{FOLDER}/{name}.{kind}"));
    let table = toml::toml! { lies = lies export_shares = shares trace_nonces = nonces trace_baits = baits };
    devnet.configure(name, |config| {
        config.insert("misbehave".into(), table.into());
        Ok(())
    })
}

/// The file to which a signer exports its shares.
pub fn shares_file(devnet: &Devnet, name: &str) -> PathBuf {
    devnet.dir().join(FOLDER).join(format!("{name}.shares"))
}

pub(crate) fn nonces_file(devnet: &Devnet, name: &str) -> PathBuf {
    shares_file(devnet, name).with_extension("nonces")
}

/// Adds what the signers have traced to what was seen from outside.
pub fn complete(history: History, devnet: &Devnet) -> Result<History> {
    Ok(History { nonce_uses: nonce_uses(devnet)?, baits: baits(devnet)?, ..history })
}

fn baits(devnet: &Devnet) -> Result<Vec<Bait>> {
    let files = devnet.nodes().iter().map(|node| shares_file(devnet, &node.name).with_extension("baits"));
    let mut baits = Vec::new();
    for file in files.filter(|file| file.exists()) {
        // A kill can tear a line, so only a line's end is believed.
        for (signer, answer) in fs::read_to_string(file)?.lines().filter_map(|line| line.rsplit_once(' ')) {
            baits.push(Bait { signer: signer.into(), is_signed: answer.starts_with('s') });
        }
    }
    Ok(baits)
}

/// Every answer of every signer that traces its nonces, over all its lives and copies.
fn nonce_uses(devnet: &Devnet) -> Result<Vec<NonceUse>> {
    let mut uses = Vec::new();
    for node in devnet.nodes() {
        let file = nonces_file(devnet, &node.name);
        if !file.exists() {
            continue;
        }
        for line in BufReader::new(File::open(file)?).lines() {
            // A kill can tear a line, before the answer is made. The next life's first line then follows it.
            let line = line?;
            let nonce = line.rsplit(' ').nth(1).and_then(|it| it.get(it.len().checked_sub(NONCE_DIGITS)?..));
            let nonce = nonce.map(Vec::from_hex).transpose()?;
            uses.extend(nonce.map(|nonce| NonceUse { signer: node.name.clone(), nonce }));
        }
    }
    Ok(uses)
}
