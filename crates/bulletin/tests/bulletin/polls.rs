//! What gateways are shown, and take for the present, when members or relays fail.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bulletin::{Block, Cluster, Preset, Reader, Timing, block_at};
use follower::Doubt;
use tokio::net::TcpStream;

use crate::{
    frames::{self, ASK_HEAD, HEAD, RECORD},
    load::{eventually, until, waive},
    members::{Members, Node},
    restarts::{append, wipe, without},
    testnet::{
        Setup, Testnet,
        relay::{self, Route},
    },
};

const ANSWERS: u8 = 0x8e;

async fn started(mut net: Testnet) -> (Testnet, Members) {
    let mut members = Members::of(&mut net);
    net.start_all();
    members.start_all(&net.cluster).await;
    (net, members)
}

/// The cluster as seen by a node all of whose calls take this route.
fn by(route: &Route, cluster: &Cluster) -> Cluster {
    let mut cluster = cluster.clone();
    cluster.replicas.iter_mut().for_each(|replica| route.divert(&mut replica.client_address));
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_shown_or_read_while_fewer_than_t_members_run() {
    let mut net = Testnet::new(4);
    let mut members = Members::of(&mut net);
    members.start_all(&net.cluster).await;
    members.stop(0);
    net.start_all();
    let gateway = members.gateway(&net.cluster).await;
    waive(&net, &[0, 1, 2, 3], "signer s0").await;
    let confirmed = members.confirm_an_entry(&gateway, &net.cluster).await.len() as u64;
    assert!(eventually("a read", gateway.progress.present()).await.0 >= confirmed);

    members.stop(1);
    let too_few = Some(Doubt::TooFew { answered: 2, needed: 3 });
    until("the gateway to say why", || gateway.progress.doubt() == too_few).await;
    let certified = append(&net.cluster).await.len() as u64;
    assert_eq!(gateway.present_within(3).await, None);
    assert!(gateway.last() < certified && !gateway.progress.is_caught_up());
    until("the others to go on reporting", || members.progress().all(|it| it.is_caught_up())).await;

    members.start(0, 0, &net.cluster).await;
    assert!(eventually("a read", gateway.progress.present()).await.0 >= certified);
    until("the gateway to be ready", || {
        gateway.progress.is_caught_up() && gateway.progress.doubt().is_none()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_give_the_whole_log_back_when_every_replica_is_wiped() {
    let (mut net, members) = started(Testnet::new(4)).await;
    let gateway = members.gateway(&net.cluster).await;
    let mut before = members.confirm_an_entry(&gateway, &net.cluster).await;
    for _ in 0..2 {
        net.kill_all();
        (0..4).for_each(|index| wipe(&net, index));
        net.start_all();
        let after = members.confirm_an_entry(&gateway, &net.cluster).await;
        assert!(after.starts_with(&before));
        before = after;
    }
    members.assert_one_history();
}

/// Passes all on, but spoils or swallows the members' answers.
async fn spoil(
    client: TcpStream,
    replica: String,
    swallows: bool,
    spoilt: Arc<AtomicUsize>,
) -> io::Result<()> {
    let (mut requests, mut to_client) = client.into_split();
    let (mut responses, mut to_replica) = TcpStream::connect(replica).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_replica).await });
    loop {
        let mut frame = frames::receive(&mut responses).await?;
        if frame[0] == ANSWERS {
            spoilt.fetch_add(1, Ordering::Relaxed);
            // The last byte of the position. The hash no longer fits it, but the gateway must not even compare.
            frame[40] ^= 1;
        }
        if frame[0] != ANSWERS || !swallows {
            frames::send(&mut to_client, &frame).await?;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_honest_relay_is_enough_and_lying_ones_confirm_nothing() {
    let (net, members) = started(Testnet::new(4)).await;
    let spoilt = Arc::<AtomicUsize>::default();
    let with_liars = |count| {
        let mut cluster = net.cluster.clone();
        for (index, replica) in cluster.replicas.iter_mut().enumerate().take(count) {
            let (address, spoilt) = (replica.client_address.clone(), Arc::clone(&spoilt));
            replica.client_address =
                relay::listen(move |client| spoil(client, address.clone(), index % 2 == 0, spoilt.clone()));
        }
        cluster
    };
    let (served, deceived) = (members.gateway(&with_liars(3)).await, members.gateway(&with_liars(4)).await);
    for _ in 0..5 {
        let confirmed = members.confirm_an_entry(&served, &net.cluster).await.len() as u64;
        assert!(eventually("a read", served.progress.present()).await.0 >= confirmed);
    }
    until("the lies to be told", || spoilt.load(Ordering::Relaxed) >= 20).await;
    assert_eq!((deceived.present_within(1).await, deceived.last()), (None, 0));
}

/// The votes of two replicas prove nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_reaches_only_two_replicas_catches_up_by_the_word_of_the_others() {
    let (net, mut members) = started(Testnet::new(4)).await;
    members.stop(3);
    members.start(3, 3, &without(&without(&net.cluster, 0), 1)).await;
    until("every member to catch up", || members.progress().all(|it| it.is_caught_up())).await;
    members.stop(0);
    let gateway = members.gateway(&net.cluster).await;
    let confirmed = members.confirm_an_entry(&gateway, &net.cluster).await.len() as u64;
    assert!(eventually("a read", gateway.progress.present()).await.0 >= confirmed);
}

/// A feed that ends with a block proves it only if the block has a certificate of its own. Not every block has.
async fn confirm_a_certified_block(net: &Testnet, members: &Members, gateway: &Node) -> Block {
    'blocks: loop {
        let block = members.confirm_an_entry(gateway, &net.cluster).await.pop().unwrap();
        for index in 0..4 {
            let mut reader = Reader::from_height(net.only(index), block.height);
            if eventually("a record", reader.next_record()).await.unwrap().certified().is_none() {
                continue 'blocks;
            }
        }
        return block;
    }
}

/// Here all four are back at an old anchor, where a gateway stands too. Their agreement must not pass for the present.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_have_not_caught_up_since_their_start_count_for_no_read() {
    let (net, mut members) = started(Testnet::new(4)).await;
    let first = members.gateway(&net.cluster).await;
    let old = confirm_a_certified_block(&net, &members, &first).await.height;
    members.confirm_an_entry(&first, &net.cluster).await;
    members.stop_all();

    let mut behind = net.cluster.clone();
    for (replica, setup) in behind.replicas.iter_mut().zip(net.setups.clone()) {
        replica.client_address = relay::listen(move |client| stand_at(old, client, setup.clone()));
    }
    for member in 0..4 {
        members.start(4 + member, member, &behind).await;
    }
    let gateway = members.gateway(&behind).await;
    until("all to stand at the old block", || {
        (4..8).all(|run| members.run(run).last() == old) && gateway.progress.newest().position().0 == old
    })
    .await;
    let none = Some(Doubt::TooFew { answered: 0, needed: 3 });
    until("the gateway to have the heads, and no answers", || gateway.progress.doubt() == none).await;
    assert_eq!(gateway.present_within(1).await, None);
}

/// More members are faulty than a poll can bear, and the heads bear them out. Only the replicas' votes tell of the later blocks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quorum_that_answers_with_an_old_block_makes_no_read_stale() {
    let (net, mut members) = started(Testnet::new(4)).await;
    let first = members.gateway(&net.cluster).await;
    let old = confirm_a_certified_block(&net, &members, &first).await;
    members.confirm_an_entry(&first, &net.cluster).await;
    members.stop_all();

    let (mut behind, height) = (net.cluster.clone(), old.height);
    for (replica, setup) in behind.replicas.iter_mut().zip(net.setups.clone()) {
        replica.client_address = relay::listen(move |client| stand_at(height, client, setup.clone()));
    }
    let _liars = [0, 1, 2].map(|member| members.stand_at(member, &old, &net.cluster));
    let gateway = members.gateway(&behind).await;
    until("the gateway to have their block", || gateway.last() == height).await;
    assert_eq!(gateway.present_within(3).await, None);

    // Nothing else was in the way: with no member left to contradict them, they are believed.
    let _last = members.stand_at(3, &old, &net.cluster);
    assert_eq!(eventually("a read", gateway.progress.present()).await.0, height);
}

/// A replica whose feed and head go no further than this height. Its highest vote is the true one.
async fn stand_at(height: u64, client: TcpStream, replica: Setup) -> io::Result<()> {
    let (mut requests, to_client) = client.into_split();
    let (mut responses, mut to_replica) =
        TcpStream::connect(replica.config.client_listen.unwrap()).await?.into_split();
    let to_client = tokio::sync::Mutex::new(to_client);
    let up = async {
        loop {
            let request = frames::receive(&mut requests).await?;
            if let [ASK_HEAD, challenge @ ..] = &request[..] {
                let mut head = [&[HEAD][..], &[0; 65]].concat();
                frames::sign_head(&mut head, &replica.cluster.namespace, challenge, &replica.key);
                frames::send(&mut *to_client.lock().await, &head).await?;
            } else {
                frames::send(&mut to_replica, &request).await?;
            }
        }
    };
    let down = async {
        loop {
            let frame = frames::receive(&mut responses).await?;
            if frame[0] != RECORD || frames::u64_at(&frame, 1) <= height {
                frames::send(&mut *to_client.lock().await, &frame).await?;
            }
        }
    };
    tokio::select! { error = up => error, error = down => error }
}

/// Its own log and the members' last answers agree, and are both of the past.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_is_cut_off_takes_nothing_for_the_present() {
    let ((net, members), route) = (started(Testnet::new(4)).await, Route::new(0));
    let (cut_off, other) =
        (members.gateway(&by(&route, &net.cluster)).await, members.gateway(&net.cluster).await);
    eventually("a read", cut_off.progress.present()).await;
    route.cut(true);
    let confirmed = members.confirm_an_entry(&other, &net.cluster).await.len() as u64;
    assert_eq!(cut_off.present_within(3).await, None);
    route.cut(false);
    assert!(eventually("a read", cut_off.progress.present()).await.0 >= confirmed);
}

/// No block can come while the replicas that would lead are waiting, and none is needed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_go_on_between_blocks_that_are_twenty_seconds_apart() {
    let mut net = Testnet::new(4);
    let timing = Timing {
        idle_interval_ms: 20_000,
        leader_timeout_ms: 21_000,
        view_timeout_ms: 22_000,
        ..Preset::default().timing()
    };
    net.setups.iter_mut().for_each(|setup| setup.config.timing = Some(timing));
    let (net, mut members) = started(net).await;
    let gateway = members.gateway(&net.cluster).await;
    let confirmed = members.confirm_an_entry(&gateway, &net.cluster).await.len() as u64;
    members.stop(0);

    let mut silent_for = std::time::Duration::ZERO;
    while silent_for.as_secs() < 17 {
        assert!(gateway.present_within(10).await.is_some_and(|position| position >= confirmed));
        silent_for = gateway.progress.stalled_for().unwrap_or_default();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    until("every node to count as caught up, with no new block", || {
        let mut nodes = members.progress().chain([&gateway.progress]);
        nodes.all(|it| it.is_caught_up() && it.stalled_for().is_some())
    })
    .await;
}

/// Replica 0 leads, and each of its blocks comes a little too early for replica 1, whose vote it needs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proposal_that_is_early_for_a_voters_clock_gets_its_vote_once_it_is_not() {
    let mut net = Testnet::new(2);
    let skew_ms = Preset::default().timing().max_clock_skew_ms;
    net.setups[0].clock_skew_ms = skew_ms as i64 + 100;
    net.start_all();
    let is_led_by_the_fast_clock = async {
        for height in 1.. {
            let block = block_at(net.cluster.clone(), height).await.unwrap();
            if block.timestamp_ms > service::now_ms() {
                assert!(block.timestamp_ms <= service::now_ms() + skew_ms, "it was voted for too early");
                return;
            }
        }
    };
    eventually("a block of the fast replica", is_led_by_the_fast_clock).await;
}
