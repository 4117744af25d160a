//! Multi-scalar multiplication. It takes variable time: for public values only.

use k256::elliptic_curve::ops::LinearCombination;
use k256::{AffinePoint, ProjectivePoint, Scalar};

/// The sum of each point times its scalar.
pub(crate) fn sum_of_products(terms: &[(AffinePoint, Scalar)]) -> ProjectivePoint {
    let terms: Vec<_> =
        terms.iter().map(|(point, scalar)| (ProjectivePoint::from(*point), *scalar)).collect();
    ProjectivePoint::lincomb_vartime(terms.as_slice())
}
