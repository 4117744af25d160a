//! What strangers, thieves, liars and other sponsors can make a sponsor do. `Town::step` checks the cap throughout.

use bitcoin::OutPoint;
use federation::{
    FeeRate, Statement,
    settlement::{Observation, Report, Stuck},
};
use ledger::model::Tx;

use crate::{
    town::{CHILD_VBYTES, Town, params},
    world::BTC,
};

#[test]
fn a_pin_just_under_the_market_delays_a_payout_by_no_more_than_the_patience() {
    for market in [20, 100, 500] {
        let mut town = Town::new();
        let coin = town.strangers_coin();
        let payouts = town.overtaken(1, market);
        let pin = town.pin(&payouts[0], coin, market - 1);
        let patience = town.world.state.params().fee_patience_blocks;
        town.advance(patience - 4);
        assert!(town.children.is_empty() && town.waits(pin.txid));
        assert_eq!(town.step(0).unhelped_payouts, 0);

        town.blocks_to_mine(&payouts, 3).unwrap();
        assert!(town.world.tip().since(payouts[0].planned_tip) <= patience);
        assert!(town.children.len() == 1 && !town.is_mined(pin.txid));
    }
}

#[test]
fn the_maker_of_a_pin_pays_if_fees_dip() {
    let mut town = Town::new();
    let coin = town.strangers_coin();
    let payouts = town.overtaken(1, 100);
    let pin = town.pin(&payouts[0], coin, 90);
    town.advance(3);
    town.market(80);
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    assert!(town.is_mined(pin.txid) && town.children.is_empty());
}

#[test]
fn a_pin_that_costs_nothing_extra_to_evict_is_evicted_at_once() {
    let mut town = Town::new();
    let coin = town.strangers_coin();
    let payouts = town.overtaken(1, 100);
    town.pin(&payouts[0], coin, 10);
    town.step(0);
    let vbytes = payouts[0].vbytes + CHILD_VBYTES;
    assert_eq!(town.with_descendants(payouts[0].txid), (127 * vbytes, vbytes));
}

#[test]
fn a_pin_that_pays_the_sponsors_address_does_not_pass_for_its_own_child() {
    let mut town = Town::new();
    let coin = town.strangers_coin();
    let payouts = town.overtaken(1, 100);
    let mut scripts = [town.stranger.script(); 20];
    scripts[0] = town.sponsors[0].script();
    let pin = town.hook_spend(&payouts[0], coin, &scripts, 100_000);
    town.send(&pin);
    town.advance(3);
    assert!(town.children.is_empty() && town.waits(pin.txid));
}

#[test]
fn a_recipients_pin_on_its_own_output_is_evicted_too() {
    let mut town = Town::new();
    let payouts = town.overtaken(1, 100);
    let mut outputs = vec![town.stranger.output(330); 20];
    outputs.push(town.stranger.output(900_000 - 20 * 330));
    let coin = (OutPoint::new(payouts[0].txid, 0), 1_000_000);
    let pin = Tx::new(town.stranger.spend_in(bitcoin::transaction::Version(3), &[coin], outputs));
    town.send(&pin);
    let blocks = town.blocks_to_mine(&payouts, town.world.state.params().fee_patience_blocks - 1).unwrap();
    assert!(blocks > 3 && !town.is_mined(pin.txid));
}

#[test]
fn a_stranger_that_evicts_our_child_and_then_its_own_pays_our_fee_each_round() {
    for is_crowded in [false, true] {
        let mut town = Town::new();
        let coins = [(); 5].map(|()| town.strangers_coin());
        let payouts = town.overtaken(1, 100);
        if is_crowded {
            town.crowd(100);
            town.relay();
        }
        let mut withdrawals = Vec::new();
        for coin in coins {
            let (_, ours, fee) = town.step(0).children[0];
            let fee = fee.to_sat();
            town.send(&town.hook_spend(&payouts[0], coin, &[town.stranger.script()], fee + 200));
            let away =
                Tx::new(town.stranger.spend(&[coin], vec![town.stranger.output(coin.1 - fee - 2_000)]));
            town.send(&away);
            withdrawals.push(away.txid);
            assert!(!town.waits(ours) && town.with_descendants(payouts[0].txid).1 == payouts[0].vbytes);
            // A full mempool then drops the payout as well.
            if is_crowded {
                town.crowd(100);
            }
        }
        assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
        assert!(withdrawals.iter().all(|txid| town.is_mined(*txid)));
        assert_eq!(town.sponsors[0].statement().fees, town.children[0].2);
    }
}

#[test]
fn nobody_outbids_a_child_that_pays_the_market_so_two_sponsors_pay_once() {
    let mut town = Town::new();
    town.add_sponsor(BTC, 20);
    let payouts = town.overtaken(3, 100);
    (0..20).for_each(|_| town.step_all());
    assert_eq!(town.children.len(), 3);

    // Above the maximum no child pays the market, and that is no reason to bid against each other.
    town.market(900);
    town.relay();
    town.step(1);
    town.advance(20);
    assert_eq!(town.children.len(), 6);
    town.market(400);
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    let mined: Vec<_> = town.sponsors.iter().map(|sponsor| sponsor.statement().items.len()).collect();
    assert_eq!(mined, [0, 3]);
}

#[test]
fn two_processes_with_one_key_do_not_get_in_each_others_way() {
    let mut town = Town::unsponsored(params());
    town.add_sponsor(BTC, 3);
    town.sponsors.push(sponsor_model::Modelled::keeping("twin", 1, 3));
    let payouts = town.overtaken(3, 100);
    (0..3).for_each(|_| town.step_all());
    town.market(300);
    town.relay();
    town.step(1);
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    assert_eq!(town.children.len(), 6);
}

#[test]
fn a_thief_gets_one_wallet_and_nothing_of_the_vault_and_the_other_sponsor_goes_on() {
    let mut town = Town::new();
    town.add_sponsor(BTC, 20);
    let payouts = town.overtaken(2, 100);
    assert_eq!(town.step(0).children.len(), 2);
    let reserve = town.world.state.reserve();
    let coins: Vec<_> =
        town.sponsors[0].wallet().coins().map(|it| (it.outpoint, it.amount.to_sat())).collect();
    let theft = town.stranger.spend(&coins, vec![town.stranger.output(BTC - 1_000_000)]);
    town.send(&Tx::presumed_signed(theft));
    assert_eq!(town.step(0).unhelped_payouts, 2);

    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    town.assert_all_is_paid_once();
    let robbed = town.sponsors[0].statement();
    assert_eq!((robbed.balance.to_sat(), robbed.withdrawn.to_sat(), robbed.spent.to_sat()), (0, BTC, 0));
    assert_eq!(town.world.state.reserve(), reserve);
}

#[test]
fn a_lying_member_neither_calls_for_a_child_nor_raises_its_fee() {
    let mut town = Town::new();
    let lie = |town: &mut Town, number| {
        let observation = Observation { fee_rate: Some(FeeRate::per_vb(500)), ..town.world.observation() };
        let stuck = vec![Stuck { number, missing: true }];
        let report = Report { observation, stuck, ..town.world.honest_report() };
        town.world.say(0, Statement::Report(report));
        town.world.step();
        let heard = town.world.state.heard(&town.world.members[0].card.identity).unwrap();
        assert_eq!(heard.report.observation, observation);
    };
    let payout = town.withdraw(1_000_000);
    town.relay();
    lie(&mut town, payout.number);
    assert!(town.step(0).children.is_empty());

    town.market(100);
    town.mine();
    lie(&mut town, payout.number);
    town.step(0);
    let vbytes = payout.vbytes + CHILD_VBYTES;
    assert_eq!(town.with_descendants(payout.txid), (127 * vbytes, vbytes));
}

#[test]
fn dust_that_is_sent_to_the_wallet_hides_no_coin_and_costs_nothing() {
    let mut town = Town::new();
    for _ in 0..3 {
        town.pay(town.sponsors[0].funding(330 * 2_000, 2_000));
    }
    town.advance(3);
    let payouts = town.overtaken(20, 100);
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    let statement = town.sponsors[0].statement();
    assert_eq!((statement.items.len(), statement.upkeep_fees.to_sat()), (20, 0));
    assert!(statement.items.iter().all(|item| item.fee == statement.items[0].fee));
}

/// Bug 491. The spend is smaller than a sponsor's child, so a higher fee can still be a lower rate.
#[test]
fn a_recipients_small_child_is_outbid_in_its_own_rate_too() {
    let mut town = Town::new();
    let payouts = [town.withdraw(20 * BTC)];
    town.relay();
    town.market(100);
    town.mine();
    let (payout, paid) = (&payouts[0], payouts[0].paid().to_sat());
    let fee = 99 * (payout.vbytes + 111) - payout.fee.to_sat();
    let (coin, outputs) = ((OutPoint::new(payout.txid, 0), paid), vec![town.stranger.output(paid - fee)]);
    let spend = Tx::new(town.stranger.spend_in(bitcoin::transaction::Version(3), &[coin], outputs));
    town.send(&spend);
    assert!(town.blocks_to_mine(&payouts, town.world.state.params().fee_patience_blocks - 1).is_some());
    assert!(town.children[0].2.to_sat() * spend.vbytes > fee * CHILD_VBYTES);
}
