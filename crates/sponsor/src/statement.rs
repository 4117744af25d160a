//! What a sponsor has spent, from blocks alone. Whoever is asked to repay it can work out the same.

use std::fmt;

use bitcoin::{Amount, Txid};
use federation::transaction::HOOK;
use serde::{Deserialize, Serialize};

use crate::{Wallet, wallet::Kind};

/// A wallet's history over a range of blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The first block that counts.
    pub from: u32,
    /// The last one, if any has been read.
    pub until: Option<u32>,
    /// The children that were mined, oldest first.
    pub items: Vec<MinedChild>,
    /// What they paid to miners.
    pub fees: Amount,
    /// What splitting and merging the wallet's own coins paid to miners.
    pub upkeep_fees: Amount,
    /// What both cost the wallet, and so what there is to repay: their fees, less the hooks.
    pub spent: Amount,
    /// Top-ups and repayments.
    pub received: Amount,
    /// What left the wallet in any other way. A running sponsor never does that.
    pub withdrawn: Amount,
    /// What the wallet holds now.
    pub balance: Amount,
}

/// One child in a [`Statement`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinedChild {
    /// Its block.
    pub height: u32,
    /// Its id.
    pub txid: Txid,
    /// The transaction whose hook it spent.
    pub parent: Txid,
    /// What it paid to the miner.
    pub fee: Amount,
}

impl Wallet {
    /// The statement of the blocks that have been read, from this height on.
    pub fn statement(&self, from: u32) -> Statement {
        let mut all = Statement {
            from: from.max(self.first_block()),
            until: self.last_block().map(|(height, _)| height),
            balance: self.balance(),
            ..Statement::default()
        };
        let less = |amount: Amount, other| amount.checked_sub(other).unwrap_or_default();
        for (height, row) in self.rows().filter(|(height, _)| *height >= from) {
            let cost = less(row.taken, row.given);
            all.received += less(row.given, row.taken);
            match row.kind {
                Kind::Child { parent } => {
                    let fee = less(row.taken + HOOK, row.given);
                    all.items.push(MinedChild { height, txid: row.txid, parent, fee });
                    all.fees += fee;
                    all.spent += cost;
                }
                Kind::Upkeep => {
                    all.upkeep_fees += cost;
                    all.spent += cost;
                }
                Kind::Payment => all.withdrawn += cost,
            }
        }
        all
    }
}

/// Two tables, with tabs between the columns.
impl fmt::Display for Statement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.items.is_empty() {
            writeln!(f, "block\tchild\tparent\tfee (sat)")?;
            for MinedChild { height, txid, parent, fee } in &self.items {
                writeln!(f, "{height}\t{txid}\t{parent}\t{}", fee.to_sat())?;
            }
            writeln!(f)?;
        }
        match self.until.filter(|until| *until >= self.from) {
            Some(until) => writeln!(f, "blocks\t{} to {until}", self.from)?,
            None => writeln!(f, "blocks\tnone yet from {} on", self.from)?,
        }
        write!(f, "children\t{}", self.items.len())?;
        let totals = [
            ("their fees", self.fees),
            ("fees of upkeep", self.upkeep_fees),
            ("spent, less hooks", self.spent),
            ("received", self.received),
            ("withdrawn", self.withdrawn),
            ("balance", self.balance),
        ];
        totals.iter().try_for_each(|(name, amount)| write!(f, "\n{name}\t{} sat", amount.to_sat()))
    }
}
