//! Which parameters hold where in the log.

use federation::{Params, Position};

/// The parameters of each volume, with the last position before it.
pub(super) struct Terms(pub(super) Vec<(Position, Params)>);

impl Terms {
    /// The parameters that the block at this position is applied under.
    pub(super) fn at(&self, position: Position) -> &Params {
        &self.0.iter().rfind(|(base, _)| *base < position).unwrap_or(&self.0[0]).1
    }
}
