//! Multiplying a point by λ takes one product in the field. So a long scalar can be traded for two short ones.

use std::sync::LazyLock;

use k256::{Scalar, U256, elliptic_curve::ops::Reduce};

/// The cube root of one for which `λ·(x, y) = (β·x, y)`.
pub const BETA: U256 = U256::from_be_hex("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee");

/// The endomorphism's eigenvalue λ, and for the lattice that splits a scalar −b1, −b2, g1 and g2 (Gallant, Lambert and
/// Vanstone, 2001). libsecp256k1 proves that with these constants both halves lie between −2^128 and 2^128.
static SPLIT: LazyLock<[Scalar; 5]> = LazyLock::new(|| {
    [
        "5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72",
        "00000000000000000000000000000000e4437ed6010e88286f547fa90abfe4c3",
        "fffffffffffffffffffffffffffffffe8a280ac50774346dd765cda83db1562c",
        "3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031",
        "e4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71",
    ]
    .map(|hex| Scalar::reduce(&U256::from_be_hex(hex)))
});

/// λ.
pub fn lambda() -> Scalar {
    SPLIT[0]
}

/// `k1` and `k2`, both between −2^128 and 2^128, for which `k1 + λ·k2` is `k`. It takes constant time.
pub fn split(k: Scalar) -> [Scalar; 2] {
    let [lambda, minus_b1, minus_b2, g1, g2] = *SPLIT;
    // k·g / 2^384, to the nearest whole number.
    let rounded = |g: Scalar| {
        let [_, below, low, high] = U256::from(k).widening_mul(&U256::from(g)).1.to_words();
        Scalar::from((u128::from(high) << 64 | u128::from(low)).wrapping_add(u128::from(below >> 63)))
    };
    let second = rounded(g1) * minus_b1 + rounded(g2) * minus_b2;
    [k - second * lambda, second]
}
