//! What a custodian on call wants to know.

use federation::{Amount, Digest, Position};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Alarm, Ceremony, Deposit, EpochView, Members, Motion, Replicas, Reserves, Status, SwitchOff, Transaction,
    Wait, Waits,
};

/// The alarms that are raised, and what they come to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alarms {
    /// The log position that this answer reflects. It is 0 until the gateway has caught up after its start.
    pub position: Position,
    /// False if this gateway could not show that the answer is the present.
    pub caught_up: bool,
    /// The most urgent first.
    pub items: Vec<Alarm>,
    /// The verdict.
    pub health: Health,
}

/// One verdict on the whole federation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// How well it is.
    pub level: HealthLevel,
    /// What matters most, in a few words.
    pub title: String,
    /// Why.
    pub cause: String,
    /// What to do about it.
    pub advice: String,
    /// What becomes of new requests at this gateway.
    pub requests: Intake,
    /// Why any are turned away.
    pub requests_reason: Option<String>,
    /// How many more signers may fail before some key cannot sign. Null if this gateway cannot tell.
    pub signer_margin: Option<i32>,
    /// The signers that are known to be absent, or unable to sign.
    pub missing_signers: Vec<String>,
    /// Those of them that run.
    #[serde(default)]
    pub unable_signers: Vec<String>,
    /// The signers that can sign, and are slow.
    #[serde(default)]
    pub slow_signers: Vec<String>,
    /// How long withdrawals wait: `now` in `/v1/waits`.
    pub wait: Option<Wait>,
}

/// How well the federation is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HealthLevel {
    /// This gateway has the present, and finds nothing wrong in it.
    Healthy,
    /// Something needs an operator, and can wait for working hours.
    Warning,
    /// Money has stopped moving, or is at risk.
    Critical,
    /// This gateway cannot tell.
    Unknown,
}

/// What becomes of new requests that their accounts can pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Intake {
    /// They are accepted.
    Accepted,
    /// Some are, and some are not.
    SomeTurnedAway,
    /// None is.
    TurnedAway,
    /// This gateway cannot tell.
    Unknown,
}

/// A sponsor that this gateway is configured to watch, by its own word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SponsorWallet {
    /// Its name in the configuration.
    pub name: String,
    /// Whether it can raise fees.
    pub state: SponsorState,
    /// Its confirmed coins. Null unless it is `ready` or `low`, as are the other figures.
    #[schema(value_type = Option<u64>)]
    pub balance: Option<Amount>,
    /// The balance below which it is low.
    #[schema(value_type = Option<u64>)]
    pub low_balance: Option<Amount>,
    /// What it has spent on fees.
    #[schema(value_type = Option<u64>)]
    pub spent: Option<Amount>,
    /// How many stuck transactions it cannot help.
    pub unhelped: Option<u64>,
}

/// Whether a sponsor can raise fees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SponsorState {
    /// It can.
    Ready,
    /// Its wallet needs money.
    Low,
    /// It is behind the log or the ledger.
    NotReady,
    /// No sponsor has answered at its address.
    Unreachable,
}

/// All that the dashboard shows. None of it is from unconfirmed blocks, except which signers are missing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The hash of the genesis file.
    pub federation_id: Digest,
    /// The log position that this answer reflects. It is 0 until the gateway has caught up after its start.
    pub position: Position,
    /// False if this gateway could not show that the answer is the present, or if the log stands still.
    pub caught_up: bool,
    /// The verdict.
    pub health: Health,
    /// The alarms, the most urgent first.
    pub alarms: Vec<Alarm>,
    /// The replicas, as of now.
    pub replicas: Replicas,
    /// The sponsors, as of now.
    pub sponsors: Vec<SponsorWallet>,
    /// The federation at `position`. Null if this gateway has started, and has no confirmed state yet.
    pub known: Option<KnownState>,
}

/// The federation at one confirmed block. It holds an address only if that block is the present.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KnownState {
    /// As `/v1/status`.
    pub status: Status,
    /// As `/v1/reserves`.
    pub reserves: Reserves,
    /// As `/v1/members`.
    pub members: Members,
    /// As `/v1/waits`.
    pub waits: Waits,
    /// Every activated epoch.
    pub epochs: Vec<EpochView>,
    /// The newest ceremony.
    pub ceremony: Ceremony,
    /// The open motions.
    pub motions: Vec<Motion>,
    /// Whether each operator may switch off. Empty unless `caught_up`.
    pub operators: Vec<Operator>,
    /// The oldest few held deposits. Empty until this gateway has first caught up.
    pub held: Vec<Deposit>,
    /// The oldest few stuck transactions.
    pub stuck: Vec<Transaction>,
    /// How many are stuck in all.
    pub stuck_count: u64,
}

/// What `/v1/members/{member}` says of a name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Operator {
    /// The name.
    pub name: String,
    /// Whether its signer and its replicas may be switched off.
    pub switch_off: SwitchOff,
    /// Why.
    pub switch_off_reason: String,
    /// Whether the signer alone may.
    pub signer_switch_off: SwitchOff,
}
