//! Whether we can sign now. Our reports and `/readyz` say so, since a margin must count only those who can.
//!
//! A member that cannot sign goes on reporting, or a cut between signers would stop settlement too.

use federation::{Epoch, Key, State};

use super::{ceremony::Ceremonies, signing::Signing};

/// Why a signer cannot sign for an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Inability {
    #[error("it has no share, or not yet: if that lasts, its key file is older than its card")]
    NoShare,
    #[error("no more than half of the members that are present have a link to it")]
    Unreached,
}

/// Our unretired epochs for which we cannot sign, oldest first.
pub(crate) fn inabilities(
    state: &State,
    me: &Key,
    ceremonies: &Ceremonies,
    signing: &Signing,
) -> Vec<(Epoch, Inability)> {
    let callers = signing.callers();
    let ours = state.unretired_epochs().filter(|record| record.committee.member(me).is_some());
    ours.filter_map(|record| {
        // A majority of those present, so that neither liars nor absentees can make a sound member look cut off.
        let members = record.committee.members.iter().map(|card| &card.identity);
        let (linked, unlinked): (Vec<&Key>, Vec<_>) =
            members.filter(|it| *it == me || state.is_present(it)).partition(|it| callers.contains(it));
        if !ceremonies.holds_share(record.ceremony) {
            Some((record.epoch, Inability::NoShare))
        } else {
            (linked.len() <= unlinked.len()).then_some((record.epoch, Inability::Unreached))
        }
    })
    .collect()
}
