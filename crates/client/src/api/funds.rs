//! Balances, deposits, coins and transactions.

use bitcoin::{Amount, SignedAmount, Txid};
use federation::{
    AddressNumber, Epoch, Height, Key, PlanNumber, Position, State,
    books::{Holdings, Tally},
    deposits::HoldReason,
    epochs::EpochState,
    transaction::Part,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{AccountName, Orphaned};

/// A depositor's account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The log position that this answer reflects.
    pub position: Position,
    /// Its key.
    pub account: Key,
    /// What it holds. It is 0 for an unknown account.
    #[schema(value_type = u64)]
    pub balance: Amount,
    /// What it may withdraw now, fees included. A deposit counts once `seasoning_blocks` more blocks have settled.
    #[schema(value_type = u64)]
    pub available: Amount,
    /// The largest withdrawal that the outflow limit allows it now. Null if there is no limit.
    #[schema(value_type = Option<u64>)]
    pub outflow_room: Option<Amount>,
    /// Its policy, and all else that guards it.
    #[serde(flatten)]
    pub safeguards: super::Safeguards,
}

/// What became of a deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DepositStatus {
    /// Its account has it: at once, or after the custodians released it.
    Credited,
    /// It waits for the custodians.
    Held,
}

/// A payment to one of the federation's addresses, which has been in a settled block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deposit {
    /// Its transaction.
    #[schema(value_type = String)]
    pub txid: Txid,
    /// Its output.
    pub vout: u32,
    /// Its value.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// What has been taken off that. A held one pays when it is released, unless it lacks only a memo.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// The account in its memo, the owner of its address, or the one that it was released to.
    pub account: Option<Key>,
    /// The epoch of the address that it paid.
    pub epoch: Epoch,
    /// That address's number. It is 0 for the one that takes memos.
    #[serde(default)]
    pub number: AddressNumber,
    /// The height of the block in which it last settled.
    pub height: Height,
    /// Whether a deep reorganisation has taken that block away, and it has not settled again. A credit stands even so.
    pub orphaned: Orphaned,
    /// What became of it.
    pub status: DepositStatus,
    /// Why it is held.
    pub reason: Option<HoldReason>,
    /// Whether it is held, and the custodians could release it now.
    pub releasable: bool,
    /// Whether it was held before it was credited.
    pub released: bool,
    /// Whether it is held under a key that has been forfeited, so that it can never be released.
    #[serde(default)]
    pub lost: bool,
}

/// Which deposits to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DepositQuery {
    /// Lists only this account's: those that were credited to it, and held ones whose memo or address names it.
    pub account: Option<AccountName>,
    /// Lists only this transaction's.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$")]
    pub txid: Option<Txid>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// Lists only those with this status.
    pub status: Option<DepositStatus>,
    /// The most items to give: 1,000 by default, and never more.
    pub limit: Option<u32>,
    /// Takes an answer with `caught_up: false` rather than a 503. It is for operators, while the log stands still.
    pub allow_old: Option<bool>,
}

/// What the federation has against what it owes: `assets = liabilities + reserve`. It is covered in full only if
/// `shortfall`, `frozen_held` and `unattended` are 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reserves {
    /// The log position that this answer reflects.
    pub position: Position,
    /// False if this gateway could not show that the answer is the present.
    pub caught_up: bool,
    /// The coins, by epoch and state. The fees of transactions in flight are already taken off.
    pub coins: Vec<EpochCoins>,
    /// Their sum.
    #[schema(value_type = u64)]
    pub assets: Amount,
    /// The part of that which is young: credited, but not spent until `seasoning_blocks` more blocks have settled.
    pub young: Tally,
    /// Depositors' balances.
    #[schema(value_type = u64)]
    pub balances: Amount,
    /// Withdrawals that are accepted and not settled.
    pub unsettled: Tally,
    /// Payments that had settled, and that a deep reorganisation has undone. They are unpaid until the same payouts settle again.
    /// Their coins are no assets meanwhile, so they are not among the liabilities.
    #[serde(default)]
    pub undone: Tally,
    /// Held deposits.
    pub held: Tally,
    /// Deposits under forfeited keys, or in abandoned moves. They are neither assets nor liabilities, and `held` leaves them out.
    #[serde(default)]
    pub lost: Tally,
    /// The sum of `balances`, `unsettled` and `held`.
    #[schema(value_type = u64)]
    pub liabilities: Amount,
    /// What is the federation's own, and pays ledger fees.
    #[serde(with = "bitcoin::amount::serde::as_sat")]
    #[schema(value_type = i64)]
    pub reserve: SignedAmount,
    /// No sweep, disbursement or withdrawal that costs more than it pays may take the reserve below this.
    #[schema(value_type = u64)]
    pub reserve_floor: Amount,
    /// What the reserve needs above its floor to sweep every coin to a new key, at `max_fee_rate`.
    #[schema(value_type = u64)]
    pub sweep_cost: Amount,
    /// Whether the equation holds. Its two sides are kept apart.
    pub balanced: bool,
    /// What the figures above overstate, unless the deposits that a deep reorganisation took away come back: the
    /// coins that descend from them, and the withdrawals that were to be paid from those. A lost deposit that is still
    /// held is owed to nobody, so its part of `held` is taken off.
    #[schema(value_type = u64)]
    pub missing: Amount,
    /// Accepted withdrawals, or their parts, whose payouts a lost deposit has stranded. Paying into the reserve does not pay
    /// them, so `shortfall` can be 0 beside these. Only regtest allows so little seasoning.
    #[serde(default)]
    pub unpaid: Tally,
    /// What the figures above count on that only a retired key can spend, apart from held deposits.
    #[schema(value_type = u64)]
    pub frozen: Amount,
    /// The held deposits that only a retired key can spend, or one that is not activated yet. They turn no request away.
    #[schema(value_type = u64)]
    pub frozen_held: Amount,
    /// The coins under keys that are in service, but lack a threshold of members who can sign now.
    #[schema(value_type = u64)]
    pub unattended: Amount,
    /// What must be paid in to cover all that is owed: `missing` and `frozen` less `reserve`, or 0. While a key's bequest
    /// has failed, `frozen_held` counts too. Null while the federation is halted, as it does not know yet what is lost.
    #[schema(value_type = Option<u64>)]
    pub shortfall: Option<Amount>,
}

impl Reserves {
    /// What `/v1/reserves` says of this state.
    pub fn of(state: &State, caught_up: bool) -> Self {
        let books = state.books();
        let coins = books.coins.iter().map(|(&epoch, &holdings)| EpochCoins {
            epoch,
            state: state.epoch(epoch).map(|record| state.epoch_state(record)),
            holdings,
        });
        let undone = state.vault().flights().filter(|it| it.orphaned).flat_map(|it| &it.planned.payments);
        Self {
            position: state.position(),
            caught_up,
            coins: coins.collect(),
            assets: books.assets(),
            young: books.young(),
            balances: books.balances,
            unsettled: books.unsettled,
            undone: undone.map(|payment| payment.amount).collect(),
            held: books.held,
            lost: books.lost,
            liabilities: books.liabilities(),
            reserve: books.reserve,
            reserve_floor: state.params().reserve_floor,
            sweep_cost: state.sweep_cost(),
            balanced: books.is_balanced(),
            missing: books.missing,
            unpaid: books.unpaid,
            frozen: books.frozen,
            frozen_held: books.frozen_held,
            unattended: state.unattended(&books),
            shortfall: books.shortfall,
        }
    }
}

/// The coins under one epoch's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochCoins {
    /// The epoch.
    pub epoch: Epoch,
    /// Its state. Null if it has not been activated.
    pub state: Option<EpochState>,
    /// Its coins, by state.
    #[serde(flatten)]
    pub holdings: Holdings,
}

/// A transaction that is planned and not settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transaction {
    /// Its id.
    #[schema(value_type = String)]
    pub txid: Txid,
    /// Its place in planning order.
    pub number: PlanNumber,
    /// `payout`, `sweep`, `split`, `merge` or `move`; or `child`, if it was planned under rules 2.
    pub purpose: String,
    /// The epoch whose coins it spends.
    pub signer: Epoch,
    /// The epoch that gets its change.
    pub destination: Epoch,
    /// How many coins it spends.
    pub inputs: u64,
    /// The withdrawals that it pays.
    pub payments: Tally,
    /// What it pays the miner.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// The same for each virtual byte, rounded down.
    pub fee_rate: u64,
    /// The same for each 1,000 virtual bytes.
    pub fee_rate_kvb: u64,
    /// Its size once signed.
    pub vbytes: u64,
    /// How long ago it was planned.
    pub age_ms: u64,
    /// Whether it is a payout that most members have seen their ledger node take.
    pub broadcast: bool,
    /// Whether the custodians have let later payouts pass it.
    pub passed: bool,
    /// Whether it descends from a deposit that a deep reorganisation took away, and cannot be mined without it.
    /// That takes a `seasoning_blocks` below `reorg_memory_blocks`, which only regtest allows.
    pub stranded: bool,
    /// Whether most members see it in no block, and it pays less than the market or is overdue.
    pub stuck: bool,
    /// Whether it was `broadcast`, and most members now find it neither in a block nor in the mempool.
    pub evicted: bool,
    /// Its pay-to-anchor output, which anyone can spend to raise its fee. Null if it was planned under rules 2.
    pub hook: Option<u32>,
    /// Its place among the payouts of a withdrawal that is paid in parts.
    pub part: Option<Part>,
    /// Whether its signatures are on the log. Every payout's get there, and those of whatever else is stuck.
    pub signed: bool,
}
