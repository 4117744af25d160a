//! Checking a batch of nonce points is cheaper than computing them, unless `eightfold` does that.
//!
//! Every signer needs `R = R1 + b·R2` for every message. The coordinator has worked these out already, and one without
//! `eightfold` sends them along as hints. A signer that signed under a wrong `R` would give away its share, so it checks them all,
//! with one random combination: `Σ w·(R1 - R) + Σ (w·b)·R2 = 0`.

use eightfold::affine::Finite;
use k256::{ProjectivePoint, Scalar};

use super::nonce::AggregateNonce;
use crate::Arithmetic;
use crate::arithmetic::Secrecy;
use crate::curve::Point;
use crate::hash::Hasher;
use crate::multiscalar::{sum_of_finite_products, sums};

/// Shorter requests are the same on every processor (journal/65-affine-arithmetic.md).
const MIN_BATCH: usize = 48;

/// Whether hints for this many messages save time. A coordinator takes its signers' processors to be like its own.
pub(super) fn pay_off(arithmetic: Arithmetic, messages: usize) -> bool {
    messages >= MIN_BATCH && arithmetic.processor(Secrecy::Public, messages).is_none()
}

/// Each `R1 + b·R2`. The result is the same whatever `hints` holds.
pub(super) fn nonce_points(
    arithmetic: Arithmetic,
    hints: &[Point],
    nonces: &[AggregateNonce],
    coefficients: &[Scalar],
) -> Vec<Point> {
    if pay_off(arithmetic, hints.len()) && are_right(hints, nonces, coefficients) {
        return hints.to_vec();
    }
    let terms: Vec<_> =
        nonces.iter().zip(coefficients).map(|(nonce, b)| (*b, nonce.0[1], nonce.0[0])).collect();
    // Only a liar brings about infinity. The BIP carries on with the generator, so that blame finds it.
    arithmetic.times_plus(&terms).into_iter().map(|r| r.unwrap_or_else(Point::generator)).collect()
}

/// Whether every hint is its nonce, bound with its coefficient. Wrong ones pass with a chance of 2^-128.
fn are_right(hints: &[Point], nonces: &[AggregateNonce], coefficients: &[Scalar]) -> bool {
    if hints.len() != nonces.len() || coefficients.len() != nonces.len() {
        return false;
    }
    let gap = |(nonce, hint): (&AggregateNonce, &Point)| {
        nonce.0[0].map(Finite::from).into_iter().chain([Finite::from(*hint).negated()])
    };
    let gaps = sums(nonces.iter().zip(hints).map(gap));

    let mut terms = Vec::with_capacity(2 * hints.len());
    for (index, weight) in weights(hints, nonces, coefficients).enumerate() {
        terms.extend(gaps[index].map(|gap| (gap, weight)));
        terms.extend(nonces[index].0[1].map(|second| (second.into(), weight * coefficients[index])));
    }
    sum_of_finite_products(terms.into_iter()) == ProjectivePoint::IDENTITY
}

/// Signed 128-bit weights, hashed from all that they test, so that the coordinator cannot fit its hints to them.
fn weights(
    hints: &[Point],
    nonces: &[AggregateNonce],
    coefficients: &[Scalar],
) -> impl Iterator<Item = Scalar> {
    let mut seed = Hasher::new("ledgerline/signing/hints/v1");
    for ((hint, nonce), b) in hints.iter().zip(nonces).zip(coefficients) {
        seed = seed.with(hint.compressed()).with(nonce.compressed().as_flattened()).with(b.to_bytes());
    }
    (0..hints.len() as u64).map(move |index| {
        let hash = seed.clone().with(index.to_be_bytes()).finish();
        Scalar::from(u128::from_be_bytes(std::array::from_fn(|i| hash[i]))) - Scalar::from(1u128 << 127)
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use crate::differential::{pick, random_scalar, rounds};
    use crate::signing::nonces;

    impl AggregateNonce {
        fn bind(&self, b: &Scalar) -> Option<Point> {
            Arithmetic::Library.times_plus(&[(*b, self.0[1], self.0[0])])[0]
        }
    }

    fn batch() -> (Vec<Point>, Vec<AggregateNonce>, Vec<Scalar>) {
        let (_, public) = nonces(MIN_BATCH, &mut rand::thread_rng());
        let mut nonces: Vec<_> = public.iter().map(|nonce| AggregateNonce(nonce.0.map(Some))).collect();
        (nonces[1].0[0], nonces[2].0[1]) = (None, None);
        let coefficient = |index: usize| Hasher::new("test").with(index.to_be_bytes()).scalar();
        let coefficients: Vec<_> = (0..MIN_BATCH).map(coefficient).collect();
        let hints = nonces.iter().zip(&coefficients).map(|(nonce, b)| nonce.bind(b).unwrap()).collect();
        (hints, nonces, coefficients)
    }

    fn moved(point: Point, by: ProjectivePoint) -> Point {
        Point::from_affine(&(point.to_projective() + by).to_affine()).unwrap()
    }

    #[test]
    fn right_hints_pass() {
        let (hints, nonces, coefficients) = batch();
        assert!(are_right(&hints, &nonces, &coefficients));
        assert!(!are_right(&hints[..MIN_BATCH - 1], &nonces, &coefficients));
    }

    /// If a coordinator could choose the nonce point, it could forge signatures from concurrent sessions.
    #[test]
    fn a_coordinators_hints_never_change_a_nonce_point() {
        let (right, nonces, coefficients) = batch();
        let lies: [fn(&mut Vec<Point>); 6] = [
            |_| (),
            |hints| hints.clear(),
            |hints| hints[MIN_BATCH - 1] = hints[0],
            |hints| hints.swap(3, 4),
            |hints| hints.truncate(MIN_BATCH - 1),
            |hints| hints.push(hints[0]),
        ];
        for lie in lies {
            let mut hints = right.clone();
            lie(&mut hints);
            for arithmetic in [Arithmetic::Auto, Arithmetic::Library] {
                assert_eq!(nonce_points(arithmetic, &hints, &nonces, &coefficients), right);
            }
        }
    }

    #[test]
    fn one_negated_hint_fails_wherever_it_is() {
        let (hints, nonces, coefficients) = batch();
        for index in 0..MIN_BATCH {
            let mut hints = hints.clone();
            hints[index] = hints[index].times(&-Scalar::ONE).unwrap();
            assert!(!are_right(&hints, &nonces, &coefficients));
        }
    }

    #[test]
    fn errors_made_to_cancel_fail() {
        let (hints, nonces, coefficients) = batch();
        let honest_weights: Vec<_> = weights(&hints, &nonces, &coefficients).collect();
        for [first, second] in [[Scalar::ONE; 2], [honest_weights[5], honest_weights[4]]] {
            let mut hints = hints.clone();
            hints[4] = moved(hints[4], ProjectivePoint::GENERATOR * first);
            hints[5] = moved(hints[5], ProjectivePoint::GENERATOR * -second);
            assert!(!are_right(&hints, &nonces, &coefficients));
        }
    }

    /// A coordinator chooses every point: equal, opposite, absent, and such that `R1 + b·R2` is infinity.
    #[test]
    fn hostile_hints_pass_exactly_if_all_are_right() {
        let small = [1u64, 2, 3].map(Scalar::from).map(|it| [it, -it]).concat();
        let points: Vec<_> = small.iter().map(|it| Point::generator().times(it).unwrap()).collect();
        let mut passed = 0;
        for round in 0..rounds() {
            let rng = &mut ChaCha20Rng::seed_from_u64(round);
            let (absent, wrong) = (pick(&[0.0, 0.3, 0.9], rng), pick(&[0.0, 0.02, 1.0], rng));
            let count = rng.gen_range(MIN_BATCH..80);
            let mut draw = || {
                let half = |odds| Some(pick(&points, rng)).filter(|_| !rng.gen_bool(odds));
                let nonce = AggregateNonce([absent / 3.0, absent].map(half));
                let b = if rng.gen_bool(0.7) { pick(&small, rng) } else { random_scalar(rng) };
                let guess = pick(&[nonce.0[0], Some(pick(&points, rng))], rng);
                Some((if rng.gen_bool(wrong) { guess? } else { nonce.bind(&b)? }, nonce, b))
            };
            let (hints, nonces, coefficients): (Vec<_>, Vec<_>, Vec<_>) =
                std::iter::repeat_with(&mut draw).flatten().take(count).collect();
            let expected = (0..count).all(|i| nonces[i].bind(&coefficients[i]) == Some(hints[i]));
            assert_eq!(are_right(&hints, &nonces, &coefficients), expected, "round {round}");
            passed += u64::from(expected);
        }
        assert!((1..rounds()).contains(&passed), "both outcomes must occur");
    }
}
