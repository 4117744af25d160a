//! Would this motion work, if it were carried now?

use anyhow::{Context, Result, ensure};
use federation::governance::{Action, Motion};
use federation::{Card, Committee, State};
use futures::future::join_all;

use crate::checks::Checks;
use crate::words::sat;

/// Checks that the motion still applies. For a rotation it also calls every proposed member, and prices the sweep.
/// To pass a payout, there must be members who can sign those after it.
pub async fn preflight(state: &State, motion: &Motion) -> Checks {
    let mut checks = Checks::new();
    checks.require(
        "motion",
        state.check_motion(motion).map(|()| "it can be carried".into()).map_err(Into::into),
    );
    match &motion.action {
        Action::Rotate { committee, .. } => {
            call_members(state, committee, &mut checks).await;
            checks.require("old key", active_key_can_sign(state, "the sweep"));
            checks.require("reserve", reserve_covers_sweep(state));
        }
        // While nobody can sign, to pass a payout only lets in more requests that cannot be paid.
        Action::Pass { .. } => checks.require("active key", active_key_can_sign(state, "later payouts")),
        _ => {}
    }
    checks
}

async fn call_members(state: &State, committee: &Committee, checks: &mut Checks) {
    let answers = join_all(committee.members.iter().map(|card| call(state, card))).await;
    let (ready, needed) = (answers.iter().filter(|answer| answer.is_ok()).count(), committee.min_ready);
    for (card, answer) in committee.members.iter().zip(answers) {
        // A member that is down today is no reason not to rotate, but nobody should bring in one that is down.
        let is_new = state.active().is_none_or(|active| !active.committee.members.contains(card));
        if is_new { checks.require(&card.name, answer) } else { checks.advise(&card.name, answer) }
    }
    let count = format!("{ready} of {} are ready, and the key needs {needed}", committee.members.len());
    checks
        .require("members", if ready >= needed.into() { Ok(count) } else { Err(anyhow::Error::msg(count)) });
}

async fn call(state: &State, card: &Card) -> Result<String> {
    let health = signer::checkup::call(card).await.with_context(|| card.endpoint.clone())?;
    ensure!(
        health.federation == *state.id(),
        "it has another genesis file, whose id is {}",
        health.federation
    );
    ensure!(
        health.encryption.contains(&card.encryption),
        "it has not loaded this card's encryption key: restart it with its newest key file"
    );
    ensure!(health.caught_up, "it is still reading the log, at {} of {}", health.position, state.position());
    let tip = health.tip.context("it cannot reach its ledger node")?;
    ensure!(tip >= state.settled_height(), "its ledger node is behind, at {tip} of {}", state.tip());
    Ok(format!("reachable, caught up, ledger at {tip}"))
}

fn active_key_can_sign(state: &State, what: &str) -> Result<String> {
    let active = state.active().context("there is none yet")?;
    let (able, needed) = (state.able_members(active.epoch), active.committee.threshold());
    let count = format!("{able} members can sign {what}, and it needs {needed}");
    ensure!(able >= needed, count);
    Ok(count)
}

fn reserve_covers_sweep(state: &State) -> Result<String> {
    let (cost, rate) = (state.sweep_cost(), state.sweep_fee_rate());
    let spare =
        i128::from(state.books().reserve.to_sat()) - i128::from(state.params().reserve_floor.to_sat());
    let sums = format!(
        "the sweep costs about {} at {rate} sat/vB, and it has {} to spare",
        sat(cost.to_sat()),
        sat(spare)
    );
    ensure!(state.can_afford(cost), "{sums}; pay it more first (`custody account deposit --reserve`)");
    Ok(sums)
}
