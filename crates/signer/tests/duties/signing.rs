//! One signer, against a coordinator that is played by hand.

use std::collections::BTreeSet;

use bitcoin::hashes::Hash;
use federation::{CeremonyId, KeyId, MemberIndex, PlanNumber, Planned};
use signer::{Action, Call, Input, Lane, LinkId, Refusal, Reply, SessionId, Subject};
use threshold::signing::{self, Session};

use crate::world::{World, ms};

const LINK: LinkId = LinkId(u64::MAX);

/// Node 3, which has been taken out of the world, with one payout in flight.
struct Cornered {
    world: World,
    signer: signer::Signer,
    payout: Planned,
    /// Whose shares its caller asks for.
    shares: CeremonyId,
}

impl Cornered {
    fn new() -> Self {
        Self::of(3)
    }

    fn of(node: usize) -> Self {
        let mut world = World::funded(4, 4, 100);
        world.mining = false;
        world.waits_over(ms(200));
        let (signer, payout) = (world.net.nodes[node].signer.take().unwrap(), (*world.planned[0].1).clone());
        let mut cornered = Self { world, signer, payout, shares: CeremonyId(0) };
        cornered.reconnect();
        cornered
    }

    fn reconnect(&mut self) {
        self.give(Input::Closed(LINK));
        self.give(self.accepted(LINK, 0));
    }

    fn accepted(&self, link: LinkId, from: usize) -> Input {
        Input::Accepted { link, peer: self.world.net.nodes[from].card.identity, lane: Lane::Urgent }
    }

    /// Runs only the light jobs, as if the threads were busy, and gives the weight of those that are left queued.
    fn queue(&mut self, mut inputs: Vec<Input>) -> usize {
        let mut queued = 0;
        while !inputs.is_empty() {
            for action in self.signer.step(self.world.net.now, std::mem::take(&mut inputs)) {
                match action {
                    Action::Run(Lane::Urgent, job) if job.weight() > 1 => queued += job.weight(),
                    Action::Run(Lane::Urgent, job) => inputs.push(Input::Done(job.run(&mut self.world.rng))),
                    _ => {}
                }
            }
        }
        queued
    }

    fn order(&mut self, count: usize) {
        assert!(matches!(self.give(Input::Call(LINK, Call::Order(count))), Some(Reply::Nonces(_))));
    }

    fn give(&mut self, input: Input) -> Option<Reply> {
        let (mut inputs, mut reply) = (vec![input], None);
        while !inputs.is_empty() {
            for action in self.signer.step(self.world.net.now, std::mem::take(&mut inputs)) {
                match action {
                    Action::Run(_, job) => inputs.push(Input::Done(job.run(&mut self.world.rng))),
                    Action::Reply(LINK, answer) => reply = Some(answer),
                    _ => {}
                }
            }
        }
        reply
    }

    fn ask(&mut self, subject: Subject, first_nonce: u64) -> Option<Result<(), Refusal>> {
        self.ask_from(0, subject, first_nonce)
    }

    fn ask_from(
        &mut self,
        first_message: usize,
        subject: Subject,
        first_nonce: u64,
    ) -> Option<Result<(), Refusal>> {
        let nonces =
            (1..4).map(|member| (MemberIndex(member), signing::nonces(1, &mut self.world.rng).1)).collect();
        let session = Session::start(
            self.world.state.ceremonies().next().unwrap().key().unwrap(),
            vec![[7; 32]],
            nonces,
        );
        let call = Call::Sign {
            session: SessionId(0),
            subject,
            shares: self.shares,
            first_message,
            first_nonce,
            request: session.unwrap().request().clone(),
        };
        self.give(Input::Call(LINK, call)).map(outcome)
    }

    fn planned(&self) -> Subject {
        Subject::Transaction(self.payout.number, self.payout.txid)
    }
}

fn outcome(reply: Reply) -> Result<(), Refusal> {
    let Reply::Answer(_, answer) = reply else { panic!("{reply:?}") };
    answer.map(drop)
}

/// In Hashi, a stale refill handed out a batch of nonces again, and their second use leaked shares.
#[test]
fn hashi_890_a_repeated_refill_brings_new_nonces_and_revives_no_old_one() {
    let (mut node, mut seen) = (Cornered::new(), BTreeSet::new());
    for _connection in 0..2 {
        for first_nonce in [0, 2] {
            let Some(Reply::Nonces(nonces)) = node.give(Input::Call(LINK, Call::Order(2))) else { panic!() };
            assert!(nonces.iter().all(|nonce| seen.insert(postcard::to_stdvec(nonce).unwrap())));
            assert_eq!(node.ask(node.planned(), first_nonce), Some(Ok(())));
            assert_eq!(node.ask(node.planned(), 0), Some(Err(Refusal::NoNonce)));
        }
        node.reconnect();
    }
    assert_eq!(seen.len(), 8);
}

#[test]
fn a_nonce_answers_once_and_dies_with_its_link() {
    let mut node = Cornered::new();
    node.order(2);
    assert_eq!(node.ask(node.planned(), 0), Some(Ok(())));
    assert_eq!(node.ask(node.planned(), 0), Some(Err(Refusal::NoNonce)));
    assert_eq!(node.ask(node.planned(), u64::MAX), Some(Err(Refusal::NoNonce)));
    node.reconnect();
    assert_eq!(node.ask(node.planned(), 1), Some(Err(Refusal::NoNonce)));
}

#[test]
fn nothing_is_signed_without_a_mandate() {
    let mut node = Cornered::new();
    node.order(3);
    let other = Subject::Transaction(node.payout.number, Hash::all_zeros());
    assert_eq!(node.ask(other, 0), Some(Err(Refusal::NoMandate)));
    assert_eq!(node.ask(Subject::Proof(KeyId(0)), 1), Some(Err(Refusal::NoMandate)), "that key is proven");
    assert_eq!(node.ask(node.planned(), 0), Some(Err(Refusal::NoNonce)), "a refusal uses up its nonce too");
}

/// A key changes hands at a block, which a coordinator and a member need not reach together.
#[test]
fn a_request_for_other_shares_of_the_key_is_refused_and_not_answered_wrongly() {
    let mut node = Cornered { shares: CeremonyId(1 << 32), ..Cornered::new() };
    node.order(1);
    assert_eq!(node.ask(node.planned(), 0), Some(Err(Refusal::Behind)));
}

#[test]
fn a_member_that_leaves_answers_only_once_the_block_is_confirmed() {
    let mut world = World::funded(4, 4, 100);
    world.rotate(0..3);
    (world.mining, world.polls_fail) = (false, true);
    let first = world.planned.len();
    world.waits_over(ms(200));
    let payout = world.planned[first..].iter().find(|(_, planned)| planned.is_payout()).unwrap().1.clone();
    let signer = world.net.nodes[3].signer.take().unwrap();
    let mut node = Cornered { shares: CeremonyId(0), world, signer, payout: (*payout).clone() };
    node.reconnect();
    node.order(1);
    assert_eq!(node.ask(node.planned(), 0), None);
    let confirmed = Input::Confirmed(node.world.state.position());
    assert!(matches!(node.give(confirmed), Some(Reply::Answer(_, Ok(_)))));
}

#[test]
fn a_request_for_inputs_that_the_transaction_lacks_is_refused() {
    let mut node = Cornered::new();
    node.order(2);
    for (nonce, first) in (0..).zip([node.payout.inputs.len(), usize::MAX]) {
        assert_eq!(node.ask_from(first, node.planned(), nonce), Some(Err(Refusal::BadRequest)));
    }
}

#[test]
fn a_request_from_ahead_of_the_log_waits_for_it_but_not_for_ever() {
    let mut node = Cornered::new();
    node.order(2);
    let known = node.world.planned.len();
    node.world.waits_over(ms(200));
    let next = node.world.planned[known].1.clone();
    assert_eq!(node.ask(Subject::Transaction(next.number, next.txid), 0), None);
    let log = |node: &Cornered| Input::Log { state: node.world.state.clone(), caught_up: true };
    assert_eq!(node.give(log(&node)).map(outcome), Some(Ok(())));

    assert_eq!(node.ask(Subject::Transaction(PlanNumber(1_000), next.txid), 1), None);
    node.world.run_for(ms(5_000));
    assert_eq!(node.give(log(&node)).map(outcome), Some(Err(Refusal::Behind)));
}

/// A member that is not early, with a request for the second of two new payouts, and the signatures of the first.
fn asked_out_of_turn() -> (Cornered, Call) {
    let mut node = Cornered::of(2);
    node.order(3);
    let known = node.world.planned.len();
    node.world.net.nodes.iter_mut().for_each(|it| it.paused = true);
    node.world.loaded = true;
    node.world.run_until("two payouts", |world| world.planned.len() == known + 2);
    let [first, second] = [0, 1].map(|it| node.world.planned[known + it].1.clone());
    node.give(Input::Log { state: node.world.state.clone(), caught_up: true });
    assert_eq!(node.ask(Subject::Transaction(second.number, second.txid), 0), None);
    assert_eq!(node.ask(Subject::Transaction(first.number, first.txid), 1), Some(Ok(())));

    node.world.net.nodes.iter_mut().for_each(|it| it.paused = false);
    let signatures = |world: &World| Some(world.state.vault().flight(first.number)?.signatures()?.to_vec());
    node.world.run_until("its signatures", |world| signatures(world).is_some());
    node.world.net.now += ms(60_000);
    assert!(node.give(Input::Closed(LinkId(LINK.0 - 1))).is_none());
    node.payout = (*first).clone();
    let signatures = signatures(&node.world).unwrap();
    (node, Call::Signed { number: first.number, signatures })
}

#[test]
fn an_answer_is_held_until_the_ledger_node_has_the_payout_before() {
    let (mut node, signed) = asked_out_of_turn();
    assert!(node.give(Input::Call(LINK, signed)).is_none());
    let verdict = Input::Ledger(signer::ledger::Answer::Submit(node.payout.number, Ok(())));
    assert_eq!(node.give(verdict).map(outcome), Some(Ok(())));
}

#[test]
fn it_is_never_given_if_the_node_refuses_that() {
    let (mut node, signed) = asked_out_of_turn();
    assert!(node.give(Input::Call(LINK, signed)).is_none());
    let refusal = chain::RpcError { code: chain::code::REJECTED, message: String::new() };
    let verdict = signer::ledger::Answer::Submit(node.payout.number, Err(refusal.into()));
    assert!(node.give(Input::Ledger(verdict)).is_none());
    node.world.net.now += ms(4_999);
    assert!(node.give(Input::Closed(LinkId(LINK.0 - 1))).is_none());
    node.world.net.now += ms(1);
    assert_eq!(node.give(Input::Closed(LinkId(LINK.0 - 1))).map(outcome), Some(Err(Refusal::OutOfTurn)));
}

/// Were each looked at in every step, 21 liars' calls that wait would take most of the thread that pays.
#[test]
fn nothing_behind_a_call_that_waits_is_looked_at_and_other_peers_do_not_wait() {
    let mut node = Cornered::new();
    node.order(1);
    assert_eq!(node.ask(Subject::Proof(KeyId(1 << 40)), 0), None);
    assert_eq!(node.queue(vec![Input::Call(LINK, Call::Order(2_048))]), 0);
    let other = LinkId(LINK.0 - 1);
    assert_eq!(node.queue(vec![node.accepted(other, 1), Input::Call(other, Call::Order(2_048))]), 2_048);

    node.world.net.now += ms(5_000);
    assert_eq!(node.queue(vec![Input::Closed(other)]), 2_048);
}

/// The call would cost its sender three units, and the signer a hash of all the payout's inputs.
#[test]
fn a_payout_is_not_signed_one_input_at_a_time() {
    let mut node = Cornered::new();
    node.world.withdraw(2_000_000);
    node.world.run_for(ms(200));
    node.payout = (*node.world.planned.last().unwrap().1).clone();
    assert!(node.payout.is_payout() && node.payout.inputs.len() >= 20);
    node.give(Input::Log { state: node.world.state.clone(), caught_up: true });
    node.order(1);
    assert_eq!(node.ask(node.planned(), 0), Some(Err(Refusal::BadRequest)));
}

#[test]
fn a_coordinator_cannot_make_a_signer_hold_nonces_without_bound() {
    let mut node = Cornered::new();
    let huge = node.give(Input::Call(LINK, Call::Order(usize::MAX)));
    assert!(matches!(huge, Some(Reply::Nonces(nonces)) if nonces.is_empty()));
    (0..3).for_each(|_| node.order(2_048));
    assert_eq!(node.ask(node.planned(), 2_047), Some(Err(Refusal::NoNonce)));
    assert_eq!(node.ask(node.planned(), 2_048), Some(Ok(())));
}

#[test]
fn a_peer_cannot_fill_the_job_queue_by_dialling_again_and_again() {
    let (mut node, mut queued) = (Cornered::new(), 0);
    for link in (1..=100).map(|count| LinkId(LINK.0 - count)) {
        queued += node.queue(vec![node.accepted(link, 1), Input::Call(link, Call::Order(2_048))]);
        node.queue(vec![Input::Closed(link)]);
    }
    assert_eq!(queued, 2_048);
    assert_eq!(node.queue(vec![Input::Call(LINK, Call::Order(2_048))]), 2_048, "other peers are served");
}

#[test]
fn a_light_job_that_ends_does_not_free_a_heavy_jobs_room() {
    let mut node = Cornered::new();
    let counts = (0..10).flat_map(|_| [2_048].into_iter().chain([1; 110]));
    let queued: usize = counts.map(|count| node.queue(vec![Input::Call(LINK, Call::Order(count))])).sum();
    assert_eq!(queued, 2_048);
}

/// Anyone can make its old committee needed again, with a small deposit to the old address.
#[test]
fn a_retired_member_can_only_answer() {
    let mut world = World::funded(4, 5, 20);
    world.rotate(1..5);
    world.await_retirement();
    world.run_for(ms(100));
    let signer = world.net.nodes[3].signer.take().unwrap();
    let payout = (*world.planned[0].1).clone();
    let mut node = Cornered { world, signer, payout, shares: CeremonyId(0) };
    for (caller, is_serving) in [(0, false), (4, true)] {
        node.give(Input::Closed(LINK));
        node.give(node.accepted(LINK, caller));
        let Some(Reply::Nonces(nonces)) = node.give(Input::Call(LINK, Call::Order(16))) else { panic!() };
        let pong =
            node.give(Input::Call(LINK, Call::Ping { position: federation::Position(0), challenge: 0 }));
        assert_eq!((!nonces.is_empty(), pong.is_some()), (is_serving, is_serving));
    }
}

/// The worst generator there is: its output never changes, and the coordinator knows it.
struct Stuck;

impl rand::CryptoRng for Stuck {}

impl rand::RngCore for Stuck {
    fn next_u32(&mut self) -> u32 {
        0
    }
    fn next_u64(&mut self) -> u64 {
        0
    }
    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        bytes.fill(0);
    }
    fn try_fill_bytes(&mut self, _: &mut [u8]) -> Result<(), rand::Error> {
        unreachable!()
    }
}

#[test]
fn a_stuck_generator_repeats_no_nonce_within_an_order_between_orders_or_between_members() {
    let (world, mut seen) = (World::funded(4, 4, 10), BTreeSet::new());
    for node in &world.net.nodes {
        let mut signer = signer::Signer::new(node.card.identity, vec![node.encryption.clone()]);
        let log = Input::Log { state: world.state.clone(), caught_up: true };
        let accepted = Input::Accepted { link: LINK, peer: node.card.identity, lane: Lane::Urgent };
        let orders = [3, 3].map(|count| Input::Call(LINK, Call::Order(count)));
        let mut actions = signer.step(world.net.now, [log, accepted].into_iter().chain(orders));
        while let Some(action) = actions.pop() {
            match action {
                Action::Run(_, job @ signer::Job::Nonces { link: LINK, .. }) => {
                    actions.extend(signer.step(world.net.now, [Input::Done(job.run(&mut Stuck))]));
                }
                Action::Reply(LINK, Reply::Nonces(public)) => {
                    seen.extend(public.iter().map(|nonce| postcard::to_stdvec(nonce).unwrap()));
                }
                _ => {}
            }
        }
    }
    assert_eq!(seen.len(), 4 * 2 * 3);
}

/// Both calls would cost their sender two or three units, and the signer a hash of all the sweep's inputs.
#[test]
fn a_cheap_call_on_the_urgent_lane_buys_no_work_on_a_sweep() {
    let mut world = World::funded(4, 5, 1_000);
    world.start_rotation(1..5);
    let is_sweep = |planned: &Planned| !planned.is_urgent() && planned.inputs.len() > 50;
    world.run_until("a sweep", |world| world.planned.iter().any(|(_, planned)| is_sweep(planned)));
    let sweep = (*world.planned.iter().find(|(_, planned)| is_sweep(planned)).unwrap().1).clone();
    let signer = world.net.nodes[3].signer.take().unwrap();
    let mut node = Cornered { shares: CeremonyId(0), world, signer, payout: sweep };
    node.give(Input::Log { state: node.world.state.clone(), caught_up: true });
    node.reconnect();

    let no_signatures = Call::Signed { number: node.payout.number, signatures: Vec::new() };
    let queued = node.queue(vec![Input::Call(LINK, no_signatures)]);
    node.order(1);
    let is_signed = node.ask(node.planned(), 0) == Some(Ok(()));
    assert_eq!((queued, is_signed), (0, false));
}
