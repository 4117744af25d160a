//! How a starting replica learns that its log has every confirmed block. **Silence is never a no.**
//!
//! A quorum of replicas must show their newest certificates and [what lies beyond](super::notarized), and a threshold of each committee must have nothing beyond its log. Since
//! any of them may have started from an old disk too, it also takes one of these:
//!
//! - In each committee, more of those members have caught up than a quorum can leave out. One of them has confirmed the last block.
//! - Every member and every replica has just answered so, or is [waived](super::waiver). Then none of them has a block that it lacks.
//!   Their disks may all be too old to know of a later node, so it has also listened for any that [calls](crate::resupply).
//!
//! An [unsure](crate::poll::MemberState::Unsure) member counts toward the threshold only in the second way. If a whole threshold is
//! unsure, those alone may have confirmed a block, so they must be waived too.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::mpsc,
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};

use super::{
    members::{ANSWER_LIFETIME, Claims, Word},
    node::Node,
    notarized,
    status::Wait,
    waiver::Waiver,
};
use crate::{
    Committee,
    block::Header,
    poll::{Asker, Heard},
};

const ASK_EVERY: Duration = Duration::from_millis(200);
/// Two seconds, in which a holder that runs and can reach it has called. They are counted in ticks, so a pause uses none up.
const LISTEN_TICKS: u32 = 10;

/// Resolves once the rule holds. Until then it tells the operator whom it waits for.
pub(super) async fn hear(node: &Node) {
    let (replicas, began) = (&node.cluster.replicas, Instant::now());
    let (output, mut heard) = mpsc::channel(replicas.len());
    let askers = Vec::from_iter((0..replicas.len()).map(|it| Asker::new(&node.cluster, it, output.clone())));
    let ask = async |replica: usize, pause, before: Option<Option<Header>>| {
        sleep(pause).await;
        let asked = began.elapsed();
        let answer = async {
            let head = node.note_head_of(&replicas[replica]).await.ok()?;
            // While its log grows they are others each time, and it will soon have their certificates.
            if before.is_none_or(|before| before == head) {
                notarized::ask(node, &replicas[replica]).await.ok()?;
            }
            Some(head)
        };
        (replica, asked, timeout(ANSWER_LIFETIME, answer).await.ok().flatten())
    };
    let others = || (0..replicas.len()).filter(|replica| Some(*replica) != node.me);
    let mut heads = FuturesUnordered::from_iter(others().map(|replica| ask(replica, Duration::ZERO, None)));

    let (mut claims, mut answered) = (Claims::default(), vec![None; replicas.len()]);
    let (mut waiver, mut wait, mut ticks) = (Waiver::default(), Wait::new(&node.status), interval(ASK_EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut ticked = 0u32;
    loop {
        let mut news = None;
        tokio::select! {
            Some(Heard { poll, answers, .. }) = heard.recv() => {
                news = poll.checked_sub(1).map(Duration::from_millis).zip(answers);
            }
            Some((replica, asked, head)) = heads.next() => {
                answered[replica] = answered[replica].max(head.map(|_| asked));
                heads.push(ask(replica, ASK_EVERY, head));
            }
            _ = ticks.tick() => {
                // A poll's number tells its time, and 0 stands for no poll.
                askers.iter().for_each(|asker| asker.poll(began.elapsed().as_millis() as u64 + 1, 1));
                ticked = ticked.saturating_add(1);
                waiver = Waiver::read(&node.config.waiver_file()).await;
            }
        }
        let Some(confirmers) = node.admission.confirmers(node.number) else { continue };
        news.iter().for_each(|(asked, answers)| claims.check(node, &confirmers, *asked, answers));

        let now = began.elapsed();
        let silent = others().filter(|it| answered[*it].is_none_or(|asked| asked + ANSWER_LIFETIME <= now));
        let evidence = Evidence {
            committees: &confirmers.committees,
            claims: &claims,
            // A later block than the application has applied may name other committees.
            end: confirmers.position.min(confirmers.base + node.certified_height()),
            now,
            silent_replicas: silent.map(|replica| &*replicas[replica].name).collect(),
            max_faulty: node.cluster.max_faulty(),
        };
        let awaited = evidence.awaited(&waiver);
        if awaited.names.is_empty() && (awaited.is_vouched_for || ticked > LISTEN_TICKS) {
            let waived = Vec::from_iter(evidence.awaited(&Waiver::default()).names).join(", ");
            if !waived.is_empty() {
                tracing::warn!(
                    "its operator has waived {waived}, so it gives up any block that only they hold"
                );
            }
            return;
        }
        wait.tell(awaited.names, waiver.advice(&node.config.waiver_file(), awaited.has_quorums));
    }
}

/// All that has been heard, at one moment.
struct Evidence<'a> {
    committees: &'a [Committee],
    claims: &'a Claims,
    /// The position of this replica's last block.
    end: u64,
    now: Duration,
    silent_replicas: Vec<&'a str>,
    max_faulty: usize,
}

struct Awaited {
    /// The replica may vote once there are none.
    names: BTreeSet<String>,
    /// No waiver stands in for a quorum.
    has_quorums: bool,
    /// Whether members that have caught up speak for all other nodes, known or not.
    is_vouched_for: bool,
}

impl Evidence<'_> {
    fn awaited(&self, waiver: &Waiver) -> Awaited {
        let word = |key: &_| self.claims.word(key, self.end, self.now);
        let is_sure = |key: &_| self.claims.is_sure_of(key, self.end);
        let counts = |key: &_| is_sure(key) || word(key) == Word::Denies;
        let is_unsure = |key: &_| !counts(key) && word(key) == Word::Unsure;
        let answers = |key: &_| counts(key) || is_unsure(key);
        let needs_all = self.committees.iter().any(|it| {
            let needs_the_unsure = count(it, counts) < it.threshold && count(it, answers) >= it.threshold;
            needs_the_unsure || count(it, is_sure) <= it.members.len() - it.threshold
        });

        let mut has_quorums = self.silent_replicas.len() <= self.max_faulty;
        let replicas =
            self.silent_replicas.iter().filter(|name| !has_quorums || needs_all && !waiver.lists(name));
        let mut names = BTreeSet::from_iter(replicas.map(|name| name.to_string()));
        for committee in self.committees {
            let has_quorum = count(committee, answers) >= committee.threshold;
            let has_unsure_quorum = count(committee, is_unsure) >= committee.threshold;
            has_quorums &= has_quorum;
            for (name, key) in &committee.members {
                let (silent, ahead) = (format!("signer {name}"), format!("signer {name} (ahead)"));
                let name = match word(key) {
                    Word::Silent => silent,
                    // To waive one that is silent gives up no block that it then turns out to have.
                    Word::Ahead => ahead.clone(),
                    Word::Unsure if has_unsure_quorum => format!("{silent} (unsure)"),
                    Word::Unsure | Word::Denies => continue,
                };
                let is_waived = waiver.lists(&name) || waiver.lists(&ahead);
                if !has_quorum && !answers(key) || needs_all && !is_waived {
                    names.insert(name);
                }
            }
        }
        Awaited { names, has_quorums, is_vouched_for: !needs_all }
    }
}

fn count(committee: &Committee, test: impl Fn(&[u8; 32]) -> bool) -> usize {
    committee.members.iter().filter(|(_, key)| test(key)).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::poll::{Claim, MemberState};

    /// Whom one of four replicas awaits, beside a 5-of-7. `members` has a letter for each: Caught up or Starting, with nothing beyond
    /// the log; Unsure; Ahead; one whose answer is Old; and `-` for none.
    fn awaited(members: &str, silent_replicas: &[&str], waived: &str) -> String {
        let (mut claims, now) = (Claims::default(), ANSWER_LIFETIME);
        for (member, letter) in (0..).zip(members.chars()).filter(|(_, letter)| *letter != '-') {
            let state = match letter {
                'C' => MemberState::CaughtUp,
                'U' => MemberState::Unsure,
                _ => MemberState::Starting,
            };
            let claim = Claim { position: 10 + u64::from(letter == 'A'), state, ..Claim::default() };
            claims.keep([member; 32], if letter == 'O' { Duration::ZERO } else { now }, claim);
        }
        let members = (0..7).map(|member| (format!("s{member}"), [member; 32])).collect();
        let (committees, silent_replicas) =
            (&[Committee { members, threshold: 5 }], silent_replicas.to_vec());
        let evidence = Evidence { committees, claims: &claims, end: 10, now, silent_replicas, max_faulty: 1 };
        Vec::from_iter(evidence.awaited(&Waiver::parse(waived)).names).join(", ")
    }

    #[test]
    fn enough_members_that_have_caught_up_speak_for_the_absent() {
        assert_eq!(awaited("CCCSS-A", &["b3"], ""), "");
        assert_eq!(awaited("CCSSS-A", &["b3"], ""), "b3, signer s5, signer s6 (ahead)");
    }

    #[test]
    fn without_them_every_node_must_just_have_answered_or_be_waived() {
        assert_eq!(awaited("SSSSSSS", &[], ""), "");
        assert_eq!(awaited("SSSSSSO", &[], ""), "signer s6");
        assert_eq!(awaited("SSSSSS-", &["b3"], "b3\ns6"), "signer s6");
        assert_eq!(awaited("SSSSSS-", &["b3"], "signer s6"), "b3");
        assert_eq!(awaited("SSSSSS-", &["b3"], " b3, signer s6\r\n"), "");
    }

    #[test]
    fn a_waiver_of_silence_gives_up_no_block_that_is_then_claimed() {
        assert_eq!(awaited("SSSSSSA", &[], "signer s6"), "signer s6 (ahead)");
        for members in ["SSSSSSA", "SSSSSS-"] {
            assert_eq!(awaited(members, &[], "signer s6 (ahead)"), "");
        }
    }

    #[test]
    fn unsure_members_fill_a_quorum_only_beside_every_other_node() {
        assert_eq!(awaited("SSSUUUU", &[], ""), "");
        assert_eq!(awaited("CCCCUU-", &["b3"], ""), "b3, signer s6");
        assert_eq!(awaited("CCCCUU-", &["b3"], "b3, signer s6"), "");
        assert_eq!(awaited("CCCSSU-", &["b3"], ""), "");
    }

    #[test]
    fn unsure_members_that_alone_may_have_confirmed_a_block_must_be_waived_as_such() {
        let five = |mark| Vec::from_iter((0..5).map(|it| format!("signer s{it}{mark}"))).join(", ");
        assert_eq!(awaited("UUUUUSS", &[], &five("")), five(" (unsure)"));
        assert_eq!(awaited("UUUUUSS", &[], &five(" (unsure)")), "");
    }

    #[test]
    fn no_waiver_stands_in_for_a_quorum() {
        let three = "signer s4, signer s5, signer s6";
        assert_eq!(awaited("CCCC---", &[], three), three);
        assert_eq!(awaited("CCCCCCC", &["b2", "b3"], "b2, b3"), "b2, b3");
    }
}
