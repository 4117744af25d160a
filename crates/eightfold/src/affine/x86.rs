//! The steps of [`plain`] for x86-64, where the compiler makes poor chains of carries. That module says why no carry is lost.

#![allow(unsafe_code, reason = "assembly, and instructions that are chosen at run time")]

use std::arch::{asm, x86_64::*};
use std::hint::black_box;

use super::field::{FOLD, Words};
use super::plain;
use super::secret::{Columns, ENTRIES};

/// Adds `rdx` times four words to a sum of four words, and sets the sum's fifth. `mulx` leaves the carry alone.
#[rustfmt::skip]
macro_rules! add_row {
    ($s0:literal $s1:literal $s2:literal $s3:literal $s4:literal, $w0:literal $w1:literal $w2:literal $w3:literal) => {
        concat!(
            "xor ", $s4, ", ", $s4, "\n",
            "mulx {high}, {low}, ", $w0, "\n add ", $s0, ", {low}\n adc ", $s1, ", {high}\n",
            "mulx {high}, {low}, ", $w2, "\n adc ", $s2, ", {low}\n adc ", $s3, ", {high}\n",
            "adc ", $s4, ", 0\n",
            "mulx {high}, {low}, ", $w1, "\n add ", $s1, ", {low}\n adc ", $s2, ", {high}\n",
            "mulx {high}, {low}, ", $w3, "\n adc ", $s3, ", {low}\n adc ", $s4, ", {high}",
        )
    };
}

/// `a·b` modulo p.
#[inline(always)]
pub fn product(a: &Words, b: &Words) -> Words {
    if !is_x86_feature_detected!("bmi2") {
        let [t0, t1, t2, t3] = plain::product(a, b);
        return [t0, t1, t2, t3];
    }
    let (t0, t1, t2, t3);
    // SAFETY: the processor has `mulx`. It reads the four words of `a` and of `b`, and writes only the registers named.
    unsafe {
        asm!(
            "mov rdx, [{b}]",
            "mulx {t1}, {t0}, [{a}]",
            "mulx {t2}, {low}, [{a} + 8]", "add {t1}, {low}",
            "mulx {t3}, {low}, [{a} + 16]", "adc {t2}, {low}",
            "mulx {t4}, {low}, [{a} + 24]", "adc {t3}, {low}", "adc {t4}, 0",
            "mov rdx, [{b} + 8]",
            add_row!("{t1}" "{t2}" "{t3}" "{t4}" "{t5}", "[{a}]" "[{a} + 8]" "[{a} + 16]" "[{a} + 24]"),
            "mov rdx, [{b} + 16]",
            add_row!("{t2}" "{t3}" "{t4}" "{t5}" "{t6}", "[{a}]" "[{a} + 8]" "[{a} + 16]" "[{a} + 24]"),
            // From here `b` is the eighth word.
            "mov rdx, [{b} + 24]",
            add_row!("{t3}" "{t4}" "{t5}" "{t6}" "{b}", "[{a}]" "[{a} + 8]" "[{a} + 16]" "[{a} + 24]"),
            // The upper half is folded into the lower, then the word that this leaves in `a`, and then the last carry.
            "mov rdx, {fold}",
            add_row!("{t0}" "{t1}" "{t2}" "{t3}" "{a}", "{t4}" "{t5}" "{t6}" "{b}"),
            "mulx {high}, {low}, {a}", "add {t0}, {low}", "adc {t1}, {high}", "adc {t2}, 0", "adc {t3}, 0",
            "sbb {low}, {low}", "and {low}, rdx", "add {t0}, {low}", "adc {t1}, 0",
            a = inout(reg) a.as_ptr() => _, b = inout(reg) b.as_ptr() => _, fold = const FOLD,
            t0 = out(reg) t0, t1 = out(reg) t1, t2 = out(reg) t2, t3 = out(reg) t3,
            t4 = out(reg) _, t5 = out(reg) _, t6 = out(reg) _, low = out(reg) _, high = out(reg) _, out("rdx") _,
            options(pure, readonly, nostack),
        );
    }
    [t0, t1, t2, t3]
}

/// `a − b` modulo p.
#[inline(always)]
pub fn difference([mut a0, mut a1, mut a2, mut a3]: Words, b: Words) -> Words {
    // SAFETY: every x86-64 has these instructions, and they touch only the registers named.
    unsafe {
        asm!(
            "sub {a0}, {b0}", "sbb {a1}, {b1}", "sbb {a2}, {b2}", "sbb {a3}, {b3}",
            "sbb {b0}, {b0}", "and {b0}, {fold}", "sub {a0}, {b0}", "sbb {a1}, 0", "sbb {a2}, 0", "sbb {a3}, 0",
            "sbb {b0}, {b0}", "and {b0}, {fold}", "sub {a0}, {b0}",
            a0 = inout(reg) a0, a1 = inout(reg) a1, a2 = inout(reg) a2, a3 = inout(reg) a3,
            b0 = inout(reg) b[0] => _, b1 = in(reg) b[1], b2 = in(reg) b[2], b3 = in(reg) b[3], fold = in(reg) FOLD,
            options(pure, nomem, nostack),
        );
    }
    [a0, a1, a2, a3]
}

/// The entries of each column at eight indices. It reads every entry.
#[inline(always)]
pub fn choose(columns: &Columns, indices: [u32; 8]) -> [[u32; 8]; 16] {
    if !is_x86_feature_detected!("avx2") {
        return plain::choose(columns, indices);
    }
    // SAFETY: the processor has AVX2.
    unsafe { choose_with_avx2(columns, bytemuck::cast(indices)) }
}

/// An index's lowest three bits pick within each register of eight entries, and the others say which pick is kept.
#[target_feature(enable = "avx2")]
fn choose_with_avx2(columns: &Columns, indices: __m256i) -> [[u32; 8]; 16] {
    let mut masks = [_mm256_srli_epi32::<3>(indices); ENTRIES / 8];
    for (group, mask) in (0..).zip(&mut masks) {
        *mask = _mm256_cmpeq_epi32(*mask, _mm256_set1_epi32(group));
    }
    let (masks, mut chosen) = (black_box(&masks), [[0; 8]; 16]);
    for (chosen, column) in chosen.iter_mut().zip(columns) {
        let mut kept = _mm256_setzero_si256();
        for (entries, mask) in column.as_chunks::<8>().0.iter().zip(masks) {
            let picked = _mm256_permutevar8x32_epi32(bytemuck::cast(*entries), indices);
            kept = _mm256_or_si256(kept, _mm256_and_si256(picked, *mask));
        }
        *chosen = bytemuck::cast(kept);
    }
    chosen
}

#[test]
fn both_ways_choose_each_entry_in_each_slot() {
    use std::array::from_fn;

    let columns: Columns =
        from_fn(|column| from_fn(|i| ((column * ENTRIES + i) as u32).wrapping_mul(0x9e37_79b9)));
    for first in 0..ENTRIES {
        let indices = from_fn(|slot| ((first + 21 * slot) % ENTRIES) as u32);
        let expected = columns.map(|column| indices.map(|index| column[index as usize]));
        assert_eq!([choose(&columns, indices), plain::choose(&columns, indices)], [expected; 2]);
    }
}
