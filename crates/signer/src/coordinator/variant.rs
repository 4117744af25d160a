//! The other sides of two trade-offs, chosen by `CUSTODY_VARIANT`. They are here only until they have been measured.

use std::sync::LazyLock;

/// Each payout has its own lead, by its number.
pub(super) static ROTATING: LazyLock<bool> = LazyLock::new(|| is("rotating"));
/// Each payout gets two sessions at once, with as few members in common as there can be.
pub(super) static TWO_SESSIONS: LazyLock<bool> = LazyLock::new(|| is("two-sessions"));

fn is(name: &str) -> bool {
    std::env::var("CUSTODY_VARIANT").is_ok_and(|variant| variant == name)
}
