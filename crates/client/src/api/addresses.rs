//! Numbered deposit addresses. One is asked for with a [`SignedRequest`](super::SignedRequest) that pays its owner 0.

use federation::{
    AddressNumber, Amount, Key, Position, Request, RequestId, Timestamp, addresses::opening_script,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::AccountName;

/// An address at which a plain payment is credited to one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DepositAddress {
    /// The log position that this answer reflects.
    pub position: Position,
    /// Its number, which is its owner's for good.
    pub number: AddressNumber,
    /// Its owner.
    pub account: Key,
    /// Where to pay now. It changes with the committee.
    pub address: String,
    /// What opened it. Null if that was before this gateway's history.
    pub request: Option<Opening>,
}

/// The request that opened an address. Its proof shows who owns the number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Opening {
    /// The account that paid, and signed.
    pub account: Key,
    /// The request's id.
    pub id: RequestId,
    /// The bound that was signed.
    #[schema(value_type = Option<u64>)]
    pub max_fee: Option<Amount>,
    /// The further terms that were signed, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Box<federation::terms::Terms>>,
    /// When it was accepted.
    pub decided_time: Timestamp,
}

impl Opening {
    /// What was signed, if this is the owner.
    pub fn request(&self, owner: &Key) -> Request {
        let (&Self { account, id, max_fee, .. }, terms) = (self, self.terms.clone());
        Request { account, id, amount: Amount::ZERO, max_fee, script: opening_script(owner), terms }
    }
}

/// Which addresses to list. They come by number.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AddressQuery {
    /// Lists only those that this account owns.
    pub account: Option<AccountName>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most items to give: 100 by default, and never more than 1,000.
    pub limit: Option<u32>,
}
