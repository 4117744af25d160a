//! Would this motion work, if it were carried now?

use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bulletin::{ReplicaInfo, Sighting};
use client::words::{sat, span};
use federation::governance::{Action, Motion};
use federation::providers::{ProviderLoss, Quorum};
use federation::settlement::Forecast;
use federation::{Amendment, Amount, Card, Committee, Epoch, Height, Rules, State, genesis::Replica};
use follower::census::Health;
use futures::future::join_all;
use replica::{Clock, check_clock};

use super::{Standing, standing::not_now};
use crate::checks::Checks;
use crate::config::out_of_reach;
use crate::log::Log;
use crate::{founding, rehearsal};

/// A replica that is caught up may be a second or two behind this command.
const LAG_BLOCKS: u64 = 100;

/// Checks that the motion still applies. For a rotation it also calls every proposed member, and prices the sweep.
/// For an amendment it calls every replica, and rehearses an upgrade. To pass a payout, there must be members who can
/// sign those after it. For a disbursement it says what a handover would then cost.
pub async fn preflight(log: &Log, motion: &Motion) -> Checks {
    let (state, mut checks) = (log.state(), Checks::new());
    let standing = Standing::of(state, motion);
    let verdict = match &standing {
        Standing::Open => Ok("it can be carried"),
        Standing::Carried => Ok("it was carried, so nothing is left to approve"),
        Standing::Blocked(objection) => Err(anyhow!(not_now(motion, objection))),
        Standing::Void(objection) => Err(anyhow!("{objection}")),
    };
    checks.require("motion", verdict.map(Into::into));
    if standing == Standing::Carried {
        return checks;
    }
    let rules = if let Action::Amend(amendment) = &motion.action { amendment.rules } else { state.rules() };
    // The sweep of an amendment that also rotates is paid for under the new parameters.
    let (mut amended, mut absent_replicas) = (None, None);
    match &motion.action {
        Action::Amend(amendment) if standing == Standing::Open => {
            let next = amended.insert(state.amended(amendment));
            absent_replicas = Some(check_amendment(log, amendment, next, &mut checks).await);
        }
        // While nobody can sign, to pass a payout only lets in more requests that cannot be paid.
        Action::Pass { .. } => checks.require("active key", active_key_can_sign(state, "later payouts")),
        // It only warns, since a sweep may be waiting for the very sponsor that this repays.
        &Action::Disburse { amount, .. } if standing == Standing::Open => {
            let [now, at_worst] = reserve_covers_sweep(state, amount);
            checks.advise("reserve afterwards", now);
            checks.advise("reserve, if fees rise", at_worst);
        }
        _ => {}
    }
    let is_able = |epoch, card: &Card| state.able(state.holders(epoch).epoch).any(|it| *it == card.identity);
    let key = |(epoch, holders)| Quorum::of_key(epoch, holders, |card| is_able(epoch, card));
    let mut quorums = Vec::from_iter(state.keys_in_use().map(key));
    if let Some(committee) = motion.action.committee() {
        let answers = join_all(committee.members.iter().map(|card| call_member(state, card, rules))).await;
        let absent =
            count("members", members(state, committee, answers), committee.min_ready.into(), &mut checks);
        let next = state.active().map_or(Epoch(0), |active| active.epoch + 1);
        quorums.push(Quorum::of_key(next, committee, |card| !absent.contains(&card.name)));
        checks.require("old key", active_key_can_sign(state, "the sweep"));
        for (epoch, holders) in state.keys_in_use() {
            let able = Vec::from_iter(holders.members.iter().filter(|card| is_able(epoch, card)));
            let leaving = able.iter().filter(|card| committee.member(&card.identity).is_none()).count();
            checks.advise(
                &format!("margin of epoch {epoch}"),
                margin(able.len(), leaving, holders.threshold()),
            );
        }
        let [now, at_worst] = reserve_covers_sweep(amended.as_ref().unwrap_or(state), Amount::ZERO);
        checks.require("reserve", now);
        checks.advise("reserve, if fees rise", at_worst);
    }
    if amended.is_some() || motion.action.committee().is_some() {
        let absent = match absent_replicas {
            Some(absent) => absent,
            None => out_of_reach(&log.federation().cluster_of(state.volume())).await,
        };
        let next = amended.as_ref().unwrap_or(state);
        quorums.push(Quorum::of_log(&next.volume().replicas, |card| !absent.contains(&card.name)));
        for loss in ProviderLoss::of_each(&quorums) {
            let (subject, reason) = (format!("loss of provider {}", loss.name()), loss.reason);
            checks.advise(
                &subject,
                if loss.outlasted == Some(true) { Ok(reason) } else { Err(anyhow!(reason)) },
            );
        }
        checks.forecast =
            if motion.action.committee().is_some() { next.forecast_rotation() } else { next.forecast() };
        if let Some(words) = checks.forecast.as_ref().map(|forecast| foretell(next, forecast)) {
            checks.advise("forecast", words);
        }
    }
    checks
}

fn margin(able: usize, leaving: usize, needed: usize) -> Result<String> {
    let count = format!("it needs {needed}, and {able} members can sign, of whom {leaving} will leave");
    ensure!(able >= needed, "{count}. Its coins cannot move");
    ensure!(able > needed, "{count}. One more loss would freeze its coins");
    Ok(format!("{count}. Until it has retired, {} may fail or leave", able - needed))
}

fn foretell(state: &State, forecast: &Forecast) -> Result<String> {
    let after = |height: Option<Height>| match height.map(|it| it.since(forecast.tip)) {
        Some(blocks) => format!("{blocks} blocks ({})", span(blocks * state.params().block_interval_ms)),
        None => format!("OVER {} blocks", Forecast::HORIZON_BLOCKS),
    };
    let [value, coins, retired] = [forecast.value_moved, forecast.coins_moved, forecast.retired].map(after);
    let (cost, rate) = (sat(forecast.cost.to_sat()), state.sweep_fee_rate());
    let words = format!(
        "99% of the value moves in {value}, 99% of the coins in {coins}, and retirement takes {retired}. \
         The sweeps cost {cost}. That is at {rate} sat/vB and today's load"
    );
    ensure!(forecast.retired.is_some(), words);
    Ok(words)
}

/// Gives the names of the next volume's replicas that are not ready.
async fn check_amendment(log: &Log, amendment: &Amendment, next: &State, checks: &mut Checks) -> Vec<String> {
    let state = log.state();
    let size = state.serving_committees().chain(&amendment.committee).map(|it| it.members.len()).max();
    let sound = founding::check_for_real_coins(state.network(), next.params(), size.unwrap_or(0));
    checks.require("parameters", sound.map(|()| "all are within their ranges".into()));

    if amendment.rules != state.rules() {
        checks.require("release", rehearsal::ask(log.federation().path(), state, amendment));
        for record in state.unretired_epochs() {
            let call = async |card: &Card| {
                let answer = call_member(state, card, amendment.rules).await?;
                let is_able = state.able(record.epoch).any(|it| *it == card.identity);
                ensure!(is_able, "it cannot sign with this key, and `custody status` says why");
                Ok(answer)
            };
            let answers =
                members(state, &record.committee, join_all(record.committee.members.iter().map(call)).await);
            count(&format!("epoch {}", record.epoch), answers, record.committee.threshold(), checks);
        }
    }

    let absent = call_replicas(log, "replica", &amendment.replicas, amendment.rules, checks).await;
    // An entry in `follower.replicas` can be made before its card is listed, and this node would then call that address.
    for (card, used) in amendment.replicas.iter().zip(log.federation().cluster_of(next.volume()).replicas) {
        let is_redirected =
            used.client_address != card.client_address && !state.volume().replicas.contains(card);
        if is_redirected && log.federation().cluster().sight(&used).await != Sighting::Ours {
            let problem = anyhow!(
                "it sends replica {} to {}, where that does not answer",
                used.name,
                used.client_address
            );
            checks.require("follower.replicas", Err(problem));
        }
    }
    // A leaver without the next release stops at the last block, which the others may still need from it.
    let today = &state.volume().replicas;
    if amendment.rules != state.rules() && today.iter().any(|card| !amendment.replicas.contains(card)) {
        call_replicas(log, "old replica", today, amendment.rules, checks).await;
    }
    absent
}

async fn call_replicas(
    log: &Log,
    kind: &str,
    replicas: &[Replica],
    rules: Rules,
    checks: &mut Checks,
) -> Vec<String> {
    let (began, needed) = (Instant::now(), replicas.len() - (replicas.len() - 1) / 3);
    let answers = join_all(replicas.iter().map(|card| call_replica(log, card, rules, began))).await;
    let together = check_together(&answers.iter().flatten().collect::<Vec<_>>(), needed);
    let answers = replicas.iter().zip(answers).map(|(card, answer)| {
        let answer = answer.map(|_| "caught up, and answers with its key at both its addresses".into());
        (format!("{kind} {}", card.name), !log.state().volume().replicas.contains(card), answer)
    });
    let absent = count(&format!("{kind}s"), answers.collect(), needed, checks);
    if let Err(problem) = together {
        checks.require(&format!("{kind}s together"), Err(problem));
    }
    absent.iter().map(|subject| subject[kind.len() + 1..].into()).collect()
}

/// A replica that is ready by itself.
struct Ready<'a> {
    name: &'a str,
    clock: Clock,
    /// What today's volume calls the replica with its key, if there is one.
    known_as: Option<String>,
    /// Today's replicas that it has no link to. Nobody can tell whether a new card would mend that.
    unlinked: Vec<String>,
}

impl Ready<'_> {
    /// Why one of the two could not vote for the other's blocks. A cut shows at both ends, so one end's word is only old.
    fn obstacle(&self, other: &Self) -> Option<String> {
        let misses = |one: &Self, other: &Self| {
            other.known_as.as_ref().is_some_and(|name| one.unlinked.contains(name))
        };
        if misses(self, other) && misses(other, self) {
            return Some(format!("{} has no link to {}", self.name, other.name));
        }
        let apart_s = self.clock.too_far_ahead_ms(other.clock)?.unsigned_abs() as f64 / 1e3;
        Some(format!("the clocks of {} and {} are {apart_s:.1} s apart", self.name, other.name))
    }
}

/// If a quorum is ready, then a quorum must have no obstacle between any two. So a liar can cost only its own place.
fn check_together(ready: &[&Ready], needed: usize) -> Result<()> {
    let Some(spare) = ready.len().checked_sub(needed) else { return Ok(()) };
    let pairs =
        ready.iter().enumerate().flat_map(|(at, one)| ready[at + 1..].iter().map(move |it| (one, it)));
    let (cuts, reasons): (Vec<_>, Vec<_>) =
        pairs.filter_map(|(one, other)| Some(([one.name, other.name], one.obstacle(other)?))).unzip();
    ensure!(
        gateway::spare_beside(&cuts, spare as i32) >= 0,
        "no {needed} of them can all vote for one another's blocks: {}",
        reasons.join("; ")
    );
    Ok(())
}

/// A node that the motion relies on: its name, whether it is new, and what it has answered.
type Answer = (String, bool, Result<String>);

/// A node that is down today is no reason to hold the motion up, but nobody should bring in one that is down.
/// Gives the names of those that are not ready.
fn count(group: &str, answers: Vec<Answer>, needed: usize, checks: &mut Checks) -> Vec<String> {
    let absent = Vec::from_iter(answers.iter().filter(|(.., answer)| answer.is_err()).map(|it| it.0.clone()));
    let ready = answers.len() - absent.len();
    let count = format!("{ready} of {} are ready, and it takes {needed}", answers.len());
    for (name, is_new, answer) in answers {
        if is_new { checks.require(&name, answer) } else { checks.advise(&name, answer) }
    }
    checks.require(group, if ready >= needed { Ok(count) } else { Err(anyhow!(count)) });
    absent
}

fn members(state: &State, committee: &Committee, answers: Vec<Result<String>>) -> Vec<Answer> {
    let is_new = |card| !state.serving_committees().any(|committee| committee.members.contains(card));
    committee
        .members
        .iter()
        .zip(answers)
        .map(|(card, answer)| (card.name.clone(), is_new(card), answer))
        .collect()
}

async fn call_replica<'a>(log: &Log, card: &'a Replica, rules: Rules, began: Instant) -> Result<Ready<'a>> {
    let Replica { name, key, peer_address, client_address, .. } = card.clone();
    let replica = ReplicaInfo { name, key, peer_address, client_address };
    let (state, cluster) = (log.state(), log.federation().cluster());
    match cluster.sight(&replica).await {
        Sighting::Ours => {}
        Sighting::Foreign => {
            bail!("what listens at {} keeps another log, or is volumes behind", card.client_address)
        }
        Sighting::Silent => bail!("nothing at {} answers with this card's key", card.client_address),
    }
    // It cannot open the next volume without all of this one.
    let needed = state.position().since(state.volume().base).saturating_sub(LAG_BLOCKS);
    let copied = cluster.height_of(&replica).await.unwrap_or(0);
    ensure!(copied >= needed, "it is still copying the log, at block {copied} of this volume's {needed}");
    let at_its_address = replica.check_peer_address().await;
    at_its_address
        .with_context(|| format!("it does not answer at its peer address, {}", card.peer_address))?;
    let Health { position, next_release, unlinked, .. } =
        serde_json::from_slice(&cluster.health_of(&replica).await?)?;
    ensure!(
        state.position() <= position + LAG_BLOCKS,
        "it is still reading the log, at {position} of {}",
        state.position()
    );
    let clock = check_clock(&cluster, &replica, began).await?;
    check_release(state, rules, next_release)?;
    let known_as =
        state.volume().replicas.iter().find(|today| today.key == card.key).map(|it| it.name.clone());
    Ok(Ready { name: &card.name, clock, known_as, unlinked })
}

fn check_release(state: &State, rules: Rules, installed: Option<Rules>) -> Result<()> {
    ensure!(
        rules == state.rules() || installed == Some(rules),
        "it has no `{}` on its path that runs and has those rules, or that could read its configuration, genesis file and keys again unattended",
        rules.release()
    );
    Ok(())
}

async fn call_member(state: &State, card: &Card, rules: Rules) -> Result<String> {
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
    check_release(state, rules, health.next_release)?;
    let tip = health.tip.context("it cannot reach its ledger node")?;
    ensure!(tip >= state.settled_height(), "its ledger node is behind, at {tip} of {}", state.tip());
    if let Some(fault) = health.ledger_fault {
        bail!(fault);
    }
    Ok(format!("reachable, caught up, ledger at {tip}"))
}

fn active_key_can_sign(state: &State, what: &str) -> Result<String> {
    let active = state.active().context("there is none yet")?;
    let (able, needed) = (state.able_members(active.epoch), active.committee.threshold());
    let count = format!("{able} members can sign {what}, and it needs {needed}");
    ensure!(able >= needed, count);
    Ok(count)
}

/// Whether the reserve could pay for a handover once it has paid out `spent`: at today's rate, and at the highest.
fn reserve_covers_sweep(state: &State, spent: Amount) -> [Result<String>; 2] {
    let spare = sat(state.spare_reserve().checked_sub(spent).unwrap_or_default().to_sat());
    [state.sweep_fee_rate(), state.params().max_fee_rate].map(|rate| {
        let cost = state.sweep_cost_at(rate);
        let sums = format!(
            "the sweep costs about {} at {rate} sat/vB, and it has {spare} to spare",
            sat(cost.to_sat())
        );
        ensure!(
            state.can_afford(cost + spent),
            "{sums}; pay it more first (`custody account deposit --reserve`)"
        );
        Ok(sums)
    })
}
