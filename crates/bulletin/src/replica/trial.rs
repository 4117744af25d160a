//! Ways to lead the log, side by side for one comparison. `journal/15-leading-the-log.md` has the outcome.
//!
//! `BULLETIN_TRIAL` holds these words, with commas between them. Replicas are counted from 1.
//!
//! - `term=VIEWS`: a leader stands for so many views, and has the whole budget. `ahead=VIEWS` pipelines them.
//! - `overdue=MS`: a voter refuses a block once an entry has been first in its queue for so long, which ends the term.
//! - `early=N`: the first N replicas propose before the block that they build on is notarised.
//! - `censor=REPLICA`: it proposes only empty blocks.
//! - `pace=MS` and `timeout=MS` replace the pace and the leader's timeout.

use std::sync::LazyLock;

pub(super) fn setting(name: &str) -> Option<u64> {
    static WORDS: LazyLock<String> = LazyLock::new(|| std::env::var("BULLETIN_TRIAL").unwrap_or_default());
    WORDS.split(',').find_map(|word| word.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
}
