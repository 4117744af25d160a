//! Volumes that end by their size.

use federation::{
    Checkpoint, Digest, Event, Genesis, Params, State, Statement, accounts::Accounts, governance::Action,
    succession::Succession,
};

use crate::{
    amendments::replicas,
    world::{World, hash_at},
};

const VOLUME_BYTES: u64 = 50_000;
/// Empty blocks that fill a volume more than twice.
const PLENTY: usize = 300;

impl World {
    fn with_small_volumes() -> Self {
        Self::funded(Params { volume_bytes: VOLUME_BYTES, ..Params::default() }, &[150_000; 40])
    }

    fn sign_checkpoint(&mut self) {
        let checkpoint = Checkpoint { position: self.state.position(), bytes: 1, digest: Digest([1; 32]) };
        (0..4).for_each(|member| self.say(member, Statement::Checkpoint(checkpoint)));
        self.step();
    }

    /// Adds empty blocks until the volume ends, if it does. Gives its size before the last.
    fn fill_volume(&mut self) -> Option<u64> {
        (0..PLENTY).find_map(|_| {
            let bytes = self.state.volume_bytes();
            self.step()
                .iter()
                .any(|it| matches!(it, Event::VolumeOpened { by_size: true, .. }))
                .then_some(bytes)
        })
    }
}

fn is_just_under(bytes: Option<u64>, limit: u64) -> bool {
    bytes.is_some_and(|bytes| (limit - 500..limit).contains(&bytes))
}

#[test]
fn a_full_volume_ends_once_the_members_have_signed_a_snapshot_of_it() {
    let mut world = World::with_small_volumes();
    let first = world.state.volume().clone();
    assert!(is_just_under(world.fill_volume(), VOLUME_BYTES));
    let second = world.state.volume().clone();
    assert_eq!((second.number, second.base, &second.replicas), (1, world.state.position(), &first.replicas));
    assert!(world.state.is_snapshot_due() && second.namespace != first.namespace);
    assert_eq!(world.fill_volume(), None, "the log ran away from its members");
    world.sign_checkpoint();
    assert_eq!(world.state.volume().number, 2);
}

#[test]
fn a_handover_puts_the_end_off_until_twice_the_size() {
    let mut world = World::with_small_volumes();
    world.vote(world.rotation(0..4));
    assert!(is_just_under(world.fill_volume(), 2 * VOLUME_BYTES));
    world.finish_ceremony();
    assert_eq!(world.state.epochs().count(), 2, "the end has spoilt the ceremony");
    world.sign_checkpoint();
    assert!(is_just_under(world.fill_volume(), 2 * VOLUME_BYTES));
    world.sign_checkpoint();
    world.step_by(86_400_000);
    assert!(is_just_under(world.fill_volume(), VOLUME_BYTES));
}

#[test]
fn an_amendment_outlasts_such_ends_and_is_carried_once() {
    let mut world = World::with_small_volumes();
    let empty = world.state.amendment();
    let amendment = world.signed(federation::Amendment { replicas: replicas(1..5), ..empty.clone() });
    let motion = world.motion(Action::Amend(amendment.clone().into()));
    world.custodian_says(0, Statement::Propose(motion.clone()));
    for _ in 0..2 {
        world.fill_volume().unwrap();
        world.sign_checkpoint();
    }
    assert!(!world.state.was_amended_by(&empty));
    (1..3).for_each(|member| world.custodian_says(member, Statement::Approve(motion.id())));
    world.step();
    assert_eq!((world.state.volume().number, &world.state.volume().replicas), (3, &replicas(1..5)));
    assert!(world.state.was_amended_by(&amendment));

    world.sign_checkpoint();
    world.fill_volume().unwrap();
    for volume in [0, 2, 5] {
        let stale = federation::Amendment { volume, ..world.state.amendment() };
        assert!(world.state.check_amendment(&stale).unwrap_err().to_string().contains("stale"));
    }
}

#[test]
fn the_succession_finds_the_same_ends_without_the_money() {
    let mut world = World::with_small_volumes();
    for round in 0..4 {
        world.withdraw(10_000);
        world.settle();
        // Only the whole state is idle for less of this time.
        world.wait(10_000);
        world.step_by(6_000);
        if round == 2 {
            world.rotate(0..4);
        }
        world.sign_checkpoint();
        world.fill_volume().unwrap();
    }
    let genesis = Genesis::parse(&world.genesis).unwrap();
    let mut succession = Succession::after(&State::new(&genesis, Accounts::default()));
    world.log.iter().for_each(|(time, entries)| succession.apply(&hash_at(*time), *time, entries));
    assert!(succession.volumes().eq(world.state.volumes()));
}
