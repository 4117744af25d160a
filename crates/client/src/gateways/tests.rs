//! The client against scripted gateways. Only counts are asserted, which no busy machine can break.

use std::future::pending;

use axum::{Json, Router, body::Body, response::IntoResponse, routing::any};
use federation::{Amount, Sequence};
use futures::{future::join_all, stream};
use tokio::{net::TcpListener, time::timeout};

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
enum Reply {
    Accept,
    Fail(u16, &'static str),
    Silence,
    EndlessBody,
    /// A refusal's body, under a status that no gateway gives.
    Proxy(StatusCode),
}

const OVERLOADED: Reply = Reply::Fail(503, "overloaded");
const DUST: Reply = Reply::Fail(422, "dust");
const UNKNOWN: Reply = Reply::Fail(400, "unknown_account");
const UNDECIDED: Reply = Reply::Fail(503, "undecided");

fn problem(status: u16, code: &str) -> Problem {
    let (kind, title, detail) = Default::default();
    Problem {
        kind,
        title,
        status,
        code: code.into(),
        detail,
        position: Position(1),
        price: None,
        retry_after_s: None,
        first: None,
    }
}

fn request() -> SignedRequest {
    let json = serde_json::json!({
        "account": "11".repeat(32), "id": RequestId::new(Default::default(), [0; 10]), "address": "",
        "amount": Amount::ONE_SAT, "signature": "22".repeat(64),
    });
    serde_json::from_str(&json.to_string()).unwrap()
}

/// A gateway that gives these replies, and then the last for ever. It counts its calls.
async fn gateway(replies: &[Reply]) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, calls) = (format!("http://{}", listener.local_addr().unwrap()), Arc::new(AtomicUsize::new(0)));
    let (replies, counter) = (replies.to_vec(), Arc::clone(&calls));
    let reply = async move || {
        let (SignedRequest { account, id, .. }, position) = (request(), Position(1));
        let (status, sequence) = (WithdrawalStatus::Accepted, Sequence(0));
        match replies[counter.fetch_add(1, Relaxed).min(replies.len() - 1)] {
            Reply::Accept => {
                Json(Accepted { status, sequence, account, id, fee: Amount::ZERO, position }).into_response()
            }
            Reply::Fail(status, code) => problem(status, code).into_response(),
            Reply::Proxy(status) => {
                (status, [("location", "/v1/elsewhere")], problem(422, "dust")).into_response()
            }
            Reply::Silence => pending().await,
            Reply::EndlessBody => {
                Body::from_stream(stream::repeat(Ok::<_, String>(" ".repeat(1_000)))).into_response()
            }
        }
    };
    tokio::spawn(async { axum::serve(listener, Router::new().route("/v1/{path}", any(reply))).await });
    (url, calls)
}

async fn client_of(replies: &[Reply]) -> Client {
    let gateways = join_all(replies.iter().map(|reply| gateway(std::slice::from_ref(reply)))).await;
    Client::new(gateways.iter().map(|(url, _)| url))
}

#[tokio::test]
async fn an_honest_gateway_is_called_until_it_accepts_whatever_another_answers() {
    let conflict = Reply::Fail(409, "id_conflict");
    for lie in [Reply::Accept, OVERLOADED, UNKNOWN, conflict, DUST, Reply::Silence, Reply::EndlessBody] {
        let ((liar, _), (honest, calls)) =
            (gateway(&[lie]).await, gateway(&[UNDECIDED, UNDECIDED, Reply::Accept]).await);
        let client = Client::new([liar, honest]);
        client.withdraw(&request(), PATIENCE).await.unwrap_or_else(|error| panic!("{lie:?}: {error}"));
        if matches!(lie, Reply::Accept) {
            client.delivered().await;
        }
        assert_eq!(calls.load(Relaxed), 3, "{lie:?}");
    }
}

#[tokio::test]
async fn a_refusal_counts_only_if_every_gateway_refuses_and_then_the_weakest_does() {
    let error =
        async |replies| client_of(replies).await.withdraw(&request(), Duration::ZERO).await.unwrap_err();
    assert_eq!(error(&[DUST, DUST]).await.problem().unwrap().status, 422);
    assert_eq!(error(&[DUST, UNKNOWN]).await.problem().unwrap().status, 400);
    assert!(error(&[DUST, OVERLOADED]).await.is_undecided());
    assert!(matches!(error(&[Reply::EndlessBody]).await, Error::Malformed(_)));
}

#[tokio::test]
async fn a_proxys_answer_decides_nothing_is_not_followed_and_shows_no_password() {
    for (status, is_barred) in [(307, true), (401, true), (403, true), (429, false), (502, false)] {
        let (url, calls) = gateway(&[Reply::Proxy(StatusCode::from_u16(status).unwrap())]).await;
        let client = Client::new([url.replace("//", "//alice:sesame@")]).each().next().unwrap();
        let error = client.withdraw(&request(), Duration::ZERO).await.unwrap_err();
        assert!(error.to_string().starts_with(&format!("{url} answers {status}")), "{error}");
        assert_eq!((error.is_undecided(), error.is_barred(), calls.load(Relaxed)), (true, is_barred, 1));
        assert!(!format!("{client:?} {error:?} {}", client.url(0)).contains("sesame"));
    }
}

#[test]
fn a_url_is_refused_if_its_password_could_reach_a_stranger() {
    for url in
        ["http://a:1", "HTTPS://a:b@c/d", "https://a:b%2F@c@d", "http://a:b@127.0.0.1", "http://a:b@[::1]"]
    {
        check_url(url).unwrap();
    }
    for url in ["", "a:1", "ftp://a", "http://a:b@c", "https://a:1/b@c", "https://a:1?b@c", "https://a:1#b@c"]
    {
        assert!(check_url(url).is_err(), "{url}");
    }
}

#[tokio::test]
async fn a_read_goes_past_gateways_that_fail_and_then_keeps_to_the_one_that_works() {
    let client = client_of(&[Reply::Silence, UNKNOWN, Reply::Accept]).await;
    client.get::<Accepted>("anything", &()).await.unwrap();
    assert_eq!(client.shared.read_from.load(Relaxed), 2);
}

#[tokio::test]
async fn repeats_grow_rarer_and_end_with_the_last_error() {
    // Pauses of at least 50, 100, 200, 400 and 800 ms lie between six calls. A full gateway gets a second at least.
    for (reply, patience_ms, most) in [(UNDECIDED, 1_000, 5), (UNDECIDED, 0, 1), (OVERLOADED, 999, 1)] {
        let (url, calls) = gateway(&[reply]).await;
        let answer = Client::new([url]).withdraw(&request(), Duration::from_millis(patience_ms)).await;
        assert!(answer.unwrap_err().problem().is_some_and(|problem| problem.status == 503));
        assert!((1..=most).contains(&calls.load(Relaxed)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_keeps_a_place_is_called_when_it_says_within_bounds() {
    for (seconds, expected) in [(0, 21), (3, 7), (60, 3)] {
        let calls = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&calls);
        let busy = move |_| {
            counter.fetch_add(1, Relaxed);
            let problem = Problem { retry_after_s: Some(seconds), ..problem(503, "busy") };
            std::future::ready(Err::<(), _>(problem.into()))
        };
        Client::new([""]).deliver(Duration::from_millis(20_500), busy).await.unwrap_err();
        assert_eq!(calls.load(Relaxed), expected);
    }
}

/// Starts twice a window of requests. Gateway 0 never decides any, and gateway 1 takes them all. Gives how many
/// reached gateway 0, once that is at least `expected`.
async fn reaching_a_gateway_that_says(code: &'static str, expected: usize) -> usize {
    let (client, reached) = (Client::new(["", ""]), watch::Sender::new(0));
    let deliver = |_| {
        let (reached, once) = (reached.clone(), std::sync::Once::new());
        client.deliver(PATIENCE, move |gateway| {
            if gateway == 0 {
                once.call_once(|| reached.send_modify(|count| *count += 1));
            }
            std::future::ready(if gateway == 0 { Err(problem(503, code).into()) } else { Ok(()) })
        })
    };
    assert!(join_all((0..2 * deliver::WINDOW).map(deliver)).await.iter().all(Result::is_ok));
    let mut counts = reached.subscribe();
    *timeout(PATIENCE, counts.wait_for(|count| *count >= expected)).await.unwrap().unwrap()
}

#[tokio::test]
async fn a_gateway_in_trouble_is_called_about_one_window_of_requests_and_holds_up_no_other_gateway() {
    assert_eq!(reaching_a_gateway_that_says("catching_up", deliver::WINDOW).await, deliver::WINDOW);
}

#[tokio::test]
async fn requests_that_wait_for_coins_hold_up_no_others() {
    reaching_a_gateway_that_says("coins_in_flight", 2 * deliver::WINDOW).await;
}

/// Bug 947.
#[tokio::test]
async fn gateways_that_differ_about_a_balance_still_give_the_policy_unless_one_hides_a_freeze() {
    let account = request().account;
    let gateway = async |balance: u64, frozen: bool| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let answer = serde_json::json!({
            "position": 1, "account": account, "balance": balance, "available": balance, "frozen": frozen,
        });
        let router = Router::new().fallback(any(async move || Json(answer)));
        tokio::spawn(axum::serve(listener, router).into_future());
        url
    };
    let ask = async |urls: [String; 2]| crate::policies::safeguards(&Client::new(urls), &account).await;
    assert!(ask([gateway(1, true).await, gateway(2, true).await]).await.unwrap().frozen);
    let hidden = ask([gateway(1, false).await, gateway(1, true).await]).await;
    assert!(format!("{:#}", hidden.unwrap_err()).contains("contradict"));
}
