//! The bulletin: it admits entries, and puts them in blocks. Consensus itself is tested in its own crate.
//!
//! Each block is applied once, and all signers share the state. That they would each get the same one is
//! checked at the end of a run.

use std::{sync::Arc, time::Duration};

use bulletin::Class;
use federation::{Entry, Event, Position, Timestamp};
use harness::history::LogBlock;
use rand::{Rng, seq::SliceRandom};

use crate::{
    scenario::Climate,
    time::ms,
    trace::Brief,
    world::{World, agenda::Due, faults::Place, log::Block},
};

/// The time between empty blocks, while something waits on the log's clock and while nothing does.
const URGENT_PACE: Duration = ms(150);
const IDLE_PACE: Duration = ms(400);
/// An entry is sent to each of them.
const REPLICAS: usize = 4;
/// A header and a certificate.
const EMPTY_BLOCK_BYTES: usize = 300;

impl World {
    /// Sends an entry on its way to the log.
    pub fn post(&mut self, from: Place, branch: usize, entry: Vec<u8>) {
        let mut delay = self.latency() + self.transmit(from, Place::Log, || entry.len() * REPLICAS);
        if self.now < self.faults.disorder_until {
            // A tolerable bulletin censors no one, and is quicker than a ceremony's deadline.
            let is_tolerable = self.scenario.climate == Climate::Tolerable;
            delay += self.up_to(ms(if is_tolerable { 300 } else { 3_000 }));
            if !is_tolerable && self.rng.gen_ratio(1, 5) {
                return;
            }
        }
        if !self.faults.is_cut(self.now, from, Place::Log) {
            self.after(delay, Due::Append(branch, entry));
        }
    }

    pub fn append(&mut self, branch: usize, entry: Vec<u8>) {
        let Some(branch) = self.log.branches.get_mut(branch) else { return };
        let class = match replica::admit(&branch.head().state, &entry) {
            Ok(admitted) => admitted.class,
            // A corrupt leader admits anything.
            Err(_) if self.now < self.faults.disorder_until => Class::Control,
            Err(_) => return,
        };
        branch.is_hurried |= class != Class::Background;
        branch.waiting.push(entry);
    }

    pub fn grow_log(&mut self) {
        self.after(self.scenario.log_pace, Due::LogBlock);
        if self.now < self.faults.outage_until {
            return;
        }
        for index in 0..self.log.branches.len() {
            let branch = &self.log.branches[index];
            if self.now >= branch.ends_at {
                continue;
            }
            let state = &branch.head().state;
            let pace =
                if state.is_urgent() { URGENT_PACE } else { state.idle_block_ms().map_or(IDLE_PACE, ms) };
            if branch.is_hurried || self.now >= branch.head().made_at + pace || branch.blocks.len() == 1 {
                self.add_block(index);
            }
        }
    }

    fn add_block(&mut self, index: usize) {
        let mut bytes = std::mem::take(&mut self.log.branches[index].waiting);
        self.log.seen.extend(bytes.iter().cloned());
        if self.now < self.faults.disorder_until {
            self.disorder(&mut bytes);
        }
        let entries: Vec<Entry> =
            bytes.iter().filter_map(|bytes| Entry::open(bytes, &self.genesis.id).ok()).collect();
        let (time_us, skew_ms) = (self.unix_us(), self.faults.log_skew_ms(self.now));
        let branch = &mut self.log.branches[index];
        let parent = branch.head();
        let before = Arc::clone(&parent.state);
        let timestamp = parent.timestamp.max(Timestamp((time_us / 1_000).saturating_add_signed(skew_ms)));
        // Going on from each snapshot shows that it holds the whole state.
        let mut state = match &*before {
            state if state.is_snapshot_due() => state.restore(&state.snapshot()).expect("its own snapshot"),
            state => state.clone(),
        };
        let header: [&[u8]; 3] = [&parent.hash, &timestamp.0.to_be_bytes(), &[index as u8]];
        let parts: Vec<&[u8]> = header.into_iter().chain(bytes.iter().map(Vec::as_slice)).collect();
        let hash = threshold::tagged_hash("simulator/block", &parts);
        let size = federation::volume::size_of(&bytes);
        let events = state.apply(&hash, timestamp, size, &entries);
        let bytes = EMPTY_BLOCK_BYTES + bytes.iter().map(Vec::len).sum::<usize>();
        let record = LogBlock {
            position: state.position(),
            hash,
            time_us,
            stamp_us: timestamp.0 * 1_000,
            uptime: state.uptime(),
            entries,
            events,
        };
        let block = Arc::new(Block {
            hash,
            made_at: self.now,
            bytes,
            size,
            timestamp,
            state: Arc::new(state),
            record,
            cut: None,
        });
        branch.blocks.push(Arc::clone(&block));
        branch.is_hurried = false;

        if block.state.volume() != before.volume() {
            self.change_volume();
        }
        self.sign_checkpoint(
            index,
            &follower::snapshots::Snapshot { state: Arc::clone(&block.state), hash: block.hash },
        );
        for event in &block.record.events {
            self.note_event(index, block.record.position, event);
        }
        for pid in self.signers.running() {
            if self.signers.host_of(pid).is_some_and(|host| host.branch == index) {
                self.offer_blocks(pid);
            }
        }
        if index == 0 {
            self.inspect(&block);
            self.follow_phase(&block.state);
            self.fork_in_handover(&block.state);
        }
    }

    /// What a corrupt leader can do to a block: repeat old entries, spoil them, and choose the order.
    fn disorder(&mut self, entries: &mut Vec<Vec<u8>>) {
        for _ in 0..self.rng.gen_range(0..4) {
            let Some(mut old) = self.log.seen.choose(&mut self.rng).cloned() else { return };
            if self.rng.gen_ratio(1, 3) {
                *old.choose_mut(&mut self.rng).expect("no entry is empty") ^= 1;
            }
            entries.push(old);
        }
        entries.shuffle(&mut self.rng);
    }

    fn note_event(&self, branch: usize, position: Position, event: &Event) {
        let at = format_args!("log {branch} at {position}:");
        match event {
            Event::Planned { transaction: it } => self.note(format_args!(
                "{at} planned #{} {} by epoch {}, {} in, {} paid: {}",
                it.number,
                it.txid,
                it.signer,
                it.inputs.len(),
                it.payments.len(),
                Brief(&it.purpose),
            )),
            Event::Broadcast { transaction } => {
                self.note(format_args!("{at} broadcast #{}", transaction.number))
            }
            Event::Settled { transaction, .. } => {
                self.note(format_args!("{at} settled #{}", transaction.number))
            }
            Event::Accepted { sequence, .. } => {
                self.note(format_args!("{at} accepted withdrawal {sequence}"))
            }
            Event::Deferred { reason, .. } => self.note(format_args!("{at} deferred: {reason}")),
            Event::Refused { reason, .. } => self.note(format_args!("{at} refused: {reason}")),
            event => self.note(format_args!("{at} {}", Brief(event))),
        }
    }
}
