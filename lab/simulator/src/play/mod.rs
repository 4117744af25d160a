//! What happens. Each file adds to [`World`] the methods for one of its parts, and `happen` gives each thing on the
//! agenda to one of them, until the judge says that the run is over.

mod addresses;
mod amendments;
mod brake;
mod capacity;
mod chain;
mod confirmation;
mod cuts;
mod faults;
mod greed;
mod judge;
mod links;
mod log;
mod outsiders;
mod people;
mod signers;
mod theft;

pub use judge::Outcome;

use std::time::Duration;

use crate::{
    time::ms,
    world::{World, agenda::Due},
};

impl World {
    pub fn run(mut self) -> Outcome {
        self.note(format_args!("{:?}", self.scenario));
        if self.scenario.has_born_liars {
            self.corrupt_from_the_start();
        }
        for founder in self.scenario.committees[0].members.clone() {
            let delay = self.up_to(ms(300));
            self.after(delay, Due::Start(founder));
        }
        self.fund_the_sponsor();
        for due in [Due::LogBlock, Due::Mine, Due::Round] {
            self.after(Duration::ZERO, due);
        }
        while !self.findings.is_over {
            let due = self.advance();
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
            Due::Poll(pid, wanted) => self.count_answers(pid, wanted),
            Due::Dial(pid) => self.dial(pid),
            Due::Deliver(link, end) => self.deliver(link, end),
            Due::Append(branch, entry) => self.append(branch, entry),
            Due::Smuggle(entry) => self.log.branches[0].waiting.push(entry),
            Due::LogBlock => self.grow_log(),
            Due::Ask(pid, question) => self.answer(pid, *question),
            Due::TipTimeout(number) => self.time_out_tip(number),
            Due::Mine => self.mine(),
            Due::Order(order) => self.carry_out(*order),
            Due::Amend(amendment) => self.send_amendment(amendment),
            Due::Cut(step) => self.go_on_cutting(step),
            Due::Round => {
                self.look_after_money();
                self.govern();
                self.run_the_sponsor();
                if self.scenario.is_ledger_hostile {
                    self.mind_hostile_ledger();
                }
                if self.scenario.is_greedy {
                    self.be_greedy();
                }
                if self.scenario.is_braked() {
                    self.vote_on_pausing();
                }
                self.rob_and_recover();
                self.watch_progress();
                self.after(ms(250), Due::Round);
            }
            Due::Strike(fault) => self.strike(fault),
        }
    }
}
