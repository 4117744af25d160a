//! What a replica tells a reader who wants to prove the present.

use std::{io, time::Duration};

use bulletin::Voter;
use tokio::{net::TcpStream, time::sleep};

use crate::{
    frames::{self, ASK_HEAD, ASK_TESTIMONY, HEAD},
    load::until_voting,
    testnet::{Testnet, relay},
};

const LEADER_OF_VIEW_1: usize = 1;

/// A replica that has kept running, shows this mark, and hands out no block.
async fn witness(mut client: TcpStream, namespace: [u8; 32], key: [u8; 32], mark: Vec<u8>) -> io::Result<()> {
    loop {
        match &frames::receive(&mut client).await?[..] {
            [ASK_TESTIMONY, challenge @ ..] => {
                frames::send(&mut client, &frames::testimony(&mark, &namespace, challenge, &key)).await?
            }
            [ASK_HEAD, challenge @ ..] => {
                let mut head = [&[HEAD, 0][..], &[0; 64]].concat();
                frames::sign_head(&mut head, &namespace, challenge, &key);
                frames::send(&mut client, &head).await?;
            }
            _ => {}
        }
    }
}

/// Its engine starts in view 1 and proposes block 1, while its lost disk may have voted in every view up to the mark.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_does_not_name_its_own_proposal_in_a_view_that_is_over() {
    let mut net = Testnet::new(4);
    let (namespace, keys) = (net.cluster.namespace, [0, 1, 2, 3].map(|index| net.setups[index].key));
    for index in [0, 2, 3] {
        let answer = move |client| {
            witness(client, namespace, keys[index], frames::late_notarization(&namespace, keys))
        };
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
