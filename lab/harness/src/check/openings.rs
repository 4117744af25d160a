//! Who owns each numbered address, and from which ledger block on a payment to it must be found.

use std::collections::{BTreeMap, HashMap};

use bitcoin::BlockHash;
use federation::{Body, Event, Height, Key, Statement};

use super::terms::Terms;
use crate::History;

#[derive(Default)]
pub(super) struct Openings {
    /// By number from 1: the place of the opening among the log's events, the log's tip and second then, and the owner.
    owners: Vec<(usize, (Height, u64), Key)>,
    /// The stamp of each block that has settled, by its height and the place of that event.
    stamps: BTreeMap<(Height, usize), u64>,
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
        let (mut opened_at, mut step) = ((highest_tip, 0), watched);
        let (mut now_s, mut stamps) = (0, HashMap::new());
        stamps.extend(history.chain.iter().map(|block| (block.block_hash(), block.header.time)));
        for block in &history.log {
            now_s = now_s.max(block.stamp_us / 1_000_000);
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
                    stamps.entry(vote.hash).or_insert(vote.time_s);
                }
            }
            for (event, place) in block.events.iter().zip(&mut places) {
                match event {
                    Event::OpeningTip { tip, time_s, .. } => opened_at = (highest_tip.min(*tip), *time_s),
                    Event::AddressOpened { owner, .. } => {
                        let time_s = opened_at.1.clamp(now_s.saturating_sub(1), now_s);
                        openings.owners.push((place, (opened_at.0, time_s), *owner));
                        if openings.owners.len() as u32 + step > watched {
                            watched += step;
                        }
                    }
                    Event::BlockSettled { height, hash } => {
                        let then = openings.watched_in(hash);
                        openings.by_height.entry(*height).or_insert(then);
                        openings.stamps.extend(stamps.get(hash).map(|it| ((*height, place), u64::from(*it))));
                    }
                    _ => {}
                }
            }
        }
        openings
    }

    /// The owner of a number above 0, if it was opened before this place, and before a block at this height was mined.
    pub(super) fn owner(&self, number: u32, place: usize, height: Height) -> Option<Key> {
        let (opened, (tip, time_s), owner) = self.owners.get(number as usize - 1)?;
        let stamp = self.stamps.range((height, 0)..=(height, place)).next_back();
        (*opened < place
            && (*tip < height || *tip == height && stamp.is_some_and(|(_, stamp)| stamp > time_s)))
        .then_some(*owner)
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
