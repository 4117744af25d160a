//! The benchmark's scenarios, scaled down. Virtual time makes their figures exact, so they can be asserted.

use bitcoin::Amount;
use federation::{Key, Timestamp, settlement::Memo};

use super::{Coins, Figures, Market, Run, Scenario, miner::Miner};

fn play_flat(scenario: &Scenario, settings: &[(&str, u64)], seed: u64) -> Figures {
    let settings = [("fee_cover_percent", 0), ("fee_patience_blocks", 3)].iter().chain(settings);
    let settings: Vec<_> = settings.map(|(name, value)| (name.to_string(), value.to_string())).collect();
    scenario.play(&settings, seed).unwrap()
}

fn play(scenario: &Scenario, settings: &[(&str, u64)]) -> Figures {
    let figures = play_flat(scenario, settings, 1);
    assert!(figures.correct, "{figures:#?}");
    figures
}

fn small(block_interval_ms: u64) -> Scenario {
    Scenario { coin_count: 4_000, withdrawal_rate: 5.0, ..Scenario::ledgerline("test", block_interval_ms) }
}

#[test]
fn ten_minute_blocks_do_not_run_the_pool_dry() {
    let figures = play(&Scenario { random_blocks: true, ..small(600_000) }, &[]);
    assert!(figures.refused == 0 && figures.wait_max_ms <= 30_000.0, "{figures:#?}");
    assert!(figures.overhead_vbytes_per_withdrawal <= 6.0, "{figures:#?}");
}

#[test]
fn a_run_during_a_handover_is_paid_without_delay() {
    for coins in [Coins::Equal, Coins::HeavyTailed] {
        let scenario = Scenario { coins, run: Some(Run { start: 0, blocks: 10 }), ..small(20_000) };
        for figures in scenario.variants().map(|variant| play(&variant, &[])) {
            let allowed_ms = 2 * figures.batch_interval_ms + 1_000;
            assert!(figures.refused == 0 && figures.wait_p99_ms <= allowed_ms as f64, "{figures:#?}");
        }
    }
}

/// Each review of a float that was a little short once took another tenth of it.
#[test]
fn the_float_lasts_through_a_run_that_comes_all_at_once() {
    let run = Some(Run { start: 3, blocks: 1 });
    let figures = play(&Scenario { run, ..Scenario::ledgerline("test", 1_000) }, &[]);
    assert!(figures.refused == 0 && figures.wait_max_ms <= 1_000.0, "{figures:#?}");
}

#[test]
fn a_heavy_tailed_vault_keeps_its_float_in_less_than_one_coin_in_a_hundred() {
    for seed in 1..=4 {
        let figures = play_flat(&Scenario::ledgerline("test", 1_000), &[], seed);
        assert!(figures.correct && figures.sweep_p99_blocks <= 3, "{figures:#?}");
        assert!(figures.handover_overhead_vbytes < 30_000 + 200 * 43, "{figures:#?}");
    }
}

#[test]
fn deposits_do_not_pile_up() {
    let scenario = Scenario { deposit_rate: 10.0, blocks: 200, handover_at: 100, ..small(20_000) };
    let figures = play(&scenario, &[("max_coins", 4_000), ("seasoning_blocks", 2)]);
    assert!(figures.refused == 0 && figures.coins_at_most <= 7_000, "{figures:#?}");
}

#[test]
fn a_vault_that_cannot_pay_shows_in_the_figures() {
    let settings = [("reserve_floor", 10_000_000_000), ("withdrawal_fee", 0)];
    let figures = play_flat(&small(1_000), &settings, 1);
    assert!(figures.refused == figures.sent && figures.wait_p99_ms > 1e12, "{figures:#?}");
    assert!(
        !figures.correct && figures.violations[0].contains("for the old epoch to retire"),
        "{figures:#?}"
    );
}

#[test]
fn with_prices_hostile_clients_delay_nobody_and_leave_the_reserve_no_poorer() {
    let scenario = super::scenarios::all(10).into_iter().find(|it| it.name == "hostile-clients").unwrap();
    let figures = Scenario { blocks: 40, withdrawal_rate: 0.1, ..scenario }.play(&[], 1).unwrap();
    assert!(figures.correct && figures.refused + figures.fee_too_low + figures.late == 0, "{figures:#?}");
    assert!(figures.reserve_at_end >= figures.reserve_at_start, "{figures:#?}");
}

#[test]
fn without_a_sponsor_a_rise_makes_payouts_late_and_with_one_it_does_not() {
    let scenario = Scenario { market: Market::Jump, blocks: 60, handover_at: 24, ..small(20_000) };
    let with = scenario.play(&[], 1).unwrap();
    assert!(with.correct && with.late + with.refused == 0 && with.sponsor_fees > 0, "{with:#?}");
    let without = Scenario { sponsor: Amount::ZERO, ..scenario }.play(&[], 1).unwrap();
    assert!(without.correct && without.late > 0 && without.sponsor_fees == 0, "{without:#?}");
}

/// Bug 685.
#[test]
fn a_deposit_that_the_mempool_evicts_is_paid_again_and_mined_once() {
    let (mut miner, script, now) =
        (Miner::new(1_000_000), Key([7; 32]).script(), Timestamp(1_800_000_000_000));
    miner.scripts.insert(script.clone());
    miner.deposit(&script, &[50_000], Memo::Reserve, now).unwrap();
    miner.move_market(&Scenario { market: Market::Jump, ..small(20_000) }, 25);
    assert_eq!(miner.ledger.mempool().count(), 0);
    (0..3).for_each(|_| miner.mine(now).unwrap());
    assert_eq!(Vec::from_iter(miner.coins.values().map(|it| it.to_sat())), [50_000]);
    assert!(!miner.has_pending_coins());
}

/// In the first, payouts move much of the value. In the second, young coins are about one in a hundred.
#[test]
fn a_forecast_knows_what_payouts_move_and_rests_on_no_guess_of_unsettled_deposits() {
    let paying = Scenario::drawn(113).play(&[("sweep_patience_blocks".into(), "50".into())], 113);
    for figures in [paying, Scenario::drawn(160).play(&[], 160)].map(Result::unwrap) {
        assert!(figures.correct && figures.forecast_error_percent <= 25, "{figures:#?}");
    }
}

#[test]
fn a_forecast_is_within_a_quarter_of_what_is_then_played() {
    let full = Scenario { block_vbytes: 50_000, market: Market::Flat { share: 1.0 }, ..small(20_000) };
    let risen =
        Scenario { market: Market::Step { share: 1.0, rates: [2, 40] }, handover_at: 24, ..small(1_000) };
    for scenario in
        [Scenario { withdrawal_rate: 20.0, coin_count: 12_000, ..full }, risen, Scenario::drawn(3)]
    {
        let figures = scenario.play(&[], 1).unwrap();
        assert!(
            figures.correct && figures.forecasts.len() == 1 && figures.forecast_error_percent <= 25,
            "{figures:#?}"
        );
    }
}
