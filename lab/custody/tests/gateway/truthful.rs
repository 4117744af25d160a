//! A gateway says what the log would say, or that it does not know.

use anyhow::{Context, Result};
use bitcoin::{Address, Network, WitnessProgram, WitnessVersion};
use client::api::{AccountName, Recipient};
use federation::{Amount, Key};
use harness::Options;
use service::now_ms;

use crate::bank::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_quote_refuses_what_a_request_would_be_refused_for() -> Result<()> {
    let bank = Bank::open(Options::quick().with("outflow_limit", 4_000_000)).await?;
    let witness = |version, program: &[u8]| {
        Address::from_witness_program(
            WitnessProgram::new(version, program).expect("it is valid"),
            Network::Regtest,
        )
    };
    let vault = witness(WitnessVersion::V1, &bank.recorder.state().active().context("no key")?.group_key.0);
    let cases: [(&dyn Recipient, u64, &str); 8] = [
        (&witness(WitnessVersion::V2, &[7; 32]), 10_000, "bad_destination"),
        (&witness(WitnessVersion::V1, &[0x4e, 0x73]), 10_000, "bad_destination"),
        (&vault, 10_000, "bad_destination"),
        (&AccountName(Key([5; 32])), 100_000, "bad_destination"),
        (&somebody(), 100, "dust"),
        (&AccountName(Key([1; 32])), 1_000, "dust"),
        (&somebody(), 1_000_001, "over_limit"),
        (&somebody(), 10_000, "200"),
    ];
    let state = bank.recorder.catch_up().await?;
    let depositors = bank.devnet.depositors().context("no depositors")?;
    let balance = |depositor: &u64| state.available(&depositors.secret(*depositor).public().into());
    let rich = (0..200).max_by_key(balance).context("no depositors")?;
    for (to, sats, expected) in cases {
        let quote = bank.gateways[0].quote(to, Amount::from_sat(sats)).await;
        let quoted = quote.as_ref().err().and_then(|it| it.problem()).map(|it| (it.status, &*it.code));
        let answer = bank.ask(0, &bank.sign(rich, id_at(now_ms()), to, sats)).await;
        match answer {
            Ok(_) => assert_eq!((expected, quote?.deferral), ("200", None)),
            Err(refusal) => assert_eq!((&*refusal.code, quoted), (expected, Some((400, expected))), "{to}"),
        }
    }
    bank.close(1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_has_lost_the_record_of_a_paid_request_does_not_call_it_expired() -> Result<()> {
    let bank = Bank::open(Options::quick().with("request_lifetime_s", 10)).await?;
    let (paid, unsent) = (bank.request(0, 10_000), bank.request(0, 20_000));
    bank.ask(0, &paid).await?;
    bank.level(1).await?;
    bank.devnet.stop("g2").await?;
    {
        let store = fjall::Database::builder(bank.devnet.data_dir("g2").join("index-5")).open()?;
        let index = store.keyspace("index", Default::default)?;
        let record = [&[1][..], &paid.account.0, paid.id.as_bytes()].concat();
        assert!(index.contains_key(&record)?);
        index.remove(record)?;
    }
    bank.devnet.start("g2").await?;
    bank.devnet.await_ready("g2").await?;

    // First while the state remembers it, then as it expires, and then from a sheet that is long closed.
    for age_ms in [0, 10_001, 22_000] {
        bank.recorder.wait_for("time to pass", |state| state.now() >= unsent.id.time() + age_ms).await?;
        let gateway = bank.level(1).await?;
        let answer = bank.ask_once(1, &paid).await;
        assert!(answer.as_ref().is_err_and(|it| it.detail.contains("lost its record")), "{answer:?}");
        assert_eq!(verdict(&answer), "503 undecided");
        let read = gateway.withdrawal(&paid.account, paid.id).await;
        assert_eq!(read.err().and_then(|it| Some(it.problem()?.status)), Some(503));
        assert_eq!(gateway.withdrawal(&unsent.account, unsent.id).await?, None);
        if age_ms > 0 {
            assert_eq!(verdict(&bank.ask_once(1, &unsent).await), "422 expired");
        }
    }
    assert_eq!(verdict(&bank.ask(0, &paid).await), "200");
    // Only the gateway that has lost it tells its operator so, even if the other is asked for it as a transfer.
    assert_eq!(bank.gateways[0].transfer(&paid.account, paid.id).await?, None);
    let complains = |name| {
        std::fs::read_to_string(bank.devnet.dir().join(name).join("log"))
            .map(|it| it.contains("lost a record"))
    };
    assert_eq!([complains("g1")?, complains("g2")?], [false, true]);
    bank.close(1).await
}
