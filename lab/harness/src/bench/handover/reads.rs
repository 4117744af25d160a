//! Reads balances while the load runs, and times the answers.

use std::time::Duration;

use federation::Key;
use tokio::{
    task::JoinSet,
    time::{Instant, interval},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    BUSY_ACCOUNTS, Depositors, eventually,
    history::{ENDLESS, Reading},
};

const READ_INTERVAL: Duration = Duration::from_millis(200);

/// One read of a balance.
pub(super) struct Read {
    pub(super) scheduled_us: u64,
    /// From then to the answer, through any retries. [`ENDLESS`] if none came.
    pub(super) read_ms: f64,
    pub(super) reading: Option<Reading>,
}

/// Reads the busy accounts in turn, on a schedule that slow answers do not hold back.
pub(super) struct Reader {
    stop: CancellationToken,
    reads: AbortOnDropHandle<Vec<Read>>,
}

impl Reader {
    pub(super) fn start(gateways: &[String], depositors: Depositors) -> Self {
        let (client, stop) = (client::Client::new(gateways), CancellationToken::new());
        let accounts: Vec<Key> = (0..BUSY_ACCOUNTS).map(|index| depositors.account(index)).collect();
        let stopped = stop.clone();
        let keep_reading = async move {
            let (mut ticks, mut reads) = (interval(READ_INTERVAL), JoinSet::new());
            while let Some(due) = stopped.run_until_cancelled(ticks.tick()).await {
                reads.spawn(read(client.clone(), accounts[reads.len() % accounts.len()], due));
            }
            reads.join_all().await
        };
        Self { stop, reads: AbortOnDropHandle::new(tokio::spawn(keep_reading)) }
    }

    /// Waits for the reads that are open, and gives all.
    pub(super) async fn stop(self) -> anyhow::Result<Vec<Read>> {
        self.stop.cancel();
        Ok(self.reads.await?)
    }
}

async fn read(client: client::Client, account: Key, due: Instant) -> Read {
    let scheduled_us = service::now_us() - due.elapsed().as_micros() as u64;
    let ask = async move || Ok(client.account(&account).await.ok());
    let answer = eventually("a balance", ask).await.ok();
    Read {
        scheduled_us,
        read_ms: answer.as_ref().map_or(ENDLESS, |_| due.elapsed().as_micros() as f64 / 1e3),
        reading: answer.map(|it| Reading { account, position: it.position, balance: it.balance }),
    }
}
