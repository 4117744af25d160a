//! What the operators do, by the runbook, in each quarter.

use std::path::PathBuf;

use anyhow::{Context, Result};
use federation::{Card, Committee, State, governance::Action};

use super::script::{Overhaul, Quarter, Seat};
use crate::{
    Devnet, Recorder,
    devnet::{Amendment, layout::CONFIG},
    eventually,
};

pub(super) struct Years<'a> {
    pub(super) devnet: &'a Devnet,
    pub(super) recorder: &'a Recorder,
    /// The archive's files so far.
    pub(super) archive: Vec<PathBuf>,
}

impl Years<'_> {
    pub(super) async fn live_through(&mut self, quarter: &Quarter) -> Result<()> {
        let (devnet, recorder) = (self.devnet, self.recorder);
        self.see_off(&quarter.dead).await?;
        let mut nodes: Vec<String> = quarter.committee.iter().map(|seat| seat.node.clone()).collect();
        if let Some(overhaul) = &quarter.overhaul {
            self.prepare(overhaul).await?;
            nodes.extend(overhaul.replicas.iter().cloned());
        }
        self.bring_up(&nodes).await?;

        let state = recorder.state();
        let members = quarter.committee.iter().map(|seat| self.card(&state, seat)).collect::<Result<_>>()?;
        let committee = Committee::new(members, None, None).into();
        let carried = if let Some(Overhaul { replicas, .. }) = &quarter.overhaul {
            let (replicas, committee) = (Some(replicas.clone()), Some(committee));
            devnet.amend(Amendment { replicas, committee, ..Amendment::default() }).await?
        } else {
            let parent = state.active().context("no key is active")?.epoch;
            devnet.vote(Action::Rotate { parent, committee }).await?
        };
        devnet.list_mirrors()?;
        recorder.await_handover(&carried).await?;
        recorder.await_bequests().await?;

        self.see_off(&quarter.leaving).await?;
        let replicas = quarter.overhaul.iter().flat_map(|overhaul| &overhaul.leaving);
        for node in quarter.renewed.iter().map(|seat| &seat.node).chain(replicas) {
            devnet.discard(node).await?;
        }
        Ok(())
    }

    /// Buries the dead replicas, changes the fee, tidies the disks, and moves gateways to new machines.
    async fn prepare(&mut self, overhaul: &Overhaul) -> Result<()> {
        for replica in &overhaul.dead {
            self.devnet.discard(replica).await?;
        }
        self.change_fee_and_tidy().await?;
        for gateway in &overhaul.gateways {
            self.devnet.wipe(gateway).await?;
            self.bring_up(std::slice::from_ref(gateway)).await?;
        }
        Ok(())
    }

    /// The amendment ends a volume with a snapshot, which becomes the newcomers' bookmark. Then the log is archived and pruned.
    pub(super) async fn change_fee_and_tidy(&mut self) -> Result<()> {
        let (devnet, federation) = (self.devnet, self.devnet.federation());
        let end = devnet.amend(devnet.new_fee(&self.recorder.state())).await?.position;
        let is_signed =
            |state: &State| state.signed_checkpoint().is_some_and(|signed| signed.position >= end);
        let state = self.recorder.wait_for("the volume's last snapshot to be signed", is_signed).await?;
        let key = state.active().context("no key is active")?.group_key;
        let replicas = state.volume().replicas.iter().filter(|replica| devnet.pid(&replica.name).is_some());
        let replicas = replicas.map(|replica| devnet.node(&replica.name)).collect::<Result<Vec<_>>>()?;
        let source = replicas.first().context("no replica runs")?.url();
        // That replica may be slower than the members to save the snapshot.
        let bookmark =
            async || Ok(federation.add_bookmark(&source, key).await.ok().filter(|it| it.position >= end));
        eventually("a bookmark", bookmark).await?;

        self.archive.extend(federation.archive_to_the_present(0, None).await?);
        for replica in replicas {
            let file = devnet.dir().join(&replica.name).join(CONFIG);
            let config = service::config::load(&file)?;
            // The volume that has just ended stays until a later snapshot.
            let prune = async || {
                let first_kept = replica::prune(&config, &file).await?.first_kept;
                Ok((first_kept + 1 >= state.volume().number).then_some(()))
            };
            eventually("a replica to prune its log", prune).await?;
        }
        Ok(())
    }

    /// Starts those of these nodes that do not run, and waits until all are ready.
    pub(super) async fn bring_up(&self, nodes: &[String]) -> Result<()> {
        self.devnet.start_together(nodes)?;
        for node in nodes {
            self.devnet.await_ready(node).await?;
        }
        Ok(())
    }

    /// A member keeps its card for as long as it keeps its node.
    fn card(&self, state: &State, Seat { member, node }: &Seat) -> Result<Card> {
        let endpoint = self.devnet.node(node).map(|node| node.address(node.ports[0]))?;
        let mut sitting = state.active().into_iter().flat_map(|active| &active.committee.members);
        match sitting.find(|card| card.endpoint == endpoint) {
            Some(card) => Ok(card.clone()),
            None => self.devnet.card_for(member, node),
        }
    }

    async fn see_off(&self, seats: &[Seat]) -> Result<()> {
        for Seat { member, node } in seats {
            self.devnet.discard(node).await?;
            self.devnet.discard_custodian(member)?;
        }
        Ok(())
    }
}
