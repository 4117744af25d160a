//! Withdrawals, transfers, deposits, coins and transactions.

use std::collections::BTreeSet;

use bitcoin::{Address, Amount, Txid};
use client::api::*;
use federation::{
    FeeRate, Key, Purpose, Sequence, State, deposits::HoldReason, releasable::Releasable, vault::Flight,
    withdrawals::Refusal,
};

use super::dust;
use crate::{
    index::{Decision, DepositRecord, Outcome, PartRecord},
    view::View,
};

fn fields_of(outcome: Outcome) -> (WithdrawalStatus, Option<Sequence>, Amount, Option<Refusal>) {
    match outcome {
        Outcome::Accepted(sequence, fee) => (WithdrawalStatus::Accepted, Some(sequence), fee, None),
        Outcome::Refused(reason, _) => (WithdrawalStatus::Refused, None, Amount::ZERO, Some(reason)),
    }
}

/// What the log says of a transaction that has settled. A halt does not say how deep the ledger has forked: only the
/// vote to resume makes orphans.
fn orphaned(state: &State, txid: &Txid) -> Orphaned {
    match state.vault().is_orphan(txid) {
        false if state.is_halted() => Orphaned::UNKNOWN,
        is_orphan => Orphaned::Known(is_orphan),
    }
}

pub(crate) fn account(state: &State, account: Key) -> Account {
    Account {
        position: state.position(),
        account,
        balance: state.accounts().balance(&account).unwrap_or_default(),
        available: state.available(&account),
        outflow_room: state.outflow_room(&account),
        safeguards: Safeguards::of(state, &account),
    }
}

/// `None` if the decision is a withdrawal's.
pub(crate) fn transfer(
    view: &View,
    Decision { request, outcome, position, time }: Decision,
) -> Option<Transfer> {
    let (status, sequence, fee, reason) = fields_of(outcome);
    Some(Transfer {
        position: view.state.position(),
        account: request.account,
        id: request.id,
        to: request.payee()?,
        amount: request.paid(fee),
        fee,
        status,
        sequence,
        reason,
        decided_at: position,
        decided_time: time,
    })
}

pub(crate) fn withdrawal(view: &View, Decision { request, outcome, position, time }: Decision) -> Withdrawal {
    let (status, sequence, fee, reason) = fields_of(outcome);
    let parts = sequence.map_or(Vec::new(), |sequence| parts(view, sequence, request.paid(fee)));
    let (last, all) = (parts.last(), || parts.iter());
    let any_is = |doubt: &Orphaned| all().any(|part| part.orphaned == *doubt);
    Withdrawal {
        position: view.state.position(),
        account: request.account,
        id: request.id,
        address: Address::from_script(&request.script, view.state.network()).ok().map(|to| to.to_string()),
        amount: request.paid(fee),
        fee,
        status: all().map(|part| part.status).min().unwrap_or(status),
        sequence,
        reason,
        txid: last.map(|part| part.txid),
        vout: last.map(|part| part.vout),
        height: all().map(|part| part.height).reduce(|a, b| Some(a?.max(b?))).flatten(),
        orphaned: [Orphaned::YES, Orphaned::UNKNOWN].into_iter().find(any_is).unwrap_or(Orphaned::NO),
        evicted: all().any(|part| part.evicted),
        given_up: all().any(|part| view.state.vault().flight_of(&part.txid).is_some_and(Flight::is_given_up)),
        decided_at: position,
        decided_time: time,
        parts: if parts.len() > 1 { parts } else { Vec::new() },
    }
}

/// The outputs that pay a withdrawal: none until it is planned, and then usually one.
fn parts(view: &View, sequence: Sequence, amount: Amount) -> Vec<WithdrawalPart> {
    let View { state, index, .. } = view;
    let show = |PartRecord { payout, amount }| WithdrawalPart {
        txid: payout.txid,
        vout: sequence.since(payout.first) as u32,
        amount,
        status: payout.status,
        height: payout.height.map(|first| index.last_height(&payout.txid, first)),
        orphaned: payout.height.map_or(Orphaned::NO, |_| orphaned(state, &payout.txid)),
        evicted: state.vault().flight_of(&payout.txid).is_some_and(|flight| state.is_evicted(flight)),
    };
    match index.payout(sequence) {
        Some(payout) => vec![show(PartRecord { payout, amount })],
        None => index.parts(sequence).map(show).collect(),
    }
}

/// All deposits of one answer share `releasable`.
pub(crate) fn deposit(
    view: &View,
    releasable: &Releasable,
    (number, DepositRecord { deposit, held, release, .. }): (u64, DepositRecord),
) -> Deposit {
    let (state, txid) = (&view.state, deposit.outpoint.txid);
    let height = view.index.last_height(&txid, deposit.height);
    let lost = held.is_some_and(|reason| dust::is_lost(state, number, &deposit, reason));
    // A motion would take it off the total of the key that got its epoch.
    let is_burnt = lost && held == Some(HoldReason::Early);
    Deposit {
        txid,
        vout: deposit.outpoint.vout,
        amount: deposit.amount,
        fee: deposit.fee,
        account: deposit.account,
        epoch: deposit.epoch,
        number: deposit.number,
        height,
        orphaned: orphaned(state, &txid),
        status: if held.is_some() { DepositStatus::Held } else { DepositStatus::Credited },
        reason: held,
        releasable: match state.held_deposit(&deposit.outpoint) {
            Some(recorded) => releasable.contains(recorded),
            None => {
                held.is_some()
                    && !is_burnt
                    && state.is_dust_releasable(&deposit.outpoint, deposit.epoch, height)
            }
        },
        released: release.is_some(),
        lost,
    }
}

pub(crate) fn transaction(state: &State, flight: &Flight, lost: &BTreeSet<Txid>) -> Transaction {
    let planned = &flight.planned;
    let purpose = match planned.purpose {
        Purpose::Payout => "payout",
        Purpose::Sweep => "sweep",
        Purpose::Split => "split",
        Purpose::Merge => "merge",
        Purpose::Child { .. } => "child",
        Purpose::Move { .. } => "move",
    };
    Transaction {
        txid: planned.txid,
        number: planned.number,
        purpose: purpose.into(),
        signer: planned.signer,
        destination: planned.destination,
        inputs: planned.inputs.len() as u64,
        payments: planned.payments.iter().map(|payment| payment.amount).collect(),
        fee: planned.fee,
        fee_rate: planned.fee.to_sat() / planned.vbytes,
        fee_rate_kvb: FeeRate::paid(planned.fee, planned.vbytes).kvb(),
        vbytes: planned.vbytes,
        age_ms: state.uptime().since(planned.planned_at),
        broadcast: flight.holds_back_payouts() && planned.number < state.relayed(),
        passed: flight.passed,
        stranded: lost.contains(&planned.txid),
        hook: planned.hook().map(|hook| hook.vout),
        part: planned.part,
        signed: flight.signatures().is_some(),
        stuck: state.is_stuck(flight),
        evicted: state.is_evicted(flight),
    }
}
