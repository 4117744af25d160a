//! New keys for a sitting member. They get a signer of their own, since the old one is needed until its epoch retires.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, ensure};
use federation::{Card, Key};
use keys::{KeyFile, Passphrase, SignerKeys, WorkFactor};
use serde::Serialize;
use service::{
    config::resolve,
    files::{self, Readers},
};
use toml_edit::{DocumentMut, value};

use crate::card::{Draft, Summary};

/// What a member has today, and where its next signer is to be.
pub struct Renewal {
    card: Card,
    config_file: PathBuf,
    config: signer::Config,
    endpoint: String,
    folder: PathBuf,
}

/// What a renewal has written.
#[derive(Serialize)]
pub struct Renewed {
    /// The next card.
    pub card: Summary,
    /// Its draft, for the custodian to sign.
    pub draft: PathBuf,
    /// The new key file.
    pub key_file: PathBuf,
    /// The new signer's configuration.
    pub config: PathBuf,
    /// The old signer. Its name now stands for both.
    pub old_identity: Key,
}

impl Renewal {
    /// Checks all that can be checked before a passphrase is asked for.
    pub fn new(card: Card, config_file: &Path, endpoint: String, folder: PathBuf) -> Result<Self> {
        Card::check_form(&card.name, &endpoint)?;
        ensure!(
            endpoint != card.endpoint,
            "both signers will run for a while, so the new one needs another endpoint"
        );
        ensure!(!folder.exists(), "{} exists already; choose another name", folder.display());
        let config = service::config::load(config_file)?;
        Ok(Self { card, config_file: config_file.into(), config, endpoint, folder })
    }

    /// The key file that the new one will replace.
    pub fn old_key_file(&self) -> PathBuf {
        resolve(&self.config_file, &self.config.key_file)
    }

    /// The file of its passphrase, if the configuration names one.
    pub fn old_passphrase_file(&self) -> Option<PathBuf> {
        self.config.passphrase_file.as_ref().map(|file| resolve(&self.config_file, file))
    }

    /// Where the new key file will be.
    pub fn key_file(&self) -> PathBuf {
        self.folder.join("signer.key")
    }

    /// Fails unless the card is that of these keys. With an older card, the operator would stop the wrong signer.
    pub fn check(&self, old: &SignerKeys) -> Result<()> {
        let is_ours = self.card.identity == old.identity.public().into();
        ensure!(is_ours, "that is not the card of {}", self.old_key_file().display());
        Ok(())
    }

    /// Fills the new folder. Nothing of the old signer is touched.
    pub fn write(
        self,
        passphrase: &Passphrase,
        passphrase_file: Option<&Path>,
        work: WorkFactor,
    ) -> Result<Renewed> {
        let keys = SignerKeys::generate();
        let card = Draft::new(
            &self.card.name,
            &self.endpoint,
            self.card.provider.clone(),
            &keys,
            self.card.custodian,
        )?;
        let (key_file, text) = (self.key_file(), self.next_config(passphrase_file)?);
        let config = self.folder.join(self.config_file.file_name().context("the configuration is no file")?);
        let draft = self.folder.join(format!("{}.draft", self.card.name));
        service::disk::create_public_folder(&self.folder)?;
        keys.create(&key_file, passphrase, work)?;
        files::create(&config, text.as_bytes(), Readers::Owner)?;
        card.write(&draft)?;
        Ok(Renewed { card: card.summary(), draft, key_file, config, old_identity: self.card.identity })
    }

    /// The old configuration, with files and ports of its own: the endpoint's, and the one after it for metrics.
    fn next_config(&self, passphrase_file: Option<&Path>) -> Result<String> {
        let mut next: DocumentMut = files::read_text(&self.config_file)?.parse()?;
        let port: u16 = self.endpoint.rsplit(':').next().unwrap_or_default().parse()?;
        let metrics_port =
            port.checked_add(1).context("the port after the endpoint's is needed for metrics")?;
        let on = |old: SocketAddr, port| value(SocketAddr::new(old.ip(), port).to_string());
        let path = |path: &Path| absolute(path).map(|path| value(path.display().to_string()));
        next["key_file"] = value("signer.key");
        next["data_dir"] = value("signer-data");
        next["listen"] = on(self.config.listen, port);
        next["metrics"] = on(self.config.metrics, metrics_port);
        next["follower"]["genesis"] = path(&resolve(&self.config_file, &self.config.follower.genesis))?;
        match passphrase_file {
            Some(file) => next["passphrase_file"] = path(file)?,
            None => drop(next.remove("passphrase_file")),
        }
        Ok(next.to_string())
    }
}

impl fmt::Display for Renewed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { card, draft, key_file, config, old_identity } = self;
        writeln!(f, "{card}\n1. Back up {}.", key_file.display())?;
        writeln!(f, "2. Start a second signer: custody signer --config {}", config.display())?;
        writeln!(
            f,
            "3. Sign {} on the cold machine, and have the others rotate to that card.",
            draft.display()
        )?;
        write!(f, "4. Stop the old signer once this says yes: custody may-leave --signer-only {old_identity}")
    }
}
