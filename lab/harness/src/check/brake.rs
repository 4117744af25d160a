//! The outflow limit and the pause stop the requests that they should, and no others.

use std::collections::{HashMap, HashSet};

use federation::{
    Body, Committee, Event, Key, Position, Statement, Uptime,
    withdrawals::{Deferral, Refusal},
};

use super::{keys::Activation, terms::Terms};
use crate::{History, history::LogBlock};

/// A window ends with a block, which comes at most this much uptime late.
const MAX_STEP_MS: u64 = 1_000;

/// The bucket is worked out without rounding, so the state machine's may hold a satoshi less for each withdrawal.
pub(super) fn check_limit(history: &History, terms: &Terms) -> Vec<String> {
    let (mut found, mut taken) = (Vec::new(), HashMap::<Key, Vec<(Uptime, f64)>>::new());
    let (mut drawn, mut drawn_at, mut slack) = (0.0_f64, Uptime(0), 1.0);
    for (&LogBlock { position, uptime, .. }, event) in history.events() {
        if let Event::VolumeOpened { by_size: false, .. } = event {
            let (old, new) = (terms.at(position), terms.at(position + 1));
            let refill = old.outflow_limit.to_sat() as f64 * uptime.since(drawn_at) as f64;
            let lacking = (drawn - refill / (old.outflow_window_s * 1_000) as f64).max(0.0);
            (drawn, drawn_at, slack) = (lacking.min(new.outflow_limit.to_sat() as f64), uptime, slack + 1.0);
        }
        let (Event::Accepted { request, .. }
        | Event::Deferred { request, reason: Deferral::Limited }
        | Event::Refused { request, reason: Refusal::OverLimit, .. }) = event
        else {
            continue;
        };
        let params = terms.at(position);
        let (limit, window_ms) = (params.outflow_limit.to_sat() as f64, params.outflow_window_s * 1_000);
        let (amount, is_accepted) = (request.amount.to_sat() as f64, matches!(event, Event::Accepted { .. }));
        if limit == 0.0 && is_accepted {
            continue;
        }
        let left = (limit - drawn + limit * uptime.since(drawn_at) as f64 / window_ms as f64).min(limit);
        let own = taken.entry(request.account).or_default();
        let wanted_within = |ms: u64| {
            let recent = own.iter().rev().take_while(|(at, _)| uptime.since(*at) < ms);
            2.0 * amount + recent.map(|(_, amount)| amount).sum::<f64>()
        };
        let is_right = match event {
            _ if limit == 0.0 || request.script.is_op_return() => false,
            Event::Accepted { .. } => 4.0 * amount <= limit && wanted_within(window_ms) <= left + 1.0,
            Event::Deferred { .. } => wanted_within(2 * (window_ms + MAX_STEP_MS)) > left - slack,
            _ => 4.0 * amount > limit,
        };
        if !is_right {
            let fate = if is_accepted { "accepted" } else { "turned away" };
            found.push(format!(
                "request {} for {amount} is {fate} with {left:.0} of the limit left",
                request.id
            ));
        }
        if is_accepted {
            own.push((uptime, amount));
            (drawn, drawn_at, slack) = (limit - left + amount, uptime, slack + 1.0);
        }
    }
    found
}

/// The pause as the events claim it.
#[derive(Default)]
struct Pause<'a> {
    committee: Option<&'a Committee>,
    votes: HashSet<Key>,
    /// Where each member's vote last changed.
    changed: HashMap<Key, Position>,
    /// Where the last activation was, if it would have brought a pause nearer to its end.
    handed_over: Option<Position>,
    /// The members that it has yet to give a vote.
    owed: HashSet<Key>,
    is_on: bool,
}

pub(super) fn check_pause<'a>(history: &'a History, activations: &[Activation<'a>]) -> Vec<String> {
    let (mut pause, mut found) = (Pause::default(), Vec::new());
    let mut committees = activations.iter().map(|activation| activation.committee);
    for block in &history.log {
        for event in &block.events {
            if let Event::Activated { .. } = event {
                pause.hand_over(committees.next().flatten(), block.position);
            }
            found.extend(
                pause.take(block, event).err().map(|wrong| format!("at {}, {wrong}", block.position)),
            );
        }
        if !std::mem::take(&mut pause.owed).is_empty() {
            found.push(format!("at {}, a handover brings the pause nearer to its end", block.position));
        }
        if pause.is_on != pause.has_votes() && found.is_empty() {
            found.push(format!(
                "at {}, the pause does not follow its {} votes",
                block.position,
                pause.votes.len()
            ));
        }
    }
    found
}

impl<'a> Pause<'a> {
    fn has_votes(&self) -> bool {
        self.margin() > 0
    }

    /// How many votes must be withdrawn to end the pause.
    fn margin(&self) -> usize {
        let beyond = |it: &Committee| (self.votes.len() + it.threshold()).saturating_sub(it.members.len());
        self.committee.map_or(0, beyond)
    }

    fn hand_over(&mut self, committee: Option<&'a Committee>, position: Position) {
        let before = self.margin();
        let old = std::mem::replace(&mut self.committee, committee).into_iter().flat_map(|it| &it.members);
        let names: HashSet<_> =
            old.filter(|card| self.votes.contains(&card.identity)).map(|card| &card.name).collect();
        let new = committee.into_iter().flat_map(|it| &it.members);
        let voters = new.filter(|card| names.contains(&card.name) || self.votes.contains(&card.identity));
        self.votes = voters.map(|card| card.identity).collect();
        self.handed_over = (self.margin() < before).then_some(position);
        let members = committee.iter().flat_map(|it| &it.members).map(|card| card.identity);
        let lacks_a_vote = |member: &Key| self.handed_over.is_some() && !self.votes.contains(member);
        self.owed = members.filter(lacks_a_vote).collect();
    }

    fn take(&mut self, block: &LogBlock, event: &Event) -> Result<(), String> {
        match event {
            Event::PauseVoted { member, pause } => self.take_vote(block, member, *pause),
            Event::Paused { .. } | Event::Unpaused { .. } => {
                self.is_on = matches!(event, Event::Paused { .. });
                let is_voted = |event: &Event| matches!(event, Event::PauseVoted { .. });
                match self.handed_over == Some(block.position) && !block.events.iter().any(is_voted) {
                    true => Err("a handover ends the pause".into()),
                    false => Ok(()),
                }
            }
            Event::Accepted { request, .. }
            | Event::Transferred { request, .. }
            | Event::AddressOpened { request, .. }
                if self.has_votes() =>
            {
                Err(format!("request {} is accepted against the votes to pause", request.id))
            }
            Event::Deferred { request, reason: Deferral::Paused } if !self.has_votes() => {
                Err(format!("too few votes to pause hold up request {}", request.id))
            }
            _ => Ok(()),
        }
    }

    /// The member must have signed it, having seen its last vote counted, unless a handover gave it the vote.
    fn take_vote(&mut self, block: &LogBlock, member: &str, pause: bool) -> Result<(), String> {
        let card = self.committee.and_then(|it| it.members.iter().find(|card| card.name == member));
        let voter = card.ok_or_else(|| format!("{member} votes on a pause, and is no member"))?.identity;
        let _was_otherwise = if pause { self.votes.insert(voter) } else { self.votes.remove(&voter) };
        if pause && self.owed.remove(&voter) {
            return Ok(());
        }
        let last = self.changed.insert(voter, block.position);
        let is_its_own = block.entries.iter().any(|entry| match entry.body() {
            &Body::Statement(Statement::Pause { position, pause: said }) => {
                *entry.author() == voter && said == pause && Some(position) >= last
            }
            _ => false,
        });
        if is_its_own { Ok(()) } else { Err(format!("an old or unsigned vote of {member} is counted")) }
    }
}
