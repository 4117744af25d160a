//! Which replicas are voting. The log does not say, so the gateway keeps asking each for its signed head.

use std::{
    collections::{BTreeSet, HashMap},
    convert::Infallible,
    time::{Duration, Instant},
};

use federation::genesis::Replica;
use follower::{
    Cluster, Federation, ReplicaInfo,
    census::{Census, Health},
    lateness::Lateness,
};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::answers::copies::Copies;

/// One connection and one signature a second cost a replica nothing.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// No caller can make the questions more frequent than this.
const LEAST_PAUSE: Duration = Duration::from_millis(125);
/// How long a caller waits for answers of its own. A client gives a gateway five seconds.
const FRESH_ANSWERS_WITHIN: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A replica that hangs gives no answer at all, so an old one must run out.
const ANSWER_HOLDS_FOR: Duration = Duration::from_secs(4);
/// How long a start waits for replicas that neither answer nor refuse.
const FIRST_ANSWERS_WITHIN: Duration = Duration::from_secs(1);

/// The replicas, as this gateway last heard from them.
pub(crate) struct ReplicaWatch {
    federation: Federation,
    lost_volumes: BTreeSet<u64>,
    /// Of the current volume's replicas, by key.
    heard: Mutex<HashMap<[u8; 32], Heard>>,
    /// What they last said of their links and of the finished volumes, and when.
    health: Mutex<HashMap<[u8; 32], (Answered, Health)>>,
    /// How late they answer, and when its clock read 0.
    lateness: (Mutex<Lateness>, Instant),
    /// Has all replicas asked again soon.
    wanted: watch::Sender<()>,
}

/// When a question was put, and when its answer came.
#[derive(Clone, Copy)]
struct Answered {
    asked: Instant,
    at: Instant,
}

impl Answered {
    fn holds(&self) -> bool {
        self.at.elapsed() < ANSWER_HOLDS_FOR
    }
}

#[derive(Clone)]
struct Heard {
    /// When it was first asked.
    since: Instant,
    /// Whether a question has ended, in any way.
    was_asked: bool,
    /// When it answered the last question, if it did.
    answered: Option<Answered>,
    /// When it last said that it votes.
    voted: Option<Instant>,
}

impl Default for Heard {
    fn default() -> Self {
        Self { since: Instant::now(), was_asked: false, answered: None, voted: None }
    }
}

/// One replica, now.
pub(crate) struct Seen {
    pub card: Replica,
    pub reachable: bool,
    pub voting: bool,
    /// How long it has not been seen voting, or has been watched.
    pub idle: Duration,
    pub awaited: Vec<String>,
    /// The peers that it says it has no link to, if it has just said.
    pub unlinked: Option<Vec<String>>,
    /// How late it answers, if it keeps doing so.
    pub late: Option<Duration>,
    /// What it says of its disk, and of how late the others find it.
    pub delays: [u16; 2],
}

impl ReplicaWatch {
    pub fn new(federation: Federation, lost_volumes: BTreeSet<u64>) -> Self {
        Self {
            federation,
            lost_volumes,
            heard: Mutex::default(),
            health: Mutex::default(),
            lateness: (Mutex::default(), Instant::now()),
            wanted: watch::Sender::default(),
        }
    }

    pub async fn run(&self) -> Infallible {
        loop {
            let volume = self.federation.volume();
            let cluster = self.federation.cluster_of(&volume);
            self.heard.lock().retain(|key, _| volume.replicas.iter().any(|replica| replica.key == *key));
            self.health.lock().retain(|key, _| volume.replicas.iter().any(|replica| replica.key == *key));
            self.lateness.0.lock().retain(|_| false);
            let counting = cluster.replicas.iter().map(|replica| self.keep_counting(&cluster, replica));
            tokio::select! {
                _ = join_all(counting) => {}
                _ = join_all(cluster.replicas.iter().map(|replica| self.keep_asking(&cluster, replica))) => {}
                never = self.keep_judging() => match never {},
                () = self.federation.leaves(&volume) => {}
            }
        }
    }

    /// Waits until each replica has had its chance to answer.
    pub async fn first_answers(&self) {
        let began = Instant::now();
        let was_asked = |card: &Replica| self.heard.lock().get(&card.key).is_some_and(|it| it.was_asked);
        while began.elapsed() < FIRST_ANSWERS_WITHIN
            && !self.federation.volume().replicas.iter().all(was_asked)
        {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Afterwards, only answers to questions that were put after this call count. A replica that has just hung has none.
    pub async fn ask_afresh(&self) {
        let since = Instant::now();
        let is_stale = |it: &Answered| it.asked < since && it.holds();
        let has_stale = || {
            let has_one = self.heard.lock().values().flat_map(|it| &it.answered).any(is_stale);
            has_one || self.health.lock().values().any(|(it, _)| is_stale(it))
        };
        self.wanted.send_replace(());
        while has_stale() && since.elapsed() < FRESH_ANSWERS_WITHIN {
            sleep(LOOK_EVERY).await;
        }
        self.heard.lock().values_mut().for_each(|it| _ = it.answered.take_if(|it| is_stale(it)));
        self.health.lock().retain(|_, (it, _)| !is_stale(it));
    }

    async fn keep_asking(&self, cluster: &Cluster, replica: &ReplicaInfo) -> Infallible {
        let mut heard = self.heard.lock().entry(replica.key).or_default().clone();
        loop {
            let (wanted, asked) = (self.wanted.subscribe(), Instant::now());
            let (lateness, origin) = &self.lateness;
            lateness.lock().asked(replica.key, asked - *origin);
            let (live, now) = (cluster.is_live(replica).await, Instant::now());
            match live {
                Some(_) => lateness.lock().answered(&replica.key, asked - *origin, now - *origin),
                None => lateness.lock().retain(|key| *key != replica.key),
            }
            (heard.was_asked, heard.answered) = (true, live.map(|_| Answered { asked, at: now }));
            if live == Some(true) {
                heard.voted = Some(now);
            }
            self.heard.lock().insert(replica.key, heard.clone());
            rest(ASK_EVERY, wanted).await;
        }
    }

    async fn keep_judging(&self) -> Infallible {
        loop {
            sleep(ASK_EVERY).await;
            self.lateness.0.lock().judge(self.lateness.1.elapsed());
        }
    }

    async fn keep_counting(&self, cluster: &Cluster, replica: &ReplicaInfo) -> Infallible {
        // After an amendment the answers change within moments, and those who leave are waiting for them.
        let mut pause = LEAST_PAUSE;
        loop {
            let (wanted, asked) = (self.wanted.subscribe(), Instant::now());
            match Health::of(cluster, replica).await {
                Some(health) => {
                    self.health.lock().insert(replica.key, (Answered { asked, at: Instant::now() }, health))
                }
                None => self.health.lock().remove(&replica.key),
            };
            rest(pause, wanted).await;
            pause = (pause * 2).min(ASK_EVERY);
        }
    }

    /// What the current volume's replicas have of the finished ones.
    pub fn copies(&self) -> Copies {
        let cluster = self.federation.cluster();
        let holdings = |replica: &ReplicaInfo| self.fresh(&replica.key, |health| health.holdings.clone());
        Copies {
            census: Census {
                answers: cluster.replicas.iter().map(holdings).collect(),
                max_faulty: cluster.max_faulty(),
            },
            names: cluster.replicas.into_iter().map(|replica| replica.name).collect(),
            lost: self.lost_volumes.clone(),
        }
    }

    /// The names of those that say that they cannot keep their disks within their limits.
    pub fn with_unbounded_disks(&self) -> Vec<String> {
        let says_so =
            |card: &&Replica| self.fresh(&card.key, |health| health.is_disk_unbounded) == Some(true);
        self.federation.volume().replicas.iter().filter(says_so).map(|card| card.name.clone()).collect()
    }

    /// A part of what the replica with this key has just said of its health.
    fn fresh<T>(&self, key: &[u8; 32], part: impl FnOnce(&Health) -> T) -> Option<T> {
        let all = self.health.lock();
        all.get(key).filter(|(it, _)| it.holds()).map(|(_, health)| part(health))
    }

    /// How many replicas may be missing while the log still grows.
    pub fn max_faulty(&self) -> usize {
        self.federation.cluster().max_faulty()
    }

    pub fn seen(&self) -> Vec<Seen> {
        let see = |card: &Replica| {
            let Heard { since, answered, voted, .. } =
                self.heard.lock().get(&card.key).cloned().unwrap_or_default();
            let reachable = answered.is_some_and(|it| it.holds());
            let idle = voted.unwrap_or(since).elapsed();
            let voting = reachable && voted == answered.map(|it| it.at);
            let unlinked = self.fresh(&card.key, |health| health.unlinked.clone());
            let awaited = self.fresh(&card.key, |health| health.awaited.clone()).unwrap_or_default();
            let delays = self.fresh(&card.key, |health| [health.disk_ms, health.late_ms]).unwrap_or_default();
            let late = self.lateness.0.lock().slow(&card.key);
            Seen { card: card.clone(), reachable, voting, idle, awaited, unlinked, late, delays }
        };
        self.federation.volume().replicas.iter().map(see).collect()
    }
}

/// The pause between two questions, which a caller can shorten.
async fn rest(pause: Duration, mut wanted: watch::Receiver<()>) {
    sleep(LEAST_PAUSE).await;
    let _ = timeout(pause.saturating_sub(LEAST_PAUSE), wanted.changed()).await;
}
