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

use crate::card::{self, Draft, Summary};
use crate::config::Node;

/// What a member has today, and where its next signer is to be.
#[derive(clap::Args)]
pub struct Renewal {
    /// The member's present card.
    #[arg(long, value_name = "FILE")]
    card: PathBuf,
    /// The present signer's configuration.
    #[arg(long, value_name = "FILE", default_value = "signer.toml")]
    config: PathBuf,
    /// Where others will reach the new signer. It listens on this port, and serves metrics on the next.
    #[arg(long, value_name = "HOST:PORT")]
    endpoint: String,
    /// The folder to create.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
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
    /// Fills the new folder. Nothing of the old signer is touched, and all is checked before a new passphrase is asked for.
    pub fn write(
        self,
        old_passphrase: Option<&Path>,
        passphrase_file: Option<&Path>,
        work: WorkFactor,
    ) -> Result<Renewed> {
        let (Self { endpoint, out, .. }, old) = (&self, card::read(&self.card)?);
        Card::check_form(&old.name, endpoint)?;
        ensure!(
            *endpoint != old.endpoint,
            "both signers will run for a while, so the new one needs another endpoint"
        );
        ensure!(!out.exists(), "{} exists already; choose another name", out.display());
        let today: signer::Config = service::config::load(&self.config)?;
        // With an older card, the operator would stop the wrong signer.
        let identity = Node::load(&self.config)?.unlock::<SignerKeys>(old_passphrase)?.identity.public();
        let old_key_file = resolve(&self.config, &today.key_file);
        ensure!(old.identity == identity.into(), "that is not the card of {}", old_key_file.display());

        let (keys, key_file) = (SignerKeys::generate(), out.join("signer.key"));
        let passphrase = Passphrase::choose_next(passphrase_file, &key_file)?;
        let card = Draft::new(&old.name, endpoint, old.provider, &keys, old.custodian)?;
        let text = self.next_config(&today, passphrase_file)?;
        let config = out.join(self.config.file_name().context("the configuration is no file")?);
        let draft = out.join(format!("{}.draft", old.name));
        service::disk::create_public_folder(out)?;
        keys.create(&key_file, &passphrase, work)?;
        files::create(&config, text.as_bytes(), Readers::Owner)?;
        card.write(&draft)?;
        Ok(Renewed { card: card.summary(), draft, key_file, config, old_identity: old.identity })
    }

    /// The old configuration, with files and ports of its own: the endpoint's, and the one after it for metrics.
    fn next_config(&self, today: &signer::Config, passphrase_file: Option<&Path>) -> Result<String> {
        let mut next: DocumentMut = files::read_text(&self.config)?.parse()?;
        let port: u16 = self.endpoint.rsplit(':').next().unwrap_or_default().parse()?;
        let metrics_port =
            port.checked_add(1).context("the port after the endpoint's is needed for metrics")?;
        let on = |old: SocketAddr, port| value(SocketAddr::new(old.ip(), port).to_string());
        let path = |path: &Path| absolute(path).map(|path| value(path.display().to_string()));
        next["key_file"] = value("signer.key");
        next["data_dir"] = value("signer-data");
        next["listen"] = on(today.listen, port);
        next["metrics"] = on(today.metrics, metrics_port);
        next["follower"]["genesis"] = path(&resolve(&self.config, &today.follower.genesis))?;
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
