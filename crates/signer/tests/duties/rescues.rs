//! Fees rise, the mempool evicts, and recipients pin. Payouts are mined all the same, within three blocks of the last rise.

use std::{sync::Arc, time::Duration};

use bitcoin::{Amount, OutPoint, TxOut, Txid, transaction::Version};
use federation::{Height, Params, Planned, Purpose, governance::Action};
use ledger::{
    Wallet,
    model::{FeeMarket, Guards, Rate, Tx},
};

use crate::world::{World, ms};

/// A devnet's pace, and Bitcoin's.
const PACES_MS: [u64; 2] = [1_000, 600_000];

/// The test mines its blocks itself.
fn world_with(block_interval_ms: u64) -> World {
    let mut world = World::unfounded_with(Params { block_interval_ms, ..Params::default() }, 4, 4, 400)
        .found(400)
        .sponsored();
    world.mining = false;
    world
}

impl World {
    /// Returns the payout once the ledger has it.
    fn pay_out(&mut self, amount: u64) -> Arc<Planned> {
        let first = self.planned.len();
        self.withdraw(amount);
        let payout = |world: &World| world.planned[first..].iter().find(|(_, it)| it.is_payout()).cloned();
        self.run_until("a payout", |world| payout(world).is_some());
        self.waits_from(first);
        payout(self).unwrap().1
    }

    /// Others fill every block at this rate, and if it `evicts`, the mempool too.
    fn raise_fees(&mut self, sat_per_vbyte: u64, evicts: bool) {
        let rate = Rate(sat_per_vbyte * 1_000);
        self.ledger.set_fee_market(FeeMarket { rate, share: 1.0 });
        self.ledger.set_mempool_floor(if evicts { rate } else { Rate(0) });
    }

    /// The payout's recipient sends the largest child that it may, with which the two pay just under this rate.
    fn pin(&mut self, payout: &Planned, sat_per_vbyte: u64) -> Txid {
        let (wallet, amount) = (Wallet::new(1), payout.paid().to_sat());
        let fee = sat_per_vbyte * (payout.vbytes + 971) - payout.fee.to_sat() - 21;
        let outputs = vec![wallet.output((amount - fee).div_ceil(21)); 21];
        let pin = Tx::new(wallet.spend_in(Version(3), &[(OutPoint::new(payout.txid, 0), amount)], outputs));
        self.ledger.send("recipient", &pin, Guards::default(), self.now_us()).unwrap();
        pin.txid
    }

    fn mine(&mut self, blocks: u64) {
        for _ in 0..blocks {
            self.ledger.mine(self.now_us());
            self.run_for(ms(1_000));
        }
    }

    fn is_mined(&self, planned: &Planned) -> bool {
        self.ledger.chain().height_of(planned.txid).is_some()
    }

    fn children_of(&self, parent: &Planned) -> usize {
        self.children(parent).len()
    }

    /// Everything settles at today's fees.
    fn finish(mut self) {
        self.mining = true;
        self.settle();
    }
}

/// Each rise comes at the worst moment: when the payout has just been given a child.
#[test]
fn a_payout_outlasts_one_rise_after_another_up_to_the_maximum() {
    for (pace_ms, evicts) in PACES_MS.into_iter().flat_map(|pace_ms| [(pace_ms, false), (pace_ms, true)]) {
        let mut world = world_with(pace_ms);
        let payout = world.pay_out(1_000);
        for rate in [10, 60, 500] {
            let before = world.children_of(&payout);
            world.raise_fees(rate, evicts);
            world.run_for(ms(200));
            for _ in 0..2 {
                if world.children_of(&payout) == before {
                    world.mine(1);
                }
            }
        }
        assert!(!world.is_mined(&payout));
        world.mine(3);
        assert!(world.is_mined(&payout), "at {pace_ms} ms a block, evicting: {evicts}");
        assert_eq!(world.children_of(&payout), 3);
        world.finish();
    }
}

/// All later payouts wait for this one, so its child must not wait for a block.
#[test]
fn a_payout_that_the_ledger_refuses_gets_its_child_before_the_next_block() {
    let mut world = world_with(600_000);
    world.withdraw(1_000);
    world.run_until("a payout", |world| !world.planned.is_empty());
    world.raise_fees(40, true);
    world.pay_out(1_000);
    assert_eq!(world.children_of(&world.planned[0].1), 1);
}

/// The change goes to the old key, whose other coins are swept at the new rate before any child is due.
#[test]
fn a_payout_that_takes_nearly_a_whole_coin_is_rescued_while_its_key_is_swept() {
    let mut world = world_with(1_000);
    let payout = world.pay_out(100_000 - 3 * 154 - 330);
    // Nobody's estimate shows why these blocks pass it over, and the sweep gets ahead of it.
    world.rotate(0..4);
    for _ in 0..8 {
        world.ledger.evict(Some(&[payout.txid]));
        world.mine(1);
    }
    assert!(world.state.vault().pool(payout.destination).is_none_or(|pool| pool.count() < 20));
    world.raise_fees(500, true);
    world.mine(3);
    assert!(world.is_mined(&payout));
    world.mining = true;
    world.await_retirement();
}

#[test]
fn an_old_keys_payout_is_rescued_though_the_new_key_has_no_coin() {
    let mut world = world_with(1_000);
    world.run_for(ms(1_500));
    world.rotate(0..4);
    let payout = world.pay_out(100_000 - 3 * 154 - 330);
    assert_ne!(payout.signer, payout.destination);
    world.raise_fees(200, true);
    world.mine(3);
    assert!(world.is_mined(&payout));
}

#[test]
fn a_sponsor_outbids_a_recipients_that_pays_just_too_little_to_be_mined() {
    for (pace_ms, rate) in PACES_MS.into_iter().flat_map(|pace_ms| [(pace_ms, 20), (pace_ms, 480)]) {
        let mut world = world_with(pace_ms);
        let payout = world.pay_out(1_000_000);
        let pin = world.pin(&payout, rate);
        world.raise_fees(rate, false);
        world.mine(1);
        assert!(!world.is_mined(&payout));
        world.mine(2);
        assert!(world.is_mined(&payout) && world.ledger.chain().height_of(pin).is_none());
    }
}

/// A withdrawal that takes more coins than one transaction may have.
fn pay_in_parts(fee_cover_percent: u64) -> (World, Vec<Arc<Planned>>) {
    let params = Params { fee_cover_percent, ..Params::default() };
    let mut world = World::unfounded_with(params, 4, 4, 2_000).found(2_000).sponsored();
    world.mining = false;
    world.pay_out(18_000_000);
    let parts: Vec<_> = world.planned.iter().map(|(_, it)| it.clone()).filter(|it| it.is_payout()).collect();
    assert_eq!(parts.len(), 2);
    (world, parts)
}

#[test]
fn a_withdrawal_in_parts_outlasts_a_rise_to_the_maximum() {
    for fee_cover_percent in [0, 100] {
        let (mut world, parts) = pay_in_parts(fee_cover_percent);
        world.raise_fees(500, true);
        world.mine(3);
        assert!(parts.iter().all(|part| world.is_mined(part)));
        world.finish();
    }
}

/// Its recipient tries to fill each part's cluster with cheap spends, so that no child gets in. Then fees rise, and stay up.
#[test]
fn a_pin_does_not_hold_up_a_withdrawal_in_parts() {
    for fee_cover_percent in [0, 100] {
        let ((mut world, parts), wallet) = (pay_in_parts(fee_cover_percent), Wallet::new(1));
        for (part, version) in parts.iter().flat_map(|part| [(part, Version(2)), (part, Version(3))]) {
            let mut coin = (OutPoint::new(part.txid, 0), part.paid().to_sat());
            let links = (0..63).take_while(|_| {
                let link = Tx::new(wallet.spend_in(version, &[coin], vec![wallet.output(coin.1 - 200)]));
                coin = (OutPoint::new(link.txid, 0), coin.1 - 200);
                world.ledger.send("recipient", &link, Guards::default(), world.now_us()).is_ok()
            });
            assert_eq!(links.count(), usize::from(version == Version(3)));
        }
        world.raise_fees(20, false);
        world.mine(world.state.params().fee_patience_blocks);
        assert!(parts.iter().all(|part| world.is_mined(part)), "the pin holds the payout up");
    }
}

#[test]
fn an_evicted_sweep_is_mined_at_a_rate_that_stays() {
    let mut world = world_with(1_000);
    world.rotate(0..4);
    world.run_for(ms(2_000));
    world.raise_fees(30, true);
    world.mining = true;
    world.await_retirement();
}

/// The old committee signs the payout, and the new one reports it as stuck.
#[test]
fn an_evicted_payout_is_rescued_although_the_committees_cannot_reach_each_other() {
    let mut world = World::unfounded_with(Params::default(), 4, 8, 400).found(400).sponsored();
    world.mining = false;
    world.net.reaches = |one, other| one / 4 == other / 4;
    world.run_for(ms(1_500));
    world.rotate(4..8);
    let payout = world.pay_out(1_000);
    assert_ne!(payout.signer, payout.destination);
    world.raise_fees(40, true);
    world.mine(3);
    assert!(world.is_mined(&payout));
}

/// The recipient gets in first after an eviction, and has overpaid for a rise that it saw coming.
#[test]
fn a_sponsor_outbids_a_recipients_at_every_rate_up_to_the_maximum() {
    let mut world = world_with(1_000);
    let payout = world.pay_out(1_000_000);
    world.raise_fees(20, false);
    world.mine(1);
    world.raise_fees(40, false);
    world.mine(1);
    assert_eq!(world.children_of(&payout), 2);
    world.ledger.evict(Some(&world.children(&payout)[1..]));
    world.pin(&payout, 500);
    world.raise_fees(500, false);
    world.run_for(ms(1_000));
    world.mine(3);
    assert!(world.is_mined(&payout));
}

/// The new committee learns of the old one's payouts only from its ledger nodes, and must not look for them one by one.
#[test]
fn a_committee_that_is_cut_off_keeps_up_with_the_others_payouts_and_rescues_them_all() {
    for evicts in [false, true] {
        let mut world = World::funded(4, 8, 400).sponsored();
        world.mining = false;
        world.net.reaches = |one, other| one / 4 == other / 4;
        world.run_for(ms(1_500));
        world.rotate(4..8);
        for _ in 0..30 {
            world.withdraw(1_000);
            world.run_for(ms(150));
        }
        let payouts: Vec<_> =
            world.planned.iter().map(|it| it.1.clone()).filter(|it| it.is_payout()).collect();
        assert!(payouts.len() == 30 && payouts.iter().all(|it| it.signer != it.destination));
        world.raise_fees(8, evicts);
        world.mine(3);
        assert_eq!(payouts.iter().filter(|it| world.is_mined(it)).count(), 30);
        assert_eq!(world.state.backlog(), 0);
    }
}

/// The members can report, but not sign. A rescue needs no signature of theirs.
#[test]
fn a_payout_is_rescued_while_the_members_cannot_sign() {
    let mut world = world_with(1_000);
    let payout = world.pay_out(1_000);
    world.net.lag = |_, _| ms(30_000);
    world.raise_fees(10, true);
    world.mine(3);
    assert!(world.is_mined(&payout) && world.children_of(&payout) == 1);
}

/// A payout is mined, and its recipient makes a chain of this many ordinary spends. A reorganisation that is too shallow
/// for a halt returns them all to the mempool, and fees rise.
fn undo_a_payout_with_its_recipients_spends(spends: u64) -> (World, Arc<Planned>) {
    let mut world = world_with(1_000);
    let payout = world.pay_out(20_000);
    let block = world.ledger.mine(world.now_us());
    let (wallet, mut coin) = (Wallet::new(1), (OutPoint::new(payout.txid, 0), payout.paid().to_sat()));
    for _ in 0..spends {
        let spend = Tx::new(wallet.spend_in(Version::TWO, &[coin], vec![wallet.output(coin.1 - 222)]));
        world.ledger.send("recipient", &spend, Guards::default(), world.now_us()).unwrap();
        coin = (OutPoint::new(spend.txid, 0), coin.1 - 222);
    }
    world.run_for(ms(1_000));
    world.ledger.invalidate(block.hash());
    world.raise_fees(30, false);
    world.mine(1 + world.state.params().fee_patience_blocks);
    assert!(!world.state.is_halted());
    (world, payout)
}

#[test]
fn after_a_shallow_reorganisation_a_child_evicts_a_recipients_only_spend() {
    let (world, payout) = undo_a_payout_with_its_recipients_spends(1);
    assert!(world.is_mined(&payout));
}

#[test]
#[should_panic(expected = "the recipient's spends keep the payout's child out")]
fn known_bug_94_after_a_shallow_reorganisation_a_child_gets_past_two_spends_at_once() {
    let (world, payout) = undo_a_payout_with_its_recipients_spends(2);
    assert!(world.is_mined(&payout), "the recipient's spends keep the payout's child out");
}

impl World {
    /// Fees stay up, and mempools forget what they have held for two weeks. Each payout must then be mined, and no
    /// withdrawal have a second one.
    fn outlast_the_mempools(mut self, payouts: &[Arc<Planned>]) {
        self.clock_ahead += Duration::from_secs(336 * 3_600);
        self.mine(2 + self.state.params().fee_patience_blocks * payouts.len() as u64);
        assert!(payouts.iter().all(|payout| self.is_mined(payout)), "it outlasts the mempools");
        self.mining = true;
        self.settle();
        let payments = self.planned.iter().flat_map(|(_, it)| &it.payments);
        assert!(payments.map(|it| it.sequence).is_sorted_by(|a, b| a < b), "a withdrawal is paid twice");
    }
}

#[test]
fn a_payout_whose_child_is_kept_out_is_paid_once_when_mempools_expire_the_spends() {
    let (world, payout) = undo_a_payout_with_its_recipients_spends(2);
    world.outlast_the_mempools(&[payout]);
}

/// Each spends the change of the one before. A reorganisation undoes them all after they have settled, and fees rise.
#[test]
fn settled_payouts_that_are_undone_with_their_descendants_are_paid_once_though_fees_stay_up() {
    let params = Params { seasoning_blocks: 0, ..Params::default() };
    let mut world = World::unfounded_with(params, 4, 4, 1).found(1).sponsored();
    world.run_for(ms(3_000));
    let (fork, mut payouts) = (world.state.settled_height() + 1, Vec::new());
    for _ in 0..3 {
        payouts.push(world.pay_out(1_000));
        world.settle();
    }
    assert!(payouts.windows(2).all(|pair| pair[1].inputs[0].outpoint.txid == pair[0].txid));
    world.mining = false;
    let depth = world.ledger.chain().height() + 1 - fork.0 as u32;
    world.ledger.invalidate(world.ledger.chain().at(fork.0 as u32).unwrap().hash());
    world.raise_fees(30, false);
    world.mine(u64::from(depth) + 2);
    world.run_until("the halt", |world| world.state.awaits_resume());
    world.vote(Action::Resume { height: Height(fork.0 - 1) });
    world.run_until("the resumption", |world| !world.state.is_halted());
    world.mine(3);
    assert!(world.state.vault().flight_of(&payouts[0].txid).is_some_and(|flight| flight.orphaned));
    world.outlast_the_mempools(&payouts);
}

#[test]
fn a_payout_whose_child_is_kept_out_settles_once_fees_fall() {
    let (mut world, _) = undo_a_payout_with_its_recipients_spends(2);
    world.raise_fees(1, false);
    world.finish();
}

/// No member of the retired key reports, so the others must tell that the move has been signed.
#[test]
fn a_retired_keys_move_that_full_mempools_refuse_gets_a_child_once_it_is_signed() {
    for restarts in [false, true] {
        let mut world = World::unfounded(4, 8, 400).sponsored();
        world.run_until("a key", |world| world.state.active().is_some());
        let retired = world.state.active().unwrap().group_key.script();
        world.bequeaths = false;
        world.rotate(4..8);
        world.await_retirement();
        world.fund(400);
        (0..4).for_each(|node| world.net.nodes[node].paused = true);
        let late = TxOut { value: Amount::from_sat(400_000), script_pubkey: retired };
        world.ledger.pay(world.now_us(), vec![late], world.now_us()).unwrap();
        let moves = |world: &World| world.planned.iter().filter(|(_, it)| it.is_best_effort()).count();
        world.run_until("a move", |world| moves(world) == 1);
        let planned = world.planned.iter().find(|(_, it)| it.is_best_effort()).unwrap().1.clone();
        world.mining = false;
        world.raise_fees(6, true);
        if !restarts {
            world.mine(40);
            assert_eq!(world.children_of(&planned), 0, "nobody has signed it");
        }
        (0..4).for_each(|node| world.net.nodes[node].paused = false);
        world.run_for(ms(30_000));
        if restarts {
            (4..8).for_each(|node| world.net.restart(node));
        }
        world.mine(100);
        assert!(world.is_mined(&planned), "it gets no child");
    }
}

impl World {
    /// Each rise outruns the child before it.
    fn outrun_the_children_of(&mut self, planned: &Planned, rates: &[u64]) {
        for &rate in rates {
            let before = self.children_of(planned);
            self.raise_fees(rate, false);
            for _ in 0..30 {
                self.run_for(ms(500));
                if self.children_of(planned) == before {
                    self.mine(1);
                }
            }
        }
        assert!(self.children_of(planned) >= 2 && !self.is_mined(planned));
    }

    /// Fees pass the maximum of 30, and the custodians then raise the maximum above them.
    fn outrun_and_raise_the_maximum(&mut self, planned: &Planned, rate: u64) {
        self.raise_fees(rate, false);
        self.mine(20);
        assert!(!self.is_mined(planned));
        let mut amendment = self.state.amendment();
        amendment.params.extend([("max_fee_rate".into(), rate + 10), ("min_deposit".into(), 200 * rate)]);
        self.vote(Action::Amend(amendment.into()));
        self.run_until("the amendment", |world| world.state.params().max_fee_rate.whole() == rate + 10);
    }
}

#[test]
fn a_sweep_that_has_bid_the_maximum_is_mined_once_the_maximum_is_raised() {
    let mut world = World::funded(4, 8, 1).sponsored();
    world.mining = false;
    world.rotate(4..8);
    let sweep = |world: &World| world.planned.iter().find(|(_, it)| it.purpose == Purpose::Sweep).cloned();
    world.run_until("a sweep", |world| sweep(world).is_some());
    let sweep = sweep(&world).unwrap().1;
    world.outrun_the_children_of(&sweep, &[4, 12, 25]);
    world.outrun_and_raise_the_maximum(&sweep, 40);
    world.mine(30);
    assert!(world.is_mined(&sweep), "the raise has not helped the sweep");
    world.finish();
}

#[test]
fn a_payout_that_has_bid_the_maximum_is_mined_once_the_maximum_is_raised() {
    let mut world = World::funded(4, 4, 400).sponsored();
    world.mining = false;
    let payout = world.pay_out(1_000);
    world.outrun_the_children_of(&payout, &[4, 25]);
    world.outrun_and_raise_the_maximum(&payout, 150);
    world.mine(30);
    assert!(world.is_mined(&payout), "the raise has not helped the payout");
}

/// The nodes' mempools refuse what the last known rate pays.
#[test]
fn a_refused_payout_gets_its_child_although_no_node_has_an_estimate() {
    let mut world = world_with(600_000);
    world.net.nodes.iter_mut().for_each(|node| node.estimates = false);
    world.run_for(ms(1_000));
    world.raise_fees(20, true);
    world.withdraw(1_000);
    world.run_for(ms(120_000));
    let payout = world.payouts().last().unwrap().clone();
    assert!(world.taken.contains_key(&payout.txid), "it waits for estimates");
}

#[test]
fn a_rate_that_only_floors_have_raised_falls_with_them() {
    let mut world = world_with(600_000);
    world.net.nodes.iter_mut().for_each(|node| node.estimates = false);
    world.run_for(ms(1_000));
    let before = world.state.estimated_fee_rate();
    for (floor, due) in
        [(600, federation::FeeRate::per_vb(600)), (40, federation::FeeRate::per_vb(40)), (0, before)]
    {
        world.raise_fees(floor, true);
        world.run_for(ms(20_000));
        assert_eq!(world.state.estimated_fee_rate(), due);
    }
}

impl World {
    /// The log's rate gets to this one, and then never leaves it.
    #[track_caller]
    fn assert_the_rate_rests_at(&mut self, sat_per_vbyte: u64) {
        self.run_for(ms(10_000));
        for _ in 0..2_000 {
            assert_eq!(self.state.estimated_fee_rate(), federation::FeeRate::per_vb(sat_per_vbyte));
            self.run_for(ms(5));
        }
    }
}

/// Bug 586. `max_fee_rate` is 30 here.
#[test]
fn members_without_an_estimate_leave_alone_a_rate_that_estimates_uphold() {
    for (members, blind, floor, market) in
        [(4, 2, 5, 100), (4, 2, 5, 20), (4, 2, 0, 600), (7, 4, 5, 20), (7, 4, 5, 600)]
    {
        let mut world = World::funded(members, members, 400);
        world.net.nodes[..blind].iter_mut().for_each(|node| node.estimates = false);
        world.raise_fees(floor, true);
        world.run_for(ms(10_000));
        world.ledger.set_fee_market(FeeMarket { rate: Rate(market * 1_000), share: 1.0 });
        world.assert_the_rate_rests_at(market);

        // Nor does the rate from before the floor come back when the estimates go.
        world.mine(3);
        world.net.nodes.iter_mut().for_each(|node| node.estimates = false);
        world.assert_the_rate_rests_at(market.min(30));
    }
}
