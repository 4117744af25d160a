//! `custody account`: a depositor's commands.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bitcoin::{Address, address::NetworkUnchecked};
use clap::builder::RangedU64ValueParser;
use client::{
    api::{AccountName, Date, Recipient, RequestKind, SignedRequest, WithdrawalStatus},
    depositor::{self, Order},
    instructions::Instructions,
    ownership, proven,
    trust::Trust,
};
use federation::settlement::Memo;
use federation::{AddressNumber, Amount, Key};
use keys::AnyKeys;
use operator::books;

use crate::keys::{NewFile, print_public};
use crate::options::{Gateways, PassphraseFile};
use crate::print::{Format, to_stdout};
use crate::runtime::block_on_gateways;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody account new --out account.key
  custody account open --for ACCOUNT --request open.request --genesis genesis.toml
  custody account deposit ACCOUNT --number 7 --genesis genesis.toml
  custody account balance ACCOUNT
  custody account statement ACCOUNT --from 2027-01-01 --to 2027-01-31 --csv
  custody account quote --to bcrt1... --amount 150000
  custody account withdraw --to bcrt1... --amount 150000 --request rent.request --genesis genesis.toml
  custody account transfer --to ll1... --amount 20000 --request gift.request --genesis genesis.toml
  custody account follow rent.request")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    gateways: Gateways,
    // With proofs, gateways that all lie can no longer give a false address or fate. A proof came 0.7 to 6.1 s after
    // the acceptance. It is off because the user must supply the file. Give it whenever a gateway is not your own
    // (journal/42-proofs-for-depositors.md).
    /// The federation's genesis file. With it, a deposit address and a request's fate are believed only with a proof.
    /// Without it, they are believed only if every gateway says the same. The newest committee that has been proven is
    /// kept beside it, and no earlier one is believed again.
    #[arg(long, value_name = "FILE", global = true)]
    genesis: Option<PathBuf>,
    /// How long to keep trying while a request is undecided, or a proof or a quote is missing.
    #[arg(long, value_name = "TIME", global = true, default_value = "2min", value_parser = patience)]
    patience: Duration,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a key, and print its account. Nobody can recover the money if the key is lost.
    New(NewFile),
    /// Open a numbered deposit address, which any wallet can pay. Running the same command again opens no second one.
    Open {
        /// The account that will own it, as `ll1…`. The account of `--key` pays the price.
        #[arg(long = "for", value_name = "ACCOUNT", value_parser = client::words::payee)]
        owner: Key,
        #[command(flatten)]
        signing: Signing,
    },
    /// Print where to pay a deposit: a numbered address with its QR code, or else the common address and a memo.
    Deposit {
        /// The account, as `ll1…`.
        #[arg(required_unless_present = "reserve", value_parser = client::words::payee)]
        account: Option<Key>,
        /// The number of one of the account's addresses, from `account open`.
        #[arg(long, conflicts_with = "reserve", value_parser = clap::value_parser!(u32).range(1..))]
        number: Option<u32>,
        /// The satoshis that you mean to pay, to be told their fee.
        #[arg(long, conflicts_with = "reserve", value_parser = amount())]
        amount: Option<u64>,
        /// Pay the federation's reserve instead of an account.
        #[arg(long, conflicts_with = "account")]
        reserve: bool,
        /// With `--genesis`: how long ago, at most, the address was proven to be the active one.
        #[arg(long, value_name = "TIME", default_value = "2min", value_parser = humantime::parse_duration)]
        max_age: Duration,
    },
    /// Print an account's balance, in satoshis, and say so if some of it is not available yet.
    Balance { account: AccountName },
    /// Print every change of an account's balance, oldest first.
    Statement {
        account: AccountName,
        /// The first day, as 2027-01-31, or time, as 2027-01-31T09:30:00Z. Both are in UTC.
        #[arg(long, value_name = "DATE")]
        from: Option<Date>,
        /// The last, which is included.
        #[arg(long, value_name = "DATE")]
        to: Option<Date>,
        /// Print CSV, with amounts in satoshis.
        #[arg(long, conflicts_with = "json")]
        csv: bool,
    },
    /// Print what a withdrawal would cost now.
    Quote(Payment),
    /// Withdraw. Running the same command again never pays twice.
    Withdraw {
        #[command(flatten)]
        payment: Payment,
        #[command(flatten)]
        signing: Signing,
    },
    /// Pay another account. Running the same command again never pays twice.
    Transfer {
        /// The account that is paid, as `ll1…`.
        #[arg(long, value_name = "ACCOUNT", value_parser = client::words::payee)]
        to: Key,
        /// What it gets, in satoshis. This account also pays the price.
        #[arg(long, value_name = "SAT", value_parser = amount().range(1..))]
        amount: u64,
        #[command(flatten)]
        signing: Signing,
    },
    /// Send a saved request again, which is safe, and follow its payment. This needs no key.
    Follow {
        request: PathBuf,
        /// When to stop.
        #[arg(long, default_value = "settled")]
        until: Until,
    },
}

#[derive(clap::Args)]
struct Payment {
    /// The recipient.
    #[arg(long, value_name = "ADDRESS", value_parser = client::api::pasted_address)]
    to: Address<NetworkUnchecked>,
    /// What the recipient gets, in satoshis. The account also pays the price.
    #[arg(long, value_name = "SAT", value_parser = amount())]
    amount: u64,
}

#[derive(clap::Args)]
struct Signing {
    // This replaces the client's ceiling, so that a withdrawal whose honest price is higher can be made. It is off
    // because the ceiling protects the user: without one, a lying quote made a withdrawal of 1.3 BTC cost 0.45 BTC.
    // Give it when you accept a higher price, or want a lower bound (journal/bugs/21-a-lying-quote-lifts-the-bound.md).
    /// The highest price to pay, in satoshis. By default it is the highest bound that a gateway quotes, but no more than
    /// a hundredth of the amount, taken as at least 200,000 and at most 4,000,000. It is at least 200,000 if a gateway gives no quote.
    #[arg(long, value_name = "SAT")]
    max_fee: Option<u64>,
    /// Where the signed request is kept. If the file exists, that request is sent again and no new one is made.
    #[arg(long, value_name = "FILE")]
    request: PathBuf,
    /// The account's key file.
    #[arg(long, value_name = "FILE", default_value = "account.key")]
    key: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Until {
    Accepted,
    Broadcast,
    Settled,
}

/// A longer one would overflow the clock, and nobody can tell it from this.
fn patience(text: &str) -> Result<Duration, humantime::DurationError> {
    const THIRTY_YEARS: Duration = Duration::from_secs(30 * 365 * 86_400);
    Ok(humantime::parse_duration(text)?.min(THIRTY_YEARS))
}

fn amount() -> RangedU64ValueParser {
    clap::value_parser!(u64).range(..=Amount::MAX_MONEY.to_sat())
}

pub fn run(Args { command, gateways, genesis, patience, passphrase, format }: Args) -> Result<()> {
    service::harden();
    let gateway = gateways.client();
    let trust = genesis.as_deref().map(Trust::load).transpose()?;
    let ours = trust.as_ref().map(|it| it.genesis.id);
    let send =
        async |request: &SignedRequest| depositor::send(&gateway, trust.as_ref(), request, patience).await;
    let pay = async |to: Box<dyn Recipient>, amount, Signing { max_fee, request, key }| {
        let (amount, max_fee) = (Amount::from_sat(amount), max_fee.map(Amount::from_sat));
        let order = Order { to, amount, max_fee, federation: ours, patience };
        let tell = |price: &depositor::Price| eprintln!("{price}");
        let receipt = match order.request(&gateway, &passphrase.unlock(&key)?, &request, tell).await {
            Ok(request) => send(&request).await?,
            Err(error) => {
                let withheld: depositor::Withheld = error.downcast()?;
                eprintln!("{withheld}. Asking what has become of it");
                withheld.look_up(&gateway, trust.as_ref(), patience).await?
            }
        };
        format.print_as(&receipt, &receipt)
    };
    // Without the genesis file, an address is checked only against the network that the gateways name.
    let checked = |to: Address<NetworkUnchecked>| {
        if let Some(network) = trust.as_ref().map(|it| it.genesis.charter.network) {
            ensure!(to.is_valid_for_network(network), "that is no address on {network}");
        }
        Ok(to.assume_checked())
    };
    block_on_gateways(&gateway, async {
        match command {
            Command::New(file) => print_public(&AnyKeys::Account(file.create(passphrase.path())?), format),
            Command::Deposit { account, number, amount, max_age, .. } => {
                let number = number.map(AddressNumber);
                if let Some((owner, number)) = account.zip(number) {
                    ownership::check(&gateway, trust.as_ref(), owner, number, patience).await?;
                }
                let memo = account.map_or(Memo::Reserve, Memo::Account);
                let mut common = if let Some(trust) = &trust {
                    proven::instructions(&gateway, trust, memo, max_age, patience).await?
                } else {
                    eprintln!(
                        "This address is the gateways' word. Check it with `--genesis` before you pay."
                    );
                    Instructions::fetch(&gateway, memo).await?
                };
                if let Some(amount) = amount {
                    common = common.for_amount(&gateway, Amount::from_sat(amount), ours, patience).await?;
                }
                format.print(&if let Some(number) = number { common.at(number)? } else { common })
            }
            Command::Open { owner, signing } => pay(Box::new(AccountName(owner)), 0, signing).await,
            Command::Balance { account } => {
                books::check_federation(&gateway, ours).await?;
                let answer = depositor::balance(&gateway, &account.0).await?;
                if answer.available < answer.balance {
                    eprintln!(
                        "{} sat are available now, and the rest once it has seasoned",
                        answer.available.to_sat()
                    );
                }
                format.print_as(&answer, answer.balance.to_sat())
            }
            Command::Statement { account, from, to, csv } => {
                let statement = books::statement_in(&gateway, ours, &account.0, from, to).await?;
                match csv {
                    true => to_stdout(&books::lines(&statement).to_csv()?),
                    false => format.print_as(&statement, books::show(&statement)),
                }
            }
            Command::Quote(Payment { to, amount }) => {
                let amount = Amount::from_sat(amount);
                let price = depositor::quote(&gateway, &checked(to)?, amount, ours, patience).await?;
                format.print(&price)
            }
            Command::Withdraw { payment: Payment { to, amount }, signing } => {
                pay(Box::new(checked(to)?), amount, signing).await
            }
            Command::Transfer { to, amount, signing } => {
                pay(Box::new(AccountName(to)), amount, signing).await
            }
            Command::Follow { request, until } => {
                let request = depositor::read_request(&request)?;
                let receipt = send(&request).await?;
                let goal = match (until, request.kind()) {
                    (Until::Broadcast, RequestKind::Withdrawal) => WithdrawalStatus::Broadcast,
                    (Until::Settled, RequestKind::Withdrawal) => WithdrawalStatus::Settled,
                    _ => return format.print_as(&receipt, &receipt),
                };
                let tell = |step: &_| eprintln!("{}", depositor::describe(step));
                let withdrawal =
                    depositor::follow(&gateway, &request, &receipt, goal, patience, tell).await?;
                format.print_as(&withdrawal, depositor::describe(&withdrawal))
            }
        }
    })
}
