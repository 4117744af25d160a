//! Each accepted request was allowed by its account's policy, and used no order number twice.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Amount;
use federation::{
    Event, Key, Request, State, Uptime,
    orders::UsedOrders,
    pause::AccountPauses,
    policies::{Guard, Guards},
    terms::{Control, Orders},
};
use serde::Serialize;

use crate::failure::{Check, require};

/// How many accounts are guarded, and in which way.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Guarded {
    pub with_policy: usize,
    pub frozen: usize,
    pub paused: usize,
}

impl Guarded {
    pub(super) fn of(state: &State) -> Self {
        let (guards, paused) = (state.guards(), state.account_pauses().paused.len());
        Self {
            with_policy: guards.all().count(),
            frozen: guards.all().filter(|it| it.frozen).count(),
            paused,
        }
    }
}

/// How the accounts stood before a block.
pub(super) struct Policies {
    guards: Guards,
    orders: UsedOrders,
    pauses: AccountPauses,
}

/// An account's guard as the block's events leave it, and what its daily limit then allows.
type Followed = (Guard, Option<Amount>);

impl Policies {
    pub fn of(state: &State) -> Self {
        let (guards, orders) = (state.guards().clone(), state.used_orders().clone());
        Self { guards, orders, pauses: state.account_pauses().clone() }
    }

    /// Checks the block that caused these events, and gave the state `after`.
    pub fn check(mut self, events: &[Event], after: &State) -> Check {
        let (now, mut followed, mut ordered) = (after.uptime(), BTreeMap::new(), BTreeSet::new());
        for event in events {
            if let Event::AccountPaused { account, paused } = *event {
                if paused {
                    self.pauses.paused.insert(account)
                } else {
                    self.pauses.paused.remove(&account)
                };
            }
            let Some((request @ &Request { account, id, .. }, _, fee)) = event.accepted() else { continue };
            let forbidden =
                |why: &str| format!("request {id} of account {account} is accepted, although {why}");
            let is_paused = request.control().is_none() && self.pauses.paused.contains(&account);
            require(!is_paused, || forbidden("its account is paused"))?;
            if let Some(order) = request.order() {
                require(!self.orders.contains(&account, order), || forbidden("its order number was used"))?;
                self.orders.insert(account, Orders { first: order, last: order });
                ordered.insert((account, order));
            }
            let guard = self.guards.of(&account);
            if request.terms.is_some() || guard.is_some() || followed.contains_key(&account) {
                let guard = || guard.cloned().unwrap_or_else(|| Guard::of_own_key(account));
                let standing = followed.entry(account).or_insert_with(|| (guard(), guard().limit_left(now)));
                follow(standing, request, fee, now).map_err(forbidden)?;
            }
        }
        let remembers = |(account, order): &(Key, u64)| after.used_orders().contains(account, *order);
        require(ordered.iter().all(remembers), || "a paid order number is forgotten".into())?;
        followed.into_iter().try_for_each(|(account, (ours, left))| {
            let its = after.guards().of(&account).cloned().unwrap_or_else(|| Guard::of_own_key(account));
            let is_within = left.is_none_or(|left| its.limit_left(now).is_some_and(|it| it <= left));
            require((its.policy, its.frozen) == (ours.policy, ours.frozen) && is_within, || {
                format!("the policy of account {account} does not follow from its requests")
            })
        })
    }
}

fn follow(
    (guard, left): &mut Followed,
    request: &Request,
    fee: Amount,
    now: Uptime,
) -> Result<(), &'static str> {
    let (policy, signers) = (&guard.policy, request.signers());
    let has_waited = || guard.announced.iter().any(|it| it.request == *request && it.due <= now);
    if !policy.has(signers) || request.needs_approval() && !policy.is_quorum(signers) {
        return Err("its signers may not do that");
    } else if request.needs_approval() && policy.delay_s > 0 && !has_waited() {
        return Err("it has not waited out the delay");
    }
    match request.control() {
        Some(Control::Policy(new)) => {
            (guard.policy, guard.frozen, guard.announced) = (new.clone(), false, Vec::new());
            *left = (new.daily_limit < Amount::MAX_MONEY).then_some(new.daily_limit);
        }
        Some(Control::Freeze) => guard.frozen = true,
        Some(Control::Cancel(id)) => guard.announced.retain(|it| it.request.id != *id),
        Some(Control::CloseOrders(_)) => {}
        None if guard.frozen => return Err("its account is frozen"),
        None if request.needs_approval() => {}
        None if !signers.contains(&policy.spender) => return Err("the spender has not signed it"),
        None => {
            let after =
                |left: Amount| left.checked_sub(request.cost(fee)).ok_or("it exceeds the daily limit");
            *left = left.map(after).transpose()?;
        }
    }
    Ok(())
}
