//! With `--addresses`, half of a new devnet's coins arrive as deposits to numbered addresses.

use std::fs;

use anyhow::{Context, Result};
use client::api::{AccountName, SignedRequest};
use federation::{Amount, State};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Devnet, layout::ADDRESSES};
use crate::{BUSY_ACCOUNTS, PATIENCE};

/// Above `min_deposit`, whatever the prices.
const LEAST_DEPOSIT: Amount = Amount::from_sat(200_000);
const OPENINGS_AT_ONCE: usize = 128;

/// For each of these coins, whether it is paid to a numbered address.
pub(super) fn are_deposits(coins: &[Amount], addresses: u32) -> Vec<bool> {
    let mut left = if addresses > 0 { 0..coins.len() / 2 } else { 0..0 };
    coins.iter().map(|coin| *coin >= LEAST_DEPOSIT && left.next().is_some()).collect()
}

impl Devnet {
    /// How many addresses its funding opens.
    pub fn addresses(&self) -> u32 {
        fs::read_to_string(self.dir.join(ADDRESSES)).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    /// The busy accounts pay for all, and own every other one, so that they still hold about half of all balances.
    pub(super) async fn open_addresses(&self, state: &State) -> Result<()> {
        let (depositors, client) = (self.depositors()?, client::Client::new(&self.manifest().gateways));
        let sign = |index: u32| {
            let (index, count) = (u64::from(index), depositors.count);
            let payer = index / 2 % BUSY_ACCOUNTS.min(count);
            let owner = AccountName(depositors.account(if index % 2 == 0 { payer } else { index % count }));
            SignedRequest::new(
                state.id(),
                &depositors.secret(payer),
                &owner,
                Amount::ZERO,
                Some(Amount::ONE_BTC),
            )
        };
        let send = |request: SignedRequest| {
            let client = client.clone();
            async move { client.withdraw(&request, PATIENCE).await.map(drop) }
        };
        let answers = stream::iter(state.opened_addresses()..self.addresses()).map(sign).map(send);
        answers.buffer_unordered(OPENINGS_AT_ONCE).try_collect().await.context("cannot open the addresses")
    }
}
