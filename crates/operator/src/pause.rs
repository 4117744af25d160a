//! An operator's vote to pause. It goes straight to the replicas, so it needs neither a gateway nor a running signer.

use anyhow::{Result, bail, ensure};
use federation::{Key, Statement};
use gateway::api::Pause;
use keys::SignerKeys;

use crate::log::Log;

/// Votes to pause, or withdraws that vote, and says how the vote stands once the log has counted it.
pub async fn vote(log: &mut Log, keys: &SignerKeys, pause: bool) -> Result<Pause> {
    log.catch_up().await?;
    // A vote names a recent block, and that may have taken long.
    log.catch_up().await?;
    log.state().volume().rules.check()?;
    let identity = Key::from(keys.identity.public());
    let is_member = log.state().active().is_some_and(|active| active.committee.member(&identity).is_some());
    ensure!(is_member, "only members of the active committee vote, and this signer is not one");

    let vote = Statement::Pause { position: log.state().position(), pause };
    // Replicas also refuse a vote that has been counted, so only the log can say how it stands.
    let appended = log.append(vote.seal(log.state(), &keys.identity)).await?;
    let position = match appended {
        Ok(position) => position,
        Err(_) => log.head().await?,
    };
    log.read_to(position).await?;
    let stands = log.state().pause_voters().any(|card| card.identity == identity);
    if stands != pause {
        log.state().volume().rules.check()?;
        appended?;
        bail!("the log has moved on, and did not count the vote; run this again");
    }
    Ok(Pause::of(log.state()))
}
