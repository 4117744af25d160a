//! What an account's [policy](Policy) lets a request do. Keys that lack a quorum get only routine payments, within the
//! daily limit. All else is announced first, and waits out the delay.
//!
//! An announced request has no sequence, price or coins, so P4 starts at its acceptance like any other's. Its id is dated
//! at the end of the delay, so expiry and proofs are the same too.

use std::sync::Arc;

use bitcoin::Amount;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    Event, Key, Request, RequestId, State, Timestamp, Uptime,
    books::signed,
    outflow::refilled,
    reasons::{Deferral, Refusal, Rejection},
    request::MAX_CLOCK_LEAD_MS,
    terms::{Control, MAX_DELAY_S, Policy},
};

/// The most open announcements of one account. Only a quorum makes them, and it can cancel any.
pub const MAX_ANNOUNCEMENTS: usize = 16;
/// How far ahead an announced id may be: the longest delay, and as long again to collect signatures.
pub const MAX_ANNOUNCED_LEAD_MS: u64 = 2 * MAX_DELAY_S * 1_000;
const DAY_S: u64 = 86_400;

/// The accounts that have set a policy or been frozen. No other costs any memory.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Guards(#[serde(deserialize_with = "crate::decode_map")] OrdMap<Key, Arc<Guard>>);

impl Guards {
    /// This account's, if it has one.
    pub fn of(&self, account: &Key) -> Option<&Guard> {
        self.0.get(account).map(Arc::as_ref)
    }

    /// Each account's, in the order of their keys.
    pub fn all(&self) -> impl Iterator<Item = &Guard> {
        self.0.values().map(Arc::as_ref)
    }

    fn change(&mut self, account: Key) -> &mut Guard {
        Arc::make_mut(self.0.entry(account).or_insert_with(|| Arc::new(Guard::of_own_key(account))))
    }
}

/// An account's policy, and how things stand under it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Guard {
    /// The policy.
    pub policy: Policy,
    /// Whether payments are refused until the next change of policy.
    pub frozen: bool,
    /// What the daily limit lacked after the last routine payment or change, and when that was.
    drawn: (Amount, Uptime),
    /// Some may have been decided or have expired. The next announcement or change drops those.
    pub announced: Vec<Arc<Announcement>>,
}

/// A request that a quorum has signed, and that waits.
#[derive(Debug, Serialize, Deserialize)]
pub struct Announcement {
    /// Its id belongs to it, so no other request can use that up.
    pub request: Request,
    /// When its delay ends. That goes by uptime, so none passes while nobody could freeze or cancel.
    pub due: Uptime,
}

impl Guard {
    /// That of an account which has none.
    pub fn of_own_key(account: Key) -> Self {
        Self {
            policy: Policy::of_own_key(account),
            frozen: false,
            drawn: Default::default(),
            announced: vec![],
        }
    }

    fn drawn(&self, now: Uptime) -> Amount {
        refilled(self.drawn, self.policy.daily_limit, DAY_S, now)
    }

    /// What routine payments may still cost. The highest limit is none at all.
    pub fn limit_left(&self, now: Uptime) -> Option<Amount> {
        (self.policy.daily_limit < Amount::MAX_MONEY).then(|| self.policy.daily_limit - self.drawn(now))
    }
}

/// What a request comes to, once its account's policy allows it.
pub(crate) enum Permit {
    /// It is weighed as a payment.
    Payment,
    /// It is accepted, at this price.
    Control(Amount),
    /// It is announced.
    Announcement,
}

impl State {
    /// The accounts' policies.
    pub fn guards(&self) -> &Guards {
        &self.guards
    }

    /// An account's announced requests that may yet be accepted, oldest first.
    pub fn announcements(&self, account: &Key) -> impl Iterator<Item = &Arc<Announcement>> {
        let all = self.guards.of(account).into_iter().flat_map(|guard| &guard.announced);
        all.filter(|it| !self.is_decided(&it.request) && !it.request.id.expired(self.now, &self.params))
    }

    fn announcement(&self, account: &Key, id: RequestId) -> Option<&Arc<Announcement>> {
        self.announcements(account).find(|it| it.request.id == id)
    }

    /// Whether only present keys of its account sign this request, and its id is neither kept for another of them nor
    /// announced for other contents. Any other is skipped, since to refuse it would use up the owner's id.
    pub fn may_ask(&self, request: &Request) -> bool {
        let Some(Guard { policy, .. }) = self.guards.of(&request.account) else {
            return request.signers() == [request.account];
        };
        let id = request.id;
        policy.has(request.signers())
            && (id.is_kept_for(&request.signer()) || !policy.keys().any(|key| id.is_kept_for(key)))
            && self.announcement(&request.account, id).is_none_or(|it| it.request == *request)
    }

    /// Whether this request would be a control or an announcement now. Those pass a halt and an overload.
    pub fn would_guard(&self, request: &Request) -> bool {
        request.terms.is_some()
            && matches!(self.permit(request, self.now), Ok(Permit::Control(_) | Permit::Announcement))
    }

    /// The checks that come before all others: of the id's time, the keys, the delay and the order number.
    pub(crate) fn permit(&self, request: &Request, now: Timestamp) -> Result<Permit, Rejection> {
        let (account, is_early) = (&request.account, request.id.time() > now + MAX_CLOCK_LEAD_MS);
        let delay_ms = self.guards.of(account).map_or(0, |guard| guard.policy.delay_s * 1_000);
        if request.needs_approval() && delay_ms > 0 {
            match self.announcement(account, request.id) {
                Some(it) if is_early || self.uptime < it.due => return Err(Deferral::Delayed.into()),
                Some(_) => {}
                None => {
                    // A refusal is free, and is kept until its id expires. So that of a future id has to wait.
                    let soften = |rejection| if is_early { Deferral::Unannounced.into() } else { rejection };
                    self.check_announcement(request, now + delay_ms).map_err(soften)?;
                    return Ok(Permit::Announcement);
                }
            }
        } else if is_early {
            return Err(Deferral::FutureId.into());
        }
        // A pause keeps money where it is. So it holds a change that nobody could cancel, which may be a thief's.
        let is_sudden = request.needs_approval() && delay_ms == 0;
        match self.check_authority(request)? {
            Permit::Control(fee) if !is_sudden => Ok(Permit::Control(fee)),
            _ if self.is_account_paused(account) => Err(Deferral::AccountPaused.into()),
            Permit::Control(_) if self.is_paused() => Err(Deferral::Paused.into()),
            permit => Ok(permit),
        }
    }

    fn check_announcement(&self, request: &Request, due: Timestamp) -> Result<(), Rejection> {
        self.check_authority(request)?;
        let is_timely =
            !request.id.expired(due, &self.params) && request.id.time() <= self.now + MAX_ANNOUNCED_LEAD_MS;
        if !is_timely || self.announcements(&request.account).count() >= MAX_ANNOUNCEMENTS {
            return Err(Refusal::NotAllowed.into());
        }
        let is_affordable = self.params.withdrawal_fee <= self.available(&request.account);
        if is_affordable { Ok(()) } else { Err(Refusal::InsufficientBalance.into()) }
    }

    fn check_authority(&self, request: &Request) -> Result<Permit, Rejection> {
        let (account, signers) = (&request.account, request.signers());
        let guard = self.guards.of(account);
        let has_quorum = || guard.is_none_or(|guard| guard.policy.is_quorum(signers));
        let is_allowed = match request.control() {
            _ if request.needs_approval() => has_quorum(),
            None => guard.is_none_or(|guard| signers.contains(&guard.policy.spender)),
            Some(Control::Cancel(id)) => {
                let cancelled = self.announcement(account, *id).ok_or(Refusal::NotAnnounced)?;
                // Else a stolen key could keep itself from being replaced.
                !matches!(cancelled.request.control(), Some(Control::Policy(_))) || has_quorum()
            }
            Some(_) => true,
        };
        if !is_allowed || !self.may_ask(request) {
            return Err(Refusal::NotAllowed.into());
        }
        // Whoever repeats an order must hear that it is paid, whatever else stands in the way.
        self.check_order(request)?;
        match request.control() {
            None | Some(Control::Freeze) if guard.is_some_and(|it| it.frozen) => Err(Refusal::Frozen.into()),
            None => Ok(Permit::Payment),
            // A lying leader can order the free requests of any number of strangers.
            Some(_) if self.accounts.balance(account).is_none() => Err(Refusal::InsufficientBalance.into()),
            Some(control) => {
                let fee = control.price(self.params.withdrawal_fee);
                self.check_price(request, fee).map(Permit::Control)
            }
        }
    }

    /// Fails if this is a routine payment, and the daily limit has no room for its cost.
    pub(crate) fn check_daily_limit(&self, request: &Request, cost: Amount) -> Result<(), Refusal> {
        let left = self.guards.of(&request.account).and_then(|guard| guard.limit_left(self.uptime));
        let fits = left.is_none_or(|left| cost <= left || request.needs_approval());
        if fits { Ok(()) } else { Err(Refusal::OverDailyLimit) }
    }

    /// Takes what an accepted request costs from its account, and from the daily limit if it is routine.
    pub(crate) fn charge_for(&mut self, request: &Request, fee: Amount) {
        let (account, cost, now) = (request.account, request.cost(fee), self.uptime);
        let is_limited = self.guards.of(&account).is_some_and(|guard| guard.limit_left(now).is_some());
        if is_limited && !request.needs_approval() {
            let guard = self.guards.change(account);
            guard.drawn = (guard.drawn(now) + cost, now);
        }
        self.debit(request, cost, fee);
    }

    /// What is free clears no rank.
    fn debit(&mut self, request: &Request, cost: Amount, fee: Amount) {
        if cost > Amount::ZERO {
            self.accounts.debit(request.account, cost);
            self.accounts.forget_refusals(&request.signer());
            self.reserve += signed(fee);
        }
    }

    pub(crate) fn announce(&mut self, request: Request) {
        let (fee, now) = (self.params.withdrawal_fee, self.uptime);
        self.debit(&request, fee, fee);
        let open: Vec<_> = self.announcements(&request.account).cloned().collect();
        let guard = self.guards.change(request.account);
        let delay_s = guard.policy.delay_s;
        guard.announced = open;
        guard.announced.push(Arc::new(Announcement { request: request.clone(), due: now + delay_s * 1_000 }));
        self.emit(Event::Announced { request: request.clone(), delay_s, fee });
        self.emit(Event::Deferred { request, reason: Deferral::Delayed });
    }

    /// The control is accepted, and paid for.
    pub(crate) fn control(&mut self, request: Request, fee: Amount) {
        let (account, now) = (request.account, self.uptime);
        let mut cancelled: Vec<_> = self.announcements(&account).cloned().collect();
        match request.control().expect("it was permitted as one") {
            Control::Policy(policy) => {
                let guard = self.guards.change(account);
                let drawn = (guard.drawn(now).min(policy.daily_limit), now);
                let new = Guard { policy: policy.clone(), frozen: false, drawn, announced: Vec::new() };
                std::mem::replace(guard, new)
                    .policy
                    .keys()
                    .for_each(|key| self.accounts.forget_refusals(key));
            }
            Control::Freeze => {
                self.guards.change(account).frozen = true;
                cancelled.clear();
            }
            Control::Cancel(id) => cancelled.retain(|it| it.request.id == *id),
            Control::CloseOrders(orders) => {
                self.used_orders.insert(account, *orders);
                cancelled.clear();
            }
        }
        self.emit(Event::Controlled { request, fee });
        // These are the only decisions on future ids. Each has been paid for, and none is an acceptance.
        for request in cancelled.into_iter().map(|it| it.request.clone()) {
            self.withdrawals.decided.refuse(&request);
            self.emit(Event::Refused { request, reason: Refusal::Cancelled, price: None });
        }
    }
}
