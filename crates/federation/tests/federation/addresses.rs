//! P3 for numbered addresses. The world checks that each coin is spent under its own script, and the rules each signature.

use bitcoin::{
    ScriptBuf, TxOut,
    secp256k1::{Scalar, Secp256k1, SecretKey},
};
use federation::{
    AddressNumber, Epoch, Event, Key, Params, Request, Statement,
    addresses::opening_script,
    deposits::HoldReason,
    early::{MAX_NAMES, name_of},
    governance::Action,
    settlement::{Memo, Report},
    withdrawals::{Deferral, Refusal},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::world::{BTC, World, sats};

fn world() -> World {
    World::funded(Params { address_step: 4, ..Params::default() }, &[150_000; 40])
}

/// K + n·G by libsecp256k1, where n may be negative.
fn script(world: &World, epoch: u64, number: i64) -> ScriptBuf {
    let key = world.state.epoch(Epoch(epoch)).unwrap().group_key.point().unwrap();
    let tweak =
        SecretKey::from_slice(&[&[0; 24][..], &number.unsigned_abs().to_be_bytes()].concat()).unwrap();
    let tweak = Scalar::from(if number < 0 { tweak.negate() } else { tweak });
    Key::from(key.add_tweak(&Secp256k1::new(), &tweak).unwrap().0).script()
}

pub fn opening(world: &mut World, owner: &Key) -> Request {
    let script = opening_script(owner);
    Request { max_fee: Some(world.state.quote(sats(0), &script).max_fee), script, ..world.request(0) }
}

/// Opens the next address for a newcomer.
fn open(world: &mut World) -> Key {
    let ((_, owner), next) = (world.stranger(), AddressNumber(world.state.opened_addresses() + 1));
    let request = opening(world, &owner);
    let answer = world.ask(&request);
    assert!(matches!(answer, Some(Event::AddressOpened { number, .. }) if number == next), "{answer:?}");
    owner
}

fn held(world: &World) -> Vec<(u64, HoldReason)> {
    let mut held =
        Vec::from_iter(world.state.held_deposits().map(|it| (it.deposit.amount.to_sat(), it.reason)));
    held.sort_by_key(|(amount, _)| *amount);
    held
}

#[test]
fn an_opening_is_made_once_at_its_quote_and_a_bad_one_changes_nothing() {
    let params = Params { fee_cover_percent: 125, min_deposit: sats(100_000), ..Params::default() };
    let mut world = World::funded(params, &[BTC; 4]);
    let (me, before) = (world.account(), world.balance(world.account()));
    let price = world.state.quote(sats(0), &opening_script(&me)).fee;
    assert_eq!(price, world.state.quote(sats(1), &Memo::Account(me).script()).fee);
    let bad = [
        (Request { amount: sats(1), ..opening(&mut world, &me) }, Refusal::BadDestination),
        (opening(&mut world, &Key([0; 32])), Refusal::BadDestination),
        (Request { max_fee: Some(price - sats(1)), ..opening(&mut world, &me) }, Refusal::FeeTooLow),
    ];
    for (request, due) in bad {
        assert!(matches!(world.ask(&request), Some(Event::Refused { reason, .. }) if reason == due));
    }
    assert_eq!((world.state.opened_addresses(), world.state.watched().addresses), (0, 256));
    let request = opening(&mut world, &me);
    assert!(world.ask(&request).is_some() && world.ask(&request).is_none());
    assert_eq!([0, 1, 2].map(|number| world.state.owner_of(AddressNumber(number))), [None, Some(me), None]);
    assert_eq!(world.balance(me), before - price.to_sat());
}

#[test]
fn only_an_opened_address_credits_its_owner_and_no_memo_changes_that() {
    let mut world = world();
    let (owner, (_, other)) = (open(&mut world), world.stranger());
    let to = |number, amount| TxOut { value: sats(amount), script_pubkey: script(&world, 0, number) };
    let mut outputs = vec![to(1, 50_000), to(1, 900), to(-1, 60_000), to(2, 70_000), to(9, 80_000)];
    outputs.push(TxOut { value: sats(40_000), script_pubkey: world.address(0) });
    outputs.push(TxOut { value: sats(0), script_pubkey: Memo::Account(other).script() });
    world.send(outputs);
    world.pay(&script(&world, 0, 1), &[31_000], Some(Memo::Reserve));
    world.settle();
    assert_eq!((world.balance(owner), world.balance(other)), (81_000, 40_000));
    assert_eq!(held(&world), [(900, HoldReason::Dust), (70_000, HoldReason::NoMemo)]);
}

#[test]
fn a_step_voids_pending_votes_and_the_next_waits_for_a_block() {
    let mut world = world();
    world.mine();
    let (stale, agreed) = (world.honest_report(), world.state.agreed_height());
    let [.., owner] = [(); 4].map(|()| open(&mut world));
    (0..4).for_each(|member| world.say(member, Statement::Report(stale.clone())));
    let fifth = opening(&mut world, &owner);
    assert!(matches!(world.ask(&fifth), Some(Event::Deferred { reason: Deferral::AwaitingBlock, .. })));
    assert!(!stale.blocks.is_empty() && world.state.agreed_height() == agreed);
    world.report();
    assert!(matches!(world.ask(&fifth), Some(Event::AddressOpened { .. })));
    world.pay(&script(&world, 0, 5), &[50_000], None);
    world.settle();
    assert_eq!((world.balance(owner), world.state.watched().addresses), (50_000, 12));
}

/// Anyone can pay a number before it is watched. Settlement would stop for good if that changed a wanted chunk.
#[test]
fn a_block_that_was_agreed_before_a_step_settles_as_it_was_agreed() {
    let mut world = world();
    let [owner, ..] = [(); 4].map(|()| open(&mut world));
    world.pay(&script(&world, 0, 9), &[60_000], None);
    world.pay(&script(&world, 0, 1), &[50_000], None);
    (0..world.state.params().confirmation_depth).for_each(|_| world.mine());
    world.post_reports();
    world.step();
    assert_eq!(world.state.wanted_chunks().count(), 1);
    let latecomer = open(&mut world);
    world.state = world.state.restore(&world.state.snapshot()).unwrap();
    world.report();
    assert_eq!((world.balance(owner), world.balance(latecomer)), (50_000, 0));
}

#[test]
fn an_address_outlives_its_keys_and_its_coins_are_swept_moved_released_and_paid_out() {
    let mut world = world();
    let ((secret, owner), _) = (world.stranger(), open(&mut world));
    let request = opening(&mut world, &owner);
    world.ask(&request);
    for epoch in 0..2 {
        world.pay(&script(&world, epoch, 2), &[100_000], None);
        world.rotate(0..4);
        world.advance(30);
        assert!(world.is_retired(epoch));
    }
    let late = world.pay(&script(&world, 0, 2), &[40_000], None);
    let dust = world.pay(&script(&world, 2, 2), &[20_000], None);
    world.advance(12);
    assert_eq!(held(&world), [(20_000, HoldReason::Dust), (40_000, HoldReason::Late)]);
    world.vote(Action::Release(vec![(late, owner), (dust, owner)]));
    assert_eq!((world.balance(owner), held(&world)), (260_000, vec![]));
    let (key, _) = world.state.settled_coins().find(|(_, coin)| coin.outpoint == dust).unwrap();
    assert_eq!(key.script(), script(&world, 2, 2));

    let coin = world.pay(&script(&world, 2, 2), &[37_000], None);
    world.settle();
    while !world.planned().any(|it| it.inputs.iter().any(|input| input.outpoint == coin)) {
        let request = world.request(1_000);
        assert!(matches!(world.ask_as(&secret, &request), Some(Event::Accepted { .. })));
        world.wait(2_000);
        world.report();
    }
    assert!(world.state.vault().flights().all(|it| !it.planned.is_payout() || it.signatures().is_some()));
}

#[test]
fn a_withdrawal_to_an_address_is_credited_once_even_across_a_rewind() {
    let mut world = world();
    let (owner, fork) = (open(&mut world), world.tip());
    let request = Request { script: script(&world, 0, 1), ..world.request(50_000) };
    assert!(matches!(world.ask(&request), Some(Event::Accepted { .. })));
    world.wait(250);
    world.pay(&request.script, &[40_000], None);
    world.advance(7);
    assert_eq!(world.balance(owner), 90_000);
    let lost = world.reorganise(7);
    world.advance(8);
    world.resume(fork);
    world.mine_these(lost);
    world.advance(8);
    assert_eq!((world.balance(owner), world.state.vault().orphans().count()), (90_000, 0));
    assert_eq!(world.state.settled_coins().filter(|(key, _)| key.script() == request.script).count(), 2);
    assert!(world.state.recount());
}

#[test]
fn heirs_move_a_late_deposit_to_a_numbered_address_and_its_owner_gets_it() {
    let mut world = world();
    let owner = open(&mut world);
    world.rotate(4..9);
    world.advance(30);
    world.bequeath();
    world.unsigned.insert(Epoch(0));
    world.vote(Action::ReleaseLate(federation::Height(u64::MAX)));
    world.pay(&script(&world, 0, 1), &[BTC], None);
    world.settle();
    let planned = world.planned().next_back().unwrap().clone();
    assert!(planned.signer == Epoch(0) && planned.is_signed_by(&world.signatures(&planned).unwrap()));
    world.advance(20);
    assert_eq!(world.balance(owner), BTC);
}

#[test]
fn a_payment_that_was_mined_before_its_opening_is_held() {
    let mut world = world();
    world.pay(&script(&world, 0, 1), &[50_000], None);
    world.settle();
    let first = open(&mut world);
    world.pay(&script(&world, 0, 2), &[60_000], None);
    world.advance(1);
    let thief = open(&mut world);
    world.state = world.state.restore(&world.state.snapshot()).unwrap();
    world.pay(&script(&world, 0, 2), &[70_000], None);
    world.settle();
    assert_eq!(held(&world), [(50_000, HoldReason::NoMemo), (60_000, HoldReason::NoMemo)]);
    assert_eq!((world.balance(first), world.balance(thief)), (0, 70_000));
}

/// The owner's balance and what is held, if a payment follows its opening and this many blocks are then replaced.
fn paid_across_a_reorganisation(depth: usize) -> (u64, Vec<(u64, HoldReason)>) {
    let mut world = world();
    world.pay(&script(&world, 0, 1), &[60_000], None);
    world.advance(6);
    world.wait(1_000);
    let owner = open(&mut world);
    world.pay(&script(&world, 0, 1), &[50_000], None);
    world.reorganise(depth);
    world.advance(12);
    (world.balance(owner), held(&world))
}

#[test]
fn a_payment_that_follows_its_opening_is_credited_however_many_blocks_are_replaced() {
    for depth in [1, 2, 5] {
        assert_eq!(paid_across_a_reorganisation(depth), (50_000, vec![(60_000, HoldReason::NoMemo)]));
    }
}

/// What a stranger gets who opens a number once a payment to it has this many confirmations, in a block stamped a minute ahead.
fn taken_from_a_block_stamped_ahead(confirmations: u64) -> u64 {
    let mut world = world();
    world.pay(&script(&world, 0, 1), &[50_000], None);
    world.mine();
    world.chain.last_mut().unwrap().header.time += 60;
    world.report();
    world.advance(confirmations - 1);
    let thief = open(&mut world);
    world.settle();
    world.balance(thief)
}

#[test]
fn a_stamp_gives_a_stranger_no_payment() {
    assert_eq!([1, 2, 5].map(taken_from_a_block_stamped_ahead), [0, 0, 0]);
}

#[test]
fn a_payment_that_is_mined_again_after_an_opening_goes_to_no_stranger() {
    let mut world = world();
    let owner = open(&mut world);
    let to = |number, amount| TxOut { value: sats(amount), script_pubkey: script(&world, 0, number) };
    world.send(vec![to(1, 40_000), to(2, 50_000)]);
    world.advance(1);
    let lost = world.reorganise(1);
    world.advance(200);
    let thief = open(&mut world);
    world.state = world.state.restore(&world.state.snapshot()).unwrap();
    world.mine_these(lost);
    world.settle();
    assert_eq!((world.balance(owner), world.balance(thief)), (40_000, 0));
    assert_eq!((held(&world), world.state.named_count()), (vec![(50_000, HoldReason::NoMemo)], 0));
}

#[test]
fn after_an_outage_of_the_log_or_the_members_nothing_is_opened_until_they_report() {
    let outages: [fn(&mut World); 2] = [|it| drop(it.step_by(3_600_000)), |it| it.wait(16_000)];
    for outage in outages {
        let mut world = world();
        world.pay(&script(&world, 0, 1), &[50_000], None);
        (0..3).for_each(|_| world.mine());
        outage(&mut world);
        let (_, thief) = world.stranger();
        let request = opening(&mut world, &thief);
        assert!(matches!(world.ask(&request), Some(Event::Deferred { reason: Deferral::AwaitingBlock, .. })));
        world.report();
        assert!(matches!(world.ask(&request), Some(Event::AddressOpened { .. })));
        world.settle();
        assert_eq!((world.balance(thief), held(&world)), (0, vec![(50_000, HoldReason::NoMemo)]));
    }
}

/// At Bitcoin's pace, and so idle that members report seldom.
fn idle_world() -> World {
    let params = Params { address_step: 4, block_interval_ms: 600_000, ..Params::default() };
    let mut world = World::funded(params, &[150_000; 40]);
    while !world.state.reports_seldom() {
        world.post_reports();
        world.wait(1_000);
    }
    world
}

fn awaits_reports(answer: Option<Event>) -> bool {
    matches!(answer, Some(Event::Deferred { reason: Deferral::AwaitingBlock, .. }))
}

#[test]
fn idleness_excuses_no_silence_before_an_opening() {
    let mut world = idle_world();
    world.pay(&script(&world, 0, 1), &[50_000], None);
    (0..3).for_each(|_| world.mine());
    world.wait(16_000);
    let (_, thief) = world.stranger();
    let request = opening(&mut world, &thief);
    assert!(awaits_reports(world.ask(&request)));
    world.report();
    assert!(matches!(world.ask(&request), Some(Event::AddressOpened { .. })));
    world.settle();
    assert_eq!((world.balance(thief), held(&world)), (0, vec![(50_000, HoldReason::NoMemo)]));
}

#[test]
fn an_opening_that_awaits_reports_reaches_the_log_once_and_wakes_the_members() {
    let silences: [fn(&mut World); 2] = [|it| drop(it.step_by(18_000)), |it| it.wait(16_000)];
    for silence in silences {
        let mut world = idle_world();
        silence(&mut world);
        let owner = world.account();
        let request = opening(&mut world, &owner);
        assert_eq!(world.state.would_only_defer(&request, world.now), None);
        assert_eq!(world.state.foresee(request.amount, &request.script), Ok(None));
        assert!(awaits_reports(world.ask(&request)) && !world.state.reports_seldom());
        assert_eq!(world.state.would_only_defer(&request, world.now), Some(Deferral::AwaitingBlock));
        world.report();
        assert!(matches!(world.ask(&request), Some(Event::AddressOpened { .. })));
    }
}

/// Reports are counted at the end of their block.
#[test]
fn an_opening_cannot_slip_in_with_the_first_reports_after_an_outage() {
    let mut world = world();
    world.pay(&script(&world, 0, 1), &[50_000], None);
    (0..3).for_each(|_| world.mine());
    world.wait(16_000);
    let (_, thief) = world.stranger();
    let request = opening(&mut world, &thief);
    world.post_reports();
    world.ask(&request);
    world.ask(&request);
    world.settle();
    assert_eq!((world.state.opened_addresses(), world.balance(thief)), (1, 0));
}

#[test]
#[should_panic(expected = "a sound payment is held")]
fn known_bug_813_a_sound_payment_is_credited_if_it_replaces_an_unread_block() {
    let mut world = world();
    world.mine();
    world.report_only_the_tip();
    let owner = open(&mut world);
    world.pay(&script(&world, 0, 1), &[50_000], None);
    world.reorganise(1);
    world.advance(12);
    assert_eq!(world.balance(owner), 50_000, "a sound payment is held");
}

#[test]
fn a_payment_that_members_have_yet_to_name_is_held_by_its_height() {
    for is_flood in [false, true] {
        let mut world = world();
        for _ in 0..if is_flood { MAX_NAMES } else { 0 } {
            world.pay(&script(&world, 0, 2), &[60_000], None);
        }
        world.pay(&script(&world, 0, 1), &[50_000], None);
        world.mine();
        let mut report = world.honest_report();
        if !is_flood {
            // Their nodes have the block, and they have not read it.
            (report.blocks, report.unable) = Default::default();
        }
        (0..4).for_each(|member| world.say(member, Statement::Report(report.clone())));
        world.step();
        assert_eq!(world.state.named_count(), if is_flood { MAX_NAMES } else { 0 });
        let thief = open(&mut world);
        world.settle();
        assert_eq!((world.balance(thief), held(&world)[0]), (0, (50_000, HoldReason::NoMemo)));
    }
}

/// After a step, a member votes as soon as it has read the deep block again, and the shallow ones come later.
#[test]
fn a_payment_that_was_mined_before_its_number_was_watched_goes_to_no_stranger() {
    for is_amended in [false, true] {
        let mut world = world();
        world.pay(&script(&world, 0, 5), &[50_000], None);
        world.advance(1);
        if is_amended {
            let params = [("address_step".into(), 100)].into();
            world.vote(Action::Amend(federation::Amendment { params, ..world.state.amendment() }.into()));
        }
        let _ = [(); 4].map(|()| open(&mut world));
        world.mine();
        let report = Report { unable: Vec::new(), ..world.honest_report() };
        (0..4).for_each(|member| world.say(member, Statement::Report(report.clone())));
        world.step();
        let thief = open(&mut world);
        world.settle();
        assert_eq!((world.balance(thief), held(&world)), (0, vec![(50_000, HoldReason::NoMemo)]));
    }
}

/// Judged by the order of things alone. Members read at once or lag, and up to five blocks are mined again.
#[test]
fn in_any_order_a_reported_payment_goes_to_no_later_opener_and_a_sound_one_to_its_owner() {
    for seed in 0..40 {
        let (mut world, mut rng) = (world(), ChaCha20Rng::seed_from_u64(seed));
        // Lagging members cost a sound payment only if its block is replaced too, so each run has one of the two.
        let lags = seed % 2 == 0;
        let (mut early, mut sound) = (Vec::new(), Vec::new());
        for _ in 0..40 {
            let opened = i64::from(world.state.opened_addresses());
            match rng.gen_range(0..5) {
                0 => {
                    early.push(world.pay(&script(&world, 0, opened + rng.gen_range(1..=4)), &[50_000], None))
                }
                1 if opened > 0 => {
                    sound.push(world.pay(&script(&world, 0, rng.gen_range(1..=opened)), &[50_000], None))
                }
                2 if !lags && world.tip() > world.state.agreed_height() + 4 => {
                    let depth = rng.gen_range(1..=5);
                    let lost = world.reorganise(depth);
                    (0..depth).for_each(|_| world.mine_these(Vec::new()));
                    world.mine_these(lost);
                }
                _ => {
                    let (_, owner) = world.stranger();
                    let request = opening(&mut world, &owner);
                    world.ask(&request);
                    continue;
                }
            }
            world.mine();
            if lags && rng.gen_bool(0.6) { world.report_only_the_tip() } else { world.report() }
        }
        world.advance(8);
        let is_held = |payment| world.state.held_deposit(payment).is_some();
        assert!(!early.is_empty() && early.iter().all(is_held), "seed {seed}: a stranger has it");
        assert!(!sound.iter().any(is_held), "seed {seed}: a sound payment is held");
    }
}

#[test]
fn liars_record_no_name_and_hold_no_sound_payment_and_a_lost_name_is_forgotten() {
    let mut world = world();
    let owner = open(&mut world);
    let sound = world.pay(&script(&world, 0, 1), &[50_000], None);
    let name = Epoch((1 << 63) + name_of(&sound.txid));
    for (members, recorded) in [(0..1, 0), (0..4, 1)] {
        let report = Report { unable: vec![name; 2], ..world.honest_report() };
        members.for_each(|member| world.say(member, Statement::Report(report.clone())));
        world.step();
        assert_eq!(world.state.named_count(), recorded);
    }
    world.settle();
    assert_eq!(world.balance(owner), 50_000);

    world.pay(&script(&world, 0, 2), &[50_000], None);
    world.advance(1);
    world.reorganise(1);
    for (blocks, recorded) in [(2_000, 1), (200, 0)] {
        (0..blocks).for_each(|_| world.mine());
        (0..blocks / 32 + 1).for_each(|_| world.report());
        assert_eq!(world.state.named_count(), recorded);
    }
}

/// The log, and so any rule, sees the same as when an owner opens an address and then pays it.
#[test]
#[should_panic(expected = "a stranger has it")]
fn known_bug_388_a_payment_that_waits_in_the_mempool_goes_to_no_stranger() {
    let mut world = world();
    world.pay(&script(&world, 0, 1), &[50_000], None);
    let thief = open(&mut world);
    world.settle();
    assert_eq!(world.balance(thief), 0, "a stranger has it");
}

#[test]
fn a_raised_step_is_watched_at_once() {
    let mut world = world();
    let params = [("address_step".into(), 100)].into();
    world.vote(Action::Amend(federation::Amendment { params, ..world.state.amendment() }.into()));
    world.pay(&script(&world, 0, 100), &[BTC], None);
    world.settle();
    assert_eq!(held(&world), [(BTC, HoldReason::NoMemo)]);
}
