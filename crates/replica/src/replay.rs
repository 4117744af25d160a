//! A replica that lacks the newest volumes has an earlier release replay the log for it. That one must not vote meanwhile.
//!
//! Up to rules 3, a starting replica takes silence for a no. If most disks are old or empty, it would go on from a volume
//! that has long ended, and so begin a rival log. It is therefore started with no link to its peers, unless the log is
//! seen to grow under its rules. It still copies blocks, takes those that signers give back, and hands over where they end.

use std::{collections::BTreeMap, path::Path};

use federation::Rules;
use futures::future::join_all;
use service::config::resolve;

use crate::{Config, Error, volumes};

/// The first rules whose replicas hear everyone before they vote from a disk that may be old.
const FIRST_CAREFUL_RULES: Rules = Rules(4);
/// Nobody can call this address, and nothing answers there.
const NOWHERE: &str = "127.0.0.1:0";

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
    volumes::recall(&federation, &resolve(file, &config.data_dir))?;
    let (volume, cluster) = (federation.volume(), federation.cluster());
    let answers = join_all(cluster.replicas.iter().map(|replica| cluster.is_live(replica))).await;
    let live = answers.into_iter().filter(|it| *it == Some(true)).count();
    if volume.rules == rules && live > cluster.max_faulty() {
        return Ok(BTreeMap::new());
    }
    tracing::warn!(
        "`{0}` replays the log for this replica, with no vote. If the federation is still on rules {rules}, start `{0}` itself",
        rules.release()
    );
    let cards =
        volume.replicas.iter().flat_map(|it| [it.name.clone(), format!("{}@{}", it.name, volume.number)]);
    let peers = toml::Value::from(BTreeMap::from_iter(cards.map(|card| (card, NOWHERE))));
    Ok([("CUSTODY_PEER_LISTEN", NOWHERE.into()), ("CUSTODY_PEERS", peers.to_string())].into())
}
