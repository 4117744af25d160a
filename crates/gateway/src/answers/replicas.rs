//! The replicas' health, and whose they are.

use std::{collections::BTreeMap, net::IpAddr};

use federation::{Card, State};
use follower::replica::Census;

use crate::{
    api::{Leaving, Replica, Replicas, SwitchOff},
    replicas::{ReplicaWatch, Seen},
};

pub(crate) fn replicas(state: &State, watch: &ReplicaWatch) -> Replicas {
    let seen = watch.seen();
    let (voting, needed) = (seen.iter().filter(|seen| seen.voting).count(), seen.len() - watch.max_faulty());
    let margin = voting as i32 - needed as i32;
    let items = seen.iter().map(|seen| replica(seen, margin)).collect();
    let (former, leaving) = removed(state, &watch.census());
    Replicas {
        position: state.position(),
        items,
        former,
        leaving,
        voting: voting as u16,
        needed: needed as u16,
        margin,
    }
}

/// The replicas that amendments have removed: those that may go, and those that may hold the last copies of a volume.
fn removed(state: &State, census: &Census) -> (Vec<String>, Vec<Leaving>) {
    let current = state.volume();
    let mut last_listed = BTreeMap::new();
    for volume in state.volumes() {
        last_listed.extend(volume.replicas.iter().map(|card| (&card.name, (card, volume.number))));
    }
    // Until the new volume has a block, its replicas may still need the last one's.
    let is_needed = |volume: u64| {
        !census.is_kept(volume) || volume + 1 == current.number && current.base == state.position()
    };
    let (mut former, mut leaving) = (Vec::new(), Vec::new());
    for (card, last) in last_listed.into_values().filter(|(_, last)| *last < current.number) {
        let Some(volume) = (0..=last).rfind(|volume| is_needed(*volume)) else {
            former.push(card.name.clone());
            continue;
        };
        let reason = format!(
            "The replica {} has been removed, but too few of today's replicas say that they have copied or pruned volume {volume}.",
            card.name
        );
        leaving.push(Leaving { name: card.name.clone(), address: card.client_address.clone(), reason });
    }
    (former, leaving)
}

/// The answer for some replicas together, each with whether it votes. None may go for good while the volume
/// lists it.
pub(crate) fn switch_off<'a>(
    these: impl Iterator<Item = (&'a str, bool)>,
    margin: i32,
) -> (SwitchOff, String) {
    let (names, voting): (Vec<_>, Vec<_>) = these.unzip();
    let names = names.join(" and ");
    match margin - voting.into_iter().map(i32::from).sum::<i32>() {
        ..0 => {
            (SwitchOff::No, format!("Without the replica {names}, too few are left to keep the log going."))
        }
        left => (
            SwitchOff::Briefly,
            format!(
                "The replica {names} is needed until an amendment removes it. Without it, the log has a margin of {left}."
            ),
        ),
    }
}

fn replica(Seen { card, reachable, voting, idle, awaited }: &Seen, margin: i32) -> Replica {
    let (switch_off, switch_off_reason) = switch_off([(&*card.name, *voting)].into_iter(), margin);
    Replica {
        name: card.name.clone(),
        address: card.client_address.clone(),
        reachable: *reachable,
        voting: *voting,
        idle_ms: if *voting { 0 } else { idle.as_millis() as u64 },
        waits_for: awaited.clone(),
        switch_off,
        switch_off_reason,
    }
}

/// Whether the replica with some name and address is this member's operator's. The log does not say who runs which, so this
/// goes by any name or host that the operator has had on a card, which errs on the side of staying.
pub(crate) fn is_run_by<'a>(state: &'a State, member: &Card) -> impl Fn(&str, &str) -> bool + use<'a> {
    let cards = state.ceremonies().flat_map(|ceremony| &ceremony.committee.members);
    let own: Vec<_> =
        cards.filter(|card| card.identity == member.identity || card.custodian == member.custodian).collect();
    move |name, address| own.iter().any(|card| card.name == name || share_a_machine(&card.endpoint, address))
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
    fn a_host_links_a_replica_to_a_signer_unless_it_is_loopback() {
        assert!(share_a_machine("Dave.example:7100", "dave.example:7201"));
        assert!(!share_a_machine("dave.example:7100", "erin.example:7100"));
        for host in ["127.0.0.2", "[::1]", "localhost"] {
            assert!(!share_a_machine(&format!("{host}:1"), &format!("{host}:2")));
        }
    }
}
