//! Stops a node whose state is not the one that the members [attest](federation::attestation).

use federation::{Key, Position, State};

use crate::{Error, snapshots::Store};

pub(crate) struct Dissent {
    /// The identity that this node reports under, if it is a signer.
    member: Option<Key>,
    store: Option<Store>,
    is_disputed: bool,
    outvoted_at: Option<Position>,
}

impl Dissent {
    pub fn new(member: Option<Key>, store: Option<Store>) -> Self {
        Self { member, store, is_disputed: false, outvoted_at: None }
    }

    /// Fails once the node must stop. A member first gets its own attestation on to the log, so that every operator
    /// learns why it has gone. It signs nothing meanwhile.
    pub fn observe(&mut self, state: &State) -> Result<(), Error> {
        let was_disputed = std::mem::replace(&mut self.is_disputed, state.is_disputed());
        if self.is_disputed && !was_disputed {
            let members: Vec<_> = state.dissenters().map(|card| &card.name).collect();
            tracing::error!(position = %state.position(), ?members, "too many members attest another state");
        }
        self.outvoted_at = state.is_outvoted().then(|| self.outvoted_at.unwrap_or(state.position()));
        let Some(since) = self.outvoted_at else { return Ok(()) };
        let has_spoken = |me: &Key| {
            !state.differs(me) && state.heard(me).is_some_and(|heard| heard.report.position >= since)
        };
        if self.member.is_some_and(|me| state.is_serving(&me) && !has_spoken(&me)) {
            return Ok(());
        }
        if let Some(store) = &self.store {
            store.list()?.into_iter().try_for_each(|snapshot| store.delete(snapshot))?;
        }
        Err(Error::Outvoted(since))
    }
}
