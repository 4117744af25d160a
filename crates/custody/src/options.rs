//! Options that several commands take.

use std::path::{Path, PathBuf};

use keys::KeyFile;

#[derive(clap::Args)]
pub struct Gateways {
    /// A gateway's URL. Give several, and the next is tried when one fails.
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
    pub fn client(&self) -> gateway::Client {
        gateway::Client::new(&self.urls)
    }
}

fn http_url(text: &str) -> Result<String, &'static str> {
    text.starts_with("http://").then(|| text.into()).ok_or("expected http://host:port")
}

#[derive(clap::Args)]
pub struct PassphraseFile {
    /// A file with the passphrase. Without it, CUSTODY_PASSPHRASE is used, or you are asked.
    #[arg(long, value_name = "FILE", global = true)]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseFile {
    pub fn path(&self) -> Option<&Path> {
        self.passphrase_file.as_deref()
    }

    pub fn unlock<K: KeyFile>(&self, key_file: &Path) -> Result<K, keys::Error> {
        K::unlock(key_file, self.path())
    }
}

/// Parses `NAME=VALUE`.
pub fn setting(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}
