//! Options that several commands take.

use std::path::{Path, PathBuf};

use client::{Authorities, check_url};
use federation::Key;
use keys::KeyFile;
pub use operator::config::setting;
use operator::custodian::{Custodian, read_key};

#[derive(clap::Args)]
pub(crate) struct Gateways {
    /// A gateway, as http://host:port or https://name:password@host. Give several, with commas between them, and one
    /// that is honest and works is enough for a withdrawal.
    #[arg(
        long = "gateway",
        value_name = "URL",
        global = true,
        env = "CUSTODY_GATEWAY",
        hide_env_values = true
    )]
    #[arg(default_value = "http://127.0.0.1:7001", value_parser = gateway_urls)]
    urls: Vec<Box<[String]>>,
    /// The PEM certificates of the authorities to trust for https://, in place of this machine's.
    #[arg(long, value_name = "FILE", global = true, env = "CUSTODY_CA")]
    #[arg(value_parser = |file: &str| Authorities::read(file))]
    ca: Option<Authorities>,
}

impl Gateways {
    pub(crate) fn client(&self) -> client::Client {
        client::Client::trusting(self.ca.clone(), self.urls.iter().flatten())
    }
}

fn gateway_urls(text: &str) -> Result<Box<[String]>, &'static str> {
    text.split(',').map(check_url).collect()
}

pub(crate) fn http_url(text: &str) -> Result<String, &'static str> {
    text.starts_with("http://").then(|| text.into()).ok_or("expected http://host:port")
}

#[derive(clap::Args)]
pub(crate) struct PassphraseFile {
    /// A file with the passphrase. Without it, CUSTODY_PASSPHRASE is used, or you are asked.
    #[arg(long, value_name = "FILE", global = true)]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseFile {
    pub(crate) fn path(&self) -> Option<&Path> {
        self.passphrase_file.as_deref()
    }

    pub(crate) fn unlock<K: KeyFile>(&self, key_file: &Path) -> Result<K, keys::Error> {
        K::unlock(key_file, self.path())
    }
}

#[derive(clap::Args)]
pub(crate) struct CustodianKey {
    /// The custodian's key file.
    #[arg(long, value_name = "FILE", default_value = "custodian.key")]
    key: PathBuf,
    /// In its place: the public key or xpub of a device that signs Bitcoin messages. You are asked for the signature.
    #[arg(long, value_name = "KEY", conflicts_with = "key", value_parser = read_key)]
    external: Option<Key>,
}

impl CustodianKey {
    pub(crate) fn open(&self, passphrase: &PassphraseFile) -> Result<Custodian, keys::Error> {
        self.external.map_or_else(
            || passphrase.unlock(&self.key).map(Custodian::File),
            |key| Ok(Custodian::External(key)),
        )
    }

    /// What notes about this key are named after.
    pub(crate) fn path(&self) -> PathBuf {
        self.external.map_or_else(|| self.key.clone(), |key| format!("custodian-{key}").into())
    }
}
