//! The protocol's fixed limits, each at the last value that passes and the first that does not.

use std::sync::Arc;

use bitcoin::{PubkeyHash, ScriptBuf, ScriptHash, WScriptHash, hashes::Hash};
use federation::{
    Checkpoint, Committee, Digest, Event, FeeRate, Height, Params, PlanNumber, Request, RequestId, Statement,
    Timestamp,
    governance::{Action, Motion},
    settlement::{Memo, Observation, Report, Stuck},
};

use crate::world::{BTC, STEP_MS, World};

fn is_approved(world: &mut World, custodian: usize, motion: Motion) -> bool {
    world.custodian_says(custodian, Statement::Propose(motion));
    world.step().iter().any(|event| matches!(event, Event::MotionApproved { .. }))
}

/// These members all say this.
fn all_report(world: &mut World, members: std::ops::Range<usize>, report: Report) {
    members.for_each(|member| world.say(member, Statement::Report(report.clone())));
    world.step();
}

#[test]
fn a_motion_expires_from_now_to_thirty_days_on() {
    let mut world = World::small();
    for (ms, is_taken) in [(-1, false), (0, true), (2_592_000_000, true), (2_592_000_001, false)] {
        let expires = Timestamp((world.now + STEP_MS).0.strict_add_signed(ms));
        let motion = Motion { expires, ..world.motion(world.rotation(4..8)) };
        assert_eq!(is_approved(&mut world, 0, motion), is_taken, "{ms} ms");
    }
}

#[test]
fn each_custodian_may_have_sixteen_open_motions_of_a_kind() {
    let mut world = World::small();
    for (custodian, count) in [0, 1].into_iter().flat_map(|custodian| (1..=17).map(move |n| (custodian, n))) {
        let motion = world.motion(world.rotation(4..8));
        assert_eq!(is_approved(&mut world, custodian, motion), count <= 16);
    }
}

#[test]
fn a_motion_that_was_open_at_an_activation_is_void() {
    let mut world = World::small();
    world.vote(world.rotation(0..4));
    let motion = world.motion(Action::Abort);
    assert!(is_approved(&mut world, 0, motion));
    world.finish_ceremony();
    assert_eq!(world.state.open_motions().count(), 0);
}

#[test]
fn no_malformed_committee_is_proposed() {
    let edits: [fn(&mut Committee); 11] = [
        |it| it.members.clear(),
        |it| it.threshold = 4,
        |it| (it.threshold, it.min_ready) = (7, 7),
        |it| it.min_ready = 4,
        |it| it.min_ready = 7,
        |it| it.members[0].name = it.members[1].name.clone(),
        |it| it.members[0].custodian = it.members[1].identity,
        |it| it.members[0].name = "s".repeat(33),
        |it| it.members[0].name = "s 1".into(),
        |it| it.members[0].endpoint = "a host:1".into(),
        |it| it.members[0].endpoint = "host".into(),
    ];
    let mut world = World::small();
    let Action::Rotate { parent, committee } = world.rotation(0..6) else { unreachable!() };
    for (index, edit) in edits.into_iter().chain([(|_| ()) as fn(&mut Committee)]).enumerate() {
        let mut committee = Committee::clone(&committee);
        edit(&mut committee);
        let motion = world.motion(Action::Rotate { parent, committee: Arc::new(committee) });
        assert_eq!(is_approved(&mut world, 0, motion), index == edits.len(), "edit {index}");
    }
}

#[test]
fn an_amendment_keeps_to_the_ranges_of_parameters_and_the_form_of_addresses() {
    let mut world = World::small();
    let mut is_taken = |edit: &dyn Fn(&mut federation::Amendment)| {
        let mut amendment = world.state.amendment();
        edit(&mut amendment);
        let motion = world.motion(Action::Amend(amendment.into()));
        is_approved(&mut world, 0, motion)
    };
    for (name, most) in [("fee_cover_percent", 150), ("outflow_window_s", 30 * 86_400)] {
        for value in [most, most + 1] {
            let params = [(name.into(), value), ("min_deposit".into(), 100_000)];
            assert_eq!(is_taken(&|it| it.params = params.clone().into()), value == most, "{name}");
        }
    }
    let host_of = |length: usize| format!("{}{}:1", "a.".repeat(100), "b".repeat(length - 200));
    for (address, is_good) in
        [(host_of(253), true), (host_of(254), false), ("-a:1".into(), false), ("a-:1".into(), false)]
    {
        assert_eq!(is_taken(&|it| it.replicas[0].client_address = address.clone()), is_good, "{address}");
    }
}

#[test]
fn the_market_is_the_lower_median_of_a_threshold_that_is_present() {
    let mut world = World::small();
    let mut hear = |after_ms: u64, rates: &[u64]| {
        world.wait(after_ms);
        for (member, rate) in rates.iter().enumerate() {
            let observation = Observation { fee_rate: Some(FeeRate::per_vb(*rate)), ..world.observation() };
            world.say(member, Statement::Report(Report { observation, ..world.honest_report() }));
        }
        world.step_by(250);
        world.state.market_fee_rate().whole()
    };
    assert_eq!(hear(0, &[5, 9, 2, 7]), 5);
    assert_eq!(hear(14_750, &[30, 20]), 7, "the last two are just still present");
    assert_eq!(hear(0, &[30, 20]), 7, "two are no threshold");
    assert_eq!(hear(0, &[30, 10, 20]), 20);
}

#[test]
fn a_report_with_too_much_in_it_is_not_heard() {
    let mut world = World::small();
    (0..40).for_each(|_| world.mine());
    for (blocks, stuck, is_heard) in [(32, 1_000, true), (33, 0, false), (0, 1_001, false)] {
        let mut report = world.honest_report();
        report.blocks.resize(blocks, report.blocks[0].clone());
        report.stuck = (0..stuck).map(|number| Stuck { number: PlanNumber(number), missing: true }).collect();
        all_report(&mut world, 0..1, report.clone());
        let heard = world.state.heard(&world.members[0].card.identity).unwrap();
        assert_eq!(*heard.report == report, is_heard, "{blocks} blocks and {stuck} flights");
    }
}

#[test]
fn at_most_64_blocks_are_agreed_ahead_and_only_by_votes_that_fit() {
    let mut world = World::small();
    world.pay(&world.address(0), &[BTC], Some(Memo::Reserve));
    (0..100).for_each(|_| world.mine());
    let agreed = world.state.agreed_height();
    let misfits: [fn(&mut Report); 2] =
        [|it| it.watched.keys += 1, |it| it.blocks[0].parent = bitcoin::BlockHash::all_zeros()];
    for edit in misfits {
        let mut report = world.honest_report();
        edit(&mut report);
        all_report(&mut world, 0..4, report);
        assert_eq!(world.state.agreed_height(), agreed);
    }
    for _ in 0..4 {
        world.post_reports();
        world.step();
    }
    assert_eq!(world.state.agreed_height(), world.state.settled_height() + 64);
}

#[test]
fn a_checkpoint_is_heard_only_from_members_of_the_active_committee() {
    let mut world = World::small();
    let mut is_signed = |members: std::ops::Range<usize>| {
        let checkpoint = Checkpoint { position: world.state.position(), bytes: 1, digest: Digest([1; 32]) };
        members.for_each(|member| world.say(member, Statement::Checkpoint(checkpoint)));
        world.step().iter().any(|event| matches!(event, Event::CheckpointSigned { .. }))
    };
    assert!(!is_signed(2..8) && is_signed(1..4));
}

#[test]
fn snapshots_grow_rarer_in_a_ceremony_but_not_with_remembered_requests() {
    let mut world = World::funded(Params { snapshot_interval: 10, ..Params::default() }, &[BTC]);
    let interval = |world: &mut World| {
        while !world.state.is_snapshot_due() {
            world.step();
        }
        world.step();
        world.state.until_snapshot() + 1
    };
    assert_eq!(interval(&mut world), 10);
    for _ in 0..32 * 12 {
        let dust = world.request(1);
        world.post(&dust);
    }
    assert_eq!(interval(&mut world), 10);
    world.vote(world.rotation(4..8));
    assert_eq!(interval(&mut world), 20);
}

#[test]
fn every_standard_script_is_paid_and_an_id_may_be_two_seconds_ahead() {
    let mut world = World::small();
    let scripts = [
        ScriptBuf::new_p2pkh(&PubkeyHash::all_zeros()),
        ScriptBuf::new_p2sh(&ScriptHash::all_zeros()),
        ScriptBuf::new_p2wsh(&WScriptHash::all_zeros()),
    ];
    for (script, lead_ms) in scripts.into_iter().flat_map(|it| [(it.clone(), 2_000), (it, 2_001)]) {
        let id = RequestId::new(world.now + STEP_MS + lead_ms, [0; 10]);
        let request = Request { id, script, ..world.request(1_000) };
        assert_eq!(matches!(world.ask(&request), Some(Event::Accepted { .. })), lead_ms == 2_000);
    }
}

#[test]
fn a_request_waits_for_coins_until_it_expires() {
    let mut world = World::funded(Params::default(), &[190_000]);
    world.withdraw(10_000);
    let lifetime_ms = world.state.params().request_lifetime_s * 1_000;
    for (age_ms, is_deferred) in
        [(19_999, true), (20_000, true), (lifetime_ms, true), (lifetime_ms + 1, false)]
    {
        let id = RequestId::new(Timestamp(world.now.0 + STEP_MS - age_ms), [0; 10]);
        let request = Request { id, ..world.request(10_000) };
        assert_eq!(matches!(world.ask(&request), Some(Event::Deferred { .. })), is_deferred);
    }
}

fn priced(params: Params, coins: &[u64]) -> World {
    World::funded(Params { fee_cover_percent: 100, ..params }, coins)
}

#[test]
fn a_deposit_pays_at_most_a_thousandth_for_its_pieces() {
    let mut world = priced(Params::default(), &[150_000; 40]);
    world.market = FeeRate::per_vb(500);
    world.pay(&world.address(0), &[1_000_000], Some(Memo::Account(federation::Key([9; 32]))));
    world.settle();
    assert_eq!(world.balance(federation::Key([9; 32])), 1_000_000 - 58 * 500 - 1_000);
}

/// The payout is not the orphan, but spends its change.
#[test]
fn an_orphan_that_a_payout_descends_from_is_raised_as_soon_as_a_payout_would() {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 20]);
    world.rotate(4..8);
    let fork = world.tip();
    world.advance(30);
    let mut lost = world.reorganise((world.tip().0 - fork.0) as usize);
    for _ in 0..31 {
        world.mine_these(Vec::new());
    }
    world.withdraw(10_000);
    let payout = world.planned().last().unwrap().clone();
    world.report();
    world.vote(Action::Resume { height: Height(fork.0) });
    world.mempool.extend(lost.drain(..).map(|transaction| (transaction, FeeRate::per_vb(2), None)));
    world.market = FeeRate::per_vb(50);
    world.mine_these(Vec::new());
    world.report();
    let raised: Vec<_> = world.state.bumpable().iter().take(2).map(|flight| flight.planned.txid).collect();
    assert_eq!(raised, [payout.inputs[0].outpoint.txid, payout.txid]);
}

#[test]
fn replicas_may_be_fewer_than_before_but_not_fewer_than_four() {
    let mut world = World::small();
    for (count, is_carried) in [(5, true), (4, true), (3, false)] {
        let (mut amendment, volume) = (world.state.amendment(), world.state.volume().number);
        amendment.replicas = crate::amendments::replicas(1..=count);
        world.vote(Action::Amend(world.signed(amendment).into()));
        assert_eq!(world.state.volume().number > volume, is_carried, "{count}");
    }
}

#[test]
fn a_closed_motion_is_remembered_to_the_moment_of_its_expiry() {
    let mut world = World::small();
    world.withdraw(10_000);
    let pass = Action::Pass { txid: world.planned().last().unwrap().txid };
    let motion = world.motion(pass.clone());
    world.vote(pass);
    world.custodian_says(3, Statement::Propose(motion.clone()));
    assert!(world.step_by(motion.expires.since(world.now)).is_empty());
}

#[test]
fn members_who_each_name_another_flight_make_none_stuck_and_cannot_relay_the_future() {
    let mut world = World::funded(Params { batch_interval_ms: 0, ..Params::default() }, &[150_000; 40]);
    for _ in 0..4 {
        world.withdraw(10_000);
        world.wait(1_000);
    }
    for member in 0..4 {
        let stuck = vec![Stuck { number: PlanNumber(member as u64), missing: true }];
        let report = Report { stuck, relayed: PlanNumber(99), ..world.honest_report() };
        world.say(member, Statement::Report(report));
    }
    world.step();
    assert_eq!((world.state.stuck().count(), world.state.relayed()), (0, PlanNumber(4)));
}

#[test]
fn a_member_whose_state_differs_has_no_say_in_the_market() {
    let mut world = World::small();
    world.market = FeeRate::per_vb(9);
    let mut report = world.honest_report();
    all_report(&mut world, 0..2, report.clone());
    assert_eq!(world.state.market_fee_rate(), FeeRate::per_vb(1));
    report.attestation.fingerprint[0] ^= 1;
    report.observation.fee_rate = Some(FeeRate::per_vb(5));
    all_report(&mut world, 2..3, report);
    assert_eq!(world.state.market_fee_rate(), FeeRate::per_vb(9));
}

#[test]
fn a_flood_of_deposits_brings_a_snapshot_nearer_than_its_few_entries_would() {
    let mut world = World::funded(Params::default(), &[BTC]);
    let before = world.state.until_snapshot();
    world.pay(&world.address(0), &[100_000; 5_000], None);
    world.settle();
    let counted = before - world.state.until_snapshot();
    assert!((5_000 * 36 / 256..5_000).contains(&counted), "{counted}");
}

#[test]
fn so_do_coins_that_mature_though_the_log_says_nothing_of_them() {
    let mut world = World::funded(Params { seasoning_blocks: 8, ..Params::default() }, &[BTC]);
    world.pay(&world.address(0), &[100_000; 5_000], Some(Memo::Reserve));
    world.settle();
    let before = world.state.until_snapshot();
    assert!(world.state.young_coins().count() >= 5_000);
    world.advance(8);
    assert_eq!(world.state.young_coins().count(), 0);
    let counted = before - world.state.until_snapshot();
    assert!((1_000..2_000).contains(&counted), "{counted}");
}

#[test]
fn a_snapshot_writes_only_the_held_deposits_that_are_new() {
    let mut world = World::funded(Params::default(), &[BTC]);
    let mut hold = |count| {
        world.pay(&world.address(0), &vec![5_000; count], None);
        world.settle();
        world.state.clone()
    };
    let (before, after) = (hold(16_400), hold(100));
    let known = Vec::from_iter(before.pages().map(|page| page.name()));
    let new = after.pages().filter(|page| !known.contains(&page.name()));
    let written = after.snapshot().len() + new.map(|page| page.bytes().len()).sum::<usize>();
    assert!(after.held_deposits().count() == 16_500 && written < 200_000, "{written}");
    assert_eq!(after.restore(&after.snapshot()).unwrap().books(), after.books());
}
