//! Tries what a node will need. It changes nothing, and may run beside the node.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::Address;
use bulletin::{Cluster, Sighting};
use client::words::names;
use federation::{Committee, Height, Key, Position, Term};
use follower::Federation;
use futures::future::join_all;
use keys::{ReplicaKey, SignerKeys, SponsorKey};
use service::DataDir;
use tokio::time::timeout;

use super::{Node, ledger, role::Role};
use crate::card::replica_public_key;
use crate::checks::Checks;
use crate::log::Log;
use crate::scratch::{Scratch, needs_another_release};

/// How long it looks for the log when too few of the replicas that it knows of answer. Mostly they are just down.
const LOOK_FOR_SUCCESSORS: Duration = Duration::from_secs(5);

/// Fails at once if the file or its genesis file cannot be read, or if another release must go on. Otherwise it lists
/// what it found. It starts where the node would, so it needs no bookmark that the node does not need.
pub async fn check(role: Role, file: &Path, scratch: &mut Scratch) -> Result<Checks> {
    let ports = role.ports(file)?;
    let (node, mut checker) = (Node::load(file)?, Checker { scratch, checks: Checks::new() });
    let mut federation = node.federation().context("follower.genesis")?;
    checker.scratch.path().inspect(|folder| federation.borrow_unsigned_snapshots(folder));
    let signer = (role == Role::Signer).then(|| node.unlock::<SignerKeys>(None)).transpose();
    if let Ok(signer) = &signer {
        federation = node.lend_snapshots(federation, signer.as_ref());
    }
    let (federation, charter) = (&federation, &federation.genesis.charter);
    checker.genesis(federation, &node.data_dir())?;
    let signer = checker.key(signer);
    let replica = checker.key((role == Role::Bulletin).then(|| node.unlock::<ReplicaKey>(None)).transpose());
    if role == Role::Sponsor {
        let address = node.unlock(None).and_then(|key: SponsorKey| {
            let address = Address::from_script(sponsor::HotKey::new(&key.0).script(), charter.network)?;
            Ok(format!("the wallet {address}"))
        });
        checker.checks.require("key_file", address);
    }
    checker.folder_and_ports(&node.data_dir(), federation, &ports);
    let oldest = Height(ledger::check(&mut checker.checks, &node.ledger, charter, role).await.into());
    let first = node.first_block.filter(|_| role == Role::Sponsor);
    let first = first.map_or(charter.params.start_height, |height| Height(height.into()));
    if role == Role::Sponsor {
        checker.pruning(oldest, None, first);
    }
    let is_log_up = checker.bulletin(federation).await?;
    if let Some(keys) = signer {
        let settled = checker.signer_keys(&keys, federation, is_log_up).await?;
        checker.pruning(oldest, settled, first);
    }
    if let Some(key) = replica {
        checker.checks.advise("key_file", whose_replica_key(&key, federation, is_log_up));
    }
    Ok(checker.checks)
}

struct Checker<'a> {
    scratch: &'a mut Scratch,
    checks: Checks,
}

impl Checker<'_> {
    fn genesis(&mut self, federation: &Federation, data_dir: &Path) -> Result<()> {
        let opened = federation.opening_state().and_then(|state| federation.learn_from_bookmark(&state));
        let opened = opened.map(|()| format!("federation {}", federation.genesis.id));
        let is_open = opened.is_ok();
        self.checks.require("follower.genesis", under_these_rules(opened.map_err(Into::into))?);
        if is_open {
            match under_these_rules(follower::cut::check_installed(federation, data_dir).map_err(Into::into))?
            {
                Ok(Term(0)) => {}
                cuts => self.checks.require("cuts", cuts.map(|last| format!("the files up to cut-{last}"))),
            }
        }
        Ok(())
    }

    fn key<K>(&mut self, unlocked: Result<Option<K>>) -> Option<K> {
        unlocked.map_err(|error| self.checks.require("key_file", Err(error))).ok()?
    }

    fn folder_and_ports(&mut self, folder: &Path, federation: &Federation, ports: &[(&str, SocketAddr)]) {
        let ours = if folder.exists() { federation.check_folder(folder) } else { Ok(()) };
        let found = if folder.exists() { "" } else { ", which will be created" };
        self.checks
            .require("data_dir", ours.map(|()| format!("{}{found}", folder.display())).map_err(Into::into));
        if DataDir::is_locked(folder) {
            let running =
                anyhow!("a node is running on it, so its ports were not tried; a second one will not start");
            return self.checks.advise("data_dir", Err(running));
        }
        // All are held at once, which also catches one port given twice.
        let listeners: Vec<_> = ports.iter().map(|(_, address)| service::bind(*address)).collect();
        for ((field, address), listener) in ports.iter().zip(listeners) {
            self.checks.require(field, listener.map(|_| format!("{address} is free")).map_err(Into::into));
        }
    }

    /// The node needs the blocks from `needed` on. Where that is not known, it may need them from `first` on.
    fn pruning(&mut self, oldest: Height, needed: Option<Height>, first: Height) {
        let pruned = |needs, from| {
            Err(anyhow!(
                "the ledger node has pruned its blocks below {oldest}, and this node {needs} those from {from} on"
            ))
        };
        match needed {
            Some(needed) if needed < oldest => self.checks.require("ledger", pruned("needs", needed)),
            None if first < oldest => self.checks.advise("ledger", pruned("may need", first)),
            _ => {}
        }
    }

    /// Replicas that are down are no fault of this node, and at founding they all are. Says whether the log can be read, and
    /// if so, `federation` now knows today's volume.
    async fn bulletin(&mut self, federation: &Federation) -> Result<bool> {
        let (known, mut down) = (federation.volume().number, out_of_reach(&federation.cluster()).await);
        let position = match federation.check_replicas().await {
            Ok(()) => self.find_the_log(federation, down.len()).await?,
            Err(foreign) => {
                self.checks.require("follower.genesis", Err(foreign.into()));
                return Ok(false);
            }
        };
        if federation.volume().number != known {
            down = out_of_reach(&federation.cluster()).await;
        }
        for advice in federation.outdated_addresses() {
            self.checks.advise("follower.replicas", Err(anyhow!(advice)));
        }
        if !down.is_empty() {
            self.checks.advise("replicas", Err(anyhow!("cannot reach {}", names(&down))));
        }
        // A lying replica could say this too, so it fails the check only where nothing shows a growing log.
        if let Some(term) = federation.missed_cut().await {
            let missed = Err(anyhow!(follower::Doubt::NoCutFile(term)));
            match position {
                Some(Ok(_)) => self.checks.advise("cuts", missed),
                _ => self.checks.require("cuts", missed),
            }
        }
        let Some(position) = position else { return Ok(false) };
        let is_up = position.is_ok();
        self.checks.require("bulletin", position.map(|position| format!("at position {position}")));
        Ok(is_up)
    }

    /// Where the log is, or None if it seems not to run. Replicas that are `down` may have been replaced long ago.
    async fn find_the_log(
        &mut self,
        federation: &Federation,
        down: usize,
    ) -> Result<Option<Result<Position>>> {
        let cluster = federation.cluster();
        let mut position = if down <= cluster.max_faulty() {
            match federation.live_position().await {
                // A founding waits for every replica, so its last operators find a quorum that does not vote.
                Err(follower::Error::Unproven { .. } | follower::Error::Unreachable)
                    if down > 0 && federation.volume().number == 0 =>
                {
                    return Ok(None);
                }
                position => position.map_err(Into::into),
            }
        } else if down == cluster.replicas.len() && cluster.mirrors.is_empty() {
            return Ok(None);
        } else {
            let found = timeout(LOOK_FOR_SUCCESSORS, federation.live_position()).await;
            match found.map(|position| position.map_err(Into::into)) {
                Ok(position) if position.is_ok() || needs_another_release(&position) => position,
                _ => return Ok(None),
            }
        };
        if needs_another_release(&position) {
            let log = Log::open_or_hand_on(federation.clone(), self.scratch).await;
            position = under_these_rules(log)?.map(|log| log.state().position());
        }
        Ok(Some(position))
    }

    /// Only today's state knows which cards have a share. Without it, the answer is no better than a warning.
    /// Gives that state's settled height.
    async fn signer_keys(
        &mut self,
        keys: &SignerKeys,
        federation: &Federation,
        is_log_up: bool,
    ) -> Result<Option<Height>> {
        let log = match is_log_up {
            true => under_these_rules(Log::open_or_hand_on(federation.clone(), self.scratch).await)?,
            false => Err(anyhow!("the log's replicas are down, out of reach or stalled")),
        };
        let settled = log.as_ref().ok().map(|log| log.state().settled_height());
        match log {
            Ok(log) => {
                let (state, identity) = (log.state(), keys.identity.public().into());
                let former = state.to_bequeath(&identity).map(|epoch| &state.holders(epoch).committee);
                let committees = former.chain(state.serving_committees()).map(|it| &**it);
                self.checks.require("key_file", whose_signer_keys(keys, committees, "today's committees"));
            }
            Err(error) => {
                match whose_signer_keys(keys, [&federation.genesis.charter.committee], "the founders") {
                    Ok(whose) => {
                        let unchecked =
                            anyhow!("{whose}; only the log can tell whether it has today's keys: {error:#}");
                        self.checks.advise("key_file", Err(unchecked));
                    }
                    lacking => self.checks.require("key_file", lacking),
                }
            }
        }
        Ok(settled)
    }
}

/// Fails if another release must go on. Any other failure is a finding.
fn under_these_rules<T>(outcome: Result<T>) -> Result<Result<T>> {
    if needs_another_release(&outcome) { outcome.map(Ok) } else { Ok(outcome) }
}

fn whose_signer_keys<'a>(
    keys: &SignerKeys,
    committees: impl IntoIterator<Item = &'a Committee>,
    among: &str,
) -> Result<String> {
    let identity = Key::from(keys.identity.public());
    let mut whose = format!("identity {identity}, which is not among {among}");
    for card in committees.into_iter().flat_map(|it| &it.members).filter(|card| card.identity == identity) {
        let has_key = keys.encryption.iter().any(|key| card.encryption == key.public().into());
        ensure!(
            has_key,
            "the key file lacks the encryption key on the card of {}: restore its newest backup",
            card.name
        );
        whose = format!("the keys of {}", card.name);
    }
    Ok(whose)
}

/// The names of the replicas that do not answer as this federation's.
pub(crate) async fn out_of_reach(cluster: &Cluster) -> Vec<String> {
    let sightings = join_all(cluster.replicas.iter().map(|replica| cluster.sight(replica))).await;
    let missing = cluster.replicas.iter().zip(sightings).filter(|(_, sighting)| *sighting != Sighting::Ours);
    missing.map(|(replica, _)| replica.name.clone()).collect()
}

/// Only the log knows today's replicas. Without it, the answer is no better than a warning.
fn whose_replica_key(key: &ReplicaKey, federation: &Federation, is_log_up: bool) -> Result<String> {
    let volume = federation.volume();
    let listed = volume.replicas.iter().find(|replica| replica.key == replica_public_key(key));
    let whose = listed.map(|replica| format!("the key of replica {}", replica.name));
    ensure!(
        is_log_up,
        "{} in volume {}; only the log can tell whether it is one of today's, and that cannot be read",
        whose.as_deref().unwrap_or("no replica's key"),
        volume.number
    );
    whose.context("none of today's replicas has this key, so it is a spare until an amendment lists it")
}
