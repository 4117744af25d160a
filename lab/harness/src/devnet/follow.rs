//! Funding and votes follow the log themselves rather than ask a gateway, which may be dead.

use std::sync::Arc;

use anyhow::Result;
use federation::State;
use follower::{Federation, Follower, Update};

use crate::patiently;

/// A follower whose state is the present one.
pub(super) async fn caught_up(federation: &Federation) -> Result<Follower> {
    let mut follower = Follower::start(&federation.with_cut_files()?, follower::Options::default()).await?;
    patiently("the log to answer", async {
        // The log may have yet to begin.
        while !follower.next().await?.caught_up {}
        Ok(follower.reach_present(drop).await?)
    })
    .await?;
    Ok(follower)
}

/// The state of the first update from now on that passes the test.
pub(super) async fn until(
    follower: &mut Follower,
    what: &str,
    test: impl Fn(&Update) -> bool,
) -> Result<Arc<State>> {
    let found = async {
        loop {
            let update = follower.next().await?;
            if test(&update) {
                return Ok(update.state);
            }
        }
    };
    patiently(what, found).await
}
