//! Append-to-delivery latency, failover, idle cost and the speed of history, on replica processes.
//!
//! `cargo bench -p bulletin [-- PART...]`, where a part is `steady`, `faults`, `saturated` or `regions`.
//! Load is open-loop: a delay runs from an entry's scheduled time until a reader has verified it, and
//! every reader's delay for every entry is counted.

#![allow(clippy::disallowed_methods, reason = "tests may touch the disk")]
#![allow(clippy::unwrap_used, reason = "a benchmark may stop at any surprise")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/bulletin/testnet/mod.rs"]
mod testnet;

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use bulletin::{Cluster, Preset, Progress, Reader, Writer};
use hdrhistogram::Histogram;
use testnet::{Testnet, relay::Route};
use tokio::{task::JoinSet, time::sleep};

/// `per_second` times a second, `burst` entries of `bytes` each.
#[derive(Clone, Copy)]
struct Traffic {
    per_second: u32,
    burst: u32,
    bytes: usize,
    seconds: u32,
    /// Picks the admission class.
    prefix: &'static [u8; 5],
}

const LIGHT: Traffic = Traffic { per_second: 50, burst: 1, bytes: 250, seconds: 10, prefix: b"bulk:" };
const HEAVY: Traffic = Traffic { per_second: 1000, burst: 10, ..LIGHT };
const HEARTBEATS: Traffic = Traffic { per_second: 64, prefix: b"idle:", ..LIGHT };
const CEREMONY: Traffic = Traffic { per_second: 1, burst: 128, bytes: 8000, seconds: 5, prefix: b"ctrl:" };

struct Bench {
    net: Testnet,
    writer: Writer,
    epoch: Instant,
    /// Each reader's progress, and its delays in microseconds.
    readers: Vec<(Progress, Arc<Mutex<Histogram<u64>>>)>,
    _tasks: JoinSet<()>,
}

impl Bench {
    async fn new(net: Testnet, cluster: &Cluster, readers: usize) -> Self {
        let (epoch, mut tasks, writer) = (Instant::now(), JoinSet::new(), Writer::new(cluster.clone()));
        writer.append(entry(&LIGHT, 0, Duration::ZERO)).await.unwrap();
        let mut start = |_| {
            let (mut reader, delays) = (Reader::new(cluster.clone(), None), Histogram::new(2).unwrap());
            let (progress, delays) = (reader.progress(), Arc::new(Mutex::new(delays)));
            let shared = delays.clone();
            tasks.spawn(async move {
                loop {
                    let block = reader.next().await.unwrap();
                    let (now, mut delays) = (epoch.elapsed().as_micros() as u64, shared.lock().unwrap());
                    for entry in block.entries {
                        delays.record(now - u64::from_be_bytes(entry[5..13].try_into().unwrap())).unwrap();
                    }
                }
            });
            (progress, delays)
        };
        let readers = (0..readers).map(&mut start).collect();
        sleep(Duration::from_secs(3)).await;
        Self { net, writer, epoch, readers, _tasks: tasks }
    }

    async fn measure(&mut self, name: &str, traffic: Traffic) {
        self.measure_with(name, traffic, |_| {}).await;
    }

    /// Runs `fault` one second into the traffic.
    async fn measure_with(&mut self, name: &str, traffic: Traffic, fault: impl FnOnce(&mut Testnet)) {
        self.readers.iter().for_each(|(_, delays)| delays.lock().unwrap().reset());
        let (started, before) = (Instant::now(), self.cpu_seconds());
        let strike = async {
            sleep(Duration::from_secs(1)).await;
            fault(&mut self.net);
        };
        let (height, ()) = tokio::join!(send(&self.writer, self.epoch, traffic), strike);
        while self.readers.iter().any(|(progress, _)| progress.height() <= height) {
            sleep(Duration::from_millis(10)).await;
        }
        let (seconds, after) = (started.elapsed().as_secs_f64(), self.cpu_seconds());
        let mut all = Histogram::<u64>::new(2).unwrap();
        self.readers.iter().for_each(|(_, delays)| all.add(&*delays.lock().unwrap()).unwrap());
        let sent = traffic.per_second * traffic.burst * traffic.seconds;
        assert!(all.len() >= u64::from(sent) * self.readers.len() as u64, "entries are missing");

        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| all.value_at_quantile(quantile) / 1000);
        // A killed replica takes its count with it.
        let used = |pid: u32| after[&pid] - before.get(&pid).unwrap_or(&0.0);
        let replicas =
            self.net.running().into_iter().map(|index| used(self.net.pid(index))).sum::<f64>() / seconds;
        let clients = used(std::process::id()) / seconds;
        let memory =
            self.net.running().into_iter().map(|index| self.net.peak_memory_mib(index)).max().unwrap();
        println!("{name:<44}{p50:>7}{p99:>7}{max:>7}{replicas:>10.2}{clients:>9.2}{memory:>10}");
    }

    /// Of each running replica, and of this process, which holds all the clients.
    fn cpu_seconds(&self) -> HashMap<u32, f64> {
        let of = |pid: u32| {
            let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
            stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum::<f64>()
        };
        let replicas = self.net.running().into_iter().map(|index| self.net.pid(index));
        replicas.chain([std::process::id()]).map(|pid| (pid, of(pid))).collect()
    }

    async fn read_history(&self, name: &str) {
        let height = self.readers[0].0.height();
        let (started, mut reader, mut entries) =
            (Instant::now(), Reader::new(self.net.cluster.clone(), None), 0);
        for _ in 0..height {
            entries += reader.next().await.unwrap().entries.len();
        }
        let rate = |count: f64| count / started.elapsed().as_secs_f64();
        println!("{name:<44}{:.0} entries/s, {:.0} blocks/s", rate(entries as f64), rate(height as f64));
    }
}

fn entry(traffic: &Traffic, number: u32, due: Duration) -> Vec<u8> {
    let mut entry = [&traffic.prefix[..], &(due.as_micros() as u64).to_be_bytes()].concat();
    entry.resize(traffic.bytes, number as u8);
    entry
}

/// Returns the greatest height at which an entry became final.
async fn send(writer: &Writer, epoch: Instant, traffic: Traffic) -> u64 {
    let (started, mut appends) = (epoch.elapsed(), JoinSet::new());
    for tick in 0..traffic.per_second * traffic.seconds {
        let due = started + Duration::from_secs(tick.into()) / traffic.per_second;
        tokio::time::sleep_until((epoch + due).into()).await;
        for number in 0..traffic.burst {
            let (writer, entry) = (writer.clone(), entry(&traffic, tick * traffic.burst + number, due));
            appends.spawn(async move { writer.append(entry).await.unwrap() });
        }
    }
    appends.join_all().await.into_iter().max().unwrap()
}

async fn one_site(readers: usize) -> Bench {
    let net = Testnet::started(4);
    let cluster = net.cluster.clone();
    Bench::new(net, &cluster, readers).await
}

async fn steady() {
    let mut bench = one_site(70).await;
    bench.measure("70 readers, 64 background entries/s", HEARTBEATS).await;
    drop(bench);
    let mut bench = one_site(130).await;
    bench.measure("130 readers, 50/s", LIGHT).await;
    bench.read_history("  that history").await;
    bench.measure("130 readers, 10,000/s", HEAVY).await;
    bench.read_history("  all that history").await;
    bench.measure("130 readers, bursts of 128 x 8 kB", CEREMONY).await;
}

/// The first replica leads.
async fn faults() {
    let (mut bench, brief) = (one_site(130).await, Traffic { seconds: 3, ..LIGHT });
    for index in 0..4 {
        bench
            .measure_with(&format!("130 readers, 50/s, replica {index} killed"), brief, |net| net.kill(index))
            .await;
        bench.measure_with("  and restarted", brief, |net| net.start(index)).await;
    }
    for index in 0..2 {
        bench
            .measure_with(&format!("130 readers, 50/s, replica {index} paused"), brief, |net| {
                net.pause(index)
            })
            .await;
        bench.measure_with("  and resumed", brief, |net| net.resume(index)).await;
    }
    bench.measure_with("130 readers, 10,000/s, replica 0 killed", HEAVY, |net| net.kill(0)).await;
    bench.measure("130 readers, 50/s, one replica dead", LIGHT).await;
}

async fn saturated() {
    static SPINNING: AtomicBool = AtomicBool::new(true);
    let mut bench = one_site(130).await;
    for _ in 0..std::thread::available_parallelism().unwrap().get() {
        std::thread::spawn(|| {
            service::lower_thread_priority();
            while SPINNING.load(Ordering::Relaxed) {
                std::hint::spin_loop();
            }
        });
    }
    bench.measure("130 readers, 50/s, all cores busy at low priority", LIGHT).await;
    SPINNING.store(false, Ordering::Relaxed);
}

/// Round trips between replicas are 70, 140 and 210 ms. The clients are beside replica 0.
async fn regions() {
    let mut net = Testnet::new(4);
    for (from, setup) in net.setups.iter_mut().enumerate() {
        setup.config.preset = Preset::Regions;
        for (to, replica) in setup.cluster.replicas.iter_mut().enumerate().filter(|&(to, _)| to != from) {
            let route = Route::new(70 * from.abs_diff(to) as u64);
            route.divert(&mut replica.peer_address);
            route.divert(&mut replica.client_address);
        }
    }
    net.start_all();
    let cluster = net.setups[0].cluster.clone();
    let mut bench = Bench::new(net, &cluster, 16).await;
    bench.measure("4 regions, 16 readers, 50/s", LIGHT).await;
    bench.measure_with("  the nearest replica killed", LIGHT, |net| net.kill(0)).await;
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let parts: Vec<_> = std::env::args().skip(1).filter(|argument| !argument.starts_with('-')).collect();
    let wanted = |part: &str| parts.is_empty() || parts.iter().any(|wanted| wanted == part);
    let load = || std::fs::read_to_string("/proc/loadavg").unwrap();
    print!("load average {}", load());
    println!("{:<44} p50 ms p99 ms max ms  replicas  clients  peak MiB\n{:>82}", "", "(cores in all)");
    if wanted("steady") {
        steady().await;
    }

    if wanted("faults") {
        faults().await;
    }
    if wanted("regions") {
        regions().await;
    }
    if wanted("saturated") {
        saturated().await;
    }
    print!("load average {}", load());
}
