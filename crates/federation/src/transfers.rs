//! A transfer moves credit from one account to another. It is final, and available to the payee, once it is accepted.
//!
//! It is a [`Request`] like a withdrawal, so it has the same ids, expiry, deferrals and check of what is available.
//! The log and the gateways rely on a fee for each accepted request and a deposit for each account. So a transfer
//! costs what a withdrawal would, and one that opens an account must bring `min_deposit` and costs more than a deposit.

use bitcoin::Amount;

use crate::{
    Event, Key, Request, Sequence, State,
    withdrawals::{Refusal, Rejection},
};

impl State {
    /// How many transfers have been accepted, which is the next one's sequence number.
    pub fn next_transfer(&self) -> Sequence {
        self.next_transfer
    }

    /// The price of a transfer that can be accepted.
    pub(crate) fn examine_transfer(&self, request: &Request, to: &Key) -> Result<Amount, Rejection> {
        let opens = self.accounts.balance(to).is_none();
        if *to == request.account || to.point().is_none() {
            return Err(Refusal::BadDestination.into());
        }
        if request.amount < if opens { self.params.min_deposit } else { Amount::ONE_SAT } {
            return Err(Refusal::Dust.into());
        }
        let fee = self.transfer_price(self.price_rate(), to);
        self.check_price(request, fee)
    }

    /// The sender has been debited.
    pub(crate) fn transfer(&mut self, request: Request, to: Key, fee: Amount) {
        let sequence = self.next_transfer;
        self.next_transfer = sequence + 1;
        self.accounts.credit(to, request.paid(fee));
        self.emit(Event::Transferred { request, to, sequence, fee });
    }
}
