//! [`plain`]'s product and difference for x86-64, where the compiler makes poor chains of carries. That module says why
//! no carry is lost. No value picks a branch or an address.

#![allow(unsafe_code, reason = "assembly")]

use std::arch::asm;

use super::plain::{self, FOLD, Words};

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
        // Taking the array apart lets the result stay in registers on the other path.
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

/// Hides from the compiler that a mask has only two values, or it might branch. Unlike `black_box`, it costs nothing.
#[inline(always)]
pub fn opaque(mut mask: i64) -> i64 {
    // SAFETY: it has no instruction.
    unsafe { asm!("/* {} */", inout(reg) mask, options(pure, nomem, nostack, preserves_flags)) };
    mask
}
