//! `custody init`: an operator's online keys and cards, in one step.

use federation::{Key, Provider};
use operator::custodian::read_key;
use operator::setup::{self, Operator, file_of};
use serde_json::json;

use crate::keys::Cost;
use crate::options::PassphraseFile;
use crate::print::Format;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody init --name alice --host alice.example --provider acme --custodian KEY --replica --sponsor
  custody init --name erin --host erin.example --external XPUB

It works in the current folder. Run again, it adds what is missing, and overwrites nothing.")]
#[command(group = clap::ArgGroup::new("voter").required(true))]
pub struct Args {
    /// What the others will call you.
    #[arg(long)]
    name: String,
    /// The DNS name or IP address at which they reach this machine.
    #[arg(long)]
    host: String,
    /// Who hosts this machine. Use the name that other operators there use.
    #[arg(long, value_name = "NAME")]
    provider: Option<Provider>,
    /// The signer's port. With any but the default, this machine's nodes also take the next six.
    #[arg(long, default_value_t = setup::USUAL_PORT)]
    port: u16,
    /// The custodian's public key, as `custody keys new custodian` printed it on the cold machine.
    #[arg(long, value_name = "KEY", group = "voter", value_parser = read_key)]
    custodian: Option<Key>,
    /// In its place: the public key or xpub of a device that signs Bitcoin messages. It signs the card now.
    #[arg(long, value_name = "KEY", group = "voter", value_parser = read_key)]
    external: Option<Key>,
    /// Also run a replica of the log here. Seven operators should.
    #[arg(long)]
    replica: bool,
    /// Also run a sponsor here. Two operators should.
    #[arg(long)]
    sponsor: bool,
    #[command(flatten)]
    cost: Cost,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    service::harden();
    let Args { name, host, provider, port, custodian, external, replica, sponsor, cost, passphrase, format } =
        args;
    let custodian = custodian.or(external).expect("one of them is required");
    let operator = Operator { name: name.clone(), host, provider, port, custodian, replica, sponsor };
    let draft = operator.init(passphrase.path(), cost.work_factor)?;
    let (card, keys) = (draft.summary(), setup::key_files());
    if external.is_some() {
        operator.sign_on_a_device(draft)?;
    }
    let [is_signed, has_replica] = ["card", "replica"].map(|kind| file_of(&name, kind).exists());
    let mut text = format!("{card}\nBack up {}, apart from the passphrase.\n", keys.join(", "));
    if !is_signed {
        text += &format!("On the cold machine: custody card sign {name}.draft --out {name}.card\n");
    }
    let also = if has_replica { format!(" and {name}.replica") } else { String::new() };
    text += &format!("Send {name}.card{also} to the others, and read them the fingerprint above.\n");
    text += "Once you have the genesis file, run `custody join` here.";
    format.print_as(&json!({ "card": card, "signed": is_signed, "key_files": keys }), text)
}
