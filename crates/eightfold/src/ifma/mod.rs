//! Runs a job, eight sums at a time, and blinds and wipes one that has secrets.
//!
//! No scalar picks a branch or an address anywhere below: the formulas are complete, and every table is read whole.
//! All working values are on the stack or in registers, so wiping those two wipes them all.

#![allow(clippy::needless_range_loop, reason = "closures are not always inlined into vector code")]

mod digits;
mod field;
mod multiply;
mod point;

use std::array::from_fn;

use k256::Scalar;
use zeroize::Zeroizing;

use self::field::{Element, SLOTS};
pub use self::multiply::Rows;
use self::multiply::{plus_times_generator, plus_times_rows, times, times_small};
use self::point::{Projective, VECTORS_PER_INVERSION};
use crate::secrecy::{random_bytes, random_scalar, wipe_stack};
use crate::{INFINITY, Job, Xy};

#[target_feature(enable = "avx512ifma")]
pub fn run(job: Job) -> Zeroizing<Vec<Xy>> {
    let results = compute(job);
    if matches!(job, Job::SecretTimesGenerator(_) | Job::SecretTimes(_)) {
        wipe_registers();
        wipe_stack();
    }
    results
}

/// It is never inlined, so that its stack is the one that `wipe_stack` gets next.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn compute(job: Job) -> Zeroizing<Vec<Xy>> {
    match job {
        // `b·G + (k − b)·G`, as libsecp256k1 blinds it, but with a new `b` for each job and slot.
        Job::SecretTimesGenerator(secrets) => {
            let blinds = random_scalars();
            let start = plus_times_generator(Projective::infinity().rescaled(random_factor()), &blinds);
            in_vectors(secrets, |secrets| plus_times_generator(start, &from_fn(|i| **secrets[i] - blinds[i])))
        }
        // `b·P + (k − b)·P`, with a new `b` for each product.
        Job::SecretTimes(terms) => in_vectors(terms, |terms| {
            let (points, blinds) = (Projective::read(terms.map(|term| &term.1)), random_scalars());
            let rest = times(points.rescaled(random_factor()), &from_fn(|i| *terms[i].0 - blinds[i]));
            times(points.rescaled(random_factor()), &blinds).plus(&rest)
        }),
        Job::Multiples(table, scalars) => {
            in_vectors(scalars, |k| plus_times_rows(Projective::infinity(), &table.0, &k.map(|k| *k)))
        }
        Job::TimesPlus(terms) => in_vectors(terms, |terms| {
            let product = times(Projective::read(terms.map(|term| &term.1)), &terms.map(|term| term.0));
            product.plus(&Projective::read(terms.map(|term| &term.2)))
        }),
        Job::TimesPlusGenerator(terms) => in_vectors(terms, |terms| {
            let product = times(Projective::read(terms.map(|term| &term.1)), &terms.map(|term| term.0));
            plus_times_generator(product, &terms.map(|term| term.2))
        }),
        // Horner's rule.
        Job::Evaluate(x, lists) => in_vectors(lists, |lists| {
            let mut sum = Projective::infinity();
            for degree in (0..lists.iter().map(|list| list.len()).max().unwrap_or(0)).rev() {
                let mut coefficients = [&INFINITY; SLOTS];
                for slot in 0..SLOTS {
                    coefficients[slot] = lists[slot].get(degree).unwrap_or(&&INFINITY);
                }
                sum = times_small(sum, x).plus(&Projective::read(coefficients));
            }
            sum
        }),
    }
}

/// The sum that each item stands for. Spare slots in the last vector repeat its last item.
#[target_feature(enable = "avx512ifma")]
fn in_vectors<T>(items: &[T], sums: impl Fn([&T; SLOTS]) -> Projective) -> Zeroizing<Vec<Xy>> {
    let mut results = Zeroizing::new(vec![INFINITY; items.len()]);
    let mut vectors = [Projective::infinity(); VECTORS_PER_INVERSION];
    let at_once = SLOTS * VECTORS_PER_INVERSION;
    for (items, results) in items.chunks(at_once).zip(results.chunks_mut(at_once)) {
        for (items, vector) in items.chunks(SLOTS).zip(&mut vectors) {
            *vector = sums(from_fn(|slot| &items[slot.min(items.len() - 1)]));
        }
        point::write(&vectors[..items.len().div_ceil(SLOTS)], results);
    }
    results
}

fn random_scalars() -> [Scalar; SLOTS] {
    from_fn(|_| random_scalar())
}

/// Between 2^254 and 2^255, and so never zero in the field.
fn random_factor() -> Element {
    let mut factors: [_; SLOTS] = from_fn(|_| random_bytes());
    for factor in &mut factors {
        factor[0] = factor[0] & 0x3f | 0x40;
    }
    Element::read(factors.each_ref())
}

/// Other code seldom touches the upper sixteen vector registers, so a secret could stay there for long.
#[allow(unsafe_code, reason = "only assembly can name a register")]
#[target_feature(enable = "avx512ifma")]
fn wipe_registers() {
    // SAFETY: it writes only vector and mask registers, and `clobber_abi` tells the compiler that those are all lost.
    unsafe {
        std::arch::asm!(
            "vzeroall",
            ".irp n, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31",
            r"vpxord zmm\n, zmm\n, zmm\n",
            ".endr",
            ".irp n, 0, 1, 2, 3, 4, 5, 6, 7",
            r"kxorw k\n, k\n, k\n",
            ".endr",
            clobber_abi("sysv64"),
            options(nostack, preserves_flags),
        );
    }
}
