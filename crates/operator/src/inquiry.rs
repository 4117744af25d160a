//! What became of one request, from the certified log itself. It answers where a gateway says `archived`.

use std::fmt;

use anyhow::Result;
use bitcoin::OutPoint;
use federation::{Event, Key, Planned, Position, RequestId, Sequence, withdrawals::MAX_CLOCK_LEAD_MS};
use follower::{Federation, Follower, Options, Update};
use serde::Serialize;

use crate::log::next_update;

/// What the log says of one account's id.
#[derive(Default, Serialize)]
pub struct Finding {
    /// The last block that was read.
    position: Position,
    /// The event that decided it. That holds the request, which may differ from the asker's if the id was used twice.
    decision: Option<Event>,
    /// Whether it can no longer be decided.
    expired: bool,
    /// The output that pays it, once that is planned.
    output: Option<OutPoint>,
}

/// Replays the log until the request is paid, refused or expired, or else up to the present.
pub async fn find(federation: &Federation, account: Key, id: RequestId) -> Result<Finding> {
    let mut follower = start_before(federation, id).await?;
    let mut found = Finding::default();
    loop {
        let update = next_update(&mut follower).await?;
        let caught_up = update.caught_up;
        found.take(update, account, id);
        if found.is_final() {
            return Ok(found);
        }
        if caught_up {
            follower.reach_present(|update| found.take(update, account, id)).await?;
            return Ok(found);
        }
    }
}

impl Finding {
    fn take(&mut self, Update { state, events, .. }: Update, account: Key, id: RequestId) {
        for event in events {
            if let (Event::Planned { transaction }, Some(sequence)) = (&event, self.sequence()) {
                self.output = self.output.or(output_of(transaction, sequence));
            } else if event.decided().is_some_and(|request| (request.account, request.id) == (account, id)) {
                self.decision = Some(event);
            }
        }
        self.position = state.position();
        self.expired = self.decision.is_none() && id.expired(state.now(), state.params());
    }

    /// Its number, if it was accepted as a withdrawal.
    fn sequence(&self) -> Option<Sequence> {
        if let Some(Event::Accepted { sequence, .. }) = self.decision { Some(sequence) } else { None }
    }

    fn is_final(&self) -> bool {
        self.expired || self.output.is_some() || self.decision.is_some() && self.sequence().is_none()
    }
}

/// Follows from the newest bookmark at which the id was still from the future, or else from genesis.
async fn start_before(federation: &Federation, id: RequestId) -> Result<Follower> {
    let start = |position| {
        Follower::start(federation, Options { no_later_than: Some(position), ..Options::default() })
    };
    for bookmark in federation.bookmarks()? {
        let follower = start(bookmark.position).await?;
        if follower.state().now() + MAX_CLOCK_LEAD_MS < id.time() {
            return Ok(follower);
        }
    }
    Ok(start(Position(0)).await?)
}

fn output_of(payout: &Planned, sequence: Sequence) -> Option<OutPoint> {
    let vout = payout.payments.iter().position(|payment| payment.sequence == sequence)?;
    Some(OutPoint::new(payout.txid, vout as u32))
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.decision {
            Some(Event::Refused { reason, .. }) => writeln!(f, "It was refused for good: {reason}.")?,
            Some(Event::Accepted { sequence, .. }) => {
                writeln!(f, "It was accepted, as withdrawal {sequence}.")?
            }
            Some(_) => writeln!(f, "It was accepted, as a transfer.")?,
            None if self.expired => writeln!(f, "It expired undecided, and will never be paid.")?,
            None => writeln!(f, "It is undecided at position {}, and may yet be paid.", self.position)?,
        }
        if let Some(request) = self.decision.as_ref().and_then(Event::decided) {
            writeln!(
                f,
                "That was a request for {} sat, to the script {:x}.",
                request.amount.to_sat(),
                request.script
            )?;
        }
        self.output.map_or(Ok(()), |output| writeln!(f, "Output {output} pays it."))
    }
}
