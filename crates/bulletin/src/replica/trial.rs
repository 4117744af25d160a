//! Ways to choose the leader, side by side for one comparison. `journal/leading-the-log.md` has the outcome.
//!
//! `BULLETIN_TRIAL` holds words: `handoff`, `term=VIEWS`, `ahead=VIEWS`, `order=1234`, `pace=MS`, `idle=MS`,
//! `timeout=MS`, `censor=REPLICA` and `overdue=MS`. Replicas are counted from 1, in the cluster's order.

use std::{num::NonZeroU32, sync::LazyLock, time::Duration};

use commonware_consensus::{
    simplex::{
        elector::{Config, Elector, Scheduled, Terms},
        scheme::ed25519::Scheme,
    },
    types::{Participant, Round, TermLength, ViewDelta},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;

pub(super) fn setting(name: &str) -> Option<u64> {
    static WORDS: LazyLock<String> = LazyLock::new(|| std::env::var("BULLETIN_TRIAL").unwrap_or_default());
    let value = WORDS.split(',').find_map(|word| word.strip_prefix(name))?;
    Some(value.trim_start_matches('=').parse().unwrap_or(0))
}

/// The replicas, in the order in which they lead.
#[derive(Clone)]
pub(super) struct Order<T>(pub Vec<T>);

impl Config<Scheme> for Order<PublicKey> {
    type Elector = Order<Participant>;

    fn build(self, participants: &Set<PublicKey>) -> Self::Elector {
        let mut places: Vec<_> = self.0.iter().filter_map(|key| participants.position(key)).collect();
        if let Some(order) = setting("order") {
            places = order.to_string().bytes().map(|digit| places[usize::from(digit - b'1')]).collect();
        } else if setting("term").is_none() {
            places.sort_unstable();
        }
        Order(places.into_iter().map(Participant::from_usize).collect())
    }
}

impl Elector<Scheme> for Order<Participant> {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        let Some(length) = setting("term").and_then(|views| NonZeroU32::new(views as u32)) else {
            return Terms::rotating();
        };
        Terms::stable(
            TermLength::new(length),
            Duration::from_secs(2),
            ViewDelta::new(setting("ahead").unwrap_or(4)),
        )
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.0[(round.view().term_index(self.terms().length()).max(1) - 1) as usize % self.0.len()]
    }
}
