//! Starting, signalling and stopping nodes.
//!
//! A recorded pid proves nothing: the system may have given it to another program since, and an outside program
//! may have restarted the node. So a node's process is whichever one runs its command in the devnet's folder.

use std::{
    fs::{self, OpenOptions},
    io::ErrorKind,
    net::UdpSocket,
    os::unix::process::CommandExt,
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};

use super::{Devnet, Manifest, Node, signals::signal_all};

// Set it after a change to the arithmetic, to show that nodes of all three kinds work together. It is off, and no
// reason for that is recorded. See journal/02-curve-arithmetic.md.
/// If this variable is set, nodes differ in their curve arithmetic, as if their processors and operators did.
const MIX_ARITHMETIC: &str = "CUSTODY_MIX_ARITHMETIC";

/// Neighbours such as `s1`, `s2` and `s3` get one kind each. It draws nothing at random, so seeds keep their scripts.
fn arithmetic_of(name: &str) -> &'static str {
    ["auto", "public", "library"][name.bytes().map(usize::from).sum::<usize>() % 3]
}

/// How long a node has to stop by itself, before it is killed.
const STOP_GRACE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

impl Devnet {
    /// Starts a node, unless it is running. It does not wait for the node to be ready.
    pub async fn start(&self, name: &str) -> Result<()> {
        self.start_all(&[self.node(name)?]).map(drop)
    }

    /// Kills a node, as in a crash, and waits until it is gone.
    pub async fn kill(&self, name: &str) -> Result<()> {
        self.end(name, Signal::KILL).await
    }

    /// Asks a node to stop, and waits until it is gone.
    pub async fn stop(&self, name: &str) -> Result<()> {
        self.end(name, Signal::TERM).await
    }

    /// Kills a node and starts it again.
    pub async fn restart(&self, name: &str) -> Result<()> {
        self.kill(name).await?;
        self.start(name).await
    }

    /// Kills a node and deletes its data. Its keys and config stay.
    pub async fn wipe(&self, name: &str) -> Result<()> {
        self.kill(name).await?;
        match fs::remove_dir_all(self.data_dir(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Kills a node and deletes its whole folder, keys and all, as when its machine is scrapped.
    pub async fn discard(&self, name: &str) -> Result<()> {
        self.kill(name).await?;
        Ok(fs::remove_dir_all(self.dir.join(name))?)
    }

    /// Kills these nodes at the same moment, and blocks until they are gone.
    pub fn kill_together(&self, names: &[String]) -> Result<()> {
        let nodes = self.nodes_named(names)?;
        end(&self.dir, &nodes, Signal::KILL)?;
        self.record_pids(nodes.into_iter().map(|node| (node, None)))
    }

    /// Starts those of these nodes that are not running.
    pub fn start_together(&self, names: &[String]) -> Result<()> {
        self.start_all(&self.nodes_named(names)?).map(drop)
    }

    /// Freezes a running node. Its sockets stay open.
    pub fn pause(&self, name: &str) -> Result<()> {
        Ok(kill_process(self.running_pid(name)?, Signal::STOP)?)
    }

    /// Wakes a paused node.
    pub fn resume(&self, name: &str) -> Result<()> {
        Ok(kill_process(self.running_pid(name)?, Signal::CONT)?)
    }

    /// The node's process on this machine, running or paused.
    pub fn pid(&self, name: &str) -> Option<Pid> {
        find(&self.dir, &[self.node(name).ok()?]).first().map(|(_, pid)| *pid)
    }

    /// Every node that has a process on this machine, with that process. One call is as cheap as [`Self::pid`].
    pub fn processes(&self) -> Vec<(&Node, Pid)> {
        find(&self.dir, &self.nodes().iter().collect::<Vec<_>>())
    }

    /// Stops every node on this machine, paused ones too, and keeps their data. Returns how many there were.
    pub fn down(&self) -> Result<usize> {
        self.end_all(Signal::TERM)
    }

    pub(super) fn end_all(&self, signal: Signal) -> Result<usize> {
        let nodes: Vec<&Node> = self.nodes().iter().collect();
        let ended = end(&self.dir, &nodes, signal)?;
        self.record_pids(nodes.iter().map(|node| (*node, None)))?;
        Ok(ended)
    }

    /// Starts those of `nodes` that are not running, and returns them.
    pub(super) fn start_all<'a>(&self, nodes: &[&'a Node]) -> Result<Vec<&'a Node>> {
        let mut running = find(&self.dir, nodes);
        let is_down = |node: &&Node| running.iter().all(|(other, _)| other.name != node.name);
        let down: Vec<&Node> = nodes.iter().copied().filter(is_down).collect();
        for node in &down {
            running.push((node, self.spawn(node).with_context(|| format!("cannot start {}", node.name))?));
        }
        self.record_pids(running.into_iter().map(|(node, pid)| (node, Some(pid))))?;
        Ok(down)
    }

    /// The node gets a process group of its own, so that a Ctrl-C meant for us does not reach it. It stays in our
    /// session: Linux shares processors equally between sessions, whatever their threads' priorities.
    fn spawn(&self, node: &Node) -> Result<Pid> {
        let log = OpenOptions::new().create(true).append(true).open(self.dir.join(node.log_file()))?;
        let mut command = self.custody(&node.command);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        if self.clock_file(&node.name).exists() {
            command.env(service::CLOCK_ERROR_FILE, self.clock_file(&node.name));
        }
        if std::env::var_os(MIX_ARITHMETIC).is_some() {
            command.env(threshold::Arithmetic::VARIABLE, arithmetic_of(&node.name));
        }
        let mut child = command.spawn()?;
        let pid = Pid::from_child(&child);
        // For a moment a new process shows our command line and then none, and `find` would take the node for dead.
        let command_line = format!("/proc/{}/cmdline", child.id());
        while fs::read(&command_line).is_ok_and(|line| !is_command_of(node, &line))
            && child.try_wait()?.is_none()
        {
            std::thread::sleep(Duration::from_micros(200));
        }
        // Until it is waited for, a killed child would look alive to outside programs.
        std::thread::spawn(move || child.wait());
        Ok(pid)
    }

    async fn end(&self, name: &str, signal: Signal) -> Result<()> {
        let (dir, node) = (self.dir.clone(), self.node(name)?.clone());
        tokio::task::spawn_blocking(move || end(&dir, &[&node], signal)).await??;
        self.record_pids([(self.node(name)?, None)])
    }

    fn running_pid(&self, name: &str) -> Result<Pid> {
        self.pid(name).with_context(|| format!("{name} is not running"))
    }

    fn record_pids<'a>(&self, pids: impl IntoIterator<Item = (&'a Node, Option<Pid>)>) -> Result<()> {
        let _one_writer = self.lock(".manifest.lock")?;
        let mut manifest = Manifest::load(&self.dir)?;
        for (node, pid) in pids {
            if let Some(listed) = manifest.nodes.iter_mut().find(|listed| listed.name == node.name) {
                listed.pid = pid.map(|pid| pid.as_raw_nonzero().get() as u32);
            }
        }
        manifest.save(&self.dir)
    }
}

/// Whether the node's host is this machine.
pub(super) fn is_local(node: &Node) -> bool {
    UdpSocket::bind(node.address(0)).is_ok()
}

fn find<'a>(dir: &Path, nodes: &[&'a Node]) -> Vec<(&'a Node, Pid)> {
    let mut found = scan(dir, nodes, ProcessesToUpdate::All);
    let is_missed = |node: &&Node| found.iter().all(|(other, _)| other.name != node.name);
    let missed: Vec<&Node> = nodes.iter().copied().filter(is_missed).collect();
    let recorded = (!missed.is_empty()).then(|| Manifest::load(dir).ok()).flatten();
    found.extend(missed.into_iter().filter_map(|node| {
        let pid = recorded.as_ref()?.nodes.iter().find(|it| it.name == node.name)?.pid?;
        Some((node, Pid::from_raw(pid.try_into().ok()?)?))
            .filter(|(_, pid)| turns_out_to_run(*pid, dir, node) && is_process(*pid))
    }));
    found
}

/// A node executes itself anew at a cut or an upgrade, and meanwhile shows no command line. Only waiting tells that from dying.
fn turns_out_to_run(pid: Pid, dir: &Path, node: &Node) -> bool {
    let (process, start) = (Path::new("/proc").join(pid.as_raw_nonzero().to_string()), Instant::now());
    loop {
        match (fs::read(process.join("cmdline")), fs::read_link(process.join("cwd"))) {
            (_, Ok(cwd)) if cwd != dir => return false,
            (Ok(line), _) if !line.is_empty() && !is_command_of(node, &line) => return false,
            (Ok(line), Ok(_)) if !line.is_empty() => return true,
            _ if !is_dying(pid) || start.elapsed() > STOP_GRACE => return false,
            _ => std::thread::sleep(Duration::from_micros(200)),
        }
    }
}

fn is_command_of(node: &Node, line: &[u8]) -> bool {
    line.ends_with((node.command.join("\0") + "\0").as_bytes())
}

fn scan<'a>(dir: &Path, nodes: &[&'a Node], among: ProcessesToUpdate) -> Vec<(&'a Node, Pid)> {
    let wanted = ProcessRefreshKind::nothing().without_tasks();
    let wanted = wanted.with_cmd(UpdateKind::Always).with_cwd(UpdateKind::Always);
    let mut system = System::new().expect("this system lists its processes");
    system.refresh_processes_specifics(among, true, wanted);
    let in_dir = system.processes().values().filter(|process| process.cwd() == Some(dir));
    let identify = |process: &sysinfo::Process| {
        let node = nodes
            .iter()
            .find(|node| process.cmd().iter().skip(1).eq(node.command.iter().map(String::as_str)))?;
        Some((*node, Pid::from_raw(process.pid().as_u32() as i32)?))
    };
    in_dir.filter_map(identify).filter(|(_, pid)| is_process(*pid)).collect()
}

/// Between the listing of an id and the look at it, it can pass to a node's thread, which shows that node's command and folder.
fn is_process(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    status.is_ok_and(|status| status.contains(&format!("\nTgid:\t{}\n", pid.as_raw_nonzero())))
}

fn end(dir: &Path, nodes: &[&Node], signal: Signal) -> Result<usize> {
    let (found, start) = (find(dir, nodes), Instant::now());
    let mut left = found.clone();
    let send = |to: &[(&Node, Pid)], signal| signal_all(&Vec::from_iter(to.iter().map(|it| it.1)), signal);
    send(&left, signal);
    send(&left, Signal::CONT);
    while !left.is_empty()
        || (found.iter().any(|(_, pid)| is_dying(*pid)) && start.elapsed() < 2 * STOP_GRACE)
    {
        if start.elapsed() > 3 * STOP_GRACE {
            bail!("{} does not stop", left.first().unwrap_or(&found[0]).0.name);
        } else if start.elapsed() > STOP_GRACE {
            send(&left, Signal::KILL);
        }
        std::thread::sleep(POLL);
        left = find(dir, nodes);
    }
    Ok(found.len())
}

/// A killed process loses its command line at once, but keeps its ports and its folder's lock until its last
/// thread has ended. On a busy host a thread of low priority can wait seconds for that.
fn is_dying(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This program stands for the node.
    #[test]
    fn a_listed_id_that_has_passed_to_a_nodes_thread_is_not_taken_for_the_node() {
        let node = serde_json::json!({
            "name": "s1", "role": "signer", "host": "", "ports": [], "metrics_port": 0, "data_dir": "",
            "command": Vec::from_iter(std::env::args().skip(1)),
        });
        let (node, dir) = (serde_json::from_value(node).unwrap(), std::env::current_dir().unwrap());
        let look = move || {
            let listed = [rustix::process::getpid(), rustix::thread::gettid()];
            let listed = listed.map(|id| sysinfo::Pid::from_u32(id.as_raw_nonzero().get() as u32));
            Vec::from_iter(scan(&dir, &[&node], ProcessesToUpdate::Some(&listed)).iter().map(|it| it.1))
        };
        assert_eq!(std::thread::spawn(look).join().unwrap(), [rustix::process::getpid()]);
    }

    #[test]
    fn a_node_is_found_while_it_executes_itself_anew_and_not_once_it_is_dead() {
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path().canonicalize().unwrap();
        fs::write(dir.join("again"), "exec sh again").unwrap();
        let mut child = std::process::Command::new("sh").arg("again").current_dir(&dir).spawn().unwrap();
        let manifest = serde_json::json!({
            "federation_id": "00".repeat(32), "genesis": "", "ledger": "", "gateways": [],
            "nodes": [{ "name": "s1", "role": "signer", "host": "", "ports": [], "metrics_port": 0,
                        "data_dir": "", "command": ["again"], "pid": child.id() }],
        });
        fs::write(dir.join(super::super::layout::MANIFEST), manifest.to_string()).unwrap();
        let node = &Manifest::load(&dir).unwrap().nodes[0];
        let misses = (0..50).filter(|_| find(&dir, &[node]).is_empty()).count();
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!((misses, find(&dir, &[node]).len()), (0, 0));
    }
}
