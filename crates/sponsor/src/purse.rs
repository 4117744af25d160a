//! Which of the wallet's coins a child spends.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, Script, Txid, hashes::Hash};
use chain::Error;
use federation::{coin::Coin, transaction::MAX_CHILD_VBYTES};

use crate::{
    Node, Wallet,
    bid::Bid,
    key::{Anchor, child_vbytes, total},
    needs::Need,
};

pub(crate) const MAX_CHILD_COINS: usize = 15;
const _: () = assert!(child_vbytes(MAX_CHILD_COINS) <= MAX_CHILD_VBYTES);
/// Only the largest coins are looked at, since anyone can send the wallet dust.
const MAX_COINS: usize = 4_000;

/// The wallet's confirmed coins, by what the mempool does with them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Purse {
    pub free: BTreeSet<Coin>,
    /// Spent by a waiting transaction, and not known to be a child's.
    pub busy: BTreeSet<Coin>,
}

impl Purse {
    pub fn survey(wallet: &Wallet, node: &mut impl Node) -> Result<Self, Error> {
        Self::of(wallet.coins().collect::<BTreeSet<_>>().into_iter().rev().take(MAX_COINS).collect(), node)
    }

    pub fn of(coins: Vec<Coin>, node: &mut impl Node) -> Result<Self, Error> {
        let outputs = node.outputs(&coins.iter().map(|coin| coin.outpoint).collect::<Vec<_>>(), true)?;
        let mut purse = Self::default();
        for (coin, output) in coins.into_iter().zip(outputs) {
            if output.is_some() { &mut purse.free } else { &mut purse.busy }.insert(coin);
        }
        Ok(purse)
    }

    /// Takes the smallest coin that pays the bid, or else the largest ones. The coins of the child that it will
    /// `replace` count too.
    pub fn take(&mut self, bid: &Bid, replaced: &[Coin]) -> Option<Vec<Coin>> {
        if bid.value_needed(0) == Amount::ZERO {
            return Some(Vec::new());
        }
        let least = Coin::new(bid.value_needed(1), OutPoint::new(Txid::all_zeros(), 0));
        let own = replaced.iter().filter(|coin| **coin >= least).min();
        let coins = own.or(self.free.range(least..).next()).map(|coin| vec![*coin]).or_else(|| {
            let mut largest: Vec<Coin> =
                self.free.iter().rev().take(MAX_CHILD_COINS).chain(replaced).copied().collect();
            largest.sort_by(|left, right| right.cmp(left));
            let mut counts = (2..=largest.len()).take_while(|count| !bid.is_too_large(*count));
            let count = counts.find(|&count| total(&largest[..count]) >= bid.value_needed(count))?;
            Some(largest[..count].to_vec())
        })?;
        coins.iter().for_each(|coin| _ = self.free.remove(coin));
        Some(coins)
    }

    /// This many busy coins that pass the test. A node does not tell what a waiting transaction spends, but [`Self::take`]
    /// mostly chose neighbours, largest first.
    pub fn recognise(&self, count: usize, is_it: impl Fn(&[Coin]) -> bool) -> Option<Vec<Coin>> {
        let busy: Vec<Coin> = self.busy.iter().rev().copied().collect();
        (0..(busy.len() + 1).saturating_sub(count))
            .map(|at| &busy[at..at + count])
            .find(|run| is_it(run))
            .map(<[Coin]>::to_vec)
    }
}

/// A reorganisation can return a payout to the mempool together with our own spend of what it paid us. A child on the hook
/// could not evict more than one descendant. One that spends that same output evicts all of ours, and need evict no other.
pub(crate) fn anchor_at_own_spends(
    needs: &mut [Need],
    script: &Script,
    node: &mut impl Node,
) -> Result<(), Error> {
    for need in needs.iter_mut().filter(|need| !need.children.is_empty()) {
        let planned = &need.flight.planned;
        let ours = (0..).zip(&planned.payments).filter(|(_, payment)| payment.script == *script);
        let coins = ours.map(|(vout, payment)| Coin::new(payment.amount, OutPoint::new(planned.txid, vout)));
        if let Some(spent) = Purse::of(coins.collect(), node)?.busy.pop_last() {
            need.anchor = Anchor::Own(spent);
        }
    }
    Ok(())
}
