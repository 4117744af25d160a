//! What `custody bench` measures, one module for each of its commands.

pub mod handover;
pub mod ledger;
pub mod recovery;
pub mod signing;
pub mod vault;

use federation::Planned;

/// What a transaction that only moves the vault's own coins takes beyond its inputs. Those are 57.5 vB each.
fn handover_overhead_vbytes(planned: &Planned) -> Option<u64> {
    planned.purpose.is_reshaping().then(|| planned.vbytes - planned.inputs.len() as u64 * 115 / 2)
}

/// By nearest rank, so it is always one of the values. It is 0 of none.
pub(crate) fn percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values: Vec<f64> = values.collect();
    let Some(rank) = (values.len() * percent).div_ceil(100).checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(rank, f64::total_cmp).1
}
