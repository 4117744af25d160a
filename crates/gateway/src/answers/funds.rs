//! Withdrawals, transfers, deposits, coins and transactions.

use std::collections::BTreeSet;

use bitcoin::{Address, Amount, Txid};
use federation::{FeeRate, Purpose, Sequence, State, vault::Flight, withdrawals::Refusal};

use crate::{
    api::*,
    index::{Decision, DepositRecord, Outcome},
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
        amount: request.amount,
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
    let payout = sequence.and_then(|sequence| view.index.payout(sequence));
    let settled = payout.and_then(|payout| Some((payout.txid, payout.height?)));
    Withdrawal {
        position: view.state.position(),
        account: request.account,
        id: request.id,
        address: Address::from_script(&request.script, view.state.network()).ok().map(|to| to.to_string()),
        amount: request.amount,
        fee,
        status: payout.map_or(status, |payout| payout.status),
        sequence,
        reason,
        txid: payout.map(|payout| payout.txid),
        vout: payout.zip(sequence).map(|(payout, sequence)| sequence.since(payout.first) as u32),
        height: settled.map(|(txid, first)| view.index.last_height(&txid, first)),
        orphaned: settled.map_or(Orphaned::NO, |(txid, _)| orphaned(&view.state, &txid)),
        evicted: payout
            .and_then(|payout| view.state.vault().flight_of(&payout.txid))
            .is_some_and(|flight| view.state.is_evicted(flight)),
        decided_at: position,
        decided_time: time,
    }
}

pub(crate) fn deposit(view: &View, DepositRecord { deposit, held, release }: DepositRecord) -> Deposit {
    let (state, txid) = (&view.state, deposit.outpoint.txid);
    Deposit {
        txid,
        vout: deposit.outpoint.vout,
        amount: deposit.amount,
        fee: deposit.fee,
        account: deposit.account,
        epoch: deposit.epoch,
        height: view.index.last_height(&txid, deposit.height),
        orphaned: orphaned(state, &txid),
        status: if held.is_some() { DepositStatus::Held } else { DepositStatus::Credited },
        reason: held,
        releasable: state.held_deposit(&deposit.outpoint).is_some_and(|held| state.is_releasable(held)),
        released: release.is_some(),
    }
}

/// What `/v1/reserves` says of this state.
pub fn reserves(state: &State, caught_up: bool) -> Reserves {
    let books = state.books();
    let coins = books.coins.iter().map(|(&epoch, &holdings)| EpochCoins {
        epoch,
        state: state.epoch(epoch).map(|record| state.epoch_state(record)),
        holdings,
    });
    Reserves {
        position: state.position(),
        caught_up,
        coins: coins.collect(),
        assets: books.assets(),
        young: books.young(),
        balances: books.balances,
        unsettled: books.unsettled,
        held: books.held,
        liabilities: books.liabilities(),
        reserve: books.reserve,
        reserve_floor: state.params().reserve_floor,
        sweep_cost: state.sweep_cost(),
        balanced: books.is_balanced(),
        missing: books.missing,
        frozen: books.frozen,
        frozen_held: books.frozen_held,
        unattended: state.unattended(&books),
        shortfall: books.shortfall,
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
        fee_rate: FeeRate(planned.fee.to_sat() / planned.vbytes),
        vbytes: planned.vbytes,
        age_ms: state.uptime().since(planned.planned_at),
        broadcast: flight.holds_back_payouts() && planned.number < state.relayed(),
        passed: flight.passed,
        stranded: lost.contains(&planned.txid),
        child: flight.children.last().copied(),
        stuck: state.is_stuck(flight),
        evicted: state.is_evicted(flight),
    }
}
