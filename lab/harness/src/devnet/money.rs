//! A new federation's coins and opening balances: read from files, or generated.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use client::api::AccountName;
use federation::{Amount, Digest, Key};
use operator::table;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, LogNormal};

use super::{Options, Usage, addresses::are_deposits};
use crate::{BUSY_ACCOUNTS, Depositors};

/// Generated coins come to at least this, so that a small devnet can pay withdrawals for a long time.
const MIN_VAULT: Amount = Amount::from_int_btc(500);
const MEAN_COIN: Amount = Amount::from_sat(20_000_000);
const MIN_COIN: Amount = Amount::from_sat(1_000);

pub(super) struct Money {
    pub(super) coins: Vec<Amount>,
    pub(super) balances: Vec<(Key, Amount)>,
    pub(super) depositors: Depositors,
}

impl Money {
    pub(super) fn of(options: &Options) -> Result<Self> {
        let listed = options.balances_file.as_deref().map(read_balances).transpose()?;
        let owed = total(listed.iter().flatten().map(|(_, balance)| *balance))?;
        let rng = &mut ChaCha8Rng::seed_from_u64(options.money_seed.unwrap_or_else(rand::random));
        let coins = match &options.coins_file {
            Some(file) => read_coins(file)?,
            None => generate_coins(options.coins, owed, rng),
        };
        let vault = total(coins.iter().copied())?;
        let count = if listed.is_none() && vault > Amount::ZERO { options.depositors } else { 0 };
        let depositors = Depositors { seed: Digest(rng.r#gen()), count };
        ensure!(
            options.addresses == 0 || count > 0,
            Usage("--addresses needs coins and generated depositors".into())
        );
        // What arrives as deposits is owed too. The reserve's memo brings the rest, which must cover the opening balances.
        let deposits =
            coins.iter().zip(are_deposits(&coins, options.addresses)).filter(|(_, is_one)| *is_one);
        let (deposited, share) = (total(deposits.map(|(coin, _)| *coin))?, 100 - options.reserve_percent);
        let owed = (vault / 100 * share)
            .checked_sub(deposited)
            .unwrap_or_default()
            .max((vault - deposited) / 200 * share);
        let balances = listed.unwrap_or_else(|| generate_balances(&depositors, owed, rng));
        Ok(Self { coins, balances, depositors })
    }
}

fn generate_coins(count: u64, owed: Amount, rng: &mut impl Rng) -> Vec<Amount> {
    let vault = (MEAN_COIN * count).max(MIN_VAULT).max(owed + owed / 9).min(Amount::MAX_MONEY);
    let shares = share_out(vault - MIN_COIN * count, count, 2.0, rng);
    shares.into_iter().map(|share| share + MIN_COIN).collect()
}

/// The busy accounts hold half of the money, so that a long run does not drain them.
fn generate_balances(depositors: &Depositors, owed: Amount, rng: &mut impl Rng) -> Vec<(Key, Amount)> {
    let busy = BUSY_ACCOUNTS.min(depositors.count);
    let balances = share_out(owed / 2, busy, 0.0, rng).into_iter();
    let balances = balances.chain(share_out(owed / 2, depositors.count - busy, 1.5, rng));
    depositors.accounts().into_iter().zip(balances).collect()
}

/// Cuts `whole` into log-normal shares, rounded down.
fn share_out(whole: Amount, count: u64, sigma: f64, rng: &mut impl Rng) -> Vec<Amount> {
    let spread = LogNormal::new(0.0, sigma).expect("sigma is not negative");
    let weights: Vec<f64> = spread.sample_iter(rng).take(count as usize).collect();
    let unit = whole.to_sat() as f64 / weights.iter().sum::<f64>();
    weights.iter().map(|weight| Amount::from_sat((weight * unit) as u64)).collect()
}

fn total(mut amounts: impl Iterator<Item = Amount>) -> Result<Amount> {
    let sum = amounts.try_fold(Amount::ZERO, Amount::checked_add).filter(|sum| *sum <= Amount::MAX_MONEY);
    sum.context("the amounts come to more than 21 million coins")
}

/// Its money is not real, so plain hex will do.
fn read_balances(file: &Path) -> Result<Vec<(Key, Amount)>> {
    table::read(file, ["account", "amount"], |[account, balance]| {
        Ok((account.trim_start_matches("hex:").parse::<AccountName>()?.0, table::amount(balance)?))
    })
}

pub(super) fn read_coins(file: &Path) -> Result<Vec<Amount>> {
    table::read(file, ["amount"], |[amount]| table::amount(amount))
}
