//! The seam between our two curve libraries.
//!
//! A secret meets a point only in [`SecretScalar`], through libsecp256k1's constant-time routines, or many at a time in
//! [`arithmetic`](crate::arithmetic). Scalars are `k256`'s, also constant-time. Everything on [`Point`] and on `k256`'s
//! points is for public values only.

use eightfold::{INFINITY, Xy};
use k256::elliptic_curve::PrimeField;
use k256::elliptic_curve::point::AffineCoordinates;
use k256::elliptic_curve::subtle::{Choice, ConditionallySelectable};
use k256::{AffinePoint, ProjectivePoint, Scalar};
use rand::{CryptoRng, RngCore};
use secp256k1::{Keypair, Message, PublicKey, SECP256K1, SecretKey, XOnlyPublicKey, schnorr};
use zeroize::Zeroizing;

use crate::wire::encoded_as_bytes;

/// A point on the curve, and never the point at infinity: that is `None`, wherever it can occur.
///
/// It is kept as bytes that libsecp256k1 has made or checked, since most points are only hashed, sent or given to `eightfold`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Point(Xy);

encoded_as_bytes!(Point, "a point on the curve");

impl Point {
    /// `x ‖ y`. Twice the compressed size, but reading it needs no square root.
    pub fn to_bytes(self) -> [u8; 64] {
        self.0
    }

    pub fn from_bytes(bytes: &[u8; 64]) -> Option<Self> {
        parse(bytes).map(|_| Self(*bytes))
    }

    pub fn from_key(key: PublicKey) -> Self {
        let [_, bytes @ ..] = key.serialize_uncompressed();
        Self(bytes)
    }

    pub fn to_key(self) -> PublicKey {
        parse(&self.0).expect("it was checked when it was made")
    }

    pub fn generator() -> Self {
        Self::from_affine(&AffinePoint::GENERATOR).expect("the generator is finite")
    }

    pub fn compressed(self) -> [u8; 33] {
        let mut bytes = [2 + u8::from(self.has_odd_y()); 33];
        bytes[1..].copy_from_slice(&self.x());
        bytes
    }

    pub fn x(self) -> [u8; 32] {
        bytemuck::cast::<_, [[u8; 32]; 2]>(self.0)[0]
    }

    pub fn x_only(self) -> XOnlyPublicKey {
        self.to_key().x_only_public_key().0
    }

    pub fn has_odd_y(self) -> bool {
        self.0[63] % 2 == 1
    }

    /// This point or its opposite: the one that BIP 340 means by its x.
    pub fn with_even_y(self) -> Self {
        if self.has_odd_y() { Self::from_key(self.to_key().negate(SECP256K1)) } else { self }
    }

    pub fn sum<'a>(points: impl IntoIterator<Item = &'a Point>) -> Option<Self> {
        let keys: Vec<_> = points.into_iter().map(|point| point.to_key()).collect();
        PublicKey::combine_keys(&Vec::from_iter(&keys)).ok().map(Self::from_key)
    }

    /// Multiplies by a public scalar, in variable time.
    pub fn times(self, scalar: &Scalar) -> Option<Self> {
        let scalar = secp256k1::Scalar::from_be_bytes(scalar.to_bytes().into()).ok()?;
        self.to_key().mul_tweak(SECP256K1, &scalar).ok().map(Self::from_key)
    }

    pub fn to_affine(self) -> AffinePoint {
        let bytes = self.to_bytes();
        let coordinate = |start: usize| std::array::from_fn::<u8, 32, _>(|i| bytes[start + i]).into();
        AffinePoint::from_coordinates(&coordinate(0), &coordinate(32)).expect("both libraries have one curve")
    }

    pub fn to_projective(self) -> ProjectivePoint {
        self.to_affine().into()
    }

    pub fn from_affine(point: &AffinePoint) -> Option<Self> {
        // `k256` gives infinity the coordinates (0, 0), which are not on the curve.
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(&point.x());
        bytes[32..].copy_from_slice(&point.y());
        Self::from_bytes(&bytes)
    }
}

/// It refuses a coordinate of p or more, so a point has only one form.
fn parse(point: &Xy) -> Option<PublicKey> {
    let mut tagged = [4; 65];
    tagged[1..].copy_from_slice(point);
    PublicKey::from_slice(&tagged).ok()
}

/// A scalar that may be published.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PublicScalar(pub Scalar);

encoded_as_bytes!(PublicScalar, "a number below the group's order");

impl PublicScalar {
    pub fn to_bytes(self) -> [u8; 32] {
        self.0.to_bytes().into()
    }

    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Scalar::from_repr((*bytes).into()).into_option().map(Self)
    }
}

/// A scalar that must stay secret. It is boxed, so that moving it leaves no copy behind, and wiped on drop.
pub(crate) struct SecretScalar(Box<Zeroizing<Scalar>>);

impl SecretScalar {
    pub fn new(scalar: Scalar) -> Self {
        Self(Box::new(Zeroizing::new(scalar)))
    }

    /// Uniform, and never zero.
    #[cfg(any(test, feature = "misbehave"))]
    pub fn random(rng: &mut (impl RngCore + CryptoRng)) -> Self {
        loop {
            if let Some(scalar) = Self::from_bytes(&random_bytes(rng)) {
                return scalar;
            }
        }
    }

    /// `None` for zero, and from the group's order on.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        let scalar = Scalar::from_repr((*bytes).into()).into_option()?;
        (!bool::from(scalar.is_zero())).then(|| Self::new(scalar))
    }

    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes().into())
    }

    pub fn expose(&self) -> &Scalar {
        &self.0
    }

    /// This scalar times the generator; `None` for zero.
    pub fn public(&self) -> Option<Point> {
        self.with_key(|key| Point::from_key(PublicKey::from_secret_key(SECP256K1, key)))
    }

    /// This scalar times `point`; `None` for zero.
    pub fn times(&self, point: Point) -> Option<Point> {
        let product = self.with_key(|key| secp256k1::ecdh::shared_secret_point(&point.to_key(), key))?;
        Point::from_bytes(&Zeroizing::new(product))
    }

    /// A BIP 340 signature; `None` for zero.
    pub fn sign(
        &self,
        message: [u8; 32],
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Option<schnorr::Signature> {
        self.with_key(|key| {
            let mut pair = Keypair::from_secret_key(SECP256K1, key);
            let signature = SECP256K1.sign_schnorr_with_aux_rand(
                &Message::from_digest(message),
                &pair,
                &random_bytes(rng),
            );
            pair.non_secure_erase();
            signature
        })
    }

    fn with_key<T>(&self, operation: impl FnOnce(&SecretKey) -> T) -> Option<T> {
        let mut key = SecretKey::from_slice(&*self.to_bytes()).ok()?;
        let result = operation(&key);
        key.non_secure_erase();
        Some(result)
    }
}

pub(crate) fn random_bytes(rng: &mut (impl RngCore + CryptoRng)) -> Zeroizing<[u8; 32]> {
    let mut bytes = Zeroizing::new([0; 32]);
    rng.fill_bytes(&mut *bytes);
    bytes
}

/// libsecp256k1 checks that each of `eightfold`'s results is on the curve.
/// One that a fault had spoilt would hardly be, and stops the node.
pub(crate) fn points(results: Zeroizing<Vec<Xy>>) -> impl Iterator<Item = Option<Point>> {
    (0..results.len()).map(move |index| {
        let point = Point::from_bytes(&results[index]);
        assert!(point.is_some() || results[index] == INFINITY, "the arithmetic has left the curve");
        point
    })
}

/// `-scalar` if `negate`, and otherwise `scalar`.
pub(crate) fn negate_if(negate: bool, scalar: Scalar) -> Scalar {
    Scalar::conditional_select(&scalar, &-scalar, Choice::from(u8::from(negate)))
}
