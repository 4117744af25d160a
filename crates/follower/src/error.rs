//! Why a follower cannot start, or has stopped.

use std::{fmt::Display, io, path::PathBuf};

use bulletin::Fork;
use federation::{Checkpoint, Digest, Position, cut::BadCut, rules::OtherRules, state::BadSnapshot};

use crate::{Doubt, cut::Arrival};

/// Every one of these ends the node.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("{}: {problem}", file.display())]
    File { file: PathBuf, problem: String },
    #[error("this release can go no further")]
    Rules(#[from] OtherRules),
    #[error("cannot start from snapshot {0}")]
    Snapshot(Checkpoint, #[source] BadSnapshot),
    #[error(transparent)]
    Cluster(#[from] bulletin::InvalidCluster),
    #[error("an address for a replica that has moved must be given under NAME or NAME@VOLUME, and not {0:?}")]
    Moved(String),
    #[error(transparent)]
    Fork(#[from] Fork),
    #[error("nothing can be confirmed: {0}")]
    Unconfirmed(Doubt),
    #[error("the bulletin does not answer, or its log stands still")]
    Unreachable,
    #[error("{0}")]
    Lacks(String),
    #[error(
        "cannot tell whether this is the present: that takes the word of {needed} replicas that vote, and {reached} gave it"
    )]
    Unproven { reached: usize, needed: usize },
    #[error(
        "wrong genesis file: its id is {0}, and the replicas that it names serve another federation. Or they have pruned its start, and it needs a bookmark or the archive beside it, and the file of any cut"
    )]
    Foreign(Digest),
    #[error(
        "no replica delivers block {1} of volume {0}. If they have pruned it, copy its file into the archive"
    )]
    Withheld(u64, u64),
    #[error("the log ends at position {end}, before {wanted}")]
    NotYetFinal { wanted: Position, end: Position },
    #[error(
        "this node's state differs from checkpoint {0}, which the committee signed; \
         its snapshots are deleted, so that a restart rebuilds it"
    )]
    Diverged(Checkpoint),
    #[error(
        "at position {0}, this node's state differs from the one that a threshold of members attest: it runs a faulty \
         build, or has bad memory. Its snapshots are deleted, so that a restart with a sound build rebuilds it"
    )]
    Outvoted(Position),
    #[error(
        "{0} offers no snapshot that the holders of this key have signed. Check that the key is the active one \
         and that this release has the rules in force, and try another replica. A key that is only minutes old may have signed none yet"
    )]
    NoBookmark(String),
    #[error(
        "the newest signed snapshot at {url} is of volume {volume}, which has ended, so no bookmark was saved. Try again \
         once the signers have signed a later one, which is normally seconds after an amendment, or try another replica"
    )]
    OldBookmark { url: String, volume: u64 },
    #[error("the archive is not known to be complete, although {saved} more volumes were saved:\n  {}", problems.join("\n  "))]
    Incomplete { saved: usize, problems: Vec<String> },
    #[error("this node must start anew")]
    Cut(#[from] Arrival),
    #[error(
        "this log has a cut, and {} is missing, refused, or of another cut. Put the right file there. A node that has taken the \
         wrong cut needs an empty data folder",
        .0.display()
    )]
    NoCutFile(PathBuf),
    #[error(
        "no snapshot here leads to block {0} of the cut's branch: the blocks between are not in the records, the cut's file or the archive. \
         Have a member add them with `custody cut check --config signer.toml`, give a node's --config, or copy the folder \
         `bookmarks` from a machine where the cut is installed"
    )]
    NoWayTo(Position),
    #[error(
        "a cut after block {last_kept} would undo confirmed blocks: your signer can prove that block {confirmed} was confirmed, and \
         the cut ends before it or is of another branch. Tell the others, and have the draft made at a stop that keeps that block"
    )]
    Undoes { last_kept: Position, confirmed: Position },
    #[error("{}: {bad}", file.display())]
    BadCut { file: PathBuf, bad: BadCut },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the follower has stopped")]
    Stopped,
}

impl Error {
    /// A problem with this file.
    pub fn file(file: impl Into<PathBuf>, problem: impl Display) -> Self {
        Self::File { file: file.into(), problem: problem.to_string() }
    }
}
