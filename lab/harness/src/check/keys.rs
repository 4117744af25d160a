//! P2: a key activates only if custodians asked for it, its transcript verifies, and its members have proven that
//! they can sign. Each key is derived afresh from the log's entries.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use federation::{
    Body, CeremonyId, Committee, Digest, Epoch, Event, Key, MemberIndex, MemberSet, Position, Statement,
    ceremony::Exclusion,
    governance::{Action, Motion},
};
use threshold::{
    keygen::{Complaint, Context, Dealing, Escrow, GroupKey},
    tagged_hash,
};

use super::terms::Terms;
use crate::{History, history::LogBlock};

/// What the events claim of a ceremony that made a key.
pub(super) struct Activation<'a> {
    pub(super) epoch: Epoch,
    key: Key,
    ceremony: CeremonyId,
    /// `None` if no motion names one.
    pub(super) committee: Option<&'a Committee>,
    motion: Option<&'a Motion>,
    pub(super) dealers: BTreeSet<&'a str>,
    started: Position,
    /// Where its dealers were fixed.
    fixed: Position,
    pub(super) activated: Position,
}

pub(super) fn proposals(history: &History) -> HashMap<Digest, &Motion> {
    statements(&history.log)
        .filter_map(
            |(_, said)| {
                if let Statement::Propose(motion) = said { Some((motion.id(), motion)) } else { None }
            },
        )
        .collect()
}

pub(super) fn activations(history: &History) -> Vec<Activation<'_>> {
    let proposals = proposals(history);
    let (mut all, mut carried, mut fixed) = (Vec::new(), None, Position(0));
    let (mut id, mut motion, mut started, mut dealers) = (CeremonyId(0), None, Position(0), BTreeSet::new());
    for (block, event) in history.events() {
        match event {
            Event::MotionCarried { motion } => carried = proposals.get(motion).copied(),
            Event::CeremonyStarted { ceremony, .. } => {
                (id, motion, started, dealers) = (*ceremony, carried.take(), block.position, BTreeSet::new());
            }
            Event::Dealt { member, .. } => drop(dealers.insert(member.as_str())),
            Event::DealerExcluded { member, .. } => drop(dealers.remove(member.as_str())),
            Event::ProvingOpened { dealers: counted, .. } => {
                dealers.retain(|dealer| counted.iter().any(|name| name == dealer));
                fixed = block.position;
            }
            &Event::Activated { epoch, group_key: key, .. } => {
                let committee = match motion.and_then(|motion| motion.action.committee()) {
                    Some(committee) => Some(&**committee),
                    None => all.is_empty().then_some(&history.genesis.charter.committee),
                };
                let (dealers, activated) = (std::mem::take(&mut dealers), block.position);
                all.push(Activation {
                    epoch,
                    key,
                    ceremony: id,
                    committee,
                    motion,
                    dealers,
                    started,
                    fixed,
                    activated,
                });
            }
            _ => {}
        }
    }
    all
}

pub(super) fn check(history: &History, terms: &Terms, activations: &[Activation]) -> Vec<String> {
    let check_one = |(index, activation): (usize, &Activation)| {
        let committee = activation.committee.ok_or("no motion proposed its committee")?;
        require(activation.epoch == Epoch(index as u64), "it is out of order")?;
        if let Some(parent) = index.checked_sub(1) {
            check_authority(history, activation, &activations[parent])?;
        }
        check_transcript(history, activation, committee)
    };
    let failures =
        activations.iter().enumerate().filter_map(|one| Some((one.1.epoch, check_one(one).err()?)));
    let failures = failures.map(|(epoch, problem)| format!("epoch {epoch} was activated, but {problem}"));
    failures.chain(false_blame(history)).chain(false_silence(history, terms)).collect()
}

/// A rotation lists a dealer as silent only once its time is up, and by then lists all who have not dealt.
fn false_silence(history: &History, terms: &Terms) -> Vec<String> {
    let (proposals, mut found) = (proposals(history), Vec::new());
    let (mut unheard, mut began) = (BTreeSet::new(), None);
    for (block, event) in history.events() {
        let is_up =
            began.map(|began| block.uptime.since(began) >= terms.at(block.position).phase_deadline_ms);
        match event {
            Event::MotionCarried { motion } => {
                if let Some(next) = proposals.get(motion).and_then(|it| it.action.committee()) {
                    unheard = next.members.iter().map(|card| &card.name).collect();
                }
            }
            Event::CeremonyStarted { epoch, .. } if epoch.0 > 0 => began = Some(block.uptime),
            Event::DealerExcluded { member, reason: Exclusion::Silent, .. } if is_up == Some(false) => {
                found.push(format!("{member} is listed as silent before its time was up"))
            }
            Event::Dealt { member, .. } | Event::DealerExcluded { member, .. } => {
                unheard.remove(member);
            }
            Event::ProvingOpened { .. } if is_up == Some(true) && !unheard.is_empty() => {
                found.push(format!("{unheard:?} did not deal in time, and are not listed as silent"))
            }
            _ => {}
        }
    }
    found
}

/// Operators remove whoever an abort names, so those must be too many for the ceremony to have done without.
fn false_blame(history: &History) -> Vec<String> {
    let (proposals, mut found) = (proposals(history), Vec::new());
    let mut committee = &history.genesis.charter.committee;
    for (_, event) in history.events() {
        match event {
            Event::MotionCarried { motion } => {
                if let Some(next) = proposals.get(motion).and_then(|it| it.action.committee()) {
                    committee = next;
                }
            }
            Event::CeremonyAborted { ceremony, failed, .. }
                if (1..=committee.members.len() - usize::from(committee.min_ready))
                    .contains(&failed.len()) =>
            {
                found.push(format!(
                    "ceremony {ceremony} blames {failed:?}, who are too few to have aborted it"
                ));
            }
            _ => {}
        }
    }
    found
}

type Verdict = Result<(), &'static str>;

fn require(holds: bool, problem: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(problem) }
}

fn check_authority(history: &History, activation: &Activation, parent: &Activation) -> Verdict {
    let (Some(motion), Some(_)) = (activation.motion, parent.committee) else { return Ok(()) };
    // An amendment names no parent. Its ceremony, and whose approvals count, say the same.
    let names_another =
        matches!(motion.action, Action::Rotate { parent: named, .. } if named != parent.epoch);
    require(!names_another && motion.ceremony + 1 == activation.ceremony, "its motion was stale")?;
    require(
        is_approved(history, motion, parent, activation.started),
        "too few custodians approved its motion",
    )
}

/// Whether a threshold of this epoch's custodians approved the motion, between its activation and `until`.
pub(super) fn is_approved(history: &History, motion: &Motion, epoch: &Activation, until: Position) -> bool {
    let (id, Some(custodians)) = (motion.id(), epoch.committee) else { return false };
    let approvals: BTreeSet<MemberIndex> = statements(between(history, epoch.activated, until))
        .filter(|(_, said)| {
            **said == Statement::Approve(id) || matches!(said, Statement::Propose(put) if put == motion)
        })
        .filter_map(|(author, _)| custodians.custodian(author))
        .collect();
    approvals.len() >= custodians.threshold()
}

fn check_transcript(history: &History, activation: &Activation, committee: &Committee) -> Verdict {
    let id = activation.ceremony;
    let context = Context {
        reshares: None,
        federation: history.genesis.id.0,
        ceremony: id.0,
        threshold: committee.threshold,
        encryption_keys: committee.members.iter().filter_map(|card| card.encryption.point()).collect(),
    };
    let said_until = |last| -> Vec<(MemberIndex, &Statement)> {
        said_in_ceremony(between(history, activation.started.max(Position(1)), last), &context, committee)
    };
    let (said, said_in_time) = (said_until(activation.activated), said_until(activation.fixed));

    let mut dealings = BTreeMap::new();
    for (dealer, _) in committee.iter().filter(|(_, card)| activation.dealers.contains(card.name.as_str())) {
        let first = said.iter().find_map(|(author, statement)| match statement {
            Statement::Dealing { ceremony, dealing } if *ceremony == id && *author == dealer => Some(dealing),
            _ => None,
        });
        let dealing = first.and_then(|bytes| Dealing::check(bytes, &context, dealer).ok());
        dealings.insert(dealer, dealing.ok_or("a counted dealer's first dealing does not verify")?);
    }
    let key = GroupKey::derive(&context, &dealings.values().collect::<Vec<_>>());
    let key = key.ok().filter(|key| Key::from(key.output_key()) == activation.key);
    let key = key.ok_or("its transcript gives another key")?;

    for dealing in dealings.values() {
        check_dealer(history, &context, committee, dealing, &said_in_time)?;
    }

    let (mut signed, mut ready) = (false, BTreeSet::new());
    for &(member, statement) in &said {
        match statement {
            Statement::ShareProof { ceremony, observation, proof } if *ceremony == id => {
                ready
                    .extend(key.verify_share_proof(member, &observation.to_bytes(), proof).then_some(member));
            }
            Statement::KeyProof { ceremony, signature } if *ceremony == id => {
                signed |= threshold::verify(&key.output_key(), &key.proving_message(), signature);
            }
            _ => {}
        }
        if signed && ready.len() >= committee.threshold().max(committee.min_ready.into()) {
            return Ok(());
        }
    }
    Err(if signed { "too few members proved their share" } else { "its committee never signed with it" })
}

/// What members said in these blocks, the first of which started the ceremony. Dealings, escrows and verdicts count only
/// if they were made on this log, and on the dealings and escrows that it holds.
fn said_in_ceremony<'a>(
    blocks: &'a [LogBlock],
    context: &Context,
    committee: &Committee,
) -> Vec<(MemberIndex, &'a Statement)> {
    let (mut said, mut dealings, mut escrows) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    let digest = |bytes: &[u8]| tagged_hash("custody/posted/v1", &[bytes]);
    for entry in blocks.iter().flat_map(|block| &block.entries) {
        let (Some(member), Body::Statement(statement)) = (committee.member(entry.author()), entry.body())
        else {
            continue;
        };
        let names = |named: Vec<Option<&[u8; 32]>>| {
            let named: Option<Vec<_>> = named.into_iter().collect();
            let start = blocks[0].hash.first_chunk::<16>().expect("a hash is longer");
            named.is_some_and(|named| {
                entry.basis().0 == Digest::of("custody/basis/v1", &(start, context.hash(), named)).0
            })
        };
        match statement {
            Statement::Dealing { dealing, .. } if names(Vec::new()) => {
                dealings.entry(member).or_insert_with(|| digest(dealing));
            }
            Statement::Escrow { escrow, .. } if names(vec![dealings.get(&member)]) => {
                escrows.entry(member).or_insert_with(|| digest(escrow));
            }
            Statement::Verdict { findings, complaints, .. } => {
                let checked: BTreeSet<_> =
                    findings.valid_escrows.iter().chain(findings.invalid_escrows.iter()).collect();
                let mut dealers: BTreeSet<_> = complaints.iter().map(Complaint::dealer).collect();
                dealers.extend(findings.good_shares.iter().chain(checked.iter().copied()));
                let dealt = dealers.iter().map(|dealer| dealings.get(dealer));
                if !names(dealt.chain(checked.iter().map(|dealer| escrows.get(dealer))).collect()) {
                    continue;
                }
            }
            Statement::Dealing { .. } | Statement::Escrow { .. } => continue,
            _ => {}
        }
        said.push((member, statement));
    }
    said
}

/// Every member had said that its share from this dealer was good, or has it in a valid escrow.
fn check_dealer(
    history: &History,
    context: &Context,
    committee: &Committee,
    dealing: &Dealing,
    said: &[(MemberIndex, &Statement)],
) -> Verdict {
    let (id, dealer) = (CeremonyId(context.ceremony), dealing.dealer());
    let (mut served, mut escrows, mut has_dealt) = (MemberSet::default(), Vec::new(), false);
    for &(member, statement) in said {
        match statement {
            Statement::Dealing { ceremony, .. } if *ceremony == id => has_dealt |= member == dealer,
            Statement::Verdict { ceremony, findings, complaints } if *ceremony == id => {
                let is_true =
                    |complaint: &Complaint| has_dealt && complaint.is_true(context, member, dealing);
                let unheard =
                    complaints.iter().any(is_true) && !has_lied(history, id, &committee.card(member).name);
                require(!unheard, "a dealer was counted against a true complaint")?;
                if findings.good_shares.contains(dealer) {
                    served.insert(member);
                }
            }
            Statement::Escrow { ceremony, escrow } if *ceremony == id && member == dealer => {
                escrows.extend(Escrow::from_bytes(escrow));
            }
            _ => {}
        }
    }
    let unserved: MemberSet = context.members().filter(|member| !served.contains(*member)).collect();
    let serves_them =
        |escrow: &Escrow| escrow.members().includes(unserved) && escrow.is_valid(context, dealing);
    let all_served = unserved.is_empty() || escrows.iter().any(serves_them);
    require(all_served, "a member has neither confirmed a counted dealer's share nor a valid escrow of it")
}

/// A member that has complained falsely is not heard again.
fn has_lied(history: &History, id: CeremonyId, name: &str) -> bool {
    let mut events = history.events().map(|(_, event)| event);
    events.any(|event| matches!(event, Event::FalseComplaint { ceremony, member } if *ceremony == id && member == name))
}

fn between(history: &History, first: Position, last: Position) -> &[LogBlock] {
    let log = &history.log[..history.log.partition_point(|block| block.position <= last)];
    &log[log.partition_point(|block| block.position < first)..]
}

fn statements(blocks: &[LogBlock]) -> impl Iterator<Item = (&Key, &Statement)> {
    blocks.iter().flat_map(|block| &block.entries).filter_map(|entry| match entry.body() {
        Body::Statement(statement) => Some((entry.author(), statement)),
        Body::Request(_) => None,
    })
}
