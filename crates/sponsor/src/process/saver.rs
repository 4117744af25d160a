//! Saves the wallet on a thread of its own. The file only spares time at the next start, so no child waits for the disk.

use std::{
    io,
    path::PathBuf,
    sync::mpsc::{SyncSender, sync_channel},
    thread,
};

use super::setup;
use crate::Wallet;

/// One wallet can wait while another is written.
pub(super) fn start(file: PathBuf) -> io::Result<SyncSender<Wallet>> {
    let (saver, wallets) = sync_channel(1);
    thread::Builder::new().name("saver".into()).spawn(move || {
        for wallet in wallets {
            if let Err(error) = setup::save(&wallet, &file) {
                tracing::warn!("{error}");
            }
        }
    })?;
    Ok(saver)
}
