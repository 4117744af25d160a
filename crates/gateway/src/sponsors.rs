//! Watches the sponsors that the configuration names. The log knows nothing of them, so this reads their metrics. Only
//! numbers are taken from a sponsor, and only operators' views depend on them.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    time::{Duration, Instant},
};

use client::api::{SponsorState, SponsorWallet};
use federation::Amount;
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::{Client, redirect::Policy};

const SCRAPE_INTERVAL: Duration = Duration::from_secs(2);
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);
/// A sound sponsor is not ready whenever the log pauses.
const MISSED_AFTER: Duration = Duration::from_secs(10);
/// A sponsor's metrics take a few kilobytes.
const MAX_METRICS_BYTES: usize = 1 << 20;

pub(crate) struct SponsorWatch {
    addresses: BTreeMap<String, String>,
    seen: Mutex<Vec<SponsorWallet>>,
    /// When one could last help.
    ready_at: Mutex<Instant>,
}

impl SponsorWatch {
    pub fn new(addresses: BTreeMap<String, String>) -> Self {
        let seen = Mutex::new(addresses.keys().map(|name| wallet(name, "")).collect());
        Self { seen, addresses, ready_at: Mutex::new(Instant::now()) }
    }

    /// Whether it watches any, and none has been able to help for a while.
    pub fn lacks_one(&self) -> bool {
        !self.addresses.is_empty() && self.ready_at.lock().elapsed() > MISSED_AFTER
    }

    pub fn seen(&self) -> Vec<SponsorWallet> {
        self.seen.lock().clone()
    }

    pub async fn run(&self) -> Infallible {
        let http = Client::builder().no_proxy().redirect(Policy::none()).timeout(SCRAPE_TIMEOUT);
        let http = &http.build().expect("a plain HTTP client always builds");
        loop {
            let mut asked = Vec::new();
            for (name, address) in &self.addresses {
                asked.push(async move { wallet(name, &scrape(http, address).await.unwrap_or_default()) });
            }
            let seen = join_all(asked).await;
            if seen.iter().any(|it| it.state == SponsorState::Ready) {
                *self.ready_at.lock() = Instant::now();
            }
            *self.seen.lock() = seen;
            tokio::time::sleep(SCRAPE_INTERVAL).await;
        }
    }
}

async fn scrape(http: &Client, address: &str) -> Option<String> {
    let (mut response, mut body) =
        (http.get(format!("http://{address}/metrics")).send().await.ok()?, Vec::new());
    while let Some(chunk) = response.chunk().await.ok()? {
        (body.len() + chunk.len() <= MAX_METRICS_BYTES).then(|| body.extend(chunk))?;
    }
    String::from_utf8(body).ok()
}

fn wallet(name: &str, metrics: &str) -> SponsorWallet {
    let sum = |gauge: &str| {
        let series = metrics.lines().filter(|line| line.split([' ', '{']).next() == Some(gauge));
        let values = series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
        values.reduce(|a, b| a + b).map(|sum| sum as u64)
    };
    let ready = sum("sponsor_ready");
    // One that is not ready goes on exporting what it last knew.
    let current = |gauge| sum(gauge).filter(|_| ready == Some(1));
    let [balance, low_balance, spent] =
        ["sponsor_balance_sats", "sponsor_low_balance_sats", "sponsor_spent_sats"]
            .map(|gauge| current(gauge).map(Amount::from_sat));
    let state = match (ready, balance) {
        (None, _) => SponsorState::Unreachable,
        (_, None) => SponsorState::NotReady,
        _ if balance < low_balance => SponsorState::Low,
        _ => SponsorState::Ready,
    };
    let unhelped = current("sponsor_unhelped_transactions");
    SponsorWallet { name: name.into(), state, balance, low_balance, spent, unhelped }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_ready_sponsor_has_figures() {
        let read = |ready: u8, balance: u64| {
            let metrics = format!(
                "# HELP sponsor_ready 1\nsponsor_ready {ready}\nsponsor_balance_sats {balance}\nsponsor_low_balance_sats 50\n\
                 sponsor_unhelped_transactions{{kind=\"payout\"}} 2\nsponsor_unhelped_transactions{{kind=\"reshape\"}} 1\n"
            );
            let it = wallet("p1", &metrics);
            (it.state, it.balance.map(Amount::to_sat), it.unhelped)
        };
        assert_eq!(read(1, 50), (SponsorState::Ready, Some(50), Some(3)));
        assert_eq!(read(1, 49), (SponsorState::Low, Some(49), Some(3)));
        assert_eq!(read(0, 50), (SponsorState::NotReady, None, None));
        assert_eq!(wallet("p1", "<html>Not found</html>").state, SponsorState::Unreachable);
    }
}
