//! Changes of volume, among real replicas.

use std::{collections::BTreeMap, fs, net::TcpStream, sync::Arc, time::Duration};

use bulletin::{AdmitAll, Cluster};
use federation::{
    Amendment, Body, Entry, Event, Position, State, Statement,
    genesis::Replica,
    governance::{Action, Motion},
    volume::ReplicaSignature,
};
use follower::{Federation, Follower, LINGER, MIRRORS, Options, Reader, census::Holdings};
use keys::{KeyFile, ReplicaKey};
use tokio::{
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};

use crate::site::{Site, eventually, patiently, unconfirmed, until};

/// A replica that the genesis file does not list.
pub struct Spare {
    pub card: Replica,
    pub key: ReplicaKey,
    pub ports: service::Ports,
    running: AbortHandle,
}

impl Spare {
    pub fn start(site: &Site, name: &str) -> Self {
        Self::start_as(site, name, |_| ())
    }

    pub fn start_as(site: &Site, name: &str, edit: impl FnOnce(&mut replica::Config)) -> Self {
        let (key, ports) = (ReplicaKey::generate(), service::free_ports(3).unwrap());
        let card = Replica {
            name: name.into(),
            key: bulletin::ReplicaKey::from_bytes(*key.0).public(),
            peer_address: ports.address(0).to_string(),
            client_address: ports.address(1).to_string(),
            provider: None,
        };
        Self { running: site.run_replica(name, &key, &ports, edit), card, key, ports }
    }

    pub async fn stop(&self) {
        stop(&self.running, &self.card).await;
    }

    pub fn info(&self) -> bulletin::ReplicaInfo {
        let Replica { name, key, peer_address, client_address, .. } = self.card.clone();
        bulletin::ReplicaInfo { name, key, peer_address, client_address }
    }

    async fn readyz(&self) -> reqwest::Result<reqwest::Response> {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        http.get(format!("http://{}/readyz", self.ports.address(2))).send().await
    }

    async fn is_ready(&self) -> bool {
        self.readyz().await.is_ok_and(|answer| answer.status() == 200)
    }

    pub async fn await_readiness(&self, wanted: bool) {
        patiently(async {
            while self.is_ready().await != wanted {
                sleep(Duration::from_millis(20)).await;
            }
        })
        .await;
    }

    /// Waits until it says that it keeps the volumes from this one on.
    async fn await_first_kept(&self, site: &Site, first: u64) {
        let (cluster, info) = (site.federation.cluster(), &self.info());
        patiently(async {
            while Holdings::of(&cluster, info).await.is_none_or(|it| it.first_kept != first) {
                sleep(Duration::from_millis(20)).await;
            }
        })
        .await;
    }

    /// Waits until its disk has every volume before the state's, so that the other copies may go.
    pub async fn has_copied(&self, site: &Site, state: &State) {
        let config = bulletin::Config::new(site.path(&self.card.name).join("bulletin"));
        for (volume, next) in state.volumes().zip(state.volumes().skip(1)) {
            let index = config.log_folder(volume.number).join("index");
            eventually(|| index.metadata().is_ok_and(|it| it.len() / 8 >= next.base.since(volume.base)))
                .await;
        }
    }
}

pub async fn stop(running: &AbortHandle, card: &Replica) {
    running.abort();
    let is_closed = |address| TcpStream::connect(address).is_err();
    eventually(|| is_closed(&card.client_address) && is_closed(&card.peer_address)).await;
}

impl Site {
    /// Gives the state at the end of the volume.
    pub async fn amend(&self, edit: impl FnOnce(&mut Amendment)) -> Arc<State> {
        let state = patiently(self.federation.unconfirmed_state()).await.unwrap();
        let mut amendment = state.amendment();
        edit(&mut amendment);
        for card in state.volume().must_sign(&amendment.clone()) {
            let ask = async {
                loop {
                    let (cluster, digest) = (self.federation.cluster(), amendment.digest().0);
                    match cluster.signature_for_amendment(&card.client_address, digest).await {
                        Ok(signature) => break ReplicaSignature(signature),
                        Err(_still_starting) => sleep(Duration::from_millis(20)).await,
                    }
                }
            };
            let signature = patiently(ask).await;
            amendment.signatures.push(signature);
        }
        let (ceremony, expires) = (state.newest_ceremony().id, state.now() + 600_000);
        let motion = Motion { ceremony, expires, action: Action::Amend(amendment.into()) };
        self.say(&self.founder.custodian, Statement::Propose(motion)).await;
        self.state_when(|later| later.volume().number > state.volume().number).await
    }

    async fn move_to(&self, spares: &[&Spare]) -> Arc<State> {
        self.amend(|it| it.replicas = spares.iter().map(|spare| spare.card.clone()).collect()).await
    }

    /// The federation as a process that has just started knows it.
    pub fn afresh(&self) -> Federation {
        Federation::load(self.path("genesis.toml")).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_append_is_where_its_writer_says_while_replicas_come_and_go() {
    let site = Arc::new(Site::new());
    site.start_replica();
    site.make_key(&site.founder).await;
    // Only a signer that has caught up lets replicas that have just started do without one that is down.
    site.stop_the_stand_ins();
    let mut signer = site.follow(site.signer("signer")).await;
    until(&mut signer, |update| update.caught_up).await.unwrap();
    tokio::spawn(async move { while signer.next().await.is_ok() {} });
    let spares = ["b2", "b3", "b4", "b5", "b6"].map(|name| Spare::start(&site, name));
    let mut follower = patiently(Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
    let writer = follower.writer(LINGER);
    tokio::spawn(async move { while follower.next().await.is_ok() {} });

    let mut appends = JoinSet::new();
    let load = async {
        loop {
            let (writer, entry) = (writer.clone(), site.request(&site.depositor));
            appends.spawn(async move { (entry.clone(), writer.append(entry).await) });
            sleep(Duration::from_millis(10)).await;
        }
    };
    let amendments = async {
        let [b2, b3, b4, b5, b6] = &spares;
        site.move_to(&[b2, b3, b4, b5]).await;
        site.amend(|it| _ = it.params.insert("log_bytes_per_s".into(), 4_000_000)).await;
        // One of the old replicas is down, and so is one of the new.
        b3.stop().await;
        site.move_to(&[b6, b3, b4, b5]).await;
        b2.stop().await;
        site.fill().await
    };
    let end = tokio::select! { end = amendments => end, () = load => unreachable!() };
    let appends = patiently(appends.join_all()).await;

    let (mut reader, mut logged) = (Reader::new(&site.federation), BTreeMap::<_, Vec<_>>::new());
    let end = end.max(patiently(site.federation.unconfirmed_state()).await.unwrap().position());
    for position in 1..=end.0 {
        let block = patiently(reader.next()).await.unwrap();
        block.entries.iter().for_each(|entry| logged.entry(entry.to_vec()).or_default().push(position));
        site.federation
            .volumes()
            .iter()
            .filter(|it| it.base.0 == position)
            .for_each(|it| _ = reader.turn_to(it));
    }
    assert_eq!(site.federation.volume().number, 3);
    for (entry, outcome) in appends {
        // Replicas refuse a second copy of what has been decided.
        let positions = logged.get(&entry).expect("the entry is lost");
        assert!(outcome.is_err() || positions.contains(&outcome.unwrap()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_were_down_or_wiped_find_the_log_after_all_replicas_that_they_knew_have_gone() {
    let site = Site::new();
    let founder = site.start_replica();
    site.make_key(&site.founder).await;
    let signer = || Options { anchored: true, ..site.node("signer") };
    until(&mut site.follow(signer()).await, |update| update.caught_up).await.unwrap();

    let b2 = Spare::start(&site, "b2");
    let state = site.move_to(&[&b2]).await;
    b2.has_copied(&site, &state).await;
    stop(&founder, &site.federation.genesis.charter.replicas[0]).await;
    fs::write(site.path(MIRRORS), format!("{} # today\n", b2.card.client_address)).unwrap();
    let mut b3 = Spare::start(&site, "b3");
    site.amend(|_| ()).await;
    let state = site.move_to(&[&b3]).await;
    b3.has_copied(&site, &state).await;
    site.fill().await;
    b2.stop().await;

    // It starts again with nobody to ask, and without a snapshot.
    fs::remove_file(site.path(MIRRORS)).unwrap();
    b3.stop().await;
    fs::remove_dir_all(site.path("b3/snapshots")).unwrap();
    b3.running = site.run_replica("b3", &b3.key, &b3.ports, |_| ());

    fs::write(site.path(MIRRORS), &b3.card.client_address).unwrap();
    assert!(patiently(site.afresh().live_position()).await.unwrap() > state.position());
    for options in [signer(), site.node("wiped")] {
        let (anchored, federation) = (options.anchored, site.afresh());
        let mut follower = patiently(Follower::start(&federation, options)).await.unwrap();
        let update = until(&mut follower, |update| update.caught_up).await.unwrap();
        assert_eq!((update.state.volume().number, update.synced.is_some()), (3, anchored));
        let writer = follower.writer(LINGER);
        let appended = patiently(writer.append(site.request(&site.depositor)));
        let draining = async { while follower.next().await.is_ok() {} };
        let position = tokio::select! { it = appended => it.unwrap(), () = draining => unreachable!() };
        assert!(Position(position) > update.state.position());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_becomes_final_after_the_last_block_is_sent_again() {
    let site = Site::new();
    // This one never learns that its volume has ended.
    let (_founder, old) = (site.corrupt_replica("b1"), site.federation.cluster());
    let spare = Spare::start(&site, "b2");
    // Nor does this follower for now: nobody takes its updates, and it holds only 64.
    let mut follower = patiently(Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
    site.make_key(&site.founder).await;
    while site.fill().await < Position(70) {}
    site.move_to(&[&spare]).await;

    let (writer, entry) = (follower.writer(LINGER), site.request(&site.depositor));
    let id = match Entry::open(&entry, &site.federation.genesis.id).unwrap().body() {
        Body::Request(request) => request.id,
        Body::Statement(_) => unreachable!(),
    };
    let decided = async {
        patiently(bulletin::Writer::new(old).append(entry.clone())).await.unwrap();
        let is_it = |event: &Event| matches!(event, Event::Refused { request, .. } if request.id == id);
        until(&mut follower, |update| update.events.iter().any(is_it)).await.unwrap().state.position()
    };
    let (appended, decided) = tokio::join!(patiently(writer.append(entry.clone())), decided);
    assert_eq!(appended, Ok(decided.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_is_not_ready_and_prunes_nothing_while_the_only_copy_is_out_of_reach() {
    let site = Site::new();
    let founder = site.start_replica();
    site.make_key(&site.founder).await;
    let spares = ["b2", "b3", "b4"].map(|name| Spare::start(&site, name));
    let end = site.amend(|it| it.replicas.extend(spares.iter().map(|spare| spare.card.clone()))).await;
    site.fill().await;
    let first_volume = |spare: &Spare| site.path(&spare.card.name).join("first-volume");
    // The three lose volume 0 as they run, so that the log never has to wait for them.
    for spare in &spares {
        spare.await_readiness(true).await;
        eventually(|| site.snapshots(&spare.card.name).iter().any(|it| it.position > end.position())).await;
        fs::write(first_volume(spare), "1").unwrap();
        spare.await_first_kept(&site, 1).await;
        fs::remove_dir_all(site.path(&spare.card.name).join("bulletin/log")).unwrap();
    }
    stop(&founder, &site.federation.genesis.charter.replicas[0]).await;
    // b2 comes last, so that it hears from no other that it has pruned the volume.
    let [b2, b3, b4] = &spares;
    for spare in [b3, b4, b2] {
        fs::remove_file(first_volume(spare)).unwrap();
        spare.await_first_kept(&site, 0).await;
    }

    site.fill().await;
    sleep(Duration::from_secs(2)).await;
    assert!(!b2.is_ready().await, "it is ready without volume 0");
    patiently(async {
        while !b2.readyz().await.unwrap().text().await.unwrap().contains("copy the volumes [0]") {
            sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    assert_eq!(
        site.prune("b2").await.unwrap().first_kept,
        0,
        "it has given up a volume that nobody has archived"
    );
    site.start_replica();
    b2.await_readiness(true).await;
    let index = site.path("b2/bulletin/log/index");
    assert!(index.metadata().unwrap().len() / 8 >= end.position().0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_becomes_ready_although_two_others_have_forgotten_their_pruning() {
    let site = Site::new();
    let founder = site.start_replica();
    site.make_key(&site.founder).await;
    let spares = ["b2", "b3", "b4", "b5"].map(|name| Spare::start(&site, name));
    let end = site.move_to(&spares.each_ref()).await;
    site.fill().await;
    let first_volume = |spare: &Spare| site.path(&spare.card.name).join("first-volume");
    // All four prune volume 0, and the founder leaves.
    for spare in &spares {
        spare.has_copied(&site, &end).await;
        spare.await_readiness(true).await;
        eventually(|| site.snapshots(&spare.card.name).iter().any(|it| it.position > end.position())).await;
        fs::write(first_volume(spare), "1").unwrap();
        spare.await_first_kept(&site, 1).await;
        fs::remove_dir_all(site.path(&spare.card.name).join("bulletin/log")).unwrap();
    }
    stop(&founder, &site.federation.genesis.charter.replicas[0]).await;
    // Three forget that in turn, as they would with a new disk.
    let [b2, b3, b4, _] = &spares;
    for spare in [b4, b3, b2] {
        fs::remove_file(first_volume(spare)).unwrap();
        spare.await_first_kept(&site, 0).await;
    }

    site.fill().await;
    sleep(Duration::from_secs(2)).await;
    let ready = timeout(Duration::from_secs(60), b2.await_readiness(true)).await;
    assert!(ready.is_ok(), "it waits for a volume that every replica has pruned");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_mends_a_damaged_list_of_volumes() {
    let site = Site::new();
    let mut running = site.start_replica();
    site.make_key(&site.founder).await;
    site.amend(|_| {}).await;
    let (file, card) = (site.path("b1/volumes.json"), &site.federation.genesis.charter.replicas[0]);
    let volumes = site.federation.volumes();
    let is_true =
        || serde_json::from_slice::<Vec<_>>(&fs::read(&file).unwrap()).is_ok_and(|it| volumes == it);
    eventually(is_true).await;
    for hash in [volumes[1].parent.to_string(), volumes[1].namespace.to_string()] {
        stop(&running, card).await;
        let other = format!("{}{}", if hash.starts_with('0') { 1 } else { 0 }, &hash[1..]);
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(&hash, &other)).unwrap();
        assert!(!is_true());
        running = site.start_replica();
        eventually(is_true).await;
        patiently(bulletin::Reader::live_height(site.federation.cluster())).await;
        assert!(!site.path("b1/bulletin/log.disputed").exists());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_first_volume_makes_pruning_delete_nothing_that_is_not_archived() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    site.amend(|_| {}).await;
    let end = site.amend(|_| {}).await;
    site.fill().await;
    eventually(|| site.snapshots("b1").iter().any(|it| it.position > end.position())).await;
    site.confirm().await;
    site.afresh().archive(0).await.unwrap();
    fs::remove_file(site.path("archive/volume-00000.log")).unwrap();
    fs::write(site.path("b1/first-volume"), "1").unwrap();
    assert_eq!(site.prune("b1").await.unwrap().pruned, [1]);
    assert!(site.path("b1/bulletin/log/blocks").exists(), "it has deleted the only copy of volume 0");
}

/// A federation whose founding replica has left, and been stopped. Gives the one that is left, which is also the mirror.
async fn after_the_founder() -> (Site, Spare, Arc<State>) {
    let site = Site::new();
    let founder = site.start_replica();
    site.make_key(&site.founder).await;
    let b2 = Spare::start(&site, "b2");
    let state = site.move_to(&[&b2]).await;
    b2.has_copied(&site, &state).await;
    // Till then it reads volume 0, and would show a forger the true certificate, which keeps that from starting another past.
    b2.await_readiness(true).await;
    stop(&founder, &site.federation.genesis.charter.replicas[0]).await;
    fs::write(site.path(MIRRORS), &b2.card.client_address).unwrap();
    (site, b2, state)
}

/// The founder's key, at the founder's address, makes a volume 0 that is still growing.
async fn start_another_past(site: &Site) -> bulletin::Replica {
    let past = Cluster { mirrors: Vec::new(), ..site.afresh().cluster() };
    let (config, key) = (bulletin::Config::new(site.path("forger")), *site.key.0);
    let key = bulletin::ReplicaKey::from_bytes(key);
    let forger = bulletin::Replica::start(config, past.clone(), key, Arc::new(AdmitAll)).unwrap();
    patiently(bulletin::Reader::live_height(past)).await;
    forger
}

#[tokio::test(flavor = "multi_thread")]
async fn former_replicas_that_claim_to_be_live_keep_no_reader_from_asking_its_mirror() {
    let (site, _b2, _) = after_the_founder().await;
    let _forger = start_another_past(&site).await;
    let mut reader = Reader::new(&site.afresh());
    let error = patiently(async {
        loop {
            if let Err(error) = reader.next().await {
                break error;
            }
        }
    });
    // Only the mirror has the true past to compare with.
    assert!(matches!(error.await, follower::Error::Fork(_)), "it has not seen both histories");
}

/// The signer is stopped halfway through the archive's volume 0, and has meanwhile been sent the certificates of another.
#[tokio::test(flavor = "multi_thread")]
async fn former_replicas_plant_no_record_on_a_signer_that_reads_the_archive() {
    let site = Site::new();
    let founder = site.start_replica();
    site.make_key(&site.founder).await;
    // A follower reads up to 256 blocks at a time, and queues 64 more.
    while patiently(site.writer.append(site.request(&site.depositor))).await.unwrap() < 600 {}
    let end = site.amend(|_| ()).await.position();
    site.confirm().await;
    patiently(site.afresh().archive(0)).await.unwrap();
    stop(&founder, &site.federation.genesis.charter.replicas[0]).await;
    let _forger = start_another_past(&site).await;

    let signer = || Options { anchored: true, ..site.node("signer") };
    let mut first = patiently(Follower::start(&site.afresh(), signer())).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    until(&mut first, |update| update.state.position() == Position(260)).await.unwrap();

    // Its next run has no snapshot, as after a power cut.
    drop(first);
    site.await_silence("signer");
    fs::remove_dir_all(site.path("signer/snapshots")).unwrap();
    assert!(site.segments("signer", 0).is_empty());
    let mut next = patiently(Follower::start(&site.afresh(), signer())).await.unwrap();
    until(&mut next, |update| update.state.position() == end).await.unwrap();
}

/// It takes no key to say that, and the address may have passed to anyone.
#[tokio::test(flavor = "multi_thread")]
async fn former_replicas_that_disown_the_log_turn_no_node_away_from_its_mirror() {
    let (site, _b2, _) = after_the_founder().await;
    let other = Cluster { namespace: [7; 32], ..site.afresh().cluster() };
    let (config, key) = (bulletin::Config::new(site.path("other")), *site.key.0);
    let key = bulletin::ReplicaKey::from_bytes(key);
    let _other = bulletin::Replica::start(config, other, key, Arc::new(AdmitAll)).unwrap();
    assert_eq!(patiently(site.afresh().unconfirmed_state()).await.unwrap().volume().number, 1);
}

/// Its bookmark spares its follower the past, but it copies that all the same.
#[tokio::test(flavor = "multi_thread")]
async fn former_replicas_that_certify_another_past_stop_no_new_replica() {
    let (site, _b2, state) = after_the_founder().await;
    eventually(|| site.snapshots("b2").iter().any(|it| it.position >= state.position())).await;
    let bookmark = *site.snapshots("b2").last().unwrap();
    fs::create_dir(site.path("bookmarks")).unwrap();
    fs::copy(site.snapshot_path("b2", bookmark), site.path(&format!("bookmarks/{bookmark}"))).unwrap();
    let _forger = start_another_past(&site).await;

    let b3 = Spare::start(&site, "b3");
    let blocks = 40 + patiently(site.federation.live_position()).await.unwrap().since(state.position());
    let index = bulletin::Config::new(site.path("b3/bulletin")).log_folder(1).join("index");
    eventually(|| b3.running.is_finished() || index.metadata().is_ok_and(|it| it.len() / 8 >= blocks)).await;
    assert!(!b3.running.is_finished());
}

/// A new replica has copied all of volume 0 from the founder's key, which has made another. Gives the true first block too,
/// and the forger.
async fn with_a_false_copy() -> (Site, Spare, bulletin::Hash, bulletin::Replica) {
    let (site, b2, state) = after_the_founder().await;
    let first = patiently(bulletin::block_at(site.federation.cluster_of(&site.federation.volumes()[0]), 1))
        .await
        .unwrap();
    eventually(|| site.snapshots("b2").iter().any(|it| it.position >= state.position())).await;
    let bookmark = *site.snapshots("b2").last().unwrap();
    fs::create_dir(site.path("bookmarks")).unwrap();
    fs::copy(site.snapshot_path("b2", bookmark), site.path(&format!("bookmarks/{bookmark}"))).unwrap();
    // The honest replica lets go of volume 0 for now, so that the forger is the only one to answer.
    fs::write(site.path("b2/first-volume"), "1").unwrap();
    b2.await_first_kept(&site, 1).await;
    let forger = start_another_past(&site).await;
    let b3 = Spare::start(&site, "b3");
    // The false copy may already have been set aside.
    let is_in = |folder| {
        let index = site.path("b3/bulletin").join(folder).join("index");
        index.metadata().is_ok_and(|it| it.len() / 8 >= state.volume().base.0)
    };
    eventually(|| is_in("log") || is_in("log.disputed")).await;
    // By now it also has a certificate for the last block, and has said what it holds.
    sleep(Duration::from_secs(1)).await;
    (site, b3, first.hash, forger)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_copy_of_a_volume_does_not_count_as_a_copy() {
    let (site, b3, ..) = with_a_false_copy().await;
    assert_eq!(Holdings::of(&site.federation.cluster(), &b3.info()).await, Some(Holdings::default()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_replica_serves_no_false_copy_of_a_volume() {
    let (site, b3, first, forger) = with_a_false_copy().await;
    drop(forger);
    let past = site.federation.cluster_of(&site.federation.volumes()[0]);
    let from_b3 = Cluster { mirrors: vec![b3.card.client_address.clone()], ..past };
    let served = timeout(Duration::from_secs(30), bulletin::block_at(from_b3, 1)).await;
    assert!(!served.is_ok_and(|block| block.unwrap().hash != first), "it serves a false copy");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_copy_is_replaced_by_the_true_one_while_the_forger_still_runs() {
    let (site, b3, first, _forger) = with_a_false_copy().await;
    fs::remove_file(site.path("b2/first-volume")).unwrap();
    let mut from_b3 = site.federation.cluster_of(&site.federation.volumes()[0]);
    from_b3.replicas[0].client_address.clone_from(&b3.card.client_address);
    from_b3.mirrors.clear();
    assert_eq!(patiently(bulletin::block_at(from_b3, 1)).await.unwrap().hash, first);
    b3.await_readiness(true).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the past passes for the present")]
async fn known_bug_47_former_replicas_cannot_pass_the_past_off_as_the_present() {
    let (site, b2, _) = after_the_founder().await;
    b2.stop().await;
    let _forger = start_another_past(&site).await;
    let state = patiently(site.afresh().unconfirmed_state()).await;
    assert!(!state.is_ok_and(|state| state.volume().number == 0), "the past passes for the present");
}

/// The same forger has no member's key.
#[tokio::test(flavor = "multi_thread")]
async fn former_replicas_alone_get_nothing_of_their_past_confirmed() {
    let (site, b2, _) = after_the_founder().await;
    b2.stop().await;
    let _forger = start_another_past(&site).await;
    let state = patiently(site.afresh().current_state()).await;
    assert!(state.is_err(), "the past passes for the present");
}
