//! A gateway that the honest clients know beside the honest ones. It is their nearest, and always says that it is ready.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    routing::{get, post},
};
use client::api::SignedRequest;
use federation::{RequestId, Sequence};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::party::{Party, Score};
use crate::{Answer, History, lock};

/// It keeps to each lie for this long, since some work only on a client that has come to trust it.
const LIE_SPAN: Duration = Duration::from_secs(2);
/// Just less than a client might wait before it asks elsewhere.
const DAWDLE: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug)]
enum Lie {
    /// It passes the request on at once, to win back trust.
    Behaves,
    Dawdles,
    Hangs,
    SaysOverloaded,
    SaysInvalid,
    SaysConflict,
    SaysRefused,
    SaysAccepted,
}

const LIES: [Lie; 8] = [
    Lie::Behaves,
    Lie::Dawdles,
    Lie::SaysAccepted,
    Lie::SaysRefused,
    Lie::SaysOverloaded,
    Lie::SaysInvalid,
    Lie::Hangs,
    Lie::SaysConflict,
];

pub(super) struct Liar {
    pub(super) url: String,
    /// The final answers that it has made up.
    told: Mutex<HashMap<RequestId, Vec<Answer>>>,
    /// The present lie's place in [`LIES`], and when it was first told.
    current: Mutex<(usize, Option<Instant>)>,
    upstream: String,
    http: reqwest::Client,
    score: Score,
    port: service::Ports,
}

impl Liar {
    /// It is given the `upstream` gateway, from which it gets true answers.
    pub(super) fn new(upstream: String, score: Score) -> Result<Arc<Self>> {
        let (port, http) = (service::free_ports(1)?, reqwest::Client::builder().no_proxy().build()?);
        let (url, (told, current)) = (format!("http://{}", port.address(0)), Default::default());
        Ok(Arc::new(Self { url, told, current, upstream, http, score, port }))
    }

    pub(super) fn serve(self: &Arc<Self>, party: &Party) -> Result<()> {
        let _inside = party.runtime.enter();
        let routes = Router::new().route("/readyz", get("ready")).route("/v1/withdrawals", post(withdraw));
        let server = axum::serve(service::bind(self.port.address(0))?, routes.with_state(Arc::clone(self)));
        party.runtime.spawn(server.into_future());
        Ok(())
    }

    /// Takes its lies out of a history, since the promises are about honest gateways' answers.
    pub(super) fn strike_from(&self, history: &mut History) {
        let told = lock(&self.told);
        for exchange in &mut history.exchanges {
            let lies = told.get(&exchange.request.id).map_or(&[][..], Vec::as_slice);
            exchange.answers.retain(|answer| !lies.contains(answer));
        }
    }

    fn next_lie(&self) -> Lie {
        let mut current = lock(&self.current);
        if current.1.get_or_insert_with(Instant::now).elapsed() > LIE_SPAN {
            *current = (current.0 + 1, Some(Instant::now()));
        }
        LIES[current.0 % LIES.len()]
    }

    async fn pass_on(&self, request: &SignedRequest) -> reqwest::Result<(StatusCode, Json<Value>)> {
        let answer = self.http.post(format!("{}/v1/withdrawals", self.upstream)).json(request).send().await?;
        Ok((answer.status(), Json(answer.json().await?)))
    }
}

async fn withdraw(
    State(liar): State<Arc<Liar>>,
    Json(request): Json<SignedRequest>,
) -> (StatusCode, Json<Value>) {
    let lie = liar.next_lie();
    liar.score.sent(1);
    liar.score.note(&format!("{lie:?}"));
    let (answer, (status, body)) = match lie {
        Lie::Behaves | Lie::Dawdles => {
            sleep(if matches!(lie, Lie::Dawdles) { DAWDLE } else { Duration::ZERO }).await;
            return liar.pass_on(&request).await.unwrap_or_else(|_| problem(503, "undecided"));
        }
        Lie::Hangs => return std::future::pending().await,
        Lie::SaysOverloaded => return problem(503, "overloaded"),
        Lie::SaysInvalid => (Answer::Invalid("bad_signature".into()), problem(400, "bad_signature")),
        Lie::SaysConflict => (Answer::Conflict, problem(409, "id_conflict")),
        Lie::SaysRefused => (Answer::Refused("dust".into()), problem(422, "dust")),
        Lie::SaysAccepted => {
            let (SignedRequest { account, id, .. }, sequence) = (&request, Sequence(u32::MAX.into()));
            let body = json!({ "status": "accepted", "sequence": sequence, "account": account, "id": id, "position": 1, "fee": 0 });
            (Answer::Accepted(sequence), (StatusCode::OK, Json(body)))
        }
    };
    lock(&liar.told).entry(request.id).or_default().push(answer);
    (status, body)
}

fn problem(status: u16, code: &str) -> (StatusCode, Json<Value>) {
    let body = json!({ "type": "about:blank", "title": "", "status": status, "code": code, "detail": "", "position": 1, "retry_after_s": 60 });
    (StatusCode::from_u16(status).expect("it is a status"), Json(body))
}
