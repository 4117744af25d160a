//! What a greedy member and a greedy account sign. Chaos and the simulator share it.

use std::sync::Arc;

use bitcoin::OutPoint;
use federation::{
    Amount, Checkpoint, Digest, Epoch, Height, KeyId, Request, RequestId, State, Statement, Timestamp,
    governance::{Action, Motion},
    settlement::{Chunk, Output, Report},
};
use rand::Rng;
use threshold::Secret;

/// About what one output takes in a chunk.
const OUTPUT_BYTES: usize = 42;
const SMALL_AMOUNT: Amount = Amount::from_sat(1_000);

/// A well-signed statement that is of no use to anyone. No two are alike, so none can be dropped as a repeat.
#[derive(Clone, Copy, Debug)]
pub enum Abuse {
    /// A chunk of about this many bytes, of a block that is still to come, so that it never grows stale.
    Junk(usize),
    /// A report from the future, with no block in it.
    Heartbeat,
    /// It costs whoever checks it the member's verification share.
    FalseShareProof,
    /// A key's proof, a checkpoint or a transaction's signatures, all made up.
    FalseClaim,
    /// A well-formed rotation that nobody else will approve. Half of them name the wrong parent, and are never kept.
    HopelessMotion,
    /// The approval of a motion that nobody has put.
    StrayApproval,
}

impl Abuse {
    /// Each with its name in reports. The junk's sizes lie on both sides of whatever a replica may call large.
    pub const ALL: [(&str, Self); 9] = [
        ("tiny-junk", Self::Junk(0)),
        ("small-junk", Self::Junk(1_800)),
        ("large-junk", Self::Junk(20_000)),
        ("huge-junk", Self::Junk(120_000)),
        ("heartbeats", Self::Heartbeat),
        ("false-share-proofs", Self::FalseShareProof),
        ("false-claims", Self::FalseClaim),
        ("hopeless-motions", Self::HopelessMotion),
        ("stray-approvals", Self::StrayApproval),
    ];

    /// The entry, signed with whichever of the member's two keys suits it. There is none before a key is active.
    pub fn entry(
        self,
        state: &State,
        identity: &Secret,
        custodian: &Secret,
        rng: &mut impl Rng,
    ) -> Option<Vec<u8>> {
        let author =
            if matches!(self, Self::HopelessMotion | Self::StrayApproval) { custodian } else { identity };
        Some(self.statement(state, author, rng)?.seal(state, author))
    }

    fn statement(self, state: &State, author: &Secret, rng: &mut impl Rng) -> Option<Statement> {
        let (active, ceremony) = (state.active()?, state.newest_ceremony().id);
        let anyones = &*active.committee.members.iter().find_map(|card| state.heard(&card.identity))?.report;
        let (far, digest) = (1_000_000 + u64::from(rng.r#gen::<u32>() >> 2), Digest(rng.r#gen()));
        Some(match self {
            Self::Junk(bytes) => {
                let (outpoint, amount) = (OutPoint::default(), Amount::ZERO);
                let output = Output {
                    outpoint,
                    amount,
                    key: KeyId(0),
                    memo: None,
                    flaw: federation::settlement::Flaw::None,
                };
                Statement::Chunk(Chunk { height: Height(far), outputs: vec![output; bytes / OUTPUT_BYTES] })
            }
            Self::Heartbeat => Statement::Report(Report {
                position: state.position() + far,
                blocks: Vec::new(),
                ..anyones.clone()
            }),
            Self::FalseShareProof => Statement::ShareProof {
                ceremony,
                observation: anyones.observation,
                proof: author.sign(&digest.0),
            },
            Self::FalseClaim => match rng.gen_range(0..3) {
                0 => Statement::KeyProof { ceremony, signature: author.sign(&digest.0) },
                1 => {
                    Statement::Checkpoint(Checkpoint { position: state.position() + far, bytes: far, digest })
                }
                _ => Statement::Signed {
                    timing: Default::default(),
                    number: state.vault().next_number(),
                    signatures: vec![author.sign(&digest.0)],
                },
            },
            Self::HopelessMotion => {
                let (parent, committee) = (Epoch(active.epoch.0 + far % 2), Arc::clone(&active.committee));
                let action = Action::Rotate { parent, committee };
                Statement::Propose(Motion { ceremony, expires: state.now() + far, action })
            }
            Self::StrayApproval => Statement::Approve(digest),
        })
    }
}

/// What keeps a request from being accepted, so that it costs its account nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It is refused.
    Overdraws,
    /// It is deferred, and so can be sent again for ever.
    FromTheFuture,
    /// It expires on its way, so a gateway waits for a decision that never comes.
    AboutToExpire,
    /// Nothing does. An account that is sometimes accepted might be forgiven the rest.
    None,
}

impl Flaw {
    /// A new request with this flaw, made at this time.
    pub fn request(self, state: &State, account: &Secret, now: Timestamp, rng: &mut impl Rng) -> Request {
        let (time, amount) = match self {
            Self::Overdraws => (now, Amount::MAX_MONEY),
            Self::FromTheFuture => (now + 3_600_000, SMALL_AMOUNT),
            Self::AboutToExpire => {
                (Timestamp(now.0 - state.params().request_lifetime_s * 1_000), SMALL_AMOUNT)
            }
            Self::None => (now, SMALL_AMOUNT),
        };
        let (id, script) = (RequestId::new(time, rng.r#gen()), ledger::sim::nobody().script_pubkey());
        Request { account: account.public().into(), id, amount, max_fee: None, script, terms: None }
    }

    /// The same as an entry.
    pub fn entry(self, state: &State, account: &Secret, now: Timestamp, rng: &mut impl Rng) -> Vec<u8> {
        let request = self.request(state, account, now, rng);
        request.seal(&account.sign(&request.message(state.id()).0))
    }
}
