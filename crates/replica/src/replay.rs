//! A replica that lacks the newest volumes has an earlier release replay the log for it. That one must not vote meanwhile.
//!
//! Up to rules 3, a starting replica takes silence for a no. If most disks are old or empty, it would go on from a volume
//! that has long ended, and so begin a rival log. It is therefore given a key that no volume lists, unless the log is
//! seen to grow under its rules. As a spare it still copies and replays blocks, and hands over where its rules end.

use std::{
    collections::BTreeMap,
    path::{Path, absolute},
};

use federation::{Digest, Rules};
use futures::future::join_all;
use keys::{KeyFile, Passphrase, ReplicaKey, WorkFactor};
use service::{config::resolve, disk};

use crate::{Config, Error, volumes};

/// The first rules whose replicas hear everyone before they vote from a disk that may be old.
const FIRST_CAREFUL_RULES: Rules = Rules(4);
/// In the data folder. It holds a key of no worth, and its passphrase.
const FOLDER: &str = "replay";

/// The variables that keep the release of these `rules` from voting, by overriding its configuration. None if it may vote.
/// A process that was `started` as such a release is not guarded: the operator has yet to leave that one, and a cut may return to it.
pub async fn without_a_vote(
    config: &Config,
    file: &Path,
    rules: Rules,
    started: Rules,
) -> Result<BTreeMap<&'static str, String>, Error> {
    if rules.0 >= FIRST_CAREFUL_RULES.0 || started.0 < FIRST_CAREFUL_RULES.0 {
        return Ok(BTreeMap::new());
    }
    let federation = config.federation(file)?;
    let data_dir = absolute(resolve(file, &config.data_dir))?;
    volumes::recall(&federation, &data_dir)?;
    let (volume, cluster) = (federation.volume(), federation.cluster());
    let answers = join_all(cluster.replicas.iter().map(|replica| cluster.is_live(replica))).await;
    let live = answers.into_iter().filter(|it| *it == Some(true)).count();
    if volume.rules == rules && live > cluster.max_faulty() {
        return Ok(BTreeMap::new());
    }
    tracing::warn!(
        "`{0}` replays the log for this replica, as a spare. If no replica has the log, put a trusted snapshot from after the \
         upgrade into `bookmarks`, and start again. If the federation is still on rules {rules}, start `{0}` itself",
        rules.release()
    );
    let folder = data_dir.join(FOLDER);
    let (key_file, passphrase_file) = (folder.join("key"), folder.join("passphrase"));
    disk::remove(&folder)?;
    disk::create_folder(&folder)?;
    let passphrase = Passphrase::new(Digest(*ReplicaKey::generate().0).to_string());
    passphrase.save(&passphrase_file)?;
    ReplicaKey::generate().create(&key_file, &passphrase, WorkFactor::DEVNET)?;
    let files = [("CUSTODY_KEY_FILE", key_file), ("CUSTODY_PASSPHRASE_FILE", passphrase_file)];
    Ok(files.map(|(variable, file)| (variable, file.display().to_string())).into())
}
