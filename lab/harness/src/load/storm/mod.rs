//! A storm: a hundred bots that call the gateways at a fixed rate, whatever they are told.
//!
//! They run in a process of their own. Their thousands of open calls then take neither file descriptors nor turns on
//! the runtime from the honest clients, whose waits are being measured. Across hosts it can have a machine of its own.

mod calls;

use std::{
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener},
    process::Stdio,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use bitcoin::Network;
use federation::Digest;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    process::{Child, Command},
    sync::Semaphore,
    time::{Instant, sleep_until},
};

use self::calls::Calls;
pub use self::calls::Kind;
use super::{Pen, client::describe};
use crate::{Answer, Depositors, Devnet, Recorder, history::Exchange, lock};

const BOTS: usize = 100;

/// The first line of the bots' input. Each further line is a rate, and the input's end is the storm's.
#[derive(Serialize, Deserialize)]
struct Orders {
    gateways: Vec<String>,
    federation: Digest,
    network: Network,
    bots: Depositors,
    seed: u64,
}

/// One call of a bot, with its answer.
#[derive(Serialize, Deserialize)]
pub struct Call {
    /// What it was.
    pub kind: Kind,
    /// The checker judges it like any other.
    pub exchange: Exchange,
}

/// All that the bots did.
#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// In the order of their answers.
    pub calls: Vec<Call>,
    /// Calls that fell due while the bots had no file descriptor left.
    pub skipped: u64,
}

/// Bots that have money, and wait for a rate. Dropping it ends them.
pub struct Bots {
    orders: Box<dyn AsyncWrite + Unpin + Send>,
    record: Box<dyn AsyncRead + Unpin + Send>,
    _process: Option<Child>,
}

impl Bots {
    /// Returns once the bots' deposits can be spent. Their process listens `at` that address, or else is started here.
    pub async fn gather(
        devnet: &Devnet,
        recorder: &Recorder,
        gateways: &[String],
        seed: u64,
        at: Option<&str>,
    ) -> Result<Self> {
        let mut process = Self::reach(devnet, at).await?;
        let bots = Depositors { seed: Digest(rand::random()), count: BOTS as u64 };
        recorder.open_accounts(&bots.accounts(), true).await?;
        let state = recorder.state();
        let (federation, network) = (*state.id(), state.network());
        process.tell(&Orders { gateways: gateways.to_vec(), federation, network, bots, seed }).await?;
        Ok(process)
    }

    async fn reach(devnet: &Devnet, at: Option<&str>) -> Result<Self> {
        if let Some(address) = at {
            let link =
                TcpStream::connect(address).await.with_context(|| format!("no bots listen at {address}"))?;
            let (record, orders) = link.into_split();
            return Ok(Self { orders: Box::new(orders), record: Box::new(record), _process: None });
        }
        let mut command = Command::new(&devnet.binary);
        let mut process =
            command.arg("bots").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let (orders, record) = process.stdin.take().zip(process.stdout.take()).expect("they are piped");
        Ok(Self { orders: Box::new(orders), record: Box::new(record), _process: Some(process) })
    }

    /// Has them make this many calls a second from now on.
    pub async fn set_rate(&mut self, rate: u32) -> Result<()> {
        self.tell(&rate).await
    }

    /// Waits for the calls that are open.
    pub async fn stop(mut self) -> Result<Record> {
        drop(self.orders);
        let mut record = Vec::new();
        self.record.read_to_end(&mut record).await.context("the bots have failed")?;
        postcard::from_bytes(&record).context("the bots have failed")
    }

    async fn tell(&mut self, order: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(order)? + "\n";
        self.orders.write_all(line.as_bytes()).await.context("the bots have stopped")
    }
}

/// The bots' process: it follows the orders on its standard input, or on the one connection for which it is to `listen`,
/// and then writes their [`Record`].
pub fn bots(listen: Option<SocketAddr>) -> Result<()> {
    service::harden();
    let Some(address) = listen else { return obey(std::io::stdin().lock(), std::io::stdout()) };
    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    println!("{}", listener.local_addr()?);
    let (link, _) = listener.accept()?;
    drop(listener);
    obey(BufReader::new(&link), &link)
}

fn obey(orders: impl BufRead, mut record: impl Write) -> Result<()> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.enable_all().on_thread_start(super::favour_this_thread).build()?;
    let _inside = runtime.enter();
    let mut lines = orders.lines();
    let bots = Arc::new(Callers::new(serde_json::from_str(&lines.next().context("no orders came")??)?));
    let mut _calling = None;
    for line in lines {
        let rate: u32 = serde_json::from_str(&line?)?;
        let call = || tokio_util::task::AbortOnDropHandle::new(tokio::spawn(Arc::clone(&bots).call_at(rate)));
        _calling = (rate > 0).then(call);
    }
    drop(_calling);
    for open in &bots.open {
        runtime.block_on(open.acquire_many(bots.most_open))?.forget();
    }
    record.write_all(&postcard::to_stdvec(&*lock(&bots.record))?)?;
    Ok(record.flush()?)
}

struct Callers {
    client: client::Client,
    calls: Mutex<Calls>,
    /// By gateway, so that one which is lost does not take the calls to the others.
    open: Vec<Arc<Semaphore>>,
    most_open: u32,
    record: Mutex<Record>,
}

impl Callers {
    fn new(Orders { gateways, federation, network, bots, seed }: Orders) -> Self {
        let pens = (0..bots.count).map(|index| Pen::new(federation, network, bots.secret(index)));
        // Fewer than there are ports to connect from.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 10 * 9;
        let most_open = (descriptors / gateways.len().max(1) as u64).clamp(1, 20_000) as u32;
        Self {
            client: client::Client::new(&gateways),
            calls: Mutex::new(Calls::new(pens.collect(), seed)),
            open: gateways.iter().map(|_| Arc::new(Semaphore::new(most_open as usize))).collect(),
            most_open,
            record: Mutex::default(),
        }
    }

    /// No answer changes when the next call is made. Each goes to one gateway, and they take turns.
    async fn call_at(self: Arc<Self>, rate: u32) {
        let (start, start_us) = (Instant::now(), service::now_us());
        for number in 0.. {
            let after_us = number * 1_000_000 / u64::from(rate);
            sleep_until(start + Duration::from_micros(after_us)).await;
            // Over whole rounds of the kinds, so that every gateway gets each of them.
            let gateway = (number as usize / calls::ROUND.len()) % self.open.len();
            let Ok(open) = Arc::clone(&self.open[gateway]).try_acquire_owned() else {
                lock(&self.record).skipped += 1;
                continue;
            };
            let bots = Arc::clone(&self);
            tokio::spawn(async move {
                bots.call(gateway, start_us + after_us).await;
                drop(open);
            });
        }
    }

    async fn call(&self, gateway: usize, scheduled_us: u64) {
        let draft = lock(&self.calls).next(scheduled_us);
        let (signed, sent_us) = (draft.sign(), service::now_us());
        let answer = describe(&self.client.withdraw_at(gateway, &signed).await);
        let (kind, request) = (draft.kind, draft.request.clone());
        if matches!(answer, Answer::Undecided(_) | Answer::None) {
            lock(&self.calls).was_undecided(draft);
        }
        let exchange = Exchange {
            request,
            scheduled_us,
            sent_us,
            answered_us: service::now_us(),
            answers: vec![answer],
        };
        lock(&self.record).calls.push(Call { kind, exchange });
    }
}
