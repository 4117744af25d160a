//! Who is deposed and who is not, with seven replicas at five providers. Time is virtual, so the limits here are exact.

use std::time::Duration;

use super::{
    clock::elapsed,
    figures::{burst, ceremony, keep_the_south_away, lose_provider, steal, swell},
    net::Lie,
    world::{Layout, PROVIDERS, THIN_BYTES_PER_S, World, ms, play},
};
use crate::{Class, MAX_ENTRY_BYTES, lock};

const THIN: Layout = Layout { budget_bytes_per_s: THIN_BYTES_PER_S, ..PROVIDERS };
const PAID: Class = Class::Bulk { rank: 0 };

/// Runs on for a while, and gives the longest wait of an entry since then.
async fn longest_wait(world: &mut World, since: Duration) -> Duration {
    world.run(ms(2_000)).await;
    world.drain(ms(20_000)).await;
    world.waits(since).pop().unwrap()
}

#[test]
fn a_seed_replays_exactly() {
    let tip = |seed| {
        play(seed, PROVIDERS, async |world| {
            world.cut_power(0);
            steal(world, 100, 1).await;
            world.tip()
        })
    };
    assert_eq!(tip(1), tip(1));
    assert_ne!(tip(1), tip(2));
}

#[test]
fn a_dead_deaf_mute_or_slow_leader_is_replaced_by_the_next() {
    let faults: [fn(&mut World); 5] = [
        |world| lose_provider(world, 0),
        |world| world.fault(0, |it| it.deaf_until = ms(100_000)),
        |world| world.fault(0, |it| it.mute_until = ms(100_000)),
        |world| world.fault(0, |it| it.delay = ms(150)),
        |world| lock(&world.platters[0]).sync_time = ms(200),
    ];
    for (seed, fault) in (0..).zip(faults) {
        play(seed, PROVIDERS, async |world| {
            let since = elapsed();
            fault(world);
            let wait = longest_wait(world, since).await;
            assert_eq!(world.leaders(), [0, 1], "fault {seed}");
            assert!(wait < ms(1_000), "fault {seed} cost {wait:?}");
        });
    }
}

#[test]
fn a_leader_that_stays_a_little_late_is_replaced_too() {
    play(0, PROVIDERS, async |world| {
        world.fault(0, |it| it.delay = ms(60));
        world.run(ms(2_000)).await;
        assert_eq!(world.leaders(), [0, 1]);
    });
}

/// As on a machine that shares its processors. That must not make a true loss take longer.
#[test]
fn a_leader_that_often_stops_for_a_tenth_of_a_second_keeps_its_place_until_it_is_lost() {
    play(0, PROVIDERS, async |world| {
        for _ in 0..8 {
            world.processor(0).steal(ms(120));
            world.run(ms(407)).await;
        }
        assert_eq!(world.terms(), [1]);
        let since = elapsed();
        lose_provider(world, 0);
        world.run(ms(1_500)).await;
        assert!(world.longest_gap(since) < ms(420), "{:?}", world.longest_gap(since));
    });
}

/// The loss takes the last proposals with it on their way to the far voters, some of which have had a quorum.
#[test]
fn blocks_that_a_lost_leader_sent_only_to_some_do_not_hold_up_the_next() {
    for seed in 0..4 {
        play(seed, PROVIDERS, async |world| {
            world.run(ms(500 + 7 * seed)).await;
            let since = elapsed();
            lose_provider(world, 0);
            let wait = longest_wait(world, since).await;
            assert!(wait < ms(650), "seed {seed}: {wait:?}");
            assert!(world.longest_gap(since) < ms(400), "seed {seed}: {:?}", world.longest_gap(since));
        });
    }
}

/// It votes for no entries while its log lacks 30 blocks, and a block names only its parent. Its reader is kept from helping.
#[test]
fn a_needed_voter_that_lacks_eighty_blocks_gets_them_in_a_few_round_trips() {
    play(0, PROVIDERS, async |world| {
        world.fault(4, |it| it.reads_from = ms(100_000));
        keep_the_south_away(world, 2_000).await;
        world.run(ms(200)).await;
        let since = elapsed();
        lose_provider(world, 0);
        world.run(ms(3_000)).await;
        assert!(world.longest_gap(since) < ms(1_000), "a gap of {:?}", world.longest_gap(since));
    });
}

#[test]
fn queues_on_every_link_at_once_depose_nobody() {
    for seed in 0..4 {
        play(seed, PROVIDERS, async |world| {
            world.rate = 20;
            swell(world, 100).await;
            world.run(ms(1_000)).await;
            assert_eq!(world.terms(), [1], "seed {seed}");
        });
    }
}

#[test]
fn a_leader_that_was_deposed_for_a_short_pause_soon_gets_its_place_back_in_one_step() {
    for seed in 0..3 {
        play(seed, PROVIDERS, async |world| {
            world.rate = 10;
            world.run(ms(5 * seed)).await;
            world.processor(0).steal(ms(250));
            world.run(ms(15_000)).await;
            assert_eq!(world.leaders(), [0, 1, 0], "seed {seed}");
        });
    }
}

#[test]
fn the_second_replica_gets_its_place_back_while_the_first_is_away() {
    play(0, PROVIDERS, async |world| {
        world.rate = 10;
        world.cut_power(0);
        world.run(ms(1_500)).await;
        world.processor(1).steal(ms(250));
        world.run(ms(15_000)).await;
        assert_eq!(world.leaders(), [0, 1, 2, 1]);
    });
}

#[test]
fn a_leader_that_keeps_resigning_gets_its_place_back_ever_later() {
    play(0, Layout { replicas: 4, ..PROVIDERS }, async |world| {
        world.rate = 0;
        for _ in 0..100 {
            let leads = world.leaders().pop() == Some(0);
            world.fault(0, |it| it.lie = leads.then_some(Lie::Resigns));
            world.run(ms(250)).await;
        }
        assert_eq!(world.leaders(), [0, 1].repeat(4));
    });
}

#[test]
fn a_first_replica_that_starts_after_the_others_has_not_failed() {
    play(0, PROVIDERS, async |world| {
        world.rate = 10;
        (0..7).for_each(|place| world.cut_power(place));
        world.run(ms(10)).await;
        (1..7).for_each(|place| world.start(place));
        world.run(ms(6_000)).await;
        assert_eq!(world.leaders().pop(), Some(1));
        world.start(0);
        world.run(ms(7_000)).await;
        assert_eq!(world.leaders().pop(), Some(0));
    });
}

#[test]
fn blocks_keep_their_pace_only_until_every_entry_is_final() {
    play(0, PROVIDERS, async |world| {
        world.drain(ms(2_000)).await;
        world.rate = 0;
        let mut blocks_in_a_second = async |entries| {
            world.run(ms(1_000)).await;
            let (before, _) = world.tip();
            (0..entries).for_each(|_| world.write(0, 250, PAID, 0..7));
            world.run(ms(1_000)).await;
            world.tip().0 - before
        };
        assert_eq!(blocks_in_a_second(0).await, 10);
        assert!((14..=18).contains(&blocks_in_a_second(1).await));
    });
}

#[test]
fn a_flapping_leader_stays_out_and_returns_once_it_has_long_been_well() {
    play(0, Layout { replicas: 4, ..PROVIDERS }, async |world| {
        world.rate = 1;
        for _ in 0..4 {
            world.processor(0).steal(ms(1_000));
            world.run(ms(20_000)).await;
        }
        assert_eq!(world.leaders(), [0, 1]);
        let since = elapsed();
        world.run(ms(50_000)).await;
        assert_eq!(world.leaders(), [0, 1, 0]);
        assert!(world.longest_gap(since) < ms(600));

        world.processor(0).steal(ms(1_000));
        world.run(ms(100_000)).await;
        assert_eq!(world.leaders(), [0, 1, 0, 1], "a second failure costs no more than the first");
    });
}

#[test]
fn one_voters_hiccup_deposes_nobody_although_every_vote_is_needed() {
    play(0, PROVIDERS, async |world| {
        lose_provider(world, 1);
        world.run(ms(1_500)).await;
        for (voter, time) in [(2, 100), (3, 400), (4, 1_500), (5, 250)] {
            world.processor(voter).steal(ms(time));
            world.run(ms(time + 600)).await;
            world.fault(voter, |it| {
                (it.deaf_until, it.mute_until) = (elapsed() + ms(time), elapsed() + ms(time))
            });
            world.run(ms(time + 600)).await;
        }
        world.drain(ms(2_000)).await;
        assert_eq!(world.terms(), [1]);
    });
}

/// All its other links are well, so nothing excuses the leader in its eyes.
#[test]
fn a_voter_whose_link_from_the_leader_stalls_only_objects() {
    play(0, PROVIDERS, async |world| {
        world.fault(2, |it| it.deaf_to_the_first_until = elapsed() + ms(600));
        world.run(ms(500)).await;
        assert_eq!(lock(&world.net).ports[2].objections, 1);
        world.run(ms(1_000)).await;
        assert!(!world.has_anyone_given_up());
    });
}

/// What was sent meanwhile is lost.
#[test]
fn a_link_that_comes_late_or_comes_back_deposes_nobody() {
    play(0, PROVIDERS, async |world| {
        lose_provider(world, 1);
        world.run(ms(1_500)).await;
        for voter in [2, 3] {
            world.fault(voter, |it| it.is_cut_off = true);
            world.run(ms(700)).await;
            world.fault(voter, |it| it.is_cut_off = false);
            world.run(ms(2_000)).await;
        }
        world.drain(ms(2_000)).await;
        assert_eq!(world.terms(), [1]);
    });
}

/// They still hold entries that became final meanwhile. Beside a liar's, their objections would do.
#[test]
fn replicas_that_come_back_far_behind_depose_nobody() {
    play(0, PROVIDERS, async |world| {
        lose_provider(world, 1);
        world.run(ms(8_000)).await;
        [1, 6].into_iter().for_each(|place| world.fault(place, |it| it.is_cut_off = false));
        world.fault(5, |it| it.lie = Some(Lie::Objects));
        [1, 6].into_iter().for_each(|place| world.fault(place, |it| it.reads_from = elapsed() + ms(3_000)));
        world.run(ms(4_000)).await;
        assert_eq!(world.terms(), [1]);
    });
}

#[test]
fn saboteurs_and_a_hiccup_depose_nobody() {
    play(0, PROVIDERS, async |world| {
        [1, 5].into_iter().for_each(|liar| world.fault(liar, |it| it.lie = Some(Lie::Sabotages)));
        ceremony(world);
        for voter in [2, 3, 4, 6] {
            world.processor(voter).steal(ms(300));
            world.run(ms(1_000)).await;
        }
        world.drain(ms(2_000)).await;
        assert_eq!(world.terms(), [1]);
    });
}

#[test]
fn bulk_on_thin_links_delays_no_small_entry_and_makes_no_large_message() {
    play(0, THIN, async |world| {
        lock(&world.net).bytes_per_s = 20_000_000 / 8;
        let since = elapsed();
        ceremony(world);
        world.write(3, MAX_ENTRY_BYTES, Class::Control, 0..7);
        let wait = longest_wait(world, since).await;
        assert!(wait < ms(350), "{wait:?}");
        assert!(lock(&world.net).largest_message_bytes < 16 << 10);
        assert_eq!(world.terms(), [1]);
    });
}

#[test]
fn under_a_steady_load_a_needed_voter_that_writers_do_not_reach_holds_up_nothing() {
    play(0, PROVIDERS, async |world| {
        lose_provider(world, 1);
        world.rate = 0;
        world.run(ms(500)).await;
        let mut longest_gap = async |to: &[usize]| {
            let since = elapsed();
            for _ in 0..40 {
                (0..60).for_each(|_| world.write(0, 500, PAID, to.iter().copied()));
                world.run(ms(25)).await;
            }
            world.longest_gap(since)
        };
        longest_gap(&[0, 2, 3, 4, 5]).await;
        let gap = longest_gap(&[0, 2, 3, 5]).await;
        assert!(gap < ms(75), "{gap:?}");
    });
}

#[test]
fn no_leader_keeps_an_entry_out_for_three_seconds() {
    for (lie, liars, leaders) in
        [(Lie::Censors, 2, &[0, 1, 2][..]), (Lie::Withholds, 2, &[0, 2]), (Lie::Dawdles, 1, &[0])]
    {
        play(0, THIN, async |world| {
            let since = elapsed();
            (0..liars).for_each(|liar| world.fault(liar, |it| it.lie = Some(lie)));
            world.rate = 50;
            let wait = longest_wait(world, since).await;
            assert!(wait < ms(3_000), "{lie:?}: {wait:?}");
            assert_eq!(world.leaders(), leaders, "{lie:?}");
        });
    }
}

/// It keeps its place, since no voter can tell its junk from overload. The honest load is within one replica's share.
#[test]
fn a_leader_that_fills_the_log_with_junk_and_meets_demands_delays_no_entry_by_two_seconds() {
    play(0, THIN, async |world| {
        let since = elapsed();
        world.fault(0, |it| it.lie = Some(Lie::Dawdles));
        for _ in 0..6 {
            (0..400).for_each(|_| world.write(0, 2_000, PAID, [0]));
            world.run(ms(1_000)).await;
        }
        assert!(world.unwitnessed() > 500, "the junk has not filled the log");
        let wait = longest_wait(world, since).await;
        assert!(wait < ms(2_000), "{wait:?}");
    });
}

/// The saboteurs object all the time, so one honest voter's objection would do.
#[test]
fn neither_outsiders_nor_overload_depose_an_honest_leader() {
    play(0, THIN, async |world| {
        [1, 5].into_iter().for_each(|liar| world.fault(liar, |it| it.lie = Some(Lie::Sabotages)));
        world.rate = 4_000;
        for voter in 0..7 {
            world.write(voter, MAX_ENTRY_BYTES, Class::Control, [voter]);
            (0..300).for_each(|_| world.write(voter, 250, PAID, [voter]));
        }
        burst(world);
        world.run(ms(6_000)).await;
        assert_eq!(world.terms(), [1]);
        assert!(!world.has_anyone_given_up());
    });
}

#[test]
fn an_entry_that_reaches_only_one_replica_becomes_final() {
    play(0, THIN, async |world| {
        for (bytes, place) in [(250, 0), (250, 3), (50_000, 0), (50_000, 4)] {
            world.write(0, bytes, Class::Control, [place]);
        }
        world.rate = 0;
        world.run(ms(3_000)).await;
        assert_eq!(world.unwitnessed(), 0);
        assert_eq!(world.terms(), [1]);
    });
}
