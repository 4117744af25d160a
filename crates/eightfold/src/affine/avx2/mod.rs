//! Additions four at a time, with the 32-bit multiplier of AVX2.

#![allow(clippy::needless_range_loop, reason = "closures are not always inlined into vector code")]

mod field;
pub mod secret;

use self::field::Four;
use super::{Field, Finite, Line};

/// Four of [`Line`]. The first point is tight, `rise` has size 4 at most, and `run` 3.
#[derive(Clone, Copy, Default)]
pub struct Lines {
    x: Four,
    y: Four,
    second_x: Four,
    rise: Four,
    run: Four,
}

impl zeroize::DefaultIsZeroes for Lines {}

/// [`Adder::add_vartime`](super::Adder::add_vartime), with `lines` as its memory.
#[target_feature(enable = "avx2")]
pub fn add_vartime(pairs: &mut [[Finite; 2]], lines: &mut Vec<Lines>) -> Vec<usize> {
    let (mut cancelled, count) = (Vec::new(), pairs.len().div_ceil(4));
    lines.resize(count.max(lines.len()), Lines::default());
    for (group, (pairs, lines)) in pairs.chunks(4).zip(&mut *lines).enumerate() {
        // Spare slots repeat the last pair.
        let pair = |slot: usize| &pairs[slot.min(pairs.len() - 1)];
        let [a, b, c, d] = [pair(0), pair(1), pair(2), pair(3)];
        lines.x = Four::new([&a[0].x, &b[0].x, &c[0].x, &d[0].x]);
        lines.y = Four::new([&a[0].y, &b[0].y, &c[0].y, &d[0].y]);
        lines.second_x = Four::new([&a[1].x, &b[1].x, &c[1].x, &d[1].x]);
        if pairs.iter().any(|[first, second]| first.x.may_equal_vartime(&second.x)) {
            let each = [a, b, c, d].map(Line::through_vartime);
            cancelled
                .extend((0..pairs.len()).filter(|slot| each[*slot].is_none()).map(|slot| 4 * group + slot));
            let [a, b, c, d] = each.each_ref().map(|line| line.as_ref().unwrap_or(&Line::IDLE));
            lines.rise = Four::new([&a.rise, &b.rise, &c.rise, &d.rise]);
            lines.run = Four::new([&a.run, &b.run, &c.run, &d.run]);
        } else {
            lines.rise = Four::new([&a[1].y, &b[1].y, &c[1].y, &d[1].y]).minus::<2>(&lines.y);
            lines.run = lines.second_x.minus::<2>(&lines.x);
        }
    }
    add(&mut lines[..count], Field::inverse_vartime);
    for (pairs, sums) in pairs.chunks_mut(4).zip(&*lines) {
        let (x, y) = (sums.x.fields_vartime(), sums.y.fields_vartime());
        for (slot, pair) in pairs.iter_mut().enumerate() {
            pair[0] = Finite { x: x[slot], y: y[slot] };
        }
    }
    cancelled
}

/// The steps of [`super::add_singly_vartime`], which leave the sums in `x` and `y`. It takes constant time if `invert` does.
#[target_feature(enable = "avx2")]
fn add(lines: &mut [Lines], invert: fn(Field) -> Field) {
    let mut product = Four::new([&Field::ONE; 4]);
    for Lines { rise, run, .. } in lines.iter_mut() {
        rise.multiply(&product);
        product.multiply(run);
    }
    let [a, b, c, d] = product.fields();
    let (ab, cd) = (a.times(&b), c.times(&d));
    let of_all = invert(ab.times(&cd));
    let (of_ab, of_cd) = (of_all.times(&cd), of_all.times(&ab));
    let mut inverse = Four::new([&of_ab.times(&b), &of_ab.times(&a), &of_cd.times(&d), &of_cd.times(&c)]);
    for Lines { rise, run, .. } in lines.iter_mut().rev() {
        rise.multiply(&inverse);
        inverse.multiply(run);
    }
    for Lines { x, second_x, rise: slope, run, .. } in lines.iter_mut() {
        let sum_x = slope.square_plus(Four::default().minus::<2>(x).minus::<2>(second_x));
        (*run, *x) = (x.minus::<2>(&sum_x), sum_x);
    }
    for Lines { y, rise: slope, run, .. } in lines {
        y.take_from_product(slope, run);
    }
}
