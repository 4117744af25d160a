//! What runs beside the engine: beats, demands, the trade in blocks, and the way of final ones into the log.

use std::{collections::HashSet, convert::Infallible, iter::successors, time::Duration};

use commonware_codec::Encode;
use commonware_consensus::{Viewable, simplex::types::Vote};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Recipients, Sender};
use tokio::time::Instant;

use super::{
    ReplicaError,
    bodies::{Body, MAX_ANCESTORS},
    censorship::Watch,
    consensus::Consensus,
    lookout::Situation,
    messages::{AboutBlock, Beat, Mood, News},
    outbox::Outbox,
    rota::leader_of,
};
use crate::codec::Field;
use crate::lock;

/// A replica that the others find late for this long says that it is not live, so that its readers leave.
const LIMPS_AFTER: Duration = Duration::from_millis(150);

pub(super) struct Liaison<'a> {
    consensus: &'a Consensus,
    beats: Outbox,
    votes: Outbox,
    watch: Watch<'a>,
    /// A bit for each peer that may have missed what we have said that we hold.
    uninformed: u32,
    situation: Situation,
    beat_at: Instant,
    /// The last term whose end we have told the operator of.
    told_term: u64,
    /// The newest view whose block we have passed on.
    passed_view: u64,
    /// When the others last found us on time.
    sound_at: Instant,
}

impl<'a> Liaison<'a> {
    pub fn new(consensus: &'a Consensus, beats: Outbox, votes: Outbox) -> Self {
        let now = consensus.now();
        let situation = Situation {
            term: 0,
            mood: Mood::Working,
            rest: Duration::ZERO,
            demanded_at: None,
            is_unfair: false,
        };
        Self {
            consensus,
            beats,
            votes,
            watch: Watch::new(consensus),
            uninformed: 0,
            situation,
            beat_at: now,
            told_term: 0,
            passed_view: 0,
            sound_at: now,
        }
    }

    pub async fn keep(
        mut self,
        mut beats: impl Receiver<PublicKey = PublicKey>,
    ) -> Result<Infallible, ReplicaError> {
        let Consensus { node, rota, finalized, lookout, .. } = self.consensus;
        let mut terms = rota.term.subscribe();
        loop {
            self.consensus.deliver()?;
            self.look();
            let (next_beat_at, is_resting) =
                (lock(lookout).next_beat_at(), self.situation.mood == Mood::Resting);
            tokio::select! {
                biased;
                () = finalized.notified() => {}
                _ = terms.changed() => {}
                beat = beats.recv() => {
                    let (peer, bytes) = beat.map_err(|_| ReplicaError::EngineStopped)?;
                    if let (Some(place), Ok(news)) = (self.consensus.place_of(&peer), News::from_bytes(bytes.into())) {
                        self.take(place, &news);
                    }
                }
                () = node.arrived.notified(), if is_resting => {}
                () = node.timer.sleep_until(next_beat_at) => {}
            }
        }
    }

    fn take(&mut self, place: usize, news: &News) {
        let (Consensus { node, lookout, leaps, .. }, now) = (self.consensus, self.consensus.now());
        self.watch.heard(place, news);
        if lock(lookout).heard(place, news.beat, now) {
            self.repeat(place);
        }
        let now_ms = node.now_ms();
        if news.time_ms.abs_diff(now_ms) <= 2 * node.config.timing().max_clock_skew_ms {
            lock(leaps).seconded(now_ms, now, place, node.cluster.max_faulty());
        }
    }

    /// Or one lost vote would stop the log until its term is given up.
    fn repeat(&mut self, place: usize) {
        let Consensus { me, keys, rota, votes, .. } = self.consensus;
        self.uninformed |= 1 << place;
        let votes = lock(votes).clone();
        for vote in votes {
            if let Vote::Notarize(it) = &vote
                && rota.place(it.view().get()) == *me
            {
                self.consensus.send_outline(place, &it.proposal.payload.0);
            }
            self.votes.send(Recipients::One(keys[place].clone()), vote.encode(), true);
        }
    }

    /// A leader that is lost has sent its last blocks only to some. Whoever lacks one that has a quorum stays a view behind, and
    /// votes to give up count only within one view. So those blocks travel during the patience.
    fn pass_on(&mut self) {
        let votes = lock(&self.consensus.votes).clone();
        for vote in votes {
            if let Vote::Notarize(it) = vote
                && it.view().get() > self.passed_view
            {
                self.passed_view = it.view().get();
                self.consensus.broadcast(&it.proposal.payload.0);
            }
        }
    }

    fn look(&mut self) {
        let (Consensus { node, rota, lookout, .. }, now) = (self.consensus, self.consensus.now());
        let (term, rest) = (*rota.term.borrow(), node.admission.rest());
        let (demanded_at, is_unfair) = self.watch.verdict(term);
        let has_work = lock(&node.pool).wants_block(&HashSet::new());
        let mood = match rest {
            None => Mood::Restless,
            Some(_) if has_work || node.is_awake() => Mood::Working,
            Some(_) => Mood::Resting,
        };
        let name = |term| &node.cluster.replicas[leader_of(term, node.cluster.max_faulty())].name;
        if term != self.situation.term {
            tracing::info!(term, leader = name(term), "a term begins");
            metrics::gauge!("bulletin_term").set(term as f64);
        }
        self.situation = Situation { term, mood, rest: rest.unwrap_or_default(), demanded_at, is_unfair };
        let verdict = lock(lookout).look(self.situation, now);
        let given_up = verdict.map_or(0, |_| term);
        rota.given_up.send_if_modified(|it| std::mem::replace(it, given_up) != given_up);
        if let Some(cause) = verdict.filter(|_| self.told_term < term) {
            self.told_term = term;
            tracing::info!(term, leader = name(term), ?cause, "giving the term up");
        }
        if lock(lookout).doubts_the_leader() {
            self.pass_on();
        }
        let beats = lock(lookout).beats(now);
        if let Some(beats) = beats {
            self.beat(beats, now);
        }
    }

    fn beat(&mut self, beats: Vec<(usize, Beat)>, now: Instant) {
        let consensus @ Consensus { node, keys, journal, bodies, lookout, .. } = self.consensus;
        metrics::gauge!("bulletin_timeout_stretch").set(lock(lookout).stretch());
        let peers = lock(lookout).nearest(now);
        if !lock(lookout).is_opposed(consensus.me, now) {
            self.sound_at = now;
        } else if now - self.sound_at > LIMPS_AFTER {
            lock(&node.status.pulse).limp();
            service::stages::Part::Peers.took(now - self.sound_at);
        }
        let since = now - std::mem::replace(&mut self.beat_at, now);
        let last_at = lock(&consensus.last_block).as_ref().map(|(at, ..)| *at);
        if last_at.is_some_and(|at| now < at + self.situation.rest) {
            lock(&node.status.pulse).rest(since);
        }
        lock(bodies).forget_the_old(node.log.height());
        let wanted = lock(bodies).wanted();
        wanted.iter().for_each(|hash| drop(consensus.body(hash)));
        for (place, request) in consensus.with_entries(|bodies, find| bodies.requests(&peers, &find, now)) {
            metrics::counter!("bulletin_fetches_total").increment(1);
            consensus.send(place, request.to_bytes(), true);
        }
        if !journal.has_room() {
            return;
        }

        let (holds, pieces) = self.watch.news(self.situation.rest);
        let time_ms = consensus.believed_time_ms(node.log.certified().map_or(0, |it| it.header.timestamp_ms));
        // They wait for the disk as votes do, so a replica whose disk is slow is late.
        for (place, beat) in beats {
            let mut news =
                News { beat, time_ms: time_ms.unwrap_or(0), holds: holds.clone(), pieces: pieces.clone() };
            if self.uninformed >> place & 1 == 1 {
                news.holds.extend(self.watch.large_entries());
            }
            self.beats.send(Recipients::One(keys[place].clone()), news.to_bytes(), true);
        }
        self.uninformed = 0;
        journal.sync();
    }
}

/// Takes outlines, and answers those who want a block, until the channel closes.
pub(super) async fn trade_blocks(consensus: &Consensus, mut blocks: impl Receiver<PublicKey = PublicKey>) {
    let Consensus { node, bodies, .. } = consensus;
    // Each peer may fetch at twice the log's rate. This is how far it has spent that.
    let mut spent_until = vec![consensus.now(); consensus.keys.len()];
    while let Ok((peer, bytes)) = blocks.recv().await {
        let (Some(place), now) = (consensus.place_of(&peer), consensus.now()) else { continue };
        match AboutBlock::from_bytes(bytes.into()) {
            Ok(AboutBlock::Outline(outline)) => {
                let hash = outline.hash;
                lock(bodies).offered(place, outline, now);
                if lock(bodies).wanted().contains(&hash) && consensus.body(&hash).is_some() {
                    consensus.finalized.notify_one();
                }
                consensus.offered.notify_waiters();
            }
            Ok(AboutBlock::Want { .. })
                if spent_until[place] > now + node.cluster.time_for_largest_block() => {}
            Ok(AboutBlock::Want { hash, ancestors, places }) => {
                let logged =
                    || node.log.certified().filter(|it| it.hash == hash).map(|it| Body::new(it.block));
                let known = lock(bodies).get(&hash);
                let chain = successors(known.or_else(logged), |it| lock(bodies).get(&it.block.parent));
                let mut answers = Vec::new();
                for body in chain.take(1 + usize::from(ancestors.min(MAX_ANCESTORS))) {
                    let answer = body
                        .outline(|at, _, _| places.is_empty() || places.binary_search(&(at as u32)).is_ok());
                    let time = Duration::from_secs(answer.len() as u64) / node.cluster.bytes_per_s.get() / 2;
                    spent_until[place] = spent_until[place].max(now) + time;
                    answers.push(answer);
                    if spent_until[place] > now + node.cluster.time_for_largest_block() {
                        break;
                    }
                }
                answers.into_iter().rev().for_each(|answer| consensus.send(place, answer, false));
            }
            Err(_) => {}
        }
    }
}
