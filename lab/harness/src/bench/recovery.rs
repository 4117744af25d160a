//! The recovery benchmark: a long log of real withdrawals, and then a signer that is killed, and one that is wiped.
//!
//! It takes the worst case three times over. The log is written fast, so that the state still remembers every
//! request. The signer dies just before a snapshot is due. And no signer is to spare, so nothing is paid without it.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bitcoin::{OutPoint, ScriptBuf, WPubkeyHash, hashes::Hash};
use federation::{Amount, Position, Request, RequestId, Sequence, State, Timestamp};
use follower::{Follower, Writer};
use futures::{StreamExt, future::join_all, stream::FuturesOrdered};
use rayon::prelude::*;
use serde::Serialize;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use super::size_of_folder;
use crate::{Depositors, Devnet, Role, devnet::Metrics, patiently};

/// Requests go straight to the bulletin, this many at a time, with a few batches under way.
const BATCH: u64 = 1_000;
const OPEN_BATCHES: usize = 3;
const POLL: Duration = Duration::from_millis(10);
const VICTIM: &str = "s1";

/// What the benchmark found.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Withdrawals accepted.
    pub withdrawals: u64,
    /// How long the log took to write.
    pub fill_s: f64,
    /// The size of a replica's folder.
    pub log_mib: f64,
    /// The size of the signer's newest snapshot.
    pub snapshot_mib: f64,
    /// The size of its folder.
    pub signer_disk_mib: f64,
    /// Its memory, having followed the whole log.
    pub signer_rss_mib: f64,
    /// From the kill until the ledger has taken a payout that it had to sign.
    pub restart_s: f64,
    /// The blocks that it replayed.
    pub restart_replayed_blocks: u64,
    /// The same with its folder deleted.
    pub wiped_s: f64,
    /// Its memory after that.
    pub wiped_rss_mib: f64,
}

/// Runs on a devnet that is up and funded. It stops the gateways, which take no part.
pub async fn run(devnet: &Devnet, withdrawals: u64, say: &dyn Fn(String)) -> Result<Report> {
    for gateway in devnet.names(Role::Gateway) {
        devnet.stop(&gateway).await?;
    }
    let mut client = Client::start(devnet).await?;
    let started = Instant::now();
    client.fill(withdrawals, say).await?;
    let fill_s = started.elapsed().as_secs_f64();
    client.pay_one().await?;
    let state = client.state();
    for spare in
        devnet.names(Role::Signer).iter().skip(state.active().context("no key")?.committee.threshold())
    {
        devnet.kill(spare).await?;
    }
    let victim = devnet.node(VICTIM)?;
    let gauge =
        async |name| Metrics::of(victim).await?.value(name).with_context(|| format!("no metric {name}"));
    let mib = |bytes: f64| bytes / f64::from(1 << 20);
    let disk = |name| anyhow::Ok(mib(size_of_folder(&devnet.data_dir(name))? as f64));
    let signer_rss_mib = mib(gauge("process_resident_memory_bytes").await?);
    let snapshot_mib = mib(gauge("follower_snapshot_bytes").await?);
    let signer_disk_mib = disk(VICTIM)?;

    say(format!("killing {VICTIM}, {} blocks and entries before a snapshot is due", state.until_snapshot()));
    let killed = Instant::now();
    devnet.restart(VICTIM).await?;
    client.pay_one().await?;
    let restart_s = killed.elapsed().as_secs_f64();
    let restart_replayed_blocks =
        state.position().since(Position(gauge("follower_start_position").await? as u64));

    say(format!("wiping {VICTIM}"));
    let wiped = Instant::now();
    devnet.wipe(VICTIM).await?;
    devnet.start(VICTIM).await?;
    client.pay_one().await?;
    Ok(Report {
        wiped_s: wiped.elapsed().as_secs_f64(),
        wiped_rss_mib: mib(gauge("process_resident_memory_bytes").await?),
        withdrawals: client.state().next_sequence().0,
        log_mib: disk("b1")?,
        fill_s,
        snapshot_mib,
        signer_disk_mib,
        signer_rss_mib,
        restart_s,
        restart_replayed_blocks,
    })
}

struct Client<'a> {
    devnet: &'a Devnet,
    depositors: Depositors,
    writer: Writer,
    states: watch::Receiver<Arc<State>>,
    _following: AbortOnDropHandle<()>,
}

impl<'a> Client<'a> {
    async fn start(devnet: &'a Devnet) -> Result<Self> {
        let depositors = devnet.depositors()?;
        ensure!(depositors.count > 0, "the benchmark needs generated depositors");
        let mut follower = Follower::start(devnet.federation(), follower::Options::default()).await?;
        let (publish, states) = watch::channel(follower.state());
        let _following = AbortOnDropHandle::new(tokio::spawn(async move {
            while let Ok(update) = follower.next().await {
                publish.send_replace(update.state);
            }
        }));
        Ok(Self { devnet, depositors, writer: devnet.federation().writer(), states, _following })
    }

    fn state(&self) -> Arc<State> {
        self.states.borrow().clone()
    }

    async fn wait_for(&mut self, what: &str, test: impl Fn(&State) -> bool) -> Result<Arc<State>> {
        patiently(what, async { Ok(self.states.wait_for(|state| test(state)).await?.clone()) }).await
    }

    /// Appends requests of random depositors, and gives the last position that holds one.
    fn send(&self, count: u64) -> impl Future<Output = Result<Position>> + use<> {
        let (depositors, writer, state) = (self.depositors, self.writer.clone(), self.state());
        let sign = move |_| {
            let secret = depositors.secret(rand::random::<u64>() % depositors.count);
            let request = Request {
                account: secret.public().into(),
                id: RequestId::new(Timestamp(service::now_ms()), rand::random()),
                amount: Amount::from_sat(1_000),
                max_fee: None,
                script: ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(rand::random())),
                terms: None,
            };
            let request = crate::load::quoted(request, &state);
            request.seal(&secret.sign(&request.message(state.id()).0))
        };
        let sending = tokio::spawn(async move {
            let entries: Vec<_> =
                tokio::task::spawn_blocking(move || (0..count).into_par_iter().map(sign).collect()).await?;
            let heights = join_all(entries.into_iter().map(|entry| writer.append(entry))).await;
            Ok(Position(heights.into_iter().flatten().max().context("the bulletin refused every request")?))
        });
        patiently("the bulletin", async { sending.await? })
    }

    /// Sends as fast as the federation accepts, and stops a little before a snapshot is due.
    async fn fill(&mut self, withdrawals: u64, say: &dyn Fn(String)) -> Result<()> {
        let margin = (self.state().params().snapshot_interval / 10).max(2 * BATCH * OPEN_BATCHES as u64);
        let (mut open, mut tenths, mut progress) = (FuturesOrdered::new(), 0, (0, Instant::now()));
        loop {
            let state = self.wait_for("payouts to catch up", |state| state.deferral().is_none()).await?;
            let accepted = state.next_sequence().0;
            if accepted >= withdrawals
                && state.signed_checkpoint().is_some()
                && state.until_snapshot() < margin
            {
                break;
            }
            if accepted > progress.0 {
                progress = (accepted, Instant::now());
            }
            ensure!(
                progress.1.elapsed() < crate::PATIENCE,
                "nothing is accepted: give the devnet more coins"
            );
            if accepted * 10 / withdrawals > tenths {
                tenths = accepted * 10 / withdrawals;
                say(format!("{accepted} withdrawals accepted"));
            }
            open.push_back(self.send(BATCH));
            if open.len() == OPEN_BATCHES {
                let position = open.next().await.expect("batches are open")?;
                self.wait_for("the log", |state| state.position() >= position).await?;
            }
        }
        while let Some(position) = open.next().await.transpose()? {
            self.wait_for("the log", |state| state.position() >= position).await?;
        }
        Ok(())
    }

    /// Makes one withdrawal, and waits until the ledger has its payout, and so every payout before it.
    async fn pay_one(&mut self) -> Result<()> {
        let sequence: Sequence =
            self.wait_for("acceptance", |state| state.deferral().is_none()).await?.next_sequence();
        while self.state().next_sequence() == sequence {
            let position = self.send(1).await?;
            self.wait_for("the log", |state| state.position() >= position).await?;
        }
        let payout = |state: &State| {
            let mut planned = state.vault().flights().map(|flight| &flight.planned);
            planned
                .find(|planned| planned.payments.last().is_some_and(|last| last.sequence >= sequence))
                .cloned()
        };
        let planned = payout(&*self.wait_for("a payout", |state| payout(state).is_some()).await?)
            .expect("it was there");
        let taken = async {
            while self
                .devnet
                .ledger()
                .client()
                .get_tx_out(OutPoint::new(planned.txid, 0), true)
                .await?
                .is_none()
            {
                sleep(POLL).await;
            }
            Ok(())
        };
        patiently("the payout to be signed", taken).await
    }
}
