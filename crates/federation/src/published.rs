//! A child's signatures, published on the log.
//!
//! A ledger whose floor is too high for a parent takes it only together with its child. In a handover the old committee
//! signs the one and the new committee the other. If those two cannot reach each other, the log is what they share.

use std::collections::BTreeSet;

use bitcoin::secp256k1::schnorr::Signature;
use serde::{Deserialize, Serialize};

use crate::{Key, PlanNumber, Planned, State};

/// What the log has of one child's signatures.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Published {
    /// One for each input, verified.
    pub signatures: Option<Vec<Signature>>,
    /// Those who have posted false ones. Each gets one try, which bounds the work that liars can cause.
    liars: BTreeSet<Key>,
}

impl State {
    pub(crate) fn take_signatures(&mut self, author: &Key, number: PlanNumber, signatures: &[Signature]) {
        if !self.is_serving(author) || !self.takes_signatures(author, number) {
            return;
        }
        let (planned, published) = self.vault.published_mut(number);
        if are_valid(planned, signatures) {
            published.signatures = Some(signatures.to_vec());
        } else {
            published.liars.insert(*author);
        }
    }

    /// Whether this is a child in flight, whose signatures the log lacks and would look at from this author.
    pub fn takes_signatures(&self, author: &Key, number: PlanNumber) -> bool {
        self.vault.flight(number).is_some_and(|flight| {
            let Published { signatures, liars } = &flight.published;
            flight.planned.parent().is_some() && signatures.is_none() && !liars.contains(author)
        })
    }
}

fn are_valid(planned: &Planned, signatures: &[Signature]) -> bool {
    let key = bitcoin::XOnlyPublicKey::from_slice(&planned.signer_key.0).expect("an epoch's key is a point");
    let is_signed = |(message, signature): (_, _)| threshold::verify(&key, &message, signature);
    signatures.len() == planned.inputs.len()
        && planned.sighashes(0..signatures.len()).into_iter().zip(signatures).all(is_signed)
}
