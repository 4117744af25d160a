//! JSON-RPC over HTTP.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use reqwest::{StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::{Error, RpcError, code, login::Login};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// The system's buffers hide an upload's progress, so a request is given the time that it takes at this rate. A link
/// that carries Bitcoin's blocks is several times as fast.
const SLOWEST_UPLOAD_BYTES_PER_S: f64 = 4_000.0;
/// An answer that keeps up this rate may take any time.
const SLOWEST_ANSWER_BYTES_PER_S: f64 = 1_000.0;
/// Its first bytes may come as slowly as this, for up to twice the limit on silence.
const SLOWEST_START_BYTES_PER_S: f64 = 10.0;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Core closes a connection after 30 idle seconds, and a call that races with that is lost.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Core goes on with a call whose caller has left. So one that has timed out keeps its seat until it is answered, or
/// for this long, by when its connection is more likely lost.
const ABANDONED_FOR: Duration = Duration::from_secs(15);
const MAX_ANSWER_BYTES: usize = 256 << 20;
/// A patient client's pauses add up to two minutes, in which a node can restart.
const PAUSES_MS: [u64; 10] = [100, 400, 1_000, 2_000, 4_000, 8_000, 15_000, 30_000, 30_000, 30_000];
/// It says that it waits once a call has failed for this long.
const TELL_AFTER: Duration = Duration::from_secs(1);

/// A handle on one Bitcoin node. Clones share a pool of kept-alive connections, and concurrent calls each take
/// their own, so a long poll or a large transaction delays no other call, up to a [bound](Self::bounded). Only a
/// [patient](Self::patient) one retries.
///
/// A call times out when the node is silent or its answer only trickles, and never because the request or the answer is long.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    /// One for each call that the node may be working on.
    seats: Arc<Semaphore>,
    /// Without the credentials, so that it can be printed.
    url: Url,
    login: Login,
    /// For a patient client, whether the node has ever been reached.
    reached: Option<Arc<AtomicBool>>,
    pub(crate) timeout: Duration,
}

#[derive(Serialize)]
struct Request<'a> {
    jsonrpc: &'static str,
    id: usize,
    method: &'a str,
    params: &'a Value,
}

#[derive(Deserialize)]
struct Answer<'a> {
    id: Option<usize>,
    #[serde(borrow)]
    result: Option<&'a RawValue>,
    error: Option<RpcError>,
}

impl Client {
    /// Takes `http://user:password@host:port` or `http://host:port?cookie=/path`. Connects at the first call.
    pub fn new(url: &str) -> Result<Self, Error> {
        Self::bounded(url, Semaphore::MAX_PERMITS)
    }

    /// For a daemon, which asks again for ever: the node never has more than this many of its calls or connections,
    /// however slow it is. Further calls wait their turn, and time out if it does not come.
    pub fn bounded(url: &str, calls: usize) -> Result<Self, Error> {
        let (url, login) = Login::parse(url)?;
        let http = reqwest::Client::builder()
            .no_proxy()
            .dns_resolver(Arc::new(service::Names))
            .redirect(reqwest::redirect::Policy::none())
            .tcp_nodelay(true)
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT)
            .pool_max_idle_per_host(calls)
            .build()?;
        let seats = Arc::new(Semaphore::new(calls));
        Ok(Self { http, seats, url, login, reached: None, timeout: DEFAULT_TIMEOUT })
    }

    /// For a command, which has no next round: each call outlasts a node that is busy or restarts, and says so on
    /// the standard error. A node that has never been reached fails at once, since its address is more likely wrong.
    pub fn patient(url: &str) -> Result<Self, Error> {
        Ok(Self { reached: Some(Arc::default()), ..Self::new(url)? })
    }

    /// The same node and connections, with another limit on the node's silence than 10 seconds.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// The same node, connections and password, under another user name.
    pub fn with_user(&self, user: &str) -> Self {
        let mut other = self.clone();
        if let Login::Password(name, _) = &mut other.login {
            *name = user.into();
        }
        other
    }

    /// Calls any method.
    pub async fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T, Error> {
        parse(&self.post(method, &params).await?)
    }

    /// Makes several calls in one round trip. The node runs them in order, and goes on after one fails.
    pub async fn batch<T: DeserializeOwned>(
        &self,
        calls: &[(&str, Value)],
    ) -> Result<Vec<Result<T, Error>>, Error> {
        let requests: Vec<_> = calls
            .iter()
            .enumerate()
            .map(|(id, (method, params))| Request { jsonrpc: "2.0", id, method, params })
            .collect();
        let body = self.timed_exchange(calls.first().map_or("", |call| call.0), &requests).await?;
        let mut answers: Vec<Answer> = serde_json::from_slice(&body)
            .map_err(|error| parse::<()>(&body).err().unwrap_or(Error::malformed(error)))?;
        answers.sort_by_key(|answer| answer.id);
        if !answers.iter().map(|answer| answer.id).eq((0..calls.len()).map(Some)) {
            return Err(Error::malformed("a batch's answers do not match its calls"));
        }
        Ok(answers.into_iter().map(Answer::into_result).collect())
    }

    /// Returns the body of the answer, for [`parse`].
    pub(crate) async fn post(&self, method: &str, params: &Value) -> Result<Vec<u8>, Error> {
        self.timed_exchange(method, &Request { jsonrpc: "2.0", id: 0, method, params }).await
    }

    async fn timed_exchange(&self, method: &str, request: &impl Serialize) -> Result<Vec<u8>, Error> {
        let (began, outcome) = (tokio::time::Instant::now(), self.exchange(request).await);
        metrics::histogram!("bitcoin_call_seconds", "method" => method.to_owned()).record(began.elapsed());
        // These two take long on a sound node.
        if outcome.is_ok() && !matches!(method, "waitfornewblock" | "getblock") {
            service::stages::Part::Bitcoin.took(began.elapsed());
        }
        outcome
    }

    async fn exchange(&self, request: &impl Serialize) -> Result<Vec<u8>, Error> {
        let Some(reached) = &self.reached else { return self.exchange_once(request).await };
        let (began, mut is_told) = (tokio::time::Instant::now(), false);
        for pause_ms in PAUSES_MS {
            let outcome = self.exchange_once(request).await;
            let refusal = outcome.as_ref().ok().filter(|body| body.len() < 1_024);
            let refusal = refusal.and_then(|body| parse::<Value>(body).err());
            let error = outcome.as_ref().err().or(refusal.as_ref());
            reached.fetch_or(!matches!(error, Some(Error::Unreachable(_))), Relaxed);
            let may_pass = error.is_some_and(|error| {
                matches!(error, Error::Unreachable(_) | Error::Status(429 | 500 | 502..=504))
                    || error.code() == Some(code::WARMING_UP)
            });
            if !(may_pass && reached.load(Relaxed)) {
                return outcome;
            }
            if let Some(error) = error.filter(|_| !is_told && began.elapsed() > TELL_AFTER) {
                let why = error.to_string();
                let words = format!(
                    "waiting some minutes for the Bitcoin node at {}: {}",
                    self.url,
                    why.escape_debug()
                );
                is_told = writeln!(io::stderr(), "{words}").is_ok();
            }
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        }
        self.exchange_once(request).await
    }

    async fn exchange_once(&self, request: &impl Serialize) -> Result<Vec<u8>, Error> {
        let login = self.login.read(None).await?;
        let outcome = self.exchange_as(&login, request).await;
        // A starting node may have replaced its cookie since we read it.
        if matches!(outcome, Err(Error::Unauthorized)) {
            let newer = self.login.read(Some(&login)).await?;
            if newer != login {
                return self.exchange_as(&newer, request).await;
            }
        }
        outcome
    }

    async fn exchange_as(
        &self,
        (user, password): &(String, String),
        calls: &impl Serialize,
    ) -> Result<Vec<u8>, Error> {
        service::Names::learn(&self.url).await;
        let post = self.http.post(self.url.clone()).basic_auth(user, Some(password));
        let request = post.json(calls).build()?;
        let bytes = request.body().and_then(|body| body.as_bytes()).map_or(0, <[u8]>::len);
        let upload = Duration::from_secs_f64(bytes as f64 / SLOWEST_UPLOAD_BYTES_PER_S);
        let (mut response, _seat) = self.send(request, self.timeout.saturating_add(upload)).await?;
        let status = response.status();
        let expected = response.content_length().unwrap_or(0).min(MAX_ANSWER_BYTES as u64);
        let mut body = Vec::with_capacity(expected as usize);
        let began = tokio::time::Instant::now();
        while let Some(chunk) = within(self.time_left(began.elapsed(), body.len()), response.chunk()).await? {
            if body.len() + chunk.len() > MAX_ANSWER_BYTES {
                return Err(Error::malformed("it is too long"));
            }
            body.extend_from_slice(&chunk);
        }
        metrics::counter!("process_received_bytes_total", "from" => "ledger").increment(body.len() as u64);
        match status {
            StatusCode::OK => Ok(body),
            StatusCode::UNAUTHORIZED => Err(Error::Unauthorized),
            StatusCode::FORBIDDEN => Err(Error::Forbidden(methods_of(calls))),
            // Before version 28, Core sends its refusals with an error status.
            _ => match parse::<()>(&body) {
                Err(refusal @ Error::Rpc(_)) => Err(refusal),
                _ => Err(Error::Status(status.as_u16())),
            },
        }
    }

    /// Waits for a seat, and then for the answer to begin.
    async fn send(
        &self,
        request: reqwest::Request,
        limit: Duration,
    ) -> Result<(reqwest::Response, OwnedSemaphorePermit), Error> {
        let Ok(Ok(seat)) = timeout(self.timeout, Arc::clone(&self.seats).acquire_owned()).await else {
            return Err(Error::Unreachable("it has yet to answer our earlier calls".into()));
        };
        let mut response = Box::pin(self.http.execute(request));
        if let Ok(response) = timeout(limit, &mut response).await {
            return Ok((response?, seat));
        }
        tokio::spawn(async move { drop((timeout(ABANDONED_FOR, response).await, seat)) });
        Err(timed_out())
    }

    /// How long to wait for more of an answer of which `bytes` have come in the time `spent`.
    fn time_left(&self, spent: Duration, bytes: usize) -> Duration {
        let at = |bytes_per_s: f64| Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        let earned = at(SLOWEST_START_BYTES_PER_S).min(self.timeout.saturating_mul(2))
            + at(SLOWEST_ANSWER_BYTES_PER_S);
        self.timeout.saturating_sub(spent.saturating_sub(earned))
    }
}

/// The methods of a call or a batch, each once.
fn methods_of(calls: &impl Serialize) -> String {
    let calls = serde_json::to_value(calls).unwrap_or_default();
    let calls = calls.as_array().map_or(std::slice::from_ref(&calls), Vec::as_slice);
    let methods: BTreeSet<_> = calls.iter().filter_map(|call| call["method"].as_str()).collect();
    Vec::from_iter(methods).join(" or ")
}

async fn within<T>(limit: Duration, step: impl Future<Output = reqwest::Result<T>>) -> Result<T, Error> {
    Ok(timeout(limit, step).await.map_err(|_| timed_out())??)
}

fn timed_out() -> Error {
    Error::Unreachable("operation timed out".into())
}

/// The result in an answer's body, or the node's refusal.
pub(crate) fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Error> {
    serde_json::from_slice::<Answer>(body).map_err(Error::malformed)?.into_result()
}

impl<'a> Answer<'a> {
    fn into_result<T: Deserialize<'a>>(self) -> Result<T, Error> {
        match self.error {
            Some(error) => Err(error.into()),
            None => serde_json::from_str(self.result.map_or("null", RawValue::get)).map_err(Error::malformed),
        }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Client({})", self.url)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const LIMIT: Duration = Duration::from_secs(2);

    /// A node that is silent for `silence`, and then sends an answer of 100 bytes, or the first `sent` of them, in
    /// twice the limit.
    async fn slow_node(silence: Duration, sent: usize) -> Client {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&format!("http://s1:secret@{}", listener.local_addr().unwrap())).unwrap();
        tokio::spawn(async move {
            let (mut from, mut to) = listener.accept().await.unwrap().0.into_split();
            from.read_u8().await.unwrap();
            tokio::spawn(async move { tokio::io::copy(&mut from, &mut tokio::io::sink()).await });
            tokio::time::sleep(silence).await;
            to.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 100\r\n\r\n").await.unwrap();
            for byte in format!("{:100}", r#"{"result":7}"#).bytes().take(sent) {
                tokio::time::sleep(LIMIT / 50).await;
                to.write_u8(byte).await.unwrap();
            }
            std::future::pending::<()>().await
        });
        client.with_timeout(LIMIT)
    }

    #[tokio::test]
    async fn an_answer_that_keeps_coming_may_take_longer_than_the_limit() {
        let node = slow_node(Duration::ZERO, 100).await;
        assert_eq!(node.call("getblock", json!([])).await, Ok(7));
    }

    #[tokio::test]
    async fn a_long_request_may_take_longer_than_the_limit() {
        let node = slow_node(2 * LIMIT, 100).await;
        assert_eq!(node.call("sendrawtransaction", json!(["00".repeat(100_000)])).await, Ok(7));
    }

    #[tokio::test]
    async fn a_node_that_falls_silent_times_out_before_or_in_its_answer() {
        for (silence, sent) in [(Duration::from_secs(3_600), 100), (Duration::ZERO, 5)] {
            let answer = slow_node(silence, sent).await.call::<u8>("getblock", json!([])).await;
            assert_eq!(answer, Err(Error::Unreachable("operation timed out".into())));
        }
    }

    #[tokio::test]
    async fn a_call_that_has_timed_out_keeps_its_seat_until_the_node_answers() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::bounded(&format!("http://{}", listener.local_addr().unwrap()), 2).unwrap();
        let (hasty, mut held) = (client.with_timeout(LIMIT / 4), Vec::new());
        let call = async |client: &Client| client.call::<u8>("getblockcount", json!([])).await;
        let take_a_call = async || {
            let mut socket = listener.accept().await.unwrap().0;
            while socket.read_u8().await.unwrap() != b'}' {}
            socket
        };
        for _ in 0..2 {
            let (outcome, socket) = tokio::join!(call(&hasty), take_a_call());
            assert_eq!(outcome, Err(timed_out()));
            held.push(socket);
        }
        let unsent = Error::Unreachable("it has yet to answer our earlier calls".into());
        assert_eq!(call(&hasty).await, Err(unsent));
        assert!(timeout(Duration::ZERO, listener.accept()).await.is_err(), "the node got a third call");

        let answer = b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 12\r\n\r\n{\"result\":7}";
        held[0].write_all(answer).await.unwrap();
        let node = async { take_a_call().await.write_all(answer).await.unwrap() };
        assert_eq!(tokio::join!(call(&client), node).0, Ok(7));
    }

    /// A node that gives each call the next `status`, and a 7 with a `pause` before each byte. Returns its URL.
    async fn node(pause: Duration, mut status: impl FnMut() -> u16 + Send + 'static) -> String {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            loop {
                let mut socket = listener.accept().await.unwrap().0;
                while socket.read_u8().await.unwrap() != b'}' {}
                let head =
                    format!("HTTP/1.1 {} X\r\nconnection: close\r\ncontent-length: 12\r\n\r\n", status());
                socket.write_all(head.as_bytes()).await.unwrap();
                for byte in br#"{"result":7}"# {
                    tokio::time::sleep(pause).await;
                    _ = socket.write_u8(*byte).await;
                }
            }
        });
        url
    }

    #[tokio::test]
    async fn an_answer_that_only_trickles_times_out() {
        let client = Client::new(&node(LIMIT / 2, || 200).await).unwrap().with_timeout(LIMIT);
        let answer = client.call::<u8>("getblockcount", json!([])).await;
        assert_eq!(answer, Err(Error::Unreachable("operation timed out".into())));
    }

    #[tokio::test]
    async fn a_call_is_repeated_if_the_cookie_was_replaced_meanwhile() {
        let folder = tempfile::tempdir().unwrap();
        for (newer, answer) in [("__cookie__:new", Ok(7)), ("__cookie__:old", Err(Error::Unauthorized))] {
            let file = folder.path().join("cookie");
            std::fs::write(&file, "__cookie__:old").unwrap();
            let (replaced, mut status) = (file.clone(), 401);
            let url = node(Duration::ZERO, move || {
                std::fs::write(&replaced, newer).unwrap();
                std::mem::replace(&mut status, 200)
            });
            let client = Client::new(&format!("{}?cookie={}", url.await, file.display())).unwrap();
            assert_eq!(client.call::<u8>("getblockcount", json!([])).await, answer);
        }
    }

    #[tokio::test]
    async fn a_forbidden_call_is_named_and_the_password_is_not_blamed() {
        let client = Client::new(&node(Duration::ZERO, || 403).await).unwrap();
        let error = client.call::<u8>("getblockheader", json!([])).await.unwrap_err();
        assert!(error.to_string().contains("does not allow getblockheader"), "{error}");
    }

    #[test]
    fn the_password_is_never_printed() {
        let client = Client::new("http://s1:secret@127.0.0.1:7000").unwrap();
        assert_eq!(format!("{client:?}"), "Client(http://127.0.0.1:7000/)");
    }

    #[tokio::test]
    async fn a_patient_client_outlasts_a_busy_node_and_its_restart_but_no_refusal() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::patient(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        tokio::spawn(async move {
            let starting = r#"{"error":{"code":-28,"message":"Loading block index"}}"#;
            let answers =
                [(503, "Work queue depth exceeded"), (0, ""), (200, starting), (200, r#"{"result":7}"#)];
            for (status, body) in answers.into_iter().chain([(401, "")]) {
                let mut socket = listener.accept().await.unwrap().0;
                while socket.read_u8().await.unwrap() != b'}' {}
                let head =
                    format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}", body.len());
                if status != 0 {
                    socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
                }
            }
        });
        assert_eq!(client.call("getblockcount", json!([])).await, Ok(7));
        assert_eq!(client.call::<u8>("getblockcount", json!([])).await, Err(Error::Unauthorized));
    }

    #[test]
    fn a_refusal_keeps_its_code_and_a_null_result_is_a_result() {
        let refusal = br#"{"result":null,"error":{"code":-26,"message":"dust"},"id":0}"#;
        assert_eq!(parse::<String>(refusal), Err(RpcError { code: -26, message: "dust".into() }.into()));
        assert_eq!(parse::<Option<u8>>(br#"{"jsonrpc":"2.0","result":null,"id":0}"#), Ok(None));
        assert!(matches!(parse::<u8>(b"<html>"), Err(Error::Malformed(_))));
    }
}
