//! What there is: the parts of a federation, the clock, and the agenda. No part here acts on another; `play` does that.

pub mod agenda;
pub mod chain;
pub mod faults;
pub mod findings;
pub mod links;
pub mod log;
pub mod people;
pub mod signers;
pub mod theft;

use std::{collections::BTreeMap, fmt, time::Duration};

use federation::{Genesis, State, accounts::Accounts};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::{
    agenda::Due, chain::Chain, faults::Faults, findings::Findings, links::Links, log::Log, people::People,
    signers::Signers,
};
use crate::{
    scenario::Scenario,
    time::{Time, ms},
    trace::Trace,
};

/// When every run begins.
const START_UNIX_US: u64 = 1_800_000_000_000_000;

pub(crate) struct World {
    pub scenario: Scenario,
    pub genesis: Genesis,
    pub opening: Accounts,
    pub now: Time,
    /// Every choice, and every key and nonce too.
    pub rng: ChaCha8Rng,
    pub trace: Trace,
    pub signers: Signers,
    pub links: Links,
    pub log: Log,
    pub chain: Chain,
    pub people: People,
    pub faults: Faults,
    pub findings: Findings,
    /// What is due at the same time happens in the order in which it was scheduled.
    queue: BTreeMap<(Time, u64), Due>,
    /// How many things have been scheduled, which also numbers them.
    pub scheduled: u64,
}

impl World {
    pub fn new(scenario: Scenario, trace: Trace) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        rng.set_stream(1);
        let people = People::new(&scenario, &mut rng);
        let (genesis, opening) = people.found(&scenario);
        Self {
            signers: Signers::new(scenario.signers()),
            links: Links::default(),
            log: Log::new(State::new(&genesis, opening.clone())),
            chain: Chain::new(&scenario.params, scenario.expiry_blocks),
            faults: Faults::default(),
            findings: Findings::default(),
            queue: BTreeMap::new(),
            scheduled: 0,
            now: Time::ZERO,
            scenario,
            genesis,
            opening,
            rng,
            trace,
            people,
        }
    }

    /// Schedules something.
    pub fn after(&mut self, delay: Duration, due: Due) {
        self.scheduled += 1;
        self.queue.insert((self.now + delay, self.scheduled), due);
    }

    /// Moves the clock to the next thing that is due, and gives that.
    pub fn advance(&mut self) -> Due {
        let ((at, _), due) = self.queue.pop_first().expect("rounds never end");
        self.now = at;
        due
    }

    /// A random duration, from zero to `longest`.
    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.rng.gen_range(0..=longest.as_micros() as u64))
    }

    /// How long one message takes. One in a hundred takes much longer.
    pub fn latency(&mut self) -> Duration {
        let usual = self.scenario.latency;
        let spread = if self.rng.gen_ratio(1, 100) { usual + ms(100) } else { usual };
        usual / 2 + self.up_to(spread)
    }

    pub fn unix_us(&self) -> u64 {
        START_UNIX_US + self.now.as_micros() as u64
    }

    pub fn note(&self, what: fmt::Arguments) {
        self.print(Trace::Events, what);
    }

    pub fn print(&self, level: Trace, what: fmt::Arguments) {
        if self.trace >= level {
            println!("{:9.3} {what}", self.now.as_secs_f64());
        }
    }
}
