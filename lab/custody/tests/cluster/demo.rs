//! `custody demo` leaves nothing behind, however it ends.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::Result;
use harness::{Devnet, patiently};
use rustix::process::{Pid, Signal, kill_process};

use crate::{CUSTODY, run};

#[test]
fn the_demo_rotates_audits_and_cleans_up() {
    let temp = tempfile::tempdir().unwrap();
    let output = run(
        Command::new(CUSTODY).arg("demo").env("TMPDIR", temp.path()).env_remove("CUSTODY_KEEP_DEVNET"),
        0,
    );
    let story = String::from_utf8(output.stdout).unwrap();
    for words in ["dashboard: http://", "is credited", "epoch 1 is active", "operators may leave", "audit:"] {
        assert!(story.contains(words), "{words:?} is not in:\n{story}");
    }
    assert_eq!(devnets(temp.path()).count(), 0);
}

#[tokio::test]
async fn no_node_outlives_an_interrupted_or_killed_demo() -> Result<()> {
    for signal in [Signal::INT, Signal::KILL] {
        let temp = tempfile::tempdir()?;
        let mut command = Command::new(CUSTODY);
        command.arg("demo").env("TMPDIR", temp.path()).env_remove("CUSTODY_KEEP_DEVNET");
        let mut demo = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let mut story = BufReader::new(demo.stdout.take().unwrap()).lines();
        assert!(story.any(|line| line.unwrap().contains("has made its key")));
        let devnet = Devnet::open(CUSTODY, &devnets(temp.path()).next().unwrap())?;
        let pids: Vec<Pid> = devnet.processes().into_iter().map(|(_, pid)| pid).collect();
        assert_eq!(pids.len(), devnet.nodes().len());

        kill_process(Pid::from_child(&demo), signal)?;
        assert!(!demo.wait()?.success());
        // A dead orphan stays a zombie until the system's first process gets round to it.
        let lives = |pid: &Pid| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty());
        let gone = async {
            while devnet.dir().exists() || pids.iter().any(lives) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            Ok(())
        };
        patiently("the nodes and their folder to go", gone).await?;
    }
    Ok(())
}

fn devnets(temp: &std::path::Path) -> impl Iterator<Item = std::path::PathBuf> {
    let paths = fs::read_dir(temp).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_string_lossy().contains("custody-devnet-"))
}
