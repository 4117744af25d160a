//! A load that believes gateways alone, and then holds every answer that it got against all later ones and the ledger.
//! The usual recorder reads the replicas, whose word counts for nothing here.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use client::{
    Client,
    api::{SignedRequest, WithdrawalStatus},
};
use federation::{Amount, Position, Sequence};
use futures::{StreamExt, TryStreamExt, stream};
use harness::{Devnet, PATIENCE, eventually};
use ledger::sim::nobody;
use tokio::{task::JoinSet, time::sleep};

const CLIENTS_PER_GATEWAY: u64 = 4;
/// Each accepted request has an amount of its own, by which the ledger's record shows how often it was paid.
const LEAST_AMOUNT: u64 = 1_000;

/// An answer that is for good.
#[derive(Clone, Debug, PartialEq)]
enum Final {
    Accepted(Sequence, Position),
    Refused(String),
}

#[derive(Default)]
struct Record {
    sent: Mutex<Vec<SignedRequest>>,
    /// With the gateway that gave each.
    answers: Mutex<Vec<(usize, SignedRequest, Final)>>,
    /// Reads that denied what had been acknowledged before they began.
    denials: Mutex<Vec<String>>,
    serial: AtomicU64,
}

pub struct Clients {
    record: Arc<Record>,
    gateways: Vec<Client>,
    tasks: JoinSet<()>,
}

impl Clients {
    /// Every request goes to every gateway, so that two branches of the log would each decide it.
    pub fn start(devnet: &Devnet) -> Result<Self> {
        let gateways: Vec<_> = Client::new(&devnet.manifest().gateways).each().collect();
        let (record, mut tasks) = (Arc::<Record>::default(), JoinSet::new());
        let (federation, depositors) = (devnet.federation().genesis.id, devnet.depositors()?);
        for client in 0..CLIENTS_PER_GATEWAY * gateways.len() as u64 {
            let (record, gateways, secret) =
                (Arc::clone(&record), gateways.clone(), depositors.secret(client));
            tasks.spawn(async move {
                let mut copies = JoinSet::new();
                loop {
                    let serial = record.serial.fetch_add(1, Relaxed);
                    // One in ten is refused as dust.
                    let amount = Amount::from_sat(if serial % 10 == 9 { 1 } else { LEAST_AMOUNT + serial });
                    let request = SignedRequest::new(&federation, &secret, &nobody(), amount, None);
                    record.sent.lock().unwrap().push(request.clone());
                    let own = client as usize % gateways.len();
                    for other in (0..gateways.len()).filter(|other| *other != own) {
                        let (record, gateways, request) =
                            (Arc::clone(&record), gateways.clone(), request.clone());
                        copies.spawn(async move { record.ask(&gateways, other, &request).await });
                    }
                    while !record.ask(&gateways, own, &request).await {
                        sleep(Duration::from_millis(200)).await;
                    }
                    while copies.try_join_next().is_some() {}
                    sleep(Duration::from_millis(50)).await;
                }
            });
        }
        Ok(Self { record, gateways, tasks })
    }

    /// The highest position at which this gateway has acknowledged a request.
    pub fn acknowledged_up_to(&self, gateway: usize) -> Position {
        let answers = self.record.answers.lock().unwrap();
        let position = |(by, _, answer): &(usize, _, Final)| match answer {
            Final::Accepted(_, position) if *by == gateway => Some(*position),
            _ => None,
        };
        answers.iter().filter_map(position).max().unwrap_or_default()
    }

    /// Waits until this gateway has answered fifty requests that were signed after this call.
    pub async fn are_served_by(&self, gateway: usize) -> Result<()> {
        let first = Amount::from_sat(LEAST_AMOUNT + self.record.serial.load(Relaxed));
        let is_served = async || {
            let answers = self.record.answers.lock().unwrap();
            let new = answers.iter().filter(|(by, request, _)| *by == gateway && request.amount >= first);
            Ok((new.count() >= 50).then_some(()))
        };
        eventually(&format!("gateway {gateway} to answer new requests"), is_served).await
    }

    /// Every gateway repeats every answer, the sequence has no gap, and the ledger has paid each acceptance once.
    pub async fn finish(mut self, devnet: &Devnet) -> Result<()> {
        self.tasks.shutdown().await;
        assert_eq!(*self.record.denials.lock().unwrap(), [""; 0]);
        let sent = self.record.sent.lock().unwrap().clone();
        let questions = (0..self.gateways.len()).flat_map(|gateway| sent.iter().map(move |it| (gateway, it)));
        let ask = async |(gateway, request)| {
            let answer = async || Ok(self.record.ask(&self.gateways, gateway, request).await.then_some(()));
            eventually("a request's fate", answer).await
        };
        stream::iter(questions).map(ask).buffer_unordered(32).try_collect::<()>().await?;

        let (mut fates, mut accepted) = (BTreeMap::new(), BTreeMap::new());
        for (gateway, request, answer) in self.record.answers.lock().unwrap().clone() {
            let first = fates.entry(request.id).or_insert_with(|| answer.clone());
            assert_eq!(answer, *first, "gateway {gateway} contradicts an answer to {request:?}");
            if let Final::Accepted(sequence, _) = answer {
                assert_eq!(accepted.entry(sequence).or_insert_with(|| request.clone()).id, request.id);
            }
        }
        assert!(accepted.keys().map(|sequence| sequence.0).eq(0..accepted.len() as u64));
        assert!(fates.values().any(|fate| *fate == Final::Refused("dust".into())));
        assert_eq!(*self.record.denials.lock().unwrap(), [""; 0]);

        for request in accepted.values().rev() {
            let is_settled = async || {
                let found = self.gateways[0].withdrawal(&request.account, request.id).await.ok().flatten();
                Ok(found.filter(|it| it.status == WithdrawalStatus::Settled))
            };
            eventually("a settlement", is_settled).await?;
        }
        // Even a transaction that the ledger turned down was signed.
        let mut payments = BTreeSet::new();
        for submission in devnet.ledger().all_submissions(0).await? {
            let outputs = submission.transaction()?.output.into_iter();
            let paid = outputs.filter(|output| output.script_pubkey == nobody().script_pubkey());
            payments.extend(paid.map(|output| (output.value, submission.txid)));
        }
        let mut owed: Vec<_> = accepted.values().map(|request| request.amount).collect();
        owed.sort();
        assert_eq!(Vec::from_iter(payments.into_iter().map(|(amount, _)| amount)), owed);

        let mut audit = devnet.custody(&["audit", "--genesis", "genesis.toml"]);
        let audit =
            tokio::time::timeout(PATIENCE, tokio::task::spawn_blocking(move || crate::json(&mut audit)));
        assert_eq!(audit.await??["ok"], true);
        Ok(())
    }
}

impl Record {
    /// Sends a request once, and says whether the answer was final. If so, the next gateway must not deny it.
    async fn ask(&self, gateways: &[Client], gateway: usize, request: &SignedRequest) -> bool {
        let answer = match gateways[gateway].withdraw_at(0, request).await {
            Ok(accepted) => Final::Accepted(accepted.sequence, accepted.position),
            Err(error) if error.is_undecided() => return false,
            Err(error) => Final::Refused(error.problem().unwrap().code.clone()),
        };
        let is_accepted = matches!(answer, Final::Accepted(..));
        self.answers.lock().unwrap().push((gateway, request.clone(), answer));
        let next = (gateway + 1) % gateways.len();
        if is_accepted && matches!(gateways[next].withdrawal(&request.account, request.id).await, Ok(None)) {
            self.denials.lock().unwrap().push(format!("gateway {next} knows nothing of {request:?}"));
        }
        true
    }
}
