//! What a motion says. [`crate::governance`] counts its approvals and carries it out.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, Txid};
use serde::{Deserialize, Serialize};

use crate::{AddressNumber, Amendment, CeremonyId, Committee, Digest, Epoch, Height, Key, Timestamp};

/// What custodians vote on. Their signatures bind it to the federation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    /// The newest ceremony when the motion was made. The start of another voids it, and the activation of this one voids its approvals.
    pub ceremony: CeremonyId,
    /// The last moment at which it can be carried.
    pub expires: Timestamp,
    /// What it does.
    pub action: Action,
}

/// What a motion does. The order of the variants is part of the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Action {
    /// Starts a ceremony for the epoch after `parent`, which must be the active one.
    Rotate { parent: Epoch, committee: Arc<Committee> },
    /// Ends the running ceremony.
    Abort,
    /// Rewinds to `height`, the last settled block that is still on the ledger. The halt ends once the next is agreed.
    Resume { height: Height },
    /// Credits each of these held deposits to its account: all of them, or none.
    Release(Vec<(OutPoint, Key)>),
    /// Lets later payouts pass one that cannot be signed or mined: P4's one exception.
    Pass { txid: Txid },
    /// Stops waiting for a deposit that a deep reorganisation took away, and for all of ours that descends from it.
    /// Or it writes off a stuck move, with its deposits.
    Abandon { txid: Txid },
    /// Ends the volume, and opens the next with other replicas, parameters or rules. It may also start a ceremony.
    Amend(Arc<Amendment>),
    /// Moves money from the reserve to an account, such as a sponsor's. The credit seasons as a deposit's does.
    Disburse { account: Key, amount: Amount },
    /// Has every late deposit up to this height credited to the account that it names, as soon as it can be.
    ReleaseLate(Height),
    /// `ReleaseDust` before rules 5, without the address's number. Stored logs and states have it, and it is never carried now.
    ReleaseUnnumberedDust(Vec<(OutPoint, Amount, Epoch, Height, Key)>),
    /// Gives up for good a retired epoch's key, whose holders have not bequeathed it. Deposits to it are lost.
    Forfeit { epoch: Epoch },
    /// As `Release`, for held deposits of which the state has no record.
    ReleaseDust(Vec<Dust>),
}

/// A held deposit that the state has only counted, as the custodians state it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dust {
    /// Its name.
    pub outpoint: OutPoint,
    /// Its value.
    pub amount: Amount,
    /// The epoch of the address that it paid.
    pub epoch: Epoch,
    /// That address's number.
    pub number: AddressNumber,
    /// The height of its block.
    pub height: Height,
    /// The account to credit.
    pub account: Key,
}

impl Action {
    /// The committee that it starts a ceremony for.
    pub fn committee(&self) -> Option<&Arc<Committee>> {
        match self {
            Self::Rotate { committee, .. } => Some(committee),
            Self::Amend(amendment) => amendment.committee.as_ref(),
            _ => None,
        }
    }

    /// Whether it concerns who is in charge. The others concern money, and a halt voids them.
    pub fn is_about_succession(&self) -> bool {
        matches!(self, Self::Rotate { .. } | Self::Abort | Self::Amend(_))
    }
}

impl Motion {
    /// What approvals name it by.
    pub fn id(&self) -> Digest {
        Digest::of("custody/motion/v1", self)
    }
}
