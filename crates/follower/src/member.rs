//! How a member signs in [polls](bulletin::poll), and when it attends them.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use bitcoin::secp256k1::schnorr::Signature;
use bulletin::poll::Member;
use federation::{Digest, Key};
use threshold::{Claim, Hints, Secret};
use tokio::time::sleep;

use crate::{Federation, Progress};

/// A member serves from its ceremony's start, and confirms only from the end of that.
const LOOK_EVERY: Duration = Duration::from_millis(100);

fn digest(federation: &Digest, message: &[u8]) -> [u8; 32] {
    threshold::tagged_hash("custody/poll/v1", &[&federation.0, message])
}

/// Answers this federation's polls under this identity.
pub fn new(federation: Digest, identity: Arc<Secret>) -> Member {
    let key = Key::from(identity.public());
    Member::new(key.0, move |message| identity.sign(&digest(&federation, message)).serialize())
}

/// Those whose signatures are of this message.
pub fn who_signed(federation: &Digest, message: &[u8], candidates: &[(Key, [u8; 64])]) -> Vec<Key> {
    let message = digest(federation, message);
    let claim = |(key, signature): &(Key, [u8; 64])| {
        Some(Claim {
            key: key.0,
            message,
            signature: Signature::from_slice(signature).ok()?,
            hints: Hints::NONE,
        })
    };
    let claims: Vec<_> = candidates.iter().filter_map(claim).collect();
    let verdicts = claims.iter().zip(threshold::verify_each(&claims));
    verdicts.filter_map(|(claim, is_valid)| is_valid.then_some(Key(claim.key))).collect()
}

/// A signer whose last records have rotted is unsure until it sees the log grow. It has then read past all that it forgot.
pub(crate) async fn outlast_the_rot(progress: Progress, member: Arc<Member>) -> Infallible {
    while !progress.is_live() {
        sleep(LOOK_EVERY).await;
    }
    member.end_the_doubt();
    pending().await
}

/// Keeps links to the newest volume's replicas, for as long as this identity serves.
pub(crate) async fn attend(
    federation: Federation,
    progress: Progress,
    member: Arc<Member>,
    me: Key,
) -> Infallible {
    let until_serving_is = async |wanted| {
        while progress.newest().is_serving(&me) != wanted {
            sleep(LOOK_EVERY).await;
        }
    };
    loop {
        until_serving_is(true).await;
        let volume = federation.volume();
        let cluster = federation.cluster_of(&volume);
        tokio::select! {
            never = member.attend(&cluster) => return never,
            _ = federation.volume_after(&volume) => {}
            () = until_serving_is(false) => {}
        }
    }
}
