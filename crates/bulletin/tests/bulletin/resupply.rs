//! Giving an emptied replica its blocks back, beside a holder that does so as slowly as it may.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

use bulletin::{Certified, Cluster, Holder, Holding, Reader, Record, block_at, keep_offering};

use crate::{
    load::{eventually, started, until},
    restarts::wipe,
};

const BLOCKS: usize = 200;

/// Holds one log, and hands its records over with a pause before each.
pub struct Fixed {
    holding: Holding,
    log: Vec<Record>,
    pause: Duration,
    given: AtomicUsize,
}

impl Fixed {
    pub fn new(cluster: &Cluster, newest: Certified, log: &[Record], pause: Duration) -> Arc<Self> {
        let holding = Holding { volume: 0, cluster: cluster.clone(), newest, may_be_dead: false };
        Arc::new(Self { holding, log: log.to_vec(), pause, given: AtomicUsize::new(0) })
    }

    pub async fn offer(self: Arc<Self>) -> Infallible {
        keep_offering(self).await
    }
}

impl Holder for Fixed {
    fn holdings(&self) -> Vec<Holding> {
        vec![self.holding.clone()]
    }

    fn records(&self, _volume: u64, from: u64) -> impl Iterator<Item = Record> {
        self.log.iter().skip(from as usize - 1).cloned().inspect(|_| {
            thread::sleep(self.pause);
            self.given.fetch_add(1, Ordering::Relaxed);
        })
    }

    fn is_live(&self) -> bool {
        false
    }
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
    let [liar, holder] =
        [200, 0].map(|ms| Fixed::new(&cluster, newest.clone(), &log, Duration::from_millis(ms)));
    let honest = async {
        until("the liar to have its turn", || liar.given.load(Ordering::Relaxed) > 2).await;
        Arc::clone(&holder).offer().await
    };
    tokio::select! {
        never = Arc::clone(&liar).offer() => match never {},
        never = honest => match never {},
        last = eventually("the last block", block_at(cluster.clone(), newest.height)) => {
            assert_eq!(last.unwrap().hash, newest.hash);
        }
    }
    assert!(holder.given.load(Ordering::Relaxed) > 0, "the liar has set the pace of the whole log");
}
