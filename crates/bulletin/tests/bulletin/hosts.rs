//! Accidents on the replicas' hosts.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use bulletin::{
    Admission, AdmitAll, Admitted, Certified, Preset, Reader, Refusal, Replica, ReplicaKey, Timing,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{sleep, timeout},
};

use crate::{
    frames,
    load::{Load, eventually, until, until_voting},
    restarts::append,
    resupply::Fixed,
    testnet::{Setup, Testnet},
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

/// All four clocks take a false time from one source, and are put right.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_leap_of_every_clock_does_not_move_the_logs_time() {
    let mut net = Testnet::new(4).on_faulty_hosts();
    let load = start(&mut net).await;
    load.flows(10).await;
    (0..4).for_each(|index| net.set_clock(index, 7 * 86_400));
    sleep(Duration::from_secs(3)).await;
    (0..4).for_each(|index| net.set_clock(index, 0));
    load.flows(10).await;
    let log = load.check(&net).await;
    assert!(log.iter().all(|block| block.timestamp_ms <= service::now_ms()), "the log is in the future");
}

/// So it is when all the machines wake from five minutes of sleep.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_follows_a_leap_of_every_clock_that_lasts() {
    let mut net = Testnet::new(4).on_faulty_hosts();
    let load = start(&mut net).await;
    load.flows(10).await;
    (0..4).for_each(|index| net.set_clock(index, 300));
    let mut reader = Reader::new(net.cluster.clone(), None);
    eventually("a block with the new time", async {
        while reader.next().await.unwrap().timestamp_ms < service::now_ms() + 60_000 {}
    })
    .await;
    load.flows(10).await;
    load.check(&net).await;
}

/// One replica is dead, so the log stands still while another's machine sleeps for a week. The other two are restarted only
/// so that the week is no leap to them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_the_log_needs_believes_a_leap_to_the_others_time() {
    let mut net = Testnet::new(4).on_faulty_hosts();
    let load = start(&mut net).await;
    net.kill(3);
    load.flows(10).await;
    for index in [1, 2] {
        net.kill(index);
        net.set_clock(index, 7 * 86_400);
        net.start(index);
        until_voting(&net, index, 2).await;
    }
    net.set_clock(0, 7 * 86_400);
    load.flows(10).await;
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_doubts_its_clock_is_not_ready() {
    static AHEAD_MS: AtomicU64 = AtomicU64::new(0);
    let mut net = Testnet::new(4);
    let Setup { mut config, cluster, key, .. } = net.setups[0].clone();
    config.clock = || service::now_ms() + AHEAD_MS.load(Ordering::Relaxed);
    let replica = Replica::start(config, cluster, ReplicaKey::from_bytes(key), Arc::new(AdmitAll)).unwrap();
    let status = replica.status();
    (1..4).for_each(|index| net.start(index));
    for index in 1..4 {
        until_voting(&net, index, 1).await;
    }
    until("the replica to be ready", || status.keeps_up()).await;
    // With another one down, it has surely voted by its true clock.
    net.kill(3);
    let load = Load::start(&net.cluster).await;
    load.flows(10).await;
    net.start(3);
    until_voting(&net, 3, 2).await;
    load.flows(10).await;

    AHEAD_MS.store(7 * 86_400_000, Ordering::Relaxed);
    until("the replica to say that it is not ready", || !status.keeps_up()).await;
    load.flows(10).await;
    AHEAD_MS.store(0, Ordering::Relaxed);
    until("the replica to be ready again", || status.keeps_up()).await;
}

/// The syncs alone make each block older than two seconds before it is final, and a busy host only adds to that.
/// The long timeouts spare the test the wait for them to grow.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_catches_up_with_a_log_that_grows_on_slow_disks() {
    let mut net = Testnet::new(4).on_faulty_hosts();
    let long = Timing { leader_timeout_ms: 6_000, view_timeout_ms: 8_000, ..Preset::OneSite.timing() };
    net.setups.iter_mut().for_each(|setup| setup.config.timing = Some(long));
    drop(start(&mut net).await);
    let mut reader = Reader::new(net.cluster.clone(), None);
    let progress = reader.progress();

    net.slow_disks(300);
    // By then no head from the time of fast disks counts any more.
    let slow_from_ms = service::now_ms() + 4_000;
    while eventually("a block", reader.next()).await.unwrap().timestamp_ms < slow_from_ms {}
    let two_blocks = async {
        for _ in 0..2 {
            eventually("a slow block", reader.next()).await.unwrap();
        }
    };
    let caught_up = async {
        while !progress.is_caught_up() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    // One sync serves several blocks, so those two may be there already.
    tokio::select! {
        biased;
        () = caught_up => {}
        () = two_blocks => panic!("the log grows, but its reader is never caught up"),
    }

    // The two that are left still answer, and must not go on calling the log live.
    tokio::spawn(async move { while reader.next().await.is_ok() {} });
    (2..4).for_each(|index| net.kill(index));
    until("the reader to notice that the log stands still", || !progress.is_caught_up()).await;
}

/// Its engine works through views that the others have long left, each of which seems slow to it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_on_a_slow_disk_beside_quick_ones_is_not_live() {
    let mut net = Testnet::new(4).on_faulty_hosts();
    drop(start(&mut net).await);
    let mut link = TcpStream::connect(&net.cluster.replicas[3].client_address).await.unwrap();
    link.write_all(&frames::hello(&net.cluster.namespace)).await.unwrap();
    let mut is_live = async || {
        sleep(Duration::from_millis(100)).await;
        frames::send(&mut link, &[frames::ASK_HEAD; 17]).await.unwrap();
        frames::receive(&mut link).await.unwrap()[1] == 1
    };
    eventually("the replica to be live", async { while !is_live().await {} }).await;

    net.slow_disk(3, 500);
    let mut live_at = Instant::now();
    eventually("the replica to stay out of the count", async {
        while live_at.elapsed() < Duration::from_secs(20) {
            if is_live().await {
                live_at = Instant::now();
            }
        }
    })
    .await;
    net.slow_disk(3, 0);
    eventually("the replica to be live again", async { while !is_live().await {} }).await;
}

/// It must skip the views that became final without it. To sync for each of them takes minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_goes_on_once_it_needs_a_replica_whose_disk_has_long_been_slow() {
    let mut net = Testnet::new(4).on_faulty_hosts();
    let load = start(&mut net).await;
    net.slow_disk(0, 75);
    for _ in 0..8 {
        load.flows(100).await;
    }
    net.kill(3);
    load.flows(10).await;
    net.slow_disk(0, 0);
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
    for file in fs::read_dir(net.data_dir(0).join("engine/0-journal")).unwrap() {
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

async fn call_from(address: [u8; 4], port: SocketAddr) -> Option<TcpStream> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((address, 0).into()).unwrap();
    unless_dropped(socket.connect(port).await)
}

/// Whether the replica closes a call that was made at this time, before the 2 s that it gives to any handshake.
async fn is_turned_away(call: Option<TcpStream>, called: Instant) -> bool {
    let Some(mut call) = call else { return true };
    timeout(Duration::from_secs(1), call.read_u8()).await.is_ok() && called.elapsed() < Duration::from_secs(2)
}

/// There is room for 64 strangers' handshakes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_from_one_stranger_leave_room_for_the_replicas() {
    let mut net = Testnet::new(1);
    drop(start(&mut net).await);
    let port = net.cluster.replicas[0].peer_address.parse().unwrap();
    for _ in 0..10 {
        let mut idle = Vec::new();
        for _ in 0..64 {
            idle.extend(call_from([127, 9, 9, 9], port).await);
        }
        let (called, call) = (Instant::now(), call_from([127, 0, 0, 1], port).await);
        assert!(!is_turned_away(call, called).await, "a stranger has filled the peer port");
    }
}

struct KnowsLocalhost;

impl Admission for KnowsLocalhost {
    fn admit(&self, entry: &[u8]) -> Result<Admitted, Refusal> {
        AdmitAll.admit(entry)
    }

    fn knows(&self, address: IpAddr) -> bool {
        address == Ipv4Addr::LOCALHOST
    }
}

/// The crowd is in the replica's own subnet, and calls both before and after it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crowd_of_strangers_ends_no_handshake_from_a_known_address() {
    let net = Testnet::new(1);
    let Setup { config, cluster, key, .. } = net.setups[0].clone();
    let _replica =
        Replica::start(config, cluster, ReplicaKey::from_bytes(key), Arc::new(KnowsLocalhost)).unwrap();
    append(&net.cluster).await;
    let (port, mut idle) = (net.cluster.replicas[0].peer_address.parse().unwrap(), Vec::new());
    for host in 2..150 {
        idle.extend(call_from([127, 0, 0, host], port).await);
    }
    let (called, call) = (Instant::now(), call_from([127, 0, 0, 1], port).await);
    for host in 150..250 {
        idle.extend(call_from([127, 0, 0, host], port).await);
    }
    assert!(!is_turned_away(call, called).await, "a crowd has filled the peer port");
}

/// A host that has lost power closes no connection, and TCP may take minutes to learn that it is back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reminder_calls_again_when_a_replica_has_gone_silent() {
    let (mut cluster, listener) =
        (Testnet::new(1).cluster.clone(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    cluster.replicas[0].client_address = listener.local_addr().unwrap().to_string();
    let two_calls = async { (listener.accept().await.unwrap(), listener.accept().await.unwrap()) };
    tokio::select! {
        never = Fixed::new(&cluster, Certified::default(), &[], Duration::ZERO).offer() => match never {},
        _ = eventually("a second call", two_calls) => {}
    }
}
