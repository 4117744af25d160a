//! The recent blocks, of which the engine knows only the hashes, and how a replica gets those that it lacks. No I/O, and no clock.
//!
//! A replica that is far behind catches up as any reader does.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    messages::{AboutBlock, Outline, Part},
    rota::VIEWS_AHEAD,
};
use crate::codec::Field;
use crate::{
    Hash,
    block::{MAX_BODY_BYTES, RawBlock, Record, Tagged},
};

/// Final blocks are kept for other replicas' short gaps: this many, if they are not too large.
const KEPT_BLOCKS: usize = 1_024;
const KEPT_BYTES: usize = 32 << 20;
/// A longer gap is left to the reader.
const MAX_GAP_BLOCKS: u64 = 256;
/// Of one sender's outlines that nobody has had a use for yet. The engine takes no proposal that is further ahead.
const MAX_OFFERS: usize = 2 * VIEWS_AHEAD as usize + MAX_ANCESTORS as usize;
/// So many may come with a block: a second's worth, at the quickest pace.
pub(super) const MAX_ANCESTORS: u16 = 40;
/// What is missing may be on its way.
const ASK_AFTER: Duration = Duration::from_millis(25);
/// A block is asked for until nobody has wanted it for this long.
const WANTED_FOR: Duration = Duration::from_secs(2);

pub(super) struct Body {
    pub block: RawBlock,
    pub hash: Hash,
    /// The hashes of its entries.
    pub entries: Vec<Hash>,
    /// Whether the journal has synced it.
    pub is_on_disk: AtomicBool,
}

impl Body {
    pub fn new(block: RawBlock) -> Arc<Self> {
        let entries = block.appends().map(|append| append.entry_hash()).collect();
        Arc::new(Self { hash: block.header().hash(), entries, block, is_on_disk: false.into() })
    }

    /// Carries the entries that `carries` picks, by their places, hashes and lengths, and those that are shorter than a name.
    pub fn outline(&self, mut carries: impl FnMut(usize, &Hash, usize) -> bool) -> Bytes {
        let part = |(place, (append, hash)): (usize, (Tagged, &Hash))| match append.entry.len() <= hash.len()
            || carries(place, hash, append.encoded_len())
        {
            true => Part::Carried(append),
            false => Part::Named { tag: append.tag, hash: *hash },
        };
        let parts = self.block.appends().zip(&self.entries).enumerate().map(part).collect();
        let RawBlock { height, timestamp_ms, parent, .. } = self.block;
        AboutBlock::Outline(Outline { hash: self.hash, height, timestamp_ms, parent, parts }).to_bytes()
    }
}

struct Offer {
    outline: Outline,
    /// When to ask its sender for the entries that we lack, until that is done.
    ask_at: Option<Instant>,
    /// Once the outline is whole: the block, or nothing if it is false.
    body: Option<Option<Arc<Body>>>,
}

impl Offer {
    /// Puts in the entries that we have, and gives the places of the others.
    fn fill(&mut self, find: &impl Fn(&Hash) -> Option<Bytes>) -> Vec<u32> {
        let mut missing = Vec::new();
        for (place, part) in self.outline.parts.iter_mut().enumerate() {
            if let Part::Named { tag, hash } = part {
                match find(hash) {
                    Some(entry) => *part = Part::Carried(Tagged { tag: *tag, entry }),
                    None => missing.push(place as u32),
                }
            }
        }
        missing
    }

    fn carried(&self) -> impl Iterator<Item = Tagged> {
        self.outline.parts.iter().filter_map(|part| match part {
            Part::Carried(append) => Some(append.clone()),
            Part::Named { .. } => None,
        })
    }

    fn build(&mut self, find: &impl Fn(&Hash) -> Option<Bytes>) -> Option<Arc<Body>> {
        if self.body.is_none() && self.fill(find).is_empty() {
            let (Outline { hash, height, timestamp_ms, parent, .. }, appends) =
                (&self.outline, Vec::from_iter(self.carried()));
            let fits = appends.iter().map(Tagged::encoded_len).sum::<usize>() <= MAX_BODY_BYTES;
            let body = fits.then(|| Body::new(RawBlock::new(*height, *timestamp_ms, *parent, &appends)));
            self.body = Some(body.filter(|it| it.hash == *hash));
        }
        self.body.clone()?
    }
}

/// A peer that can be asked for blocks.
#[derive(Clone, Copy)]
pub(super) struct Helper {
    pub place: usize,
    /// How long its answer may take.
    pub time: Duration,
    pub is_heard: bool,
}

struct Want {
    until: Instant,
    ask_at: Instant,
    asked: usize,
    /// The first peer that was asked, until a second is. If it falls silent, that need not wait. Later ones get their time, since
    /// it may be a large answer that holds up the echoes.
    first_asked: Option<usize>,
    is_notarized: bool,
    ancestors: u16,
}

impl Want {
    fn new(now: Instant) -> Self {
        Self {
            until: now,
            ask_at: now + ASK_AFTER,
            asked: 0,
            first_asked: None,
            is_notarized: false,
            ancestors: 0,
        }
    }
}

pub(super) struct Bodies {
    /// Those that we have voted for, or a quorum has.
    known: BTreeMap<Hash, Arc<Body>>,
    by_height: BTreeMap<(u64, Hash), usize>,
    known_bytes: usize,
    /// By their senders' places.
    offers: Vec<VecDeque<Offer>>,
    wanted: BTreeMap<Hash, Want>,
    /// The newest finality certificates, with their blocks' hashes, by view.
    certificates: BTreeMap<u64, (Hash, Bytes)>,
}

impl Bodies {
    pub fn new(replicas: usize) -> Self {
        Self {
            known: BTreeMap::new(),
            by_height: BTreeMap::new(),
            known_bytes: 0,
            offers: (0..replicas).map(|_| VecDeque::new()).collect(),
            wanted: BTreeMap::new(),
            certificates: BTreeMap::new(),
        }
    }

    pub fn get(&self, hash: &Hash) -> Option<Arc<Body>> {
        self.known.get(hash).cloned()
    }

    /// The median size of the last blocks, which no burst moves.
    pub fn usual_bytes(&self) -> usize {
        let mut sizes = Vec::from_iter(self.by_height.values().rev().take(VIEWS_AHEAD as usize));
        sizes.sort_unstable();
        sizes.get(sizes.len() / 2).map_or(0, |it| **it)
    }

    /// Says whether it is new.
    pub fn insert(&mut self, body: &Arc<Body>) -> bool {
        self.wanted.remove(&body.hash);
        self.offers.iter_mut().for_each(|offers| offers.retain(|it| it.outline.hash != body.hash));
        let is_new = !self.known.contains_key(&body.hash);
        if is_new {
            self.known.insert(body.hash, body.clone());
            self.by_height.insert((body.block.height, body.hash), body.block.encoded_len());
            self.known_bytes += body.block.encoded_len();
        }
        is_new
    }

    /// `height` is that of the log.
    pub fn forget_the_old(&mut self, height: u64) {
        let newest = self.certificates.last_key_value().and_then(|(_, (hash, _))| self.known.get(hash));
        let final_height = newest.map_or(0, |it| it.block.height).max(height);
        while (self.known.len() > KEPT_BLOCKS || self.known_bytes > KEPT_BYTES)
            && let Some(first) = self.by_height.first_entry().filter(|it| it.key().0 < final_height)
        {
            let ((_, hash), bytes) = first.remove_entry();
            self.known.remove(&hash);
            self.known_bytes -= bytes;
        }
    }

    pub fn offered(&mut self, place: usize, outline: Outline, now: Instant) {
        if self.known.contains_key(&outline.hash) {
            return;
        }
        let (offers, mut offer) =
            (&mut self.offers[place], Offer { outline, ask_at: Some(now + ASK_AFTER), body: None });
        // An answer does not repeat what the first outline carried.
        if let Some(earlier) = offers.iter().position(|it| it.outline.hash == offer.outline.hash) {
            let carried: BTreeMap<_, _> =
                offers[earlier].carried().map(|it| (it.entry_hash(), it.entry)).collect();
            offer.fill(&|hash| carried.get(hash).cloned());
            offers.remove(earlier);
        }
        offers.push_front(offer);
        offers.truncate(MAX_OFFERS);
    }

    /// The block, if some outline and the entries that we can `find` make it up.
    pub fn build(&mut self, hash: &Hash, find: &impl Fn(&Hash) -> Option<Bytes>) -> Option<Arc<Body>> {
        self.offers.iter_mut().flatten().filter(|it| it.outline.hash == *hash).find_map(|it| it.build(find))
    }

    pub fn want(&mut self, hash: Hash, is_notarized: bool, now: Instant) {
        if !self.known.contains_key(&hash) {
            let want = self.wanted.entry(hash).or_insert(Want::new(now));
            (want.until, want.is_notarized) = (now + WANTED_FOR, want.is_notarized || is_notarized);
        }
    }

    /// The same for a final block beyond a log of this height, and for those that we lack right before it. Each names only its
    /// parent, so to ask for them by their hashes would take a round trip for each.
    pub fn want_final(&mut self, hash: Hash, height: u64, now: Instant) {
        self.want(hash, true, now);
        let mut newest_first = self.by_height.keys().rev().take_while(|(it, _)| *it > height);
        let child = newest_first.find(|(_, it)| self.known[it].block.parent == hash);
        let Some(((child, _), want)) = child.zip(self.wanted.get_mut(&hash)) else { return };
        let held = newest_first.find(|(it, _)| it < child).map_or(height, |(it, _)| *it);
        want.ancestors = (child - held).saturating_sub(2).min(MAX_ANCESTORS.into()) as u16;
        if want.ancestors > 0 && want.asked == 0 {
            want.ask_at = now;
        }
    }

    /// The blocks that we lack, and that a quorum has voted for.
    pub fn wanted(&self) -> Vec<Hash> {
        self.wanted.iter().filter(|(_, want)| want.is_notarized).map(|(hash, _)| *hash).collect()
    }

    /// What to ask of whom now. `peers` are the nearest first.
    pub fn requests(
        &mut self,
        peers: &[Helper],
        find: &impl Fn(&Hash) -> Option<Bytes>,
        now: Instant,
    ) -> Vec<(usize, AboutBlock)> {
        let mut requests = Vec::new();
        // The engine takes one proposal at a time, so asking only for what it wants would cost a round trip for each.
        for &Helper { place: peer, time, .. } in peers {
            for offer in self.offers[peer].iter_mut().filter(|it| it.ask_at.is_some_and(|at| at <= now)) {
                let (hash, places) = (offer.outline.hash, offer.fill(find));
                offer.ask_at = None;
                if !places.is_empty() {
                    requests.push((peer, AboutBlock::Want { hash, ancestors: 0, places }));
                    // Only once, or a liar's outlines would keep us from asking others.
                    let want = self.wanted.entry(hash).or_insert(Want::new(now));
                    if want.asked == 0 {
                        (want.until, want.ask_at, want.asked) =
                            (want.until.max(now + time), now + time, peers.len());
                        want.first_asked = Some(peer);
                    }
                }
            }
        }
        for (hash, mut want) in std::mem::take(&mut self.wanted) {
            if now >= want.until || peers.is_empty() {
                continue;
            }
            let is_lost =
                |it: &Helper| Some(it.place) == want.first_asked && !it.is_heard && peers[0].is_heard;
            if (want.ask_at <= now || peers.iter().any(is_lost)) && self.build(&hash, find).is_none() {
                let Helper { place: peer, time, .. } = peers[want.asked % peers.len()];
                want.first_asked = (want.asked == 0).then_some(peer);
                let rounds = (want.asked / peers.len()).clamp(1, 4) as u32;
                (want.ask_at, want.asked) = (now + time * rounds, want.asked + 1);
                requests
                    .push((peer, AboutBlock::Want { hash, ancestors: want.ancestors, places: Vec::new() }));
            }
            self.wanted.insert(hash, want);
        }
        requests
    }

    /// The entries in this block and its ancestors above the final height, or the hash of one that we lack.
    pub fn entries_up_to(
        &self,
        mut hash: Hash,
        height: u64,
        final_height: u64,
    ) -> Result<HashSet<Hash>, Hash> {
        let mut entries = HashSet::new();
        for _ in final_height..height {
            let body = self.known.get(&hash).ok_or(hash)?;
            entries.extend(&body.entries);
            hash = body.block.parent;
        }
        Ok(entries)
    }

    pub fn finalized(&mut self, view: u64, hash: Hash, certificate: Bytes) {
        self.certificates.insert(view, (hash, certificate));
        if self.certificates.len() > KEPT_BLOCKS {
            self.certificates.pop_first();
        }
    }

    /// The final blocks that come next in a log of this height, up to one with a certificate, once they are on disk. Or the hash of
    /// one that we lack.
    ///
    /// `logged_view` is that of the log's newest certificate.
    pub fn next_final(&mut self, height: u64, logged_view: u64) -> Result<Vec<Record>, Hash> {
        while let Some((&view, (hash, certificate))) = self.certificates.first_key_value() {
            let is_logged = self.known.get(hash).map_or(view <= logged_view, |it| it.block.height <= height);
            if is_logged {
                self.certificates.pop_first();
                continue;
            }
            let mut chain = vec![self.known.get(hash).ok_or(*hash)?];
            while let Some(RawBlock { height: lowest, parent, .. }) = chain.last().map(|it| &it.block)
                && *lowest > height + 1
            {
                match self.known.get(parent) {
                    Some(body) => chain.push(body),
                    None if *lowest > height + MAX_GAP_BLOCKS => return Ok(Vec::new()),
                    None => return Err(*parent),
                }
            }
            if !chain.iter().all(|it| it.is_on_disk.load(Ordering::Acquire)) {
                return Ok(Vec::new());
            }
            let record = |body: &&Arc<Body>| {
                Record::new(body.block.clone(), (body.hash == *hash).then(|| certificate.clone()))
            };
            return Ok(chain.iter().rev().map(record).collect());
        }
        Ok(Vec::new())
    }
}
