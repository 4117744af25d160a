//! Whatever fees do, a payout is never replaced, costs the reserve what was planned, and can be raised by a sponsor.

use std::collections::BTreeSet;

use bitcoin::{Amount, Txid};
use federation::{
    Event, FeeRate, Params, Planned, Request, Statement,
    governance::Action,
    settlement::{Memo, Observation, Report, Sighting, Stuck},
    withdrawals::Refusal,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::world::{BTC, World, recipient, sats};

/// Prices and seasoning as for real coins, and a reserve of exactly this much.
pub fn vault(coins: &[u64], reserve: u64) -> World {
    vault_with(Params { seasoning_blocks: 4, reorg_memory_blocks: 4, ..priced() }, coins, reserve)
}

fn priced() -> Params {
    Params { fee_cover_percent: 125, min_deposit: sats(40_000), pool_coins: 20, ..Params::default() }
}

fn vault_with(params: Params, coins: &[u64], reserve: u64) -> World {
    let mut world = World::unfounded(params, coins.iter().sum::<u64>() - reserve);
    world.finish_ceremony();
    world.pay(&world.address(0), coins, Some(Memo::Reserve));
    world.settle();
    world.advance(world.state.params().seasoning_blocks);
    world
}

fn pay_out(world: &mut World, amount: u64) -> Planned {
    let answer = world.withdraw(amount);
    assert!(matches!(answer, Event::Accepted { .. }), "{answer:?}");
    while world.state.batched().next().is_some() {
        world.wait(250);
    }
    world.step();
    world.planned().rfind(|planned| planned.is_payout()).unwrap().clone()
}

fn bumpable(world: &World) -> Vec<Txid> {
    world.state.bumpable().iter().map(|flight| flight.planned.txid).collect()
}

/// No block takes anything while the market goes through these rates.
pub fn rise_through(world: &mut World, rates: &[u64]) {
    for &rate in rates {
        world.market = FeeRate::per_vb(rate);
        for _ in 0..15 {
            world.mine_these(Vec::new());
            world.report();
        }
    }
}

pub fn paid(world: &World) -> Amount {
    let outputs = world.chain.iter().flat_map(|block| &block.txdata).flat_map(|tx| &tx.output);
    outputs.filter(|output| output.script_pubkey == recipient()).map(|output| output.value).sum()
}

/// The control is a world without a sponsor.
#[test]
fn no_rise_costs_any_reserve_anything_or_leaves_a_payout_unmined() {
    let vaults = [&[400_000; 20][..], &[100_000; 300], &[5_000_000; 20], &[200_000; 4], &[BTC; 3]];
    for (coins, reserve) in vaults.into_iter().flat_map(|coins| [(coins, 0), (coins, coins[0])]) {
        for rates in [&[5, 13, 29, 500][..], &[280, 499, 500]] {
            let mut world = vault(coins, reserve);
            world.settle();
            let payout = pay_out(&mut world, coins[0] / 2);
            let (planned, before) = (world.planned().count(), world.state.reserve());
            world.sponsored = false;
            rise_through(&mut world, rates);
            world.advance(10);
            assert_eq!((paid(&world), bumpable(&world).first()), (Amount::ZERO, Some(&payout.txid)));
            assert_eq!((world.planned().count(), world.state.reserve()), (planned, before));
            world.sponsored = true;
            world.settle();
            assert_eq!((paid(&world), world.state.books().unsettled.count), (sats(coins[0] / 2), 0));
        }
    }
}

#[test]
fn a_payout_that_fees_have_left_behind_is_mined_once_the_maximum_is_raised() {
    let mut world = vault_with(Params { max_fee_rate: FeeRate::per_vb(20), ..priced() }, &[BTC; 20], 0);
    pay_out(&mut world, 10_000);
    rise_through(&mut world, &[5, 20, 60]);
    world.advance(20);
    assert!(world.state.are_fees_too_high() && paid(&world) == Amount::ZERO);
    let mut amendment = world.state.amendment();
    amendment.params.insert("max_fee_rate".into(), 100);
    world.vote(Action::Amend(world.signed(amendment).into()));
    world.advance(2);
    assert_eq!(paid(&world), sats(10_000));
}

#[test]
fn a_batch_pays_the_bid_at_its_close_or_what_its_coins_and_the_reserve_allow() {
    // The batch has 155 vB. It was accepted at 3.25 sat/vB, and closes at 127.
    for (amount, reserve, fee) in
        [(10_000, BTC, Some(19_685)), (BTC - 45_000, BTC, Some(4_760)), (10_000, 0, None)]
    {
        let mut world = vault_with(Params { batch_interval_ms: 5_000, ..priced() }, &[BTC; 20], reserve);
        pay_out(&mut world, BTC / 2 + 1);
        world.withdraw(amount);
        world.market = FeeRate::per_vb(100);
        world.report();
        world.wait(6_000);
        let payout = world.planned().last().unwrap();
        assert_eq!(payout.paid(), sats(amount));
        match fee {
            Some(fee) => assert_eq!((payout.vbytes, payout.fee), (155, sats(fee))),
            None => assert!(world.state.reserve().to_sat() == 0 && payout.fee > sats(504)),
        }
    }
}

#[test]
fn a_request_that_closes_a_batch_pays_for_none_of_its_pieces() {
    let mut world = vault_with(Params { pool_coins: 500, ..priced() }, &[100 * BTC; 2], 0);
    for amount in [10_000, 90 * BTC, 10_000] {
        let request = world.request(amount);
        world.post(&request);
    }
    world.wait(31_000);
    assert_eq!(world.planned().flat_map(|planned| &planned.payments).count(), 3);
}

#[test]
fn a_thin_reserve_raises_no_price() {
    let prices = |reserve| {
        let mut world = vault(&[BTC; 20], reserve);
        let price = |_| {
            world.wait(2_000);
            let Event::Accepted { fee, .. } = world.withdraw(10_000) else { panic!("{reserve} sat") };
            world.advance(1);
            (fee, world.state.quote(sats(10_000), &recipient()), world.state.deposit_fee(sats(40_000)))
        };
        (0..20).map(price).collect::<Vec<_>>()
    };
    assert_eq!(prices(0), prices(BTC));
}

/// Another account takes the one large coin between a quote and its request, which is then sent until it is decided.
#[test]
fn whoever_takes_the_large_coin_takes_no_price_above_its_quote() {
    for (small, count, reserve) in
        [(500_000, 14, 0), (500_000, 100, 0), (1_200_000, 40, 0), (200_000, 400, 500_000)]
    {
        // The reserve has too little above its floor to split the large coin.
        let params = Params { reserve_floor: sats(u64::saturating_sub(reserve, 40_000)), ..priced() };
        let mut world = vault_with(params, &[vec![BTC], vec![small; count]].concat(), reserve);
        let request = world.request(5_000_000);
        assert!(matches!(world.withdraw(BTC - 400_000), Event::Accepted { .. }));
        let decision = (0..100).find_map(|_| {
            let answer = world.ask(&request);
            world.advance(1);
            world.wait(1_000);
            answer.filter(|answer| answer.decided().is_some())
        });
        assert!(matches!(decision, Some(Event::Accepted { .. })), "{count} coins of {small}: {decision:?}");
    }
}

#[test]
fn a_request_that_cannot_pay_the_least_price_does_not_wait_for_coins() {
    let mut world = vault(&[190_000], 0);
    pay_out(&mut world, 10_000);
    let (usual, balance) =
        (world.state.quote(sats(10_000), &recipient()).fee, world.balance(world.account()));
    let mut ask = |amount, max_fee| {
        let request = Request { max_fee: Some(max_fee), ..world.request(amount) };
        world.ask(&request).unwrap()
    };
    assert!(matches!(ask(10_000, usual), Event::Deferred { .. }));
    assert!(matches!(ask(10_000, usual - sats(1)), Event::Refused { reason: Refusal::FeeTooLow, .. }));
    assert!(matches!(ask(balance - 1_000, usual), Event::Refused { .. }));
}

/// The payout is mined, and some members of four say otherwise: once, or three times over.
#[test]
fn neither_a_rise_nor_a_liar_makes_a_mined_payout_stuck() {
    let mut world = World::small();
    let stuck = Stuck { number: pay_out(&mut world, 10_000).number, missing: true };
    world.advance(1);
    world.market = FeeRate::per_vb(50);
    world.advance(2);
    for (liars, list, count) in [(0..1, vec![stuck; 3], 0), (0..2, vec![stuck], 0), (0..3, vec![stuck], 1)] {
        let report = Report { stuck: list, ..world.honest_report() };
        liars.for_each(|liar| world.say(liar, Statement::Report(report.clone())));
        world.step();
        assert_eq!(bumpable(&world).len(), count);
    }
}

#[test]
fn the_log_keeps_signatures_only_if_they_are_valid_and_gives_a_liar_one_try() {
    let mut world = World::small();
    world.publishes = false;
    let payout = pay_out(&mut world, 200_000);
    let good = world.signatures(&payout).unwrap();
    let swapped = good.iter().rev().copied().collect();
    // Member 4 serves on no committee.
    let tries =
        [(0, swapped), (1, good[..1].to_vec()), (0, good.clone()), (4, good.clone()), (2, good.clone())];
    for (member, signatures) in tries {
        assert_eq!(world.state.vault().unsigned_payouts().count(), 1);
        world
            .say(member, Statement::Signed { number: payout.number, signatures, timing: Default::default() });
        world.step();
    }
    assert_eq!(world.state.vault().flight(payout.number).unwrap().signed(), Some(payout.signed(&good)));
    assert_eq!(world.state.vault().unsigned_payouts().count(), 0);
}

#[test]
fn the_log_takes_a_sweeps_signatures_only_once_it_is_stuck() {
    let mut world = World::small();
    world.rotate(4..8);
    let sweep = world.planned().last().unwrap().clone();
    let signatures = world.signatures(&sweep).unwrap();
    for (rate, is_taken) in [(1, false), (50, true)] {
        world.market = FeeRate::per_vb(rate);
        world.mine_these(Vec::new());
        world.report();
        world.say(
            0,
            Statement::Signed {
                number: sweep.number,
                signatures: signatures.clone(),
                timing: Default::default(),
            },
        );
        world.step();
        assert_eq!(world.state.vault().flight(sweep.number).unwrap().signatures().is_some(), is_taken);
    }
}

#[test]
fn a_sweep_that_pays_enough_is_late_only_when_its_earlier_parts_have_stopped_being_mined() {
    let mut world = World::funded(Params { pool_coins: 1_000, ..Params::default() }, &[BTC; 1_000]);
    world.rotate(4..8);
    let (state, parts) = (&world.state, world.state.vault().flights().count());
    let first = state.vault().flights().next().unwrap().planned.number;
    let listed = |first_is, rate| {
        let seen = Observation { tip: world.tip() + 100, fee_rate: Some(FeeRate::per_vb(rate)) };
        state
            .stuck_flights(&seen, |it| if it.planned.number == first { first_is } else { Sighting::Pooled })
            .len()
    };
    assert!(parts > 1);
    assert_eq!(listed(Sighting::Mined, 1), 0);
    assert_eq!(listed(Sighting::Mined, 50), parts - 1);
    assert_eq!(listed(Sighting::Unknown, 1), parts - 1);
    assert_eq!(listed(Sighting::Pooled, 1), parts);
    // Anyone can bring about later parts, by paying the old key, so those excuse no earlier one.
    let seen = Observation { tip: world.tip() + 100, fee_rate: Some(FeeRate::per_vb(1)) };
    let overtaken = state.stuck_flights(&seen, |it| {
        if it.planned.number == first { Sighting::Pooled } else { Sighting::Mined }
    });
    assert_eq!(overtaken.len(), 1);
}

#[test]
fn an_unknown_estimate_does_not_count_and_a_liar_among_few_moves_nothing() {
    let mut world = World::small();
    let mut hear = |rates: [u64; 4]| {
        for (member, rate) in rates.into_iter().enumerate() {
            let fee_rate = (rate > 0).then_some(FeeRate::per_vb(rate));
            let observation = Observation { fee_rate, ..world.observation() };
            world.say(member, Statement::Report(Report { observation, ..world.honest_report() }));
        }
        world.step();
        (world.state.market_fee_rate().whole(), world.state.is_fee_rate_known())
    };
    assert_eq!(hear([40, 50, 60, 0]), (50, true));
    for rates in [[50, 50, 0, 0], [0; 4], [400, 0, 0, 0], [400, 50, 0, 0], [1, 50, 0, 0], [1, 400, 0, 0]] {
        assert_eq!(hear(rates), (50, false), "{rates:?}");
    }
    assert_eq!(hear([400, 70, 0, 0]), (70, false));
    assert_eq!(hear([1, 30, 0, 0]), (30, false));
}

#[test]
fn fractions_of_a_satoshi_count_and_nothing_pays_less_than_the_minimum() {
    for (market, least, bid) in [(200, 1, "2.25"), (1_100, 1, "3.375"), (200, 10, "10")] {
        let mut world =
            vault_with(Params { min_fee_rate: FeeRate::per_vb(least), ..priced() }, &[BTC; 20], 0);
        world.market = FeeRate::per_kvb(market);
        world.report();
        let (payout, rate) = (pay_out(&mut world, 10_000), world.state.payout_fee_rate());
        assert_eq!((world.state.market_fee_rate(), rate.to_string()), (world.market, bid.into()));
        assert_eq!(payout.fee, rate.of(155));
    }
}

#[test]
fn real_coins_need_prices_and_seasoning_for_every_rewind() {
    let (real, network) =
        (Params { grace_margin_s: 10_800, ..Params::recommended(&[]).unwrap() }, bitcoin::Network::Bitcoin);
    assert_eq!(real.check_for(network), Ok(()));
    for lax in [
        Params { fee_cover_percent: 99, ..real.clone() },
        Params { seasoning_blocks: real.reorg_memory_blocks - 1, ..real.clone() },
    ] {
        assert!(lax.check_for(network).is_err() && lax.check_for(bitcoin::Network::Regtest).is_ok());
    }
}

/// Version 3 allows one unconfirmed ancestor, so a block takes nothing whose parent is not in an earlier one.
fn advance_one_generation(world: &mut World) {
    let waiting: BTreeSet<Txid> = world.mempool.iter().map(|(tx, ..)| tx.compute_txid()).collect();
    let has_parent =
        |tx: &bitcoin::Transaction| tx.input.iter().any(|it| waiting.contains(&it.previous_output.txid));
    let later: Vec<_> = world.mempool.extract_if(.., |(tx, ..)| has_parent(tx)).collect();
    world.mine();
    world.mempool.extend(later);
    world.report();
}

/// Withdrawals, deposits, handovers and rises in fees come in any order. All that custodians can rewind is undone, the
/// deposits never return, and fees stay up.
#[test]
fn after_the_deepest_rewind_every_accepted_withdrawal_is_paid_exactly_once() {
    let mut undone_payouts = 0;
    for seed in 0..24 {
        let params = Params { pool_coins: 20, ..Params::recommended(&[]).unwrap() };
        let (mut world, mut rng) =
            (vault_with(params, &[BTC; 20], 2 * BTC), ChaCha20Rng::seed_from_u64(seed));
        let fork = world.tip();
        while world.tip() < fork + 64 {
            match rng.gen_range(0..20) {
                0 if world.state.epochs().count() <= seed as usize % 3 => world.rotate(4..8),
                1 => world.market = FeeRate::per_vb(rng.gen_range(1..40)),
                2 => {
                    let address = world.state.active().unwrap().group_key.script();
                    world.pay(&address, &[BTC / 8], Some(Memo::Account(world.account())));
                }
                3..7 => _ = world.withdraw(1_000 + (BTC >> rng.gen_range(0..20))),
                _ => advance_one_generation(&mut world),
            }
            world.wait(250);
        }
        world.reorganise(64);
        world.mempool.clear();
        while !world.state.is_halted() {
            world.advance(1);
        }
        world.vote(Action::Resume { height: fork });
        // The log alone has all that it takes to send the payouts again.
        for flight in world.state.vault().flights().filter(|it| it.orphaned && it.planned.is_payout()) {
            assert!(flight.signed().is_some());
            undone_payouts += 1;
        }
        let again = |it: &Planned| (it.unsigned(), FeeRate::paid(it.fee, it.vbytes), Some(it.signer));
        world.mempool = world.state.vault().flights().map(|flight| again(&flight.planned)).collect();
        world.market = FeeRate::per_vb([50, 200, 500][seed as usize / 3 % 3]);
        (0..100).for_each(|_| advance_one_generation(&mut world));

        let accepted = world.events.iter().filter_map(|event| match event {
            Event::Accepted { request, .. } => Some(request.amount),
            _ => None,
        });
        assert_eq!((paid(&world), world.state.books().unsettled.count), (accepted.sum(), 0), "seed {seed}");
        assert_eq!(
            world.state.vault().lost_with_deposits().len(),
            world.state.vault().lost_deposits().count()
        );
        assert!(world.state.recount());
    }
    assert!(undone_payouts > 200, "{undone_payouts}");
}
