//! How far the newest rotation has come, step by step, and whom it waits for.

use std::fmt;

use anyhow::{Context, Result, ensure};
use client::{
    Client,
    api::{Ceremony, CeremonyPhase, Motion, RotationPhase, Status},
    words::{names, span, word},
};
use federation::{Epoch, Height, settlement::Forecast};
use serde::Serialize;

/// A rotation, or the founding.
#[derive(Serialize)]
pub struct Progress {
    /// The epoch that it makes.
    pub epoch: Epoch,
    /// Where it stands.
    pub stage: Stage,
    /// Its steps so far.
    pub steps: Vec<Step>,
    /// Exclusions and false complaints, and why it aborted.
    pub notes: Vec<String>,
}

/// The stages, in their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The ceremony ended without a key.
    Aborted,
    /// Custodians are voting.
    Proposed,
    /// The ceremony is running.
    Ceremony,
    /// The key is active, and older ones still hold coins.
    Sweeping,
    /// Every older epoch has retired.
    Done,
}

/// One progress bar.
#[derive(Serialize)]
pub struct Step {
    /// What is counted.
    pub name: String,
    /// How many are done.
    pub done: u64,
    /// How many there are.
    pub total: u64,
    /// Whom it waits for, and for how much longer.
    pub waiting: String,
}

impl Step {
    fn new(name: &str, done: usize, total: usize) -> Self {
        Self { name: name.into(), done: done as u64, total: total as u64, waiting: String::new() }
    }

    fn wait_for(&mut self, awaited: &[String], deadline_in_ms: Option<u64>) {
        if !awaited.is_empty() {
            self.waiting = format!("waiting for {} ", names(awaited));
        }
        self.waiting.extend(deadline_in_ms.map(|ms| format!("({} left)", span(ms))));
    }
}

impl Progress {
    /// The rotation to the `wanted` epoch, once that has been activated. Otherwise the one that is being voted on or is
    /// under way, or else the last one.
    pub async fn fetch(gateway: &Client, wanted: Option<Epoch>) -> Result<Self> {
        let mut status = gateway.status().await?;
        ensure!(status.caught_up, "the gateway is not caught up");
        if let Some(epoch) = wanted.filter(|wanted| Some(*wanted) <= status.epoch) {
            let mut ceremonies = gateway.ceremonies().await?.items.into_iter();
            let ceremony = ceremonies.find(|it| it.epoch == epoch && it.phase == CeremonyPhase::Activated);
            status.ceremony = ceremony.context("the gateways disagree")?.ceremony;
            status.sweeps.retain(|sweep| sweep.epoch < epoch);
            (status.epoch, status.rotation) = (Some(epoch), None);
        }
        if let Some(rotation) = status.rotation.as_ref().filter(|r| r.phase == RotationPhase::Proposed) {
            let steps = vote_step(gateway.motions().await?.items).into_iter().collect();
            return Ok(Self { epoch: rotation.epoch, stage: Stage::Proposed, steps, notes: Vec::new() });
        }
        let mut ceremonies = gateway.ceremonies().await?.items.into_iter();
        let ceremony = ceremonies.find(|c| c.ceremony == status.ceremony).context("the gateways disagree")?;
        let mut steps = ceremony_steps(&ceremony);
        let stage = match ceremony.phase {
            CeremonyPhase::Aborted => Stage::Aborted,
            // The two answers are from different moments: the earlier one decides.
            CeremonyPhase::Activated if status.epoch == Some(ceremony.epoch) => {
                // It is worked out in the background, and a gateway of rules 4 has none.
                let forecasts = gateway.forecast().await.map_or(Vec::new(), |it| it.items);
                steps.extend(forecasts.iter().filter_map(|forecast| forecast_step(&status, forecast)));
                steps.extend(handover_steps(&status));
                if status.sweeps.is_empty() { Stage::Done } else { Stage::Sweeping }
            }
            _ => Stage::Ceremony,
        };
        Ok(Self { epoch: ceremony.epoch, stage, steps, notes: notes(&ceremony) })
    }

    /// One line that says where it stands.
    pub fn headline(&self) -> String {
        let stage = match self.stage {
            Stage::Aborted => "its ceremony was aborted",
            Stage::Proposed => "custodians are voting",
            Stage::Ceremony => "its key is being made",
            Stage::Sweeping => "active, and taking over the coins",
            Stage::Done => "active, with no older epoch left",
        };
        format!("Epoch {}: {stage}", self.epoch)
    }
}

fn vote_step(motions: Vec<Motion>) -> Option<Step> {
    let rotations = motions.into_iter().filter(|open| open.motion.action.committee().is_some());
    let leading = rotations.max_by_key(|open| open.approvals.len())?;
    let mut step = Step::new("approvals", leading.approvals.len(), leading.threshold.into());
    step.wait_for(&leading.awaited, None);
    Some(step)
}

fn ceremony_steps(ceremony: &Ceremony) -> Vec<Step> {
    let size = ceremony.members.len();
    let mut steps = vec![Step::new("dealings", ceremony.counted.len(), size)];
    match ceremony.phase {
        CeremonyPhase::Dealing | CeremonyPhase::Aborted => {}
        CeremonyPhase::Verdicts => {
            steps.push(Step::new("verdicts", size.saturating_sub(ceremony.awaited.len()), size))
        }
        CeremonyPhase::Escrow => {
            steps.push(Step::new("escrows", ceremony.escrowed.len(), ceremony.counted.len()))
        }
        CeremonyPhase::Proving | CeremonyPhase::Activated => steps.extend([
            Step::new("test signature", ceremony.key_proven.into(), 1),
            Step::new("shares proven", ceremony.ready.len(), size),
        ]),
    }
    steps.last_mut().expect("there is a first step").wait_for(&ceremony.awaited, ceremony.deadline_in_ms);
    steps
}

/// The blocks since the forecast, of those that it gave until retirement.
fn forecast_step(status: &Status, forecast: &Forecast) -> Option<Step> {
    // Young coins may have come after the forecast, and are not late while they must wait.
    let left =
        status.sweeps.iter().map(|it| it.remaining.count.saturating_sub(it.young.count) + it.in_flight.count);
    let left: u64 = left.reduce(|a, b| a + b)?;
    let is_moved = left * 99 <= status.sweeps.iter().map(|it| it.swept.count).sum::<u64>();
    let by = |height: Option<Height>| height.map_or("(not in sight)".into(), |it| it.to_string());
    let [value, coins, retired] = [forecast.value_moved, forecast.coins_moved, forecast.retired].map(by);
    let mut waiting =
        format!("99% of the value by block {value}, of the coins by {coins}, retired at {retired}");
    let late_coins = forecast.coins_moved.filter(|_| !is_moved).map(|due| status.settled_height.since(due));
    let late = late_coins.max(forecast.retired.map(|due| status.tip.since(due)));
    waiting.extend(late.filter(|blocks| *blocks > 0).map(|blocks| format!("; {blocks} blocks LATE")));
    let total = forecast.retired.map_or(Forecast::HORIZON_BLOCKS, |due| due.since(forecast.tip));
    Some(Step { name: "forecast blocks".into(), done: status.tip.since(forecast.tip), total, waiting })
}

fn handover_steps(status: &Status) -> Vec<Step> {
    let mut steps = Vec::new();
    for sweep in &status.sweeps {
        let step = |name, done, left: u64| Step {
            name: format!("epoch {}: {name}", sweep.epoch),
            done,
            total: left.saturating_add(done),
            waiting: String::new(),
        };
        let window = status.params.grace_blocks.saturating_add(status.params.confirmation_depth);
        steps.push(step(
            "grace blocks",
            window.saturating_sub(sweep.grace_blocks_left),
            sweep.grace_blocks_left,
        ));
        if let Some(height) = sweep.seasoned_at {
            let left = height.since(status.settled_height);
            steps.push(step("seasoning blocks", status.params.seasoning_blocks.saturating_sub(left), left));
        }
        let (pending, remaining) = (sweep.in_flight.count, sweep.remaining.count);
        let mut waiting = format!("{pending} are on their way ");
        let free = remaining - sweep.young.count.min(remaining);
        waiting.extend(
            sweep.waits_until.map(|end| format!("and {free} wait for cheaper fees, until block {end} ")),
        );
        steps.push(Step { waiting, ..step("coins swept", sweep.swept.count, remaining + pending) });
    }
    if let (Some(last), Some(rotation)) = (steps.last_mut(), &status.rotation) {
        last.wait_for(&rotation.awaited, None);
    }
    steps
}

fn notes(ceremony: &Ceremony) -> Vec<String> {
    let excluded =
        ceremony.excluded.iter().map(|e| format!("{}'s dealing is left out: {}", e.member, word(&e.reason)));
    let liars = ceremony.false_complainers.iter().map(|name| format!("{name} complained of a good share"));
    let cheats = ceremony.cheats.iter().map(|name| format!("{name} dealt a bad share"));
    let provers = ceremony.false_provers.iter().map(|name| format!("{name} posted a false proof"));
    let aborted = ceremony.abort_reason.map(|reason| {
        let blame = match (&ceremony.failed[..], &ceremony.absent[..]) {
            ([], []) => String::new(),
            ([], absent) => format!("; absent, but not the cause: {}", names(absent)),
            (failed, _) => format!("; {} failed", names(failed)),
        };
        format!("ceremony {} aborted ({}){blame}", ceremony.ceremony, word(&reason))
    });
    excluded.chain(liars).chain(provers).chain(cheats).chain(aborted).collect()
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.headline())?;
        for Step { name, done, total, waiting } in &self.steps {
            writeln!(f, "  {name}\t{done} of {total}\t{waiting}")?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "  {note}"))
    }
}
