//! A deposit address for each account, to which any wallet can pay without a memo.
//!
//! Address n under an epoch's key K is the taproot output with the key K + n·G. Address 0 is K itself. A request **opens**
//! the next number for an owner, for life and under every key, so a rotation opens nothing.
//!
//! P3: members watch every opened number, and a vote on a block counts only if it was scanned for all that is watched.
//! So an opening that changes that voids the pending votes. To keep this rare, the watched numbers grow in steps.
//! They stay a step ahead, so that a payment to a number that is not open yet is seen, and [held](crate::early).

use std::fmt;

use bitcoin::{Amount, Script, ScriptBuf};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Event, Key, Request, State,
    reasons::{Deferral, Refusal, Rejection},
};

/// Keeps every count within 32 bits. The price of an opening sets the real bound long before.
const MAX_ADDRESSES: u32 = 1 << 31;
/// `OP_RETURN`, and the start of a push of 35 bytes.
const OPENING_PREFIX: &[u8] = b"\x6a\x23LL\x02";

/// Which of a key's addresses is meant. Number 0 is the key's own, where a memo names the account.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(transparent)]
pub struct AddressNumber(pub u32);

impl fmt::Display for AddressNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Key {
    /// The output key of this address under an epoch's key. `None` if these bytes are no such key.
    pub fn at(&self, number: AddressNumber) -> Option<Key> {
        self.at_each(&[number])?.pop()
    }

    /// The same for many addresses, which costs less for each.
    pub fn at_each(&self, numbers: &[AddressNumber]) -> Option<Vec<Key>> {
        if numbers.iter().all(|number| number.0 == 0) {
            return Some(vec![*self; numbers.len()]);
        }
        let offsets: Vec<u32> = numbers.iter().map(|number| number.0).collect();
        Some(threshold::keys_at(&self.0, &offsets)?.into_iter().map(Key).collect())
    }
}

/// The script of a request that opens an address for this owner. Its amount must be 0.
pub fn opening_script(owner: &Key) -> ScriptBuf {
    [OPENING_PREFIX, &owner.0].concat().into()
}

/// The owner in such a script.
pub(crate) fn owner_in(script: &Script) -> Option<Key> {
    script.as_bytes().strip_prefix(OPENING_PREFIX)?.try_into().ok().map(Key)
}

impl State {
    /// How many addresses have been opened, which is the last one's number.
    pub fn opened_addresses(&self) -> u32 {
        self.accounts.addresses()
    }

    /// The account that payments to this address are credited to, once it is opened.
    pub fn owner_of(&self, number: AddressNumber) -> Option<Key> {
        self.accounts.owner(number.0)
    }

    /// The price of an opening that can be accepted.
    pub(crate) fn examine_opening(&self, request: &Request, owner: &Key) -> Result<Amount, Rejection> {
        if request.amount > Amount::ZERO
            || owner.point().is_none()
            || self.opened_addresses() >= MAX_ADDRESSES
        {
            return Err(Refusal::BadDestination.into());
        }
        let fee = self.check_price(request, self.opening_price(self.price_rate()))?;
        // Else a stream of openings could void every vote, and no block would settle.
        let awaits_a_step = self.needs_a_step() && self.settlement.has_stepped;
        if awaits_a_step || !self.knows_what_is_mined() {
            return Err(Rejection::Deferred(Deferral::AwaitingBlock));
        }
        Ok(fee)
    }

    /// The payer has been debited.
    pub(crate) fn open_address(&mut self, request: Request, owner: Key, fee: Amount) {
        if self.needs_a_step() {
            self.watch_more_addresses(self.params.address_step as u32);
            self.settlement.has_stepped = true;
        }
        self.accounts.open_address(owner);
        let number = AddressNumber(self.opened_addresses());
        self.note_opening(number);
        self.emit(Event::AddressOpened { request, owner, number, fee });
    }

    pub(crate) fn watch_more_addresses(&mut self, more: u32) {
        if more > 0 {
            self.note_unread_above(AddressNumber(self.settlement.watched_addresses));
            self.settlement.watched_addresses += more;
        }
    }

    fn needs_a_step(&self) -> bool {
        self.opened_addresses() + self.params.address_step as u32 >= self.settlement.watched_addresses
    }
}
