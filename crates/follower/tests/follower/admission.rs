//! What gets on to the log, and what a follower does with junk that should not have.

use bulletin::{Class, Limits, Sighting};
use federation::{Event, Statement};
use futures::future::join_all;
use replica::{admit, admit_all};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
};

use crate::{
    member::Member,
    site::{Site, patiently, unconfirmed, until},
};

fn forged(mut entry: Vec<u8>) -> Vec<u8> {
    entry[40] ^= 1;
    entry
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_fresh_well_signed_entries_of_known_keys_are_admitted() {
    let (site, stranger) = (Site::new(), Member::new("stranger"));
    site.start_replica();
    let state = site.make_key(&site.founder).await;
    let judge = |entry: &[u8]| admit(&state, entry).map(|admitted| admitted.class).map_err(|no| no.permanent);
    let approval = |author| Statement::Approve(*state.id()).seal(&state, author);
    let request = site.request(&site.depositor);

    assert_eq!(judge(&request), Ok(Class::Doubtful), "the vault is empty");
    assert_eq!(judge(&approval(&site.founder.custodian)), Ok(Class::Control));
    assert_eq!(judge(&forged(request.clone())), Err(true));
    assert_eq!(judge(b"junk"), Err(true));
    assert_eq!(judge(&site.request(&stranger.identity)), Err(false), "its deposit may be in the next block");
    assert_eq!(judge(&approval(&site.depositor)), Err(false));

    // Among many, each gets its own verdict: with a forgery, which fails their joint check, and without.
    for odd in [b"junk".to_vec(), site.request(&stranger.identity), forged(request.clone())] {
        let mut entries = vec![&request[..]; 100];
        (entries[3], entries[50]) = (&odd, &odd);
        let singly: Vec<_> = entries.iter().map(|entry| admit(&state, entry)).collect();
        assert_eq!(admit_all(&state, &entries), singly);
    }

    // Through the running replica: a copy from the public log is turned away once its follower has the original.
    patiently(site.writer.append(request.clone())).await.unwrap();
    patiently(async { while site.writer.append(request.clone()).await.is_ok() {} }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn junk_among_many_entries_is_skipped_and_their_order_is_kept() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    site.make_key(&site.founder).await;
    let entries = (0..900).map(|index| match (index % 3, site.request(&site.depositor)) {
        (0, request) => request,
        (1, request) => forged(request),
        (_, request) => request[..=index % request.len() / 2].to_vec(),
    });
    let heights = patiently(join_all(entries.map(|entry| site.writer.append(entry)))).await;
    let end = heights.into_iter().map(Result::unwrap).max().unwrap();

    let (mut reader, mut logged) = (bulletin::Reader::new(site.federation.cluster(), None), Vec::new());
    for _ in 0..end {
        for bytes in reader.next().await.unwrap().entries {
            if let Ok(entry) = federation::Entry::open(&bytes, &site.federation.genesis.id)
                && let federation::Body::Request(request) = entry.body()
                && !logged.contains(&request.id)
            {
                logged.push(request.id);
            }
        }
    }
    let mut decided = Vec::new();
    let refused =
        |event: &Event| if let Event::Refused { request, .. } = event { Some(request.id) } else { None };
    let done = |update: &follower::Update| {
        decided.extend(update.events.iter().filter_map(refused));
        update.state.position().0 == end
    };
    until(&mut site.follow(unconfirmed()).await, done).await.unwrap();
    assert_eq!((decided.len(), &decided), (300, &logged));
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crowd_of_addresses_that_holds_a_replicas_connections_keeps_none_of_our_own_out() {
    let site = Site::new();
    site.start_replica_with(Some(Limits { connections: 16, ..Limits::default() }));
    site.make_key(&site.founder).await;
    let (cluster, mut crowd) = (&site.federation.cluster(), Vec::new());
    let hello_and_ask_head =
        [&[0, 0, 0, 34, 1, 1], &cluster.namespace[..], &[0, 0, 0, 17], &[3; 17]].concat();
    for host in 1..=17 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 1, host], 0).into()).unwrap();
        let mut stream = socket.connect(cluster.replicas[0].client_address.parse().unwrap()).await.unwrap();
        let _ = stream.write_all(&hello_and_ask_head).await;
        let mut answer = [0; 5];
        let _ = patiently(stream.read_exact(&mut answer)).await;
        crowd.push((answer[4] == 0x82, stream));
    }
    assert!(crowd[0].0 && !crowd[16].0, "the crowd has taken every connection that it can");
    assert_eq!(cluster.sight(&cluster.replicas[0]).await, Sighting::Ours);
}
