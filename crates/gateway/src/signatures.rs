//! Checks the signatures of a crowd of requests together, as followers do those of a block. The verdicts are the same as
//! one by one.

use std::{mem::take, sync::Arc, time::Duration};

use federation::{Digest, Entry};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};

const GATHER_FOR: Duration = Duration::from_millis(5);
/// One forgery has its whole batch checked one by one, and that must not be left to a single thread for long.
const MAX_BATCH: usize = 128;

/// Entries, each with whoever waits for its verdict.
type Batch = Vec<(Vec<u8>, oneshot::Sender<Option<Vec<u8>>>)>;

#[derive(Default)]
pub(crate) struct Signatures(Arc<Mutex<Batch>>);

impl Signatures {
    /// Gives the entry back if its author has signed it for this federation.
    pub async fn check(&self, federation: Digest, entry: Vec<u8>) -> Option<Vec<u8>> {
        let (caller, verdict) = oneshot::channel();
        let full = {
            let mut batch = self.0.lock();
            if batch.is_empty() {
                let shared = Arc::clone(&self.0);
                tokio::spawn(async move {
                    sleep(GATHER_FOR).await;
                    let batch = take(&mut *shared.lock());
                    check_all(&federation, batch);
                });
            }
            batch.push((entry, caller));
            (batch.len() == MAX_BATCH).then(|| take(&mut *batch))
        };
        full.into_iter().for_each(|batch| check_all(&federation, batch));
        verdict.await.expect("whoever takes a batch answers all of it")
    }
}

fn check_all(federation: &Digest, batch: Batch) {
    let opened = Entry::open_all(&Vec::from_iter(batch.iter().map(|(entry, _)| &entry[..])), federation);
    for ((entry, caller), opened) in batch.into_iter().zip(opened) {
        let _has_hung_up = caller.send(opened.is_ok().then_some(entry));
    }
}

#[cfg(test)]
mod tests {
    use federation::{Amount, Request, RequestId, Timestamp};
    use futures::{FutureExt, future::join_all};
    use threshold::Secret;

    use super::*;

    #[tokio::test]
    async fn each_of_a_crowd_gets_its_own_verdict_even_if_the_first_hangs_up() {
        let (federation, secret) = (Digest([1; 32]), Secret::from_bytes(&[2; 32]).unwrap());
        let is_forged = |number| number == 130 || number == 299;
        let entry = |number: u64| {
            let (account, id) = (secret.public().into(), RequestId::new(Timestamp(number), [0; 10]));
            let script = vec![0; number as usize % 43].into();
            let request = Request { account, id, amount: Amount::MAX, max_fee: None, script, terms: None };
            let signed_for = if is_forged(number) { Digest([3; 32]) } else { federation };
            request.seal(&secret.sign(&request.message(&signed_for).0))
        };
        let signatures = Signatures::default();
        for crowd in [1, 300] {
            assert_eq!(signatures.check(federation, entry(1_000)).now_or_never(), None);
            let verdicts = join_all((0..crowd).map(|it| signatures.check(federation, entry(it)))).await;
            assert_eq!(verdicts, Vec::from_iter((0..crowd).map(|it| (!is_forged(it)).then(|| entry(it)))));
        }
    }
}
