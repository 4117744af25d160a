//! P5: no nonce answers twice, whatever becomes of a signer's process and disk.

use anyhow::Result;
use harness::{
    Options,
    chaos::{Kind, Plan},
};

use crate::CUSTODY;

#[tokio::test(flavor = "multi_thread")]
async fn no_nonce_answers_twice_across_restarts_rollbacks_and_copies() -> Result<()> {
    let faults = vec![Kind::Restart, Kind::RollBack, Kind::Twin];
    let lies = vec!["reused_nonces".into()];
    let plan = Plan {
        seed: 1,
        rate: 50,
        handovers: 2,
        replace: 0,
        profile: Default::default(),
        faults: faults.clone(),
        lies,
        only: Vec::new(),
        control: false,
    };
    let options = Options { signers: 7, gateways: 2, ..Options::quick() };
    let report = harness::chaos::run(CUSTODY.as_ref(), &options, &plan, |what| eprintln!("{what}")).await?;
    assert!(report.ok, "{:?} {:?}", report.violations, report.failures);

    let struck_a_signer = |kind| {
        let mut faults = report.faults.iter().map(|blow| &blow.fault);
        faults.any(|fault| fault.kind == kind && fault.nodes.iter().any(|name| name.starts_with('s')))
    };
    assert!(faults.into_iter().all(struck_a_signer) && !report.liars.is_empty());
    assert!(report.nonces_of_twins > 0 && report.nonces_traced > report.nonces_of_twins);
    Ok(())
}
