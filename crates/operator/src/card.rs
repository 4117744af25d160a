//! Cards. A member's is signed in two places, because its custodian key never visits the signer's machine.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bitcoin::secp256k1::schnorr::Signature;
use federation::{Card, Digest, Key, Provider, genesis::Replica, place::place};
use keys::{ReplicaKey, SignerKeys};
use serde::{Deserialize, Serialize};
use service::files;

use crate::custodian::Custodian;

/// A member's card that lacks only its custodian's signature.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    name: String,
    endpoint: String,
    provider: Option<Provider>,
    pub(crate) identity: Key,
    encryption: Key,
    custodian: Key,
    signer_proofs: [Signature; 2],
}

impl Draft {
    /// On the signer's machine.
    pub fn new(
        name: &str,
        endpoint: &str,
        provider: Option<Provider>,
        signer: &SignerKeys,
        custodian: Key,
    ) -> Result<Self> {
        Card::check_form(name, endpoint)?;
        ensure!(custodian.point().is_some(), "{custodian} is not a public key");
        let secrets = [&signer.identity, signer.newest_encryption()];
        let [identity, encryption] = secrets.map(|secret| Key::from(secret.public()));
        let message =
            Card::message(name, &place(endpoint, provider.as_ref()), [identity, encryption, custodian]);
        let signer_proofs = secrets.map(|secret| secret.sign(&message.0));
        let (name, endpoint) = (name.into(), endpoint.into());
        Ok(Self { name, endpoint, provider, identity, encryption, custodian, signer_proofs })
    }

    /// Reads one.
    pub fn read(path: &Path) -> Result<Self> {
        files::read(path, "a draft of a card")
    }

    /// Writes it to a new file.
    pub fn write(&self, path: &Path) -> Result<()> {
        files::write(path, "A member's card, which still needs `custody card sign`.", self)
    }

    /// On the cold machine.
    pub fn sign(self, key: &Custodian) -> Result<Card> {
        let Self { name, endpoint, provider, identity, encryption, custodian, signer_proofs } = self;
        ensure!(custodian == key.key(), "the draft names another custodian key, {custodian}");
        let message =
            Card::message(&name, &place(&endpoint, provider.as_ref()), [identity, encryption, custodian]);
        let proofs = [signer_proofs[0], signer_proofs[1], key.sign(&message)?];
        let card = Card { name, endpoint, provider, identity, encryption, custodian, proofs };
        card.check()?;
        Ok(card)
    }

    /// Its summary, which the custodian's signature will not change.
    pub fn summary(&self) -> Summary {
        Summary::new(
            &self.name,
            &self.endpoint,
            self.provider.as_ref(),
            [self.identity, self.encryption, self.custodian],
        )
    }
}

/// Reads a member's card, and checks its signatures.
pub fn read(path: &Path) -> Result<Card> {
    let card: Card = files::read(path, "a signed member's card")?;
    card.check().with_context(|| path.display().to_string())?;
    Ok(card)
}

/// Reads some files of one kind.
pub fn read_each<T>(paths: &[PathBuf], read: impl Fn(&Path) -> Result<T>) -> Result<Vec<T>> {
    paths.iter().map(|path| read(path)).collect()
}

/// Writes a member's card to a new file.
pub fn write(path: &Path, card: &Card) -> Result<()> {
    files::write(path, "A member's card. It is public.", card)
}

/// Writes a replica's card to a new file.
pub fn write_replica(path: &Path, card: &Replica) -> Result<()> {
    files::write(path, "A bulletin replica's card. It is public.", card)
}

/// A replica's card.
pub fn replica(
    name: &str,
    peer: &str,
    client: &str,
    provider: Option<Provider>,
    key: &ReplicaKey,
) -> Result<Replica> {
    Card::check_form(name, peer)?;
    Card::check_form(name, client)?;
    let (name, peer_address, client_address) = (name.into(), peer.into(), client.into());
    Ok(Replica { name, key: replica_public_key(key), peer_address, client_address, provider })
}

/// Reads a replica's card.
pub fn read_replica(path: &Path) -> Result<Replica> {
    files::read(path, "a replica's card")
}

/// A replica's card in one line. It may come from anyone's file, so it cannot begin another.
pub fn replica_line(Replica { name, key, peer_address, client_address, provider }: &Replica) -> String {
    let peer = place(peer_address, provider.as_ref());
    let [name, peer, client] = [name, &peer, client_address].map(|text| text.escape_debug());
    format!("{name}\t{peer}\t{client}\t{}", hex::encode(key))
}

/// The key that a replica is known by.
pub fn replica_public_key(key: &ReplicaKey) -> [u8; 32] {
    bulletin::ReplicaKey::from_bytes(*key.0).public()
}

/// A member's card in one line.
#[derive(Clone, PartialEq, Serialize)]
pub struct Summary {
    /// The member's name.
    pub name: String,
    /// Where its signer listens.
    pub endpoint: String,
    /// Who hosts it.
    pub provider: Option<Provider>,
    /// 128 bits of a hash of these and the three keys: short enough to read out on a call.
    pub fingerprint: String,
}

impl Summary {
    /// The summary of a card.
    pub fn of(card: &Card) -> Self {
        Self::new(&card.name, &card.endpoint, card.provider.as_ref(), card.keys())
    }

    fn new(name: &str, endpoint: &str, provider: Option<&Provider>, keys: [Key; 3]) -> Self {
        let Digest(hash) = Card::message(name, &place(endpoint, provider), keys);
        let fingerprint = hash[..16].chunks(4).map(hex::encode).collect::<Vec<_>>().join("-");
        Self { name: name.into(), endpoint: endpoint.into(), provider: provider.cloned(), fingerprint }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\t{}\t{}", self.name, place(&self.endpoint, self.provider.as_ref()), self.fingerprint)
    }
}
