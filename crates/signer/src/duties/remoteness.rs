//! Tells the log how far we are from each other member, so that the next key can choose its
//! [early](federation::State::early_lists) ones.

use std::time::Duration;

use federation::Statement;

use crate::{
    Action, Time,
    duties::{
        peers::Peers,
        roles::{Role, Roles},
        step::Step,
    },
    timing::{DISTANCES_SETTLE_IN, ON_ITS_WAY, PING_WHEN_OVERDUE, SAME_SITE, millis},
};

#[derive(Default)]
pub(crate) struct Remoteness {
    /// Since when our measure differs from the log's.
    differs_since: Option<Time>,
    /// Until when our last word may be on its way.
    posted_until: Time,
}

impl Remoteness {
    /// First pongs can be slow. So we ping again for a while before we say that we are far.
    pub fn reconcile(&mut self, step: &mut Step, peers: &mut Peers, roles: &Roles) {
        if step.now < self.posted_until {
            return;
        }
        // A newcomer's word could count only for the key after its first.
        let (ceremony, role) = match step.state.active() {
            Some(active) => (active.ceremony, roles.active()),
            None => (step.state.newest_ceremony().id, roles.next.as_ref()),
        };
        let Some(role) = role.filter(|role| is_news(role, step.state.remoteness(&step.me, ceremony))) else {
            return self.differs_since = None;
        };
        if role.pace.distances().any(|it| it > Some(SAME_SITE))
            && step.since(*self.differs_since.get_or_insert(step.now)) < DISTANCES_SETTLE_IN
        {
            return peers.probe(step, step.ago(PING_WHEN_OVERDUE));
        }
        let ms = role.pace.distances().map(|it| it.map_or(0, |it| millis(it).max(1))).collect();
        step.act(Action::Post(Statement::Remoteness { position: step.state.position(), ceremony, ms }));
        *self = Self { differs_since: None, posted_until: step.now + ON_ITS_WAY };
    }
}

/// Whether a quorum has answered, and we have said nothing, or something else of more members than can be liars.
fn is_news(role: &Role, said: Option<&[u16]>) -> bool {
    let Some(said) = said else {
        return role.pace.distances().filter(Option::is_none).count() <= role.max_faulty;
    };
    let differs = |(measured, said): &(Option<Duration>, &u16)| {
        let said = Duration::from_millis((**said).into());
        measured.is_some_and(|it| it.abs_diff(said) > SAME_SITE.max(said / 4))
    };
    role.pace.distances().zip(said).filter(differs).count() > role.max_faulty
}
