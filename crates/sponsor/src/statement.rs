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
    /// The last one, if there is any.
    pub until: Option<u32>,
    /// The children that were mined, oldest first.
    pub items: Vec<MinedChild>,
    /// Children of transactions that are not the federation's. Their cost counts as `withdrawn`.
    pub foreign: Vec<MinedChild>,
    /// Children whose parents could not be checked.
    pub unproven: Vec<MinedChild>,
    /// What those cost the wallet. It is in no other sum.
    pub unproven_cost: Amount,
    /// What the `items` paid to miners.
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
    /// The sponsor's own view of all the blocks that have been read, from this height on.
    pub fn statement(&self, from: u32) -> Statement {
        self.statement_of(from, self.last_block().map(|(height, _)| height), |_| Some(true))
    }

    /// The statement of these blocks. `is_ours` tells whether a parent is the federation's, if that is known.
    pub fn statement_of(
        &self,
        from: u32,
        until: Option<u32>,
        is_ours: impl Fn(&Txid) -> Option<bool>,
    ) -> Statement {
        let mut all = Statement {
            from: from.max(self.first_block()),
            until,
            balance: self.balance(),
            ..Statement::default()
        };
        let less = |amount: Amount, other| amount.checked_sub(other).unwrap_or_default();
        for (height, row) in self.rows().filter(|(height, _)| *height >= from && Some(*height) <= until) {
            let cost = less(row.taken, row.given);
            all.received += less(row.given, row.taken);
            match row.kind {
                Kind::Child { parent } => {
                    let fee = less(row.taken + HOOK, row.given);
                    let (list, sum) = match is_ours(&parent) {
                        Some(true) => (&mut all.items, &mut all.spent),
                        Some(false) => (&mut all.foreign, &mut all.withdrawn),
                        None => (&mut all.unproven, &mut all.unproven_cost),
                    };
                    list.push(MinedChild { height, txid: row.txid, parent, fee });
                    *sum += cost;
                }
                Kind::Upkeep => {
                    all.upkeep_fees += cost;
                    all.spent += cost;
                }
                Kind::Payment => all.withdrawn += cost,
            }
        }
        all.fees = all.items.iter().map(|child| child.fee).sum();
        all
    }
}

/// Tables, with tabs between the columns.
impl fmt::Display for Statement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lists =
            [("child", &self.items), ("foreign child", &self.foreign), ("unproven child", &self.unproven)];
        for (kind, children) in lists.into_iter().filter(|(_, children)| !children.is_empty()) {
            writeln!(f, "block\t{kind}\tparent\tfee (sat)")?;
            for MinedChild { height, txid, parent, fee } in children {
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
            ("unproven", self.unproven_cost),
            ("received", self.received),
            ("withdrawn", self.withdrawn),
            ("balance", self.balance),
        ];
        totals.iter().try_for_each(|(name, amount)| write!(f, "\n{name}\t{} sat", amount.to_sat()))
    }
}
