//! The network stops one client's news, and may repeat or alter what the replicas told it. No replica lies.

use std::{
    fs, io,
    sync::{Arc, Mutex},
    time::Duration,
};

use bulletin::{Cluster, Reader};
use tokio::{net::TcpStream, time::timeout};

use crate::{
    frames::{self, ASK_HEAD, HEAD, HELLO, RECORD},
    load::{started, until, until_voting},
    testnet::relay,
};

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    /// Passes on everything.
    #[default]
    Open,
    /// Passes on no block, and waits for the end of a starting replica's first survey. Then it cuts, or repeats.
    Ambush { repeats: bool },
    /// Closes every connection.
    Cut,
    /// Answers each question for a head with the last true answer, and passes on nothing.
    Repeats,
    /// Holds back the blocks that are stamped after this time.
    Withholds { after_ms: u64 },
}

#[derive(Default)]
struct Tap {
    mode: Mode,
    heads: [Option<Vec<u8>>; 4],
    /// How many connections were closed after one question, as only a survey's are.
    surveyed: usize,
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
        let mut heads_asked = 0;
        while let Ok(request) = frames::receive(&mut requests).await {
            let mode = tap.lock().unwrap().mode;
            heads_asked += usize::from(request[0] == ASK_HEAD);
            match (mode, request[0]) {
                (_, HELLO) => frames::send(&mut to_replica, &request).await?,
                (Mode::Cut, _) => return Ok(()),
                (Mode::Open | Mode::Withholds { .. }, _) | (_, ASK_HEAD) => {
                    frames::send(&mut to_replica, &request).await?
                }
                _ => {}
            }
        }
        let Tap { mode, surveyed, .. } = &mut *tap.lock().unwrap();
        *surveyed += usize::from(heads_asked == 1);
        if let (Mode::Ambush { repeats }, 3) = (*mode, *surveyed) {
            *mode = if repeats { Mode::Repeats } else { Mode::Cut };
        }
        Ok(())
    };
    let down = async {
        loop {
            let response = frames::receive(&mut responses).await?;
            let is_withheld = || match tap.lock().unwrap().mode {
                Mode::Withholds { after_ms } => {
                    response[0] == RECORD && frames::u64_at(&response, 9) > after_ms
                }
                _ => false,
            };
            until("the tap to open", || !is_withheld()).await;
            let told = {
                let Tap { mode, heads, .. } = &mut *tap.lock().unwrap();
                match (*mode, response[0]) {
                    (Mode::Repeats, HEAD) => heads[index].clone(),
                    (Mode::Repeats | Mode::Cut, _) => None,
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

/// Clocks may differ, so a block with such a stamp could be from before the start, and the next view one that it voted in.
async fn a_wiped_replica_waits_for_a_block_from_after_its_start(clock_skew_ms: i64) {
    let (mut net, load) = started(4).await;
    net.kill(3);
    fs::remove_dir_all(net.data_dir(3)).unwrap();
    // The newest block is what a replica with a slow clock goes by, and an idle log's may be a few tenths of a second old.
    let after_ms = service::now_ms() + if clock_skew_ms == 0 { 2_000 } else { 1_000 };
    let tap = tap(&mut net.setups[3].cluster, 3, Mode::Withholds { after_ms });
    net.setups[3].clock_skew_ms = clock_skew_ms;
    net.start(3);
    until("its first survey", || tap.lock().unwrap().heads.iter().flatten().count() == 3).await;
    until("the blocks to be withheld", || service::now_ms() > after_ms).await;
    load.flows(80).await;
    assert_eq!(net.log(3).matches("voting").count(), 1, "it voted with no proof that the view was new");
    tap.lock().unwrap().mode = Mode::Open;
    until_voting(&net, 3, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_takes_no_block_for_new_that_could_be_from_before_its_start() {
    a_wiped_replica_waits_for_a_block_from_after_its_start(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_whose_clock_was_rolled_back_too() {
    a_wiped_replica_waits_for_a_block_from_after_its_start(-3_600_000).await;
}
