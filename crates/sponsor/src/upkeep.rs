//! Splitting and merging the wallet's own coins. A child spends only confirmed coins, so a wallet can help as many
//! transactions in a block as it has coins.

use std::collections::BTreeSet;

use bitcoin::Amount;
use federation::{FeeRate, coin::Coin, transaction::DUST};

use crate::key::{spend_vbytes, total};

/// A small wallet has fewer pieces, and not smaller ones. This one bumps a usual payout by 200 sat/vB.
const MIN_PIECE: Amount = Amount::from_sat(100_000);
/// Pieces are made ahead only while one costs at most this fraction of its value.
const CHEAP_FRACTION: u64 = 50;
/// What is not cut into pieces stays in about this many coins, for large transactions at high rates.
const LARGE_COINS: u64 = 4;
pub(crate) const INPUT_VBYTES: u64 = 58;
const OUTPUT_VBYTES: u64 = 43;

/// A transaction from the wallet to itself.
#[derive(Clone, Debug)]
pub(crate) struct Upkeep {
    pub coins: Vec<Coin>,
    /// The least that each output holds.
    floors: Vec<Amount>,
    /// What is left over is shared among this many of the last outputs.
    sharing: usize,
}

impl Upkeep {
    /// These coins as one.
    pub fn merge(coins: Vec<Coin>) -> Self {
        Self { coins, floors: vec![DUST], sharing: 1 }
    }

    pub fn vbytes(&self) -> u64 {
        spend_vbytes(self.coins.len(), self.floors.len())
    }

    /// Its outputs, if it can afford this fee.
    pub fn outputs(&self, fee: Amount) -> Option<Vec<Amount>> {
        let left = total(&self.coins).checked_sub(fee + self.floors.iter().copied().sum())?;
        let mut outputs = self.floors.clone();
        outputs.iter_mut().rev().take(self.sharing).for_each(|output| *output += left / self.sharing as u64);
        *outputs.last_mut()? += left % self.sharing as u64;
        Some(outputs)
    }
}

/// What upkeep must keep to.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    pub rate: FeeRate,
    pub max_vbytes: u64,
}

impl Limits {
    fn fit(&self, coins: usize, outputs: usize) -> bool {
        spend_vbytes(coins, outputs) <= self.max_vbytes
    }

    fn fee(&self, coins: usize, outputs: usize) -> Amount {
        self.rate.of(spend_vbytes(coins, outputs))
    }

    fn is_worth_spending(&self, coin: &Coin) -> bool {
        coin.amount > self.rate.of(2 * INPUT_VBYTES)
    }

    /// While nothing is stuck: once a quarter of the `wanted` pieces are used up, makes new ones from worn pieces and
    /// from large coins. Pieces take at most half of the balance.
    pub fn restock(
        &self,
        coins: &BTreeSet<Coin>,
        wanted: u64,
        may_spend: impl Fn(&Coin) -> bool,
    ) -> Option<Upkeep> {
        let half = coins.iter().map(|coin| coin.amount).sum::<Amount>() / 2;
        let piece = (half / wanted).max(MIN_PIECE);
        let wanted = (half.to_sat() / piece.to_sat()).min(wanted) as usize;
        let stock = coins.iter().filter(|coin| coin.amount >= piece / 2).count();
        if 4 * stock >= 3 * wanted || self.rate.of(OUTPUT_VBYTES) > piece / CHEAP_FRACTION {
            return None;
        }
        let spendable = || coins.iter().rev().filter(|coin| may_spend(coin));
        let worn = spendable().filter(|coin| coin.amount < piece / 2 && self.is_worth_spending(coin));
        let mut taken: Vec<Coin> =
            worn.take((self.max_vbytes / 2 / INPUT_VBYTES) as usize).copied().collect();
        let large = spendable().next().filter(|coin| coin.amount >= piece * 4);
        taken.extend(large.filter(|_| total(&taken) < piece * (wanted - stock) as u64));

        let sizes =
            (1..=wanted - stock).take_while(|count| self.fit(taken.len(), count + LARGE_COINS as usize));
        let left = |count: usize| {
            total(&taken)
                .checked_sub(piece * count as u64 + self.fee(taken.len(), count + LARGE_COINS as usize))
        };
        let (count, left) = sizes.map_while(|count| Some((count, left(count)?))).last()?;
        // The rest is cut no finer than eight pieces a coin, and joins the last piece if it is less than one.
        let rest = if left < piece {
            0
        } else {
            (left.to_sat() / piece.to_sat() / 8).clamp(1, LARGE_COINS) as usize
        };
        let floors = [vec![piece; count], vec![Amount::ZERO; rest]].concat();
        Some(Upkeep { coins: taken, floors, sharing: rest.max(1) })
    }

    /// When children lack coins: makes one coin for each amount that is `lacking`, as far as the `sources` go. A source
    /// that a child was about to spend comes with what that child needs, which is made too.
    pub fn provide(&self, lacking: &[Amount], sources: &[(Coin, Option<Amount>)]) -> Option<Upkeep> {
        let most = (self.max_vbytes / OUTPUT_VBYTES) as usize;
        // Fees may have risen again by the time that these coins are confirmed.
        let wish = lacking.iter().take(most).copied().sum::<Amount>() * 2;
        let (mut coins, mut floors) = (Vec::new(), Vec::new());
        let left = |coins: &[Coin], floors: &[Amount]| {
            total(coins)
                .checked_sub(floors.iter().copied().sum::<Amount>() + self.fee(coins.len(), floors.len()))
        };
        for (coin, promised) in sources.iter().filter(|(coin, _)| self.is_worth_spending(coin)) {
            // Half of the room is kept for outputs, once there is something to put in them.
            let room = if left(&coins, &floors) > lacking.first().copied() {
                lacking.len().min(most / 2)
            } else {
                1
            };
            if left(&coins, &floors) >= Some(wish) || !self.fit(coins.len() + 1, floors.len() + 1 + room) {
                break;
            }
            coins.push(*coin);
            floors.extend(*promised);
        }
        let promised = floors.len();
        for amount in lacking {
            floors.push(*amount);
            if !self.fit(coins.len(), floors.len()) || left(&coins, &floors).is_none() {
                floors.pop();
            }
        }
        (floors.len() > promised).then_some(Upkeep { coins, sharing: floors.len(), floors })
    }
}
