//! A digest of all that one world's state machine was given, and of all that it did. `rules` compares it with the recording.

use std::{env, fs::OpenOptions, io::Write, thread};

use federation::{Digest, Event, State};

// It is off because only the test of the recording needs the digests, and that test sets it. The recording caught
// 1,082 of 1,209 mutants, and playing the tests again takes about 57 s of processor time
// (journal/34-pinning-the-rules.md).
/// Names the file to which each world adds a line when it ends: its test, and its digest. Without it nothing is hashed.
pub const PLAYED: &str = "PLAYED_HISTORIES";
/// The whole state is hashed after every block while it is smaller than this, and a larger one that much more seldom.
const STATE_BYTES_PER_BLOCK: usize = 10_000;

#[derive(Clone, Default)]
pub struct History {
    digest: Option<Digest>,
    blocks_to_next_state: usize,
}

impl History {
    pub fn add_block(&mut self, entries: &[Vec<u8>], events: &[Event], state: &State) {
        if env::var_os(PLAYED).is_none() {
            return;
        }
        let snapshot = if self.blocks_to_next_state == 0 { state.snapshot() } else { Vec::new() };
        self.blocks_to_next_state =
            self.blocks_to_next_state.checked_sub(1).unwrap_or(snapshot.len() / STATE_BYTES_PER_BLOCK);
        let bytes: Vec<&[u8]> = entries.iter().chain([&snapshot]).map(Vec::as_slice).collect();
        let bytes = threshold::tagged_hash("test/bytes", &bytes);
        self.digest = Some(Digest::of("test/history", &(self.digest, bytes, events)));
    }
}

impl Drop for History {
    fn drop(&mut self) {
        let (Some(path), Some(digest)) = (env::var_os(PLAYED), self.digest) else { return };
        let test = thread::current().name().expect("a test's threads take its name").to_owned();
        let mut file = OpenOptions::new().append(true).create(true).open(path).unwrap();
        // One write, so that the lines of tests that run at once do not mix.
        file.write_all(format!("{test} {digest}\n").as_bytes()).unwrap();
    }
}
