//! Arithmetic on words, for any processor. Only [`reduced`] ever sees a secret.

#[cfg(not(target_arch = "x86_64"))]
pub use std::convert::identity as opaque;
use std::hint::black_box;

/// 2^256 − p, which is what a carry out of the last word is worth.
pub(super) const FOLD: u64 = 0x1_0000_03d1;

/// Lowest word first.
pub(super) type Words = [u64; 4];

/// `a·b` modulo p.
#[cfg_attr(target_arch = "x86_64", cold, inline(never))]
#[cfg_attr(not(target_arch = "x86_64"), inline(always))]
pub fn product(a: &Words, b: &Words) -> Words {
    let mut wide = [0; 8];
    for i in 0..4 {
        for j in 0..4 {
            (wide[i + j], wide[i + 4]) = a[j].carrying_mul_add(b[i], wide[i + j], wide[i + 4]);
        }
    }
    let (mut words, mut top) = ([0; 4], 0);
    for i in 0..4 {
        (words[i], top) = wide[i + 4].carrying_mul_add(FOLD, wide[i], top);
    }
    let (low, high) = top.carrying_mul(FOLD, 0);
    let (words, carry) = add(words, [low, high, 0, 0]);
    // A carry leaves less than what was just added, which is below 2^66. So the next one ends in the second word.
    add(words, fold_if(carry)).0
}

/// `a − b` modulo p.
#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
pub fn difference(a: Words, b: Words) -> Words {
    let subtract = |mut words: Words, less: Words| {
        let mut borrow = false;
        for i in 0..4 {
            (words[i], borrow) = words[i].borrowing_sub(less[i], borrow);
        }
        (words, borrow)
    };
    let (words, borrow) = subtract(a, b);
    let (words, borrow) = subtract(words, fold_if(borrow));
    // A second borrow leaves p at least, whose lowest word is above `FOLD`. So there is no third.
    subtract(words, fold_if(borrow)).0
}

/// The form below p. `black_box` hides that the mask has only two values, or the compiler might branch.
pub fn reduced(words: Words) -> Words {
    let (_, is_p_or_more) = add(words, fold_if(true));
    let mask = black_box(u64::from(is_p_or_more).wrapping_neg());
    add(words, [FOLD & mask, 0, 0, 0]).0
}

#[inline(always)]
fn fold_if(carry: bool) -> Words {
    [FOLD * u64::from(carry), 0, 0, 0]
}

#[inline(always)]
fn add(mut words: Words, more: Words) -> (Words, bool) {
    let mut carry = false;
    for i in 0..4 {
        (words[i], carry) = words[i].carrying_add(more[i], carry);
    }
    (words, carry)
}
