//! An append-only file of checksummed frames: `length (4) ‖ CRC-32 of length and payload (4) ‖ payload`.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};

const HEAD_BYTES: u64 = 8;

/// What a crash can leave behind.
#[derive(Clone, Copy, PartialEq)]
pub enum Torn {
    /// Each frame is synced before the next is written, so a bad one before a good one is damage.
    LastFrame,
    /// Anything after the last sync may have holes.
    Tail,
}

/// The writing end. After a failed write the node must stop, since the file may end in half a frame.
pub struct Frames {
    file: Arc<File>,
    length: u64,
}

impl Frames {
    /// Shows `visit` each frame with its offset, and cuts off what a crash left unfinished.
    pub fn open(
        path: &Path,
        torn: Torn,
        mut visit: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let file = Arc::new(File::options().read(true).append(true).create(true).open(path)?);
        let reader = Reader { length: file.metadata()?.len(), file: file.clone() };
        let mut length = 0;
        while let Some((payload, next)) = reader.read(length)? {
            let Some(payload) = payload else {
                ensure!(
                    torn == Torn::Tail || !matches!(reader.read(next)?, Some((Some(_), _))),
                    "it is damaged at byte {length}"
                );
                break;
            };
            visit(length, &payload).with_context(|| format!("at byte {length}"))?;
            length = next;
        }
        if length < reader.length {
            tracing::warn!(file = %path.display(), bytes = reader.length - length, "dropping an unfinished write");
            file.set_len(length)?;
        }
        // A killed predecessor may have written frames that it never synced, and we are about to serve them.
        file.sync_all()?;
        Ok(Self { file, length })
    }

    /// Returns the new frame's offset.
    pub fn append(&mut self, payload: &[u8]) -> io::Result<u64> {
        let size = u32::try_from(payload.len()).map_err(io::Error::other)?.to_le_bytes();
        let frame = [&size, &checksum(size, payload), payload].concat();
        self.file.write_all(&frame)?;
        self.length += frame.len() as u64;
        Ok(self.length - frame.len() as u64)
    }

    /// Sees the frames that have been written so far, and holds up no writer.
    pub fn reader(&self) -> Reader {
        Reader { file: self.file.clone(), length: self.length }
    }

    pub fn syncer(&self) -> Syncer {
        Syncer(self.file.clone())
    }
}

/// Makes what has been written durable, and holds up no writer.
pub struct Syncer(Arc<File>);

impl Syncer {
    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

pub struct Reader {
    file: Arc<File>,
    length: u64,
}

impl Reader {
    /// The payload of a frame that is known to be there, and the next frame's offset.
    pub fn frame(&self, offset: u64) -> anyhow::Result<(Vec<u8>, u64)> {
        let frame = self.read(offset)?.and_then(|(payload, next)| Some((payload?, next)));
        frame.with_context(|| format!("the file is damaged at byte {offset}"))
    }

    /// `None` if the file ends before the frame does, and no payload if the checksum is wrong.
    fn read(&self, offset: u64) -> io::Result<Option<(Option<Vec<u8>>, u64)>> {
        if offset + HEAD_BYTES > self.length {
            return Ok(None);
        }
        let mut head = [[0; 4]; 2];
        self.file.read_exact_at(head.as_flattened_mut(), offset)?;
        let [size, sum] = head;
        let next = offset + HEAD_BYTES + u64::from(u32::from_le_bytes(size));
        if next > self.length {
            return Ok(None);
        }
        let mut payload = vec![0; u32::from_le_bytes(size) as usize];
        self.file.read_exact_at(&mut payload, offset + HEAD_BYTES)?;
        Ok(Some(((checksum(size, &payload) == sum).then_some(payload), next)))
    }
}

/// Covers the length too, so that a run of zeros is not a frame.
fn checksum(size: [u8; 4], payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&size);
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reopen(path: &Path, torn: Torn) -> anyhow::Result<(Frames, Vec<Vec<u8>>)> {
        let mut seen = Vec::new();
        let frames = Frames::open(path, torn, |_, payload| {
            seen.push(payload.to_vec());
            Ok(())
        })?;
        Ok((frames, seen))
    }

    fn two_frames(path: &Path) -> Vec<u8> {
        let (mut frames, _) = reopen(path, Torn::LastFrame).unwrap();
        frames.append(b"first").unwrap();
        frames.append(b"second").unwrap();
        std::fs::read(path).unwrap()
    }

    #[test]
    fn a_write_torn_at_any_byte_costs_only_its_own_frame() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let whole = two_frames(file.path());
        for (cut, zeros) in (13..whole.len()).flat_map(|cut| [(cut, 0), (cut, 40)]) {
            std::fs::write(&file, [&whole[..cut], &vec![0; zeros]].concat()).unwrap();
            reopen(file.path(), Torn::LastFrame).unwrap().0.append(b"third").unwrap();
            assert_eq!(reopen(file.path(), Torn::LastFrame).unwrap().1, [b"first", b"third"]);
        }
    }

    #[test]
    fn damage_before_a_synced_frame_is_reported_and_not_cut_off() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut bytes = two_frames(file.path());
        bytes[10] ^= 1;
        std::fs::write(&file, &bytes).unwrap();
        assert!(reopen(file.path(), Torn::LastFrame).is_err());
        assert_eq!(std::fs::read(&file).unwrap(), bytes);
    }
}
