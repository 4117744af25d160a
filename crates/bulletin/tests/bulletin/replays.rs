//! The network stops one client's news, and may repeat or alter what the replicas told it. No replica lies.

use std::{
    fs, io,
    sync::{Arc, Mutex},
    time::Duration,
};

use bulletin::{Cluster, Reader};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::timeout};

use crate::{
    frames::{self, APPEND, ASK_HEAD, FINAL, HEAD, HELLO},
    load::{started, until, until_voting},
    testnet::relay,
};

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    /// Passes on everything.
    #[default]
    Open,
    /// Passes on no block, and waits for a starting replica's marker, which follows its first survey. Then it cuts,
    /// or repeats.
    Ambush { repeats: bool },
    /// Closes every connection.
    Cut,
    /// Answers each question for a head with the last true answer, and passes on nothing.
    Repeats,
    /// Passes on everything, but spoils a marker, and says that it is final in the first block.
    Forges,
}

#[derive(Default)]
struct Tap {
    mode: Mode,
    heads: [Option<Vec<u8>>; 4],
}

type Shared = Arc<Mutex<Tap>>;

/// Puts a tap on the way to these replicas.
fn tap(cluster: &mut Cluster, replicas: usize, mode: Mode) -> Shared {
    let tap = Arc::new(Mutex::new(Tap { mode, ..Tap::default() }));
    for (index, replica) in cluster.replicas[..replicas].iter_mut().enumerate() {
        let (tap, address) = (tap.clone(), replica.client_address.clone());
        replica.client_address =
            relay::listen(move |client| serve(tap.clone(), index, client, address.clone()));
    }
    tap
}

async fn serve(tap: Shared, index: usize, client: TcpStream, replica: String) -> io::Result<()> {
    let (mut requests, mut to_client) = client.into_split();
    let (mut responses, mut to_replica) = TcpStream::connect(replica).await?.into_split();
    let up = async {
        loop {
            let request = frames::receive(&mut requests).await?;
            let mode = tap.lock().unwrap().mode;
            match (mode, request[0]) {
                (Mode::Cut, _) => return Ok(()),
                (Mode::Forges, APPEND) => {
                    let spoilt = frames::append(frames::u64_at(&request, 1), b"no marker");
                    to_replica.write_all(&spoilt).await?;
                }
                (Mode::Open | Mode::Forges, _) | (_, HELLO | ASK_HEAD) => {
                    frames::send(&mut to_replica, &request).await?
                }
                (Mode::Ambush { repeats }, APPEND) => {
                    tap.lock().unwrap().mode = if repeats { Mode::Repeats } else { Mode::Cut };
                }
                _ => {}
            }
        }
    };
    let down = async {
        loop {
            let response = frames::receive(&mut responses).await?;
            let told = {
                let Tap { mode, heads } = &mut *tap.lock().unwrap();
                match (*mode, response[0]) {
                    (Mode::Repeats, HEAD) => heads[index].clone(),
                    (Mode::Repeats | Mode::Cut, _) => None,
                    (Mode::Forges, FINAL) => Some([&response[..9], &1_u64.to_be_bytes()].concat()),
                    (_, HEAD) => Some(heads[index].insert(response).clone()),
                    _ => Some(response),
                }
            };
            if let Some(told) = told {
                frames::send(&mut to_client, &told).await?;
            }
        }
    };
    tokio::select! { end = up => end, end = down => end }
}

/// A gateway would otherwise go on handing out the address of an epoch that has long retired.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_answers_do_not_pass_for_the_present() {
    let (net, load) = started(4).await;
    let mut cluster = net.cluster.clone();
    let tap = tap(&mut cluster, 4, Mode::Open);
    let mut reader = Reader::new(cluster.clone(), None);
    let progress = reader.progress();
    tokio::spawn(async move { while reader.next().await.is_ok() {} });
    until("the reader to catch up", || progress.is_caught_up()).await;

    tap.lock().unwrap().mode = Mode::Repeats;
    load.flows(10).await;
    let believed = timeout(Duration::from_secs(2), Reader::live_height(cluster)).await;
    assert!(believed.is_err(), "the log is at {}, and was taken to end at {believed:?}", load.height());
    until("the reader to doubt", || !progress.is_caught_up()).await;
}

async fn a_wiped_replica_does_not_vote(repeats: bool) {
    let (mut net, load) = started(4).await;
    net.kill(3);
    fs::remove_dir_all(net.data_dir(3)).unwrap();
    let tap = tap(&mut net.setups[3].cluster, 3, Mode::Ambush { repeats });
    net.start(3);
    until("the ambush", || matches!(tap.lock().unwrap().mode, Mode::Cut | Mode::Repeats)).await;
    // Beyond the 4.5 s after which it asks whether the log stands still, and the 4.5 s that it waits for answers.
    tokio::time::sleep(Duration::from_secs(12)).await;
    load.flows(10).await;
    assert_eq!(net.log(3).matches("voting").count(), 1, "it voted while the log went on without it");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_does_not_take_silence_for_a_standstill() {
    a_wiped_replica_does_not_vote(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_does_not_take_old_answers_for_a_standstill() {
    a_wiped_replica_does_not_vote(true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_takes_nobodys_word_that_its_marker_is_final() {
    let (mut net, load) = started(4).await;
    net.kill(3);
    fs::remove_dir_all(net.data_dir(3)).unwrap();
    let tap = tap(&mut net.setups[3].cluster, 3, Mode::Forges);
    net.start(3);
    until("its first survey", || tap.lock().unwrap().heads.iter().flatten().count() == 3).await;
    load.flows(80).await;
    assert_eq!(net.log(3).matches("voting").count(), 1, "it voted with no marker on the log");
    tap.lock().unwrap().mode = Mode::Open;
    until_voting(&net, 3, 2).await;
}
