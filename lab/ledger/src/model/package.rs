//! Several transactions at once: a child that pays for its parents, and dry runs.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bitcoin::Txid;

use super::admission::Route;
use super::{Guards, Ledger, Rejection, Tx};

/// The most transactions in a package.
pub const MAX_PACKAGE_COUNT: usize = 25;
const MAX_PACKAGE_WEIGHT: u64 = 404_000;

/// Why a package's transactions were not even looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PackageError {
    /// It is not one child, last, with parents that do not spend from each other.
    #[error("package topology disallowed. not child-with-parents or parents depend on each other.")]
    Topology,
    /// It breaks the rule that Core knows by this name.
    #[error("{0}")]
    Rule(&'static str),
}

/// What became of a package.
#[derive(Debug)]
pub struct Outcome {
    /// One for each transaction.
    pub verdicts: Vec<Result<(), Rejection>>,
    /// What left the mempool to make way.
    pub replaced: BTreeSet<Txid>,
}

impl Ledger {
    /// Core's `submitpackage`. Each transaction is tried alone, so that a parent never pays for its child; those
    /// that lack only a fee or a parent are then tried together.
    pub fn submit_package(
        &mut self,
        user: &str,
        package: &[Arc<Tx>],
        guards: Guards,
        now_us: u64,
    ) -> Result<Outcome, PackageError> {
        if let Err(error) = check_topology(package).and_then(|()| check_package(package)) {
            package
                .iter()
                .for_each(|tx| self.record(user, tx, Err(Rejection::Rule("package-not-validated")), now_us));
            return Err(error);
        }
        let mut replaced = BTreeSet::new();
        let mut alone = |tx| self.admit_unless_waiting(tx, guards, now_us).map(|gone| replaced.extend(gone));
        let mut verdicts: Vec<_> = package.iter().map(&mut alone).collect();

        let failed: Vec<_> = (0..package.len()).filter(|&index| verdicts[index].is_err()).collect();
        let may_be_helped =
            |&index: &usize| matches!(verdicts[index], Err(Rejection::Fee { .. } | Rejection::MissingInputs));
        if failed.len() > 1 && failed.iter().all(may_be_helped) {
            let group: Vec<_> = failed.iter().map(|&index| package[index].clone()).collect();
            match self.admit(&group, Route::Submitted(guards), now_us) {
                Ok(_) => verdicts.fill(Ok(())),
                Err(rejection) => verdicts[package.len() - 1] = Err(rejection),
            }
        }
        for (tx, verdict) in package.iter().zip(&mut verdicts) {
            if verdict.is_ok() && self.mempool.get(tx.txid).is_none() {
                *verdict = Err(Rejection::Rule("mempool full"));
            }
            self.record(user, tx, verdict.clone(), now_us);
        }
        Ok(Outcome { verdicts, replaced })
    }

    /// Core's `testmempoolaccept`: each transaction's fee, up to the first that would be refused. Each may spend
    /// from those before it, but pays for itself.
    pub fn test_accept(
        &self,
        txs: &[Arc<Tx>],
        guards: Guards,
    ) -> Result<Vec<Result<u64, Rejection>>, PackageError> {
        check_package(txs)?;
        let mut verdicts = Vec::new();
        for last in 0..txs.len() {
            let verdict = self.judge(&txs[..=last], Route::Submitted(guards), 0).and_then(|update| {
                let fee = update.added[last].fee;
                self.check_fee(fee, txs[last].vbytes).map(|()| fee)
            });
            verdicts.push(verdict);
            if verdicts[last].is_err() {
                break;
            }
        }
        Ok(verdicts)
    }
}

fn check_topology(package: &[Arc<Tx>]) -> Result<(), PackageError> {
    let (child, parents) = package.split_last().ok_or(PackageError::Topology)?;
    let is_parent =
        |parent: &Arc<Tx>| spends(child, parent) && !parents.iter().any(|other| spends(other, parent));
    if parents.iter().all(is_parent) { Ok(()) } else { Err(PackageError::Topology) }
}

fn check_package(txs: &[Arc<Tx>]) -> Result<(), PackageError> {
    if txs.len() == 1 {
        return Ok(());
    }
    let require = |holds: bool, rule| if holds { Ok(()) } else { Err(PackageError::Rule(rule)) };
    require(txs.len() <= MAX_PACKAGE_COUNT, "package-too-many-transactions")?;
    require(
        txs.iter().map(|tx| tx.weight().to_wu()).sum::<u64>() <= MAX_PACKAGE_WEIGHT,
        "package-too-large",
    )?;
    let mut pairs =
        (0..txs.len()).flat_map(|later| (0..later).map(move |earlier| (&txs[earlier], &txs[later])));
    require(pairs.clone().all(|(earlier, later)| earlier.txid != later.txid), "package-contains-duplicates")?;
    require(!pairs.any(|(earlier, later)| spends(earlier, later)), "package-not-sorted")?;
    let mut coins = HashSet::new();
    require(
        txs.iter().flat_map(|tx| &tx.input).all(|input| coins.insert(input.previous_output)),
        "conflict-in-package",
    )
}

fn spends(child: &Tx, parent: &Tx) -> bool {
    child.parents.binary_search(&parent.txid).is_ok()
}
