//! A complaint opens one share of one dealing for all to see, so that all can judge it.

use rand::{CryptoRng, RngCore};
use serde::{Deserialize, Serialize};

use super::{Context, Dealing};
use crate::curve::{Point, random_bytes};
use crate::dleq::{Claim, Proof};
use crate::hash::tagged_hash;
use crate::{MemberIndex, Secret};

/// The claim that a dealer gave the author a bad share.
///
/// It reveals only a point that the dealer already knew, having proved possession of its ephemeral key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    pub(super) dealer: MemberIndex,
    pub(super) shared_point: Point,
    proof: Proof,
}

impl Dealing {
    /// Checks `me`'s share against the commitments, and complains if its dealer made it bad.
    ///
    /// P5: a complaint opens whatever is encrypted under the dealing's ephemeral key. So it is made only of a dealing
    /// that passes [`Dealing::check`] here and now, since one that was read from a snapshot may have been altered.
    ///
    /// # Panics
    /// If `secret` is not `me`'s encryption key in this context.
    #[allow(clippy::result_large_err, reason = "a member inspects each dealing once")]
    pub fn inspect(
        &self,
        context: &Context,
        me: MemberIndex,
        secret: &Secret,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Result<(), Complaint> {
        let key = context.encryption_keys.get(usize::from(me));
        assert_eq!(key, Some(&secret.public()), "a member inspects with its own encryption key");
        if self.is_good_for(me, secret) || !self.is_as_dealt(context) {
            return Ok(());
        }
        Err(Complaint::new(self, me, secret, rng))
    }

    /// Whether the holder of the ephemeral key signed exactly this dealing, for this ceremony.
    fn is_as_dealt(&self, context: &Context) -> bool {
        Self::check(&self.to_bytes(), context, self.dealer()).is_ok_and(|checked| checked == *self)
    }
}

impl Complaint {
    pub(super) fn new(
        dealing: &Dealing,
        author: MemberIndex,
        secret: &Secret,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Self {
        let (scalar, shared_point) = (secret.scalar(), dealing.shared_point(secret));
        let key = scalar.public().expect("a key is not zero");
        let proof = claim(dealing, key, shared_point, &message(dealing, author))
            .prove(&scalar, &random_bytes(rng))
            .expect("the claim was made from this secret");
        Self { dealer: dealing.dealer(), shared_point, proof }
    }

    /// The accused.
    pub fn dealer(&self) -> MemberIndex {
        self.dealer
    }

    /// Whether the dealer is guilty. If not, the author is: an honest member never makes a false complaint.
    pub fn is_true(&self, context: &Context, author: MemberIndex, dealing: &Dealing) -> bool {
        let Some(key) = context.encryption_key(author) else { return false };
        self.dealer == dealing.dealer()
            && dealing.body.context_hash == context.hash()
            && claim(dealing, key, self.shared_point, &message(dealing, author)).is_proved_by(&self.proof)
            && !dealing.has_good_share(author, self.shared_point)
    }
}

/// That `shared_point` is the one which opens the share encrypted to `key`.
fn claim<'a>(dealing: &Dealing, key: Point, shared_point: Point, message: &'a [u8; 32]) -> Claim<'a> {
    Claim { g: Point::generator(), a: key, b: dealing.body.ephemeral_key, c: shared_point, message }
}

/// Binds a complaint to its ceremony, its dealer and its author.
fn message(dealing: &Dealing, author: MemberIndex) -> [u8; 32] {
    let parts: [&[u8]; 3] = [&dealing.body.context_hash, &dealing.dealer().to_bytes(), &author.to_bytes()];
    tagged_hash("ledgerline/keygen/complaint/v1", &parts)
}
