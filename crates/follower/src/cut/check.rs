//! Whether the cuts' files beside the genesis file are all there, and sound. A node with snapshots reads little of them, and would
//! find out only when it has lost its disk.

use std::{path::Path, sync::Arc};

use federation::Term;

use super::{make::check_blocks, notes::with_finished_cuts};
use crate::{Error, Federation, snapshots::Snapshot, stored};

/// Reads all of the files that the node with this data folder needs, and gives their number. It changes nothing on the disk.
pub fn check_installed(federation: &Federation, data_dir: &Path) -> Result<Term, Error> {
    let federation = federation.with_cut_files()?;
    if data_dir.exists() {
        with_finished_cuts(&federation, data_dir)?;
    }
    let opening = Arc::new(federation.opening_state()?);
    let start = federation.open_bookmark(|_| true, &opening)?;
    let mut tip = start.unwrap_or(Snapshot { state: opening, hash: [0; 32] });
    federation.check_cuts_of(&tip.state)?;
    if let Some(last) = federation.last_cut_block() {
        federation.replay(&mut tip, last.position, None)?;
    }
    for file in &federation.cuts {
        file.check_signatures(&federation.genesis.id)?;
        let volume = tip.state.volume();
        if file.is_passed_by(&tip.state) {
            check_blocks(&federation, file, &tip.state)?;
        } else if let Some((header, part)) =
            file.volumes.iter().find(|it| it.0.namespace == volume.namespace.0)
        {
            // The replay has ended early, for want of blocks that replicas may have, or at damage.
            let first = (*header.heights.start()).max(1);
            stored::blocks(federation.cluster_of(volume), part.clone(), first)
                .try_for_each(|it| it.map(drop))?;
        }
    }
    Ok(federation.term())
}
