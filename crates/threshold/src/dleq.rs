//! BIP 374: a proof that `A = a·G` and `C = a·B` for one `a`, which stays secret. Names follow the BIP.

use k256::ProjectivePoint;
use k256::Scalar;
use k256::elliptic_curve::ops::LinearCombination;

use crate::curve::{Point, PublicScalar, SecretScalar};
use crate::hash::{Hasher, mask};
use crate::wire::encoded_as_bytes;

/// What is claimed: `a / g == c / b`, in the context of `message`.
pub(crate) struct Claim<'a> {
    pub g: Point,
    pub a: Point,
    pub b: Point,
    pub c: Point,
    pub message: &'a [u8],
}

/// The challenge and the response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Proof {
    e: Scalar,
    s: Scalar,
}

encoded_as_bytes!(Proof, "a BIP 374 proof");

impl Proof {
    pub fn to_bytes(self) -> [u8; 64] {
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(&self.e.to_bytes());
        bytes[32..].copy_from_slice(&self.s.to_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8; 64]) -> Option<Self> {
        let e = PublicScalar::from_bytes(bytes.first_chunk()?)?.0;
        let s = PublicScalar::from_bytes(bytes.last_chunk()?)?.0;
        Some(Self { e, s })
    }
}

impl Claim<'_> {
    /// `GenerateProof`. `None` if the claim does not hold for `secret`.
    pub fn prove(&self, secret: &SecretScalar, random: &[u8; 32]) -> Option<Proof> {
        let k = SecretScalar::new(
            Hasher::new("BIP0374/nonce")
                .with(mask(&Hasher::new("BIP0374/aux"), &secret.to_bytes(), random))
                .with(self.a.compressed())
                .with(self.c.compressed())
                .with(self.message)
                .scalar(),
        );
        let e = self.challenge(k.times(self.g)?, k.times(self.b)?);
        let proof = Proof { e, s: *k.expose() + e * secret.expose() };
        self.is_proved_by(&proof).then_some(proof)
    }

    /// `VerifyProof`.
    pub fn is_proved_by(&self, &Proof { e, s }: &Proof) -> bool {
        let commitment = |base: Point, image: Point| {
            let terms = [(base.to_projective(), s), (image.to_projective(), -e)];
            Point::from_affine(&ProjectivePoint::lincomb_vartime(&terms).to_affine())
        };
        match (commitment(self.g, self.a), commitment(self.b, self.c)) {
            (Some(r1), Some(r2)) => e == self.challenge(r1, r2),
            _ => false,
        }
    }

    fn challenge(&self, r1: Point, r2: Point) -> Scalar {
        let points = [self.a, self.b, self.c, self.g, r1, r2].map(Point::compressed);
        points.iter().fold(Hasher::new("BIP0374/challenge"), Hasher::with).with(self.message).scalar()
    }
}
