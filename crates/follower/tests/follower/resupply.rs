//! The only replica loses its disk, while a signer that has acted on its blocks is down too.

use std::{fs, io, sync::Arc, time::Duration};

use bulletin::{AdmitAll, Cluster, Holder, Holding, Replica, ReplicaKey, Volume, block_at};
use federation::{Event, Position};
use follower::{Follower, Options, Update};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::timeout,
};

use crate::{
    records::{heights, signer},
    site::{Site, eventually, patiently, until},
    volumes::stop,
};

const HELLO: u8 = 0x01;
const SHOW: u8 = 0x12;

/// Gives the last block that the node acted on. It is left with no snapshot, as after a power cut.
async fn act_and_stop(site: &Site, options: Options) -> Update {
    let _replica = site.corrupt_replica("true");
    let mut follower = site.follow(options).await;
    let opens_proving = |event: &Event| matches!(event, Event::ProvingOpened { .. });
    let proving = until(&mut follower, |update| update.events.iter().any(opens_proving));
    let (_, update) = tokio::join!(site.make_key(&site.founder), proving);
    drop(follower);
    site.await_silence("node");
    fs::remove_dir_all(site.path("node/snapshots")).unwrap();
    update.unwrap()
}

/// Passes a client's frames on to the replica, and counts the certificates among them.
async fn count_shown(client: TcpStream, replica: String, shown: watch::Sender<usize>) -> io::Result<()> {
    let (mut requests, mut to_client) = client.into_split();
    let (mut answers, mut to_replica) = TcpStream::connect(replica).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut answers, &mut to_client).await });
    loop {
        let mut frame = vec![0; requests.read_u32().await? as usize];
        requests.read_exact(&mut frame).await?;
        to_replica.write_all(&[&(frame.len() as u32).to_be_bytes()[..], &frame].concat()).await?;
        shown.send_modify(|shown| *shown += usize::from(frame[0] == SHOW));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_signer_keeps_the_replicas_from_replacing_what_it_has_signed_for_and_gives_it_back() {
    let site = Site::new();
    let options = Options { anchored: true, ..site.node("node") };
    let acted_on = act_and_stop(&site, options.clone()).await;

    // A lone replica would vote at once. This one is held in another volume until the node has started.
    let cluster = site.federation.cluster();
    let volume = |number, cluster| Volume {
        number,
        cluster,
        opened_ms: 0,
        last: None,
        last_hash: None,
        local: Default::default(),
    };
    let held = volume(0, Cluster { namespace: [7; 32], ..cluster.clone() });
    let volumes = watch::Sender::new(vec![held, volume(1, cluster.clone())]);
    let (config, key) = (bulletin::Config::new(site.path("empty")), ReplicaKey::from_bytes(*site.key.0));
    let _replica = Replica::start_with_volumes(config, volumes.subscribe(), key, Arc::new(AdmitAll)).unwrap();

    let (listener, shown) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::Sender::new(0));
    let mut config = follower::Config::new("genesis.toml");
    config.replicas.insert("b1".into(), listener.local_addr().unwrap().to_string());
    let (address, mut seen) = (cluster.replicas[0].client_address.clone(), shown.subscribe());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(count_shown(client, address.clone(), shown.clone()));
        }
    });
    let federation = config.load(site.path("config.toml")).unwrap();
    let mut follower = patiently(Follower::start(&federation, options)).await.unwrap();
    let _ = timeout(Duration::from_secs(30), seen.wait_for(|shown| *shown >= 8)).await.is_ok();
    volumes.send_modify(|volumes| drop(volumes.remove(0)));

    let position = acted_on.state.position();
    let block = patiently(block_at(cluster.clone(), position.0)).await.unwrap();
    assert_eq!(block.hash, acted_on.hash, "final blocks were replaced");
    let later = until(&mut follower, |update| update.caught_up).await.unwrap();
    patiently(block_at(cluster, later.state.position().0 + 5)).await.unwrap();
}

/// The journal has a block before its certificate, and may end anywhere.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_has_lost_the_end_of_its_journal_gets_the_blocks_from_a_signer() {
    let site = Site::new();
    let running = site.start_replica();
    site.record("signer", Position(3)).await;
    stop(&running, &site.federation.genesis.charter.replicas[0]).await;
    eventually(|| !service::DataDir::is_locked(site.path("b1"))).await;
    site.stop_the_stand_ins();

    let folder = site.path("b1/bulletin");
    let last = Position(fs::metadata(folder.join("log/index")).unwrap().len() / 8);
    let journal = fs::read_dir(folder.join("engine/0-journal")).unwrap().next().unwrap().unwrap();
    let half = journal.metadata().unwrap().len() / 2;
    fs::File::options().write(true).open(journal.path()).unwrap().set_len(half).unwrap();
    for unwritten in ["log/blocks", "log/index"] {
        fs::remove_file(folder.join(unwritten)).unwrap();
    }

    site.start_replica();
    site.record("signer", last.max(site.anchor_now("signer").position) + 5).await;
}

/// The founder has signed in three volumes and runs on, and the replica is gone with its folder. Gives the ends of the first two.
async fn lose_the_replica_in_the_third_volume(site: &Site, has_a_bookmark: bool) -> [Position; 2] {
    let running = site.start_replica();
    let key = site.make_key(&site.founder).await.active().unwrap().group_key;
    let identity = Some(site.founder.identity.clone());
    let mut follower = site.follow(Options { identity, ..signer(site) }).await;
    tokio::spawn(async move { while follower.next().await.is_ok() {} });
    let ends = [site.amend(|_| ()).await.position(), site.amend(|_| ()).await.position()];
    if has_a_bookmark {
        site.next_checkpoint_at_the_replica().await;
        patiently(site.federation.add_bookmark(&site.replica_url(), key)).await.unwrap();
    }
    eventually(|| heights(site, 2).len() > 3).await;
    site.stop_the_stand_ins();
    stop(&running, &site.federation.genesis.charter.replicas[0]).await;
    eventually(|| !service::DataDir::is_locked(site.path("b1"))).await;
    fs::remove_dir_all(site.path("b1")).unwrap();
    ends
}

async fn assert_all_comes_back(site: &Site, [first, second]: [Position; 2]) {
    let before = heights(site, 2).len();
    site.start_replica();
    eventually(|| heights(site, 2).len() > before + 5).await;
    for (volume, last) in site.federation.volumes().iter().zip([first.0, second.since(first)]) {
        patiently(block_at(site.federation.cluster_of(volume), last)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_gives_an_emptied_replica_every_volume_from_the_first() {
    let site = Site::new();
    let ends = lose_the_replica_in_the_third_volume(&site, false).await;
    assert_all_comes_back(&site, ends).await;
}

/// A bookmark lets the log go on before the finished volumes are back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_gives_finished_volumes_back_while_the_log_grows() {
    let site = Site::new();
    let ends = lose_the_replica_in_the_third_volume(&site, true).await;
    assert_all_comes_back(&site, ends).await;
}

/// The stand-in denies every block, as a restored signer would. The log still seems live to the other signer when the replica is back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_that_no_old_disk_knows_of_is_heard_before_a_rival_log_begins() {
    let site = Site::new();
    let running = site.start_replica();
    site.make_key(&site.founder).await;
    let mut follower = site.follow(signer(&site)).await;
    site.amend(|_| ()).await;
    let is_well_on = |update: &Update| update.state.position() > update.state.volume().base + 3;
    let held = until(&mut follower, |it| it.state.volume().number == 1 && is_well_on(it)).await.unwrap();
    tokio::spawn(async move { while follower.next().await.is_ok() {} });
    stop(&running, &site.federation.genesis.charter.replicas[0]).await;
    eventually(|| !service::DataDir::is_locked(site.path("b1"))).await;
    fs::remove_dir_all(site.path("b1")).unwrap();

    site.start_replica();
    let volume = held.state.volume();
    let end =
        patiently(block_at(site.federation.cluster_of(&site.federation.volumes()[0]), volume.base.0)).await;
    assert_eq!(end.unwrap().hash, volume.parent.0, "a rival log has begun");
    let last = patiently(block_at(site.federation.cluster(), held.state.position().since(volume.base))).await;
    assert_eq!(last.unwrap().hash, held.hash, "a rival log has begun in the next volume");
}

struct Shows(Holding);

impl Holder for Shows {
    fn holdings(&self) -> Vec<Holding> {
        vec![self.0.clone()]
    }

    fn records(&self, _volume: u64, _from: u64) -> impl Iterator<Item = bulletin::Record> {
        std::iter::empty()
    }

    fn is_live(&self) -> bool {
        false
    }
}

/// Replicas that return from a backup of such a volume run the earlier release, which hangs up on a request that it does not know.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_release_is_shown_certificates_in_the_form_that_it_knows() {
    let site = Site::new();
    let federation = site.afresh();
    for (rules, kind) in [(3, 0x07), (4, SHOW)] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let volume = federation::Volume { rules: federation::Rules(rules), ..(*federation.volume()).clone() };
        let mut cluster = federation.cluster_of(&volume);
        cluster.replicas[0].client_address = listener.local_addr().unwrap().to_string();
        let next_kind = async |link: &mut TcpStream| {
            let mut frame = vec![0; link.read_u32().await.unwrap() as usize];
            link.read_exact(&mut frame).await.unwrap();
            frame[0]
        };
        let after_the_hello = async {
            loop {
                let mut link = listener.accept().await.unwrap().0;
                if next_kind(&mut link).await == HELLO {
                    break next_kind(&mut link).await;
                }
                link.write_all(b"\0\0\0\x1b\x85unknown request or version").await.unwrap();
            }
        };
        let holding = Holding { volume: 0, cluster, newest: Default::default(), may_be_dead: false };
        tokio::select! {
            never = bulletin::keep_offering(Arc::new(Shows(holding))) => match never {},
            sent = patiently(after_the_hello) => assert_eq!(sent, kind, "rules {rules}"),
        }
    }
}
