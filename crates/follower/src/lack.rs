//! A reader that finds its volume neither at the replicas nor in the archive waits for it, and says so.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use federation::Volume;
use tokio::{sync::watch, time::sleep};

use crate::{Error, Federation, sight::Sight};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(60);

impl Federation {
    /// What a reader of this process waits for, as a whole line, or else nothing.
    pub fn lack(&self) -> watch::Receiver<String> {
        self.lack.subscribe()
    }
}

/// One reader's words. They go with it.
struct Notice {
    board: watch::Sender<String>,
    words: String,
}

impl Drop for Notice {
    fn drop(&mut self) {
        self.board.send_if_modified(|it| *it == self.words && !std::mem::take(it).is_empty());
    }
}

async fn explain(federation: &Federation, volume: u64, problem: &str) -> String {
    let words = format!(
        "the replicas do not have volume {volume}: they have pruned it, or have yet to reach it. Its file in the archive will \
         do, but {problem}"
    );
    let cut = federation.cuts.iter().find(|file| file.cut().volume >= volume);
    let cut = cut.map(|file| format!(". And {} lacks those blocks, or is damaged", file.path.display()));
    format!("{}\n", federation.or_a_missed_cut(Error::Lacks(words + &cut.unwrap_or_default())).await)
}

/// `file` says why the volume's file gives nothing, if it does not.
pub(crate) fn keep_telling(
    federation: &Federation,
    volume: &Volume,
    sight: watch::Receiver<Sight>,
    file: watch::Receiver<Option<String>>,
) -> impl Future<Output = Infallible> + use<> {
    let (board, number) = (federation.lack.clone(), volume.number);
    let max_faulty = federation.cluster_of(volume).max_faulty();
    let federation = federation.clone();
    async move {
        let mut told: Option<(Notice, Instant)> = None;
        loop {
            sleep(LOOK_EVERY).await;
            let is_disowned = sight.borrow().disowners() > max_faulty;
            let problem = file.borrow().clone().filter(|_| is_disowned);
            let words = match problem {
                Some(problem) => Some(explain(&federation, number, &problem).await),
                None => None,
            };
            told.take_if(|(notice, at)| words.as_ref() != Some(&notice.words) || at.elapsed() > WARN_EVERY);
            if let Some(words) = words.filter(|_| told.is_none()) {
                tracing::warn!("{}. See \"Disks fill up\" in the runbook", words.trim_end());
                board.send_replace(words.clone());
                told = Some((Notice { board: board.clone(), words }, Instant::now()));
            }
        }
    }
}
