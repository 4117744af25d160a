//! An operator's vote to pause. It goes straight to the replicas, so it needs neither a gateway nor a running signer.

use anyhow::{Result, bail, ensure};
use client::api::Pause;
use federation::{
    Key, State, Statement,
    pause::{MAX_ACCOUNT_VOTES, MAX_ACCOUNTS_PER_VOTE},
};
use keys::SignerKeys;
use tokio::time::Instant;

use crate::log::{Log, PATIENCE};

/// Votes to pause these `accounts`, or everyone if there are none, or withdraws that vote, and says how the vote stands once the log has counted it.
///
/// This must work with `f + 1` replicas within reach, so what it has read may lack this member's last vote. Replicas then
/// refuse the new one. Only a vote's own place on the log proves how it stands, so it votes again until it has one.
pub async fn vote(log: &mut Log, keys: &SignerKeys, accounts: &[Key], pause: bool) -> Result<Pause> {
    ensure!(
        accounts.len() <= MAX_ACCOUNTS_PER_VOTE,
        "one vote names at most {MAX_ACCOUNTS_PER_VOTE} accounts"
    );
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
        let vote = match accounts {
            [] => Statement::Pause { position, pause },
            _ => Statement::PauseAccounts { position, accounts: accounts.into(), pause },
        };
        let appended = log.append(vote.seal(log.state(), &keys.identity)).await?;
        log.read_to(*appended.as_ref().unwrap_or(&(position + 1))).await?;
        let stands = match accounts {
            [] => log.state().pause_voters().any(|card| card.identity == identity) == pause,
            _ => accounts.iter().all(|it| log.state().account_pauses().has_vote(&identity, it) == pause),
        };
        if appended.is_ok() && stands {
            return Ok(Pause::of(log.state()));
        }
        log.state().volume().rules.check()?;
        if began.elapsed() > PATIENCE {
            appended?;
            bail!(
                "the log has moved on, and did not count the vote; run this again, unless you vote for {MAX_ACCOUNT_VOTES} accounts already"
            );
        }
    }
}
