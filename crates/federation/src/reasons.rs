//! The reasons that [events](crate::Event) give when a request, a deposit, a dealer or a ceremony does not succeed.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a request will never be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("the recipient is the federation, the sender, or neither a standard address nor a public key")]
    BadDestination,
    #[error("the amount is below the dust limit of its address type, or too small to open an account")]
    Dust,
    #[error("the account does not hold the amount and its price")]
    InsufficientBalance,
    #[error("one transaction cannot fund the amount from the settled coins that are free")]
    InsufficientLiquidity,
    #[error("the reserve, which pays ledger fees, is too low for this payout")]
    ReserveLow,
    #[error("the price is more than the request's `max_fee`, or than `withdrawal_fee` if it has none")]
    FeeTooLow,
    #[error("the account's balance is not all available yet, since its latest deposits are still young")]
    NotAvailable,
    #[error("no withdrawal may be more than a quarter of the outflow limit")]
    OverLimit,
    #[error("the account's policy does not let these keys do this, or it cannot be announced in time")]
    NotAllowed,
    #[error("the payment and its price are more than is left of the account's daily limit")]
    OverDailyLimit,
    #[error("the account is frozen until its next change of policy")]
    Frozen,
    #[error("the account has cancelled this request while it was announced")]
    Cancelled,
    #[error("the account has no open announcement with the id to cancel")]
    NotAnnounced,
    #[error("the account has already paid or closed this order number")]
    OrderUsed,
}

impl Refusal {
    /// Whether the amount or the recipient is at fault, so that it is no use to ask for the same again later.
    pub fn is_lasting(self) -> bool {
        matches!(self, Self::BadDestination | Self::Dust | Self::OverLimit)
    }
}

/// Why a request is left undecided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Deferral {
    #[error("the federation has no active key yet")]
    Founding,
    #[error("the federation is halted by a deep reorganisation")]
    Halted,
    #[error("deposits that a deep reorganisation took away have left the federation short")]
    Short,
    #[error("payouts have fallen behind")]
    Overloaded,
    #[error("the time in the id is in the future")]
    FutureId,
    #[error("the coins that could fund the amount have not settled or seasoned yet")]
    CoinsInFlight,
    #[error("the members have voted to pause withdrawals and transfers")]
    Paused,
    #[error("the outflow limit leaves this account too little for now")]
    Limited,
    #[error("earlier withdrawals are as many as can be signed and sent in time")]
    AwaitingSignatures,
    #[error("the ledger asks more than `max_fee_rate`, and this withdrawal cannot pay that now")]
    FeesTooHigh,
    #[error("no more addresses can be opened until the members have reported on the ledger again")]
    AwaitingBlock,
    #[error(
        "the request is announced, and can be decided once its account's delay has passed and its id's time has come"
    )]
    Delayed,
    #[error(
        "the request cannot be announced: it lacks a quorum, its account is frozen, cannot pay or has 16 announcements, \
         its order number is used, or its id is not dated at the end of the delay"
    )]
    Unannounced,
    #[error("the members have voted to pause this account")]
    AccountPaused,
    #[error("the account's order numbers have too many gaps; pay or close the missing ones")]
    OrderGaps,
}

/// Why a deposit was not credited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    /// It paid an old address after the grace window.
    Late,
    /// It paid a key that had not been activated when its block settled.
    Early,
    /// Its transaction has no memo, or its address was not open when it was mined.
    NoMemo,
    /// It is below `min_deposit`.
    Dust,
    /// A miner paid it in a coinbase.
    Coinbase,
    /// Its transaction has different memos, which leaves open which output is whose.
    Ambiguous,
    /// Its memo names an account that is no public key.
    BadMemo,
}

impl HoldReason {
    /// Whether the deposit would have been credited, had its transaction named an owner.
    pub fn lacks_only_an_owner(self) -> bool {
        matches!(self, Self::NoMemo | Self::Ambiguous | Self::BadMemo)
    }
}

/// Why a dealer is not counted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Exclusion {
    /// It had not dealt within `phase_deadline_ms`, and the ceremony was still waiting for dealers then.
    Silent,
    /// Its first dealing was malformed, or lacked a valid proof.
    InvalidDealing,
    /// A member proved that its share was wrong.
    BadShare,
    /// It had to post an escrow, and did not in time.
    NoEscrow,
    /// Its first escrow was malformed, left a member out, or was found invalid by more members than may lie.
    InvalidEscrow,
}

/// Why a ceremony ended without a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    /// The custodians voted for it. No member is blamed.
    Vote,
    /// Fewer than a threshold of dealers could be counted.
    TooFewDealers,
    /// Too few members checked their shares, checked the escrows or proved their share in time.
    TooFewReady,
    /// Enough members proved their share, and yet the committee did not sign with the key in time. Signing is not on
    /// the log, so the log cannot tell who refused, and no member is blamed.
    Unsigned,
    /// The dealings sum to no usable key.
    NoKey,
    /// The log was cut while it ran. No member is blamed.
    Cut,
    /// It was a bequest, and gave way to a rotation. No member is blamed.
    Rotation,
}

/// Why a request is not accepted now.
pub(crate) enum Rejection {
    /// With the price, if that is the reason.
    Refused(Refusal, Option<Amount>),
    Deferred(Deferral),
    /// Deferred as [`Deferral::AwaitingSignatures`]. One that is paid in parts may wait for many turns.
    NoTurn {
        is_whole: bool,
    },
}

impl From<Refusal> for Rejection {
    fn from(reason: Refusal) -> Self {
        Self::Refused(reason, None)
    }
}

impl From<Deferral> for Rejection {
    fn from(reason: Deferral) -> Self {
        Self::Deferred(reason)
    }
}
