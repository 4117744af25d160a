//! The points that are stamped, and the stages between them.

use serde::{Deserialize, Serialize};

/// Where something has got to. A stamp's subject, and its detail unless that is 0, are given after each group's first point.
/// What is not a number goes by its [`tag`](super::tag).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Point {
    /// A gateway has been sent a request. The subject is the request's id.
    Received,
    /// It sends the request to the replicas. The detail is its entry.
    PassedOn,
    /// It has news of the request for its client.
    Decided,

    /// A replica has been sent an entry, which is the subject.
    Arrived,
    /// The entry is in its queue.
    Admitted,
    /// It has put the entry in a proposal of its own.
    Chosen,

    /// A replica has made or been shown a proposal. The subject is the block's hash, and the detail its size.
    Proposed,
    /// It has a quorum's votes for the block.
    Notarized,
    /// It has the block as final.
    Final,
    /// A node of any role has read the block. From here on the detail is its position.
    Delivered,
    /// The node has applied it, with all that came at the same time.
    Applied,
    /// A signer has it on disk.
    Synced,

    /// A member is asked to sign a payout. The subject is the coordinator's identity plus its number for the session, and the
    /// detail is the transaction's number.
    Asked,
    /// The same, for any other transaction.
    AskedInBackground,
    /// It sends its answer. The detail is 1 if that is a refusal.
    Answered,

    /// A coordinator has the nonces for a session on a payout. The subject is its number for the session, and the detail is
    /// the transaction's.
    Opened,
    /// The same, for any other transaction.
    OpenedInBackground,
    /// It has all the answers. The detail is the identity of the member that came last.
    Collected,
    /// They add up to signatures.
    Signed,

    /// A signer hands a transaction to its Bitcoin node. The subject is the transaction's number.
    Submitted,
    /// The node has said that it has it.
    Taken,

    /// A member posts its dealing.
    Dealt,
    /// It posts its verdict on the others' dealings.
    Judged,
    /// It posts the proof of its share.
    Proved,
}

/// Each stage's name, and the points at which it begins and ends. One node stamps both, with the same subject.
pub const STAGES: [(&str, Point, Point); 13] = [
    ("intake", Point::Received, Point::PassedOn),
    ("decision", Point::PassedOn, Point::Decided),
    ("admission", Point::Arrived, Point::Admitted),
    ("proposal", Point::Admitted, Point::Chosen),
    ("votes", Point::Proposed, Point::Final),
    ("delivery", Point::Final, Point::Delivered),
    ("applying", Point::Delivered, Point::Applied),
    ("syncing", Point::Applied, Point::Synced),
    ("turn", Point::Asked, Point::Answered),
    ("signing", Point::Opened, Point::Signed),
    ("background_turn", Point::AskedInBackground, Point::Answered),
    ("background_signing", Point::OpenedInBackground, Point::Signed),
    ("submission", Point::Submitted, Point::Taken),
];
