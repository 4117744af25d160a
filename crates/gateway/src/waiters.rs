//! The requests that this gateway has passed on, and that wait to hear from the log.

use std::collections::HashMap;

use federation::{Key, Request, RequestId, withdrawals::Deferral};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use crate::index::Decision;

/// What the log did with an account's id, perhaps for other contents than the waiter's.
#[derive(Clone, Debug)]
pub(crate) enum News {
    Decided(Decision),
    Deferred(Deferral),
}

type Name = (Key, RequestId);
type Channels = HashMap<Name, watch::Sender<Option<News>>>;

pub(crate) struct Waiters {
    channels: Mutex<Channels>,
    places: Semaphore,
    pub capacity: usize,
}

impl Waiters {
    pub fn new(capacity: usize) -> Self {
        let capacity = capacity.min(Semaphore::MAX_PERMITS);
        Self { channels: Mutex::default(), places: Semaphore::new(capacity), capacity }
    }

    /// Starts listening for a request, unless too many wait already.
    pub fn join(&self, request: &Request) -> Option<Waiter<'_>> {
        let (name, place) = ((request.account, request.id), self.places.try_acquire().ok()?);
        let news = self.channels.lock().entry(name).or_default().subscribe();
        Some(Waiter { waiters: self, name, news: Some(news), _place: place })
    }

    pub fn tell(&self, request: &Request, news: News) {
        if let Some(channel) = self.channels.lock().get(&(request.account, request.id)) {
            channel.send_replace(Some(news));
        }
    }

    pub fn is_full(&self) -> bool {
        self.places.available_permits() == 0
    }

    pub fn count(&self) -> usize {
        self.capacity - self.places.available_permits()
    }
}

/// Hears what is told after it joined. It leaves when dropped, as it is when its client hangs up.
pub(crate) struct Waiter<'a> {
    waiters: &'a Waiters,
    name: Name,
    news: Option<watch::Receiver<Option<News>>>,
    _place: SemaphorePermit<'a>,
}

impl Waiter<'_> {
    pub async fn news(&mut self) -> News {
        let news = self.news.as_mut().expect("it is taken only on drop");
        news.changed().await.expect("a channel outlives its waiters");
        news.borrow().clone().expect("only news is sent")
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        // Under the lock, so that exactly one of several waiters sees that it was the last.
        let mut channels = self.waiters.channels.lock();
        self.news = None;
        if channels.get(&self.name).is_some_and(watch::Sender::is_closed) {
            channels.remove(&self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use federation::{Amount, Timestamp};
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_resent_request_does_not_hear_the_old_deferral_and_waiters_leave_nothing_behind() {
        let id = RequestId::new(Timestamp(1), [0; 10]);
        let request = Request {
            account: Key([1; 32]),
            id,
            amount: Amount::ZERO,
            max_fee: None,
            script: Default::default(),
        };
        let waiters = Waiters::new(2);
        let mut first = waiters.join(&request).unwrap();
        waiters.tell(&request, News::Deferred(Deferral::Overloaded));
        let mut second = waiters.join(&request).unwrap();

        assert!(waiters.join(&request).is_none());
        assert!(first.news().now_or_never().is_some());
        assert!(second.news().now_or_never().is_none());
        drop((first, second));
        assert_eq!((waiters.count(), waiters.channels.lock().len()), (0, 0));
    }
}
