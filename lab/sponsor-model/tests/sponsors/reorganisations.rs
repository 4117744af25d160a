//! A reorganising miner can delay a payout, but every one is paid in the end (bugs 17 and 94).

use federation::{Event, Params, Planned, withdrawals::Deferral};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use sponsor_model::Problem;

use crate::{
    town::{BLOCK_US, Town, params},
    world::BTC,
};

const EXPIRY_BLOCKS: u64 = 336 * 6;

impl Town {
    /// Mines a payout and its recipient's spends, and `more` blocks. Then all that is undone, and fees rise.
    fn undone_with_spends(spends: usize, more: u64) -> (Self, [Planned; 1]) {
        let mut town = Self::new();
        let (fork, payout) = (town.world.tip(), town.withdraw(1_000_000));
        town.relay();
        town.mine();
        town.spend_in_a_chain(&payout, spends);
        town.advance(1 + more);
        town.reorganise(fork, 30);
        assert_eq!(town.ledger.mempool().with_descendants([payout.txid]).len(), 1 + spends);
        (town, [payout])
    }

    /// Two empty blocks take the place of the last one, and the market rises.
    pub fn replace_the_tip(&mut self, rate: u64) {
        self.ledger.invalidate(self.ledger.chain().tip().hash());
        self.market(rate);
        for _ in 0..2 {
            let empty = self.ledger.draft(self.now_us).seal(ledger::sim::nobody().script_pubkey());
            self.ledger.apply(&ledger::model::Change::Extend(empty), self.now_us);
        }
        self.relay();
    }

    /// Lets the mempool's transactions expire at the next block.
    fn pass_two_weeks(&mut self) {
        self.now_us += EXPIRY_BLOCKS * BLOCK_US;
    }

    fn flights(&self) -> Vec<Planned> {
        self.world.state.vault().flights().map(|flight| Planned::clone(&flight.planned)).collect()
    }
}

#[test]
fn a_child_evicts_a_recipients_only_undone_spend() {
    for more in [0, 6] {
        let (mut town, payouts) = Town::undone_with_spends(1, more);
        assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
        town.assert_all_is_paid_once();
    }
}

/// The delay is what remains of both bugs. The first reorganisation causes no halt, and the second does.
#[test]
fn two_undone_spends_keep_the_child_out_until_the_payout_expires_and_then_it_is_paid() {
    for more in [0, 6] {
        let (mut town, payouts) = Town::undone_with_spends(2, more);
        assert_eq!(town.blocks_to_mine(&payouts, 100), None);
        let report = town.step(0);
        assert_eq!(report.unhelped, [(payouts[0].txid, Problem::Refused("TRUC-violation".into()))]);
        assert_eq!(report.unhelped_payouts, 1);

        town.now_us += (EXPIRY_BLOCKS - 110) * BLOCK_US;
        assert!(town.blocks_to_mine(&payouts, 12).is_some());
        town.assert_all_is_paid_once();
    }
}

#[test]
fn a_node_that_restarts_with_an_empty_mempool_ends_the_delay_and_the_spends_cannot_come_back() {
    let (mut town, payouts) = Town::undone_with_spends(2, 0);
    let spend = town.ledger.mempool().spender(bitcoin::OutPoint::new(payouts[0].txid, 0)).unwrap();
    let spend = town.ledger.mempool().get(spend).unwrap().tx.clone();
    town.ledger.evict(None);
    town.relay();
    let verdict = town.ledger.send("stranger", &spend, Default::default(), town.now_us);
    assert_eq!(verdict.unwrap_err().reason(), "TRUC-violation");
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
}

#[test]
fn a_payout_that_is_kept_from_its_child_starves_no_other_of_the_only_coin() {
    let (mut town, kept) = Town::undone_with_spends(2, 0);
    town.sponsors.clear();
    town.sponsors.push(sponsor_model::Modelled::keeping("p2", 2, 1));
    town.pay(town.sponsors[0].funding(150_000, 1));
    town.mine();
    let later = [town.withdraw(1_000_000)];
    town.relay();
    town.market(100);
    assert!(town.blocks_to_mine(&later, 3).is_some() && !town.is_mined(kept[0].txid));
}

#[test]
fn a_child_replaces_an_undone_spend_of_the_hook_whatever_else_came_back() {
    let mut town = Town::new();
    let coin = town.strangers_coin();
    let (fork, payouts) = (town.world.tip(), [town.withdraw(1_000_000)]);
    town.relay();
    town.mine();
    town.spend_in_a_chain(&payouts[0], 3);
    town.send(&town.hook_spend(&payouts[0], coin, &[town.stranger.script()], 500));
    town.mine();
    town.reorganise(fork, 30);
    assert_eq!(town.ledger.mempool().with_descendants([payouts[0].txid]).len(), 5);
    (0..3).for_each(|_| town.step_all());
    assert_eq!((town.blocks_to_mine(&payouts, 1), town.children.len()), (Some(1), 1));
}

#[test]
fn a_sponsor_takes_back_its_child_of_a_payout_whose_parent_is_undone() {
    let mut town = Town::new();
    let (fork, parent) = (town.world.tip(), town.withdraw(1_000_000));
    town.relay();
    town.advance(6);
    let spends_the_change = |it: &Planned| it.inputs.iter().any(|coin| coin.outpoint.txid == parent.txid);
    let later = (0..100).map(|_| town.withdraw(1_000_000)).find(spends_the_change).unwrap();
    town.market(10);
    town.relay();
    town.mine();
    town.step_all();
    town.reorganise(fork, 100);
    assert_eq!(town.ledger.mempool().with_descendants([parent.txid]).len(), 3);
    assert!(town.blocks_to_mine(&[parent, later], 10).is_some());
    town.assert_all_is_paid_once();
}

/// Payouts, then a sweep of their change, then payouts from the sweep: all are undone.
#[test]
fn undone_generations_are_raised_one_a_block_from_the_oldest() {
    for is_mempool_lost in [true, false] {
        let memory =
            Params { reorg_memory_blocks: 64, seasoning_blocks: 64, sweep_patience_blocks: 0, ..params() };
        let mut town = Town::unsponsored(memory);
        town.add_sponsor(BTC, 20);
        let fork = town.world.tip();
        (0..5).for_each(|_| _ = town.withdraw(BTC / 100 * 60));
        town.relay();
        town.advance(5);
        town.world.rotate(4..8);
        town.relay();
        town.advance(20);
        // The last of these wait, but only because the others have all the coins on their way.
        let mut deferred = 0;
        for _ in 0..27 {
            if town.try_to_withdraw(5 * BTC).is_none() {
                let free =
                    town.world.state.books().coins.values().map(|it| it.free.amount.to_sat()).sum::<u64>();
                assert!(free < 5 * BTC, "a request was not accepted beside {free} sat in free coins");
                deferred += 1;
            }
        }
        let lacks_coins =
            |event: &Event| matches!(event, Event::Deferred { reason: Deferral::CoinsInFlight, .. });
        assert_eq!(town.world.count(lacks_coins), deferred);
        town.relay();
        town.advance(5);
        town.reorganise(fork, 50);
        let undone = town.flights();
        let parents = |planned: &Planned| {
            let spends =
                |other: &&Planned| planned.inputs.iter().any(|coin| coin.outpoint.txid == other.txid);
            undone.iter().filter(spends).cloned().collect::<Vec<_>>()
        };
        assert!(
            undone.iter().flat_map(parents).any(|parent| !parents(&parent).is_empty()),
            "three generations"
        );

        if is_mempool_lost {
            town.ledger.evict(None);
            town.relay();
        } else {
            town.advance(10);
            town.pass_two_weeks();
        }
        assert!(town.blocks_to_mine(&undone, 8).is_some());
        for (parent, child, _) in &town.children {
            let height = |txid| town.ledger.chain().height_of(txid);
            let planned = undone.iter().find(|planned| planned.txid == *parent).unwrap();
            assert!(
                height(*child).is_none()
                    || parents(planned).iter().all(|it| height(it.txid) < height(*parent))
            );
        }
        town.assert_all_is_paid_once();
        (0..deferred).for_each(|_| _ = town.withdraw(5 * BTC));
        town.relay();
        town.assert_all_is_paid_once();
    }
}

#[test]
fn random_histories_with_handovers_are_paid_again_after_the_deepest_rewind() {
    (0..48).into_par_iter().for_each(|seed| {
        let memory =
            Params { reorg_memory_blocks: 64, seasoning_blocks: 64, sweep_patience_blocks: 4, ..params() };
        let (mut town, mut rng) = (Town::unsponsored(memory), ChaCha20Rng::seed_from_u64(seed));
        town.add_sponsor(10 * BTC, 20);
        let (fork, mut payouts) = (town.world.tip(), Vec::new());
        while town.world.tip() < fork + 55 {
            match rng.gen_range(0..20) {
                0 if town.world.state.epochs().count() <= 2 => town.world.rotate(4..8),
                1 => town.market(rng.gen_range(1..=40)),
                2..5 => payouts.extend(town.try_to_withdraw(1_000 + ((BTC / 4) >> rng.gen_range(0..16)))),
                _ => town.advance(1),
            }
            town.relay();
        }
        town.reorganise(fork, [50, 200, 500][seed as usize % 3]);
        town.advance(3);
        town.pass_two_weeks();
        assert!(town.blocks_to_mine(&payouts, 40).is_some(), "seed {seed}");
        town.assert_all_is_paid_once();
    });
}

/// Bug 587.
#[test]
fn a_child_whose_coin_is_undone_is_replaced_by_one_with_a_confirmed_coin() {
    let mut town = Town::new();
    let payouts = town.overtaken(1, 20);
    let top_up = town.pay(town.sponsors[0].funding(1_000_000, 1));
    town.mine();
    let (_, child, _) = town.step(0).children[0];
    assert_eq!(town.ledger.mempool().get(child).unwrap().tx.input[1].previous_output.txid, top_up.txid);

    town.replace_the_tip(40);
    assert!(town.waits(top_up.txid) && town.waits(child));
    assert_eq!(town.step(0).unhelped, []);
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
}

/// Bug 588.
#[test]
fn a_coin_from_a_payout_or_its_child_is_split_only_once_that_has_settled() {
    for is_change in [false, true] {
        let mut town = Town::unsponsored(params());
        town.sponsors.push(sponsor_model::Modelled::new("p1", 1));
        let payouts = if is_change {
            let payouts = town.overtaken(1, 10);
            town.pay(town.sponsors[0].funding(BTC, 1));
            town.mine();
            payouts
        } else {
            vec![town.withdraw_to(town.sponsors[0].script().clone(), BTC / 2).unwrap()]
        };
        town.relay();
        assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
        while !town.flights().is_empty() {
            town.step(0);
            let coin = town.sponsors[0].wallet().coins().next().unwrap();
            assert_eq!(town.ledger.mempool().spender(coin.outpoint), None, "{is_change}");
            town.mine();
        }
        assert!(town.step(0).upkeep.is_some());
    }
}

/// Bug 588.
#[test]
fn a_split_for_stuck_payouts_does_not_pin_the_one_that_has_funded_it() {
    let mut town = Town::unsponsored(params());
    town.sponsors.push(sponsor_model::Modelled::new("p1", 1));
    town.overtaken(60, 20);
    let funding = [town.withdraw_to(town.sponsors[0].script().clone(), BTC / 2).unwrap()];
    town.relay();
    town.mine();
    assert!(town.step(0).upkeep.is_some());
    town.replace_the_tip(30);
    town.pay(town.sponsors[0].funding(BTC, 100));
    assert!(town.blocks_to_mine(&funding, 12).is_some(), "the split pins it");
}
