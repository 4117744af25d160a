//! Puts the signatures of every payout and move, and of whatever is stuck, on the log. There they outlast any member, and
//! sponsors find them. Their maker posts once its node has answered, and other holders by waves.

use std::collections::{BTreeMap, BTreeSet};

use federation::{PlanNumber, State, Statement, planner::Timing, vault::Flight};
use service::Retry;

use super::Signed;
use crate::{
    Action, Lane, Time,
    duties::{roles::Roles, step::Step, waves::LogWaves},
    mandate::lane_of,
    timing::{CHECK_EVERY, PUBLISH_PATIENCE, RESHAPE_POST_GAP, WAVE_PER_SIGNATURE},
};

#[derive(Default)]
pub(super) struct Publisher {
    /// The flights whose signatures the log wants and lacks, by lane.
    wanted: [BTreeSet<PlanNumber>; 2],
    reviewed_at: Time,
    waves: LogWaves<PlanNumber>,
    posts: BTreeMap<PlanNumber, Retry>,
    /// When we may next post a reshape's, while any are wanted.
    reshape_due_at: Option<Time>,
}

impl Publisher {
    pub fn wanted(&self, lane: Lane) -> &BTreeSet<PlanNumber> {
        &self.wanted[lane as usize]
    }

    /// Takes in the flights from `first` on, and now and then the stuck ones. Gives those that the log has signatures of.
    pub fn follow<'a>(&mut self, step: &Step<'a>, first: PlanNumber) -> Vec<&'a Flight> {
        let (state, vault) = (step.state, step.state.vault());
        let mut numbers = std::mem::take(&mut self.wanted[Lane::Urgent as usize]);
        if step.since(self.reviewed_at) >= CHECK_EVERY {
            self.reviewed_at = step.now;
            numbers.append(&mut self.wanted[Lane::Background as usize]);
            numbers.extend(state.stuck().map(|(flight, _)| flight.planned.number));
        }
        let known = numbers.into_iter().filter_map(|number| vault.flight(number));
        let mut published = Vec::new();
        for flight in known.chain(vault.flights_from(first)) {
            if flight.signatures().is_some() {
                published.push(flight);
            } else if state.wants_signatures(flight) {
                self.wanted[lane_of(&flight.planned) as usize].insert(flight.planned.number);
            }
        }
        published
    }

    pub fn post(
        &mut self,
        step: &mut Step,
        roles: &Roles,
        signed: &BTreeMap<PlanNumber, Signed>,
        is_held: impl Fn(PlanNumber) -> bool,
    ) {
        let (Some(role), state, me) = (roles.best(), step.state, step.me) else { return };
        let held = |lane: Lane| {
            let wanted = self.wanted[lane as usize].iter().filter_map(|it| signed.get_key_value(it));
            wanted.filter(|(number, _)| state.takes_signatures(&me, **number) && !is_held(**number))
        };
        let crowd: usize = held(Lane::Urgent).map(|(_, it)| it.signatures.len()).sum();
        let length = role.pace.patience() + PUBLISH_PATIENCE + WAVE_PER_SIGNATURE * crowd as u32;
        self.waves.advance(step, held(Lane::Urgent).map(|(number, _)| (*number, length)));
        self.posts.retain(|number, _| self.waves.has_come(number, 0));
        for (number, it) in held(Lane::Urgent) {
            if self.waves.has_come(number, if it.is_ours { 0 } else { role.place.max(1) })
                && step.may_post(self.posts.entry(*number).or_default())
            {
                post(step, roles, *number, it);
            }
        }
        // A rise in fees can leave a whole sweep stuck, and every node verifies what is posted. So members post one
        // reshape at a time. Most have one holder; where there are more, each begins at another.
        let wanted = self.wanted[Lane::Background as usize].len();
        let first_at = step.now + RESHAPE_POST_GAP * (role.place % wanted.max(1)) as u32;
        self.reshape_due_at = (wanted > 0).then(|| self.reshape_due_at.unwrap_or(first_at));
        if self.reshape_due_at.is_some_and(|at| step.now >= at) {
            let reshapes: Vec<_> = held(Lane::Background).collect();
            let own = reshapes.iter().find(|(_, it)| it.is_ours);
            let chosen = own.or_else(|| reshapes.get(role.place % reshapes.len().max(1)));
            self.reshape_due_at =
                Some(step.now + RESHAPE_POST_GAP * if chosen.is_some() { members(state) } else { 1 });
            chosen.into_iter().for_each(|(number, it)| post(step, roles, **number, it));
        }
    }
}

fn members(state: &State) -> u32 {
    state.active().map_or(1, |active| active.committee.members.len() as u32)
}

/// The list for the largest site of which most are late, or else the first.
fn best_list(state: &State, roles: &Roles, number: PlanNumber) -> Option<u8> {
    let planned = &state.vault().flight(number)?.planned;
    let late = roles.to_sign(planned)?.pace.late();
    let lists = (0..).zip(state.early_lists(state.sharing(planned.signer)));
    let lost = lists.filter(|(_, list)| 2 * list.without.without(late).len() < list.without.len());
    lost.max_by_key(|(_, list)| list.without.len()).map(|(place, _)| place)
}

fn post(step: &mut Step, roles: &Roles, number: PlanNumber, signed: &Signed) {
    let list = best_list(step.state, roles, number).unwrap_or(0);
    step.act(Action::Post(Statement::Signed {
        number,
        signatures: signed.signatures.clone(),
        timing: Timing { list, ..signed.timing },
    }));
}
