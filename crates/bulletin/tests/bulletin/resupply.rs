//! Giving an emptied replica its blocks back, beside a holder that does so as slowly as it may.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bulletin::{Reader, Record, block_at};
use tokio::{sync::mpsc, time::sleep};

use crate::{
    load::{eventually, started, until},
    restarts::wipe,
};

const BLOCKS: usize = 200;

/// Hands over the records from this height on, with a pause before each, and counts them.
fn hand_over(log: &[Record], from: u64, pause: Duration, count: &Arc<AtomicUsize>) -> mpsc::Receiver<Record> {
    let ((sender, receiver), count) = (mpsc::channel(1), Arc::clone(count));
    let records = log[from as usize - 1..].to_vec();
    tokio::spawn(async move {
        for record in records {
            sleep(pause).await;
            sender.send(record).await.ok()?;
            count.fetch_add(1, Ordering::Relaxed);
        }
        Some(())
    });
    receiver
}

/// The liar's blocks are true, and come often enough to keep the replica's head moving.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_drips_its_blocks_keeps_no_other_from_giving_them() {
    let (mut net, load) = started(4).await;
    let (mut reader, mut log) = (Reader::new(net.cluster.clone(), None), Vec::<Record>::new());
    while log.len() < BLOCKS || log.last().unwrap().certified().is_none() {
        log.push(eventually("a block", reader.next_record()).await.unwrap());
    }
    drop((reader, load));
    net.kill_all();
    wipe(&net, 0);
    net.start(0);

    let (newest, cluster) = (log.last().unwrap().certified().unwrap(), net.only(0));
    let [dripped, given] = [(); 2].map(|()| Arc::<AtomicUsize>::default());
    let drip = |from| hand_over(&log, from, Duration::from_millis(200), &dripped);
    let honest = async {
        until("the liar to have its turn", || dripped.load(Ordering::Relaxed) > 2).await;
        cluster.resupply(&newest, || false, |from| hand_over(&log, from, Duration::ZERO, &given)).await
    };
    tokio::select! {
        never = cluster.resupply(&newest, || false, drip) => match never {},
        never = honest => match never {},
        last = eventually("the last block", block_at(cluster.clone(), newest.height)) => {
            assert_eq!(last.unwrap().hash, newest.hash);
        }
    }
    assert!(given.load(Ordering::Relaxed) > 0, "the liar has set the pace of the whole log");
}
