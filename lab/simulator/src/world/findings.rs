//! What the judge notes during a run.

use bitcoin::Txid;
use federation::{Epoch, Height};
use follower::anchor::Anchor;
use harness::history::{NonceUse, Sighting};
use signer::{LinkId, misbehave::Lie};
use std::collections::{BTreeMap, BTreeSet};

use crate::{
    scenario::{Fault, Member, Phase},
    time::Time,
};

#[derive(Default)]
pub(crate) struct Findings {
    pub is_over: bool,
    /// When each duty last waited only for a pin that nothing but the mempool's expiry ends.
    pub excused_until: BTreeMap<&'static str, Time>,
    /// The epochs whose retirement has waited for one.
    pub held_up: BTreeSet<Epoch>,
    pub failures: Vec<String>,
    pub nonce_uses: Vec<NonceUse>,
    pub signed_without_mandate: bool,
    /// On a forked log: who last sent a signature over each link, its branch, and how far it had read that.
    pub signed_from: BTreeMap<LinkId, (Member, usize, usize)>,
    /// Every anchor that a member has synced, on any host.
    pub anchors: Vec<(Member, Anchor)>,
    pub sightings: Vec<Sighting>,
    /// When the ledger had which tip.
    pub tips: Vec<(u64, Height)>,
    /// When fees rose, transactions were evicted, or settled blocks were off the chain.
    pub upsets_us: Vec<u64>,
    /// Since when each payout that the ledger once took has been in neither its mempool nor its chain.
    pub evicted_since: BTreeMap<Txid, Time>,
    pub strikes: BTreeMap<(Fault, Phase), u64>,
    pub lies: BTreeMap<Lie, u64>,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Findings {
    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }
}
