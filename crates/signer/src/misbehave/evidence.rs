//! What a test needs to know of a signer's secrets, to check P5.

use federation::{CeremonyId, Key, MemberIndex};
use threshold::{keygen::misbehave::export_share, signing::PublicNonce};

use crate::{Done, Job};

/// A secret that a signer has, or is about to use.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Evidence {
    /// It has derived this share of the key with this output key.
    Share { ceremony: CeremonyId, member: MemberIndex, key: Key, share: [u8; 32] },
    /// It signs `message` with this nonce. The public half is worked out from the secret that the job holds.
    Nonce { nonce: PublicNonce, message: [u8; 32] },
}

impl Evidence {
    /// The nonces that a job will use up.
    pub fn of_job(job: &Job) -> Vec<Self> {
        let Job::Sign { mandate, nonces, .. } = job else { return Vec::new() };
        let uses = nonces.iter().zip(mandate.messages().into_iter().map(|it| it.digest));
        uses.map(|(nonce, message)| Self::Nonce { nonce: nonce.public(), message }).collect()
    }

    /// The share that a job has derived.
    pub fn of_result(done: &Done) -> Option<Self> {
        let Done::Derived { ceremony, key, share: Some(share) } = done else { return None };
        let (member, key) = (share.member(), key.output_key().into());
        Some(Self::Share { ceremony: *ceremony, member, key, share: export_share(share) })
    }
}
