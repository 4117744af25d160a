//! A greedy member and a greedy account.
//!
//! The bulletin's budget is not simulated. They get a few entries into every block, which is as if it had held them to
//! their shares, and what is tried here is whether those entries can do harm.

use federation::{Event, Timestamp};
use harness::greed::{Abuse, Flaw};
use rand::Rng;

use crate::{
    scenario::pick,
    time::ms,
    world::{World, agenda::Due},
};

const ENTRIES_PER_ROUND: usize = 6;

impl World {
    /// Sends what the two have to say in the coming round.
    pub fn be_greedy(&mut self) {
        let (state, now) = (self.log.state(), Timestamp(self.unix_us() / 1_000));
        let (member, account) =
            (&self.people.operators[self.scenario.corrupt[0]], self.people.greedy_account());
        let mut entries = Vec::new();
        for _ in 0..ENTRIES_PER_ROUND {
            // Each seed has a favourite, so that limits on any one kind are reached.
            let favourite = Abuse::ALL[self.scenario.seed as usize % Abuse::ALL.len()];
            let (name, abuse) = if self.rng.r#gen() { favourite } else { pick(&mut self.rng, &Abuse::ALL) };
            entries.extend(
                abuse.entry(&state, &member.identity, &member.custodian, &mut self.rng).zip(Some(name)),
            );
            let (name, flaw) = pick(&mut self.rng, &FLAWS);
            entries.push((flaw.entry(&state, &account, now, &mut self.rng), name));
        }
        // Its payouts must come to an end, as the honest load does.
        let is_load_on =
            (1..self.scenario.max_orders).contains(&self.people.orders) && !self.has_handed_over(&state);
        if is_load_on && self.rng.gen_ratio(1, 4) {
            entries.push((Flaw::None.entry(&state, &account, now, &mut self.rng), "paid-requests"));
        }
        for (entry, name) in entries {
            self.findings.count(name);
            let delay = self.up_to(ms(250));
            // Half of them come through a lying leader, which admits anything.
            let due = if self.rng.r#gen() { Due::Append(0, entry) } else { Due::Smuggle(entry) };
            self.after(delay, due);
        }
    }

    pub fn mind_the_honest(&mut self, event: &Event) {
        if let Event::Refused { request, reason, .. } = event
            && request.account != self.people.greedy_account().public().into()
        {
            self.findings.failures.push(format!("an honest request was refused: {reason}"));
        }
    }
}

const FLAWS: [(&str, Flaw); 3] = [
    ("refused-requests", Flaw::Overdraws),
    ("deferred-requests", Flaw::FromTheFuture),
    ("expiring-requests", Flaw::AboutToExpire),
];
