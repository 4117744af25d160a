//! A depositor with one account. Most of its requests cost it nothing, because they are not accepted. It pays for the rest.

use anyhow::Result;
use client::api::SignedRequest;
use federation::{Amount, Key, Request, State, Timestamp};
use threshold::Secret;

use super::{http::Crowd, party::Party};
use crate::{Recorder, greed::Flaw};

const DEPOSIT: Amount = Amount::from_int_btc(50);
/// Each kind of request goes to the replicas at this rate. The paid ones are more than the log has room for.
const ENTRIES: [(&str, Flaw, usize); 3] = [
    ("refused-entries", Flaw::Overdraws, 200_000),
    ("deferred-entries", Flaw::FromTheFuture, 200_000),
    ("paid-entries", Flaw::None, 600_000),
];

fn secret() -> Secret {
    Secret::from_bytes(&[0x67; 32]).expect("it is below the group's order")
}

pub(super) fn key() -> Key {
    secret().public().into()
}

pub(super) async fn open(recorder: &Recorder) -> Result<()> {
    let account = key();
    recorder.deposit(account, DEPOSIT).await?;
    let is_credited = |state: &State| state.accounts().balance(&account).is_some();
    recorder.wait_for("the greedy account's deposit", is_credited).await.map(drop)
}

pub(super) fn attack(party: &Party) {
    let through_gateways = [
        ("refused-requests", Flaw::Overdraws, Crowd { connections: 300, most_per_s: 1_000 }),
        // More than a gateway has places.
        ("expiring-requests", Flaw::AboutToExpire, Crowd { connections: 2_800, most_per_s: 900 }),
        ("paid-requests", Flaw::None, Crowd { connections: 2, most_per_s: 2 }),
    ];
    for (attack, flaw, crowd) in through_gateways {
        let secret = secret();
        party.besiege(attack, crowd, move |client, url, state| {
            client.post(format!("{url}/v1/withdrawals")).json(&request(state, &secret, flaw))
        });
    }
    for (attack, flaw, bytes_per_s) in ENTRIES {
        let secret = secret();
        party.pour(attack, bytes_per_s, move |state| {
            Some(flaw.entry(state, &secret, now(), &mut rand::thread_rng()))
        });
    }
}

fn request(state: &State, secret: &Secret, flaw: Flaw) -> SignedRequest {
    let Request { id, amount, .. } = flaw.request(state, secret, now(), &mut rand::thread_rng());
    SignedRequest::with_id(state.id(), secret, id, &ledger::sim::nobody(), amount, None)
}

fn now() -> Timestamp {
    Timestamp(service::now_ms())
}
