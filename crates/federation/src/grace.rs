//! Where a grace window ends. With [`crate::deposits`], it keeps P3.
//!
//! All that the log knows of the ledger at an activation may be old, since the ledger waits for nobody. So the activation
//! only announces a height, and members then say where the ledger is: each with the first tip that it has asked for
//! *after* seeing the activation. Those tips can raise the height, and nothing lowers it.
//!
//! Members whose nodes lag give old tips, and cannot know it. So the window also starts no earlier than the last block
//! before the first that its timestamp shows to be later than the activation. That takes no member's word but the vote on
//! the block. Miners can only put the start off, and the first with a true timestamp ends that.
//! The log's own block is stamped when it is proposed, which may be long before it is final. So the time that counts is
//! that of the log's block by which t members have given their tips: one of them had seen the activation by then.
//!
//! No deposit's class ever changes. Blocks that were agreed before the activation lie within the announced window. A later one
//! takes the votes of t members who have given their tips, and once the window has then settled it is final.
//!
//! The activation itself waits for no report, because [`crate::succession`] is fed none.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Committee, Epoch, Event, Height, Key, State, settlement::Summary};

/// The grace windows that may still be extended: those of the epochs from `oldest` up to the active one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Extensible {
    oldest: Epoch,
    /// `grace_blocks` at the activation.
    blocks: u64,
    /// The first tip of each active member since then. A later one would let the window run ahead of the ledger for ever.
    tips: BTreeMap<Key, Height>,
}

/// A window for which no block later than the activation has settled.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Unstarted {
    /// `grace_blocks` at the activation.
    blocks: u64,
    /// A block that is stamped at this second or after it is later than the activation. None until that is known.
    later_s: Option<u64>,
}

impl State {
    /// Whether this old epoch's last grace height may still rise.
    pub(crate) fn is_grace_extensible(&self, epoch: Epoch) -> bool {
        self.epochs.unstarted.contains_key(&epoch)
            || self.epochs.extensible.as_ref().is_some_and(|windows| windows.oldest <= epoch)
    }

    /// The active epoch, if there is one, is about to be replaced. Gives the last grace height that is announced for it.
    pub(crate) fn open_grace_window(&mut self, tip: Height) -> Option<Height> {
        let (epoch, threshold) = self.active().map(|old| (old.epoch, old.committee.threshold()))?;
        let blocks = self.params.grace_blocks;
        // An earlier window that has not had its tips gets those that follow this activation.
        let (oldest, longest) = match self.epochs.extensible.take() {
            Some(earlier) if earlier.tips.len() < threshold => (earlier.oldest, blocks.max(earlier.blocks)),
            _ => (epoch, blocks),
        };
        self.epochs.extensible = Some(Extensible { oldest, blocks: longest, tips: BTreeMap::new() });
        self.epochs.unstarted.insert(epoch, Unstarted { blocks, later_s: None });
        // Blocks that are agreed already may be above the tip of new members whose nodes lag.
        let last = tip.max(self.agreed_height()) + blocks;
        self.epochs.set_last_grace_height(epoch, last);
        Some(last)
    }

    /// Counts the window from the highest tip that more than n − t members have reached. Liars alone cannot raise that,
    /// and neither they nor lagging nodes can hold it down while that many others see the ledger as it is.
    pub(crate) fn extend_grace_windows(&mut self, committee: &Committee) {
        let Some(mut windows) = self.epochs.extensible.take() else { return };
        for (member, report) in self.reports_since_activation(committee) {
            windows.tips.entry(member).or_insert(report.observation.tip);
        }
        let mut tips: Vec<Height> = windows.tips.values().copied().collect();
        tips.sort_unstable();
        if let Some(&tip) = tips.iter().nth_back(committee.max_faulty()) {
            for epoch in (windows.oldest.0..self.active_epoch().0).map(Epoch) {
                self.extend_grace_window(epoch, tip + windows.blocks);
            }
        }
        if tips.len() >= committee.threshold() {
            self.time_grace_windows();
        }
        self.epochs.extensible = Some(windows);
    }

    /// For a forecast: as if a threshold of members had just given today's tip.
    pub(crate) fn presume_grace_tips(&mut self) {
        self.epochs.extensible = None;
        self.time_grace_windows();
    }

    fn time_grace_windows(&mut self) {
        for window in self.epochs.unstarted.values_mut() {
            window.later_s.get_or_insert(self.now.0 / 1_000 + self.params.grace_margin_s);
        }
    }

    /// Runs before the block's outputs are classified. Unless the block is later than an activation, it uses up none of that window.
    pub(crate) fn start_grace_windows(&mut self, block: &Summary) {
        for (epoch, Unstarted { blocks, later_s }) in self.epochs.unstarted.clone() {
            if later_s.is_some_and(|later_s| u64::from(block.time_s) >= later_s) {
                self.epochs.unstarted.remove(&epoch);
            } else {
                self.extend_grace_window(epoch, block.height + blocks);
            }
        }
    }

    fn extend_grace_window(&mut self, epoch: Epoch, last_grace_height: Height) {
        if self.activated(epoch).last_grace_height < Some(last_grace_height) {
            self.epochs.set_last_grace_height(epoch, last_grace_height);
            self.emit(Event::GraceExtended { epoch, last_grace_height });
        }
    }

    /// Runs once blocks have settled, and before any further tip is counted.
    pub(crate) fn fix_settled_grace_windows(&mut self, committee: &Committee) {
        let Some(windows) = &self.epochs.extensible else { return };
        let first_end =
            self.epochs().skip(windows.oldest.0 as usize).filter_map(|it| it.last_grace_height).min();
        if windows.tips.len() >= committee.threshold() && first_end <= Some(self.settled_height()) {
            self.epochs.extensible = None;
            self.planner.request_review();
        }
    }
}
