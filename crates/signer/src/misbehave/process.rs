//! A [`Liar`] in a real process: system randomness, the log's writer, and the files of evidence.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    ops::Deref,
    path::{Path, PathBuf},
    sync::Arc,
};

use bitcoin::hex::DisplayHex;
use follower::Writer;
use rand::rngs::OsRng;
use service::config::resolve;
use threshold::Secret;

use super::{Bait, Config, Evidence, Liar};
use crate::{Action, Input, Signer, Time, timing::ON_ITS_WAY};

/// Takes the place of the [`Signer`] in the shell.
pub(crate) struct Process {
    honest: Signer,
    liar: Liar,
    writer: Writer,
    shares: Option<File>,
    nonces: Option<File>,
    baits: Option<File>,
}

impl Process {
    /// `file` is where `config` was read from.
    pub fn new(
        honest: Signer,
        config: Option<&Config>,
        file: &Path,
        identity: &Arc<Secret>,
        writer: &Writer,
    ) -> io::Result<Self> {
        let config = config.cloned().unwrap_or_default();
        tracing::warn!(?config, "this build can lie and export its shares: it must never hold real coins");
        #[allow(clippy::disallowed_methods, reason = "only tests read these traces")]
        let open = |path: Option<PathBuf>| {
            path.map(|path| OpenOptions::new().create(true).append(true).open(resolve(file, &path)))
                .transpose()
        };
        Ok(Self {
            honest,
            liar: Liar::new(config.lies, Arc::clone(identity)).overrunning(),
            writer: writer.clone(),
            shares: open(config.export_shares)?,
            nonces: open(config.trace_nonces)?,
            baits: open(config.trace_baits)?,
        })
    }

    pub fn step(&mut self, now: Time, inputs: Vec<Input>) -> Vec<Action> {
        if let Some(file) = &mut self.shares {
            let results = inputs.iter().filter_map(|input| match input {
                Input::Done(done) => Evidence::of_result(done),
                _ => None,
            });
            record(file, results.map(line));
        }
        let deeds = self.liar.step(&mut self.honest, now, inputs, &mut OsRng);
        if let Some(file) = &mut self.nonces {
            let uses = deeds.actions.iter().flat_map(|action| match action {
                Action::Run(_, job) => Evidence::of_job(job),
                _ => Vec::new(),
            });
            record(file, uses.map(line));
        }
        if let Some(file) = &mut self.baits {
            let line = |Bait { peer, is_signed, .. }| {
                format!("{peer} {}\n", if is_signed { "signed" } else { "refused" })
            };
            record(file, deeds.baits.into_iter().map(line));
        }
        for entry in deeds.junk {
            let writer = self.writer.clone();
            tokio::spawn(async move { drop(tokio::time::timeout(ON_ITS_WAY, writer.append(entry)).await) });
        }
        deeds.actions
    }
}

impl Deref for Process {
    type Target = Signer;

    fn deref(&self) -> &Signer {
        &self.honest
    }
}

fn line(evidence: Evidence) -> String {
    match evidence {
        Evidence::Share { ceremony, member, key, share } => {
            format!("{ceremony} {} {key} {}\n", member.0, share.as_hex())
        }
        Evidence::Nonce { nonce, message } => {
            let nonce = postcard::to_stdvec(&nonce).expect("a nonce encodes");
            format!("{} {}\n", nonce.as_hex(), message.as_hex())
        }
    }
}

/// One write, so that two copies of a signer can share a file.
fn record(file: &mut File, lines: impl Iterator<Item = String>) {
    let lines: String = lines.collect();
    file.write_all(lines.as_bytes()).expect("a check with gaps in its evidence would prove nothing");
}
