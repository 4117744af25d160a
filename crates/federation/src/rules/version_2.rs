//! Takes over a snapshot that version 2 of the rules has left. It must accept every one, since the vote is final by then.
//!
//! Each type here is read as version 2 wrote it, and is written as today's type of that name is read. So a field that
//! has gone is only read, and a new one is only written. Types that have not changed are today's own.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{Amount, BlockHash, Network, OutPoint, Txid};
use serde::{Deserialize, Serialize};
use threshold::{
    MemberIndex, MemberSet,
    keygen::{Dealing, Escrow},
};

use crate::{
    AddressNumber, Digest, Epoch, FeeRate, Height, Key, Params, PlanNumber, Position, Purpose, Rules,
    Sequence, Timestamp, Uptime, Volume,
    accounts::FIRST_FOUNDER,
    attestation::Attestations,
    basis::RecentBlocks,
    books::Tally,
    ceremony::{Exclusion, Findings, Phase},
    checkpoints::Checkpoints,
    decided::Decided,
    deposits::{HoldReason, Place},
    drain::Highs,
    epochs::Epochs,
    governance::Motions,
    outflow::Outflow,
    pause::Pause,
    settlement::{Chunk, Heard, Observation, Summary},
    sheets::{Fate, Mark, Sheet, SheetName, Vouched},
    transaction::Payment,
    vault::Published,
};

/// The snapshot in today's encoding, unless it is damaged.
pub(crate) fn convert(snapshot: &[u8]) -> Option<Vec<u8>> {
    let Ok((mut state, [])) = postcard::take_from_bytes::<State>(snapshot) else { return None };
    state.params = named(state.old_params)?;
    state.params.min_deposit = state.params.min_deposit.max(state.params.least_min_deposit());
    state.params.grace_margin_s = Params::least_grace_margin_s(state.network);
    state.idleness.busy_at = state.clocks.2;
    state.refine_fee_rates();
    state.forget_votes_on_blocks();
    if state.network != Network::Regtest {
        state.raise_seasoning();
    }
    let no_pages = Vec::<Digest>::new();
    Some(crate::encode(&(state.rules, no_pages, &state)))
}

/// The parameters, in their order. Today's further ones take the defaults that an old genesis file gets.
const PARAMS: &str = "start_height confirmation_depth grace_blocks reorg_memory_blocks seasoning_blocks \
    block_interval_ms block_vbytes min_deposit withdrawal_fee fee_cover_percent reserve_floor outflow_limit \
    outflow_window_s min_fee_rate max_fee_rate fee_patience_blocks batch_interval_ms phase_deadline_ms \
    max_key_age_days request_lifetime_s liquidity_patience_ms presence_ms max_backlog_ms max_backlog pool_coins \
    max_coins snapshot_interval log_bytes_per_s";

fn named(values: [u64; 28]) -> Option<Params> {
    let field = |(name, value): (&str, u64)| Some((name.into(), i64::try_from(value).ok()?.into()));
    PARAMS.split(' ').zip(values).map(field).collect::<Option<toml::Table>>()?.try_into().ok()
}

impl State {
    /// They were whole satoshis per virtual byte. The reports in proofs stay as they are, since they are signed.
    fn refine_fee_rates(&mut self) {
        let refine = |rate: &mut FeeRate| *rate = FeeRate::per_vb(rate.kvb());
        let refine_observed = |seen: &mut Observation| seen.fee_rate.iter_mut().for_each(refine);
        refine(&mut self.settlement.fee_rate);
        self.settlement.is_rate_known = true;
        self.priced_at.iter_mut().for_each(|(rate, _)| refine(rate));
        self.ceremonies.iter_mut().flat_map(|it| it.ready.values_mut()).for_each(refine_observed);
        for heard in self.settlement.reports.values_mut() {
            refine_observed(&mut Arc::make_mut(&mut heard.report).observation);
        }
    }

    /// Memos are now read otherwise, so members might never rebuild the chunks that they have voted for.
    fn forget_votes_on_blocks(&mut self) {
        self.settlement.agreed.clear();
        self.settlement.chunks.clear();
        self.settlement
            .reports
            .values_mut()
            .for_each(|heard| Arc::make_mut(&mut heard.report).blocks.clear());
    }

    /// No rewind may reach a deposit that we have spent. So the blocks whose deposits have seasoned are forgotten, unless
    /// the custodians need them to end a halt, and all later deposits season for as long as blocks are remembered.
    fn raise_seasoning(&mut self) {
        let (old, new) = (self.params.seasoning_blocks, self.params.reorg_memory_blocks);
        if old >= new {
            return;
        }
        let Settlement { recent, height: settled, standing, .. } = &mut self.settlement;
        recent.retain(|block| *standing != Standing::Running || block.height + old >= *settled);
        for held in self.held.all.values_mut().filter(|held| held.deposit.height + old > *settled) {
            held.usable_from = held.usable_from.max(held.deposit.height + new);
        }
        self.params.seasoning_blocks = new;
    }
}

#[derive(Serialize, Deserialize)]
struct State {
    #[serde(skip_serializing)]
    rules: Rules,
    id: Digest,
    network: Network,
    #[serde(skip_serializing)]
    old_params: [u64; 28],
    #[serde(skip_deserializing)]
    params: Params,
    volumes: Vec<Volume>,
    clocks: (Position, Timestamp, Uptime),
    recent_blocks: RecentBlocks,
    motions: Motions,
    ceremonies: Vec<Ceremony>,
    epochs: Epochs,
    #[serde(skip_deserializing)]
    bequests: crate::bequests::Bequests,
    settlement: Settlement,
    accounts: Accounts,
    held: HeldDeposits,
    #[serde(skip_deserializing)]
    dust: crate::dust::CountedDust,
    #[serde(skip_deserializing)]
    late_through: Height,
    young: YoungCoins,
    withdrawals: Withdrawals,
    next_transfer: Sequence,
    outflow: Outflow,
    pause: Pause,
    vault: Vault,
    planner: Planner,
    checkpoints: Checkpoints,
    attestations: Attestations,
    sheets: Sheets,
    reserve: i64,
    #[serde(skip_serializing)]
    _risks: [u64; 4],
    highs: Highs,
    priced_at: Option<(FeeRate, Uptime)>,
    #[serde(skip_deserializing)]
    last_cut: crate::cut::LastCut,
    #[serde(skip_deserializing)]
    filling: crate::volume_size::Filling,
    #[serde(skip_deserializing)]
    idleness: crate::idle::Idleness,
}

#[derive(Serialize, Deserialize)]
struct Ceremony {
    id: crate::CeremonyId,
    epoch: Epoch,
    committee: crate::Committee,
    context: ([u8; 32], u64, u16, Vec<bitcoin::XOnlyPublicKey>),
    #[serde(skip_deserializing)]
    reshares: Option<()>,
    context_hash: [u8; 32],
    start: (Position, Option<crate::units::BlockName>, Option<Uptime>),
    dealings: BTreeMap<MemberIndex, Dealing>,
    escrows: BTreeMap<MemberIndex, Escrow>,
    digests: [BTreeMap<MemberIndex, Digest>; 2],
    findings: BTreeMap<MemberIndex, Findings>,
    excluded: BTreeMap<MemberIndex, Exclusion>,
    liars: [Vec<MemberIndex>; 3],
    ready: BTreeMap<MemberIndex, Observation>,
    phase: Phase,
    #[serde(skip_deserializing)]
    dropped: MemberSet,
    #[serde(skip_deserializing)]
    bequest: Option<()>,
}

#[derive(Serialize, Deserialize)]
struct Sheets {
    decided: Vec<(Mark, Digest, Fate)>,
    expired: std::ops::Range<Timestamp>,
    forgotten: Vec<Mark>,
    last: Option<Sheet>,
    wanted: Option<(SheetName, Vouched)>,
    vouched: Option<Vouched>,
    #[serde(skip_deserializing)]
    lone: Vec<Mark>,
}

#[derive(Serialize, Deserialize)]
struct Settlement {
    reports: BTreeMap<Key, Heard>,
    has_news: bool,
    tip: Height,
    fee_rate: FeeRate,
    #[serde(skip_deserializing)]
    is_rate_known: bool,
    stuck: BTreeMap<PlanNumber, bool>,
    #[serde(skip_serializing)]
    _past_rates: (BTreeMap<u64, Height>, Option<u64>),
    height: Height,
    recent: Vec<SettledBlock>,
    #[serde(skip_deserializing)]
    is_start_forgotten: bool,
    agreed: Vec<Summary>,
    chunks: BTreeMap<Digest, Chunk>,
    standing: Standing,
    halts: u64,
    resumed_at: Position,
    missing_and_frozen: [Amount; 2],
    #[serde(skip_deserializing)]
    watched_addresses: u32,
    #[serde(skip_deserializing)]
    has_stepped: bool,
}

#[derive(Deserialize)]
struct Accounts {
    changed: Vec<(u32, u64)>,
    later: Vec<(Key, u64)>,
    total: Amount,
    refusals: Vec<(Key, u32)>,
}

/// Later accounts are numbered in the order of their keys. All is written as changes, which decoding folds into pages.
impl Serialize for Accounts {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let keys: Vec<_> = self.later.iter().map(|(key, _)| key).collect();
        let later = (0..).zip(self.later.iter().map(|(_, sats)| sats));
        let founders = self.changed.iter().map(|(place, sats)| (FIRST_FOUNDER | place, sats));
        let balances = later.chain(founders).map(|(number, sats)| (number, sats.saturating_add(1)));
        let (no_pages, turn, addresses) = (Vec::<()>::new(), 0_u32, 0_u32);
        let column = |changes: Vec<(u32, u64)>| (&no_pages, changes, turn);
        let (balances, owners) = (column(balances.collect()), column(Vec::new()));
        ((&no_pages, keys), balances, owners, addresses, self.total, &self.refusals).serialize(to)
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Standing {
    Running,
    AwaitingVote,
    Rewound,
}

#[derive(Serialize, Deserialize)]
struct SettledBlock {
    height: Height,
    hash: BlockHash,
    transactions: Vec<Settled>,
}

/// A block now keeps the whole flight of each transaction of ours.
#[derive(Serialize, Deserialize)]
struct Settled {
    txid: Txid,
    #[serde(serialize_with = "as_flight")]
    planned: Option<Planned>,
}

fn as_flight<S: serde::Serializer>(planned: &Option<Planned>, to: S) -> Result<S::Ok, S::Error> {
    planned.as_ref().map(|planned| (planned, Progress::default())).serialize(to)
}

#[derive(Serialize, Deserialize)]
struct Withdrawals {
    decided: Decided,
    next_sequence: Sequence,
    unsettled: (Amount, u64),
    relayed: PlanNumber,
    backlogged: bool,
    #[serde(skip_serializing)]
    _unrelayed_inputs: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Coin {
    amount: Amount,
    outpoint: OutPoint,
    #[serde(skip_deserializing)]
    number: AddressNumber,
}

/// Its coins, and their value.
type Pool = (Vec<Coin>, Amount);

#[derive(Serialize, Deserialize)]
struct YoungCoins {
    coins: BTreeMap<(Height, OutPoint), (Epoch, Coin)>,
    tallies: BTreeMap<Epoch, Tally>,
    credits: BTreeMap<(Height, Key), Amount>,
    credit_of: BTreeMap<Key, Amount>,
}

#[derive(Serialize, Deserialize)]
struct HeldDeposits {
    all: BTreeMap<OutPoint, Held>,
    to_move: Vec<Coin>,
}

#[derive(Serialize, Deserialize)]
struct Held {
    deposit: Deposit,
    reason: HoldReason,
    place: Place,
    key: crate::KeyId,
    usable_from: Height,
    trail: Vec<Txid>,
}

#[derive(Serialize, Deserialize)]
struct Deposit {
    outpoint: OutPoint,
    amount: Amount,
    fee: Amount,
    account: Option<Key>,
    epoch: Epoch,
    height: Height,
    #[serde(skip_deserializing)]
    number: AddressNumber,
}

/// Handles were in the pools too, so they become ordinary coins.
#[derive(Serialize, Deserialize)]
struct Vault {
    pools: BTreeMap<Epoch, Pool>,
    #[serde(skip_serializing)]
    _plain_pools: BTreeMap<Epoch, Pool>,
    #[serde(skip_serializing)]
    _handles: BTreeMap<Coin, (Epoch, Height)>,
    flights: BTreeMap<PlanNumber, (Planned, Progress)>,
    #[serde(skip_serializing)]
    _numbers: BTreeMap<Txid, PlanNumber>,
    next_number: PlanNumber,
    orphans: BTreeMap<Txid, Vec<(Epoch, Coin)>>,
    abandoned: Vec<Txid>,
    forsaken: Vec<Txid>,
}

/// A flight, but for its transaction.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    #[serde(skip_serializing)]
    _children: Vec<Txid>,
    given: usize,
    #[serde(skip_serializing)]
    _child_unsigned_at: Option<Height>,
    passed: bool,
    orphaned: bool,
    published: Published,
}

/// It may have been signed, so it keeps every byte: it gets no hook.
#[derive(Serialize, Deserialize)]
struct Planned {
    number: PlanNumber,
    txid: Txid,
    version: u8,
    purpose: Purpose,
    signer: (Epoch, Key),
    inputs: Vec<Coin>,
    payments: Vec<Payment>,
    #[serde(skip_deserializing)]
    part: Option<()>,
    destination: (Epoch, Key),
    change: Vec<Amount>,
    #[serde(skip_deserializing)]
    has_hook: bool,
    fee: Amount,
    vbytes: u64,
    planned_at: (Uptime, Height),
    #[serde(skip_deserializing)]
    term: crate::Term,
}

#[derive(Serialize, Deserialize)]
struct Planner {
    /// An amendment closes it, so only a snapshot that is not ours to take over has one.
    #[serde(skip_serializing)]
    _batch: Option<Batch>,
    #[serde(skip_deserializing)]
    batch: Option<()>,
    last_close: Option<Uptime>,
    last_block: Uptime,
    payout_gap_ms: u64,
    settle_ms: u64,
    last_settled: Uptime,
    last_unfunded: Option<Uptime>,
    #[serde(skip_serializing)]
    _last_activity: Option<Uptime>,
    vault_value: Amount,
    #[serde(skip_serializing)]
    _peak_value: Amount,
    /// These were in the pools too.
    #[serde(skip_serializing)]
    _crumbs: Vec<Coin>,
    review_due: bool,
    #[serde(skip_deserializing)]
    last_deposit: Option<Uptime>,
    #[serde(skip_deserializing)]
    patience: crate::planner::Patience,
}

/// Its key, inputs, payments, fee rate, whether it was prepaid, its size, its surplus, and two times.
type Batch = (Epoch, Vec<Coin>, Vec<Payment>, u64, bool, [u64; 3], [u64; 3]);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{accounts::MAX_CHANGES, page::SLOTS};

    #[test]
    fn many_later_accounts_are_folded_into_pages() {
        let account = |sats: u64| (Key(Digest::of("account", &sats).0), sats);
        let later: Vec<_> = (0..(MAX_CHANGES + SLOTS + 1) as u64).map(account).collect();
        let old = Accounts { changed: Vec::new(), later, total: Amount::ZERO, refusals: Vec::new() };
        let mut new: crate::accounts::Accounts = postcard::from_bytes(&crate::encode(&old)).unwrap();
        new.fill(&Default::default(), Vec::new()).unwrap();
        assert_eq!(new.pages().count(), 2 + old.later.len() / SLOTS);
        assert!(old.later.iter().all(|(key, sats)| new.balance(key) == Some(Amount::from_sat(*sats))));
    }
}
