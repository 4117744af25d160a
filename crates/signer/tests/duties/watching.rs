//! What members tell the log of their ledger nodes.

use federation::{Params, Statement, settlement::Report};
use signer::{Mandate, Subject, ledger::Question};

use crate::{
    network::Node,
    world::{World, ms},
};

#[test]
fn an_idle_member_only_sends_heartbeats() {
    let mut world = World::funded(4, 5, 100);
    world.mining = false;
    world.run_for(ms(2_000));
    let entries = world.entries;
    world.run_for(ms(world.state.params().presence_ms));
    assert!((8..=12).contains(&(world.entries - entries)), "{}", world.entries - entries);
    let present = world.net.nodes.iter().map(|node| world.state.is_present(&node.card.identity));
    assert_eq!(present.collect::<Vec<_>>(), [true, true, true, true, false]);
}

#[test]
fn settlement_catches_up_with_more_blocks_than_a_report_holds() {
    let mut world = World::funded(4, 4, 100);
    world.mining = false;
    (0..150).for_each(|_| drop(world.ledger.mine(world.now_us())));
    let deep = u64::from(world.ledger.chain().height()) - 1;
    assert!(world.run_until("settlement", |world| world.state.settled_height().0 == deep) < ms(2_000));
    world.run_for(ms(2_000));
    assert_eq!(world.state.settled_height().0, deep, "the tip has one confirmation, and needs two");
}

#[test]
fn a_deep_reorganisation_halts_and_nodes_that_are_behind_do_not() {
    let mut world = World::funded(4, 4, 100);
    world.run_for(ms(3_000));
    world.net.nodes[..3].iter_mut().for_each(|node| node.stuck_at = Some(1));
    world.run_for(ms(6_000));
    assert!(!world.state.is_halted());

    world.net.nodes.iter_mut().for_each(|node| node.stuck_at = None);
    world.run_for(ms(2_000));
    world.ledger.invalidate(world.state.agreed_hash().unwrap());
    world.run_until("a halt", |world| world.state.is_halted());
}

/// A halt lasts until t cold keys have voted, and n − t members must not be able to bring one about.
#[test]
fn a_liar_and_a_node_on_one_stale_block_do_not_halt() {
    let mut world = World::funded(4, 4, 100);
    world.mining = false;
    let height = world.ledger.chain().height() + 1;
    (world.net.nodes[3].stuck_at, world.net.nodes[3].is_stale) = (Some(height), true);
    (0..2).for_each(|_| drop(world.ledger.mine(world.now_us())));
    world.run_until("settlement", |world| world.state.settled_height().0 == u64::from(height));

    world.net.kill(2);
    world.run_for(ms(500));
    let last = &world.state.heard(&world.net.nodes[2].card.identity).unwrap().report;
    let lie = Report {
        position: world.state.position(),
        lost: world.state.agreed_hash(),
        attestation: world.state.attestation(),
        sheet: world.state.wanted_sheet(),
        unable: Vec::new(),
        replacement: None,
        ..(**last).clone()
    };
    world.post(2, &Statement::Report(lie));
    world.run_for(ms(6_000));
    assert!(!world.state.is_halted());
}

#[test]
fn a_stand_by_posts_the_chunks_that_the_lead_cannot() {
    let mut world = World::unfounded(4, 4, 2_500);
    world.net.nodes[0].stuck_at = Some(0);
    world.found(2_500);
}

#[test]
fn a_liar_cannot_stop_signing_with_a_false_attestation_but_a_dispute_does_while_it_lasts() {
    let attest_falsely = |world: &mut World, node: usize| {
        let identity = world.net.nodes[node].card.identity;
        world.net.kill(node);
        world.run_for(ms(100));
        let last = &world.state.heard(&identity).unwrap().report;
        let mut lie = Report { position: world.state.position(), ..(**last).clone() };
        lie.attestation.fingerprint = [7; 4];
        world.post(node, &Statement::Report(lie));
        world.run_until("its name", |world| world.state.differs(&identity));
    };
    let mut world = World::funded(4, 4, 100);
    attest_falsely(&mut world, 3);
    world.waits_over(ms(500));

    attest_falsely(&mut world, 2);
    let first = world.planned.len();
    world.withdraw(1_000);
    world.run_until("a payout", |world| world.planned.len() > first);
    let payout = &world.planned[first].1;
    assert!(Mandate::find(&world.state, Subject::Transaction(payout.number, payout.txid)).is_err());
    world.net.restart(2);
    world.waits_from(first);
}

#[test]
fn a_decision_is_attested_within_seconds_though_the_ledger_is_quiet() {
    let mut world = World::funded(4, 4, 100);
    world.mining = false;
    world.run_for(ms(2_000));
    world.withdraw(1);
    world.run_for(ms(1_500));
    for node in &world.net.nodes {
        assert_eq!(
            world.state.heard(&node.card.identity).unwrap().report.attestation,
            world.state.attestation()
        );
    }
}

/// A decision waits up to 5 s for its sheet to close, and its proof is promised within 10 s.
#[test]
fn each_sheet_is_vouched_for_at_once_though_the_ledger_is_quiet_and_heartbeats_are_rare() {
    for presence_ms in [15_000, 60_000] {
        let mut world =
            World::unfounded_with(Params { presence_ms, ..Params::default() }, 4, 4, 100).found(100);
        world.mining = false;
        for _ in 0..300 {
            world.run_for(ms(100));
            let age_ms = world.state.proof().map(|proof| world.state.now().since(proof.newest.time));
            assert!(age_ms.is_none_or(|age_ms| age_ms < 6_500), "the newest proof is {age_ms:?} ms old");
        }
        assert!(world.state.proof().is_some());
    }
}

#[test]
fn a_flood_of_deposits_is_posted_once_although_each_chunk_is_slow_to_arrive() {
    let mut world = World::unfounded(8, 8, 10_000);
    world.chunk_delay = ms(1_500);
    assert_eq!(world.found(10_000).outputs_posted, 10_000);
}

#[test]
fn a_full_block_of_deposits_takes_few_rounds_of_the_log() {
    let [quick, slow] = [0, 1_000].map(|delay| {
        let mut world = World::unfounded(4, 4, 22_000);
        world.chunk_delay = ms(delay);
        world.found(22_000).net.now
    });
    assert!(slow < quick + ms(6_000), "{quick:?}, and {slow:?} with a second for each round");
}

#[test]
fn a_stalled_log_calls_up_no_stand_by() {
    let mut world = World::funded(8, 8, 100);
    world.withdraw(1_000);
    world.run_until("a wanted chunk", |world| world.state.wanted_chunks().next().is_some());
    (world.outputs_posted, world.log_stalled) = (0, true);
    world.run_for(ms(20_000));
    // The lead posts the payout's two change outputs at once, and after 2, 6 and 14 s at the soonest.
    assert!((2..=2 * 4).contains(&world.outputs_posted), "{}", world.outputs_posted);
}

fn able(world: &World) -> Vec<bool> {
    let is_able = |identity| world.state.able(federation::Epoch(0)).any(|it| *it == identity);
    world.net.nodes.iter().map(|node| is_able(node.card.identity)).collect()
}

/// Lets the members report, and checks that settlement goes on with the votes of those that cannot sign.
fn assert_settles(world: &mut World) {
    let height = world.state.settled_height();
    world.run_for(ms(world.state.params().presence_ms + 1_000));
    assert!(world.state.settled_height() > height + 5);
}

#[test]
fn a_member_without_its_share_counts_toward_no_margin_until_its_key_file_is_mended() {
    let mut world = World::funded(4, 4, 100);
    let older = std::sync::Arc::new(threshold::Secret::generate(&mut world.rng));
    let newest = std::mem::replace(&mut world.net.nodes[1].encryption, older);
    world.net.restart(1);
    world.net.kill(3);
    assert_settles(&mut world);
    assert_eq!(able(&world), [true, false, true, false]);

    world.net.nodes[1].encryption = newest;
    world.run_until("its share", |world| able(world) == [true, true, true, false]);
}

#[test]
fn a_member_that_its_peers_do_not_reach_counts_toward_no_margin_and_only_it() {
    let mut world = World::funded(4, 4, 100);
    world.net.reaches = |a, b| a != 1 && b != 1;
    world.net.restart(1);
    assert_settles(&mut world);
    assert_eq!(able(&world), [true, false, true, true]);
    world.net.kill(3);
    assert_settles(&mut world);
    assert_eq!(able(&world), [true, false, true, false]);

    world.net.reaches = |_, _| true;
    world.net.connect(1, world.net.nodes[1].peers.clone());
    world.run_until("its links", |world| able(world) == [true, true, true, false]);
}

#[test]
fn a_cut_between_two_members_is_reported_by_both_until_it_is_mended() {
    let unlinked = |world: &World| {
        let report = |node: &Node| world.state.heard(&node.card.identity).unwrap().report.clone();
        let seats =
            |node| report(node).troubles(federation::Epoch(0)).unlinked.iter().map(|it| it.0).collect();
        world.net.nodes.iter().map(seats).collect::<Vec<Vec<_>>>()
    };
    let mut world = World::funded(4, 4, 100);
    world.net.reaches = |a, b| (a.min(b), a.max(b)) != (1, 2);
    world.net.restart(1);
    assert_settles(&mut world);
    assert_eq!((able(&world), unlinked(&world)), (vec![true; 4], vec![vec![], vec![2], vec![1], vec![]]));

    world.net.reaches = |_, _| true;
    world.net.restart(1);
    world.run_until("the link", |world| unlinked(world).iter().all(Vec::is_empty));
}

type Fault = fn(&mut Node);

/// The ways in which a ledger node fails, each with what its signer then tells its operator.
const LEDGER_FAULTS: [(Fault, &str); 3] = [
    (|node| node.fails = |_| true, "does not answer"),
    (
        |node| node.fails = |question| matches!(question, Question::Block { .. }),
        "has not given it the blocks",
    ),
    (
        |node| node.stuck_at = node.signer.as_ref().unwrap().status().chain_height.map(|it| it.0 as u32),
        "is behind",
    ),
];

fn mend_ledger_node(node: &mut Node) {
    node.fails = |_| false;
    node.stuck_at = None;
}

fn assert_able_throughout(world: &mut World, span_ms: u64, expected: [bool; 4]) {
    for _ in 0..span_ms / 25 {
        world.run_for(ms(25));
        assert_eq!(able(world), expected);
    }
}

/// With two of four, the log's tip stands still with them.
#[test]
fn members_whose_ledger_nodes_fail_count_toward_no_margin_but_still_sign() {
    for (fault, reason) in LEDGER_FAULTS {
        let mut world = World::funded(4, 4, 100);
        for (node, left) in [(3, [true, true, true, false]), (2, [true, true, false, false])] {
            fault(&mut world.net.nodes[node]);
            world.run_for(ms(world.state.params().presence_ms + 3_000));
            assert_eq!(able(&world), left, "{reason}");
            let said = world.net.nodes[node].signer.as_ref().unwrap().inabilities();
            assert!(said[0].1.to_string().contains(reason), "{said:?}");
        }
        world.waits_over(ms(300));

        // A restart must not earn it new patience.
        world.net.restart(3);
        assert_able_throughout(&mut world, 3_000, [true, true, false, false]);
        assert!(!world.net.nodes[3].signer.as_ref().unwrap().inabilities().is_empty());

        world.net.nodes.iter_mut().for_each(mend_ledger_node);
        assert!(world.run_until("their return", |world| able(world) == [true; 4]) < ms(2_000));
        assert_settles(&mut world);
    }
}

#[test]
fn a_member_whose_ledger_node_has_another_chain_counts_toward_no_margin() {
    let mut world = World::funded(4, 4, 100);
    world.mining = false;
    world.run_for(ms(1_000));
    // Its tip is high enough, but is not the block that is then agreed at that height.
    let height = world.ledger.chain().height() + 1;
    (world.net.nodes[3].stuck_at, world.net.nodes[3].is_stale) = (Some(height), true);
    (0..2).for_each(|_| drop(world.ledger.mine(world.now_us())));
    world.run_for(ms(world.state.params().presence_ms + 3_000));
    assert_eq!(able(&world), [true, true, true, false]);

    (world.net.nodes[3].stuck_at, world.net.nodes[3].is_stale) = (None, false);
    world.run_until("its return", |world| able(world) == [true; 4]);
}

#[test]
fn two_camps_of_ledger_nodes_do_not_both_count_toward_the_margin() {
    let mut world = World::funded(4, 4, 100);
    let fork = world.ledger.chain().height() + 1;
    (2..4).for_each(|node| world.net.nodes[node].branches_at = Some(fork));
    world.run_for(ms(world.state.params().presence_ms + 3_000));
    assert!(world.state.agreed_height().0 < u64::from(fork) && world.ledger.chain().height() > fork + 6);
    assert_eq!(able(&world), [false; 4], "neither camp can settle");

    world.net.nodes.iter_mut().for_each(|node| node.branches_at = None);
    world.ledger.mine(world.now_us());
    world.run_until("their return", |world| able(world) == [true; 4]);
}

/// Stops the mining, and replaces the agreed block and all after it with a branch of this many blocks.
fn replace_the_agreed_block(world: &mut World, blocks: usize) {
    world.mining = false;
    world.run_for(ms(2_000));
    world.ledger.invalidate(world.state.agreed_hash().unwrap());
    (0..blocks).for_each(|_| drop(world.ledger.mine(world.now_us())));
}

#[test]
fn a_halt_does_not_count_again_a_member_on_another_chain() {
    let mut world = World::funded(4, 4, 100);
    let span_ms = world.state.params().presence_ms + 3_000;
    world.net.nodes[3].forks_at = Some(1);
    world.run_for(ms(span_ms));
    replace_the_agreed_block(&mut world, 2);
    world.run_until("a halt", |world| world.state.is_halted());
    assert_able_throughout(&mut world, span_ms, [true, true, true, false]);

    // The reports name the new branch, so a signer needs no memory of the time before the halt.
    world.ledger.mine(world.now_us());
    world.run_for(ms(2_000));
    world.net.restart(3);
    assert_able_throughout(&mut world, span_ms, [true, true, true, false]);
    world.net.restart(0);
    world.run_for(ms(3_000));
    assert_able_throughout(&mut world, span_ms, [true, true, true, false]);

    world.net.nodes[3].forks_at = None;
    world.run_until("its return", |world| able(world) == [true; 4]);
}

#[test]
fn a_restart_early_in_a_halt_does_not_count_a_member_on_another_chain() {
    let mut world = World::funded(4, 4, 100);
    let span = ms(world.state.params().presence_ms + 3_000);
    world.net.nodes[3].forks_at = Some(1);
    world.run_for(span);
    replace_the_agreed_block(&mut world, 2);
    world.run_until("a halt", |world| world.state.is_halted());
    world.net.restart(3);
    world.run_for(span);
    assert!(!able(&world)[3], "the restart has made it count");
}

#[test]
fn a_node_that_is_swapped_or_mended_just_after_a_deep_reorganisation_is_judged_rightly() {
    for blocks in [1, 2] {
        let mut world = World::funded(4, 4, 100);
        let span = ms(world.state.params().presence_ms + 3_000);
        world.run_for(ms(3_000));
        replace_the_agreed_block(&mut world, blocks);
        world.run_for(ms(2_000));
        assert_eq!(world.state.is_halted(), blocks == 2);
        for (forks_at, counts) in [(Some(1), false), (None, true)] {
            world.net.nodes[3].forks_at = forks_at;
            world.run_for(span);
            assert_eq!(able(&world), [true, true, true, counts], "on a branch of {blocks}");
        }
    }
}

#[test]
fn a_branch_that_is_too_short_for_a_halt_counts_no_sound_member_out() {
    let mut world = World::funded(4, 4, 100);
    let span_ms = world.state.params().presence_ms + 3_000;
    world.run_for(ms(3_000));
    replace_the_agreed_block(&mut world, 1);
    assert_able_throughout(&mut world, span_ms, [true; 4]);
    assert!(!world.state.is_halted());

    for _ in 0..2 {
        world.ledger.mine(world.now_us());
        assert_able_throughout(&mut world, span_ms, [true; 4]);
        assert!(world.state.is_halted());
    }
}

#[test]
fn a_spare_knows_whether_its_ledger_node_would_keep_up() {
    let strays: (Fault, _) = (|node| node.forks_at = Some(1), "another chain");
    for (fault, reason) in LEDGER_FAULTS.into_iter().chain([strays]) {
        let mut world = World::funded(4, 5, 100);
        let said = |world: &World| world.net.nodes[4].signer.as_ref().unwrap().ledger_fault();
        world.run_until("a sound node to pass", |world| said(world).is_none());
        fault(&mut world.net.nodes[4]);
        world.run_for(ms(world.state.params().presence_ms + 3_000));
        assert!(
            said(&world).is_some_and(|it| it.to_string().contains(reason)),
            "{reason}: {:?}",
            said(&world)
        );

        mend_ledger_node(&mut world.net.nodes[4]);
        world.net.nodes[4].forks_at = None;
        world.run_until("its recovery", |world| said(world).is_none());
    }
}

#[test]
fn hiccups_of_a_ledger_node_change_no_margin() {
    let mut world = World::funded(4, 4, 100);
    for (fault, _) in LEDGER_FAULTS {
        fault(&mut world.net.nodes[3]);
        let span_ms = world.state.params().presence_ms - 2_000;
        assert_able_throughout(&mut world, span_ms, [true; 4]);
        mend_ledger_node(&mut world.net.nodes[3]);
        assert_able_throughout(&mut world, 1_000, [true; 4]);
    }
}

#[test]
fn neither_a_liars_tip_nor_a_chain_that_shrinks_makes_sound_ledger_nodes_look_behind() {
    let mut world = World::funded(4, 4, 100);
    world.mining = false;
    world.run_for(ms(1_000));
    // Every node loses its newest block, and no other comes.
    let height = world.ledger.chain().height();
    world.net.nodes.iter_mut().for_each(|node| node.stuck_at = Some(height - 1));
    world.net.kill(3);
    for _ in 0..world.state.params().presence_ms / 1_000 + 5 {
        assert_able_throughout(&mut world, 1_000, [true; 4]);
        let last = &world.state.heard(&world.net.nodes[3].card.identity).unwrap().report;
        let (position, attestation) = (world.state.position(), world.state.attestation());
        let mut lie = Report { position, attestation, ..(**last).clone() };
        lie.observation.tip = lie.observation.tip + 1_000;
        world.post(3, &Statement::Report(lie));
    }
}

/// The members are paused with an answer about the tip on its way. They find it beside the activation when they wake.
#[test]
fn a_tip_that_was_asked_for_before_an_activation_does_not_start_its_grace_window() {
    let mut world = World::funded(4, 4, 100);
    world.mining = false;
    world.rotate(0..4);
    world.net.nodes.iter_mut().for_each(|node| node.paused = true);
    world.run_for(ms(500));
    (0..20).for_each(|_| drop(world.ledger.mine(world.now_us())));
    world.net.nodes.iter_mut().for_each(|node| node.paused = false);
    world.run_for(ms(2_000));
    let last = world.state.epoch(federation::Epoch(0)).unwrap().last_grace_height.unwrap();
    assert_eq!(last.0, u64::from(world.ledger.chain().height()) + world.state.params().grace_blocks);
}

#[test]
fn on_a_slow_ledger_idle_members_report_once_a_sheet_and_still_miss_one_that_goes() {
    let params = Params { block_interval_ms: 600_000, ..World::unfounded(4, 4, 100).state.params().clone() };
    let mut world = World::unfounded_with(params, 4, 4, 100).found(100);
    world.mining = false;
    // The heartbeat that was under way comes before the first sheet.
    world.run_for(ms(130_000));
    let (entries, identities) =
        (world.entries, Vec::from_iter(world.net.nodes.iter().map(|it| it.card.identity)));
    let present = |world: &World| identities.iter().filter(|it| world.state.is_present(it)).count();
    for _ in 0..240 {
        world.run_for(ms(1_000));
        assert_eq!(present(&world), 4);
        assert!(world.state.now().since(world.state.proof().unwrap().newest.time) < 85_000);
    }
    assert_eq!(world.entries - entries, 3 * 4);
    world.net.kill(3);
    world.run_for(ms(world.state.params().presence_ms + 6_000));
    assert_eq!(present(&world), 3);
    world.run_for(ms(40_000));
    assert!(world.state.is_idle() && present(&world) == 3, "an absent member keeps the others awake");
}

#[test]
fn members_name_every_shallow_payment_to_an_unopened_address_and_then_stop() {
    let mut world = World::funded(4, 4, 100);
    world.mining = false;
    let key = world.state.active().unwrap().group_key.at(federation::AddressNumber(1)).unwrap();
    let payment = bitcoin::TxOut { value: bitcoin::Amount::from_sat(50_000), script_pubkey: key.script() };
    let count = 2 * federation::early::MAX_NAMES + 1;
    for serial in 0..count as u64 {
        world.ledger.pay(world.now_us() + serial, vec![payment.clone()], world.now_us()).unwrap();
    }
    drop(world.ledger.mine(world.now_us()));
    world.run_until("the names", |world| world.state.named_count() == count);
    world.run_for(ms(world.state.params().presence_ms / 2));
    let report = &world.state.heard(&world.net.nodes[0].card.identity).unwrap().report;
    assert_eq!((report.names().count(), world.state.held_deposits().count()), (0, 0));
    drop(world.ledger.mine(world.now_us()));
    world.run_until("their settlement", |world| world.state.held_deposits().count() == count);
    assert_eq!(world.state.named_count(), 0);
}
