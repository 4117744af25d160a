//! Each node's link to the network: a bottleneck each way, which all its connections share.
//!
//! A direction of a link is a queue that drains at the link's capacity, and all we keep of it is the time at which
//! it will be empty. A connection puts a piece of its bytes into its sender's outgoing and its receiver's incoming
//! queue, and takes no more from the sender until that piece has left both. So busy connections share a link
//! evenly, and what does not fit waits in the sender's own buffers, as it does under TCP.
//!
//! A node's connections are spread over all the relay processes, so the queues lie in memory that these share.

use std::{
    fs::File,
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use memmap2::MmapRaw;
use serde::Serialize;

/// What an Ethernet frame of 1,500 bytes carries of a TCP stream, and what it takes besides.
pub(super) const PACKET_BYTES: usize = 1_448;
const HEADER_BYTES: usize = 66;
/// About what a router buffers. A queue grows beyond it only by one packet for each connection.
const QUEUE_NS: u64 = 50_000_000;
/// A piece takes this part of the room that is left in a queue, so pieces shrink as more connections get busy.
const PIECES_PER_QUEUE: u64 = 16;

/// What has crossed a node's link, without packet headers.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Traffic {
    /// From all other nodes together.
    pub received_bytes: u64,
    /// To them.
    pub sent_bytes: u64,
}

/// How many pieces of a node's traffic a cut has held, or a lag has delayed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hindered {
    pub(crate) received: u64,
    pub(crate) sent: u64,
}

/// One direction of a link.
#[repr(C)]
struct Queue {
    /// 0 is no limit.
    mbit_per_s: AtomicU64,
    empty_at_ns: AtomicU64,
    bytes: AtomicU64,
    hindered: AtomicU64,
}

impl Queue {
    fn piece_bytes(&self, now_ns: u64) -> Option<usize> {
        let mbit_per_s = Some(self.mbit_per_s.load(Relaxed)).filter(|mbit_per_s| *mbit_per_s > 0)?;
        let room_ns = QUEUE_NS.saturating_sub(self.empty_at_ns.load(Relaxed).saturating_sub(now_ns));
        Some(PACKET_BYTES.max((room_ns / PIECES_PER_QUEUE * mbit_per_s / 8_000) as usize))
    }

    /// Returns when the last of the bytes will have left.
    fn push(&self, bytes: usize, now_ns: u64) -> u64 {
        self.bytes.fetch_add(bytes as u64, Relaxed);
        let on_wire = (bytes + bytes.div_ceil(PACKET_BYTES) * HEADER_BYTES) as u64;
        let Some(takes_ns) = (on_wire * 8_000).checked_div(self.mbit_per_s.load(Relaxed)) else {
            return now_ns;
        };
        let after = |empty_at_ns: u64| empty_at_ns.max(now_ns) + takes_ns;
        after(self.empty_at_ns.update(Relaxed, Relaxed, after))
    }
}

#[repr(C)]
pub(super) struct Link {
    outgoing: Queue,
    incoming: Queue,
}

impl Link {
    /// `None` lifts the cap.
    pub(super) fn cap(&self, mbit_per_s: Option<u32>) {
        for queue in [&self.outgoing, &self.incoming] {
            queue.mbit_per_s.store(mbit_per_s.unwrap_or(0).into(), Relaxed);
        }
    }

    pub(super) fn traffic(&self) -> Traffic {
        Traffic {
            received_bytes: self.incoming.bytes.load(Relaxed),
            sent_bytes: self.outgoing.bytes.load(Relaxed),
        }
    }

    pub(super) fn hindered(&self) -> Hindered {
        Hindered {
            received: self.incoming.hindered.load(Relaxed),
            sent: self.outgoing.hindered.load(Relaxed),
        }
    }

    /// Counts a piece for `to` that a fault has met.
    pub(super) fn hinder(&self, to: &Self) {
        self.outgoing.hindered.fetch_add(1, Relaxed);
        to.incoming.hindered.fetch_add(1, Relaxed);
    }

    /// The most that one connection may send to `to` in its next piece, if either link has a cap.
    pub(super) fn piece_bytes(&self, to: &Self, now_ns: u64) -> Option<usize> {
        [&self.outgoing, &to.incoming].into_iter().filter_map(|queue| queue.piece_bytes(now_ns)).min()
    }

    /// Queues a piece, and returns how long it takes to get through both links.
    pub(super) fn send(&self, to: &Self, bytes: usize, now_ns: u64) -> Duration {
        // A replica reads its own log, and that does not leave its machine.
        if std::ptr::eq(self, to) {
            return Duration::ZERO;
        }
        Duration::from_nanos(self.outgoing.push(bytes, now_ns).max(to.incoming.push(bytes, now_ns)) - now_ns)
    }
}

/// Every node's link. They start without caps.
pub(super) struct Links {
    names: Vec<String>,
    memory: MmapRaw,
}

impl Links {
    /// All who map the same file, with the same names, share the links.
    pub(super) fn map(file: &File, names: Vec<String>) -> io::Result<Self> {
        file.set_len((names.len() * size_of::<Link>()) as u64)?;
        Ok(Self { names, memory: MmapRaw::map_raw(file)? })
    }

    #[allow(unsafe_code, reason = "safe Rust has no atomics that processes share")]
    pub(super) fn of(&self, name: &str) -> &Link {
        let index = self.names.iter().position(|it| it == name).expect("every node has a link");
        // SAFETY: the mapping is aligned to a page, holds a `Link` for each name, and lives as long as `self`.
        // A `Link` is nothing but atomic integers, so any bytes are valid and others may change them at any time.
        unsafe { &*self.memory.as_ptr().cast::<Link>().add(index) }
    }
}

#[cfg(test)]
mod tests {
    use std::{cmp::Reverse, collections::BinaryHeap};

    use super::*;

    /// Plays one second in which these connections always have more to send, through two mappings in turn.
    /// Returns what each sent, and the longest that a piece took.
    fn saturate(connections: &[(&str, &str)]) -> (Vec<usize>, Duration) {
        let (file, names) = (tempfile::tempfile().unwrap(), ["thin", "a", "b"].map(String::from));
        let mappings = [(); 2].map(|()| Links::map(&file, names.to_vec()).unwrap());
        mappings[0].of("thin").cap(Some(100));
        let mut turns: BinaryHeap<_> = (0..connections.len()).map(|index| Reverse((0, index))).collect();
        let (mut sent, mut longest) = (vec![0; connections.len()], Duration::ZERO);
        while let Some(Reverse((now_ns @ ..1_000_000_000, index))) = turns.pop() {
            let (links, (from, to)) = (&mappings[index % 2], connections[index]);
            let bytes = links.of(from).piece_bytes(links.of(to), now_ns).unwrap();
            let takes = links.of(from).send(links.of(to), bytes, now_ns);
            turns.push(Reverse((now_ns + takes.as_nanos() as u64, index)));
            (sent[index], longest) = (sent[index] + bytes, longest.max(takes));
        }
        (sent, longest)
    }

    #[test]
    fn connections_share_each_direction_of_a_link_evenly_behind_a_bounded_queue() {
        // 100 Mbit/s is 12.5 MB a second, less headers, plus what is still queued at the end.
        let full = 11_500_000..12_700_000;
        assert!(full.contains(&saturate(&[("a", "thin")]).0[0]));

        let crowd = [[("a", "thin"); 32], [("b", "thin"); 32], [("thin", "a"); 32]].concat();
        let (sent, longest) = saturate(&crowd);
        let (incoming, outgoing) = sent.split_at(64);
        assert!(full.contains(&incoming.iter().sum()) && full.contains(&outgoing.iter().sum()), "{sent:?}");
        assert!(incoming.iter().max().unwrap() < &(2 * incoming.iter().min().unwrap()), "{incoming:?}");
        assert!(longest < Duration::from_millis(60), "{longest:?}");
    }
}
