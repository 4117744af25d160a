//! What a sponsor does for a stuck transaction when nobody interferes.

use federation::{Params, Purpose};
use sponsor_model::Problem;

use crate::{
    town::{CHILD_VBYTES, Town, params},
    world::BTC,
};

/// The bid at a market of 100 sat/vB.
const BID: u64 = 127;

#[test]
fn a_sponsor_sends_nothing_while_payouts_pay_the_market() {
    let mut town = Town::new();
    let payouts = [town.withdraw(1_000_000)];
    town.relay();
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    town.assert_all_is_paid_once();
    assert!(town.ledger.take_submissions().iter().all(|submission| submission.user != "p1"));
}

#[test]
fn a_child_raises_an_overtaken_payout_to_the_bid_and_without_a_sponsor_it_waits() {
    let mut control = Town::unsponsored(params());
    let payouts = control.overtaken(1, 100);
    assert_eq!(control.blocks_to_mine(&payouts, 30), None);

    let mut town = Town::new();
    let payouts = town.overtaken(1, 100);
    let reserve = town.world.state.reserve();
    let (_, child, fee) = town.step(0).children[0];
    let vbytes = payouts[0].vbytes + CHILD_VBYTES;
    assert_eq!(town.with_descendants(payouts[0].txid), (BID * vbytes, vbytes));
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    town.assert_all_is_paid_once();
    assert_eq!((town.children.len(), town.world.state.reserve()), (1, reserve));

    let statement = town.sponsors[0].statement();
    let items: Vec<_> = statement.items.iter().map(|item| (item.txid, item.parent, item.fee)).collect();
    assert_eq!(items, [(child, payouts[0].txid, fee)]);
    assert_eq!((statement.received.to_sat(), statement.spent.to_sat()), (BTC, fee.to_sat() - 240));
    assert_eq!(statement.balance, statement.received - statement.spent);
}

#[test]
fn a_child_is_replaced_when_the_market_passes_it_and_not_before() {
    let mut town = Town::unsponsored(params());
    town.add_sponsor(BTC, 1);
    let payouts = town.overtaken(1, 100);
    for (market, children) in [(100, 1), (BID, 1), (BID + 1, 2), (400, 3)] {
        town.market(market);
        town.relay();
        town.step(0);
        assert_eq!(town.children.len(), children, "at {market} sat/vB");
    }
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
    assert_eq!(town.sponsors[0].statement().fees, town.children[2].2);
}

#[test]
fn a_payout_that_mempools_refuse_goes_in_with_its_child_before_any_block() {
    let mut town = Town::new();
    let payouts = [town.withdraw(1_000_000)];
    town.crowd(100);
    town.relay();
    assert!(!town.waits(payouts[0].txid));
    assert_eq!(town.step(0).children.len(), 1);
    assert!(town.waits(payouts[0].txid));
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
}

#[test]
fn a_refused_payout_whose_signatures_the_log_lacks_is_reported_and_helped_once_they_come() {
    let mut town = Town::new();
    town.world.publishes = false;
    let payouts = [town.withdraw(1_000_000)];
    town.crowd(100);
    town.relay();
    let report = town.step(0);
    assert_eq!((report.unhelped, report.unhelped_payouts), (vec![(payouts[0].txid, Problem::Unsigned)], 1));
    town.world.publishes = true;
    town.relay();
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
}

#[test]
fn a_payout_that_is_mined_before_the_log_knows_it_gets_no_child() {
    let mut town = Town::new();
    let payouts = town.overtaken(1, 100);
    town.market(2);
    town.ledger.mine(town.now_us);
    assert!(town.is_mined(payouts[0].txid) && town.world.state.bumpable().len() == 1);
    let report = town.step(0);
    assert!(report.children.is_empty() && report.unhelped.is_empty());
}

/// Bug 107.
#[test]
fn a_payout_that_has_bid_the_maximum_is_mined_once_the_maximum_is_raised() {
    for is_crowded in [false, true] {
        let mut town = Town::new();
        let payouts = town.overtaken(1, 20);
        for market in [20, 100, 700] {
            town.market(market);
            town.relay();
            town.step(0);
        }
        let vbytes = payouts[0].vbytes + CHILD_VBYTES;
        assert_eq!(town.with_descendants(payouts[0].txid), (500 * vbytes, vbytes));
        if is_crowded {
            town.crowd(700);
        }
        assert_eq!((town.blocks_to_mine(&payouts, 30), town.children.len()), (None, 3));
        assert_eq!(town.step(0).unhelped_payouts, usize::from(is_crowded));

        town.amend(&[("max_fee_rate", 1_000), ("min_deposit", 100_000)]);
        assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
        town.assert_all_is_paid_once();
    }
}

#[test]
fn an_overtaken_sweep_gets_a_child_and_its_key_retires() {
    let mut town = Town::unsponsored(Params { sweep_patience_blocks: 0, ..params() });
    town.add_sponsor(BTC, 20);
    town.world.rotate(4..8);
    town.relay();
    let sweep = town.world.planned().find(|planned| planned.purpose == Purpose::Sweep).unwrap().clone();
    assert!(town.waits(sweep.txid));
    town.market(100);
    town.advance(60);
    assert!(town.children.iter().any(|(parent, ..)| *parent == sweep.txid));
    assert!(town.world.is_retired(0));
}

#[test]
fn a_sweep_that_blocks_keep_passing_over_is_raised_although_it_pays_the_estimate() {
    let mut town = Town::unsponsored(Params { sweep_patience_blocks: 0, ..params() });
    town.add_sponsor(BTC, 20);
    town.market(100);
    town.relay();
    town.world.rotate(4..8);
    town.relay();
    let sweep = town.world.planned().find(|planned| planned.purpose == Purpose::Sweep).unwrap().clone();
    town.market(110);
    town.world.market = federation::FeeRate::per_vb(100);
    let patience = town.world.state.params().fee_patience_blocks;
    assert_eq!(town.blocks_to_mine(&[sweep], 2 * patience), Some(patience + 1));
    town.advance(60);
    assert!(town.world.is_retired(0));
}

#[test]
fn a_payout_is_raised_until_blocks_take_it_however_wrong_the_estimate_is_but_never_above_the_maximum() {
    // From 4.5 sat/vB it takes four doublings: one after twelve blocks, and the others three blocks apart.
    for (asked, blocks) in [(60, Some(22)), (600, None)] {
        let mut town = Town::new();
        let payouts = [town.withdraw(1_000_000)];
        town.relay();
        let estimate = town.world.market;
        town.market(asked);
        town.world.market = estimate;
        let most = town.world.state.params().max_fee_rate;
        town.bid_beyond_the_estimate = Some(federation::FeeRate::per_vb(2 * asked).min(most));
        assert_eq!(town.blocks_to_mine(&payouts, 60), blocks);
        assert!(town.children.len() <= 8, "{} children", town.children.len());
    }
}

#[test]
fn a_sweep_does_not_get_the_last_of_the_wallet_and_a_later_payout_does() {
    let mut town = Town::unsponsored(Params { sweep_patience_blocks: 0, ..params() });
    town.add_sponsor(500 * 11_153, 2);
    town.world.rotate(4..8);
    town.relay();
    let payouts = [town.withdraw(1_000_000)];
    town.relay();
    town.market(100);
    town.mine();
    let report = town.step(0);
    assert_eq!((report.children.len(), report.unhelped_payouts), (1, 0));
    assert!(
        !report.unhelped.is_empty() && report.unhelped.iter().all(|(_, why)| *why == Problem::KeptForPayouts)
    );
    assert_eq!(town.blocks_to_mine(&payouts, 1), Some(1));
}

/// Bug 127. The wallet's one coin is in a sweep's child when fees rise again. That child is not raised, either because the
/// rest is kept for payouts, or because the sweep must wait while the estimates are above `max_fee_rate`.
#[test]
fn what_is_kept_for_payouts_is_not_left_in_the_overtaken_child_of_a_sweep() {
    for (may_wait, is_wiped) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut town = Town::unsponsored(Params { sweep_patience_blocks: 0, ..params() });
        town.add_sponsor(500 * 11_153 + 3_000_000, 1);
        town.world.rotate(4..8);
        town.relay();
        let payouts = [town.withdraw(1_000_000)];
        town.relay();
        town.market(200);
        town.mine();
        // The payout is raised and mined, and then the sweep is raised.
        town.advance(1);
        assert!(town.is_mined(payouts[0].txid));
        let (sweep, child, _) = *town.children.last().unwrap();
        assert!(town.waits(child) && sweep != payouts[0].txid);

        town.market(260);
        town.relay();
        let payouts = [town.withdraw(1_000_000)];
        town.relay();
        if may_wait {
            town.amend(&[("max_fee_rate", 2_252), ("min_deposit", 250_000)]);
        }
        town.market(if may_wait { 1_800 } else { 450 });
        if may_wait {
            town.world.market = federation::FeeRate::per_vb(2_253);
        }
        town.mine();
        if is_wiped {
            town.sponsors[0].wipe();
        }
        assert_eq!(town.world.state.bumpable().iter().all(|it| it.planned.txid != sweep), may_wait);
        assert_eq!(town.blocks_to_mine(&payouts, 30), Some(3), "{may_wait} and {is_wiped}");
        assert!(town.sponsors[0].balance().to_sat() > 500 * 11_153 - 1_000_000);
    }
}

/// Bug 128. Such a node lacks the inputs of newer payouts, which look as if they were mined.
#[test]
fn a_sponsor_whose_node_lacks_settled_blocks_says_so() {
    let mut town = Town::new();
    town.overtaken(1, 100);
    for (lacking, is_behind) in [(1, false), (0, true)] {
        let first_lost = town.world.state.settled_height().0 as u32 + lacking;
        town.ledger.invalidate(town.ledger.chain().at(first_lost).unwrap().hash());
        assert_eq!(town.step(0).is_node_behind, is_behind);
    }
}

/// Bug 128. A branch is no fault while it has the settled block, or once the members are on it too.
#[test]
fn a_sponsor_whose_node_is_on_another_branch_says_so() {
    let mut town = Town::new();
    town.overtaken(1, 100);
    let tip = town.ledger.chain().tip().height;
    for (kept, is_astray) in [(1, false), (0, true)] {
        let first_lost = town.world.state.settled_height().0 as u32 + kept;
        town.ledger.invalidate(town.ledger.chain().at(first_lost).unwrap().hash());
        town.now_us += 1_000_000;
        (first_lost..=tip).for_each(|_| _ = town.ledger.mine(town.now_us));
        let report = town.step(0);
        assert_eq!((report.is_node_behind, report.is_node_astray), (false, is_astray));
    }
    town.mine();
    let agreed = town.world.state.agreed_height().0 as u32;
    let mut report = town.world.honest_report();
    report.replacement = town.ledger.chain().at(agreed).map(|block| block.hash());
    for member in 0..3 {
        assert!(town.step(0).is_node_astray, "{member} of 4 members are not most");
        town.world.say(member, federation::Statement::Report(report.clone()));
        town.world.step();
    }
    assert!(!town.step(0).is_node_astray);
}

/// Bug 490. Miners have lost the child, and the sponsor's node has not.
#[test]
fn a_child_that_a_block_passes_over_is_submitted_again_once_even_after_a_wipe() {
    let mut town = Town::new();
    town.overtaken(1, 100);
    let (parent, child, _) = town.step(0).children[0];
    for is_wiped in [false, true] {
        let empty = town.ledger.draft(town.now_us).seal(town.stranger.script().clone());
        town.ledger.apply(&ledger::model::Change::Extend(empty), town.now_us);
        town.relay();
        town.ledger.take_submissions();
        if is_wiped {
            town.sponsors[0].wipe();
        }
        (0..3).for_each(|_| town.step_all());
        let sent: Vec<_> = town.ledger.take_submissions().iter().map(|it| it.tx.txid).collect();
        assert_eq!(sent, [parent, child]);
    }
}
