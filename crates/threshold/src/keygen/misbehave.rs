//! What a corrupt member can do, for tests. Only the cargo feature `misbehave` builds this.
//!
//! Dealings come back as the bytes that would go on the log, since not all of them pass [`Dealing::check`].

use k256::{ProjectivePoint, Scalar};
use rand::{CryptoRng, RngCore};

use super::dealing::Body;
use super::escrow::Subject;
use super::polynomial::Polynomial;
use super::{Complaint, Context, Dealing, Escrow, Share};
use crate::curve::{Point, SecretScalar};
use crate::{MemberIndex, MemberSet, Secret};

/// A dealing that passes the public check, but whose shares for `victims` are wrong.
pub fn bad_shares(
    context: &Context,
    dealer: MemberIndex,
    victims: &[MemberIndex],
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    shifted_shares(context, dealer, victims, Scalar::ONE, rng)
}

/// Like [`bad_shares`], but its dealer can go on to make a valid escrow of the right shares.
pub fn bad_shares_with_escrow(
    context: &Context,
    dealer: MemberIndex,
    secret: &Secret,
    victims: MemberSet,
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    cheating(context, dealer, &secret.scalar(), victims, rng)
}

/// The same for a resharing.
pub fn bad_reshare(
    context: &Context,
    share: &Share,
    victims: MemberSet,
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    cheating(context, share.member, &share.scalar, victims, rng)
}

/// A resharing of the share's negation, whose constant term has the right x coordinate.
pub fn negated_reshare(context: &Context, share: &Share, rng: &mut (impl RngCore + CryptoRng)) -> Vec<u8> {
    Dealing::deal_from(context, share.member, &SecretScalar::new(-share.scalar.expose()), rng).to_bytes()
}

fn cheating(
    context: &Context,
    dealer: MemberIndex,
    secret: &SecretScalar,
    victims: MemberSet,
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    let (polynomial, ephemeral) = Polynomial::fresh(context, dealer, secret, rng);
    let mut body = Body::new(context, dealer, &polynomial, &ephemeral);
    victims.iter().for_each(|victim| body.encrypted_shares[usize::from(victim)].0 += Scalar::ONE);
    body.prove(&polynomial.0[0], &ephemeral, rng).to_bytes()
}

/// An escrow whose first `spoilt` rounds have, for the last of the `members`, a pad that it cannot derive.
pub fn spoilt_escrow(
    context: &Context,
    dealing: &Dealing,
    members: MemberSet,
    secret: &Secret,
    spoilt: usize,
    rng: &mut (impl RngCore + CryptoRng),
) -> Option<Escrow> {
    let subject = Subject::new(context, dealing, members)?;
    let polynomial = dealing.polynomial(context, &secret.scalar())?;
    let mut rounds = subject.draw_rounds(&polynomial, rng);
    for round in rounds.iter_mut().take(spoilt) {
        *round.pads.last_mut()? = SecretScalar::random(rng);
    }
    Some(subject.prove(&polynomial, rounds))
}

/// An escrow whose rounds are all honest, but whose shares are those of another polynomial.
pub fn escrow_of_wrong_shares(
    context: &Context,
    dealing: &Dealing,
    members: MemberSet,
    rng: &mut (impl RngCore + CryptoRng),
) -> Option<Escrow> {
    let subject = Subject::new(context, dealing, members)?;
    let polynomial = Polynomial::random(context.threshold.into(), rng);
    Some(subject.prove(&polynomial, subject.draw_rounds(&polynomial, rng)))
}

/// Two dealings whose shares for `victim` are both wrong, and right in their sum.
pub fn cancelling_shares(
    context: &Context,
    dealers: [MemberIndex; 2],
    victim: MemberIndex,
    rng: &mut (impl RngCore + CryptoRng),
) -> [Vec<u8>; 2] {
    [(dealers[0], Scalar::ONE), (dealers[1], -Scalar::ONE)]
        .map(|(dealer, error)| shifted_shares(context, dealer, &[victim], error, rng))
}

/// A dealing that is sound in itself, but has this many commitments where it should have t.
pub fn wrong_degree(
    context: &Context,
    dealer: MemberIndex,
    commitments: usize,
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    let (polynomial, ephemeral) = (Polynomial::random(commitments, rng), SecretScalar::random(rng));
    let constant_term = polynomial.0.first().unwrap_or(&ephemeral);
    Body::new(context, dealer, &polynomial, &ephemeral).prove(constant_term, &ephemeral, rng).to_bytes()
}

/// A dealing whose constant term cancels those of `others`, so that the dealer alone would know the key.
pub fn rogue_key(
    context: &Context,
    dealer: MemberIndex,
    others: &[&Dealing],
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    let theirs: ProjectivePoint = others.iter().map(|other| other.body.commitments[0].to_projective()).sum();
    tampered(context, dealer, rng, |body| {
        let rogue = body.commitments[0].to_projective() - theirs;
        body.commitments[0] = Point::from_affine(&rogue.to_affine()).expect("a random point is finite");
    })
}

/// A dealing under `other`'s ephemeral key, so that a complaint about it would open a share of `other`.
pub fn copied_ephemeral_key(
    context: &Context,
    dealer: MemberIndex,
    other: &Dealing,
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    tampered(context, dealer, rng, |body| body.ephemeral_key = other.body.ephemeral_key)
}

/// A faultless dealing that, added to `others`, makes the sum of the dealer's own shares zero.
pub fn zero_share(
    context: &Context,
    dealer: MemberIndex,
    secret: &Secret,
    others: &[&Dealing],
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    let received = others.iter().filter_map(|other| other.decrypt(dealer, other.shared_point(secret)));
    let received: Scalar = received.map(|share| *share.expose()).sum();
    let mut polynomial = Polynomial::random(context.threshold.into(), rng);
    let excess = received + polynomial.share_of(dealer).expose();
    polynomial.0[0] = SecretScalar::new(*polynomial.0[0].expose() - excess);
    let ephemeral = SecretScalar::random(rng);
    Body::new(context, dealer, &polynomial, &ephemeral).prove(&polynomial.0[0], &ephemeral, rng).to_bytes()
}

/// A well-proved complaint about `author`'s share, whether or not that share is bad.
pub fn false_complaint(
    dealing: &Dealing,
    author: MemberIndex,
    secret: &Secret,
    rng: &mut (impl RngCore + CryptoRng),
) -> Complaint {
    Complaint::new(dealing, author, secret, rng)
}

/// A complaint that reveals the wrong point, under which a good share would decrypt to a bad one.
pub fn forged_complaint(
    dealing: &Dealing,
    author: MemberIndex,
    secret: &Secret,
    rng: &mut (impl RngCore + CryptoRng),
) -> Complaint {
    let mut complaint = Complaint::new(dealing, author, secret, rng);
    complaint.shared_point = Point::generator();
    complaint
}

/// A share's big-endian bytes, so that a test can search disks and messages for them.
pub fn export_share(share: &Share) -> [u8; 32] {
    *share.scalar.to_bytes()
}

fn shifted_shares(
    context: &Context,
    dealer: MemberIndex,
    victims: &[MemberIndex],
    error: Scalar,
    rng: &mut (impl RngCore + CryptoRng),
) -> Vec<u8> {
    tampered(context, dealer, rng, |body| {
        victims.iter().for_each(|&victim| body.encrypted_shares[usize::from(victim)].0 += error);
    })
}

/// An honest dealing, changed before its proofs are made.
fn tampered(
    context: &Context,
    dealer: MemberIndex,
    rng: &mut (impl RngCore + CryptoRng),
    change: impl FnOnce(&mut Body),
) -> Vec<u8> {
    let (polynomial, ephemeral) =
        (Polynomial::random(context.threshold.into(), rng), SecretScalar::random(rng));
    let mut body = Body::new(context, dealer, &polynomial, &ephemeral);
    change(&mut body);
    body.prove(&polynomial.0[0], &ephemeral, rng).to_bytes()
}
