//! What outsiders do to a hostile ledger, and what little our operators must do about it.

use std::time::Duration;

use bitcoin::{Transaction, TxOut, Txid};
use federation::{Amount, FeeRate, Request, State, settlement::Memo, withdrawals::Deferral};
use harness::hostile;
use ledger::model::{FeeMarket, Guards, Rate, Tx, faucet};
use rand::Rng;

use crate::{
    scenario::{Fault, Phase, pick},
    time::{NEVER, ms},
    world::{World, agenda::Due, faults::Place},
};

const DUST_COINS: usize = 200;
/// Slow blocks take this many times as long as the federation was told to expect.
const SLOWNESS: u32 = 4;
/// Operators pay into the reserve once they have seen the need for this many blocks.
const TOP_UP_BLOCKS: u32 = 12;

impl World {
    /// Says whether the fault found anything to strike, or nothing if it is not one of these.
    pub fn strike_from_outside(&mut self, fault: Fault) -> Option<bool> {
        let state = self.log.state();
        match fault {
            Fault::FeeRise | Fault::Eviction => self.raise_fees(fault == Fault::Eviction),
            Fault::Pin => {
                self.faults.is_pinning = true;
                // Pinning holds up only a payout that needs a child.
                let delay = self.blocks(1) + self.up_to(self.blocks(2));
                self.after(delay, Due::Strike(Fault::FeeRise));
            }
            Fault::Dust => {
                let key = state.active().expect("this profile strikes after the founding").group_key;
                let outputs = hostile::dust(&key, DUST_COINS, &self.scenario.params, &mut self.rng);
                self.pay(outputs);
            }
            Fault::SlowBlocks => self.faults.slow_blocks_until = self.now + self.blocks(2 * SLOWNESS),
            Fault::Split => return Some(self.split_committees(&state)),
            Fault::LostDeposits => return Some(self.lose_deposits(&state)),
            _ => return None,
        }
        self.note(format_args!("FAULT {fault:?}, at {} sat/vB", self.market_rate()));
        Some(true)
    }

    /// The time that this many blocks usually take.
    pub fn blocks(&self, count: u32) -> Duration {
        ms(self.scenario.params.block_interval_ms) * count
    }

    pub fn block_interval(&self) -> Duration {
        self.blocks(if self.now < self.faults.slow_blocks_until { SLOWNESS } else { 1 })
    }

    /// What other people bid now. Whenever they bid at all, they want the whole of every block.
    pub fn market(&self) -> FeeMarket {
        let (until, spike) = self.faults.fee_spike;
        let rate = if self.now < until { spike } else { Rate(self.scenario.usual_fee_rate.kvb()) };
        FeeMarket { rate, share: if rate > Rate(0) { 1.0 } else { 0.0 } }
    }

    fn market_rate(&self) -> FeeRate {
        FeeRate::per_kvb(self.market().rate.0)
    }

    /// Half of the rises have come to stay.
    fn raise_fees(&mut self, evicts: bool) {
        let rate = hostile::risen(self.market_rate(), &self.scenario.params, &mut self.rng);
        let span = if self.rng.r#gen() { NEVER } else { self.blocks(1) + self.up_to(self.blocks(8)) };
        self.faults.fee_spike = (self.now + span, Rate(rate.kvb()));
        self.chain.ledger.set_fee_market(self.market());
        self.upset();
        if evicts {
            self.chain.ledger.set_mempool_floor(self.market().rate);
        }
    }

    /// Notes that the ledger has just changed under the federation, which gets a few blocks to catch up.
    pub fn upset(&mut self) {
        self.findings.upsets_us.push(self.unix_us());
    }

    /// Until the old key has retired, no member of one committee reaches any of the other.
    fn split_committees(&mut self, state: &State) -> bool {
        let old = state.unretired_epochs().next().expect("this profile strikes after the founding").epoch;
        let Some([these, those]) = self.scenario.committees[old.0 as usize..].first_chunk() else {
            return false;
        };
        if these.members.iter().any(|member| those.members.contains(member)) {
            return false;
        }
        let [these, those]: [Vec<Place>; 2] =
            [these, those].map(|lineup| lineup.members.iter().copied().map(Place::Member).collect());
        self.note(format_args!("FAULT Split between {these:?} and {those:?}"));
        self.faults.cuts.extend([(NEVER, these.clone(), those.clone()), (NEVER, those, these)]);
        true
    }

    /// A reorganisation that replaces settled blocks, though no more than `seasoning_blocks`. Deposits in them are
    /// never mined again.
    fn lose_deposits(&mut self, state: &State) -> bool {
        let (params, tip) = (&self.scenario.params, self.chain.tip().height);
        // Members may be about to settle all that is deep enough.
        let is_steady = self.is_settled_on_chain(state) && !state.is_halted();
        if !is_steady {
            return false;
        }
        let depth = params.confirmation_depth - 1 + pick(&mut self.rng, &[1, params.seasoning_blocks]);
        self.note(format_args!("FAULT LostDeposits, {depth} blocks deep"));
        let replaced =
            (tip.0 + 1 - depth..=tip.0).filter_map(|height| self.chain.block_at(federation::Height(height)));
        let mined: Vec<Txid> =
            replaced.flat_map(|block| &block.txdata).map(Transaction::compute_txid).collect();
        let paid_in = self.chain.submissions.iter().filter(|it| it.user == faucet::USER);
        let lost: Vec<Txid> =
            paid_in.map(|it| it.transaction.compute_txid()).filter(|txid| mined.contains(txid)).collect();
        self.reorganise(depth, &lost);
        true
    }

    /// While recipients pin, every other withdrawal is theirs.
    pub fn choose_recipient(&mut self, request: Request) -> Request {
        if !self.faults.is_pinning || self.rng.r#gen() {
            return request;
        }
        Request { script: hostile::pinner().script().clone(), amount: hostile::PINNED_AMOUNT, ..request }
    }

    /// Runs in every round.
    pub fn mind_hostile_ledger(&mut self) {
        let state = self.log.state();
        if self.now >= self.faults.fee_spike.0 {
            self.chain.ledger.set_mempool_floor(Rate(0));
        }
        self.allow_for_rewind(&state);
        if state.unretired_epochs().count() == 1 && self.faults.active != state.active().map(|it| it.epoch) {
            self.faults.active = state.active().map(|it| it.epoch);
            self.faults.cuts.clear();
        }
        self.watch_evictions(&state);
        self.pin_payouts(&state);
        self.top_up(&state);
    }

    /// A deep reorganisation is one long upset, until all that it undid of ours is mined again. That may take until the
    /// mempool expires what is in a child's way.
    fn allow_for_rewind(&mut self, state: &State) {
        let chain = self.chain.ledger.chain();
        let is_any_undone =
            state.vault().flights().any(|it| it.orphaned && chain.height_of(it.planned.txid).is_none());
        if state.is_halted() || !self.is_settled_on_chain(state) || is_any_undone {
            self.upset();
        }
    }

    /// Each payout is pinned as soon as the ledger has it, and again after each change of the market.
    fn pin_payouts(&mut self, state: &State) {
        let rate = self.market_rate();
        for payout in state.vault().flights().map(|flight| &flight.planned).filter(|it| it.is_payout()) {
            let mempool = self.chain.ledger.mempool();
            if mempool.get(payout.txid).is_some() && self.faults.pinned.insert((payout.txid, rate)) {
                for transaction in hostile::pin(payout, rate, mempool.min_rate()) {
                    let (transaction, now_us) = (Tx::new(transaction), self.unix_us());
                    let _may_be_refused =
                        self.chain.ledger.send("pinner", &transaction, Guards::default(), now_us);
                }
                self.record_verdicts();
            }
        }
    }

    /// As the runbook says: pay in a shortfall, and what a handover lacks once it waits for nothing else.
    fn top_up(&mut self, state: &State) {
        let is_idle = Phase::of(state) == Phase::Sweeping && state.vault().flights().next().is_none();
        let wanted = match state.deferral() {
            Some(Deferral::Short) => Some(state.books().missing).filter(|missing| *missing > Amount::ZERO),
            _ => Some(state.sweep_cost()).filter(|cost| is_idle && !state.can_afford(*cost)),
        };
        let (Some(value), Some(active)) = (wanted, state.active()) else {
            return self.people.content_at = self.now;
        };
        if self.now >= self.people.content_at + self.blocks(TOP_UP_BLOCKS) {
            self.people.content_at = self.now;
            self.findings.count("top-ups of the reserve");
            let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Reserve.script() };
            self.pay(vec![TxOut { value, script_pubkey: active.group_key.script() }, memo]);
        }
    }
}
