//! Whether the time that signing takes depends on its secrets.
//!
//! `cargo test` runs none of these, since they need a quiet machine or Valgrind. `docs/testing.md` has the
//! commands. Each also tries an operation that is known to leak, and fails unless it notices that.

use std::{hint::black_box, time::Instant};

use k256::Scalar;
use rand::{Rng, thread_rng};

use super::equation::{Binder, Equation};
use super::{SecretNonce, Session, nonces, signer_set::SignerSet};
use crate::curve::{Point, SecretScalar};
use crate::keygen::{Context, Dealing, GroupKey, Share};
use crate::{Arithmetic, MemberIndex, Secret};

const MESSAGE: [u8; 32] = [7; 32];
/// Reparaz, Balasch and Verbauwhede ("Dude, is my code constant time?", 2017) take a larger t as proof of a leak.
const LEAKING_T: f64 = 10.0;
/// Interrupts only ever add time, so the test is also made without the slowest runs.
const KEPT_PARTS: [f64; 5] = [0.25, 0.5, 0.75, 0.9, 0.99];
/// Inputs are made this many at a time, so that making one does not warm the caches for its own run.
const BATCH: usize = 500;

/// The key of a committee of one, and its share.
fn lone_member() -> (GroupKey, Share) {
    let (secret, me) = (Secret::generate(&mut thread_rng()), MemberIndex(0));
    let context = Context {
        federation: [1; 32],
        ceremony: 0,
        threshold: 1,
        encryption_keys: vec![secret.public()],
        reshares: None,
    };
    let dealing = Dealing::deal(&context, me, &secret, &mut thread_rng());
    (
        GroupKey::derive(&context, &[&dealing]).unwrap(),
        Share::derive(&context, &[&dealing], me, &secret).unwrap(),
    )
}

fn session(key: &GroupKey, messages: usize) -> (Session, Vec<SecretNonce>) {
    let (secret, public) = nonces(messages, &mut thread_rng());
    (Session::start(key, vec![MESSAGE; messages], vec![(MemberIndex(0), public)]).unwrap(), secret)
}

fn equation() -> Equation {
    let key = lone_member().0;
    let request = session(&key, 1).0.request().clone();
    let signers = SignerSet::new(&key, &request.signers).unwrap();
    Binder::new(&signers).equations(&request.nonces, &[(key.output, MESSAGE)], &[])[0]
}

/// A tiny secret or a random one, with the same work to make either.
fn secret(is_fixed: bool) -> SecretScalar {
    let random = SecretScalar::random(&mut thread_rng());
    SecretScalar::new(if is_fixed { Scalar::from(3u64) } else { *random.expose() })
}

/// Whether Welch's t-test tells runs on a fixed input from runs on random ones.
fn leaks<I, O>(name: &str, runs: usize, input: impl Fn(bool) -> I, operation: impl Fn(I) -> O) -> bool {
    let mut times_ns = Vec::with_capacity(runs);
    for _ in 0..runs / BATCH {
        let classes = (0..BATCH).map(|_| thread_rng().r#gen());
        for (is_fixed, input) in classes.map(|is_fixed| (is_fixed, input(is_fixed))).collect::<Vec<_>>() {
            let began = Instant::now();
            black_box(operation(black_box(input)));
            times_ns.push((began.elapsed().as_nanos() as f64, is_fixed));
        }
    }
    // A stable sort, or ties would be ordered by their class.
    times_ns.sort_by(|a, b| a.0.total_cmp(&b.0));
    let each = KEPT_PARTS.map(|part| welch_t(&times_ns[..(runs as f64 * part) as usize]));
    let t = each.into_iter().fold(0.0, f64::max);
    println!("{name}: {runs} runs, median {} ns, largest t {t:.1}", times_ns[runs / 2].0);
    t > LEAKING_T
}

fn welch_t(samples: &[(f64, bool)]) -> f64 {
    let [fixed, random] = [true, false].map(|class| {
        let values: Vec<f64> =
            samples.iter().filter(|sample| sample.1 == class).map(|sample| sample.0).collect();
        let count = values.len() as f64;
        let mean = values.iter().sum::<f64>() / count;
        (mean, values.iter().map(|value| (value - mean).powi(2)).sum::<f64>() / (count - 1.0) / count)
    });
    (fixed.0 - random.0).abs() / (fixed.1 + random.1).sqrt()
}

#[test]
#[ignore = "it measures time: run it alone, in a release build"]
fn a_stopwatch_cannot_tell_secrets_apart() {
    let (equation, point) = (equation(), Point::generator());
    let pair = |is_fixed| (SecretNonce([secret(is_fixed), secret(is_fixed)]), secret(is_fixed));
    let found = [
        leaks("partial signature", 3_000_000, pair, |(nonce, share)| equation.sign(nonce, &share)),
        leaks("secret times generator", 200_000, secret, |secret| secret.public()),
        leaks("secret times point", 100_000, secret, |secret| secret.times(point)),
        leaks("control, in variable time", 20_000, secret, |secret| point.times(secret.expose())),
    ];
    assert_eq!(found, [false, false, false, true]);
}

#[test]
#[ignore = "it measures time: run it alone, in a release build, on a processor with AVX-512 IFMA"]
fn a_stopwatch_cannot_tell_secrets_apart_in_eightfold() {
    let (auto, point) = (Arithmetic::Auto, Point::generator());
    assert!(eightfold::Processor::detect().is_some(), "this processor lacks the instructions");
    let eight = |is_fixed| [(); 8].map(|()| secret(is_fixed));
    let times = |k: [SecretScalar; 8]| auto.secrets_times(&k.each_ref().map(|k| (k, point))).count();
    let bare =
        |k: [SecretScalar; 8]| auto.multiples(&Default::default(), point, &k.each_ref().map(|k| *k.expose()));
    // Its time depends on three bits of one secret, by a few additions among ninety.
    let control = |k: [SecretScalar; 8]| {
        let x = u32::from(k[0].to_bytes()[31] & 3) + 4 * u32::from(k[0].to_bytes()[30] & 1) + 2;
        (auto.secrets_times_generator(&k), auto.evaluate(x, &[&[point], &[point]]))
    };
    let found = [
        leaks("secrets times generator", 200_000, eight, |k| auto.secrets_times_generator(&k)),
        leaks("secrets times point", 100_000, eight, times),
        leaks("the same, not blinded", 100_000, eight, bare),
        leaks("control, with a few steps in variable time", 100_000, eight, control),
    ];
    assert_eq!(found, [false, false, false, true]);
}

#[test]
#[ignore = "it measures time: run it alone, in a release build"]
fn a_stopwatch_cannot_tell_secrets_apart_in_affine_additions() {
    let (portable, many) = (Arithmetic::Portable, |is_fixed| [(); 32].map(|()| secret(is_fixed)));
    let control = |k: [SecretScalar; 32]| {
        (portable.secrets_times_generator(&k), Point::generator().times(k[0].expose()))
    };
    let found = [
        leaks("secrets times generator", 20_000, many, |k| portable.secrets_times_generator(&k)),
        leaks("control, with one more product in variable time", 20_000, many, control),
    ];
    assert_eq!(found, [false, true]);
}

/// Valgrind reports every branch and every address that depends on memory which it takes to be undefined.
#[cfg(target_arch = "x86_64")]
mod valgrind {
    use super::*;

    const COUNT_ERRORS: usize = 0x1201;
    const MAKE_UNDEFINED: usize = 0x4d43_0001;

    #[allow(unsafe_code, reason = "Valgrind is spoken to by a sequence of instructions")]
    fn ask(request: usize, address: usize, length: usize) -> usize {
        let (arguments, mut answer) = ([request, address, length, 0, 0, 0], 0);
        // SAFETY: the rotations add up to whole circles, so they do nothing. Valgrind reads `arguments`, and sets `answer`.
        unsafe {
            std::arch::asm!(
                "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
                in("rax") arguments.as_ptr(), inout("rdx") answer, out("rdi") _,
            );
        }
        answer
    }

    fn hide(secret: &SecretScalar) {
        ask(MAKE_UNDEFINED, std::ptr::from_ref(secret.expose()) as usize, size_of::<Scalar>());
    }

    fn reports<O>(operation: impl FnOnce() -> O) -> usize {
        let before = ask(COUNT_ERRORS, 0, 0);
        black_box(operation());
        ask(COUNT_ERRORS, 0, 0) - before
    }

    #[test]
    #[ignore = "it needs Valgrind, and a release build"]
    fn no_branch_or_address_in_signing_depends_on_a_secret() {
        let (key, share) = lone_member();
        hide(&share.scalar);
        // The second is long enough to carry hints.
        for count in [1, 64] {
            let (session, nonces) = session(&key, count);
            nonces.iter().flat_map(|nonce| &nonce.0).for_each(hide);
            let sign = || {
                crate::signing::sign(&share, &key, session.request(), &vec![MESSAGE; count], nonces).unwrap()
            };
            assert_eq!(reports(sign), 0);
        }
        assert!(reports(|| share.scalar.expose().invert_vartime()) > 0, "is this running under Valgrind?");
    }

    #[test]
    #[ignore = "it needs Valgrind, and a release build"]
    fn no_branch_or_address_in_affine_additions_depends_on_a_secret() {
        let secrets = [(); 33].map(|()| secret(false));
        secrets.iter().for_each(hide);
        let secrets = secrets.each_ref().map(SecretScalar::expose);
        assert_eq!(
            reports(|| eightfold::affine::secrets_times_generator(&secrets).expect("it needs AVX2 and BMI2")),
            0
        );
        let control = || Arithmetic::Portable.multiples_of_generator(&[*secrets[0]]);
        assert!(reports(control) > 0, "is this running under Valgrind?");
    }
}
