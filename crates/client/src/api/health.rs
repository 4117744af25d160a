//! How the federation and its members are doing.

use bitcoin::{Amount, Network};
use federation::{
    CeremonyId, Digest, Epoch, Height, Key, Params, Position, Provider, Rules, Sequence, Timestamp,
    epochs::EpochState, providers::ProviderLoss, withdrawals::Deferral,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Rotation, Sweep};

/// The federation at a glance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The hash of the genesis file.
    pub federation_id: Digest,
    /// The version of the rules that the log runs under.
    pub rules: Rules,
    /// The log's current volume. Each amendment opens the next.
    pub volume: u64,
    /// The log position that this answer reflects.
    pub position: Position,
    /// The time of that position.
    pub time: Timestamp,
    /// This gateway knows what happened after this position: 0, or the bookmark that it started from.
    pub history_after: Position,
    /// False if this gateway could not show that the answer is the present: it lags, or the log or the members are out of reach.
    pub caught_up: bool,
    /// For how long no replica has shown this gateway a new block. Null unless that is 5 s or more.
    pub log_stalled_ms: Option<u64>,
    /// For how long the members have confirmed none of the later blocks. Null unless that is 3 s or more.
    pub unconfirmed_ms: Option<u64>,
    /// The ledger's network.
    #[schema(value_type = String)]
    pub network: Network,
    /// The active epoch. Null until the founding ceremony has ended.
    pub epoch: Option<Epoch>,
    /// Its address. Null unless `caught_up`, since an old one may have been replaced.
    pub deposit_address: Option<String>,
    /// The last settled block.
    pub settled_height: Height,
    /// The median of the members' tips.
    pub tip: Height,
    /// The median of the members' fee estimates, up to `max_fee_rate`, in satoshis per virtual byte and rounded down.
    pub fee_rate: u64,
    /// The same exactly, in satoshis per 1,000 virtual bytes.
    pub fee_rate_kvb: u64,
    /// What an account pays for each withdrawal.
    #[schema(value_type = u64)]
    pub withdrawal_fee: Amount,
    /// What would be taken off a deposit of `min_deposit` now. One that is large beside the vault pays more.
    #[schema(value_type = u64)]
    pub deposit_fee: Amount,
    /// Whether a deep reorganisation has stopped crediting and acceptance.
    pub halted: bool,
    /// Why no request is being accepted just now.
    pub deferral: Option<Deferral>,
    /// The members' votes to pause withdrawals and transfers.
    pub pause: Pause,
    /// How much of `params.outflow_limit` is left. Null if there is no limit.
    #[schema(value_type = Option<u64>)]
    pub outflow_left: Option<Amount>,
    /// How many withdrawals have been accepted.
    pub next_sequence: Sequence,
    /// The newest ceremony, which a motion must name.
    pub ceremony: CeremonyId,
    /// The rotation under way.
    pub rotation: Option<Rotation>,
    /// The old epochs that have not retired, oldest first.
    pub sweeps: Vec<Sweep>,
    /// The parameters, as amended.
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "known_params")]
    pub params: Params,
}

/// A gateway under later rules may have more, and a client must go on working with it.
fn known_params<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Params, D::Error> {
    let (mut given, known) = (serde_json::Map::deserialize(from)?, serde_json::json!(Params::default()));
    given.retain(|name, _| known.get(name).is_some());
    serde_json::from_value(given.into()).map_err(serde::de::Error::custom)
}

/// How the vote to pause stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pause {
    /// Whether withdrawals and transfers are paused.
    pub paused: bool,
    /// The members that vote for it.
    pub votes: Vec<String>,
    /// How many it takes. Null until the founding ceremony has ended.
    pub votes_needed: Option<usize>,
    /// The accounts that are paused by name.
    #[serde(default)]
    pub accounts: Vec<Key>,
}

impl Pause {
    /// As this state has it.
    pub fn of(state: &federation::State) -> Self {
        let votes = state.pause_voters().map(|card| card.name.clone()).collect();
        let accounts = state.account_pauses().paused.iter().copied().collect();
        Self { paused: state.is_paused(), votes, votes_needed: state.votes_to_pause(), accounts }
    }
}

impl std::fmt::Display for Pause {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let state = if self.paused { "Withdrawals and transfers are PAUSED" } else { "Not paused" };
        let votes = if self.votes.is_empty() { "none".into() } else { self.votes.join(", ") };
        write!(
            f,
            "{state}. Votes to pause, of which it takes {}: {votes}.",
            self.votes_needed.unwrap_or_default()
        )?;
        match self.accounts.len() {
            0 => Ok(()),
            count => write!(f, " Accounts that are PAUSED by name: {count}."),
        }
    }
}

/// The signers, and the keys that depend on them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Members {
    /// The log position that this answer reflects.
    pub position: Position,
    /// False if this gateway could not show that the answer is the present.
    pub caught_up: bool,
    /// True if it is from blocks that the members have not confirmed. Those, and this position, may never count.
    pub unconfirmed: bool,
    /// Every signer that has been in an epoch, or is in the running ceremony.
    pub items: Vec<Member>,
    /// Every key that has not retired, oldest first.
    pub keys: Vec<KeyMargin>,
    /// What the loss of each provider would do.
    #[serde(default)]
    pub providers: Vec<ProviderLoss>,
}

/// One signer, as the log knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    /// The log position that this answer reflects.
    pub position: Position,
    /// The name on its newest card.
    pub name: String,
    /// The key that signs its entries.
    pub identity: Key,
    /// Where other signers reach it.
    pub endpoint: String,
    /// Who hosts it, if its card says.
    pub provider: Option<Provider>,
    /// The unretired epochs that it is a member of.
    pub epochs: Vec<Epoch>,
    /// Those in which it has proven its share.
    pub proven: Vec<Epoch>,
    /// Those for which it can sign now: it is also present, answers polls, and says that it holds the share, that its peers
    /// reach it, and that its ledger node keeps up.
    pub able: Vec<Epoch>,
    /// Why it cannot sign for the first of its other `epochs`, if it has any.
    #[serde(default)]
    pub trouble: Option<Trouble>,
    /// What makes it slow, if it is.
    pub slow: Option<Slow>,
    /// What is most wrong with it, if anything.
    pub problem: Option<NodeProblem>,
    /// The retired epochs whose keys it has yet to hand on.
    #[serde(default)]
    pub bequeaths: Vec<Epoch>,
    /// The able members that it has said for some seconds to have no link to it.
    #[serde(default)]
    pub no_link_from: Vec<String>,
    /// Whether it is in the running ceremony.
    pub in_ceremony: bool,
    /// Whether it has reported within `presence_ms`, and its state does not differ.
    pub present: bool,
    /// Whether it last attested another state than this gateway has.
    pub state_differs: bool,
    /// The version of the rules that it last reported.
    pub rules: Option<Rules>,
    /// How long ago it last reported.
    pub last_report_age_ms: Option<u64>,
    /// The height of its ledger node then.
    pub tip: Option<Height>,
    /// Its log position then.
    pub log_position: Option<Position>,
    /// The replicas that its operator runs too, to judge by their names and hosts.
    pub replicas: Vec<String>,
    /// Whether its operator may switch off the signer and those replicas.
    pub switch_off: SwitchOff,
    /// Why.
    pub switch_off_reason: String,
    /// Whether the signer alone may be switched off.
    pub signer_switch_off: SwitchOff,
    /// Why.
    pub signer_switch_off_reason: String,
}

/// What makes a node slow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Slow {
    /// As a clause.
    pub cause: String,
    /// The longest recent delay, or at least so much.
    pub delay_ms: u64,
}

impl std::fmt::Display for Slow {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} ({})", self.cause, crate::words::delay(self.delay_ms))
    }
}

/// What is wrong with a signer or a replica, in words for an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeProblem {
    /// It is critical if the node is of no use now.
    pub severity: Severity,
    /// In a word or two.
    pub title: String,
    /// A clause that says more, or nothing.
    pub detail: String,
}

/// Why a member cannot sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    /// It answers no poll.
    Absent,
    /// It runs, and has not reported within `presence_ms`.
    Unreported,
    /// It runs, and has not caught up with the log.
    Starting,
    /// It attests another state than this gateway has.
    StateDiffers,
    /// It has not proven its share.
    Unproven,
    /// It lacks its share.
    NoShare,
    /// No more than half of the members that run have a link to it.
    Unreached,
    /// Its ledger node is down, behind or on another chain.
    Ledger,
    /// It does not say.
    #[serde(other)]
    Other,
}

/// Whether a node may be switched off, if all the others stay as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SwitchOff {
    /// Yes: every epoch that it was in has retired, and no replica goes with it.
    ForGood,
    /// For maintenance: its keys can sign and the log can grow without it, but it must come back.
    Briefly,
    /// No: a key, a ceremony or the log depends on it.
    No,
}

/// How close a key is to being unable to sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyMargin {
    /// The key's epoch.
    pub epoch: Epoch,
    /// Where that is in its life.
    pub state: EpochState,
    /// How many members it has.
    pub members: u16,
    /// How many it takes to sign.
    pub threshold: u16,
    /// How many can sign now.
    pub able: u16,
    /// How many more failures it can stand, so that one member is left with links to a threshold. Below zero, it cannot sign.
    pub margin: i32,
    /// The members that are not able.
    pub missing: Vec<String>,
}

/// A replica that has been removed, and is still needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Leaving {
    /// Its name.
    pub name: String,
    /// Its client address.
    pub address: String,
    /// What it waits for.
    pub reason: String,
}

/// The log's replicas, by their own signed word to this gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Replicas {
    /// This gateway's position, or 0 until it has caught up after its start. The rest is as of now.
    pub position: Position,
    /// Every replica of the current volume, leaders first.
    pub items: Vec<Replica>,
    /// The names of those that amendments have removed, and that may be switched off for good. One whose name has
    /// passed to another replica is listed as `name@address`, with its client address.
    pub former: Vec<String>,
    /// Those that have been removed, and may go only briefly, since they may hold the last copies of a finished volume,
    /// or an open motion adds them again.
    pub leaving: Vec<Leaving>,
    /// Which finished volumes too few of them hold, if any: the message of the alarm of this name.
    #[serde(default)]
    pub history_at_risk: Option<String>,
    /// The oldest finished volume that too few of them say now that they hold, if any. No signer may then leave for good.
    #[serde(default)]
    pub history_unproven: Option<String>,
    /// How many are voting.
    pub voting: u16,
    /// How many must, for the log to grow.
    pub needed: u16,
    /// How many more may fail, so that enough are left that all have links to one another. Below zero, the log stands still or this gateway is cut off.
    pub margin: i32,
}

/// One replica of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Replica {
    /// The name on its card.
    pub name: String,
    /// Its client address there.
    pub address: String,
    /// Who hosts it, if its card says.
    pub provider: Option<Provider>,
    /// Whether it answers this gateway.
    pub reachable: bool,
    /// Whether it says that it votes, and has just seen the log grow, or would have but for slow replicas.
    pub voting: bool,
    /// What makes it slow, if it is.
    pub slow: Option<Slow>,
    /// What is most wrong with it, if anything.
    pub problem: Option<NodeProblem>,
    /// How long this gateway has not seen it voting. It is 0 while it votes.
    pub idle_ms: u64,
    /// Whom it says it must hear from before it votes, since it cannot tell whether its disk is old: replicas by name, and `signer NAME`,
    /// or `signer NAME (ahead)` if that one claims blocks that the replica lacks, or `signer NAME (unsure)` if it cannot deny any.
    pub waits_for: Vec<String>,
    /// The other voting replicas that it has no link to, while it votes. Neither can vote for the other's blocks.
    pub no_link_to: Vec<String>,
    /// Whether it may be switched off. It is never `for_good`.
    pub switch_off: SwitchOff,
    /// Why.
    pub switch_off_reason: String,
}

/// Something that an operator should look at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alarm {
    /// A stable name, such as `log_stalled`. The runbook has an entry for each.
    pub code: String,
    /// How urgent it is.
    pub severity: Severity,
    /// What is wrong, in a sentence.
    pub message: String,
    /// The same in a few words.
    pub title: String,
    /// The first thing to do about it.
    pub advice: String,
}

/// How urgent an alarm is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Money has stopped moving, or is at risk.
    Critical,
    /// It can wait for working hours.
    Warning,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_skips_the_parameters_of_later_rules() {
        let params = Params { grace_blocks: 77, ..Params::default() };
        let mut later = serde_json::json!(params);
        later["novelty"] = 1.into();
        assert_eq!(known_params(later).unwrap(), params);
    }
}
