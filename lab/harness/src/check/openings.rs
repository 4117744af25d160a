//! Who owns each numbered address, and from which ledger block on a payment to it must be found.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::{BlockHash, Txid};
use federation::{Body, Event, Height, Key, Statement, early::name_of};

use super::terms::Terms;
use crate::History;

#[derive(Default)]
pub(super) struct Openings {
    /// By number from 1: the place of the opening among the log's events, the last block that it claims nothing of, and the owner.
    owners: Vec<(usize, Height, Key)>,
    /// For each transaction that the log has called early, by its name: how many numbers were open then.
    early: BTreeMap<u64, usize>,
    /// The last number that was watched before anyone voted on each block. A block is mined before it is voted on, so
    /// this covers every address that was open when it was paid.
    by_block: HashMap<BlockHash, u32>,
    /// The least of those, among the blocks that have settled at each height.
    by_height: HashMap<Height, u32>,
}

impl Openings {
    pub(super) fn of(history: &History, terms: &Terms) -> Self {
        let (mut openings, mut watched, mut places) =
            (Self::default(), history.genesis.charter.params.address_step as u32, 0..);
        // No payment is held for a tip that no member has seen.
        let mut highest_tip = history.genesis.charter.params.start_height;
        let (mut opened_at, mut settled, mut step) = (highest_tip, highest_tip, watched);
        // Nor for a transaction that none has named.
        let mut names = HashSet::new();
        for block in &history.log {
            let before = std::mem::replace(&mut step, terms.at(block.position).address_step as u32);
            watched += step.saturating_sub(before);
            for entry in &block.entries {
                if let Body::Statement(Statement::ShareProof { observation, .. }) = entry.body() {
                    highest_tip = highest_tip.max(observation.tip);
                }
                let Body::Statement(Statement::Report(report)) = entry.body() else { continue };
                highest_tip = highest_tip.max(report.observation.tip);
                for vote in &report.blocks {
                    openings.by_block.entry(vote.hash).or_insert(watched);
                }
                names.extend(report.names());
            }
            for (event, place) in block.events.iter().zip(&mut places) {
                match event {
                    Event::OpeningTip { tip, .. } => opened_at = highest_tip.min(*tip),
                    Event::PaidEarly { txid_prefix, .. } => {
                        let name = u64::from_str_radix(txid_prefix, 16).ok().filter(|it| names.contains(it));
                        if let Some(name) = name {
                            openings.early.entry(name).or_insert(openings.owners.len());
                        }
                    }
                    Event::Resumed { height } => settled = *height,
                    Event::AddressOpened { owner, .. } => {
                        openings.owners.push((place, opened_at.max(settled), *owner));
                        if openings.owners.len() as u32 + step > watched {
                            watched += step;
                        }
                    }
                    Event::BlockSettled { height, hash } => {
                        let then = openings.watched_in(hash);
                        openings.by_height.entry(*height).or_insert(then);
                        settled = *height;
                    }
                    _ => {}
                }
            }
        }
        openings
    }

    /// The owner of a number above 0, if it was opened before this place, and before this transaction was mined.
    pub(super) fn owner(&self, number: u32, txid: &Txid, place: usize, height: Height) -> Option<Key> {
        let (opened, tip, owner) = self.owners.get(number as usize - 1)?;
        let is_early = self.early.get(&name_of(txid)).is_some_and(|open| number as usize > *open);
        (*opened < place && *tip < height && !is_early).then_some(*owner)
    }

    /// Payments in this block must be found up to this number.
    pub(super) fn watched_in(&self, block: &BlockHash) -> u32 {
        self.by_block.get(block).copied().unwrap_or(u32::MAX)
    }

    /// The same for the block that first settled at this height.
    pub(super) fn first_watched_at(&self, height: Height) -> u32 {
        self.by_height.get(&height).copied().unwrap_or(u32::MAX)
    }
}
