//! The load has the shape that the benchmark claims.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::collections::{BTreeMap, BTreeSet};

use federation::{Amount, Key, Request, State};
use harness::{
    BUSY_ACCOUNTS, Depositors, Devnet, Options,
    load::{Order, Profile, Schedule},
};

const SECOND_US: u64 = 1_000_000;

fn federation(options: &Options) -> (Depositors, State) {
    let dir = tempfile::tempdir().unwrap();
    let devnet = Devnet::init("custody", dir.path(), options).unwrap();
    (devnet.depositors().unwrap(), devnet.federation().opening_state().unwrap())
}

fn withdrawals(schedule: Schedule) -> impl Iterator<Item = (u64, Request)> {
    schedule.filter_map(|(time_us, order)| match order {
        Order::Withdraw { request, .. } => Some((time_us, request)),
        Order::Deposit { .. } => None,
    })
}

#[test]
fn it_is_bursty_skewed_and_heavy_tailed_at_the_rate_asked_for() {
    let (depositors, state) = federation(&Options::default());
    let schedule =
        || Schedule::new(Profile { rate: 20.0, seed: 1, ..Profile::default() }, depositors, &state, 0);
    let sent: Vec<_> =
        withdrawals(schedule()).take_while(|(time_us, _)| *time_us < 1_000 * SECOND_US).collect();
    assert!(withdrawals(schedule()).take(100).eq(sent[..100].iter().cloned()), "the seed fixes it");
    assert!((18_000..22_000).contains(&sent.len()), "{} were sent", sent.len());
    assert!(sent.is_sorted_by_key(|(time_us, _)| *time_us));

    let busiest_second = sent.chunk_by(|a, b| a.0 / SECOND_US == b.0 / SECOND_US).map(<[_]>::len).max();
    assert!(busiest_second > Some(70), "{busiest_second:?}");
    let busy: Vec<Key> = (0..BUSY_ACCOUNTS).map(|index| depositors.account(index)).collect();
    assert!(sent.iter().filter(|(_, request)| busy.contains(&request.account)).count() > sent.len() / 4);
    let mut amounts: Vec<Amount> = sent.iter().map(|(_, request)| request.amount).collect();
    amounts.sort_unstable();
    assert!(amounts[amounts.len() * 99 / 100] > amounts[amounts.len() / 2] * 20);
    let types: BTreeSet<_> = sent.iter().map(|(_, it)| (it.script.len(), it.script.as_bytes()[0])).collect();
    assert_eq!(types.len(), 5);
}

#[test]
fn it_ends_rather_than_overdraw_an_account() {
    let dir = tempfile::tempdir().unwrap();
    let coins = dir.path().join("coins");
    std::fs::write(&coins, "3000000\n").unwrap();
    let (depositors, state) =
        federation(&Options { coins_file: Some(coins), depositors: 20, ..Options::default() });
    let mut spent = BTreeMap::<Key, Amount>::new();
    for (_, request) in withdrawals(Schedule::new(Profile::default(), depositors, &state, 0)) {
        *spent.entry(request.account).or_default() += request.amount + state.params().withdrawal_fee;
    }
    assert!(spent.iter().all(|(account, spent)| Some(*spent) <= state.accounts().balance(account)));
    assert!(spent.into_values().sum::<Amount>() > state.accounts().total() * 9 / 10);
}
