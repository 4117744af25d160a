//! Whether the books hold every deposit: each settled block, read again at a ledger node of the auditor's own.
//!
//! [`reserves`](crate::reserves) looks up the coins that the books name. This finds what a threshold of members has left out
//! of a block, or has given to another account. Blocks are fetched by their hashes, so a reorganisation meanwhile changes nothing.

use std::fmt;

use anyhow::{Context, Result};
use bitcoin::BlockHash;
use chain::code;
use federation::{Height, State};
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::{Claim, Testimony};

/// Each holds a whole block in memory.
const CALLS_AT_ONCE: usize = 4;
const LISTED: usize = 100;

/// How the settled blocks compare with the ledger's. Those that an earlier audit found true are not counted.
#[derive(Debug, Default, Serialize)]
pub struct Blocks {
    /// The members have reported exactly what these pay the federation.
    pub as_reported: u64,
    /// The node has pruned these or never saw their branch, or the audit went on from one that kept no record of them.
    pub not_compared: u64,
    /// All others, the oldest first.
    pub misreported: Vec<Misreported>,
}

/// A settled block of which the members have lied.
#[derive(Debug, Serialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Misreported {
    pub height: Height,
    pub hash: BlockHash,
}

impl fmt::Display for Blocks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "  {} settled blocks were read there, and pay what the members reported",
            self.as_reported
        )?;
        if self.not_compared > 0 {
            writeln!(
                f,
                "  WARNING: {} settled blocks could not be compared, so the books may lack deposits in them. That takes a \
                 ledger node that has those blocks, and no progress from before version 2 of the rules. A rewound block \
                 that no node has may be the members' invention",
                self.not_compared
            )?;
        }
        let line = |it: &Misreported| writeln!(f, "  MISREPORTED: block {}, {}", it.height, it.hash);
        self.misreported.iter().take(LISTED).try_for_each(line)
    }
}

/// Compares every open claim, and takes off those that are true, also if it fails later on. The caller has seen the last
/// settled block on the ledger's best chain. Each claim names its parent, so the true ones are on that chain too.
pub async fn check(state: &State, testimony: &mut Testimony, ledger: &chain::Client) -> Result<Blocks> {
    let mut blocks = Blocks { not_compared: testimony.unrecorded(state), ..Blocks::default() };
    let fetch = async |claim: Claim| (claim, ledger.get_block(claim.hash).await);
    let mut answers = stream::iter(testimony.open_claims(state)).map(fetch).buffered(CALLS_AT_ONCE);
    while let Some((claim @ Claim { height, hash, .. }, answer)) = answers.next().await {
        let is_true = match answer {
            Ok(block) => Some(claim.is_true_of(&block, state)),
            Err(error) => match error.code() {
                // A node that prunes still knows every header of its best chain.
                Some(code::NOT_FOUND) if !claim.is_rewound => Some(false),
                Some(code::NOT_FOUND | code::MISC) => None,
                _ => return Err(error).with_context(|| format!("cannot read the settled block {height}")),
            },
        };
        match is_true {
            Some(true) => {
                testimony.bear_out(&claim);
                blocks.as_reported += 1;
            }
            Some(false) => blocks.misreported.push(Misreported { height, hash }),
            None => blocks.not_compared += 1,
        }
    }
    blocks.misreported.sort_by_key(|it| it.height);
    Ok(blocks)
}
