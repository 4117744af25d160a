//! Chaos: handovers under load, on real processes, while a seeded script of faults strikes in every phase.
//!
//! A run passes if the history keeps every promise, the audit passes, no node stops by itself, no withdrawal waits
//! two minutes from its scheduled send, and once the faults have ended every handover completes, every request is
//! decided and every node is ready again. No request may be refused, but for the excuses in `report`.
//! On a hostile ledger it must also keep the guarantees of [`hostile`].
//! The greedy profile has no script: its parties attack throughout, and every honest request must be accepted.
//! A seed fixes the faults, the liars and the load. It cannot fix the system's timing.

mod brake;
mod cuts;
mod faults;
mod greedy;
mod handover;
mod heirs;
mod machines;
mod outsiders;
mod report;
mod script;
mod world;

use std::{
    fs,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use federation::Epoch;
pub use greedy::{Attack, Findings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
pub use report::{Blow, Report};
pub use script::{Fault, FaultProfile, Kind, Phase};

use self::{greedy::Greed, handover::Handover, machines::Machines, script::Script, world::World};
use crate::{
    Devnet, Options, Recorder, Role,
    devnet::Usage,
    evidence, hostile,
    load::{Habits, Profile},
    lock,
    network::{Network, Places, Shape},
};

const WARM_UP: Duration = Duration::from_secs(2);

/// What a run does.
#[derive(clap::Args, Clone, Debug)]
#[command(about = None, long_about = None)]
pub struct Plan {
    /// Fixes the faults, the liars and the load [default: a new one].
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Withdrawals a second, on average.
    #[arg(long, value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Handovers, one after the other. Each meets two faults in each of its seven phases.
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    pub handovers: u16,
    /// Members that each handover replaces.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(..=128))]
    pub replace: u16,
    /// The family of faults to draw from. With `hostile-ledger`, nobody lies, every handover replaces every member,
    /// and the devnet's defaults are for slower and smaller blocks.
    #[arg(long, value_enum, default_value_t)]
    pub profile: FaultProfile,
    /// Draw only from these faults [default: all of the profile's].
    #[arg(long, value_enum, value_delimiter = ',', value_name = "KINDS")]
    pub faults: Vec<Kind>,
    /// With the greedy profile: make only the attacks whose names start like this, such as `member` or `outsider.replays`.
    #[arg(long, value_delimiter = ',', value_name = "ATTACKS", conflicts_with = "faults")]
    pub only: Vec<String>,
    // Turn it on beside a greedy run, to learn what the attacks cost: 6 to 12 times the usual control's worst waits.
    // It is off because it tests no attack (journal/30-greedy-parties.md).
    /// With the greedy profile: do the same with nobody greedy, to compare the waits.
    #[arg(long, conflicts_with_all = ["faults", "only"])]
    pub control: bool,
    /// The lies that the signers' build can tell. If there are any, some signers lie and all trace their nonces.
    #[arg(skip)]
    pub lies: Vec<String>,
}

/// Runs the plan on a temporary devnet of `binary`'s processes. It needs Linux and a multi-threaded runtime.
/// `say` is told of its progress. An error means that the run could not begin.
pub async fn run(
    binary: &Path,
    options: &Options,
    plan: &Plan,
    say: impl Fn(String) + Send + Sync + 'static,
) -> Result<Report> {
    let is_greedy = plan.profile == FaultProfile::Greedy;
    ensure!(
        is_greedy || !plan.control && plan.only.is_empty(),
        Usage("--only and --control need --profile greedy".into())
    );
    ensure!(
        !is_greedy || plan.faults.is_empty(),
        Usage("the greedy profile has attacks, and no --faults".into())
    );
    ensure!(
        !matches!(plan.profile, FaultProfile::Cut | FaultProfile::Heirs)
            || plan.faults.is_empty() && plan.handovers == 2,
        Usage("this profile has two handovers, and no --faults".into())
    );
    let (options, plan) = &with_profile(options, plan);
    let devnet = Devnet::scratch(binary, &with_defaults(options, plan))?;
    let mut script = Script::new(&devnet, ChaCha8Rng::seed_from_u64(plan.seed), &plan.faults);
    let (greed, network) = match plan.profile {
        FaultProfile::Greedy => {
            Greed::install(binary, &devnet, plan).map(|(greed, network)| (Some(greed), network))?
        }
        FaultProfile::ThinLinks => {
            (None, Network::install(binary, &devnet, thin_links(options), &devnet.names(Role::Signer))?)
        }
        _ => (None, Network::install(binary, &devnet, Shape::default(), &script.exposed)?),
    };
    for node in devnet.nodes().iter().filter(|node| node.role != Role::Ledger) {
        fs::write(devnet.clock_file(&node.name), 0_i64.to_le_bytes())?;
    }
    let lies = if plan.profile == FaultProfile::Heirs { &[] } else { &plan.lies[..] };
    // They have a generator of their own, so that a seed's faults are the same in a build that cannot lie.
    let liars = Script::new(&devnet, ChaCha8Rng::seed_from_u64(!plan.seed), &[]).liars(lies);
    for name in devnet.names(Role::Signer).iter().filter(|_| !plan.lies.is_empty()) {
        evidence::misbehave(&devnet, name, liars.get(name).map_or(&[], Vec::as_slice))?;
    }
    say(format!("seed {}: starting {} signers, with the liars {liars:?}", plan.seed, options.signers));
    devnet.up().await?;
    let gateways = greed.as_ref().map_or_else(|| network.gateways.clone(), |greed| greed.gateways(&network));
    let recorder = Recorder::through(&devnet, &gateways).await?;
    let machines = Machines::new(devnet)?;
    let world = Arc::new(World {
        machines,
        network,
        recorder,
        blows: Mutex::default(),
        market: Default::default(),
        upsets_us: Mutex::default(),
        say: Box::new(say),
    });

    let mut report = Report { seed: plan.seed, liars, ..Report::default() };
    let endure = async {
        match &greed {
            Some(greed) => greed.endure(&world, plan).await,
            None if plan.profile == FaultProfile::Braked => {
                world.braking(plan, world.endure(plan, &mut script)).await
            }
            None if plan.profile == FaultProfile::Cut => world.endure_cuts(plan).await,
            None if plan.profile == FaultProfile::Heirs => world.endure_bequests(plan).await,
            None => world.endure(plan, &mut script).await,
        }
    };
    let endured = tokio::select! {
        endured = endure => endured,
        crash = world.machines.first_crash() => Err(crash),
    };
    (world.say)("checking the promises".into());
    let judged = world.judge(plan, greed.as_ref(), &mut report, endured.is_ok()).await;
    let errors = [endured, judged, world.network.confirm()].into_iter().filter_map(Result::err);
    report.failures.extend(errors.map(|error| format!("{error:#}")));
    report.faults = lock(&world.blows).clone();
    report.ok = report.violations.is_empty() && report.failures.is_empty();
    Ok(report)
}

/// What the profile implies. Settings on the command line come last, and so count.
fn with_profile(options: &Options, plan: &Plan) -> (Options, Plan) {
    let faults = if plan.faults.is_empty() { plan.profile.kinds() } else { plan.faults.clone() };
    let plan = Plan { faults, ..plan.clone() };
    if plan.profile == FaultProfile::Greedy {
        let options = Options { regions: true, link_mbit: greedy::SHAPE.link_mbit, ..options.clone() };
        return (options, Plan { lies: Vec::new(), ..plan });
    }
    if plan.profile == FaultProfile::Amendments {
        return (
            Options { spare_replicas: options.spare_replicas.max(plan.handovers), ..options.clone() },
            plan,
        );
    }
    if plan.profile == FaultProfile::Cut {
        return (cuts::with_spares(options), Plan { lies: Vec::new(), ..plan });
    }
    if plan.profile == FaultProfile::Heirs {
        return (Options { spares: 2 * options.signers, ..options.clone() }, plan);
    }
    if plan.profile == FaultProfile::Braked {
        return (brake::with_limit(options), plan);
    }
    if !plan.profile.is_hostile_ledger() {
        let regions = options.regions || plan.profile == FaultProfile::ThinLinks;
        let link_mbit = thin_links(options).link_mbit.filter(|_| plan.profile == FaultProfile::ThinLinks);
        return (Options { regions, link_mbit, ..options.clone() }, plan);
    }
    let is_patient = plan.profile == FaultProfile::PatientLedger;
    let patience = if is_patient { federation::Params::default().fee_patience_blocks } else { 3 };
    let mut hostile = Options { set: Vec::new(), sponsors: options.sponsors.max(2), ..options.clone() }
        .with("block_interval_ms", 2_000)
        .with("block_vbytes", hostile::BLOCK_VBYTES)
        .with("confirmation_depth", 2)
        .with("grace_blocks", 3)
        .with("fee_patience_blocks", patience)
        .with("seasoning_blocks", plan.seed % 4)
        .with("pool_coins", 200);
    hostile.set.extend(options.set.iter().cloned());
    (hostile, Plan { replace: options.signers, lies: Vec::new(), ..plan })
}

/// 20 Mbit/s at full size. A smaller federation has less to say, and needs thinner links to fill them.
fn thin_links(options: &Options) -> Shape {
    Shape { places: Some(Places::Regions), link_mbit: Some((u32::from(options.signers) * 20 / 64).max(5)) }
}

fn with_defaults(options: &Options, plan: &Plan) -> Options {
    // Often enough that restarts meet snapshots, and seldom enough that large states can be written.
    let snapshots = format!("snapshot_interval={}", (options.depositors / 400).max(500));
    Options {
        spares: options.spares.max(plan.replace.min(options.signers)),
        set: [&[snapshots, format!("address_step={}", options.addresses.max(8))], &options.set[..]].concat(),
        ..options.clone()
    }
    .priced()
}

impl World {
    async fn endure(self: &Arc<Self>, plan: &Plan, script: &mut Script) -> Result<()> {
        if plan.faults.contains(&Kind::Pin) {
            self.fund_pinner().await?;
        }
        let profile = Profile { rate: plan.rate.into(), seed: plan.seed, ..Profile::default() };
        // Where fees jump, only the clients of one profile may be outpriced.
        let pay_any_price = plan.profile.is_hostile_ledger() && plan.profile != FaultProfile::Priced;
        let load = self
            .recorder
            .load_with(profile, Habits { pay_any_price, stray: true, ..Habits::default() })
            .await?;
        tokio::time::sleep(WARM_UP).await;
        for old in (0..plan.handovers.into()).map(Epoch) {
            Handover::run(self, old, script.handover(), plan).await?;
            self.await_health().await?;
            (self.say)(format!("epoch {old} has retired, and every node is ready"));
        }
        load.stop().await;
        self.machines.hands().await.check_for_crashes()
    }

    /// A run that did not come to its end is still judged, on what it did.
    async fn judge(
        &self,
        plan: &Plan,
        greed: Option<&Greed>,
        report: &mut Report,
        is_complete: bool,
    ) -> Result<()> {
        let devnet = &self.machines.devnet;
        let history = if is_complete { self.recorder.finish().await } else { self.recorder.history().await };
        let mut history = evidence::complete(history?, devnet)?;
        if let Some((findings, failures)) = greed.map(|greed| greed.judge(&mut history)) {
            report.greedy = Some(findings);
            report.failures.extend(failures);
        }
        report.judge(&history, plan.profile == FaultProfile::Priced);
        report.failures.extend(report.too_few_accepted());
        if plan.profile == FaultProfile::Braked {
            report.failures.extend(brake::missed(&history));
        }
        if plan.profile.is_hostile_ledger() {
            let breaches = hostile::judge(&history, &lock(&self.upsets_us));
            report.failures.extend(breaches.iter().map(ToString::to_string));
        }
        let audit = audit::live(&devnet.federation().with_cut_files()?, None).await.context("the audit")?;
        report.failures.extend(audit.failure.map(|failure| format!("the audit: {failure}")));
        Ok(())
    }
}
