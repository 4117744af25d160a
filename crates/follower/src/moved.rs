//! Addresses in a node's configuration that stand in for those on replicas' cards.
//!
//! Each entry is for one card. A later card under the same name has addresses of its own, and nodes that went on calling
//! the entry's would find no replica with its key there.

use std::{collections::BTreeMap, sync::Arc};

use federation::{Volume, genesis::Replica};

use crate::Error;

/// The table `peers` or `follower.replicas`.
#[derive(Clone, Debug, Default)]
pub struct Moved(Vec<Entry>);

#[derive(Clone, Debug)]
struct Entry {
    name: String,
    /// A volume that lists the card. Without one, it is the first card that has had the name.
    volume: Option<u64>,
    address: String,
}

impl Moved {
    /// Each key is `NAME` or `NAME@VOLUME`.
    pub fn parse(table: &BTreeMap<String, String>) -> Result<Self, Error> {
        bulletin::check_addresses(table.values())?;
        let mut entries = Vec::new();
        for (key, address) in table {
            let (name, volume) = key.split_once('@').map_or((&**key, None), |(name, at)| (name, Some(at)));
            let volume = volume.map(str::parse).transpose().map_err(|_| Error::Moved(key.clone()))?;
            entries.push(Entry { name: name.into(), volume, address: address.clone() });
        }
        entries.sort_by_key(|entry| entry.volume);
        Ok(Self(entries))
    }

    /// Where to call this card of this volume, if not at its own address. The newest entry wins.
    pub fn address_of(&self, card: &Replica, volume: u64, known: &[Arc<Volume>]) -> Option<&String> {
        Some(&self.0.iter().rfind(|entry| entry.applies(card, volume, known))?.address)
    }

    /// Whether there are entries with this card's name, and all of them are for earlier cards.
    pub fn is_outdated_by(&self, card: &Replica, volume: u64, known: &[Arc<Volume>]) -> bool {
        self.0.iter().any(|entry| entry.name == card.name) && self.address_of(card, volume, known).is_none()
    }
}

impl Entry {
    /// It also applies before its own volume, which a node may have to read through to learn of that one.
    fn applies(&self, card: &Replica, volume: u64, known: &[Arc<Volume>]) -> bool {
        let has_name = |it: &Volume| it.replicas.iter().any(|replica| replica.name == self.name);
        let own = known.iter().find(|it| self.volume.map_or_else(|| has_name(it), |own| own == it.number));
        let is_before = self.volume.or(own.map(|it| it.number)).is_none_or(|own| volume <= own);
        card.name == self.name && (is_before || own.is_some_and(|own| own.replicas.contains(card)))
    }
}
