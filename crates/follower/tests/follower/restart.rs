//! A node that comes back to its own folder, in whatever condition.

use std::{fs, net::TcpStream};

use federation::{Checkpoint, Digest, Position, Statement};
use follower::{Error, Follower, Options, snapshots::Snapshot};

use crate::site::{Site, eventually, follow_until, patiently, until};

/// Runs node `n` until it has taken this many snapshots, and gives those that it has kept.
async fn take_snapshots(site: &Site, count: usize) -> Vec<Checkpoint> {
    let mut follower = site.follow(site.node("n")).await;
    for _ in 0..count {
        // One that was due before the newest may have been skipped.
        let newest = site.snapshots("n").pop().map(|it| it.position);
        let is_next =
            |it: &follower::Update| it.state.is_snapshot_due() && Some(it.state.position()) > newest;
        let (_, due) = tokio::join!(site.fill(), until(&mut follower, is_next));
        let due = due.unwrap().state.position();
        eventually(|| site.snapshots("n").last().is_some_and(|newest| newest.position >= due)).await;
    }
    drop(follower);
    // The next follower gets a copy, which this one's last writes cannot disturb.
    fs::rename(site.path("n"), site.path("again")).unwrap();
    site.snapshots("again")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_resumes_from_the_newest_snapshot_and_old_ones_are_deleted() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    let kept = take_snapshots(&site, 6).await;
    assert!((3..=4).contains(&kept.len()), "{kept:?}");

    let end = site.fill().await;
    let mut follower = site.follow(site.node("again")).await;
    assert_eq!(follower.state().position(), kept.last().unwrap().position);
    site.assert_true(&until(&mut follower, |update| update.state.position() == end).await.unwrap().state)
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_snapshots_are_detected_and_taken_again() {
    let site = Site::new();
    site.start_replica();
    let [.., sound, flipped, torn] = take_snapshots(&site, 3).await[..] else { panic!("too few snapshots") };
    let path = |checkpoint| site.snapshot_path("again", checkpoint);
    let (mut bytes, whole) = (fs::read(path(flipped)).unwrap(), fs::read(path(torn)).unwrap());
    bytes[40] ^= 1;
    fs::write(path(flipped), bytes).unwrap();
    fs::write(path(torn), &whole[..whole.len() / 2]).unwrap();

    let mut follower = site.follow(site.node("again")).await;
    assert_eq!(follower.state().position(), sound.position);
    until(&mut follower, |update| update.state.position() == torn.position).await.unwrap();
    let as_the_replicas = |own: Checkpoint| {
        let theirs = fs::read(site.snapshot_path("b1", own));
        own.position >= torn.position
            && theirs.is_ok_and(|theirs| fs::read(path(own)).is_ok_and(|own| own == theirs))
    };
    eventually(|| site.snapshots("again").into_iter().any(as_the_replicas)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_that_cannot_be_read_is_kept() {
    let site = Site::new();
    site.start_replica();
    let [.., newest] = take_snapshots(&site, 1).await[..] else { panic!("too few snapshots") };
    // The system refuses to follow a link to itself, even for root.
    let path = site.snapshot_path("again", newest);
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let started = Follower::start(&site.federation, site.node("again")).await;
    assert!(started.is_err_and(|error| error.to_string().contains(&newest.to_string())));
    assert!(path.is_symlink());
}

/// Whoever can write to the folder can make a file whose name fits. This one even keeps the signature of a true one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_starts_only_from_a_snapshot_that_it_has_signed() {
    let site = Site::new();
    site.start_replica();
    let as_signer = |node| Options { identity: Some(site.founder.identity.clone()), ..site.node(node) };
    let mut follower = site.follow(as_signer("n")).await;
    let (_, due) = tokio::join!(site.fill(), until(&mut follower, |update| update.state.is_snapshot_due()));
    let due = due.unwrap().state.position();
    eventually(|| site.snapshots("n").iter().any(|own| own.position >= due)).await;
    let own = site.snapshots("n")[0];
    let file = fs::read(site.snapshot_path("n", own)).unwrap();

    let later = until(&mut follower, |update| update.state.position() > own.position).await.unwrap();
    let (planted, bytes) = Snapshot { state: later.state, hash: later.hash }.encode();
    for (node, signature) in [("bare", &[][..]), ("borrowed", &file[file.len() - 64..])] {
        fs::create_dir_all(site.path(node).join("snapshots")).unwrap();
        fs::write(site.snapshot_path(node, own), &file).unwrap();
        fs::write(site.snapshot_path(node, planted), [&bytes, signature].concat()).unwrap();
        assert_eq!(site.follow(as_signer(node)).await.state().position(), own.position);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_an_index_never_starts_after_it() {
    let site = Site::new();
    site.start_replica();
    let [.., older, newest] = take_snapshots(&site, 2).await[..] else { panic!("too few snapshots") };
    for (index, start) in [(newest.position.0 - 1, older.position), (0, Position(0))] {
        let options = Options { no_later_than: Some(Position(index)), ..site.node("again") };
        assert_eq!(site.follow(options).await.state().position(), start);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_an_index_keeps_a_snapshot_that_the_durable_index_has_reached() {
    let site = Site::new();
    site.start_replica();
    let [.., reached] = take_snapshots(&site, 1).await[..] else { panic!("too few snapshots") };
    let mut follower =
        site.follow(Options { no_later_than: Some(reached.position), ..site.node("again") }).await;
    let take_another = async |follower: &mut Follower| {
        let newest = site.snapshots("again").pop();
        tokio::join!(site.fill(), follow_until(follower, || site.snapshots("again").pop() > newest));
    };
    for _ in 0..5 {
        take_another(&mut follower).await;
    }
    assert!(site.snapshots("again").contains(&reached));
    follower.has_stored(follower.state().position());
    take_another(&mut follower).await;
    follow_until(&mut follower, || !site.snapshots("again").contains(&reached)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_disk_stops_the_node() {
    let site = Site::new();
    site.start_replica();
    let mut follower = site.follow(site.node("n")).await;
    std::os::unix::fs::symlink("/dev/full", site.path("n/snapshots/draft")).unwrap();
    site.fill().await;
    let error = until(&mut follower, |_| false).await.err().unwrap();
    assert!(error.to_string().contains("No space left"), "{error}");
    assert!(!follower.progress().is_caught_up());
    assert!(follower.next().await.is_err(), "a failure is final");
    assert_eq!(site.snapshots("n"), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_disagrees_with_the_committee_stops() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    let mut follower = site.follow(site.node("n")).await;
    site.fill().await;
    follow_until(&mut follower, || !site.snapshots("n").is_empty()).await;
    let other = Checkpoint { digest: Digest([7; 32]), ..*site.snapshots("n").last().unwrap() };
    site.state_at(other.position + 1).await;
    site.say(&site.founder.identity, Statement::Checkpoint(other)).await;
    assert!(matches!(until(&mut follower, |_| false).await, Err(Error::Diverged(signed)) if signed == other));
    assert_eq!(site.snapshots("n"), []);
}

#[tokio::test]
async fn another_federations_folder_is_refused() {
    let (site, other) = (Site::new(), Site::new());
    site.follow(site.node("n")).await;
    let error = Follower::start(&other.federation, site.node("n")).await.err().unwrap();
    assert!(error.to_string().contains(&format!("another federation, {}", site.federation.genesis.id)));
    site.follow(site.node("n")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_ends_with_the_task_that_runs_it() {
    let site = Site::new();
    let task = site.start_replica();
    patiently(site.federation.live_position()).await.unwrap();
    task.abort();
    eventually(|| TcpStream::connect(&site.federation.cluster().replicas[0].client_address).is_err()).await;
}
