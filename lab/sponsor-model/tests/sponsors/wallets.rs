//! A wallet finds itself again, and keeps coins of the sizes that children need.

use federation::Height;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use sponsor_model::{Modelled, Problem};

use crate::{
    town::{Town, params},
    world::BTC,
};

fn with_wallet(satoshis: u64, coins: u64, wanted: u64) -> Town {
    let mut town = Town::unsponsored(params());
    town.add_sponsor_keeping(satoshis, coins, wanted);
    town
}

#[test]
fn a_wiped_sponsor_finds_its_coins_its_history_and_its_waiting_children() {
    // Every coin is in a child, and in the second case each child has several.
    for (satoshis, coins) in [(BTC, 3), (9 * 55_000, 9)] {
        let mut town = with_wallet(satoshis, coins, coins);
        let earlier = town.overtaken(1, 10);
        town.blocks_to_mine(&earlier, 1).unwrap();
        town.market(2);
        town.advance(4);
        let payouts = town.overtaken(3, 200);
        assert_eq!(town.step(0).children.len(), 3);
        let before = town.sponsors[0].wallet().clone();

        town.sponsors[0].wipe();
        let report = town.step(0);
        assert!(report.children.is_empty() && report.unhelped.is_empty());
        assert_eq!(*town.sponsors[0].wallet(), before);
        town.sponsors[0].wipe();
        town.market(260);
        town.relay();
        assert_eq!(town.step(0).children.len(), 3);
        assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    }
}

#[test]
fn one_coin_is_split_while_fees_are_low_and_half_of_it_stays_large() {
    let mut town = with_wallet(2 * BTC, 1, 600);
    town.market(200);
    town.relay();
    town.advance(3);
    assert_eq!(town.sponsors[0].wallet().coins().count(), 1);

    town.market(2);
    town.relay();
    town.advance(10);
    let statement = town.sponsors[0].statement();
    let amounts: Vec<u64> = town.sponsors[0].wallet().coins().map(|coin| coin.amount.to_sat()).collect();
    assert!((450..=620).contains(&amounts.len()), "{} coins", amounts.len());
    assert!(amounts.iter().filter(|amount| **amount > BTC / 20).sum::<u64>() >= BTC * 9 / 10);
    assert!(statement.upkeep_fees.to_sat() < 2 * BTC / 1_000);
    town.advance(10);
    assert_eq!(town.sponsors[0].statement().upkeep_fees, statement.upkeep_fees);

    let payouts = town.overtaken(50, 100);
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
}

#[test]
fn a_wallet_that_gets_one_coin_in_a_spike_helps_forty_payouts_a_block_later() {
    let mut town = Town::unsponsored(params());
    town.sponsors.push(Modelled::new("p1", 1));
    let payouts = town.overtaken(40, 300);
    let report = town.step(0);
    assert!(report.unhelped_payouts == 40 && report.unhelped.iter().all(|(_, why)| *why == Problem::NoCoins));
    town.pay(town.sponsors[0].funding(BTC, 1));
    town.mine();
    assert_eq!(town.blocks_to_mine(&payouts, 2), Some(2));
}

#[test]
fn a_split_that_fees_overtake_is_replaced_also_by_a_sponsor_that_has_forgotten_it() {
    for (is_wiped, blocks) in [(false, 2), (true, 3)] {
        let mut town = with_wallet(BTC, 1, 600);
        let (split, _) = town.step(0).upkeep.unwrap();
        let payouts = town.overtaken(1, 20);
        assert!(town.waits(split));
        if is_wiped {
            town.sponsors[0].wipe();
        }
        assert_eq!(town.blocks_to_mine(&payouts, 3), Some(blocks));
        assert!(!town.is_mined(split));
    }
}

#[test]
fn coins_that_are_too_small_for_one_child_are_merged() {
    let mut town = with_wallet(100 * 8_000, 100, 100);
    // A child may have fifteen coins, which are too few to pay for 46 inputs.
    let payouts = [town.withdraw(45 * BTC)];
    town.relay();
    town.market(40);
    town.mine();
    assert!(town.step(0).upkeep.is_some());
    assert_eq!(town.blocks_to_mine(&payouts, 2), Some(2));
}

#[test]
fn a_poor_wallet_helps_the_oldest_payouts_and_reports_the_others() {
    let mut town = with_wallet(2 * 45_000, 2, 2);
    let payouts = town.overtaken(4, 100);
    let report = town.step(0);
    let helped: Vec<_> = report.children.iter().map(|(parent, ..)| *parent).collect();
    assert_eq!((helped, report.unhelped_payouts), (vec![payouts[0].txid, payouts[1].txid], 2));
    town.advance(5);
    assert_eq!(town.sponsors[0].statement().upkeep_fees.to_sat(), 0);
}

#[test]
fn a_reward_for_a_block_counts_only_once_it_is_mature() {
    let mut town = Town::new();
    town.ledger.mine_to(town.sponsors[0].script().clone(), town.now_us);
    town.advance(98);
    assert_eq!(town.sponsors[0].balance().to_sat(), BTC);
    town.advance(1);
    assert!(town.sponsors[0].balance().to_sat() > 50 * BTC);
}

#[test]
fn after_a_reorganisation_of_any_depth_the_wallet_is_what_a_new_one_reads() {
    for depth in [1, 2, 150, 200] {
        let mut town = with_wallet(BTC, 1, 100);
        town.advance(60);
        let payouts = town.overtaken(2, 50);
        town.blocks_to_mine(&payouts, 1).unwrap();
        for _ in 0..140 {
            town.ledger.mine(town.now_us);
        }
        town.pay(town.sponsors[0].funding(BTC, 2));
        town.advance(1);
        let first = town.ledger.chain().at(town.ledger.chain().height() + 1 - depth).unwrap().hash();
        town.ledger.invalidate(first);
        for blocks in [0, depth + 1] {
            town.ledger.evict(None);
            (0..blocks).for_each(|_| _ = town.ledger.mine(town.now_us));
            town.step(0);
            let mut anew = Modelled::keeping("p1", 1, 100);
            anew.step(&town.world.state, &mut town.ledger, town.now_us);
            assert_eq!(town.sponsors[0].statement(), anew.statement());
            assert!(town.sponsors[0].wallet().coins().eq(anew.wallet().coins()));
            assert_eq!(anew.statement().received.to_sat(), BTC);
        }
    }
}

#[test]
fn through_swings_wipes_and_shallow_reorganisations_all_is_paid_and_every_satoshi_is_accounted_for() {
    for seed in 0..8 {
        let (mut town, mut rng) = (with_wallet(BTC, 1, 20), ChaCha20Rng::seed_from_u64(seed));
        town.add_sponsor(BTC / 10, 2);
        let mut payouts = Vec::new();
        for _ in 0..120 {
            match rng.gen_range(0..12) {
                0..=2 => payouts.extend(town.try_to_withdraw(rng.gen_range(10_000..BTC / 2))),
                3 => town.market(2 << rng.gen_range(0..8)),
                4 => town.crowd(2 << rng.gen_range(0..8)),
                5 => town.sponsors[rng.gen_range(0..2)].wipe(),
                6 if town.world.tip().0 > town.world.state.agreed_height().0 + 1 => {
                    town.reorganise(Height(town.world.tip().0 - 1), 2 << rng.gen_range(0..8));
                }
                7 => _ = town.step(rng.gen_range(0..2)),
                8 => town.relay(),
                _ => town.advance(1),
            }
        }
        assert!(town.blocks_to_mine(&payouts, 12).is_some() && !town.children.is_empty(), "seed {seed}");
        town.assert_all_is_paid_once();
        for statement in town.sponsors.iter().map(Modelled::statement) {
            assert_eq!(statement.balance + statement.spent, statement.received);
        }
    }
}
