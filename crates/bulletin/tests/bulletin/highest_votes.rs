//! What a replica tells a reader who wants to prove the present.

use std::{io, time::Duration};

use bulletin::Voter;
use tokio::{net::TcpStream, time::sleep};

use crate::{
    frames::{self, ASK_HEAD, ASK_NOTARIZED, HEAD},
    load::until_voting,
    testnet::{Testnet, relay},
};

const LEADER_OF_VIEW_1: usize = 0;

/// A replica that shows this head, and hands out no block.
async fn show(
    mut client: TcpStream,
    namespace: [u8; 32],
    key: [u8; 32],
    mut head: Vec<u8>,
) -> io::Result<()> {
    loop {
        match &frames::receive(&mut client).await?[..] {
            [ASK_HEAD, challenge @ ..] => {
                frames::sign_head(&mut head, &namespace, challenge, &key);
                frames::send(&mut client, &head).await?;
            }
            [ASK_NOTARIZED, asked @ ..] => {
                frames::send(&mut client, &frames::nothing_notarized(&namespace, asked, &key)).await?;
            }
            _ => {}
        }
    }
}

/// Its empty log would have it propose block 1, while its lost disk may have voted in every view up to the certificate's.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_does_not_name_its_own_proposal_in_a_view_that_is_over() {
    let mut net = Testnet::new(4);
    let (namespace, keys) = (net.cluster.namespace, [0, 1, 2, 3].map(|index| net.setups[index].key));
    for index in [1, 2, 3] {
        let head = match index {
            1 => frames::certified_head(2, 0, &namespace, keys),
            _ => [&[HEAD, 0][..], &[0; 64]].concat(),
        };
        let answer = move |client| show(client, namespace, keys[index], head.clone());
        net.setups[LEADER_OF_VIEW_1].cluster.replicas[index].client_address = relay::listen(answer);
    }
    net.start(LEADER_OF_VIEW_1);
    until_voting(&net, LEADER_OF_VIEW_1, 1).await;
    let mut voter = Voter::new(&net.cluster, &net.cluster.replicas[LEADER_OF_VIEW_1]);
    for _ in 0..20 {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(voter.highest_vote().await.unwrap(), None);
    }
}
