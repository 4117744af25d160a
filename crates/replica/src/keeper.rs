//! What a replica with a `disk_limit_mb` does by itself: it archives each finished volume, and [prunes](crate::prune) the
//! oldest whenever its folder nears the limit.

use std::{
    convert::Infallible,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use federation::{Position, State};
use follower::{
    Drafts, Error, Federation,
    bound::{Limit, bytes_in},
    census::Census,
};
use tokio::sync::watch;

use crate::{copies::Stock, prune::prune_before, volumes::first_kept};

pub(super) struct Keeper {
    pub federation: Federation,
    pub key: [u8; 32],
    pub data_dir: PathBuf,
    pub engine: bulletin::Config,
    pub client_listen: SocketAddr,
    pub limit: Limit,
    pub stock: Arc<Stock>,
    pub states: watch::Receiver<Option<Arc<State>>>,
}

impl Keeper {
    pub async fn run(self) -> Infallible {
        // This finishes a deletion that a crash has cut short.
        self.stock.alarm.follow(&self.prune_before(first_kept(&self.data_dir)).await);
        let step = async || {
            // What is archived can go, whatever has become of the next volume.
            let (archived, pruned) = (self.archive_next().await, self.prune_next().await);
            Ok(archived.map_err(|error| error.to_string())? | pruned?)
        };
        self.stock.alarm.keep_trying(step).await
    }

    /// A threshold has signed a snapshot here, so no cut can drop an earlier block.
    fn confirmed(&self) -> Position {
        let signed = self.states.borrow().as_ref().and_then(|state| state.signed_checkpoint());
        signed.map(|checkpoint| checkpoint.position).unwrap_or_default()
    }

    /// Says whether one more volume is now known to be archived.
    async fn archive_next(&self) -> Result<bool, Error> {
        let (federation, holdings, volumes) =
            (&self.federation, self.stock.holdings(), self.federation.volumes());
        // A file that has gone is written again, and till then nobody is told that its volume is archived.
        let is_gone = |number: &&u64| {
            volumes.get(**number as usize).is_some_and(|it| federation.archived(it).is_none())
        };
        let gone = holdings.whole.range(..holdings.archived).find(is_gone);
        let number = gone.copied().unwrap_or(holdings.archived.max(holdings.first_kept));
        self.stock.archived.fetch_min(number, Relaxed);
        let Some([volume, next, ..]) = volumes.get(number as usize..) else { return Ok(false) };
        if self.confirmed() < next.base {
            return Ok(false);
        }
        match federation.archived(volume) {
            Some(path) => federation.secure(volume, &path).await?,
            None if holdings.whole.contains(&number) => {
                let path = federation.archive_path(volume);
                // The operator makes that folder, so that it is never on the wrong disk by accident.
                if !federation.has_archive() {
                    return Err(Error::file(
                        service::folder_of(&path),
                        "there is no such folder to archive in",
                    ));
                }
                let drafts = Drafts::of_node(&path, &self.key)?;
                federation.archive_from(&self.own_copy(volume), volume, drafts).await?;
            }
            // It is from before this replica's time, and in other operators' archives.
            None if !self.engine.has_blocks_of(number)
                && Census::take(federation, Some(&self.key)).await.is_pruned(number) => {}
            None => return Ok(false),
        }
        self.stock.archived.store(next.number, Relaxed);
        Ok(true)
    }

    /// A volume's bulletin at this replica alone. The others' rations for it are needed for the live log.
    fn own_copy(&self, volume: &federation::Volume) -> bulletin::Cluster {
        let mut own = self.client_listen;
        if own.ip().is_unspecified() {
            own.set_ip(if own.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
        }
        let mut cluster = bulletin::Cluster { mirrors: Vec::new(), ..self.federation.cluster_of(volume) };
        cluster.replicas.iter_mut().for_each(|replica| replica.client_address = own.to_string());
        cluster
    }

    /// Says whether it has pruned a volume. The last two stay, for nodes that are a little behind.
    async fn prune_next(&self) -> Result<bool, String> {
        let (bytes, oldest) = (bytes_in(&self.data_dir), first_kept(&self.data_dir));
        let reason = if !self.limit.is_near(bytes) {
            return Ok(false);
        } else if oldest + 2 > self.federation.volume().number {
            "it holds no more than the last two volumes"
        } else if oldest >= self.stock.holdings().archived {
            "its oldest volume is not archived"
        } else {
            let done = self.prune_before(oldest + 1).await?;
            if done.first_kept > oldest {
                tracing::info!(volume = oldest, "pruned a volume");
                return Ok(true);
            }
            done.reason
        };
        self.limit.check(bytes, reason).map(|()| false)
    }

    async fn prune_before(&self, number: u64) -> Result<crate::Pruned, String> {
        let done = prune_before(&self.federation, &self.data_dir, &self.engine, number).await;
        done.map_err(|error| error.to_string())
    }
}
