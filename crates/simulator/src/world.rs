//! Time, and the queue of all that is to happen.

use std::{collections::BTreeMap, fmt, time::Duration};

use federation::{Genesis, State, accounts::Accounts};
use lab::load::Order;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use signer::{Input, LinkId, ledger::Question};

use crate::{
    Fault, Outcome, Scenario, Trace,
    chain::Chain,
    faults::Faults,
    links::{End, Links},
    log::Log,
    people::People,
    signers::{HostId, Pid, Signers},
    verdict::Findings,
};

/// The time since the run began.
pub(crate) type Time = Duration;

/// When every run begins.
const START_UNIX_US: u64 = 1_800_000_000_000_000;
/// The end of a fault that has none.
pub(crate) const NEVER: Time = Duration::from_secs(1 << 32);

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Something that is due at a certain time.
pub(crate) enum Due {
    /// A host's signer is started, unless it is running.
    Start(HostId),
    /// Its operator makes it honest again, or switches off its second copy.
    Mend(HostId),
    Input(Pid, Box<Input>),
    Wake(Pid),
    Run(Pid, Box<signer::Job>),
    ReadLog(Pid),
    Dial(Pid),
    /// The oldest message to this end of a link arrives.
    Deliver(LinkId, End),
    /// An entry reaches a branch of the log.
    Append(usize, Vec<u8>),
    LogBlock,
    /// A question reaches the ledger node.
    Ask(Pid, Box<Question>),
    /// The question about the tip with this number has waited long enough.
    TipTimeout(u64),
    Mine,
    Order(Box<Order>),
    /// Depositors and custodians look at the log, and the judge at all of them.
    Round,
    Strike(Fault),
}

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
            chain: Chain::new(&scenario.params),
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

    pub fn run(mut self) -> Outcome {
        self.note(format_args!("{:?}", self.scenario));
        if self.scenario.has_born_liars {
            self.corrupt_from_the_start();
        }
        for founder in self.scenario.committees[0].members.clone() {
            let delay = self.up_to(ms(300));
            self.after(delay, Due::Start(founder));
        }
        for due in [Due::LogBlock, Due::Mine, Due::Round] {
            self.after(Duration::ZERO, due);
        }
        while !self.findings.is_over {
            let ((at, _), due) = self.queue.pop_first().expect("rounds never end");
            self.now = at;
            self.happen(due);
        }
        self.judge()
    }

    fn happen(&mut self, due: Due) {
        match due {
            Due::Start(host) => self.start(host),
            Due::Mend(host) => self.mend(host),
            Due::Input(pid, input) => self.give(pid, *input),
            Due::Wake(pid) => self.wake(pid),
            Due::Run(pid, job) => self.run_job(pid, *job),
            Due::ReadLog(pid) => self.read_log(pid),
            Due::Dial(pid) => self.dial(pid),
            Due::Deliver(link, end) => self.deliver(link, end),
            Due::Append(branch, entry) => self.append(branch, entry),
            Due::LogBlock => self.grow_log(),
            Due::Ask(pid, question) => self.answer(pid, *question),
            Due::TipTimeout(number) => self.time_out_tip(number),
            Due::Mine => self.mine(),
            Due::Order(order) => self.carry_out(*order),
            Due::Round => {
                self.look_after_money();
                self.govern();
                self.watch_progress();
                self.after(ms(250), Due::Round);
            }
            Due::Strike(fault) => self.strike(fault),
        }
    }

    pub fn after(&mut self, delay: Duration, due: Due) {
        self.scheduled += 1;
        self.queue.insert((self.now + delay, self.scheduled), due);
    }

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
