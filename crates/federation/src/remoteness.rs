//! P4: which members of a key are *early*, and sign a payout before its turn.
//!
//! They are 2t − n − 1, who with n − t liars are still one short of the threshold. So only n − t + 1 of a payout's signers
//! have to wait, and if the furthest members are the early ones, those can be near one another. Who is early decides only
//! speed, so each member's word for its distance is enough.
//!
//! The proof of FROST counts early members as corrupt, and needs those chosen before the key is made. So they are named
//! before any honest member deals, and never change.

use std::cmp::Reverse;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CeremonyId, Committee, Key, MemberSet, Position, State, Uptime, ceremony::Ceremony};

const FOUNDING: CeremonyId = CeremonyId(0);
/// How long a founding waits for the rest, once a threshold of members has said how far it is.
const PATIENCE_MS: u64 = 1_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Remoteness {
    /// Each serving member's last word, and where on the log it gave that.
    said: OrdMap<Key, (Position, u16)>,
    /// When a threshold of founders had spoken.
    quorum_at: Option<Uptime>,
    early: OrdMap<CeremonyId, MemberSet>,
}

/// Among equals, the later in the list.
fn furthest(committee: &Committee, remoteness: impl Fn(&Key) -> u16) -> MemberSet {
    let mut members =
        Vec::from_iter(committee.iter().map(|(member, card)| (remoteness(&card.identity), member)));
    members.sort_unstable_by_key(|it| Reverse(*it));
    let count = committee.threshold() - committee.max_faulty() - 1;
    members.into_iter().take(count).map(|(_, member)| member).collect()
}

impl State {
    /// The early members of this ceremony's key. If it never named any, they are the last in its list.
    pub fn early_members(&self, ceremony: &Ceremony) -> MemberSet {
        let named = self.remoteness.early.get(&ceremony.id).copied();
        named.unwrap_or_else(|| furthest(&ceremony.committee, |_| 0))
    }

    /// Whether honest members must not deal in this ceremony yet, since it is still to name its early members.
    pub fn awaits_remoteness(&self, ceremony: &Ceremony) -> bool {
        ceremony.id == FOUNDING
            && ceremony.is_running()
            && ceremony.dealing_digests.is_empty()
            && !self.remoteness.early.contains_key(&FOUNDING)
    }

    /// How far this member has last said that it is, in milliseconds.
    pub fn remoteness(&self, member: &Key) -> Option<u16> {
        self.remoteness.said.get(member).map(|(_, ms)| *ms)
    }

    pub(crate) fn is_stale_remoteness(&self, author: &Key, position: Position) -> bool {
        self.remoteness.said.get(author).is_some_and(|(last, _)| *last >= position)
    }

    pub(crate) fn take_remoteness(&mut self, author: &Key, position: Position, ms: u16) {
        if self.is_serving(author) && !self.is_stale_remoteness(author, position) {
            self.remoteness.said.insert(*author, (position, ms));
        }
    }

    /// A newcomer has measured nothing yet. It waits for turns, where it costs the least if that is wrong.
    pub(crate) fn name_early_members(&mut self, id: CeremonyId) {
        let early = furthest(&self.newest_ceremony().committee, |it| self.remoteness(it).unwrap_or(0));
        self.remoteness.early.insert(id, early);
        let serving = self.remoteness.said.iter().filter(|(member, _)| self.is_serving(member));
        self.remoteness.said = serving.map(|(member, said)| (*member, *said)).collect();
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
            self.name_early_members(FOUNDING);
        }
    }
}
