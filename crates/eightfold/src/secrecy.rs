//! Blinds and wiping, for all work on secrets.

use k256::{FieldBytes, Scalar, elliptic_curve::ops::Reduce};
use zeroize::Zeroize;

/// More than any work on secrets uses. A test checks that nothing is left beyond it.
const WIPED_STACK_BYTES: usize = 128 * 1024;

/// Blinds change no result, so they need not come from the caller's generator.
pub fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    rand::RngCore::fill_bytes(&mut rand::thread_rng(), &mut bytes);
    bytes
}

pub fn random_scalar() -> Scalar {
    Scalar::reduce(&FieldBytes::from(random_bytes()))
}

#[inline(never)]
pub fn wipe_stack() {
    [0u64; WIPED_STACK_BYTES / 8].zeroize();
}
