//! Does what depositors do, and notes what they get back.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use bitcoin::{OutPoint, TxOut};
use federation::{Amount, Key, Request, State, settlement::Memo};
use gateway::api::SignedRequest;
use ledger::sim::Sim;
use tokio::sync::watch;

use crate::{
    Answer,
    history::Exchange,
    load::{Habits, Order, client::Clients, quoted},
    lock,
};

pub(super) struct Depositor {
    pub(super) clients: Clients,
    pub(super) ledger: Sim,
    pub(super) state: watch::Receiver<Arc<State>>,
    pub(super) exchanges: Mutex<Vec<Exchange>>,
    /// How long after its time each scheduled request was signed, and handed to the client.
    pub(super) schedule_lags_ms: Mutex<Vec<f64>>,
}

impl Depositor {
    pub(super) async fn carry_out(self: Arc<Self>, scheduled_us: u64, order: Order, habits: Habits) {
        match order {
            Order::Withdraw { request, pen, repeat } => {
                let request = quoted(request, &self.state.borrow());
                let signed = pen.sign(&request);
                let lag_us = service::now_us().saturating_sub(scheduled_us);
                lock(&self.schedule_lags_ms).push(lag_us as f64 / 1e3);
                self.withdraw(request, &signed, scheduled_us, repeat, habits).await;
            }
            Order::Deposit { account, amount, stale } => {
                // The checker reads deposits off the chain, so one that fails here is simply not one.
                let _ledger_is_down = self.deposit(&self.address(stale), &[account], amount).await;
            }
        }
    }

    pub(super) async fn withdraw(
        &self,
        request: Request,
        signed: &SignedRequest,
        scheduled_us: u64,
        repeat: bool,
        habits: Habits,
    ) -> Answer {
        let (sent_us, mut answers) = self.clients.withdraw(signed, habits).await;
        let answered_us = service::now_us();
        if repeat {
            // The insistent client starts at the next gateway, so the checker gets to compare their answers.
            answers.extend(self.clients.withdraw(signed, habits).await.1);
        }
        let last = answers.last().cloned().unwrap_or(Answer::None);
        lock(&self.exchanges).push(Exchange { request, scheduled_us, sent_us, answered_us, answers });
        last
    }

    /// One transaction, with a deposit for each account. Returns the first.
    pub(super) async fn deposit(&self, key: &Key, accounts: &[Key], amount: Amount) -> Result<OutPoint> {
        let payment = TxOut { value: amount, script_pubkey: key.script() };
        let memo = |account| TxOut { value: Amount::ZERO, script_pubkey: Memo::Account(account).script() };
        let outputs: Vec<TxOut> =
            accounts.iter().flat_map(|account| [payment.clone(), memo(*account)]).collect();
        Ok(OutPoint::new(self.ledger.pay(&outputs, true).await?.compute_txid(), 0))
    }

    /// The active key or, if `stale`, the oldest whose grace window is open.
    pub(super) fn address(&self, stale: bool) -> Key {
        let state = self.state.borrow();
        let open = |last| stale && state.tip() < last;
        let epoch = state.epochs().find(|epoch| epoch.last_grace_height.is_none_or(open));
        epoch.expect("recording starts once a key is active").group_key
    }
}
