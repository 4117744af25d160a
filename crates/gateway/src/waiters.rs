//! The requests that this gateway is passing on, and the calls that wait to hear of them.

use std::collections::HashMap;

use federation::{Key, Request, RequestId, withdrawals::Deferral};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::index::Decision;

/// What became of an account's id, perhaps with other contents than the waiter's.
#[derive(Clone, Debug)]
pub(crate) enum News {
    Decided(Decision),
    Deferred(Deferral),
    /// It got no place, and should come back after this many seconds.
    NotPassedOn(u16),
    /// The log has said nothing of it in time.
    Overdue,
}

#[derive(Default)]
pub(crate) struct Waiters(Mutex<HashMap<(Key, RequestId), Waiter>>);

/// Hears the next news of one request.
#[derive(Clone, Default)]
pub(crate) struct Waiter(watch::Sender<Option<News>>);

impl Waiters {
    /// Starts listening for a request. The first to do so, who is told `true`, must see that news of it is told.
    pub fn join(&self, request: &Request) -> (Waiter, bool) {
        let (mut waiters, name) = (self.0.lock(), (request.account, request.id));
        let is_first = !waiters.contains_key(&name);
        (waiters.entry(name).or_default().clone(), is_first)
    }

    pub fn tell(&self, request: &Request, news: News) {
        let waiter = self.0.lock().remove(&(request.account, request.id));
        if let Some(Waiter(channel)) = waiter {
            channel.send_replace(Some(news));
        }
    }
}

impl Waiter {
    pub async fn news(&self) -> News {
        let mut channel = self.0.subscribe();
        let news = channel.wait_for(Option::is_some).await.expect("we hold a sender");
        news.clone().expect("it was waited for")
    }
}

#[cfg(test)]
mod tests {
    use federation::{Amount, Timestamp};
    use futures::FutureExt;

    use super::*;

    #[test]
    fn copies_share_their_news_but_a_resent_request_does_not_hear_the_old_deferral() {
        let id = RequestId::new(Timestamp(1), [0; 10]);
        let request = Request {
            account: Key([1; 32]),
            id,
            amount: Amount::ZERO,
            max_fee: None,
            script: Default::default(),
            terms: None,
        };
        let waiters = Waiters::default();
        let (first, copy) = (waiters.join(&request), waiters.join(&request));
        waiters.tell(&request, News::Deferred(Deferral::Overloaded));
        assert!(waiters.0.lock().is_empty());

        let resent = waiters.join(&request);
        let heard = |(waiter, is_first): (Waiter, bool)| (is_first, waiter.news().now_or_never().is_some());
        assert_eq!([first, copy, resent].map(heard), [(true, true), (false, true), (true, false)]);
    }
}
