//! Someone with no key at all, who can reach every port and read the log.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use bulletin::Reader;
use client::api::SignedRequest;
use federation::{Amount, Digest, Entry, Key, Request, RequestId, State, Timestamp};
use rand::Rng;
use threshold::Secret;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use super::{
    http::Crowd,
    party::{Party, Score, affordable},
    wire::{self, FOLLOW, REDIAL_AFTER},
};
use crate::lock;

pub(super) const BYTES_PER_S: usize = 200_000;
/// A head costs a replica a signature, and is twenty times as long as the question.
const HEAD_QUESTIONS_BYTES_PER_S: usize = 20_000;
/// More than a replica has seats.
const IDLERS: usize = 1_200;
const FEEDS: usize = 40;
const KNOCKERS: usize = 4;
const HOARDED_ENTRIES: usize = 64;
/// A feed of history starts again after this long, so that it never runs out.
const HISTORY_SPAN: Duration = Duration::from_secs(5);
const READS: [&str; 6] =
    ["metrics", "v1/ceremonies", "v1/reserves", "v1/members", "v1/alarms", "v1/withdrawals?limit=50"];

/// The newest entries of others that an attacker has seen.
#[derive(Clone)]
pub(super) struct Hoard {
    entries: Arc<Mutex<VecDeque<Vec<u8>>>>,
    /// The entries of these are junk already.
    accomplices: Arc<[Key]>,
}

impl Hoard {
    pub(super) fn new(accomplices: &[Key]) -> Self {
        Self { entries: Arc::default(), accomplices: accomplices.into() }
    }

    pub(super) fn keep(&self, entry: &[u8]) {
        if Entry::claim(entry).is_ok_and(|(_, author)| !self.accomplices.contains(&author)) {
            let mut entries = lock(&self.entries);
            entries.push_front(entry.to_vec());
            entries.truncate(HOARDED_ENTRIES);
        }
    }

    pub(super) fn any(&self) -> Option<Vec<u8>> {
        let entries = lock(&self.entries);
        entries.get(rand::thread_rng().gen_range(0..entries.len().max(1))).cloned()
    }
}

/// A request in this account's name that only a check of its signature exposes.
fn forgery(account: Key) -> SignedRequest {
    thread_local!(static FORGED: SignedRequest = {
        let forger = Secret::generate(&mut rand::thread_rng());
        SignedRequest::new(&Digest::default(), &forger, &ledger::sim::nobody(), Amount::from_sat(10_000), None)
    });
    let id = RequestId::new(Timestamp(service::now_ms()), rand::random());
    FORGED.with(|forged| SignedRequest { account, id, ..forged.clone() })
}

pub(super) fn forged_entry(account: Key) -> Vec<u8> {
    let SignedRequest { id, amount, max_fee, signature, .. } = forgery(account);
    Request { account, id, amount, max_fee, script: ledger::sim::nobody().script_pubkey(), terms: None }
        .seal(&signature)
}

/// `victim` is the busiest honest account, which a defence might blame for what is forged in its name.
pub(super) fn attack(party: &Party, victim: Key, hoard: Hoard) {
    party.pour("forged-entries", BYTES_PER_S, move |_| Some(forged_entry(victim)));
    party.pour("empty-entries", BYTES_PER_S / 20, |_| Some(Vec::new()));
    party.attack("replays", |party, score| replay_the_log(party, score, hoard));
    let question = |_: &State| Some(wire::ask_head());
    party.attack("heads", |party, score| party.pour_frames(score, HEAD_QUESTIONS_BYTES_PER_S, question));

    // The first replica is the one honest leader.
    crowd(party, "history-feeds", &party.replicas[..1], FEEDS, read_history);
    crowd(party, "stalled-feeds", &party.replicas, FEEDS, stall_feed);
    crowd(party, "idle-connections", &party.replicas, IDLERS, idle);
    crowd(party, "knocks", &Vec::from_iter(party.signers.values().copied()), KNOCKERS, knock);

    party.besiege("forged-requests", Crowd { connections: 200, most_per_s: 1_000 }, move |client, url, _| {
        client.post(format!("{url}/v1/withdrawals")).json(&forgery(victim))
    });
    party.besiege("reads", Crowd { connections: 20, most_per_s: 100 }, |client, url, _| {
        client.get(format!("{url}/{}", READS[rand::thread_rng().gen_range(0..READS.len())]))
    });
    party.besiege("event-streams", Crowd { connections: 4, most_per_s: 4 }, |client, url, _| {
        client.get(format!("{url}/v1/events?after=0"))
    });
}

async fn replay_the_log(party: Party, score: Score, hoard: Hoard) {
    let (mut reader, keeper) = (Reader::new(party.cluster.clone(), None), hoard.clone());
    tokio::spawn(async move {
        while let Ok(block) = reader.next().await {
            block.entries.iter().for_each(|entry| keeper.keep(entry));
        }
    });
    party.pour_frames(score, BYTES_PER_S, move |_| Some(wire::append(&hoard.any()?))).await;
}

/// Keeps this many connections to each victim, each of which does `visit` again as soon as it has ended.
fn crowd<F>(
    party: &Party,
    attack: &str,
    victims: &[SocketAddr],
    each: usize,
    visit: fn(Party, SocketAddr, Score) -> F,
) where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let Some(score) = party.begin(attack) else { return };
    let each = affordable(each) as u32;
    // However many are turned away, a victim gets no more than 200 calls a second.
    let pause = REDIAL_AFTER.max(Duration::from_millis(5) * each);
    for (victim, place) in victims.iter().flat_map(|victim| (0..each).map(|place| (*victim, place))) {
        let (party, score) = (party.clone(), score.clone());
        party.runtime.clone().spawn(async move {
            sleep(pause * place / each).await;
            loop {
                score.sent(1);
                let _closed = visit(party.clone(), victim, score.clone()).await;
                sleep(pause).await;
            }
        });
    }
}

/// Asks for a head first, whose answer shows that the attack has arrived even if the feed is then denied.
async fn follow_from_the_start(party: &Party, replica: SocketAddr, score: &Score) -> io::Result<TcpStream> {
    let mut socket = party.dial(replica).await?;
    socket.write_all(&[wire::ask_head(), wire::frame(&[&[FOLLOW], &1_u64.to_be_bytes()])].concat()).await?;
    wire::note(score, &wire::receive(&mut socket).await?).map(|()| socket)
}

async fn read_history(party: Party, replica: SocketAddr, score: Score) -> io::Result<()> {
    let feed = follow_from_the_start(&party, replica, &score).await?;
    tokio::time::timeout(HISTORY_SPAN, wire::hear(feed, &score)).await?
}

async fn stall_feed(party: Party, replica: SocketAddr, score: Score) -> io::Result<()> {
    let feed = follow_from_the_start(&party, replica, &score).await?;
    socket2::SockRef::from(&feed).set_recv_buffer_size(4_096)?;
    sleep(6 * HISTORY_SPAN).await;
    Ok(())
}

/// Says just enough to look like a client that is in use.
async fn idle(party: Party, replica: SocketAddr, score: Score) -> io::Result<()> {
    let mut socket = party.dial(replica).await?;
    socket.write_all(&wire::ask_head()).await?;
    wire::hear(socket, &score).await
}

/// The first message of a handshake, which costs a signer a key exchange.
async fn knock(_: Party, signer: SocketAddr, score: Score) -> io::Result<()> {
    let mut socket = TcpStream::connect(signer).await?;
    socket.write_all(&[&[0, 32], &rand::random::<[u8; 32]>()[..]].concat()).await?;
    socket.read_u8().await.map(|_| score.note("answered"))
}
