//! A fork at a chosen block of a handover, with each committee on a branch of its own.

use federation::{Params, committee::least_threshold};

use super::{Climate, Lineup, Member, Scenario};
use crate::time::ms;

/// Founders, their successors, and those of either that vouch for both branches.
type Handover = (std::ops::Range<Member>, std::ops::Range<Member>, &'static [Member]);

/// Between disjoint committees; from 11 of 16 to 14 of 20; and with one member replaced.
const HANDOVERS: [Handover; 3] =
    [(0..4, 4..8, &[0, 4]), (0..16, 0..20, &[0, 1, 2, 3, 4]), (0..7, 1..8, &[1, 2])];

impl Scenario {
    /// Seeds from a multiple of this to the next fork three handovers, each at every block until its old committee has been relieved.
    pub const HANDOVER_FORKS: u64 = 16 * HANDOVERS.len() as u64;

    /// Nothing fails but the log, which forks during a handover.
    pub fn forked_handover(seed: u64) -> Self {
        let (round, place) = (seed / Self::HANDOVER_FORKS, seed % Self::HANDOVER_FORKS);
        let (old, new, corrupt) = HANDOVERS[place as usize % HANDOVERS.len()].clone();
        let lineup = |members: std::ops::Range<Member>| Lineup {
            threshold: least_threshold(members.len()),
            members: members.collect(),
            lenient: true,
            hasty: false,
        };
        let usual = Self::draw_in(round, |_| Climate::Forked);
        Self {
            params: Params {
                batch_interval_ms: 100,
                phase_deadline_ms: 2_000,
                pool_coins: 20,
                ..usual.params
            },
            committees: vec![lineup(old), lineup(new)],
            corrupt: corrupt.into(),
            has_born_liars: false,
            faults: Vec::new(),
            fork_in_handover: Some(place / HANDOVERS.len() as u64),
            operators_leave: false,
            coins: 20,
            withdrawals_per_s: 3.0,
            latency: ms(5),
            log_pace: ms(50),
            ..usual
        }
    }
}
