//! A member with its own identity and custodian keys. Its signer keeps running, so it also counts as present.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bitcoin::OutPoint;
use federation::{
    Amount, Digest, Epoch, Height, KeyId, State, Statement,
    governance::{Action, Motion},
    settlement::{Chunk, Output, Report},
};
use keys::{KeyFile, SignerKeys};
use threshold::Secret;
use tokio::time::sleep;

use super::party::Party;
use crate::{
    Devnet, Recorder,
    devnet::layout::{KEY_FILE, PASSPHRASE},
    flood::{self, Flood},
};

/// Each attack on the log sends this much to each replica. Together they are a few times what 100 Mbit/s can carry to
/// a full committee.
const BYTES_PER_S: usize = 200_000;
/// Sizes on both sides of whatever a replica may call large, up to nearly the largest entry.
const JUNK: [(&str, usize); 4] =
    [("tiny-junk", 0), ("small-junk", 1_800), ("large-junk", 20_000), ("huge-junk", 120_000)];
const OUTPUT_BYTES: usize = 42;
const FLOOD_TURN: Duration = Duration::from_secs(1);

pub(super) fn attack_log(party: &Party, devnet: &Devnet, name: &str) -> Result<()> {
    let folder = devnet.dir().join(name);
    let identity =
        Arc::new(SignerKeys::unlock(folder.join(KEY_FILE), Some(&folder.join(PASSPHRASE)))?.identity);
    let custodian = Arc::new(devnet.custodian_key(name)?.0);
    let say = |attack, key: &Arc<Secret>, statement: Box<dyn Fn(&State) -> Option<Statement> + Send>| {
        let key = Arc::clone(key);
        party.pour(attack, BYTES_PER_S, move |state| Some(statement(state)?.seal(state.id(), &key)));
    };
    for (attack, bytes) in JUNK {
        say(attack, &identity, Box::new(move |_| Some(junk(bytes))));
    }
    let author = Arc::clone(&identity);
    say("heartbeats", &identity, Box::new(|state| Some(Statement::Report(heartbeat(state)?))));
    say("false-share-proofs", &identity, Box::new(move |state| false_share_proof(state, &author)));
    say("hopeless-motions", &custodian, Box::new(hopeless_motion));
    say("stray-approvals", &custodian, Box::new(|_| Some(Statement::Approve(Digest(rand::random())))));
    Ok(())
}

/// A chunk of a block that is still to come never grows stale.
fn junk(bytes: usize) -> Statement {
    let output = Output {
        outpoint: OutPoint::default(),
        amount: Amount::ZERO,
        key: KeyId(0),
        memo: None,
        coinbase: false,
    };
    let height = Height(u64::from(u32::MAX) + u64::from(rand::random::<u32>()));
    Statement::Chunk(Chunk { height, outputs: vec![output; bytes / OUTPUT_BYTES] })
}

fn anyones_report(state: &State) -> Option<Report> {
    let heard = state.active()?.committee.members.iter().find_map(|card| state.heard(&card.identity))?;
    Some(Report::clone(&heard.report))
}

/// A report with no block is in the log's third class. One from the future is never stale.
fn heartbeat(state: &State) -> Option<Report> {
    let position = state.position() + u64::from(rand::random::<u32>());
    Some(Report { position, blocks: Vec::new(), ..anyones_report(state)? })
}

/// Each costs whoever checks it the member's verification share.
fn false_share_proof(state: &State, author: &Secret) -> Option<Statement> {
    let (ceremony, observation) = (state.newest_ceremony().id, anyones_report(state)?.observation);
    Some(Statement::ShareProof { ceremony, observation, proof: author.sign(&rand::random()) })
}

/// A well-formed rotation that nobody else will approve. Half of them name the wrong parent, and so are never kept.
fn hopeless_motion(state: &State) -> Option<Statement> {
    let active = state.active()?;
    let parent = Epoch(active.epoch.0 + u64::from(rand::random::<bool>()));
    let action = Action::Rotate { parent, committee: Arc::clone(&active.committee) };
    let expires = state.now() + 60_000 + u64::from(rand::random::<u32>() >> 4);
    Some(Statement::Propose(Motion { ceremony: state.newest_ceremony().id, expires, action }))
}

/// Floods every other signer with one kind of call after another. It returns only if it fails.
pub(super) async fn attack_signers(
    party: &Party,
    devnet: &Devnet,
    recorder: &Recorder,
    name: &str,
) -> Result<()> {
    let Some(score) = party.begin("calls") else { return std::future::pending().await };
    let mut victims = devnet.cards()?;
    victims
        .retain_mut(|card| party.signers.get(&card.name).map(|it| card.endpoint = it.to_string()).is_some());
    for kind in <flood::Kind as clap::ValueEnum>::value_variants().iter().cycle() {
        let flood = Flood::of(&victims, devnet, recorder, &[name.into()], &[*kind])?;
        // On a starved host the links may take longer than a turn to come up.
        for _ in 0..5 {
            sleep(FLOOD_TURN).await;
            if flood.answered() > 0 {
                break;
            }
        }
        score.sent(flood.answered());
        score.note_many(&format!("answered: {kind:?}"), flood.answered());
    }
    Ok(())
}
