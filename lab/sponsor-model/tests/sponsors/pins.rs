//! Neither a sponsor's own child or split, nor its cap, keeps a payout unmined (bugs 491, 588 and 800).

use bitcoin::{OutPoint, Txid, transaction::Version};
use federation::{Params, Planned};
use ledger::model::{Guards, Tx};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use sponsor_model::Modelled;

use crate::{
    town::{Town, params},
    world::BTC,
};

impl Town {
    /// A sponsor that splits nothing ahead, with so many coins of each value.
    fn with_coins(params: Params, coins: &[(u64, u64)]) -> Self {
        let (mut town, sponsor) = (Self::unsponsored(params), Modelled::keeping("p1", 1, 1));
        town.pay(coins.iter().flat_map(|(count, value)| sponsor.funding(count * value, *count)).collect());
        town.sponsors.push(sponsor);
        town.mine();
        town
    }

    /// The recipient's spend of 111 vB, with which the payout pays this many sat/vB, if the ledger takes it.
    fn pin_small(&mut self, payout: &Planned, rate: u64) -> Option<Txid> {
        let (paid, fee) =
            (payout.paid().to_sat(), (rate * (payout.vbytes + 111)).checked_sub(payout.fee.to_sat())?);
        let (coin, rest) =
            ((OutPoint::new(payout.txid, 0), paid), self.stranger.output(paid.checked_sub(fee)?));
        let spend = Tx::new(self.stranger.spend_in(Version(3), &[coin], vec![rest]));
        self.ledger.send("stranger", &spend, Guards::default(), self.now_us).ok().map(|_| spend.txid)
    }

    fn rise(&mut self, rate: u64) {
        self.relay();
        self.market(rate);
        self.mine();
    }
}

#[test]
fn a_child_that_small_coins_cannot_outrank_is_replaced_after_a_merge() {
    let mut town = Town::with_coins(params(), &[(1, 300_000), (400, 30_000)]);
    let payouts = [town.withdraw(60 * BTC)];
    town.rise(60);
    assert_eq!(town.step(0).children.len(), 1);
    town.rise(80);
    assert_eq!(town.blocks_to_mine(&payouts, 12), Some(2));
}

#[test]
fn a_small_pin_on_a_large_payout_is_evicted_within_the_patience() {
    let mut town = Town::new();
    let payouts = [town.withdraw(60 * BTC)];
    town.rise(500);
    let pin = town.pin_small(&payouts[0], 499).unwrap();
    let patience = town.world.state.params().fee_patience_blocks;
    assert!(town.blocks_to_mine(&payouts, patience - 1).is_some() && !town.is_mined(pin), "the pin holds");
}

/// Bug 1011. A slow node would still be answering when the eviction is due.
#[test]
fn a_sponsor_that_waits_out_a_pin_does_not_ask_its_node_about_its_whole_wallet() {
    let mut town = Town::with_coins(params(), &[(400, BTC / 10)]);
    let payouts = [town.withdraw(60 * BTC)];
    town.rise(500);
    town.pin_small(&payouts[0], 499).unwrap();
    let before = town.sponsors[0].outputs_asked;
    assert_eq!(town.blocks_to_mine(&payouts, 6), None);
    let asked = town.sponsors[0].outputs_asked - before;
    assert!(asked < 400, "it asked about {asked} outputs");
    assert!(town.blocks_to_mine(&payouts, 5).is_some());
}

#[test]
fn a_child_is_replaced_although_a_reorganisation_has_hung_a_later_one_on_it() {
    let mut town = Town::with_coins(params(), &[(1, BTC)]);
    let payouts = [town.withdraw(1_000_000), town.withdraw(60 * BTC)];
    town.rise(50);
    town.advance(1);
    assert!(town.is_mined(payouts[0].txid) && town.children.len() == 2);
    town.replace_the_tip(100);
    town.sponsors[0].wipe();
    assert_eq!(town.ledger.mempool().with_descendants([payouts[0].txid]).len(), 3);
    assert_eq!(town.blocks_to_mine(&payouts, 12), Some(2));
}

#[test]
fn a_split_of_a_payout_is_evicted_with_no_other_coin_and_beside_a_strangers_spend() {
    let mut town = Town::unsponsored(params());
    let coin = town.strangers_coin();
    town.sponsors.push(Modelled::new("p1", 1));
    let stuck = town.overtaken(20, 20);
    let funding = [town.withdraw_to(town.sponsors[0].script().clone(), BTC / 2).unwrap()];
    town.relay();
    town.mine();
    assert!(town.step(0).upkeep.is_some());
    town.send(&town.hook_spend(&funding[0], coin, &[town.stranger.script()], 500));
    town.replace_the_tip(40);
    town.sponsors[0].wipe();
    assert_eq!(town.blocks_to_mine(&funding, 12), Some(1));
    assert!(town.blocks_to_mine(&stuck, 3).is_some());
}

#[test]
fn a_strangers_spend_that_costs_more_than_the_wallet_holds_does_not_keep_a_split_from_being_evicted() {
    let mut town = Town::unsponsored(params());
    let coin = town.strangers_coin();
    town.sponsors.push(Modelled::keeping("p1", 1, 1));
    town.overtaken(5, 20);
    let funding = [town.withdraw_to(town.sponsors[0].script().clone(), 250_000).unwrap()];
    town.relay();
    town.mine();
    assert!(town.step(0).upkeep.is_some());
    town.send(&town.hook_spend(&funding[0], coin, &[town.stranger.script(); 200], 300_000));
    town.replace_the_tip(40);
    assert_eq!(town.blocks_to_mine(&funding, 12), Some(1));
}

/// The cheapest spend is the stranger's, so the first offer is refused.
#[test]
fn a_split_is_evicted_at_its_own_price_beside_a_cheaper_spend() {
    let mut town = Town::unsponsored(params());
    let coin = town.strangers_coin();
    town.sponsors.push(Modelled::keeping("p1", 1, 1));
    town.overtaken(20, 20);
    let funding = [town.withdraw_to(town.sponsors[0].script().clone(), BTC / 2).unwrap()];
    town.relay();
    town.mine();
    let (_, split_fee) = town.step(0).upkeep.unwrap();
    town.send(&town.hook_spend(&funding[0], coin, &[town.stranger.script()], 500));
    town.replace_the_tip(40);
    assert_eq!(town.step(0).children[0].2.to_sat(), split_fee.to_sat() + 111);
}

/// A split for them all would be larger than the sweep's child, and could not match its rate.
#[test]
fn coins_are_taken_back_from_a_sweeps_child_for_several_payouts() {
    let mut town = Town::with_coins(Params { sweep_patience_blocks: 0, ..params() }, &[(1, 8_600_000)]);
    town.world.rotate(4..8);
    town.rise(200);
    let (_, child, _) = town.step(0).children[0];
    town.market(260);
    town.relay();
    let payouts = [(); 4].map(|()| town.withdraw(1_000_000));
    town.rise(450);
    assert!(town.waits(child));
    assert_eq!(town.blocks_to_mine(&payouts, 12), Some(4));
}

/// One spike. Gives the blocks that its payouts took after the last move of fees, if they were mined.
fn spike(town: &mut Town, rng: &mut ChaCha20Rng) -> Option<u64> {
    let (own, has_pins) = (town.sponsors[0].script().clone(), rng.gen_ratio(1, 3));
    let mut payouts = Vec::from_iter(town.try_to_withdraw(rng.gen_range(BTC / 100..BTC)));
    payouts.extend(town.try_to_withdraw(rng.gen_range(BTC..40 * BTC)));
    payouts.extend((0..rng.gen_range(0..12)).filter_map(|_| town.try_to_withdraw(BTC / 100)));
    let mut rate = 10 << rng.gen_range(0..6);
    town.rise(rate);
    if town.sponsors[0].balance().to_sat() < BTC / 4 {
        payouts.extend(town.withdraw_to(own.clone(), BTC / 2));
        town.rise(rate);
    }
    for _ in 0..rng.gen_range(1..4) {
        town.step(0);
        rate = (rate * rng.gen_range(13..20) / 10).min(500);
        match rng.gen_range(0..3) {
            0 => town.rise(rate),
            // Spends by strangers that a reorganisation brings back are bug 94, so no spike has both.
            _ if has_pins => {
                town.rise(rate);
                payouts
                    .iter()
                    .filter(|it| it.payments[0].script != own)
                    .for_each(|it| _ = town.pin_small(it, rate - 1));
            }
            1 => town.replace_the_tip(rate),
            _ => {
                town.mine();
                town.step(0);
                town.replace_the_tip(rate);
            }
        }
        if rng.gen_ratio(1, 3) {
            town.sponsors[0].wipe();
        }
    }
    let blocks = town.blocks_to_mine(&payouts, town.world.state.params().fee_patience_blocks);
    town.market(2);
    town.advance(2);
    town.assert_all_is_paid_once();
    blocks
}

fn play(seed: u64) -> (Vec<Option<u64>>, u64) {
    let rng = &mut ChaCha20Rng::seed_from_u64(seed);
    let wallets: [&[_]; 4] =
        [&[(1, BTC)], &[(3, 1_500_000), (1_000, 50_000)], &[(40, BTC / 40)], &[(1, 1_000)]];
    let mut town = Town::with_coins(params(), wallets[seed as usize % 4]);
    (Vec::from_iter((0..2).map(|_| spike(&mut town, rng))), town.sponsors[0].fees_paid().to_sat())
}

#[test]
fn through_rises_small_pins_wipes_and_replaced_blocks_every_payout_is_mined_within_the_patience() {
    let outcomes: Vec<_> = (0..100).into_par_iter().map(|seed| (seed, play(seed))).collect();
    let pinned = Vec::from_iter(
        outcomes.iter().filter(|(_, (blocks, _))| blocks.contains(&None)).map(|(seed, _)| *seed),
    );
    assert_eq!(pinned, [0; 0], "these seeds leave a payout unmined");
}
