//! Each user pays for what it adds, and nobody else can raise that.

use bitcoin::{Amount, SignedAmount};
use federation::{
    Event, FeeRate, Key, Params, Purpose, Request, governance::Action, settlement::Memo, withdrawals::Refusal,
};

use crate::world::{BTC, World, recipient, sats};

/// A vault at rest, in a market at 10 sat/vB. Payouts pay 14.5.
pub fn priced(coins: &[u64]) -> World {
    let params =
        Params { fee_cover_percent: 125, min_deposit: sats(40_000), pool_coins: 20, ..Params::default() };
    let mut world = World::funded(params, coins);
    world.market = FeeRate::per_vb(10);
    come_to_rest(&mut world);
    world
}

/// Two large coins and 1,000 crumbs.
fn with_crumbs(crumb: u64, reserve: u64) -> World {
    let params = priced(&[BTC; 2]).state.params().clone();
    let mut world = World::unfounded(params, 2 * BTC + 1_000 * crumb - reserve);
    world.market = FeeRate::per_vb(10);
    world.finish_ceremony();
    world.pay(&world.address(0), &[vec![BTC; 2], vec![crumb; 1_000]].concat(), Some(Memo::Reserve));
    come_to_rest(&mut world);
    world
}

fn come_to_rest(world: &mut World) {
    (0..4).for_each(|_| {
        world.wait(31_000);
        world.settle();
    });
    assert!(world.state.vault().flights().next().is_none());
}

fn ask(world: &mut World, amount: u64, max_fee: Option<Amount>) -> Event {
    let request = Request { max_fee, ..world.request(amount) };
    world.ask(&request).unwrap()
}

/// Withdraws as an honest client does, and gives the fee.
fn withdraw(world: &mut World, amount: u64) -> Amount {
    match world.withdraw(amount) {
        Event::Accepted { fee, .. } => fee,
        other => panic!("{other:?}"),
    }
}

fn reserve(world: &World) -> SignedAmount {
    world.state.books().reserve
}

#[test]
fn a_request_pays_its_price_if_its_bound_allows_that_and_nothing_otherwise() {
    let mut world = priced(&[BTC; 20]);
    let (balance, quote) = (world.balance(world.account()), world.state.quote(sats(50_000), &recipient()));
    // The output, the header, one input, the change and the hook take 155 vB.
    assert_eq!(quote.fee, sats(1_000 + (2_248 + 240) * 125 / 100));
    for max_fee in [None, Some(quote.fee - Amount::ONE_SAT)] {
        let Event::Refused { reason, price, .. } = ask(&mut world, 50_000, max_fee) else { panic!() };
        assert_eq!((reason, price), (Refusal::FeeTooLow, Some(quote.fee)));
    }
    assert_eq!(world.balance(world.account()), balance);

    assert!(
        matches!(ask(&mut world, 50_000, Some(quote.fee)), Event::Accepted { fee, .. } if fee == quote.fee)
    );
    world.market = FeeRate::per_vb(100);
    come_to_rest(&mut world);
    assert_eq!(world.balance(world.account()), balance - 50_000 - quote.fee.to_sat(), "a charge is final");

    let all_but_the_flat_fee = world.balance(world.account()) - 1_000;
    let answer = ask(&mut world, all_but_the_flat_fee, Some(Amount::MAX));
    assert!(matches!(answer, Event::Refused { reason: Refusal::InsufficientBalance, .. }), "{answer:?}");
}

#[test]
fn a_request_that_joins_a_batch_pays_for_its_output_alone() {
    let mut world = priced(&[BTC; 20]);
    for _ in 0..3 {
        let request = Request { max_fee: Some(Amount::MAX), ..world.request(50_000) };
        world.post(&request);
    }
    let fee = |event| if let Event::Accepted { fee, .. } = event { Some(fee.to_sat()) } else { None };
    let fees: Vec<_> = world.step().into_iter().filter_map(fee).collect();
    assert_eq!(fees[1..], [1_000 + 450 * 125 / 100; 2]);
}

#[test]
fn with_no_cover_the_fee_is_flat() {
    let mut world = World::small();
    let quote = world.state.quote(sats(1_000_000), &recipient());
    assert_eq!(
        (quote.fee, quote.max_fee, withdraw(&mut world, 1_000_000)),
        (sats(1_000), sats(1_000), sats(1_000))
    );
    assert_eq!(world.state.deposit_fee(sats(BTC)), Amount::ZERO);
}

#[test]
fn a_deposit_pays_for_its_input_whether_credited_at_once_or_released() {
    let mut world = priced(&[BTC; 20]);
    let (account, before, fee) = (Key([9; 32]), reserve(&world), 50 * 58 * 125 / 100);
    world.pay(&world.address(0), &[50_000], Some(Memo::Account(account)));
    let deposit = world.pay(&world.address(0), &[60_000], None);
    world.settle();
    assert_eq!(world.balance(account), 50_000 - fee);
    world.vote(Action::Release(vec![(deposit, account)]));
    assert_eq!(world.balance(account), 110_000 - 2 * fee);
    assert_eq!(reserve(&world) - before, SignedAmount::from_sat(2 * fee as i64));
}

#[test]
fn no_deposit_that_is_credited_is_used_up_by_its_input() {
    let dearest = Params { fee_cover_percent: 150, ..Params::default() };
    assert!(dearest.check().is_err() && Params { min_deposit: sats(43_830), ..dearest }.check().is_ok());
    assert!(Params { fee_cover_percent: 151, min_deposit: sats(BTC), ..Params::default() }.check().is_err());
    let founded = Params::recommended(&[]).unwrap();
    assert!(founded.fee_cover_percent >= 100 && founded.check().is_ok());
    let fee = fee_of_the_least_deposit(20);
    assert!((dearest.max_fee_rate.of(58).to_sat()..43_830).contains(&fee), "it paid {fee}");
}

#[test]
fn no_deposit_that_is_credited_is_used_up_in_a_vault_of_small_pieces() {
    assert_eq!(fee_of_the_least_deposit(Params::default().pool_coins), 43_830 - 330);
}

/// At the highest cover and rate that the ranges allow.
fn fee_of_the_least_deposit(pool_coins: u64) -> u64 {
    let params =
        Params { fee_cover_percent: 150, min_deposit: sats(43_830), pool_coins, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 2]);
    world.market = world.state.params().max_fee_rate;
    world.wait(31_000);
    world.settle();
    let (_, account) = world.stranger();
    world.pay(&world.address(0), &[43_830], Some(Memo::Account(account)));
    world.settle();
    assert_eq!(world.count(|event| matches!(event, Event::DepositCredited { .. })), 1);
    43_830 - world.balance(account)
}

/// With a flat fee, each of these costs the reserve more than it brings.
#[test]
fn whatever_an_account_does_in_an_unchanged_market_the_reserve_gains() {
    type Abuse = fn(&mut World);
    fn deposit(world: &mut World, amounts: &[u64]) {
        let address = world.state.active().unwrap().group_key.script();
        world.pay(&address, amounts, Some(Memo::Account(world.account())));
    }
    let abuses: [(&str, Abuse); 6] = [
        ("tiny requests, each alone in its payout", |world| {
            for _ in 0..10 {
                withdraw(world, 294);
                world.wait(2_000);
                world.report();
            }
        }),
        ("a request for many coins", |world| _ = withdraw(world, 3 * BTC / 2)),
        ("a request in parts", |world| _ = withdraw(world, 3 * BTC)),
        ("a request that leaves no change", |world| _ = withdraw(world, BTC / 100 - 43_000)),
        ("a giant deposit, which is split", |world| deposit(world, &[100 * BTC])),
        ("crumbs, paid in and taken out", |world| {
            deposit(world, &[40_000; 300]);
            world.settle();
            withdraw(world, 300 * 39_000);
        }),
    ];
    // Its coins are pieces. Else the reserve would be merging them, and no deposit has paid for that.
    let params = Params { pool_coins: 1_000, ..priced(&[BTC; 2]).state.params().clone() };
    let mut start = World::funded(params, &[BTC / 100; 1_000]);
    start.market = FeeRate::per_vb(10);
    come_to_rest(&mut start);
    for (name, abuse) in abuses {
        let mut world = start.clone();
        abuse(&mut world);
        come_to_rest(&mut world);
        assert!(reserve(&world) >= reserve(&start), "{name} cost {}", reserve(&start) - reserve(&world));
    }
}

/// Each step leaves the other coins larger beside the vault, and every one of them used to be split again.
#[test]
fn an_owner_of_nearly_the_whole_vault_who_leaves_in_steps_costs_the_reserve_nothing() {
    let params = Params { fee_cover_percent: 125, min_deposit: sats(40_000), ..Params::default() };
    let mut start = World::funded(params, &[BTC / 50; 500]);
    start.market = FeeRate::per_vb(10);
    come_to_rest(&mut start);
    for kept_percent in [75, 45, 25, 12] {
        let mut world = start.clone();
        world.pay(&world.address(0), &[2_550 * BTC], Some(Memo::Account(world.account())));
        come_to_rest(&mut world);
        let mut vault = 2_560 * BTC;
        while vault > 10 * BTC {
            let left = (vault / 100 * kept_percent).max(10 * BTC);
            for _ in 0..4 {
                withdraw(&mut world, (vault - left) / 4);
                world.wait(1_000);
                (0..2).for_each(|_| world.settle());
            }
            come_to_rest(&mut world);
            vault = left;
        }
        let gain = reserve(&world) - reserve(&start);
        assert!(!gain.is_negative(), "steps that keep {kept_percent}% gain {gain}");
    }
}

/// It opened with its balance, so no deposit has paid for the splits. Its coins are just too small to be split at first.
#[test]
fn an_owner_of_the_whole_vault_who_leaves_costs_the_reserve_no_more_than_its_splits() {
    for (vault, market) in [(1_000 * BTC, 10), (1_000 * BTC, 100), (100 * BTC, 10)] {
        let params = Params { fee_cover_percent: 100, ..Params::default() };
        let mut start = World::unfounded(params, vault / 100 * 99);
        start.finish_ceremony();
        start.pay(&start.address(0), &[vault / 260; 260], Some(Memo::Reserve));
        start.market = FeeRate::per_vb(market);
        come_to_rest(&mut start);
        for kept_percent in [75, 45, 24, 12] {
            let (mut world, mut left) = (start.clone(), vault);
            while left > vault / 8 {
                let part = left / 100 * (100 - kept_percent) / 4;
                for _ in 0..4 {
                    withdraw(&mut world, part);
                    world.wait(1_000);
                    (0..2).for_each(|_| world.settle());
                }
                come_to_rest(&mut world);
                left -= 4 * part;
                let (loss, halvings) =
                    (reserve(&start) - reserve(&world), vault.div_ceil(left).next_power_of_two().ilog2());
                let most = world.state.payout_fee_rate().of(60 * 500 * u64::from(halvings));
                assert!(
                    loss.to_sat() <= most.to_sat() as i64,
                    "steps that keep {kept_percent}% of {vault} lose {loss}"
                );
            }
            assert!(world.planned().any(|planned| planned.purpose == Purpose::Split));
        }
    }
}

#[test]
fn a_deposit_without_a_memo_pays_when_it_settles_and_not_again() {
    let mut world = priced(&[BTC; 20]);
    let (account, before, fee) = (Key([9; 32]), reserve(&world), 50 * 58 * 125 / 100);
    let deposit = world.pay(&world.address(0), &[60_000], None);
    world.settle();
    assert_eq!(reserve(&world) - before, SignedAmount::from_sat(fee as i64));
    assert_eq!(world.state.books().held.amount, sats(60_000 - fee));
    world.market = FeeRate::per_vb(100);
    world.report();
    world.vote(Action::Release(vec![(deposit, account)]));
    assert_eq!(world.balance(account), 60_000 - fee);
}

#[test]
fn deposits_pay_for_their_sweep() {
    let after_a_handover = |deposits: &[u64]| {
        let mut world = priced(&[BTC; 20]);
        world.pay(&world.address(0), deposits, Some(Memo::Account(world.account())));
        world.settle();
        world.rotate(4..8);
        (0..2).for_each(|_| come_to_rest(&mut world));
        assert!(world.is_retired(0));
        reserve(&world)
    };
    assert!(after_a_handover(&[40_000; 1_000]) >= after_a_handover(&[]));
}

#[test]
fn a_whale_who_leaves_only_crumbs_raises_no_small_price_and_no_price_above_its_bound() {
    for crumb in [80_000, 40_000] {
        let world = priced(&[BTC; 2]);
        let [small, large] = [500_000, 3_000_000].map(|amount| world.state.quote(sats(amount), &recipient()));
        let mut world = with_crumbs(crumb, 34_000_000);
        withdraw(&mut world, 2 * BTC - 100_000);
        world.wait(2_000);
        assert_eq!(withdraw(&mut world, 500_000), small.fee);
        world.wait(2_000);
        assert!(matches!(ask(&mut world, 3_000_000, Some(large.max_fee)), Event::Accepted { .. }));
        world.wait(2_000);
        let payout = world.planned().rfind(|planned| planned.is_payout()).unwrap();
        assert_eq!(payout.payments.last().unwrap().amount, sats(3_000_000));
        assert!(payout.inputs.len() > 30, "the attack did not take place");
    }
}

#[test]
fn a_quoted_bound_outlasts_a_doubling_of_the_market_and_for_a_moment_any_jump() {
    for (from, to, wait_ms, is_accepted) in [
        (1, 9, 3_000, true),
        (10, 20, 3_000, true),
        (100, 200, 3_000, true),
        (10, 100, 1_000, true),
        (10, 100, 3_000, false),
    ] {
        let mut world = priced(&[BTC; 20]);
        world.market = FeeRate::per_vb(from);
        come_to_rest(&mut world);
        let quote = world.state.quote(sats(50_000), &recipient());
        world.market = FeeRate::per_vb(to);
        world.advance(1);
        world.wait(wait_ms);
        let (price, answer) =
            (world.state.quote(sats(50_000), &recipient()).fee, ask(&mut world, 50_000, Some(quote.max_fee)));
        assert_eq!(price > quote.fee, wait_ms > 2_000);
        assert_eq!(matches!(answer, Event::Accepted { fee, .. } if fee == price), is_accepted, "{answer:?}");
    }
}

#[test]
fn a_falling_reserve_says_how_long_it_will_last_until_it_is_paid_into_or_stops_falling() {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC / 10; 20]);
    world.market = FeeRate::per_vb(100);
    come_to_rest(&mut world);
    assert_eq!(world.state.drain(), None);
    let before = reserve(&world);
    for _ in 0..10 {
        world.withdraw(10_000);
        world.wait(1_000);
        world.advance(1);
    }
    let (drain, left) = (world.state.drain().unwrap(), reserve(&world).unsigned_abs());
    assert_eq!(drain.lost, (before - reserve(&world)).unsigned_abs());
    assert!((10_000..12_000).contains(&drain.over_ms), "{drain:?}");
    assert_eq!(drain.left_ms, drain.over_ms * left.to_sat() / drain.lost.to_sat());

    let mut helped = world.clone();
    helped.pay(&helped.address(0), &[BTC / 10], Some(Memo::Reserve));
    helped.settle();
    world.wait(600_000);
    assert_eq!((helped.state.drain(), world.state.drain()), (None, None));
}

/// Made of crumbs, this withdrawal takes two payouts.
#[test]
fn a_whale_who_leaves_only_crumbs_makes_nobody_pay_the_highest_rate() {
    let mut world = with_crumbs(40_000, 30_400_000);
    let max_fee = Some(priced(&[BTC; 2]).state.quote(sats(8_000_000), &recipient()).max_fee);
    let (amount, request) = (8_000_000, Request { max_fee, ..world.request(8_000_000) });
    withdraw(&mut world, 2 * BTC - 100_000);
    let quote = world.state.quote(sats(amount), &recipient());
    assert!(Some(quote.max_fee) <= request.max_fee, "{quote:?}");
    let answer = world.ask(&request);
    assert!(matches!(answer, Some(Event::Accepted { parts: 2, .. })), "{answer:?}");
}

#[test]
fn a_deposit_pays_at_most_a_thousandth_for_its_pieces_and_the_reserve_pays_nothing() {
    for rate in [1, 20, 200, 499] {
        let params = Params {
            fee_cover_percent: 125,
            min_deposit: sats(40_000),
            pool_coins: 5_000,
            ..Params::default()
        };
        let mut world = World::unfounded(params, 0);
        world.market = FeeRate::per_vb(rate);
        world.finish_ceremony();
        world.pay(&world.address(0), &[600_000; 100], Some(Memo::Reserve));
        world.settle();
        let (reserve, quoted) = (world.state.reserve(), world.state.deposit_fee(sats(2 * BTC)));
        world.pay(&world.address(0), &[2 * BTC], Some(Memo::Account(world.account())));
        for market in [rate, 1] {
            world.market = FeeRate::per_vb(market);
            world.advance(10);
            world.wait(40_000);
            world.advance(30);
            assert!(world.planned().count() > 0 && world.state.reserve() >= reserve, "{rate}, then {market}");
        }
        let fee = sats(2 * BTC - world.balance(world.account()));
        assert!(fee == quoted && fee <= sats(36_250 + 2 * BTC / 1_000), "{fee} at {rate}");
        assert!(fee <= world.state.params().max_deposit_fee(sats(2 * BTC)));
    }
}
