//! What the judge notes during a run.

use lab::history::{NonceUse, Sighting};
use signer::misbehave::Lie;
use std::collections::BTreeMap;

use crate::scenario::{Fault, Phase};

#[derive(Default)]
pub(crate) struct Findings {
    pub is_over: bool,
    pub failures: Vec<String>,
    pub nonce_uses: Vec<NonceUse>,
    pub signed_without_mandate: bool,
    pub sightings: Vec<Sighting>,
    pub strikes: BTreeMap<(Fault, Phase), u64>,
    pub lies: BTreeMap<Lie, u64>,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Findings {
    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }
}
