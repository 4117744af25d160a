//! Many additions of points at once, on any processor, by the chord and tangent rule.
//!
//! In affine coordinates an addition takes a division, which is why libraries avoid them. But any number of divisions
//! can share one inversion (Montgomery's trick), and an addition then costs six multiplications and not eleven.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod field;
mod inverse;
mod plain;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

pub use field::Field;
use k256::{AffinePoint, Scalar, elliptic_curve::point::AffineCoordinates};
use zeroize::Zeroizing;

#[cfg(not(target_arch = "x86_64"))]
use self::plain as steps;
#[cfg(target_arch = "x86_64")]
use self::x86 as steps;
use crate::Xy;

/// A point of the curve other than infinity.
#[derive(Clone, Copy, Default)]
pub struct Finite {
    /// Its first coordinate.
    pub x: Field,
    /// Its second.
    pub y: Field,
}

impl Finite {
    /// `None` for infinity.
    pub fn new(point: &AffinePoint) -> Option<Self> {
        let [x, y] = [point.x(), point.y()].map(|bytes| Field::from_bytes(&bytes.into()));
        (*point != AffinePoint::IDENTITY).then_some(Self { x, y })
    }

    /// The caller must have checked that it is on the curve.
    pub fn from_bytes(point: Xy) -> Self {
        let [x, y] = bytemuck::cast::<_, [[u8; 32]; 2]>(point).each_ref().map(Field::from_bytes);
        Self { x, y }
    }

    /// `x ‖ y`.
    pub fn to_bytes(self) -> Xy {
        bytemuck::cast([self.x.to_bytes(), self.y.to_bytes()])
    }

    /// The same point for `k256`, which checks that it is on the curve.
    pub fn to_affine(self) -> AffinePoint {
        AffinePoint::from_coordinates(&self.x.to_bytes().into(), &self.y.to_bytes().into())
            .expect("sums stay on the curve")
    }

    /// The opposite point.
    #[inline(always)]
    pub fn negated(self) -> Self {
        Self { x: self.x, y: -self.y }
    }
}

/// Adds pairs of public points. It keeps its memory from one call to the next.
#[derive(Default)]
pub struct Adder {
    #[cfg(target_arch = "x86_64")]
    lines: Vec<avx2::Lines>,
}

impl Adder {
    /// Puts each pair's sum in the place of its first point. It returns the indices of the pairs that cancel, ascending,
    /// and what it leaves in those is no point.
    #[allow(unsafe_code, reason = "the instructions are chosen at run time")]
    pub fn add_vartime(&mut self, pairs: &mut [[Finite; 2]]) -> Vec<usize> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the feature that it is compiled for.
            return unsafe { avx2::add_vartime(pairs, &mut self.lines) };
        }
        add_singly_vartime(pairs)
    }
}

/// Two points that wait to be added. The line through them has the slope `rise / run`.
struct Line {
    point: Finite,
    second_x: Field,
    rise: Field,
    run: Field,
}

impl Line {
    /// Takes the place of a vertical line, whose run of zero would spoil all that share its inversion.
    const IDLE: Self = Self {
        point: Finite { x: Field::ZERO, y: Field::ZERO },
        second_x: Field::ZERO,
        rise: Field::ZERO,
        run: Field::ONE,
    };

    /// Any two public points. `None` if they cancel.
    #[inline(always)]
    fn through_vartime(&[point, second]: &[Finite; 2]) -> Option<Self> {
        let (rise, run) = (second.y - point.y, second.x - point.x);
        if run.is_zero_vartime() {
            return rise.is_zero_vartime().then(|| Self::tangent(point));
        }
        Some(Self { point, second_x: second.x, rise, run })
    }

    /// The same point twice, with the slope `3x² / 2y`. The group's order is odd, so no point has y = 0.
    #[cold]
    fn tangent(point: Finite) -> Self {
        let square = point.x.times(&point.x);
        Self { point, second_x: point.x, rise: -square - square - square, run: -point.y - point.y }
    }
}

/// [`Adder::add_vartime`] for any processor.
fn add_singly_vartime(pairs: &mut [[Finite; 2]]) -> Vec<usize> {
    let (mut lines, mut cancelled) = (Vec::with_capacity(pairs.len()), Vec::new());
    for (index, pair) in pairs.iter().enumerate() {
        lines.push(Line::through_vartime(pair).unwrap_or_else(|| {
            cancelled.push(index);
            Line::IDLE
        }));
    }
    // Each slope's numerator and denominator are multiplied by all earlier runs.
    let mut product = Field::ONE;
    for Line { rise, run, .. } in &mut lines {
        *rise = rise.times(&product);
        product = run.times(&product);
    }
    // Going backwards, this is the inverse of that denominator. `rise` becomes the slope.
    let mut inverse = product.inverse_vartime();
    for Line { rise, run, .. } in lines.iter_mut().rev() {
        *rise = rise.times(&inverse);
        inverse = run.times(&inverse);
    }
    // Two short loops let the processor work on several pairs at once. `run` becomes that from the sum to the first point.
    for Line { point, second_x, rise: slope, run } in &mut lines {
        let x = slope.times(slope) - point.x - *second_x;
        (*run, point.x) = (point.x - x, x);
    }
    for (Line { point, rise: slope, run, .. }, [sum, _]) in lines.iter().zip(pairs) {
        *sum = Finite { x: point.x, y: slope.times(run) - point.y };
    }
    cancelled
}

/// `k·G` for each secret `k`: in constant time, blinded, and wiped afterwards. `None` on a processor without AVX2 and
/// BMI2, since our checks of timing cover no other.
///
/// **No secret may be zero.** One that is spoils all results, which are then not on the curve.
#[allow(unsafe_code, reason = "the instructions are chosen at run time")]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn secrets_times_generator(secrets: &[&Scalar]) -> Option<Zeroizing<Vec<Xy>>> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2") {
        // SAFETY: the processor has the feature that `compute` is compiled for.
        let results = unsafe { avx2::secret::compute(secrets) };
        crate::secrecy::wipe_stack();
        return Some(results);
    }
    None
}
