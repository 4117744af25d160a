//! Ceremonies whose members speak at random: early, late, twice or never.

use federation::{
    Event, MemberIndex, Params,
    ceremony::{AbortReason, Phase},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::world::World;

/// Seven members have a threshold of five. Every fourth seed founds the federation, which has four.
#[test]
fn whenever_members_speak_a_ceremony_ends_and_a_key_has_only_sound_dealings() {
    let rotating = World::rotating_to(7);
    let (mut activated, mut reasons) = (0, Vec::new());
    for seed in 0..48 {
        let mut world = if seed % 4 > 0 { rotating.clone() } else { World::unfounded(Params::default(), 0) };
        world.rng = ChaCha20Rng::seed_from_u64(seed);
        let id = world.ceremony().id;
        let eagerness: Vec<f64> = world
            .ceremony()
            .committee
            .iter()
            .map(|_| [0.02, 0.3, 1.0, 1.0][world.rng.gen_range(0..4)])
            .collect();
        // They go on for a little after the end.
        let mut blocks_left = 3;
        for block in 0.. {
            assert!(block < 1_000, "seed {seed} does not end");
            for (member, eagerness) in eagerness.iter().enumerate() {
                if world.rng.gen_bool(*eagerness) {
                    speak(&mut world, member);
                }
            }
            world.step_by(1_000);
            blocks_left -= u32::from(!world.state.ceremony(id).unwrap().is_running());
            if blocks_left == 0 {
                break;
            }
        }
        let ceremony = world.state.ceremony(id).unwrap();
        if let Phase::Aborted { reason, .. } = ceremony.phase {
            reasons.push(reason);
            continue;
        }
        activated += 1;
        assert!(ceremony.dealings.len() >= ceremony.committee.threshold(), "seed {seed}");
        assert!(ceremony.dealings.keys().all(|dealer| ceremony.is_sound(*dealer)), "seed {seed}");
        assert!(ceremony.ready.len() >= ceremony.committee.min_ready.into(), "seed {seed}");
        assert_eq!(world.count(|event| matches!(event, Event::FalseComplaint { .. })), 0);
    }
    assert!(
        activated > 0
            && reasons.contains(&AbortReason::TooFewDealers)
            && reasons.contains(&AbortReason::TooFewReady)
    );
}

/// Says one true thing, whether or not the ceremony asks for it.
fn speak(world: &mut World, member: usize) {
    let (ceremony, seat) = (world.ceremony(), MemberIndex(member as u16));
    let may_escrow = ceremony.dealings.contains_key(&seat)
        && (1..=ceremony.committee.max_faulty()).contains(&ceremony.unconfirmed(seat).len());
    match world.rng.gen_range(0..6) {
        0 | 1 => world.deal(seat, member),
        2 => world.give_verdict(seat, member),
        3 if may_escrow => world.escrow(seat, member),
        4 => world.vouch(member, ceremony.escrows.keys().copied().collect()),
        _ if ceremony.key().is_some() && world.rng.gen_ratio(1, 10) => world.prove_key(),
        _ if ceremony.key().is_some() => world.prove(seat, member),
        _ => {}
    }
}
