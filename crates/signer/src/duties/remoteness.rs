//! Tells the log how far we are from the other members, so that the next key can make the furthest
//! [early](federation::State::early_members).

use std::time::Duration;

use federation::Statement;

use crate::{
    Action, Time,
    duties::{peers::Peers, roles::Roles, step::Step},
    timing::{DISTANCES_SETTLE_IN, ON_ITS_WAY, PING_WHEN_OVERDUE, SAME_SITE},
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
        let founding = roles.next.as_ref().filter(|_| step.state.active().is_none());
        let measured = roles.active().or(founding).and_then(|role| role.remoteness());
        let said = step.state.remoteness(&step.me).map(|ms| Duration::from_millis(ms.into()));
        let is_news = |it: &Duration| said.is_none_or(|said| it.abs_diff(said) > SAME_SITE.max(said / 4));
        let Some(measured) = measured.filter(is_news) else { return self.differs_since = None };
        if measured > SAME_SITE
            && step.since(*self.differs_since.get_or_insert(step.now)) < DISTANCES_SETTLE_IN
        {
            return peers.probe(step, step.ago(PING_WHEN_OVERDUE));
        }
        let ms = measured.as_millis().try_into().unwrap_or(u16::MAX);
        step.act(Action::Post(Statement::Remoteness { position: step.state.position(), ms }));
        *self = Self { differs_since: None, posted_until: step.now + ON_ITS_WAY };
    }
}
