//! `custody init`: an operator's online keys and cards, in one step.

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
pub struct Args {
    #[command(flatten)]
    operator: Operator,
    #[command(flatten)]
    cost: Cost,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { operator, cost, passphrase, format }: Args) -> anyhow::Result<()> {
    let (name, card) = (&operator.name, operator.init(passphrase.path(), cost.work_factor)?);
    let keys = setup::key_files();
    let [is_signed, has_replica] = ["card", "replica"].map(|kind| file_of(name, kind).exists());
    let mut text = format!("{card}\nBack up {}, apart from the passphrase.\n", keys.join(", "));
    if !is_signed {
        text += &format!("On the cold machine: custody card sign {name}.draft --out {name}.card\n");
    }
    let also = if has_replica { format!(" and {name}.replica") } else { String::new() };
    text += &format!("Send {name}.card{also} to the others, and read them the fingerprint above.\n");
    text += "Once you have the genesis file, run `custody join` here.";
    format.print_as(&json!({ "card": card, "signed": is_signed, "key_files": keys }), text)
}
