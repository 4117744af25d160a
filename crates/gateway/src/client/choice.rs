//! Which gateway to call: the nearest that works.
//!
//! An answer to a withdrawal is slow when the gateway has stalled, and also when the whole log has. Only the first is
//! a reason to send the request elsewhere. So a client probes `/readyz`, which needs nothing of the log, and learns from
//! that how far each gateway is and when one falls silent.

use std::{future::pending, sync::Arc, time::Duration};

use parking_lot::Mutex;
use service::{Backoff, Retry};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::ANSWER_TIMEOUT;

/// The pause between probes of a gateway that has calls to answer.
const BUSY_PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The others are probed this often, as long as the client makes calls at all.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway is silent if a probe takes this long and three round trips. A new connection needs two of them.
const PROBE_SLACK: Duration = Duration::from_millis(100);
/// What a gateway's round trip is taken to be before the first probe has returned.
const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Gateways that are no further than this beyond the nearest share the calls with it.
const AS_NEAR: Duration = Duration::from_millis(10);
/// How long a gateway that has failed a call is the last choice.
const SHUNNING: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(32) };

/// One gateway, and what a client knows of it.
#[derive(Debug)]
pub(super) struct Gateway {
    pub url: String,
    created: Instant,
    standing: Mutex<Standing>,
    /// Whether it fails its probes. The receivers are calls that want to hear of that.
    is_silent: watch::Sender<bool>,
    /// Held by the task that probes, so that there is one at most.
    prober: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Debug, Default)]
struct Standing {
    round_trip: Option<Duration>,
    probed_at: Option<Instant>,
    shunned: Retry,
}

impl Gateway {
    pub fn new(url: String) -> Arc<Self> {
        let (standing, is_silent, prober) = Default::default();
        Arc::new(Self { url, created: Instant::now(), standing, is_silent, prober })
    }

    pub fn has_answered(&self) {
        self.standing.lock().shunned = Retry::default();
    }

    /// Many calls fail together, and only the first of them counts.
    pub fn has_failed(&self) {
        self.standing.lock().shunned.is_due(self.created.elapsed(), SHUNNING, rand::random());
    }

    /// Less is better.
    fn rank(&self) -> (bool, bool, Duration) {
        let standing = self.standing.lock();
        let is_shunned = self.created.elapsed() < standing.shunned.due_at();
        (*self.is_silent.borrow(), is_shunned, standing.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP))
    }

    /// Probes the gateway until it fails a probe.
    pub async fn falls_silent(self: &Arc<Self>, http: &reqwest::Client) {
        let mut news = self.is_silent.subscribe();
        self.start_probing(http);
        if news.wait_for(|is_silent| *is_silent).await.is_err() {
            pending().await
        }
    }

    /// Probes the gateway in the background, unless that was done lately.
    pub fn refresh(self: &Arc<Self>, http: &reqwest::Client) {
        if self.standing.lock().probed_at.is_none_or(|at| at.elapsed() > IDLE_PROBE_INTERVAL) {
            self.start_probing(http);
        }
    }

    fn start_probing(self: &Arc<Self>, http: &reqwest::Client) {
        let Ok(only_prober) = Arc::clone(&self.prober).try_lock_owned() else { return };
        let (gateway, http) = (Arc::clone(self), http.clone());
        tokio::spawn(async move {
            loop {
                gateway.probe(&http).await;
                sleep(BUSY_PROBE_INTERVAL).await;
                if gateway.is_silent.is_closed() {
                    break drop(only_prober);
                }
            }
        });
    }

    /// A late probe is still waited for, so that a stalled gateway gets no second one.
    async fn probe(&self, http: &reqwest::Client) {
        let (started, (.., round_trip)) = (Instant::now(), self.rank());
        let probe = http.get(format!("{}/readyz", self.url)).timeout(ANSWER_TIMEOUT).send();
        let mut probe = std::pin::pin!(async { probe.await?.error_for_status()?.bytes().await });
        let is_ready = match timeout(PROBE_SLACK + 3 * round_trip, &mut probe).await {
            Ok(answer) => answer.is_ok(),
            Err(_late) => {
                self.set_silent(true);
                probe.await.is_ok()
            }
        };
        self.set_silent(!is_ready);
        let (mut standing, took) = (self.standing.lock(), started.elapsed());
        standing.probed_at = Some(Instant::now());
        if is_ready {
            // It falls at once and rises slowly, since one slow probe says little about distance.
            standing.round_trip = Some(standing.round_trip.map_or(took, |old| took.min(old + old / 8)));
        }
    }

    fn set_silent(&self, is_silent: bool) {
        self.is_silent.send_if_modified(|was| std::mem::replace(was, is_silent) != is_silent);
    }
}

/// The best of the gateways at these indices. `turn` chooses among those that are as good, and as yet unmeasured ones
/// are taken in their order.
pub(super) fn best(
    gateways: &[Arc<Gateway>],
    among: impl Iterator<Item = usize>,
    turn: usize,
) -> Option<usize> {
    let mut ranked: Vec<_> = among.map(|index| (gateways[index].rank(), index)).collect();
    let ((is_silent, is_shunned, nearest), first) = *ranked.iter().min()?;
    if nearest == UNKNOWN_ROUND_TRIP {
        return Some(first);
    }
    ranked.retain(|(rank, _)| *rank <= (is_silent, is_shunned, nearest + AS_NEAR));
    Some(ranked[turn % ranked.len()].1)
}
