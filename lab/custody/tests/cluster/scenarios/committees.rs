//! Committees that grow, shrink and change, while withdrawals and deposits keep coming.

use anyhow::Result;
use harness::Options;

use super::{Scenario, with_spares};

async fn grow_from_16(sizes: &[(u16, u16)]) -> Result<()> {
    let largest = sizes.iter().map(|(members, _)| *members).max().unwrap();
    // Sixty-four members on a slow machine need longer than the usual deadline to deal.
    let options = Options { signers: 16, ..with_spares(largest - 16) }.with("phase_deadline_ms", 60_000);
    let scenario = Scenario::start(&options).await?;
    for &(members, threshold) in sizes {
        let epoch = scenario.hand_over(&format!("s1-s{members}")).await?;
        assert_eq!((epoch.members.len(), epoch.threshold), (members.into(), threshold));
        scenario.pays().await?;
    }
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn sixteen_signers_grow_to_25() -> Result<()> {
    grow_from_16(&[(25, 17)]).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "70 processes: .ci/run runs it"]
async fn sixteen_signers_grow_to_25_and_then_to_64() -> Result<()> {
    grow_from_16(&[(25, 17), (64, 43)]).await
}

/// The seven that are left are exactly the threshold. Afterwards the newcomers are needed for every signature.
#[tokio::test(flavor = "multi_thread")]
async fn three_dead_operators_of_ten_are_replaced() -> Result<()> {
    let scenario = Scenario::start(&Options { signers: 10, ..with_spares(3) }).await?;
    scenario.kill(&["s1", "s2", "s3"]).await?;
    scenario.pays().await?;
    assert_eq!(scenario.hand_over("s4-s13").await?.threshold, 7);
    scenario.kill(&["s4", "s5", "s6"]).await?;
    scenario.pays().await?;
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_with_no_member_in_common_takes_over() -> Result<()> {
    let scenario = Scenario::start(&with_spares(4)).await?;
    assert_eq!(scenario.hand_over("s5-s8").await?.members, ["s5", "s6", "s7", "s8"]);
    scenario.kill(&["s1", "s2", "s3", "s4"]).await?;
    scenario.pays().await?;
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn seven_signers_shrink_to_four() -> Result<()> {
    let scenario = Scenario::start(&Options { signers: 7, ..Options::quick() }).await?;
    assert_eq!(scenario.hand_over("s4-s7").await?.threshold, 3);
    scenario.kill(&["s1", "s2", "s3", "s4"]).await?;
    scenario.pays().await?;
    scenario.finish_with_all_paid().await
}
