//! A motion set against the federation as it is now.

use std::fmt;

use bitcoin::OutPoint;
use client::{
    api::AccountName,
    words::{date, names, sat, word},
};
use federation::books::Tally;
use federation::deposits::Place;
use federation::governance::{Action, Motion};
use federation::{Basis, Committee, Digest, Key, State, Timestamp};
use serde::Serialize;

use super::Standing;
use super::proposal::{Proposal, describe};
use crate::card::Summary;

/// What a motion would change, and how its vote stands.
#[derive(Serialize)]
pub struct Review {
    id: Digest,
    basis: Basis,
    description: String,
    expires: Timestamp,
    carried: bool,
    /// Why it has not been carried, and cannot be now.
    objection: Option<String>,
    /// Whether it never can be.
    void: bool,
    difference: Option<Difference>,
    /// What the log says of the volume, deposit, block or payout that it names.
    facts: Vec<String>,
    approvals_needed: u16,
    pub(crate) approved_by: Vec<String>,
    pub(crate) awaited: Vec<String>,
}

#[derive(Serialize)]
struct Difference {
    before: Strength,
    after: Strength,
    removed: Vec<Summary>,
    added: Vec<Summary>,
    /// Members whose whole card is unchanged. A new key or endpoint under an old name is a removal and an addition.
    kept: Vec<String>,
}

#[derive(Serialize)]
struct Strength {
    members: usize,
    threshold: u16,
    /// How many members may fail.
    margin: usize,
}

impl Review {
    /// Reviews a motion, whether or not it has reached the log.
    pub fn of(state: &State, motion: &Motion) -> Self {
        let id = motion.id();
        let today = state.active().map_or(&state.newest_ceremony().committee, |active| &active.committee);
        let open = state.open_motions().find(|(open, _)| **open == id).map(|(_, open)| open);
        let voters = |approved: bool| {
            let has_approved = |member| open.is_some_and(|open| open.approvals.contains(&member));
            let seats = today.iter().filter(|(member, _)| has_approved(*member) == approved);
            seats.map(|(_, card)| card.name.clone()).collect()
        };
        let standing = Standing::of(state, motion);
        // What it would change is told against today's state, which already has the change.
        let (carried, change) = (standing == Standing::Carried, Some(&motion.action));
        let change = change.filter(|_| !carried);
        let facts = change.and_then(|action| facts(state, action)).unwrap_or_default();
        let twins =
            state.open_motions().filter(|(its, open)| **its != id && open.motion.action == motion.action);
        let twins = twins.map(|(twin, _)| format!("WARNING: the open motion {twin} does the same."));
        Self {
            id,
            carried,
            basis: Proposal::of(state, motion.clone()).basis,
            description: describe(motion),
            expires: motion.expires,
            void: matches!(standing, Standing::Void(_)),
            objection: match standing {
                Standing::Void(objection) | Standing::Blocked(objection) => Some(objection),
                Standing::Open | Standing::Carried => None,
            },
            difference: change.and_then(Action::committee).map(|new| Difference::between(today, new)),
            facts: facts.into_iter().chain(twins).collect(),
            approvals_needed: today.threshold,
            approved_by: voters(true),
            awaited: if carried { Vec::new() } else { voters(false) },
        }
    }
}

fn facts(state: &State, action: &Action) -> Option<Vec<String>> {
    Some(match action {
        Action::Rotate { .. } | Action::Abort => Vec::new(),
        Action::Amend(amendment) => super::amendment::difference(state, amendment),
        Action::Resume { height } => vec![
            match state.settled_hash(*height) {
                Some(hash) => format!("Block {height} must be {hash} on your own ledger node."),
                None => format!("Block {height} is not a settled block that is remembered."),
            },
            format!(
                "{} settled blocks are given up. Credits from them stand.",
                state.settled_height().since(*height)
            ),
        ],
        Action::Release(releases) => {
            releases.iter().map(|(deposit, account)| release(state, deposit, *account)).collect()
        }
        Action::ReleaseLate(height) => {
            let (today, settled) = (state.late_through(), state.settled_height());
            let covered: Tally = state.late_deposits(*height).map(|(held, _)| held.deposit.amount).collect();
            vec![
                format!("Late deposits are released through block: {today} -> {height}"),
                format!(
                    "That covers {} that are held now, with {}.",
                    covered.count,
                    sat(covered.amount.to_sat())
                ),
                format!("It also covers those in the next {} blocks.", height.since(settled)),
            ]
        }
        Action::ReleaseDust(_) | Action::ReleaseUnnumberedDust(_) => {
            vec!["The log takes your word for these. `custody motion check` compares them with your gateway's list.".into()]
        }
        Action::Pass { txid } => {
            let payout = &state.vault().flight_of(txid)?.planned;
            let (count, paid) = (payout.payments.len(), sat(payout.paid().to_sat()));
            let own = format!(
                "Its {count} withdrawals, {paid} in all, stay owed and lose their place in the order."
            );
            let others = (payout.signer != state.active()?.epoch).then(|| {
                format!("So do those of epoch {}'s other waiting payouts, if too few of its members are present to sign.", payout.signer)
            });
            [own].into_iter().chain(others).collect()
        }
        Action::Disburse { account, amount } => {
            let (reserve, floor) = (state.reserve().to_sat(), sat(state.params().reserve_floor.to_sat()));
            let left = sat(i128::from(reserve) - i128::from(amount.to_sat()));
            vec![
                format!("Reserve: {} -> {left}, with a floor of {floor}", sat(reserve)),
                match state.accounts().balance(account) {
                    Some(balance) => format!("The account holds {} now.", sat(balance.to_sat())),
                    None => "The account has never had a balance: make sure whose it is.".into(),
                },
            ]
        }
        Action::Forfeit { epoch } => forfeit(state, *epoch),
        Action::Abandon { txid } if state.vault().flight_of(txid).is_some() => {
            let coins: Tally =
                state.vault().flight_of(txid)?.planned.inputs.iter().map(|it| it.amount).collect();
            let (count, amount) = (coins.count, sat(coins.amount.to_sat()));
            vec![format!("This move's {count} deposits, with {amount}, will be lost. No vote can undo that.")]
        }
        Action::Abandon { txid } => {
            let mut notes = vec![
                "Make sure on your own ledger node that one of its inputs has been spent elsewhere.".into(),
                "No epoch will wait for it any longer. Its credit stands, at the reserve's expense.".into(),
            ];
            let stranded = state.vault().stranded_by(txid).count();
            if stranded > 0 {
                notes.push(format!(
                    "It strands {stranded} of our transactions. Their withdrawals stay owed, and lose their place in the order."
                ));
            }
            notes
        }
    })
}

fn release(state: &State, deposit: &OutPoint, account: Key) -> String {
    let Some(held) = state.held_deposit(deposit) else { return format!("{deposit} is not held.") };
    let memo = match held.deposit.account {
        Some(named) if named == account => "Its memo names this account.".into(),
        Some(named) => format!("WARNING: its memo names ANOTHER account, {}.", AccountName(named)),
        None => "Its memo names no account: make sure who paid it.".into(),
    };
    let (amount, reason) = (sat(held.deposit.amount.to_sat()), word(&held.reason));
    format!("{deposit} is {amount}, held as `{reason}`, and goes to {}. {memo}", AccountName(account))
}

impl Difference {
    fn between(before: &Committee, after: &Committee) -> Self {
        let cards = |committee: &Committee| Vec::from_iter(committee.members.iter().map(Summary::of));
        let (old, new) = (cards(before), cards(after));
        let (kept, added): (Vec<_>, _) = new.iter().cloned().partition(|card| old.contains(card));
        let removed = old.into_iter().filter(|card| !new.contains(card)).collect();
        let [before, after] = [before, after].map(|it| Strength {
            members: it.members.len(),
            threshold: it.threshold,
            margin: it.max_faulty(),
        });
        Self { before, after, removed, added, kept: kept.into_iter().map(|card| card.name).collect() }
    }
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.description)?;
        if let Some(Difference { before, after, removed, added, kept }) = &self.difference {
            removed.iter().try_for_each(|card| writeln!(f, "  - {card}"))?;
            added.iter().try_for_each(|card| writeln!(f, "  + {card}"))?;
            writeln!(f, "  = {}", names(kept))?;
            let (t, n) = (before.threshold, before.members);
            writeln!(f, "Threshold\t{t}-of-{n} -> {}-of-{}", after.threshold, after.members)?;
            let warning =
                if after.margin == 0 { "; WARNING: one lost key would freeze every coin" } else { "" };
            writeln!(f, "Fault margin\t{} -> {} members may fail{warning}", before.margin, after.margin)?;
        }
        self.facts.iter().try_for_each(|fact| writeln!(f, "  {fact}"))?;
        match &self.objection {
            Some(objection) if self.void => writeln!(f, "Void\t{objection}")?,
            None if self.carried => writeln!(f, "Outcome\tcarried")?,
            objection => {
                if let Some(objection) = objection {
                    writeln!(f, "Not now\t{objection}. If that changes, it can still be carried")?;
                }
                let (count, needed) = (self.approved_by.len(), self.approvals_needed);
                writeln!(f, "Approvals\t{count} of {needed}; not yet from {}", names(&self.awaited))?;
                writeln!(f, "Expires\t{}", date(self.expires))?;
            }
        }
        writeln!(f, "Basis\t{}", hex::encode(&self.basis.0))?;
        writeln!(f, "Motion id\t{}", self.id)
    }
}

fn forfeit(state: &State, epoch: federation::Epoch) -> Vec<String> {
    let Some(record) = state.epoch(epoch) else { return Vec::new() };
    let unmoved = state.held_deposits().filter(|it| matches!(it.place, Place::Apart | Place::Moving));
    let moved =
        state.moved_to(epoch).into_iter().flat_map(|(all, _)| all).filter_map(|it| state.held_deposit(&it));
    let held: Tally =
        unmoved.filter(|it| it.key == record.key_id).chain(moved).map(|it| it.deposit.amount).collect();
    let holders = state.holders(epoch);
    vec![
        format!(
            "Deposits to {} and its numbered addresses will be lost. No vote can undo that.",
            state.address(&record.group_key)
        ),
        format!("That includes {} that are held now, with {}.", held.count, sat(held.amount.to_sat())),
        format!(
            "Instead, {} members of epoch {} could run their signers, and so bequeath it.",
            holders.committee.threshold, holders.epoch
        ),
        match state.failed_bequests(epoch) {
            Some(it) => format!(
                "Bequests that have failed: {}, the last for want of {}.",
                it.count,
                it.failed.join(", ")
            ),
            None => "NO bequest of it has failed yet.".into(),
        },
    ]
}
