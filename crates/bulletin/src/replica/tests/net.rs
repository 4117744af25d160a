//! The links between replicas: delays, a cap on what each sends, faults, and what liars make of their messages.

use std::{
    collections::BTreeMap,
    io,
    num::NonZeroUsize,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::DecodeExt;
use commonware_consensus::{
    Viewable,
    simplex::{scheme::ed25519::Scheme, types::Vote},
};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
};
use commonware_runtime::IoBufs;
use commonware_utils::{NZUsize, channel::ring, ordered::Set};
use rand::{Rng, rngs::StdRng};
use tokio::sync::mpsc;

pub use super::lies::Lie;
use super::{
    clock::{Processor, elapsed},
    lies::Liars,
};
use crate::codec::Field;
use crate::{
    lock,
    replica::{lookout::BEAT_EVERY, messages::News, ordering::Links, outbox, rota::term_of},
};

pub const VOTES: usize = 0;
const CERTIFICATES: usize = 1;
pub const BLOCKS: usize = 3;
pub const BEATS: usize = 4;
/// Between east, west, Europe, Asia and south, as in the lab's `--network providers`.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [2, 70, 90, 170, 120],
    [70, 2, 150, 110, 170],
    [90, 150, 2, 210, 190],
    [170, 110, 210, 2, 250],
    [120, 170, 190, 250, 2],
];
/// What a message costs beside its bytes.
const OVERHEAD_BYTES: usize = 100;

#[derive(Clone, Copy, Debug, Default)]
pub struct Fault {
    /// Added to all that it sends and gets.
    pub delay: Duration,
    /// Until then what it should get waits, as TCP would have it. What it sends has its own time.
    pub deaf_until: Duration,
    pub mute_until: Duration,
    /// The same for what the first replica sends it, and nothing else.
    pub deaf_to_the_first_until: Duration,
    /// Its links are down. Messages are lost, and so are those on their way.
    pub is_cut_off: bool,
    /// It gets no vote to finalize, and no finality certificate.
    pub misses_finality: bool,
    /// Until then its reader gets nothing.
    pub reads_from: Duration,
    pub lie: Option<Lie>,
}

pub struct Port {
    pub processor: Processor,
    pub fault: Fault,
    pub sent_bytes: usize,
    /// Those of its present run.
    pub inboxes: Option<[mpsc::UnboundedSender<Message<PublicKey>>; 5]>,
    busy_until: Duration,
    pub objections: u32,
    pub has_forgotten: bool,
    pub counts_as_faulty: bool,
    /// Its votes in each view: to notarize which block, to give up, and to finalize.
    pub votes: BTreeMap<u64, (Option<Digest>, bool, bool)>,
}

pub struct Net {
    pub keys: Vec<PublicKey>,
    pub ports: Vec<Port>,
    pub has_regions: bool,
    pub bytes_per_s: u32,
    /// The share of messages between replicas that TCP must send again. That takes a round trip, and holds up those behind.
    pub loss: f64,
    pub largest_message_bytes: usize,
    pub rng: StdRng,
    pub liars: Liars,
    /// When the last message on each link arrives.
    arrivals: BTreeMap<(usize, usize), Duration>,
}

impl Net {
    pub fn new(keys: Vec<PublicKey>, processors: Vec<Processor>, has_regions: bool, rng: StdRng) -> Self {
        let port = |processor| Port {
            processor,
            fault: Fault::default(),
            sent_bytes: 0,
            inboxes: None,
            busy_until: Duration::ZERO,
            objections: 0,
            has_forgotten: false,
            counts_as_faulty: false,
            votes: BTreeMap::new(),
        };
        let ports = processors.into_iter().map(port).collect();
        Self {
            keys,
            ports,
            has_regions,
            bytes_per_s: 125_000_000,
            loss: 0.0,
            largest_message_bytes: 0,
            rng,
            liars: Liars::default(),
            arrivals: BTreeMap::new(),
        }
    }

    /// When something that leaves this region then reaches that replica, if it does. Replicas are dealt to the regions in turn.
    pub fn arrival(&mut self, region: usize, to: usize, left_at: Duration) -> Option<Duration> {
        let round_trip_ms = if self.has_regions { ROUND_TRIPS_MS[region % 5][to % 5] } else { 1 };
        let delay = Duration::from_micros(500 * round_trip_ms + self.rng.gen_range(0..500));
        let fault = self.ports[to].fault;
        (!fault.is_cut_off).then(|| (left_at + delay + fault.delay).max(fault.deaf_until))
    }

    fn send(&mut self, net: &Arc<Mutex<Self>>, from: usize, to: usize, channel: usize, bytes: Bytes) {
        if channel == VOTES {
            self.check_vote(from, &bytes);
        }
        if channel == BEATS {
            let objections = News::from_bytes(bytes.clone()).unwrap().beat.objections;
            if std::mem::replace(&mut self.ports[from].objections, objections) != objections {
                println!("{:?}: replica {from} objects to {objections:03b}", elapsed());
            }
        }
        // Of votes and of certificates, that is the third kind.
        if self.ports[to].fault.misses_finality && channel <= CERTIFICATES && bytes[0] == 2 {
            return;
        }
        for bytes in self.liars.forge(&self.ports, from, to, channel, bytes) {
            self.carry(net.clone(), from, to, channel, bytes);
        }
    }

    fn carry(&mut self, net: Arc<Mutex<Self>>, from: usize, to: usize, channel: usize, bytes: Bytes) {
        let port = &mut self.ports[from];
        port.sent_bytes += bytes.len() + OVERHEAD_BYTES;
        self.largest_message_bytes = self.largest_message_bytes.max(bytes.len());
        let time = Duration::from_secs((bytes.len() + OVERHEAD_BYTES) as u64) / self.bytes_per_s;
        port.busy_until = port.busy_until.max(elapsed()).max(port.fault.mute_until) + time;
        let mut left_at = port.busy_until + port.fault.delay;
        if self.loss > 0.0 && self.rng.gen_bool(self.loss) {
            left_at += BEAT_EVERY + Duration::from_millis(ROUND_TRIPS_MS[from % 5][to % 5]);
        }
        let (Some(arrival), Some(inboxes)) = (self.arrival(from, to, left_at), &self.ports[to].inboxes)
        else {
            return;
        };
        let arrival =
            if from == 0 { arrival.max(self.ports[to].fault.deaf_to_the_first_until) } else { arrival };
        let (inbox, sender, last) =
            (inboxes[channel].clone(), self.keys[from].clone(), self.arrivals.entry((from, to)));
        let arrival = *last.and_modify(|it| *it = arrival.max(*it)).or_insert(arrival);
        self.ports[to].processor.at(arrival, move || {
            if [from, to].iter().all(|end| !lock(&net).ports[*end].fault.is_cut_off) {
                drop(inbox.send((sender, bytes.into())));
            }
        });
    }

    /// No replica may contradict itself, whenever its power is cut.
    fn check_vote(&mut self, from: usize, bytes: &Bytes) {
        let vote = Vote::<Scheme, Digest>::decode(bytes.clone()).unwrap();
        let view = vote.view().get();
        let (block, gave_up, finalized) = self.ports[from].votes.entry(view).or_default();
        match vote {
            Vote::Notarize(it) => {
                let payload = it.proposal.payload;
                assert!(
                    *block.get_or_insert(payload) == payload,
                    "replica {from} voted for two blocks in view {view}"
                );
            }
            Vote::Nullify(_) if !std::mem::replace(gave_up, true) => {
                println!(
                    "{:?}: replica {from} gives up term {} at view {}",
                    elapsed(),
                    term_of(view),
                    view % (1 << 30)
                );
            }
            Vote::Nullify(_) => {}
            Vote::Finalize(_) => *finalized = true,
        }
        assert!(!(*gave_up && *finalized), "replica {from} both gave up and finalized view {view}");
    }
}

/// The links of a new run of this replica.
pub fn links(net: &Arc<Mutex<Net>>, me: usize) -> Links<Inbox, Bans> {
    let (inboxes, receivers): (Vec<_>, Vec<_>) = (0..5).map(|_| mpsc::unbounded_channel()).unzip();
    lock(net).ports[me].inboxes = inboxes.try_into().ok();
    let mut channels = receivers
        .into_iter()
        .enumerate()
        .map(|(channel, it)| (outbox::Outbox::new(Outbox { net: net.clone(), me, channel }), Inbox(it)));
    let [votes, certificates, missing_certificates, blocks, beats] =
        [(); 5].map(|()| channels.next().unwrap());
    Links {
        blocker: Bans(net.clone(), Arc::default()),
        votes,
        certificates,
        missing_certificates,
        blocks,
        beats,
    }
}

#[derive(Clone)]
pub struct Outbox {
    net: Arc<Mutex<Net>>,
    me: usize,
    channel: usize,
}

pub struct Addressed(Outbox, Vec<usize>);

impl LimitedSender for Outbox {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed, SystemTime> {
        let net = lock(&self.net);
        let is_up = |place: usize| net.ports[place].inboxes.is_some() && !net.ports[place].fault.is_cut_off;
        let is_meant = |place: usize| match &recipients {
            Recipients::All => true,
            Recipients::Some(keys) => keys.contains(&net.keys[place]),
            Recipients::One(key) => *key == net.keys[place],
        };
        let linked =
            (0..net.keys.len()).filter(|it| *it != self.me && is_up(self.me) && is_up(*it) && is_meant(*it));
        Ok(Addressed(self.clone(), linked.collect()))
    }
}

impl CheckedSender for Addressed {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.1.iter().map(|place| lock(&self.0.net).keys[*place].clone()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let (Self(Outbox { net, me, channel }, places), bytes) =
            (self, Bytes::from(message.into().coalesce()));
        places.into_iter().for_each(|to| lock(&net).send(&net, me, to, channel, bytes.clone()));
        Unreliable::new(Feedback::Ok)
    }
}

#[derive(Debug)]
pub struct Inbox(mpsc::UnboundedReceiver<Message<PublicKey>>);

impl Receiver for Inbox {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        NZUsize!(1024)
    }
}

/// Only a replica that signs two blocks may be banned, or one that has voted in a standstill from an old disk.
#[derive(Clone)]
pub struct Bans(Arc<Mutex<Net>>, Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>);

impl Blocker for Bans {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        let net = lock(&self.0);
        let place = net.keys.iter().position(|key| *key == peer).unwrap();
        let Port { counts_as_faulty, fault, .. } = &net.ports[place];
        assert!(
            *counts_as_faulty || matches!(fault.lie, Some(Lie::Equivocates { .. })),
            "the engine has banned replica {place}"
        );
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (sender, receiver) = ring::channel(NZUsize!(1));
        lock(&self.1).push(sender);
        receiver
    }
}
