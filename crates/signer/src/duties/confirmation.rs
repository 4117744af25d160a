//! When it is worth a poll to learn that planned transactions lie in confirmed blocks.
//!
//! Checking a poll takes t signature checks, and an ordinary payout needs none, since its signers are a quorum
//! themselves. So a member asks only for a transaction that it [may not sign yet](crate::Mandate::signers), or whose
//! signers it cannot choose freely. A sweep needs no such choice while enough sound members may sign, and every member
//! coordinates one at the same moment.

use std::collections::BTreeSet;

use federation::{CeremonyId, Position};

use crate::{Action, duties::step::Step};

/// The duty to ask for polls.
#[derive(Default)]
pub(crate) struct Polls {
    /// The keys with an unconfirmed transaction that some holder may not sign yet, each with whether we are such.
    restricted: Vec<(CeremonyId, bool)>,
    asked: Position,
}

impl Polls {
    /// Once for each state, and for each confirmation.
    pub fn follow(&mut self, step: &Step) {
        let (state, vault) = (step.state, step.state.vault());
        let unconfirmed = vault.flights_from(step.confirmed.below);
        let kinds: BTreeSet<_> = unconfirmed.map(|it| (it.planned.signer, it.planned.term)).collect();
        self.restricted.clear();
        for (epoch, term) in kinds {
            let (sharing, may_sign) = (state.sharing(epoch), state.confirms_by_signing(epoch, term));
            let committee = &sharing.committee;
            if !committee.members.iter().all(|card| may_sign(&card.identity)) {
                let holds_us_up = committee.member(&step.me).is_some() && !may_sign(&step.me);
                self.restricted.push((sharing.id, holds_us_up));
            }
        }
    }

    pub fn reconcile(&mut self, step: &mut Step, would_help: impl Fn(CeremonyId) -> bool) {
        if let Some(position) = step.confirmed.awaited().filter(|position| *position > self.asked)
            && self.restricted.iter().any(|(key, holds_us_up)| *holds_us_up || would_help(*key))
        {
            self.asked = position;
            step.act(Action::Confirm(position));
        }
    }
}
