//! Takes a federation through one handover, and lets each fault loose when the log shows its phase.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use federation::{CeremonyId, Epoch, State, ceremony};
use tokio::{task::JoinSet, time::sleep};

use super::{
    Blow, Plan, World,
    script::{Fault, FaultProfile, Kind, Phase},
};
use crate::{
    Role, Rotation,
    devnet::{Amendment, Carried},
    lock,
    network::Effect,
};

/// Healthy members end a phase sooner than a process can be killed. During a ceremony their entries therefore
/// take this much longer to reach the log.
pub(super) const CEREMONY_LAG: Duration = Duration::from_millis(400);

pub(super) struct Handover {
    world: Arc<World>,
    old: Epoch,
    waiting: VecDeque<Fault>,
    running: JoinSet<Result<()>>,
}

impl Handover {
    /// Returns once the old key has retired and every fault has ended.
    pub(super) async fn run(world: &Arc<World>, old: Epoch, faults: Vec<Fault>, plan: &Plan) -> Result<()> {
        let rolled_back = faults.iter().filter(|fault| fault.kind == Kind::RollBack);
        let rolled_back: Vec<String> = rolled_back.flat_map(|fault| fault.nodes.clone()).collect();
        world.machines.hands().await.back_up(&rolled_back)?;

        let mut this =
            Self { world: Arc::clone(world), old, waiting: faults.into(), running: JoinSet::new() };
        let amends = plan.profile == FaultProfile::Amendments;
        let mut is_active = this.try_ceremony(plan.replace.into(), amends).await?;
        while !is_active {
            is_active = this.try_ceremony(plan.replace.into(), false).await?;
        }
        for phase in [Phase::Grace, Phase::Sweeping, Phase::Retired] {
            this.await_state(&format!("the phase {phase:?}"), |state| Phase::of(state, old) >= phase).await?;
            this.let_loose(phase);
            if amends && phase == Phase::Grace {
                world.amend(None).await?;
            }
        }
        this.await_calm().await
    }

    /// Says whether the key was activated. Faults may abort a ceremony, but one that meets none must succeed.
    async fn try_ceremony(&mut self, replace: usize, amends: bool) -> Result<bool> {
        let (world, faults_before) = (Arc::clone(&self.world), self.waiting.len());
        let (devnet, state) = (&world.machines.devnet, world.recorder.catch_up().await?);
        let id = CeremonyId(state.newest_ceremony().id.0 + 1);
        let (signers, replicas) = (devnet.names(Role::Signer), devnet.names(Role::Bulletin));
        let _lag = world.network.impose(&signers, &replicas, Effect::Delay(CEREMONY_LAG))?;
        self.let_loose(Phase::Voting);
        let rotation = devnet.replacement(&state, replace)?;
        let vote = async {
            if amends { world.amend(Some(&rotation)).await } else { devnet.rotate(&rotation).await }
        };
        let (_, state) = tokio::try_join!(vote, self.accompany(id))?;

        let Some(ceremony::Phase::Aborted { reason, failed }) = state.ceremony(id).map(|it| &it.phase) else {
            return Ok(true);
        };
        if self.waiting.len() == faults_before {
            bail!("ceremony {id} met no fault, and yet aborted: {reason:?}, by {failed:?}");
        }
        (world.say)(format!("ceremony {id} has aborted: {reason:?}"));
        self.await_calm().await?;
        world.await_health().await?;
        Ok(false)
    }

    /// Follows a ceremony to its end.
    async fn accompany(&mut self, id: CeremonyId) -> Result<Arc<State>> {
        let (old, has_ended) =
            (self.old, |state: &State| state.ceremony(id).is_some_and(|it| !it.is_running()));
        for phase in [Phase::Dealing, Phase::Verdicts, Phase::Proving] {
            let reached = |state: &State| Phase::of(state, old) >= phase;
            let state = self.await_state("the ceremony to go on", |it| reached(it) || has_ended(it)).await?;
            if reached(&state) {
                self.let_loose(phase);
            }
        }
        self.await_state("the ceremony to end", has_ended).await
    }

    /// Our patience starts to run when the last fault has ended.
    async fn await_state(&mut self, what: &str, test: impl Fn(&State) -> bool) -> Result<Arc<State>> {
        let world = Arc::clone(&self.world);
        tokio::select! {
            state = world.recorder.until(&test) => state,
            calm = self.await_calm() => {
                calm?;
                world.recorder.wait_for(what, &test).await
            }
        }
    }

    async fn await_calm(&mut self) -> Result<()> {
        while let Some(ended) = self.running.join_next().await {
            ended??;
        }
        Ok(())
    }

    fn let_loose(&mut self, phase: Phase) {
        while let Some(fault) = self.waiting.pop_front_if(|fault| fault.aimed_at <= phase) {
            let (world, old) = (Arc::clone(&self.world), self.old);
            self.running.spawn(async move {
                sleep(Duration::from_millis(fault.delay_ms)).await;
                world.inflict(&fault, old, || world.note(&fault, old)).await
            });
        }
    }
}

impl World {
    /// Changes the fee. With a rotation, a spare also takes the place of the first replica, which leads.
    async fn amend(&self, rotation: Option<&Rotation>) -> Result<Carried> {
        let (devnet, state) = (&self.machines.devnet, self.recorder.state());
        let (all, today) = (devnet.names(Role::Bulletin), &state.volume().replicas);
        let next = all.into_iter().skip_while(|name| *name != today[0].name).skip(1).take(today.len());
        let committee = rotation.map(|rotation| devnet.committee(rotation)).transpose()?;
        let replicas = rotation.map(|_| next.collect());
        let carried = devnet.amend(Amendment { replicas, committee, ..devnet.new_fee(&state) }).await?;
        (self.say)(format!("volume {} is open", carried.volume));
        Ok(carried)
    }

    pub(super) fn note(&self, fault: &Fault, old: Epoch) {
        let state = self.recorder.state();
        let (hit, Fault { kind, nodes, duration_ms, .. }) = (Phase::of(&state, old), fault);
        let whom = if nodes.len() > 8 { format!("{} nodes", nodes.len()) } else { nodes.join(" ") };
        let span = if *duration_ms == 0 { "good".into() } else { format!("{duration_ms} ms") };
        (self.say)(format!("{hit:?}: {kind:?} of {whom} for {span}"));
        let (position, unix_ms) = (state.position(), service::now_ms());
        lock(&self.blows).push(Blow { fault: fault.clone(), hit, old_epoch: old, position, unix_ms });
    }
}
