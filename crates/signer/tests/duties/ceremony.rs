//! Members' parts in key generation.

use federation::{Height, MemberIndex, Params, Statement, ceremony::Exclusion};
use signer::Signer;
use threshold::keygen::misbehave;

use crate::world::{World, ms};

#[test]
fn a_lone_member_founds_and_pays() {
    World::funded(1, 1, 100).waits_over(ms(500));
}

#[test]
fn a_member_that_slept_through_the_ceremony_gets_its_share_later() {
    let mut world = World::unfounded(7, 7, 100);
    world.net.kill(0);
    let mut world = world.found(100);
    world.net.restart(0);
    world.run_until("its proof", |world| world.state.newest_ceremony().ready.len() == 7);
    [1, 2].into_iter().for_each(|node| world.net.kill(node));
    world.waits_over(ms(500));
}

#[test]
fn a_key_that_is_missing_is_read_from_the_key_file() {
    let mut world = World::unfounded(4, 4, 100);
    world.net.nodes[2].signer = Some(Signer::new(world.net.nodes[2].card.identity, Vec::new()));
    assert!(world.found(100).state.newest_ceremony().excluded.is_empty());
}

#[test]
fn a_bad_share_gets_its_dealer_excluded() {
    let mut world = World::unfounded(7, 7, 100);
    world.run_until("a block", |world| world.state.position().0 > 0);
    let ceremony = world.state.newest_ceremony().clone();
    let dealing = misbehave::bad_shares(&ceremony.context, MemberIndex(3), &[MemberIndex(5)], &mut world.rng);
    world.post(3, &Statement::Dealing { ceremony: ceremony.id, dealing });
    let world = world.found(100);
    assert_eq!(world.state.newest_ceremony().excluded, [(MemberIndex(3), Exclusion::BadShare)].into());
    assert_eq!(world.net.total(|s| s.shares as u64), 7);
}

#[test]
fn escrows_are_made_and_checked_although_the_background_never_runs() {
    let mut world = World::funded(7, 7, 100);
    world.net.kill(6);
    world.net.background_cost = ms(3_600_000);
    world.rotate(0..7);
    assert_eq!(world.state.newest_ceremony().ready.len(), 6);
}

/// Settlement reads no block up to `start_height`, so whatever was paid to the key in one would be lost.
#[test]
fn no_key_exists_until_the_start_block_is_confirmed_however_long_that_takes() {
    let params = Params {
        start_height: Height(5),
        phase_deadline_ms: 2_000,
        reorg_memory_blocks: 4,
        ..Params::default()
    };
    let mut world = World::unfounded_with(params, 4, 4, 10);
    world.mining = false;
    // Up to here, a reorganisation that the custodians could follow can still replace block 5.
    for _ in 0..5 + world.state.params().confirmation_depth + 3 {
        world.run_for(ms(3_000));
        assert_eq!(world.state.watched_keys().len(), 0, "there is a key whose deposits may never be read");
        world.ledger.mine(world.now_us());
    }
    // One member's node stays behind, which holds up nobody for good.
    world.net.nodes[3].stuck_at = Some(4);
    world.mining = true;
    assert_eq!(world.found(10).state.newest_ceremony().id.0, 0);
}
