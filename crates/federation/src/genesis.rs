//! The file that founds a federation. Its SHA-256 hash is the federation's id.

use std::collections::BTreeSet;

use bitcoin::{Amount, Network};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{
    Committee, Digest, Params, Provider, RULES, Rules, committee::BadCommittee, params::OutOfRange, place,
    rules::OtherRules,
};

/// The contents of `genesis.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The version of the rules that the log starts under.
    pub rules: Rules,
    /// The ledger's network, which fixes the form of addresses.
    pub network: Network,
    /// The federation's parameters.
    pub params: Params,
    /// The opening balances, if there are any.
    pub balances: Option<BalancesFile>,
    /// The bulletin's replicas.
    pub replicas: Vec<Replica>,
    /// Epoch 0's members.
    pub committee: Committee,
}

/// Names the opening balances, which are too many to list here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BalancesFile {
    /// The file's name, beside the genesis file. [`crate::accounts`] gives its format.
    pub file: String,
    /// The file's hash.
    pub sha256: Digest,
    /// How many accounts it holds.
    pub accounts: u64,
    /// Their sum, which deposits under the reserve memo must cover.
    pub total: Amount,
}

/// One replica of the bulletin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Replica {
    /// What people call it.
    pub name: String,
    /// The key that it votes with.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// Where other replicas reach it.
    pub peer_address: String,
    /// Where readers and writers reach it.
    pub client_address: String,
    /// Who hosts it, if it says.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "place::only_in_text")]
    pub provider: Option<Provider>,
}

place::encode_provider_after!(Replica, peer_address);

/// A checked charter, and the id that every signature in the federation is bound to.
#[derive(Clone, Debug)]
pub struct Genesis {
    /// The hash of the file's exact bytes.
    pub id: Digest,
    /// What the file says.
    pub charter: Charter,
}

/// Why a genesis file cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadGenesis {
    #[error("{}", .0.message())]
    Syntax(#[from] toml::de::Error),
    #[error(transparent)]
    Rules(#[from] OtherRules),
    #[error(transparent)]
    Params(#[from] OutOfRange),
    #[error(transparent)]
    Committee(#[from] BadCommittee),
    #[error("there must be at least one replica, each with a name and a key of its own")]
    Replicas,
}

impl Charter {
    /// The text of the genesis file.
    pub fn to_toml(&self) -> String {
        let body = toml::to_string(self).expect("a charter is plain data");
        format!("# The SHA-256 hash of this file is the federation's id. Do not change one byte.\n\n{body}")
    }
}

impl Genesis {
    /// Parses and checks a genesis file. It may be from earlier rules, since a federation outlives its first release.
    pub fn parse(text: &str) -> Result<Self, BadGenesis> {
        // Later rules may come with other fields, so their version is read alone first.
        #[derive(Deserialize)]
        struct Heading {
            rules: Rules,
        }
        let Heading { rules } = toml::from_str(text)?;
        if rules.0 > RULES.0 {
            return Err(OtherRules(rules).into());
        }
        let charter: Charter = toml::from_str(text)?;
        // Earlier rules had other ranges, and only their release applies a block under these parameters.
        if rules == RULES {
            charter.params.check_on(charter.network)?;
        }
        charter.committee.check()?;
        let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
        let distinct = charter.replicas.iter().all(|r| names.insert(&r.name) && keys.insert(r.key));
        if !distinct || charter.replicas.is_empty() {
            return Err(BadGenesis::Replicas);
        }
        Ok(Self { id: Digest(Sha256::digest(text).into()), charter })
    }
}
