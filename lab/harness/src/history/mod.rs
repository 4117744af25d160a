//! All that can be seen of a run from outside the nodes, as plain data.
//!
//! Times are Unix microseconds. The recorder moves the ledger's and the log's onto the clients' clock.

pub(crate) mod addresses;
pub(crate) mod ledger;
pub(crate) mod waits;

use std::{collections::HashSet, sync::Arc};

use bitcoin::{Block, OutPoint, Transaction, secp256k1::schnorr::Signature};
use federation::{
    Amount, Body, Entry, Event, Genesis, Height, Key, PlanNumber, Position, Request, Sequence, Statement,
    Uptime, accounts::Accounts,
};
use serde::{Deserialize, Serialize};

pub use self::{
    addresses::key_at,
    waits::{ENDLESS, Wait},
};

/// What clients sent and got back, the ledger's record and chain, and the log.
#[derive(Clone)]
pub struct History {
    /// The genesis file.
    pub genesis: Genesis,
    /// The opening balances.
    pub opening: Accounts,
    /// The log from genesis on, at least as far as everything else here. Empty blocks may be left out.
    pub log: Vec<LogBlock>,
    /// Every request that a client sent.
    pub exchanges: Vec<Exchange>,
    /// Balances that clients read.
    pub readings: Vec<Reading>,
    /// Deposits as gateways listed them.
    pub listings: Vec<Listing>,
    /// Some accounts' whole statements, from each gateway.
    pub statements: Vec<client::api::Statement>,
    /// The ledger's whole record, rejected transactions too. Each node's verdicts are in their order, and those of
    /// different nodes by their times.
    pub submissions: Vec<Submitted>,
    /// The best chain, by height from 0. It may end at any settled block.
    pub chain: Vec<Arc<Block>>,
    /// When the ledger had which tip.
    pub tips: Vec<(u64, Height)>,
    /// When the ledger's market was set to which rate. It is needed only for sponsors that go on without the log.
    pub markets: Vec<(u64, federation::FeeRate)>,
    /// How high the ledger had been by the time that blocks were settled.
    pub sightings: Vec<Sighting>,
    /// Signers' answers, where a build that traces nonces has told of them.
    pub nonce_uses: Vec<NonceUse>,
    /// What signers made of requests without a mandate, where a lying coordinator has told of it.
    pub baits: Vec<Bait>,
    /// The run has waited for every withdrawal before this one, so the ledger must have taken them.
    pub due: Sequence,
    /// The longest that an accepted withdrawal may wait for the ledger. `None` is for runs whose faults leave too
    /// few signers for so long that P4 sets no limit.
    pub max_wait_ms: Option<u64>,
}

/// P4's limit on a wait.
pub const MAX_WAIT_MS: u64 = 120_000;

/// One block of the log.
#[derive(Clone, Debug)]
pub struct LogBlock {
    /// Its height.
    pub position: Position,
    /// Its hash.
    pub hash: [u8; 32],
    /// When it was made. Outside the simulator, only its timestamp tells that.
    pub time_us: u64,
    /// Its timestamp, which is what the rules go by, however wrong the leaders' clocks are.
    pub stamp_us: u64,
    /// The log's running time, which the outflow limit refills by.
    pub uptime: Uptime,
    /// Its well-signed entries.
    pub entries: Vec<Entry>,
    /// What the state machine made of it. To the checker these are claims.
    pub events: Vec<Event>,
}

/// One request, with all that came back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// What was asked.
    pub request: Request,
    /// When it was due to be sent. Its wait runs from here, however late the client was.
    pub scheduled_us: u64,
    /// When it was first sent.
    pub sent_us: u64,
    /// When its client first returned, with a final answer or having given up.
    pub answered_us: u64,
    /// Every answer, in order.
    pub answers: Vec<Answer>,
}

/// What came of sending a request once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// 200.
    Accepted(Sequence),
    /// 422, with its code.
    Refused(String),
    /// 409.
    Conflict,
    /// 400, with its code.
    Invalid(String),
    /// 503, with its code.
    Undecided(String),
    /// The connection failed, or the gateway was silent.
    None,
}

impl Answer {
    /// Whether a client stops sending the request.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Undecided(_) | Self::None)
    }
}

/// A balance that a gateway gave.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Whose it is.
    pub account: Key,
    /// The position that the answer reflected.
    pub position: Position,
    /// The balance.
    pub balance: Amount,
}

/// One gateway's whole list of deposits.
#[derive(Clone, Debug)]
pub struct Listing {
    /// The gateway had reached this position before the list was read.
    pub position: Position,
    /// It started from a bookmark here, or else this is 0. Of earlier deposits it knows those that were still held.
    pub history_after: Position,
    /// Each deposit, and whether it was shown as credited.
    pub deposits: Vec<(OutPoint, bool)>,
}

/// One verdict of the ledger.
#[derive(Clone, Debug)]
pub struct Submitted {
    /// When it was given.
    pub time_us: u64,
    /// Who submitted the transaction.
    pub user: String,
    /// The transaction. Repeats share it.
    pub transaction: Arc<Transaction>,
    /// Whether the ledger took it.
    pub accepted: bool,
    /// The provider's node that gave it, if the miner did not.
    pub node: Option<Arc<str>>,
    /// How far off its time may be, which was read on another machine's clock.
    pub error_us: u64,
}

/// A client saw that a block was settled, and *then* asked the ledger for its tip.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// The settled block.
    pub settled: Height,
    /// The highest tip that the ledger had had until then.
    pub highest_tip: Height,
}

/// A signer's answer with one nonce.
#[derive(Clone, Debug)]
pub struct NonceUse {
    /// The signer.
    pub signer: String,
    /// The public nonce.
    pub nonce: Vec<u8>,
}

/// A signer's answer to a request that no log has planned.
#[derive(Clone, Debug)]
pub struct Bait {
    /// The signer's identity.
    pub signer: String,
    /// Whether it signed.
    pub is_signed: bool,
}

impl History {
    /// Every event, with its block.
    pub fn events(&self) -> impl Iterator<Item = (&LogBlock, &Event)> {
        self.log.iter().flat_map(|block| block.events.iter().map(move |event| (block, event)))
    }

    /// How far off the end of a wait may be, at most. It is 0 if the clients and all ledger nodes had one clock.
    pub fn clock_error_ms(&self) -> f64 {
        let began_us = self.exchanges.iter().map(|it| it.scheduled_us).min().unwrap_or(0);
        clock_error_us(&self.submissions, began_us) as f64 / 1e3
    }

    /// What members have put on the log as the signatures of each plan. A liar's may be junk.
    pub(crate) fn published(&self) -> impl Iterator<Item = (PlanNumber, &[Signature])> {
        self.log.iter().flat_map(|block| &block.entries).filter_map(|entry| match entry.body() {
            Body::Statement(Statement::Signed { number, signatures, .. }) => Some((*number, &signatures[..])),
            _ => None,
        })
    }
}

/// The widest bound of a first acceptance that may have come since `began_us`. The funding may be hours older than our first
/// reading of the ledger's clock, and ends no wait.
fn clock_error_us(record: &[Submitted], began_us: u64) -> u64 {
    let mut taken = HashSet::new();
    let firsts = record.iter().filter(|it| it.accepted && taken.insert(Arc::as_ptr(&it.transaction)));
    firsts.filter(|it| it.time_us + it.error_us >= began_us).map(|it| it.error_us).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use bitcoin::{absolute::LockTime, transaction::Version};

    use super::*;

    #[test]
    fn the_clocks_error_counts_only_what_can_end_a_wait() {
        let taken = |time_us, error_us| {
            let (input, output) = Default::default();
            let transaction =
                Arc::new(Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output });
            Submitted { time_us, user: "s1".into(), transaction, accepted: true, node: None, error_us }
        };
        let (funding, payout) = (taken(1_000, 500), taken(10_000, 3));
        let repeat = Submitted { time_us: 10_100, error_us: 40, ..payout.clone() };
        let record = [funding, payout, repeat];
        assert_eq!(clock_error_us(&record, 9_000), 3);
        assert_eq!(clock_error_us(&record, 1_400), 500, "by its bound, it may have come after the start");
    }
}
