//! Replaying the log from files alone: a signer's records, the cuts' files, and the archive.

use std::sync::Arc;

use bulletin::{Block, Verified};
use federation::{Position, State, Volume};

use super::file::CutFile;
use crate::{Error, Federation, anchor::Anchor, open::Run, records::Records, snapshots::Snapshot};

impl Federation {
    /// The same federation, as it would be with this for its last cut. It shares no volumes, since the cut may be false.
    pub(super) fn supposing(&self, file: &Arc<CutFile>) -> Result<Self, Error> {
        if file.cut().term > self.term() {
            return Err(Error::NoCutFile(self.cut_path(self.term() + 1)));
        }
        let mut supposed = self.clone();
        supposed.volumes = tokio::sync::watch::Sender::new(self.volumes()[..1].to_vec());
        supposed.cuts.truncate(file.cut().term.0 as usize);
        supposed.cuts.push(Arc::clone(file));
        Ok(supposed)
    }

    /// The state after `target`, and the block of the newest bookmark or borrowed snapshot that leads there, or block 0.
    pub(super) fn replay_to(
        &self,
        target: Anchor,
        records: Option<&Records>,
    ) -> Result<(Snapshot, Anchor), Error> {
        let (opening, mut limit) = (Arc::new(self.opening_state()?), target.position);
        loop {
            let start = self.open_bookmark(|at| at <= limit, &opening)?;
            let mut tip = start.unwrap_or(Snapshot { state: Arc::clone(&opening), hash: [0; 32] });
            let from = tip.anchor();
            self.replay(&mut tip, target.position, records)?;
            if tip.anchor() == target {
                return Ok((tip, from));
            }
            limit = Position(from.position.0.checked_sub(1).ok_or(Error::NoWayTo(target.position))?);
        }
    }

    /// The same, from the files if they will do. A signer's records may go further back, but may also lead elsewhere.
    pub(super) fn replay_beside(
        &self,
        target: Anchor,
        records: &Records,
    ) -> Result<(Snapshot, Anchor), Error> {
        self.replay_to(target, None).or_else(|_| self.replay_to(target, Some(records)))
    }

    /// Goes on to `end`, or as far as the files extend `tip`.
    pub(super) fn replay(
        &self,
        tip: &mut Snapshot,
        end: Position,
        records: Option<&Records>,
    ) -> Result<(), Error> {
        while tip.state.position() < end && tip.state.volume().rules.check().is_ok() {
            let (volume, from) = (Arc::clone(tip.state.volume()), tip.anchor());
            let cut = self.cut_of(&volume);
            let last = cut.map_or(end, |file| end.min(file.cut().position));
            let cut_block = cut.filter(|file| file.last_kept() == from).map(|it| it.block(&self.genesis.id));
            let ordered = self.blocks_after(&volume, from, records).take(last.since(from.position) as usize);
            for block in cut_block.into_iter().chain(ordered) {
                let (block, entries) = Run::open_one(block, &self.genesis.id);
                self.apply(Arc::make_mut(&mut tip.state), &block, &entries)?;
                tip.hash = block.hash;
                if tip.state.volume().number != volume.number {
                    break;
                }
            }
            if tip.anchor() == from {
                break;
            }
        }
        Ok(())
    }

    /// Whether the `records`, or without any the files, show that `block` is an ancestor of `tip`, whose state this is. `see` gets each
    /// block on the way.
    pub(super) fn leads(
        &self,
        state: &State,
        block: Anchor,
        tip: Anchor,
        records: Option<&Records>,
        mut see: impl FnMut(&Block),
    ) -> bool {
        let Some(volume) = state.volumes().rfind(|volume| volume.base < block.position) else { return false };
        let next = state.volumes().nth(volume.number as usize + 1);
        let end = next.map_or(tip, |next| Anchor { position: next.base, hash: next.parent.0 });
        let ordered_end = self.cut_of(volume).map_or(end, CutFile::last_kept);
        let has_the_next = |records: &Records| {
            records.read(volume.number, block.position.since(volume.base) + 1).next().is_some()
        };
        let mut reaches_the_end = || {
            self.blocks_after(volume, block, records).inspect(&mut see).any(|it| it.hash == ordered_end.hash)
        };
        [end, ordered_end].contains(&block) || records.is_none_or(has_the_next) && reaches_the_end()
    }

    /// The certified blocks of a volume that extend this one, with their positions for their heights.
    fn blocks_after(
        &self,
        volume: &Volume,
        Anchor { position, hash }: Anchor,
        records: Option<&Records>,
    ) -> impl Iterator<Item = Block> {
        let (height, base) = (position.since(volume.base), volume.base.0);
        let own = records.into_iter().flat_map(move |records| records.read(volume.number, height + 1));
        let own = Verified::new(&self.cluster_of(volume), (height, hash), own);
        let mut own = own.map(|record| record.to_block()).peekable();
        let stored = own.peek().is_none().then(|| self.read_stored(volume, position, Some(hash))).flatten();
        let stored = stored.into_iter().flat_map(|(_, blocks)| blocks).map_while(Result::ok);
        own.chain(stored).map(move |block| Block { height: base + block.height, ..block })
    }
}
