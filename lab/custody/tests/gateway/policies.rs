//! A bridge's account during a handover: a stolen spender, orders that are sent twice, and proofs of its deposits.

use anyhow::Result;
use client::{
    api::{AccountName, LineKind, Nobody, Recipient, SignedRequest, StatementQuery},
    proven,
    trust::Trust,
};
use federation::{
    Amount, Event, Key, Request,
    sheets::Fate,
    terms::{Control, Policy, Terms},
    withdrawals::Refusal,
};
use futures::future::join_all;
use harness::{Options, PATIENCE, Rotation};
use threshold::Secret;

use crate::bank::*;

const LIMIT: u64 = 100_000;
const DELAY_MS: u64 = 3_000;
const OWN: usize = 0;
const STOLEN: usize = 1;
const QUORUM: &[usize] = &[2, 3];
const FRESH: usize = 5;

/// An account that is none of the devnet's, whose balances P4's checker holds against the fees of payments alone.
struct Bridge {
    bank: Bank,
    keys: [Secret; 6],
    trust: Trust,
}

impl Bridge {
    /// Its first deposit is proven.
    async fn open() -> Result<Self> {
        Self::open_with(Options { spares: 1, ..Options::quick() }).await
    }

    async fn open_with(options: Options) -> Result<Self> {
        let bank = Bank::open(options).await?;
        let trust = Trust::load(&bank.devnet.dir().join("genesis.toml"))?;
        let it = Self { bank, trust, keys: [(); 6].map(|()| Secret::generate(&mut rand::thread_rng())) };
        it.deposit(5_000_000).await.map(|()| it)
    }

    async fn deposit(&self, sats: u64) -> Result<()> {
        let payment = self.bank.recorder.state().active().expect("it is founded").group_key.script();
        let memo = federation::settlement::Memo::Account(self.key(OWN)).script();
        let outputs = [(sats, payment), (0, memo)]
            .map(|(sats, script_pubkey)| bitcoin::TxOut { value: Amount::from_sat(sats), script_pubkey });
        let deposit =
            bitcoin::OutPoint::new(self.bank.devnet.ledger().pay(&outputs, true).await?.compute_txid(), 0);
        let credit = proven::credit(&self.bank.gateways[1], &self.trust, deposit, PATIENCE).await?;
        assert_eq!((credit.account, credit.amount.to_sat()), (self.key(OWN), sats));
        Ok(())
    }

    fn key(&self, key: usize) -> Key {
        self.keys[key].public().into()
    }

    fn policy(&self, spender: usize, daily_limit: u64) -> Nobody {
        let (spender, approvers) = (self.key(spender), (2..5).map(|it| self.key(it)).collect());
        let (delay_s, daily_limit) = (DELAY_MS / 1_000, Amount::from_sat(daily_limit));
        Nobody(Control::Policy(Policy { spender, approvers, quorum: 2, delay_s, daily_limit }))
    }

    fn sign(&self, signers: &[usize], to: &dyn Recipient, sats: u64, terms: Terms) -> SignedRequest {
        let (federation, lead_ms) = (&self.trust.genesis.id, if signers == QUORUM { DELAY_MS } else { 0 });
        let keys = signers.iter().map(|it| self.key(*it)).collect();
        let request = Request {
            account: self.key(OWN),
            id: id_at(service::now_ms() + lead_ms).kept_for(&self.key(signers[0])),
            amount: Amount::from_sat(sats),
            max_fee: Some(Amount::from_sat(10_000)),
            script: to.script(),
            terms: Some(Terms { signers: keys, control: to.control().cloned(), ..terms }.into()),
        };
        let cosign = |it: &usize| (self.key(*it), self.keys[*it].sign(&request.message(federation).0));
        let cosignatures = signers[1..].iter().map(cosign).collect();
        let signed =
            SignedRequest::signed_by(&self.keys[signers[0]], federation, request.clone(), to.to_string());
        SignedRequest { cosignatures, ..signed }
    }

    async fn ask(&self, signers: &[usize], to: &dyn Recipient, sats: u64) -> String {
        verdict(&self.bank.ask(0, &self.sign(signers, to, sats, Terms::default())).await)
    }

    async fn audit(&self) -> Result<()> {
        let mut audit = self.bank.devnet.custody(&["audit", "--genesis", "genesis.toml"]);
        let output = tokio::task::spawn_blocking(move || audit.output()).await??;
        let is_counted =
            String::from_utf8_lossy(&output.stdout).contains("1 accounts with a policy, 0 frozen");
        assert!(output.status.success() && is_counted, "{output:?}");
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thief_gets_the_limit_and_the_owner_goes_on_with_another_key_during_a_handover() -> Result<()> {
    let it = Bridge::open().await?;
    let (bank, account) = (&it.bank, it.key(OWN));
    assert_eq!(it.ask(&[OWN], &it.policy(STOLEN, LIMIT), 0).await, "200");
    let (began, before) = (service::now_ms(), bank.gateways[0].account(&account).await?.balance);
    let rotation = bank.devnet.rotate(&Rotation::to("s2-s5")?).await?;

    let accomplice = AccountName(bank.devnet.depositors()?.account(0));
    let thefts = Vec::from_iter((0..40).map(|number| match number % 2 {
        0 => it.sign(&[STOLEN], &somebody(), 9_000, Terms::default()),
        _ => it.sign(&[STOLEN], &accomplice, 9_000, Terms::default()),
    }));
    let answers = join_all((0..80).map(|index| bank.ask(index % 2, &thefts[index / 2]))).await;
    let count = |wanted| answers.iter().filter(|answer| verdict(answer) == wanted).count() / 2;
    assert!(service::now_ms() - began < 86_400_000 / 10, "the limit has refilled by less than one theft");
    assert_eq!([count("200"), count("422 over_daily_limit")], [10, 30]);
    assert_eq!(it.ask(&[OWN], &somebody(), 9_000).await, "400 unknown_key");
    assert_eq!(it.ask(&[STOLEN], &it.policy(STOLEN, 100 * LIMIT), 0).await, "422 not_allowed");

    let large = it.sign(QUORUM, &somebody(), 2_000_000, Terms { approved: true, ..Terms::default() });
    let half_signed = SignedRequest { cosignatures: Default::default(), ..large.clone() };
    assert_eq!(verdict(&bank.ask(0, &half_signed).await), "400 bad_signature");
    assert!(client::policies::announce(&bank.gateways[0], &large, PATIENCE).await?.is_some());
    let freeze = it.sign(&[4], &Nobody(Control::Freeze), 0, Terms::default());
    let theft = it.sign(&[STOLEN], &somebody(), 600, Terms::default());
    let squatter =
        Request { id: freeze.id, ..theft.request(bitcoin::Network::Regtest).expect("it is sound") };
    let squatter = SignedRequest::signed_by(&it.keys[STOLEN], &it.trust.genesis.id, squatter, theft.address);
    assert_eq!(verdict(&bank.ask(0, &squatter).await), "400 unknown_key");
    assert_eq!(verdict(&bank.ask(0, &freeze).await), "200");
    assert_eq!(it.ask(&[STOLEN], &somebody(), 600).await, "422 frozen");
    it.deposit(70_000).await?;
    assert!(bank.gateways[1].account(&account).await?.safeguards.frozen);

    let change = it.sign(QUORUM, &it.policy(FRESH, 10 * LIMIT), 0, Terms::default());
    let changed = bank.ask(1, &change).await?;
    assert_eq!(verdict(&bank.ask(0, &large).await), "422 cancelled");
    assert_eq!(it.ask(&[STOLEN], &somebody(), 600).await, "400 unknown_key");
    assert_eq!(it.ask(&[FRESH], &somebody(), 500_000).await, "200");
    for (index, answer) in answers.iter().enumerate().step_by(2) {
        assert_eq!(
            verdict(&bank.ask(1, &thefts[index / 2]).await),
            verdict(answer),
            "a replaced key's answer stands"
        );
    }

    bank.recorder.await_handover(&rotation).await?;
    let fate = async |request| proven::fate(&bank.gateways[0], &it.trust, request, PATIENCE).await;
    assert_eq!(fate(&large).await?, Fate::Refused(Refusal::Cancelled, None));
    assert_eq!(fate(&change).await?, Fate::Accepted(changed.sequence, changed.fee));
    let statement = bank.gateways[0].statement(&account, &StatementQuery::default()).await?;
    let lines = |kind| statement.items.iter().filter(|line| line.kind == kind).count();
    assert_eq!([lines(LineKind::Announcement), lines(LineKind::Control)], [2, 2]);
    let spent = Amount::from_sat(LIMIT + 2 * 1_000 + 501_000) + changed.fee;
    assert_eq!(statement.closing_balance + spent, before + Amount::from_sat(70_000));
    it.audit().await?;
    let withdrawals = answers.iter().step_by(4).filter(|answer| answer.is_ok()).count() as u64;
    it.bank.close(withdrawals + 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_order_is_paid_once_less_its_price_although_it_is_signed_again_and_a_gateway_is_wiped()
-> Result<()> {
    const ORDERS: u64 = 100;
    let it = Bridge::open().await?;
    let (bank, account) = (&it.bank, it.key(OWN));
    assert_eq!(it.ask(&[OWN], &it.policy(FRESH, 50 * LIMIT), 0).await, "200");
    let rotation = bank.devnet.rotate(&Rotation::to("s2-s5")?).await?;
    let before = bank.gateways[0].account(&account).await?.balance;
    let sign = |order| {
        it.sign(
            &[FRESH],
            &somebody(),
            10_000,
            Terms { order: Some(order), includes_fee: true, ..Terms::default() },
        )
    };
    let rivals = Vec::from_iter((0..2 * ORDERS).map(|index| sign(index / 2)));
    let answers =
        join_all(rivals.iter().enumerate().map(|(index, request)| bank.ask(index % 2, request))).await;

    let name = &bank.devnet.names(harness::Role::Gateway)[1];
    bank.devnet.wipe(name).await?;
    bank.devnet.start(name).await?;
    bank.devnet.await_ready(name).await?;
    bank.recorder.await_handover(&rotation).await?;
    for (order, two) in (0..).zip(answers.chunks(2)) {
        let ([Ok(paid), Err(again)] | [Err(again), Ok(paid)]) = two else { panic!("order {order}: {two:?}") };
        let later = bank.ask(1, &sign(order)).await.expect_err("it is paid");
        for problem in [again, &later] {
            assert_eq!((&*problem.code, problem.first.as_deref()), ("order_used", Some(&paid.id)));
        }
        let used = bank.gateways[1].order(&account, order).await?.expect("it is used");
        assert_eq!((used.request.id, used.sequence), (paid.id, paid.sequence));
        let shown = eventually("its payout", async || {
            bank.gateways[1].withdrawal(&account, paid.id).await.ok()?.filter(|it| it.txid.is_some())
        });
        assert_eq!(shown.await?.amount.to_sat(), 9_000);
    }
    assert_eq!(bank.level(0).await?.order(&account, ORDERS).await?, None);
    assert_eq!(before - bank.gateways[0].account(&account).await?.balance, Amount::from_sat(10_000 * ORDERS));

    // P4's checker holds each output against the signed amount, so it cannot judge these.
    let planned =
        bank.recorder.events_after(Default::default()).into_iter().filter_map(|(_, event)| match event {
            Event::Planned { transaction } => Some(transaction.payments.clone()),
            _ => None,
        });
    assert_eq!(Vec::from_iter(planned.flatten().map(|it| it.amount.to_sat())), [9_000; ORDERS as usize]);
    let mut events = bank.gateways[1].events(Default::default()).await?;
    let payout = loop {
        let event = tokio::time::timeout(PATIENCE, events.next()).await??.expect("the stream goes on");
        if let Some(amount) =
            event.fields.get("transaction").and_then(|it| it["payments"][0]["amount"].as_u64())
        {
            break amount;
        }
    };
    assert_eq!(payout, 9_000);
    it.audit().await
}

/// Bug 1012. Only a cancellation decides an id that is still in the future.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_started_after_a_cancellation_does_not_say_that_its_proof_is_yet_to_come() -> Result<()>
{
    let it = Bridge::open_with(Options::quick().with("snapshot_interval", 200)).await?;
    let bank = &it.bank;
    assert_eq!(it.ask(&[OWN], &it.policy(STOLEN, LIMIT), 0).await, "200");
    let to = somebody();
    let soon = it.sign(QUORUM, &to, 2_000_000, Terms { approved: true, ..Terms::default() });
    let soon = soon.request(bitcoin::Network::Regtest).expect("it is sound");
    let request = Request { id: id_at(service::now_ms() + 86_400_000), ..soon };
    let cosignatures = [(it.key(3), it.keys[3].sign(&request.message(&it.trust.genesis.id).0))].into();
    let signed = SignedRequest::signed_by(&it.keys[2], &it.trust.genesis.id, request, to.to_string());
    let large = SignedRequest { cosignatures, ..signed };
    assert!(client::policies::announce(&bank.gateways[0], &large, PATIENCE).await?.is_some());
    assert_eq!(it.ask(&[4], &Nobody(Control::Cancel(large.id)), 0).await, "200");
    let fate = proven::fate(&bank.gateways[0], &it.trust, &large, PATIENCE).await?;
    assert_eq!(fate, Fate::Refused(Refusal::Cancelled, None));

    crate::evidence::restore_g2(bank).await?;
    assert_eq!(verdict(&bank.ask_once(1, &large).await), "503 archived");
    let error = bank.gateways[1].proof(Some(&large)).await.expect_err("it lacks that past");
    assert!(error.is_archived(), "{error}");
    Ok(())
}
