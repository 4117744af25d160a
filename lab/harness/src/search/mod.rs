//! P5: searches every node's memory, disk and log for signing keys, and for any share but the node's own.
//!
//! Signers must [give their shares away](crate::evidence) for this. It is the only code in the project that puts a key together.

mod scan;

use std::{collections::BTreeMap, fs};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{
    hex::FromHex,
    key::{Keypair, TapTweak},
    secp256k1::SECP256K1,
};
use federation::{CeremonyId, State};
use k256::{Scalar, elliptic_curve::PrimeField};
use rayon::prelude::*;
pub use scan::{Found, Scanner};

use crate::{Devnet, Role, evidence};

/// Something to look for.
struct Needle {
    name: String,
    scalar: Scalar,
    /// The one node whose memory may hold it.
    owner: Option<String>,
    /// Whether its owner is signing with it, so that the search must find it there.
    in_use: bool,
}

/// Every share that a signer has derived, and every epoch's key before and after the taproot tweak.
pub struct Secrets(Vec<Needle>);

impl Secrets {
    /// Fails unless the shares of each key, and those of its heirs, give the key in its address.
    pub fn gather(devnet: &Devnet, state: &State) -> Result<Self> {
        let (mut needles, mut sharings) = (Vec::new(), BTreeMap::<CeremonyId, BTreeMap<u64, Scalar>>::new());
        for owner in devnet.names(Role::Signer) {
            for line in fs::read_to_string(evidence::shares_file(devnet, &owner)).unwrap_or_default().lines()
            {
                let [ceremony, member, _, share] = line.split(' ').collect::<Vec<_>>()[..] else {
                    bail!("{owner} has written a malformed share");
                };
                let (ceremony, scalar) = (CeremonyId(ceremony.parse()?), scalar(FromHex::from_hex(share)?)?);
                if sharings.entry(ceremony).or_default().insert(member.parse::<u64>()? + 1, scalar).is_none()
                {
                    let in_use = state.unretired_epochs().any(|record| record.ceremony == ceremony);
                    let name = format!("{owner}'s share from ceremony {ceremony}");
                    needles.push(Needle { name, scalar, owner: Some(owner.clone()), in_use });
                }
            }
        }
        for record in state.epochs() {
            let key_of =
                |id| sharings.get(&id).map(interpolate).context("no signer has given its share away");
            let (epoch, untweaked) = (record.epoch, key_of(record.ceremony)?);
            let tweaked = Keypair::from_seckey_slice(SECP256K1, &untweaked.to_bytes())?;
            let tweaked = tweaked.tap_tweak(SECP256K1, None).to_keypair();
            ensure!(
                record.group_key == tweaked.x_only_public_key().0.into(),
                "these are not epoch {epoch}'s shares"
            );
            ensure!(key_of(state.sharing(epoch).id)? == untweaked, "epoch {epoch}'s heirs share another key");
            for (form, scalar) in [("untweaked", untweaked), ("tweaked", scalar(tweaked.secret_bytes())?)] {
                needles.push(Needle {
                    name: format!("epoch {epoch}'s {form} key"),
                    scalar,
                    owner: None,
                    in_use: false,
                });
            }
        }
        Ok(Self(needles))
    }

    /// What looks for them all.
    pub fn scanner(&self) -> Scanner {
        Scanner::new(self.0.iter().map(|needle| needle.scalar))
    }

    /// Fails if the [scanner](Self::scanner) has found anything in this place.
    pub fn expect_none(&self, found: Found, place: &str) -> Result<()> {
        let names: Vec<_> = found.into_iter().map(|(index, _)| self.0[index].name.as_str()).collect();
        ensure!(names.is_empty(), "P5 is broken: {} in {place}", names.join(", "));
        Ok(())
    }

    /// Pauses the nodes that run and searches them. Gives their number.
    pub fn search_nodes(&self, devnet: &Devnet) -> Result<usize> {
        let (scanner, running) = (self.scanner(), devnet.processes());
        running.iter().try_for_each(|(node, _)| devnet.pause(&node.name))?;
        let searched = running.par_iter().try_for_each(|(node, pid)| {
            let (name, mut in_memory) = (&node.name, scanner.memory(*pid)?);
            let is_own = |index: usize| self.0[index].owner.as_ref() == Some(name);
            for index in (0..self.0.len()).filter(|index| is_own(*index) && self.0[*index].in_use) {
                ensure!(in_memory.contains(&(index, true)), "the search misses {}", self.0[index].name);
            }
            in_memory.retain(|(index, _)| !is_own(*index));
            self.expect_none(in_memory, &format!("the memory of {name}"))?;
            self.expect_none(scanner.disk(&devnet.dir().join(name))?, &format!("the files of {name}"))
        });
        running.iter().try_for_each(|(node, _)| devnet.resume(&node.name))?;
        searched.map(|()| running.len())
    }
}

/// The shares are by their x.
fn interpolate(shares: &BTreeMap<u64, Scalar>) -> Scalar {
    let weight = |x: u64| -> Scalar {
        let others = shares.keys().filter(|other| **other != x).map(|other| Scalar::from(*other));
        others.map(|other| other * (other - Scalar::from(x)).invert().expect("they differ")).product()
    };
    shares.iter().map(|(x, share)| weight(*x) * share).sum()
}

/// The scalar with these big-endian bytes.
pub fn scalar(bytes: [u8; 32]) -> Result<Scalar> {
    Scalar::from_repr(bytes.into()).into_option().context("the number is out of range")
}
