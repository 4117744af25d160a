//! Accidents on the replicas' hosts.

use std::{fs, time::Duration};

use tokio::{
    io::AsyncReadExt,
    net::{TcpSocket, TcpStream},
    time::{sleep, timeout},
};

use crate::{
    load::{Load, eventually, until, until_voting},
    testnet::Testnet,
    witnesses::append,
};

async fn start(net: &mut Testnet) -> Load {
    net.start_all();
    for index in net.running() {
        until_voting(net, index, 1).await;
    }
    Load::start(&net.cluster).await
}

/// No two clocks are ever wrong together.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_vote_again_once_their_clocks_are_put_right() {
    let mut net = Testnet::new(4).on_faulty_hosts();
    let load = start(&mut net).await;
    for index in 0..4 {
        net.set_clock(index, 3_600);
        sleep(Duration::from_secs(1)).await;
        load.flows(10).await;
        net.set_clock(index, 0);
        load.flows(10).await;
    }
    load.check(&net).await;
}

/// Each replica keeps asking its mirrors for blocks, and here one of its peers has such a name too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_whose_lookups_never_end_hold_up_no_entry() {
    let mut net = Testnet::new(4).on_faulty_hosts();
    let load = start(&mut net).await;
    for setup in &mut net.setups[..3] {
        setup.cluster.mirrors = (0..16).map(|number| format!("mirror-{number}.dead:7000")).collect();
        let replica = &mut setup.cluster.replicas[3];
        (replica.peer_address, replica.client_address) = ("b3.dead:7000".into(), "b3.dead:7001".into());
    }
    for index in 0..3 {
        net.kill(index);
        net.start(index);
        until_voting(&net, index, 2).await;
    }
    net.kill(3);
    for _ in 0..10 {
        sleep(Duration::from_secs(1)).await;
        load.flows(10).await;
    }
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_with_a_damaged_file_recovers_or_names_its_folder() {
    let mut net = Testnet::new(1);
    drop(start(&mut net).await);
    net.kill(0);
    for file in fs::read_dir(net.data_dir(0).join("engine/0-marshal-application-metadata")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        bytes[0] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    net.start(0);
    let has_panicked = || net.log(0).contains("panicked");
    let has_recovered = || net.log(0).matches("voting").count() > 1;
    let names_its_folder = || net.log(0).contains(net.data_dir(0).to_str().unwrap());
    until("the replica to speak", || has_panicked() || has_recovered() || names_its_folder()).await;
    assert!(!has_panicked(), "the replica neither recovers nor names its folder");
    assert_eq!(eventually("it to exit", net.exit_code(0)).await, Some(1));

    // The runbook's remedy.
    fs::rename(net.data_dir(0).join("engine"), net.path("damaged")).unwrap();
    net.start(0);
    append(&net.cluster).await;
}

/// A connection that is accepted and dropped at once can already fail in `connect`.
fn unless_dropped(connected: std::io::Result<TcpStream>) -> Option<TcpStream> {
    use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
    match connected {
        Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset) => None,
        other => Some(other.unwrap()),
    }
}

/// The engine has room for 64 handshakes, and gives each 2 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a stranger has filled the peer port")]
async fn known_bug_40_idle_connections_from_one_stranger_leave_room_for_the_replicas() {
    let mut net = Testnet::new(1);
    drop(start(&mut net).await);
    let port = net.cluster.replicas[0].peer_address.parse().unwrap();
    for _ in 0..10 {
        let mut idle = Vec::new();
        for _ in 0..64 {
            let stranger = TcpSocket::new_v4().unwrap();
            stranger.bind(([127, 9, 9, 9], 0).into()).unwrap();
            idle.extend(unless_dropped(stranger.connect(port).await));
        }
        let is_turned_away = match unless_dropped(TcpStream::connect(port).await) {
            Some(mut call) => timeout(Duration::from_secs(1), call.read_u8()).await.is_ok(),
            None => true,
        };
        assert!(!is_turned_away, "a stranger has filled the peer port");
    }
}
