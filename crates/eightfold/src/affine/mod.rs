//! Many additions of points at once, on any processor, by the chord and tangent rule.
//!
//! In affine coordinates an addition takes a division, which is why libraries avoid them. But any number of divisions
//! can share one inversion (Montgomery's trick), and an addition then costs six multiplications and not eleven.

mod field;
mod plain;
#[cfg(target_arch = "x86_64")]
mod secret;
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

/// Two points that wait to be added. The line through them has the slope `rise / run`.
#[derive(Clone, Copy, Default)]
pub struct Pair {
    /// The first of them, and after [`add_pairs`] their sum.
    pub point: Finite,
    second_x: Field,
    rise: Field,
    run: Field,
}

impl zeroize::DefaultIsZeroes for Pair {}

impl Pair {
    /// Any two public points. `None` if they cancel.
    #[inline(always)]
    pub fn new_vartime(first: Finite, second: Finite) -> Option<Self> {
        let chord = Self::chord(first, second);
        if chord.run.is_zero_vartime() {
            return chord.rise.is_zero_vartime().then(|| Self::tangent(first));
        }
        Some(chord)
    }

    /// Two points that do not have the same x, in constant time.
    #[inline(always)]
    fn chord(point: Finite, second: Finite) -> Self {
        Self { point, second_x: second.x, rise: second.y - point.y, run: second.x - point.x }
    }

    /// The same point twice, with the slope `3x² / 2y`. The group's order is odd, so no point has y = 0.
    #[cold]
    fn tangent(point: Finite) -> Self {
        let square = point.x.times(&point.x);
        Self { point, second_x: point.x, rise: -square - square - square, run: -point.y - point.y }
    }
}

/// Adds up each pair. It takes constant time if `invert` does.
pub fn add_pairs(pairs: &mut [Pair], invert: fn(Field) -> Field) {
    // Each slope's numerator and denominator are multiplied by all earlier runs.
    let mut product = Field::ONE;
    for Pair { rise, run, .. } in pairs.iter_mut() {
        *rise = rise.times(&product);
        product = run.times(&product);
    }
    // Going backwards, this is the inverse of that denominator. `rise` becomes the slope.
    let mut inverse = invert(product);
    for Pair { rise, run, .. } in pairs.iter_mut().rev() {
        *rise = rise.times(&inverse);
        inverse = run.times(&inverse);
    }
    // Two short loops let the processor work on several pairs at once. `run` becomes that from the sum to the first point.
    for Pair { point, second_x, rise: slope, run } in pairs.iter_mut() {
        let x = slope.times(slope) - point.x - *second_x;
        (*run, point.x) = (point.x - x, x);
    }
    for Pair { point, rise: slope, run, .. } in pairs {
        point.y = slope.times(run) - point.y;
    }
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
        let results = unsafe { secret::compute(secrets) };
        crate::secrecy::wipe_stack();
        return Some(results);
    }
    None
}
