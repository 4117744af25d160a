//! What a replica with a `disk_limit_mb` does by itself: it archives each finished volume, and [prunes](crate::prune) the
//! oldest whenever its folder nears the limit.

use std::{
    convert::Infallible,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use federation::{State, Volume};
use follower::{
    Drafts, Error, Federation,
    bound::{Limit, bytes_in},
    census::Census,
};
use tokio::{sync::watch, time::sleep};

use crate::{copies::Stock, prune::prune_before, volumes::first_kept};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each try reads a whole volume, and may fetch one.
const MEND_EVERY: Duration = Duration::from_secs(600);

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
        tokio::select! {
            never = self.stock.alarm.keep_trying(async || self.step().await) => never,
            never = self.keep_mending() => never,
        }
    }

    /// Fetches again each volume whose file is bad. Were its end not confirmed, the file might be the one of the right branch.
    async fn keep_mending(&self) -> Infallible {
        loop {
            let (faulty, mut pause) = (self.stock.inventory.faulty(), LOOK_EVERY);
            let is_due = |volume: &&Arc<Volume>| faulty.contains(&volume.number) && self.is_confirmed(volume);
            for volume in self.federation.volumes().iter().filter(is_due) {
                match self.federation.mend_archived(volume, &self.key).await {
                    Ok(()) => {
                        tracing::info!(volume = volume.number, "its file in the archive is sound again")
                    }
                    Err(error) => {
                        tracing::warn!(volume = volume.number, %error, "cannot mend its file in the archive")
                    }
                }
                pause = MEND_EVERY;
            }
            sleep(pause).await;
        }
    }

    /// Says whether it has got anywhere. A volume that cannot be archived holds up no other.
    async fn step(&self) -> Result<bool, String> {
        // Where its own copy has rotted, it archives the others'.
        let (holdings, whole) = (self.stock.holdings(), self.stock.status.wait().whole_volumes());
        let mut fault = self.stock.inventory.fault_from(holdings.first_kept);
        let is_due = |volume: &&Arc<Volume>| {
            volume.number >= holdings.first_kept
                && whole.contains(&volume.number)
                && self.is_confirmed(volume)
                && self.federation.archived(volume).is_none()
        };
        let mut has_archived = false;
        for volume in self.federation.volumes().iter().filter(is_due) {
            match self.archive(volume).await {
                Ok(()) => has_archived = true,
                Err(error) => _ = fault.get_or_insert(error.to_string()),
            }
            // A long backlog must not fill the disk.
            let _comes_up_again_below = self.prune_next().await;
        }
        match (self.prune_next().await, fault) {
            (Ok(false) | Err(_), Some(fault)) => Err(fault),
            (_, None) if has_archived => Ok(true),
            (pruned, _) => pruned,
        }
    }

    /// Whether it has ended, and no cut can drop a block of it.
    fn is_confirmed(&self, volume: &Volume) -> bool {
        let confirmed =
            self.states.borrow().as_ref().map(|state| state.confirmed_on_the_log()).unwrap_or_default();
        self.federation.end_of(volume).is_some_and(|end| end <= confirmed)
    }

    async fn archive(&self, volume: &Volume) -> Result<(), Error> {
        let (federation, path) = (&self.federation, self.federation.archive_path(volume));
        // The operator makes that folder, so that it is never on the wrong disk by accident.
        if !federation.has_archive() {
            return Err(Error::file(
                service::disk::folder_of(&path),
                "there is no such folder to archive in",
            ));
        }
        let copy_from =
            async |source| federation.archive_from(&source, volume, Drafts::of_node(&path, &self.key)?).await;
        match copy_from(self.own_copy(volume)).await {
            Err(Error::Withheld(volume_number, height)) => {
                tracing::warn!(
                    volume = volume_number,
                    height,
                    "its own copy cannot be read; archiving the others'"
                );
                copy_from(federation.cluster_of(volume)).await
            }
            outcome => outcome,
        }
    }

    /// A volume's bulletin at this replica alone. The others' rations for it are needed for the live log.
    fn own_copy(&self, volume: &Volume) -> bulletin::Cluster {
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
        let done =
            prune_before(&self.federation, &self.data_dir, &self.engine, number, Census::is_worth_a_wait)
                .await;
        done.map_err(|error| error.to_string())
    }
}
