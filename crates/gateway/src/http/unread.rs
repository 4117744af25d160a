//! Bounds the memory of answers that their clients have not read yet.
//!
//! A long answer waits here, and its connection takes a piece at a time. When they come to more than the budget, those
//! whose clients have been idle longest are dropped, and their connections closed. So a stranger who never reads can
//! neither fill the memory nor keep the room from others.

use std::{collections::BTreeMap, io, sync::Arc};

use axum::{
    body::{Body, Bytes, HttpBody, to_bytes},
    extract::State,
    http::header,
    response::Response,
};
use parking_lot::Mutex;

const BUDGET_BYTES: usize = 64 << 20;
/// A connection buffers about two of these.
const PIECE_BYTES: usize = 16 << 10;

/// The answers, in the order in which they were made or last read from.
#[derive(Default)]
pub(super) struct Unread {
    answers: BTreeMap<u64, Bytes>,
    bytes: usize,
    last_turn: u64,
}

impl Unread {
    /// Keeps an answer as the newest, even if it is longer than the budget, and gives its turn.
    fn put(&mut self, answer: Bytes) -> u64 {
        self.bytes += answer.len();
        while self.bytes > BUDGET_BYTES
            && let Some((_, idlest)) = self.answers.pop_first()
        {
            self.bytes -= idlest.len();
        }
        self.last_turn += 1;
        self.answers.insert(self.last_turn, answer);
        self.last_turn
    }

    fn take(&mut self, turn: u64) -> Option<Bytes> {
        self.answers.remove(&turn).inspect(|answer| self.bytes -= answer.len())
    }
}

/// One connection's way through its answer.
struct Pieces {
    unread: Arc<Mutex<Unread>>,
    turn: u64,
    sent: usize,
    length: usize,
}

impl Pieces {
    fn of(unread: Arc<Mutex<Unread>>, answer: Bytes) -> Self {
        let length = answer.len();
        let turn = unread.lock().put(answer);
        Self { unread, turn, sent: 0, length }
    }
}

impl Iterator for Pieces {
    type Item = io::Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.sent == self.length {
            return None;
        }
        let mut unread = self.unread.lock();
        let Some(answer) = unread.take(self.turn) else {
            return Some(Err(io::Error::other("the client left its answer unread")));
        };
        // A copy, since a slice would keep the whole answer alive.
        let piece = Bytes::copy_from_slice(&answer[self.sent..self.length.min(self.sent + PIECE_BYTES)]);
        (self.turn, self.sent) = (unread.put(answer), self.sent + piece.len());
        Some(Ok(piece))
    }
}

impl Drop for Pieces {
    fn drop(&mut self) {
        self.unread.lock().take(self.turn);
    }
}

/// Short answers pass as they are, and so do streams, which are made as they are read.
pub(super) async fn bound(State(unread): State<Arc<Mutex<Unread>>>, response: Response) -> Response {
    if response.body().size_hint().exact().is_none_or(|length| length <= PIECE_BYTES as u64) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let answer = to_bytes(body, usize::MAX).await.expect("a body of a known length is in memory");
    parts.headers.insert(header::CONTENT_LENGTH, answer.len().into());
    Response::from_parts(parts, Body::from_stream(futures::stream::iter(Pieces::of(unread, answer))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_that_nobody_reads_stay_within_the_budget_and_give_way_to_one_that_is_read() {
        let (unread, answer) = (Arc::<Mutex<Unread>>::default(), Bytes::from(vec![7; (1 << 20) + 1]));
        let ask = || Pieces::of(Arc::clone(&unread), answer.clone());
        let (mut idle, mut read) = (Vec::new(), Vec::new());
        for piece in ask() {
            read.extend(piece.unwrap());
            idle.extend([(); 10].map(|()| ask()));
            assert!(unread.lock().answers.values().map(Bytes::len).sum::<usize>() <= BUDGET_BYTES);
        }
        assert_eq!(read, answer);
        assert!(idle[0].next().unwrap().is_err());
        drop(idle);
        assert_eq!(unread.lock().bytes, 0);
    }
}
