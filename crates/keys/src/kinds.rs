//! The five kinds of key file.

use std::fmt;
use std::path::Path;

use rand::{RngCore, rngs::OsRng};
use threshold::Secret;

use crate::file::decrypt;
use crate::sealing::Contents;
use crate::{Error, KeyFile, Passphrase, Problem, RawSecret, disk};

/// A signer's keys. With the log they give its shares, which are never stored.
#[derive(Debug)]
pub struct SignerKeys {
    /// Signs its log entries and authenticates its links.
    pub identity: Secret,
    /// Every encryption key that it has had, oldest first. Each opens the shares that were dealt to it.
    pub encryption: Vec<Secret>,
}

impl SignerKeys {
    /// The key to put on a new card.
    pub fn newest_encryption(&self) -> &Secret {
        self.encryption.last().expect("a signer has at least one encryption key")
    }

    /// Adds a new encryption key to the file, and returns what it then holds. The old keys stay: coins may
    /// yet arrive at their epochs' addresses.
    pub fn add_encryption_key(path: impl AsRef<Path>, passphrase: &Passphrase) -> Result<Self, Error> {
        let add = |sealed: &[u8]| {
            let mut keys: Self = decrypt(sealed, passphrase)?;
            keys.encryption.push(Secret::generate(&mut OsRng));
            let contents = Contents { kind: Self::KIND.into(), secrets: keys.to_secrets() };
            Ok((contents.seal_like(sealed, passphrase)?, keys))
        };
        disk::update(path.as_ref(), add).map_err(|problem| problem.with(path.as_ref()))
    }
}

impl KeyFile for SignerKeys {
    const KIND: &'static str = "signer";

    fn generate() -> Self {
        Self { identity: Secret::generate(&mut OsRng), encryption: vec![Secret::generate(&mut OsRng)] }
    }

    fn to_secrets(&self) -> Vec<RawSecret> {
        [&self.identity].into_iter().chain(&self.encryption).map(Secret::to_bytes).collect()
    }

    fn from_secrets(secrets: &[RawSecret]) -> Option<Self> {
        let mut secrets = secrets.iter().map(|secret| Secret::from_bytes(secret));
        let identity = secrets.next()??;
        let encryption: Vec<_> = secrets.collect::<Option<_>>()?;
        (!encryption.is_empty()).then_some(Self { identity, encryption })
    }
}

/// Declares a kind of file that holds one BIP 340 key.
macro_rules! single_key {
    ($(#[$doc:meta])* $name:ident, $kind:literal) => {
        $(#[$doc])*
        #[derive(Debug)]
        pub struct $name(pub Secret);

        impl KeyFile for $name {
            const KIND: &'static str = $kind;

            fn generate() -> Self {
                Self(Secret::generate(&mut OsRng))
            }

            fn to_secrets(&self) -> Vec<RawSecret> {
                vec![self.0.to_bytes()]
            }

            fn from_secrets(secrets: &[RawSecret]) -> Option<Self> {
                let [secret] = secrets else { return None };
                Secret::from_bytes(secret).map(Self)
            }
        }
    };
}

single_key! {
    /// A custodian's voting key. It belongs on a machine with no network.
    CustodianKey, "custodian"
}

single_key! {
    /// A depositor's key. Its public half is the account.
    AccountKey, "account"
}

single_key! {
    /// The key of a sponsor's hot wallet.
    SponsorKey, "sponsor"
}

/// The seed of a bulletin replica's key.
pub struct ReplicaKey(pub RawSecret);

impl KeyFile for ReplicaKey {
    const KIND: &'static str = "replica";

    fn generate() -> Self {
        let mut seed = RawSecret::default();
        OsRng.fill_bytes(seed.as_mut_slice());
        Self(seed)
    }

    fn to_secrets(&self) -> Vec<RawSecret> {
        vec![self.0.clone()]
    }

    fn from_secrets(secrets: &[RawSecret]) -> Option<Self> {
        let [seed] = secrets else { return None };
        Some(Self(seed.clone()))
    }
}

impl fmt::Debug for ReplicaKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReplicaKey(..)")
    }
}

/// A key file of whichever kind.
#[derive(Debug)]
#[allow(missing_docs, reason = "each is described with its type")]
pub enum AnyKeys {
    Signer(SignerKeys),
    Custodian(CustodianKey),
    Account(AccountKey),
    Replica(ReplicaKey),
    Sponsor(SponsorKey),
}

impl AnyKeys {
    /// Decrypts a file.
    pub fn open(path: &Path, passphrase: &Passphrase) -> Result<Self, Error> {
        let open = || {
            let Contents { kind, secrets } = Contents::unseal(&disk::read(path)?, passphrase)?;
            let keys = match kind.as_str() {
                SignerKeys::KIND => KeyFile::from_secrets(&secrets).map(Self::Signer),
                CustodianKey::KIND => KeyFile::from_secrets(&secrets).map(Self::Custodian),
                AccountKey::KIND => KeyFile::from_secrets(&secrets).map(Self::Account),
                ReplicaKey::KIND => KeyFile::from_secrets(&secrets).map(Self::Replica),
                SponsorKey::KIND => KeyFile::from_secrets(&secrets).map(Self::Sponsor),
                _ => None,
            };
            keys.ok_or(Problem::Damaged)
        };
        open().map_err(|problem| problem.with(path))
    }
}
