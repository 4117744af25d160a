//! What guards an account, and its order numbers.

use federation::{
    Amount, Key, Position, Request, Sequence, State, Timestamp,
    terms::{Orders, Policy},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An account's answer lists this many runs of order numbers.
const LISTED_RUNS: usize = 100;

/// What guards an account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Safeguards {
    /// Null if its own key may do anything at once.
    pub policy: Option<Policy>,
    /// What routine payments may still cost. Null if there is no limit.
    #[schema(value_type = Option<u64>)]
    pub daily_limit_left: Option<Amount>,
    /// Whether one of its keys has stopped its payments, until the next change of policy.
    pub frozen: bool,
    /// The requests that a quorum has signed, and that may yet be accepted, oldest first.
    pub announced: Vec<Announced>,
    /// Whether the members have paused its payments.
    pub paused: bool,
    /// The members that vote for that.
    pub pause_votes: Vec<String>,
    /// The lowest 100 runs of order numbers that are paid or closed.
    pub used_orders: Vec<Orders>,
}

/// A request that waits out its account's delay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Announced {
    /// What it asks for.
    pub request: Request,
    /// From when anyone can have it decided, by sending it again. It is later if the log stands still meanwhile.
    pub due_time: Timestamp,
}

impl Safeguards {
    /// As this state has them.
    pub fn of(state: &State, account: &Key) -> Self {
        let guard = state.guards().of(account);
        let announced = state.announcements(account).map(|it| Announced {
            request: it.request.clone(),
            due_time: it.request.id.time().max(state.now() + it.due.since(state.uptime())),
        });
        Self {
            policy: guard.map(|guard| guard.policy.clone()),
            daily_limit_left: guard.and_then(|guard| guard.limit_left(state.uptime())),
            frozen: guard.is_some_and(|guard| guard.frozen),
            announced: announced.collect(),
            paused: state.is_account_paused(account),
            pause_votes: state.account_pause_voters(account).map(|card| card.name.clone()).collect(),
            used_orders: state.used_orders().runs(account).take(LISTED_RUNS).collect(),
        }
    }
}

/// What has used an order number, for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsedOrder {
    /// The log position that this answer reflects.
    pub position: Position,
    /// The payment with this number, or else the control that closed it. Its proof shows that this is true.
    pub request: Request,
    /// That request's number among its kind.
    pub sequence: Sequence,
    /// Its price.
    #[schema(value_type = u64)]
    pub fee: Amount,
}
