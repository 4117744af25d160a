//! Paces what the log says of the ledger node, so that its operator sees every reason, and none floods the rest.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

/// A reason that lasts is repeated this often.
const REPEAT_AFTER: Duration = Duration::from_secs(60);
/// No more different reasons than this are logged in that time.
const MAX_REASONS: usize = 32;

/// When each reason was last logged, and how often it has come since.
#[derive(Default)]
pub(super) struct Complaints(BTreeMap<String, (Instant, u64)>);

impl Complaints {
    /// If this is to be logged, how often its like has come since the last time, itself included.
    pub fn admit(&mut self, now: Instant, complaint: &str) -> Option<u64> {
        // Amounts and txids differ from one refusal to the next, and make no new reason.
        let words =
            complaint.split_whitespace().filter(|word| !word.contains(|it: char| it.is_ascii_digit()));
        let reason = words.collect::<Vec<_>>().join(" ");
        if let Some((logged_at, count)) = self.0.get_mut(&reason) {
            *count += 1;
            return (now >= *logged_at + REPEAT_AFTER).then(|| {
                *logged_at = now;
                std::mem::take(count)
            });
        }
        self.0.retain(|_, (logged_at, _)| now < *logged_at + REPEAT_AFTER);
        (self.0.len() < MAX_REASONS).then(|| {
            self.0.insert(reason, (now, 0));
            1
        })
    }

    #[cfg(test)]
    pub fn reasons(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reason_is_logged_at_once_and_then_once_a_minute_with_its_count() {
        let (mut complaints, start) = (Complaints::default(), Instant::now());
        let mut admit = |second, text: &str| complaints.admit(start + Duration::from_secs(second), text);
        assert_eq!(admit(0, "mempool min fee not met, 200 < 900"), Some(1));
        assert_eq!(admit(1, "mempool min fee not met, 310 < 905"), None);
        assert_eq!(admit(2, "a local policy"), Some(1));
        assert_eq!(admit(60, "mempool min fee not met, 200 < 700"), Some(2));
        assert_eq!(admit(61, "mempool min fee not met, 200 < 700"), None);
    }

    #[test]
    fn a_node_that_never_repeats_itself_floods_nothing() {
        let (mut complaints, now) = (Complaints::default(), Instant::now());
        let logged = (1..1_000).filter_map(|length| complaints.admit(now, &"x".repeat(length)));
        assert_eq!(logged.count(), MAX_REASONS);
        assert_eq!(complaints.admit(now + REPEAT_AFTER, "something new"), Some(1));
    }
}
