//! Version 3 (BIP 431). While unconfirmed, such a transaction has one parent or one child at most, and the child is
//! small. So whoever has an output of it can always outbid the child that is there.

use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::transaction::Version;

use super::rejection::require;
use super::{Mempool, Rejection, Tx};

const VERSION: Version = Version(3);
const MAX_VBYTES: u64 = 10_000;
const MAX_CHILD_VBYTES: u64 = 1_000;
const RULE: &str = "TRUC-violation";

/// Judges `tx`, which comes after `earlier` in its package. Returns the sibling that it must replace, if there is one.
pub(super) fn check(tx: &Tx, earlier: &[Arc<Tx>], mempool: &Mempool) -> Result<Option<Txid>, Rejection> {
    let unconfirmed = |txid: &Txid| {
        earlier.iter().find(|other| other.txid == *txid).or_else(|| Some(&mempool.get(*txid)?.tx))
    };
    let parents: Vec<&Arc<Tx>> = tx.parents.iter().filter_map(unconfirmed).collect();
    require(parents.iter().all(|parent| (parent.version == VERSION) == (tx.version == VERSION)), RULE)?;
    if tx.version != VERSION {
        return Ok(None);
    }
    require(tx.vbytes <= MAX_VBYTES && parents.len() <= 1, RULE)?;
    let Some(parent) = parents.first() else { return Ok(None) };
    let is_grandchild = parent.parents.iter().any(|txid| unconfirmed(txid).is_some());
    let has_sibling_in_package = earlier.iter().any(|other| other.parents.contains(&parent.txid));
    require(tx.vbytes <= MAX_CHILD_VBYTES && !is_grandchild && !has_sibling_in_package, RULE)?;

    // Only a reorganisation can leave a parent with more than one descendant. Core does not count them if a child is
    // about to be replaced.
    let children = mempool.children(parent);
    if mempool.conflicts(tx).any(|conflict| children.contains(&conflict)) {
        return Ok(None);
    }
    let mut descendants = mempool.with_descendants(children);
    require(descendants.len() <= 1 && (descendants.is_empty() || earlier.is_empty()), RULE)?;
    Ok(descendants.pop_first())
}
