//! The benchmark's transactions, signed before the clock starts.

use bitcoin::{OutPoint, Transaction};
use chain::Client;
use ledger::Wallet;
use ledger::sim::Sim;
use rayon::prelude::*;

const SATOSHIS: u64 = 10_000_000;
const COINS_PER_PAYMENT: usize = 2_000;
const SWEEP_INPUTS: usize = 200;
const SWEEP_OUTPUTS: u64 = 10;
const MAX_PAYOUT_INPUTS: usize = 3;

pub struct Workload {
    /// One list for each round.
    pub sweeps: Vec<Vec<Transaction>>,
    pub payouts: Vec<Transaction>,
}

impl Workload {
    pub async fn prepare(client: &Client, rounds: u32, inputs: u32, payouts: usize) -> anyhow::Result<Self> {
        let wallet = Wallet::new(0);
        let swept = (rounds * inputs) as usize;
        let coins = fund(&Sim::new(client.clone()), &wallet, swept + payouts * MAX_PAYOUT_INPUTS).await?;
        let (for_sweeps, for_payouts) = coins.split_at(swept);

        let spend = |coins: &[_], outputs| spend(&wallet, coins, outputs);
        let sweep =
            |coins: &[_]| coins.par_chunks(SWEEP_INPUTS).map(|coins| spend(coins, SWEEP_OUTPUTS)).collect();
        let payout = |(index, coins): (usize, &[_])| {
            spend(&coins[..=index % MAX_PAYOUT_INPUTS], if index % 50 == 49 { 1_200 } else { 6 })
        };
        Ok(Self {
            sweeps: for_sweeps.chunks(inputs as usize).map(sweep).collect(),
            payouts: for_payouts
                .par_chunks(MAX_PAYOUT_INPUTS)
                .take(payouts)
                .enumerate()
                .map(payout)
                .collect(),
        })
    }
}

/// To so many equal outputs, at about 2 satoshis a vbyte.
pub fn spend(wallet: &Wallet, coins: &[(OutPoint, u64)], outputs: u64) -> Transaction {
    let fee = 120 * coins.len() as u64 + 90 * outputs;
    let each = (SATOSHIS * coins.len() as u64 - fee) / outputs;
    wallet.spend(coins, vec![wallet.output(each); outputs as usize])
}

/// At least `count` confirmed coins.
pub async fn fund(sim: &Sim, wallet: &Wallet, count: usize) -> anyhow::Result<Vec<(OutPoint, u64)>> {
    let outputs = vec![wallet.output(SATOSHIS); COINS_PER_PAYMENT];
    let mut coins = Vec::new();
    while coins.len() < count {
        let txid = sim.pay(&outputs, true).await?.compute_txid();
        coins.extend((0..COINS_PER_PAYMENT as u32).map(|vout| (OutPoint::new(txid, vout), SATOSHIS)));
    }
    while sim.client().get_mempool_info().await?.size > 0 {
        sim.mine(1).await?;
    }
    Ok(coins)
}
