//! New key files for signers whose old ones have expired.

use std::fs;

use anyhow::{Result, ensure};
use federation::Card;
use keys::{KeyFile, Passphrase, SignerKeys, WorkFactor};

use super::{
    Devnet, Usage, follow,
    layout::{CARDS, KEY_FILE, PASSPHRASE},
};

impl Devnet {
    /// Gives each of these signers a new key file and card, under the same name and custodian, and restarts it.
    ///
    /// A devnet has one process for each name, so they must have been rotated out first. Each old file stays in its
    /// node's folder, named after its identity, in case a key was never inherited from it.
    pub async fn renew(&self, names: &[String]) -> Result<Vec<Card>> {
        let (state, mut cards) = (follow::caught_up(&self.federation).await?.state(), self.cards()?);
        let mut places = Vec::new();
        for name in names {
            let place = cards.iter().position(|card| card.name == *name);
            let place = place.ok_or_else(|| Usage(format!("the devnet has no signer {name}")))?;
            ensure!(!state.is_serving(&cards[place].identity), "{name} is still needed: rotate it out first");
            ensure!(self.dir.join(name).join(KEY_FILE).exists(), "the keys of {name} are on another host");
            places.push(place);
        }
        let have_bequeathed = async || {
            let state = follow::caught_up(&self.federation).await?.state();
            let mut keys = places.iter().flat_map(|place| state.to_bequeath(&cards[*place].identity));
            Ok(keys.all(|epoch| state.failed_bequests(epoch).is_some()).then_some(()))
        };
        crate::eventually("their bequests", have_bequeathed).await?;
        let running = self.processes();
        let running: Vec<_> = names
            .iter()
            .filter(|name| running.iter().any(|(node, _)| node.name == **name))
            .cloned()
            .collect();
        self.kill_together(&running)?;
        for &place in &places {
            cards[place] = self.replace_keys(&cards[place])?;
            fs::write(self.dir.join(CARDS), serde_json::to_vec_pretty(&cards)?)?;
        }
        self.start_together(&running)?;
        for name in &running {
            self.await_ready(name).await?;
        }
        Ok(places.into_iter().map(|place| cards[place].clone()).collect())
    }

    fn replace_keys(&self, old: &Card) -> Result<Card> {
        let folder = self.dir.join(&old.name);
        let file = folder.join(KEY_FILE);
        let passphrase = Passphrase::find(Some(&folder.join(PASSPHRASE)), &file)?;
        fs::rename(&file, folder.join(format!("{}.key", old.identity)))?;
        SignerKeys::generate().create(&file, &passphrase, WorkFactor::DEVNET)?;
        self.card_for(&old.name, &old.name)
    }

    /// A card with this member's name and custodian, and this node's keys and endpoint.
    pub(crate) fn card_for(&self, member: &str, node: &str) -> Result<Card> {
        let (folder, node) = (self.dir.join(node), self.node(node)?);
        let keys = SignerKeys::unlock(folder.join(KEY_FILE), Some(&folder.join(PASSPHRASE)))?;
        let custodian = self.custodian_key(member)?;
        Ok(Card::new(member, &node.place(), &keys.identity, keys.newest_encryption(), &custodian.0))
    }
}
