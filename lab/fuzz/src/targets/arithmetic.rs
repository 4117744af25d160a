//! `eightfold` against the libraries. Without its instructions, only the libraries' own batch check is tried.

use bitcoin::secp256k1::{XOnlyPublicKey, schnorr::Signature};
use eightfold::{Job, Processor, Xy};
use k256::elliptic_curve::{
    ops::Reduce,
    point::{AffineCoordinates, DecompactPoint},
};
use k256::{AffinePoint, FieldBytes, ProjectivePoint, Scalar};
use threshold::{Arithmetic, Claim, Hints, Secret, verify};

use crate::fixtures::tagged;

/// Enough to fill two vectors and begin a third, and for the libraries to check signatures as a batch.
const MAX_ITEMS: usize = 17;

pub fn seeds() -> Vec<Vec<u8>> {
    let claim = |byte: u8| {
        let (secret, message) = (Secret::from_bytes(&[byte; 32]).unwrap(), [byte; 32]);
        let (key, signature) = (secret.public().serialize(), secret.sign(&message));
        [&key[..], &message, &signature.serialize(), Hints::of(&key, &signature).0.as_flattened()].concat()
    };
    let mut seeds = vec![
        tagged(0, [claim(1), claim(2)].concat()),
        tagged(0, (1..=17).flat_map(claim).collect::<Vec<_>>()),
    ];
    let generator: [u8; 32] = AffinePoint::GENERATOR.x().into();
    for k in [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(u128::MAX)] {
        for s in [k, -k] {
            seeds.push(tagged(1, [k.to_bytes().into(), generator, s.to_bytes().into()].concat().repeat(2)));
        }
    }
    seeds
}

pub fn run(input: &[u8]) {
    match input {
        [0, bytes @ ..] => compare_verdicts(bytes.as_chunks().0),
        [x, bytes @ ..] => compare_sums(u32::from(*x), bytes.as_chunks().0.as_chunks().0),
        [] => {}
    }
}

fn compare_verdicts(items: &[[u8; 192]]) {
    let claim = |bytes: &[u8; 192]| {
        let (words, signature) = (bytes.as_chunks().0, Signature::from_slice(&bytes[64..128]).unwrap());
        Claim { key: words[0], message: words[1], signature, hints: Hints([words[4], words[5]]) }
    };
    let claims: Vec<_> = items.iter().take(MAX_ITEMS).map(claim).collect();
    let alone = |it: &Claim| {
        XOnlyPublicKey::from_slice(&it.key).is_ok_and(|key| verify(&key, &it.message, &it.signature))
    };
    let expected: Vec<_> = claims.iter().map(alone).collect();
    assert_eq!(Arithmetic::Auto.verify_each(&claims), expected);
    assert_eq!(Arithmetic::Library.verify_each(&claims), expected);
}

/// Each item is `k`, the x coordinate of `P`, and `s`. An x that is not on the curve stands for infinity.
fn compare_sums(x: u32, items: &[[[u8; 32]; 3]]) {
    let Some(processor) = Processor::detect() else { return };
    let read = |[k, p, s]: &[[u8; 32]; 3]| {
        let [k, s] = [k, s].map(|bytes| Scalar::reduce(&FieldBytes::from(*bytes)));
        (k, ProjectivePoint::from(AffinePoint::decompact(&(*p).into()).unwrap_or(AffinePoint::IDENTITY)), s)
    };
    let items: Vec<_> = items.iter().take(MAX_ITEMS).map(read).collect();
    let images: Vec<_> = items.iter().map(|(_, _, s)| ProjectivePoint::mul_by_generator(s)).collect();
    let products: Vec<_> = items.iter().map(|(k, p, _)| p * k).collect();
    let sums: Vec<_> = products.iter().zip(&images).map(|(product, image)| product + image).collect();
    let check = |job, expected: &[ProjectivePoint]| {
        assert_eq!(*processor.run(job), Vec::from_iter(expected.iter().map(xy)))
    };

    let secrets: Vec<_> = items.iter().map(|(_, _, s)| s).collect();
    let secret_terms: Vec<_> = items.iter().map(|(k, p, _)| (k, xy(p))).collect();
    let with_points: Vec<_> = items.iter().zip(&images).map(|((k, p, _), q)| (*k, xy(p), xy(q))).collect();
    let with_scalars: Vec<_> = items.iter().map(|(k, p, s)| (*k, xy(p), *s)).collect();
    let list: Vec<_> = items.iter().map(|(_, p, _)| xy(p)).collect();
    let value =
        items.iter().rev().fold(ProjectivePoint::IDENTITY, |sum, (_, p, _)| sum * Scalar::from(x) + p);
    check(Job::SecretTimesGenerator(&secrets), &images);
    check(Job::SecretTimes(&secret_terms), &products);
    check(Job::TimesPlus(&with_points), &sums);
    check(Job::TimesPlusGenerator(&with_scalars), &sums);
    check(Job::Evaluate(x, &[list.iter().collect()]), &[value]);
}

fn xy(point: &ProjectivePoint) -> Xy {
    let point = point.to_affine();
    [point.x(), point.y()].concat().try_into().unwrap()
}
