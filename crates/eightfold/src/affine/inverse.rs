//! Inversion by division steps (Bernstein and Yang, "Fast constant-time gcd computation and modular inversion", 2019).
//!
//! Starting from `f = p` and `g = x`, each step halves `g`, after adding `±f` if it is odd. They end at `f = ±1`, `g = 0`.

use std::array::from_fn;

use super::plain::{self, FOLD, Words};
use super::{Field, steps::opaque};

/// So many steps depend only on the lowest word of `f` and of `g`.
const STEPS: usize = 62;
/// The paper's theorem 11.2 says that 741 steps are enough for 256 bits.
const ROUNDS: usize = 741usize.div_ceil(STEPS);
const MASK: i64 = (1 << STEPS) - 1;
/// 2^−62 modulo p.
const HALVINGS: Field =
    Field([0xffff_ffff_9f1f_da17, 0xffff_ffff_ffff_ffff, 0xffff_ffff_ffff_ffff, 0x60e0_2477_4894_d4c3]);

/// A signed number in limbs of 62 bits, lowest first. Only the last may be negative.
type Limbs = [i64; 5];

impl Field {
    /// The inverse, and zero for zero.
    pub fn inverse(self) -> Self {
        inverse::<false>(self)
    }

    /// The same, for a public number.
    pub fn inverse_vartime(self) -> Self {
        inverse::<true>(self)
    }
}

/// Unless it `MAY_STOP` as soon as it is done, no value picks a branch or an address.
fn inverse<const MAY_STOP: bool>(x: Field) -> Field {
    let (mut f, mut g) =
        (limbs([FOLD.wrapping_neg(), u64::MAX, u64::MAX, u64::MAX]), limbs(plain::reduced(x.0)));
    // Modulo p, `f` and `g` are `x·scale` times these.
    let (mut of_f, mut of_g, mut scale, mut delta) = (Field::ZERO, Field::ONE, Field::ONE, 1);
    for _ in 0..ROUNDS {
        if MAY_STOP && g == [0; 5] {
            break;
        }
        let matrix = steps(&mut delta, f[0], g[0]);
        [f, g] = matrix.map(|row| combined(row, &f, &g));
        [of_f, of_g] = matrix.map(|[a, b]| signed(a).times(&of_f) - signed(-b).times(&of_g));
        scale = scale.times(&HALVINGS);
    }
    of_f.times(&scale).times(&signed(f[4] | 1))
}

/// One round. Each row `[a, b]` gives one of the new numbers as `(a·f + b·g) / 2^62`, and has `|a| + |b| ≤ 2^62`.
fn steps(delta: &mut i64, f: i64, g: i64) -> [[i64; 2]; 2] {
    // A number's lowest bits, and its row.
    let (mut f, mut g) = ([f, 1, 0], [g, 0, 1]);
    for _ in 0..STEPS {
        let (is_odd, is_positive) = (opaque(-(g[0] & 1)), opaque(-*delta >> 63));
        let swaps = is_odd & is_positive;
        for (f, g) in f.iter_mut().zip(&mut g) {
            *g = g.wrapping_add((*f ^ is_positive).wrapping_sub(is_positive) & is_odd);
            *f = f.wrapping_add(*g & swaps);
        }
        *delta = (*delta ^ swaps) - swaps + 1;
        (g[0], f[1], f[2]) = (g[0] >> 1, f[1] << 1, f[2] << 1);
    }
    [[f[1], f[2]], [g[1], g[2]]]
}

/// `(a·f + b·g) / 2^62`, which leaves no remainder.
fn combined([a, b]: [i64; 2], f: &Limbs, g: &Limbs) -> Limbs {
    let column = |i: usize| i128::from(a) * i128::from(f[i]) + i128::from(b) * i128::from(g[i]);
    let mut sum = column(0);
    from_fn(|i| {
        sum >>= STEPS;
        if i == 4 {
            return sum as i64;
        }
        sum += column(i + 1);
        sum as i64 & MASK
    })
}

fn limbs([a, b, c, d]: Words) -> Limbs {
    [a, a >> 62 | b << 2, b >> 60 | c << 4, c >> 58 | d << 6, d >> 56].map(|limb| limb as i64 & MASK)
}

fn signed(number: i64) -> Field {
    Field([number as u64 ^ 1 << 63, 0, 0, 0]) - Field([1 << 63, 0, 0, 0])
}
