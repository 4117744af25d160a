//! An operator's vote to pause. It goes straight to the replicas, so it needs neither a gateway nor a running signer.

use anyhow::{Result, bail, ensure};
use client::api::Pause;
use federation::{Key, State, Statement};
use keys::SignerKeys;
use tokio::time::Instant;

use crate::log::{Log, PATIENCE};

/// Votes to pause, or withdraws that vote, and says how the vote stands once the log has counted it.
///
/// This must work with `f + 1` replicas within reach, so what it has read may lack this member's last vote. Replicas then
/// refuse the new one. Only a vote's own place on the log proves how it stands, so it votes again until it has one.
pub async fn vote(log: &mut Log, keys: &SignerKeys, pause: bool) -> Result<Pause> {
    let identity = Key::from(keys.identity.public());
    let is_member = |state: &State| state.active().is_some_and(|it| it.committee.member(&identity).is_some());
    log.catch_up().await?;
    let began = Instant::now();
    loop {
        // A vote names a recent block, and reading so far may have taken long.
        log.catch_up().await?;
        if !is_member(log.state()) {
            // Its committee may only just have become active.
            let _best_effort = log.read_to_present(&mut Vec::new()).await;
        }
        log.state().volume().rules.check()?;
        ensure!(
            is_member(log.state()),
            "only members of the active committee vote, and this signer is not one"
        );

        let position = log.state().position();
        let appended =
            log.append(Statement::Pause { position, pause }.seal(log.state(), &keys.identity)).await?;
        log.read_to(*appended.as_ref().unwrap_or(&(position + 1))).await?;
        if appended.is_ok() && log.state().pause_voters().any(|card| card.identity == identity) == pause {
            return Ok(Pause::of(log.state()));
        }
        log.state().volume().rules.check()?;
        if began.elapsed() > PATIENCE {
            appended?;
            bail!("the log has moved on, and did not count the vote; run this again");
        }
    }
}
