//! Takes over a snapshot that version 3 of the rules has left. It must accept every one, since the vote is final by then.

/// The snapshot in today's encoding, which is still the same, unless it is damaged.
pub(crate) fn convert(snapshot: &[u8]) -> Option<Vec<u8>> {
    Some(snapshot.to_vec())
}
