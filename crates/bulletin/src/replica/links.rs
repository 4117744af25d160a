//! Which peers the engine has no link to.
//!
//! Any one peer passes certificates on, so a replica with a single link still sees the log grow. But only its leader sends a
//! proposal, so a replica cannot vote while it has no link to that one. Operators must learn of that before
//! the log needs its vote.

use std::{convert::Infallible, time::Duration};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, Recipients, Sender};
use tokio::time::sleep;

use super::node::Node;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A link that is dialled again within this many looks was never missing. Looks are counted, and not time, so that a pause
/// of this process blames no link.
const PATIENCE_LOOKS: u32 = 20;

/// Keeps the replica's [`Status::unlinked`](super::Status::unlinked) current. It sends one empty message, to say that it has come.
pub(super) async fn watch(mut sender: impl Sender<PublicKey = PublicKey>, node: &Node) -> Infallible {
    sender.send(Recipients::All, bytes::Bytes::new(), true);
    let others = node.cluster.replicas.iter().enumerate().filter(|(place, _)| Some(*place) != node.me);
    let mut missed: Vec<_> = others.map(|(_, peer)| (peer, 0u32)).collect();
    loop {
        // A peer whose quota is spent is left out too, but not for that many looks in a row.
        let linked = sender.check(Recipients::All).map(|all| all.recipients()).unwrap_or_default();
        for (peer, looks) in &mut missed {
            let is_linked = linked.iter().any(|key| key.as_ref() == peer.key);
            // A peer that starts goes by a log that grows.
            if is_linked != (*looks == 0) {
                *crate::lock(&node.woken_at) = Some(node.timer.now());
            }
            *looks = if is_linked { 0 } else { looks.saturating_add(1) };
        }
        let unlinked = missed.iter().filter(|(_, looks)| *looks > PATIENCE_LOOKS);
        node.status.set_unlinked(unlinked.map(|(peer, _)| peer.name.clone()).collect());
        sleep(LOOK_EVERY).await;
    }
}
