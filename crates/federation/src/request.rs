//! A depositor's request: to withdraw, to [transfer](crate::transfers) to another account, or to open an [address](crate::addresses).

use std::{fmt, str::FromStr};

use bitcoin::{Amount, ScriptBuf};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{Digest, Key, Params, Timestamp, settlement::Memo};

/// No address has a longer script.
const MAX_SCRIPT_LEN: usize = 42;

/// A UUIDv7. It carries the request's time, and ids sort by that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "Uuid", into = "Uuid")]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{8}-[0-9a-fA-F]{4}-7[0-9a-fA-F]{3}-[0-9a-fA-F]{4}-[0-9a-fA-F]{12}$")]
pub struct RequestId(Uuid);

/// An id that is not a UUIDv7.
#[derive(Debug, thiserror::Error)]
#[error("a request's id must be a UUID of version 7")]
pub struct BadRequestId;

impl RequestId {
    /// The id with this time and these random bytes.
    pub fn new(time: Timestamp, random: [u8; 10]) -> Self {
        Self(uuid::Builder::from_unix_timestamp_millis(time.0, &random).into_uuid())
    }

    /// The id as it is signed.
    pub fn as_bytes(&self) -> &[u8; 16] {
        self.0.as_bytes()
    }

    /// When the request says that it was made.
    pub fn time(&self) -> Timestamp {
        Timestamp((self.0.as_u128() >> 80) as u64)
    }

    /// Whether the request can no longer be decided. The log's clock never goes back, so this is final.
    pub fn expired(&self, now: Timestamp, params: &Params) -> bool {
        params.has_expired(self.time(), now)
    }
}

impl TryFrom<Uuid> for RequestId {
    type Error = BadRequestId;
    fn try_from(id: Uuid) -> Result<Self, BadRequestId> {
        if id.get_version_num() == 7 { Ok(Self(id)) } else { Err(BadRequestId) }
    }
}

impl From<RequestId> for Uuid {
    fn from(id: RequestId) -> Self {
        id.0
    }
}

impl FromStr for RequestId {
    type Err = BadRequestId;
    fn from_str(text: &str) -> Result<Self, BadRequestId> {
        Uuid::parse_str(text).map_err(|_| BadRequestId)?.try_into()
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What an account asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Request {
    /// The account that pays, and signs.
    pub account: Key,
    /// Chosen by the account, and decided at most once.
    pub id: RequestId,
    /// Exactly what the recipient gets.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// The most that the account will pay on top. Without it, that is `withdrawal_fee`.
    #[schema(value_type = Option<u64>)]
    pub max_fee: Option<Amount>,
    /// The recipient's output script. For a transfer, it is the memo that a deposit to the payee would have.
    #[schema(value_type = String)]
    pub script: ScriptBuf,
}

impl Request {
    /// The account that is paid, if this is a transfer.
    pub fn payee(&self) -> Option<Key> {
        Memo::parse(&self.script)?.account()
    }

    /// The owner of the new address, if this is an opening.
    pub fn opens(&self) -> Option<Key> {
        crate::addresses::owner_in(&self.script)
    }

    /// Whether it asks for a payout, and so needs a turn and block space.
    pub fn is_withdrawal(&self) -> bool {
        self.payee().is_none() && self.opens().is_none()
    }

    /// What the account signs. It covers the whole request, so it also tells two uses of one id apart.
    pub fn message(&self, federation: &Digest) -> Digest {
        let tag =
            if self.max_fee.is_some() { "ledgerline/withdrawal/v2" } else { "ledgerline/withdrawal/v1" };
        Digest(threshold::tagged_hash(tag, &[&federation.0, &self.account.0, &self.body()]))
    }

    /// The request as it is signed, and as it stands in a log entry after the hints.
    pub(crate) fn body(&self) -> Vec<u8> {
        let bytes = |amount: Amount| amount.to_sat().to_be_bytes();
        let (amount, max_fee) = (bytes(self.amount), self.max_fee.map(bytes));
        [self.id.as_bytes(), &amount[..], max_fee.as_slice().as_flattened(), self.script.as_bytes()].concat()
    }

    pub(crate) fn from_body(account: Key, has_max_fee: bool, body: &[u8]) -> Option<Self> {
        let (id, mut rest) = body.split_first_chunk()?;
        let id = Uuid::from_bytes(*id).try_into().ok()?;
        let mut take_amount = || {
            let bytes = rest.split_off(..8)?.try_into().ok()?;
            Some(Amount::from_sat(u64::from_be_bytes(bytes)))
        };
        let (amount, max_fee) = (take_amount()?, if has_max_fee { Some(take_amount()?) } else { None });
        (rest.len() <= MAX_SCRIPT_LEN).then(|| Self {
            account,
            id,
            amount,
            max_fee,
            script: rest.to_vec().into(),
        })
    }
}
