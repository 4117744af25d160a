//! What depositors do, and when. It is fixed by a seed and depends on no answer, so the load is open-loop.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    sync::Arc,
    time::Duration,
};

use bitcoin::{Address, Network, PubkeyHash, ScriptBuf, ScriptHash, WPubkeyHash, WScriptHash, hashes::Hash};
use client::api::{AccountName, Recipient, SignedRequest};
use federation::{Amount, Digest, Key, Request, RequestId, State, Timestamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal};
use threshold::Secret;

use crate::{BUSY_ACCOUNTS, Depositors};

const BUSY_SHARE: f64 = 0.3;
/// Bursts last half a second on average and calms nine times that. Their rates average out to the profile's.
const BURST: Spell = Spell { mean_s: 0.5, rate: 4.6 };
const CALM: Spell = Spell { mean_s: 4.5, rate: 0.6 };
const MIN_AMOUNT: Amount = Amount::from_sat(1_000);
/// More than a withdrawal pays for that starts a payout of one input, with the hook counted in.
const DEAREST_VBYTES: u64 = 170;
/// A run on the vault is this many equal withdrawals.
const RUN_REQUESTS: u64 = 1_000;
/// How long a run on the vault takes.
pub const RUN_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
struct Spell {
    mean_s: f64,
    rate: f64,
}

/// The shape of a load.
#[derive(Clone, Debug)]
pub struct Profile {
    /// Withdrawals a second, on average. It must be above 0.
    pub rate: f64,
    /// Whether they come at random and in bursts, or evenly.
    pub bursty: bool,
    /// Deposits a second.
    pub deposit_rate: f64,
    /// Fixes everything but the ids' times.
    pub seed: u64,
}

impl Default for Profile {
    fn default() -> Self {
        Self { rate: 50.0, bursty: true, deposit_rate: 2.0, seed: rand::random() }
    }
}

/// One thing that a depositor does.
#[derive(Clone, Debug)]
pub enum Order {
    /// Sends a request until it is decided.
    Withdraw {
        /// The request, before it is [`quoted`].
        request: Request,
        /// What it takes to sign it.
        pen: Pen,
        /// Whether the client then acts as if the answer had been lost, and asks again.
        repeat: bool,
    },
    /// Pays in.
    Deposit {
        /// The account in the memo.
        account: Key,
        /// The amount.
        amount: Amount,
        /// Whether to pay the previous address, if its grace window is still open.
        stale: bool,
    },
}

/// Signs a request. That is left to whoever sends it, as one thread could not keep to a schedule and sign it all.
#[derive(Clone, Debug)]
pub struct Pen {
    federation: Digest,
    network: Network,
    secret: Arc<Secret>,
}

/// The request with the bound that an honest client would sign now. On a plain devnet it needs none.
pub fn quoted(request: Request, state: &State) -> Request {
    let is_priced = state.params().fee_cover_percent > 0;
    Request { max_fee: is_priced.then(|| state.quote(request.amount, &request.script).max_fee), ..request }
}

impl Pen {
    pub(super) fn new(federation: Digest, network: Network, secret: Secret) -> Self {
        Self { federation, network, secret: Arc::new(secret) }
    }

    pub(super) fn account(&self) -> Key {
        self.secret.public().into()
    }

    /// The request as the API takes it.
    pub fn sign(&self, request: &Request) -> SignedRequest {
        let to: &dyn Recipient = match request.payee() {
            Some(payee) => &AccountName(payee),
            None => &Address::from_script(&request.script, self.network).expect("the script is standard"),
        };
        SignedRequest::with_id(
            &self.federation,
            &self.secret,
            request.id,
            to,
            request.amount,
            request.max_fee,
        )
    }
}

/// Orders with their Unix times in microseconds, until the accounts have run dry.
///
/// It asks only for what accounts can pay, so a federation has no reason to refuse any of it.
pub struct Schedule {
    profile: Profile,
    rng: ChaCha8Rng,
    federation: Digest,
    network: Network,
    /// What is set aside for the price of each withdrawal.
    fee: Amount,
    min_deposit: Amount,
    depositors: Depositors,
    /// At the start.
    state: State,
    spent: HashMap<u64, Amount>,
    start_us: u64,
    spell: Spell,
    /// These three are in seconds from the start.
    spell_ends: f64,
    next_withdrawal: f64,
    next_deposit: f64,
    /// The times of withdrawals on top of the profile's, and the amounts of those that belong to a run.
    extra_us: BinaryHeap<Reverse<(u64, Option<Amount>)>>,
    crowd: Option<Crowd>,
}

/// An even stream of withdrawals on top of the profile's, each from any depositor.
#[derive(Clone, Copy)]
struct Crowd {
    from_us: u64,
    rate: u64,
    sent: u64,
}

impl Crowd {
    fn next_us(&self) -> u64 {
        self.from_us + self.sent * 1_000_000 / self.rate
    }
}

impl Schedule {
    /// A schedule from `start_us` on, for `depositors` with the balances in `state`. There must be at least one.
    pub fn new(profile: Profile, depositors: Depositors, state: &State, start_us: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(profile.seed);
        Self {
            federation: *state.id(),
            network: state.network(),
            fee: state.quote(MIN_AMOUNT, &Key::default().script()).max_fee,
            min_deposit: state.params().min_deposit,
            depositors,
            state: state.clone(),
            spent: HashMap::new(),
            start_us,
            spell: CALM,
            spell_ends: CALM.mean_s * rng.sample::<f64, _>(Exp1),
            next_withdrawal: 0.0,
            next_deposit: 1.0 / profile.deposit_rate,
            extra_us: BinaryHeap::new(),
            crowd: None,
            profile,
            rng,
        }
    }

    /// Changes the rate of withdrawals from the next one on.
    pub fn set_rate(&mut self, rate: f64) {
        self.profile.rate = rate;
    }

    /// Adds this many withdrawals, spread evenly over the second from `from_us` on.
    pub fn add_burst(&mut self, from_us: u64, count: u32) {
        let count = u64::from(count);
        self.extra_us.extend((0..count).map(|index| Reverse((from_us + index * 1_000_000 / count, None))));
    }

    /// Adds this many withdrawals a second from `from_us` on, evenly and from all accounts alike. 0 ends that.
    pub fn set_crowd(&mut self, from_us: u64, rate: u32) {
        self.crowd = (rate > 0).then_some(Crowd { from_us, rate: rate.into(), sent: 0 });
    }

    /// Has the busy accounts, which hold half of all balances, ask for this share of them in the minute from `from_us` on.
    pub fn add_run(&mut self, from_us: u64, percent: u8) {
        let amount = self.state.accounts().total() / RUN_REQUESTS * percent.into() / 100;
        let times_us =
            (0..RUN_REQUESTS).map(|index| from_us + index * RUN_TIME.as_micros() as u64 / RUN_REQUESTS);
        self.extra_us.extend(times_us.map(|time_us| Reverse((time_us, Some(amount)))));
    }

    /// Sets aside for each withdrawal its price at `max_fee_rate`, where the default is the bound of today's quote.
    pub fn allow_for_the_highest_price(&mut self) {
        let params = self.state.params();
        self.fee =
            params.withdrawal_fee + params.max_fee_rate.of(DEAREST_VBYTES) * params.fee_cover_percent / 100;
    }

    fn advance_withdrawals(&mut self) {
        if !self.profile.bursty {
            return self.next_withdrawal += 1.0 / self.profile.rate;
        }
        loop {
            self.next_withdrawal += self.rng.sample::<f64, _>(Exp1) / (self.profile.rate * self.spell.rate);
            if self.next_withdrawal < self.spell_ends {
                return;
            }
            self.next_withdrawal = self.spell_ends;
            self.spell = if self.spell == CALM { BURST } else { CALM };
            self.spell_ends += self.spell.mean_s * self.rng.sample::<f64, _>(Exp1);
        }
    }

    /// Log-normal: one in a hundred is 60 times the median.
    fn amount(&mut self, median_sats: f64) -> Amount {
        let factor = (1.8 * self.rng.sample::<f64, _>(StandardNormal).min(4.0)).exp();
        Amount::from_sat((median_sats * factor) as u64)
    }

    fn depositor(&mut self, busy_share: f64) -> u64 {
        let among = if self.rng.gen_bool(busy_share) { BUSY_ACCOUNTS } else { u64::MAX };
        self.rng.gen_range(0..among.min(self.depositors.count))
    }

    /// The five standard types, the common ones more often.
    fn script(&mut self) -> ScriptBuf {
        match self.rng.gen_range(0..20) {
            0..9 => ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(self.rng.r#gen())),
            9..14 => Key(self.rng.r#gen()).script(),
            14..17 => ScriptBuf::new_p2sh(&ScriptHash::from_byte_array(self.rng.r#gen())),
            17..19 => ScriptBuf::new_p2pkh(&PubkeyHash::from_byte_array(self.rng.r#gen())),
            _ => ScriptBuf::new_p2wsh(&WScriptHash::from_byte_array(self.rng.r#gen())),
        }
    }

    fn withdrawal(&mut self, time_us: u64, of_run: Option<Amount>, busy_share: f64) -> Option<Order> {
        let (secret, amount) = (0..1_000).find_map(|_| {
            let (index, wanted) = (self.depositor(busy_share), self.amount(50_000.0));
            let (secret, spent) = (self.depositors.secret(index), self.spent.entry(index).or_default());
            let left = self.state.available(&secret.public().into()).checked_sub(*spent + self.fee)?;
            let amount = Some(of_run.unwrap_or(wanted.min(left / 4)).max(MIN_AMOUNT))
                .filter(|amount| *amount <= left)?;
            *spent += amount + self.fee;
            Some((secret, amount))
        })?;
        let (id, script) = (RequestId::new(Timestamp(time_us / 1_000), self.rng.r#gen()), self.script());
        let request =
            Request { account: secret.public().into(), id, amount, max_fee: None, script, terms: None };
        let pen = Pen::new(self.federation, self.network, secret);
        Some(Order::Withdraw { request, pen, repeat: self.rng.gen_ratio(1, 100) })
    }

    /// One depositor in ten is new.
    fn deposit(&mut self) -> Order {
        let index = if self.rng.gen_ratio(1, 10) {
            self.rng.gen_range(1 << 40..1 << 41)
        } else {
            self.depositor(BUSY_SHARE)
        };
        let amount = self.amount(1_000_000.0) + self.min_deposit.max(MIN_AMOUNT);
        Order::Deposit { account: self.depositors.account(index), amount, stale: self.rng.gen_ratio(1, 3) }
    }
}

impl Iterator for Schedule {
    type Item = (u64, Order);

    fn next(&mut self) -> Option<Self::Item> {
        let time_us = self.start_us + (self.next_deposit.min(self.next_withdrawal) * 1e6) as u64;
        let other_us = self.extra_us.peek().map_or(time_us, |extra| time_us.min(extra.0.0));
        if let Some(crowd) = self.crowd.as_mut().filter(|crowd| crowd.next_us() < other_us) {
            let crowd_us = crowd.next_us();
            crowd.sent += 1;
            return Some((crowd_us, self.withdrawal(crowd_us, None, 0.0)?));
        }
        if let Some(&Reverse((extra_us, of_run))) = self.extra_us.peek().filter(|extra| extra.0.0 < time_us) {
            self.extra_us.pop();
            return Some((extra_us, self.withdrawal(extra_us, of_run, BUSY_SHARE)?));
        }
        if self.next_deposit < self.next_withdrawal {
            self.next_deposit += self.rng.sample::<f64, _>(Exp1) / self.profile.deposit_rate;
            return Some((time_us, self.deposit()));
        }
        self.advance_withdrawals();
        Some((time_us, self.withdrawal(time_us, None, BUSY_SHARE)?))
    }
}
