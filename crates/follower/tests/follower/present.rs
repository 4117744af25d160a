//! A replica's head lags behind what it has voted for, and behind what a client has been told is final.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use bulletin::Hash;
use ed25519_dalek::{Signer, SigningKey};
use federation::{Position, Statement};
use keys::SignerKeys;
use operator::log::Log;
use threshold::Secret;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use crate::site::{Site, patiently};

const ASK_HEAD: u8 = 0x03;
const RECORD: u8 = 0x81;
const HEAD: u8 = 0x82;
/// Where the block begins in a head's frame.
const HEADS_BLOCK: usize = 66;

/// Stands before the replica with its key. Once `old` is set, it names that head, and is slow to go beyond it.
struct Laggard {
    replica: SocketAddr,
    key: SigningKey,
    namespace: Hash,
    newest: Mutex<Vec<u8>>,
    old: OnceLock<(Vec<u8>, Hash)>,
}

impl Laggard {
    async fn serve(self: Arc<Self>, port: TcpListener) {
        while let Ok((client, _)) = port.accept().await {
            tokio::spawn(self.clone().carry(client));
        }
    }

    async fn carry(self: Arc<Self>, client: TcpStream) -> io::Result<()> {
        let (mut requests, mut to_client) = client.into_split();
        let (mut answers, mut to_replica) = TcpStream::connect(self.replica).await?.into_split();
        let challenge = Mutex::new(Vec::new());
        let up = async {
            loop {
                let request = receive(&mut requests).await?;
                if request[0] == ASK_HEAD {
                    *challenge.lock().unwrap() = request[1..].to_vec();
                }
                to_replica.write_all(&framed(&request)).await?;
            }
        };
        let down = async {
            loop {
                let mut answer = receive(&mut answers).await?;
                match (answer[0], self.old.get()) {
                    (HEAD, None) => *self.newest.lock().unwrap() = answer[HEADS_BLOCK..].to_vec(),
                    (HEAD, Some((block, hash))) => {
                        let challenge = challenge.lock().unwrap();
                        let signed =
                            [b"\x31bulletin/v1/", &self.namespace[..], b"_HEAD", &challenge, &[1], hash];
                        answer =
                            [&[HEAD, 1][..], &self.key.sign(&signed.concat()).to_bytes(), block].concat();
                    }
                    (RECORD, Some((block, _))) if height(&answer[1..]) == height(block) + 2 => {
                        sleep(Duration::from_secs(1)).await;
                    }
                    _ => {}
                }
                to_client.write_all(&framed(&answer)).await?;
            }
        };
        tokio::select! { ended = up => ended, ended = down => ended }
    }
}

fn height(block: &[u8]) -> u64 {
    u64::from_be_bytes(block[..8].try_into().unwrap())
}

async fn receive(input: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; input.read_u32().await? as usize];
    input.read_exact(&mut frame).await.map(|_| frame)
}

fn framed(frame: &[u8]) -> Vec<u8> {
    [&(frame.len() as u32).to_be_bytes(), frame].concat()
}

/// A site whose heads lack the position that is given with it, at which an entry has just been confirmed.
async fn confirmed_beyond_the_heads() -> (Site, service::Ports, Position) {
    let (site, ports) = (Site::new(), service::free_ports(3).unwrap());
    let cluster = site.federation.cluster();
    let laggard = Arc::new(Laggard {
        replica: ports.address(1),
        key: SigningKey::from_bytes(&site.key.0),
        namespace: cluster.namespace,
        newest: Mutex::default(),
        old: OnceLock::new(),
    });
    let public = cluster.replicas[0].client_address.parse().unwrap();
    tokio::spawn(laggard.clone().serve(service::bind(public).unwrap()));
    site.run_replica("b1", &site.key, &ports, |_| ());
    site.make_key(&site.founder).await;

    let old = laggard.newest.lock().unwrap().clone();
    let hash = patiently(bulletin::block_at(cluster, height(&old))).await.unwrap().hash;
    site.state_at(Position(height(&old) + 3)).await;
    laggard.old.set((old, hash)).unwrap();
    let confirmed = Position(patiently(site.writer.append(site.request(&site.depositor))).await.unwrap());
    (site, ports, confirmed)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_current_state_has_what_was_final_although_the_heads_lack_it() {
    let (site, _ports, confirmed) = confirmed_beyond_the_heads().await;
    let position = site.federation.unconfirmed_state().await.unwrap().position();
    assert!(position >= confirmed, "{position} was given as the present, after {confirmed} was confirmed");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_an_export() {
    let (site, _ports, confirmed) = confirmed_beyond_the_heads().await;
    let exported = site.federation.export(None, &site.path("export")).await.unwrap();
    assert!(exported.growing && exported.position >= confirmed, "{exported:?} lacks {confirmed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_an_audit() {
    let (site, _ports, confirmed) = confirmed_beyond_the_heads().await;
    let audit::Report { position, may_be_old, .. } = audit::live(&site.federation, None).await.unwrap();
    assert!(!may_be_old && position >= confirmed, "{position} lacks {confirmed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_vote_to_pause_that_the_heads_lack_is_really_withdrawn() {
    let (site, _ports, _) = confirmed_beyond_the_heads().await;
    let (identity, state) = (&site.founder.identity, site.federation.unconfirmed_state().await.unwrap());
    let paused = site.say(identity, Statement::Pause { position: state.position(), pause: true }).await;
    assert!(site.state_at(paused + 1).await.is_paused());

    let keys =
        SignerKeys { identity: Secret::from_bytes(&identity.to_bytes()).unwrap(), encryption: Vec::new() };
    let mut log = Log::start(site.federation.clone()).await.unwrap();
    operator::pause::vote(&mut log, &keys, &[], false).await.unwrap();
    assert!(
        !site.federation.unconfirmed_state().await.unwrap().is_paused(),
        "it said that the vote was withdrawn"
    );
}

/// So it is on replicas that run on after a cut.
#[tokio::test(flavor = "multi_thread")]
async fn an_audit_says_when_the_members_do_not_confirm_its_log() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    let report = audit::live(&site.federation, None).await.unwrap();
    assert!(report.ok && report.members_silent);
    let scope = audit::verdict::Scope { is_export: false, as_of: None, progress: None };
    let verdict = audit::verdict::Verdict::reach(report, None, scope).await.unwrap().report;
    assert!(!verdict.ok && verdict.failure.is_some_and(|it| it.reason.contains("left it by a cut")));
    let mut signer = site.follow(site.signer("signer")).await;
    tokio::spawn(async move { while signer.next().await.is_ok() {} });
    patiently(async { while audit::live(&site.federation, None).await.unwrap().members_silent {} }).await;
}
