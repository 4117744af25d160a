//! A federation with nothing to do.

use federation::{Epoch, FeeRate, Params, Statement};

use crate::world::World;

const BLOCK_MS: u64 = 2_500;

impl World {
    /// On a ledger as slow as Bitcoin. Every member has just reported.
    fn idle() -> Self {
        Self::idle_with(Params::default())
    }

    fn idle_with(params: Params) -> Self {
        let mut world = Self::funded(Params { block_interval_ms: 600_000, ..params }, &[150_000; 40]);
        while !world.state.is_idle() {
            world.post_reports();
            world.wait(1_000);
        }
        world
    }

    fn rest(&mut self, ms: u64) {
        (0..ms / BLOCK_MS).for_each(|_| drop(self.step_by(BLOCK_MS)));
    }

    fn present(&self) -> usize {
        self.members.iter().filter(|member| self.state.is_present(&member.card.identity)).count()
    }
}

#[test]
fn rare_blocks_cost_an_idle_federation_no_uptime_and_an_outage_still_does() {
    let mut world = World::idle();
    assert_eq!(world.state.idle_block_ms(), Some(BLOCK_MS));
    let before = world.state.uptime();
    world.rest(60_000);
    world.step_by(3_600_000);
    assert_eq!(world.state.uptime().since(before), 60_000 + 2 * BLOCK_MS);
    world.vote(world.rotation(0..4));
    let before = world.state.uptime();
    world.step_by(3_600_000);
    assert_eq!((world.state.uptime().since(before), world.state.idle_block_ms()), (1_000, None));
}

#[test]
fn members_stay_present_into_the_first_request_and_must_then_report_as_usual() {
    let mut world = World::idle();
    world.rest(100_000);
    world.withdraw(10_000);
    world.wait(5_000);
    assert_eq!((world.present(), world.state.idle_block_ms()), (4, None));
    world.wait(10_000);
    assert_eq!(world.present(), 0);
    world.rest(100_000);
    assert!(world.state.is_idle() && world.present() == 0, "idleness has brought the absent back");
}

#[test]
fn silence_ends_in_absence_even_if_nobody_wakes_the_federation() {
    let mut world = World::idle();
    world.rest(20 * world.state.params().presence_ms + BLOCK_MS);
    assert_eq!(world.present(), 0);
}

#[test]
fn an_early_report_wakes_it_and_news_of_the_ledger_does_not() {
    let mut world = World::idle();
    world.mine();
    world.report();
    world.report();
    assert!(world.state.is_idle());
    world.say(0, Statement::Report(world.honest_report()));
    world.step();
    assert!(!world.state.is_idle());
}

/// Nobody is left who would miss them. Their coins wait, since the reserve is at its floor.
#[test]
fn an_old_committee_that_vanishes_whole_gets_no_payout_after_the_usual_time() {
    let mut world =
        World::idle_with(Params { reserve_floor: crate::world::sats(600_000), ..Params::default() });
    world.advance(300);
    world.market = FeeRate::per_vb(200);
    world.advance(1);
    world.rotate(4..8);
    world.advance(30);
    while !world.state.is_idle() {
        world.post_reports();
        world.wait(1_000);
    }
    assert!(world.state.vault().pool(Epoch(0)).is_some() && world.state.able_members(Epoch(0)) == 4);
    assert_eq!(world.state.idle_block_ms(), Some(BLOCK_MS));

    world.rest(world.state.params().presence_ms + BLOCK_MS);
    let answer = world.withdraw(10_000);
    assert!(world.state.lacks_liquidity(), "{answer:?}");
}

/// Its key has only a deposit that has yet to mature.
#[test]
fn an_old_committee_that_vanishes_whole_is_missed_before_its_coins_mature() {
    let params = Params { block_interval_ms: 600_000, seasoning_blocks: 64, ..Params::default() };
    let mut world = World::funded(params, &[150_000; 40]);
    world.advance(70);
    world.rotate(4..8);
    world.pay(&world.address(0), &[1_000_000], Some(federation::settlement::Memo::Account(world.account())));
    world.advance(40);
    while !world.state.is_idle() {
        world.post_reports();
        world.wait(1_000);
    }
    assert!(world.state.vault().pool(Epoch(0)).is_none() && world.state.able_members(Epoch(0)) == 4);
    world.rest(world.state.params().presence_ms + BLOCK_MS);
    assert_eq!(world.state.able_members(Epoch(0)), 0);
}
