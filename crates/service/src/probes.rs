//! `/metrics`, `/stamps`, `/healthz` and `/readyz`.
//!
//! Code anywhere in the process records through the `metrics` macros. For `promtool check metrics` to pass,
//! describe each metric after [`Probes::install`], end a counter's name in `_total`, and use base units
//! (`_seconds`, `_bytes`).

use std::convert::Infallible;
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use metrics_process::Collector;
use tokio::{
    net::TcpListener,
    sync::{Semaphore, watch},
};

use crate::{http, stages};

const SECONDS_BUCKETS: &[f64] =
    &[0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 120.0];
const CPU_TIME: &str = "process_cpu_time_seconds";
const PEAK_MEMORY: &str = "process_peak_resident_memory_bytes";
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
/// A node's main loop says several times a second that it is ready, so readiness lapses when that loop hangs.
const READY_FOR: Duration = Duration::from_secs(5);

static RECORDER: LazyLock<PrometheusHandle> = LazyLock::new(|| {
    let handle = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), SECONDS_BUCKETS)
        .and_then(PrometheusBuilder::install_recorder)
        .expect("nothing else installs a metrics recorder");
    Collector::default().describe();
    stages::install();
    metrics::describe_gauge!(CPU_TIME, "CPU time so far, with the fractions that the usual counter drops.");
    metrics::describe_gauge!(PEAK_MEMORY, "The most memory that has been resident at once.");
    metrics::describe_counter!(
        "process_received_bytes_total",
        "From the log, the ledger node or other signers."
    );
    metrics::describe_counter!(
        "process_lost_log_lines_total",
        "Dropped since the log's reader did not keep up."
    );
    // Histograms keep every sample until they are drained, even if nobody ever scrapes them.
    let upkeep = handle.clone();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(UPKEEP_INTERVAL);
            upkeep.run_upkeep();
        }
    });
    handle
});

fn measure_process() {
    Collector::default().collect();
    metrics::gauge!(CPU_TIME).set(cpu_time::ProcessTime::now().as_duration());
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    if let Some(kib) = peak.and_then(|kib| kib.trim().parse::<f64>().ok()) {
        metrics::gauge!(PEAK_MEMORY).set(kib * 1024.0);
    }
}

/// A node's probes. Clones share their readiness; the metrics belong to the whole process.
#[derive(Clone, Debug)]
pub struct Probes {
    /// When it last said that it is ready, and for how long that holds.
    ready: Arc<Mutex<Option<(Instant, Duration)>>>,
    why_not: Arc<Mutex<String>>,
    more: watch::Receiver<String>,
}

impl Probes {
    /// Starts recording metrics, if this process does not yet. The node starts as not ready.
    pub fn install() -> Self {
        LazyLock::force(&RECORDER);
        Self { ready: Arc::default(), why_not: Arc::default(), more: watch::channel(String::new()).1 }
    }

    /// Has `/readyz` add these whole lines to what [`Self::explain`] sets.
    pub fn also_saying(self, more: watch::Receiver<String>) -> Self {
        Self { more, ..self }
    }

    /// Sets whether `/readyz` answers 200 or 503. The main loop must repeat a yes, which lapses after five seconds.
    pub fn set_ready(&self, ready: bool) {
        self.set_ready_for(ready.then_some(READY_FOR));
    }

    /// The same for a loop with longer rounds. `None` is a no.
    pub fn set_ready_for(&self, span: Option<Duration>) {
        *self.ready.lock().unwrap_or_else(PoisonError::into_inner) = span.map(|it| (Instant::now(), it));
    }

    /// Sets what `/readyz` says after "not ready", in whole lines.
    pub fn explain(&self, why_not: String) {
        *self.why_not.lock().unwrap_or_else(PoisonError::into_inner) = why_not;
    }

    /// What was last set, unless it has lapsed.
    pub fn is_ready(&self) -> bool {
        self.holds() == Some(true)
    }

    /// Whether the last yes still holds, if the last word was one.
    fn holds(&self) -> Option<bool> {
        self.ready.lock().unwrap_or_else(PoisonError::into_inner).map(|(since, span)| since.elapsed() < span)
    }

    /// The routes, to be merged into a node's own.
    pub fn router<S: Clone + Send + Sync + 'static>(&self) -> Router<S> {
        self.router_with(String::new)
    }

    /// The same, with `more` metrics that are rendered at each scrape.
    pub fn router_with<S: Clone + Send + Sync + 'static>(
        &self,
        more: impl Fn() -> String + Clone + Send + Sync + 'static,
    ) -> Router<S> {
        let probes = self.clone();
        let readiness = move || async move {
            let why_not = probes.why_not.lock().unwrap_or_else(PoisonError::into_inner);
            match probes.holds() {
                Some(true) => (StatusCode::OK, "ready\n".to_owned()),
                Some(false) => {
                    (StatusCode::SERVICE_UNAVAILABLE, "not ready\nits main loop hangs\n".to_owned())
                }
                None => (
                    StatusCode::SERVICE_UNAVAILABLE,
                    format!("not ready\n{why_not}{}", *probes.more.borrow()),
                ),
            }
        };
        let metrics = move || async move {
            // It takes milliseconds, and this thread may carry requests or polls. Strangers may ask, so they take turns.
            static TURN: Semaphore = Semaphore::const_new(1);
            let turn = TURN.acquire().await;
            let text = tokio::task::spawn_blocking(move || {
                let _turn = turn;
                measure_process();
                stages::catch_up();
                RECORDER.render() + &more()
            });
            ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text.await.unwrap_or_default())
        };
        Router::new()
            .route("/metrics", get(metrics))
            .route("/stamps", get(stages::serve))
            .route("/healthz", get(|| async { "ok\n" }))
            .route("/readyz", get(readiness))
    }

    /// Serves those routes alone, for ever.
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        http::serve(listener, self.router(), http::Limits::METRICS).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn probes_follow_readiness_and_report_the_process() {
        let ports = crate::free_ports(1).unwrap();
        let probes = Probes::install();
        tokio::spawn(probes.clone().serve(crate::bind(ports.address(0)).unwrap()));
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let get =
            async |path| client.get(format!("http://{}/{path}", ports.address(0))).send().await.unwrap();

        assert_eq!(get("healthz").await.status(), 200);
        assert_eq!(get("readyz").await.status(), 503);
        probes.set_ready(true);
        assert_eq!(get("readyz").await.status(), 200);
        probes.set_ready_for(Some(Duration::ZERO));
        assert_eq!(get("readyz").await.text().await.unwrap(), "not ready\nits main loop hangs\n");
        assert!(get("metrics").await.text().await.unwrap().contains("# HELP process_resident_memory_bytes"));

        stages::stamp(stages::Point::Delivered, 7, 3);
        stages::stamp(stages::Point::Applied, 7, 3);
        let applying = r#"process_stage_seconds_bucket{stage="applying",le="+Inf"} 1"#;
        assert!(get("metrics").await.text().await.unwrap().contains(applying));
        let page: stages::Page = get("stamps?from=1").await.json().await.unwrap();
        let stamps = Vec::from_iter(page.stamps.iter().map(|it| (it.point, it.subject, it.detail)));
        assert_eq!((page.first, page.made, stamps), (1, 2, vec![(stages::Point::Applied, 7, 3)]));
        assert_eq!(page.machine.is_some_and(|it| it.idle_ms > 0), cfg!(target_os = "linux"));
        assert_eq!(get("stamps?from=-1").await.status(), 400);
    }
}
