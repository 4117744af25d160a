//! Faults at the moment when the log goes from one volume to the next, and nodes that miss that moment.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use harness::Options;

use super::{Scenario, eventually, with_spares};

fn names(list: &str) -> Vec<String> {
    list.split(' ').map(String::from).collect()
}

impl Scenario {
    /// Returns as soon as the vote is carried, which is before most nodes know it.
    async fn end_volume(&self, replicas: &str) -> Result<()> {
        let amendment = harness::devnet::Amendment { replicas: Some(names(replicas)), ..Default::default() };
        self.devnet.amend(amendment).await.map(drop)
    }

    /// Waits until these replicas have on disk all the volumes that have ended.
    async fn await_copies(&self, replicas: &str) -> Result<()> {
        let volumes = self.devnet.federation().volumes();
        for name in names(replicas) {
            let config = bulletin::Config::new(self.devnet.data_dir(&name).join("bulletin"));
            for (volume, next) in volumes.iter().zip(&volumes[1..]) {
                let (index, blocks) =
                    (config.log_folder(volume.number).join("index"), next.base.since(volume.base));
                let has_all = async || Ok(index.metadata().ok().filter(|index| index.len() / 8 >= blocks));
                eventually("a copy of an old volume", has_all).await?;
            }
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_are_killed_paused_and_wiped_as_volumes_end() -> Result<()> {
    let scenario = Scenario::start(&Options { spare_replicas: 2, ..Options::quick() }).await?;
    let (devnet, all) = (&scenario.devnet, names("b1 b2 b3 b4 b5 b6"));

    // The last block has not reached any replica's archive yet.
    scenario.end_volume("b3 b4 b5 b6").await?;
    devnet.kill_together(&all)?;
    tokio::time::sleep(Duration::from_millis(200)).await;
    devnet.start_together(&all)?;
    scenario.pays().await?;

    // One sleeps through two changes, and is then needed for the quorum.
    devnet.pause("b4")?;
    scenario.end_volume("b1 b2 b3 b4").await?;
    scenario.end_volume("b2 b4 b5 b6").await?;
    devnet.kill("b5").await?;
    devnet.resume("b4")?;
    scenario.pays().await?;

    // One is needed that has lost its disk, and never saw the vote that names it.
    devnet.wipe("b1").await?;
    scenario.end_volume("b1 b3 b5 b6").await?;
    devnet.start("b1").await?;
    scenario.pays().await?;
    devnet.start("b5").await?;
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn signers_and_gateways_come_back_after_every_replica_that_they_knew_is_gone() -> Result<()> {
    let scenario = Scenario::start(&Options { spare_replicas: 4, gateways: 2, ..with_spares(1) }).await?;
    let devnet = &scenario.devnet;
    scenario.kill(&["s2", "g2"]).await?;
    scenario.command("devnet amend . --replicas b5-b8 --members s2-s5 --set withdrawal_fee=900");
    scenario.recorder.wait_for("the next volume", |state| state.volume().number == 1).await?;
    scenario.await_copies("b5 b6 b7 b8").await?;
    scenario.kill(&["b1", "b2", "b3", "b4"]).await?;
    let mirror = devnet.replica_cards()?.pop().context("there are replicas")?.client_address;
    fs::write(devnet.dir().join(follower::MIRRORS), mirror)?;

    // The key can activate without the signer that was down. The last payout needs that one, and the one that is wiped.
    for name in ["s2", "g2"] {
        devnet.start(name).await?;
        devnet.await_ready(name).await?;
    }
    scenario.await_status("the new key", |status| status.epoch.is_some_and(|epoch| epoch.0 == 1)).await?;
    scenario.await_retirement().await?;
    scenario.end_volume("b8 b7 b6 b5").await?;
    scenario.kill(&["s4"]).await?;
    devnet.wipe("s3").await?;
    devnet.start("s3").await?;
    assert_eq!(scenario.pays().await?.fee.to_sat(), 900);
    scenario.finish_with_all_paid().await
}
