//! A member's share of the key. It is derived afresh from the log, and has no form that could be stored.

use std::fmt;

use rand::{CryptoRng, RngCore};
use secp256k1::schnorr;

use super::group_key::{Transcript, sum_of};
use super::reshare;
use super::{Context, Dealing, DeriveError, Escrow, GroupKey};
use crate::curve::{Point, SecretScalar};
use crate::{MemberIndex, Secret};

/// One member's share of one key. It wipes itself, prints as nothing, and cannot be cloned or serialised.
pub struct Share {
    pub(crate) member: MemberIndex,
    pub(crate) scalar: SecretScalar,
    verification_share: Point,
}

impl Share {
    /// Decrypts and adds up `me`'s shares of the counted dealings, as given to [`GroupKey::derive`].
    ///
    /// A share that comes back matches its verification share. This does not replace [`Dealing::inspect`]:
    /// two errors can cancel here, and stop cancelling when one of their dealers is excluded.
    pub fn derive(
        context: &Context,
        dealings: &[&Dealing],
        me: MemberIndex,
        secret: &Secret,
    ) -> Result<Self, DeriveError> {
        Self::derive_with_escrows(context, dealings, |_| None, me, secret)
    }

    /// Like [`Share::derive`], but it opens a dealer's escrow if that dealer's share is bad.
    pub fn derive_with_escrows<'a>(
        context: &Context,
        dealings: &[&Dealing],
        escrow_of: impl Fn(MemberIndex) -> Option<&'a Escrow>,
        me: MemberIndex,
        secret: &Secret,
    ) -> Result<Self, DeriveError> {
        if context.encryption_keys.get(usize::from(me)) != Some(&secret.public()) {
            return Err(DeriveError::WrongKey(me));
        }
        let transcript = Transcript::new(context, dealings)?;
        let add_up = |parts: &[SecretScalar]| SecretScalar::new(parts.iter().map(SecretScalar::expose).sum());
        let parts = Dealing::decrypt_all(dealings, me, secret).into_iter().zip(dealings);
        let parts = parts.map(|(part, dealing)| part.ok_or(DeriveError::BadShare(dealing.dealer())));
        let mut parts = parts.collect::<Result<Vec<_>, _>>()?;
        if context.reshares.is_some() || !sum_of(context, dealings).commits_to(me, &add_up(&parts)) {
            for (dealing, part) in dealings.iter().zip(&mut parts) {
                if !dealing.commitments().commits_to(me, part) {
                    let opened =
                        escrow_of(dealing.dealer()).and_then(|it| it.open(context, dealing, me, secret));
                    *part = opened.ok_or(DeriveError::BadShare(dealing.dealer()))?;
                }
            }
        }
        let scalar = SecretScalar::new(match context.reshares {
            Some(_) => {
                let weights = reshare::weights(dealings.iter().map(|it| it.dealer()));
                reshare::share_of(me, &weights, parts.iter().map(SecretScalar::expose), transcript.offset)
            }
            None => transcript.offset + add_up(&parts).expose(),
        });
        Self::new(me, scalar).ok_or(DeriveError::Degenerate)
    }

    pub(crate) fn new(member: MemberIndex, scalar: SecretScalar) -> Option<Self> {
        Some(Self { member, verification_share: scalar.public()?, scalar })
    }

    /// Whose share it is.
    pub fn member(&self) -> MemberIndex {
        self.member
    }

    /// Whether this is a share of `key`.
    pub fn belongs_to(&self, key: &GroupKey) -> bool {
        key.verification_share(self.member) == Some(self.verification_share)
    }

    /// Proves that the member holds this share, and vouches for `extra` with it.
    pub fn prove(
        &self,
        key: &GroupKey,
        extra: &[u8],
        rng: &mut (impl RngCore + CryptoRng),
    ) -> schnorr::Signature {
        self.scalar.sign(key.share_proof_message(self.member, extra), rng).expect("a share is not zero")
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Share(..)")
    }
}
