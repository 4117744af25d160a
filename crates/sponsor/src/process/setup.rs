//! What a configuration leads to: the key, the ledger node and the saved wallet.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use bitcoin::{Address, Script, ScriptBuf};
use federation::Digest;
use follower::Federation;
use keys::{KeyFile, SponsorKey};
use service::config::{load, resolve};

use super::{Config, Rpc};
use crate::{HotKey, Wallet};

const WALLET_FILE: &str = "wallet-1";
/// The script of the key that the sponsor last ran with, after a hash of that and of its key file.
const SCRIPT_FILE: &str = "script-1";

/// A sponsor's configuration, with its federation.
pub struct Setup {
    file: PathBuf,
    /// What the file says.
    pub config: Config,
    /// Its genesis file, and the way to its log.
    pub federation: Federation,
}

impl Setup {
    /// Reads the configuration and the genesis file.
    pub fn load(file: &Path) -> Result<Self> {
        let config: Config = load(file)?;
        Ok(Self { file: file.into(), federation: config.follower.load(file)?, config })
    }

    /// Decrypts the key file.
    pub fn unlock(&self) -> Result<HotKey> {
        let passphrase_file = self.config.passphrase_file.as_ref().map(|path| resolve(&self.file, path));
        let key = SponsorKey::unlock(resolve(&self.file, &self.config.key_file), passphrase_file.as_deref())?;
        Ok(HotKey::new(&key.0))
    }

    /// The key file's script. It needs no passphrase if the sponsor has run with this very file.
    pub fn script(&self) -> Result<ScriptBuf> {
        let noted = || {
            let (tie, script): (Digest, ScriptBuf) =
                postcard::from_bytes(&fs::read(self.data_dir().join(SCRIPT_FILE)).ok()?).ok()?;
            (tie == tie_of(self.key_file_digest()?, &script)).then_some(script)
        };
        noted().map_or_else(|| Ok(self.unlock()?.script().clone()), Ok)
    }

    pub(super) fn key_file_digest(&self) -> Option<Digest> {
        let bytes = fs::read(resolve(&self.file, &self.config.key_file)).ok()?;
        Some(Digest::of("ledgerline/sponsor-key-file/v1", &bytes))
    }

    pub(super) fn note_script(&self, key_file: Option<Digest>, script: &Script) -> Result<()> {
        let Some(key_file) = key_file else { return Ok(()) };
        let bytes = postcard::to_stdvec(&(tie_of(key_file, script), script))?;
        Ok(service::disk::write_atomically(self.data_dir().join(SCRIPT_FILE), bytes)?)
    }

    /// Its federation, for a command that starts from the sponsor's own snapshots.
    pub fn into_federation(mut self) -> Federation {
        self.federation.borrow_unsigned_snapshots(&self.data_dir());
        self.federation
    }

    /// A wallet's address on the federation's network.
    pub fn address(&self, script: &Script) -> Address {
        Address::from_script(script, self.federation.genesis.charter.network).expect("it is a taproot script")
    }

    /// Its ledger node.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn node(&self, connect: fn(&str) -> Result<chain::Client, chain::Error>) -> Result<Rpc> {
        let client = connect(&self.config.ledger).context("`ledger`")?;
        Ok(Rpc::new(client, Some(self.federation.genesis.charter.network)))
    }

    /// The wallet as the sponsor last saved it, unless that is missing, damaged, or began at another block.
    fn saved_wallet(&self) -> Option<Wallet> {
        let bytes = fs::read(self.wallet_file()).ok()?;
        let (checksum, wallet): (Digest, Wallet) = postcard::from_bytes(&bytes).ok()?;
        (checksum == checksum_of(&wallet) && wallet.first_block() == self.first_block()).then_some(wallet)
    }

    /// The saved wallet if it is this script's, and else one that has all to read.
    pub fn wallet(&self, script: &Script) -> Wallet {
        let saved = self.saved_wallet().filter(|wallet| wallet.script().as_script() == script);
        saved.unwrap_or_else(|| Wallet::new(script.into(), self.first_block()))
    }

    pub(super) fn data_dir(&self) -> PathBuf {
        resolve(&self.file, &self.config.data_dir)
    }

    pub(super) fn wallet_file(&self) -> PathBuf {
        self.data_dir().join(WALLET_FILE)
    }

    fn first_block(&self) -> u32 {
        let start_height = self.federation.genesis.charter.params.start_height;
        self.config.first_block.unwrap_or(start_height.0.try_into().expect("a genesis file is checked"))
    }
}

pub(super) fn save(wallet: &Wallet, file: &Path) -> std::io::Result<()> {
    service::write_atomically(
        file,
        postcard::to_stdvec(&(checksum_of(wallet), wallet)).expect("it always encodes"),
    )
}

fn tie_of(key_file: Digest, script: &Script) -> Digest {
    Digest::of("ledgerline/sponsor-script/v1", &(key_file, script))
}

fn checksum_of(wallet: &Wallet) -> Digest {
    Digest::of("ledgerline/sponsor-wallet/v1", wallet)
}
