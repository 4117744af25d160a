//! Freezing a signer's anchor, whether or not it runs.
//!
//! [`freeze`] writes a mark and then reads the anchor. The signer writes a record, then looks for the mark, and only then acts on the
//! block. So either the block is in the frozen anchor, or the signer never acts on it. No lock is needed, which a hung signer would hold.

use std::path::{Path, PathBuf};

use federation::Term;

use super::notes::with_adopted_cuts;
use crate::{
    Error, Federation,
    anchor::{self, Anchor},
    records::Records,
};

/// The file whose presence freezes the anchor in one term.
pub(crate) struct Mark(PathBuf);

impl Mark {
    pub fn new(data_dir: &Path, term: Term) -> Self {
        Self(data_dir.join(format!("stopped-in-term-{term}")))
    }

    pub fn is_set(&self) -> Result<bool, Error> {
        self.0.try_exists().map_err(|error| Error::file(&self.0, error))
    }
}

/// Durably stops the signer with this data folder from acting on any block beyond the one returned, for the rest of its term.
pub fn freeze(federation: &Federation, data_dir: &Path) -> Result<(Term, Anchor), Error> {
    federation.check_folder(data_dir)?;
    if let Some(reason) = crate::records::doubt(data_dir)? {
        return Err(Error::file(data_dir, format!("{reason}. Name another member's stop with --join")));
    }
    loop {
        let (term, _) = look(federation, data_dir)?;
        let Mark(path) = Mark::new(data_dir, term);
        service::disk::open(&path)?;
        // The signer may be taking a cut at this moment.
        let (_, anchor) = look(federation, data_dir)?;
        if look(federation, data_dir)?.0 == term {
            return Ok((term, anchor));
        }
    }
}

/// The term and the anchor of the signer with this data folder.
pub(super) fn look(federation: &Federation, data_dir: &Path) -> Result<(Term, Anchor), Error> {
    let federation = with_adopted_cuts(federation, data_dir)?;
    let anchor = anchor::newest(&federation, data_dir, Records::at(data_dir).anchor()?)?;
    let missing = || Error::file(data_dir, "it holds no signer's records, so there is no anchor to freeze");
    Ok((federation.term(), anchor.ok_or_else(missing)?))
}

/// Like [`freeze`], for a member that will name another anchor than its own. Its signer may have no records, but must have been started.
pub fn stop_in(federation: &Federation, data_dir: &Path, term: Term) -> Result<(), Error> {
    if !data_dir.exists() {
        return Err(Error::file(
            data_dir,
            "there is no such folder; after a lost disk, start the signer first",
        ));
    }
    federation.check_folder(data_dir)?;
    let (own, Mark(path)) = (with_adopted_cuts(federation, data_dir)?.term(), Mark::new(data_dir, term));
    if own != term {
        return Err(Error::file(
            data_dir,
            format!("this signer has taken {own} cuts, and that member has taken {term}"),
        ));
    }
    Ok(service::disk::open(&path).map(drop)?)
}
