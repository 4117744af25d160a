//! A node starts beside a process that has lost its main thread, and not yet its last.

#![allow(clippy::unwrap_used, reason = "the helpers are test code too")]

use std::{
    fs::{self, File},
    io::Write,
    net::{Ipv4Addr, TcpListener},
    os::fd::OwnedFd,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use service::DataDir;
use tempfile::TempDir;

const PROGRAM: &str = "
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static void *linger(void *seconds) { sleep(atoi(seconds)); _exit(0); }
int main(int count, char **arguments) {
    pthread_t last;
    pthread_create(&last, 0, linger, arguments[1]);
    pthread_exit(0);
}";

/// It has the name of this program.
struct Dying {
    process: Child,
    _folder: TempDir,
}

impl Dying {
    fn holding(held: impl Into<Stdio>, seconds: u32) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let program = folder.path().join(std::env::current_exe().unwrap().file_name().unwrap());
        let mut compiler = Command::new("cc");
        compiler.args(["-pthread", "-x", "c", "-", "-o"]).arg(&program).stdin(Stdio::piped());
        let mut compiler = compiler.spawn().unwrap();
        compiler.stdin.take().unwrap().write_all(PROGRAM.as_bytes()).unwrap();
        assert!(compiler.wait().unwrap().success());

        let process = Command::new(program).arg(seconds.to_string()).stdin(held).spawn().unwrap();
        while !fs::read_to_string(format!("/proc/{}/status", process.id())).unwrap().contains("State:\tZ") {
            thread::sleep(Duration::from_millis(10));
        }
        Self { process, _folder: folder }
    }
}

impl Drop for Dying {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// It is one test, since a process that another thread is just starting holds all our files for a moment.
#[tokio::test]
async fn only_a_dying_process_that_holds_the_folder_or_the_port_is_waited_for() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), service::free_ports(1).unwrap());
    let mut stranger = Dying::holding(Stdio::null(), 90);
    let running = (DataDir::lock(folder.path()).unwrap(), service::bind(ports.address(0)).unwrap());
    let log = tempfile::NamedTempFile::new().unwrap();
    tracing::subscriber::with_default(
        tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish(),
        || {
            assert!(DataDir::lock(folder.path()).unwrap_err().to_string().contains("another running node"));
            assert!(service::bind(ports.address(0)).unwrap_err().to_string().contains("in use"));
        },
    );
    assert_eq!(fs::read_to_string(log.path()).unwrap(), "", "a refusal is one clear line");
    assert!(stranger.process.try_wait().unwrap().is_none(), "the node waited for a stranger");
    drop(running);

    let lock = File::open(folder.path().join("lock")).unwrap();
    lock.lock().unwrap();
    let _predecessor = Dying::holding(lock, 7);
    DataDir::lock(folder.path()).unwrap();

    let _predecessor = Dying::holding(OwnedFd::from(TcpListener::bind(ports.address(0)).unwrap()), 2);
    service::bind(ports.address(0)).unwrap();

    // No wait mends an address that is not ours.
    let mut holder = Dying::holding(OwnedFd::from(TcpListener::bind(ports.address(0)).unwrap()), 90);
    service::bind((Ipv4Addr::new(192, 0, 2, 1), ports.address(0).port()).into()).unwrap_err();
    assert!(holder.process.try_wait().unwrap().is_none(), "the node waited out another error");
}
