//! What a request can say beside its payment: who signs it, its order number, or a change to its own account.
//!
//! The account signs all of it, so nobody can take a signer off a request and have the rest refused.

use std::collections::BTreeSet;

use bitcoin::Amount;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Key, Request, RequestId};

/// The most approvers in a policy.
pub const MAX_APPROVERS: usize = 7;
/// The longest delay.
pub const MAX_DELAY_S: u64 = 30 * 86_400;

/// A request's further terms. The order of the fields is part of the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Terms {
    /// A number that the account can have accepted only once, ever.
    pub order: Option<u64>,
    /// Whether the price comes out of `amount`, so that the account pays exactly that.
    pub includes_fee: bool,
    /// The keys that sign, if not the account's own alone.
    pub signers: Vec<Key>,
    /// Whether the payment asks for the approvers' quorum and the delay, in place of the spender and the daily limit.
    pub approved: bool,
    /// What it does to the account, if it is no payment.
    pub control: Option<Control>,
    /// What it pays on top of its price, within `max_fee`, to go before others while there is not room for all.
    #[schema(value_type = u64)]
    pub priority_fee: Amount,
}

/// What an account can do to itself. The order of the variants is part of the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Control {
    /// Takes this policy, ends a freeze, and cancels every other announcement. It needs a quorum and the delay.
    Policy(Policy),
    /// Stops all payments until the next change of policy. Any one key can, at once.
    Freeze,
    /// Refuses the announced request with this id. Any one key can, at once, but a change of policy needs a quorum.
    Cancel(RequestId),
    /// Uses up these order numbers, of which the first and the last must be unused. It needs a quorum and the delay.
    CloseOrders(Orders),
}

/// A run of order numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Orders {
    /// The lowest.
    pub first: u64,
    /// The highest.
    pub last: u64,
}

/// Who may do what with an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// The key that signs routine payments.
    pub spender: Key,
    /// The keys that approve all else.
    pub approvers: Vec<Key>,
    /// How many of them it takes.
    pub quorum: u8,
    /// How long what they approve is announced before it is decided.
    pub delay_s: u64,
    /// What routine payments may cost, prices included. It refills evenly in a day.
    #[schema(value_type = u64)]
    pub daily_limit: Amount,
}

/// Why terms are malformed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadTerms {
    #[error("a request with `terms` needs a `max_fee`")]
    NoMaxFee,
    #[error("`signers` are at most {} different keys", MAX_APPROVERS + 1)]
    Signers,
    #[error("a `control` has no amount, recipient, `order`, `includes_fee`, `approved` or `priority_fee`")]
    Mixed,
    #[error("a `control`'s id ends with the first 6 bytes of its first signer")]
    Id,
    #[error("`priority_fee` is at most 21 million coins")]
    PriorityFee,
    #[error("no price can come out of an amount of 0")]
    NoAmount,
    #[error("the first order number is above the last")]
    Orders,
    #[error("`spender` is no public key")]
    Spender,
    #[error("`approvers` are 1 to {MAX_APPROVERS} different public keys")]
    Approvers,
    #[error("`quorum` is at least 1, and at most the number of approvers")]
    Quorum,
    #[error("`delay_s` is at most {MAX_DELAY_S}, which is 30 days")]
    Delay,
    #[error("`daily_limit` is at most 21 million coins")]
    Limit,
}

fn require(holds: bool, fault: BadTerms) -> Result<(), BadTerms> {
    holds.then_some(()).ok_or(fault)
}

fn are_distinct(keys: &[Key], most: usize) -> bool {
    keys.len() <= most && BTreeSet::from_iter(keys).len() == keys.len()
}

impl Policy {
    /// That of an account which has set none.
    pub fn of_own_key(account: Key) -> Self {
        Self {
            spender: account,
            approvers: vec![account],
            quorum: 1,
            delay_s: 0,
            daily_limit: Amount::MAX_MONEY,
        }
    }

    /// Fails unless an account can have this policy.
    pub fn check(&self) -> Result<(), BadTerms> {
        let Self { spender, approvers, quorum, delay_s, daily_limit } = self;
        require(spender.point().is_some(), BadTerms::Spender)?;
        require(!approvers.is_empty() && are_distinct(approvers, MAX_APPROVERS), BadTerms::Approvers)?;
        require(approvers.iter().all(|key| key.point().is_some()), BadTerms::Approvers)?;
        require((1..=approvers.len()).contains(&usize::from(*quorum)), BadTerms::Quorum)?;
        require(*delay_s <= MAX_DELAY_S, BadTerms::Delay)?;
        require(*daily_limit <= Amount::MAX_MONEY, BadTerms::Limit)
    }

    /// Its spender and its approvers.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        [&self.spender].into_iter().chain(&self.approvers)
    }

    /// Whether all of these are its keys.
    pub fn has(&self, signers: &[Key]) -> bool {
        signers.iter().all(|signer| self.keys().any(|key| key == signer))
    }

    /// Whether these different keys include a quorum.
    pub fn is_quorum(&self, signers: &[Key]) -> bool {
        signers.iter().filter(|key| self.approvers.contains(key)).count() >= self.quorum.into()
    }
}

impl Control {
    /// Its price. The free ones cannot be repeated without a paid one, and the state keeps the others' bytes.
    pub fn price(&self, withdrawal_fee: Amount) -> Amount {
        match self {
            Self::Freeze | Self::Cancel(_) => Amount::ZERO,
            _ => withdrawal_fee * crate::encode(self).len().div_ceil(100) as u64,
        }
    }
}

impl Request {
    /// Fails unless its terms are well formed.
    pub fn check_terms(&self) -> Result<(), BadTerms> {
        let Some(terms) = &self.terms else { return Ok(()) };
        require(self.max_fee.is_some(), BadTerms::NoMaxFee)?;
        require(are_distinct(&terms.signers, MAX_APPROVERS + 1), BadTerms::Signers)?;
        let pays = terms.order.is_some() || terms.includes_fee || terms.approved || !self.script.is_empty();
        require(terms.priority_fee <= Amount::MAX_MONEY, BadTerms::PriorityFee)?;
        match &terms.control {
            None => require(!terms.includes_fee || self.amount > Amount::ZERO, BadTerms::NoAmount),
            Some(_) if pays || self.amount.max(terms.priority_fee) > Amount::ZERO => Err(BadTerms::Mixed),
            // Else a thief who sees a freeze on its way could use up its id first, again and again.
            Some(_) if !self.id.is_kept_for(&self.signer()) => Err(BadTerms::Id),
            Some(Control::Policy(policy)) => policy.check(),
            Some(Control::CloseOrders(Orders { first, last })) => require(first <= last, BadTerms::Orders),
            Some(_) => Ok(()),
        }
    }

    /// The keys that sign it. There is always one.
    pub fn signers(&self) -> &[Key] {
        let named = self.terms.as_ref().map(|terms| &terms.signers[..]).filter(|keys| !keys.is_empty());
        named.unwrap_or(std::slice::from_ref(&self.account))
    }

    /// The first of them. Queues and ranks go by it, so a stolen key cannot hold up the account's other keys.
    pub fn signer(&self) -> Key {
        self.signers()[0]
    }

    /// Its order number.
    pub fn order(&self) -> Option<u64> {
        self.terms.as_ref()?.order
    }

    /// What it does to its account, if it is no payment.
    pub fn control(&self) -> Option<&Control> {
        self.terms.as_ref()?.control.as_ref()
    }

    /// Whether it needs a quorum and the delay.
    pub fn needs_approval(&self) -> bool {
        self.terms.as_ref().is_some_and(|terms| terms.approved)
            || matches!(self.control(), Some(Control::Policy(_) | Control::CloseOrders(_)))
    }

    /// Whether its price comes out of its amount.
    pub fn includes_fee(&self) -> bool {
        self.terms.as_ref().is_some_and(|terms| terms.includes_fee)
    }

    /// What it pays to go before others.
    pub fn priority_fee(&self) -> Amount {
        self.terms.as_ref().map_or(Amount::ZERO, |terms| terms.priority_fee)
    }

    /// What its recipient gets at this price.
    pub fn paid(&self, fee: Amount) -> Amount {
        if self.includes_fee() { self.amount.checked_sub(fee).unwrap_or_default() } else { self.amount }
    }

    /// What its account pays at this price.
    pub fn cost(&self, fee: Amount) -> Amount {
        self.paid(fee).checked_add(fee).unwrap_or(Amount::MAX)
    }
}
