//! A threshold key with tweaks applied: BIP 445's tweak context.

use k256::{ProjectivePoint, Scalar};
use serde::{Deserialize, Serialize};

use crate::curve::{Point, PublicScalar, negate_if};
use crate::hash::tagged_hash;
use crate::multiscalar::SMALL;

/// `point = ±key + tweak·G`, where `key` is what the shares add up to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TweakedKey {
    pub point: Point,
    negated: bool,
    tweak: PublicScalar,
}

impl TweakedKey {
    pub fn untweaked(point: Point) -> Self {
        Self { point, negated: false, tweak: PublicScalar(Scalar::ZERO) }
    }

    /// The BIP 341 output key that commits to no scripts, so that nobody can have hidden one in `internal`.
    pub fn taproot(internal: Point) -> Option<Self> {
        Self::untweaked(internal).tweaked(&tagged_hash("TapTweak", &[&internal.x()]), true)
    }

    /// `ApplyTweak`. `None` if the tweak is out of range or the result is the point at infinity.
    pub fn tweaked(self, tweak: &[u8; 32], x_only: bool) -> Option<Self> {
        let tweak = PublicScalar::from_bytes(tweak)?.0;
        let negate = x_only && self.point.has_odd_y();
        let point = if negate { -self.point.to_projective() } else { self.point.to_projective() };
        Some(Self {
            point: Point::from_affine(&(point + ProjectivePoint::mul_by_generator(&tweak)).to_affine())?,
            negated: self.negated != negate,
            tweak: PublicScalar(tweak + negate_if(negate, self.tweak.0)),
        })
    }

    /// The keys at these [offsets](crate::offsets): `ApplyTweak` in its x-only mode, many at a time.
    pub fn at(self, offsets: &[u32]) -> Vec<Self> {
        if offsets.iter().all(|offset| *offset == 0) {
            return vec![self; offsets.len()];
        }
        let negate = self.point.has_odd_y();
        let key = |(sum, offset): (Option<Point>, &u32)| Self {
            point: sum.expect("no threshold key is a small multiple of the generator"),
            negated: self.negated != negate,
            tweak: PublicScalar(Scalar::from(*offset) + self.public_part()),
        };
        SMALL.add_each(self.point.with_even_y(), offsets).into_iter().zip(offsets).map(key).collect()
    }

    /// Whether shares are negated in a signature under this key's x-only form: `g · gacc = −1`.
    pub fn negates_shares(&self) -> bool {
        self.negated != self.point.has_odd_y()
    }

    /// The public part of the signing key, which the coordinator adds: `g · tacc`.
    pub fn public_part(&self) -> Scalar {
        negate_if(self.point.has_odd_y(), self.tweak.0)
    }
}
