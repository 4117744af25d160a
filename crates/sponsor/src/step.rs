//! One round of a sponsor's work.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bitcoin::{Amount, BlockHash, OutPoint, Transaction, Txid};
use chain::{Error, MempoolEntry};
use federation::{FeeRate, Height, State, coin::Coin, transaction::MAX_VBYTES};

use crate::{
    HotKey, Node, Wallet,
    bid::{Bid, Market, Rival, Waits},
    key::total,
    needs::{self, Need},
    purse::{MAX_CHILD_COINS, Purse},
    upkeep::{Limits, Upkeep},
    wallet::{Kind, Row},
};

/// How many transactions a sponsor is ready to help in one block, unless its operator says otherwise.
pub const DEFAULT_COINS: u64 = 600;
/// A wallet that is far behind reads this many blocks in a step, and does nothing else.
const BLOCKS_PER_STEP: u32 = 200;
/// A child that was refused is offered again after a block, at another fee, or after at most this many steps.
const STEPS_TO_RETRY: u64 = 16;
/// One step takes back the coins of at most this many children.
const MAX_RECLAIMED: usize = 5;

/// A key, its wallet, and notes that only save work.
#[derive(Debug)]
pub struct Sponsor {
    key: HotKey,
    wallet: Wallet,
    wanted_coins: u64,
    steps: u64,
    /// The coins of our children in the mempool.
    children: BTreeMap<Txid, Vec<Coin>>,
    /// By parent: the fee that was refused, and why.
    refused: BTreeMap<Txid, (Amount, String)>,
    last_upkeep: Option<Transaction>,
    /// The block after which our waiting transactions were last submitted again.
    announced: Option<(u32, BlockHash)>,
    /// The block since which children have lacked coins.
    short_since: Option<u32>,
    waits: Waits,
}

/// What a step found and did.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// Whether the wallet has blocks to read before it can act. Step again at once.
    pub is_reading: bool,
    /// Whether the node lacks blocks that the federation has settled. It then cannot tell what needs a child.
    pub is_node_behind: bool,
    /// Whether the node has another block than the federation where that has settled. It cannot tell then either.
    pub is_node_astray: bool,
    /// The children that the node took: each one's parent, its id and its fee.
    pub children: Vec<(Txid, Txid, Amount)>,
    /// The split or merge that the node took, and its fee.
    pub upkeep: Option<(Txid, Amount)>,
    /// The transactions that pay too little and got no child.
    pub unhelped: Vec<(Txid, Problem)>,
    /// How many of those are payouts, or hold one up.
    pub unhelped_payouts: usize,
}

/// Why a transaction got no child.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Problem {
    /// The wallet's free, confirmed coins do not cover the fee.
    NoCoins,
    /// No withdrawal waits for it, and the rest of the wallet is kept for payouts.
    KeptForPayouts,
    /// The mempool lacks the transaction, and the log lacks its signatures.
    Unsigned,
    /// The ledger node refused the child, in these words.
    Refused(String),
}

/// Who says what is stuck, and what the market asks.
#[derive(Clone, Copy, PartialEq)]
enum Guide {
    Log,
    /// With its estimate, if it has one.
    OwnNode(Option<FeeRate>),
}

/// A child that is about to be made.
struct Job<'a> {
    need: &'a Need<'a>,
    bid: Bid,
    /// These are tried in turn if the node refuses that.
    dearer: Vec<Bid>,
    /// The confirmed coins of our own child that it replaces.
    replaced: Vec<Coin>,
}

/// A deep reorganisation replaces the settled block on sound nodes too. Members then report the one that they have instead.
fn is_astray(state: &State, node: &mut impl Node) -> Result<bool, Error> {
    let settled = state.settled_height();
    let both = state.settled_hash(settled).zip(node.hash_at(settled.0 as u32)?);
    let Some(active) = state.active().filter(|_| both.is_some_and(|(theirs, ours)| theirs != ours)) else {
        return Ok(false);
    };
    let (ours, members) = (node.hash_at(state.agreed_height().0 as u32)?, &active.committee.members);
    let replacements = members.iter().filter_map(|card| state.heard(&card.identity)?.report.replacement);
    Ok(replacements.filter(|hash| Some(*hash) == ours).count() <= members.len() / 2)
}

impl Report {
    fn give_up(&mut self, need: &Need, problem: Problem) {
        self.unhelped.push((need.flight.planned.txid, problem));
        self.unhelped_payouts += usize::from(need.is_urgent);
    }
}

impl Sponsor {
    /// A sponsor that keeps about `wanted_coins` coins ready.
    ///
    /// # Panics
    /// If the wallet is another key's.
    pub fn new(key: HotKey, wallet: Wallet, wanted_coins: u64) -> Self {
        assert_eq!(key.script(), wallet.script());
        Self {
            key,
            wallet,
            wanted_coins: wanted_coins.max(1),
            steps: 0,
            children: BTreeMap::new(),
            refused: BTreeMap::new(),
            last_upkeep: None,
            announced: None,
            short_since: None,
            waits: Waits::default(),
        }
    }

    /// Its coins and its history.
    pub fn wallet(&self) -> &Wallet {
        &self.wallet
    }

    /// Reads new blocks, and says whether it has reached the tip. [`Self::step`] does this too.
    pub fn read(&mut self, node: &mut impl Node) -> Result<bool, Error> {
        self.wallet.read(node, BLOCKS_PER_STEP)
    }

    /// Gives a child to each transaction that `state` calls stuck and that needs one. Call it after each block of the
    /// ledger, and now and then while anything is stuck. An error is the node's, and the next step makes up for it.
    pub fn step(&mut self, state: &State, node: &mut impl Node) -> Result<Report, Error> {
        self.step_by(Guide::Log, state, node)
    }

    /// The same for a `state` that may be old, as in an outage. It helps only payouts, and goes by the node's `estimate`
    /// if there is one. A child is safe in any state, since it spends nothing of the vault's but the hook.
    pub fn step_alone(
        &mut self,
        state: &State,
        estimate: Option<FeeRate>,
        node: &mut impl Node,
    ) -> Result<Report, Error> {
        self.step_by(Guide::OwnNode(estimate), state, node)
    }

    fn step_by(&mut self, guide: Guide, state: &State, node: &mut impl Node) -> Result<Report, Error> {
        let before = self.wallet.last_block();
        let mut report = Report { is_reading: !self.read(node)?, ..Report::default() };
        self.steps += 1;
        let is_fresh = self.wallet.last_block() != before || self.steps % STEPS_TO_RETRY == 1;
        if is_fresh {
            self.refused.clear();
        }
        if report.is_reading {
            return Ok(report);
        }
        report.is_node_behind =
            self.height().max(self.wallet.first_block()) < state.settled_height().0 as u32;
        report.is_node_astray = is_astray(state, node)?;
        let tip = Height(self.height().into());
        let (market, mut needs) = match guide {
            Guide::Log => (Market::of(state), needs::find(state, node)?),
            Guide::OwnNode(rate) => (Market::seen(state, tip, rate), needs::passed_over(state, tip, node)?),
        };
        crate::purse::anchor_at_own_spends(&mut needs, self.key.script(), node)?;
        let is_contested = !needs.is_empty() && node.waiting_vbytes()? >= state.params().block_vbytes / 2;
        self.waits.mark_passed_over(&mut needs, &market, is_contested);
        let max_vbytes = MAX_VBYTES.min(state.params().block_vbytes / 2);
        let limits = Limits { rate: market.bid, max_vbytes };
        let waiting: BTreeSet<Txid> =
            needs.iter().flat_map(|need| &need.children).map(|(txid, _)| *txid).collect();
        self.children.retain(|txid, _| waiting.contains(txid));
        if self.announced != self.wallet.last_block() {
            self.announce(&needs, &market, node)?;
            self.announced = self.wallet.last_block();
        }
        if needs.iter().all(|need| market.is_met_by(need)) {
            self.short_since = None;
            if needs.is_empty() && is_fresh && guide == Guide::Log {
                report.upkeep = self.restock(state, limits, node)?;
            }
            return Ok(report);
        }

        for need in needs.iter().filter(|need| !market.is_met_by(need)) {
            if let Some(child) = needs::only_child(state, need, node)?
                && let Some(sent) = self.step_aside(child, limits, node)?
            {
                return Ok(Report { upkeep: Some(sent), ..report });
            }
        }
        self.recognise_children(&needs, node)?;
        let jobs = self.jobs(&needs, &market, &mut report);
        let mut purse = if jobs.is_empty() { Purse::default() } else { self.purse(node)? };
        report.upkeep = self.provide(&jobs, &mut purse, &market, limits, node)?;
        let mut starved = Vec::new();
        for job in &jobs {
            match purse.take(&job.bid, &job.replaced) {
                Some(coins) => self.bump(job, coins, &mut purse, node, &mut report)?,
                None => {
                    report.give_up(job.need, Problem::NoCoins);
                    starved.extend(job.need.is_urgent.then(|| job.bid.value_needed(1)));
                }
            }
        }
        if !starved.is_empty() && report.upkeep.is_none() && self.has_been_short_for_a_block() {
            report.upkeep = self.reclaim(state, &market, &starved, limits, node)?;
        }
        Ok(report)
    }

    /// Core announces a transaction only when it is submitted, so miners may have lost what our node still holds. What
    /// we rely on and a block has passed over is submitted again. The rest of the step deals with what the node lacks.
    fn announce(&mut self, needs: &[Need], market: &Market, node: &mut impl Node) -> Result<(), Error> {
        if self.waiting_upkeep(node)?.is_some() {
            let _may_be_refused = node.submit(self.last_upkeep.as_slice())?;
        }
        let helped: Vec<_> =
            needs.iter().filter(|it| !it.children.is_empty() && market.is_met_by(it)).collect();
        if !helped.is_empty() {
            self.recognise_children(needs, node)?;
        }
        for need in helped {
            for (txid, entry) in &need.children {
                let is_it = |coins: &&Vec<Coin>| {
                    self.key
                        .draft_child(need.anchor, coins, entry.fees.base)
                        .is_some_and(|it| it.compute_txid() == *txid)
                };
                let Some(coins) = self.children.get(txid).filter(is_it) else { continue };
                let child = self.key.child(need.anchor, coins, entry.fees.base);
                let package = Vec::from_iter(need.flight.signed().into_iter().chain([child]));
                let _may_be_refused = node.submit(&package)?;
            }
        }
        Ok(())
    }

    fn waiting_upkeep(&self, node: &mut impl Node) -> Result<Option<MempoolEntry>, Error> {
        let txid = self.last_upkeep.as_ref().map(Transaction::compute_txid);
        Ok(node.entries(txid.as_slice())?.pop().flatten())
    }

    fn height(&self) -> u32 {
        self.wallet.last_block().map_or(0, |(height, _)| height)
    }

    fn has_been_short_for_a_block(&self) -> bool {
        self.short_since.is_some_and(|since| self.height() > since)
    }

    /// Payouts lack these amounts, and a block has freed too little. The rest of the wallet may be the change of reshapes'
    /// children that fees have overtaken. It is taken back from those that hold the most, each by a spend
    /// that is smaller than the child, so that the child's fee is all that it costs on top.
    fn reclaim(
        &mut self,
        state: &State,
        market: &Market,
        lacking: &[Amount],
        limits: Limits,
        node: &mut impl Node,
    ) -> Result<Option<(Txid, Amount)>, Error> {
        let last = self.waiting_upkeep(node)?;
        if last.is_some_and(|last| market.is_met(last.fees.base, last.vsize)) {
            return Ok(None);
        }
        let mut reshapes = needs::reshapes(state, node)?;
        reshapes.retain(|need| !market.is_met_by(need));
        self.recognise_children(&reshapes, node)?;
        let children = reshapes.iter().flat_map(|need| &need.children);
        let mut ours = Vec::from_iter(children.filter_map(|child| self.taking_back(child, limits)));
        ours.sort_by_key(|(gain, ..)| Reverse(*gain));
        ours.truncate(MAX_RECLAIMED);
        if Some(ours.iter().map(|(gain, ..)| *gain).sum()) < lacking.iter().copied().min() {
            return Ok(None);
        }
        let (mut wish, mut sent) = (lacking.iter().copied().sum::<Amount>() * 2, None);
        for (gain, upkeep, fee) in ours {
            if wish > Amount::ZERO
                && let Some((txid, fee)) = self.submit_upkeep(&upkeep, fee, node)?
            {
                wish = wish.checked_sub(gain).unwrap_or_default();
                sent = Some((txid, fee + sent.map_or(Amount::ZERO, |(_, earlier)| earlier)));
            }
        }
        Ok(sent)
    }

    /// Takes back our child of a transaction whose parent has been undone. A child of that parent can then evict the transaction.
    fn step_aside(
        &mut self,
        undone: Need,
        limits: Limits,
        node: &mut impl Node,
    ) -> Result<Option<(Txid, Amount)>, Error> {
        self.recognise_children(std::slice::from_ref(&undone), node)?;
        match undone.children.iter().find_map(|child| self.taking_back(child, limits)) {
            Some((_, upkeep, fee)) => self.submit_upkeep(&upkeep, fee, node),
            None => Ok(None),
        }
    }

    /// If this child is ours: what a spend that replaces it leaves, that spend, and its fee.
    fn taking_back(
        &self,
        (txid, entry): &(Txid, MempoolEntry),
        limits: Limits,
    ) -> Option<(Amount, Upkeep, Amount)> {
        let upkeep = Upkeep::merge(self.wallet.still_held(self.children.get(txid)?));
        let fee = Rival::own(entry).price(upkeep.vbytes()) + limits.rate.of(upkeep.vbytes());
        Some((total(&upkeep.coins).checked_sub(fee)?, upkeep, fee))
    }

    /// This takes a call for each coin, so it waits until there is a use for it.
    fn purse(&self, node: &mut impl Node) -> Result<Purse, Error> {
        let mut purse = Purse::survey(&self.wallet, node)?;
        self.children.values().flatten().for_each(|coin| _ = purse.busy.remove(coin));
        Ok(purse)
    }

    /// Works out which children are ours and what they spend, also after a restart. Whoever merely pays our address
    /// does not pass for us.
    fn recognise_children(&mut self, needs: &[Need], node: &mut impl Node) -> Result<(), Error> {
        let all = needs
            .iter()
            .flat_map(|need| need.children.iter().map(|(txid, entry)| (need.anchor, *txid, entry)));
        let unknown: Vec<_> = all.filter(|(_, txid, _)| !self.children.contains_key(txid)).collect();
        let changes: Vec<_> = unknown.iter().map(|(_, txid, _)| OutPoint::new(*txid, 0)).collect();
        let mut unknown = Vec::from_iter(unknown.into_iter().zip(node.outputs(&changes, true)?));
        // A child's change spares us most calls and hashing. Only after a reorganisation can that be spent.
        unknown.retain(|(_, change)| change.as_ref().is_none_or(|it| it.script_pubkey == *self.key.script()));
        let mut purse = if unknown.is_empty() { Purse::default() } else { self.purse(node)? };
        for ((anchor, txid, entry), change) in unknown {
            let is_it = |coins: &[Coin]| {
                let value = total(coins) + anchor.coin().amount;
                change.as_ref().is_none_or(|it| it.value + entry.fees.base == value)
                    && self
                        .key
                        .draft_child(anchor, coins, entry.fees.base)
                        .is_some_and(|it| it.compute_txid() == txid)
            };
            let count = (0..=MAX_CHILD_COINS).find(|count| anchor.child_vbytes(*count) == entry.vsize);
            if let Some(coins) = count.and_then(|count| purse.recognise(count, is_it)) {
                coins.iter().for_each(|coin| _ = purse.busy.remove(coin));
                self.children.insert(txid, coins);
            }
        }
        Ok(())
    }

    fn jobs<'a>(&self, needs: &'a [Need], market: &Market, report: &mut Report) -> Vec<Job<'a>> {
        let ours = |need: &'a Need| need.children.iter().find(|(txid, _)| self.children.contains_key(txid));
        let fee_so_far = |need: &'a Need| ours(need).map_or(Amount::ZERO, |(_, entry)| entry.fees.base);
        let (mut jobs, mut pledged) = (Vec::new(), needs.iter().map(fee_so_far).sum::<Amount>());
        let for_reshapes = self.wallet.balance().checked_sub(market.kept_for_payouts).unwrap_or_default();
        for need in needs.iter().filter(|need| !market.is_met_by(need)) {
            let mut bids = market.bids_for(need, ours(need).map(|(_, entry)| entry)).into_iter();
            let Some(bid) = bids.next() else { continue };
            let with_this = pledged - fee_so_far(need) + bid.fee(1);
            let refusal = self.refused.get(&need.flight.planned.txid).filter(|(fee, _)| *fee == bid.fee(1));
            if !need.is_pooled && need.flight.signatures().is_none() {
                report.give_up(need, Problem::Unsigned);
            } else if let Some((_, reason)) = refusal {
                report.give_up(need, Problem::Refused(reason.clone()));
            } else if !need.is_urgent && with_this > for_reshapes {
                report.give_up(need, Problem::KeptForPayouts);
            } else {
                let replaced = ours(need).map(|(txid, _)| self.wallet.still_held(&self.children[txid]));
                jobs.push(Job { need, bid, dearer: bids.collect(), replaced: replaced.unwrap_or_default() });
                pledged = with_this;
            }
        }
        jobs
    }

    fn bump(
        &mut self,
        job: &Job,
        coins: Vec<Coin>,
        purse: &mut Purse,
        node: &mut impl Node,
        report: &mut Report,
    ) -> Result<(), Error> {
        let (need, planned) = (job.need, &job.need.flight.planned);
        let parent = if need.is_pooled { None } else { need.flight.signed() };
        // A block may have come since the step began. The child of a mined parent would be taken, and be wasted.
        let is_mined = node.outputs(&[planned.inputs[0].outpoint], false)?.iter().all(Option::is_none);
        let (mut offer, mut dearer, mut refusal) = (Some((job.bid, coins)), job.dearer.iter(), None);
        while let Some((bid, coins)) = offer {
            if !is_mined {
                let fee = bid.fee(coins.len());
                let child = self.key.child(need.anchor, &coins, fee);
                let txid = child.compute_txid();
                refusal = node.submit(&Vec::from_iter(parent.clone().into_iter().chain([child])))?.err();
                if refusal.is_none() {
                    purse.free.extend(job.replaced.iter().filter(|coin| !coins.contains(coin)));
                    self.children.insert(txid, coins);
                    report.children.push((planned.txid, txid, fee));
                    return Ok(());
                }
            }
            purse.free.extend(coins.iter().filter(|coin| !job.replaced.contains(coin)));
            offer = dearer.next().and_then(|bid| Some((*bid, purse.take(bid, &job.replaced)?)));
        }
        if let Some(reason) = refusal {
            self.refused.insert(planned.txid, (job.bid.fee(1), reason.clone()));
            report.give_up(need, Problem::Refused(reason));
        }
        Ok(())
    }

    /// Makes pieces ahead, one transaction at a time. What an unsettled transaction of the vault or its child has paid us is
    /// left alone: after a reorganisation, its spend would be a descendant that no child can afford to evict.
    fn restock(
        &mut self,
        state: &State,
        limits: Limits,
        node: &mut impl Node,
    ) -> Result<Option<(Txid, Amount)>, Error> {
        let unsettled =
            self.wallet.rows().filter(|(height, _)| u64::from(*height) > state.settled_height().0);
        let is_tied = |row: &&Row| {
            matches!(row.kind, Kind::Child { .. }) || state.vault().flight_of(&row.txid).is_some()
        };
        let tied: BTreeSet<Txid> =
            unsettled.map(|(_, row)| row).filter(is_tied).map(|row| row.txid).collect();
        let may_spend = |coin: &Coin| !tied.contains(&coin.outpoint.txid);
        let Some(upkeep) = limits.restock(&self.wallet.coins().collect(), self.wanted_coins, may_spend)
        else {
            return Ok(None);
        };
        if !Purse::survey(&self.wallet, node)?.busy.is_empty() {
            return Ok(None);
        }
        self.submit_upkeep(&upkeep, limits.rate.of(upkeep.vbytes()), node)
    }

    /// If the coins do not go round, makes more from those that no child can use and those that have much to spare.
    fn provide(
        &mut self,
        jobs: &[Job],
        purse: &mut Purse,
        market: &Market,
        limits: Limits,
        node: &mut impl Node,
    ) -> Result<Option<(Txid, Amount)>, Error> {
        let (mut trial, mut lacking, mut promised) = (purse.clone(), Vec::new(), Vec::new());
        for job in jobs {
            match trial.take(&job.bid, &job.replaced).as_deref() {
                None => lacking.push(job.bid.value_needed(1)),
                Some(&[coin]) if job.replaced.is_empty() => promised.push((coin, job.bid.value_needed(1))),
                Some(_) => {}
            }
        }
        let Some(least) = lacking.iter().min().copied() else {
            self.short_since = None;
            return Ok(None);
        };
        self.short_since = self.short_since.or(Some(self.height()));
        let last = self.waiting_upkeep(node)?;
        if last.as_ref().is_some_and(|last| market.is_met(last.fees.base, last.vsize)) {
            return Ok(None);
        }
        // A block frees every coin anyway, so a child gives its coin up only if one block would not be enough.
        let is_one_block_enough = lacking.len() <= jobs.len() - lacking.len();
        promised.retain(|(coin, needed)| !is_one_block_enough && coin.amount >= (*needed + least) * 2);
        promised.sort_by(|left, right| right.cmp(left));
        let sources: Vec<_> = (trial.free.iter().rev().map(|coin| (*coin, None)))
            .chain(promised.into_iter().map(|(coin, needed)| (coin, Some(needed))))
            .collect();
        let (upkeep, most) = match limits.provide(&lacking, &sources) {
            Some(upkeep) => (upkeep, Amount::ZERO),
            // The other busy coins are in upkeep that fees have overtaken. Its fee may be forgotten, but has this bound.
            None if last.is_some() || self.has_been_short_for_a_block() => {
                let busy: Vec<_> = purse.busy.iter().rev().map(|coin| (*coin, None)).collect();
                let Some(upkeep) = limits.provide(&lacking, &busy) else { return Ok(None) };
                let most = limits.rate.of(2 * limits.max_vbytes).min(total(&upkeep.coins) / 4);
                (upkeep, most)
            }
            None => return Ok(None),
        };
        let mut fee = limits.rate.of(upkeep.vbytes());
        loop {
            if let Some(taken) = self.submit_upkeep(&upkeep, fee, node)? {
                upkeep.coins.iter().for_each(|coin| _ = purse.free.remove(coin));
                return Ok(Some(taken));
            }
            fee *= 2;
            if fee > most {
                return Ok(None);
            }
        }
    }

    fn submit_upkeep(
        &mut self,
        upkeep: &Upkeep,
        fee: Amount,
        node: &mut impl Node,
    ) -> Result<Option<(Txid, Amount)>, Error> {
        let Some(outputs) = upkeep.outputs(fee) else { return Ok(None) };
        let outputs = outputs.into_iter().map(|value| self.key.output(value)).collect();
        let transaction = self.key.spend(&upkeep.coins, outputs);
        let txid = transaction.compute_txid();
        if node.submit(std::slice::from_ref(&transaction))?.is_err() {
            return Ok(None);
        }
        self.last_upkeep = Some(transaction);
        Ok(Some((txid, fee)))
    }
}
