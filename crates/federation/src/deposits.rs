//! The fate of every output that someone else pays us: credited, reserve, or held with a reason. It keeps P3.

use bitcoin::{Amount, OutPoint};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Epoch, Event, Height, Key, KeyId, Params, State,
    books::signed,
    coin::Coin,
    settlement::{Memo, Output},
};

/// Blocks before a coinbase output can be spent.
const COINBASE_MATURITY: u64 = 100;

/// A payment to one of our addresses, in a settled block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = SettledDeposit)]
pub struct Deposit {
    /// Its name, for good.
    #[schema(value_type = String)]
    pub outpoint: OutPoint,
    /// Its value.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// What the reserve took of that when it was credited to an account. It is 0 until then.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// The account in its memo.
    pub account: Option<Key>,
    /// The epoch of the address that it paid.
    pub epoch: Epoch,
    /// The height of its block.
    pub height: Height,
}

/// Why a deposit was not credited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    /// It paid an old address after the grace window.
    Late,
    /// It paid a key that had not been activated when its block settled.
    Early,
    /// Its transaction has no memo, or several that all come before it.
    NoMemo,
    /// It is below `min_deposit`.
    Dust,
    /// A miner paid it in a coinbase.
    Coinbase,
}

/// A held deposit, and where its money is now. It funds no withdrawal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    /// What was paid, which is also what we owe.
    pub deposit: Deposit,
    /// Why it is held.
    pub reason: HoldReason,
    /// The settled coin that stands for it, or `None` while that is being moved. The reserve pays for moves.
    pub coin: Option<Coin>,
    /// The key that the coin is under.
    pub key: KeyId,
    /// The settled height from which it may be moved or released: once it is seasoned, and a coinbase has matured.
    pub usable_from: Height,
}

impl Held {
    /// Whether no epoch waits for its coin: it is dust, or still the one that came late or unspendable.
    pub(crate) fn is_best_effort(&self, params: &Params) -> bool {
        self.deposit.amount < params.min_deposit
            || self.is_unmoved() && matches!(self.reason, HoldReason::Late | HoldReason::Coinbase)
    }

    pub(crate) fn is_mature(&self, settled: Height) -> bool {
        settled >= self.usable_from
    }

    fn is_unmoved(&self) -> bool {
        self.coin.is_some_and(|coin| coin.outpoint == self.deposit.outpoint)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HeldDeposits {
    #[serde(deserialize_with = "crate::decode_map")]
    pub(crate) all: OrdMap<OutPoint, Held>,
    /// Those that the planner should look at, since their coin may not be under the active key. They are in
    /// order of amount, so that nothing need look through the dust.
    pub(crate) to_move: OrdSet<(Amount, OutPoint)>,
}

impl HeldDeposits {
    pub(crate) fn get(&self, deposit: &OutPoint) -> Option<&Held> {
        self.all.get(deposit)
    }

    pub(crate) fn reconsider_all(&mut self) {
        self.to_move = self.all.values().map(|held| (held.deposit.amount, held.deposit.outpoint)).collect();
    }

    /// Records where a move has put a deposit's money.
    pub(crate) fn arrive(&mut self, deposit: &OutPoint, coin: Coin, key: KeyId) {
        let held = self.all.get_mut(deposit).expect("a deposit is not released while it is being moved");
        (held.coin, held.key) = (Some(coin), key);
        self.to_move.insert((held.deposit.amount, *deposit));
    }
}

impl State {
    /// The deposits that are held now.
    pub fn held_deposits(&self) -> impl Iterator<Item = &Held> {
        self.held.all.values()
    }

    /// This deposit, if it is held now.
    pub fn held_deposit(&self, deposit: &OutPoint) -> Option<&Held> {
        self.held.get(deposit)
    }

    /// Whether the custodians could release this deposit now: its coin is seasoned, and settled under the active key.
    pub fn is_releasable(&self, held: &Held) -> bool {
        // While halted, nobody knows yet which coins the ledger has lost.
        !self.is_halted()
            && self.active().is_some_and(|active| active.key_id == held.key)
            && self.is_on_ledger(held)
            && held.is_mature(self.settled_height())
    }

    /// The held coins under this key whose moves its epoch must sign before it retires. An orphan may never return,
    /// so it does not count.
    pub(crate) fn due_to_move(&self, key: KeyId) -> impl Iterator<Item = &Held> {
        let above_dust =
            self.held.to_move.iter().rev().take_while(|(amount, _)| *amount >= self.params.min_deposit);
        let to_move = above_dust.filter_map(|(_, deposit)| self.held.get(deposit));
        let is_due = |held: &Held| held.coin.is_some_and(|coin| self.is_due_to_move(coin));
        to_move.filter(move |held| {
            held.key == key && self.is_on_ledger(held) && !held.is_best_effort(&self.params) && is_due(held)
        })
    }

    fn is_on_ledger(&self, held: &Held) -> bool {
        held.coin.is_some_and(|coin| !self.vault.is_orphan(&coin.outpoint.txid))
    }

    /// Settlement calls this once for each output that is not our own.
    pub(crate) fn classify(&mut self, output: &Output, height: Height) {
        let Some(&watched) = self.watched_key(output.key) else { return };
        let account = match output.memo {
            Some(Memo::Account(account)) => Some(account),
            Some(Memo::Reserve) | None => None,
        };
        let Output { outpoint, amount, key, .. } = *output;
        let deposit = Deposit { outpoint, amount, fee: Amount::ZERO, account, epoch: watched.epoch, height };
        let coin = Coin { amount, outpoint };
        if let Some(reason) = self.reason_to_hold(output, height) {
            let usable_from = self.usable_from(output);
            let held = Held { deposit: deposit.clone(), reason, coin: Some(coin), key, usable_from };
            self.held.all.insert(outpoint, held);
            self.held.to_move.insert((amount, outpoint));
            return self.emit(Event::DepositHeld { deposit, reason });
        }
        self.season(watched.epoch, coin);
        if let Some(account) = account {
            let deposit = self.credit(account, deposit);
            self.season_credit(account, amount - deposit.fee);
            self.planner.note_activity(self.uptime);
            self.emit(Event::DepositCredited { deposit });
        } else {
            self.reserve += signed(amount);
            self.emit(Event::ReserveFunded { deposit });
        }
    }

    /// Credits a deposit, less its fee.
    fn credit(&mut self, account: Key, deposit: Deposit) -> Deposit {
        let fee = self.deposit_fee(deposit.amount);
        self.accounts.credit(account, deposit.amount - fee);
        self.reserve += signed(fee);
        Deposit { fee, ..deposit }
    }

    /// An output of the block that is being settled was classified before a rewind. If it is held, it waits afresh.
    pub(crate) fn hold_afresh(&mut self, output: &Output) {
        let usable_from = self.usable_from(output);
        if let Some(held) = self.held.all.get_mut(&output.outpoint) {
            held.usable_from = usable_from;
        }
    }

    fn usable_from(&self, output: &Output) -> Height {
        let maturity = if output.coinbase { COINBASE_MATURITY } else { 0 };
        self.settled_height() + self.params.seasoning_blocks.max(maturity)
    }

    /// The grace window is a matter of heights alone, never of clocks.
    fn reason_to_hold(&self, output: &Output, height: Height) -> Option<HoldReason> {
        if output.coinbase {
            return Some(HoldReason::Coinbase);
        }
        let Some(epoch) = self.epoch_of(output.key) else { return Some(HoldReason::Early) };
        // A retired epoch can be inside its window only after a rewind, and its operators may have left.
        if epoch.last_grace_height.is_some_and(|last| height > last) || epoch.retired_time.is_some() {
            return Some(HoldReason::Late);
        }
        match output.memo {
            None => Some(HoldReason::NoMemo),
            Some(Memo::Account(_)) if output.amount < self.params.min_deposit => Some(HoldReason::Dust),
            Some(_) => None,
        }
    }

    /// The deposit is releasable.
    pub(crate) fn release(&mut self, deposit: &OutPoint, account: Key) {
        let Some(Held { deposit, coin: Some(coin), .. }) = self.held.all.remove(deposit) else {
            unreachable!("the motion was checked")
        };
        self.held.to_move.remove(&(deposit.amount, deposit.outpoint));
        self.vault.add(self.active_epoch(), coin);
        let deposit = self.credit(account, deposit);
        self.emit(Event::DepositReleased { deposit, account });
    }
}
