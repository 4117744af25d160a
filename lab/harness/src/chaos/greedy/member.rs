//! A member with its own identity and custodian keys. Its signer keeps running, so it also counts as present.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use keys::{KeyFile, SignerKeys};
use tokio::time::sleep;

use super::party::Party;
use crate::{
    Devnet, Recorder,
    devnet::layout::{KEY_FILE, PASSPHRASE},
    flood::{self, Flood},
    greed::Abuse,
};

/// Each attack on the log sends this much to each replica. Together they are a few times what 100 Mbit/s can carry to
/// a full committee.
const BYTES_PER_S: usize = 200_000;
const FLOOD_SPAN: Duration = Duration::from_secs(1);

pub(super) fn attack_log(party: &Party, devnet: &Devnet, name: &str) -> Result<()> {
    let folder = devnet.dir().join(name);
    let identity =
        Arc::new(SignerKeys::unlock(folder.join(KEY_FILE), Some(&folder.join(PASSPHRASE)))?.identity);
    let custodian = Arc::new(devnet.custodian_key(name)?.0);
    for (attack, abuse) in Abuse::ALL {
        let (identity, custodian) = (Arc::clone(&identity), Arc::clone(&custodian));
        party.pour(attack, BYTES_PER_S, move |state| {
            abuse.entry(state, &identity, &custodian, &mut rand::thread_rng())
        });
    }
    Ok(())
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
        // On a starved host the links may take longer than one flood to come up.
        for _ in 0..5 {
            sleep(FLOOD_SPAN).await;
            if flood.answered() > 0 {
                break;
            }
        }
        score.sent(flood.answered());
        score.note_many(&format!("answered: {kind:?}"), flood.answered());
    }
    Ok(())
}
