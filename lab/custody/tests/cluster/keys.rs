//! Keys that have expired, and keys that have been given away.

use anyhow::Result;
use bitcoin::secp256k1::{PublicKey, SECP256K1, SecretKey};
use federation::{CeremonyId, Statement, ceremony::Findings};
use harness::{Devnet, Options, Recorder, Rotation, eventually};
use keys::{KeyFile, SignerKeys};

use crate::{CUSTODY, json, run};

async fn await_alarm(devnet: &Devnet, code: &str) -> Result<String> {
    let find =
        async || Ok(devnet.gateway(0).alarms().await?.items.into_iter().find(|alarm| alarm.code == code));
    Ok(eventually(code, find).await?.message)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_devnet_renews_the_keys_of_signers_that_it_has_rotated_out() -> Result<()> {
    let options = Options { signers: 2, spares: 2, ..Options::quick() }.with("max_key_age_days", 0);
    let devnet = Devnet::temporary(CUSTODY, &options).await?;
    let recorder = Recorder::start(&devnet).await?;
    let renew = || devnet.custody(&["devnet", "renew", ".", "--members", "s1-s2"]);
    assert!(await_alarm(&devnet, "keys_expiring").await?.contains("s1"));
    run(&mut renew(), 1);

    recorder.await_handover(&devnet.rotate(&Rotation::to("s3-s4")?).await?).await?;
    assert!(
        devnet.rotate(&Rotation::to("s1-s2")?).await.unwrap_err().to_string().contains("s1, s2 are older")
    );
    assert_eq!(json(&mut renew())["items"][1]["name"], "s2");
    recorder.await_handover(&devnet.rotate(&Rotation::to("s1-s2")?).await?).await?;
    assert_eq!(harness::check(&recorder.finish().await?), []);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_complaint_raises_an_alarm_that_names_its_author() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let folder = devnet.dir().join("s2");
    let keys = SignerKeys::unlock(folder.join("node.key"), Some(&folder.join("passphrase")))?;
    // Of the first dealer, with some point and some proof.
    let point = PublicKey::from_secret_key(SECP256K1, &SecretKey::from_slice(&[1; 32])?);
    let complaint = [&[0, 64], &point.serialize_uncompressed()[1..], &[64], &[1; 64]].concat();
    let complaints = vec![postcard::from_bytes(&complaint)?];
    let verdict = Statement::Verdict { ceremony: CeremonyId(0), findings: Findings::default(), complaints };
    let state = devnet.federation().current_state().await?;
    devnet.federation().writer().append(verdict.seal(&state, &keys.identity)).await?;
    assert!(await_alarm(&devnet, "false_complaint").await?.starts_with("s2 complained"));
    Ok(())
}
