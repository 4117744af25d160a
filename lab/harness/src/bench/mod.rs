//! What `custody bench` measures, one module for each of its commands.

pub mod addresses;
pub mod decade;
pub mod growth;
pub mod handover;
pub mod ledger;
pub mod recovery;
pub mod signing;
pub mod vault;

use std::path::Path;

use anyhow::Result;
use federation::Planned;

/// What a transaction that only moves the vault's own coins takes beyond its inputs. Those are 57.5 vB each.
fn handover_overhead_vbytes(planned: &Planned) -> Option<u64> {
    planned.purpose.is_reshaping().then(|| planned.vbytes - planned.inputs.len() as u64 * 115 / 2)
}

fn rate(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|rate| (0.01..=1e6).contains(rate))
        .ok_or("a rate is a number from 0.01 to 1000000")
}

/// By nearest rank, so it is always one of the values. It is 0 of none.
pub(crate) fn percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values: Vec<f64> = values.collect();
    let Some(rank) = (values.len() * percent).div_ceil(100).checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(rank, f64::total_cmp).1
}

fn size_of_folder(folder: &Path) -> Result<u64> {
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(folder) if folder.is_dir() => size_of_folder(&entry.path()),
        // A running node may have just deleted it.
        file => Ok(file.map_or(0, |file| file.len())),
    };
    std::fs::read_dir(folder)?.map(|entry| size(entry?)).sum()
}
