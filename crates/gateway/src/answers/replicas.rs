//! The replicas' health, and whose they are.
//!
//! A proposal reaches only those that have a link to its leader. So the log is sure to grow while n - f voting replicas all have
//! links to one another, since one of any n - f may lead. Margins count the largest such group.

use std::{collections::BTreeSet, net::IpAddr};

use client::{
    api::{Leaving, NodeProblem, Replica, Replicas, Severity, SwitchOff},
    words::span,
};
use federation::{Card, State, genesis, governance::Action};

use super::{copies::Copies, problem, why_slow};
use crate::replicas::{ReplicaWatch, Seen};

/// A replica pauses for a moment whenever the log does, and a gateway that has just started has heard from none.
pub(super) const MAX_REPLICA_IDLE_MS: u64 = 5_000;

pub(crate) fn replicas(state: &State, watch: &ReplicaWatch) -> Replicas {
    let seen = watch.seen();
    let needed = seen.len() - watch.max_faulty();
    let mut items: Vec<_> = seen.iter().map(|one| replica(one, &seen)).collect();
    for place in 0..items.len() {
        (items[place].switch_off, items[place].switch_off_reason) =
            switch_off(&[&items[place]], &items, needed);
    }
    // While the log waits for slow replicas, none says that it votes. That is nothing against the others.
    let limps =
        items.iter().filter(|it| it.voting).count() < needed && items.iter().any(|it| it.slow.is_some());
    for it in &mut items {
        if limps && it.reachable && (it.slow.is_some() || it.idle_ms < MAX_REPLICA_IDLE_MS) {
            (it.voting, it.idle_ms) = (true, 0);
        }
        it.problem = problem_of(it);
    }
    let voting = items.iter().filter(|it| it.voting).count();
    // Those that vote have just seen the log grow, whichever links are cut.
    let margin = margin(items.iter(), needed).max((voting as i32 - needed as i32).min(0));
    let copies = watch.copies();
    let (former, leaving) = removed(state, &copies);
    Replicas {
        position: state.position(),
        items,
        former,
        leaving,
        history_at_risk: copies.alarm(state),
        history_unproven: copies.unproven(state),
        voting: voting as u16,
        needed: needed as u16,
        margin,
    }
}

fn problem_of(
    Replica { reachable, voting, slow, idle_ms, waits_for, no_link_to, .. }: &Replica,
) -> Option<NodeProblem> {
    let idle = format!("no vote for {}", span(*idle_ms));
    match slow {
        _ if !reachable => problem(Severity::Critical, "unreachable", idle),
        _ if !voting && !waits_for.is_empty() => {
            problem(Severity::Warning, "not voting", format!("{idle}; waits for {}", waits_for.join(", ")))
        }
        Some(why) => problem(Severity::Warning, "slow", why.to_string()),
        _ if !voting => problem(Severity::Warning, "not voting", idle),
        _ if no_link_to.is_empty() => None,
        _ => problem(Severity::Warning, "lacks links", format!("no link to {}", no_link_to.join(", "))),
    }
}

/// The replicas that amendments have removed: those that may go, and those that may hold the last copies of a volume or
/// be voted in again.
fn removed(state: &State, copies: &Copies) -> (Vec<String>, Vec<Leaving>) {
    let current = state.volume();
    let mut last_listed: Vec<(&genesis::Replica, u64)> = Vec::new();
    for volume in state.volumes() {
        for card in &volume.replicas {
            last_listed.retain(|(earlier, _)| !is_same_process(earlier, card));
            last_listed.push((card, volume.number));
        }
    }
    last_listed.sort_by_key(|(card, _)| &card.name);
    // Until the new volume has a block, its replicas may still need the last one's.
    let has_just_ended = |volume: &u64| volume + 1 == current.number && current.base == state.position();
    let (mut former, mut leaving) = (Vec::new(), Vec::new());
    for &(card, last) in last_listed.iter().filter(|(_, last)| *last < current.number) {
        let name = &card.name;
        let reason = if let Some(volume) =
            Some(last).filter(has_just_ended).or_else(|| copies.needed_from(state, last))
        {
            format!(
                "The replica {name} has been removed, but too few of today's replicas hold volume {volume}. {} If it is pruned, copy its file into their archives.",
                copies.holders(volume)
            )
        } else if newcomers(state).any(|other| other.name == *name || is_same_process(card, other)) {
            format!("An open motion proposes the replica {name} for the next volume.")
        } else {
            // The bare name stands for the last card that had it, which may be in use.
            let mut later = state.volumes().filter(|it| it.number > last).flat_map(|it| &it.replicas);
            let is_replaced = later.any(|other| other.name == card.name);
            former.push(if is_replaced {
                format!("{}@{}", card.name, card.client_address)
            } else {
                card.name.clone()
            });
            continue;
        };
        leaving.push(Leaving { name: card.name.clone(), address: card.client_address.clone(), reason });
    }
    (former, leaving)
}

/// The replicas that open motions would add.
pub(super) fn newcomers(state: &State) -> impl Iterator<Item = &genesis::Replica> {
    let proposed = state.open_motions().flat_map(|(_, open)| match &open.motion.action {
        Action::Amend(amendment) => &amendment.replicas[..],
        _ => &[],
    });
    proposed.filter(|card| !state.volume().replicas.contains(card))
}

/// Whether a later card takes over the process of an earlier one. A second process has a key of its own, and under the same
/// name also ports of its own.
fn is_same_process(one: &genesis::Replica, other: &genesis::Replica) -> bool {
    let shares_a_port = one.client_address == other.client_address || one.peer_address == other.peer_address;
    one.key == other.key || one.name == other.name && shares_a_port
}

/// The pairs among these replicas that have no link.
pub(super) fn cut_links<'a>(these: impl Iterator<Item = &'a Replica> + Clone) -> Vec<[&'a str; 2]> {
    let pairs = these.clone().flat_map(|one| these.clone().map(move |other| (one, other)));
    let cuts = pairs.filter(|(one, other)| one.name < other.name && one.no_link_to.contains(&other.name));
    cuts.map(|(one, other)| [&*one.name, &*other.name]).collect()
}

/// How many of these replicas may fail. Below zero, only the sign is exact.
fn margin<'a>(these: impl Iterator<Item = &'a Replica> + Clone, needed: usize) -> i32 {
    let spare = these.clone().filter(|it| it.voting).count() as i32 - needed as i32;
    spare_beside(&cut_links(these), spare)
}

/// What is left of `spare` once an end of each cut link is left out, as few as can be. It is at most f, so at most 2,048
/// choices are tried.
pub fn spare_beside(cuts: &[[&str; 2]], spare: i32) -> i32 {
    let Some([one, other]) = cuts.first().filter(|_| spare >= 0) else { return spare };
    let without = |end| {
        let rest: Vec<_> = cuts.iter().filter(|cut| !cut.contains(end)).copied().collect();
        spare_beside(&rest, spare - 1)
    };
    without(one).max(without(other))
}

/// The answer for some of `all` the replicas together. None may go for good while the volume lists it.
pub(crate) fn switch_off(these: &[&Replica], all: &[Replica], needed: usize) -> (SwitchOff, String) {
    let names = these.iter().map(|it| &*it.name).collect::<Vec<_>>().join(" and ");
    let others =
        all.iter().filter(|it| it.slow.is_none() && these.iter().all(|leaver| leaver.name != it.name));
    match margin(others.clone(), needed) {
        ..0 => {
            let cuts = cut_links(others).into_iter();
            let cuts: String = cuts.map(|[one, other]| format!(" {one} has no link to {other}.")).collect();
            (
                SwitchOff::No,
                format!("Without the replica {names}, too few are left to keep the log going.{cuts}"),
            )
        }
        left => (
            SwitchOff::Briefly,
            format!(
                "The replica {names} is needed until an amendment removes it. Without it, the log has a margin of {left}."
            ),
        ),
    }
}

/// Whether two voting replicas have no link. A cut shows at both ends, so if one end denies it, the other's word is only
/// old, as after a restart. A liar can thus cost no more than its own vote.
fn is_cut(one: &Seen, other: &Seen) -> bool {
    let says = |from: &Seen, to: &Seen| from.unlinked.as_ref().map(|names| names.contains(&to.card.name));
    let words = [says(one, other), says(other, one)];
    one.voting && other.voting && words.contains(&Some(true)) && !words.contains(&Some(false))
}

/// All but whether it may be switched off.
fn replica(seen: &Seen, all: &[Seen]) -> Replica {
    let Seen { card, reachable, voting, idle, awaited, late, delays: [disk_ms, late_ms], .. } = seen;
    let parts = [("its disk is slow", *disk_ms), ("the other replicas find it late", *late_ms)];
    let cut_off = all.iter().filter(|other| other.card.key != card.key && is_cut(seen, other));
    Replica {
        name: card.name.clone(),
        address: card.client_address.clone(),
        provider: card.provider.clone(),
        reachable: *reachable,
        voting: *voting,
        slow: why_slow(*late, &parts).filter(|_| *reachable),
        problem: None,
        idle_ms: if *voting { 0 } else { idle.as_millis() as u64 },
        waits_for: awaited.clone(),
        no_link_to: cut_off.map(|other| other.card.name.clone()).collect(),
        switch_off: SwitchOff::No,
        switch_off_reason: String::new(),
    }
}

/// Whether the replica with some name and address is this member's operator's. The log does not say who runs which, so this
/// goes by any name or host that the operator, and the replica's key, have had on a card. That errs on the side of staying.
pub(crate) fn is_run_by<'a>(state: &'a State, member: &Card) -> impl Fn(&str, &str) -> bool + use<'a> {
    let cards = state.ceremonies().flat_map(|ceremony| &ceremony.committee.members);
    let own: Vec<_> =
        cards.filter(|card| card.identity == member.identity || card.custodian == member.custodian).collect();
    let listed = move || state.volumes().flat_map(|volume| &volume.replicas).chain(newcomers(state));
    let is_own = |it: &&genesis::Replica| {
        own.iter().any(|card| card.name == it.name || share_a_machine(&card.endpoint, &it.client_address))
    };
    let keys: BTreeSet<_> = listed().filter(is_own).map(|it| it.key).collect();
    move |name, address| {
        listed().any(|it| it.name == name && it.client_address == address && keys.contains(&it.key))
    }
}

/// Loopback addresses say nothing of whose machine it is.
fn share_a_machine(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|address| address.rsplit_once(':').map_or(address, |(host, _)| host));
    let ip = one.trim_matches(['[', ']']).parse::<IpAddr>();
    one.eq_ignore_ascii_case(other) && one != "localhost" && !ip.is_ok_and(|ip| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cut_links_cost_the_fewest_replicas_that_have_an_end_of_each() {
        assert_eq!(spare_beside(&[], 2), 2);
        assert_eq!(spare_beside(&[["a", "d"], ["b", "d"], ["c", "d"]], 2), 1);
        assert_eq!(spare_beside(&[["a", "b"], ["a", "c"], ["b", "c"]], 2), 0);
        assert!(spare_beside(&[["a", "b"], ["c", "d"]], 1) < 0);
    }

    #[test]
    fn a_host_links_a_replica_to_a_signer_unless_it_is_loopback() {
        assert!(share_a_machine("Dave.example:7100", "dave.example:7201"));
        assert!(!share_a_machine("dave.example:7100", "erin.example:7100"));
        for host in ["127.0.0.2", "[::1]", "localhost"] {
            assert!(!share_a_machine(&format!("{host}:1"), &format!("{host}:2")));
        }
    }

    #[test]
    fn a_card_that_only_spells_its_addresses_anew_is_the_same_process() {
        let card = |key, host| genesis::Replica {
            name: "b4".into(),
            key: [key; 32],
            peer_address: format!("{host}:1"),
            client_address: format!("{host}:2"),
            provider: None,
        };
        assert!(is_same_process(&card(1, "127.0.0.1"), &card(1, "localhost")));
        assert!(!is_same_process(&card(1, "127.0.0.1"), &card(2, "127.0.0.2")));
    }
}
