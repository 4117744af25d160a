//! A dealer's shares for members that have not checked them, encrypted so that anyone can check them instead.
//!
//! This is the cut-and-choose verifiable encryption of Camenisch and Damgård (ASIACRYPT 2000), for the discrete
//! logarithm of `Y = share·G`, with hashed ElGamal as the cipher. `docs/protocol.md` has the bytes.
//!
//! 1. In each of [`ROUNDS`] rounds the dealer draws a key `e`. For a member with the encryption key `K`, it derives a
//!    pad from `e·K`, and commits to `e·G` and `pad·G`.
//! 2. A hash of all the commitments chooses [`SEALED`] rounds. For those, the dealer gives `share + pad`, which anyone
//!    can check against `Y + pad·G`. For all the others it gives `e`, which shows that the pad is the member's to derive.
//! 3. The member derives the pad of a sealed round, and takes it off. That fails in every sealed round only if the dealer
//!    cheated in exactly the rounds that the hash went on to choose.

use std::collections::BTreeSet;

use k256::Scalar;
use rand::{CryptoRng, RngCore};
use secp256k1::{Parity, XOnlyPublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Context, Dealing, Share, Tables, polynomial::Polynomial};
use crate::arithmetic::{arithmetic, xy};
use crate::curve::{Point, PublicScalar, SecretScalar, random_bytes};
use crate::hash::Hasher;
use crate::{MemberIndex, MemberSet, Secret};

/// There are more than 2^129 ways to choose [`SEALED`] of these. More rounds take longer to check, and let fewer be sealed.
const ROUNDS: usize = 192;
/// Each takes 32 bytes for every member, on the log.
const SEALED: usize = 36;

const PAD: &str = "ledgerline/keygen/escrow-pad/v1";

/// What a round's key is derived from.
type Seed = [u8; 16];

/// One dealer's shares for some of the members. Having the right form does not make it [valid](Escrow::is_valid).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Escrow {
    members: MemberSet,
    challenge: [u8; 32],
    /// The rounds that the challenge opens, in order.
    seeds: Vec<Seed>,
    /// The others, in order.
    sealed: Vec<Sealed>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sealed {
    /// The x coordinate of `e·G`.
    round_key: [u8; 32],
    /// `share + pad`, for each member in order.
    ciphertexts: Vec<PublicScalar>,
}

/// All that the dealer knows of one round.
pub(super) struct Round {
    seed: Zeroizing<Seed>,
    round_key: [u8; 32],
    pub pads: Vec<SecretScalar>,
}

/// What an escrow is about. Every hash in it is bound to all of this.
pub(super) struct Subject {
    hash: [u8; 32],
    members: MemberSet,
    /// Each member's encryption key, in order.
    keys: Vec<Point>,
}

impl Escrow {
    /// Roughly how many curve multiplications it takes to make or check one, for each member that it is for.
    pub const WEIGHT_PER_MEMBER: usize = 2 * ROUNDS;

    /// The escrow of `members`' shares of the caller's own dealing. `None` if `secret` did not make that dealing.
    pub fn new(
        context: &Context,
        dealing: &Dealing,
        members: MemberSet,
        secret: &Secret,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Option<Self> {
        Self::made_with(context, dealing, members, &secret.scalar(), rng)
    }

    /// The same for a dealing that [reshared](Dealing::reshare) this share.
    pub fn of_reshared(
        context: &Context,
        dealing: &Dealing,
        members: MemberSet,
        share: &Share,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Option<Self> {
        Self::made_with(context, dealing, members, &share.scalar, rng)
    }

    fn made_with(
        context: &Context,
        dealing: &Dealing,
        members: MemberSet,
        secret: &SecretScalar,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Option<Self> {
        let (subject, polynomial) =
            (Subject::new(context, dealing, members)?, dealing.polynomial(context, secret)?);
        Some(subject.prove(&polynomial, subject.draw_rounds(&polynomial, rng)))
    }

    /// Whose shares it holds.
    pub fn members(&self) -> MemberSet {
        self.members
    }

    /// The form that goes on the log.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes =
            [&self.members.0.to_be_bytes()[..], &self.challenge, self.seeds.as_flattened()].concat();
        for round in &self.sealed {
            bytes.extend(round.round_key);
            bytes.extend(round.ciphertexts.iter().flat_map(|ciphertext| ciphertext.to_bytes()));
        }
        bytes
    }

    /// Reads an escrow, with no curve arithmetic. `None` if its length is wrong or a number is out of range.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (members, bytes) = bytes.split_first_chunk()?;
        let (challenge, bytes) = bytes.split_first_chunk()?;
        let (seeds, bytes) = bytes.split_at_checked((ROUNDS - SEALED) * size_of::<Seed>())?;
        let members = MemberSet(u128::from_be_bytes(*members));
        let words_per_round = 1 + members.len();
        if bytes.len() != SEALED * words_per_round * 32 {
            return None;
        }
        let sealed = bytes.as_chunks().0.chunks(words_per_round).map(|words| {
            let ciphertexts = words[1..].iter().map(PublicScalar::from_bytes).collect::<Option<_>>()?;
            Some(Sealed { round_key: words[0], ciphertexts })
        });
        let seeds = seeds.as_chunks().0.to_vec();
        Some(Self { members, challenge: *challenge, seeds, sealed: sealed.collect::<Option<_>>()? })
    }

    /// Whether each of its members can open from it the share that `dealing` commits to. It needs no secret.
    pub fn is_valid(&self, context: &Context, dealing: &Dealing) -> bool {
        self.is_valid_by(&Tables::default(), context, dealing)
    }

    /// The same, for one of many checks that share these tables.
    pub fn is_valid_by(&self, tables: &Tables, context: &Context, dealing: &Dealing) -> bool {
        self.rebuild_challenge(tables, context, dealing) == Some(self.challenge)
    }

    /// All that it multiplies is public, so it can take the faster ways.
    fn rebuild_challenge(&self, tables: &Tables, context: &Context, dealing: &Dealing) -> Option<[u8; 32]> {
        let (subject, committed) = (Subject::new(context, dealing, self.members)?, dealing.commitments());
        let sealed_numbers = sealed_rounds(&self.challenge);
        let opened_numbers = Vec::from_iter((0..ROUNDS).filter(|number| !sealed_numbers.contains(number)));
        if (self.seeds.len(), self.sealed.len()) != (opened_numbers.len(), SEALED) {
            return None;
        }

        // Each round's key, and its commitments to the members' pads.
        let mut rounds = vec![([0; 32], Vec::new()); ROUNDS];
        let secrets = opened_numbers.iter().zip(&self.seeds);
        let secrets =
            Vec::from_iter(secrets.map(|(number, seed)| *subject.round_secret(*number, seed).expose()));
        for (number, round_key) in opened_numbers.iter().zip(arithmetic().multiples_of_generator(&secrets)) {
            rounds[*number].0 = round_key?.x();
        }
        for (number, round) in sealed_numbers.iter().zip(&self.sealed) {
            rounds[*number].0 = round.round_key;
        }

        let hashers = Vec::from_iter(opened_numbers.iter().map(|number| subject.hasher(PAD, *number)));
        for (place, (member, key)) in self.members.iter().zip(&subject.keys).enumerate() {
            let shared =
                opened_numbers.iter().zip(&hashers).zip(arithmetic().multiples(tables, *key, &secrets));
            let pad = |((number, hasher), shared): ((&usize, &Hasher), Option<Point>)| {
                Some(pad(hasher.clone(), member, &rounds[*number].0, shared?))
            };
            let mut scalars: Vec<_> = shared.map(pad).collect::<Option<_>>()?;
            for round in &self.sealed {
                scalars.push(round.ciphertexts.get(place)?.0);
            }
            let multiples = arithmetic().multiples_of_generator(&scalars);
            let (pads, sums) = multiples.split_at(opened_numbers.len());
            let minus_image = Point::from_affine(&(-committed.image_of(member)).to_affine());
            let sealed_pads = add_to_each(sums, minus_image);
            for (number, pad) in
                opened_numbers.iter().zip(pads).chain(sealed_numbers.iter().zip(&sealed_pads))
            {
                rounds[*number].1.push(*pad);
            }
        }
        let add = |hasher, (round_key, pads): (_, Vec<_>)| commit(hasher, &round_key, pads.into_iter());
        Some(rounds.into_iter().fold(subject.commitments(), add).finish())
    }

    /// `me`'s share of `dealing`. A valid escrow that holds it always gives it, and nothing ever gives a wrong one.
    pub(super) fn open(
        &self,
        context: &Context,
        dealing: &Dealing,
        me: MemberIndex,
        secret: &Secret,
    ) -> Option<SecretScalar> {
        let place = self.members.iter().position(|member| member == me)?;
        let (subject, committed) = (Subject::new(context, dealing, self.members)?, dealing.commitments());
        sealed_rounds(&self.challenge).into_iter().zip(&self.sealed).find_map(|(number, round)| {
            let round_key =
                Point::from_key(XOnlyPublicKey::from_slice(&round.round_key).ok()?.public_key(Parity::Even));
            let pad = subject.pad(number, me, &round.round_key, secret.scalar().times(round_key)?);
            let share = SecretScalar::new(round.ciphertexts.get(place)?.0 - pad.expose());
            committed.commits_to(me, &share).then_some(share)
        })
    }
}

impl Subject {
    /// `None` if one of the `members` is not in the committee.
    pub fn new(context: &Context, dealing: &Dealing, members: MemberSet) -> Option<Self> {
        let hash = Hasher::new("ledgerline/keygen/escrow/v1")
            .with(context.hash())
            .with(dealing.dealer().to_bytes())
            .with(dealing.to_bytes())
            .with(members.0.to_be_bytes())
            .finish();
        let keys = members.iter().map(|member| context.encryption_key(member)).collect::<Option<_>>()?;
        Some(Self { hash, members, keys })
    }

    /// P5: a seed that was sealed in one escrow and opened in another would reveal the shares. So all seeds are hashed
    /// from the subject, a secret and one draw. A generator that repeats itself can at worst give the same escrow again.
    pub fn draw_rounds(&self, polynomial: &Polynomial, rng: &mut (impl RngCore + CryptoRng)) -> Vec<Round> {
        let (secret, fresh) = (polynomial.0[0].to_bytes(), random_bytes(rng));
        let draw = |number| {
            let hash = self.hasher("ledgerline/keygen/escrow-seed/v1", number).with(&secret).with(&fresh);
            let hash = Zeroizing::new(hash.finish());
            Zeroizing::new(*hash.first_chunk().expect("a seed is shorter than a hash"))
        };
        let keys: Vec<_> = (0..ROUNDS).map(|number| self.round_secret(number, &draw(number))).collect();
        let terms: Vec<_> = keys.iter().flat_map(|e| self.keys.iter().map(move |key| (e, *key))).collect();
        // P5: only a fault gives infinity. Skipping it would seal one round with the key of the next, which may be opened.
        let mut shared_points = arithmetic().secrets_times(&terms).map(|it| it.expect("a hash is not zero"));
        let round = |(number, round_key): (_, Option<Point>)| {
            let round_key = round_key.expect("a hash is not zero").x();
            let pad = |(member, shared)| self.pad(number, member, &round_key, shared);
            let pads = self.members.iter().zip(&mut shared_points).map(pad).collect();
            Round { seed: draw(number), round_key, pads }
        };
        arithmetic().secrets_times_generator(&keys).into_iter().enumerate().map(round).collect()
    }

    /// Commits to the rounds, and answers the challenge that comes of that. It uses the rounds up.
    pub fn prove(&self, polynomial: &Polynomial, rounds: Vec<Round>) -> Escrow {
        let mut pads =
            arithmetic().secrets_times_generator(rounds.iter().flat_map(|it| &it.pads)).into_iter();
        let add = |hasher, it: &Round| commit(hasher, &it.round_key, pads.by_ref().take(it.pads.len()));
        let challenge = rounds.iter().fold(self.commitments(), add).finish();
        let shares: Vec<_> = self.members.iter().map(|member| polynomial.share_of(member)).collect();
        let is_sealed = sealed_rounds(&challenge);
        let mut escrow = Escrow { members: self.members, challenge, seeds: Vec::new(), sealed: Vec::new() };
        for (number, round) in rounds.into_iter().enumerate() {
            if is_sealed.contains(&number) {
                let sums = shares.iter().zip(&round.pads).map(|(share, pad)| *share.expose() + pad.expose());
                let ciphertexts = sums.map(PublicScalar).collect();
                escrow.sealed.push(Sealed { round_key: round.round_key, ciphertexts });
            } else {
                escrow.seeds.push(*round.seed);
            }
        }
        escrow
    }

    fn round_secret(&self, number: usize, seed: &Seed) -> SecretScalar {
        SecretScalar::new(self.hasher("ledgerline/keygen/escrow-key/v1", number).with(seed).scalar())
    }

    fn pad(&self, number: usize, member: MemberIndex, round_key: &[u8; 32], shared: Point) -> SecretScalar {
        SecretScalar::new(pad(self.hasher(PAD, number), member, round_key, shared))
    }

    fn hasher(&self, tag: &str, number: usize) -> Hasher {
        Hasher::new(tag).with(self.hash).with((number as u32).to_be_bytes())
    }

    /// The start of the hash that takes every round's commitments, and gives the challenge.
    fn commitments(&self) -> Hasher {
        Hasher::new("ledgerline/keygen/escrow-challenge/v1").with(self.hash)
    }
}

/// Only x coordinates go in, so it does not matter which of the two points with this `round_key` was used.
fn pad(round: Hasher, member: MemberIndex, round_key: &[u8; 32], shared: Point) -> Scalar {
    round.with(member.to_bytes()).with(round_key).with(shared.x()).scalar()
}

/// The sums share one inversion, unless a term is infinity.
fn add_to_each(points: &[Option<Point>], term: Option<Point>) -> Vec<Option<Point>> {
    match points.iter().map(|point| Some(vec![(*point)?, term?])).collect::<Option<Vec<_>>>() {
        Some(pairs) => arithmetic().sums(&pairs),
        None => points.iter().map(|point| Point::sum(point.iter().chain(&term))).collect(),
    }
}

/// Both coordinates of each `pad·G` go in: with x alone, a dealer could give `share − pad`. Infinity is all zeros.
fn commit(commitments: Hasher, round_key: &[u8; 32], pads: impl Iterator<Item = Option<Point>>) -> Hasher {
    pads.map(xy).fold(commitments.with(round_key), Hasher::with)
}

/// The first [`SEALED`] different round numbers in a stream of bytes, which makes every choice as likely as any other.
fn sealed_rounds(challenge: &[u8; 32]) -> BTreeSet<usize> {
    let hasher = Hasher::new("ledgerline/keygen/escrow-choice/v1").with(challenge);
    let stream = (0u32..).flat_map(|counter| hasher.clone().with(counter.to_be_bytes()).finish());
    let mut numbers = stream.map(usize::from).filter(|number| *number < ROUNDS);
    let mut chosen = BTreeSet::new();
    while chosen.len() < SEALED {
        chosen.extend(numbers.next());
    }
    chosen
}
