//! The Zcash Foundation's `frost-secp256k1-tr`. It leaves encrypting shares to its caller, and is not charged
//! for that here, nor for a taproot tweak.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use cpu_time::ThreadTime;
use frost_secp256k1_tr::keys::{KeyPackage, PublicKeyPackage, dkg};
use frost_secp256k1_tr::{Identifier, SigningPackage, aggregate, round1, round2};
use rand::seq::SliceRandom;
use rand::thread_rng;

pub struct Committee {
    key: PublicKeyPackage,
    shares: Vec<KeyPackage>,
}

impl Committee {
    pub fn generate(t: u16, n: u16) -> Result<(Self, Duration)> {
        let start = ThreadTime::now();
        let (mut members, mut broadcast) = (Vec::new(), Vec::new());
        for index in 1..=n {
            let me = Identifier::try_from(index)?;
            let (secret, package) = dkg::part1(me, n, t, thread_rng())?;
            members.push((me, secret));
            broadcast.push((me, package.serialize()?));
        }

        let (mut waiting, mut inboxes) = (Vec::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (me, secret) in members {
            let mut commitments = BTreeMap::new();
            for (dealer, bytes) in broadcast.iter().filter(|(dealer, _)| *dealer != me) {
                commitments.insert(*dealer, dkg::round1::Package::deserialize(bytes)?);
            }
            let (secret, shares) = dkg::part2(secret, &commitments)?;
            for (to, share) in shares {
                inboxes
                    .entry(to)
                    .or_default()
                    .insert(me, dkg::round2::Package::deserialize(&share.serialize()?)?);
            }
            waiting.push((me, secret, commitments));
        }

        let (mut key, mut shares) = (None, Vec::new());
        for (me, secret, commitments) in waiting {
            let (share, public) = dkg::part3(&secret, &commitments, &inboxes[&me])?;
            shares.push(share);
            key = Some(public);
        }
        Ok((Self { key: key.context("no members")?, shares }, start.elapsed()))
    }

    pub fn sign(&self) -> Result<()> {
        let threshold = usize::from(*self.shares[0].min_signers());
        let signers: Vec<_> = self.shares.choose_multiple(&mut thread_rng(), threshold).collect();

        let (mut nonces, mut commitments) = (Vec::new(), BTreeMap::new());
        for share in &signers {
            let (secret, public) = round1::commit(share.signing_share(), &mut thread_rng());
            nonces.push(secret);
            commitments
                .insert(*share.identifier(), round1::SigningCommitments::deserialize(&public.serialize()?)?);
        }
        let package = SigningPackage::new(commitments, &rand::random::<[u8; 32]>());
        let request = package.serialize()?;

        let mut partials = BTreeMap::new();
        for (share, nonce) in signers.iter().zip(&nonces) {
            let partial = round2::sign(&SigningPackage::deserialize(&request)?, nonce, share)?;
            partials.insert(*share.identifier(), round2::SignatureShare::deserialize(&partial.serialize())?);
        }
        // This verifies the signature.
        aggregate(&package, &partials, &self.key)?;
        Ok(())
    }
}
