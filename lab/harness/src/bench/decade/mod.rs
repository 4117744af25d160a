//! Ten years in one run: a rotation each quarter and an overhaul of the log each year, under load, until no founder's key or
//! machine is left. The `script` says who comes and goes, and `years` does it.

mod script;
mod years;

use std::{collections::HashSet, path::Path, time::Instant};

use anyhow::{Context, Result, ensure};
use federation::{Event, State};
use follower::Federation;
use serde::Serialize;
use tokio::task::block_in_place;

use self::{script::Seat, years::Years};
use super::{percentile, size_of_folder};
use crate::{
    Devnet, History, Options, Recorder, Role, Violation,
    history::Wait,
    load::{GatewayChoice, Habits, On503, Profile},
};

/// A request meets an amendment if it is due within this long of the volume's last block.
const AROUND_AMENDMENT_US: u64 = 2_000_000;

/// What the benchmark does.
#[derive(clap::Args, Clone, Debug)]
#[command(about = None, long_about = None)]
pub struct Plan {
    /// Rotations. Two or three operators die before each, as far as the committee can spare them.
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..=100))]
    pub rotations: u16,
    /// The committee's sizes, from the founders' on. Each lasts for an equal share of the rotations.
    #[arg(long, value_name = "LIST", default_value = "16,25,64", value_delimiter = ',', value_parser = clap::value_parser!(u16).range(4..=128))]
    pub sizes: Vec<u16>,
    /// Withdrawals a second, on average.
    #[arg(long, value_name = "N", default_value_t = 50.0, value_parser = super::rate)]
    pub rate: f64,
    /// Fixes the load and the deaths [default: a new one].
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
}

/// What the benchmark found.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Whether there are neither violations nor failures.
    pub correct: bool,
    /// Handovers that completed.
    pub rotations: usize,
    /// Amendments that were carried.
    pub amendments: u64,
    /// Founding members, replicas and gateways of which a key is still in use, or a file is left.
    pub founders_left: usize,
    /// Requests, over the whole run.
    pub sent: usize,
    /// Those of them that were not accepted.
    pub refused: usize,
    /// The 99th percentile of the waits, from the scheduled send to the ledger.
    pub wait_p99_ms: f64,
    /// The longest of them.
    pub wait_max_ms: f64,
    /// The longest of those that met an amendment.
    pub amendment_wait_max_ms: f64,
    /// How long a wiped signer took to be ready, at the end.
    pub wiped_s: f64,
    /// The largest folder of a replica, at the end.
    pub replica_disk_mib: f64,
    /// The archive, which holds the whole log.
    pub archive_mib: f64,
    /// The seed.
    pub seed: u64,
    /// How promises were broken.
    pub violations: Vec<Violation>,
    /// What else is not as it should be.
    pub failures: Vec<String>,
}

/// Runs the plan on a temporary devnet of `binary`'s processes, with these options but for its signers and spares.
/// `say` is told of its progress.
pub async fn run(binary: &Path, options: &Options, plan: &Plan, say: &dyn Fn(String)) -> Result<Report> {
    let (signers, script) = (plan.sizes[0], script::draw(plan, options.replicas, options.gateways));
    let (spares, spare_replicas) = (script.signers - signers, script.replicas - options.replicas);
    let devnet =
        Devnet::scratch(binary, &Options { signers, spares, spare_replicas, ..options.clone().priced() })?;
    devnet.up_with(&founding_nodes(&devnet)).await?;
    let recorder = Recorder::start(&devnet).await?;
    let profile = Profile { rate: plan.rate, seed: plan.seed, ..Profile::default() };
    let habits = Habits { choice: GatewayChoice::Nearest, on_503: On503::Retry, ..Habits::default() };
    let load = recorder.load_with(profile, habits).await?;

    let mut years = Years { devnet: &devnet, recorder: &recorder, archive: Vec::new() };
    for (number, quarter) in (1..).zip(&script.quarters) {
        years.live_through(quarter).await.with_context(|| format!("rotation {number}"))?;
        let (members, dead, volume) =
            (quarter.committee.len(), quarter.dead.len(), recorder.state().volume().number);
        say(format!(
            "rotation {number}: {dead} died, and {members} members now hold the coins, in volume {volume}"
        ));
    }
    say("wiping a signer, and stopping all that the key can spare beside it".into());
    let wiped_s =
        rely_on_a_wiped_signer(&years, &script.quarters[script.quarters.len() - 1].committee).await?;
    ensure!(!load.has_run_dry(), "the depositors ran out of money: give the devnet more coins");
    load.stop().await;
    let history = recorder.finish().await?;
    years.change_fee_and_tidy().await?;

    say("checking the promises, and auditing the archive".into());
    let (violations, waits, state) = (crate::check(&history), history.waits(), recorder.state());
    let refused = waits.iter().filter(|wait| wait.sequence.is_none()).count();
    let founders_left = count_founders(&devnet, &state).await?;
    let failures = [
        (refused > 0).then(|| format!("{refused} requests were refused")),
        (founders_left > 0).then(|| format!("{founders_left} founders are left")),
        block_in_place(|| audit(&years, &state)).err().map(|error| format!("the audit: {error:#}")),
    ];
    let failures: Vec<String> = failures.into_iter().flatten().collect();
    let mib = |bytes: u64| (bytes as f64 / f64::from(1 << 20) * 10.0).round() / 10.0;
    let disks = state.volume().replicas.iter().map(|replica| size_of_folder(&devnet.data_dir(&replica.name)));
    Ok(Report {
        correct: violations.is_empty() && failures.is_empty(),
        rotations: state.epochs().filter(|epoch| epoch.retired_time.is_some()).count(),
        amendments: state.volume().number,
        founders_left,
        sent: waits.len(),
        refused,
        wait_p99_ms: percentile(waits.iter().map(|wait| wait.wait_ms), 99),
        wait_max_ms: percentile(waits.iter().map(|wait| wait.wait_ms), 100),
        amendment_wait_max_ms: longest_at_amendments(&history, &waits),
        wiped_s,
        replica_disk_mib: mib(disks.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0)),
        archive_mib: mib(years.archive.iter().map(|file| Ok(file.metadata()?.len())).sum::<Result<_>>()?),
        seed: plan.seed,
        violations,
        failures,
    })
}

fn founding_nodes(devnet: &Devnet) -> Vec<String> {
    let charter = &devnet.federation().genesis.charter;
    let members = charter.committee.members.iter().map(|card| card.name.clone());
    let replicas = charter.replicas.iter().map(|replica| replica.name.clone());
    [Role::Ledger, Role::Gateway, Role::Sponsor]
        .into_iter()
        .flat_map(|role| devnet.names(role))
        .chain(replicas)
        .chain(members)
        .collect()
}

/// From then on nothing is paid or settled without it. Gives the seconds until it was ready.
async fn rely_on_a_wiped_signer(years: &Years<'_>, committee: &[Seat]) -> Result<f64> {
    let Years { devnet, recorder, .. } = years;
    let nodes: Vec<String> = committee.iter().map(|seat| seat.node.clone()).collect();
    devnet.wipe(&nodes[0]).await?;
    let started = Instant::now();
    years.bring_up(&nodes[..1]).await?;
    let ready_s = started.elapsed().as_millis() as f64 / 1e3;
    let threshold = recorder.state().active().context("no key is active")?.committee.threshold();
    block_in_place(|| devnet.kill_together(&nodes[threshold..]))?;
    let next = recorder.catch_up().await?.next_sequence();
    recorder.wait_for("another withdrawal", |state| state.next_sequence() > next).await?;
    Ok(ready_s)
}

async fn count_founders(devnet: &Devnet, state: &State) -> Result<usize> {
    let (charter, has_files) =
        (&devnet.federation().genesis.charter, |name: &str| devnet.dir().join(name).exists());
    let in_use: HashSet<_> =
        state.serving_committees().flat_map(|it| &it.members).flat_map(|card| card.keys()).collect();
    let members = charter.committee.members.iter().filter(|card| {
        card.keys().iter().any(|key| in_use.contains(key))
            || has_files(&card.name)
            || devnet.custodian_file(&card.name).exists()
    });
    let is_listed = |key| state.volume().replicas.iter().any(|replica| replica.key == key);
    let replicas =
        charter.replicas.iter().filter(|replica| is_listed(replica.key) || has_files(&replica.name));
    let mut gateways = 0;
    for index in 0..devnet.manifest().gateways.len() {
        // Only the disk that it was founded with goes back to genesis.
        gateways += usize::from(devnet.gateway(index).status().await?.history_after.0 == 0);
    }
    Ok(members.count() + replicas.count() + gateways)
}

/// As an outsider would, from the genesis file and the archive alone.
fn audit(years: &Years, state: &State) -> Result<()> {
    let federation = Federation::load(years.devnet.federation().path())?;
    let report = audit::exports(&federation, &years.archive, None)?;
    report.failure.map_or(Ok(()), Err)?;
    ensure!(report.position == state.volume().base, "the archive ends at {}", report.position);
    Ok(())
}

fn longest_at_amendments(history: &History, waits: &[Wait]) -> f64 {
    let opened = history.events().filter(|(_, event)| matches!(event, Event::VolumeOpened { .. }));
    let times_us: Vec<u64> = opened.map(|(block, _)| block.time_us).collect();
    let meets_one =
        |wait: &&Wait| times_us.iter().any(|at| at.abs_diff(wait.scheduled_us) <= AROUND_AMENDMENT_US);
    percentile(waits.iter().filter(meets_one).map(|wait| wait.wait_ms), 100)
}
