//! The members that sign together, and the weight of each one's share.

use k256::Scalar;

use super::Error;
use crate::MemberIndex;
use crate::keygen::GroupKey;

/// At least t distinct members of the committee, in ascending order.
#[derive(Clone, Debug)]
pub(super) struct SignerSet(Vec<MemberIndex>);

impl SignerSet {
    pub fn new(key: &GroupKey, signers: &[MemberIndex]) -> Result<Self, Error> {
        let mut present = vec![false; key.verification_shares().len()];
        for &signer in signers {
            match present.get_mut(usize::from(signer)) {
                None => return Err(Error::UnknownMember(signer)),
                Some(true) => return Err(Error::RepeatedSigner(signer)),
                Some(slot) => *slot = true,
            }
        }
        if signers.len() < key.threshold().into() {
            return Err(Error::TooFewSigners { signers: signers.len(), threshold: key.threshold() });
        }
        let mut sorted = signers.to_vec();
        sorted.sort_unstable();
        Ok(Self(sorted))
    }

    pub fn members(&self) -> &[MemberIndex] {
        &self.0
    }

    pub fn position(&self, member: MemberIndex) -> Result<usize, Error> {
        self.0.binary_search(&member).map_err(|_| Error::NotASigner(member))
    }

    /// The Lagrange coefficient at 0 of one of the signers. All of it is public.
    pub fn weight(&self, member: MemberIndex) -> Scalar {
        member.weight_among(&self.0)
    }
}
