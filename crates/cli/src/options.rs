//! Options that several commands take.

use std::path::{Path, PathBuf};

use federation::Key;
use gateway::api::AccountName;
use keys::KeyFile;

#[derive(clap::Args)]
pub(crate) struct Gateways {
    /// A gateway's URL. Give several, and one that is honest and works is enough for a withdrawal.
    #[arg(
        long = "gateway",
        value_name = "URL",
        global = true,
        env = "CUSTODY_GATEWAY",
        value_delimiter = ','
    )]
    #[arg(default_value = "http://127.0.0.1:7001", value_parser = http_url)]
    urls: Vec<String>,
}

impl Gateways {
    pub(crate) fn client(&self) -> gateway::Client {
        gateway::Client::new(&self.urls)
    }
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

/// Parses `NAME=VALUE`.
pub fn setting(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

/// An account that money is about to be paid to. Half of all typos in hex are also keys, so hex has to be asked for.
pub(crate) fn payee(text: &str) -> anyhow::Result<Key> {
    let account = match text.strip_prefix("hex:") {
        Some(hex) => hex.parse()?,
        None if text.parse::<Key>().is_ok() => anyhow::bail!(
            "hex has no checksum, so a typo could lose the money. Give the ll1… form, which `custody keys show` \
             prints, or write hex: before the digits"
        ),
        None => AccountName::checked(text)?.0,
    };
    anyhow::ensure!(Key::point(&account).is_some(), "it is not a public key, so it could never withdraw");
    Ok(account)
}
