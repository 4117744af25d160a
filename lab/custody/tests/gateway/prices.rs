//! Quotes, bounds and fees, as a client meets them.

use anyhow::Result;
use client::api::{DepositQuery, SignedRequest};
use federation::{Amount, Key};
use harness::Options;
use threshold::Secret;

use crate::bank::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_depositor_pays_the_quoted_price_once_its_deposit_is_available() -> Result<()> {
    let bank =
        Bank::open(Options::quick().with("fee_cover_percent", 125).with("seasoning_blocks", 3)).await?;
    let (secret, to) = (Secret::generate(&mut rand::thread_rng()), somebody());
    let (account, paid, amount) =
        (Key::from(secret.public()), Amount::from_sat(90_000), Amount::from_sat(50_000));
    let federation = bank.devnet.federation().genesis.id;
    let ask = async |max_fee| {
        let request = SignedRequest::new(&federation, &secret, &to, amount, max_fee);
        (bank.ask(0, &request).await, request)
    };

    // By hand, so that the deposit stays young for as long as we like.
    bank.devnet.ledger().mining(0).await?;
    bank.recorder.deposit(account, paid).await?;
    bank.devnet.ledger().mine(bank.recorder.state().params().confirmation_depth as u32).await?;
    bank.recorder.wait_for("the deposit", |state| state.accounts().balance(&account).is_some()).await?;
    let gateway = bank.level(0).await?;
    let (young, quote) = (gateway.account(&account).await?, gateway.quote(&to, amount).await?);
    let deposit = gateway.deposits(&DepositQuery::default()).await?.items.remove(0);
    assert!(deposit.fee > Amount::ZERO && deposit.fee == gateway.status().await?.deposit_fee);
    assert_eq!(gateway.deposit_quote(paid).await?.fee, deposit.fee);
    let large = gateway.deposit_quote(Amount::MAX_MONEY).await?;
    assert!(deposit.fee < large.fee && large.fee < large.max_fee);
    assert_eq!((deposit.amount, young.balance, young.available), (paid, paid - deposit.fee, Amount::ZERO));
    assert_eq!(verdict(&ask(Some(quote.max_fee)).await.0), "422 not_available");

    bank.devnet.ledger().mining(250).await?;
    bank.recorder.wait_for("it to season", |state| state.available(&account) > Amount::ZERO).await?;
    for max_fee in [None, Some(quote.fee - Amount::ONE_SAT)] {
        let (answer, request) = ask(max_fee).await;
        assert_eq!(bank.ask(1, &request).await, answer);
        assert_eq!((&*verdict(&answer), answer.unwrap_err().price), ("422 fee_too_low", Some(quote.fee)));
    }
    let (answer, request) = ask(Some(quote.max_fee)).await;
    assert_eq!(answer?.fee, quote.fee);
    let raised = SignedRequest { max_fee: Some(quote.max_fee * 2), ..request.clone() };
    assert_eq!(verdict(&bank.ask(0, &raised).await), "400 bad_signature");
    assert_eq!(gateway.withdrawal(&account, request.id).await?.unwrap().fee, quote.fee);
    assert_eq!(gateway.account(&account).await?.available, young.balance - amount - quote.fee);
    assert_eq!(gateway.quote(&to, Amount::MAX).await.unwrap_err().problem().unwrap().code, "malformed");
    bank.close(1).await
}
