//! Faults at random. Throughout, no replica contradicts a vote of its own, and none serves a block that another contradicts.
//! Once the faults are over, every entry becomes final.

use rand::Rng;

use super::{
    clock::elapsed,
    figures::ceremony,
    net::{Fault, Lie},
    world::{Backup, Layout, PROVIDERS, THIN_BYTES_PER_S, World, ms, play},
};
use crate::{Class, Preset, lock};

async fn strike(world: &mut World, backup: &mut Option<(usize, Backup)>) {
    let all = 0..world.layout.replicas;
    let (place, time) = (world.rng.gen_range(all.clone()), ms(world.rng.gen_range(10..40u64).pow(2)));
    // Leaders are hit more often.
    let place = if world.rng.r#gen() { place } else { world.leaders().pop().unwrap_or(0) };
    let kind = world.rng.gen_range(0..12);
    println!("{:?}: fault {kind} at replica {place}, for {time:?}; terms {:?}", elapsed(), world.terms());
    match kind {
        0 => world.processor(place).steal(time),
        1 => world.fault(place, |it| it.deaf_until = elapsed() + time),
        2 => world.fault(place, |it| it.mute_until = elapsed() + time),
        3 => world.fault(place, |it| it.delay = if it.delay.is_zero() { time / 4 } else { ms(0) }),
        4 => world.fault(place, |it| it.is_cut_off = !it.is_cut_off),
        5 => lock(&world.platters[place]).sync_time = time / 8,
        6 if world.is_running(place) => world.cut_power(place),
        7 => {
            for place in all.clone() {
                if world.is_running(place) {
                    world.cut_power(place);
                }
            }
            world.run(ms(10)).await;
            all.for_each(|place| world.start(place));
        }
        8 => ceremony(world),
        9 if backup.is_none() => *backup = Some((place, world.back_up(place))),
        10 => {
            if let Some((place, backup)) = backup.take() {
                if world.is_running(place) {
                    world.cut_power(place);
                }
                world.run(ms(10)).await;
                world.restore(place, backup);
                world.start(place);
            }
        }
        _ => {
            if let Some(place) = all.into_iter().find(|place| !world.is_running(*place)) {
                world.start(place);
            }
        }
    }
}

fn chaos(seed: u64) {
    let layout = Layout {
        replicas: [4, 7][seed as usize % 2],
        preset: if seed % 8 < 6 { Preset::Regions } else { Preset::OneSite },
        budget_bytes_per_s: if seed.is_multiple_of(3) { 8_000_000 } else { THIN_BYTES_PER_S },
    };
    println!("seed {seed}");
    play(seed, layout, async |world| {
        world.rate = 50;
        let twins = Lie::Equivocates { dupes: world.rng.r#gen() };
        for _ in 0..world.rng.gen_range(0..=world.max_faulty()) {
            let lie = [Lie::Censors, Lie::Dawdles, Lie::Sabotages, Lie::Withholds, twins, twins]
                [world.rng.gen_range(0..6)];
            let liar = world.rng.gen_range(0..3);
            println!("replica {liar} {lie:?}");
            world.fault(liar, |it| it.lie = Some(lie));
        }
        let mut backup = None;
        for _ in 0..12 {
            strike(world, &mut backup).await;
            let pause = ms(world.rng.gen_range(3..36u64).pow(2));
            world.run(pause).await;
        }
        for place in 0..layout.replicas {
            world.fault(place, |it| *it = Fault { lie: it.lie, ..Fault::default() });
            lock(&world.platters[place]).sync_time = ms(1);
            if !world.is_running(place) {
                world.start(place);
            }
        }
        let healed_at = elapsed();
        world.run(ms(1_000)).await;
        world.drain(ms(30_000)).await;
        println!("all was final {:?} after the last fault; terms {:?}", elapsed() - healed_at, world.terms());
    });
}

/// Slow disks keep votes and certificates unsynced most of the time, and the entries fill several sections of the journal.
#[test]
fn power_cuts_under_a_heavy_load_take_back_no_vote_and_no_block() {
    play(0, Layout { replicas: 4, preset: Preset::OneSite, budget_bytes_per_s: 8_000_000 }, async |world| {
        world.platters.iter().for_each(|platter| lock(platter).sync_time = ms(15));
        for _ in 0..12 {
            (0..30).for_each(|_| world.write(0, 100_000, Class::Control, 0..4));
            let time = ms(world.rng.gen_range(2_000..2_500));
            world.run(time).await;
            (0..20).for_each(|_| world.write(0, 100_000, Class::Control, 0..4));
            world.run(time / 10).await;
            (0..4).for_each(|place| world.cut_power(place));
            world.run(ms(10)).await;
            (0..4).for_each(|place| world.start(place));
        }
        world.drain(ms(20_000)).await;
        for platter in &world.platters {
            let sections = Vec::from_iter(lock(platter).files.keys().map(|name| name[7]));
            assert!(sections.len() <= 3 && sections[0] > 2, "the journal has the sections {sections:?}");
        }
    });
}

/// Every other disk goes back to before those blocks. Either all start together, or that voter has run on.
#[test]
fn final_blocks_outlive_all_disks_but_that_of_a_voter_without_their_certificates() {
    for (replicas, voter, restarts) in [(4, 1, true), (4, 2, false), (7, 0, true), (7, 5, true)] {
        play(0, Layout { replicas, ..PROVIDERS }, async |world| {
            let others = (0..replicas).filter(|place| *place != voter);
            let backups = Vec::from_iter(others.map(|place| (place, world.back_up(place))));
            world.run(ms(1_000)).await;
            world.fault(voter, |it| (it.misses_finality, it.reads_from) = (true, ms(100_000)));
            while world.finals_without_certificates(voter) < 13 {
                world.run(ms(5)).await;
            }
            let (height, hash) = world.tip();
            (0..replicas).filter(|it| restarts || *it != voter).for_each(|place| world.cut_power(place));
            world.run(ms(600)).await;
            world.fault(voter, |it| *it = Fault::default());
            backups.into_iter().for_each(|(place, backup)| world.restore(place, backup));
            (0..replicas).filter(|it| restarts || *it != voter).for_each(|place| world.start(place));
            world.drain(ms(20_000)).await;
            world.run(ms(2_000)).await;
            assert!(world.log(3)[height as usize - 1].hash == hash, "a final block is gone from the log");
        });
    }
}

/// `SEEDS=FROM..TO` plays others.
#[test]
fn the_log_outlives_faults_at_random() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..4".into());
    let (from, to) = seeds.split_once("..").unwrap();
    (from.parse().unwrap()..to.parse().unwrap()).for_each(chaos);
}
