//! P2: a key activates only if custodians asked for it, its transcript verifies, and its members have proven that
//! they can sign. Each key is derived afresh from the log's entries.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use federation::{
    Body, CeremonyId, Committee, Epoch, Event, Key, MemberIndex, MemberSet, Position, Statement,
    governance::{Action, Motion},
};
use threshold::keygen::{Complaint, Context, Dealing, Escrow, GroupKey};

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
    activated: Position,
}

pub(super) fn activations(history: &History) -> Vec<Activation<'_>> {
    let proposals: HashMap<_, _> =
        statements(&history.log)
            .filter_map(|(_, said)| {
                if let Statement::Propose(motion) = said { Some((motion.id(), motion)) } else { None }
            })
            .collect();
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
                let committee = match motion.map(|motion| &motion.action) {
                    Some(Action::Rotate { committee, .. }) => Some(&**committee),
                    _ => all.is_empty().then_some(&history.genesis.charter.committee),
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

pub(super) fn check(history: &History, activations: &[Activation]) -> Vec<String> {
    let check_one = |(index, activation): (usize, &Activation)| {
        let committee = activation.committee.ok_or("no motion proposed its committee")?;
        require(activation.epoch == Epoch(index as u64), "it is out of turn")?;
        if let Some(parent) = index.checked_sub(1) {
            check_authority(history, activation, &activations[parent])?;
        }
        check_transcript(history, activation, committee)
    };
    let failures =
        activations.iter().enumerate().filter_map(|one| Some((one.1.epoch, check_one(one).err()?)));
    failures.map(|(epoch, problem)| format!("epoch {epoch} was activated, but {problem}")).collect()
}

type Verdict = Result<(), &'static str>;

fn require(holds: bool, problem: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(problem) }
}

fn check_authority(history: &History, activation: &Activation, parent: &Activation) -> Verdict {
    let (Some(motion), Some(custodians)) = (activation.motion, parent.committee) else { return Ok(()) };
    let names_parent = matches!(motion.action, Action::Rotate { parent: named, .. } if named == parent.epoch);
    require(names_parent && motion.ceremony + 1 == activation.ceremony, "its motion was stale")?;
    let id = motion.id();
    let approvals: BTreeSet<MemberIndex> = statements(between(history, parent.activated, activation.started))
        .filter(|(_, said)| {
            **said == Statement::Approve(id) || matches!(said, Statement::Propose(put) if put == motion)
        })
        .filter_map(|(author, _)| custodians.custodian(author))
        .collect();
    require(approvals.len() >= custodians.threshold(), "too few custodians approved its motion")
}

fn check_transcript(history: &History, activation: &Activation, committee: &Committee) -> Verdict {
    let id = activation.ceremony;
    let context = Context {
        federation: history.genesis.id.0,
        ceremony: id.0,
        threshold: committee.threshold,
        encryption_keys: committee.members.iter().filter_map(|card| card.encryption.point()).collect(),
    };
    let said_until = |last| -> Vec<(MemberIndex, &Statement)> {
        statements(between(history, activation.started, last))
            .filter_map(|(author, statement)| Some((committee.member(author)?, statement)))
            .collect()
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
