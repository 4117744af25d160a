//! Policies, freezes, members' pauses of named accounts, order numbers and prices that come out of the amount.

use std::sync::Arc;

use bitcoin::ScriptBuf;
use federation::{
    Amount, Entry, Event, Key, Params, Request, RequestId, Statement,
    entry::BadEntry,
    orders::MAX_RUNS,
    pause::MAX_ACCOUNT_VOTES,
    terms::{BadTerms, Control, Orders, Policy, Terms},
    withdrawals::{Deferral, Refusal},
};
use rand::Rng;
use threshold::Secret;

use crate::world::{BTC, World, sats};

const DELAY_MS: u64 = 20_000;
const LIMIT: u64 = 86_400;
const OWN: usize = 0;
const SPENDER: usize = 1;
const QUORUM: &[usize] = &[2, 3];
const THIRD: usize = 4;
const FRESH: usize = 5;

#[derive(Debug, PartialEq)]
enum Verdict {
    Skipped,
    Accepted,
    Announced,
    Refused(Refusal),
    Deferred(Deferral),
}
use Verdict::*;

struct Account {
    world: World,
    keys: Vec<Arc<Secret>>,
}

impl Account {
    fn plain(mut world: World) -> Self {
        let own = Arc::clone(&world.depositor);
        let keys = [own].into_iter().chain((0..5).map(|_| Arc::new(world.stranger().0))).collect();
        Self { world, keys }
    }

    fn guarded() -> Self {
        // Nobody reports on payouts here.
        let params = Params { max_backlog_ms: 1_000_000, request_lifetime_s: 60, ..Params::default() };
        let mut it = Self::plain(World::funded(params, &[BTC / 100; 40]));
        let change = it.control(&[OWN], Control::Policy(it.policy(SPENDER)));
        assert_eq!(it.ask(&change), Accepted);
        it
    }

    fn key(&self, key: usize) -> Key {
        self.keys[key].public().into()
    }

    fn policy(&self, spender: usize) -> Policy {
        let (spender, approvers) = (self.key(spender), (2..5).map(|it| self.key(it)).collect());
        Policy { spender, approvers, quorum: 2, delay_s: DELAY_MS / 1_000, daily_limit: sats(LIMIT) }
    }

    /// What needs approval is dated at the end of the delay.
    fn sign_for(&mut self, signers: &[usize], request: Request, terms: Terms) -> Request {
        let terms = Terms { signers: signers.iter().map(|it| self.key(*it)).collect(), ..terms };
        let request = Request { max_fee: Some(sats(BTC)), terms: Some(terms.into()), ..request };
        let waits = request.needs_approval() && self.world.state.guards().of(&request.account).is_some();
        let id = RequestId::new(self.world.now + u64::from(waits) * DELAY_MS, self.world.rng.r#gen());
        Request {
            id: if request.control().is_some() { id.kept_for(&request.signer()) } else { id },
            ..request
        }
    }

    fn pay(&mut self, signers: &[usize], amount: u64, terms: Terms) -> Request {
        let request = self.world.request(amount);
        self.sign_for(signers, request, terms)
    }

    fn control(&mut self, signers: &[usize], control: Control) -> Request {
        let request = Request { script: ScriptBuf::new(), ..self.world.request(0) };
        self.sign_for(signers, request, Terms { control: Some(control), ..Terms::default() })
    }

    fn seal(&self, request: &Request) -> Vec<u8> {
        let secret = |key: &Key| self.keys.iter().find(|it| Key::from(it.public()) == *key).unwrap();
        let sign = |key| secret(key).sign(&request.message(self.world.state.id()).0);
        let further = request.signers()[1..].iter().flat_map(|key| sign(key).serialize());
        request.seal(&sign(&request.signers()[0])).into_iter().chain(further).collect()
    }

    fn ask(&mut self, request: &Request) -> Verdict {
        self.world.outbox.push(self.seal(request));
        let verdict = |event: Event| match event {
            Event::Announced { .. } => Some(Announced),
            Event::Refused { reason, .. } => Some(Refused(reason)),
            Event::Deferred { reason, .. } => Some(Deferred(reason)),
            _ => event.accepted().map(|_| Accepted),
        };
        self.world.step().into_iter().find_map(verdict).unwrap_or(Skipped)
    }

    fn pays(&mut self, signers: &[usize], amount: u64, terms: Terms) -> Verdict {
        let request = self.pay(signers, amount, terms);
        self.ask(&request)
    }

    fn controls(&mut self, signers: &[usize], control: Control) -> Verdict {
        let request = self.control(signers, control);
        self.ask(&request)
    }

    fn balance(&self) -> u64 {
        self.world.balance(self.key(OWN))
    }

    fn fee(&self) -> u64 {
        self.world.state.params().withdrawal_fee.to_sat()
    }

    fn vote(&mut self, members: &[usize], accounts: &[Key], pause: bool) {
        for member in members {
            let position = self.world.state.position();
            self.world.say(*member, Statement::PauseAccounts { position, accounts: accounts.into(), pause });
        }
        self.world.step();
    }
}

fn routine() -> Terms {
    Terms::default()
}

fn approved() -> Terms {
    Terms { approved: true, ..routine() }
}

fn order(number: u64) -> Terms {
    Terms { order: Some(number), ..routine() }
}

#[test]
fn the_spender_gets_the_daily_limit_by_any_mix_of_payments_and_it_refills() {
    let mut it = Account::guarded();
    let (before, fee, payee) = (it.balance(), it.fee(), it.key(FRESH));
    let requests = [it.world.request(20_000), it.world.transfer(payee, 40_000)];
    for request in requests.into_iter().chain([crate::addresses::opening(&mut it.world, &payee)]) {
        let request = it.sign_for(&[SPENDER], request, routine());
        assert_eq!(it.ask(&request), Accepted);
    }
    let left = LIMIT - 60_000 - 4 * fee;
    assert_eq!(it.pays(&[SPENDER], left + 1, routine()), Refused(Refusal::OverDailyLimit));
    assert_eq!(it.pays(&[SPENDER], left, routine()), Accepted);
    assert_eq!(before - it.balance(), LIMIT);

    it.world.wait(10_000);
    let guard = it.world.state.guards().of(&it.key(OWN)).unwrap();
    assert_eq!(guard.limit_left(it.world.state.uptime()), Some(sats(10)));
}

#[test]
fn keys_below_the_quorum_get_nothing_else_and_other_keys_use_up_no_id() {
    let mut it = Account::guarded();
    let (before, his) = (it.balance(), Control::Policy(it.policy(FRESH)));
    assert_eq!(it.pays(&[THIRD], 5_000, routine()), Refused(Refusal::NotAllowed));
    assert_eq!(it.pays(&[SPENDER, THIRD], 5_000, approved()), Deferred(Deferral::Unannounced));
    let change = it.control(&[SPENDER, THIRD], his);
    assert_eq!(it.ask(&change), Deferred(Deferral::Unannounced));
    it.world.wait(DELAY_MS);
    assert_eq!(it.ask(&change), Refused(Refusal::NotAllowed));

    let sound = it.pay(&[SPENDER], 5_000, routine());
    let by_the_old_key = Request { terms: None, ..sound.clone() };
    let by_a_stranger = Request { id: sound.id, ..it.pay(&[SPENDER, FRESH], 5_000, routine()) };
    for request in [by_the_old_key, by_a_stranger] {
        assert!(!it.world.state.may_say(&Entry::open(&it.seal(&request), it.world.state.id()).unwrap()));
        assert_eq!(it.ask(&request), Skipped);
    }
    assert_eq!((it.balance(), it.ask(&sound)), (before, Accepted));
}

#[test]
fn a_stranger_cannot_sign_for_an_account_without_a_policy_and_that_account_costs_no_state() {
    let mut it = Account::plain(World::small());
    assert_eq!(it.pays(&[FRESH], 5_000, routine()), Skipped);
    assert_eq!(it.controls(&[FRESH], Control::Freeze), Skipped);
    assert!(matches!(it.world.withdraw(5_000), Event::Accepted { .. }));
    let unfunded = Request { account: it.key(FRESH), ..it.control(&[FRESH], Control::Freeze) };
    assert_eq!(it.ask(&unfunded), Refused(Refusal::InsufficientBalance));
    assert!([OWN, FRESH].iter().all(|key| it.world.state.guards().of(&it.key(*key)).is_none()));
}

#[test]
fn an_approved_payment_pays_one_fee_to_be_announced_and_waits_for_uptime() {
    let mut it = Account::guarded();
    let (before, large) = (it.balance(), it.pay(QUORUM, 500_000, approved()));
    assert_eq!([it.ask(&large), it.ask(&large)], [Announced, Deferred(Deferral::Delayed)]);
    // The log was down, so nobody could have cancelled it.
    it.world.step_by(DELAY_MS);
    assert_eq!(it.ask(&large), Deferred(Deferral::Delayed));
    let squatter = Request { id: large.id, ..it.pay(&[SPENDER], 1, routine()) };
    assert_eq!(it.ask(&squatter), Skipped);

    it.world.state = it.world.state.restore(&it.world.state.snapshot()).unwrap();
    it.world.wait(DELAY_MS - 1_500);
    assert_eq!(it.ask(&large), Deferred(Deferral::Delayed));
    it.world.wait(500);
    assert_eq!([it.ask(&large), it.ask(&large)], [Accepted, Skipped]);
    assert_eq!(before - it.balance(), 500_000 + 2 * it.fee());
    assert_eq!(it.pays(&[SPENDER], LIMIT - it.fee(), routine()), Accepted, "it drew nothing from the limit");
}

#[test]
fn what_would_expire_before_its_delay_ends_or_is_the_seventeenth_is_not_announced() {
    let mut it = Account::guarded();
    let stale = RequestId::new(federation::Timestamp(it.world.now.0 - 50_000), [0; 10]);
    let request = Request { id: stale, ..it.pay(QUORUM, 5_000, approved()) };
    assert_eq!(it.ask(&request), Refused(Refusal::NotAllowed));
    (0..16).for_each(|_| assert_eq!(it.pays(QUORUM, 5_000, approved()), Announced));
    assert_eq!(it.pays(QUORUM, 5_000, approved()), Deferred(Deferral::Unannounced));
    it.world.wait(DELAY_MS + 60_000);
    assert_eq!(it.pays(QUORUM, 5_000, approved()), Announced, "the others have expired");
}

#[test]
fn one_key_cancels_a_payment_for_good_and_only_a_quorum_cancels_a_change() {
    let mut it = Account::guarded();
    let payment = it.pay(QUORUM, 500_000, approved());
    let change = it.control(QUORUM, Control::Policy(it.policy(FRESH)));
    assert_eq!([it.ask(&payment), it.ask(&change)], [Announced, Announced]);
    let before = it.balance();
    assert_eq!(it.controls(&[SPENDER], Control::Cancel(payment.id)), Accepted);
    assert_eq!(it.controls(&[SPENDER], Control::Cancel(payment.id)), Refused(Refusal::NotAnnounced));
    assert_eq!(it.controls(&[SPENDER, THIRD], Control::Cancel(change.id)), Refused(Refusal::NotAllowed));
    assert_eq!(it.controls(QUORUM, Control::Cancel(change.id)), Accepted);
    for _ in 0..2 {
        assert_eq!([it.ask(&payment), it.ask(&change)], [Skipped, Skipped]);
        it.world.wait(DELAY_MS);
    }
    let cancelled =
        it.world.count(|event| matches!(event, Event::Refused { reason: Refusal::Cancelled, .. }));
    assert_eq!((it.balance(), cancelled), (before, 2));
}

#[test]
fn a_freeze_and_a_change_pass_a_pause_and_the_account_goes_on_with_its_new_spender() {
    let mut it = Account::guarded();
    let (payment, account) = (it.pay(QUORUM, 500_000, approved()), it.key(OWN));
    assert_eq!(it.ask(&payment), Announced);
    it.world.vote_to_pause([0, 1], true);
    it.vote(&[0, 1], &[account], true);
    let freeze = it.control(&[THIRD], Control::Freeze);
    assert_eq!(it.ask(&freeze), Accepted);
    assert_eq!(it.controls(&[SPENDER], Control::Freeze), Refused(Refusal::Frozen));
    assert_eq!(it.pays(&[SPENDER], 5_000, routine()), Refused(Refusal::Frozen));
    let ranks = [SPENDER, THIRD].map(|key| it.world.state.accounts().refusals(&it.key(key)));
    assert_eq!(ranks, [2, 0], "the thief's refusals hold up no other key");

    let change = it.control(QUORUM, Control::Policy(it.policy(FRESH)));
    assert_eq!(it.ask(&change), Announced);
    it.world.wait(DELAY_MS);
    assert_eq!([it.ask(&change), it.ask(&payment), it.ask(&freeze)], [Accepted, Skipped, Skipped]);
    it.world.vote_to_pause([0], false);
    it.vote(&[0], &[account], false);
    assert_eq!([SPENDER, FRESH].map(|key| it.pays(&[key], 5_000, routine())), [Skipped, Accepted]);
}

/// Bug 945.
#[test]
fn a_thief_who_sees_a_control_on_its_way_cannot_use_up_its_id() {
    let mut it = Account::guarded();
    let payment = it.pay(QUORUM, 500_000, approved());
    assert_eq!(it.ask(&payment), Announced);
    let change = it.control(QUORUM, Control::Policy(it.policy(FRESH)));
    let change = Request { id: RequestId::new(it.world.now, [0; 10]).kept_for(&change.signer()), ..change };
    let (cancel, freeze) =
        (it.control(&[THIRD], Control::Cancel(payment.id)), it.control(&[THIRD], Control::Freeze));
    for (control, verdict) in [(cancel, Accepted), (freeze, Accepted), (change, Announced)] {
        let squatter = Request { id: control.id, ..it.pay(&[SPENDER], 1, routine()) };
        assert_eq!([it.ask(&squatter), it.ask(&control)], [Skipped, verdict]);
    }
    let exposed =
        Request { id: RequestId::new(it.world.now, [0; 10]), ..it.control(&[THIRD], Control::Freeze) };
    assert_eq!(exposed.check_terms(), Err(BadTerms::Id));
}

/// Bug 946.
#[test]
fn a_pause_holds_a_change_that_nobody_could_cancel_and_lets_a_freeze_pass() {
    let mut it = Account::plain(World::small());
    let (account, his) = (it.key(OWN), it.control(&[OWN], Control::Policy(it.policy(FRESH))));
    it.world.vote_to_pause([0, 1], true);
    assert_eq!(it.ask(&his), Deferred(Deferral::Paused));
    it.vote(&[0, 1], &[account], true);
    it.world.vote_to_pause([0, 1], false);
    assert_eq!(it.ask(&his), Deferred(Deferral::AccountPaused));
    assert_eq!(it.controls(&[OWN], Control::Freeze), Accepted);
    assert_eq!(it.ask(&his), Deferred(Deferral::AccountPaused));
    it.vote(&[0], &[account], false);
    assert_eq!([it.pays(&[OWN], 5_000, routine()), it.ask(&his)], [Refused(Refusal::Frozen), Accepted]);
}

#[test]
fn an_announcement_a_cancellation_a_freeze_and_a_change_pass_a_halt() {
    let mut it = Account::guarded();
    it.world.advance(10);
    let depth = it.world.tip().0 - it.world.state.settled_height().0 + 1;
    it.world.reorganise(depth as usize);
    it.world.advance(20);
    assert_eq!(it.pays(&[SPENDER], 5_000, routine()), Deferred(Deferral::Halted));
    let payment = it.pay(QUORUM, 500_000, approved());
    assert_eq!(it.ask(&payment), Announced);
    assert_eq!(it.controls(&[THIRD], Control::Cancel(payment.id)), Accepted);
    assert_eq!(it.controls(&[THIRD], Control::Freeze), Accepted);
    let change = it.control(QUORUM, Control::Policy(it.policy(FRESH)));
    assert_eq!(it.ask(&change), Announced);
    it.world.wait(DELAY_MS);
    assert_eq!(
        [it.ask(&change), it.pays(&[FRESH], 5_000, routine())],
        [Accepted, Deferred(Deferral::Halted)]
    );
}

#[test]
fn no_signature_can_be_left_out_or_swapped_and_no_term_is_padded() {
    let mut it = Account::guarded();
    let (request, other) = (it.pay(QUORUM, 5_000, approved()), it.pay(QUORUM, 5_000, approved()));
    let (entry, other) = (it.seal(&request), it.seal(&other));
    let (open, last) = (|bytes: &[u8]| Entry::open(bytes, it.world.state.id()).err(), entry.len() - 64);
    assert_eq!([open(&entry), open(&entry[..last])], [None, Some(BadEntry::Malformed)]);
    assert_eq!(open(&[&entry[..last], &other[last..]].concat()), Some(BadEntry::Signature));
    assert!(Entry::open_all(&[&[&entry[..last], &other[last..]].concat()], it.world.state.id())[0].is_err());
    // After the header, the hints, the id, two amounts and two terms comes the count of signers.
    let count = 97 + 64 + 32 + 2;
    assert_eq!(entry[count], 2);
    assert_eq!(open(&[&entry[..count], &[0x82, 0], &entry[count + 1..]].concat()), Some(BadEntry::Malformed));

    let twice = it.pay(&[THIRD, THIRD], 5_000, approved());
    assert_eq!(Entry::open(&it.seal(&twice), it.world.state.id()), Err(BadEntry::Malformed));
    for quorum in [0, 4] {
        let change = it.control(QUORUM, Control::Policy(Policy { quorum, ..it.policy(FRESH) }));
        assert_eq!(change.check_terms(), Err(BadTerms::Quorum));
        assert_eq!(Entry::open(&it.seal(&change), it.world.state.id()), Err(BadEntry::Malformed));
    }
}

#[test]
fn terms_are_signed_as_documented_and_a_request_without_them_is_stored_as_before() {
    let mut it = Account::plain(World::small());
    let request = it.pay(&[SPENDER], 258, Terms { includes_fee: true, ..order(300) });
    let (id, signer) = (hex::encode(request.id.as_bytes()), it.key(SPENDER));
    let body =
        format!("{id} 0000000000000102 0000000005f5e100 01ac02 01 01{signer} 00 00 00 {:x}", request.script);
    let (body, entry) = (hex::decode(body.replace(' ', "")).unwrap(), it.seal(&request));
    assert_eq!((entry[0], &entry[1..33], &entry[161..]), (3, &request.account.0[..], &body[..]));
    let federation = it.world.state.id();
    let message =
        threshold::tagged_hash("ledgerline/withdrawal/v3", &[&federation.0, &request.account.0, &body]);
    assert_eq!(request.message(federation).0, message);

    for max_fee in [None, Some(Amount::ONE_SAT)] {
        let Request { account, id, amount, script, .. } = request.clone();
        let stored = postcard::to_stdvec(&(account, id, amount, max_fee, script)).unwrap();
        let plain = Request { max_fee, terms: None, ..request.clone() };
        assert_eq!(postcard::to_stdvec(&plain).unwrap(), stored);
        assert_eq!(postcard::from_bytes::<Request>(&stored).unwrap(), plain);
    }
}

/// Bug 948.
#[test]
fn a_bound_that_spells_other_terms_gives_no_second_request_the_same_message() {
    let mut it = Account::plain(World::small());
    let bound = 0x0103_0505_u64;
    let real = Request { max_fee: Some(sats(bound)), ..it.control(&[OWN], Control::Freeze) };
    let signed =
        [&bound.to_be_bytes()[..], &postcard::to_stdvec(real.terms.as_ref().unwrap()).unwrap()].concat();
    let (terms, script) = postcard::take_from_bytes(&signed).unwrap();
    let forged =
        Request { max_fee: None, terms: Some(terms), script: script.to_vec().into(), ..real.clone() };
    assert_eq!(forged.control(), Some(&Control::CloseOrders(Orders { first: 5, last: 5 })));
    assert_ne!(forged.message(it.world.state.id()), real.message(it.world.state.id()));
}

#[test]
fn members_pause_one_account_while_others_go_on_and_a_handover_does_not_end_that() {
    let mut it = Account::plain(World::small());
    let (thief, account) = (Arc::clone(&it.keys[FRESH]), it.key(FRESH));
    let (transfer, withdrawal) = (it.world.transfer(account, 50_000), it.world.request(5_000));
    it.world.ask(&transfer);
    let position = it.world.state.position();
    let old = Statement::PauseAccounts { position, accounts: vec![account], pause: false };
    let old = old.seal(&it.world.state, &it.world.members[0].identity);
    it.vote(&[0], &[account], true);
    assert!(!it.world.state.is_account_paused(&account), "a liar alone cannot");
    it.vote(&[1], &[account], true);
    it.world.outbox.push(old);
    let deferral = crate::withdrawals::deferral(it.world.ask_as(&thief, &withdrawal));
    assert_eq!((deferral, it.pays(&[OWN], 5_000, routine())), (Deferral::AccountPaused, Accepted));

    it.world.rotate(1..5);
    it.vote(&[1, 2], &[account], false);
    assert_eq!(it.world.count(|event| matches!(event, Event::AccountPaused { .. })), 1);
    it.vote(&[3], &[account], false);
    assert!(!it.world.state.is_account_paused(&account), "one liar cannot keep it on");
}

#[test]
fn a_member_has_only_so_many_votes_for_accounts() {
    let mut it = Account::plain(World::small());
    let accounts = Vec::from_iter((0..MAX_ACCOUNT_VOTES + 64).map(|_| Key(it.world.rng.r#gen())));
    accounts.chunks(64).for_each(|some| it.vote(&[0], some, true));
    let has_a_vote = |account: &&Key| it.world.state.account_pause_voters(account).count() == 1;
    assert_eq!(accounts.iter().filter(has_a_vote).count(), MAX_ACCOUNT_VOTES);
}

#[test]
fn an_order_is_accepted_once_long_after_its_request_is_forgotten_and_a_refusal_does_not_use_it() {
    let mut it = Account::guarded();
    assert_eq!(it.pays(&[SPENDER], 1, order(7)), Refused(Refusal::Dust));
    let rivals = [5_000, 6_000].map(|amount| it.pay(&[SPENDER], amount, order(7)));
    it.world.outbox.push(it.seal(&rivals[0]));
    it.ask(&rivals[1]);
    assert_eq!(it.world.state.next_sequence().0, 1);
    it.world.wait(70_000);
    it.world.vote_to_pause([0, 1], true);
    assert_eq!(it.pays(&[SPENDER], 10 * BTC, order(7)), Refused(Refusal::OrderUsed));

    let late = Request {
        id: RequestId::new(it.world.now, [0; 10]).kept_for(&it.key(QUORUM[0])),
        ..it.control(QUORUM, Control::CloseOrders(Orders { first: 7, last: 9 }))
    };
    assert_eq!(it.ask(&late), Refused(Refusal::OrderUsed));
    let close = Control::CloseOrders(Orders { first: 0, last: 8 });
    assert_eq!(it.controls(&[SPENDER], close.clone()), Deferred(Deferral::Unannounced));
    let close = it.control(QUORUM, close);
    assert_eq!(it.ask(&close), Announced);
    it.world.wait(DELAY_MS);
    assert_eq!(
        [it.ask(&close), it.pays(&[SPENDER], 5_000, order(0))],
        [Accepted, Refused(Refusal::OrderUsed)]
    );
    assert_eq!(
        Vec::from_iter(it.world.state.used_orders().runs(&it.key(OWN))),
        [Orders { first: 0, last: 8 }]
    );
}

#[test]
fn used_orders_are_exactly_those_inserted_in_as_few_runs_as_can_be() {
    let (mut rng, account) = (World::at_genesis(Params::default(), 0).rng, Key::default());
    for base in [0, u64::MAX - 63].repeat(100) {
        let (mut used, mut model) = (federation::orders::UsedOrders::default(), 0u64);
        for _ in 0..12 {
            let first = rng.gen_range(0..64u64);
            let last = (first + rng.gen_range(0..8)).min(63);
            used.insert(account, Orders { first: base + first, last: base + last });
            model = (first..=last).fold(model, |bits, bit| bits | 1 << bit);
            assert!((0..64).all(|bit| used.contains(&account, base + bit) == (model >> bit & 1 == 1)));
            assert_eq!(used.runs(&account).count() as u32, (model & !(model << 1)).count_ones());
        }
    }
}

#[test]
fn an_account_with_too_many_gaps_can_still_fill_them() {
    let mut it = Account::plain(World::funded(Params::default(), &[BTC]));
    let payee = it.key(FRESH);
    for number in 0..MAX_RUNS as u64 {
        let transfer = it.world.transfer(payee, if number == 0 { 50_000 } else { 1 });
        let transfer = it.sign_for(&[], transfer, order(3 * number));
        it.world.outbox.push(it.seal(&transfer));
    }
    it.world.step();
    let verdicts = [u64::MAX, 1, 2, u64::MAX].map(|number| it.pays(&[], 5_000, order(number)));
    assert_eq!(verdicts, [Deferred(Deferral::OrderGaps), Accepted, Accepted, Accepted]);
}

#[test]
fn a_price_that_comes_out_of_the_amount_leaves_the_account_paying_exactly_that() {
    let mut it = Account::plain(crate::prices::priced(&[BTC / 100; 40]));
    let included = || Terms { includes_fee: true, ..routine() };
    assert_eq!(it.pays(&[], 1_500, included()), Refused(Refusal::Dust));
    let stingy = Request { max_fee: Some(sats(1_001)), ..it.pay(&[], 50_000, included()) };
    assert_eq!(it.ask(&stingy), Refused(Refusal::FeeTooLow));
    // These take one coin, and several.
    for amount in [50_000, 3_500_000] {
        let before = it.balance();
        assert_eq!(it.pays(&[], amount, included()), Accepted);
        let fee = it.world.events.iter().rev().find_map(Event::accepted).unwrap().2;
        it.world.wait(1_000);
        let paid = it.world.planned().rev().find_map(|it| it.payments.last()).unwrap().amount;
        assert!(fee > sats(it.fee()));
        assert_eq!((before - it.balance(), paid + fee), (amount, sats(amount)));
    }
    let (all, payee) = (it.balance(), it.key(FRESH));
    let transfer = it.world.transfer(payee, all);
    let transfer = it.sign_for(&[], transfer, included());
    assert_eq!((it.ask(&transfer), it.balance()), (Accepted, 0));
    let fee = it.world.events.iter().rev().find_map(Event::accepted).unwrap().2;
    assert_eq!(sats(it.world.balance(payee)) + fee, sats(all));
}
