//! The replicas' health, and whose they are.

use std::{collections::BTreeSet, net::IpAddr, sync::Arc};

use federation::{Card, State, Volume};

use crate::{
    api::{Replica, Replicas, SwitchOff},
    replicas::{ReplicaWatch, Seen},
};

pub(crate) fn replicas(state: &State, watch: &ReplicaWatch) -> Replicas {
    let seen = watch.seen();
    let (voting, needed) = (seen.iter().filter(|seen| seen.voting).count(), seen.len() - watch.max_faulty());
    let margin = voting as i32 - needed as i32;
    let items = seen.iter().map(|seen| replica(seen, margin)).collect();
    // Until the new volume has a block, its replicas may still need the last one's.
    let is_proven = |volume: &&Arc<Volume>| volume.base < state.position();
    let mut volumes =
        state.volumes().filter(is_proven).map(|volume| volume.replicas.iter().map(|it| &it.name));
    let current: BTreeSet<_> = volumes.next_back().into_iter().flatten().collect();
    let former = volumes.flatten().collect::<BTreeSet<_>>().difference(&current).copied().cloned().collect();
    Replicas {
        position: state.position(),
        items,
        former,
        voting: voting as u16,
        needed: needed as u16,
        margin,
    }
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

/// The replicas of this member's operator. The log does not say who runs which, so this goes by any name or host that
/// the operator has had on a card, which errs on the side of staying.
pub(crate) fn run_by<'a>(state: &State, member: &Card, replicas: &'a Replicas) -> Vec<&'a Replica> {
    let cards = state.ceremonies().flat_map(|ceremony| &ceremony.committee.members);
    let own: Vec<_> =
        cards.filter(|card| card.identity == member.identity || card.custodian == member.custodian).collect();
    let runs = |replica: &&Replica| {
        own.iter().any(|card| card.name == replica.name || share_a_machine(&card.endpoint, &replica.address))
    };
    replicas.items.iter().filter(runs).collect()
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
