//! Replicas as real processes, with real sockets and disks.

mod host;
pub mod relay;

use std::{
    fs::{self, File},
    num::NonZeroU32,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use bulletin::{Cluster, Committee, Config, ReplicaInfo, ReplicaKey};
use rand::{SeedableRng, rngs::StdRng};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::Serialize;
use service::Ports;
use tempfile::TempDir;

/// An address at which nothing listens.
pub const NOWHERE: &str = "127.0.0.1:1";

/// A devnet's budget.
pub const BYTES_PER_S: NonZeroU32 = NonZeroU32::new(8_000_000).unwrap();

/// What one process is started with. Each can be given its own idea of where the others are.
#[derive(Clone, Serialize)]
pub struct Setup {
    pub config: Config,
    pub cluster: Cluster,
    pub key: [u8; 32],
    pub clock_skew_ms: i64,
    pub committees: Vec<Committee>,
}

pub struct Testnet {
    /// The true addresses.
    pub cluster: Cluster,
    pub setups: Vec<Setup>,
    /// Replicas that start meanwhile ask no member, as if a quorum had lied to them. So they can be made to fork.
    pub ignores_the_members: bool,
    processes: Vec<Option<Child>>,
    /// What each process gets beside the test's own.
    environment: Vec<(&'static str, PathBuf)>,
    folder: TempDir,
    ports: Ports,
}

impl Testnet {
    /// Starts nothing yet. Every testnet of one size has the same keys and namespace.
    pub fn new(replicas: usize) -> Self {
        let (folder, ports) = (tempfile::tempdir().unwrap(), service::free_ports(2 * replicas + 2).unwrap());
        let mut rng = StdRng::seed_from_u64(1);
        let keys: Vec<_> = (0..replicas).map(|_| ReplicaKey::generate(&mut rng)).collect();
        let info = |i: usize| ReplicaInfo {
            name: format!("b{i}"),
            key: keys[i].public(),
            peer_address: ports.address(2 * i).to_string(),
            client_address: ports.address(2 * i + 1).to_string(),
        };
        let cluster = Cluster {
            mirrors: Vec::new(),
            takes_bare_certificates: false,
            epoch: 0,
            namespace: [7; 32],
            replicas: (0..replicas).map(info).collect(),
            bytes_per_s: BYTES_PER_S,
        };
        let mut net = Self {
            cluster,
            setups: Vec::new(),
            ignores_the_members: false,
            processes: Vec::new(),
            environment: Vec::new(),
            folder,
            ports,
        };
        keys.iter().for_each(|key| net.add_process(key.to_bytes()));
        net
    }

    pub fn with_budget(mut self, bytes_per_s: u32) -> Self {
        let clusters = self.setups.iter_mut().map(|setup| &mut setup.cluster).chain([&mut self.cluster]);
        clusters.for_each(|cluster| cluster.bytes_per_s = bytes_per_s.try_into().unwrap());
        self
    }

    pub fn set_namespace(&mut self, namespace: bulletin::Hash) {
        let clusters = self.setups.iter_mut().map(|setup| &mut setup.cluster).chain([&mut self.cluster]);
        clusters.for_each(|cluster| cluster.namespace = namespace);
    }

    pub fn started(replicas: usize) -> Self {
        let mut net = Self::new(replicas);
        net.start_all();
        net
    }

    /// Sets up one more process, on the next two ports. A testnet has room for one beyond its replicas.
    pub fn add_process(&mut self, key: [u8; 32]) {
        let index = self.setups.len();
        let config = Config {
            peer_listen: Some(self.ports.address(2 * index)),
            client_listen: Some(self.ports.address(2 * index + 1)),
            ..Config::new(self.path(&format!("data-{index}")))
        };
        self.setups.push(Setup {
            config,
            cluster: self.cluster.clone(),
            key,
            clock_skew_ms: 0,
            committees: Vec::new(),
        });
        self.processes.push(None);
    }

    /// Puts all that this replica's engine and the others' say to each other on a route.
    pub fn route_peers_of(&mut self, index: usize, route: &relay::Route) {
        self.links_of(index, |replica| route.divert(&mut replica.peer_address));
    }

    /// The same for their calls to each other's client ports.
    pub fn route_clients_of(&mut self, index: usize, route: &relay::Route) {
        self.links_of(index, |replica| route.divert(&mut replica.client_address));
    }

    fn links_of(&mut self, index: usize, change: impl Fn(&mut ReplicaInfo)) {
        for other in (0..self.cluster.replicas.len()).filter(|&other| other != index) {
            change(&mut self.setups[index].cluster.replicas[other]);
            change(&mut self.setups[other].cluster.replicas[index]);
        }
    }

    pub fn start_all(&mut self) {
        (0..self.setups.len()).for_each(|index| self.start(index));
    }

    pub fn start(&mut self, index: usize) {
        assert!(self.processes[index].is_none());
        let file = self.path(&format!("setup-{index}"));
        let mut setup = self.setups[index].clone();
        setup.committees.retain(|_| !self.ignores_the_members);
        fs::write(&file, serde_json::to_vec(&setup).unwrap()).unwrap();
        let log = File::options().create(true).append(true).open(self.path(&format!("log-{index}"))).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_open-replica"));
        command.envs(self.environment.clone()).env("CLOCK_FILE", self.clock_file(index));
        command.env("HANG_FILE", self.hang_file(index)).env("SLOW_FILE", self.slow_file(index));
        self.processes[index] = Some(command.arg(file).stdin(Stdio::piped()).stderr(log).spawn().unwrap());
    }

    /// `kill -9`. The replica must not have died by itself.
    pub fn kill(&mut self, index: usize) {
        let mut process = self.processes[index].take().unwrap();
        assert_eq!(process.try_wait().unwrap(), None, "replica {index} had stopped");
        process.kill().unwrap();
        process.wait().unwrap();
    }

    /// Waits for a replica to end by itself, and gives its exit code.
    pub async fn exit_code(&mut self, index: usize) -> Option<i32> {
        while self.processes[index].as_mut().unwrap().try_wait().unwrap().is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        self.processes[index].take().unwrap().wait().unwrap().code()
    }

    /// Stops every replica at one moment, and then kills them.
    pub fn kill_all(&mut self) {
        let running = self.running();
        running.iter().for_each(|&index| self.signal(index, Signal::STOP));
        running.iter().for_each(|&index| self.kill(index));
    }

    /// Returns once every thread has stopped. Until then, the replica can still change its folder.
    pub fn pause(&self, index: usize) {
        self.signal(index, Signal::STOP);
        let process = WaitId::Pid(Pid::from_child(self.processes[index].as_ref().unwrap()));
        waitid(process, WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    }

    pub fn resume(&self, index: usize) {
        self.signal(index, Signal::CONT);
    }

    fn signal(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_child(self.processes[index].as_ref().unwrap()), signal).unwrap();
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.processes.len()).filter(|&index| self.processes[index].is_some()).collect()
    }

    pub fn pid(&self, index: usize) -> u32 {
        self.processes[index].as_ref().unwrap().id()
    }

    /// The most memory that a replica has had resident.
    pub fn peak_memory_mib(&self, index: usize) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid(index))).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    }

    /// The cluster as seen by a client whose every connection goes to one replica.
    pub fn only(&self, index: usize) -> Cluster {
        let mut cluster = self.cluster.clone();
        let address = self.setups[index].config.client_listen.unwrap().to_string();
        cluster.replicas.iter_mut().for_each(|replica| replica.client_address.clone_from(&address));
        cluster
    }

    pub fn data_dir(&self, index: usize) -> &Path {
        &self.setups[index].config.data_dir
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn log(&self, index: usize) -> String {
        fs::read_to_string(self.path(&format!("log-{index}"))).unwrap_or_default()
    }
}

impl Drop for Testnet {
    fn drop(&mut self) {
        for mut process in self.processes.iter_mut().filter_map(Option::take) {
            let _ = process.kill();
            let _ = process.wait();
        }
        for index in (0..self.setups.len()).filter(|_| std::thread::panicking()) {
            let log = self.log(index);
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- replica {index}\n{}", lines[lines.len().saturating_sub(25)..].join("\n"));
        }
    }
}
