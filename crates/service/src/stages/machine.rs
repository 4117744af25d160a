//! What the system counts of this process and its machine.

use serde::{Deserialize, Serialize};

/// Totals since some start, so only the difference of two readings means anything.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    /// This process's time on a processor.
    pub process_us: u64,
    /// The time that its living threads have waited for one.
    pub queued_us: u64,
    /// How many processors the machine has. The next four are sums over them.
    pub processors: u64,
    /// Running anything.
    pub busy_ms: u64,
    /// With nothing to run, while a disk was at work.
    pub disk_wait_ms: u64,
    /// With nothing to run otherwise.
    pub idle_ms: u64,
    /// Taken by the host of a virtual machine.
    pub stolen_ms: u64,
    /// The time at work of its busiest disk.
    pub disk_ms: u64,
    /// By its busiest interface but the loopback.
    pub sent_bytes: u64,
    /// By the same.
    pub received_bytes: u64,
    /// What its processes have sent to one another.
    pub loopback_bytes: u64,
}

impl Machine {
    /// A reading, if the system gives one.
    #[cfg(target_os = "linux")]
    pub fn now() -> Option<Self> {
        use procfs::{CurrentSI, KernelStats, process::Process};

        let kernel = KernelStats::current().ok()?;
        let (all, threads) = (&kernel.total, Process::myself().and_then(|it| it.tasks()).ok()?);
        let interfaces = procfs::net::dev_status().unwrap_or_default().into_values();
        let traffic = Self::traffic(interfaces.map(|it| (it.name, it.sent_bytes, it.recv_bytes)).collect());
        let disks = procfs::diskstats().unwrap_or_default();
        let interrupts_ms = all.irq_ms().unwrap_or(0) + all.softirq_ms().unwrap_or(0);
        Some(Self {
            process_us: cpu_time::ProcessTime::now().as_duration().as_micros() as u64,
            queued_us: threads.flatten().flat_map(|it| it.schedstat()).map(|it| it.run_delay / 1_000).sum(),
            processors: kernel.cpu_time.len() as u64,
            busy_ms: all.user_ms() + all.nice_ms() + all.system_ms() + interrupts_ms,
            disk_wait_ms: all.iowait_ms().unwrap_or(0),
            idle_ms: all.idle_ms(),
            stolen_ms: all.steal_ms().unwrap_or(0),
            disk_ms: disks.iter().map(|it| it.time_in_progress).max().unwrap_or(0),
            ..traffic
        })
    }

    /// From each interface's name, and the bytes that it has sent and received.
    #[cfg(target_os = "linux")]
    fn traffic(mut interfaces: Vec<(String, u64, u64)>) -> Self {
        let loopback_bytes = interfaces.extract_if(.., |it| it.0 == "lo").map(|it| it.1).sum();
        let (_, sent_bytes, received_bytes) =
            interfaces.into_iter().max_by_key(|(_, sent, got)| sent + got).unwrap_or_default();
        Self { sent_bytes, received_bytes, loopback_bytes, ..Self::default() }
    }

    /// Only Linux gives a reading.
    #[cfg(not(target_os = "linux"))]
    pub fn now() -> Option<Self> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_busy_loopback_does_not_pass_for_the_link() {
        let interfaces = [("eth1", 5, 6), ("lo", 900, 900), ("eth0", 70, 20)];
        let read = Machine::traffic(interfaces.map(|(name, sent, got)| (name.into(), sent, got)).into());
        assert_eq!([read.sent_bytes, read.received_bytes, read.loopback_bytes], [70, 20, 900]);
    }
}
