//! The signer's side: the only place where a share meets a nonce.

use super::equation::Binder;
use super::signer_set::SignerSet;
use super::{Answer, Error, Message, Request, SecretNonce, with_keys};
use crate::curve::{PublicScalar, SecretScalar};
use crate::keygen::{GroupKey, Share};

/// Answers a request, for `messages` that the signer has worked out for itself.
///
/// Consumes the nonces, one for each message and in their order, even if it fails. Whatever the coordinator put
/// in the request, the answer helps to sign nothing but these messages under their keys.
pub fn sign(
    share: &Share,
    key: &GroupKey,
    request: &Request,
    messages: &[impl Into<Message> + Copy],
    nonces: Vec<SecretNonce>,
) -> Result<Answer, Error> {
    let signers = SignerSet::new(key, &request.signers)?;
    signers.position(share.member)?;
    if !share.belongs_to(key) {
        return Err(Error::WrongKey);
    }
    if request.nonces.len() != messages.len() {
        return Err(Error::BadRequest);
    }
    if nonces.len() != messages.len() {
        return Err(Error::WrongCount(share.member));
    }

    let equations =
        Binder::new(&signers).equations(&request.nonces, &with_keys(key, messages), &request.hints);
    let weight = signers.weight(share.member);
    let weighted_share = SecretScalar::new(weight * share.scalar.expose());
    let partials =
        equations.iter().zip(nonces).map(|(equation, nonce)| equation.sign(nonce, &weighted_share));
    Ok(Answer(partials.map(PublicScalar).collect()))
}
