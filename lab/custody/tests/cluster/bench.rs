//! `custody bench handover` at a small size. No speed is asserted, only that the figures fit one another.

use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use harness::{Devnet, Options, patiently};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::{CUSTODY, json, run};

#[test]
fn two_handovers_with_failures_in_mid_sweep() {
    let size = "--signers 4 --replace 1 --coins 600 --depositors 100 --set block_interval_ms=250 --set pool_coins=200";
    let plan = "--handovers 2 --fault kill-lead --fault pause-replica --fault pause-gateway --json";
    let output = run(
        Command::new(CUSTODY).args(["bench", "handover"]).args(size.split(' ').chain(plan.split(' '))),
        0,
    );
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["correct"], &report["refused"]), (&true.into(), &0.into()), "{report:#}");
    let handovers = report["handovers"].as_array().unwrap();
    assert_eq!(handovers.len(), 2);
    assert!(handovers[0]["coins_swept"].as_u64() > Some(400), "{report:#}");
    for figures in handovers {
        let figure = |name: &str| figures[name].as_f64().unwrap();
        assert!(
            0.0 < figure("wait_p50_ms") && figure("wait_p50_ms") <= figure("worst_5s_p99_ms"),
            "{figures:#}"
        );
        assert!(
            figure("worst_5s_p99_ms") <= figure("wait_max_ms")
                && figure("wait_max_ms") < harness::history::ENDLESS
        );
        assert!(
            0.0 < figure("sweep_s") && figure("keygen_s") + figure("sweep_s") < figure("handover_s"),
            "{figures:#}"
        );
        assert!(figure("signer_cpu_s") > 0.0 && figure("peak_signer_rss_mib") > 1.0, "{figures:#}");
    }
    assert!(report["slowest"]["paid_ms"].as_f64() >= report["wait_max_ms"].as_f64(), "{report:#}");
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(progress.lines().last().unwrap().starts_with("worst_5s_p99_ms="), "{progress}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_steady_run_on_an_attached_devnet_whose_depositors_have_no_balances() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options { depositors: 0, ..Options::quick() }).await?;
    let arguments = "bench handover --attach . --steady 2 --rate 100 --waits waits.csv";
    let report = json(&mut devnet.custody(&arguments.split(' ').collect::<Vec<_>>()));
    assert_eq!((&report["correct"], &report["refused"]), (&true.into(), &0.into()), "{report:#}");
    assert_eq!(report["sent"], devnet.federation().current_state().await?.next_sequence().0);
    assert_eq!(report["sent"], std::fs::read_to_string(devnet.dir().join("waits.csv"))?.lines().count() - 1);
    assert_eq!(devnet.processes().len(), devnet.nodes().len());
    for source in ["peer", "ledger", "log"] {
        assert!(report[format!("signer_received_{source}_bytes")].as_u64() > Some(0), "{report:#}");
    }
    let headers = report["log_bytes_per_s_of"]["headers_and_certificates"].as_u64();
    assert!(Some(0) < headers && headers <= report["log_bytes_per_s"].as_u64(), "{report:#}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn bots_that_were_started_apart_make_the_storm() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let mut command = tokio::process::Command::new(CUSTODY);
    command.args(["bots", "--listen", "127.0.0.1:0"]).stdout(Stdio::piped()).kill_on_drop(true);
    let mut bots = command.spawn()?;
    let mut said = BufReader::new(bots.stdout.take().context("it is piped")?).lines();
    let address = said.next_line().await?.context("the bots do not listen")?;
    let arguments = format!("bench handover --attach . --warm-up 0 --rate 10 --storm 60 --bots {address}");
    let report = json(&mut devnet.custody(&arguments.split(' ').collect::<Vec<_>>()));
    assert_eq!(report["correct"], true, "{report:#}");
    assert!(report["storm"]["answers"]["new"]["accepted"].as_u64() > Some(0), "{report:#}");
    assert!(patiently("these bots to have been used", async { Ok(bots.wait().await?) }).await?.success());
    Ok(())
}

/// A stamp that a change has lost or moved leaves time unexplained, and fails this.
#[test]
fn the_nodes_own_stamps_explain_the_waits() -> Result<()> {
    let size = "--signers 4 --replace 1 --coins 300 --depositors 100 --set confirmation_depth=1 --set grace_blocks=2 --set pool_coins=200";
    let (file, plan) =
        (tempfile::NamedTempFile::new()?, format!("bench handover {size} --warm-up 0 --timings"));
    run(Command::new(CUSTODY).args(plan.split(' ')).arg(file.path()), 0);
    let table = std::fs::read_to_string(file.path())?;
    let figures = |row: &str| {
        let cells = table.lines().find_map(|line| line.strip_prefix(&format!("| {row} | ")));
        let cells = cells.unwrap_or_else(|| panic!("{row} is missing from {table}")).split('|');
        Vec::from_iter(cells.filter_map(|cell| cell.trim().parse::<f64>().ok()))
    };
    assert!(table.contains("All nodes read one clock. No stamp was dropped."), "{table}");
    for group in 0..2 {
        let (stages, wait) = (figures("**all stages**")[group], figures("**the measured wait**")[group]);
        // The last stage ends when a signer hears of what the ledger did earlier, which on a busy host can be any time.
        assert!(
            stages >= 0.95 * wait && stages - figures("Bitcoin's node takes it")[group] <= 1.05 * wait,
            "{table}"
        );
    }
    for (phase, least) in [
        ("posted its dealing", 3.0),
        ("posted its verdict", 3.0),
        ("proved its share", 3.0),
        ("the same for all coins", 200.0),
    ] {
        let [count, half, most, last, _] = figures(phase)[..] else { panic!("{table}") };
        assert!(count >= least && 0.0 <= half && half <= most && most <= last, "{table}");
    }
    assert!(
        table.contains("| the node computed, in processors |")
            && table.contains("| answering for sweeps | s"),
        "{table}"
    );
    Ok(())
}

#[test]
fn a_handover_with_an_absent_member_and_one_with_too_many() {
    let size = "--signers 4 --replace 1 --coins 100 --depositors 100 --set block_interval_ms=250 --set pool_coins=50";
    let bench = |plan: &str, code| {
        let arguments = format!("bench handover {size} --warm-up 0 --absent 1 {plan}");
        run(Command::new(CUSTODY).args(arguments.split(' ')), code)
    };
    let output = bench("--json", 0);
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["correct"], &report["refused"]), (&true.into(), &0.into()), "{report:#}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("paused s"));
    assert!(String::from_utf8_lossy(&bench("--min-ready 4 --json", 2).stderr).contains("can spare only 0"));
}

/// The wait is held only to what the distances allow, which no busy machine can break.
#[test]
fn bursts_and_a_cut_region_on_far_thin_links() {
    let size = "--signers 4 --replace 1 --coins 300 --depositors 100 --set confirmation_depth=1 --set grace_blocks=2 --set pool_coins=200";
    let plan = "--network regions --link-mbit 20 --rate 10 --warm-up 0 --burst 100 --deposit-burst 1000 --fault cut-west";
    let report =
        json(Command::new(CUSTODY).args(["bench", "handover"]).args(size.split(' ').chain(plan.split(' '))));
    let figure = |name: &str| report[name].as_f64().unwrap();
    assert_eq!((&report["correct"], &report["refused"]), (&true.into(), &0.into()), "{report:#}");
    assert!(figure("sent") > 300.0 && figure("wait_p50_ms") > 200.0, "{report:#}");
    assert!(figure("log_stall_max_ms") > 70.0 && figure("run_cpu_s") > figure("signer_cpu_s"), "{report:#}");
    assert!(figure("replica_received_per_log_byte") > 1.0, "{report:#}");
}

/// Seed 6 loses the east, where the clients are. The times are held only to what the distances allow.
#[test]
fn a_handover_at_five_providers_of_which_one_is_lost() {
    let size = "--signers 10 --replace 1 --coins 300 --depositors 100 --set confirmation_depth=1 --set grace_blocks=2 --set pool_coins=200";
    let bench = |plan: &str, code| {
        let arguments =
            format!("bench handover {size} --rate 10 --warm-up 0 --fault lose-provider --json {plan}");
        run(Command::new(CUSTODY).args(arguments.split(' ')), code)
    };
    let output = bench("--network providers --seed 6", 0);
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let figure = |name: &str| report[name].as_f64().unwrap();
    assert_eq!((&report["correct"], &report["refused"]), (&true.into(), &0.into()), "{report:#}");
    assert_eq!(report["replicas"].as_object().unwrap().len(), 7);
    assert!(70.0 < figure("ack_p50_ms") && figure("ack_p50_ms") <= figure("ack_p99_ms"), "{report:#}");
    assert!(0.0 < figure("read_p50_ms") && figure("read_p50_ms") <= figure("read_p99_ms"), "{report:#}");
    assert!(figure("ack_p99_ms").max(figure("read_p99_ms")) < harness::history::ENDLESS, "{report:#}");
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(progress.contains("cut off g1, b1, b6, s1, s6, s11, p1\n"), "{progress}");
    assert!(String::from_utf8_lossy(&bench("--network regions", 2).stderr).contains("--network providers"));
}

#[test]
fn a_network_whose_relays_would_run_out_of_file_descriptors_is_refused() {
    let bench =
        "ulimit -n 1000 && exec $0 bench handover --network near --signers 32 --coins 10 --depositors 10";
    let complaint =
        String::from_utf8(run(Command::new("sh").args(["-c", bench, CUSTODY]), 1).stderr).unwrap();
    assert!(complaint.contains("file descriptors") && !complaint.contains("starting"), "{complaint}");
}
