//! The genesis file, which says what federation every other file must be for.

use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use federation::{Digest, Genesis, genesis::BadGenesis};
use service::files::read_text;

/// Reads a genesis file without its opening balances, which a cold machine need not have.
pub fn read(path: &Path) -> Result<Genesis> {
    Genesis::parse(&read_text(path)?).map_err(|error| match error {
        BadGenesis::Rules(rules) => anyhow!("{}: {rules}", path.display()),
        error => anyhow!("{} is not a genesis file: {error}", path.display()),
    })
}

/// Fails if a file is for another federation.
pub(crate) fn check_federation(path: &Path, found: &Digest, ours: &Digest) -> Result<()> {
    ensure!(
        found == ours,
        "{} is for federation {found}, but the genesis file's id is {ours}",
        path.display()
    );
    Ok(())
}
