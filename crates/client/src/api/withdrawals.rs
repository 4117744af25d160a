//! Asking for a withdrawal or a transfer, and following a withdrawal.

use std::{collections::BTreeMap, fmt::Display};

use bitcoin::{
    Address, Amount, Network, ScriptBuf, Txid, address::NetworkUnchecked, secp256k1::schnorr::Signature,
};
use federation::{
    Digest, Height, Key, Position, Request, RequestId, Sequence, Timestamp,
    addresses::opening_script,
    settlement::Memo,
    terms::{Control, Terms},
    withdrawals::{Deferral, Refusal},
};
use serde::{Deserialize, Serialize};
use threshold::Secret;
use utoipa::{IntoParams, ToSchema};

use super::{AccountName, Orphaned};

/// Whom a request pays.
pub trait Recipient: Display {
    /// What is signed for it.
    fn script(&self) -> ScriptBuf;

    /// What the request does in place of a payment.
    fn control(&self) -> Option<&Control> {
        None
    }
}

/// The recipient of a request that acts on its own account. It is written as the empty string.
pub struct Nobody(pub Control);

impl Display for Nobody {
    fn fmt(&self, _: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Ok(())
    }
}

impl Recipient for Nobody {
    fn script(&self) -> ScriptBuf {
        ScriptBuf::new()
    }

    fn control(&self) -> Option<&Control> {
        Some(&self.0)
    }
}

impl Recipient for Address {
    fn script(&self) -> ScriptBuf {
        self.script_pubkey()
    }
}

impl Recipient for AccountName {
    fn script(&self) -> ScriptBuf {
        Memo::Account(self.0).script()
    }
}

/// What is signed for an account, or for an address of this network.
pub fn script_of(recipient: &str, network: Network) -> Option<ScriptBuf> {
    if let Ok(payee) = recipient.parse::<AccountName>() {
        return Some(payee.script());
    }
    Some(recipient.parse::<Address<NetworkUnchecked>>().ok()?.require_network(network).ok()?.script())
}

/// What is signed to pay `amount` to a recipient with this script. To pay an account nothing is to open an address for it.
pub fn script_for(amount: Amount, script: ScriptBuf) -> ScriptBuf {
    let owner = Memo::parse(&script).and_then(Memo::account).filter(|_| amount == Amount::ZERO);
    owner.map_or(script, |owner| opening_script(&owner))
}

/// What a request asks for. Each kind has its own path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// A payment to an address.
    Withdrawal,
    /// A payment to an account.
    Transfer,
    /// A deposit address for an account.
    Opening,
    /// A change to the request's own account.
    Control,
}

impl RequestKind {
    /// What this request asks for.
    pub fn of(request: &Request) -> Self {
        match (request.payee(), request.opens()) {
            (Some(_), _) => Self::Transfer,
            (_, Some(_)) => Self::Opening,
            _ if request.control().is_some() => Self::Control,
            _ => Self::Withdrawal,
        }
    }
}

/// A signed request. Keep it until it is decided: sending the same one again is always safe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignedRequest {
    /// The account that pays. It signs too, unless `terms` name other signers.
    #[serde(deserialize_with = "AccountName::key")]
    #[schema(value_type = AccountName)]
    pub account: Key,
    /// A UUIDv7. The request expires `request_lifetime_s` after the time in it, so date it back for a shorter deadline.
    pub id: RequestId,
    /// The recipient: an address for a withdrawal, and an account for a transfer or a new deposit address. Empty for a control.
    pub address: String,
    /// Exactly what the recipient gets, which is 0 for a new deposit address. The account also pays the price, unless `terms` include that.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// The highest price that the account will pay: see `/v1/quote`. Without it, that is `withdrawal_fee`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub max_fee: Option<Amount>,
    /// BIP 340, on the hash tagged `ledgerline/withdrawal/v1` of
    /// `federation_id ‖ account ‖ id ‖ amount (8 bytes, big-endian) ‖ scriptPubKey`. With a `max_fee` the tag is
    /// `ledgerline/withdrawal/v2`, and `max_fee (8 bytes, big-endian)` follows the amount. For a transfer, the script is
    /// `6a 23 4c 4c 01 ‖ the payee's account`, and for a new deposit address `6a 23 4c 4c 02 ‖ its owner`. With `terms`
    /// the tag is `ledgerline/withdrawal/v3`, their encoding comes before the script, and this is the first signer's.
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: Signature,
    /// An order number, a priority fee, other signers, or a control.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Box<Terms>>,
    /// The signatures of the further signers on the same hash, by their keys.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub cosignatures: BTreeMap<Key, Signature>,
}

impl SignedRequest {
    /// Reads one that was saved to a file.
    pub fn read(file: &std::path::Path) -> anyhow::Result<Self> {
        service::files::read(file, "a signed request")
    }

    /// What it asks for.
    pub fn kind(&self) -> RequestKind {
        match (self.address.parse::<AccountName>(), self.amount) {
            _ if self.terms.as_ref().is_some_and(|terms| terms.control.is_some()) => RequestKind::Control,
            (Ok(_), Amount::ZERO) => RequestKind::Opening,
            (Ok(_), _) => RequestKind::Transfer,
            (Err(_), _) => RequestKind::Withdrawal,
        }
    }

    /// Whether it pays an account.
    pub fn is_transfer(&self) -> bool {
        self.kind() == RequestKind::Transfer
    }

    /// What it asks for, unless its address is not one of this network.
    pub fn request(&self, network: Network) -> Option<Request> {
        let &Self { account, id, amount, max_fee, .. } = self;
        let script = match self.kind() {
            RequestKind::Control if self.address.is_empty() => ScriptBuf::new(),
            _ => script_for(amount, script_of(&self.address, network)?),
        };
        Some(Request { account, id, amount, max_fee, script, terms: self.terms.clone() })
    }

    fn further_signers(&self) -> impl Iterator<Item = &Key> {
        self.terms.iter().flat_map(|terms| terms.signers.iter().skip(1))
    }

    /// The signers that have yet to sign.
    pub fn unsigned(&self) -> Vec<Key> {
        self.further_signers().filter(|key| !self.cosignatures.contains_key(key)).copied().collect()
    }

    /// The further signers' signatures, with which its entry ends.
    pub fn further(&self) -> Vec<u8> {
        self.further_signers()
            .filter_map(|key| self.cosignatures.get(key))
            .flat_map(Signature::serialize)
            .collect()
    }

    /// A request for this recipient, with its first signer's signature.
    pub fn signed_by(secret: &Secret, federation: &Digest, request: Request, address: String) -> Self {
        let signature = secret.sign(&request.message(federation).0);
        let Request { account, id, amount, max_fee, terms, .. } = request;
        Self { account, id, address, amount, max_fee, signature, terms, cosignatures: BTreeMap::new() }
    }

    /// Signs a request with a fresh id, which carries the present time.
    pub fn new(
        federation: &Digest,
        account: &Secret,
        to: &(impl Recipient + ?Sized),
        amount: Amount,
        max_fee: Option<Amount>,
    ) -> Self {
        let id = RequestId::new(Timestamp(service::now_ms()), rand::random());
        Self::with_id(federation, account, id, to, amount, max_fee)
    }

    /// Signs a request with this id.
    pub fn with_id(
        federation: &Digest,
        secret: &Secret,
        id: RequestId,
        address: &(impl Recipient + ?Sized),
        amount: Amount,
        max_fee: Option<Amount>,
    ) -> Self {
        let account = Key::from(secret.public());
        let request = Request {
            account,
            id,
            amount,
            max_fee,
            script: script_for(amount, address.script()),
            terms: None,
        };
        Self::signed_by(secret, federation, request, address.to_string())
    }
}

/// Which withdrawal or transfer to quote.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct QuoteQuery {
    /// What the recipient would get. 0 to an account quotes a new deposit address for it.
    #[param(value_type = u64, maximum = 2_100_000_000_000_000_u64)]
    pub amount: Amount,
    /// The recipient: an address for a withdrawal, and an account for a transfer.
    pub address: String,
}

/// The price of a request. It binds nobody: the price is fixed when the request is accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quote {
    /// The log position that this answer reflects.
    pub position: Position,
    /// The price now, for a withdrawal that has a payout to itself. One that shares a payout may pay less.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// A bound to sign, which leaves room for the market to double. The account pays the price, and not the bound.
    #[schema(value_type = u64)]
    pub max_fee: Amount,
    /// A `priority_fee` to sign in `terms`, and to add to `max_fee`, with which the request would pass those that wait. It is 0 if none do.
    #[serde(default)]
    #[schema(value_type = u64)]
    pub priority_fee: Amount,
    /// Why the request would get a 503 just now without that, if it would.
    pub deferral: Option<Deferral>,
}

/// Which deposit to quote.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DepositQuoteQuery {
    /// What would be paid, in one output.
    #[param(value_type = u64, maximum = 2_100_000_000_000_000_u64)]
    pub amount: Amount,
}

/// What would be taken off a deposit. The fee is fixed when it is credited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DepositQuote {
    /// The log position that this answer reflects.
    pub position: Position,
    /// The fee now.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// The fee at `max_fee_rate` and in the smallest vault. Only an amendment can take it higher.
    #[schema(value_type = u64)]
    pub max_fee: Amount,
}

/// A request is accepted, for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    /// Always `accepted`, however far the payment has come since.
    pub status: WithdrawalStatus,
    /// Its place in the order of payment. Transfers are numbered apart from withdrawals. For a new deposit
    /// address, it is that address's number.
    pub sequence: Sequence,
    /// The price, which the account has paid on top of the amount unless its terms include that. It is final.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// The request's account.
    pub account: Key,
    /// The request's id.
    pub id: RequestId,
    /// Where on the log it was accepted.
    pub position: Position,
}

/// How far a withdrawal has come. It never goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalStatus {
    /// It will be paid.
    Accepted,
    /// Most members have seen their ledger node take its payout.
    Broadcast,
    /// Its payout has been in a settled block. `orphaned` says whether it still is.
    Settled,
    /// It will never be paid.
    Refused,
}

/// A decided request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Withdrawal {
    /// The log position that this answer reflects.
    pub position: Position,
    /// The request's account.
    pub account: Key,
    /// The request's id.
    pub id: RequestId,
    /// The recipient. Null for a script, put on the log directly, that has no address.
    pub address: Option<String>,
    /// What the recipient gets.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// What the account paid on top of that. It is 0 if the request was refused.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// How far it has come. If it has `parts`, that is how far the slowest has.
    pub status: WithdrawalStatus,
    /// Its place in the order of payment, unless it was refused.
    pub sequence: Option<Sequence>,
    /// Why it was refused.
    pub reason: Option<Refusal>,
    /// Its payout, once that is planned, or the last of its `parts`.
    #[schema(value_type = Option<String>)]
    pub txid: Option<Txid>,
    /// Its output there.
    pub vout: Option<u32>,
    /// The block in which the payout last settled, once it has. Of `parts` it is the highest, once all have.
    pub height: Option<Height>,
    /// Whether a deep reorganisation has taken that block away, and the payout has not settled again. It is then
    /// unpaid, although `status` never goes back. It is paid only if it is `settled` and this is `false`.
    pub orphaned: Orphaned,
    /// Whether the ledger has dropped its payout from the mempool since it was `broadcast`. The same payout is sent
    /// again, and a sponsor raises its fee if need be.
    pub evicted: bool,
    /// Whether its payout descends from a lost deposit that the custodians have abandoned. It is then unpaid, whatever its status.
    #[serde(default)]
    pub given_up: bool,
    /// Where on the log it was decided.
    pub decided_at: Position,
    /// When that was.
    pub decided_time: Timestamp,
    /// The outputs that add up to `amount`, if it takes more coins than one transaction can spend. Otherwise it is left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<WithdrawalPart>,
}

/// One of the outputs that pay a large withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WithdrawalPart {
    /// Its payout.
    #[schema(value_type = String)]
    pub txid: Txid,
    /// Its output there.
    pub vout: u32,
    /// What that pays.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// How far it has come.
    pub status: WithdrawalStatus,
    /// The block in which it last settled, once it has.
    pub height: Option<Height>,
    /// Whether a deep reorganisation has taken that block away.
    pub orphaned: Orphaned,
    /// Whether the ledger has dropped it from the mempool.
    pub evicted: bool,
}

/// Which withdrawals to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WithdrawalQuery {
    /// Lists this account's, refused ones too, in the order of their decisions. Without it, all accepted ones are listed, by sequence.
    pub account: Option<AccountName>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// Lists, by sequence, only those that a deep reorganisation has left unpaid.
    pub unpaid: Option<bool>,
    /// Lists from the newest backwards.
    pub newest_first: Option<bool>,
    /// The most items to give: 100 by default, and never more than 1,000.
    pub limit: Option<u32>,
    /// Takes an answer with `caught_up: false` rather than a 503. It is for operators, while the log stands still.
    pub allow_old: Option<bool>,
}
