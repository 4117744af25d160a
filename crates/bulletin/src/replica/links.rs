//! Which peers the engine has no link to, and who calls whom.
//!
//! Any one peer passes certificates on, so a replica with a single link still sees the log grow. But only its leader sends a
//! proposal, so a replica cannot vote while it has no link to that one. Operators must learn of that before
//! the log needs its vote.

use std::{convert::Infallible, time::Duration};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, Recipients, Sender};
use tokio::time::sleep;

use super::{network::Dialler, node::Node};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A link that is dialled again within this many looks was never missing. Looks are counted, and not time, so that a pause
/// of this process blames no link.
const PATIENCE_LOOKS: u32 = 20;

/// Whether to call a peer that has had no link for so many looks.
///
/// A replica takes no call from a peer that it is calling, so two that both call can turn each other away again and again. The one
/// that is listed first therefore calls. In case only the other gets through, that one tries now and then, and the first rests for
/// longer than one of its own calls and the wait for such a try.
fn calls(is_listed_first: bool, looks: u32) -> bool {
    if is_listed_first { looks % 160 < 110 } else { looks % 25 >= 22 }
}

/// Keeps the replica's [`Status::unlinked`](super::Status::unlinked) current. It sends one empty message, to say that it has come.
pub(super) async fn watch(
    mut sender: impl Sender<PublicKey = PublicKey>,
    mut dialler: Dialler,
    node: &Node,
) -> Infallible {
    sender.send(Recipients::All, bytes::Bytes::new(), true);
    let (replicas, mut called) = (&node.cluster.replicas, Vec::new());
    let mut missed = vec![0u32; replicas.len()];
    loop {
        // A peer whose quota is spent is left out too, but not for that many looks in a row.
        let linked = sender.check(Recipients::All).map(|all| all.recipients()).unwrap_or_default();
        for (place, looks) in missed.iter_mut().enumerate().filter(|(place, _)| Some(*place) != node.me) {
            let is_linked = linked.iter().any(|key| key.as_ref() == replicas[place].key);
            // A peer that starts goes by a log that grows.
            if is_linked != (*looks == 0) {
                *crate::lock(&node.woken_at) = Some(node.timer.now());
            }
            *looks = if is_linked { 0 } else { looks.saturating_add(1) };
        }
        let due = (0..).zip(&missed).map(|(place, looks)| calls(node.me < Some(place), *looks));
        if std::mem::replace(&mut called, due.collect()) != called {
            dialler.call(&called);
        }
        let unlinked = replicas.iter().zip(&missed).filter(|(_, looks)| **looks > PATIENCE_LOOKS);
        node.status.set_unlinked(unlinked.map(|(peer, _)| peer.name.clone()).collect());
        sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::calls;

    /// A call holds its caller's line for up to 2 s, which is 20 looks.
    #[test]
    fn each_of_two_replicas_soon_has_the_line_to_itself() {
        for offset in 0..800 {
            let has_the_line = |is_first: bool, look: u32| {
                let others = look + offset..look + offset + 20;
                calls(is_first, look + 20) && !others.into_iter().any(|it| calls(!is_first, it))
            };
            assert!((0..80).any(|look| has_the_line(true, look)), "the first, at {offset}");
            assert!((0..160).any(|look| has_the_line(false, look)), "the second, at {offset}");
        }
    }
}
