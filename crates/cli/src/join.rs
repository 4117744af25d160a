//! `custody join`: checks the genesis file, and writes and checks the configuration of each of an operator's nodes.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail};
use federation::Digest;
use keys::{KeyFile, Passphrase, SignerKeys};
use operator::founding::Overview;
use operator::setup::{Folder, SIGNER_KEY};
use serde_json::json;

use crate::options::{PassphraseFile, setting};
use crate::print::Format;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody join genesis.toml --id ID --ledger http://alice:secret@127.0.0.1:8332
  custody join genesis.toml --id ID --ledger URL --newcomer --set gateway.listen=127.0.0.1:8001

It works in the folder of `custody init`. Run again, it changes only the fields that you give, and checks anew.")]
pub struct Args {
    /// The genesis file. It is copied here, with its opening balances.
    genesis: PathBuf,
    /// The federation's id, which you have compared with the others over another channel.
    #[arg(long)]
    id: Digest,
    /// Your own ledger node.
    #[arg(long, value_name = "URL", env = "CUSTODY_LEDGER", hide_env_values = true)]
    ledger: String,
    /// You are no founder, so your card is not in the genesis file.
    #[arg(long)]
    newcomer: bool,
    /// Set a field of one node: signer, gateway, bulletin or sponsor.
    #[arg(long = "set", value_name = "NODE.FIELD=VALUE", value_parser = setting)]
    settings: Vec<(String, String)>,
    /// Your name, if the folder has several drafts.
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { genesis, id, ledger, newcomer, settings, name, passphrase, format }: Args) -> Result<()> {
    let (folder, agreed) = (Folder::open(name.as_deref())?, crate::genesis::read(&genesis, Some(id))?);
    if !newcomer {
        folder.check_founder(&agreed)?;
    }
    let secret = Passphrase::find(passphrase.path(), SIGNER_KEY.as_ref())?;
    SignerKeys::open(SIGNER_KEY, &secret)?;
    let roles = folder.configure(&genesis, &ledger, passphrase.path(), &settings)?;

    let overview = Overview(&agreed);
    let (mut text, mut all, mut failure) = (overview.to_string(), json!({ "genesis": overview }), None);
    for role in &roles {
        // A check may hand its process over to an earlier release, which has no `join`.
        let mut check = Command::new(std::env::current_exe()?);
        check
            .args(["config", "check", &role.to_string()])
            .arg(role.file())
            .args(format.json.then_some("--json"));
        secret.hand_to(check.env_remove("CUSTODY_LEDGER"));
        let found = check.output().context("cannot run `custody config check`")?;
        text += &format!("\n{role}.toml\n{}\n", String::from_utf8_lossy(&found.stdout).trim_end());
        all[role.to_string()] = serde_json::from_slice(&found.stdout).unwrap_or_default();
        if !found.status.success() {
            let said = String::from_utf8_lossy(&found.stderr);
            let why = said.split_once("error: ").map_or(found.status.to_string(), |it| it.1.trim().into());
            failure.get_or_insert(format!("{role}.toml: {why}"));
        }
    }
    if let Some(failure) = failure {
        format.print_as(&all, text)?;
        bail!("{failure}. Mend that, and run this again");
    }
    text += "\nStart the nodes with `systemctl enable --now custody.target` if this is /etc/custody, or else each with:\n";
    text.extend(roles.iter().map(|role| format!("  custody {role} --config {role}.toml\n")));
    format.print_as(&all, text)
}
