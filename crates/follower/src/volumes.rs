//! Where the log's [volumes](federation::volume) are kept.
//!
//! Only a state can say what the next volume is, so a process knows as many as its [`Reader`](crate::Reader)s have reached.
//! They share that through the [`Federation`], for its writers and its replica to follow.

use std::{num::NonZeroU32, pin::pin, sync::Arc, time::Duration};

use bulletin::{Cluster, Hash, ReplicaInfo};
use federation::{Position, Rules, Volume, genesis::Replica};
use tokio::time::sleep;

use crate::{Error, Federation, filed::Filed, moved::Moved};

/// A volume that shows no life for this long may have ended.
const SEARCH_AFTER: Duration = Duration::from_secs(1);

impl Federation {
    /// The volumes that this process knows, by number.
    pub fn volumes(&self) -> Vec<Arc<Volume>> {
        self.volumes.borrow().clone()
    }

    /// The newest of them.
    pub fn volume(&self) -> Arc<Volume> {
        Arc::clone(self.volumes.borrow().last().expect("volume 0 is always known"))
    }

    /// The volume after this one, once it is known.
    pub async fn volume_after(&self, volume: &Volume) -> Arc<Volume> {
        let (mut volumes, next) = (self.volumes.subscribe(), volume.number as usize + 1);
        Arc::clone(&volumes.wait_for(|known| known.len() > next).await.expect("the sender is borrowed")[next])
    }

    /// Resolves once this volume is not the newest: it has ended, or was of a losing branch.
    pub async fn leaves(&self, volume: &Volume) {
        let is_another =
            |known: &Vec<Arc<Volume>>| known.last().is_some_and(|it| it.namespace != volume.namespace);
        let _ = self.volumes.subscribe().wait_for(is_another).await;
    }

    /// The last position of this volume, if it is known to have ended.
    pub fn end_of(&self, volume: &Volume) -> Option<Position> {
        Some(self.volumes.borrow().get(volume.number as usize + 1)?.base)
    }

    /// The newest known volume's bulletin.
    pub fn cluster(&self) -> Cluster {
        self.cluster_of(&self.volume())
    }

    /// A volume's bulletin, at the addresses that this node uses. The newest replicas keep a copy of it.
    pub fn cluster_of(&self, volume: &Volume) -> Cluster {
        let replicas = self.locate(volume);
        let mut mirrors = self.mirrors.clone();
        mirrors.extend(self.locate(&self.volume()).into_iter().map(|replica| replica.client_address));
        mirrors.retain(|mirror| replicas.iter().all(|replica| replica.client_address != *mirror));
        let bytes_per_s = u32::try_from(volume.log_bytes_per_s).ok().and_then(NonZeroU32::new);
        Cluster {
            namespace: volume.namespace.0,
            replicas,
            bytes_per_s: bytes_per_s.unwrap_or(NonZeroU32::MAX),
            mirrors: mirrors.into_iter().collect(),
            // Replicas that return from backups of such a volume run its release.
            takes_bare_certificates: volume.rules.0 < 4,
            epoch: self.epoch_under(volume.rules),
        }
    }

    /// The [epoch](Cluster::epoch) of the volumes that have these rules. It counts the upgrades to rules 5 or later. A release
    /// before those goes on voting in the next one's first volume until it hands over, and does not pass those votes on.
    pub fn epoch_under(&self, rules: Rules) -> u64 {
        rules.0.saturating_sub(self.genesis.charter.rules.0.max(4)).into()
    }

    fn locate(&self, volume: &Volume) -> Vec<ReplicaInfo> {
        let known = self.volumes.borrow();
        let locate = |card: &Replica| {
            let address =
                |moved: &Moved, own| moved.address_of(card, volume.number, &known).unwrap_or(own).clone();
            ReplicaInfo {
                name: card.name.clone(),
                key: card.key,
                peer_address: address(&self.peer_addresses, &card.peer_address),
                client_address: address(&self.client_addresses, &card.client_address),
            }
        };
        volume.replicas.iter().map(locate).collect()
    }

    /// Advice for each of the newest replicas for which this node has only the address of an earlier card.
    pub fn outdated_addresses(&self) -> Vec<String> {
        let (volume, known) = (self.volume(), self.volumes());
        let tables = [&self.client_addresses, &self.peer_addresses];
        let is_outdated =
            |card: &&Replica| tables.iter().any(|it| it.is_outdated_by(card, volume.number, &known));
        let advise = |Replica { name, .. }: &Replica| {
            format!(
                "the configured address of replica {name} is for an earlier card, and is not used. If its present card \
                 has moved too, give the address under \"{name}@{}\"",
                volume.number
            )
        };
        volume.replicas.iter().filter(is_outdated).map(advise).collect()
    }

    /// Takes in a trusted volume, if it is the next.
    pub fn learn(&self, volume: &Arc<Volume>) {
        let is_new = self.volumes.send_if_modified(|known| {
            let is_next = volume.number == known.len() as u64;
            known.extend(is_next.then(|| Arc::clone(volume)));
            is_next
        });
        if is_new {
            self.outdated_addresses().iter().for_each(|advice| tracing::warn!("{advice}"));
        }
    }

    /// Drops the later volumes, which were of a losing branch.
    pub(crate) fn forget_after(&self, volume: &Volume) {
        self.volumes.send_modify(|known| known.truncate(volume.number as usize + 1));
    }

    /// The hash of the block at a position in a known volume, once it is final.
    pub(crate) async fn hash_at(&self, position: Position) -> Result<Hash, Error> {
        let volumes = self.volumes();
        let volume = volumes.iter().rfind(|volume| volume.base < position).unwrap_or(&volumes[0]);
        if let Some(cut) = self.cut_of(volume).filter(|cut| cut.cut().position < position) {
            return Ok(cut.anchor(&self.genesis.id).hash);
        }
        let mut served = pin!(bulletin::block_at(self.cluster_of(volume), position.since(volume.base)));
        let Some(before) = position.0.checked_sub(1).map(Position) else { return Ok(served.await?.hash) };
        let mut file = Filed::open(self, volume, (before, None), false);
        loop {
            if let Some(block) = file.next().await? {
                return Ok(block.hash);
            }
            file.check_is_a_copy()?;
            tokio::select! {
                biased;
                more = file.has_more() => more?,
                block = &mut served => return Ok(block?.hash),
            }
        }
    }

    /// About how far the log goes now, which [may fall short](crate::Follower::reach_present). If the newest known volume has ended, this takes a replay to find the current one.
    pub async fn live_position(&self) -> Result<Position, Error> {
        let ask = async {
            loop {
                let volume = self.volume();
                tokio::select! {
                    height = bulletin::Reader::live_height(self.cluster_of(&volume)) => return volume.base + height,
                    () = self.leaves(&volume) => {}
                }
            }
        };
        let search = async {
            sleep(SEARCH_AFTER).await;
            // A node that recovers waits for the log for ever.
            let mut federation = self.clone();
            federation.recovery = None;
            federation.unconfirmed_state().await
        };
        tokio::select! {
            position = ask => Ok(position),
            state = search => Ok(state?.position()),
        }
    }
}
