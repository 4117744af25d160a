//! A signer whose snapshot was altered, at its source or on its disk.

use std::{collections::VecDeque, sync::Arc};

use federation::{State, Statement, ceremony::digest_of};
use signer::{Action, Input, Signer, Time};

use crate::world::World;

const VICTIM: usize = 2;

/// The true state, but for one bit of each share that was dealt to the victim, and the dealings' digests to match.
/// Making it takes no secret.
fn with_altered_shares(state: &State) -> State {
    let (ceremony, mut snapshot) = (state.newest_ceremony(), state.snapshot());
    for (dealer, dealing) in ceremony.counted().into_iter().enumerate() {
        let shares_at = 64 * (ceremony.committee.threshold() + 1);
        let share = &dealing.to_bytes()[shares_at + 32 * VICTIM..][..32];
        let at = snapshot.windows(32).position(|window| window == share).unwrap();
        // A different bit of each, so that the errors cannot cancel in the sum.
        snapshot[at + 31] ^= 1 << dealer;
        let mut altered = dealing.to_bytes();
        let at = snapshot.windows(32).position(|window| window == digest_of(&altered).0).unwrap();
        altered[shares_at + 32 * VICTIM + 31] ^= 1 << dealer;
        snapshot[at..][..32].copy_from_slice(&digest_of(&altered).0);
    }
    state.restore(&snapshot).unwrap()
}

/// Each complaint would open one honest dealer's share, and all of them together the victim's share of the key.
#[test]
fn a_forged_snapshot_draws_no_complaint() {
    let mut world = World::funded(4, 4, 10);
    let victim = &world.net.nodes[VICTIM];
    let mut signer = Signer::new(victim.card.identity, vec![victim.encryption.clone()]);
    let state = Arc::new(with_altered_shares(&world.state));
    let mut actions = VecDeque::from(signer.step(Time::ZERO, [Input::Log { state, caught_up: true }]));
    let mut jobs = 0;
    while let Some(action) = actions.pop_front() {
        match action {
            Action::Run(_, job) => {
                jobs += 1;
                actions.extend(signer.step(Time::ZERO, [Input::Done(job.run(&mut world.rng))]));
            }
            Action::Post(Statement::Verdict { complaints, .. }) => assert_eq!(complaints, []),
            _ => {}
        }
    }
    assert!(
        jobs > 0 && signer.status().shares == 0,
        "it tried to derive its share, and the forgery spoilt that"
    );
}
