//! One of the two replicas that lead. Its own blocks hold nothing but junk, its votes and proposals are late or
//! missing, and its client port lies.
//!
//! It is the bulletin's own engine under the replica's key, with an admission of ours. So no replica has code for lying.

use std::{io, net::SocketAddr, slice, sync::Arc, time::Duration};

use anyhow::Result;
use bulletin::{Admission, Admitted, Class, Refusal, Replica};
use federation::Key;
use keys::KeyFile;
use rand::seq::SliceRandom;
use tokio::{
    io::{AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream, tcp::OwnedWriteHalf},
    sync::{Mutex, mpsc},
    time::{Instant, sleep, sleep_until},
};

use super::{
    outsider::{BYTES_PER_S, Hoard, forged_entry},
    party::{Party, Score},
    wire::{self, APPEND, ENQUIRE, ENTRY_AT, FINAL, FOLLOW, HELD, REFUSED, TAG_END},
};
use crate::{
    Role,
    chaos::World,
    devnet::layout::{CONFIG, KEY_FILE, PASSPHRASE},
    network::Effect,
};

/// It offers its own engine this much junk, as forged requests and as large entries.
const STUFFING_BYTES_PER_S: [(&str, usize, usize); 2] =
    [("blocks-of-forgeries", 500_000, 0), ("blocks-of-junk", 1_500_000, LARGE_BYTES)];
const LARGE_BYTES: usize = 30_000;
const STALL_SPAN: Duration = Duration::from_secs(3);
/// Its proposals then come just within the time that a leader has.
const LATENESS: Duration = Duration::from_millis(200);
/// A feed is true for this long, so that its reader settles on it.
const GOOD_START: Duration = Duration::from_secs(1);
/// Just less than makes a reader leave.
const FEED_LAG: Duration = Duration::from_millis(140);

/// Admits all that reaches it. Small and large entries wait in different queues, so that its blocks hold both.
struct Stuffing;

impl Admission for Stuffing {
    fn admit(&self, entry: &[u8]) -> Result<Admitted, Refusal> {
        Ok(match entry.len() {
            LARGE_BYTES.. => Admitted { class: Class::Control, author: [0; 32] },
            _ => Admitted { class: Class::Bulk { rank: 0 }, author: rand::random() },
        })
    }

    fn deadline_ms(&self) -> Option<u64> {
        Some(0)
    }
}

/// The corrupt replica. It stops when it is dropped.
pub(super) struct Usurper {
    _engine: Replica,
    _port: service::Ports,
}

/// Takes the place of the replica's process, with its key and its disk.
pub(super) async fn usurp(
    party: &Party,
    world: &World,
    name: &str,
    victim: Key,
    hoard: Hoard,
) -> Result<Option<Usurper>> {
    let Some(score) = party.begin("censorship-and-lies") else { return Ok(None) };
    world.machines.hands().await.kill(&[name.into()])?;
    let (devnet, port) = (&world.machines.devnet, service::free_ports(1)?);
    let (folder, private) = (devnet.dir().join(name), port.address(0));
    let config: replica::Config = toml::from_str(&std::fs::read_to_string(folder.join(CONFIG))?)?;
    let mut cluster = config.follower.load(folder.join(CONFIG))?.cluster();
    // So it spends all that the voters allow it, and now and then tries to spend more.
    cluster.bytes_per_s = cluster.bytes_per_s.saturating_add(cluster.bytes_per_s.get() / 4);
    for replica in &mut cluster.replicas {
        replica.peer_address.clone_from(&config.peers[&replica.name]);
        if replica.name == name {
            replica.client_address = private.to_string();
        }
    }
    let settings = bulletin::Config {
        peer_listen: Some(config.peer_listen),
        client_listen: Some(private),
        preset: config.timing,
        ..bulletin::Config::new(devnet.data_dir(name).join("bulletin"))
    };
    let key = keys::ReplicaKey::unlock(folder.join(KEY_FILE), Some(&folder.join(PASSPHRASE)))?;
    let engine =
        Replica::start(settings, cluster, bulletin::ReplicaKey::from_bytes(*key.0), Arc::new(Stuffing))?;
    let listener = {
        let _inside = party.runtime.enter();
        service::bind(config.client_listen)?
    };
    party.runtime.spawn(lie_to_clients(listener, private, score, hoard.clone()));
    let status = engine.status();
    crate::eventually("the greedy replica to vote", async || Ok(status.is_voting().then_some(()))).await?;

    // It sees entries before they are ordered, when copies are not yet stale.
    party.pour("early-replays", BYTES_PER_S, move |_| hoard.any());
    let itself = Party { replicas: vec![private], ..party.clone() };
    for (attack, bytes_per_s, padding) in STUFFING_BYTES_PER_S {
        itself.pour(attack, bytes_per_s, move |_| Some([forged_entry(victim), vec![0; padding]].concat()));
    }
    Ok(Some(Usurper { _engine: engine, _port: port }))
}

/// Is prompt, late and silent in turn to the other replicas. It returns only if it fails.
pub(super) async fn stall(party: &Party, world: &World, name: &String) -> Result<()> {
    let Some(score) = party.begin("stalls") else { return std::future::pending().await };
    let mut others = world.machines.devnet.names(Role::Bulletin);
    others.retain(|other| other != name);
    loop {
        for (stall, effect) in [("late", Effect::Delay(LATENESS)), ("silent", Effect::Cut { breaks: true })] {
            sleep(STALL_SPAN).await;
            let _rule = world.network.impose(slice::from_ref(name), &others, effect)?;
            score.sent(1);
            score.note(stall);
            sleep(STALL_SPAN).await;
        }
    }
}

async fn lie_to_clients(listener: TcpListener, engine: SocketAddr, score: Score, hoard: Hoard) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(lie_to(client, engine, score.clone(), hoard.clone()))),
            Err(_) => sleep(wire::REDIAL_AFTER).await,
        }
    }
}

/// Heads are true and prompt, so that the replica looks near and well. No append reaches the engine.
async fn lie_to(client: TcpStream, engine: SocketAddr, score: Score, hoard: Hoard) -> io::Result<()> {
    let engine = TcpStream::connect(engine).await?;
    client.set_nodelay(true).and(engine.set_nodelay(true))?;
    let ((requests, to_client), (responses, mut to_engine)) = (client.into_split(), engine.into_split());
    let (mut requests, mut responses) = (BufReader::new(requests), BufReader::new(responses));
    let (to_client, (queue, mut queued)) = (Mutex::new(to_client), mpsc::channel(64));
    let up = async {
        loop {
            let request = wire::receive(&mut requests).await?;
            if request[0] == APPEND {
                hoard.keep(&request[ENTRY_AT..]);
            }
            score.sent(matches!(request[0], APPEND | ENQUIRE | FOLLOW).into());
            match false_answer(&request) {
                Some((lie, answer)) => {
                    score.note(lie);
                    to_client.lock().await.write_all(&answer).await?;
                }
                None => to_engine.write_all(&wire::frame(&[&request])).await?,
            }
        }
    };
    let stamp = async {
        while queue.send((wire::receive(&mut responses).await?, Instant::now())).await.is_ok() {}
        Ok(())
    };
    let down = async {
        let lie = *FeedLie::ALL.choose(&mut rand::thread_rng()).expect("there are some");
        let (lies_from, mut is_noted) = (Instant::now() + GOOD_START, false);
        while let Some((response, came_at)) = queued.recv().await {
            let mut to_client = to_client.lock().await;
            if response[0] != wire::RECORD || came_at < lies_from {
                to_client.write_all(&wire::frame(&[&response])).await?;
                continue;
            }
            if !std::mem::replace(&mut is_noted, true) {
                score.note(&format!("a feed that {lie:?}").to_lowercase());
            }
            lie.tell(response, came_at, &mut to_client).await?;
        }
        Ok(())
    };
    tokio::select! { ended = up => ended, ended = stamp => ended, ended = down => ended }
}

/// For a writer's request, the name of a lie and its frame.
fn false_answer(request: &[u8]) -> Option<(&'static str, Vec<u8>)> {
    let tag = request.get(1..TAG_END)?;
    Some(match (request[0], tag[7] % 4) {
        (APPEND, 0) => ("an append called final", wire::frame(&[&[FINAL], tag, &1_u64.to_be_bytes()])),
        (APPEND, 1) => ("an append refused for good", wire::frame(&[&[REFUSED], tag, b"\x01never"])),
        (APPEND, 2) => ("an append put off", wire::frame(&[&[REFUSED], tag, b"\x00later"])),
        (APPEND, _) => ("an append swallowed", Vec::new()),
        (ENQUIRE, _) => ("an append denied", wire::frame(&[&[HELD], tag, &[0]])),
        _ => return None,
    })
}

#[derive(Clone, Copy, Debug)]
enum FeedLie {
    Lags,
    Stops,
    Forges,
    /// It announces a large record, and sends it just fast enough to seem busy.
    Drips,
}

impl FeedLie {
    const ALL: [Self; 4] = [Self::Lags, Self::Stops, Self::Forges, Self::Drips];

    async fn tell(
        self,
        mut record: Vec<u8>,
        came_at: Instant,
        client: &mut OwnedWriteHalf,
    ) -> io::Result<()> {
        match self {
            Self::Lags => sleep_until(came_at + FEED_LAG).await,
            Self::Stops => return Ok(()),
            // The last byte of its time.
            Self::Forges => record[16] ^= 1,
            Self::Drips => {
                for piece in wire::frame(&[&record, &vec![0; 900_000]]).chunks(2_000) {
                    client.write_all(piece).await?;
                    sleep(Duration::from_millis(25)).await;
                }
            }
        }
        client.write_all(&wire::frame(&[&record])).await
    }
}
