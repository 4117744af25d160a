//! `schnorr_fun`, with its `encpedpop` key generation.
//!
//! Its members check only a sum of the dealings that a coordinator makes, so they cannot name a bad dealer. Like
//! ours, each one works out all verification shares, which it needs to find a liar when it coordinates.

use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cpu_time::ThreadTime;
use postcard::{from_bytes, to_stdvec};
use rand::seq::SliceRandom;
use rand::thread_rng;
use schnorr_fun::Message;
use schnorr_fun::frost::chilldkg::Party;
use schnorr_fun::frost::chilldkg::encpedpop::{Contributor, Coordinator, ShareReceiver};
use schnorr_fun::frost::{self, Frost, PairedSecretShare, SharedKey};
use schnorr_fun::fun::nonce::Deterministic;
use schnorr_fun::fun::{KeyPair, prelude::*};
use sha2::Sha256;

pub struct Committee {
    frost: Frost<Sha256, Deterministic<Sha256>>,
    key: SharedKey<EvenY>,
    shares: Vec<PairedSecretShare<EvenY>>,
}

impl Committee {
    pub fn generate(t: u16, n: u16) -> Result<(Self, Duration)> {
        let (t, n, rng) = (t.into(), n.into(), &mut thread_rng());
        let frost = frost::new_with_deterministic_nonces::<Sha256>();
        let pairs: Vec<KeyPair> = (0..n).map(|_| KeyPair::new(Scalar::random(rng))).collect();
        let keys: Vec<_> = pairs.iter().map(KeyPair::public_key).collect();

        let start = ThreadTime::now();
        let (mut coordinator, mut members) = (Coordinator::new(t, 0, n), Vec::new());
        for me in 0..n {
            let (member, input) =
                Contributor::<ShareReceiver>::gen_keygen_input(&frost.schnorr, t, 0, &keys, me, rng)?;
            coordinator.add_input(&frost.schnorr, Party::Receiver(me), from_bytes(&to_stdvec(&input)?)?)?;
            members.push(member);
        }
        let sum = to_stdvec(&coordinator.finish().context("a dealing is missing")?)?;
        let (mut key, mut shares) = (None, Vec::new());
        for (member, pair) in members.into_iter().zip(&pairs) {
            let (verified, share) = member.verify_agg_input(&frost.schnorr, from_bytes(&sum)?, pair)?;
            let key = key.insert(verified.shared_key().into_xonly());
            for (index, _) in verified.receiver_keys() {
                black_box(key.verification_share(index));
            }
            shares.push(share.into_xonly());
        }
        Ok((Self { frost, key: key.context("no members")?, shares }, start.elapsed()))
    }

    pub fn sign(&self) -> Result<()> {
        let Self { frost, key, shares } = self;
        let signers: Vec<_> = shares.choose_multiple(&mut thread_rng(), key.threshold()).collect();
        let message: [u8; 32] = rand::random();
        let message = Message::raw(&message);

        let nonces: Vec<_> = signers.iter().map(|_| frost.gen_nonce(&mut thread_rng())).collect();
        let mut public = BTreeMap::new();
        for (share, nonce) in signers.iter().zip(&nonces) {
            public.insert(share.index(), from_bytes(&to_stdvec(&nonce.public())?)?);
        }
        let session = frost.coordinator_sign_session(key, public, message);
        // A batch would carry the set of signers only once, so it is not charged for encoding that.
        let (parties, request): (BTreeSet<_>, _) = (session.parties(), to_stdvec(&session.agg_binonce())?);

        let mut partials = Vec::new();
        for (share, nonce) in signers.iter().zip(nonces) {
            let mine =
                frost.party_sign_session(share.public_key(), parties.clone(), from_bytes(&request)?, message);
            partials.push(from_bytes(&to_stdvec(&mine.sign(share, nonce))?)?);
        }
        let signature = session.combine_signature_shares(partials);
        ensure!(frost.schnorr.verify(&key.public_key(), message, &signature), "a bad signature");
        Ok(())
    }
}
