//! A folder that stands for one machine. Files reach it only by being carried there.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;

use harness::{PATIENCE, poll_every};
use serde_json::Value;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::documents;

const LAB_BINARY: &str = env!("CARGO_BIN_EXE_custody");

/// Polls until `attempt` gives something.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    poll_every(Duration::from_millis(100), what, async || Ok(attempt().await)).await.unwrap()
}

/// The last word of the first line that starts with `label`.
pub fn labelled(text: &str, label: &str) -> String {
    let line =
        text.lines().find(|line| line.starts_with(label)).unwrap_or_else(|| panic!("no {label} in {text}"));
    line.split_whitespace().last().unwrap().into()
}

pub struct Machine {
    folder: PathBuf,
    variables: BTreeMap<String, String>,
    /// By role. They are killed when the machine is dropped.
    nodes: BTreeMap<&'static str, Child>,
}

impl Machine {
    /// It has the binary that `$CUSTODY_PRODUCTION` names, as in CI, or else the lab's.
    pub fn new(folder: PathBuf) -> Self {
        // With this set, the guides are tested on the binary that operators run. It is off because that binary needs a
        // build of its own. Set it after `cargo production` (journal/32-production-and-the-lab.md).
        let production = std::env::var_os("CUSTODY_PRODUCTION");
        Self::with(folder, Path::new(&production.unwrap_or(LAB_BINARY.into())))
    }

    /// The stand-in ledger's machine, which needs the lab's binary.
    pub fn in_the_lab(folder: PathBuf) -> Self {
        Self::with(folder, Path::new(LAB_BINARY))
    }

    fn with(folder: PathBuf, binary: &Path) -> Self {
        assert!(binary.is_absolute() && binary.is_file(), "{} is no binary", binary.display());
        let bin = folder.join("bin");
        fs::create_dir_all(&bin).unwrap();
        std::os::unix::fs::symlink(binary, bin.join("custody")).unwrap();
        let path = format!("{}:{}", bin.display(), std::env::var("PATH").unwrap());
        let mut machine = Self { folder, variables: BTreeMap::new(), nodes: BTreeMap::new() };
        machine.set("BIN", bin.display()).set("PATH", path).set("CUSTODY_WORK_FACTOR", 4);
        machine
    }

    pub fn set(&mut self, variable: &str, value: impl ToString) -> &mut Self {
        self.variables.insert(variable.into(), value.to_string().trim().into());
        self
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    pub fn carry(&self, name: &str, to: &Self) {
        if self.folder != to.folder {
            fs::copy(self.file(name), to.file(name)).unwrap();
        }
    }

    /// Removes the files whose names end like this.
    pub fn discard(&self, ending: &str) {
        let files = fs::read_dir(&self.folder).unwrap().map(|file| file.unwrap().path());
        files
            .filter(|path| path.to_string_lossy().ends_with(ending))
            .for_each(|path| fs::remove_file(path).unwrap());
    }

    pub fn shell(&self, script: &str) -> Command {
        let mut command = Command::new("bash");
        command.args(["-euo", "pipefail", "-c", script]).current_dir(&self.folder);
        command.env_clear().envs(&self.variables).stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    pub async fn attempt(&self, script: &str) -> Output {
        let output = timeout(PATIENCE, self.shell(script).output()).await;
        output.unwrap_or_else(|_| panic!("it did not end: {script}")).unwrap()
    }

    /// It must succeed. Gives its standard output.
    pub async fn run(&self, script: &str) -> String {
        let Output { status, stdout, stderr } = self.attempt(script).await;
        let (stdout, stderr) = (String::from_utf8(stdout).unwrap(), String::from_utf8(stderr).unwrap());
        println!("[{}] $ {}\n{stderr}{stdout}", self.folder.file_name().unwrap().display(), script.trim());
        assert!(status.success(), "{script}\n{stderr}");
        stdout
    }

    /// Runs a block of the documents.
    pub async fn step(&self, name: &str) -> String {
        self.run(documents::step(name)).await
    }

    /// Runs a block of the documents until it succeeds.
    pub async fn retry(&self, name: &str) {
        self.retry_script(documents::step(name)).await;
    }

    /// Runs a script until it succeeds, and gives its standard output.
    pub async fn retry_script(&self, script: &str) -> String {
        let succeeds = async || Some(self.attempt(script).await).filter(|output| output.status.success());
        String::from_utf8(eventually(script, succeeds).await.stdout).unwrap()
    }

    pub async fn json(&self, arguments: &str) -> Value {
        let output = self.attempt(&format!("custody {arguments} --json")).await;
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    /// Waits until a command's JSON has this value at this pointer.
    pub async fn await_json(&self, arguments: &str, pointer: &str, value: impl Into<Value>) -> Value {
        let value = value.into();
        let has_value = |json: &Value| json.pointer(pointer) == Some(&value);
        eventually(&format!("{pointer} = {value}"), async || {
            Some(self.json(arguments).await).filter(has_value)
        })
        .await
    }

    /// It must exit with 1, and say why in one line.
    pub async fn assert_fails(&self, script: &str, why: &str) {
        let output = self.attempt(script).await;
        let message = String::from_utf8(output.stderr).unwrap();
        println!("$ {}\n{message}", script.trim());
        assert_eq!((output.status.code(), message.lines().count()), (Some(1), 1), "{script}\n{message}");
        assert!(message.starts_with("error: ") && message.contains(why), "{script}\n{message}");
    }

    /// Edits a configuration, as its operator would, so that it has addresses that no other test uses.
    pub fn readdress(&self, file: &str, fields: &[(&str, SocketAddr)]) {
        let mut config: toml::Table = fs::read_to_string(self.file(file)).unwrap().parse().unwrap();
        config.extend(fields.iter().map(|(field, address)| (field.to_string(), address.to_string().into())));
        fs::write(self.file(file), config.to_string()).unwrap();
    }

    pub fn start(&mut self, role: &'static str) {
        self.start_by(role, &format!("exec custody {role} --config {role}.toml"));
    }

    /// Runs the commands of the shipped unit, in its environment. This folder stands for `/etc/custody/ROLE`, and `state` in
    /// it for `/var/lib/custody/ROLE`.
    pub fn start_by_the_unit(&mut self, role: &'static str) {
        let unit = include_str!("../../../../deploy/systemd/custody@.service")
            .replace("/usr/local/bin/", "")
            .replace("config.toml", "%i.toml")
            .replace("/etc/custody/%i", "$PWD")
            .replace("/var/lib/custody/%i", "$PWD/state")
            .replace("%i", role);
        let keys = [("Environment=", "export"), ("ExecStartPre=+", ""), ("ExecStart=", "exec")];
        let lines = keys.iter().flat_map(|(key, word)| {
            unit.lines().filter_map(move |line| Some(format!("{word} {}\n", line.strip_prefix(key)?)))
        });
        self.start_by(role, &lines.collect::<String>());
    }

    pub fn start_by(&mut self, role: &'static str, script: &str) {
        let log = File::options().create(true).append(true).open(self.file(&format!("{role}.log"))).unwrap();
        let mut command = self.shell(script);
        self.nodes.insert(role, command.stderr(log).spawn().unwrap());
    }

    /// Waits for a node to fail by itself, and gives its last line.
    pub async fn await_failure(&mut self, role: &str) -> String {
        let status = timeout(PATIENCE, self.nodes.remove(role).unwrap().wait()).await.unwrap().unwrap();
        assert_eq!(status.code(), Some(1));
        fs::read_to_string(self.file(&format!("{role}.log"))).unwrap().lines().last().unwrap().into()
    }

    /// Sends a node the signal with this name.
    pub async fn signal(&self, role: &str, signal: &str) {
        self.run(&format!("kill -{signal} {}", self.nodes[role].id().unwrap())).await;
    }

    /// `kill -9`. The node must have lived until now.
    pub async fn kill(&mut self, role: &str) {
        let mut node = self.nodes.remove(role).unwrap();
        assert_eq!(node.try_wait().unwrap(), None, "the {role} had stopped");
        node.kill().await.unwrap();
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        for role in self.nodes.keys().filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.file(&format!("{role}.log"))).unwrap_or_default();
            let tail = log.lines().skip(log.lines().count().saturating_sub(5));
            tail.for_each(|line| println!("{} {role}: {line}", self.folder.file_name().unwrap().display()));
        }
    }
}
