//! A deposit address for each account, to which any wallet can pay without a memo.
//!
//! Address n under an epoch's key K is the taproot output with the key K + n·G. Address 0 is K itself. A request **opens**
//! the next number for an owner, for life and under every key, so a rotation opens nothing.
//!
//! P3: members watch every opened number, and a vote on a block counts only if it was scanned for all that is watched.
//! So an opening that changes that voids the pending votes. To keep this rare, the watched numbers grow in steps.
//! They stay a step ahead, so that a payment to a number that is not open yet is seen, and held.

use std::fmt;

use bitcoin::{Amount, Script, ScriptBuf};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Event, Height, Key, Request, State, Timestamp,
    settlement::Summary,
    withdrawals::{Deferral, Refusal, Rejection},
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

/// How far the ledger had come at an opening.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct OpeningTip {
    tip: Height,
    /// A block at that very height with a later stamp is taken to have replaced the one that members had seen.
    time_s: u64,
}

/// That, for the recent openings.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OpeningTips {
    /// By the first number that each holds for.
    #[serde(deserialize_with = "crate::decode_map")]
    by_number: OrdMap<AddressNumber, OpeningTip>,
    /// When the members' tip last changed.
    pub(crate) tip_since: Timestamp,
}

impl OpeningTips {
    fn of(&self, number: AddressNumber) -> Option<OpeningTip> {
        self.by_number.range(..=number).next_back().map(|(_, tip)| *tip)
    }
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

    /// Whom a payment to this address in this block is for. Anyone who sees a paid address could open it, so an opening
    /// claims nothing that was mined before it. Reports name no shallow block by its hash, and a miner chooses the stamp. So
    /// that counts only at the height of the opening's tip.
    pub(crate) fn owner_in_block(&self, number: AddressNumber, block: &Summary) -> Option<Key> {
        let is_later =
            |opened: OpeningTip| (block.height, u64::from(block.time_s)) > (opened.tip, opened.time_s);
        self.owner_of(number).filter(|_| self.opening_tips.of(number).is_none_or(is_later))
    }

    /// Drops the tips at which no block can settle again.
    pub(crate) fn forget_old_openings(&mut self) {
        while let Some(&(number, OpeningTip { tip, .. })) = self.opening_tips.by_number.get_min()
            && self.settled_height().since(tip) > self.params.reorg_memory_blocks
        {
            self.opening_tips.by_number.remove(&number);
        }
    }

    /// The price of an opening that can be accepted.
    pub(crate) fn examine_opening(&self, request: &Request, owner: &Key) -> Result<Amount, Rejection> {
        if request.amount > Amount::ZERO
            || owner.point().is_none()
            || self.opened_addresses() >= MAX_ADDRESSES
        {
            return Err(Refusal::BadDestination.into());
        }
        let fee = self.opening_price(self.price_rate());
        self.check_price(request, fee)?;
        // Else a stream of openings could void every vote, and no block would settle.
        if self.needs_a_step() && self.settlement.has_stepped {
            return Err(Rejection::Deferred(Deferral::AwaitingBlock));
        }
        Ok(fee)
    }

    /// The payer has been debited.
    pub(crate) fn open_address(&mut self, request: Request, owner: Key, fee: Amount) {
        if self.needs_a_step() {
            self.settlement.watched_addresses += self.params.address_step as u32;
            self.settlement.has_stepped = true;
        }
        self.accounts.open_address(owner);
        let (number, tip) = (AddressNumber(self.opened_addresses()), self.tip());
        // A block of this very second is taken to be later, unless the tip is of this second too.
        let time_s = (self.now.0 / 1_000).saturating_sub(1).max(self.opening_tips.tip_since.0 / 1_000);
        if self.opening_tips.of(number) != Some(OpeningTip { tip, time_s }) {
            self.opening_tips.by_number.insert(number, OpeningTip { tip, time_s });
            self.emit(Event::OpeningTip { number, tip, time_s });
        }
        self.emit(Event::AddressOpened { request, owner, number, fee });
    }

    fn needs_a_step(&self) -> bool {
        self.opened_addresses() + self.params.address_step as u32 >= self.settlement.watched_addresses
    }
}
