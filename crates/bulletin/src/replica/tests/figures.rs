//! Prints what each fault costs. It asserts nothing, so it runs only when asked for.

use std::time::Duration;

use rand::Rng;

use super::{
    clock::elapsed,
    net::Lie,
    world::{Layout, PROVIDERS, THIN_BYTES_PER_S, World, ms, play},
};
use crate::{Class, lock};

pub fn burst(world: &mut World) {
    for number in 0..1_000 {
        world.write(number % 5, 250, Class::Bulk { rank: 0 }, 0..world.layout.replicas);
    }
}

pub fn ceremony(world: &mut World) {
    for number in 0..100 {
        world.write(number % 5, 8_000, Class::Control, 0..world.layout.replicas);
    }
}

pub fn lose_provider(world: &World, region: usize) {
    (region..world.layout.replicas)
        .step_by(5)
        .for_each(|place| world.fault(place, |it| it.is_cut_off = true));
}

/// Each replica stops for up to this long, about once a second.
pub async fn steal(world: &mut World, longest_ms: u64, seconds: u64) {
    for _ in 0..seconds * 10 {
        for place in 0..world.layout.replicas {
            if world.rng.gen_ratio(1, 10) {
                world.processor(place).steal(ms(world.rng.gen_range(0..longest_ms)));
            }
        }
        world.run(ms(100)).await;
    }
}

/// For this many tenths of a second, a replica has 60% of its time stolen, in stops of up to this long.
pub async fn rob(world: &mut World, place: usize, longest_ms: u64, tenths: u64) {
    let end = elapsed() + ms(100 * tenths);
    while elapsed() < end {
        let stop = ms(world.rng.gen_range(1..longest_ms));
        world.processor(place).steal(stop);
        world.run(stop * 5 / 3).await;
    }
}

/// As on a host that suddenly has far more work than processors: for a second, each replica's delay wanders up to this.
pub async fn swell(world: &mut World, longest_ms: u64) {
    for _ in 0..100 {
        let (place, delay) =
            (world.rng.gen_range(0..world.layout.replicas), world.rng.gen_range(0..longest_ms));
        world.fault(place, |it| it.delay = ms(delay));
        world.run(ms(10)).await;
    }
    (0..world.layout.replicas).for_each(|place| world.fault(place, |it| it.delay = ms(0)));
}

pub async fn keep_the_south_away(world: &mut World, away_ms: u64) {
    world.fault(4, |it| it.is_cut_off = true);
    world.run(ms(away_ms)).await;
    world.fault(4, |it| it.is_cut_off = false);
}

/// For a moment, 3,000 entries a second reach neither Asia nor the south.
pub async fn starve_the_far(world: &mut World) {
    for _ in 0..40 {
        (0..30).for_each(|_| world.write(0, 250, Class::Bulk { rank: 0 }, [0, 1, 2, 5, 6]));
        world.run(ms(10)).await;
    }
}

fn row(name: &str, layout: Layout, before: impl Fn(&mut World), fault: impl AsyncFn(&mut World)) {
    if std::env::var("ROWS").is_ok_and(|rows| !name.contains(&rows)) {
        return;
    }
    for seed in 0..std::env::var("SEEDS").map_or(3, |it| it.parse().unwrap()) {
        play(seed, layout, async |world| {
            before(world);
            world.run(ms(3_000 + seed * 7)).await;
            let counts = |world: &World| {
                (
                    world.tip().0,
                    lock(&world.platters[2]).syncs,
                    lock(&world.net).ports.iter().map(|it| it.sent_bytes).collect::<Vec<_>>(),
                )
            };
            let (since, (height, syncs, bytes)) = (elapsed(), counts(world));
            fault(world).await;
            world.run(ms(3_000)).await;
            world.drain(ms(20_000)).await;
            let (waits, held, after) =
                (world.waits(since), world.waits_in_four_regions(since), counts(world));
            let share = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_millis();
            let rate =
                |place: usize| (after.2[place] - bytes[place]) as u128 / (elapsed() - since).as_millis();
            println!(
                "{name:42} median {:4} p99 {:4} longest {:4} p99 in four regions {:4} gap {:4} syncs a block {:.1} kB/s {:4} and {:4} terms {:?}",
                share(50),
                share(99),
                share(100),
                held.get(held.len().saturating_sub(1) * 99 / 100).map_or(0, Duration::as_millis),
                world.longest_gap(since).as_millis(),
                (after.1 - syncs) as f64 / (after.0 - height) as f64,
                rate(0),
                rate(2),
                world.terms(),
            );
        });
    }
}

#[test]
#[ignore = "prints figures; ROWS=WORD chooses some, and SEEDS=N plays each so often"]
fn figures() {
    let (all, thin) = (PROVIDERS, Layout { budget_bytes_per_s: THIN_BYTES_PER_S, ..PROVIDERS });
    let (nothing, cap) =
        (|_: &mut World| {}, |world: &mut World| lock(&world.net).bytes_per_s = 20_000_000 / 8);
    let syncs = |time: Duration| {
        move |world: &mut World| world.platters.iter().for_each(|it| lock(it).sync_time = time)
    };
    row(
        "the first replica makes way",
        all,
        |world| world.processor(0).steal(ms(300)),
        async |world| world.run(ms(20_000)).await,
    );
    row("at rest", all, nothing, async |_| {});
    row("burst", all, nothing, async |world| burst(world));
    for (region, name) in ["east", "west", "Europe", "Asia", "south"].into_iter().enumerate() {
        row(&format!("{name} is being lost"), all, nothing, async |world| {
            burst(world);
            lose_provider(world, region);
        });
        row(
            &format!("{name} was lost, burst"),
            all,
            |world| lose_provider(world, region),
            async |world| burst(world),
        );
    }
    for (name, layout, before) in
        [("ceremony", all, &nothing as &dyn Fn(&mut World)), ("ceremony, 20 Mbit/s", thin, &cap)]
    {
        row(name, layout, before, async |world| ceremony(world));
    }
    row("burst, 20 Mbit/s", thin, cap, async |world| burst(world));
    row("east is lost, and far voters lack entries", all, nothing, async |world| {
        starve_the_far(world).await;
        lose_provider(world, 0);
    });
    for longest_ms in [100, 400] {
        row(&format!("the leader is robbed, by {longest_ms}"), all, nothing, async |world| {
            rob(world, 0, longest_ms, 50).await
        });
        row(
            &format!("the south is robbed, by {longest_ms}, and the east goes"),
            all,
            nothing,
            async |world| {
                rob(world, 4, longest_ms, 10).await;
                lose_provider(world, 0);
                rob(world, 4, longest_ms, 20).await;
            },
        );
    }
    for behind_ms in [300, 700, 1_500] {
        row(&format!("the south is {behind_ms} behind, and the east goes"), all, nothing, async |world| {
            world.processor(4).steal(ms(behind_ms));
            let before = ms(behind_ms - 100 + world.rng.gen_range(0..300));
            world.run(before).await;
            lose_provider(world, 0);
        });
    }
    for away_ms in [700, 2_000] {
        row(&format!("the south is back after {away_ms}, and the east goes"), all, nothing, async |world| {
            keep_the_south_away(world, away_ms).await;
            let before = ms(world.rng.gen_range(0..400));
            world.run(before).await;
            lose_provider(world, 0);
        });
    }
    let lossy = |world: &mut World| lock(&world.net).loss = 0.01;
    row("1% lost", all, lossy, async |_| {});
    row("1% lost, and the east goes", all, lossy, async |world| {
        burst(world);
        lose_provider(world, 0);
    });
    row("4,000 a second", all, |world| world.rate = 4_000, async |_| {});
    row("syncs of 5 ms", all, syncs(ms(5)), async |_| {});
    row("syncs of 20 ms", all, syncs(ms(20)), async |_| {});
    row("leader 300 late", all, nothing, async |world| world.fault(0, |it| it.delay = ms(300)));
    row("leader 60 late", all, nothing, async |world| world.fault(0, |it| it.delay = ms(60)));
    row("leader deaf", all, nothing, async |world| {
        world.fault(0, |it| it.deaf_until = elapsed() + ms(60_000))
    });
    row("leader's syncs take 200", all, nothing, async |world| lock(&world.platters[0]).sync_time = ms(200));
    for lie in [Lie::Censors, Lie::Dawdles, Lie::Withholds] {
        row(&format!("leader {lie:?}"), all, nothing, async |world| world.fault(0, |it| it.lie = Some(lie)));
    }
    row(
        "leader Dawdles, 500 a second, thin",
        thin,
        |world| world.rate = 500,
        async |world| {
            world.fault(0, |it| it.lie = Some(Lie::Dawdles));
            world.run(ms(5_000)).await;
        },
    );
    row("two leaders censor", all, nothing, async |world| {
        (0..2).for_each(|place| world.fault(place, |it| it.lie = Some(Lie::Censors)))
    });
    row(
        "voter stops 400, west lost",
        all,
        |world| lose_provider(world, 1),
        async |world| world.processor(3).steal(ms(400)),
    );
    for longest_ms in [100, 200] {
        row(&format!("all links swell by up to {longest_ms}"), all, nothing, async |world| {
            swell(world, longest_ms).await
        });
    }
    for longest_ms in [100, 150, 300] {
        row(&format!("stolen up to {longest_ms}, then the east is lost"), all, nothing, async |world| {
            steal(world, longest_ms, 3).await;
            burst(world);
            lose_provider(world, 0);
            steal(world, longest_ms, 1).await;
        });
        row(&format!("stolen up to {longest_ms}"), all, nothing, async |world| {
            steal(world, longest_ms, 10).await
        });
        row(
            &format!("stolen up to {longest_ms}, west lost"),
            all,
            |world| lose_provider(world, 1),
            async |world| steal(world, longest_ms, 10).await,
        );
    }
}
