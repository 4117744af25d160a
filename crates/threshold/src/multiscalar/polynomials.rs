//! Polynomials whose coefficients are points, by rows of additions that share an inversion. It takes variable time: for
//! public values only. `None` is infinity.

use eightfold::affine::Finite;

use super::sums;
use crate::curve::Point;

type Row = Vec<Option<Finite>>;

/// `Σ x^i·C_i` for each list `C`, by Horner's rule.
pub(crate) fn evaluate(x: u32, lists: &[&[Point]]) -> Row {
    let degrees = 0..lists.iter().map(|list| list.len()).max().unwrap_or(0);
    degrees.rev().fold(vec![None; lists.len()], |values, degree| {
        plus(&times(&values, |_| x), |index| lists[index].get(degree).copied().map(Finite::from))
    })
}

/// One polynomial's values at 1, 2, 3 and so on. It takes the forward differences at 0, by Horner's rule over the
/// binomials C(x, k), and from there each value costs only additions.
pub(crate) fn images(coefficients: &[Option<Finite>]) -> impl Iterator<Item = Option<Finite>> + use<> {
    let step = |differences: &Row| plus(differences, |k| *differences.get(k + 1)?);
    // x C(x, k) = k C(x, k) + (k + 1) C(x, k + 1)
    let at_zero = coefficients.iter().rev().fold(Row::new(), |differences, coefficient| {
        [vec![*coefficient], times(&step(&differences), |k| k as u32 + 1)].concat()
    });
    std::iter::successors(Some(at_zero), move |it| Some(step(it))).skip(1).map(|it| *it.first()?)
}

fn plus(points: &Row, term: impl Fn(usize) -> Option<Finite>) -> Row {
    sums(points.iter().enumerate().map(|(index, point)| point.iter().copied().chain(term(index))))
}

/// Double and add.
fn times(points: &Row, factor: impl Fn(usize) -> u32) -> Row {
    let bits = u32::BITS - (0..points.len()).map(&factor).max().unwrap_or(0).leading_zeros();
    (0..bits).rev().fold(vec![None; points.len()], |products, bit| {
        let doubled = plus(&products, |index| products[index]);
        plus(&doubled, |index| points[index].filter(|_| factor(index) >> bit & 1 == 1))
    })
}
