//! Malformed, oversized and flooding input.

use std::time::{Duration, Instant};

use bulletin::{MAX_ENTRY_BYTES, Writer};
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::watch,
    task::JoinSet,
};

use crate::{
    frames::{self, APPEND, ASK_HEAD, ERROR, FOLLOW, HEAD, REFUSED, append, framed, hello},
    load::{eventually, read, started, until_all_vote},
    testnet::{NOWHERE, Testnet},
};

async fn connect(net: &Testnet, index: usize) -> TcpStream {
    eventually("a replica to listen", async {
        loop {
            match TcpStream::connect(&net.cluster.replicas[index].client_address).await {
                Ok(stream) => return stream,
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    })
    .await
}

async fn error_for(mut stream: TcpStream, bytes: &[u8]) -> String {
    stream.write_all(bytes).await.unwrap();
    let frame = eventually("an error", frames::receive(&mut stream)).await.unwrap();
    assert_eq!(frame[0], ERROR);
    String::from_utf8(frame[1..].to_vec()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_requests_get_an_error_and_harm_nothing() {
    let (net, load) = started(4).await;
    let greeted = |request: &[u8]| [&hello(&net.cluster.namespace), request].concat();
    let cases = [
        (hello(&[8; 32]), "namespace"),
        (append(1, b"before the hello"), "hello"),
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "too big"),
        (greeted(&(MAX_ENTRY_BYTES as u32 + 14).to_be_bytes()), "too big"),
        (greeted(&framed(&[])), "cut short"),
        (greeted(&framed(&[0x7f])), "unknown request"),
        (greeted(&framed(&[APPEND, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 9, 1])), "out of range"),
        (greeted(&framed(&[FOLLOW; 10])), "after the last field"),
    ];
    for (request, expected) in cases {
        let error = error_for(connect(&net, 0).await, &request).await;
        assert!(error.contains(expected), "{error:?} does not say {expected:?}");
    }

    let mut rng = StdRng::seed_from_u64(3);
    for round in 0..400 {
        let mut noise: Vec<u8> = (0..rng.gen_range(1..64)).map(|_| rng.r#gen()).collect();
        noise[0] %= 5;
        let _ = connect(&net, round % 4).await.write_all(&greeted(&framed(&noise))).await;
        let mut peer = TcpStream::connect(&net.cluster.replicas[round % 4].peer_address).await.unwrap();
        let _ = peer.write_all(&noise).await;
    }
    for height in [0, u64::MAX] {
        let follow = framed(&[&[FOLLOW][..], &height.to_be_bytes()].concat());
        connect(&net, 0).await.write_all(&greeted(&follow)).await.unwrap();
    }
    let refused = eventually("a refusal", Writer::new(net.cluster.clone()).append("never: this")).await;
    assert_eq!(refused.unwrap_err().reason, "not welcome");
    load.flows(10).await;
    load.check(&net).await;
}

/// Asks for the head, which a replica that has seated the client always answers.
async fn is_served(net: &Testnet, stream: &mut TcpStream) -> bool {
    let _ = stream.write_all(&[hello(&net.cluster.namespace), framed(&[ASK_HEAD; 17])].concat()).await;
    eventually("an answer", frames::receive(stream)).await.is_ok_and(|frame| frame[0] == HEAD)
}

/// A replica with 32 seats, and the connections from 127.0.0.1 that have taken all of them.
async fn filled() -> (Testnet, Vec<TcpStream>) {
    let (mut net, mut held) = (Testnet::new(4), Vec::new());
    net.setups[0].config.limits.connections = 32;
    // Its own reader would take seats too.
    net.setups[0].cluster.replicas[0].client_address = NOWHERE.into();
    net.start(0);
    for _ in 0..32 {
        held.push(connect(&net, 0).await);
        assert!(is_served(&net, held.last_mut().unwrap()).await);
    }
    (net, held)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_connection_too_many_is_told_so() {
    let (net, _held) = filled().await;
    assert_eq!(error_for(connect(&net, 0).await, &[]).await, "too many connections");
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_that_holds_every_connection_gives_way_to_another_address() {
    let (net, _held) = filled().await;
    assert!(is_served(&net, &mut connect_from_afar(&net).await).await);
}

#[cfg(target_os = "linux")]
async fn connect_from_afar(net: &Testnet) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    socket.connect(net.setups[0].config.client_listen.unwrap()).await.unwrap()
}

/// A slower host only makes this pass more easily.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_address_has_one_ration_each_way_however_many_connections_it_opens() {
    const BYTES: usize = 100_000;
    const CONNECTIONS: usize = 20;
    let mut net = Testnet::new(4).with_budget(200_000);
    net.start_all();
    let height = eventually("an entry", Writer::new(net.only(0)).append(vec![1; BYTES])).await.unwrap();
    let follow = framed(&[&[FOLLOW][..], &height.to_be_bytes()].concat());
    let junk = append(1, &[&b"never:"[..], &[0; BYTES]].concat());
    for (request, answer_bytes) in [(follow, BYTES), (junk, 1)] {
        let exchange = async |_| {
            let mut stream = connect_from_afar(&net).await;
            stream.write_all(&[&hello(&net.cluster.namespace)[..], &request].concat()).await.unwrap();
            stream.read_exact(&mut vec![0; answer_bytes]).await.unwrap();
        };
        let started = Instant::now();
        eventually("the answers", join_all((0..CONNECTIONS).map(exchange))).await;
        let allowed = f64::from(512 << 10) + started.elapsed().as_secs_f64() * 3.1 * 200_000.0;
        assert!((CONNECTIONS * BYTES) as f64 <= allowed, "only {allowed} bytes were allowed");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_that_say_nothing_keep_nobody_out_and_drive_nobody_out() {
    let mut net = Testnet::new(4);
    net.setups[0].config.limits.connections = 32;
    net.start(0);
    let (mut seated, mut mute) = (connect(&net, 0).await, Vec::new());
    assert!(is_served(&net, &mut seated).await);
    for _ in 0..100 {
        mute.push(connect(&net, 0).await);
    }
    assert!(is_served(&net, &mut connect(&net, 0).await).await);
    seated.write_all(&framed(&[ASK_HEAD; 17])).await.unwrap();
    assert_eq!(eventually("a head", frames::receive(&mut seated)).await.unwrap()[0], HEAD);
}

/// Sends entries by `authors` authors without end, and publishes the reasons that they are refused for.
async fn flood(stream: TcpStream, namespace: [u8; 32], authors: u64, reasons: watch::Sender<Vec<String>>) {
    let (answers, mut requests) = stream.into_split();
    let listen = async {
        let mut answers = BufReader::new(answers);
        while let Ok(frame) = frames::receive(&mut answers).await {
            if frame[0] == REFUSED {
                assert_eq!(frame[9], 0, "a limit is no reason to give up for good");
                let reason = String::from_utf8(frame[10..].to_vec()).unwrap();
                reasons.send_if_modified(|all| (!all.contains(&reason)).then(|| all.push(reason)).is_some());
            }
        }
    };
    let send = async {
        requests.write_all(&hello(&namespace)).await.unwrap();
        for tag in 0.. {
            let entry = [&u64::to_be_bytes(tag)[..], &[(tag % authors) as u8; (16 << 10) - 8]].concat();
            requests.write_all(&append(tag, &entry)).await.unwrap();
            reasons.send_if_modified(|all| (tag == 1 << 16).then(|| all.push("a GiB".into())).is_some());
        }
    };
    tokio::join!(listen, send);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_is_refused_within_bounded_memory_and_control_entries_pass_it() {
    let mut net = Testnet::new(4);
    // Two replicas are no quorum, so nothing leaves their queues.
    net.start(0);
    net.start(1);
    let mut floods = JoinSet::new();
    for (index, authors, expected) in
        [(0, 1, "too much waiting"), (0, 64, "full"), (0, 64, "a GiB"), (1, 64, "full")]
    {
        let (reasons, mut heard) = watch::channel(Vec::new());
        floods.spawn(flood(connect(&net, index).await, net.cluster.namespace, authors, reasons));
        eventually(expected, heard.wait_for(|all| all.iter().any(|one| one.contains(expected))))
            .await
            .unwrap();
        floods.abort_all();
    }
    assert!(net.peak_memory_mib(0) < 200, "{} MiB", net.peak_memory_mib(0));

    // It is sent after 8 MiB of bulk at each replica, and must overtake nearly all of it.
    for index in 0..2 {
        let mut stream = connect(&net, index).await;
        let requests = [hello(&net.cluster.namespace), append(1, b"ctrl: urgent"), framed(&[ASK_HEAD; 17])];
        stream.write_all(&requests.concat()).await.unwrap();
        eventually("the entry to be queued", frames::receive(&mut stream)).await.unwrap();
    }
    net.start(2);
    until_all_vote(&net, &[0, 1, 2], 1).await;
    let height = eventually("room in the queue", Writer::new(net.only(0)).append("bulk")).await.unwrap();
    let log = read(net.cluster.clone(), height).await;
    let first = log.iter().flat_map(|block| &block.entries).next().unwrap();
    assert_eq!(first, "ctrl: urgent");
}
