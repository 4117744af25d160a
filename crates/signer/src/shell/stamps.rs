//! Times the duties from outside, by what goes in and comes out, so that they read no clock.

use std::collections::BTreeMap;

use federation::{PlanNumber, State, Statement, Timestamp};
use service::stages::{Part, Point, stamp, tag};

use crate::{
    Action, Call, Done, Inability, Input, Job, Lane, LinkId, Reply, SessionId, Subject,
    ledger::{Answer, Question},
};

/// Far more than a coordinator has open.
const KEPT_SESSIONS: usize = 1_024;

#[derive(Default)]
pub(super) struct Stamps {
    /// Each open link's peer and lane.
    links: BTreeMap<LinkId, (u64, Lane)>,
    /// Who has last answered in each of our newest sessions.
    last: BTreeMap<SessionId, u64>,
    /// When our node first said that it had each of the newest transactions.
    taken: BTreeMap<PlanNumber, Timestamp>,
}

impl Stamps {
    /// Adds what operators are told of our timing. A node that is down or has strayed is not merely slow.
    pub fn annotate(&self, statement: &mut Statement, state: &State, ledger_fault: Option<Inability>) {
        match statement {
            Statement::Signed { number, timing, .. } => {
                timing.taken_at = self.taken.get(number).copied().unwrap_or_default()
            }
            Statement::Report(report) => {
                let is_sound = !matches!(ledger_fault, Some(Inability::LedgerDown | Inability::OtherChain));
                let delays = [Part::Bitcoin.delay_ms() * u16::from(is_sound), Part::Disk.delay_ms()];
                // Their makers' nodes may be so slow that the log hears of them from the reports first.
                let unposted = state.vault().unsigned_payouts().map(|flight| flight.planned.number);
                report.add_timing(delays, unposted.filter_map(|it| Some((it, *self.taken.get(&it)?))));
            }
            _ => {}
        }
    }

    pub fn input(&mut self, input: &Input) {
        match input {
            Input::Dialled { link, peer, lane } | Input::Accepted { link, peer, lane } => {
                self.links.insert(*link, (tag(&peer.0), *lane));
            }
            Input::Closed(link) => drop(self.links.remove(link)),
            Input::Call(link, Call::Sign { session, subject: Subject::Transaction(number, _), .. }) => {
                if let Some((peer, lane)) = self.links.get(link) {
                    let point = if *lane == Lane::Urgent { Point::Asked } else { Point::AskedInBackground };
                    stamp(point, peer.wrapping_add(session.0), number.0);
                }
            }
            Input::Reply(link, Reply::Answer(session, _)) => {
                if let Some((last, (peer, _))) = self.last.get_mut(session).zip(self.links.get(link)) {
                    *last = *peer;
                }
            }
            Input::Done(Done::Finished { session, signatures: Ok(_), .. }) => {
                stamp(Point::Signed, session.0, 0)
            }
            Input::Ledger(Answer::Submit(number, Ok(()))) => {
                stamp(Point::Taken, number.0, 0);
                self.taken.entry(*number).or_insert(Timestamp(service::now_ms()));
                if self.taken.len() > KEPT_SESSIONS {
                    self.taken.pop_first();
                }
            }
            _ => {}
        }
    }

    pub fn action(&mut self, action: &Action) {
        match action {
            Action::Reply(link, Reply::Answer(session, answer)) => {
                if let Some((peer, _)) = self.links.get(link) {
                    stamp(Point::Answered, peer.wrapping_add(session.0), answer.is_err().into());
                }
            }
            Action::Run(lane, Job::Start { session, mandate, .. }) => {
                let Some(planned) = mandate.planned() else { return };
                let point = if *lane == Lane::Urgent { Point::Opened } else { Point::OpenedInBackground };
                stamp(point, session.0, planned.number.0);
                self.last.insert(*session, 0);
                if self.last.len() > KEPT_SESSIONS {
                    self.last.pop_first();
                }
            }
            Action::Run(_, Job::Finish { session, .. }) => {
                stamp(Point::Collected, session.0, self.last.remove(session).unwrap_or(0));
            }
            Action::Ledger(Question::Submit { planned, .. }) => stamp(Point::Submitted, planned.number.0, 0),
            Action::Post(Statement::Dealing { .. }) => stamp(Point::Dealt, 0, 0),
            Action::Post(Statement::Verdict { .. }) => stamp(Point::Judged, 0, 0),
            Action::Post(Statement::ShareProof { .. }) => stamp(Point::Proved, 0, 0),
            _ => {}
        }
    }
}
