//! The profile `cut`. In one handover more than f replicas are lost, and in the next all are. People cut the log each
//! time. Then the dead return, knowing nothing of that. The seed picks the phases, the first victims, and the signers that are
//! down while their operators stop them.

use std::{fs, time::Duration};

use anyhow::{Result, ensure};
use federation::{Epoch, State};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::task::block_in_place;

use super::{Fault, Kind, Phase, Plan, World, handover::CEREMONY_LAG, machines::TWIN};
use crate::{Options, Role, load::Profile, network::Effect};

/// The load goes on for this long between one event and the next.
const SPELL: Duration = Duration::from_secs(3);

/// Enough spares to replace the victims of both losses.
pub(super) fn with_spares(options: &Options) -> Options {
    let needed = options.replicas + (options.replicas.saturating_sub(1) / 3 + 1);
    Options { spare_replicas: options.spare_replicas.max(needed), ..options.clone() }
}

impl World {
    pub(super) async fn endure_cuts(&self, plan: &Plan) -> Result<()> {
        let (devnet, rng) = (&self.machines.devnet, &mut ChaCha8Rng::seed_from_u64(plan.seed));
        let load = self
            .recorder
            .load(Profile { rate: plan.rate.into(), seed: plan.seed, ..Profile::default() })
            .await?;
        let count = self.recorder.state().volume().replicas.len();
        let (mut living, mut dead) = (devnet.names(Role::Bulletin), Vec::new());
        for (old, victims) in [(Epoch(0), (count - 1) / 3 + 1), (Epoch(1), count)] {
            self.await_service(plan).await?;
            let victims: Vec<String> = living[..count].choose_multiple(rng, victims).cloned().collect();
            living.retain(|name| !victims.contains(name));
            let phases = [Phase::Dealing, Phase::Proving, Phase::Grace, Phase::Grace, Phase::Sweeping];
            self.lose(&victims, (old, *phases.choose(rng).expect("there is one")), plan).await?;
            self.cut(&living[..count], rng).await?;
            dead.extend(victims);
            self.await_service(plan).await?;
            if old == Epoch(1) {
                (self.say)(format!("{} return", dead.join(" ")));
                self.machines.hands().await.start(&dead)?;
            }
            self.finish_handover(old, plan).await?;
        }
        self.await_service(plan).await?;
        for node in devnet.nodes().iter().filter(|node| node.name != TWIN && !dead.contains(&node.name)) {
            devnet.await_ready(&node.name).await?;
        }
        load.stop().await;
        self.machines.hands().await.check_for_crashes()
    }

    /// Starts a handover, and kills these replicas once it has reached the phase.
    async fn lose(&self, victims: &[String], (old, phase): (Epoch, Phase), plan: &Plan) -> Result<()> {
        let devnet = &self.machines.devnet;
        let (signers, replicas) = (devnet.names(Role::Signer), devnet.names(Role::Bulletin));
        let _lag = self.network.impose(&signers, &replicas, Effect::Delay(CEREMONY_LAG))?;
        devnet.rotate(&devnet.replacement(&self.recorder.state(), plan.replace.into())?).await?;
        self.recorder.wait_for("the handover to go on", |state| Phase::of(state, old) >= phase).await?;
        self.machines.hands().await.kill(victims)?;
        let nodes = victims.into();
        let loss = Fault {
            kind: Kind::Kill,
            nodes,
            aimed_at: phase,
            delay_ms: 0,
            duration_ms: 0,
            size: 0,
            lossy: true,
        };
        self.note(&loss, old);
        victims.iter().try_for_each(|name| self.keep_ignorant(name))
    }

    /// Gives a replica its own copy of the genesis file and of all beside it, so that no later cut reaches it.
    fn keep_ignorant(&self, name: &str) -> Result<()> {
        let devnet = &self.machines.devnet;
        let own = devnet.dir().join(name).join("public");
        fs::create_dir(&own)?;
        for file in fs::read_dir(devnet.dir())?.flatten().filter(|file| file.path().is_file()) {
            fs::copy(file.path(), own.join(file.file_name()))?;
        }
        devnet.configure(name, |config| {
            config["follower"]["genesis"] = own.join(&devnet.manifest().genesis).display().to_string().into();
            Ok(())
        })
    }

    async fn cut(&self, replicas: &[String], rng: &mut ChaCha8Rng) -> Result<()> {
        let (devnet, term) = (&self.machines.devnet, self.recorder.state().term());
        let mut signers = devnet.names(Role::Signer);
        signers.retain(|name| name != TWIN);
        let down: Vec<String> = signers.choose_multiple(rng, signers.len() / 2).cloned().collect();
        self.machines.hands().await.kill(&down)?;
        let cut = block_in_place(|| devnet.cut(replicas, &[]))?;
        ensure!(cut.term == term, "the cut ends term {}, and not term {term}", cut.term);
        (self.say)(format!("cut after block {}, to {}", cut.position, replicas.join(" ")));
        self.machines.hands().await.start(&down)?;
        let goes_on = |state: &State| state.term() == term + 1 && state.position() > state.term_start();
        self.recorder.wait_for("the log to go on after the cut", goes_on).await.map(drop)
    }

    /// The cut has aborted the ceremony, or dropped its vote, unless the key was active by then.
    async fn finish_handover(&self, old: Epoch, plan: &Plan) -> Result<()> {
        let (devnet, state) = (&self.machines.devnet, self.recorder.state());
        if Phase::of(&state, old) < Phase::Grace {
            let rotation = devnet.rotate(&devnet.replacement(&state, plan.replace.into())?).await?;
            self.recorder.await_activation(&rotation).await?;
        }
        self.recorder
            .wait_for("the old key to retire", |state| Phase::of(state, old) == Phase::Retired)
            .await?;
        (self.say)(format!("epoch {old} has retired"));
        Ok(())
    }

    /// Waits until further withdrawals have been accepted and paid.
    async fn await_service(&self, plan: &Plan) -> Result<()> {
        let due = self.recorder.state().next_sequence() + u64::from(plan.rate) * SPELL.as_secs();
        let state = self
            .recorder
            .wait_for("withdrawals to be accepted", |state| state.next_sequence() >= due)
            .await?;
        let last =
            state.vault().flights().filter(|it| it.planned.is_payout()).map(|it| it.planned.number).max();
        self.recorder.wait_for("withdrawals to be paid", |state| Some(state.relayed()) > last).await.map(drop)
    }
}
