//! Amendments: from the changes that an operator asks for, and back to the changes that custodians read.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use client::words::names;
use federation::governance::Action;
use federation::{Amendment, Rules, State, genesis::Replica, volume::ReplicaSignature};
use futures::future::try_join_all;

use super::Rotation;
use crate::card;
use crate::founding::put_first;
use crate::log::Log;

/// Changes to today's replicas.
#[derive(clap::Args)]
pub struct ReplicaChanges {
    /// The replicas that leave.
    #[arg(long, value_name = "NAME", num_args = 1..)]
    remove_replica: Vec<String>,
    /// The cards of the replicas that join. For an amendment they must be running, since each is asked to sign it.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    add_replica: Vec<PathBuf>,
    /// The replicas to list first, so that they lead [default: today's order, and newcomers last].
    #[arg(long, value_name = "NAME", num_args = 1..)]
    leaders: Vec<String>,
}

impl ReplicaChanges {
    /// The next volume's replicas.
    pub(crate) fn apply(self, state: &State) -> Result<Vec<Replica>> {
        let Amendment { volume, mut replicas, .. } = state.amendment();
        for name in &self.remove_replica {
            let place = replicas.iter().position(|replica| replica.name == *name);
            replicas.remove(place.with_context(|| format!("volume {volume} has no replica {name}"))?);
        }
        for card in card::read_each(&self.add_replica, card::read_replica)? {
            let name = &card.name;
            let taken = replicas.iter().any(|replica| replica.name == *name);
            ensure!(!taken, "{name} is a replica already; to replace it, also give --remove-replica {name}");
            replicas.push(card);
        }
        put_first(&mut replicas, &self.leaders)?;
        Ok(replicas)
    }
}

/// Changes to today's volume.
#[derive(clap::Args)]
pub struct Changes {
    #[command(flatten)]
    replicas: ReplicaChanges,
    /// Change a parameter. `custody status` lists them.
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = crate::config::setting)]
    settings: Vec<(String, String)>,
    /// Upgrade to this version of the rules.
    #[arg(long, value_name = "VERSION")]
    rules: Option<u32>,
    #[command(flatten, next_help_heading = "To rotate with the same vote")]
    rotation: Option<Rotation>,
}

impl Changes {
    /// The action that makes these changes, with the signatures of the replicas that must sign. The state machine judges it.
    pub async fn action(self, log: &Log) -> Result<Action> {
        let state = log.state();
        let Amendment { volume, rules, mut params, .. } = state.amendment();
        let replicas = self.replicas.apply(state)?;
        for (name, text) in self.settings {
            let value =
                text.parse().with_context(|| format!("`{name}` must be a whole number, not {text:?}"))?;
            params.insert(name, value);
        }
        let committee = self.rotation.map(|rotation| rotation.committee(state)).transpose()?;
        let rules = self.rules.map_or(rules, Rules);
        let unsigned = Amendment { volume, rules, replicas, params, committee, signatures: Vec::new() };
        state.check_amendment(&unsigned)?;
        let calls = state.volume().must_sign(&unsigned).map(|card| signature_of(log, state, card, &unsigned));
        let signatures = try_join_all(calls).await?;
        Ok(Action::Amend(Arc::new(Amendment { signatures, ..unsigned })))
    }
}

async fn signature_of(
    log: &Log,
    state: &State,
    card: &Replica,
    amendment: &Amendment,
) -> Result<ReplicaSignature> {
    let (Replica { name, client_address, .. }, cluster) = (card, log.federation().cluster_of(state.volume()));
    let answer = cluster.signature_for_amendment(client_address, amendment.digest().0).await;
    answer.map(ReplicaSignature).with_context(|| {
        format!(
            "replica {name} must sign for this amendment, and nothing at {client_address} does; \
             start it, and wait until its `/readyz` says `ready`"
        )
    })
}

/// How the next volume would differ from the current one, in lines.
pub(super) fn difference(state: &State, amendment: &Amendment) -> Vec<String> {
    let (before, after) = (&state.volume().replicas, &amendment.replicas);
    let only_in = |sign: char, one: &[Replica], other: &[Replica]| -> Vec<String> {
        let only = one.iter().filter(|replica| !other.contains(replica));
        only.map(|replica| format!("{sign} replica {}", card::replica_line(replica))).collect()
    };
    let mut lines = [only_in('-', before, after), only_in('+', after, before)].concat();
    let order: Vec<_> = after.iter().map(|replica| replica.name.clone()).collect();
    let [old, new] = [before, after].map(|replicas| replicas.len().saturating_sub(1) / 3);
    lines.push(format!("Replicas, leaders first: {}; {old} -> {new} may fail", names(&order)));
    let today = toml::Table::try_from(state.params()).expect("the parameters are plain numbers");
    for (name, value) in &amendment.params {
        lines.push(format!("{name}: {} -> {value}", today.get(name).map_or("?".into(), ToString::to_string)));
    }
    if amendment.rules != state.rules() {
        let (old, new) = (state.rules(), amendment.rules);
        lines.push(format!("Rules: {old} -> {new}. A node that lacks `{}` will stop.", new.release()));
    }
    lines
}
