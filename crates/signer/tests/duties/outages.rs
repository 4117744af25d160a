//! After an outage, the signers have minutes of ledger blocks to read. No accepted withdrawal waits for that.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, ScriptBuf, TxIn, TxOut, Txid};
use federation::Planned;
use ledger::model::{Change, FeeMarket, Guards, Rate, Tx, Wallet};
use signer::ledger::Question;

use crate::world::{World, ms, worst};

/// Every signer is down while a withdrawal is accepted and 400 blocks are mined. Reading one takes 0.8 s.
fn come_back_after_an_outage(world: &mut World) {
    (0..4).for_each(|node| world.net.kill(node));
    let planned = world.planned.len();
    world.withdraw(1_000);
    world.run_until("a payout", |world| world.planned.len() > planned);
    world.run_for(ms(2_000));
    (0..400).for_each(|_| drop(world.ledger.mine(world.now_us())));
    world.block_delay = ms(800);
    (0..4).for_each(|node| world.net.restart(node));
}

fn quiet_world() -> World {
    let mut world = World::funded(4, 4, 400).sponsored();
    world.mining = false;
    world
}

fn nothing_is_shown_as_evicted(world: &World) -> bool {
    !world.state.vault().flights().any(|flight| world.state.is_evicted(flight))
}

#[test]
fn a_payout_does_not_wait_for_the_blocks_of_an_outage() {
    let mut world = quiet_world();
    come_back_after_an_outage(&mut world);
    assert!(worst(&world.waits_from(0)) < 5_000);
    // Every member sees it in the mempool, so the log learns that it is out.
    let number = world.planned[0].1.number;
    assert!(world.run_until("its broadcast", |world| world.state.relayed() > number) < ms(5_000));
}

#[test]
fn nor_does_it_wait_for_them_if_its_lead_never_submits() {
    let mut world = quiet_world();
    world.net.nodes[0].vice = Some(crate::network::Vice::NeverSubmits);
    come_back_after_an_outage(&mut world);
    assert!(worst(&world.waits_from(0)) < 10_000);
}

/// The signers fail before they have reported the first payout, which is mined in the outage.
#[test]
fn nor_does_it_wait_behind_a_payout_that_those_blocks_hold() {
    let mut world = quiet_world();
    world.withdraw(1_000);
    world.run_until("a submission", |world| !world.taken.is_empty());
    come_back_after_an_outage(&mut world);
    assert!(world.state.relayed() <= world.planned[0].1.number);
    assert!(worst(&world.waits_from(1)) < 5_000);
    world.run_for(ms(20_000));
    assert!(nothing_is_shown_as_evicted(&world));
    assert!(world.children.is_empty());
}

#[test]
fn nor_does_its_child_wait_for_them_if_fees_have_risen_meanwhile() {
    let mut world = quiet_world();
    come_back_after_an_outage(&mut world);
    world.set_fees(20, true);
    assert!(worst(&world.waits_from(0)) < 30_000);
    world.run_for(ms(20_000));
    assert!(nothing_is_shown_as_evicted(&world));
    assert_eq!(world.children.values().flatten().count(), 1);
}

/// Each is rejected, and gets its child, only once the one before is in.
#[test]
fn a_long_line_of_payouts_that_all_need_children_is_out_within_two_minutes() {
    let mut world = quiet_world();
    (0..4).for_each(|node| world.net.kill(node));
    for _ in 0..34 {
        world.withdraw(1_000);
        world.run_for(ms(150));
    }
    world.in_an_outage(|world| world.set_fees(20, true));
    let began = world.net.now;
    world.run_until("the payouts", |world| world.longest_since_acceptance().is_some());
    assert_eq!(world.planned.iter().map(|(_, it)| it.payments.len()).sum::<usize>(), 34);
    assert!(world.net.now - began < ms(3_000 * world.planned.len() as u64), "they wait for heartbeats");
}

#[test]
fn a_rise_buys_no_child_for_a_stuck_payout_that_an_unread_block_holds() {
    let mut world = quiet_world();
    world.withdraw(1_000);
    world.run_until("a submission", |world| !world.taken.is_empty());
    let first = world.planned[0].1.txid;
    // It pays what the estimates ask, and miners pass it over all the same.
    for _ in 0..6 {
        let now_us = world.now_us();
        let empty = world.ledger.draft(now_us).seal(ledger::sim::nobody().script_pubkey());
        world.ledger.apply(&Change::Extend(empty), now_us);
        world.run_for(ms(1_000));
    }
    let children = |world: &World| world.children.get(&first).map_or(0, Vec::len);
    assert!(world.state.is_stuck(world.state.vault().flight_of(&first).unwrap()) && children(&world) == 0);

    world.block_delay = ms(8_000);
    world.ledger.mine(world.now_us());
    world.set_fees(20, true);
    world.withdraw(1_000);
    world.run_for(ms(20_000));
    assert_eq!(children(&world), 0, "it was mined already");
}

impl World {
    /// Returns the first payout, once the log knows that the ledger has it.
    fn broadcast_a_payout(&mut self) -> Arc<Planned> {
        self.withdraw(1_000);
        self.run_until("a submission", |world| !world.taken.is_empty());
        let payout = self.planned[0].1.clone();
        self.run_until("its broadcast", |world| world.state.relayed() > payout.number);
        payout
    }

    /// Mines blocks that take nothing from the mempool, each followed by this pause.
    fn pass_over(&mut self, blocks: usize, pause_ms: u64) {
        for _ in 0..blocks {
            let empty = self.ledger.draft(self.now_us()).seal(ledger::sim::nobody().script_pubkey());
            self.ledger.apply(&Change::Extend(empty), self.now_us());
            self.run_for(ms(pause_ms));
        }
    }

    fn set_fees(&mut self, sat_per_vbyte: u64, evicts: bool) {
        let rate = Rate(sat_per_vbyte * 1_000);
        self.ledger.set_fee_market(FeeMarket { rate, share: 0.0 });
        self.ledger.set_mempool_floor(if evicts { rate } else { Rate(0) });
    }

    /// The signers are down for this and 400 empty blocks, which take them 320 s to read.
    fn in_an_outage(&mut self, happens: impl FnOnce(&mut Self)) {
        (0..4).for_each(|node| self.net.kill(node));
        self.run_for(ms(500));
        happens(self);
        self.pass_over(400, 0);
        self.block_delay = ms(800);
        (0..4).for_each(|node| self.net.restart(node));
    }

    /// The same, but the signers keep running, and only their ledger nodes are out of reach.
    fn while_cut_off(&mut self, happens: impl FnOnce(&mut Self)) {
        (0..4).for_each(|node| self.net.nodes[node].fails = |_| true);
        self.run_for(ms(500));
        happens(self);
        self.pass_over(400, 0);
        self.run_for(ms(20_000));
        self.block_delay = ms(800);
        (0..4).for_each(|node| self.net.nodes[node].fails = |_| false);
    }

    pub fn children(&self, parent: &Planned) -> Vec<Txid> {
        self.children.get(&parent.txid).cloned().unwrap_or_default()
    }

    fn has_pooled_a_child_of(&self, parent: &Planned) -> bool {
        self.children(parent).iter().any(|child| self.ledger.mempool().get(*child).is_some())
    }

    fn pooled(&self, txid: Txid) -> Arc<Tx> {
        self.ledger.mempool().get(txid).unwrap().tx.clone()
    }

    /// Much later, fees fall for a moment, in which a miner takes these.
    fn mine_anyway(&mut self, transactions: &[Arc<Tx>]) {
        self.pass_over(100, 0);
        self.set_fees(1, false);
        for tx in transactions {
            drop(self.ledger.send("miner", tx, Guards::default(), self.now_us()));
            self.ledger.mine(self.now_us());
            assert!(self.ledger.chain().height_of(tx.txid).is_some());
        }
    }
}

#[test]
fn a_payout_in_the_mempool_gets_its_child_while_blocks_are_unread() {
    for blocks_before in [6, 0] {
        let mut world = quiet_world();
        let payout = world.broadcast_a_payout();
        world.pass_over(blocks_before, 1_000);
        world.in_an_outage(|world| world.set_fees(20, false));
        world.run_for(ms(20_000));
        assert!(world.has_pooled_a_child_of(&payout), "it waits for the blocks");
        assert_eq!(world.children(&payout).len(), 1);
    }
}

#[test]
fn a_stuck_payout_that_was_evicted_is_sent_again_while_blocks_are_unread() {
    let mut world = quiet_world();
    let payout = world.broadcast_a_payout();
    world.pass_over(6, 1_000);
    world.in_an_outage(|world| world.set_fees(20, true));
    world.run_for(ms(20_000));
    assert!(world.has_pooled_a_child_of(&payout), "it waits for the blocks");
}

#[test]
fn so_is_it_if_the_signers_were_only_cut_off_from_their_nodes() {
    for evicts in [true, false] {
        let mut world = quiet_world();
        let payout = world.broadcast_a_payout();
        world.pass_over(6, 1_000);
        world.while_cut_off(|world| world.set_fees(20, evicts));
        world.run_for(ms(30_000));
        assert!(world.has_pooled_a_child_of(&payout), "it waits for the blocks");
        assert_eq!(world.children(&payout).len(), 1);
    }
}

#[test]
fn a_stuck_payout_that_was_mined_while_the_signers_were_cut_off_gets_no_child() {
    let mut world = quiet_world();
    let payout = world.broadcast_a_payout();
    let signed = world.pooled(payout.txid);
    world.pass_over(6, 1_000);
    world.while_cut_off(|world| {
        world.mine_anyway(&[signed]);
        world.set_fees(20, true);
    });
    world.run_for(ms(30_000));
    assert!(world.children(&payout).is_empty(), "it was mined already");
    assert!(nothing_is_shown_as_evicted(&world));
}

/// The pauses move the block between resubmissions and reports.
#[test]
fn a_rejection_is_shown_only_until_a_block_holds_the_payout_though_that_is_unread() {
    for (is_mined, pause_ms) in [(true, 8_000), (true, 21_000), (true, 34_000), (false, 21_000)] {
        let mut world = quiet_world();
        let (payout, sponsor) = (world.broadcast_a_payout(), world.sponsor.take());
        let signed = world.pooled(payout.txid);
        world.set_fees(20, true);
        world.run_for(ms(pause_ms));
        assert!(!nothing_is_shown_as_evicted(&world));
        world.block_delay = ms(80_000);
        if is_mined {
            world.set_fees(1, false);
            world.ledger.send("miner", &signed, Guards::default(), world.now_us()).unwrap();
        }
        world.ledger.mine(world.now_us());
        world.set_fees(20, true);
        assert_eq!(world.ledger.chain().height_of(payout.txid).is_some(), is_mined);
        world.run_for(ms(5_000));
        assert_eq!(nothing_is_shown_as_evicted(&world), is_mined, "after {pause_ms} ms");
        world.sponsor = sponsor;
        world.run_for(ms(15_000));
        assert_eq!(world.children(&payout).len(), usize::from(!is_mined), "after {pause_ms} ms");
    }
}

/// Its unspent input tells it from the thousands of payouts that may have been mined, and have yet to settle.
#[test]
fn a_payout_that_was_not_stuck_is_sent_again_while_blocks_are_unread() {
    let mut world = quiet_world();
    let payout = world.broadcast_a_payout();
    world.in_an_outage(|world| world.set_fees(20, true));
    world.run_for(ms(120_000));
    assert!(world.has_pooled_a_child_of(&payout), "it waits for the blocks");
}

#[test]
fn a_stuck_payout_that_is_dropped_after_the_outage_is_sent_again_while_blocks_are_unread() {
    let mut world = quiet_world();
    let payout = world.broadcast_a_payout();
    world.pass_over(6, 1_000);
    world.while_cut_off(|_| {});
    world.run_for(ms(20_000));
    world.set_fees(20, true);
    world.run_for(ms(120_000));
    assert!(world.has_pooled_a_child_of(&payout), "it waits for the blocks");
}

#[test]
fn a_look_in_the_mempool_buys_no_child_once_a_newer_block_is_unread() {
    let mut world = quiet_world();
    let payout = world.broadcast_a_payout();
    world.set_fees(20, false);
    world.run_for(ms(3_000));
    world.block_delay = ms(8_000);
    world.ledger.mine(world.now_us());
    assert!(world.ledger.chain().height_of(payout.txid).is_some());
    world.run_for(ms(20_000));
    assert!(world.children(&payout).is_empty(), "it was mined already");
}

#[test]
fn an_evicted_payout_that_was_mined_in_the_outage_gets_no_child() {
    for later_rate in [10, 20] {
        let mut world = quiet_world();
        let (payout, sponsor) = (world.broadcast_a_payout(), world.sponsor.take());
        let signed = world.pooled(payout.txid);
        world.set_fees(10, true);
        world.run_until("the eviction", |world| !nothing_is_shown_as_evicted(world));
        world.in_an_outage(|world| {
            world.mine_anyway(&[signed]);
            world.set_fees(later_rate, true);
        });
        world.sponsor = sponsor;
        world.run_for(ms(20_000));
        assert!(world.children(&payout).is_empty(), "it was mined already");
        assert!(nothing_is_shown_as_evicted(&world));
    }
}

#[test]
fn a_line_of_rejected_payouts_goes_out_however_fast_new_blocks_come() {
    for (gap_ms, takes_them) in [(300, false), (300, true), (1_200, true)] {
        let mut world = quiet_world();
        world.in_an_outage(|world| {
            for _ in 0..10 {
                world.withdraw(1_000);
                world.run_for(ms(150));
            }
            world.set_fees(20, true);
        });
        let payouts: Vec<_> = world.planned.iter().map(|(_, planned)| planned.clone()).collect();
        assert!(payouts.len() >= 2, "only {} were planned", payouts.len());
        let began = world.net.now;
        while world.longest_since_acceptance().is_none() {
            assert!(world.net.now - began < ms(120_000), "they wait for the blocks");
            if takes_them {
                world.ledger.mine(world.now_us());
            }
            world.pass_over(usize::from(!takes_them), 0);
            world.run_for(ms(gap_ms));
        }
        println!("{} payouts in {:?}", payouts.len(), world.net.now - began);
        assert!(payouts.iter().all(|it| world.children(it).len() == 1));
    }
}

/// Only its change is left, which nothing spends before it has settled.
#[test]
fn no_payout_waits_behind_a_mined_one_whose_other_outputs_are_all_spent() {
    let mut world = quiet_world();
    // Members' nodes take nothing, so it is never reported as broadcast.
    (0..4).for_each(|node| world.net.nodes[node].fails = |it| matches!(it, Question::Submit { .. }));
    for count in 1..=2 {
        world.withdraw(1_000);
        world.run_until("a payout", |world| world.planned.len() == count);
    }
    world.run_for(ms(2_000));
    let (payout, later) = (world.planned[0].1.clone(), world.planned[1].1.txid);
    let (wallet, paid) = (Wallet::new(1), payout.paid().to_sat());
    let mut spend = wallet.spend(&[(OutPoint::new(payout.txid, 0), paid)], vec![wallet.output(paid - 300)]);
    let mut mined = vec![Tx::new(world.offered[&payout.txid].clone()), Tx::new(spend.clone())];
    spend.input = vec![TxIn { previous_output: payout.hook().unwrap(), ..TxIn::default() }];
    spend.output = vec![TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return([0; 32]) }];
    mined.push(Tx::new(spend));
    world.in_an_outage(|world| {
        (0..4).for_each(|node| world.net.nodes[node].fails = |_| false);
        world.mine_anyway(&mined);
        world.taken.insert(payout.txid, world.net.now);
    });
    assert!(world.state.relayed() <= payout.number);
    world.run_for(ms(15_000));
    assert!(world.taken.contains_key(&later), "it waits for the blocks");
}

#[test]
fn a_dropped_payout_is_sent_again_with_no_sponsor_no_signing_and_no_block_read() {
    let mut world = quiet_world();
    world.sponsor = None;
    let payout = world.broadcast_a_payout();
    world.in_an_outage(|world| drop(world.ledger.evict(None)));
    (0..4).for_each(|node| world.net.nodes[node].fails = |it| matches!(it, Question::Block { .. }));
    let took = world.run_until("the payout", |world| world.ledger.mempool().get(payout.txid).is_some());
    assert!(took < ms(3_000) && world.net.total(|status| status.sessions) == 0);
}
