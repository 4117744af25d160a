//! A log, a ledger and some depositors around one state machine.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bitcoin::{
    Amount, Block, BlockHash, CompactTarget, Network, OutPoint, ScriptBuf, Transaction, TxIn, TxMerkleNode,
    TxOut, Txid, WPubkeyHash, absolute::LockTime, block, hashes::Hash, secp256k1::schnorr::Signature,
    transaction,
};
use federation::{
    Committee, Entry, Epoch, Event, FeeRate, Genesis, Height, Key, Params, Planned, Request, RequestId,
    Sequence, State, Timestamp,
    accounts::Accounts,
    genesis::{BalancesFile, Charter, Replica},
    settlement::Memo,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use threshold::{MemberIndex, Secret, keygen::Share};

use crate::{history::History, members::Member};

pub const BTC: u64 = 100_000_000;
pub const STEP_MS: u64 = 25;

pub fn sats(amount: u64) -> Amount {
    Amount::from_sat(amount)
}

pub fn recipient() -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array([7; 20]))
}

pub fn replica_key(seed: u8) -> [u8; 32] {
    ed25519_dalek::SigningKey::from_bytes(&[seed; 32]).verifying_key().to_bytes()
}

/// The hash of the log's block with this time. Two worlds have other logs if their clocks differ.
pub fn hash_at(time: Timestamp) -> [u8; 32] {
    federation::Digest::of("test/block", &time).0
}

#[derive(Clone)]
pub struct World {
    pub state: State,
    /// A second copy, fed the same blocks.
    pub twin: Option<State>,
    pub rng: ChaCha20Rng,
    pub now: Timestamp,
    /// Everyone who is or may become a member. The first four found the federation.
    pub members: Vec<Member>,
    /// Holds the whole opening balance.
    pub depositor: Arc<Secret>,
    /// Entries for the next block of the log.
    pub outbox: Vec<Vec<u8>>,
    pub events: Vec<Event>,
    /// All that a replay needs: the genesis file, the opening balances, and each block's time and entries.
    pub genesis: String,
    pub balances: Vec<u8>,
    pub log: Vec<(Timestamp, Vec<Vec<u8>>)>,
    /// Block 1 is first.
    pub chain: Vec<Block>,
    /// Transactions with the fee rate that they pay, and the epoch that must sign them.
    pub mempool: Vec<(Transaction, FeeRate, Option<Epoch>)>,
    pub market: FeeRate,
    /// Epochs whose members sign no transaction.
    pub unsigned: BTreeSet<Epoch>,
    /// Whether a retired epoch's operators switch off, for good.
    pub operators_leave: bool,
    /// Whether members speak in the running bequest, and not in the newest ceremony.
    pub is_bequeathing: bool,
    /// Whether a sponsor raises all that the state lets it.
    pub sponsored: bool,
    /// Whether members put each payout's signatures in the next block.
    pub publishes: bool,
    /// Each ceremony's shares that members sign with, once they have been needed.
    pub shares: BTreeMap<federation::CeremonyId, Arc<Vec<(MemberIndex, Share)>>>,
    /// Whether the members report what no ledger holds. Nothing is then promised about money.
    pub is_deceived: bool,
    history: History,
    spent: BTreeSet<OutPoint>,
    made: BTreeMap<OutPoint, TxOut>,
    next_paid: Sequence,
}

impl World {
    /// A federation whose log has just begun, and whose depositor is owed `opening`.
    pub fn unfounded(params: Params, opening: u64) -> Self {
        let mut world = Self::at_genesis(params, opening);
        world.step_by(0);
        world
    }

    pub fn at_genesis(params: Params, opening: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let members: Vec<Member> = (0..12).map(|index| Member::new(index, &mut rng)).collect();
        let depositor = Arc::new(Secret::generate(&mut rng));
        let (balances, file) =
            BalancesFile::encode("b", vec![(depositor.public().into(), sats(opening))]).unwrap();
        let accounts = Accounts::opening(&balances, &file[..]).unwrap();
        let replica = Replica {
            name: "b1".into(),
            key: replica_key(1),
            peer_address: "p:1".into(),
            client_address: "c:1".into(),
            provider: None,
        };
        let committee = Committee::new(members[..4].iter().map(|m| m.card.clone()).collect(), None, None);
        let charter = Charter {
            rules: federation::RULES,
            network: Network::Regtest,
            params,
            balances: Some(balances),
            replicas: vec![replica],
            committee,
        };
        Self {
            state: State::new(&Genesis::parse(&charter.to_toml()).unwrap(), accounts),
            twin: None,
            rng,
            now: Timestamp(1_800_000_000_000),
            members,
            depositor,
            outbox: Vec::new(),
            events: Vec::new(),
            genesis: charter.to_toml(),
            balances: file,
            log: Vec::new(),
            chain: Vec::new(),
            mempool: Vec::new(),
            market: FeeRate::per_vb(1),
            unsigned: BTreeSet::new(),
            operators_leave: false,
            is_bequeathing: false,
            sponsored: true,
            publishes: true,
            shares: BTreeMap::new(),
            is_deceived: false,
            history: History::default(),
            spent: BTreeSet::new(),
            made: BTreeMap::new(),
            next_paid: Sequence(0),
        }
    }

    /// A founded federation with these coins settled. The depositor is owed nine tenths of them.
    pub fn funded(params: Params, coins: &[u64]) -> Self {
        let mut world = Self::unfounded(params, coins.iter().sum::<u64>() / 10 * 9);
        world.finish_ceremony();
        world.pay(&world.address(0), coins, Some(Memo::Reserve));
        world.settle();
        world.settle();
        world
    }

    /// Goes on from a state of this world's members, and from its ledger.
    pub fn taken_over(
        state: State,
        chain: Vec<Block>,
        mempool: Vec<(Transaction, FeeRate, Option<Epoch>)>,
    ) -> Self {
        let mut world = Self::at_genesis(Params::default(), 0);
        let mined =
            chain.iter().flat_map(|block| &block.txdata).map(|tx| (tx.clone(), FeeRate::default(), None));
        for (transaction, rate, signer) in mined.chain(mempool.clone()) {
            world.spent.extend(transaction.input.iter().map(|input| input.previous_output));
            world.broadcast(transaction, rate, signer);
        }
        world.rng = ChaCha20Rng::seed_from_u64(2);
        Self { now: state.now(), next_paid: state.next_sequence(), state, chain, mempool, ..world }
    }

    /// Forty coins too small to split.
    pub fn small() -> Self {
        Self::funded(Params::default(), &[150_000; 40])
    }

    pub fn account(&self) -> Key {
        self.depositor.public().into()
    }

    pub fn balance(&self, account: Key) -> u64 {
        self.state.accounts().balance(&account).unwrap_or_default().to_sat()
    }

    pub fn address(&self, epoch: u64) -> ScriptBuf {
        self.state.epoch(Epoch(epoch)).unwrap().group_key.script()
    }

    /// Applies one block of the log, `ms` after the last, and returns its events.
    pub fn step_by(&mut self, ms: u64) -> Vec<Event> {
        self.now = self.now + ms;
        self.post_signatures();
        let outbox = std::mem::take(&mut self.outbox);
        let entries: Vec<Entry> =
            outbox.iter().map(|bytes| Entry::open(bytes, self.state.id()).unwrap()).collect();
        let (now, size) = (self.now, federation::volume::size_of(&outbox));
        self.add_block(outbox, |state| state.apply(&hash_at(now), now, size, &entries))
    }

    /// Applies the block with these entries, and checks the books.
    pub fn add_block(
        &mut self,
        outbox: Vec<Vec<u8>>,
        apply: impl Fn(&mut State) -> Vec<Event>,
    ) -> Vec<Event> {
        let before = self.state.clone();
        let events = apply(&mut self.state);
        self.history.add_block(&outbox, &events, &self.state);
        self.log.push((self.now, outbox));
        if let Some(twin) = &mut self.twin {
            assert_eq!(apply(twin).len(), events.len());
        }
        if !self.is_deceived {
            assert!(self.state.books().is_balanced(), "{:#?}", self.state.books());
            self.check_reserve(&before, &events);
        }
        for event in &events {
            if let Event::Planned { transaction } = event {
                self.take(transaction);
            }
        }
        self.events.extend(events.iter().cloned());
        events
    }

    /// No cost takes the reserve below zero, and its events explain all that it does.
    fn check_reserve(&self, before: &State, events: &[Event]) {
        let mut reserve = before.reserve().to_sat();
        for event in events {
            let (income, cost) = match event {
                Event::Accepted { fee, .. }
                | Event::Transferred { fee, .. }
                | Event::Announced { fee, .. }
                | Event::Controlled { fee, .. }
                | Event::AddressOpened { fee, .. } => (*fee, sats(0)),
                Event::DepositCredited { deposit } | Event::DepositHeld { deposit, .. } => {
                    (deposit.fee, sats(0))
                }
                Event::DepositReleased { deposit, .. } => {
                    let paid = before.held_deposit(&deposit.outpoint).map_or(sats(0), |it| it.deposit.fee);
                    (deposit.fee - paid, sats(0))
                }
                Event::ReserveFunded { deposit } => (deposit.amount, sats(0)),
                Event::Disbursed { amount, .. } => (sats(0), *amount),
                Event::Planned { transaction } => (sats(0), transaction.cost()),
                Event::Forfeited { refund, .. } | Event::MoveAbandoned { refund, .. } => (*refund, sats(0)),
                Event::CoinRecovered { coin, .. } => (coin.amount, sats(0)),
                Event::CoinLeft { coin, .. } => (sats(0), coin.amount),
                _ => continue,
            };
            reserve += income.to_sat() as i64 - cost.to_sat() as i64;
            assert!(reserve >= 0 || cost == sats(0), "overdrawn by {event:?}");
        }
        assert_eq!(reserve, self.state.reserve().to_sat());
    }

    /// Pays the reserve what its alarm asks for, in one coin.
    pub fn top_up(&mut self) {
        let (state, params) = (&self.state, self.state.params());
        // The coin adds to what is asked for.
        let wanted =
            state.sweep_cost() + params.reserve_floor + state.books().missing + params.max_fee_rate.of(1_000);
        let lack = (wanted.to_sat() as i64 - state.reserve().to_sat()).try_into().unwrap();
        self.pay(&state.active().unwrap().group_key.script(), &[lack], Some(Memo::Reserve));
    }

    pub fn step(&mut self) -> Vec<Event> {
        self.step_by(STEP_MS)
    }

    /// Lets time pass with nobody speaking.
    pub fn wait(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(250) {
            self.step_by(250);
        }
    }

    /// Checks a planned transaction as the ledger would, and puts it in the mempool.
    fn take(&mut self, planned: &Planned) {
        let signed = planned.signed(&vec![Signature::from_slice(&[1; 64]).unwrap(); planned.inputs.len()]);
        assert_eq!((signed.compute_txid(), signed.vsize() as u64), (planned.txid, planned.vbytes));
        for coin in planned.inputs.iter().filter(|_| !self.is_deceived) {
            assert!(self.spent.insert(coin.outpoint), "P1: {} is spent twice", coin.outpoint);
            assert_eq!(
                self.made[&coin.outpoint],
                TxOut {
                    value: coin.amount,
                    script_pubkey: planned.signer_key.at(coin.number).unwrap().script()
                }
            );
        }
        for payment in &planned.payments {
            assert_eq!(payment.sequence, self.next_paid, "P4: payouts keep acceptance order");
            self.next_paid = payment.sequence + planned.part.is_none_or(|it| it.index + 1 == it.count).into();
        }
        assert!(signed.output.iter().all(|output| output.value >= output.script_pubkey.minimal_non_dust()));
        assert!(signed.version.0 == 3 && signed.input.len() <= 165 && signed.vsize() <= 10_000);
        assert_eq!(
            signed.output.last(),
            Some(&TxOut { value: sats(240), script_pubkey: ScriptBuf::new_p2a() })
        );
        let outputs: Amount = signed.output.iter().map(|output| output.value).sum();
        assert_eq!(planned.inputs.iter().map(|coin| coin.amount).sum::<Amount>(), outputs + planned.fee);
        self.broadcast(signed, FeeRate::paid(planned.fee, planned.vbytes), Some(planned.signer));
    }

    pub fn broadcast(&mut self, transaction: Transaction, rate: FeeRate, signer: Option<Epoch>) {
        let txid = transaction.compute_txid();
        self.made.extend((0..).map(|vout| OutPoint::new(txid, vout)).zip(transaction.output.iter().cloned()));
        self.mempool.push((transaction, rate, signer));
    }

    /// Someone broadcasts a transaction with these outputs.
    pub fn send(&mut self, output: Vec<TxOut>) -> Txid {
        let previous_output = OutPoint::new(Txid::from_byte_array(self.rng.r#gen()), 0);
        let input = vec![TxIn { previous_output, ..TxIn::default() }];
        let transaction =
            Transaction { version: transaction::Version::TWO, lock_time: LockTime::ZERO, input, output };
        let txid = transaction.compute_txid();
        self.broadcast(transaction, FeeRate::per_kvb(u64::MAX), None);
        txid
    }

    pub fn pay(&mut self, script: &ScriptBuf, amounts: &[u64], memo: Option<Memo>) -> OutPoint {
        let coins =
            amounts.iter().map(|amount| TxOut { value: sats(*amount), script_pubkey: script.clone() });
        let memo = memo.map(|memo| TxOut { value: Amount::ZERO, script_pubkey: memo.script() });
        OutPoint::new(self.send(coins.chain(memo).collect()), 0)
    }

    pub fn tip(&self) -> Height {
        Height(self.chain.len() as u64)
    }

    /// The transactions that a sponsor's child brings up to the market rate.
    pub fn raised(&self) -> BTreeSet<Txid> {
        let is_enough = self.sponsored && self.state.payout_fee_rate() >= self.market;
        self.state.bumpable().iter().filter(|_| is_enough).map(|flight| flight.planned.txid).collect()
    }

    /// Mines all that is signed and pays the market rate, alone or with a sponsor's child.
    pub fn mine(&mut self) {
        let raised = self.raised();
        let (mined, waiting): (Vec<_>, Vec<_>) =
            self.mempool.iter().cloned().partition(|(tx, rate, signer)| {
                (*rate >= self.market || raised.contains(&tx.compute_txid()))
                    && signer.is_none_or(|epoch| !self.unsigned.contains(&self.state.holders(epoch).epoch))
            });
        self.mempool = waiting;
        self.mine_these(mined.into_iter().map(|(transaction, ..)| transaction).collect());
    }

    pub fn mine_these(&mut self, txdata: Vec<Transaction>) {
        let header = block::Header {
            version: block::Version::TWO,
            prev_blockhash: self.chain.last().map_or(BlockHash::all_zeros(), Block::block_hash),
            merkle_root: TxMerkleNode::all_zeros(),
            time: (self.now.0 / 1_000) as u32,
            bits: CompactTarget::default(),
            nonce: self.rng.r#gen(),
        };
        self.chain.push(Block { header, txdata });
    }

    /// Takes the last `depth` blocks off the chain, and returns their transactions.
    pub fn reorganise(&mut self, depth: usize) -> Vec<Transaction> {
        self.chain.split_off(self.chain.len() - depth).into_iter().flat_map(|block| block.txdata).collect()
    }

    /// Mines blocks one at a time, and lets the members report each.
    pub fn advance(&mut self, blocks: u64) {
        for _ in 0..blocks {
            self.mine();
            self.report();
        }
    }

    /// Advances until what is in the mempool now has settled.
    pub fn settle(&mut self) {
        self.advance(self.state.params().confirmation_depth);
    }

    pub fn request(&mut self, amount: u64) -> Request {
        let id = RequestId::new(self.now, self.rng.r#gen());
        let is_priced = self.state.params().fee_cover_percent > 0;
        let max_fee =
            is_priced.then(|| self.state.quote(sats(amount).min(Amount::MAX_MONEY), &recipient()).max_fee);
        Request {
            account: self.account(),
            id,
            amount: sats(amount),
            max_fee,
            script: recipient(),
            terms: None,
        }
    }

    pub fn post(&mut self, request: &Request) {
        let signature = self.depositor.sign(&request.message(self.state.id()).0);
        self.outbox.push(request.seal(&signature));
    }

    /// The event that a request causes, if any.
    pub fn ask(&mut self, request: &Request) -> Option<Event> {
        self.ask_as(&Arc::clone(&self.depositor), request)
    }

    /// The same, for a request from the account with this secret.
    pub fn ask_as(&mut self, secret: &Secret, request: &Request) -> Option<Event> {
        let request = Request { account: secret.public().into(), ..request.clone() };
        self.outbox.push(request.seal(&secret.sign(&request.message(self.state.id()).0)));
        self.step().into_iter().find(|event| {
            matches!(
                event,
                Event::Accepted { .. }
                    | Event::Transferred { .. }
                    | Event::AddressOpened { .. }
                    | Event::Refused { .. }
                    | Event::Deferred { .. }
            )
        })
    }

    pub fn transfer(&mut self, to: Key, amount: u64) -> Request {
        let script = Memo::Account(to).script();
        let max_fee = Some(self.state.quote(sats(amount), &script).max_fee);
        Request { script, max_fee, ..self.request(amount) }
    }

    /// An account that has had nothing yet.
    pub fn stranger(&mut self) -> (Secret, Key) {
        let secret = Secret::generate(&mut self.rng);
        let account = secret.public().into();
        (secret, account)
    }

    pub fn withdraw(&mut self, amount: u64) -> Event {
        let request = self.request(amount);
        self.ask(&request).unwrap()
    }

    pub fn signs(&self, epoch: Epoch) -> bool {
        let epoch = self.state.holders(epoch).epoch;
        !(self.unsigned.contains(&epoch) || self.operators_leave && self.is_retired(epoch.0))
    }

    pub fn is_retired(&self, epoch: u64) -> bool {
        self.state.epoch(Epoch(epoch)).unwrap().retired_time.is_some()
    }

    pub fn planned(&self) -> impl DoubleEndedIterator<Item = &Planned> {
        self.events
            .iter()
            .filter_map(|e| if let Event::Planned { transaction } = e { Some(&**transaction) } else { None })
    }

    pub fn count(&self, test: impl Fn(&Event) -> bool) -> usize {
        self.events.iter().filter(|event| test(event)).count()
    }
}
