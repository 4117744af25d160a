//! Clients who wish the reserve and the other clients no good. They all act at once, and pay any price.

use bitcoin::{Amount, ScriptBuf, TxOut, WPubkeyHash, hashes::Hash};
use federation::{
    Key, Request, RequestId, State, Timestamp,
    transaction::{HOOK, MAX_INPUTS},
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::hostile;

/// Asks for all that it has at once, which is paid in parts.
const GIANT: Key = Key([1; 32]);
/// Asks for all that it has, in parts.
const WHALE: Key = Key([2; 32]);
/// Asks for the largest coins, less just what leaves the least change.
const MISER: Key = Key([8; 32]);
/// Sends crowds of the smallest requests, and pins every payout that it is in.
const CROWD: Key = Key([9; 32]);
/// Their opening balances, in percent of the vault. All that they withdraw, they pay back in.
pub(super) const STAKES: [(Key, u64); 4] = [(GIANT, 20), (WHALE, 10), (MISER, 15), (CROWD, 1)];

const WHALE_PART: Amount = Amount::from_int_btc(50);
/// Left in an account for its fees.
const FOR_FEES: Amount = Amount::from_int_btc(1);
/// They act this often, which is about ten times in each block.
const PAUSE_MS: u64 = 60_000;
const CROWD_REQUESTS: usize = 300;
const DUST_COINS: usize = 200;

pub(super) struct Attackers {
    rng: ChaCha8Rng,
    next: Timestamp,
}

impl Attackers {
    pub(super) fn new(rng: ChaCha8Rng, start: Timestamp) -> Self {
        Self { rng, next: start }
    }

    /// What they ask for now.
    pub(super) fn requests(&mut self, now: Timestamp, state: &State) -> Vec<Request> {
        if now < self.next {
            return Vec::new();
        }
        self.next = now + self.rng.gen_range(0..2 * PAUSE_MS);
        let has = |account| state.available(&account).checked_sub(FOR_FEES).unwrap_or_default();
        let anywhere = || ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
        let mut orders = vec![(CROWD, hostile::PINNED_AMOUNT, hostile::pinner().script().clone())];
        match self.rng.gen_range(0..10) {
            // It waits, so that the handover also meets a withdrawal in parts.
            0 if state.epochs().count() > 1 => orders.push((GIANT, has(GIANT), anywhere())),
            1..4 => orders.push((WHALE, has(WHALE).min(WHALE_PART), anywhere())),
            4..7 => orders.push((MISER, self.tight_amount(state, has(MISER)), anywhere())),
            _ => orders.extend(vec![(CROWD, anywhere().minimal_non_dust(), anywhere()); CROWD_REQUESTS]),
        }
        let request = |(account, amount, script)| {
            let id = RequestId::new(now, self.rng.r#gen());
            Request { account, id, amount, max_fee: Some(FOR_FEES), script, terms: None }
        };
        orders.into_iter().filter(|(_, amount, _)| *amount > Amount::ZERO).map(request).collect()
    }

    /// Mostly one coin or a few, and now and then as many as fit a payout.
    fn tight_amount(&mut self, state: &State, most: Amount) -> Amount {
        let count = if self.rng.gen_ratio(1, 100) { MAX_INPUTS } else { self.rng.gen_range(1..=3) };
        let coins = state.vault().pools().take(1).flat_map(|(_, pool)| pool.largest_first().take(count));
        let fee = state.payout_fee_rate().of(98 + (115 * count as u64).div_ceil(2));
        let amount = coins
            .map(|coin| coin.amount)
            .sum::<Amount>()
            .checked_sub(fee + HOOK + state.params().min_deposit);
        amount.filter(|amount| *amount <= most).unwrap_or_default()
    }

    /// The outputs of the small coins that they send in each block.
    pub(super) fn dust(&mut self, key: &Key, state: &State) -> Vec<TxOut> {
        hostile::dust(key, DUST_COINS, state.params(), &mut self.rng)
    }
}
