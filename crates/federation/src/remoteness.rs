//! P4: which members are *early* for a payout, and sign it before its turn.
//!
//! They are 2t − n − 1, who with n − t liars are still one short of the threshold. So only n − t + 1 of a payout's signers
//! have to wait, and those can be near one another. Which are best for that changes when a site is lost. So a key has a
//! list for a whole committee, and one for the loss of each site. The log names one of them as it plans a payout.
//!
//! The proof of FROST counts early members as corrupt, and needs those chosen before the key is made. So the lists are made
//! before any honest member deals, and never change. They are 17 at most, and a forger's is guessed at that cost.
//!
//! Who is early decides only speed. A distance is the greater of both ends' words, so a liar can only make itself far.
//! It can also name a list that does not suit, until another member brings signatures.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    CeremonyId, Committee, Key, MemberIndex, MemberSet, Position, State, Uptime, ceremony::Ceremony,
};

const FOUNDING: CeremonyId = CeremonyId(0);
/// How long a founding waits for the rest, once a threshold of members has said how far the others are.
const PATIENCE_MS: u64 = 1_000;
/// Members within this round trip of each other share a site, and those whose distances differ by less are equally far.
const SAME_SITE_MS: u32 = 20;
/// A site is worth a list if it has one member in this many.
const LEAST_SITE: usize = 16;
/// The distance between two members of which neither has spoken of the other.
const UNKNOWN_MS: u32 = 1 << 16;
/// What a round trip to a quorum across regions is taken to be, if nobody has measured it.
const USUAL_TRIP_MS: u64 = 130;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Remoteness {
    /// Each serving member's last word.
    #[serde(deserialize_with = "crate::decode_map")]
    said: OrdMap<Key, Said>,
    /// When a threshold of founders had spoken.
    quorum_at: Option<Uptime>,
    #[serde(deserialize_with = "crate::decode_map")]
    lists: OrdMap<CeremonyId, Vec<EarlyList>>,
    /// The place of the one that a key's next payout gets.
    #[serde(deserialize_with = "crate::decode_map")]
    named: OrdMap<CeremonyId, u8>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Said {
    position: Position,
    ceremony: CeremonyId,
    /// The round trip to each member of that ceremony, or 0.
    ms: Arc<Vec<u16>>,
}

/// One choice of early members for a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyList {
    /// The site whose loss it is for. A key's first list has none.
    pub without: MemberSet,
    /// The early members.
    pub early: MemberSet,
    /// The best lead's round trip to a quorum.
    pub trip_ms: u64,
}

impl EarlyList {
    /// The best lead has the nearest n − t + 1 wait, with all that are as near. The next nearest are early. A turn is one way to
    /// the former, and a payout that finds no queue takes a round trip to the latter.
    fn choose(
        committee: &Committee,
        without: MemberSet,
        distance: impl Fn(MemberIndex, MemberIndex) -> u32,
    ) -> Self {
        let (quorum, last_waiting) = (committee.threshold(), committee.max_faulty());
        let (left, count) =
            (MemberSet::first(committee.members.len()).without(without), quorum - last_waiting - 1);
        let seen_from = |lead| {
            let mut members = Vec::from_iter(left.iter().map(|member| (distance(lead, member), member)));
            members.sort_unstable();
            members
        };
        let best = left.iter().map(seen_from).min_by_key(|it| 2 * it[last_waiting].0 + it[quorum - 1].0);
        let best = best.expect("a threshold is left");
        let waiting = best.partition_point(|(ms, _)| *ms <= best[last_waiting].0 + SAME_SITE_MS / 2);
        let early = best[waiting.min(best.len() - count)..].iter().take(count);
        let trip_ms = Some(best[quorum - 1].0).filter(|ms| *ms < UNKNOWN_MS).map_or(USUAL_TRIP_MS, u64::from);
        Self { without, early: early.map(|(_, member)| *member).collect(), trip_ms }
    }
}

impl State {
    /// The lists of this ceremony's key. If it never made any, it has one, of the last members in its committee.
    pub fn early_lists(&self, ceremony: &Ceremony) -> Vec<EarlyList> {
        let Ceremony { id, committee, .. } = ceremony;
        self.remoteness.lists.get(id).cloned().unwrap_or_else(|| {
            let waiting = MemberSet::first(2 * committee.max_faulty() + 1);
            let early = MemberSet::first(committee.members.len()).without(waiting);
            vec![EarlyList { without: MemberSet::default(), early, trip_ms: USUAL_TRIP_MS }]
        })
    }

    /// The list for a payout that is planned now.
    pub(crate) fn early_now(&self, ceremony: &Ceremony) -> EarlyList {
        let (lists, named) = (self.early_lists(ceremony), self.remoteness.named.get(&ceremony.id));
        *named.and_then(|place| lists.get(usize::from(*place))).unwrap_or(&lists[0])
    }

    /// Whoever brings a payout's signatures says which list suits the next.
    pub(crate) fn name_list(&mut self, ceremony: CeremonyId, place: u8) {
        self.remoteness.named.insert(ceremony, place);
    }

    /// Whether honest members must not deal in this ceremony yet, since it is still to make its lists.
    pub fn awaits_remoteness(&self, ceremony: &Ceremony) -> bool {
        ceremony.id == FOUNDING
            && ceremony.is_running()
            && ceremony.dealing_digests.is_empty()
            && !self.remoteness.lists.contains_key(&FOUNDING)
    }

    /// This member's last word on its round trips to this ceremony's members, in milliseconds.
    pub fn remoteness(&self, member: &Key, ceremony: CeremonyId) -> Option<&[u16]> {
        self.remoteness.said.get(member).filter(|said| said.ceremony == ceremony).map(|said| &said.ms[..])
    }

    pub(crate) fn is_stale_remoteness(&self, author: &Key, position: Position) -> bool {
        self.remoteness.said.get(author).is_some_and(|said| said.position >= position)
    }

    pub(crate) fn take_remoteness(
        &mut self,
        author: &Key,
        position: Position,
        ceremony: CeremonyId,
        ms: &[u16],
    ) {
        if self.ceremony(ceremony).is_some_and(|it| it.committee.members.len() == ms.len())
            && self.is_serving(author)
            && !self.is_stale_remoteness(author, position)
        {
            self.remoteness.said.insert(*author, Said { position, ceremony, ms: Arc::new(ms.to_vec()) });
        }
    }

    /// What this member has last said of each of these, or 0.
    fn word_on(&self, member: &Key, committee: &Committee) -> Vec<u16> {
        let Some(said) = self.remoteness.said.get(member) else { return vec![0; committee.members.len()] };
        let measured = &self.ceremony(said.ceremony).expect("ceremonies are kept").committee;
        let places = committee.members.iter().map(|card| measured.member(&card.identity));
        places.map(|place| place.map_or(0, |it| said.ms[usize::from(it)])).collect()
    }

    /// Makes the newest ceremony's lists. Nobody has measured a newcomer, so it counts as the furthest.
    pub(crate) fn make_early_lists(&mut self) {
        let Ceremony { id, committee, .. } = &**self.newest_ceremony();
        let words = Vec::from_iter(committee.members.iter().map(|it| self.word_on(&it.identity, committee)));
        let distance = |one: MemberIndex, other: MemberIndex| {
            let (one, other) = (usize::from(one), usize::from(other));
            match words[one][other].max(words[other][one]) {
                _ if one == other => 0,
                0 => UNKNOWN_MS,
                ms => ms.into(),
            }
        };
        let mut lists = vec![EarlyList::choose(committee, MemberSet::default(), distance)];
        let mut rest = MemberSet::first(words.len());
        while let Some(first) = rest.iter().next() {
            let site: MemberSet = rest.iter().filter(|it| distance(first, *it) <= SAME_SITE_MS).collect();
            if site.len() * LEAST_SITE >= words.len() && site.len() <= committee.max_faulty() {
                lists.push(EarlyList::choose(committee, site, distance));
            }
            rest = rest.without(site);
        }
        let id = *id;
        self.remoteness.lists.insert(id, lists);
        let serving = self.remoteness.said.iter().filter(|(member, _)| self.is_serving(member));
        self.remoteness.said = serving.map(|(member, said)| (*member, said.clone())).collect();
    }

    pub(crate) fn name_early_founders(&mut self) {
        if !self.awaits_remoteness(self.newest_ceremony()) {
            return;
        }
        let (committee, spoken) = (&self.newest_ceremony().committee, self.remoteness.said.len());
        let (has_quorum, has_all) = (spoken >= committee.threshold(), spoken == committee.members.len());
        if has_all
            || has_quorum
                && self.uptime.since(*self.remoteness.quorum_at.get_or_insert(self.uptime)) >= PATIENCE_MS
        {
            self.make_early_lists();
        }
    }
}
