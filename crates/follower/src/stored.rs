//! Reading a volume from the files beside the genesis file: a [cut](crate::cut)'s, or the [archive](crate::archive)'s.

use std::{
    iter,
    path::{Path, PathBuf},
};

use bulletin::{
    Block, Cluster, Hash,
    export::{self, Blocks, Part},
};
use federation::{Position, Volume};

use crate::{Error, Federation, anchor::Anchor};

impl Federation {
    /// An export of this volume that begins at this height or earlier. A cut's comes first, since it may have dropped the archive's.
    pub fn stored(&self, volume: &Volume, from: u64) -> Option<Part> {
        let in_a_cut = self.in_a_cut(volume, from);
        in_a_cut.or_else(|| Some(self.archive_path(volume)).filter(|path| path.exists()).map(Part::whole))
    }

    /// The same, in the cuts' files alone. It touches no disk.
    pub fn in_a_cut(&self, volume: &Volume, from: u64) -> Option<Part> {
        self.cuts.iter().find_map(|file| file.part(&volume.namespace.0, from)).cloned()
    }

    /// Where in this file the volume is.
    pub(crate) fn part_in(&self, volume: &Volume, path: &Path) -> Part {
        self.in_a_cut(volume, 1).filter(|part| part.path == path).unwrap_or_else(|| Part::whole(path))
    }

    /// The archive's file, unless it is known to end elsewhere than its volume. A first replay has yet to find that end.
    fn spare_for(&self, volume: &Volume) -> Option<Part> {
        match self.ordered_end(volume) {
            Some(_) => self.fitting_archive_file(volume).map(|(_, part)| part),
            None => Some(Part::whole(self.archive_path(volume))),
        }
    }

    /// The file that has the volume's blocks after this position, and those blocks. The hash there is checked, unless it is `None` or
    /// the base's. The iterator blocks, and must not be used after an error.
    pub(crate) fn read_stored(
        &self,
        volume: &Volume,
        after: Position,
        hash: Option<Hash>,
    ) -> Option<(PathBuf, impl Iterator<Item = Result<Block, Error>> + use<>)> {
        let height = after.since(volume.base);
        let part = self.stored(volume, height.saturating_add(1))?;
        let check = move |block: Block| match hash.filter(|_| height > 0 && block.height - 1 == height) {
            Some(hash) => Ok(Anchor { position: after, hash }.check(block.parent).map(|()| block)?),
            None => Ok(block),
        };
        let (federation, own, first) = (self.clone(), volume.clone(), part.path.clone());
        let spare = move || federation.spare_for(&own).filter(|it| it.path != first);
        let (path, blocks) = (
            part.path.clone(),
            blocks_with_a_spare(self.cluster_of(volume), part, spare, height.saturating_add(1)),
        );
        Some((path, blocks.map(move |block| block.and_then(check))))
    }
}

/// The [blocks] of one export, and from its first fault on those of the `spare`, if that goes on from there. It is looked for
/// only then, since its storage may hang.
fn blocks_with_a_spare(
    cluster: Cluster,
    part: Part,
    spare: impl FnOnce() -> Option<Part>,
    mut from: u64,
) -> impl Iterator<Item = Result<Block, Error>> {
    let (mut source, mut spare, mut last_hash) = (blocks(cluster.clone(), part, from), Some(spare), None);
    iter::from_fn(move || {
        let mut next = source.next()?;
        if let Some(spare) = spare.take_if(|_| next.is_err()).and_then(|find| find()) {
            source = blocks(cluster.clone(), spare, from);
            let goes_on = |block: &Block| last_hash.is_none_or(|hash| block.parent == hash);
            next = source.next().and_then(Result::ok).filter(goes_on).map_or(next, Ok);
        }
        (from, last_hash) = (from.saturating_add(1), next.as_ref().ok().map(|block| block.hash));
        Some(next)
    })
}

/// An export's verified blocks from this height on. Nothing is read until the first is asked for.
pub(crate) fn blocks(cluster: Cluster, part: Part, from: u64) -> impl Iterator<Item = Result<Block, Error>> {
    let path = part.path.clone();
    let open = move || {
        let mut blocks = Blocks::new(&cluster, part.open()?)?;
        blocks.pass_over(from - 1)?;
        Ok::<_, export::Error>(blocks)
    };
    let blocks = iter::once_with(open).flat_map(|opened| {
        let (blocks, fault) =
            opened.map_or_else(|error| (None, Some(Err(error))), |blocks| (Some(blocks), None));
        blocks.into_iter().flatten().chain(fault)
    });
    blocks.zip(from..=u64::MAX).map(move |(block, height)| match block {
        Ok(block) if block.height == height => Ok(block),
        Ok(_) => Err(Error::file(&path, "it lacks the start of its volume")),
        Err(error) => Err(Error::file(&path, error)),
    })
}
