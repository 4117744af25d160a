//! The nodes' processes, disks and clocks, under faults that overlap.

use std::{
    collections::BTreeSet,
    fs::{self, OpenOptions},
    io::{self, ErrorKind, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail};
use rustix::process::{Pid, Signal};
use tokio::{
    sync::{Mutex, MutexGuard},
    task::block_in_place,
};

use crate::{
    Devnet, Role,
    devnet::{
        Node,
        layout::{CONFIG, DATA, KEY_FILE, PASSPHRASE},
        signals::signal_all,
    },
    evidence,
};

/// The node that runs the second copy of a signer.
pub(super) const TWIN: &str = "twin";
const CRASH_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Machines {
    pub(super) devnet: Devnet,
    /// The nodes that we have killed. Any other that is down has crashed.
    killed: Mutex<BTreeSet<String>>,
    twin_ports: service::Ports,
}

/// The right to kill and start nodes. One fault has it at a time, so none starts a node whose disk another replaces.
pub(super) struct Hands<'a> {
    machines: &'a Machines,
    killed: MutexGuard<'a, BTreeSet<String>>,
}

impl Machines {
    /// All of the devnet's nodes must be running.
    pub(super) fn new(mut devnet: Devnet) -> Result<Self> {
        let twin_ports = service::free_ports(2)?;
        devnet.add_node(Node {
            name: TWIN.into(),
            role: Role::Signer,
            host: twin_ports.address(0).ip().to_string(),
            ports: twin_ports.range().collect(),
            provider: None,
            metrics_port: twin_ports.address(1).port(),
            data_dir: Path::new(TWIN).join(DATA),
            command: vec!["signer".into(), "--config".into(), format!("{TWIN}/{CONFIG}")],
            pid: None,
        })?;
        Ok(Self { devnet, killed: Mutex::new([TWIN.into()].into()), twin_ports })
    }

    pub(super) async fn hands(&self) -> Hands<'_> {
        Hands { machines: self, killed: self.killed.lock().await }
    }

    /// Completes only if a node stops by itself.
    pub(super) async fn first_crash(&self) -> anyhow::Error {
        loop {
            tokio::time::sleep(CRASH_CHECK_INTERVAL).await;
            if let Err(crash) = self.hands().await.check_for_crashes() {
                return crash;
            }
        }
    }

    /// Those of these nodes' processes that exist.
    pub(super) fn pids(&self, names: &[String]) -> Vec<Pid> {
        let running = block_in_place(|| self.devnet.processes());
        running.into_iter().filter(|(node, _)| names.contains(&node.name)).map(|(_, pid)| pid).collect()
    }

    pub(super) fn set_clocks(&self, names: &[String], error_ms: i64) -> io::Result<()> {
        names.iter().try_for_each(|name| {
            OpenOptions::new()
                .write(true)
                .open(self.devnet.clock_file(name))?
                .write_all(&error_ms.to_le_bytes())
        })
    }

    fn backup(&self, name: &str) -> PathBuf {
        self.devnet.dir().join(name).join("backup")
    }
}

impl Hands<'_> {
    /// Fails if a node has stopped by itself, which no fault here gives it reason to.
    pub(super) fn check_for_crashes(&self) -> Result<()> {
        let devnet = &self.machines.devnet;
        let running = block_in_place(|| devnet.processes());
        let is_down = |node: &&Node| running.iter().all(|(up, _)| up.name != node.name);
        match devnet.nodes().iter().filter(is_down).find(|node| !self.killed.contains(&node.name)) {
            Some(node) => {
                bail!("{} has stopped by itself; its log ends:\n{}", node.name, devnet.log_tail(node))
            }
            None => Ok(()),
        }
    }

    pub(super) fn kill(&mut self, names: &[String]) -> Result<()> {
        self.check_for_crashes()?;
        self.killed.extend(names.iter().cloned());
        block_in_place(|| self.machines.devnet.kill_together(names))
    }

    pub(super) fn start(&mut self, names: &[String]) -> Result<()> {
        let down: Vec<String> = names.iter().filter(|name| self.killed.remove(*name)).cloned().collect();
        block_in_place(|| self.machines.devnet.start_together(&down))
    }

    pub(super) fn wipe(&mut self, names: &[String]) -> Result<()> {
        self.kill(names)?;
        Ok(names.iter().try_for_each(|name| remove(&self.machines.devnet.data_dir(name)))?)
    }

    /// Keeps a copy of each disk as it is now.
    pub(super) fn back_up(&self, names: &[String]) -> Result<()> {
        Ok(names.iter().try_for_each(|name| self.image(name, &self.machines.backup(name)))?)
    }

    pub(super) fn roll_back(&mut self, names: &[String]) -> Result<()> {
        self.wipe(names)?;
        let restore = |name: &String| copy(&self.machines.backup(name), &self.machines.devnet.data_dir(name));
        Ok(block_in_place(|| names.iter().try_for_each(restore))?)
    }

    /// Starts a second signer with this one's keys and disk, and returns where it listens.
    pub(super) fn start_twin(&mut self, name: &str) -> Result<SocketAddr> {
        let Machines { devnet, twin_ports, .. } = self.machines;
        self.kill(&[TWIN.into()])?;
        self.image(name, &self.machines.devnet.data_dir(TWIN))?;
        for file in [CONFIG, KEY_FILE, PASSPHRASE] {
            fs::copy(devnet.dir().join(name).join(file), devnet.dir().join(TWIN).join(file))?;
        }
        devnet.configure(TWIN, |config| {
            config["listen"] = twin_ports.address(0).to_string().into();
            config["metrics"] = twin_ports.address(1).to_string().into();
            if let Some(misbehave) = config.get_mut("misbehave") {
                misbehave["trace_nonces"] = evidence::nonces_file(devnet, TWIN).display().to_string().into();
            }
            Ok(())
        })?;
        self.start(&[TWIN.into()])?;
        Ok(twin_ports.address(0))
    }

    /// Copies a node's disk while the node stands still, as a snapshot of its volume would.
    fn image(&self, name: &str, to: &Path) -> io::Result<()> {
        let pids = self.machines.pids(&[name.into()]);
        signal_all(&pids, Signal::STOP);
        let copied =
            block_in_place(|| remove(to).and_then(|()| copy(&self.machines.devnet.data_dir(name), to)));
        signal_all(&pids, Signal::CONT);
        copied
    }
}

fn remove(folder: &Path) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(folder))
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return unless_missing(fs::copy(from, to).map(drop));
    }
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.try_for_each(|entry| entry.and_then(|it| copy(&it.path(), &to.join(it.file_name()))))
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
