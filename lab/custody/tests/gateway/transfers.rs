//! Transfers, as a client meets them.

use anyhow::Result;
use client::api::{AccountName, SignedRequest, TransferQuery, WithdrawalQuery, WithdrawalStatus};
use federation::{Amount, Key};
use harness::Options;
use threshold::Secret;

use crate::bank::*;

#[tokio::test(flavor = "multi_thread")]
async fn whoever_is_paid_by_a_transfer_finds_it_listed_and_can_withdraw_it() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let secret = Secret::generate(&mut rand::thread_rng());
    let payee = AccountName(Key::from(secret.public()));
    let transfer = |sats| bank.sign(0, id_at(service::now_ms()), &payee, sats);

    let (too_small, first, second) = (transfer(29_999), transfer(30_000), transfer(1));
    assert_eq!(verdict(&bank.ask(0, &too_small).await), "422 dust");
    let accepted = bank.ask(0, &first).await?;
    let in_hex = SignedRequest { address: payee.0.to_string(), ..first.clone() };
    assert_eq!(bank.ask(1, &in_hex).await?, accepted);
    assert_eq!(verdict(&bank.ask(1, &bank.sign(0, first.id, &somebody(), 30_000)).await), "409 id_conflict");
    assert_eq!((accepted.sequence.0, bank.ask(1, &second).await?.sequence.0), (0, 1));

    let url = &bank.devnet.manifest().gateways[0];
    for (path, request) in [("withdrawals", transfer(5)), ("transfers", bank.request(0, 5_000))] {
        let answer = reqwest::Client::new().post(format!("{url}/v1/{path}")).json(&request).send().await?;
        assert_eq!(verdict(&Err(answer.json().await?)), "400 bad_address");
    }

    let gateway = bank.level(0).await?;
    assert_eq!(gateway.quote(&payee, first.amount).await?.fee, accepted.fee);
    let refused = gateway.transfer(&first.account, too_small.id).await?.unwrap();
    assert_eq!((refused.status, refused.to), (WithdrawalStatus::Refused, payee.0));
    assert_eq!(gateway.withdrawal(&first.account, first.id).await?, None);
    let payer = Some(AccountName(first.account));
    assert_eq!(
        gateway.withdrawals(&WithdrawalQuery { account: payer, ..Default::default() }).await?.items,
        []
    );
    for account in [None, payer, Some(payee)] {
        let (mut after, mut listed) = (None, Vec::new());
        for _ in 0..3 {
            let page =
                gateway.transfers(&TransferQuery { account, after, limit: Some(1), allow_old: None }).await?;
            listed.extend(page.items.iter().map(|transfer| transfer.id));
            after = Some(page.next);
        }
        assert_eq!(listed, [first.id, second.id]);
    }

    let federation = bank.devnet.federation().genesis.id;
    bank.ask(1, &SignedRequest::new(&federation, &secret, &somebody(), Amount::from_sat(29_001), None))
        .await?;
    assert_eq!(bank.gateways[1].account(&payee.0).await?.balance, Amount::ZERO);
    bank.close(1).await
}
