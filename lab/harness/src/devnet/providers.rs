//! The five providers, and which nodes each one hosts.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::{Node, Options, Role, Usage};

/// A company that hosts nodes, named after its region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Provider {
    /// Where the clients are too.
    East,
    /// 70 ms from the east, by round trip.
    West,
    /// 90 ms.
    Europe,
    /// 170 ms.
    Asia,
    /// 120 ms.
    South,
}

impl Provider {
    /// In the order in which nodes are dealt to them.
    pub const ALL: [Self; 5] = [Self::East, Self::West, Self::Europe, Self::Asia, Self::South];
}

impl fmt::Display for Provider {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is skipped").get_name())
    }
}

impl From<Provider> for federation::Provider {
    fn from(provider: Provider) -> Self {
        provider.to_string().parse().expect("it is a plain word")
    }
}

impl Node {
    /// A signer's endpoint and provider, for its card.
    pub(super) fn place(&self) -> String {
        federation::place::place(&self.address(self.ports[0]), self.provider.map(Into::into).as_ref())
    }
}

/// Who hosts the nodes of each role.
pub(super) struct Deal {
    /// The provider of each member of epoch 0. It is empty if the devnet has no providers.
    members: Vec<Provider>,
}

impl Deal {
    pub(super) fn of(options: &Options) -> Result<Self, Usage> {
        let signers = usize::from(options.signers);
        let Some(sizes) = &options.provider_sizes else {
            let count = if options.has_providers() { signers } else { 0 };
            return Ok(Self { members: Provider::ALL.into_iter().cycle().take(count).collect() });
        };
        let total: usize = sizes.iter().copied().map(usize::from).sum();
        if sizes.len() != Provider::ALL.len() {
            return Err(Usage(format!(
                "--provider-sizes takes five numbers, for east, west, europe, asia and south, and not {}",
                sizes.len()
            )));
        } else if total != signers {
            return Err(Usage(format!("--provider-sizes adds up to {total}, but --signers is {signers}")));
        }
        // In turn, passing over those that are full.
        let with_room = |round| Provider::ALL.into_iter().zip(sizes).filter(move |(_, size)| round < **size);
        Ok(Self { members: (0..options.signers).flat_map(with_room).map(|(provider, _)| provider).collect() })
    }

    /// The provider of a role's node, counted from 0. The first spare signer is beside `s1`, whom it replaces, and so on.
    pub(super) fn provider(&self, role: Role, index: usize) -> Option<Provider> {
        let turns = if role == Role::Signer { &self.members[..] } else { &Provider::ALL };
        (!self.members.is_empty()).then(|| turns[index % turns.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Devnet;

    fn with_sizes(signers: u16, sizes: &[u16]) -> Options {
        Options { signers, spares: 3, provider_sizes: Some(sizes.to_vec()), ..Options::quick() }
    }

    #[test]
    fn providers_keep_their_sizes_through_handovers() {
        let dir = tempfile::tempdir().unwrap();
        Devnet::init("custody", dir.path(), &with_sizes(10, &[4, 3, 0, 2, 1])).unwrap();
        let devnet = Devnet::open("custody", dir.path()).unwrap();
        let mut members = devnet.names(Role::Signer)[..10].to_vec();
        for _ in 0..5 {
            let size = |provider| {
                members.iter().filter(|name| devnet.node(name).unwrap().provider == Some(provider)).count()
            };
            assert_eq!(Provider::ALL.map(size), [4, 3, 0, 2, 1]);
            let next = devnet.replaced(members.clone(), 3);
            assert_eq!(next.iter().filter(|name| !members.contains(name)).count(), 3);
            members = next;
        }
        assert_eq!(devnet.node("b3").unwrap().provider, Some(Provider::Europe));
        let charter = &devnet.federation.genesis.charter;
        assert_eq!(charter.replicas[2].provider, Some(Provider::Europe.into()));
        assert_eq!(charter.committee.members[1].provider, Some(Provider::West.into()));
    }

    #[test]
    fn bad_sizes_are_explained() {
        let problem = |sizes| Deal::of(&with_sizes(10, sizes)).err().unwrap().0;
        assert!(problem(&[5, 5]).contains("five numbers"));
        assert!(problem(&[5, 5, 1, 1, 1]).contains("adds up to 13, but --signers is 10"));
    }
}
