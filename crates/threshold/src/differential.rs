//! Our own curve code against libsecp256k1, on the inputs that an attacker would choose.

use eightfold::{Processor, affine};
use k256::elliptic_curve::Field;
use k256::{AffinePoint, ProjectivePoint, Scalar};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha20Rng;
use secp256k1::{Parity, XOnlyPublicKey, schnorr::Signature};

use crate::arithmetic::Secrecy;
use crate::batch::verify_all;
use crate::curve::{Point, SecretScalar};
use crate::multiscalar::{sum_of_products, sum_of_products_on};
use crate::{Arithmetic, Claim, Hints, Secret, verify};

/// About a second for each test. `DIFFERENTIAL_ROUNDS` asks for more.
pub fn rounds() -> u64 {
    std::env::var("DIFFERENTIAL_ROUNDS").map_or(400, |rounds| rounds.parse().unwrap())
}

pub fn pick<T: Copy>(items: &[T], rng: &mut ChaCha20Rng) -> T {
    *items.choose(rng).unwrap()
}

pub fn random_scalar(rng: &mut ChaCha20Rng) -> Scalar {
    *SecretScalar::random(rng).expose()
}

/// Values that stress signed digits: powers of two, runs of ones, digits at half of each base, and half the order.
fn awkward_scalar(rng: &mut ChaCha20Rng) -> Scalar {
    let two = Scalar::from(2u64);
    let value = match rng.gen_range(0..8) {
        0 => Scalar::from(rng.gen_range(0..4u64)),
        1 => two.pow_vartime([rng.gen_range(0..256)]),
        2 => two.pow_vartime([rng.gen_range(0..256)]) - Scalar::ONE,
        3 | 4 => {
            let width = rng.gen_range(4..=9);
            let (base, digit) = (1u64 << width, (1u64 << (width - 1)) - 1 + rng.gen_range(0..3));
            let digits = 0..rng.gen_range(1..=256 / width);
            digits.fold(Scalar::ZERO, |sum, _| sum * Scalar::from(base) + Scalar::from(digit))
        }
        5 => Scalar::from(rng.r#gen::<u128>()),
        6 => two.invert().unwrap() + Scalar::from(rng.gen_range(0..3u64)),
        _ => random_scalar(rng),
    };
    if rng.gen_bool(0.3) { -value } else { value }
}

/// The points whose x is just above zero, or just below the field's prime.
fn extreme_points() -> Vec<Point> {
    let mut prime = [0xff; 32];
    prime[27..].copy_from_slice(&[0xfe, 0xff, 0xff, 0xfc, 0x2f]);
    let with_last_byte = |mut x: [u8; 32], last| {
        x[31] = last;
        XOnlyPublicKey::from_slice(&x).ok().map(|x| Point::from_key(x.public_key(Parity::Even)))
    };
    (0..prime[31]).flat_map(|last| [[0; 32], prime].map(|x| with_last_byte(x, last))).flatten().collect()
}

/// A few points that meet their equals, doubles and images as they are added. Each is followed by its opposite.
fn related_points(extremes: &[Point], rng: &mut ChaCha20Rng) -> Vec<AffinePoint> {
    let random = ProjectivePoint::mul_by_generator(&random_scalar(rng));
    let base = pick(&[random, pick(extremes, rng).to_projective()], rng);
    let mut points = vec![ProjectivePoint::IDENTITY, base, base.double(), base.double() + base];
    points.extend([base.double().double(), base.endomorphism(), base.endomorphism().endomorphism()]);
    points.extend(extremes.choose_multiple(rng, 3).map(|point| point.to_projective()));
    let count = rng.gen_range(1..=points.len());
    points.choose_multiple(rng, count).flat_map(|point| [*point, -point].map(|it| it.to_affine())).collect()
}

#[test]
fn multiscalar_sums_agree_with_libsecp256k1() {
    let extremes = extreme_points();
    for round in 0..rounds() {
        let rng = &mut ChaCha20Rng::seed_from_u64(round);
        let points = related_points(&extremes, rng);
        let scalars: Vec<_> = (0..rng.gen_range(1..12)).map(|_| awkward_scalar(rng)).collect();
        // A few are long enough for the widest digits.
        let count = rng.gen_range(0..if round % 21 == 0 { 4_200 } else { 140 });
        let mut terms: Vec<_> = (0..count).map(|_| (pick(&points, rng), pick(&scalars, rng))).collect();
        if round % 4 == 0 {
            // These sum to the point at infinity.
            for (point, scalar) in terms.clone() {
                terms.push(pick(&[(-point, scalar), (point, -scalar)], rng));
            }
            terms.shuffle(rng);
        }
        let ours = Point::from_affine(&sum_of_products(&terms).to_affine());
        assert_eq!(ours, sum_by_libsecp256k1(&terms), "round {round}");
        if let Some(processor) = Processor::detect() {
            assert_eq!(
                Point::from_affine(&sum_of_products_on(processor, &terms).to_affine()),
                ours,
                "round {round}"
            );
        }
    }
}

#[test]
fn eightfold_agrees_with_the_libraries_on_every_operation() {
    let extremes = extreme_points();
    for round in 0..rounds() {
        let rng = &mut ChaCha20Rng::seed_from_u64(round);
        let points: Vec<_> = related_points(&extremes, rng).iter().map(Point::from_affine).collect();
        let finite: Vec<_> = points.iter().flatten().copied().chain([Point::generator()]).collect();
        let scalars: Vec<_> =
            (0..rng.gen_range(0..20)).map(|_| SecretScalar::new(awkward_scalar(rng))).collect();
        let products: Vec<_> = scalars.iter().map(|k| (k, pick(&finite, rng))).collect();
        let term = |k: &SecretScalar| {
            let (k, point) = (*k.expose(), pick(&points, rng));
            let [doubling, cancelling] = [k, -k].map(|k| point?.times(&k));
            (k, point, pick(&[doubling, cancelling, pick(&points, rng)], rng))
        };
        let terms: Vec<_> = scalars.iter().map(term).collect();
        let list = |_| (0..rng.gen_range(0..9)).map(|_| pick(&finite, rng)).collect();
        let lists: Vec<Vec<_>> = scalars.iter().map(list).collect();
        let (x, public) = (pick(&[2, 3, 127, 128], rng), Vec::from_iter(scalars.iter().map(|k| *k.expose())));
        let results = |arithmetic: Arithmetic| {
            [
                arithmetic.secrets_times_generator(&scalars),
                arithmetic.multiples_of_generator(&public),
                arithmetic.multiples(&Default::default(), finite[0], &public),
                arithmetic.secrets_times(&products).collect(),
                arithmetic.times_plus(&terms),
                arithmetic.sums(&lists),
                arithmetic.evaluate(x, &lists.iter().map(Vec::as_slice).collect::<Vec<_>>()),
            ]
        };
        assert_eq!(results(Arithmetic::Auto), results(Arithmetic::Library), "round {round}");
    }
}

/// Lists long enough for affine additions, which choose new blinds each time.
#[test]
fn affine_products_and_sums_agree_with_libsecp256k1() {
    let extremes = extreme_points();
    for round in 0..rounds() {
        let rng = &mut ChaCha20Rng::seed_from_u64(round);
        let count = rng.gen_range(0..if round % 21 == 0 { 700 } else { 60 });
        let mut secrets: Vec<_> = (0..count).map(|_| SecretScalar::new(awkward_scalar(rng))).collect();
        let mut expected: Vec<_> = secrets.iter().map(SecretScalar::public).collect();
        assert_eq!(Arithmetic::Portable.secrets_times_generator(&secrets), expected, "round {round}");

        // A zero, or a short list, has sent those to the library.
        secrets.retain(|k| *k.expose() != Scalar::ZERO);
        expected.retain(Option::is_some);
        let ours = affine::secrets_times_generator(&Vec::from_iter(secrets.iter().map(SecretScalar::expose)));
        if let Some(ours) = ours {
            assert_eq!(Vec::from_iter(crate::curve::points(ours)), expected, "round {round}");
        }

        let related = related_points(&extremes, rng);
        let finite: Vec<_> =
            related.iter().filter_map(Point::from_affine).chain([Point::generator()]).collect();
        let list = |_| (0..rng.gen_range(0..9)).map(|_| pick(&finite, rng)).collect();
        let lists: Vec<Vec<_>> = (0..count).map(list).collect();
        assert_eq!(
            Arithmetic::Portable.sums(&lists),
            Vec::from_iter(lists.iter().map(Point::sum)),
            "round {round}"
        );
    }
}

#[test]
fn the_cautious_settings_let_eightfold_see_no_secret() {
    let has_it = Processor::detect().is_some();
    let uses =
        |it: Arithmetic| [Secrecy::Secret, Secrecy::Public].map(|secrecy| it.processor(secrecy, 8).is_some());
    let settings = [Arithmetic::Auto, Arithmetic::Portable, Arithmetic::Public, Arithmetic::Library];
    assert_eq!(settings.map(uses), [[has_it, has_it], [false, false], [false, has_it], [false, false]]);
    assert_eq!(settings.map(|it| it.allows(Secrecy::Secret)), [true, true, false, false]);
}

/// Equal points are taken together, which spares the slower library most of the work.
fn sum_by_libsecp256k1(terms: &[(AffinePoint, Scalar)]) -> Option<Point> {
    let mut distinct: Vec<(AffinePoint, Scalar)> = Vec::new();
    for (point, scalar) in terms {
        match distinct.iter_mut().find(|(other, _)| other == point) {
            Some((_, sum)) => *sum += scalar,
            None => distinct.push((*point, *scalar)),
        }
    }
    let product = |(point, scalar): &(_, _)| Point::from_affine(point)?.times(scalar);
    Point::sum(&distinct.iter().filter_map(product).collect::<Vec<_>>())
}

/// Changes one part of a claim, mostly to something that is right in `other`. Some changes leave it true.
fn tamper(claim: &mut Claim, other: &Claim, strange_keys: &[[u8; 32]], rng: &mut ChaCha20Rng) {
    let mut signature = claim.signature.serialize();
    match rng.gen_range(0..9) {
        0 => claim.hints = other.hints,
        1 => claim.hints = Hints::NONE,
        2 => claim.hints.0.swap(0, 1),
        3 => claim.key = other.key,
        4 => claim.key = pick(strange_keys, rng),
        5 => signature[..32].copy_from_slice(&claim.key),
        6 => signature[..32].fill(0),
        7 => signature[32..].fill(0),
        _ => signature[32..].copy_from_slice(&other.signature.serialize()[32..]),
    }
    claim.signature = Signature::from_slice(&signature).unwrap();
}

#[test]
fn a_batch_of_signatures_passes_exactly_if_libsecp256k1_passes_each() {
    let secrets = [Scalar::ONE, -Scalar::ONE, Scalar::from(2u64), Scalar::from(u128::MAX)];
    let secrets = secrets.map(|scalar| Secret::from_bytes(&scalar.to_bytes().into()).unwrap());
    let sign = |secret: &Secret, message| {
        let (key, signature) = (secret.public().serialize(), secret.sign(&message));
        Claim { key, message, signature, hints: Hints::of(&key, &signature) }
    };
    let genuine: Vec<_> =
        (0..10).flat_map(|byte| secrets.each_ref().map(|it| sign(it, [byte; 32]))).collect();
    let (strange_keys, mut passed) = ([[0; 32], [0xff; 32], extreme_points()[0].x()], 0);
    for round in 0..rounds() {
        let rng = &mut ChaCha20Rng::seed_from_u64(round);
        let mut claims: Vec<_> = (0..rng.gen_range(1..40)).map(|_| pick(&genuine, rng)).collect();
        for _ in 0..rng.gen_range(0..3) {
            tamper(claims.choose_mut(rng).unwrap(), &pick(&genuine, rng), &strange_keys, rng);
        }
        let alone = |claim: &Claim| {
            XOnlyPublicKey::from_slice(&claim.key)
                .is_ok_and(|key| verify(&key, &claim.message, &claim.signature))
        };
        let each: Vec<_> = claims.iter().map(alone).collect();
        for arithmetic in [Arithmetic::Auto, Arithmetic::Library] {
            assert_eq!(arithmetic.verify_each(&claims), each, "round {round}, {arithmetic:?}");
        }
        let expected = !each.contains(&false);
        for processor in [None, Processor::detect()] {
            assert_eq!(verify_all(processor, &claims), expected, "round {round}");
        }
        passed += u64::from(expected);
    }
    assert!((1..rounds()).contains(&passed), "both outcomes must occur");
}
