//! Who the replicas are.

use std::{collections::BTreeSet, fmt, num::NonZeroU32, time::Duration};

use commonware_codec::DecodeExt;
use commonware_cryptography::{Signer, ed25519};
use rand::{CryptoRng, RngCore};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::MAX_ENTRY_BYTES;

/// Bounds the size of a certificate.
pub(crate) const MAX_REPLICAS: usize = 31;
/// One block takes at most this long of the log's budget, beside one large entry that its leader has saved up for.
/// With less, a leader that stalls until its timeout would cost the next one much of its share.
pub(crate) const BURST: Duration = Duration::from_millis(400);

/// The replicas of one bulletin. Their keys and the namespace are all that a verifier trusts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// Bound into every signature and the first block, so that two logs can never be confused.
    #[serde(with = "hex")]
    pub namespace: [u8; 32],
    /// The replicas. Their order decides who leads when, so all replicas must list them alike.
    pub replicas: Vec<ReplicaInfo>,
    /// The log's budget: the most that its entries add up to, whoever writes and whoever leads.
    pub bytes_per_s: NonZeroU32,
    /// Other client addresses that may have a copy of the log, for when the replicas are gone. They are not trusted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<String>,
    /// Whether the release that votes in this bulletin hangs up on a certificate that is shown with its header.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub takes_bare_certificates: bool,
    /// Every vote names it, and a certificate of another proves nothing. It keeps out what another release may have signed here.
    #[serde(default)]
    pub epoch: u64,
}

/// One replica's public key and addresses. An address is `host:port`; the host may be a DNS name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaInfo {
    /// What logs call it.
    pub name: String,
    /// Its Ed25519 public key.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// Where the other replicas reach it.
    pub peer_address: String,
    /// Where readers and writers reach it.
    pub client_address: String,
}

/// Why a [`Cluster`] cannot work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidCluster {
    /// Too few or too many replicas.
    #[error("a bulletin has 1 to {MAX_REPLICAS} replicas, not {0}")]
    Size(usize),
    /// This replica's key is unusable.
    #[error("replica {0}: its key is not an Ed25519 point, or is listed twice")]
    Key(String),
    /// This address is unusable.
    #[error("{0:?} is not host:port")]
    Address(String),
}

impl Cluster {
    /// How many replicas may crash or lie: the `f` of `3f + 1`.
    pub fn max_faulty(&self) -> usize {
        self.replicas.len().saturating_sub(1) / 3
    }

    /// Where blocks can be had: the replicas' client addresses, and then the mirrors.
    pub(crate) fn sources(&self) -> impl Iterator<Item = &String> {
        self.replicas.iter().map(|replica| &replica.client_address).chain(&self.mirrors)
    }

    /// What the budget has room for in this time.
    pub(crate) fn bytes_in(&self, time: Duration) -> usize {
        (time * self.bytes_per_s.get()).as_secs() as usize
    }

    /// The most that a leader can have earned and saved up for one block.
    pub(crate) fn largest_block_bytes(&self) -> usize {
        self.bytes_in(BURST) + MAX_ENTRY_BYTES
    }

    /// How long the budget takes to earn the largest block, and so the longest that sending it to all readers can take.
    pub(crate) fn time_for_largest_block(&self) -> Duration {
        Duration::from_secs(self.largest_block_bytes() as u64) / self.bytes_per_s.get()
    }

    /// Checks the number of replicas, their keys and the form of their addresses.
    pub fn validate(&self) -> Result<(), InvalidCluster> {
        self.public_keys()?;
        check_addresses(self.sources().chain(self.replicas.iter().map(|replica| &replica.peer_address)))
    }

    /// The keys, in the order of `replicas`.
    pub(crate) fn public_keys(&self) -> Result<Vec<ed25519::PublicKey>, InvalidCluster> {
        if !(1..=MAX_REPLICAS).contains(&self.replicas.len()) {
            return Err(InvalidCluster::Size(self.replicas.len()));
        }
        let mut seen = BTreeSet::new();
        let parse = |replica: &ReplicaInfo| {
            ed25519::PublicKey::decode(bytes::Bytes::copy_from_slice(&replica.key))
                .ok()
                .filter(|_| seen.insert(replica.key))
                .ok_or_else(|| InvalidCluster::Key(replica.name.clone()))
        };
        self.replicas.iter().map(parse).collect()
    }
}

/// Checks that each is `host:port`.
pub fn check_addresses<'a>(addresses: impl IntoIterator<Item = &'a String>) -> Result<(), InvalidCluster> {
    addresses.into_iter().try_for_each(|address| split_address(address).map(drop))
}

pub(crate) fn split_address(address: &str) -> Result<(&str, u16), InvalidCluster> {
    address
        .rsplit_once(':')
        .and_then(|(host, port)| Some((host, port.parse().ok()?)))
        .filter(|(host, _)| !host.is_empty())
        .ok_or_else(|| InvalidCluster::Address(address.to_owned()))
}

/// A replica's secret Ed25519 key. It wipes itself, and prints as nothing.
#[derive(Clone)]
pub struct ReplicaKey(Zeroizing<[u8; 32]>);

impl ReplicaKey {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl RngCore + CryptoRng)) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(seed.as_mut());
        Self(seed)
    }

    /// Takes an RFC 8032 secret key. Any 32 bytes are one.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    /// The secret, for a key file.
    pub fn to_bytes(&self) -> [u8; 32] {
        *self.0
    }

    /// The key to list in [`ReplicaInfo`].
    pub fn public(&self) -> [u8; 32] {
        self.signer().public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes")
    }

    pub(crate) fn signer(&self) -> ed25519::PrivateKey {
        // The buffer owns a copy that wipes itself.
        ed25519::PrivateKey::decode(bytes::Bytes::from_owner(self.0.clone())).expect("any 32 bytes are a key")
    }
}

impl fmt::Debug for ReplicaKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReplicaKey(..)")
    }
}
