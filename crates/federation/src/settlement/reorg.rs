//! A reorganisation deeper than `confirmation_depth`: halt, and wait for the custodians.
//!
//! Their vote rewinds settlement to the fork, but takes nothing back: credits stand and nothing is refunded. The
//! transactions of the lost blocks become **orphans**. Their coins are set aside until they settle again, they
//! are not classified a second time, and our own are broadcast anew. A deposit that will never return can be
//! **abandoned** by another vote, so that nothing waits for it, or for what it strands.
//! The halt ends only when the members agree on a block that builds on the fork, which shows that it is one.
//! Nothing is written off either: the books report what is **missing** beside what they count.
//! No rewind reaches a deposit that we have spent, unless a test network has too little `seasoning`.

use std::sync::Arc;

use bitcoin::{Amount, SignedAmount, Txid};

use super::Standing;
use crate::{
    Event, Height, State,
    books::{Tally, signed},
    coin::Coin,
    deposits::Place,
    vault::Flight,
};

impl State {
    pub(super) fn halt(&mut self) {
        self.settlement.standing = Standing::AwaitingVote;
        self.settlement.halts += 1;
        self.motions.void(|action| !action.is_about_succession());
        self.emit(Event::Halted { height: self.agreed_height() });
    }

    /// Whether every settled block above `height` is remembered, and the block at it too, if that was scanned.
    pub(crate) fn can_rewind_to(&self, height: Height) -> bool {
        let remembers_all = height + self.settlement.recent.len() as u64 == self.settled_height()
            && !self.settlement.is_start_forgotten;
        self.settled_hash(height).is_some() || (height == self.params.start_height && remembers_all)
    }

    /// The caller has checked `can_rewind_to`.
    pub(crate) fn resume(&mut self, height: Height) {
        // Its coins may be about to be set aside.
        self.close_batch();
        let settlement = &mut self.settlement;
        let kept = settlement.recent.iter().take_while(|block| block.height <= height).count();
        let lost = settlement.recent.split_off(kept);
        settlement.height = height;
        settlement.forget_agreed_blocks();
        settlement.standing = Standing::Rewound;
        settlement.resumed_at = self.position;
        // Votes from before the rewind may be for the lost branch.
        settlement.reports = std::mem::take(&mut settlement.reports)
            .into_iter()
            .map(|(member, mut heard)| {
                Arc::make_mut(&mut heard.report).blocks.clear();
                (member, heard)
            })
            .collect();
        self.pool_lost_young_coins();
        self.vault.orphan(lost.iter().flat_map(|block| block.transactions()));
        self.count_losses();
        self.emit(Event::Resumed { height });
    }

    /// Changes no coin and no debt, only what is waited for. So there is nothing to undo if the deposit returns.
    pub(crate) fn abandon(&mut self, deposit: Txid) {
        let payouts = self.vault.stranded_by(&deposit).filter(|flight| flight.holds_back_payouts());
        for txid in payouts.map(|flight| flight.planned.txid).collect::<Vec<_>>() {
            self.pass(txid);
        }
        self.vault.abandon(deposit);
        self.planner.request_review();
    }

    /// An abandoned deposit has returned. Meanwhile operators were told to leave, and took their signatures with them.
    pub(super) fn welcome_back(&mut self, deposit: &Txid) {
        let stranded = self.vault.stranded_by(deposit).map(|flight| &flight.planned);
        let forsaken = stranded.filter(|it| self.is_retired(it.signer)).map(|it| it.txid).collect();
        self.vault.welcome_back(deposit, forsaken);
    }

    pub(super) fn count_losses(&mut self) {
        (self.settlement.missing, self.settlement.frozen) = (self.missing(), self.frozen());
    }

    /// Whether more is missing or frozen than the reserve covers. New requests then wait until it is paid
    /// in, or else the last to ask would bear the whole loss.
    pub(crate) fn is_short(&self) -> bool {
        self.settlement.missing + self.settlement.frozen > self.reserve.to_unsigned().unwrap_or_default()
    }

    /// The reserve, less what it owes for lost deposits.
    pub(crate) fn net_reserve(&self) -> SignedAmount {
        self.reserve - signed(self.settlement.missing)
    }

    /// The payments of the payouts that a lost deposit strands, or that are given up.
    pub(crate) fn unpaid(&self) -> Tally {
        let lost = self.vault.lost_with_deposits();
        let stranded = self.vault.flights().filter(|it| it.is_given_up() || lost.contains(&it.planned.txid));
        stranded.flat_map(|flight| &flight.planned.payments).map(|payment| payment.amount).collect()
    }

    /// All that the books count on, and that descends from a deposit that is off the ledger. The good coins that a
    /// transaction of ours spends with it are part of it, since P1 gives them to no other. A lost deposit that is still held was
    /// credited to nobody and cannot be released, so its debt is lost with it.
    pub(crate) fn missing(&self) -> Amount {
        if self.vault.orphans().next().is_none() {
            return Amount::ZERO;
        }
        let lost = self.vault.lost_with_deposits();
        let is_lost = |coin: &Coin| lost.contains(&coin.outpoint.txid);
        let set_aside = self.vault.orphaned_coins().map(|(_, coin)| *coin);
        let lost_held = || lost.iter().flat_map(|txid| self.held.paid_by(txid));
        let held = lost_held().filter_map(|held| held.coin());
        let stranded = || self.vault.flights().filter(|flight| lost.contains(&flight.planned.txid));
        let arriving = stranded().flat_map(Flight::arriving);
        let coins: Amount =
            set_aside.chain(held).chain(arriving).filter(is_lost).map(|coin| coin.amount).sum();
        // The books count a payment as a coin while it is in flight, and as no longer owed once it has settled.
        let unpaid: Amount = stranded().map(|flight| flight.planned.paid()).sum();
        let unowed = lost_held().filter(|held| held.place != Place::Lost).map(|held| &held.deposit);
        (coins + unpaid).checked_sub(unowed.map(|it| it.amount - it.fee).sum()).unwrap_or_default()
    }
}
