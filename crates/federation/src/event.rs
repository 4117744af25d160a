//! What the state machine tells the world.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{Amount, BlockHash, OutPoint, Txid};
use serde::{Serialize, Serializer};
use utoipa::ToSchema;

use crate::{
    CeremonyId, Checkpoint, Digest, Epoch, Height, Key, PlanNumber, Planned, Purpose, Request, Sequence,
    coin::{Coin, Deposit},
    reasons::{AbortReason, Deferral, Exclusion, HoldReason, Refusal},
    transaction::{Part, Payment},
};

/// One thing that happened. Members are given by name. Entries that are junk or repeats cause none.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = EventPayload)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Event {
    /// A custodian's approval was counted. The first one is the proposal.
    MotionApproved { motion: Digest, custodian: String, approvals: usize },
    /// A motion has its approvals, and takes effect.
    MotionCarried { motion: Digest },
    /// A motion will never be carried: it cannot be put, or did not apply when it got its last approval.
    MotionFailed { motion: Digest, reason: String },
    /// An amendment, or the volume's size, has made this block the last of its volume. These parameters have changed, from the next block on.
    VolumeOpened {
        volume: u64,
        params: BTreeMap<String, u64>,
        /// Events of rules 2 lack this.
        #[schema(required = false)]
        by_size: bool,
    },

    /// A ceremony is open for dealings.
    CeremonyStarted { ceremony: CeremonyId, epoch: Epoch },
    /// A member's dealing is well formed.
    Dealt { ceremony: CeremonyId, member: String },
    /// A dealer will not be counted. It is still a shareholder.
    DealerExcluded { ceremony: CeremonyId, member: String, reason: Exclusion },
    /// Members check their shares. Late dealings are still taken.
    VerdictsOpened { ceremony: CeremonyId },
    /// A member complained of a good share.
    FalseComplaint { ceremony: CeremonyId, member: String },
    /// Some members have not found all their shares good, so dealers must put those shares in escrow.
    EscrowOpened { ceremony: CeremonyId },
    /// A dealer's escrow is well formed, and members will check it.
    Escrowed { ceremony: CeremonyId, member: String },
    /// The key is fixed, as that of these dealers, and must now be proven.
    ProvingOpened { ceremony: CeremonyId, dealers: Vec<String> },
    /// A member has proven its share.
    MemberReady { ceremony: CeremonyId, member: String },
    /// The committee has signed with the new key.
    KeyProven { ceremony: CeremonyId },
    /// The ceremony has ended without a key, and the old committee carries on.
    CeremonyAborted { ceremony: CeremonyId, reason: AbortReason, failed: Vec<String> },
    /// A key is active. Deposits to the one before are credited up to `last_grace_height` at least.
    Activated { epoch: Epoch, group_key: Key, last_grace_height: Option<Height> },
    /// The ledger was further on at the activation than the log knew, so deposits to this old epoch are credited for longer.
    GraceExtended { epoch: Epoch, last_grace_height: Height },
    /// Alarm: a member proved, once the key was fixed, that `dealer` gave it a bad share. An honest member has the
    /// right one from the dealer's escrow.
    DealerCheated { ceremony: CeremonyId, member: String, dealer: String },
    /// Nothing that was credited is left under this epoch's key. Its operators may leave once they have bequeathed it.
    Retired { epoch: Epoch },

    /// A ledger block is settled. The events that it causes follow.
    BlockSettled {
        height: Height,
        #[schema(value_type = String)]
        hash: BlockHash,
    },
    /// A deposit was credited to its account.
    DepositCredited { deposit: Deposit },
    /// A deposit under the reserve memo went to the reserve.
    ReserveFunded { deposit: Deposit },
    /// A deposit was not credited, and waits for the custodians.
    DepositHeld { deposit: Deposit, reason: HoldReason },
    /// A held deposit's coin has settled under a newer key.
    HeldMoved {
        #[schema(value_type = String)]
        deposit: OutPoint,
        epoch: Epoch,
    },
    /// The custodians credited a held deposit to `account`.
    DepositReleased { deposit: Deposit, account: Key },
    /// Alarm: the settled block at this height has left the ledger. Crediting and acceptance stop.
    Halted { height: Height },
    /// The custodians rewound settlement to this height.
    Resumed { height: Height },
    /// A payout, a deposit or another transaction that the rewind took away is in a settled block again. Nothing is
    /// credited or paid a second time.
    Resettled {
        #[schema(value_type = String)]
        txid: Txid,
        height: Height,
    },

    /// A member now votes to pause, or no longer does.
    PauseVoted { member: String, pause: bool },
    /// Alarm: enough members vote to pause, so no request is accepted.
    Paused { votes: usize },
    /// Too few members vote to pause now.
    Unpaused { votes: usize },

    /// A withdrawal is accepted, for good, and its account has paid `fee`, on top of the amount unless its terms include that. It is paid by `parts`
    /// payouts. If those are several, they are planned next. If it is one, `parts` is left out.
    Accepted {
        request: Request,
        sequence: Sequence,
        #[serde(skip_serializing_if = "is_one")]
        #[schema(required = false)]
        parts: u64,
        #[schema(value_type = u64)]
        fee: Amount,
    },
    /// A transfer is accepted, and `to` has its amount. Transfers have sequence numbers of their own.
    Transferred {
        request: Request,
        to: Key,
        sequence: Sequence,
        #[schema(value_type = u64)]
        fee: Amount,
    },
    /// A request is refused, for good. It has a `price` if that was above its `max_fee`.
    Refused {
        request: Request,
        reason: Refusal,
        #[schema(value_type = Option<u64>)]
        price: Option<Amount>,
    },
    /// A request is left undecided, and may be sent again.
    Deferred { request: Request, reason: Deferral },

    /// A transaction is fixed, and may be signed.
    Planned {
        #[serde(serialize_with = "outline")]
        #[schema(value_type = Outline)]
        transaction: Arc<Planned>,
    },
    /// Most members have seen their ledger take this payout.
    Broadcast {
        #[serde(serialize_with = "outline")]
        #[schema(value_type = Outline)]
        transaction: Arc<Planned>,
    },
    /// A planned transaction is in a settled block.
    Settled {
        #[serde(serialize_with = "outline")]
        #[schema(value_type = Outline)]
        transaction: Arc<Planned>,
        height: Height,
    },
    /// The custodians let later payouts pass this one.
    PayoutPassed {
        #[schema(value_type = String)]
        txid: Txid,
    },
    /// A coin is worth less than its fee. It is left under the old key, and charged to the reserve.
    CoinLeft { epoch: Epoch, coin: Coin },

    /// A threshold of members has taken the same snapshot, so a wiped node may start from it.
    CheckpointSigned { checkpoint: Checkpoint },

    /// The custodians moved this amount from the reserve to `account`.
    Disbursed {
        account: Key,
        #[schema(value_type = u64)]
        amount: Amount,
    },
    /// Members and custodians have cut the log, and so begun this term. The next volume opens with it.
    Cut { term: crate::Term },
    /// A request has opened the address with this `number`. Payments to it are credited to `owner`, under any key.
    AddressOpened {
        request: Request,
        owner: Key,
        number: crate::AddressNumber,
        #[schema(value_type = u64)]
        fee: Amount,
    },
    /// Addresses from this `number` on are opened at this `tip`. A payment to one of them is held unless its block is higher,
    /// or is at that very height and stamped after `time_s`. From rules 5 on, no stamp is after that.
    OpeningTip { number: crate::AddressNumber, tip: Height, time_s: u64 },

    /// The members of epoch `holders` are to reshare a retired epoch's key to those of epoch `heirs`.
    BequestStarted { epoch: Epoch, holders: Epoch, heirs: Epoch },
    /// That has failed, and will be tried again unless the key is forfeited.
    BequestFailed { epoch: Epoch, reason: AbortReason, failed: Vec<String> },
    /// The heirs have proven their shares, and sign for this key from now on. The `liars` were caught on the way.
    Inherited { epoch: Epoch, heirs: Epoch, liars: Vec<String> },
    /// The custodians have given up a retired epoch's key, and with it these transactions. Deposits to it are lost.
    Forfeited {
        epoch: Epoch,
        #[schema(value_type = Vec<String>)]
        cancelled: Vec<Txid>,
        /// What the reserve gets back: their costs, and those of the moves that had reached this key. Events of rules 3 lack this.
        #[schema(value_type = u64, required = false)]
        refund: Amount,
    },
    /// The custodians have given up a move that cannot be mined. Its deposits are lost, and the reserve gets its cost back.
    MoveAbandoned {
        #[schema(value_type = String)]
        txid: Txid,
        #[schema(value_type = u64)]
        refund: Amount,
    },

    /// Members have seen a transaction mined that pays an unopened address. Its txid starts with these 15 digits.
    /// What it pays to a number above `opened` is held, whoever opens that, and in whichever block it settles.
    PaidEarly { txid_prefix: String, opened: crate::AddressNumber },
    /// A coin that was left can pay for its sweep now. It is free again, and the reserve gets its value back.
    CoinRecovered { epoch: Epoch, coin: Coin },

    /// A request that a quorum has signed begins to wait for `delay_s`, and its account has paid `fee` for that.
    Announced {
        request: Request,
        delay_s: u64,
        #[schema(value_type = u64)]
        fee: Amount,
    },
    /// An account has changed its policy, frozen itself, cancelled a request or closed order numbers, as the `control` in
    /// the request's terms says. What that cancels is refused next.
    Controlled {
        request: Request,
        #[schema(value_type = u64)]
        fee: Amount,
    },
    /// A member now votes to pause these accounts, or no longer does.
    AccountPauseVoted { member: String, accounts: Vec<Key>, pause: bool },
    /// Enough members now vote to pause this account's payments, or too few do.
    AccountPaused { account: Key, paused: bool },
}

impl Event {
    /// The request that this event decides for good.
    pub fn decided(&self) -> Option<&Request> {
        match self {
            Self::Refused { request, .. } => Some(request),
            _ => self.accepted().map(|(request, ..)| request),
        }
    }

    /// The request that this event accepts, with its number among its kind, and its price. Controls all have number 0.
    pub fn accepted(&self) -> Option<(&Request, Sequence, Amount)> {
        match self {
            Self::Accepted { request, sequence, fee, .. }
            | Self::Transferred { request, sequence, fee, .. } => Some((request, *sequence, *fee)),
            Self::AddressOpened { request, number, fee, .. } => {
                Some((request, Sequence(number.0.into()), *fee))
            }
            Self::Controlled { request, fee } => Some((request, Sequence(0), *fee)),
            _ => None,
        }
    }
}

/// A transaction as events show it: its coins are counted, and not listed.
#[derive(Serialize, ToSchema)]
struct Outline {
    #[schema(value_type = String)]
    txid: Txid,
    number: PlanNumber,
    purpose: Purpose,
    signer: Epoch,
    destination: Epoch,
    inputs: usize,
    payments: Vec<Payment>,
    part: Option<Part>,
    change_outputs: usize,
    /// What its hook holds, which the reserve pays beside the fee. Events of rules 2 lack this.
    #[schema(value_type = u64, required = false)]
    hook: Amount,
    #[schema(value_type = u64)]
    fee: Amount,
    vbytes: u64,
}

fn is_one(count: &u64) -> bool {
    *count == 1
}

fn outline<S: Serializer>(planned: &Planned, to: S) -> Result<S::Ok, S::Error> {
    let outline = Outline {
        txid: planned.txid,
        number: planned.number,
        purpose: planned.purpose.clone(),
        signer: planned.signer,
        destination: planned.destination,
        inputs: planned.inputs.len(),
        payments: planned.payments.clone(),
        part: planned.part,
        change_outputs: planned.change.len(),
        hook: planned.cost() - planned.fee,
        fee: planned.fee,
        vbytes: planned.vbytes,
    };
    outline.serialize(to)
}
