//! A public scalar as signed digits, which halve the multiples of a point that a sum needs.

use k256::Scalar;

/// The scalar in base 2^width, lowest place first, with digits of at most half the base either side of zero.
/// The last one that is not zero may lie one place beyond the scalar's 256 bits.
pub(super) fn signed_digits(scalar: &Scalar, width: usize) -> impl Iterator<Item = i32> {
    let mut bytes = [0; 34];
    bytes[2..].copy_from_slice(&scalar.to_bytes());
    bytes.reverse();
    let (base, mut carry) = (1 << width, 0);
    (0..256 / width + 1).map(move |place| {
        let (byte, shift) = (place * width / 8, place * width % 8);
        let digit =
            (i32::from(u16::from_le_bytes([bytes[byte], bytes[byte + 1]])) >> shift & (base - 1)) + carry;
        carry = i32::from(digit > base / 2);
        digit - carry * base
    })
}
