//! Does what depositors do, and notes what they get back.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use bitcoin::{OutPoint, TxOut};
use client::api::{AccountName, SignedRequest};
use federation::{Amount, Key, Request, Sequence, State, settlement::Memo};
use ledger::sim::Sim;
use threshold::Secret;
use tokio::sync::watch;

use crate::{
    Answer, Depositors,
    history::{Exchange, key_at},
    load::{Habits, Order, client::Clients, quoted},
    lock,
};

pub(super) struct Depositor {
    pub(super) clients: Clients,
    pub(super) ledger: Sim,
    /// Whose first account pays for numbered addresses, if the load uses those.
    pub(super) openers: Option<Depositors>,
    pub(super) state: watch::Receiver<Arc<State>>,
    pub(super) exchanges: Mutex<Vec<Exchange>>,
    /// How long after its time each scheduled request was signed, and handed to the client.
    pub(super) schedule_lags_ms: Mutex<Vec<f64>>,
}

impl Depositor {
    pub(super) async fn carry_out(self: Arc<Self>, scheduled_us: u64, order: Order, habits: Habits) {
        match order {
            Order::Withdraw { request, pen, repeat } => {
                let request = if habits.stray { self.perhaps_to_an_address(request) } else { request };
                let request = match habits.pay_any_price {
                    true => Request { max_fee: Some(Amount::MAX_MONEY), ..request },
                    false => quoted(request, &self.state.borrow()),
                };
                let signed = pen.sign(&request);
                let lag_us = service::now_us().saturating_sub(scheduled_us);
                lock(&self.schedule_lags_ms).push(lag_us as f64 / 1e3);
                self.withdraw(request, &signed, scheduled_us, repeat, habits).await;
            }
            Order::Deposit { account, amount, stale } => {
                if let Some(openers) = self.openers.filter(|_| amount.to_sat() % 2 == 0) {
                    return self.open_and_pay(&openers.secret(0), account, amount, stale, habits).await;
                }
                // The checker reads deposits off the chain, so one that fails here is simply not one.
                let _ledger_is_down = self.deposit(&self.address(stale), account, amount).await;
            }
        }
    }

    /// Opens an address, and pays it as soon as a gateway has given its number.
    async fn open_and_pay(&self, payer: &Secret, owner: Key, value: Amount, stale: bool, habits: Habits) {
        let state = Arc::clone(&self.state.borrow());
        let signed =
            SignedRequest::new(state.id(), payer, &AccountName(owner), Amount::ZERO, Some(Amount::ONE_BTC));
        let request = signed.request(state.network()).expect("it names an account");
        let answer = self.withdraw(request, &signed, service::now_us(), false, habits).await;
        let Answer::Accepted(Sequence(number)) = answer else { return };
        let (key, number) = (self.address(stale), number as i64);
        let numbers =
            if habits.stray && number % 3 == 0 { vec![-number, number, number + 2] } else { vec![number] };
        let output = |number| TxOut { value, script_pubkey: key_at(&key, number).script() };
        let _ledger_is_down = self.ledger.pay(&Vec::from_iter(numbers.into_iter().map(output)), true).await;
    }

    /// Sends one withdrawal in 64 to the newest address, so that it returns as a deposit.
    fn perhaps_to_an_address(&self, request: Request) -> Request {
        let newest = self.state.borrow().opened_addresses();
        if newest == 0 || !request.id.as_bytes()[15].is_multiple_of(64) {
            return request;
        }
        Request { script: key_at(&self.address(false), newest.into()).script(), ..request }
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

    /// One transaction, with the deposit and its memo.
    pub(super) async fn deposit(&self, key: &Key, account: Key, amount: Amount) -> Result<OutPoint> {
        let payment = TxOut { value: amount, script_pubkey: key.script() };
        let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Account(account).script() };
        Ok(OutPoint::new(self.ledger.pay(&[payment, memo], true).await?.compute_txid(), 0))
    }

    /// The active key or, if `stale`, the oldest whose grace window is open.
    pub(super) fn address(&self, stale: bool) -> Key {
        let state = self.state.borrow();
        let open = |last| stale && state.tip() < last;
        let epoch = state.epochs().find(|epoch| epoch.last_grace_height.is_none_or(open));
        epoch.expect("recording starts once a key is active").group_key
    }
}
