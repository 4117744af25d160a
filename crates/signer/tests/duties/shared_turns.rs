//! With `payouts_per_turn` above 1, so many are signed at once, and honest members alone keep their order.

use federation::{FeeRate, Params};
use rand::Rng;
use signer::ledger::Question;

use crate::world::{World, ms};

fn world(members: usize, payouts_per_turn: u64) -> World {
    let params = Params { max_fee_rate: FeeRate::per_vb(30), payouts_per_turn, ..Params::default() };
    World::unfounded_with(params, members, members, 1_500).found(1_500)
}

#[test]
fn while_no_node_takes_the_first_only_so_many_are_signed_and_none_but_it_is_shown() {
    for per_turn in [1, 3] {
        let mut world = world(4, per_turn as u64);
        let submissions_fail = |question: &Question| matches!(question, Question::Submit { .. });
        world.net.nodes.iter_mut().for_each(|node| node.fails = submissions_fail);
        let made = |world: &World| world.net.nodes[0].signer.as_ref().unwrap().status().signatures as usize;
        let before = made(&world);
        (0..2_000).for_each(|_| world.withdraw(330));
        world.run_for(ms(3_000));
        assert!(world.payouts().count() > 5);
        let inputs: usize = world.payouts().take(per_turn).map(|it| it.inputs.len()).sum();
        assert_eq!(made(&world) - before, inputs);
        let first = world.payouts().next().unwrap().txid;
        let published = world.state.vault().flights().filter(|it| it.signatures().is_some());
        assert_eq!(Vec::from_iter(published.map(|it| it.planned.txid)), [first]);
        assert_eq!(Vec::from_iter(world.offered.keys()), [&first]);

        world.net.nodes.iter_mut().for_each(|node| node.fails = |_| false);
        world.run_until("the payouts", |world| world.longest_since_acceptance().is_some());
    }
}

/// The world checks the order at every submission.
#[test]
fn restarts_pauses_and_busy_nodes_reorder_nothing() {
    let mut world = world(7, 8);
    (world.busy_share, world.submit_delay) = (0.3, ms(20));
    for _ in 0..30 {
        (0..700).for_each(|_| world.withdraw(330));
        let [restarted, paused] = [(); 2].map(|()| world.rng.gen_range(0..3));
        let moment = ms(world.rng.gen_range(0..80));
        world.run_for(moment);
        world.net.restart(restarted);
        world.net.nodes[paused].paused = true;
        world.run_for(ms(300));
        world.net.nodes[paused].paused = false;
    }
    world.run_until("the payouts", |world| world.longest_since_acceptance().is_some());
    assert!(world.payouts().count() > 50);
}
