//! Who dies, joins and renews its keys in each quarter. It is drawn before the run, since the devnet needs a node for
//! everyone who will ever come.

use federation::committee::least_threshold;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Plan;

const YEARS: u16 = 10;

/// One place in a committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Seat {
    /// The name on its card, and of its custodian's key.
    pub(super) member: String,
    /// The node that signs for it. A member that renews its keys moves to another.
    pub(super) node: String,
}

/// What happens around one rotation.
#[derive(Clone, Debug)]
pub(super) struct Quarter {
    /// Operators that die before the vote, with all their files.
    pub(super) dead: Vec<Seat>,
    /// Operators that leave in good order, once their key has retired.
    pub(super) leaving: Vec<Seat>,
    /// The seat that a member gives up for one with new keys.
    pub(super) renewed: Option<Seat>,
    /// The new committee, by seniority.
    pub(super) committee: Vec<Seat>,
    /// What else changes, in about one quarter a year.
    pub(super) overhaul: Option<Overhaul>,
}

/// The log's machines that are replaced in one quarter.
#[derive(Clone, Debug)]
pub(super) struct Overhaul {
    /// Replicas that die before the vote.
    pub(super) dead: Vec<String>,
    /// Replicas that leave in good order, after it.
    pub(super) leaving: Vec<String>,
    /// All the replicas from then on.
    pub(super) replicas: Vec<String>,
    /// Gateways that move to a new machine, at the same address.
    pub(super) gateways: Vec<String>,
}

/// The whole run.
pub(super) struct Script {
    pub(super) quarters: Vec<Quarter>,
    /// How many of each it takes in all.
    pub(super) signers: u16,
    pub(super) replicas: u16,
}

/// The script for a federation that is founded with so many replicas and gateways.
pub(super) fn draw(plan: &Plan, replicas: u16, gateways: u16) -> Script {
    let (mut quarters, signers) = draw_committees(plan);
    let years = plan.rotations.min(YEARS);
    // Enough each year for the founders' to be gone in the end. The oldest go, and those are the ones that lead.
    let replaced = replicas.div_ceil(years);
    let names = |first: u16, count: u16| (first..first + count).map(|index| format!("b{}", index + 1));
    for year in 0..years {
        let (first, deaths) = (year * replaced, u16::from(year % 2 == 0).min((replicas - 1) / 3));
        quarters[usize::from((year + 1) * plan.rotations / years - 1)].overhaul = Some(Overhaul {
            dead: names(first, deaths).collect(),
            leaving: names(first + deaths, replaced - deaths).collect(),
            replicas: names(first + replaced, replicas).collect(),
            gateways: (0..gateways)
                .filter(|it| it % years == year)
                .map(|it| format!("g{}", it + 1))
                .collect(),
        });
    }
    Script { quarters, signers, replicas: replicas + years * replaced }
}

fn draw_committees(plan: &Plan) -> (Vec<Quarter>, u16) {
    let (mut rng, mut signers) = (ChaCha8Rng::seed_from_u64(plan.seed), 0);
    let mut next_node = || {
        signers += 1;
        format!("s{signers}")
    };
    let newcomer = |node: String| Seat { member: node.clone(), node };
    let mut committee: Vec<Seat> = (0..plan.sizes[0]).map(|_| newcomer(next_node())).collect();
    let (rotations, mut founders) = (usize::from(plan.rotations), committee.len());
    let mut quarters = Vec::new();
    for index in 0..rotations {
        let size = usize::from(plan.sizes[index * plan.sizes.len() / rotations]);
        let deaths = rng.gen_range(2..=3).min(committee.len() - least_threshold(committee.len()));
        let dead: Vec<Seat> = committee.drain(..deaths).collect();
        // In a short run, deaths alone would leave founders behind.
        let leavers = founders.div_ceil(rotations - index).saturating_sub(deaths);
        let leaving: Vec<Seat> =
            committee.drain(..leavers.max(committee.len().saturating_sub(size))).collect();
        founders = founders.saturating_sub(dead.len() + leaving.len());
        let middle = committee.len() / 2;
        let renewed = committee.get_mut(middle).map(|seat| {
            let node = std::mem::replace(&mut seat.node, next_node());
            Seat { member: seat.member.clone(), node }
        });
        committee.resize_with(size, || newcomer(next_node()));
        quarters.push(Quarter { dead, leaving, renewed, committee: committee.clone(), overhaul: None });
    }
    (quarters, signers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forty_quarters_grow_the_committee_and_bury_two_or_three_operators_each() {
        let plan = Plan { rotations: 40, sizes: vec![16, 25, 64], rate: 50.0, seed: 1 };
        let quarters = draw(&plan, 4, 2).quarters;
        let mut sizes: Vec<_> = quarters.iter().map(|quarter| quarter.committee.len()).collect();
        sizes.dedup();
        assert_eq!((quarters.len(), sizes), (40, vec![16, 25, 64]));
        assert!(quarters.iter().all(|it| (2..=3).contains(&it.dead.len()) && it.renewed.is_some()));
        assert_eq!(quarters.iter().filter(|it| it.overhaul.is_some()).count(), 10);
    }

    #[test]
    fn even_one_quarter_leaves_no_founder() {
        let quarters = draw(&Plan { rotations: 1, sizes: vec![7], rate: 50.0, seed: 1 }, 4, 2).quarters;
        assert_eq!((quarters[0].dead.len(), quarters[0].leaving.len()), (2, 5));
        assert_eq!(quarters[0].overhaul.as_ref().unwrap().replicas, ["b5", "b6", "b7", "b8"]);
    }
}
