//! What became of one request, from the certified log itself. It answers where a gateway says `archived`.
//!
//! It goes back through the bookmarks to one from before the request, and then reads forward. Either way can cross a change of
//! rules, so one release leaves its `Place` for the other.

use std::{fmt, fs};

use anyhow::Result;
use bitcoin::OutPoint;
use federation::{
    Event, Key, Planned, Position, Request, RequestId, Sequence, withdrawals::MAX_CLOCK_LEAD_MS,
};
use follower::{Federation, Follower, Hash, Options, Update, snapshots::Snapshot};
use serde::{Deserialize, Serialize, Serializer};

use crate::log::next_update;
use crate::scratch::{Scratch, needs_another_release};

/// The file in the scratch folder that holds the [`Place`].
const PLACE: &str = "inquiry.json";

/// What the log says of one account's id.
#[derive(Default, Serialize)]
pub struct Finding {
    /// The last block that was read.
    position: Position,
    #[serde(skip)]
    hash: Option<Hash>,
    #[serde(serialize_with = "event_only")]
    decision: Option<Decision>,
    /// Whether it can no longer be decided.
    expired: bool,
    /// The output that pays it, once that is planned, or its last part.
    output: Option<OutPoint>,
    /// All the outputs, if it is paid in parts. Those are planned in one block.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    parts: Vec<OutPoint>,
}

/// It holds no [`Event`], since another release may have other ones.
#[derive(Serialize, Deserialize)]
struct Decision {
    /// The event that decided it. That holds the request, which may differ from the asker's if the id was used twice.
    event: serde_json::Value,
    /// Its number, if it was accepted as a withdrawal.
    sequence: Option<Sequence>,
    words: String,
}

/// How far an inquiry has come. Other releases read this.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Place {
    /// All bookmarks after this position are too new.
    Searching(Position),
    Reading {
        after: Position,
        decision: Option<Decision>,
    },
}

/// Replays the log until the request is paid, refused or expired, or else up to the present.
pub async fn find(
    mut federation: Federation,
    account: Key,
    id: RequestId,
    scratch: &mut Scratch,
) -> Result<Finding> {
    let mut place = Place::Searching(Position(u64::MAX));
    if let Some(folder) = scratch.path() {
        place = serde_json::from_slice(&fs::read(folder.join(PLACE))?)?;
        federation.borrow_unsigned_snapshots(folder);
    }
    let (mut after, decision) = match place {
        Place::Reading { after, decision } => (after, decision),
        Place::Searching(mut position) => {
            let outcome = go_back(&federation, id, &mut position);
            if needs_another_release(&outcome) {
                Place::Searching(position).leave(scratch)?;
            }
            outcome.map(|()| (position, None))?
        }
    };
    let options = Options { no_later_than: Some(after), ..Options::default() };
    let mut follower = Follower::start(&federation, options).await?;
    let mut found = Finding { decision, ..Finding::default() };
    let outcome = found.read(&mut follower, account, id).await;
    if needs_another_release(&outcome) {
        if let Some(hash) = found.hash {
            Snapshot { state: follower.state(), hash }.save(scratch.create()?)?;
            after = found.position;
        }
        Place::Reading { after, decision: found.decision.take() }.leave(scratch)?;
    }
    outcome.map(|()| found)
}

/// Moves `position` back to the newest bookmark at which the id was still from the future, or else to genesis.
fn go_back(federation: &Federation, id: RequestId, position: &mut Position) -> Result<()> {
    let (opening, limit) = (federation.opening_state()?, *position);
    for bookmark in federation.bookmarks()?.into_iter().filter(|it| it.position <= limit) {
        *position = bookmark.position;
        let state = federation.read_bookmark(bookmark, &opening)?;
        if state.is_some_and(|state| state.now() + MAX_CLOCK_LEAD_MS < id.time()) {
            return Ok(());
        }
    }
    *position = Position(0);
    Ok(())
}

impl Place {
    fn leave(&self, scratch: &mut Scratch) -> Result<()> {
        Ok(service::write_atomically(scratch.create()?.join(PLACE), serde_json::to_vec(self)?)?)
    }
}

impl Finding {
    async fn read(&mut self, follower: &mut Follower, account: Key, id: RequestId) -> Result<()> {
        loop {
            let update = next_update(follower).await?;
            let Update { caught_up, confirmed, .. } = update;
            self.take(update, account, id);
            if confirmed && self.is_final() {
                return Ok(());
            }
            if caught_up {
                return Ok(follower.reach_present(|update| self.take(update, account, id)).await?);
            }
        }
    }

    fn take(&mut self, Update { state, events, hash, .. }: Update, account: Key, id: RequestId) {
        for event in events {
            if let (Event::Planned { transaction }, Some(sequence)) = (&event, self.sequence()) {
                let output = output_of(transaction, sequence);
                self.parts.extend(output.filter(|_| transaction.part.is_some()));
                self.output = output.or(self.output);
            } else if let Some(request) = event.decided().filter(|it| (it.account, it.id) == (account, id)) {
                self.decision = Some(Decision::of(&event, request));
            }
        }
        (self.position, self.hash) = (state.position(), Some(hash));
        self.expired = self.decision.is_none() && id.expired(state.now(), state.params());
    }

    fn sequence(&self) -> Option<Sequence> {
        self.decision.as_ref()?.sequence
    }

    fn is_final(&self) -> bool {
        self.expired || self.output.is_some() || self.decision.is_some() && self.sequence().is_none()
    }
}

impl Decision {
    fn of(event: &Event, request: &Request) -> Self {
        let (verdict, sequence) = match event {
            Event::Refused { reason, .. } => (format!("refused for good: {reason}"), None),
            Event::Accepted { sequence, .. } => {
                (format!("accepted, as withdrawal {sequence}"), Some(*sequence))
            }
            Event::AddressOpened { number, .. } => {
                (format!("accepted, and opened address {}", number.0), None)
            }
            Event::Controlled { .. } => ("accepted, as a control of its account".into(), None),
            _ => ("accepted, as a transfer".into(), None),
        };
        let (sat, script) = (request.amount.to_sat(), &request.script);
        let words = format!("It was {verdict}.\nThat was a request for {sat} sat, to the script {script:x}.");
        Self { event: serde_json::to_value(event).expect("an event is plain data"), sequence, words }
    }
}

fn event_only<S: Serializer>(decision: &Option<Decision>, serializer: S) -> Result<S::Ok, S::Error> {
    decision.as_ref().map(|it| &it.event).serialize(serializer)
}

fn output_of(payout: &Planned, sequence: Sequence) -> Option<OutPoint> {
    let vout = payout.payments.iter().position(|payment| payment.sequence == sequence)?;
    Some(OutPoint::new(payout.txid, vout as u32))
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.decision {
            Some(decision) => writeln!(f, "{}", decision.words)?,
            None if self.expired => writeln!(f, "It expired undecided, and will never be paid.")?,
            None => writeln!(f, "It is undecided at position {}, and may yet be paid.", self.position)?,
        }
        self.parts.iter().try_for_each(|part| writeln!(f, "Output {part} pays part of it."))?;
        let whole = self.output.filter(|_| self.parts.is_empty());
        whole.map_or(Ok(()), |output| writeln!(f, "Output {output} pays it."))
    }
}
