//! A gateway's API as an attacker uses it: on many connections at once, and deaf to `Retry-After`.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use federation::State;
use reqwest::{Client, RequestBuilder};
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until};

use super::party::{Party, Score, affordable};

/// How hard one gateway is called. The rate keeps the calls well below what would fill its link.
#[derive(Clone, Copy)]
pub(super) struct Crowd {
    pub(super) connections: usize,
    pub(super) most_per_s: u32,
}

impl Party {
    /// Has a crowd make the calls that `call` builds, at each gateway, whose URL it is given.
    pub(super) fn besiege(
        &self,
        attack: &str,
        crowd: Crowd,
        call: impl Fn(&Client, &str, &State) -> RequestBuilder + Send + Sync + 'static,
    ) {
        let Some(score) = self.begin(attack) else { return };
        let (call, connections) = (Arc::new(call), affordable(crowd.connections) as u32);
        let client = Client::builder().no_proxy().build().expect("a plain client can be built");
        let gap = Duration::from_secs(1) / crowd.most_per_s;
        let caller = |(gateway, place): (&SocketAddr, u32)| {
            let (party, score, client, call) =
                (self.clone(), score.clone(), client.clone(), Arc::clone(&call));
            let url = format!("http://{gateway}");
            async move {
                sleep(gap * place).await;
                loop {
                    let next = Instant::now() + gap * connections;
                    let _closed = make(call(&client, &url, &party.state()), &score).await;
                    sleep_until(next).await;
                }
            }
        };
        let places =
            self.gateways.iter().flat_map(|gateway| (0..connections).map(move |place| (gateway, place)));
        places.map(caller).for_each(|caller| drop(self.runtime.spawn(caller)));
    }
}

async fn make(call: RequestBuilder, score: &Score) -> reqwest::Result<()> {
    score.sent(1);
    let mut answer = call.send().await?;
    let status = answer.status().as_u16();
    if status == 200 {
        score.note("200");
        // A stream of events is read for as long as it lasts.
        while answer.chunk().await?.is_some() {}
    } else {
        score.note(&format!(
            "{status} {}",
            answer.json::<Value>().await?["code"].as_str().unwrap_or_default()
        ));
    }
    Ok(())
}
