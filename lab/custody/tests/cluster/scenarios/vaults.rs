//! Rotations of vaults that are too small for the planner's usual numbers, or still on the move.

use anyhow::Result;
use federation::Epoch;
use harness::{Devnet, Options, load::Profile};

use super::{BLOCK_INTERVAL_MS, Scenario, steady, with_spares};
use crate::CUSTODY;

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_vault_rotates_and_then_opens_for_business() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options { coins: 0, ..with_spares(1) }).await?;
    let mut scenario = Scenario::idle(devnet).await?;
    scenario.hand_over("s2-s5").await?;
    assert_eq!(scenario.api.reserves().await?.assets.to_sat(), 0);
    scenario.open_for_business().await?;
    scenario.pays().await?;
    scenario.finish().await.map(drop)
}

/// One coin to pay from, one that is barely worth moving, and one that is not.
#[tokio::test(flavor = "multi_thread")]
async fn a_vault_of_three_small_coins_rotates_while_it_pays() -> Result<()> {
    let coins = tempfile::NamedTempFile::new()?;
    std::fs::write(&coins, "400000\n1000\n100\n")?;
    let options = Options { coins_file: Some(coins.path().into()), depositors: 8, ..with_spares(1) };
    let mut scenario = Scenario::idle(Devnet::temporary(CUSTODY, &options).await?).await?;
    let trickle = Profile { rate: 1.0, bursty: false, deposit_rate: 1e-6, ..steady() };
    scenario.load = Some(scenario.recorder.load(trickle).await?);
    scenario.hand_over("s2-s5").await?;
    let paid = scenario.api.status().await?.next_sequence;
    scenario.await_status("the new key to pay", |status| status.next_sequence > paid).await?;
    scenario.finish().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_starts_while_the_last_sweep_is_still_running() -> Result<()> {
    let scenario = Scenario::start(&with_spares(2).with("block_vbytes", 8_000)).await?;
    scenario.ledger().mining(0).await?;
    scenario.rotate("s2-s5").await?;
    while scenario.mine(1).await?.sweeps[0].swept.count == 0 {}

    scenario.rotate("s3-s6").await?;
    // The middle key has something to sweep only once more of the first sweep has settled.
    let mut sweeps = scenario.api.status().await?.sweeps;
    while sweeps.iter().any(|sweep| sweep.in_flight.count == 0) {
        sweeps = scenario.mine(1).await?.sweeps;
    }
    assert_eq!(Vec::from_iter(sweeps.iter().map(|sweep| sweep.epoch)), [Epoch(0), Epoch(1)]);
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    assert_eq!(scenario.await_retirement().await?.epoch, Epoch(2));
    scenario.kill(&["s1", "s2"]).await?;
    scenario.pays().await?;
    scenario.finish().await.map(drop)
}
