//! What a lying leader can take of the log, and what cannot depose an honest one. Time is virtual, so the limits here are exact.

use std::time::Duration;

use super::{
    clock::elapsed,
    figures::{ceremony, lose_provider},
    net::Lie,
    world::{Layout, PROVIDERS, THIN_BYTES_PER_S, World, ms, play},
};
use crate::{Admitted, Class, MAX_ENTRY_BYTES, Preset};

const THIN: Layout = Layout { budget_bytes_per_s: THIN_BYTES_PER_S, ..PROVIDERS };
const PAID: Class = Class::Bulk { rank: 0 };

/// For this many seconds, 64 authors send these replicas twice the budget in entries of this size.
async fn flood(world: &mut World, seconds: u32, bytes: usize, class: Class, to: &[usize]) {
    let mut authors = (0..64).cycle();
    for _ in 0..10 * seconds {
        for author in authors.by_ref().take((THIN_BYTES_PER_S as usize / 5).div_ceil(bytes)) {
            world.flood(bytes, Admitted { class, author: [author; 32] }, to.iter().copied());
        }
        world.run(ms(100)).await;
    }
}

async fn longest_wait(world: &mut World, since: Duration) -> Duration {
    world.drain(ms(20_000)).await;
    let waits = world.waits(since);
    println!("the median wait was {:?}, and the longest {:?}", waits[waits.len() / 2], waits.last());
    waits[waits.len() - 1]
}

fn sabotage(world: &World) {
    [1, 5].into_iter().for_each(|liar| world.fault(liar, |it| it.lie = Some(Lie::Sabotages)));
}

#[test]
fn a_leader_that_serves_only_demands_loses_its_place_once_that_holds_the_load_back() {
    for (layout, rate, liars) in [(THIN, 500, 1), (THIN, 1_000, 1), (THIN, 500, 2), (PROVIDERS, 2_000, 1)] {
        play(0, layout, async |world| {
            let since = elapsed();
            (0..liars).for_each(|liar| world.fault(liar, |it| it.lie = Some(Lie::Dawdles)));
            world.rate = rate;
            world.run(ms(6_000)).await;
            let wait = longest_wait(world, since).await;
            assert!(wait < ms(3_000), "{liars} liars at {rate} a second: {wait:?}");
            assert_eq!(world.leaders(), Vec::from_iter(0..=liars));
        });
    }
}

/// No quota covers it, since its writer reaches no quorum.
#[test]
fn an_entry_that_few_hold_passes_a_censor() {
    play(0, THIN, async |world| {
        world.rate = 0;
        world.fault(0, |it| it.lie = Some(Lie::Censors));
        world.write(0, 250, Class::Doubtful, 1..4);
        world.run(ms(3_000)).await;
        assert_eq!(world.unwitnessed(), 0, "it is still left out");
    });
}

/// Honest replicas admit the junk too.
#[test]
fn a_leader_that_prefers_its_friends_junk_does_not_hold_up_a_ceremony() {
    for (bytes, class) in [(2_000, Class::Control), (2_000, PAID)] {
        play(0, THIN, async |world| {
            world.rate = 0;
            world.fault(0, |it| it.lie = Some(Lie::Dawdles));
            ceremony(world);
            flood(world, 9, bytes, class, &[0, 1, 2, 3, 4, 5, 6]).await;
            assert_eq!(world.unwitnessed(), 0, "beside {class:?}");
            assert!(world.leaders().starts_with(&[0, 1]), "beside {class:?}");
        });
    }
}

#[test]
fn what_no_honest_replica_vouches_for_gets_one_share_of_the_log() {
    const SECONDS: u32 = 12;
    let most = (THIN_BYTES_PER_S / 7 * SECONDS + THIN_BYTES_PER_S * 2 / 5) as usize + MAX_ENTRY_BYTES;
    for (lie, bytes) in
        [(Some(Lie::Stuffs), 1_500), (Some(Lie::Stuffs), 100_000), (None, 1_500), (None, 100_000)]
    {
        play(0, THIN, async |world| {
            let since = elapsed();
            world.fault(0, |it| it.lie = lie);
            flood(world, SECONDS, bytes, PAID, &[0]).await;
            let junk_bytes = world.junk_bytes(2);
            assert!((most / 4..=most).contains(&junk_bytes), "{lie:?}, {bytes} each: {junk_bytes} of {most}");
            assert_eq!(world.terms().len(), 1 + usize::from(lie.is_some()), "{lie:?}, {bytes} each");
            assert!(longest_wait(world, since).await < ms(2_000));
        });
    }
}

/// The saboteurs object all the time, so one honest voter's objection would do.
#[test]
fn no_flood_deposes_an_honest_leader() {
    let (all, voters) = (&[0, 1, 2, 3, 4, 5, 6][..], &[1, 2, 3, 4, 5, 6][..]);
    let floods = [
        (1_500, PAID, all),
        (1_500, PAID, &[0]),
        (1_500, PAID, &[0, 2]),
        (1_500, PAID, &[2, 3, 4]),
        (5_000, Class::Control, all),
        (MAX_ENTRY_BYTES, Class::Attachment, all),
        (1_500, Class::Doubtful, all),
        (1_500, Class::Doubtful, voters),
        (1_500, Class::Bulk { rank: 1 }, voters),
    ];
    for (bytes, class, to) in floods {
        play(0, THIN, async |world| {
            sabotage(world);
            ceremony(world);
            flood(world, 5, bytes, class, to).await;
            assert!(!world.has_anyone_given_up(), "{class:?} of {bytes} bytes, to {to:?}");
            assert_eq!(world.terms(), [1], "{class:?} of {bytes} bytes, to {to:?}");
        });
    }
}

/// It comes at every moment of the voters' periods, in a log that has nothing else.
#[test]
fn an_entry_that_misses_only_the_leader_deposes_nobody() {
    for (preset, bytes) in [(Preset::OneSite, 250), (Preset::OneSite, 60_000), (Preset::Regions, 120_000)] {
        play(0, Layout { preset, ..THIN }, async |world| {
            world.rate = 0;
            for round in 0..6 {
                world.write(0, bytes, Class::Control, 1..7);
                world.drain(ms(10_000)).await;
                world.run(ms(70 * round)).await;
            }
            assert_eq!(world.terms(), [1], "{preset:?}, {bytes} bytes");
        });
    }
}

/// The leader saves up for it for over a period, and has little left for the load.
#[test]
fn a_large_demand_on_the_thinnest_budget_deposes_nobody() {
    play(0, Layout { budget_bytes_per_s: 93_000, ..PROVIDERS }, async |world| {
        world.rate = 0;
        world.write(3, MAX_ENTRY_BYTES, Class::Control, [3]);
        world.run(ms(10_000)).await;
        flood(world, 6, 1_500, PAID, &[0, 1, 2, 3, 4, 5, 6]).await;
        assert_eq!((world.unwitnessed(), world.terms()), (0, vec![1]));
    });
}

#[test]
fn a_ceremony_that_begins_in_an_overload_deposes_nobody() {
    for phase in 0..3 {
        play(0, THIN, async |world| {
            sabotage(world);
            world.run(ms(300 * phase)).await;
            flood(world, 1, 1_500, PAID, &[0, 1, 2, 3, 4, 5, 6]).await;
            ceremony(world);
            world.run(ms(2_500)).await;
            assert!(!world.has_anyone_given_up(), "phase {phase}");
        });
    }
}

#[test]
fn a_ceremony_on_the_thinnest_budget_deposes_nobody() {
    play(0, Layout { budget_bytes_per_s: 93_000, ..PROVIDERS }, async |world| {
        world.rate = 100;
        lose_provider(world, 1);
        world.run(ms(1_000)).await;
        ceremony(world);
        world.run(ms(15_000)).await;
        world.drain(ms(10_000)).await;
        assert_eq!(world.terms(), [1]);
    });
}

#[test]
fn liars_that_sign_two_blocks_fork_nothing_and_stop_nothing() {
    for (replicas, liars) in [(4, &[0][..]), (7, &[0, 1])] {
        for dupes in [0b1000, 0b1100, 0b101_1100, 0b111_1111] {
            play(0, Layout { replicas, ..PROVIDERS }, async |world| {
                let since = elapsed();
                liars
                    .iter()
                    .for_each(|liar| world.fault(*liar, |it| it.lie = Some(Lie::Equivocates { dupes })));
                world.run(ms(3_000)).await;
                let wait = longest_wait(world, since).await;
                assert!(wait < ms(3_000), "{replicas} replicas, dupes {dupes:b}: {wait:?}");
            });
        }
    }
}

/// The control.
#[test]
#[should_panic(expected = "the log has forked")]
fn one_liar_too_many_forks_the_log() {
    play(0, Layout { replicas: 4, ..PROVIDERS }, async |world| {
        [0, 1]
            .into_iter()
            .for_each(|liar| world.fault(liar, |it| it.lie = Some(Lie::Equivocates { dupes: 0b1000 })));
        world.run(ms(3_000)).await;
    });
}
