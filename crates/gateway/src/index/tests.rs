//! The index across crashes.
