//! Lies in key generation.

use std::collections::BTreeSet;

use federation::{
    Key, MemberIndex, State, Statement,
    ceremony::{Ceremony, Findings},
};
use rand::{Rng, seq::IteratorRandom};
use threshold::{
    Secret,
    keygen::{Dealing, Escrow, misbehave},
};

use super::{Lie, Random};

/// Enough for an entry to reach the log, most of the time.
const LAST_MOMENT_MS: u64 = 400;

/// Whether the moment to post this has come.
pub(super) fn is_due(lies: &BTreeSet<Lie>, state: &State, statement: &Statement) -> bool {
    let Some(ceremony) = state.running_ceremony() else { return true };
    let is_last_moment = ceremony.deadline().is_some_and(|at| at.since(state.uptime()) <= LAST_MOMENT_MS);
    let needs_others = matches!(statement, Statement::Dealing { .. })
        && [Lie::RogueKey, Lie::CopiedEphemeralKey, Lie::ReplayedDealing]
            .iter()
            .any(|lie| lies.contains(lie));
    let waits = lies.contains(&Lie::LastMoment)
        || needs_others && ceremony.dealings.len() < ceremony.committee.threshold();
    is_last_moment || !waits
}

/// What is posted in place of an honest statement.
pub(super) fn falsify(
    lies: &BTreeSet<Lie>,
    state: &State,
    me: &Key,
    secret: &Secret,
    statement: Statement,
    rng: &mut impl Random,
) -> Vec<Statement> {
    let seat = |id| state.ceremony(id).and_then(|ceremony| Some((ceremony, ceremony.committee.member(me)?)));
    match statement {
        Statement::Dealing { ceremony: id, dealing: honest } if id.is_bequest() => {
            let dealing = false_bequest(lies, state, me, secret, &honest, rng).unwrap_or(honest);
            vec![Statement::Dealing { ceremony: id, dealing }]
        }
        Statement::Dealing { ceremony: id, dealing: honest } => {
            let Some((ceremony, me)) = seat(id) else { return Vec::new() };
            let first =
                lies.iter().find_map(|lie| false_dealing(*lie, state, ceremony, me, secret, &honest, rng));
            let second =
                lies.contains(&Lie::TwoDealings).then(|| Dealing::deal(&ceremony.context, me, secret, rng));
            let dealings = [first.unwrap_or(honest)].into_iter().chain(second.map(|it| it.to_bytes()));
            dealings.map(|dealing| Statement::Dealing { ceremony: id, dealing }).collect()
        }
        Statement::Verdict { ceremony: id, mut findings, mut complaints } => {
            let Some((ceremony, me)) = seat(id) else { return Vec::new() };
            if lies.contains(&Lie::SelfAccusation) && ceremony.dealing_digests.contains_key(&me) {
                findings.good_shares.insert(me);
                complaints.retain(|complaint| complaint.dealer() != me);
            }
            if lies.contains(&Lie::FalseFindings) {
                findings.valid_escrows = ceremony.escrow_digests.keys().copied().collect();
                findings.invalid_escrows = findings.valid_escrows;
            }
            vec![Statement::Verdict { ceremony: id, findings, complaints }]
        }
        Statement::Escrow { ceremony: id, .. } if lies.contains(&Lie::InvalidEscrow) => {
            let ceremony = state.ceremony(id);
            let escrow = ceremony.and_then(|it| invalid_escrow(it, it.dealers().member(me)?, secret, rng));
            Vec::from_iter(escrow.map(|escrow| Statement::Escrow { ceremony: id, escrow: escrow.to_bytes() }))
        }
        statement => vec![statement],
    }
}

fn invalid_escrow(
    ceremony: &Ceremony,
    me: MemberIndex,
    secret: &Secret,
    rng: &mut impl Random,
) -> Option<Escrow> {
    let (context, dealing, members) =
        (&*ceremony.context, ceremony.dealings.get(&me)?, ceremony.unconfirmed(me));
    if ceremony.bequest.is_none() && rng.gen_bool(0.5) {
        misbehave::spoilt_escrow(context, dealing, members, secret, usize::MAX, rng)
    } else {
        misbehave::escrow_of_wrong_shares(context, dealing, members, rng)
    }
}

fn false_dealing(
    lie: Lie,
    state: &State,
    ceremony: &Ceremony,
    me: MemberIndex,
    secret: &Secret,
    honest: &[u8],
    rng: &mut impl Random,
) -> Option<Vec<u8>> {
    let (context, others, t) = (&*ceremony.context, ceremony.counted(), ceremony.committee.threshold());
    Some(match lie {
        Lie::BadShares => {
            let members = ceremony.committee.iter().map(|(member, _)| member).filter(|member| *member != me);
            // A lone victim is the harder case: it may be asleep.
            let count = if rng.gen_bool(0.5) { 1 } else { rng.gen_range(1..=t) };
            misbehave::bad_shares(context, me, &members.choose_multiple(rng, count), rng)
        }
        Lie::WrongDegree => misbehave::wrong_degree(context, me, [0, t - 1, t + 1][rng.gen_range(0..3)], rng),
        Lie::RogueKey => misbehave::rogue_key(context, me, &others, rng),
        Lie::CopiedEphemeralKey => misbehave::copied_ephemeral_key(context, me, others.first()?, rng),
        Lie::ReplayedDealing => {
            let identity = ceremony.committee.card(me).identity;
            let mut earlier =
                state.ceremonies().filter_map(|c| c.dealings.get(&c.committee.member(&identity)?));
            earlier.next_back().or(ceremony.dealings.values().next())?.to_bytes()
        }
        Lie::MalformedEntries => honest[..rng.gen_range(0..honest.len())].to_vec(),
        Lie::CheatTheAbsent => {
            let victims = context.members().skip(ceremony.committee.min_ready.into()).filter(|it| *it != me);
            misbehave::bad_shares_with_escrow(context, me, secret, victims.collect(), rng)
        }
        Lie::SelfAccusation => {
            misbehave::bad_shares_with_escrow(context, me, secret, [me].into_iter().collect(), rng)
        }
        _ => return None,
    })
}

/// Bad shares of the true constant term, or else any false dealing, whose constant term is wrong too.
fn false_bequest(
    lies: &BTreeSet<Lie>,
    state: &State,
    me: &Key,
    secret: &Secret,
    honest: &[u8],
    rng: &mut impl Random,
) -> Option<Vec<u8>> {
    let bequest = state.running_bequest()?;
    let me = bequest.dealers().member(me)?;
    if !lies.contains(&Lie::BadShares) && !lies.contains(&Lie::CheatTheAbsent) {
        let mut others = lies.iter().filter(|lie| ![Lie::ReplayedDealing, Lie::SelfAccusation].contains(lie));
        return others.find_map(|lie| false_dealing(*lie, state, bequest, me, secret, honest, rng));
    }
    let share = state.sharing(bequest.epoch).share(me, secret).ok()?;
    let victims = bequest.context.members().skip(bequest.committee.threshold()).collect();
    Some(misbehave::bad_reshare(&bequest.context, &share, victims, rng))
}

/// A verdict that complains of every dealer, with proofs that are sound or forged.
pub(super) fn false_verdict(
    ceremony: &Ceremony,
    me: MemberIndex,
    secret: &Secret,
    rng: &mut impl Random,
) -> Statement {
    let complain = if rng.gen_bool(0.5) { misbehave::false_complaint } else { misbehave::forged_complaint };
    let complaints = ceremony.dealings.values().map(|dealing| complain(dealing, me, secret, rng)).collect();
    Statement::Verdict { ceremony: ceremony.id, findings: Findings::default(), complaints }
}

/// A true complaint of the author's own dealing, if that is counted and gave it a bad share.
pub(super) fn self_accusation(
    ceremony: &Ceremony,
    me: MemberIndex,
    secret: &Secret,
    rng: &mut impl Random,
) -> Option<Statement> {
    let complaint = ceremony.dealings.get(&me)?.inspect(&ceremony.context, me, secret, rng).err()?;
    Some(Statement::Verdict {
        ceremony: ceremony.id,
        findings: Findings::default(),
        complaints: vec![complaint],
    })
}
