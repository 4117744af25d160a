//! Coin selection for payouts: pure functions of a key's free coins, a target and a fee rate.

use bitcoin::{Amount, Script};

use crate::{
    FeeRate,
    coin::{Coin, value_of},
    transaction::{HOOK, Size},
    vault::Pool,
};

/// A withdrawal is paid by no more transactions than this, which bounds the signing that later ones wait for.
pub const MAX_PARTS: usize = 10;
/// A batch that outgrows its coin leaves one part in this many to spare. Changing coins for each request slows every node.
const SPARE_PARTS: u64 = 16;

/// What every payout must keep to.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub(super) fee_rate: FeeRate,
    /// The least change, and the least part.
    pub(super) min_deposit: Amount,
    pub(super) max_inputs: usize,
    pub(super) max_vbytes: u64,
}

impl Terms {
    /// What the coins of a payout must hold beyond its payments, if this is its size without inputs and change.
    fn overhead(&self, size: Size, inputs: usize) -> Amount {
        cost_of(size.with_inputs(inputs), self.fee_rate) + self.min_deposit
    }
}

/// The fee and the hook of a payout that has this size without its one change output.
pub(super) fn cost_of(size: Size, fee_rate: FeeRate) -> Amount {
    fee_rate.of(size.with_change(1).vbytes()) + HOOK
}

/// How a payout's coins must change.
#[derive(Default)]
pub(super) struct Selection {
    pub(super) added: Vec<Coin>,
    /// Whether they take the place of the last coin that it held.
    pub(super) replaces: bool,
}

/// The coins with which a payout that holds `held` can pay `paid`, with payments of this `size`.
///
/// Whatever its coins hold beyond its payments is tied up until it settles, and each coin costs a fee. So it changes its
/// last coin for the smallest that will do. Only if there is none does it take more: the best fit, or else the largest.
pub(super) fn select(
    free: &Pool,
    held: &[Coin],
    paid: Amount,
    size: Size,
    terms: Terms,
) -> Option<Selection> {
    let vbytes_left = terms.max_vbytes.checked_sub(size.with_inputs(held.len()).with_change(1).vbytes())?;
    let room = (terms.max_inputs - held.len()).min((vbytes_left / Size::INPUT_VBYTES) as usize);
    let value = value_of(held);
    let need = |added| paid + terms.overhead(size, held.len() + added);
    if value >= need(0) {
        return Some(Selection::default());
    }
    let larger = held.last().and_then(|last| {
        let least = need(0) - value + last.amount;
        let spare = least / SPARE_PARTS;
        free.best_fit(least + spare)
            .filter(|coin| coin.amount <= least + spare * 2)
            .or_else(|| free.best_fit(least))
    });
    Some(match larger {
        Some(coin) => Selection { added: vec![coin], replaces: true },
        None => Selection { added: free.cover(|added| need(added) - value, room)?, replaces: false },
    })
}

/// The coins and the amount of each payout that it takes to pay `amount` to `script` from the largest coins. Each part
/// pays all that it can. None pays less than `min_deposit`, since the recipient may be one of our own addresses.
pub(super) fn select_parts(
    free: &Pool,
    amount: Amount,
    script: &Script,
    terms: Terms,
) -> Option<Vec<(Vec<Coin>, Amount)>> {
    let (size, least) =
        (Size::default().with_payment(script), script.minimal_non_dust().max(terms.min_deposit));
    let input_fee = terms.fee_rate.of(Size::INPUT_VBYTES);
    let mut coins = free.largest_first().take_while(|coin| free.value() > amount && coin.amount > input_fee);
    let (mut parts, mut left) = (Vec::new(), amount);
    while parts.len() < MAX_PARTS {
        let (mut inputs, mut value) = (Vec::new(), Amount::ZERO);
        while inputs.len() < terms.max_inputs {
            let coin = coins.next()?;
            inputs.push(coin);
            value += coin.amount;
            if value >= left + terms.overhead(size, inputs.len()) {
                parts.push((inputs, left));
                return Some(parts);
            }
        }
        let most = value.checked_sub(terms.overhead(size, inputs.len()))?;
        let paid = Some(most.min(left.checked_sub(least)?)).filter(|paid| *paid >= least)?;
        parts.push((inputs, paid));
        left -= paid;
    }
    None
}
