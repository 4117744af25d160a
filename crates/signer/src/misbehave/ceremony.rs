//! Lies in key generation.

use std::collections::BTreeSet;

use federation::{Key, MemberIndex, State, Statement, ceremony::Ceremony};
use rand::{Rng, seq::IteratorRandom};
use threshold::{
    Secret,
    keygen::{Dealing, misbehave},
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
    statement: Statement,
    rng: &mut impl Random,
) -> Vec<Statement> {
    let Statement::Dealing { ceremony: id, dealing: honest } = statement else { return vec![statement] };
    let Some((ceremony, me)) = state.ceremony(id).and_then(|c| Some((c, c.committee.member(me)?))) else {
        return Vec::new();
    };
    let first = lies.iter().find_map(|lie| false_dealing(*lie, state, ceremony, me, &honest, rng));
    let second =
        lies.contains(&Lie::TwoDealings).then(|| Dealing::deal(&ceremony.context, me, rng).to_bytes());
    let dealings = [first.unwrap_or(honest)].into_iter().chain(second);
    dealings.map(|dealing| Statement::Dealing { ceremony: id, dealing }).collect()
}

fn false_dealing(
    lie: Lie,
    state: &State,
    ceremony: &Ceremony,
    me: MemberIndex,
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
        _ => return None,
    })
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
    Statement::Verdict { ceremony: ceremony.id, complaints }
}
