//! What a replica [offers](bulletin::keep_offering) from its archive: the volumes from before its time that it has pruned, or never
//! copied. Replicas that come back from backups of those have not heard of it, and would begin a rival log.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use bulletin::{Cluster, Holder, Holding, Record, export};
use follower::Federation;
use tokio::{sync::watch, time::sleep};

use crate::copies::Stock;

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(super) struct Offers {
    federation: Federation,
    stock: Arc<Stock>,
    holdings: watch::Sender<BTreeMap<u64, Holding>>,
}

impl Offers {
    pub fn new(federation: Federation, stock: Arc<Stock>) -> Arc<Self> {
        Arc::new(Self { federation, stock, holdings: watch::Sender::default() })
    }

    /// Notes the end of each verified file, before its volume can be pruned. It blocks, so it needs a thread of its own.
    ///
    /// In a volume that lists `key` this replica is a witness. One that a cut has ended may go on with dropped blocks.
    pub async fn keep_current(&self, key: &[u8; 32]) -> Infallible {
        let Self { federation, stock, holdings } = self;
        loop {
            let sound = stock.inventory.sound();
            for volume in federation.volumes().iter().filter(|it| sound.contains(it.number)) {
                let is_new = !holdings.borrow().contains_key(&volume.number);
                if is_new
                    && volume.replicas.iter().all(|it| it.key != *key)
                    && federation.cut_of(volume).is_none()
                {
                    let (cluster, number) =
                        (Cluster { mirrors: Vec::new(), ..federation.cluster_of(volume) }, volume.number);
                    let Ok(newest) = export::last_certified(&cluster, &federation.archive_path(volume))
                    else {
                        continue;
                    };
                    let holding = Holding { volume: number, cluster, newest, may_be_dead: false };
                    holdings.send_modify(|all| drop(all.insert(number, holding)));
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Holder for Offers {
    /// Its own copies are offered anyway.
    fn holdings(&self) -> Vec<Holding> {
        let whole = self.stock.holdings().whole;
        self.holdings.borrow().values().filter(|it| !whole.contains(&it.volume)).cloned().collect()
    }

    fn records(&self, volume: u64, from: u64) -> impl Iterator<Item = Record> {
        let open = |volume: &Arc<federation::Volume>| {
            let (cluster, path) = (self.federation.cluster_of(volume), self.federation.archive_path(volume));
            let mut blocks = export::read(&cluster, &path).ok()?;
            blocks.pass_over(from.saturating_sub(1)).ok().map(|()| blocks.records())
        };
        self.federation.volumes().get(volume as usize).and_then(open).into_iter().flatten()
    }

    fn is_live(&self) -> bool {
        self.stock.status.wait().keeps_up()
    }
}
