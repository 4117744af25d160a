//! Lies in a bequest.

use anyhow::Result;
use harness::{Devnet, Options, Recorder, Role, Rotation, eventually, evidence};

use crate::CUSTODY;

#[tokio::test(flavor = "multi_thread")]
async fn a_sitting_member_that_cheats_an_absent_heir_raises_an_alarm() -> Result<()> {
    let devnet = Devnet::scratch(CUSTODY, &Options { spares: 1, ..Options::quick() })?;
    for name in &devnet.names(Role::Signer) {
        evidence::misbehave(&devnet, name, &[""; 0])?;
    }
    devnet.up().await?;
    let recorder = Recorder::start(&devnet).await?;
    devnet.ledger().mining(0).await?;
    // Without s4, the bequest needs the dealing of s1.
    devnet.kill("s4").await?;
    devnet.kill("s5").await?;
    let rotation = devnet.rotate(&Rotation::to("s1-s3,s5")?).await?;
    recorder.await_activation(&rotation).await?;
    evidence::misbehave(&devnet, "s1", &["cheat_the_absent"])?;
    devnet.restart("s1").await?;
    devnet.await_ready("s1").await?;
    devnet.ledger().mining(250).await?;
    recorder.await_handover(&rotation).await?;
    recorder.await_bequests().await?;

    devnet.start("s5").await?;
    let alarm = async || {
        let alarms = devnet.gateway(0).alarms().await.ok();
        Ok(alarms.and_then(|all| all.items.into_iter().find(|it| it.code == "dealer_cheated")))
    };
    assert_eq!(
        eventually("the alarm", alarm).await?.message,
        "s1 dealt a bad share of the key of epoch 0. Replace it."
    );
    Ok(())
}
