//! P4: our answers for payouts whose turn has not come. Every answer leaves through here.
//!
//! Whoever holds a payout's signatures can have it mined. Every quorum has an honest member that is not
//! [early](federation::planner::Cue), and that gives its answer only once the ledger has the payouts before. The
//! answer is made beforehand, so that nothing but sending it lies between two turns.

use std::collections::BTreeMap;

use federation::PlanNumber;
use threshold::signing::Answer;

use crate::{
    Action, Call, LinkId, Mandate, Refusal, Reply, SessionId, Subject, Time,
    duties::{relayer::Relayer, step::Step},
    timing::LOG_WAIT,
};

/// The most answers held for one link. A lead needs five for each of twelve payouts, and may ask again.
const MAX_HELD: usize = 256;

/// An answer that has yet to be sent.
pub(crate) struct Made {
    pub link: LinkId,
    pub session: SessionId,
    pub mandate: Mandate,
    pub answer: Answer,
}

#[derive(Default)]
struct Turn {
    answers: Vec<Made>,
    /// Since when all earlier payouts are signed, so that it waits for our own node alone.
    is_next_since: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Held {
    turns: BTreeMap<PlanNumber, Turn>,
    counts: BTreeMap<LinkId, usize>,
    /// How many answers have been sent.
    pub sent: u64,
}

impl Held {
    pub fn has_room_for(&self, link: LinkId, call: &Call) -> bool {
        !matches!(call, Call::Sign { .. }) || self.counts.get(&link).is_none_or(|count| *count < MAX_HELD)
    }

    pub fn close(&mut self, link: LinkId) {
        if self.counts.remove(&link).is_some() {
            self.turns.values_mut().for_each(|turn| turn.answers.retain(|made| made.link != link));
        }
    }

    /// Sends it, or holds it for [`Self::release`].
    pub fn take(&mut self, step: &mut Step, made: Made) {
        let me = made.mandate.ceremony().committee.member(&step.me).expect("we have a share");
        match made.mandate.turn_for(me) {
            None => self.send(step, made, Ok(())),
            Some(turn) => {
                *self.counts.entry(made.link).or_default() += 1;
                self.turns.entry(turn).or_default().answers.push(made);
            }
        }
    }

    /// Sends those whose turn has come. If our node is what holds a turn up, its coordinators are told in the end.
    pub fn release(&mut self, step: &mut Step, relayer: &Relayer) {
        while let Some(mut first) = self.turns.first_entry() {
            let mut outcome = Ok(());
            if *first.key() > relayer.turn() {
                if *first.key() > relayer.first_unsigned() {
                    return;
                }
                let since = *first.get_mut().is_next_since.get_or_insert(step.now);
                if step.since(since) < LOG_WAIT {
                    return;
                }
                outcome = Err(Refusal::OutOfTurn);
            }
            for made in first.remove().answers {
                self.counts.entry(made.link).and_modify(|count| *count -= 1);
                // P1: the mandate may have lapsed meanwhile.
                let standing = made.mandate.planned().map(|it| Mandate::find(step.state, Subject::of(it)));
                self.send(step, made, outcome.and(standing.transpose().map(drop)));
            }
        }
    }

    fn send(&mut self, step: &mut Step, made: Made, outcome: Result<(), Refusal>) {
        self.sent += u64::from(outcome.is_ok());
        step.act(Action::Reply(made.link, Reply::Answer(made.session, outcome.map(|()| made.answer))));
    }
}
