//! A federation, its sponsors and strangers around one ledger. A block takes ten minutes of the ledger's time.

use std::{collections::BTreeSet, sync::Arc};

use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, absolute::LockTime,
    secp256k1::schnorr::Signature, transaction::Version,
};
use ed25519_dalek::{Signer, SigningKey};
use federation::volume::ReplicaSignature;
use federation::{
    Event, FeeRate, Height, Params, Planned, Request, governance::Action, settlement::Memo, transaction::HOOK,
};
use ledger::{
    Ledger, Wallet,
    model::{FeeMarket, Guards, Limits, Rate, Tx},
};
use sponsor_model::{Modelled, Report};

use crate::world::{BTC, World, sats};

pub const BLOCK_US: u64 = 600_000_000;
pub const CHILD_VBYTES: u64 = 153;

pub struct Town {
    pub world: World,
    pub ledger: Ledger,
    pub sponsors: Vec<Modelled>,
    /// Gets all withdrawals, and is every attacker.
    pub stranger: Wallet,
    pub now_us: u64,
    /// Every child that the ledger took from a sponsor: its parent, its id and its fee.
    pub children: Vec<(Txid, Txid, Amount)>,
    /// The most that a sponsor may bid, if the estimate is wrong.
    pub bid_beyond_the_estimate: Option<FeeRate>,
    /// Those, and their splits and merges.
    sponsored: BTreeSet<Txid>,
    serial: u64,
}

/// Prices, and seasoning for a memory of twelve blocks.
pub fn params() -> Params {
    Params {
        confirmation_depth: 3,
        reorg_memory_blocks: 12,
        seasoning_blocks: 12,
        pool_coins: 150,
        ..Params::recommended(&[]).unwrap()
    }
}

impl Town {
    /// With one sponsor, which has a bitcoin in twenty coins.
    pub fn new() -> Self {
        let mut town = Self::unsponsored(params());
        town.add_sponsor(BTC, 20);
        town
    }

    /// A vault of 150 coins, at a market of 2 sat/vB.
    pub fn unsponsored(params: Params) -> Self {
        let mut town = Self {
            world: World::unfounded(params.clone(), 140 * BTC),
            ledger: Ledger::new(Limits::default()),
            sponsors: Vec::new(),
            stranger: Wallet::new(1),
            now_us: 1_800_000_000_000_000,
            children: Vec::new(),
            bid_beyond_the_estimate: None,
            sponsored: BTreeSet::new(),
            serial: 0,
        };
        town.world.finish_ceremony();
        town.market(2);
        let coin = TxOut { value: sats(BTC), script_pubkey: town.world.address(0) };
        let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Reserve.script() };
        let funding = town.pay([vec![coin; 150], vec![memo]].concat());
        town.world.broadcast(Transaction::clone(&funding), FeeRate::per_vb(2), None);
        town.advance(2 * params.confirmation_depth + params.seasoning_blocks + 2);
        town
    }

    /// It keeps as many coins as it gets, so it splits none ahead.
    pub fn add_sponsor(&mut self, satoshis: u64, coins: u64) {
        self.add_sponsor_keeping(satoshis, coins, coins);
    }

    pub fn add_sponsor_keeping(&mut self, satoshis: u64, coins: u64, wanted: u64) {
        let number = self.sponsors.len() as u64 + 1;
        let sponsor = Modelled::keeping(&format!("p{number}"), number, wanted);
        self.pay(sponsor.funding(satoshis, coins));
        self.sponsors.push(sponsor);
        self.mine();
    }

    pub fn pay(&mut self, outputs: Vec<TxOut>) -> Arc<Tx> {
        self.serial += 1;
        self.ledger.pay(self.serial, outputs, self.now_us).unwrap()
    }

    /// Others fill every block at this rate.
    pub fn market(&mut self, sat_per_vbyte: u64) {
        self.ledger.set_fee_market(FeeMarket { rate: Rate(sat_per_vbyte * 1_000), share: 1.0 });
        self.ledger.set_mempool_floor(Rate(0));
        self.world.market = FeeRate::per_vb(sat_per_vbyte);
    }

    /// They fill the mempool too.
    pub fn crowd(&mut self, sat_per_vbyte: u64) {
        self.market(sat_per_vbyte);
        self.ledger.set_mempool_floor(Rate(sat_per_vbyte * 1_000));
    }

    /// Plans a payout of its own to the stranger, whom its first output pays. Nobody has submitted it yet.
    pub fn withdraw(&mut self, satoshis: u64) -> Planned {
        self.try_to_withdraw(satoshis).expect("the request is accepted")
    }

    /// The same, if the request is accepted at once.
    pub fn try_to_withdraw(&mut self, satoshis: u64) -> Option<Planned> {
        self.withdraw_to(self.stranger.script().clone(), satoshis)
    }

    /// The same, to anyone.
    pub fn withdraw_to(&mut self, script: ScriptBuf, satoshis: u64) -> Option<Planned> {
        self.relay();
        self.world.wait(1_250);
        let max_fee = Some(self.world.state.quote(sats(satoshis), &script).max_fee);
        let request = Request { script, max_fee, ..self.world.request(satoshis) };
        let answer = self.world.ask(&request);
        self.world.wait(500);
        let payout = self.world.planned().rfind(|planned| planned.is_payout());
        payout.filter(|_| matches!(answer, Some(Event::Accepted { .. }))).cloned()
    }

    /// Payouts that are in the mempool at 2 sat/vB, when the market rises to `rate` and a block passes them over. The log
    /// calls them stuck, and no sponsor has acted yet.
    pub fn overtaken(&mut self, count: usize, rate: u64) -> Vec<Planned> {
        let payouts: Vec<_> = (0..count).map(|_| self.withdraw(1_000_000)).collect();
        self.relay();
        self.market(rate);
        self.mine();
        assert!(payouts.iter().all(|payout| self.waits(payout.txid)));
        assert_eq!(self.world.state.bumpable().len(), count);
        payouts
    }

    /// Members submit whatever the mempool lacks, and report.
    pub fn relay(&mut self) {
        for flight in self.world.state.vault().flights() {
            let planned = &flight.planned;
            if !self.waits(planned.txid) && !self.is_mined(planned.txid) {
                let signatures = vec![Signature::from_slice(&[1; 64]).unwrap(); planned.inputs.len()];
                let signed = Tx::presumed_signed(planned.signed(&signatures));
                let _may_be_refused = self.ledger.send("s1", &signed, Guards::default(), self.now_us);
            }
        }
        let (chain, world) = (self.ledger.chain(), &mut self.world);
        while world.chain.last().is_some_and(|last| {
            chain.at(world.chain.len() as u32).is_none_or(|block| block.hash() != last.block_hash())
        }) {
            world.chain.pop();
        }
        while let Some(block) = chain.at(world.chain.len() as u32 + 1) {
            let txdata = block.transactions.iter().map(|tx| Transaction::clone(tx)).collect();
            world.chain.push(Block { header: block.header, txdata });
        }
        let entries = self.ledger.mempool().entries();
        world.mempool = entries.map(|entry| (Transaction::clone(&entry.tx), world.market, None)).collect();
        world.report();
    }

    /// One sponsor does a step. No pair pays beyond the cap, but for the very price of an eviction by a child with one coin.
    /// A stranger can raise that only to the ceiling.
    pub fn step(&mut self, sponsor: usize) -> Report {
        let (state, mempool) = (&self.world.state, self.ledger.mempool());
        let children = mempool.entries().filter(|it| {
            it.tx.input.iter().any(|it| state.vault().flight_of(&it.previous_output.txid).is_some())
        });
        let rivals =
            Vec::from_iter(children.map(|it| (it.tx.clone(), it.fee, self.with_descendants(it.tx.txid).0)));
        let report = self.sponsors[sponsor].step(state, &mut self.ledger, self.now_us);
        for (parent, child, fee) in &report.children {
            let (planned, entry) = (
                &state.vault().flight_of(parent).unwrap().planned,
                self.ledger.mempool().get(*child).unwrap(),
            );
            let (bid, paid, vbytes) = (state.payout_fee_rate(), planned.fee + *fee, entry.tx.vbytes);
            let bid = self.bid_beyond_the_estimate.unwrap_or(bid);
            let is_its_price = |(rival, own_fee, all_fees): &(Arc<Tx>, u64, u64)| {
                let price = (all_fees + vbytes).max(own_fee * vbytes / rival.vbytes + 2);
                (rival.input.iter().any(|it| it.previous_output.txid == *parent)
                    && !self.waits(rival.txid)
                    && entry.fee <= price)
                    && (self.sponsored.contains(&rival.txid)
                        || paid <= bid.of(planned.vbytes + 65) * 153 / 65)
            };
            assert!(
                paid <= bid.of(planned.vbytes + 1_153)
                    || entry.tx.input.len() <= 2 && rivals.iter().any(is_its_price),
                "beyond the cap"
            );
            let anchor = entry.tx.input[0].previous_output;
            let is_own = planned
                .payments
                .get(anchor.vout as usize)
                .is_some_and(|it| it.script == *self.sponsors[sponsor].script());
            assert_eq!((entry.fee, anchor.txid), (fee.to_sat(), *parent));
            assert!(Some(anchor) == planned.hook() || is_own);
            let scripts: Vec<_> = entry.tx.output.iter().map(|output| &output.script_pubkey).collect();
            assert_eq!(scripts, [self.sponsors[sponsor].script()]);
        }
        self.children.extend(&report.children);
        self.sponsored.extend(report.children.iter().map(|it| it.1).chain(report.upkeep.map(|it| it.0)));
        report
    }

    pub fn step_all(&mut self) {
        (0..self.sponsors.len()).for_each(|sponsor| _ = self.step(sponsor));
    }

    /// A block, and the members' answer to it. No sponsor acts.
    pub fn mine(&mut self) {
        self.now_us += BLOCK_US;
        self.ledger.mine(self.now_us);
        self.relay();
    }

    /// Blocks, with all sponsors acting before and after each.
    pub fn advance(&mut self, blocks: u64) {
        for _ in 0..blocks {
            self.step_all();
            self.mine();
            self.step_all();
        }
    }

    /// How many blocks it takes until all these are mined, if `limit` are enough.
    pub fn blocks_to_mine(&mut self, payouts: &[Planned], limit: u64) -> Option<u64> {
        (1..=limit).find(|_| {
            self.advance(1);
            payouts.iter().all(|payout| self.is_mined(payout.txid))
        })
    }

    /// Undoes the blocks after `fork`, and puts one more in their place at this market. Custodians resume if they must.
    pub fn reorganise(&mut self, fork: Height, rate: u64) {
        let depth = self.world.tip().since(fork);
        self.ledger.invalidate(self.ledger.chain().at(fork.0 as u32 + 1).unwrap().hash());
        self.market(rate);
        (0..=depth).for_each(|_| _ = self.ledger.mine(self.now_us));
        self.relay();
        if self.world.state.is_halted() {
            self.world.resume(fork);
            self.relay();
        }
    }

    pub fn amend(&mut self, settings: &[(&str, u64)]) {
        let mut amendment = self.world.state.amendment();
        amendment.params.extend(settings.iter().map(|(name, value)| (name.to_string(), *value)));
        let (volume, replica) = (self.world.state.volume(), SigningKey::from_bytes(&[1; 32]));
        let signature = ReplicaSignature(replica.sign(&volume.message_for(&amendment)).to_bytes());
        amendment.signatures = volume.must_sign(&amendment).map(|_| signature).collect();
        self.world.vote(Action::Amend(amendment.into()));
        assert!(self.world.count(|event| matches!(event, Event::VolumeOpened { .. })) > 0);
        self.relay();
    }

    pub fn waits(&self, txid: Txid) -> bool {
        self.ledger.mempool().get(txid).is_some()
    }

    pub fn is_mined(&self, txid: Txid) -> bool {
        self.ledger.chain().height_of(txid).is_some()
    }

    /// What it pays with its waiting descendants, and their size together.
    pub fn with_descendants(&self, txid: Txid) -> (u64, u64) {
        let mempool = self.ledger.mempool();
        let entries = mempool.with_descendants([txid]).into_iter().map(|txid| mempool.get(txid).unwrap());
        entries.fold((0, 0), |(fee, vbytes), entry| (fee + entry.fee, vbytes + entry.tx.vbytes))
    }

    /// A confirmed coin of the stranger's. It takes a block.
    pub fn strangers_coin(&mut self) -> (OutPoint, u64) {
        let funding = self.pay(vec![self.stranger.output(BTC)]);
        self.mine();
        (OutPoint::new(funding.txid, 0), BTC)
    }

    /// The stranger's spend of a hook and a coin. Each output after the first adds 43 vB to 153, and 20 of them fit.
    pub fn hook_spend(
        &self,
        parent: &Planned,
        coin: (OutPoint, u64),
        outputs: &[&ScriptBuf],
        fee: u64,
    ) -> Arc<Tx> {
        let input = |previous_output| TxIn { previous_output, ..TxIn::default() };
        let output = |script: &&ScriptBuf| TxOut { value: sats(330), script_pubkey: (*script).clone() };
        let mut spend = Transaction {
            version: Version(3),
            lock_time: LockTime::ZERO,
            input: vec![input(parent.hook().unwrap()), input(coin.0)],
            output: outputs.iter().map(output).collect(),
        };
        spend.output.last_mut().unwrap().value += sats(coin.1 - fee - 330 * outputs.len() as u64) + HOOK;
        let hook = TxOut { value: HOOK, script_pubkey: ScriptBuf::new_p2a() };
        self.stranger.sign(&mut spend, &[hook, self.stranger.output(coin.1)]);
        spend.input[0].witness.clear();
        Tx::new(spend)
    }

    /// The largest child there can be, with which `parent` pays this many sat/vB.
    pub fn pin(&mut self, parent: &Planned, coin: (OutPoint, u64), rate: u64) -> Arc<Tx> {
        let fee = rate * (parent.vbytes + 970) - parent.fee.to_sat();
        let pin = self.hook_spend(parent, coin, &[self.stranger.script(); 20], fee);
        assert_eq!(pin.vbytes, 970);
        self.send(&pin);
        pin
    }

    #[track_caller]
    pub fn send(&mut self, transaction: &Arc<Tx>) {
        self.ledger.send("stranger", transaction, Guards::default(), self.now_us).unwrap();
    }

    /// The stranger spends what a payout has paid it, and then that again, at 3 sat/vB.
    pub fn spend_in_a_chain(&mut self, payout: &Planned, spends: usize) {
        let mut coin = (OutPoint::new(payout.txid, 0), payout.paid().to_sat());
        for _ in 0..spends {
            let spend = Tx::new(self.stranger.spend(&[coin], vec![self.stranger.output(coin.1 - 333)]));
            self.send(&spend);
            coin = (OutPoint::new(spend.txid, 0), coin.1 - 333);
        }
    }

    /// Once all has settled: the best chain has paid the stranger each accepted withdrawal, once and in full.
    pub fn assert_all_is_paid_once(&mut self) {
        self.advance(self.world.state.params().confirmation_depth + 1);
        let payouts: Vec<&Planned> = self.world.planned().filter(|planned| planned.is_payout()).collect();
        let accepted = self.world.count(|event| matches!(event, Event::Accepted { .. }));
        assert_eq!(payouts.iter().map(|payout| payout.payments.len()).sum::<usize>(), accepted);
        assert!(payouts.iter().all(|payout| self.is_mined(payout.txid)));
        assert!(self.world.state.vault().flights().all(|flight| !flight.planned.is_payout()));
    }
}
