//! What liars make of their messages. They run the honest code, so a lie is told on a link.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::{
    scheme::ed25519::Scheme,
    types::{Finalize, Notarize, Nullify, Vote},
};
use commonware_cryptography::sha256::Digest;

use super::net::{BEATS, BLOCKS, Port, VOTES};
use crate::codec::Field;
use crate::{
    Cluster, Hash, ReplicaKey,
    block::RawBlock,
    certificate::{participants, signing_domain},
    replica::{
        bodies::Body,
        messages::{AboutBlock, Beat, News, Prefix},
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// It takes entries neither from writers nor from demands.
    Censors,
    /// It takes only those that are demanded.
    Dawdles,
    /// It objects to every leader, claims to have given up, says that it holds nothing, and casts no vote.
    Sabotages,
    /// It only objects.
    Objects,
    /// It says that it will lead no term.
    Resigns,
    /// It sends its blocks to nobody.
    Withholds,
    /// It acts as if all others had vouched for whatever it holds.
    Stuffs,
    /// As a leader it shows the replicas with these bits another chain. With each vote for a block it sends one to finalize the
    /// block that the receiver was shown, and now and then one to give that view up.
    Equivocates { dupes: u32 },
}

/// What they know together.
#[derive(Default)]
pub struct Liars {
    schemes: Vec<Scheme>,
    /// The block that the dupes are shown in each one's place.
    twins: HashMap<Hash, Hash>,
    /// What each replica has yet to seem to vouch for, to each liar.
    flattery: BTreeMap<(usize, usize), Vec<Prefix>>,
}

impl Liars {
    pub fn learn(&mut self, cluster: &Cluster, keys: &[ReplicaKey]) {
        let (domain, all) = (signing_domain(cluster), participants(cluster).unwrap());
        self.schemes
            .extend(keys.iter().map(|key| Scheme::signer(&domain, all.clone(), key.signer()).unwrap()));
    }

    /// What arrives in this message's place.
    pub fn forge(
        &mut self,
        ports: &[Port],
        from: usize,
        to: usize,
        channel: usize,
        bytes: Bytes,
    ) -> Vec<Bytes> {
        let news = || News::from_bytes(bytes.clone()).unwrap();
        let forged = match (ports[from].fault.lie, ports[to].fault.lie, channel) {
            (Some(Lie::Sabotages), _, BEATS) => {
                let mut news = news();
                let view = ports[to].votes.last_key_value().map_or(0, |(view, _)| *view);
                (news.beat.objections, news.beat.given_up, news.holds) = (u32::MAX, view + 100, Vec::new());
                news.to_bytes()
            }
            (Some(Lie::Objects), _, BEATS) => {
                let news = news();
                News { beat: Beat { objections: u32::MAX, ..news.beat }, ..news }.to_bytes()
            }
            (Some(Lie::Resigns), _, BEATS) => {
                let news = news();
                News { beat: Beat { leads_from: u64::MAX, ..news.beat }, ..news }.to_bytes()
            }
            (Some(Lie::Sabotages), ..) | (Some(Lie::Withholds), _, BLOCKS) => return Vec::new(),
            (Some(Lie::Stuffs), _, BEATS) => {
                self.flattery.entry((to, from)).or_default().extend(news().holds);
                bytes
            }
            (Some(Lie::Equivocates { dupes }), _, BLOCKS) if dupes >> to & 1 == 1 => self.twin(bytes),
            (Some(Lie::Equivocates { dupes }), _, VOTES) => {
                return self.votes(from, dupes >> to & 1 == 1, bytes);
            }
            (_, Some(Lie::Censors), BEATS) => News { pieces: Vec::new(), ..news() }.to_bytes(),
            (_, Some(Lie::Stuffs), BEATS) => {
                let mut news = news();
                news.holds.extend(self.flattery.remove(&(from, to)).unwrap_or_default());
                news.to_bytes()
            }
            _ => bytes,
        };
        vec![forged]
    }

    fn twin(&mut self, bytes: Bytes) -> Bytes {
        let Ok(AboutBlock::Outline(it)) = AboutBlock::from_bytes(bytes.clone()) else { return bytes };
        let parent = *self.twins.get(&it.parent).unwrap_or(&it.parent);
        let twin = Body::new(RawBlock::new(it.height, it.timestamp_ms + 1, parent, &[]));
        self.twins.insert(it.hash, twin.hash);
        twin.outline(|_, _, _| true)
    }

    fn votes(&self, from: usize, is_to_a_dupe: bool, bytes: Bytes) -> Vec<Bytes> {
        let (scheme, vote) = (&self.schemes[from], Vote::<Scheme, Digest>::decode(bytes.clone()).unwrap());
        let mut proposal = match vote {
            Vote::Notarize(it) => it.proposal,
            Vote::Finalize(_) => return Vec::new(),
            Vote::Nullify(_) => return vec![bytes],
        };
        if let Some(twin) = self.twins.get(&proposal.payload.0).filter(|_| is_to_a_dupe) {
            proposal.payload = Digest(*twin);
        }
        let votes: [Vote<Scheme, Digest>; 3] = [
            Vote::Notarize(Notarize::sign(scheme, proposal.clone()).unwrap()),
            Vote::Finalize(Finalize::sign(scheme, proposal.clone()).unwrap()),
            Vote::Nullify(Nullify::sign::<Digest>(scheme, proposal.round).unwrap()),
        ];
        // A leader's own vote to give up would end its term at once.
        let count = if proposal.round.view().get().is_multiple_of(64) { 3 } else { 2 };
        votes[..count].iter().map(Encode::encode).collect()
    }
}
