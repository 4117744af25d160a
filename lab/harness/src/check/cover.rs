//! When a user must prepay `max_fee_rate`, by bounds on the exposure that the events alone give.

use std::collections::{HashMap, HashSet};

use federation::{Amount, Event, Params, deposits::HoldReason};

use super::{amendments::Terms, books::books};
use crate::History;

const INPUT_VBYTES: u64 = 58;
/// What a sweep and its last child have besides the swept inputs.
const SWEEP_VBYTES: u64 = 366;
/// A last child with its padding.
const CHILD_VBYTES: u64 = 1_226;
/// The longest payment, and the rest of a payout with its last child and two new coins.
const PAYMENT_VBYTES: u64 = 43;
const PAYOUT_VBYTES: u64 = 100 + CHILD_VBYTES + 2 * INPUT_VBYTES;

/// The reserve above its floor just before an event, and the least and the most that the exposure can have been.
#[derive(Clone, Copy)]
pub(super) struct Cover {
    spare: i64,
    least: u64,
    most: u64,
    /// After a rewind that undid a deposit, the events do not tell what is missing.
    is_known: bool,
}

impl Cover {
    /// Whether the reserve may have lacked this share of the exposure.
    pub(super) fn may_lack(self, percent: u64) -> bool {
        !self.is_known || self.spare < (self.most * percent / 100) as i64
    }

    /// Whether it certainly did.
    pub(super) fn lacks(self, percent: u64) -> bool {
        self.is_known && self.spare < (self.least * percent / 100) as i64
    }
}

fn inputs_of_a_sweep(params: &Params) -> u64 {
    (params.block_vbytes / 4 / INPUT_VBYTES).min(200)
}

/// A coin's input and its share of the rest of a sweep, at the highest rate.
pub(super) fn dearest_coin(params: &Params) -> Amount {
    let share = params.max_fee_rate.of(SWEEP_VBYTES).to_sat().div_ceil(inputs_of_a_sweep(params));
    params.max_fee_rate.of(INPUT_VBYTES) + Amount::from_sat(share)
}

/// One for each event.
pub(super) fn covers(history: &History, terms: &Terms) -> Vec<Cover> {
    let (books, mut all) = (books(history), Vec::new());
    let (mut coins, mut moved, mut batched, mut is_known) = (0_i64, 0, 0_u64, true);
    let (mut flights, mut apart) = (HashMap::new(), HashSet::new());
    let (mut flying, mut ever_flown, mut flown_again, mut last_deposit) = (0, 0, 0, None);
    for block in &history.log {
        let (params, mut settled): (&Params, _) = (terms.at(block.position), Vec::new());
        for event in &block.events {
            let (least, most) = (coins.max(0) as u64, (coins + moved).max(0) as u64 + 1);
            let sweeps = most * INPUT_VBYTES + most.div_ceil(inputs_of_a_sweep(params)) * SWEEP_VBYTES;
            // The open batch, and the one that a request would start.
            let batches = 2 * PAYOUT_VBYTES + (batched + 1) * PAYMENT_VBYTES;
            let [least, most] = [least * INPUT_VBYTES, sweeps + batches + flown_again + flying]
                .map(|vbytes| params.max_fee_rate.of(vbytes).to_sat());
            let spare = books[all.len()].reserve - params.reserve_floor.to_sat() as i64;
            all.push(Cover { spare, least, most, is_known });
            if let Event::DepositCredited { deposit }
            | Event::DepositHeld { deposit, .. }
            | Event::ReserveFunded { deposit } = event
            {
                last_deposit = last_deposit.max(Some(deposit.height));
            }
            match event {
                Event::DepositCredited { .. } | Event::ReserveFunded { .. } => coins += 1,
                Event::DepositHeld { deposit, reason } => {
                    if matches!(reason, HoldReason::NoMemo | HoldReason::Ambiguous | HoldReason::BadMemo)
                        && deposit.amount >= params.min_deposit
                    {
                        coins += 1;
                    } else {
                        apart.insert(deposit.outpoint);
                    }
                }
                Event::DepositReleased { deposit, .. } => coins += i64::from(apart.remove(&deposit.outpoint)),
                Event::CoinLeft { .. } => coins -= 1,
                Event::Accepted { .. } => batched += 1,
                Event::Planned { transaction } => {
                    let made = transaction.change.len() as i64;
                    if transaction.is_best_effort() {
                        for coin in &transaction.inputs {
                            apart.remove(&coin.outpoint);
                        }
                        moved += made;
                    } else {
                        coins += made - transaction.inputs.len() as i64;
                    }
                    batched = batched.saturating_sub(transaction.payments.len() as u64);
                    // Its outputs count twice in the block in which it settles.
                    let vbytes = transaction.vbytes + CHILD_VBYTES + made as u64 * 2 * INPUT_VBYTES;
                    flights.insert(transaction.txid, vbytes);
                    (flying, ever_flown) = (flying + vbytes, ever_flown + vbytes);
                }
                Event::Settled { transaction, .. } => settled.push(transaction.txid),
                Event::Resumed { height } => {
                    is_known &= last_deposit <= Some(*height);
                    flown_again = ever_flown;
                }
                _ => {}
            }
        }
        flying -= settled.iter().filter_map(|txid| flights.remove(txid)).sum::<u64>();
    }
    all
}
