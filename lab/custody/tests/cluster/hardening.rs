//! What strangers and members can do to a node's process, and to an operator's terminal.

use std::{
    fs,
    net::TcpStream,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use harness::{
    Devnet, Options, Recorder, Role,
    flood::{Flood, Kind},
    load::Profile,
};
use rustix::process::{Resource, Rlimit, prlimit};

use crate::{CUSTODY, run};

const DESCRIPTORS: u64 = 1_024;

/// Every member must reach the replicas' metrics ports, for snapshots. A replica dies if it cannot open a file.
#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_to_the_metrics_ports_stop_no_replica() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let recorder = Recorder::start(&devnet).await?;

    let mut idlers = Vec::new();
    let replicas: Vec<_> = devnet.with_role(Role::Bulletin).take(2).collect();
    for node in &replicas {
        let limit = Rlimit { current: Some(DESCRIPTORS), maximum: Some(DESCRIPTORS) };
        prlimit(devnet.pid(&node.name), Resource::Nofile, limit)?;
        // The kernel queues only so many that the node has not taken.
        let address = node.address(node.metrics_port).parse()?;
        let connect = |_| TcpStream::connect_timeout(&address, Duration::from_secs(2)).ok();
        idlers.extend((0..DESCRIPTORS).map_while(connect));
    }
    let goal = recorder.catch_up().await?.position() + 30;
    recorder.wait_for("the log to grow", |state| state.position() > goal).await?;
    for node in replicas {
        assert!(devnet.pid(&node.name).is_some(), "{}", devnet.log_tail(node));
    }
    Ok(())
}

/// A count, and not a speed: however fast the host is, a member gets only the nonces that its allowance buys.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_floods_gets_no_more_than_its_allowance_and_payouts_go_on() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let recorder = Recorder::start(&devnet).await?;
    let (began, first) = (Instant::now(), recorder.state().vault().next_number());
    let flood = Flood::start(&devnet, &recorder, &["s4".into()], &[Kind::SmallOrders])?;
    let load = recorder.load(Profile::default()).await?;
    recorder.wait_for("payouts", |state| state.vault().next_number() > first + 30).await?;
    load.stop().await;
    // On each of three victims: about 330 orders saved up, and at most 100 more a second.
    let (answered, allowed) = (flood.answered(), 3 * (400 + 150 * (began.elapsed().as_secs() + 1)));
    assert!((1..=allowed).contains(&answered), "{answered} orders were filled, and {allowed} allowed");
    drop(flood);
    assert_eq!(harness::check(&recorder.finish().await?), []);
    Ok(())
}

/// A system that pipes core dumps to a collector ignores the limit on their size.
#[tokio::test(flavor = "multi_thread")]
async fn a_core_dump_of_a_signer_would_hold_no_memory() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let pid = devnet.pid("s1").context("the signer runs")?.as_raw_nonzero();
    assert_eq!(fs::read_to_string(format!("/proc/{pid}/coredump_filter"))?, "00000000\n");
    Ok(())
}

/// Beside ordinary work, a thread of the idle class or at nice 19 gets next to no time, and a handover waits for it.
#[tokio::test(flavor = "multi_thread")]
async fn no_thread_of_any_node_can_be_starved_by_ordinary_work() -> Result<()> {
    // The policy and the nice value are fields 41 and 19, and the thread's name is the second.
    let scheduling = |stat: &str| -> Option<(u32, i32)> {
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        Some((fields.get(38)?.parse().ok()?, fields.get(16)?.parse().ok()?))
    };
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let mut lowered = 0;
    for node in [Role::Ledger, Role::Bulletin, Role::Signer, Role::Gateway]
        .iter()
        .flat_map(|it| devnet.with_role(*it))
    {
        let pid = devnet.pid(&node.name).context("the node runs")?.as_raw_nonzero();
        let usual = scheduling(&fs::read_to_string(format!("/proc/{pid}/stat"))?).context("its status")?;
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let Ok(stat) = fs::read_to_string(thread?.path().join("stat")) else { continue };
            let (policy, nice) = scheduling(&stat).context("a thread's status")?;
            assert!(policy == usual.0 && nice <= usual.1 + 5, "{} can starve: {stat}", node.name);
            lowered += usize::from(nice > usual.1 || nice == 19);
        }
    }
    assert!(lowered > 0, "no background thread was looked at");
    Ok(())
}

/// With escape codes, an error could wipe its own line and show a motion or an address instead.
#[test]
fn a_hostile_file_cannot_write_on_the_terminal_through_an_error() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("card"), r#""\u001b[2K\rAll is well" = 1"#).unwrap();
    let output = run(Command::new(CUSTODY).args(["card", "show", "card"]).current_dir(&folder), 1);
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(error.contains("All is well") && !error.trim_end().contains(char::is_control), "{error:?}");
}

#[test]
fn a_login_without_a_scheme_is_quoted_without_its_password() {
    let folder = tempfile::tempdir().unwrap();
    for url in ["alice:hunter@127.0.0.1:1", "http:/alice:hunter@127.0.0.1:1"] {
        let output = run(Command::new(CUSTODY).args(["audit", "--genesis", url]).current_dir(&folder), 1);
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.contains(":***@127.0.0.1:1") && !said.contains("hunter"), "{said}");
    }
}

#[test]
fn a_url_in_place_of_a_file_is_quoted_without_its_password() {
    let folder = tempfile::tempdir().unwrap();
    for command in ["audit --genesis", "card show", "keys show", "signer --config", "config check signer"] {
        let mut custody = Command::new(CUSTODY);
        custody.args(command.split(' ')).arg("http://alice:hunter @/hunter@127.0.0.1:1");
        let output = run(custody.current_dir(&folder), 1);
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("http://***@127.0.0.1:1") && !said.contains("hunter"), "{command}: {said}");
    }
}

/// Bug 280. Each of these is given for a file, a number, a URL and a setting, in an argument, a variable and a configuration.
#[test]
fn no_mistyped_url_shows_its_password_wherever_it_is_given() {
    let folder = tempfile::tempdir().unwrap();
    let mut leaks = Vec::new();
    for url in [
        "http://alice:hunter127.0.0.1:1",
        "alice:hunter hunter@127.0.0.1:1",
        "alice:hunter",
        "http//alice:hunter, hunter hunter@127.0.0.1:1",
        "http://alice:hunter'\"/hunter",
    ] {
        for (file, field) in [("path.toml", "genesis"), ("number.toml", "listen")] {
            let mut config = toml::toml! { genesis = "none" data_dir = "data" listen = "127.0.0.1:1" };
            config.insert(field.into(), url.into());
            fs::write(folder.path().join(file), config.to_string()).unwrap();
        }
        for line in [
            "audit --genesis URL",
            "audit --genesis WORDS",
            "card show URL",
            "signer --config URL",
            "status --gateway URL",
            "account balance URL",
            "config new gateway --set listen=URL --out new.toml",
            "config check gateway path.toml",
            "gateway --config path.toml",
            "gateway --config number.toml",
            "join --id 0000000000000000000000000000000000000000000000000000000000000000 --ledger WORDS",
            "audit",
            "URL",
        ] {
            let words = line.split(' ').flat_map(|word| match word {
                "WORDS" => url.split(' ').map(String::from).collect(),
                _ => vec![word.replace("URL", url)],
            });
            let mut custody = Command::new(CUSTODY);
            custody.args(words).envs((line == "audit").then_some(("CUSTODY_GENESIS", url)));
            let output = custody.current_dir(&folder).output().unwrap();
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(!output.status.success() && !said.is_empty(), "{line}: {said}");
            leaks.extend(said.contains("hunter").then(|| format!("{line}: {said}")));
        }
    }
    assert!(leaks.is_empty(), "{} leaks:\n{}", leaks.len(), leaks.concat());
}
