//! Reads every node's stamps once a second. What a node makes while it is cut off is read once it is back.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use service::stages::{Machine, Page, Stamp};
use tokio::{sync::watch, task::JoinSet, time::sleep};

use super::clock::Probe;
use crate::{Devnet, devnet::Node};

const EVERY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(3);
/// How often a node that does not answer is asked again at the end. A cut may be healing.
const LAST_TRIES: usize = 5;

/// What one process has told, from its start or ours.
#[derive(Default)]
pub(super) struct Life {
    started_us: u64,
    next: u64,
    pub stamps: Vec<Stamp>,
    /// Stamps that it dropped before we had read them.
    pub dropped: u64,
    pub readings: Vec<(Probe, Option<Machine>)>,
}

/// What one node has told.
#[derive(Default)]
pub(super) struct Told {
    pub lives: Vec<Life>,
    /// Whether it answered at the end.
    pub is_whole: bool,
}

/// Gathers what the table is made from, while the benchmark runs.
pub(in super::super) struct Collector {
    stop: watch::Sender<()>,
    nodes: JoinSet<(String, Told)>,
}

/// The name under which the benchmark's own process is shown.
pub(super) const LOAD: &str = "load";

pub(super) fn ms(time_us: u64) -> f64 {
    time_us as f64 / 1e3
}

impl Collector {
    /// Returns once every node has been asked where its stamps stand.
    pub(super) async fn start(devnet: &Devnet) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build()?;
        let greet = async |node: &Node| {
            let mut told = Told::default();
            let _may_be_down = told.read(&http, &node.url()).await;
            (node.name.clone(), node.url(), told)
        };
        let (greeted, (stop, stopped), mut nodes) =
            (join_all(devnet.nodes().iter().map(greet)).await, watch::channel(()), JoinSet::new());
        for ((name, url, mut told), place) in greeted.into_iter().zip(0..) {
            let (http, mut stopped) = (http.clone(), stopped.clone());
            nodes.spawn(async move {
                // Not all at one moment.
                let mut pause = EVERY * (place % 100) / 100;
                while tokio::time::timeout(pause, stopped.changed()).await.is_err() {
                    let _asked_again = told.read(&http, &url).await;
                    pause = EVERY;
                }
                for _ in 0..LAST_TRIES {
                    told.is_whole = told.read(&http, &url).await.is_ok();
                    if told.is_whole {
                        break;
                    }
                    sleep(EVERY).await;
                }
                (name, told)
            });
        }
        nodes.spawn(watch_ourselves(stopped));
        Ok(Self { stop, nodes })
    }

    pub(super) async fn stop(self) -> Vec<(String, Told)> {
        drop(self.stop);
        self.nodes.join_all().await
    }
}

async fn watch_ourselves(mut stopped: watch::Receiver<()>) -> (String, Told) {
    let (mut life, mut goes_on) = (Life::default(), true);
    loop {
        let now = ms(service::now_us());
        life.readings.push((Probe { sent: now, theirs: now, back: now }, Machine::now()));
        if !goes_on {
            return (LOAD.into(), Told { lives: vec![life], is_whole: true });
        }
        goes_on = tokio::time::timeout(EVERY, stopped.changed()).await.is_err();
    }
}

impl Told {
    /// Reads all that the node has made since the last time. What it made before the first is left out.
    async fn read(&mut self, http: &reqwest::Client, url: &str) -> Result<()> {
        loop {
            let (from, sent) = (self.lives.last().map_or(u64::MAX, |life| life.next), ms(service::now_us()));
            let answer = http.get(format!("{url}/stamps?from={from}")).send().await?.error_for_status()?;
            let (back, page) = (ms(service::now_us()), answer.json::<Page>().await?);
            let Some(life) = self.lives.last_mut().filter(|life| life.started_us == page.started_us) else {
                let next = if self.lives.is_empty() { page.made } else { 0 };
                self.lives.push(Life { started_us: page.started_us, next, ..Life::default() });
                continue;
            };
            life.readings.push((Probe { sent, theirs: ms(page.now_us), back }, page.machine));
            life.dropped += page.first.saturating_sub(from);
            life.next = page.first + page.stamps.len() as u64;
            life.stamps.extend(page.stamps);
            if life.next >= page.made || life.next == from {
                return Ok(());
            }
        }
    }
}
