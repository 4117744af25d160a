//! Each kind of request gets its answer, and gets the same one from every gateway for ever.

use anyhow::Result;
use bitcoin::{Address, Network, WitnessProgram, WitnessVersion};
use client::api::{SignedRequest, WithdrawalStatus};
use federation::{Amount, Digest};
use futures::future::join_all;
use harness::Options;
use service::now_ms;

use crate::bank::*;

const LIFETIME_MS: u64 = 20_000;
const FEE: u64 = 1_000;
/// A depositor without an opening balance.
const NEWCOMER: u64 = 1_000_000;
/// A key that never gets an account.
const STRANGER: u64 = 1_000_001;

/// The requests so far, with the answers that they must get from now on.
struct Record<'a> {
    bank: &'a Bank,
    answers: Vec<(SignedRequest, Answer)>,
}

impl Record<'_> {
    async fn expect(&mut self, expected: &str, request: SignedRequest) -> SignedRequest {
        let answer = self.bank.ask(self.answers.len() % 2, &request).await;
        assert_eq!(verdict(&answer), expected, "{request:?}");
        self.answers.push((request.clone(), answer));
        request
    }

    async fn assert_unchanged(&self, when: &str) {
        for ((request, first), gateway) in self.answers.iter().flat_map(|asked| [(asked, 0), (asked, 1)]) {
            let again = self.bank.ask(gateway, request).await;
            assert_eq!(
                (verdict(&again), again.ok()),
                (verdict(first), first.clone().ok()),
                "{when}: {request:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_for_good_through_expiry_a_kill_and_a_wiped_index() -> Result<()> {
    let bank = Bank::open(Options::quick().with("request_lifetime_s", LIFETIME_MS / 1_000)).await?;
    let mut record = Record { bank: &bank, answers: Vec::new() };
    duplicates_and_conflicts(&mut record).await;
    invalid_requests(&mut record).await;
    refusals(&mut record).await?;
    overdrafts(&mut record).await?;
    record.assert_unchanged("at once").await;

    // The state machine has now forgotten them all, and only the index knows.
    let last = bank.recorder.catch_up().await?.now() + LIFETIME_MS + 2_000;
    bank.recorder.wait_for("the requests to expire", |state| state.now() > last).await?;
    record.assert_unchanged("after expiry").await;

    bank.devnet.kill("g1").await?;
    bank.devnet.kill("g2").await?;
    bank.devnet.wipe("g2").await?;
    bank.devnet.start("g1").await?;
    bank.devnet.start("g2").await?;
    record.assert_unchanged("after a kill and a wipe").await;

    let accepted = record.answers.iter().filter(|(_, answer)| answer.is_ok()).count();
    bank.close(accepted as u64).await
}

async fn duplicates_and_conflicts(record: &mut Record<'_>) {
    let bank = record.bank;
    let request = bank.request(0, 50_000);
    let copies = join_all((0..20).map(|copy| bank.ask(copy % 2, &request))).await;
    assert!(copies.iter().all(|answer| answer.is_ok() && *answer == copies[0]), "{copies:?}");
    let first = record.expect("200", request).await;
    record.expect("409 id_conflict", bank.sign(0, first.id, &somebody(), 50_000)).await;
    // Ids belong to accounts.
    record.expect("200", bank.sign(1, first.id, &somebody(), 50_000)).await;

    let id = id_at(now_ms());
    let rivals: Vec<_> = (0..10).map(|extra| bank.sign(0, id, &somebody(), 60_000 + extra)).collect();
    let answers = join_all(rivals.iter().enumerate().map(|(index, rival)| bank.ask(index % 2, rival))).await;
    let mut verdicts: Vec<_> = answers.iter().map(verdict).collect();
    verdicts.sort();
    assert_eq!(verdicts, [vec!["200"], vec!["409 id_conflict"; 9]].concat());
    record.answers.extend(rivals.into_iter().zip(answers));
}

async fn invalid_requests(record: &mut Record<'_>) {
    let bank = record.bank;
    let genuine = bank.request(0, 70_000);
    let thief = bank.sign(1, genuine.id, &somebody(), 70_000);
    let secret = bank.devnet.depositors().expect("it has some").secret(0);
    for forged in [
        SignedRequest { amount: genuine.amount * 2, ..genuine.clone() },
        SignedRequest { address: thief.address.clone(), ..genuine.clone() },
        SignedRequest { account: genuine.account, ..thief },
        SignedRequest::with_id(&Digest([1; 32]), &secret, genuine.id, &somebody(), genuine.amount, None),
    ] {
        record.expect("400 bad_signature", forged).await;
    }
    let mainnet =
        Address::from_script(&somebody().script_pubkey(), Network::Bitcoin).expect("it is standard");
    record.expect("400 bad_address", bank.sign(0, genuine.id, &mainnet, 70_000)).await;
    record
        .expect("400 bad_address", SignedRequest { address: "bcrt1nonsense".into(), ..genuine.clone() })
        .await;
    // This one expires during the test, and stays invalid.
    record.expect("400 unknown_account", bank.request(STRANGER, 70_000)).await;
    // None of those was passed on, so the id is still free.
    record.expect("200", genuine).await;
}

async fn refusals(record: &mut Record<'_>) -> Result<()> {
    let (bank, state) = (record.bank, record.bank.recorder.state());
    let dust = record.expect("422 dust", bank.request(0, 293)).await;
    record.expect("409 id_conflict", bank.sign(0, dust.id, &somebody(), 50_000)).await;
    record.expect("200", bank.request(0, 294)).await;
    let ours = state.address(&state.active().expect("the devnet is up").group_key);
    let unknown_version =
        Address::from_witness_program(WitnessProgram::new(WitnessVersion::V2, &[7; 32])?, Network::Regtest);
    for address in [ours, unknown_version] {
        record.expect("422 bad_destination", bank.sign(0, id_at(now_ms()), &address, 50_000)).await;
    }
    record
        .expect("422 expired", bank.sign(0, id_at(now_ms() - LIFETIME_MS - 5_000), &somebody(), 50_000))
        .await;

    let refused = bank.level(0).await?.withdrawal(&dust.account, dust.id).await?.expect("it was decided");
    assert_eq!((refused.status, refused.sequence), (WithdrawalStatus::Refused, None));

    let distant = bank.sign(0, id_at(now_ms() + 3_600_000), &somebody(), 50_000);
    assert_eq!(verdict(&bank.ask_once(0, &distant).await).split(' ').next(), Some("503"));
    record.expect("200", bank.sign(0, id_at(now_ms() + 3_000), &somebody(), 50_000)).await;
    Ok(())
}

async fn overdrafts(record: &mut Record<'_>) -> Result<()> {
    let bank = record.bank;
    let account = bank.devnet.depositors()?.account(NEWCOMER);
    let credit = async |sats| {
        bank.recorder.deposit(account, Amount::from_sat(sats)).await?;
        let arrived =
            |state: &federation::State| state.accounts().balance(&account) == Some(Amount::from_sat(sats));
        bank.recorder.wait_for("the deposit", arrived).await
    };
    assert_eq!(verdict(&bank.ask(0, &bank.request(NEWCOMER, 10_000)).await), "400 unknown_account");
    credit(100_000).await?;
    record.expect("422 insufficient_balance", bank.request(NEWCOMER, 100_000 - FEE + 1)).await;
    record.expect("422 insufficient_balance", bank.request(NEWCOMER, u64::MAX)).await;

    // Each alone would empty the account.
    let rivals: Vec<_> = (0..6).map(|_| bank.request(NEWCOMER, 100_000 - FEE)).collect();
    let answers = join_all(rivals.iter().enumerate().map(|(index, rival)| bank.ask(index % 2, rival))).await;
    assert_eq!(answers.iter().filter(|answer| verdict(answer) == "422 insufficient_balance").count(), 5);
    record.answers.extend(rivals.into_iter().zip(answers));
    // The refused ones must stay refused, now that the account could pay them.
    credit(1_000_000).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_that_die_under_load_lose_nothing() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let load = bank.recorder.load(harness::load::Profile { rate: 100.0, ..Default::default() }).await?;
    for (gateway, wipe) in [("g1", false), ("g2", true), ("g1", true), ("g2", false)] {
        let enough = bank.recorder.state().next_sequence() + 50;
        bank.recorder.wait_for("more withdrawals", |state| state.next_sequence() > enough).await?;
        bank.devnet.kill(gateway).await?;
        if wipe {
            bank.devnet.wipe(gateway).await?;
        }
        bank.devnet.start(gateway).await?;
    }
    load.stop().await;
    let gateways = [bank.level(0).await?.clone(), bank.level(1).await?.clone()];

    let history = bank.recorder.finish().await?;
    assert_eq!(harness::check(&history), []);
    for exchange in &history.exchanges {
        let told = match exchange.answers.last() {
            Some(harness::Answer::Accepted(sequence)) => Some(*sequence),
            Some(harness::Answer::Refused(_)) => None,
            other => panic!("{} ended with {other:?}", exchange.request.id),
        };
        for gateway in &gateways {
            let known = gateway.withdrawal(&exchange.request.account, exchange.request.id).await?;
            assert_eq!(known.map(|withdrawal| withdrawal.sequence), Some(told));
        }
    }
    Ok(())
}
