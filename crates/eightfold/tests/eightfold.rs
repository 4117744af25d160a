//! Every job against `k256`, on the cases that random inputs never reach. A job needs the instructions.

#![cfg(test)]

use eightfold::{INFINITY, Job, Processor, Xy, affine};
use k256::elliptic_curve::{Field, PrimeField, ops::Reduce, point::AffineCoordinates};
use k256::{FieldBytes, ProjectivePoint, Scalar};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

/// The point with this logarithm. `k256` also gives infinity the coordinates (0, 0).
fn point(logarithm: Scalar) -> Xy {
    let point = ProjectivePoint::mul_by_generator(&logarithm).to_affine();
    [point.x(), point.y()].concat().try_into().unwrap()
}

fn random(seed: usize) -> Scalar {
    Scalar::reduce(&FieldBytes::from(ChaCha20Rng::seed_from_u64(seed as u64).r#gen::<[u8; 32]>()))
}

/// Zero, n − 1, all that lies next to a power of two or to half of one, and some random ones.
fn awkward() -> Vec<Scalar> {
    let powers = (0..262).map(|bit| Scalar::from(2u64).pow_vartime([bit]));
    let near =
        powers.flat_map(|k| [k, k - Scalar::ONE, k + Scalar::ONE, (k + Scalar::ONE) * Scalar::TWO_INV]);
    near.flat_map(|k| [k, -k]).chain((0..1_003).map(random)).collect()
}

#[test]
fn awkward_secrets_times_the_generator_and_other_points() {
    let Some(processor) = Processor::detect() else { return };
    let k = awkward();
    let expected: Vec<_> = k.iter().map(|k| point(*k)).collect();
    for count in (0..20).chain([127, 128, 129, k.len()]) {
        let secrets: Vec<_> = k[..count].iter().collect();
        assert_eq!(*processor.run(Job::SecretTimesGenerator(&secrets)), expected[..count]);
    }
    let terms: Vec<_> = k.iter().zip(expected.into_iter().rev()).collect();
    let expected: Vec<_> = k.iter().zip(k.iter().rev()).map(|(k, logarithm)| point(k * logarithm)).collect();
    assert_eq!(*processor.run(Job::SecretTimes(&terms)), expected);
}

/// Counts up to 70 end at every slot of a vector and of a block. So many secrets also meet every entry of the table.
#[test]
fn awkward_secrets_times_the_generator_by_affine_additions() {
    let k: Vec<_> = awkward().into_iter().filter(|k| *k != Scalar::ZERO).collect();
    let expected: Vec<_> = k.iter().map(|k| point(*k)).collect();
    for count in (0..70).chain([k.len()]) {
        let Some(points) = affine::secrets_times_generator(&Vec::from_iter(&k[..count])) else { return };
        assert_eq!(*points, expected[..count]);
    }
}

#[test]
fn sums_that_double_cancel_or_hold_infinity() {
    let Some(processor) = Processor::detect() else { return };
    let (mut with_points, mut with_scalars, mut expected) = (Vec::new(), Vec::new(), Vec::new());
    for (index, k) in awkward().into_iter().enumerate() {
        let logarithm = [Scalar::ONE, random(index), random(index), -Scalar::ONE, Scalar::ZERO][index % 5];
        for s in [k * logarithm, -k * logarithm, Scalar::ZERO, k] {
            with_points.push((k, point(logarithm), point(s)));
            with_scalars.push((k, point(logarithm), s));
            expected.push(point(k * logarithm + s));
        }
    }
    assert!(expected.contains(&INFINITY));
    assert_eq!(*processor.run(Job::TimesPlus(&with_points)), expected);
    assert_eq!(*processor.run(Job::TimesPlusGenerator(&with_scalars)), expected);
}

#[test]
fn polynomials_of_any_length_that_pass_through_infinity() {
    let Some(processor) = Processor::detect() else { return };
    for x in (0..=128u32).chain([u32::MAX]) {
        let (at, top, constant) = (Scalar::from(x), random(1), random(2));
        let all = [constant, -top * at, top, Scalar::ZERO, top * at, top];
        let lists: Vec<_> = (0..=6).flat_map(|length| [&all[..length], &all[length..]]).collect();
        let value =
            |list: &&[Scalar]| point(list.iter().rev().fold(Scalar::ZERO, |sum, next| sum * at + next));
        let points: Vec<Vec<_>> =
            lists.iter().map(|list| list.iter().copied().map(point).collect()).collect();
        let points: Vec<_> = points.iter().map(Vec::from_iter).collect();
        assert_eq!(*processor.run(Job::Evaluate(x, &points)), lists.iter().map(value).collect::<Vec<_>>());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_job_with_secrets_leaves_nothing_on_the_stack() {
    use std::{fs::File, os::unix::fs::FileExt, thread};

    /// The stack just below the caller's is used again, by the read itself.
    const SKIPPED: usize = 512;
    /// A few return addresses. One vector of field elements has 260 bytes.
    const HARMLESS: usize = 100;

    let leaves_bytes = |job: &(dyn Fn() -> Zeroizing<Vec<Xy>> + Sync)| {
        // The first job makes the tables.
        job();
        let (memory, mut stack) = (File::open("/proc/self/mem").unwrap(), vec![0; 512 * 1024]);
        let below = |marker: &u8| (std::ptr::from_ref(marker) as usize - SKIPPED - 512 * 1024) as u64;
        thread::scope(|scope| {
            scope.spawn(|| {
                clear_stack();
                let (marker, _results) = (std::hint::black_box(0), job());
                memory.read_exact_at(&mut stack, below(&marker)).unwrap();
            });
        });
        stack.iter().filter(|byte| **byte != 0).count() > HARMLESS
    };
    #[inline(never)]
    fn clear_stack() {
        std::hint::black_box(&mut [0u8; 600 * 1024]);
    }

    let (k, p) = (random(1), point(random(2)));
    let secrets = [&k; 200];
    assert!(!leaves_bytes(&|| affine::secrets_times_generator(&secrets).unwrap_or_default()));
    assert!(leaves_bytes(&|| vec![point(k)].into()), "the control is not wiped");

    let Some(processor) = Processor::detect() else { return };
    let left = [
        Job::SecretTimesGenerator(&secrets),
        Job::SecretTimes(&[(&k, p); 200]),
        // The control, which is not wiped.
        Job::TimesPlus(&[(k, p, p); 200]),
    ]
    .map(|job| leaves_bytes(&|| processor.run(job)));
    assert_eq!(left, [false, false, true]);
}
