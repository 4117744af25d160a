//! How a starting replica learns that its log has every block that was confirmed before its start.
//!
//! It [polls](crate::poll) the members until a quorum has answered with blocks that are not beyond its log's end. That quorum shares a
//! sound member with the one that confirmed any block. Members that are ahead [hand over](crate::resupply) what it lacks.
//!
//! Hashes are not compared. A member on another branch shows that the log has already forked, and no wait would mend that.

use std::{collections::HashMap, time::Duration};

use tokio::{
    sync::mpsc,
    time::{Instant, MissedTickBehavior, interval},
};

use super::{node::Node, status::Wait};
use crate::{
    Committee, Confirmers,
    poll::{Answers, Asker, Claim, Heard, MemberState},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Starting members may all have lost the same blocks. A quorum that rests on them waits this long for the other members.
const WAIT_FOR_THE_REST: Duration = Duration::from_secs(5);

/// Each member's newest answer to a poll of this run.
type Claims = HashMap<[u8; 32], Claim>;

/// Resolves once a quorum says that the log has all that was confirmed when this was called. Gives the state of the best member that
/// it is sure to share with any other quorum, which must be `at_least` this one.
pub(super) async fn catch_up(node: &Node, at_least: MemberState) -> MemberState {
    let (output, mut heard) = mpsc::channel(node.cluster.replicas.len());
    let ask = |replica| Asker::new(&node.cluster, replica, output.clone());
    let askers: Vec<_> = (0..node.cluster.replicas.len()).map(ask).collect();
    let (mut claims, mut polls, mut quorum_since) = (Claims::new(), interval(POLL_INTERVAL), None);
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut wait = Wait::new(&node.status);
    loop {
        let answers = tokio::select! {
            Some(Heard { poll, answers, .. }) = heard.recv() => answers.filter(|_| poll > 0),
            _ = polls.tick() => {
                askers.iter().for_each(|asker| asker.poll(1, 1));
                None
            }
        };
        let Some(confirmers) = node.admission.confirmers(node.number) else { continue };
        answers.iter().for_each(|answers| check(node, &confirmers, answers, &mut claims));

        // A later block than the application has applied may name other committees.
        let height = node.certified_height();
        let end = confirmers.position.min(confirmers.base + height);
        let state_of = |key: &[u8; 32]| claims.get(key).filter(|it| it.position <= end).map(|it| it.state);
        let missing = Vec::from_iter(confirmers.members().filter(|(_, key)| state_of(key).is_none()));
        let states = confirmers.committees.iter().map(|committee| shared_state(committee, state_of));
        match states.min().unwrap_or(Some(MemberState::CaughtUp)).filter(|state| *state >= at_least) {
            Some(state) => {
                let has_waited = quorum_since.get_or_insert_with(Instant::now).elapsed() >= WAIT_FOR_THE_REST;
                if state == MemberState::CaughtUp || missing.is_empty() || has_waited {
                    return state;
                }
            }
            None => quorum_since = None,
        }
        // Beyond that, the operator is told of the replicas that would do as well.
        if at_least == MemberState::Restored {
            wait.tell(missing.iter().map(|(name, _)| format!("signer {name}")));
        }
    }
}

/// Keeps the answers that are news and well signed. One from a member that has caught up stands, unless a later one is lower.
fn check(node: &Node, confirmers: &Confirmers, Answers { claim, signatures }: &Answers, claims: &mut Claims) {
    for (_, key) in confirmers.members() {
        let is_news = claims.get(key).is_none_or(|old| match old.state {
            MemberState::CaughtUp => claim.position < old.position,
            state => (old.position, state) != (claim.position, claim.state),
        });
        let mut theirs = signatures.iter().filter(|(prefix, _)| key.starts_with(prefix));
        if is_news && theirs.any(|(_, it)| node.admission.is_from_member(key, &claim.message(), it)) {
            claims.insert(*key, *claim);
        }
    }
}

/// If a threshold has a state, the best that more members have than any other quorum can leave out.
fn shared_state(
    Committee { members, threshold }: &Committee,
    state_of: impl Fn(&[u8; 32]) -> Option<MemberState>,
) -> Option<MemberState> {
    let mut states: Vec<_> = members.iter().filter_map(|(_, key)| state_of(key)).collect();
    states.sort_unstable();
    states.iter().nth_back(members.len() - threshold).copied().filter(|_| states.len() >= *threshold)
}

#[cfg(test)]
mod tests {
    use super::{MemberState::*, *};

    #[test]
    fn a_quorum_is_as_sure_as_the_best_member_that_it_shares_with_every_other() {
        let members = (0..7).map(|member| (String::new(), [member; 32])).collect();
        let five_of_seven = Committee { members, threshold: 5 };
        let of = |states: &[_]| shared_state(&five_of_seven, |key| states.get(usize::from(key[0])).copied());
        assert_eq!(of(&[CaughtUp; 4]), None);
        assert_eq!(of(&[CaughtUp, CaughtUp, CaughtUp, Restored, Restored]), Some(CaughtUp));
        assert_eq!(of(&[CaughtUp, CaughtUp, Restarted, Restored, Restored]), Some(Restarted));
        assert_eq!(of(&[CaughtUp, CaughtUp, Restored, Restored, Restored, Restored]), Some(Restored));
    }
}
