//! Checks the proofs in all of a block's dealings and share proofs together, which costs a third as much as one by one.
//!
//! This decides nothing. A statement that does not pass here is checked by itself in its turn.

use std::collections::{BTreeMap, BTreeSet};

use threshold::keygen::Dealing;

use crate::{Body, Entry, State, Statement};

/// A statement whose proofs hold for the context or the key that its basis names.
pub(crate) enum Proven {
    Dealing(Box<Dealing>),
    Share,
}

impl State {
    /// By each entry's place in the block. It takes only an author's first of each kind, which its turn then uses up.
    pub(crate) fn check_proofs(&self, entries: &[&Entry]) -> BTreeMap<usize, Proven> {
        let (mut dealings, mut shares, mut seen) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for (place, entry) in entries.iter().enumerate() {
            let (author, Body::Statement(statement)) = (entry.author(), entry.body()) else { continue };
            let mut counts = |id, is_dealing| {
                self.basis(author, statement).as_ref() == Some(entry.basis())
                    && seen.insert((author, id, is_dealing))
            };
            match statement {
                Statement::Dealing { ceremony: id, dealing } => {
                    if let Some((ceremony, dealer)) = self.dealers_seat(author, *id)
                        && ceremony.takes_dealing(dealer)
                        && counts(id, true)
                    {
                        dealings.insert(place, (&dealing[..], &*ceremony.context, dealer));
                    }
                }
                Statement::ShareProof { ceremony: id, observation, proof } => {
                    if let Some((ceremony, member)) = self.seat(author, *id)
                        && let Some(key) = ceremony.key().filter(|_| ceremony.takes_share_proof(member))
                        && counts(id, false)
                        && let Some(claim) = key.share_claim(member, &observation.to_bytes(), proof)
                    {
                        shares.insert(place, claim);
                    }
                }
                _ => {}
            }
        }
        let checked = Dealing::check_all(&Vec::from_iter(dealings.values().copied()));
        let dealings = dealings.into_keys().zip(checked);
        let verdicts = threshold::verify_each(&Vec::from_iter(shares.values().copied()));
        let shares = shares.into_keys().zip(verdicts);
        dealings
            .filter_map(|(place, dealing)| Some((place, Proven::Dealing(Box::new(dealing.ok()?)))))
            .chain(shares.filter_map(|(place, holds)| holds.then_some((place, Proven::Share))))
            .collect()
    }
}
