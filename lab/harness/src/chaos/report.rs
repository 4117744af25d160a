//! What a run found, and what in its history fails it.

use std::collections::{BTreeMap, HashSet};

use federation::{Epoch, Event, Params, Position, withdrawals::Refusal};
use serde::Serialize;

use super::{
    machines,
    script::{Fault, Phase},
};
use crate::{Answer, History, Violation, history::MAX_WAIT_MS};

/// A fault that has struck.
#[derive(Clone, Debug, Serialize)]
pub struct Blow {
    /// As the script had it.
    #[serde(flatten)]
    pub fault: Fault,
    /// The phase that the log showed once the fault was in place.
    pub hit: Phase,
    /// The epoch that was handing over.
    pub old_epoch: Epoch,
    /// The log's position then.
    pub position: Position,
    /// The time then.
    pub unix_ms: u64,
}

/// What a run found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether there are neither violations nor failures.
    pub ok: bool,
    /// The run's seed.
    pub seed: u64,
    /// How promises were broken.
    pub violations: Vec<Violation>,
    /// What else went wrong: a crash, a standstill, a failed audit.
    pub failures: Vec<String>,
    /// Handovers that completed.
    pub handovers: usize,
    /// Amendments that were carried.
    pub amendments: usize,
    /// Cuts of the log.
    pub cuts: usize,
    /// Ceremonies that faults aborted. Each was tried again.
    pub aborted_ceremonies: usize,
    /// Requests.
    pub sent: usize,
    /// Those of them that were accepted.
    pub accepted: usize,
    /// Those that were refused because prices had risen above what they allowed, or their accounts had left.
    pub outpriced: usize,
    /// How many requests had each final answer other than acceptance.
    pub turned_down: BTreeMap<String, usize>,
    /// Answers by which a gateway said that it had no room for another undecided request.
    pub busy: usize,
    /// The longest wait of an accepted request, from the scheduled send to the ledger.
    pub wait_max_ms: f64,
    /// Partial signatures whose nonces were traced.
    pub nonces_traced: usize,
    /// Those of them that a signer's second copy made.
    pub nonces_of_twins: usize,
    /// Answers to liars' requests without a mandate. Any that is not a refusal is a violation.
    pub baits: usize,
    /// Who told which lies.
    pub liars: BTreeMap<String, Vec<String>>,
    /// Every fault, in the order in which they struck.
    pub faults: Vec<Blow>,
    /// What the greedy profile adds.
    #[serde(flatten)]
    pub greedy: Option<super::Findings>,
}

impl Report {
    pub(super) fn judge(&mut self, history: &History, may_be_outpriced: bool) {
        self.violations = crate::check(history);
        self.count(history, may_be_outpriced);
        let undecided =
            history.exchanges.iter().filter(|it| !it.answers.last().is_some_and(Answer::is_final));
        if let count @ 1.. = undecided.count() {
            self.failures.push(format!("{count} requests were never decided"));
        }
        // P4 counts from acceptance. A depositor also waits for that, and so does a request that our clients queued.
        if self.wait_max_ms > MAX_WAIT_MS as f64 {
            self.failures
                .push(format!("a withdrawal waited {:.0} ms from its scheduled send", self.wait_max_ms));
        }
    }

    /// The load asks only for what its accounts can pay. A federation that refused it all would keep P1 to P5.
    pub(super) fn too_few_accepted(&self) -> Option<String> {
        let Self { accepted, sent, outpriced, .. } = *self;
        (accepted + outpriced < sent || 2 * accepted <= sent)
            .then(|| format!("only {accepted} of {sent} requests were accepted: {:?}", self.turned_down))
    }

    fn count(&mut self, history: &History, may_be_outpriced: bool) {
        let count = |test: fn(&Event) -> bool| history.events().filter(|(_, event)| test(event)).count();
        self.handovers = count(|event| matches!(event, Event::Retired { .. }));
        self.amendments = count(|event| matches!(event, Event::VolumeOpened { by_size: false, .. }));
        self.aborted_ceremonies = count(|event| matches!(event, Event::CeremonyAborted { .. }));
        self.cuts = count(|event| matches!(event, Event::Cut { .. }));
        self.amendments -= self.cuts;
        let is_accepted = |answer: &Answer| matches!(answer, Answer::Accepted(_));
        self.accepted = history.exchanges.iter().filter(|it| it.answers.iter().any(is_accepted)).count();
        self.sent = history.exchanges.len();
        for answer in history.exchanges.iter().filter_map(|it| it.answers.last()) {
            if answer.is_final() && !is_accepted(answer) {
                *self.turned_down.entry(format!("{answer:?}")).or_default() += 1;
            }
        }
        let params = &history.genesis.charter.params;
        let outpriced = history.events().filter_map(|(_, event)| match event {
            Event::Refused { request, reason, .. } if may_be_outpriced && is_outpriced(*reason, params) => {
                Some((request.account, request.id))
            }
            _ => None,
        });
        let outpriced: HashSet<_> = outpriced.collect();
        let requests = history.exchanges.iter().map(|it| (it.request.account, it.request.id));
        self.outpriced = requests.filter(|request| outpriced.contains(request)).count();
        let answers = history.exchanges.iter().flat_map(|exchange| &exchange.answers);
        self.busy = answers.filter(|it| matches!(it, Answer::Undecided(code) if code == "busy")).count();
        self.nonces_traced = history.nonce_uses.len();
        self.nonces_of_twins = history.nonce_uses.iter().filter(|it| it.signer == machines::TWIN).count();
        self.baits = history.baits.len();
        let waits = history.waits().into_iter().filter(|wait| wait.sequence.is_some());
        self.wait_max_ms = waits.map(|wait| wait.wait_ms).fold(0.0, f64::max);
    }
}

/// The only excuse for a refusal, and only in the profile `priced`. The load signs for a quote, and sets aside the price at its start. The market may then
/// rise twentyfold.
fn is_outpriced(reason: Refusal, params: &Params) -> bool {
    params.fee_cover_percent > 0
        && matches!(reason, Refusal::FeeTooLow | Refusal::InsufficientBalance | Refusal::NotAvailable)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn passes(accepted: usize, sent: usize) -> bool {
        Report { accepted, sent, ..Report::default() }.too_few_accepted().is_none()
    }

    #[test]
    fn a_run_fails_unless_most_of_its_requests_are_accepted() {
        assert!(passes(100, 100) && !passes(50, 100) && !passes(0, 100) && !passes(0, 0));
        let excused =
            |accepted| Report { accepted, outpriced: 100 - accepted, sent: 100, ..Report::default() };
        assert!(excused(51).too_few_accepted().is_none() && excused(50).too_few_accepted().is_some());
    }

    #[test]
    fn a_run_fails_if_one_honest_request_is_refused() {
        assert!(!passes(99, 100), "chaos bears the refusal of an honest request");
    }

    #[test]
    fn with_flat_fees_nothing_excuses_a_refusal() {
        for reason in [Refusal::InsufficientLiquidity, Refusal::FeeTooLow, Refusal::ReserveLow] {
            assert!(!is_outpriced(reason, &Params::default()));
        }
    }
}
