//! Motions, ceremonies and sweeps.

use std::collections::BTreeSet;

use client::api::*;
use federation::{
    Committee, Digest, Purpose, State,
    books::Tally,
    ceremony::{self, Phase},
    epochs::EpochRecord,
    governance::{Action, OpenMotion},
};

use super::{names, signers::Signers};
use crate::view::View;

/// A ceremony outranks a motion, so that no lone custodian can hide a handover behind a proposal.
pub(crate) fn rotation(state: &State, signers: &Signers) -> Option<Rotation> {
    started_rotation(state, signers).or_else(|| proposed_rotation(state))
}

fn started_rotation(state: &State, signers: &Signers) -> Option<Rotation> {
    let ceremony = state.newest_ceremony();
    let awaited = names(&ceremony.committee, |member| ceremony.awaits(member));
    let (phase, awaited) = match ceremony.phase {
        Phase::Dealing { .. } => (RotationPhase::Dealing, awaited),
        Phase::Verdicts { .. } => (RotationPhase::Verdicts, awaited),
        Phase::Escrow { .. } => (RotationPhase::Escrow, awaited),
        Phase::Proving { .. } => (RotationPhase::Proving, awaited),
        Phase::Activated { .. } => {
            let newest = outgoing(state).last()?;
            let in_grace = state.epoch_state(newest) == EpochState::Grace;
            let frozen =
                signers.margins().into_iter().filter(|key| key.epoch < ceremony.epoch && key.margin < 0);
            let missing: BTreeSet<String> = frozen.flat_map(|key| key.missing).collect();
            (
                if in_grace { RotationPhase::Grace } else { RotationPhase::Sweeping },
                missing.into_iter().collect(),
            )
        }
        Phase::Aborted { .. } => return None,
    };
    Some(Rotation {
        epoch: ceremony.epoch,
        phase,
        ceremony: Some(ceremony.id),
        members: names(&ceremony.committee, |_| true),
        threshold: ceremony.committee.threshold,
        awaited,
        deadline_in_ms: deadline_in_ms(state, ceremony),
    })
}

/// The open proposal with the most approvals.
fn proposed_rotation(state: &State) -> Option<Rotation> {
    let active = state.active()?;
    let proposals =
        state.open_motions().filter_map(|(_, open)| Some((open, open.motion.action.committee()?)));
    let (open, committee) = proposals.max_by_key(|(open, _)| open.approvals.len())?;
    Some(Rotation {
        epoch: active.epoch + 1,
        phase: RotationPhase::Proposed,
        ceremony: None,
        members: names(committee, |_| true),
        threshold: committee.threshold,
        awaited: names(&active.committee, |member| !open.approvals.contains(&member)),
        deadline_in_ms: None,
    })
}

/// The epochs that are neither active nor retired, oldest first.
pub(crate) fn outgoing(state: &State) -> impl Iterator<Item = &EpochRecord> {
    state.unretired_epochs().filter(|record| record.last_grace_height.is_some())
}

pub(crate) fn sweeps(view: &View) -> Vec<Sweep> {
    let state = &view.state;
    let sweep = |record: &EpochRecord| {
        let (epoch, last_grace_height) = (record.epoch, record.last_grace_height?);
        let flying = state.vault().flights().filter(|flight| !flight.orphaned).map(|flight| &flight.planned);
        let sweeping = flying.filter(|planned| planned.purpose == Purpose::Sweep && planned.signer == epoch);
        let (count, amount) =
            state.vault().pool(epoch).map(|pool| (pool.count(), pool.value())).unwrap_or_default();
        let young = state.young_tallies().get(&epoch).copied().unwrap_or_default();
        Some(Sweep {
            epoch,
            state: state.epoch_state(record),
            last_grace_height,
            grace_blocks_left: last_grace_height.since(state.settled_height()),
            remaining: Tally { count: count + young.count, amount: amount + young.amount },
            young,
            waits_until: state.sweep_waits_until(epoch),
            seasoned_at: state.seasoned_at(epoch),
            in_flight: sweeping.flat_map(|planned| &planned.inputs).map(|coin| coin.amount).collect(),
            swept: view.index.swept(epoch),
        })
    };
    outgoing(state).filter_map(sweep).collect()
}

pub(crate) fn ceremony(state: &State, record: &ceremony::Ceremony) -> Ceremony {
    let committee = &record.committee;
    let (counted, excluded, absent) = (record.counted_dealers(), record.excluded.iter(), record.absent());
    let lists = if state.awaits_remoteness(record) { Vec::new() } else { state.early_lists(record) };
    let early_list = |list: &federation::EarlyList| EarlyList {
        without: names(committee, |member| list.without.contains(member)),
        members: names(committee, |member| list.early.contains(member)),
        trip_ms: list.trip_ms,
    };
    let mut shown = Ceremony {
        ceremony: record.id,
        epoch: record.epoch,
        phase: CeremonyPhase::Dealing,
        started_at: record.started_at,
        members: names(committee, |_| true),
        threshold: committee.threshold,
        min_ready: committee.min_ready,
        counted: names(committee, |member| counted.contains(member)),
        excluded: excluded
            .map(|(dealer, why)| Excluded { member: record.name(*dealer), reason: why.clone() })
            .collect(),
        false_complainers: names(committee, |member| record.false_complainers.contains(&member)),
        false_provers: names(committee, |member| record.false_provers.contains(&member)),
        ready: names(committee, |member| record.ready.contains_key(&member)),
        cheats: names(committee, |member| record.cheats.contains(&member)),
        escrowed: names(committee, |member| record.escrows.contains_key(&member)),
        in_escrow: names(committee, |member| {
            record.escrows.keys().any(|it| record.unconfirmed(*it).contains(member))
        }),
        early: lists.iter().map(early_list).collect(),
        awaited: names(committee, |member| record.awaits(member)),
        deadline_in_ms: deadline_in_ms(state, record),
        key_proven: false,
        group_key: None,
        verification_shares: Vec::new(),
        abort_reason: None,
        failed: Vec::new(),
        absent: names(committee, |member| absent.contains(member)),
    };
    match &record.phase {
        Phase::Dealing { .. } => {}
        Phase::Verdicts { .. } => shown.phase = CeremonyPhase::Verdicts,
        Phase::Escrow { .. } => shown.phase = CeremonyPhase::Escrow,
        Phase::Proving { signed, .. } => (shown.phase, shown.key_proven) = (CeremonyPhase::Proving, *signed),
        Phase::Activated { key } => {
            (shown.phase, shown.key_proven) = (CeremonyPhase::Activated, true);
            shown.group_key = Some(key.output_key().into());
            shown.verification_shares = key.verification_shares().iter().map(ToString::to_string).collect();
        }
        Phase::Aborted { reason, failed } => {
            (shown.phase, shown.abort_reason) = (CeremonyPhase::Aborted, Some(*reason));
            shown.failed = names(committee, |member| failed.contains(&member));
        }
    }
    shown
}

fn deadline_in_ms(state: &State, ceremony: &ceremony::Ceremony) -> Option<u64> {
    ceremony.deadline().map(|deadline| deadline.since(state.uptime()))
}

pub(crate) fn motions(state: &State) -> Vec<Motion> {
    let Some(voters) = state.active().map(|active| &active.committee) else { return Vec::new() };
    let show = |(id, open): (&Digest, &OpenMotion)| Motion {
        id: *id,
        summary: summary(&open.motion.action, voters),
        motion: open.motion.clone(),
        proposer: voters.card(open.proposer).name.clone(),
        approvals: names(voters, |member| open.approvals.contains(&member)),
        awaited: names(voters, |member| !open.approvals.contains(&member)),
        threshold: voters.threshold,
    };
    state.open_motions().map(show).collect()
}

/// A new key or endpoint under an old name is a removal and an addition, as in a custodian's review of the motion.
fn change(committee: &Committee, today: &Committee) -> String {
    let only_in = |this: &Committee, other: &Committee| {
        let only = names(this, |member| !other.members.contains(this.card(member)));
        if only.is_empty() { "nobody".into() } else { only.join(", ") }
    };
    let (threshold, size) = (committee.threshold, committee.members.len());
    let (added, removed) = (only_in(committee, today), only_in(today, committee));
    format!("Rotate to {threshold} of {size}, adding {added} and removing {removed}")
}

fn summary(action: &Action, today: &Committee) -> String {
    let rotation = |committee: &Committee| change(committee, today);
    match action {
        Action::Rotate { committee, .. } => rotation(committee),
        Action::Abort => "Abort the running ceremony".into(),
        Action::Resume { height } => format!("Resume from block {height}"),
        Action::Release(releases) => match releases[..] {
            [(deposit, account)] => format!("Credit the held deposit {deposit} to {}", AccountName(account)),
            _ => format!("Credit {} held deposits", releases.len()),
        },
        Action::ReleaseLate(height) => format!("Credit all late deposits up to block {height}"),
        Action::ReleaseDust(all) => format!("Credit held dust: {}", all.len()),
        Action::ReleaseUnnumberedDust(all) => format!("Credit held dust: {}", all.len()),
        Action::Forfeit { epoch } => format!("Give up the key of epoch {epoch}"),
        Action::Pass { txid } => format!("Let later payouts pass {txid}"),
        Action::Abandon { txid } => format!("Stop waiting for the lost deposit or move {txid}"),
        Action::Disburse { account, amount } => {
            format!("Pay {} sat from the reserve to {}", amount.to_sat(), AccountName(*account))
        }
        Action::Amend(amendment) => {
            let replicas: Vec<_> = amendment.replicas.iter().map(|replica| &*replica.name).collect();
            let params: String =
                amendment.params.iter().map(|(name, value)| format!(", {name}={value}")).collect();
            let rotation = amendment.committee.as_deref().map(|new| format!(". {}", rotation(new)));
            let (rules, rotation) = (amendment.rules, rotation.unwrap_or_default());
            format!("Amend to the replicas {}, rules {rules}{params}{rotation}", replicas.join(" "))
        }
    }
}

#[cfg(test)]
mod tests {
    use federation::Card;
    use threshold::Secret;

    use super::*;

    #[test]
    fn a_rotation_that_swaps_only_a_custodian_key_names_its_member() {
        let [identity, encryption, old, new] = [(); 4].map(|()| Secret::generate(&mut rand::rngs::OsRng));
        let committee = |custodian| {
            Committee::new(vec![Card::new("s1", "s:1", &identity, &encryption, custodian)], None, None)
        };
        let (today, next) = (committee(&old), committee(&new));
        assert!(change(&next, &today).ends_with("adding s1 and removing s1"));
        assert!(change(&today, &today).ends_with("adding nobody and removing nobody"));
    }
}
