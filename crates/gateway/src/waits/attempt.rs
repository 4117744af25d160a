//! One call with a withdrawal, as the waits see it.

use std::time::Instant;

use client::api::Problem;
use federation::{Request, State, Timestamp};
use parking_lot::Mutex;

use super::{
    WaitHistory,
    arrivals::{End, Id},
};
use crate::places::Name;

/// It ends when this is dropped, as when its client hangs up.
pub(crate) struct Attempt<'a> {
    waits: &'a Mutex<WaitHistory>,
    came: Instant,
    /// None for any other request.
    withdrawal: Option<(Id, Name)>,
    is_valid: bool,
    end: End,
}

impl<'a> Attempt<'a> {
    pub fn new(waits: &'a Mutex<WaitHistory>, came: Instant) -> Self {
        Self { waits, came, withdrawal: None, is_valid: false, end: End::Pending }
    }

    /// The call has been read.
    pub fn begin(&mut self, request: &Request, name: Name) {
        self.withdrawal = request.is_withdrawal().then_some(((request.account, request.id), name));
        self.is_valid = self
            .withdrawal
            .is_some_and(|(id, name)| self.waits.lock().arrivals.repeated(&id, &name, self.came));
    }

    /// Whether the waits must know if a request is valid that has met this problem unchecked. In a stall all do, and one
    /// that comes back is waiting. In a crowd, no forgery may make an account look as if it floods.
    pub fn needs_checking(&self, problem: &Problem) -> bool {
        let Some((id, name)) = self.withdrawal.filter(|_| !self.is_valid) else { return false };
        let arrivals = &self.waits.lock().arrivals;
        match arrivals.first_try(&name, self.came) {
            Some(_) => problem.code == "catching_up",
            None => problem.is_shed() && arrivals.would_prove_a_flood(&id, self.came),
        }
    }

    /// Its signature is good.
    pub fn is_signed(&mut self, request: &Request, state: &State) {
        let now = Timestamp(service::now_ms());
        let is_valid =
            |_: &_| !self.is_valid && !state.is_decided(request) && state.would_accept_at(request, now);
        if let Some((id, name)) = self.withdrawal.filter(is_valid) {
            self.waits.lock().arrivals.valid(id, name, self.came);
        }
    }

    pub fn end(mut self, problem: Option<&Problem>) {
        self.end = match problem {
            Some(it) if it.is_shed() => End::NoRoom,
            Some(it) if matches!(&*it.code, "catching_up" | "undecided" | "awaiting_signatures") => {
                End::Pending
            }
            _ => End::Answered,
        };
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if let Some((id, name)) = self.withdrawal {
            self.waits.lock().arrivals.left(id, name, (self.came, Instant::now()), self.end);
        }
    }
}
