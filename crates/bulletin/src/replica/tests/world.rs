//! Replicas, their writers, and a record of what became final when.
//!
//! Consensus, the pool, the budget and the log are the real ones. What needs TCP has a stand-in: writers call the pool, a reader
//! copies from the replica that is furthest ahead, and a start follows the second or the third of [the rules](crate::replica::start).

use std::{
    collections::BTreeMap,
    fs,
    sync::{Arc, Mutex},
    time::Duration,
};

use commonware_consensus::Viewable;
use commonware_runtime::{Clock, Handle, Runner, Spawner, Supervisor, deterministic};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use tokio::sync::{mpsc, watch};

use super::{
    clock::{Agenda, Processor, elapsed, system_ms},
    disk::{Disk, Platter},
    net::{self, Fault, Lie, Net},
};
use crate::{
    AdmitAll, Admitted, Class, Cluster, Config, Hash, Local, Preset, ReplicaInfo, ReplicaKey, Status, Volume,
    block::Tagged,
    lock,
    replica::{
        budget::cost,
        node::Node,
        notarized, ordering,
        pool::{Pool, Waiter},
        rota::{leader_of, term_of},
        runtime::Runtime,
        shelf::Shelf,
        timer::Timer,
    },
};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// What the guide's commands give 100 signers on links of 100 Mbit/s.
pub const THIN_BYTES_PER_S: u32 = 540_000;

const JUNK: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub struct Layout {
    pub replicas: usize,
    pub preset: Preset,
    pub budget_bytes_per_s: u32,
}

pub const PROVIDERS: Layout = Layout { replicas: 7, preset: Preset::Regions, budget_bytes_per_s: 8_000_000 };

#[derive(Default)]
struct Record {
    /// When each entry was sent, and whether it is small. Its tag is its place here.
    sent: Vec<(Duration, bool)>,
    /// The replicas that have called each final, and when the last of `f + 1` did.
    witnesses: Vec<(u32, Option<Duration>)>,
    /// When each became final in a fourth region.
    in_four_regions: BTreeMap<usize, Duration>,
    /// Blocks that some replica has served, with when the first did, and the view of the certificate.
    blocks: BTreeMap<u64, (Hash, Duration, u64)>,
    /// How far each replica has served the log from its present disk.
    served: BTreeMap<usize, u64>,
}

type Nodes = Arc<Mutex<Vec<Option<(Arc<Node>, Waiter)>>>>;

/// All of one replica's disk.
pub struct Backup(Platter, Vec<(std::path::PathBuf, Vec<u8>)>);

pub struct World {
    pub rng: StdRng,
    pub layout: Layout,
    pub net: Arc<Mutex<Net>>,
    pub platters: Vec<Arc<Mutex<Platter>>>,
    /// Small entries a second, from all regions in turn.
    pub rate: u32,
    context: deterministic::Context,
    agenda: Agenda,
    cluster: Cluster,
    keys: Vec<ReplicaKey>,
    folder: TempDir,
    nodes: Nodes,
    tasks: Vec<Option<Handle<()>>>,
    runs: usize,
    record: Arc<Mutex<Record>>,
}

/// Starts all replicas, lets their log grow for a second, and plays the script.
pub fn play<T>(seed: u64, layout: Layout, script: impl AsyncFnOnce(&mut World) -> T) -> T {
    let config = deterministic::Config::new().with_seed(seed).with_cycle(Duration::from_micros(1));
    deterministic::Runner::new(config).start(async |context| {
        let mut world = World::new(context, seed, layout);
        (0..layout.replicas).for_each(|place| world.start(place));
        world.run(ms(1_000)).await;
        script(&mut world).await
    })
}

impl World {
    fn new(context: deterministic::Context, seed: u64, layout: Layout) -> Self {
        let (mut rng, agenda) = (StdRng::seed_from_u64(seed), Agenda::new());
        let keys: Vec<_> = (0..layout.replicas).map(|_| ReplicaKey::generate(&mut rng)).collect();
        let info = |(place, key): (usize, &ReplicaKey)| ReplicaInfo {
            name: format!("b{place}"),
            key: key.public(),
            peer_address: "nowhere:1".into(),
            client_address: "nowhere:2".into(),
        };
        let replicas: Vec<_> = keys.iter().enumerate().map(info).collect();
        let cluster = serde_json::json!({
            "namespace": hex::encode([7; 32]), "replicas": replicas, "bytes_per_s": layout.budget_bytes_per_s
        });
        let cluster: Cluster = serde_json::from_value(cluster).unwrap();
        let processors = keys.iter().map(|_| Processor::new(agenda.clone())).collect();
        let (has_regions, lots) = (layout.preset == Preset::Regions, StdRng::seed_from_u64(rng.r#gen()));
        let platter = |_| Arc::new(Mutex::new(Platter { sync_time: ms(1), ..Platter::default() }));
        let mut net = Net::new(cluster.public_keys().unwrap(), processors, has_regions, lots);
        net.liars.learn(&cluster, &keys);
        Self {
            net: Arc::new(Mutex::new(net)),
            platters: keys.iter().map(platter).collect(),
            rate: 200,
            nodes: Arc::new(Mutex::new(vec![None; keys.len()])),
            tasks: keys.iter().map(|_| None).collect(),
            folder: tempfile::tempdir().unwrap(),
            runs: 0,
            record: Arc::default(),
            rng,
            layout,
            context,
            agenda,
            cluster,
            keys,
        }
    }

    pub fn max_faulty(&self) -> usize {
        self.cluster.max_faulty()
    }

    pub fn processor(&self, place: usize) -> Processor {
        lock(&self.net).ports[place].processor.clone()
    }

    pub fn fault(&self, place: usize, change: impl FnOnce(&mut Fault)) {
        change(&mut lock(&self.net).ports[place].fault);
    }

    pub fn is_running(&self, place: usize) -> bool {
        self.tasks[place].is_some()
    }

    fn config(&self, place: usize) -> Config {
        let data_dir = self.folder.path().join(place.to_string());
        Config { preset: self.layout.preset, clock: system_ms, ..Config::new(data_dir) }
    }

    pub fn start(&mut self, place: usize) {
        let (processor, cluster) = (self.processor(place), self.cluster.clone());
        let shelf = Shelf {
            config: self.config(place),
            key: self.keys[place].signer(),
            admission: Arc::new(AdmitAll),
            status: Status::default(),
            started: processor.now(),
            volumes: watch::Sender::default().subscribe(),
            nodes: watch::Sender::default(),
            out_of_order: Default::default(),
            scrubbing: Default::default(),
        };
        let volume =
            Volume { number: 0, cluster, opened_ms: 0, last: None, last_hash: None, local: Local::default() };
        let mut node = shelf.open(volume).unwrap();
        let own = Arc::get_mut(&mut node).unwrap();
        (own.timer, own.pool) =
            (Arc::new(processor.clone()), Mutex::new(Pool::new(&self.cluster, self.rng.r#gen())));
        let (waiter, finals) = mpsc::channel(1 << 20);
        lock(&self.nodes)[place] = Some((node.clone(), waiter));

        self.runs += 1;
        let (nodes, net, record) = (self.nodes.clone(), self.net.clone(), self.record.clone());
        let (platter, links) = (self.platters[place].clone(), net::links(&self.net, place));
        let task = self.context.child("replica").with_attribute("run", self.runs).spawn(async move |context| {
            let disk = Disk { context: context.child("disk"), processor, platter };
            let runtime = Runtime::new(context, &node, Default::default());
            let safe = async {
                let served = lock(&record).served.get(&place).copied().unwrap_or(0);
                assert!(node.log.height() >= served, "replica {place} denies block {served}, which it has served");
                wait_until_safe(&node, &nodes, &net).await;
                Ok(())
            };
            tokio::select! {
                biased;
                () = note_blocks(&node, &nodes, &net, &record) => {}
                () = note_entries(&node, finals, &record) => {}
                Err(error) = ordering::take_part(runtime, disk, node.clone(), links, safe) => panic!("replica {place}: {error}"),
                () = read_and_flush(&node, &nodes, &net) => {}
            }
        });
        self.tasks[place] = Some(task);
    }

    pub fn cut_power(&mut self, place: usize) {
        self.tasks[place].take().expect("it runs").abort();
        (lock(&self.nodes)[place], lock(&self.net).ports[place].inboxes) = (None, None);
        lock(&self.platters[place]).lose_power(&mut self.rng);
    }

    pub fn back_up(&self, place: usize) -> Backup {
        let files = fs::read_dir(self.config(place).log_folder(0)).unwrap().map(|file| file.unwrap().path());
        Backup(
            lock(&self.platters[place]).clone(),
            files.map(|path| (path.clone(), fs::read(path).unwrap())).collect(),
        )
    }

    pub fn restore(&mut self, place: usize, Backup(platter, files): Backup) {
        lock(&self.platters[place]).files = platter.files;
        lock(&self.record).served.remove(&place);
        // Only if the log stands still may it vote where it has forgotten votes, and then it counts as faulty.
        lock(&self.net).ports[place].has_forgotten = true;
        files.into_iter().for_each(|(path, bytes)| service::write_atomically(path, bytes).unwrap());
    }

    /// A writer in this region sends an entry to these replicas, and again each second to those that lack it, until it is final.
    pub fn write(&mut self, region: usize, bytes: usize, class: Class, to: impl IntoIterator<Item = usize>) {
        self.write_at(elapsed(), region, bytes, class, to.into_iter().collect());
    }

    /// A friend of the liars hands these replicas an entry, once. Nobody waits for it.
    pub fn flood(&mut self, bytes: usize, admitted: Admitted, to: impl IntoIterator<Item = usize>) {
        let mut entry = self.rng.r#gen::<[u8; 8]>().to_vec();
        entry.resize(bytes, 0);
        let (append, waiter) = (Tagged { tag: JUNK, entry: entry.into() }, mpsc::channel(1).0);
        for (node, _) in to.into_iter().filter_map(|place| lock(&self.nodes)[place].clone()) {
            let _ = lock(&node.pool).insert(append.entry_hash(), &append, admitted, &waiter);
            node.arrived.notify_waiters();
        }
    }

    /// What the final entries of [`Self::flood`] have cost, by this replica's log.
    pub fn junk_bytes(&self, place: usize) -> usize {
        self.log(place)
            .iter()
            .map(|it| it.block.appends().filter(|it| it.tag == JUNK).map(|it| cost(&it)).sum::<usize>())
            .sum()
    }

    fn write_at(&mut self, at: Duration, region: usize, bytes: usize, class: Class, to: Vec<usize>) {
        let mut record = lock(&self.record);
        let tag = record.sent.len() as u64;
        record.sent.push((at, bytes < 1_000 && to.len() > 1));
        // No `f + 1` replicas will speak of one that goes to a single replica.
        record.witnesses.push((0, (to.len() == 1).then_some(at)));
        let mut entry = tag.to_be_bytes().to_vec();
        entry.resize(bytes, 0);
        let append = Tagged { tag, entry: entry.into() };
        let admitted = Admitted { class, author: append.entry_hash() };
        let (agenda, net, nodes, record) =
            (self.agenda.clone(), self.net.clone(), self.nodes.clone(), self.record.clone());
        let writer = Writer { agenda, net, nodes, record, region, to, append, admitted };
        self.agenda.at(at, || writer.send());
    }

    pub async fn run(&mut self, time: Duration) {
        let end = elapsed() + time;
        for _ in 0..(time * self.rate).as_secs() {
            let (at, region) = (self.rng.gen_range(elapsed()..end), self.rng.gen_range(0..5));
            self.write_at(at, region, 250, Class::Bulk { rank: 0 }, (0..self.layout.replicas).collect());
        }
        loop {
            // The runtime skips ahead only once no other task can run.
            self.context.sleep(Duration::from_secs(3_600)).await;
            if !self.agenda.step(end) {
                break;
            }
        }
    }

    /// Runs without new entries until all are final, which must be within this time.
    pub async fn drain(&mut self, time: Duration) {
        let (end, rate) = (elapsed() + time, std::mem::take(&mut self.rate));
        while lock(&self.record).witnesses.iter().any(|(_, at)| at.is_none()) {
            assert!(elapsed() < end, "an entry is not final; the terms were {:?}", self.terms());
            self.run(ms(100)).await;
        }
        self.rate = rate;
    }

    /// How many entries no replica has called final.
    pub fn unwitnessed(&self) -> usize {
        lock(&self.record).witnesses.iter().filter(|(witnesses, _)| *witnesses == 0).count()
    }

    /// From the send of each small entry since then until `f + 1` replicas called it final, shortest first.
    pub fn waits(&self, since: Duration) -> Vec<Duration> {
        let record = lock(&self.record);
        let all =
            record.sent.iter().zip(&record.witnesses).filter(|((at, is_small), _)| *at >= since && *is_small);
        let mut waits: Vec<_> =
            all.map(|((sent, _), (_, done))| done.expect("it is final") - *sent).collect();
        waits.sort();
        waits
    }

    /// The same until replicas in four regions did, for those that got so far. Two thirds of the members read from those.
    pub fn waits_in_four_regions(&self, since: Duration) -> Vec<Duration> {
        let record = lock(&self.record);
        let all = record.in_four_regions.iter().map(|(tag, done)| (record.sent[*tag], *done));
        let all = all.filter(|((sent, is_small), _)| *sent >= since && *is_small);
        let mut waits = Vec::from_iter(all.map(|((sent, _), done)| done - sent));
        waits.sort();
        waits
    }

    /// The longest time since then in which no replica got a new final block.
    pub fn longest_gap(&self, since: Duration) -> Duration {
        let mut times: Vec<_> =
            lock(&self.record).blocks.values().map(|(_, at, _)| (*at).max(since)).collect();
        times.push(elapsed());
        times.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap_or_default()
    }

    /// Those that have final blocks.
    pub fn terms(&self) -> Vec<u64> {
        let mut terms: Vec<_> = lock(&self.record).blocks.values().map(|(.., view)| term_of(*view)).collect();
        terms.dedup();
        terms
    }

    /// A term that has no final block yet is not among [`Self::terms`].
    pub fn has_anyone_given_up(&self) -> bool {
        lock(&self.net)
            .ports
            .iter()
            .flat_map(|port| port.votes.values())
            .any(|(_, has_given_up, _)| *has_given_up)
    }

    pub fn leaders(&self) -> Vec<usize> {
        self.terms().into_iter().map(|term| leader_of(term, self.max_faulty())).collect()
    }

    /// How many blocks that others have served this replica has voted to finalize, beyond those that it serves itself.
    pub fn finals_without_certificates(&self, place: usize) -> usize {
        let (record, net) = (lock(&self.record), lock(&self.net));
        let later = record.blocks.range(record.served[&place] + 1..).map(|(_, (.., view))| view);
        later
            .take_while(|view| net.ports[place].votes.get(view).is_some_and(|(.., has_voted)| *has_voted))
            .count()
    }

    pub fn log(&self, place: usize) -> Vec<crate::Record> {
        let (node, _) = lock(&self.nodes)[place].clone().unwrap();
        node.log.flush().unwrap();
        (1..=node.log.height()).map(|height| node.log.record(height).unwrap()).collect()
    }

    /// The newest block that has been served.
    pub fn tip(&self) -> (u64, Hash) {
        lock(&self.record)
            .blocks
            .last_key_value()
            .map_or((0, [0; 32]), |(height, (hash, ..))| (*height, *hash))
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.agenda.clear();
    }
}

struct Writer {
    agenda: Agenda,
    net: Arc<Mutex<Net>>,
    nodes: Nodes,
    record: Arc<Mutex<Record>>,
    region: usize,
    to: Vec<usize>,
    append: Tagged,
    admitted: Admitted,
}

impl Writer {
    fn send(self) {
        for &place in &self.to {
            let mut net = lock(&self.net);
            let is_heard = self.to.len() == 1
                || !matches!(net.ports[place].fault.lie, Some(Lie::Censors | Lie::Dawdles));
            let Some(arrival) = net.arrival(self.region, place, elapsed()).filter(|_| is_heard) else {
                continue;
            };
            let (nodes, append, admitted) = (self.nodes.clone(), self.append.clone(), self.admitted);
            net.ports[place].processor.at(arrival, move || {
                if let Some((node, waiter)) = &lock(&nodes)[place] {
                    let _ = lock(&node.pool).insert(append.entry_hash(), &append, admitted, waiter);
                    node.arrived.notify_waiters();
                }
            });
        }
        self.agenda.clone().at(elapsed() + ms(1_000), || {
            if lock(&self.record).witnesses[self.append.tag as usize].1.is_none() {
                self.send();
            }
        });
    }
}

/// No two replicas may ever serve different blocks at one height.
/// Nor may more than `f` honest ones then tell a reader that the log ends before it.
async fn note_blocks(node: &Node, nodes: &Nodes, net: &Mutex<Net>, record: &Mutex<Record>) {
    loop {
        if let Some(it) = node.log.certified() {
            let view = node.verifier.parse(it.certificate.as_ref().unwrap()).unwrap().view().get();
            let (hash, ..) = *lock(record).blocks.entry(it.height()).or_insert((it.hash, elapsed(), view));
            lock(record)
                .served
                .entry(node.me.unwrap())
                .and_modify(|served| *served = it.height().max(*served))
                .or_default();
            assert!(hash == it.hash, "the log has forked at height {}", it.height());
            let mut honest = Vec::from_iter(lock(nodes).iter().flatten().map(|(it, _)| it.clone()));
            honest.retain(|it| lock(net).ports[it.me.unwrap()].fault.lie.is_none());
            let named = Vec::from_iter(honest.iter().map(|it| *lock(&it.highest_vote)));
            let deniers = named.iter().filter(|(height, speaks)| *speaks && *height < it.height());
            assert!(deniers.count() <= node.cluster.max_faulty(), "{named:?} hide block {}", it.height());
        }
        node.log.reached(node.log.height() + 1).await;
    }
}

async fn note_entries(node: &Node, mut finals: mpsc::Receiver<(u64, u64)>, record: &Mutex<Record>) {
    while let Some((tag, _)) = finals.recv().await {
        let Record { witnesses, in_four_regions, .. } = &mut *lock(record);
        let (witnesses, done) = &mut witnesses[tag as usize];
        *witnesses |= 1 << node.me.unwrap();
        if ((*witnesses | *witnesses >> 5) & 0b11111).count_ones() == 4 {
            in_four_regions.entry(tag as usize).or_insert(elapsed());
        }
        if witnesses.count_ones() as usize > node.cluster.max_faulty() {
            done.get_or_insert(elapsed());
        }
    }
}

/// The other replicas that this one can ask, once they have read their disks.
fn reachable(node: &Node, nodes: &Nodes, net: &Mutex<Net>) -> Vec<Arc<Node>> {
    let is_up = |it: &Node| !lock(net).ports[it.me.unwrap()].fault.is_cut_off && it.recalled.is_cancelled();
    let all = lock(nodes).iter().flatten().map(|(it, _)| it.clone()).collect::<Vec<_>>();
    all.into_iter().filter(|it| it.me != node.me && is_up(it) && is_up(node)).collect()
}

async fn read_and_flush(node: &Node, nodes: &Nodes, net: &Mutex<Net>) {
    loop {
        node.timer.sleep(ms(500)).await;
        node.log.flush().unwrap();
        let mut sources = reachable(node, nodes, net);
        sources.retain(|_| elapsed() >= lock(net).ports[node.me.unwrap()].fault.reads_from);
        if let Some(source) = sources.iter().max_by_key(|it| it.log.durable_height()) {
            // Only what has lain there for a while, so that consensus does not lean on this.
            let end = source.log.durable_height();
            node.timer.sleep(ms(500)).await;
            for height in node.log.height() + 1..=end {
                node.accept(&source.log.record(height).unwrap()).unwrap();
                node.log.flush().unwrap();
            }
        }
    }
}

async fn wait_until_safe(node: &Node, nodes: &Nodes, net: &Mutex<Net>) {
    let timing = node.config.timing();
    let (safe_ms, mut seen) = (system_ms() + 2 * timing.max_clock_skew_ms, (0, elapsed()));
    while elapsed() > Duration::ZERO
        && node.log.certified().is_none_or(|it| it.header.timestamp_ms <= safe_ms)
    {
        let others = reachable(node, nodes, net);
        let height = others.iter().map(|it| it.log.height()).max().unwrap_or(0);
        if height != seen.0 || others.len() + 1 + node.cluster.max_faulty() < node.cluster.replicas.len() {
            seen = (height, elapsed());
        }
        if node.log.height() >= height && elapsed() > seen.1 + 3 * ms(timing.view_timeout_ms) {
            for (notarization, body) in others.iter().flat_map(|it| notarized::chain(it)) {
                notarized::keep(node, notarization, body);
            }
            let port = &mut lock(net).ports[node.me.unwrap()];
            port.counts_as_faulty |= port.has_forgotten;
            port.votes.retain(|_, _| !port.has_forgotten);
            break;
        }
        node.timer.sleep(ms(50)).await;
    }
    // The log's own task would do this at once.
    node.log.flush().unwrap();
}
