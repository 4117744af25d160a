//! Whether the federation would outlast the loss of each provider. No rule depends on that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Card, Committee, Epoch, Provider, State, genesis::Replica};

/// Nodes of which some number must work: a key's members, or the log's replicas.
pub struct Quorum<'a> {
    name: String,
    needed: usize,
    /// Each node's provider, and whether it works now.
    nodes: Vec<(Option<&'a Provider>, bool)>,
}

impl<'a> Quorum<'a> {
    /// A key's members.
    pub fn of_key(epoch: Epoch, committee: &'a Committee, works: impl Fn(&Card) -> bool) -> Self {
        let nodes = committee.members.iter().map(|card| (card.provider.as_ref(), works(card))).collect();
        Self { name: format!("epoch {epoch}"), needed: committee.threshold(), nodes }
    }

    /// The log's replicas.
    pub fn of_log(replicas: &'a [Replica], works: impl Fn(&Replica) -> bool) -> Self {
        let nodes = replicas.iter().map(|card| (card.provider.as_ref(), works(card))).collect();
        Self { name: "the log".into(), needed: replicas.len() - replicas.len().saturating_sub(1) / 3, nodes }
    }

    /// How many would work without this provider: at least, and at most. Those that name none may be anywhere.
    fn left_without(&self, lost: Option<&Provider>) -> (usize, usize) {
        let working = || self.nodes.iter().filter(|(_, works)| *works).map(|(provider, _)| *provider);
        let sure = working().filter(|provider| provider.is_some() && *provider != lost).count();
        (sure, sure + working().filter(Option::is_none).count())
    }
}

/// What the loss of one provider would do, beside what has failed already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProviderLoss {
    /// Its name. Null stands for any provider that no card names, while some card names none.
    pub provider: Option<Provider>,
    /// Whether the log would grow, and every key that holds coins could sign. Null if that depends on nodes that name no provider.
    pub outlasted: Option<bool>,
    /// The same in words, with what would be left.
    pub reason: String,
}

impl ProviderLoss {
    /// The loss of each provider of these quorums, in the order of their names.
    pub fn of_each(quorums: &[Quorum]) -> Vec<Self> {
        let all = BTreeSet::from_iter(quorums.iter().flat_map(|it| &it.nodes).map(|(provider, _)| *provider));
        all.into_iter().map(|lost| Self::of(lost, quorums)).collect()
    }

    fn of(lost: Option<&Provider>, quorums: &[Quorum]) -> Self {
        let left = || quorums.iter().map(|quorum| (quorum, quorum.left_without(lost)));
        let is_lost = left().any(|(quorum, (_, most))| most < quorum.needed);
        let is_sure = left().all(|(quorum, (least, _))| least >= quorum.needed);
        let counts = left().map(|(Quorum { name, needed, .. }, (least, most))| match least == most {
            true => format!("{name} would have {least}, and needs {needed}"),
            false => format!("{name} would have {least} to {most}, and needs {needed}"),
        });
        let (outlasted, answer) = match () {
            () if is_lost => (Some(false), "NOT outlasted"),
            () if is_sure => (Some(true), "outlasted"),
            () => (None, "I don't know, since some cards name no provider"),
        };
        let reason = format!("{answer}: {}", Vec::from_iter(counts).join("; "));
        Self { provider: lost.cloned(), outlasted, reason }
    }

    /// What to call it. No provider has such a name.
    pub fn name(&self) -> &str {
        self.provider.as_ref().map_or("(not named)", |provider| &provider.0)
    }
}

impl State {
    /// The keys that hold coins or may get some, each with those who hold its shares. Inherited keys go with their heirs'.
    pub fn keys_in_use(&self) -> impl Iterator<Item = (Epoch, &Committee)> {
        let has_coins = |epoch: &Epoch| {
            let is_its = |key| key == self.activated(*epoch).key_id;
            self.vault.pool(*epoch).is_some()
                || self.young_tallies().contains_key(epoch)
                || self.kept_apart().any(|(key, tally)| is_its(key) && tally.count > 0)
        };
        let epochs = self.unbequeathed().filter(has_coins).chain(self.unretired_epochs().map(|it| it.epoch));
        epochs.map(|epoch| (epoch, &*self.holders(epoch).committee))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each node's provider, which is a capital if the node is down, or `?` if it names none.
    fn losses(quorums: &[(usize, &str)]) -> Vec<(String, Option<bool>)> {
        let known = ["a", "b", "c", "d"].map(|name| Provider(name.into()));
        let node = |sign: char| {
            (known.iter().find(|it| it.0.starts_with(sign.to_ascii_lowercase())), !sign.is_uppercase())
        };
        let quorum = |&(needed, nodes): &(usize, &str)| Quorum {
            name: String::new(),
            needed,
            nodes: nodes.chars().map(node).collect(),
        };
        let all = ProviderLoss::of_each(&Vec::from_iter(quorums.iter().map(quorum)));
        all.iter().map(|it| (it.name()[..1].to_owned(), it.outlasted)).collect()
    }

    #[test]
    fn a_loss_is_outlasted_only_if_every_quorum_is_sure_to_be_left() {
        let (yes, no) = (Some(true), Some(false));
        let of = |answers: &[(&str, _)]| Vec::from_iter(answers.iter().map(|it| (it.0.to_owned(), it.1)));
        assert_eq!(losses(&[(5, "aaabbcd")]), of(&[("a", no), ("b", yes), ("c", yes), ("d", yes)]));
        assert_eq!(losses(&[(5, "aabbccD")]), of(&[("a", no), ("b", no), ("c", no), ("d", yes)]));
        assert_eq!(losses(&[(3, "abcd"), (3, "abcc")]), of(&[("a", yes), ("b", yes), ("c", no), ("d", yes)]));
        assert_eq!(losses(&[(5, "aaabbc?")]), of(&[("(", yes), ("a", no), ("b", None), ("c", yes)]));
        assert_eq!(losses(&[(3, "????")]), of(&[("(", None)]));
    }
}
