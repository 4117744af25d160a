//! A ledger node at each provider: the one record, on one clock, and a handover that loses a provider.

use std::{process::Command, sync::Arc};

use anyhow::Result;
use bitcoin::TxOut;
use federation::{Amount, Event};
use harness::{
    Devnet, History, Options, Recorder, Role, check, devnet::LedgerNodes, history::Submitted, load::Profile,
};

use crate::{CUSTODY, run};

/// How wrong the clocks of the miner and of `l1` to `l5` are. By their own times, each node's verdicts precede the last one's.
const CLOCK_ERRORS_MS: [i64; 6] = [-40_000, 300_000, 200_000, -100_000, -200_000, -300_000];

#[tokio::test(flavor = "multi_thread")]
async fn verdicts_on_six_wrong_clocks_are_put_in_order_and_an_inversion_between_two_nodes_is_caught()
-> Result<()> {
    let options = Options { signers: 5, ledger_nodes: LedgerNodes::Own, ..Options::quick() };
    let devnet = Devnet::scratch(CUSTODY, &options)?;
    for (name, error_ms) in devnet.names(Role::Ledger).iter().zip(CLOCK_ERRORS_MS) {
        std::fs::write(devnet.clock_file(name), error_ms.to_le_bytes())?;
    }
    devnet.up().await?;
    let recorder = Recorder::start(&devnet).await?;
    let load = recorder.load(Profile { seed: 1, ..Profile::default() }).await?;
    recorder.wait_for("some withdrawals", |state| state.next_sequence().0 > 50).await?;
    load.stop().await;
    let mut probes = Vec::new();
    for (name, node) in devnet.ledger_nodes()? {
        let output = TxOut { value: Amount::ONE_BTC, script_pubkey: ledger::sim::nobody().script_pubkey() };
        let tx = devnet.ledger().pay(&[output], false).await?;
        let before_us = service::now_us();
        node.client().send_raw_transaction(&tx).await?;
        probes.push((name, tx, before_us, service::now_us()));
    }

    let history = recorder.finish().await?;
    assert_eq!(check(&history), []);
    for (name, tx, before_us, after_us) in probes {
        let row = history.submissions.iter().find(|it| *it.transaction == tx).unwrap();
        assert_eq!(row.node.as_deref(), Some(&*name));
        assert!((1..10_000_000).contains(&row.error_us), "{name}: {}", row.error_us);
        assert!((before_us - row.error_us..=after_us + row.error_us).contains(&row.time_us), "{name}");
    }
    let by =
        |user: &str| history.submissions.iter().find(|it| it.user == user).and_then(|it| it.node.clone());
    assert_eq!([by("s1"), by("s4"), by("faucet")], [Some("l1".into()), Some("l4".into()), None]);

    let said = |other_node, later_us| {
        let found = check(&with_second_payout_beside_first(&history, other_node, later_us));
        Vec::from_iter(found.into_iter().map(|it| it.detail)).join("; ")
    };
    assert!(said(true, -1).contains("the ledger took withdrawal"), "{}", said(true, -1));
    assert!(said(true, 1).contains("may have taken withdrawal"), "{}", said(true, 1));
    assert_eq!(said(false, 1), "");
    Ok(())
}

/// The second payout is also taken just before or after the first one's first acceptance, by that node or by another.
fn with_second_payout_beside_first(history: &History, other_node: bool, later_us: i64) -> History {
    let mut payouts = history.events().filter_map(|(_, event)| match event {
        Event::Planned { transaction } if transaction.is_payout() => history
            .submissions
            .iter()
            .position(|it| it.accepted && it.transaction.compute_txid() == transaction.txid),
        _ => None,
    });
    let (first, second) = (payouts.next().unwrap(), payouts.next().unwrap());
    let mut falsified = history.clone();
    let beside = &history.submissions[first];
    let other = if beside.node.as_deref() == Some("l1") { "l2" } else { "l1" };
    let row = Submitted {
        time_us: beside.time_us.saturating_add_signed(later_us),
        transaction: Arc::clone(&history.submissions[second].transaction),
        node: if other_node { Some(other.into()) } else { beside.node.clone() },
        ..beside.clone()
    };
    falsified.submissions.insert(first + usize::from(later_us > 0), row);
    falsified
}

/// Seed 6 loses the east, which has three of the ten members.
#[test]
fn a_handover_at_unequal_providers_of_which_one_is_lost_with_its_ledger_node() {
    let size = "--signers 10 --replace 1 --coins 300 --depositors 100 --set confirmation_depth=1 --set grace_blocks=2 --set pool_coins=200";
    let bench = |plan: &str, code| {
        let arguments =
            format!("bench handover {size} --network providers --rate 10 --warm-up 0 --json {plan}");
        run(Command::new(CUSTODY).args(arguments.split(' ')), code)
    };
    let output = bench("--ledger-nodes own --provider-sizes 3,2,2,2,1 --fault lose-provider --seed 6", 0);
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["correct"], &report["refused"]), (&true.into(), &0.into()), "{report:#}");
    assert_eq!(report["clock_error_ms"], 0.0, "{report:#}");
    assert!(
        report["unheard_ledger_nodes"].is_null() && report["coins_swept"].as_u64() > Some(200),
        "{report:#}"
    );
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(progress.contains("l1, g1, b1, b6, s1, s6, s10, s11, p1"), "{progress}");

    for (plan, complaint) in
        [("--ledger-call-ms 5", "needs --ledger-nodes own"), ("--provider-sizes 3,2,2,2,2", "adds up to 11")]
    {
        assert!(String::from_utf8_lossy(&bench(plan, 2).stderr).contains(complaint));
    }
}
