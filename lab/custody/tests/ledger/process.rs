//! One ledger process, which is killed when its test ends.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use chain::Client;
use ledger::Config;
use ledger::sim::Sim;
use tokio::process::{Child, Command};

pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Process {
    pub config: Config,
    pub sim: Sim,
    pub rpc: Client,
    pub child: Option<Child>,
    folder: tempfile::TempDir,
    _ports: service::Ports,
}

impl Process {
    pub async fn start(block_interval_ms: u64) -> Self {
        let (ports, folder) = (service::free_ports(1).unwrap(), tempfile::tempdir().unwrap());
        let config = Config { block_interval_ms, ..Config::new(ports.address(0), "password", "data") };
        std::fs::write(folder.path().join("config.toml"), toml::to_string(&config).unwrap()).unwrap();
        let rpc = Client::new(&config.url("test")).unwrap().with_timeout(PATIENCE);
        let mut process =
            Self { config, sim: Sim::new(rpc.clone()), rpc, child: None, folder, _ports: ports };
        process.launch().await;
        process
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_custody"));
        command.args(["ledger", "--config"]).arg(self.folder.path().join("config.toml"));
        command.env("CUSTODY_LOG", "error").env("CUSTODY_PASSPHRASE", "not the ledger's business");
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    /// Returns once it answers.
    pub async fn launch(&mut self) {
        let child = self.child.insert(self.command().spawn().unwrap());
        let answering = async {
            while self.rpc.get_blockchain_info().await.is_err() {
                assert_eq!(child.try_wait().unwrap(), None);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(PATIENCE, answering).await.unwrap();
    }

    /// `kill -9`.
    pub async fn kill(&mut self) {
        self.child.take().unwrap().kill().await.unwrap();
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join("data").join(name)
    }

    /// The most memory that it has held so far.
    pub fn peak_mib(&self) -> u64 {
        let pid = self.child.as_ref().unwrap().id().unwrap();
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1_024
    }
}
