//! What a signer [offers](bulletin::keep_offering) the replicas: every volume of which it has records.

use bulletin::{Certified, Holder, Holding, Record};
use tokio::sync::watch;

use super::Records;
use crate::{Federation, sight::Sight};

pub(crate) struct Giver {
    pub federation: Federation,
    pub records: Records,
    pub sight: watch::Receiver<Sight>,
}

impl Holder for Giver {
    fn holdings(&self) -> Vec<Holding> {
        let (newest, volumes) = (self.records.newest.lock().clone(), self.federation.volumes());
        let holding = |(volume, newest): (u64, Certified)| {
            let cluster = self.federation.cluster_of(volumes.get(volume as usize)?);
            Some(Holding { volume, cluster, newest, may_be_dead: false })
        };
        newest.into_iter().filter_map(holding).collect()
    }

    fn records(&self, volume: u64, from: u64) -> impl Iterator<Item = Record> {
        self.records.read(volume, from)
    }

    fn is_live(&self) -> bool {
        self.sight.borrow().is_live()
    }
}
