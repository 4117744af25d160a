//! P3: an opening claims no payment that was mined before it. Anyone who saw a paid address could otherwise open it.
//!
//! Members **name** each mined transaction that pays an unopened number, however shallow. A name proves that the transaction
//! existed, since nobody can foresee a txid. So no liar can have a later payment held, and no reorganisation or timestamp
//! changes whose payment it is. Blocks that members have seen and not yet read count by their height alone.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bitcoin::{Txid, hashes::Hash};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    AddressNumber, Committee, Epoch, Event, Height, Key, Position, State, Timestamp, Uptime,
    settlement::{Memo, Output, Report, Summary},
    withdrawals::Deferral,
};

/// The most names in one report. The rest follow once the log has recorded these.
pub const MAX_NAMES: usize = 128;
/// Names travel in a report's `unable`, above every epoch and note, so that reports in proofs keep their format.
const FIRST_NAME: u64 = 1 << 63;
/// Mempools keep a transaction that has lost its block for two weeks.
const REMEMBERED_BLOCKS: u64 = 2_016;
/// Old names are looked for once in this many blocks.
const FORGET_EVERY: u64 = 144;

/// A transaction's name: the first 15 hex digits of its txid.
pub fn name_of(txid: &Txid) -> u64 {
    u64::from_le_bytes(*txid.as_byte_array().last_chunk().expect("it has 32 bytes")) >> 4
}

impl Report {
    /// The transactions that its author has seen mined, and that pay unopened numbers.
    pub fn names(&self) -> impl Iterator<Item = u64> {
        self.unable.iter().filter_map(|it| it.0.checked_sub(FIRST_NAME))
    }
}

/// The last block that an opening claims nothing of.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct OpeningTip {
    tip: Height,
    /// For openings under version 4 of the rules, a block at that very height with a later stamp is a later one.
    time_s: u64,
}

/// What was mined before the recent openings.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EarlyPayments {
    /// By the first number that each holds for.
    #[serde(deserialize_with = "crate::decode_map")]
    tips: OrdMap<AddressNumber, OpeningTip>,
    /// The block with which the log last went on after an outage.
    pub(crate) resumed_at: Position,
}

/// The transactions that members have named, until they settle.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Named {
    /// With the last number that was open by then, and the members' tip.
    #[serde(deserialize_with = "crate::decode_map")]
    all: OrdMap<u64, (AddressNumber, Height)>,
    /// Whether an honest member had more names than fit a report.
    is_behind: bool,
    /// Members have not looked for payments to higher numbers than this, in the blocks up to this height.
    unread: (AddressNumber, Height),
    /// A threshold of the reports that were last counted had come at this time or later, and since the last outage.
    told_at: Option<Uptime>,
}

impl EarlyPayments {
    fn tip_of(&self, number: AddressNumber) -> Option<OpeningTip> {
        self.tips.range(..=number).next_back().map(|(_, tip)| *tip)
    }
}

impl State {
    /// What a report adds to `unable`, if these outputs are mined and not settled. The largest come first.
    pub fn names_for<'a>(&self, mined: impl IntoIterator<Item = &'a Output>) -> Vec<Epoch> {
        let opened = AddressNumber(self.opened_addresses());
        let is_early = |it: &&Output| matches!(it.memo, Some(Memo::Address(number)) if number > opened);
        let early =
            mined.into_iter().filter(is_early).map(|it| (Reverse(it.amount), name_of(&it.outpoint.txid)));
        let early = BTreeSet::from_iter(early.filter(|(_, name)| !self.named.all.contains_key(name)));
        let mut seen = BTreeSet::new();
        let names = early.into_iter().map(|(_, name)| name).filter(|name| seen.insert(*name));
        names.take(MAX_NAMES).map(|name| Epoch(FIRST_NAME + name)).collect()
    }

    /// How many transactions the log has on record as early.
    pub fn named_count(&self) -> usize {
        self.named.all.len()
    }

    /// Records what more than n − t members name. One's word is proof enough, but liars must not grow the state.
    pub(crate) fn record_names(&mut self, committee: &Committee) {
        self.named.told_at = self.told_at(committee);
        let naming = Vec::from_iter(self.reports_of(committee).filter(|it| it.names().next().is_some()));
        let (mut votes, mut full) = (BTreeMap::<u64, usize>::new(), 0);
        for report in naming.iter().filter(|_| naming.len() > committee.max_faulty()) {
            let names = BTreeSet::from_iter(report.names());
            full += usize::from(names.len() >= MAX_NAMES);
            names.into_iter().for_each(|name| *votes.entry(name).or_default() += 1);
        }
        self.named.is_behind = full > committee.max_faulty();
        let opened = AddressNumber(self.opened_addresses());
        for (name, count) in votes {
            if count > committee.max_faulty() && !self.named.all.contains_key(&name) {
                self.named.all.insert(name, (opened, self.tip()));
                self.emit(Event::PaidEarly { txid_prefix: format!("{name:015x}"), opened });
            }
        }
    }

    /// Runs as the block with this time begins.
    pub(crate) fn note_outage(&mut self, time: Timestamp) {
        if time.since(self.now) > self.params.presence_ms {
            self.early.resumed_at = self.position;
            self.named.told_at = None;
        }
    }

    fn told_at(&self, committee: &Committee) -> Option<Uptime> {
        let agreeing = committee.members.iter().filter(|card| !self.differs(&card.identity));
        let heard = agreeing.filter_map(|card| self.heard(&card.identity));
        let mut times =
            Vec::from_iter(heard.filter(|it| it.report.position >= self.early.resumed_at).map(|it| it.at));
        times.sort_unstable();
        times.into_iter().nth_back(committee.threshold() - 1)
    }

    /// Whether a threshold of members has lately told what is mined. Until then, nothing is opened. Idleness excuses no
    /// silence here, since the dead are silent too.
    pub(crate) fn knows_what_is_mined(&self) -> bool {
        self.named.told_at.is_some_and(|at| self.uptime.since(at) <= self.params.presence_ms)
    }

    /// Whether an opening was deferred for reports that only its event calls for, by ending [idleness](crate::idle).
    pub(crate) fn calls_for_reports(&self, reason: Deferral) -> bool {
        reason == Deferral::AwaitingBlock && self.reports_seldom() && !self.knows_what_is_mined()
    }

    /// Members look for payments to the numbers above `last` only from now on. They may vote for a deep block before they
    /// have read the shallow ones again, so no vote shows that those have been looked through.
    pub(crate) fn note_unread_above(&mut self, last: AddressNumber) {
        let (above, through) = self.named.unread;
        let above = if through > self.agreed_height() { above.min(last) } else { last };
        self.named.unread = (above, through.max(self.tip()));
    }

    /// Notes how far the ledger has come, as this number is opened.
    pub(crate) fn note_opening(&mut self, number: AddressNumber) {
        // Those who voted for the agreed block had read all that confirms it, and have named what that holds.
        let is_named =
            self.agreed_height() + self.params.confirmation_depth > self.tip() && !self.named.is_behind;
        let tip = if is_named { self.agreed_height() } else { self.tip() };
        let (above, through) = self.named.unread;
        let (tip, time_s) = (if number > above { tip.max(through) } else { tip }, u32::MAX.into());
        if self.early.tip_of(number) != Some(OpeningTip { tip, time_s }) {
            self.early.tips.insert(number, OpeningTip { tip, time_s });
            self.emit(Event::OpeningTip { number, tip, time_s });
        }
    }

    /// Whom this transaction's payment to this address is for, as its block settles.
    pub(crate) fn owner_of_payment(
        &self,
        number: AddressNumber,
        txid: &Txid,
        block: &Summary,
    ) -> Option<Key> {
        let is_later =
            |opened: OpeningTip| (block.height, u64::from(block.time_s)) > (opened.tip, opened.time_s);
        let is_early = self.named.all.get(&name_of(txid)).is_some_and(|(opened, _)| number > *opened);
        self.owner_of(number).filter(|_| !is_early && self.early.tip_of(number).is_none_or(is_later))
    }

    /// Runs at the end of the settled block with these transactions, and drops what no later one needs.
    pub(crate) fn forget_early_payments<'a>(&mut self, settled: impl Iterator<Item = &'a Txid>) {
        let height = self.settled_height();
        while let Some(&(number, OpeningTip { tip, .. })) = self.early.tips.get_min()
            && height.since(tip) > self.params.reorg_memory_blocks
        {
            self.early.tips.remove(&number);
        }
        let named = &mut self.named.all;
        for txid in settled.take(if named.is_empty() { 0 } else { usize::MAX }) {
            named.remove(&name_of(txid));
        }
        if height.0.is_multiple_of(FORGET_EVERY) {
            let is_recent = |(_, (_, tip)): &(u64, (_, Height))| height.since(*tip) <= REMEMBERED_BLOCKS;
            *named = std::mem::take(named).into_iter().filter(is_recent).collect();
        }
    }
}
