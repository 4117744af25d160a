//! A thief tries all that its keys can sign, and replays what it sees. The owner freezes the account, replaces every key
//! and pays again. The judge goes by the events alone.

use std::collections::BTreeSet;

use bitcoin::{ScriptBuf, WPubkeyHash, hashes::Hash};
use federation::{
    Amount, Event, Request, RequestId, State, Timestamp,
    settlement::Memo,
    terms::{Control, Orders, Policy, Terms},
    withdrawals::Refusal,
};
use rand::{Rng, seq::SliceRandom};

use crate::{
    time::ms,
    world::{World, agenda::Due, theft::*},
};

/// The owner notices after this many rounds.
const UNNOTICED: u64 = 40;

impl World {
    pub fn rob_and_recover(&mut self) {
        let (Some(mut theft), state) = (self.people.theft.take(), self.log.state()) else { return };
        if self.people.schedule.is_some() && !theft.is_over {
            self.recover(&mut theft, &state);
            if state.guards().of(&theft.key(OWN)).is_some() {
                theft.rounds += 1;
                self.rob(&mut theft, &state);
            }
        }
        self.people.theft = Some(theft);
    }

    fn rob(&mut self, theft: &mut Theft, state: &State) {
        let announced = Vec::from_iter(state.announcements(&theft.key(OWN)).map(|it| it.request.id));
        let known = announced.choose(&mut self.rng).copied();
        let signers = if theft.stolen.is_empty() || self.rng.gen_ratio(1, 6) {
            vec![OWN]
        } else {
            theft.stolen.clone()
        };
        let his = Policy::of_own_key(theft.key(signers[0]));
        let control = match self.rng.gen_range(0..10) {
            0 => Some(Control::Policy(his)),
            1 => Some(Control::CloseOrders(Orders { first: 0, last: u64::MAX })),
            2 | 3 => known.map(Control::Cancel),
            4 if theft.rounds > UNNOTICED => Some(Control::Freeze),
            _ => None,
        };
        let terms = match control {
            Some(_) => Terms { control, ..Terms::default() },
            None => Terms {
                order: Some(self.rng.gen_range(0..30)),
                approved: self.rng.gen_ratio(1, 5),
                ..Terms::default()
            },
        };
        let mut request = self.draft(theft, &signers, terms);
        // It also sees what the owner has just sent.
        let seen = theft.owners.last().map(|it| it.0.id).filter(|_| self.rng.r#gen()).or(known);
        if request.control().is_none() && self.rng.r#gen() {
            request.id = seen.unwrap_or(request.id);
        }
        if request.control().is_none() && self.rng.r#gen() {
            request.script = ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(self.rng.r#gen()));
        }
        let entry = seal(theft, &signers, &request, state);
        theft.thiefs.push((request, entry.clone()));
        self.send_request(entry.clone());
        // A lying leader orders what replicas turn away, and anything that was ever sent.
        let old = [&theft.owners, &theft.thiefs].map(|all| all.choose(&mut self.rng).map(|it| it.1.clone()));
        for entry in old.into_iter().flatten().chain([entry]) {
            self.after(ms(0), Due::Smuggle(entry));
        }
    }

    /// Goes by the state, so it does again whatever a cut or an expiry has undone.
    fn recover(&mut self, theft: &mut Theft, state: &State) {
        let (guard, quorum) = (state.guards().of(&theft.key(OWN)), theft.safe_quorum());
        let control = |control| Terms { control: Some(control), ..Terms::default() };
        let (signers, terms) = match guard {
            None => (vec![OWN], control(Control::Policy(theft.policy(0)))),
            Some(it) if it.policy == theft.policy(REPLACED) => {
                theft.is_over = state.used_orders().contains(&theft.key(OWN), 100);
                (vec![SPENDER + REPLACED], Terms { order: Some(100), ..Terms::default() })
            }
            // It gives the thief something to cancel, and an id to take.
            _ if theft.rounds < UNNOTICED => (quorum, Terms { approved: true, ..Terms::default() }),
            Some(it) if !it.frozen => (quorum[..1].into(), control(Control::Freeze)),
            Some(_) => (quorum, control(Control::Policy(theft.policy(REPLACED)))),
        };
        let mut request = self.draft(theft, &signers, terms);
        request.amount = request.amount.min(Amount::ONE_SAT);
        let is_open = |it: &Request| !state.is_decided(it) && !it.id.expired(state.now(), state.params());
        if !theft.owners.last().is_some_and(|(last, _)| last.terms == request.terms && is_open(last)) {
            theft.afterwards.extend(request.order().map(|_| request.id));
            theft.owners.push((request.clone(), seal(theft, &signers, &request, state)));
        }
        self.send_request(theft.owners.last().expect("one was just made").1.clone());
    }

    /// A control, or else a transfer. What needs approval is dated at the end of the delay.
    fn draft(&mut self, theft: &Theft, signers: &[u64], terms: Terms) -> Request {
        let (amount, script) = match terms.control {
            Some(_) => Default::default(),
            None => {
                (self.rng.gen_range(1_000..30_000), Memo::Account(self.people.depositors.account(0)).script())
            }
        };
        let terms = Terms { signers: signers.iter().map(|it| theft.key(*it)).collect(), ..terms };
        let (now, random) = (Timestamp(self.unix_us() / 1_000), self.rng.r#gen());
        let request = Request {
            account: theft.key(OWN),
            id: RequestId::new(now, random),
            amount: Amount::from_sat(amount),
            max_fee: Some(Amount::ONE_BTC),
            script,
            terms: Some(terms.into()),
        };
        let waits = request.needs_approval() && signers != [OWN];
        let id = RequestId::new(now + u64::from(waits) * DELAY_S * 1_000, random);
        Request { id: id.kept_for(&request.signer()), ..request }
    }

    pub fn judge_theft(&mut self) {
        let Some(theft) = self.people.theft.take().filter(|_| self.faults.forked_at.is_none()) else {
            return;
        };
        let (mut guarded_at, mut announced, mut taken) = (None, Vec::new(), Amount::ZERO);
        let (mut is_frozen, mut is_replaced, mut orders, mut found) =
            (false, false, BTreeSet::new(), Vec::new());
        let is_change = |it: &Request| matches!(it.control(), Some(Control::Policy(_)));
        let is_thiefs = |request: &Request| theft.thiefs.iter().any(|(his, _)| his == request);
        let mut seen = Vec::new();
        for block in &self.log.branches[0].blocks[1..] {
            let now = block.state.now();
            for event in &block.record.events {
                let is_owners = |id| theft.owners.iter().any(|(it, _)| it.id == id);
                if event.decided().is_some_and(|it| is_thiefs(it) && is_owners(it.id)) {
                    found.push("the thief has used up the owner's id");
                }
                match event {
                    Event::Announced { request, .. } if is_thiefs(request) => {
                        found.push("the thief has announced")
                    }
                    Event::Announced { request, .. } => announced.push((request.id, now)),
                    Event::Refused { request, .. }
                        if is_change(request) && announced.iter().any(|it| it.0 == request.id) =>
                    {
                        found.push("the owner's change needs a second delay")
                    }
                    Event::Refused { reason: Refusal::OverDailyLimit, .. } => {
                        seen.push("thefts beyond the daily limit refused")
                    }
                    Event::Refused { reason: Refusal::Cancelled, .. } => seen.push("announcements cancelled"),
                    Event::Refused { reason: Refusal::OrderUsed, .. } => seen.push("used orders refused"),
                    _ => {}
                }
                let Some((request, _, fee)) = event.accepted().filter(|it| it.0.account == theft.key(OWN))
                else {
                    continue;
                };
                let Some(since) = guarded_at else {
                    guarded_at = is_change(request).then_some(now);
                    continue;
                };
                let has_waited =
                    announced.iter().any(|(id, at)| *id == request.id && now.since(*at) >= DELAY_S * 1_000);
                let (is_payment, is_his) = (request.control().is_none(), is_thiefs(request));
                taken += if is_his { request.amount + fee } else { Amount::ZERO };
                let limit = if theft.stolen.contains(&SPENDER) {
                    LIMIT + LIMIT * now.since(since) / 86_400_000
                } else {
                    Amount::ZERO
                };
                let faults = [
                    (taken > limit, "the thief has more than the spender's limit"),
                    (is_his && request.needs_approval(), "the thief has done what takes a quorum"),
                    (
                        is_his && (is_replaced || request.signers() == [request.account]),
                        "a replaced key still counts",
                    ),
                    (is_payment && is_frozen, "a frozen account has paid"),
                    (request.needs_approval() && !has_waited, "a request has not waited out the delay"),
                    (request.order().is_some_and(|order| !orders.insert(order)), "an order is paid twice"),
                ];
                found.extend(faults.into_iter().filter(|it| it.0).map(|it| it.1));
                is_frozen = (is_frozen || request.control() == Some(&Control::Freeze)) && !is_change(request);
                is_replaced |= is_change(request) && !is_his;
                seen.extend(
                    theft.afterwards.contains(&request.id).then_some("robbed accounts that paid again"),
                );
            }
        }
        seen.into_iter().for_each(|what| self.findings.count(what));
        self.findings.failures.extend(found.first().map(|fault| format!("Policy is broken: {fault}")));
    }
}

fn seal(theft: &Theft, signers: &[u64], request: &Request, state: &State) -> Vec<u8> {
    let sign = |key: &u64| theft.secret(*key).sign(&request.message(state.id()).0);
    let further = signers[1..].iter().flat_map(|key| sign(key).serialize());
    request.seal(&sign(&signers[0])).into_iter().chain(further).collect()
}
