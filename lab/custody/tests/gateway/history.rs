//! Nobody is let go with the last copy of a volume, and too few copies raise an alarm.

use std::fs;

use anyhow::Result;
use client::api::SwitchOff;
use harness::{Devnet, Options, Rotation};

use crate::bank::eventually;

async fn insist(devnet: &Devnet, words: &str, expected: &str) -> Result<bool> {
    let run = async || {
        let output = devnet.custody(&Vec::from_iter(words.split(' '))).output().ok()?;
        String::from_utf8_lossy(&output.stdout).contains(expected).then_some(output.status.success())
    };
    eventually(expected, run).await
}

async fn await_alarm(devnet: &Devnet, is_raised: bool) -> Result<()> {
    let look = async || {
        let alarms = devnet.gateway(0).alarms().await.ok()?.items;
        (alarms.iter().any(|it| it.code == "history_at_risk" && it.message.contains("volume 0")) == is_raised)
            .then_some(())
    };
    eventually("the alarm to follow", look).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_replica_may_not_leave_while_todays_have_only_pruned_a_volume() -> Result<()> {
    let options = Options { spare_replicas: 1, ..Options::quick() };
    let devnet = Devnet::temporary(env!("CARGO_BIN_EXE_custody"), &options).await?;
    assert!(insist(&devnet, "devnet amend . --replicas b2-b5", "").await?);
    assert!(insist(&devnet, "devnet amend .", "").await?);
    insist(&devnet, "log archive --genesis genesis.toml", "has every finished volume").await?;
    for name in ["b2", "b3", "b4", "b5"] {
        let has_pruned = async || {
            devnet.custody(&["log", "prune", "--config", &format!("{name}/config.toml")]).output().ok()?;
            devnet.data_dir(name).join("first-volume").exists().then_some(())
        };
        eventually("a replica to prune", has_pruned).await?;
    }
    let ask = format!("may-leave b1 --gateway {}", devnet.manifest().gateways[0]);
    let (file, elsewhere) =
        (devnet.dir().join("archive/volume-00000.log"), devnet.dir().join("b1/only-copy"));

    fs::rename(&file, &elsewhere)?;
    await_alarm(&devnet, true).await?;
    assert!(!insist(&devnet, &ask, "No replica says that it has volume 0").await?);

    fs::rename(&elsewhere, &file)?;
    assert!(insist(&devnet, &ask, "Yes, for good").await?);
    await_alarm(&devnet, false).await?;

    // It is lost for good, and the gateway's operator writes it off.
    fs::remove_file(&file)?;
    assert!(!insist(&devnet, &ask, "No replica says that it has volume 0").await?);
    devnet.configure("g1", |config| {
        config.insert("lost_volumes".into(), vec![0].into());
        Ok(())
    })?;
    devnet.restart("g1").await?;
    assert!(insist(&devnet, &ask, "Yes, for good").await?);
    await_alarm(&devnet, false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_signer_may_not_leave_until_a_volume_that_the_replicas_lost_is_archived() -> Result<()> {
    let devnet =
        Devnet::temporary(env!("CARGO_BIN_EXE_custody"), &Options { signers: 5, ..Options::quick() }).await?;
    assert!(insist(&devnet, "devnet amend .", "").await?);
    assert!(insist(&devnet, "devnet amend .", "").await?);
    devnet.rotate(&Rotation::to("s2-s5")?).await?;
    let ask = format!("may-leave --signer-only s1 --gateway {}", devnet.manifest().gateways[0]);
    assert!(insist(&devnet, &ask, "Yes, for good").await?);
    let key = devnet.federation().current_state().await?.active().expect("it is founded").group_key;
    let bookmark =
        format!("log bookmark --genesis genesis.toml --key {key} --from {}", devnet.node("b1")?.url());
    insist(&devnet, &bookmark, "Saved").await?;

    for name in ["b1", "b2", "b3", "b4"] {
        fs::write(devnet.data_dir(name).join("first-volume"), "1")?;
    }
    assert!(!insist(&devnet, &ask, "may hold the last copy").await?);
    let archive =
        format!("log archive --genesis genesis.toml --signer-data {}", devnet.data_dir("s1").display());
    insist(&devnet, &archive, "has every finished volume").await?;
    assert!(insist(&devnet, &ask, "Yes, for good").await?);

    // Bug 441. The alarm ends once two replicas are silent, since they might hold the volume.
    fs::remove_dir_all(devnet.dir().join("archive"))?;
    await_alarm(&devnet, true).await?;
    for name in ["b3", "b4"] {
        devnet.kill(name).await?;
    }
    // Soon the gateway gives no answer at all.
    while let Ok(Some(member)) = devnet.gateway(0).member("s1").await {
        assert_ne!(member.signer_switch_off, SwitchOff::ForGood, "{}", member.signer_switch_off_reason);
        if devnet.gateway(0).replicas().await.is_ok_and(|it| it.history_at_risk.is_none() && it.voting < 3) {
            let last = devnet.gateway(0).member("s1").await.ok().flatten();
            assert!(last.is_none_or(|it| it.signer_switch_off != SwitchOff::ForGood));
            break;
        }
    }
    Ok(())
}
