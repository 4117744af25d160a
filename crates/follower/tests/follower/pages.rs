//! A federation with so many later depositors that its state has pages, which are lost, rot, or come from liars.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::PathBuf, sync::Arc};

use axum::{Router, http::Uri};
use federation::{
    Amount, Digest, FeeRate, Params, Position, Request, RequestId, State, Timestamp,
    page::{MAX_BYTES, Page, SLOTS},
    settlement::Memo,
};
use follower::{Follower, snapshots::Snapshot};
use futures::future::join_all;
use operator::rehearsal;
use parking_lot::Mutex;
use threshold::Secret;

use crate::{
    site::{Site, eventually, patiently, unconfirmed, until},
    wiped::sign,
};

const SNAPSHOT_INTERVAL: u64 = 2_000;

/// A log on which transfers have opened two pages of accounts, and a snapshot after that.
async fn crowd() -> (Site, bulletin::Replica, Snapshot, [Page; 2]) {
    let params = Params {
        max_fee_rate: FeeRate::per_vb(1),
        min_deposit: Amount::from_sat(1_000),
        snapshot_interval: SNAPSHOT_INTERVAL,
        phase_deadline_ms: 90_000,
        withdrawal_fee: Amount::ONE_SAT,
        ..Params::default()
    };
    let (amount, site) = (params.min_deposit, Site::with(params));
    let replica = site.corrupt_replica("b1");
    site.make_key(&site.founder).await;
    let transfer = |_| {
        let script = Memo::Account(Secret::generate(&mut rand::thread_rng()).public().into()).script();
        let id = RequestId::new(Timestamp(service::now_ms()), rand::random());
        let (account, max_fee) = (site.depositor.public().into(), Some(Amount::ONE_BTC));
        let request = Request { account, id, amount, max_fee, script, terms: None };
        site.writer
            .append(request.seal(&site.depositor.sign(&request.message(&site.federation.genesis.id).0)))
    };
    let mut last = 0;
    for _ in 0..2 * SLOTS / 512 {
        last =
            patiently(join_all((0..512).map(transfer))).await.into_iter().map(Result::unwrap).max().unwrap();
    }
    let update =
        until(&mut site.follow(unconfirmed()).await, |it| it.state.position().0 == last).await.unwrap();
    let pages = Vec::from_iter(update.state.pages().cloned()).last_chunk().cloned().expect("two pages");
    (site, replica, Snapshot { state: update.state, hash: update.hash }, pages)
}

/// A source with this snapshot, and these bytes under these pages' names, and the true pages of requests, which come
/// before the accounts' two. It notes the pages that it is asked for.
async fn source(snapshot: &Snapshot, pages: &[(&Page, &[u8])]) -> (String, Arc<Mutex<Vec<Digest>>>) {
    let (checkpoint, bytes) = snapshot.encode();
    let mut files: BTreeMap<_, _> =
        pages.iter().map(|(page, bytes)| (format!("/pages/{}", page.name()), bytes.to_vec())).collect();
    let of_requests = snapshot.state.pages().take(snapshot.state.pages().count() - 2);
    files.extend(of_requests.map(|page| (format!("/pages/{}", page.name()), page.bytes().to_vec())));
    files.insert("/snapshots".into(), checkpoint.to_string().into());
    files.insert(format!("/snapshots/{checkpoint}"), bytes);
    let asked = Arc::<Mutex<Vec<Digest>>>::default();
    let noted = Arc::clone(&asked);
    let routes = Router::new().fallback(move |uri: Uri| async move {
        noted.lock().extend(uri.path().strip_prefix("/pages/").map(|name| name.parse::<Digest>().unwrap()));
        files.get(uri.path()).cloned().ok_or(axum::http::StatusCode::NOT_FOUND)
    });
    let ports = service::free_ports(1).unwrap();
    let (url, listener) = (format!("http://{}", ports.address(0)), service::bind(ports.address(0)).unwrap());
    tokio::spawn(async move { (axum::serve(listener, routes).await, ports) });
    (url, asked)
}

fn file_of(site: &Site, node: &str, page: &Page) -> PathBuf {
    site.path(&format!("{node}/snapshots/pages/{}", page.name()))
}

fn rotten(page: &Page) -> Vec<u8> {
    [&[!page.bytes()[0]], &page.bytes()[1..]].concat()
}

/// Has node `n` take its next snapshot, and gives that state.
async fn next_snapshot(site: &Site, follower: &mut Follower) -> Arc<State> {
    let appends =
        (0..follower.state().until_snapshot()).map(|_| site.writer.append(site.request(&site.depositor)));
    patiently(join_all(appends)).await;
    let due = until(follower, |update| update.state.is_snapshot_due()).await.unwrap().state;
    eventually(|| site.snapshots("n").iter().any(|taken| taken.position == due.position())).await;
    due
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_are_fetched_past_liars_and_only_for_a_signed_snapshot() {
    let (site, _replica, snapshot, [one, two]) = crowd().await;
    let (position, key) = (snapshot.state.position(), snapshot.state.active().unwrap().group_key);
    let (whole, asked) = source(&snapshot, &[(&one, one.bytes()), (&two, two.bytes())]).await;
    assert_eq!(site.start_by_bookmark(&whole, key).await, Position(0));
    assert_eq!(*asked.lock(), []);
    sign(&site, &site.founder, snapshot.encode().0).await;
    assert_eq!(site.start_by_bookmark(&whole, key).await, position);

    let (liar, _) = source(&snapshot, &[(&one, two.bytes()), (&two, &vec![0; 20 * MAX_BYTES])]).await;
    let (first, _) = source(&snapshot, &[(&one, one.bytes()), (&two, &rotten(&two))]).await;
    let (second, _) = source(&snapshot, &[(&two, two.bytes())]).await;
    let start = async |options, sources: &[&str]| site.recover(options, sources).await.unwrap().state();
    assert_eq!(site.start_by_bookmark(&first, key).await, Position(0));
    assert_eq!(start(unconfirmed(), &[&liar, &first]).await.position(), Position(0));
    assert!(start(unconfirmed(), &[&liar, &first, &second]).await.snapshot() == snapshot.state.snapshot());
}

/// Nobody has signed the snapshot, so the node can go on only from its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_fetches_only_its_bad_page_and_without_a_source_believes_no_snapshot_that_needs_it() {
    let (site, _replica, snapshot, [one, two]) = crowd().await;
    let (whole, asked) = source(&snapshot, &[(&one, one.bytes()), (&two, two.bytes())]).await;
    let (liar, _) = source(&snapshot, &[(&two, one.bytes())]).await;
    for (node, left) in [("rotten", Some(rotten(&two))), ("torn", Some(Vec::new())), ("lost", None)] {
        snapshot.save(&site.path(node)).unwrap();
        let file = file_of(&site, node, &two);
        left.map_or_else(|| fs::remove_file(&file), |bytes| fs::write(&file, bytes)).unwrap();
        asked.lock().clear();
        assert!(
            site.recover(site.node(node), &[&liar, &whole]).await.unwrap().state().snapshot()
                == snapshot.state.snapshot()
        );
        assert_eq!(*asked.lock(), [two.name()], "{node}");
        assert!(fs::read(file).unwrap() == two.bytes());
    }
    snapshot.save(&site.path("alone")).unwrap();
    fs::write(file_of(&site, "alone", &two), rotten(&two)).unwrap();
    assert_eq!(site.recover(site.node("alone"), &[&liar]).await.unwrap().state().position(), Position(0));
}

/// At first the node reaches no replica, and so can replay nothing, as if the log were pruned.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_whose_page_nobody_gives_is_kept_for_a_later_start_and_hides_no_bookmark() {
    let (site, _replica, snapshot, [_, two]) = crowd().await;
    let first = patiently(site.follow(unconfirmed()).await.next()).await.unwrap();
    site.afresh().save_bookmark(&Snapshot { state: first.state, hash: first.hash }).unwrap();
    snapshot.save(&site.path("n")).unwrap();
    fs::write(file_of(&site, "n", &two), rotten(&two)).unwrap();

    let (mut config, nowhere) = (follower::Config::new("genesis.toml"), service::free_ports(1).unwrap());
    config.replicas.insert("b1".into(), nowhere.address(0).to_string());
    let cut_off = config.load(site.path("config.toml")).unwrap();
    let alone = patiently(Follower::start(&cut_off, site.node("n"))).await.unwrap().state();
    assert_eq!(alone.position(), Position(1));
    let (whole, _) = source(&snapshot, &[(&two, two.bytes())]).await;
    let helped = site.recover(site.node("n"), &[&whole]).await.unwrap().state();
    assert!(helped.snapshot() == snapshot.state.snapshot());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_writes_only_the_pages_that_the_folder_lacks_and_deletes_those_that_nothing_names() {
    let (site, _replica, snapshot, [one, two]) = crowd().await;
    snapshot.save(&site.path("n")).unwrap();
    let stray = Page::new([1, 2, 3]);
    let [first, second, unnamed] = [&one, &two, &stray].map(|page| file_of(&site, "n", page));
    fs::write(&unnamed, stray.bytes()).unwrap();
    fs::hard_link(&first, site.path("link")).unwrap();
    let mut follower = site.follow(site.node("n")).await;
    assert_eq!(follower.state().position(), snapshot.state.position());
    next_snapshot(&site, &mut follower).await;
    eventually(|| !unnamed.exists()).await;
    assert_eq!(first.metadata().unwrap().nlink(), 2, "a sound page was written again");

    fs::remove_file(&first).unwrap();
    fs::write(&second, rotten(&two)).unwrap();
    let due = next_snapshot(&site, &mut follower).await;
    drop(follower);
    fs::rename(site.path("n"), site.path("again")).unwrap();
    assert!(site.follow(site.node("again")).await.state().snapshot() == due.snapshot());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audits_progress_and_a_rehearsal_carry_the_pages() {
    let (site, _replica, Snapshot { state, .. }, _) = crowd().await;
    let progress = site.path("progress");
    let first = audit::live(&site.federation, Some(&progress)).await.unwrap();
    site.fill().await;
    let second = audit::live(&site.federation, Some(&progress)).await.unwrap();
    assert!(first.ok && second.ok && second.continued_from == first.position);
    assert!(first.state.pages().next().is_some());

    let mut input = Vec::new();
    rehearsal::write_question(&state, &mut input).unwrap();
    assert!(
        rehearsal::answer(&site.federation, &input)
            .unwrap()
            .contains(&state.accounts().total().to_sat().to_string())
    );
    for cut in [1, MAX_BYTES + 4] {
        let error = rehearsal::answer(&site.federation, &input[..input.len() - cut]).unwrap_err();
        assert!(error.to_string().contains("damaged"), "{error}");
    }
}
