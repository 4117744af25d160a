//! The ledger node mines, reorganises, and answers signers' questions.

use std::{sync::Arc, time::Duration};

use bitcoin::{Transaction, TxOut, Txid};
use chain::{Error, code};
use federation::{Height, settlement::scan};
use harness::history::Submitted;
use rand::Rng;
use signer::{
    Input,
    ledger::{Answer, Found, Question, TIP_WAIT},
};

use crate::{
    scenario::name,
    world::{
        World,
        agenda::Due,
        chain::{SPONSOR_COINS, refusal},
        faults::Place,
        signers::Pid,
    },
};

/// How long a signer waits for an answer that does not come.
const TIMEOUT: Duration = Duration::from_secs(3);
/// The sponsor's wallet never runs short.
const SPONSOR_SATS: u64 = 2_000_000_000;

impl World {
    pub fn pay(&mut self, outputs: Vec<TxOut>) {
        self.chain.payments += 1;
        let now_us = self.unix_us();
        self.chain.ledger.pay(self.chain.payments, outputs, now_us).expect("a payment is standard");
        self.record_verdicts();
    }

    pub fn fund_the_sponsor(&mut self) {
        self.pay(self.chain.sponsor.funding(SPONSOR_SATS, SPONSOR_COINS));
    }

    /// It follows the log's first branch, and is down while the log is.
    pub fn run_the_sponsor(&mut self) {
        if self.now >= self.faults.outage_until {
            let (state, now_us) = (self.log.state(), self.unix_us());
            self.chain.sponsor.step(&state, &mut self.chain.ledger, now_us);
            self.record_verdicts();
        }
    }

    pub fn record_verdicts(&mut self) {
        for it in self.chain.ledger.take_submissions() {
            self.note(format_args!("ledger: {} submits {}: {:?}", it.user, it.tx.txid, it.verdict));
            let (transaction, accepted) = (Arc::new(Transaction::clone(&it.tx)), it.verdict.is_ok());
            if accepted {
                self.chain.taken_us.entry(it.tx.txid).or_insert(it.unix_us);
                // It may be dropped again before the next round looks, and that is then a new eviction.
                self.findings.evicted_since.remove(&it.tx.txid);
            }
            self.chain.submissions.push(Submitted {
                time_us: it.unix_us,
                user: it.user,
                transaction,
                accepted,
                node: None,
                error_us: 0,
            });
        }
    }

    pub fn mine(&mut self) {
        self.add_ledger_block(false);
        self.announce_tip();
        let interval = self.block_interval();
        let delay = if self.scenario.blocks_at_random { self.up_to(2 * interval) } else { interval };
        self.after(delay, Due::Mine);
    }

    fn add_ledger_block(&mut self, is_empty: bool) {
        let (now_us, market, chain) = (self.unix_us(), self.market(), &mut self.chain);
        chain.ledger.set_fee_market(market);
        let draft = chain.ledger.draft(now_us);
        let block = if is_empty { draft } else { draft.fill() }.seal(ledger::sim::nobody().script_pubkey());
        chain.ledger.apply(&ledger::model::Change::Extend(Arc::clone(&block)), now_us);
        chain.blocks.insert(block.hash(), Arc::new(block.to_bitcoin()));
        chain.highest_tip = chain.highest_tip.max(chain.tip().height);
        self.findings.tips.push((now_us, chain.tip().height));
        self.note(format_args!("ledger: block {} holds {}", block.height, block.transactions.len() - 1));
    }

    /// Replaces the last `depth` blocks with a longer branch, in which transactions lie at other heights, and the
    /// `lost` ones nowhere.
    pub fn reorganise(&mut self, depth: u64, lost: &[Txid]) {
        let tip = self.chain.tip().height.0;
        let depth = depth.min(tip);
        let Some(first_lost) = self.chain.hash_at(Height(tip + 1 - depth)) else { return };
        self.chain.ledger.invalidate(first_lost);
        self.chain.ledger.evict(Some(lost));
        self.upset();
        if self.rng.gen_ratio(1, 3) {
            self.chain.lose_mempool(&mut self.rng);
        }
        for _ in 0..=depth {
            let is_empty = self.rng.gen_bool(0.6);
            self.add_ledger_block(is_empty);
        }
        self.announce_tip();
    }

    fn announce_tip(&mut self) {
        for pid in std::mem::take(&mut self.chain.waiting).into_values() {
            self.answer(pid, Question::Tip { known: None });
        }
    }

    pub fn time_out_tip(&mut self, number: u64) {
        if let Some(pid) = self.chain.waiting.remove(&number) {
            self.answer(pid, Question::Tip { known: None });
        }
    }

    /// A stale node shows an old chain, which may have been replaced since, and its mempool takes nothing.
    pub fn answer(&mut self, pid: Pid, question: Question) {
        let Some(host) = self.signers.host_of(pid) else { return };
        let (member, stale) = (host.member, host.stale_ledger.filter(|(until, _)| self.now < *until));
        let is_cut = self.faults.is_cut(self.now, Place::Member(member), Place::Ledger);
        let tip = stale.map_or(self.chain.tip(), |(_, hash)| self.chain.tip_at(hash));
        let (now_us, chain) = (self.unix_us(), &mut self.chain);
        let answer = match question {
            Question::Tip { known } if !is_cut && known == Some(tip.hash) => {
                chain.waiting.insert(self.scheduled, pid);
                return self.after(TIP_WAIT, Due::TipTimeout(self.scheduled));
            }
            Question::Tip { .. } => Answer::Tip(Ok(tip)),
            Question::Block { height, watched } => {
                let block = chain.ancestor(tip, height).ok_or(refusal(code::INVALID_PARAMETER));
                Answer::Block(block.map(|block| scan(block, height, &watched)))
            }
            // A stale node would have to show old coins too. It says that it lacks them, so only its blocks tell.
            Question::Find(plans) if stale.is_some() => Answer::Find(Ok(vec![Found::Unclear; plans.len()])),
            Question::Find(plans) => {
                let is_unspent = |outpoint, with_mempool| chain.ledger.coin(outpoint, with_mempool).is_some();
                let is_pooled = |txid| chain.ledger.mempool().get(txid).is_some();
                Answer::Find(Ok(plans
                    .iter()
                    .map(|it| Found::among(it, is_unspent, is_pooled(it.txid)))
                    .collect()))
            }
            Question::Submit { planned, .. } if is_cut || stale.is_some() => {
                Answer::Submit(planned.number, Err(refusal(code::VERIFY)))
            }
            Question::Submit { planned, transaction } => {
                let verdict = chain.submit(&name(member), transaction, now_us);
                self.record_verdicts();
                Answer::Submit(planned.number, verdict)
            }
        };
        self.reply(pid, answer);
    }

    /// An answer may be lost after the ledger has acted on the question.
    fn reply(&mut self, pid: Pid, answer: Answer) {
        let Some(place) = self.signers.host_of(pid).map(|host| Place::Member(host.member)) else { return };
        let is_lost = self.faults.is_cut(self.now, place, Place::Ledger)
            || self.faults.is_cut(self.now, Place::Ledger, place)
            || self.now < self.faults.lost_replies_until && self.rng.gen_bool(0.5);
        let delay = if is_lost { self.up_to(TIMEOUT) } else { self.latency() };
        let answer = match answer {
            answer if !is_lost => answer,
            Answer::Tip(_) => Answer::Tip(Err(unreachable())),
            Answer::Block(_) => Answer::Block(Err(unreachable())),
            Answer::Find(_) => Answer::Find(Err(unreachable())),
            Answer::Submit(number, _) => Answer::Submit(number, Err(unreachable())),
        };
        self.after(delay, Due::Input(pid, Box::new(Input::Ledger(answer))));
    }
}

fn unreachable() -> Error {
    Error::Unreachable("timed out".into())
}
