//! Every part of the history checker can fail. Three real runs are recorded, and then falsified in many ways.

#![allow(clippy::unit_arg, reason = "`Some(edit)` keeps each lie to a line")]

use std::sync::Arc;

use anyhow::Result;
use bitcoin::{
    OutPoint, Transaction, TxOut, Txid, Witness,
    hashes::Hash,
    secp256k1::{Keypair, Message, SECP256K1},
};
use client::api::SignedRequest;
use federation::{
    Amount, Basis, Body, CeremonyId, Entry, Event, Height, Key, Planned, Sequence, Statement,
    ceremony::AbortReason, deposits::HoldReason, governance::Action,
};
use harness::{
    Answer, Devnet, History, Options, Promise, Recorder, Rotation, check,
    devnet::Amendment,
    history::{Bait, NonceUse, Submitted, key_at},
    hostile::{self, Guarantee},
    load::{Habits, Profile},
};

use crate::CUSTODY;

type Lie = (Promise, &'static str, fn(&mut History));
type Breach = (&'static str, fn(&mut History));

const SAT: Amount = Amount::ONE_SAT;

/// Each lie, with the promise that it breaks and the words that must say so.
#[rustfmt::skip]
const LIES: &[Lie] = &[
    (Promise::P1, "the log gives coin", |history| {
        let mut again = payouts(history).remove(0);
        again.change[0] -= SAT;
        history.log.last_mut().unwrap().events.push(Event::Planned { transaction: Arc::new(again) });
    }),
    (Promise::P1, "two signed transactions", |history| spend_twice(history, true)),
    (Promise::P1, "does not plan it", |history| drop_first(history, |event| matches!(event, Event::Planned { .. }))),

    (Promise::P1, "without a mandate", |history| history.baits = vec![Bait { signer: "s1".into(), is_signed: true }]),
    (Promise::P2, "another key", |history| change(history, |event| match event {
        Event::Activated { group_key, .. } => Some(group_key.0[0] ^= 1),
        _ => None,
    })),
    (Promise::P2, "does not verify", |history| silence(history, |said| matches!(said, Statement::Dealing { .. }))),
    (Promise::P2, "nor a valid escrow", |history| silence(history, |said| matches!(said, Statement::Verdict { .. }))),
    (Promise::P2, "nor a valid escrow", give_verdicts_on_other_dealings),
    (Promise::P2, "too few to have aborted it", |history| {
        let (reason, failed) = (AbortReason::Unsigned, vec!["s1".into()]);
        history.genesis.charter.committee.min_ready = history.genesis.charter.committee.threshold;
        history.log[0].events.push(Event::CeremonyAborted { ceremony: CeremonyId(0), reason, failed });
    }),
    (Promise::P2, "before its time was up", |history| {
        let has_begun = |event: &Event| matches!(event, Event::CeremonyStarted { epoch: federation::Epoch(1), .. });
        let block = history.log.iter_mut().find(|block| block.events.iter().any(has_begun)).unwrap();
        let reason = federation::ceremony::Exclusion::Silent;
        block.events.push(Event::DealerExcluded { ceremony: CeremonyId(1), member: "s5".into(), reason });
    }),
    (Promise::P2, "never signed", |history| silence(history, |said| matches!(said, Statement::KeyProof { .. }))),
    (Promise::P2, "too few members", |history| silence(history, |said| matches!(said, Statement::ShareProof { .. }))),
    (Promise::P2, "too few custodians", |history| silence(history, |said| matches!(said, Statement::Approve(_)))),
    (Promise::P2, "amended by too few", |history| silence(history, |said| matches!(said, Statement::Approve(_)))),
    (Promise::P2, "its motions say Some(1)", |history| drop_first(history, |event| matches!(event, Event::VolumeOpened { .. }))),

    (Promise::P3, "counted twice", |history| repeat_first(history, |event| matches!(event, Event::DepositCredited { .. }))),
    (Promise::P3, "neither credited nor held", |history| drop_first(history, |event| matches!(event, Event::DepositHeld { .. }))),
    (Promise::P3, "should be Held(Late)", |history| change(history, |event| match event.clone() {
        Event::DepositHeld { deposit, reason: HoldReason::Late } => Some(*event = Event::DepositCredited { deposit }),
        _ => None,
    })),
    (Promise::P3, "should be Credited", |history| change(history, |event| match event {
        Event::DepositCredited { deposit } => Some(deposit.amount += SAT),
        _ => None,
    })),
    (Promise::P3, "is charged", |history| change(history, |event| match event {
        Event::DepositCredited { deposit } => Some(deposit.fee += SAT),
        _ => None,
    })),
    (Promise::P3, "in no settled block", |history| change(history, |event| match event {
        Event::DepositCredited { deposit } => Some(deposit.outpoint.vout += 7),
        _ => None,
    })),
    (Promise::P3, "our own output", |history| {
        let outpoint = payouts(history)[0].change_coins().next().unwrap().outpoint;
        change(history, |event| match event {
            Event::DepositCredited { deposit } => Some(deposit.outpoint = outpoint),
            _ => None,
        });
    }),
    (Promise::P3, "grace window", |history| change(history, |event| match event {
        Event::Activated { last_grace_height: Some(last), .. } => Some(last.0 -= 4),
        _ => None,
    })),
    (Promise::P3, "is cut, or changed after its end", |history| {
        let event = Event::GraceExtended { epoch: federation::Epoch(0), last_grace_height: Height(1 << 40) };
        history.log.last_mut().unwrap().events.push(event);
    }),
    (Promise::P3, "did not start at the activation", |history| silence(history, |said| matches!(said, Statement::Report(_)))),
    (Promise::P3, "was settled while", |history| history.genesis.charter.params.confirmation_depth += 1),
    (Promise::P3, "is not on the chain", |history| history.chain.swap(1, 2)),
    (Promise::P3, "is not on the chain", |history| {
        halt_and_resume_at_the_start(history);
        history.chain.swap(1, 2);
    }),
    (Promise::P3, "in no settled block", |history| {
        halt_and_resume_at_the_start(history);
        change(history, |event| match event {
            Event::DepositCredited { deposit } => Some(deposit.outpoint.vout += 7),
            _ => None,
        });
    }),
    (Promise::P3, "does not list", |history| history.listings[0].deposits.retain(|(_, credited)| *credited)),

    (Promise::P4, "the log contradicts", |history| history.exchanges[0].answers.push(Answer::Refused("dust".into()))),
    (Promise::P4, "the log contradicts", |history| history.exchanges[0].answers.push(Answer::Accepted(Sequence(1 << 40)))),
    (Promise::P4, "decided twice", |history| repeat_first(history, |event| matches!(event, Event::Accepted { .. }))),
    (Promise::P4, "is next", |history| drop_first(history, |event| matches!(event, Event::Accepted { .. }))),
    (Promise::P4, "not signed by its account", |history| change(history, |event| match event {
        Event::Accepted { request, .. } => Some(request.amount += SAT),
        _ => None,
    })),
    (Promise::P4, "no accepted request asks for", |history| change(history, |event| match event {
        Event::Accepted { request, .. } => Some(request.script = Key([1; 32]).script()),
        _ => None,
    })),
    (Promise::P4, "has not allowed", |history| change(history, |event| match event {
        Event::Accepted { fee, .. } => Some(*fee += SAT),
        _ => None,
    })),
    (Promise::P4, "is charged", |history| history.genesis.charter.params.fee_cover_percent = 100),
    (Promise::P4, "is charged", |history| change(history, |event| match event {
        Event::Accepted { fee, .. } if fee.to_sat() == 900 => Some(*fee = Amount::from_sat(1_000)),
        _ => None,
    })),
    (Promise::P4, "overdrawn", |history| history.opening = Default::default()),
    (Promise::P4, "showed", |history| history.readings[0].balance += SAT),
    (Promise::P4, "is not what the log shows", |history| drop(statement(history).items.pop())),
    (Promise::P4, "does not sum to its balance", |history| statement(history).items[0].fee += SAT),
    (Promise::P4, "statements of account", |history| {
        let mut other = statement(history).clone();
        other.items[0].reference = None;
        history.statements.push(other);
    }),
    (Promise::P4, "never took it", |history| {
        let last = payouts(history).pop().unwrap().txid;
        history.submissions.retain(|it| it.transaction.compute_txid() != last);
        history.chain.truncate(1);
    }),
    (Promise::P4, "ahead of the one before", |history| {
        let second = submission(history, payouts(history)[1].txid);
        history.submissions.insert(0, second);
    }),
    (Promise::P4, "does not end with a hook", |history| rewrite(history, payouts(history)[0].txid, |it| drop(it.output.pop()))),
    (Promise::P4, "no accepted request asks for", |history| {
        rewrite(history, payouts(history)[0].txid, |it| it.output.last_mut().unwrap().value += SAT);
    }),
    (Promise::P4, "has version 2", |history| rewrite(history, payouts(history)[0].txid, |it| it.version.0 = 2)),
    (Promise::P4, "166 inputs", |history| rewrite(history, payouts(history)[0].txid, |it| it.input.resize(166, it.input[0].clone()))),
    (Promise::P4, "has not settled", |history| {
        history.log.iter_mut().for_each(|block| block.events.retain(|event| !matches!(event, Event::Settled { .. })));
    }),
    (Promise::P4, "the reserve goes below zero", |history| change(history, |event| match event {
        Event::Planned { transaction } if transaction.is_payout() => Some(Arc::make_mut(transaction).inputs[0].amount += Amount::MAX_MONEY),
        _ => None,
    })),
    (Promise::P4, "one coin into one", |history| change(history, |event| match event {
        Event::Planned { transaction } if !transaction.is_payout() => {
            let Planned { inputs, change, signer, destination, .. } = Arc::make_mut(transaction);
            *destination = *signer;
            inputs.truncate(1);
            Some(change.truncate(1))
        }
        _ => None,
    })),
    (Promise::P4, "waited", |history| history.submissions.iter_mut().for_each(|it| it.time_us += 121_000_000)),

    (Promise::P5, "share a nonce", |history| {
        let [first, second] = [0, 1].map(|index| submission(history, payouts(history)[index].txid));
        let (mut transaction, nonce) = ((*second.transaction).clone(), &first.transaction.input[0].witness[0][..32]);
        transaction.input[0].witness = Witness::from_slice(&[[nonce, &[1; 32]].concat()]);
        history.submissions.push(Submitted { transaction: Arc::new(transaction), ..second });
    }),
    (Promise::P5, "known to only", |history| (0..2).for_each(|_| drop_first(history, |event| matches!(event, Event::Dealt { .. })))),
    (Promise::P5, "two thirds", |history| history.genesis.charter.committee.threshold = 2),
    (Promise::P5, "answered twice", |history| history.nonce_uses = vec![NonceUse { signer: "s1".into(), nonce: vec![1] }; 2]),
];

/// The same for a run with prices, in which a withdrawal is paid in parts.
#[rustfmt::skip]
const LIES_WITH_PRICES: &[Lie] = &[
    (Promise::P3, "is charged", |history| change(history, |event| match event {
        Event::DepositCredited { deposit } => Some(deposit.fee = Amount::from_sat(58 * 49)),
        _ => None,
    })),
    (Promise::P3, "is charged", |history| change(history, |event| match event {
        Event::DepositCredited { deposit } => Some(deposit.fee += deposit.amount / 50),
        _ => None,
    })),
    (Promise::P4, "is asked for", |history| change(history, |event| match event {
        Event::Accepted { request, .. } => {
            let (request, reason) = (request.clone(), federation::withdrawals::Refusal::FeeTooLow);
            Some(*event = Event::Refused { request, reason, price: Some(Amount::ONE_BTC) })
        }
        _ => None,
    })),
    (Promise::P4, "is charged", |history| change(history, |event| match event {
        Event::Accepted { fee, .. } => Some(*fee -= SAT),
        _ => None,
    })),
    (Promise::P4, "is charged", |history| change(history, |event| match event {
        Event::Accepted { fee, parts: 2.., .. } => Some(*fee *= 2),
        _ => None,
    })),
    (Promise::P2, "without a vote", |history| repeat_first(history, |event| matches!(event, Event::Disbursed { .. }))),
    (Promise::P2, "without a vote", |history| silence(history, |said| matches!(said, Statement::Approve(_)))),
    (Promise::P2, "without a vote", |history| change(history, |event| match event {
        Event::Disbursed { amount, .. } => Some(*amount += SAT),
        _ => None,
    })),
    (Promise::P4, "floor is used", |history| history.genesis.charter.params.reserve_floor = Amount::MAX_MONEY),
    (Promise::P4, "is paid twice", |history| change(history, |event| match event {
        Event::Accepted { parts: parts @ 2.., .. } => Some(*parts -= 1),
        _ => None,
    })),
    (Promise::P4, "parts", |history| change(history, |event| match event {
        Event::Accepted { request, parts: 2.., .. } => Some(request.amount += SAT),
        _ => None,
    })),
    (Promise::P4, "never took it", |history| {
        let first = parts(history)[0];
        history.submissions.retain(|it| it.transaction.compute_txid() != first);
        history.chain.truncate(1);
    }),
    (Promise::P4, "ahead of the one before", |history| {
        let (first, late) = (parts(history)[0], submission(history, parts(history)[0]));
        history.submissions.retain(|it| it.transaction.compute_txid() != first);
        history.submissions.push(late);
    }),
];

/// What only the judge of a hostile ledger looks at, in the same run.
#[rustfmt::skip]
const BREACHES: &[Breach] = &[
    ("does not stay within", |history| rewrite(history, child(history), |it| it.output[0].script_pubkey = Key([1; 32]).script())),
    ("where a sponsor may pay", |history| rewrite(history, child(history), |it| it.output[0].value -= Amount::from_sat(200_000))),
    // The ledger's market excuses nothing while the log keeps up.
    ("where a sponsor may pay", |history| {
        history.markets.insert(0, (0, federation::FeeRate::per_vb(400)));
        history.tips.truncate(1);
        rewrite(history, child(history), |it| it.output[0].value -= Amount::from_sat(200_000));
    }),
    // The moment between a block and the members' reports of it is no lag.
    ("where a sponsor may pay", |history| {
        let (txid, first_tip) = (child(history), history.tips[0].1);
        let sent = submission(history, txid).time_us;
        let has_later_tip = |it: &Entry| matches!(it.body(), Body::Statement(Statement::Report(it)) if it.observation.tip > first_tip);
        let first = history.log.iter().position(|block| block.entries.iter().any(has_later_tip)).unwrap();
        history.log.iter_mut().enumerate().for_each(|(at, block)| block.time_us = sent + u64::from(at >= first));
        history.tips = vec![(0, first_tip + 1)];
        history.markets.insert(0, (0, federation::FeeRate::per_vb(400)));
        rewrite(history, txid, |it| it.output[0].value -= Amount::from_sat(200_000));
    }),
    // Nor does a lag excuse more than the bid for that market.
    ("where a sponsor may pay", |history| {
        history.tips = vec![(0, Height(1_000_000))];
        rewrite(history, child(history), |it| it.output[0].value -= Amount::from_sat(200_000));
    }),
    ("never had the signatures", |history| {
        silence(history, |said| matches!(said, Statement::Signed { .. }));
        history.log.iter_mut().for_each(|block| block.time_us += 10_000_000);
    }),
];

#[tokio::test(flavor = "multi_thread")]
async fn with_prices_parts_and_a_sponsor_each_lie_is_caught_too() -> Result<()> {
    let history = record_parts_and_a_rise().await?;
    assert_each_is_caught(&history, LIES_WITH_PRICES);

    let breaches = |history: &History| -> Vec<String> {
        let all = hostile::judge(history, &[]).into_iter();
        all.filter(|it| it.guarantee == Guarantee::Sponsorship).map(|it| it.detail).collect()
    };
    assert_eq!(breaches(&history), [""; 0]);
    for (words, lie) in BREACHES {
        let mut falsified = history.clone();
        lie(&mut falsified);
        let found = breaches(&falsified);
        assert!(found.iter().any(|it| it.contains(words)), "expected {words:?}, but found {found:#?}");
    }

    // Parts share a turn, so the last may reach the ledger first.
    let (mut swapped, parts) = (history.clone(), parts(&history));
    let is_part = |it: &Submitted| parts.contains(&it.transaction.compute_txid());
    let places: Vec<usize> =
        (0..history.submissions.len()).filter(|at| is_part(&history.submissions[*at])).collect();
    for txid in &parts {
        swapped.submissions.insert(places[0], submission(&history, *txid));
    }
    assert_eq!(check(&swapped), []);

    // A sponsor's child must not spend a coin of the vault.
    let (mut robbed, coin) = (history.clone(), payouts(&history)[0].inputs[0].outpoint);
    rewrite(&mut robbed, child(&history), |it| it.input[1].previous_output = coin);
    assert!(
        check(&robbed).iter().any(|it| it.promise == Promise::P1 && it.detail.contains("does not plan it"))
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_true_history_passes_and_each_lie_about_it_is_caught() -> Result<()> {
    let history = record_a_handover().await?;
    assert_each_is_caught(&history, LIES);

    // A stranger's forgery is not the federation's doing.
    let mut forged = history.clone();
    spend_twice(&mut forged, false);
    assert!(check(&forged).iter().all(|it| it.promise != Promise::P1));
    Ok(())
}

#[rustfmt::skip]
const LIES_ABOUT_ADDRESSES: &[Lie] = &[
    (Promise::P3, "neither credited nor held", |history| drop_first(history, is_credit_by_address)),
    (Promise::P3, "counted twice", |history| repeat_first(history, is_credit_by_address)),
    (Promise::P3, "another address", |history| change(history, |event| match event {
        Event::DepositCredited { deposit } if deposit.number.0 > 0 => Some(deposit.number.0 += 1),
        _ => None,
    })),
    (Promise::P3, "another address", |history| change(history, |event| match event {
        Event::DepositCredited { deposit } if deposit.number.0 > 0 => Some(deposit.account = Some(Key([1; 32]))),
        _ => None,
    })),
    (Promise::P4, "not opened as it was signed for", |history| change(history, |event| match event {
        Event::AddressOpened { owner, .. } => Some(*owner = Key([1; 32])),
        _ => None,
    })),
    (Promise::P4, "is accepted where", |history| change(history, |event| match event {
        Event::AddressOpened { number, .. } => Some(number.0 += 1),
        _ => None,
    })),
    (Promise::P4, "is charged", |history| change(history, |event| match event {
        Event::AddressOpened { fee, .. } => Some(*fee += SAT),
        _ => None,
    })),
];

fn is_credit_by_address(event: &Event) -> bool {
    matches!(event, Event::DepositCredited { deposit } if deposit.number.0 > 0)
}

#[tokio::test(flavor = "multi_thread")]
async fn numbered_addresses_pass_the_checker_and_the_audit_and_each_lie_about_them_is_caught() -> Result<()> {
    let options = Options { spares: 1, addresses: 4, ..Options::quick() }.with("address_step", 4);
    let devnet = Devnet::temporary(CUSTODY, &options).await?;
    let recorder = Recorder::start(&devnet).await?;
    let old = recorder.state().active().unwrap().group_key;
    let profile = Profile { deposit_rate: 10.0, seed: 1, ..Profile::default() };
    let load = recorder.load_with(profile, Habits { stray: true, ..Habits::default() }).await?;
    recorder.wait_for("two more steps", |state| state.opened_addresses() > 8).await?;
    let rotation = devnet.rotate(&Rotation::to("s2-s5")?).await?;
    recorder.await_activation(&rotation).await?;
    devnet.wipe("s2").await?;
    devnet.start("s2").await?;
    recorder.await_handover(&rotation).await?;
    load.stop().await;

    let to_old = |number| TxOut { value: Amount::ONE_BTC, script_pubkey: key_at(&old, number).script() };
    let late = OutPoint::new(devnet.ledger().pay(&[1, -1].map(to_old), true).await?.compute_txid(), 0);
    let is_moved = |state: &federation::State| {
        state.held_deposit(&late).is_some_and(|it| state.releasable().contains(it))
    };
    recorder.wait_for("the late deposit to be moved", is_moved).await?;
    assert_each_is_caught(&recorder.finish().await?, LIES_ABOUT_ADDRESSES);

    devnet.ledger().mining(0).await?;
    let audit = ["audit", "--genesis", "genesis.toml", "--ledger", &devnet.manifest().ledger];
    assert_eq!(crate::json(&mut devnet.custody(&audit))["ok"], true);
    Ok(())
}

fn assert_each_is_caught(history: &History, lies: &[Lie]) {
    assert_eq!(check(history), []);
    for (promise, words, lie) in lies {
        let mut falsified = history.clone();
        lie(&mut falsified);
        let found = check(&falsified);
        let caught = found.iter().any(|it| it.promise == *promise && it.detail.contains(words));
        assert!(caught, "expected {promise:?} with {words:?}, but found {found:#?}");
    }
}

/// The large withdrawal takes over 200 of the equal coins. Fees rise only after the last acceptance.
async fn record_parts_and_a_rise() -> Result<History> {
    let coins = tempfile::NamedTempFile::new()?;
    std::fs::write(&coins, "50000000\n".repeat(1_000))?;
    let options = Options { depositors: 2, coins_file: Some(coins.path().into()), ..Options::quick() }
        .with("pool_coins", 1_000);
    let devnet = Devnet::temporary(CUSTODY, &options.priced()).await?;
    let (recorder, depositors) = (Recorder::start(&devnet).await?, devnet.depositors()?);
    let withdraw = async |amount| {
        let (to, state) = (ledger::sim::nobody(), recorder.state());
        let request =
            SignedRequest::new(state.id(), &depositors.secret(0), &to, amount, Some(Amount::ONE_BTC));
        assert!(matches!(recorder.withdraw(&request).await, Answer::Accepted(_)));
    };
    let balance = |state: &federation::State| state.accounts().balance(&depositors.account(1));
    let opening = balance(&recorder.state());
    recorder.deposit(depositors.account(1), Amount::ONE_BTC).await?;
    recorder.wait_for("the deposit", |state| balance(state) > opening).await?;
    devnet.vote(Action::Disburse { account: depositors.account(0), amount: Amount::ONE_BTC }).await?;
    withdraw(Amount::from_sat(100_000)).await;
    withdraw(Amount::from_int_btc(100)).await;
    devnet.ledger().mining(0).await?;
    withdraw(Amount::from_sat(100_000)).await;
    // The recorder may lag the gateway, and a payout that is planned after the rise needs no sponsor.
    let is_planned =
        |state: &federation::State| state.next_sequence().0 == 3 && state.batched().next().is_none();
    recorder.wait_for("the last payout", is_planned).await?;
    devnet.ledger().fee_market(40.0, 1.0).await?;
    devnet.ledger().mining(250).await?;
    recorder.finish().await
}

async fn record_a_handover() -> Result<History> {
    let devnet = Devnet::temporary(CUSTODY, &Options { spares: 1, ..Options::quick() }).await?;
    let recorder = Recorder::start(&devnet).await?;
    let old = recorder.state().active().unwrap().group_key;
    let account = devnet.depositors()?.account(0);
    recorder.deposit(account, Amount::ONE_BTC).await?;
    let load = recorder.load(Profile { bursty: false, ..Profile::default() }).await?;
    recorder.await_handover(&devnet.rotate(&Rotation::to("s2-s5")?).await?).await?;
    devnet
        .amend(Amendment { params: [("withdrawal_fee".into(), 900)].into(), ..Amendment::default() })
        .await?;
    let next = recorder.catch_up().await?.next_sequence();
    recorder.wait_for("a withdrawal at the new fee", |state| state.next_sequence() > next).await?;
    load.stop().await;

    let memo = federation::settlement::Memo::Account(account).script();
    let late = [(Amount::ONE_BTC, old.script()), (Amount::ZERO, memo)];
    devnet.ledger().pay(&late.map(|(value, script_pubkey)| TxOut { value, script_pubkey }), true).await?;
    let held = recorder.wait_for("the late deposit", |state| state.held_deposits().next().is_some()).await?;
    while devnet.gateway(0).status().await?.position < held.position() {}

    // With the miner stopped, a block is seen to settle at exactly the confirmation depth.
    devnet.ledger().mining(0).await?;
    for _ in 0..3 {
        devnet.ledger().mine(1).await?;
        let deep = Height(devnet.ledger().client().get_blockchain_info().await?.blocks as u64 - 2);
        recorder.wait_for("a block to settle", |state| state.settled_height() == deep).await?;
        recorder.catch_up().await?;
    }
    devnet.ledger().mining(250).await?;
    recorder.finish().await
}

/// Adds two rejected spends of one coin. No one can sign for a real committee, so the coin is under a key of the
/// test's own, which the log is made to activate.
fn spend_twice(history: &mut History, really_signed: bool) {
    let secret = Keypair::from_seckey_slice(SECP256K1, &[9; 32]).unwrap();
    let (mut planned, key) = (payouts(history).remove(0), Key::from(secret.x_only_public_key().0));
    let activation =
        Event::Activated { epoch: federation::Epoch(2), group_key: key, last_grace_height: None };
    history.log.last_mut().unwrap().events.push(activation);
    let mut submit = |transaction, accepted| {
        history.submissions.push(Submitted {
            time_us: 0,
            user: "s1".into(),
            transaction: Arc::new(transaction),
            accepted,
            node: None,
            error_us: 0,
        });
    };
    planned.inputs.truncate(1);
    planned.inputs[0].outpoint = OutPoint::new(Txid::all_zeros(), 0);
    let coin = TxOut { value: planned.inputs[0].amount, script_pubkey: key.script() };
    let funding = Transaction { output: vec![coin], ..planned.unsigned() };
    (planned.inputs[0].outpoint, planned.signer_key) = (OutPoint::new(funding.compute_txid(), 0), key);
    submit(funding, true);
    for _ in 0..2 {
        planned.change[0] -= SAT;
        let mut message = planned.sighashes(0..1)[0];
        message[0] ^= u8::from(!really_signed);
        submit(
            planned.signed(&[SECP256K1.sign_schnorr_no_aux_rand(&Message::from_digest(message), &secret)]),
            false,
        );
    }
}

/// A halt that undid nothing must excuse nothing that comes after it.
fn halt_and_resume_at_the_start(history: &mut History) {
    let height = history.genesis.charter.params.start_height;
    history.log[0].events.splice(0..0, [Event::Halted { height }, Event::Resumed { height }]);
}

fn payouts(history: &History) -> Vec<Planned> {
    let payout = |(_, event): (_, &Event)| match event {
        Event::Planned { transaction } if transaction.is_payout() => Some((**transaction).clone()),
        _ => None,
    };
    history.events().filter_map(payout).collect()
}

/// The payouts of the withdrawal that was paid in parts.
fn parts(history: &History) -> Vec<Txid> {
    payouts(history).iter().filter(|it| it.part.is_some()).map(|it| it.txid).collect()
}

/// The first child that the ledger took from the sponsor.
fn child(history: &History) -> Txid {
    let is_child =
        |it: &&Submitted| it.accepted && it.user == "p1" && it.transaction.input[0].witness.is_empty();
    history.submissions.iter().find(is_child).unwrap().transaction.compute_txid()
}

/// Has the ledger take a changed copy of a transaction.
fn rewrite(history: &mut History, txid: Txid, edit: impl FnOnce(&mut Transaction)) {
    let mut copy = submission(history, txid);
    edit(Arc::make_mut(&mut copy.transaction));
    history.submissions.push(copy);
}

fn submission(history: &History, txid: Txid) -> Submitted {
    history
        .submissions
        .iter()
        .find(|it| it.accepted && it.transaction.compute_txid() == txid)
        .unwrap()
        .clone()
}

/// Changes the first event that `edit` takes.
fn change(history: &mut History, edit: impl FnMut(&mut Event) -> Option<()>) {
    history.log.iter_mut().flat_map(|block| &mut block.events).find_map(edit).unwrap();
}

fn first(history: &mut History, test: fn(&Event) -> bool) -> (&mut Vec<Event>, usize) {
    let mut blocks = history.log.iter_mut().map(|block| &mut block.events);
    blocks.find_map(|events| events.iter().position(test).map(|index| (events, index))).unwrap()
}

fn drop_first(history: &mut History, test: fn(&Event) -> bool) {
    let (events, index) = first(history, test);
    events.remove(index);
}

fn repeat_first(history: &mut History, test: fn(&Event) -> bool) {
    let (events, index) = first(history, test);
    events.push(events[index].clone());
}

/// Takes statements off the log, and leaves the events that they caused.
#[expect(clippy::disallowed_methods, reason = "this forges a history")]
fn give_verdicts_on_other_dealings(history: &mut History) {
    for entry in history.log.iter_mut().flat_map(|block| &mut block.entries) {
        if matches!(entry.body(), Body::Statement(Statement::Verdict { .. })) {
            *entry = Entry::presumed_signed(*entry.author(), entry.body().clone(), Basis(vec![0; 32]));
        }
    }
}

fn silence(history: &mut History, test: fn(&Statement) -> bool) {
    for block in &mut history.log {
        block.entries.retain(|entry| !matches!(entry.body(), Body::Statement(said) if test(said)));
    }
}

fn statement(history: &mut History) -> &mut client::api::Statement {
    history.statements.iter_mut().find(|it| !it.items.is_empty()).expect("the gateways gave statements")
}
