//! The benchmark's grey faults and lasting loads, at five providers.

use std::process::Command;

use crate::{CUSTODY, json};

/// A small handover at five providers with these options, which must keep every promise.
fn at_five_providers(plan: &str) -> serde_json::Value {
    let size = "--signers 5 --replace 1 --coins 300 --depositors 1000 --set confirmation_depth=1 --set grace_blocks=2 --set pool_coins=200";
    let arguments = format!("bench handover {size} --network providers --rate 10 --warm-up 0 {plan}");
    let report = json(Command::new(CUSTODY).args(arguments.split(' ')));
    assert_eq!((&report["correct"], &report["refused"]), (&true.into(), &0.into()), "{report:#}");
    report
}

/// Who was hit by the fault with this index.
fn victims(report: &serde_json::Value, index: usize) -> Vec<&str> {
    let hits = report["strikes"][index]["hits"].as_object().unwrap();
    hits.iter().filter(|(_, hits)| hits.as_u64() > Some(0)).map(|(name, _)| name.as_str()).collect()
}

#[test]
fn a_deaf_leader_and_a_slow_provider_are_struck_and_outlasted() {
    let report = at_five_providers("--fault deaf-leader --fault slow-provider --lose asia");
    assert!(matches!(victims(&report, 0)[..], ["b1" | "b2" | "b3"]), "{report:#}");
    assert_eq!(victims(&report, 1), ["b4", "g4", "s4"], "{report:#}");
}

#[test]
fn a_slow_leader_and_a_flapping_one_are_struck_and_outlasted() {
    let report = at_five_providers("--fault slow-leader --fault flapping-leader");
    let slow = victims(&report, 0);
    assert!(matches!(slow[..], ["b1" | "b2" | "b3"]) && victims(&report, 1).contains(&slow[0]), "{report:#}");
}

#[test]
fn a_run_counts_in_every_figure_and_a_storm_only_in_what_is_paid() {
    let report = at_five_providers("--run 40 --storm 120");
    let figure = |name: &str| report[name].as_f64().unwrap();
    let answers = |kind: &str, answer: &str| report["storm"]["answers"][kind][answer].as_f64().unwrap_or(0.0);
    assert!(figure("sent") > 30.0 * figure("handover_s"), "{report:#}");
    assert!(answers("new", "accepted") > 0.0 && answers("repeat", "accepted") > 0.0, "{report:#}");
    assert!(answers("bad_signature", "bad_signature") > 0.0, "{report:#}");
    assert!(answers("overdraft", "insufficient_balance") > 0.0, "{report:#}");
    assert!(report["refusals"].is_null(), "{report:#}");
    assert!(figure("paid_per_s") > 0.0, "{report:#}");
    assert!(
        0.0 < figure("acceptance_gap_max_ms") && figure("acceptance_gap_max_ms") <= figure("wait_max_ms")
    );
    assert!(0.0 < figure("sweep_limit_s") && figure("sweep_limit_s") < figure("handover_s"), "{report:#}");
}
