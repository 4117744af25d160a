//! A depositor's request: to withdraw, to [transfer](crate::transfers) to another account, or to open an [address](crate::addresses).

use std::{fmt, str::FromStr};

use bitcoin::{Amount, ScriptBuf};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{Digest, Key, Params, Timestamp, settlement::Memo, terms::Terms};

/// How far an id's time may be ahead of the log's clock.
pub const MAX_CLOCK_LEAD_MS: u64 = 2_000;

/// No address has a longer script.
const MAX_SCRIPT_LEN: usize = 42;
/// An id that ends with this many of a key's first bytes is [that key's](RequestId::kept_for).
const KEY_BYTES_IN_ID: usize = 6;
/// The first byte of a request's entry.
pub(crate) const FLAT: u8 = 0;
pub(crate) const WITH_MAX_FEE: u8 = 2;
pub(crate) const WITH_TERMS: u8 = 3;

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

    /// This id, ending as `key` begins. No other key of the same policy can use it.
    pub fn kept_for(self, key: &Key) -> Self {
        let mut bytes = *self.as_bytes();
        bytes[16 - KEY_BYTES_IN_ID..].copy_from_slice(&key.0[..KEY_BYTES_IN_ID]);
        Self(Uuid::from_bytes(bytes))
    }

    pub(crate) fn is_kept_for(&self, key: &Key) -> bool {
        self.kept_for(key) == *self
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
#[serde(remote = "Self")]
pub struct Request {
    /// The account that pays. It signs too, unless the terms name other signers.
    pub account: Key,
    /// Chosen by the account, and decided at most once.
    pub id: RequestId,
    /// Exactly what the recipient gets, unless the terms say that it includes the price.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// The most that the account will pay on top. Without it, that is `withdrawal_fee`.
    #[schema(value_type = Option<u64>)]
    pub max_fee: Option<Amount>,
    /// The recipient's output script. For a transfer, it is the memo that a deposit to the payee would have.
    #[schema(value_type = String)]
    pub script: ScriptBuf,
    /// Its further terms, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Box<Terms>>,
}

/// A stored request's `max_fee` and terms. The first two variants are the `Option` that earlier releases stored.
#[derive(Serialize, Deserialize)]
enum Form {
    Flat,
    Bounded(Amount),
    Termed(Option<Amount>, Box<Terms>),
}

impl Serialize for Request {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let plain = self.max_fee.map_or(Form::Flat, Form::Bounded);
        let form = self.terms.clone().map_or(plain, |terms| Form::Termed(self.max_fee, terms));
        (self.account, self.id, self.amount, form, &self.script).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Request {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (account, id, amount, form, script) = Deserialize::deserialize(from)?;
        let (max_fee, terms) = match form {
            Form::Flat => (None, None),
            Form::Bounded(max_fee) => (Some(max_fee), None),
            Form::Termed(max_fee, terms) => (max_fee, Some(terms)),
        };
        Ok(Self { account, id, amount, max_fee, script, terms })
    }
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
        self.payee().is_none() && self.opens().is_none() && self.control().is_none()
    }

    /// What the account signs. It covers the whole request, so it also tells two uses of one id apart.
    pub fn message(&self, federation: &Digest) -> Digest {
        Digest(threshold::tagged_hash(self.version().1, &[&federation.0, &self.account.0, &self.body()]))
    }

    /// The first byte of its entry, and the tag of its message.
    pub(crate) fn version(&self) -> (u8, &'static str) {
        match (&self.terms, self.max_fee) {
            (Some(_), _) => (WITH_TERMS, "ledgerline/withdrawal/v3"),
            (None, Some(_)) => (WITH_MAX_FEE, "ledgerline/withdrawal/v2"),
            (None, None) => (FLAT, "ledgerline/withdrawal/v1"),
        }
    }

    /// The request as it is signed, and as it stands in a log entry after the hints.
    pub(crate) fn body(&self) -> Vec<u8> {
        let bytes = |amount: Amount| amount.to_sat().to_be_bytes();
        // Terms never stand in the place of a bound, or a gateway could pass another request's proof off as theirs.
        let max_fee = self.max_fee.or(self.terms.as_ref().map(|_| Amount::ZERO));
        let (amount, max_fee) = (bytes(self.amount), max_fee.map(bytes));
        let terms = self.terms.as_ref().map(crate::encode).unwrap_or_default();
        [self.id.as_bytes(), &amount[..], max_fee.as_slice().as_flattened(), &terms, self.script.as_bytes()]
            .concat()
    }

    /// The request in what follows an entry's hints, and the signatures of its further signers, which come last.
    pub(crate) fn from_body(account: Key, version: u8, body: &[u8]) -> Option<(Self, &[u8])> {
        let (id, mut rest) = body.split_first_chunk()?;
        let id = Uuid::from_bytes(*id).try_into().ok()?;
        let mut take_amount = || {
            let bytes = rest.split_off(..8)?.try_into().ok()?;
            Some(Amount::from_sat(u64::from_be_bytes(bytes)))
        };
        let (amount, max_fee) = (take_amount()?, if version == FLAT { None } else { Some(take_amount()?) });
        let mut request = Self { account, id, amount, max_fee, script: ScriptBuf::new(), terms: None };
        if version == WITH_TERMS {
            let (terms, _) = postcard::take_from_bytes(rest).ok()?;
            // A number can be padded, and anyone could then make a second entry of one request.
            rest = rest.strip_prefix(&crate::encode(&terms)[..])?;
            request.terms = Some(terms);
        }
        let (script, further) = rest.split_at(rest.len().checked_sub(64 * (request.signers().len() - 1))?);
        request.script = Some(script).filter(|it| it.len() <= MAX_SCRIPT_LEN)?.to_vec().into();
        request.check_terms().ok().map(|()| (request, further))
    }
}
