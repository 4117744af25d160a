//! `custody account`: a depositor's commands.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bitcoin::{Address, address::NetworkUnchecked};
use federation::settlement::Memo;
use federation::{Amount, Key};
use follower::Federation;
use gateway::Client;
use gateway::api::{AccountName, SignedRequest, WithdrawalStatus};
use keys::AnyKeys;
use operator::depositor::{self, Instructions, Order};
use operator::log::Log;

use crate::keys::{NewFile, print_public};
use crate::options::{Gateways, PassphraseFile, payee};
use crate::print::Format;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody account new --out account.key
  custody account deposit ACCOUNT
  custody account balance ACCOUNT
  custody account quote --to bcrt1... --amount 150000
  custody account withdraw --to bcrt1... --amount 150000 --request rent.request
  custody account follow rent.request")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a key, and print its account. Nobody can recover the money if the key is lost.
    New(NewFile),
    /// Print the address and the memo for a deposit.
    Deposit {
        /// The account, as `ll1…`.
        #[arg(required_unless_present = "reserve", value_parser = payee)]
        account: Option<Key>,
        /// Pay the federation's reserve instead of an account.
        #[arg(long, conflicts_with = "account")]
        reserve: bool,
        /// Check the gateway's address against the log of the federation with this genesis file.
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
    },
    /// Print an account's balance, in satoshis, and say so if some of it is not available yet.
    Balance { account: AccountName },
    /// Print what a withdrawal would cost now.
    Quote(Payment),
    /// Withdraw. Running the same command again never pays twice.
    Withdraw {
        #[command(flatten)]
        payment: Payment,
        /// The highest price to pay, in satoshis. By default it is the highest bound that a gateway quotes.
        #[arg(long, value_name = "SAT")]
        max_fee: Option<u64>,
        /// Sign for the federation with this genesis file. Without it, all gateways that answer must name the same one.
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
        /// Where the signed request is kept. If the file exists, that request is sent again and no new one is made.
        #[arg(long, value_name = "FILE")]
        request: PathBuf,
        /// The account's key file.
        #[arg(long, value_name = "FILE", default_value = "account.key")]
        key: PathBuf,
        #[command(flatten)]
        patience: Patience,
    },
    /// Send a saved request again, which is safe, and follow its payment. This needs no key.
    Follow {
        request: PathBuf,
        /// When to stop.
        #[arg(long, default_value = "settled")]
        until: Until,
        #[command(flatten)]
        patience: Patience,
    },
}

#[derive(clap::Args)]
struct Payment {
    /// The recipient.
    #[arg(long, value_name = "ADDRESS")]
    to: Address<NetworkUnchecked>,
    /// What the recipient gets, in satoshis. The account also pays the price.
    #[arg(long, value_name = "SAT", value_parser = clap::value_parser!(u64).range(..=Amount::MAX_MONEY.to_sat()))]
    amount: u64,
}

#[derive(clap::Args)]
struct Patience {
    /// How long to keep sending while the request is undecided.
    #[arg(long, value_name = "TIME", default_value = "2min", value_parser = humantime::parse_duration)]
    patience: Duration,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Until {
    Accepted,
    Broadcast,
    Settled,
}

pub fn run(Args { command, gateways, passphrase, format }: Args) -> Result<()> {
    service::harden();
    let gateway = gateways.client();
    block_on(async {
        match command {
            Command::New(file) => print_public(&AnyKeys::Account(file.create(passphrase.path())?), format),
            Command::Deposit { account, genesis, .. } => {
                let instructions =
                    Instructions::fetch(&gateway, account.map_or(Memo::Reserve, Memo::Account)).await?;
                if let Some(genesis) = genesis {
                    let log = Log::open(Federation::load(&genesis)?).await?;
                    let active =
                        log.state().active().map(|active| log.state().address(&active.group_key).to_string());
                    ensure!(
                        active.as_ref() == Some(&instructions.address),
                        "the gateway's address is not the log's"
                    );
                }
                format.print(&instructions)
            }
            Command::Balance { account } => {
                let answer = gateway.account(&account.0).await?;
                if answer.available < answer.balance {
                    eprintln!(
                        "{} sat are available now, and the rest once it has seasoned",
                        answer.available.to_sat()
                    );
                }
                format.print_as(&answer, answer.balance.to_sat())
            }
            Command::Quote(Payment { to, amount }) => {
                // The gateway checks the network.
                let quote = gateway.quote(to.assume_checked_ref(), Amount::from_sat(amount)).await?;
                format.print_as(&quote, depositor::describe_price(&quote))
            }
            Command::Withdraw {
                payment: Payment { to, amount },
                max_fee,
                genesis,
                request,
                key,
                patience,
            } => {
                let federation =
                    genesis.as_deref().map(Federation::load).transpose()?.map(|it| it.genesis.id);
                let order = Order {
                    to,
                    amount: Amount::from_sat(amount),
                    max_fee: max_fee.map(Amount::from_sat),
                    federation,
                };
                let tell = |quote: &_| eprintln!("{}", depositor::describe_price(quote));
                let request = order.request(&gateway, &passphrase.unlock(&key)?, &request, tell).await?;
                send(&gateway, &request, patience, Until::Accepted, format).await
            }
            Command::Follow { request, until, patience } => {
                send(&gateway, &depositor::read_request(&request)?, patience, until, format).await
            }
        }
    })
}

async fn send(
    gateway: &Client,
    request: &SignedRequest,
    patience: Patience,
    until: Until,
    format: Format,
) -> Result<()> {
    let accepted = depositor::send(gateway, request, patience.patience).await?;
    let goal = match until {
        Until::Accepted => {
            let text = format!(
                "Withdrawal {} is accepted as number {}, and will be paid. Its price was {} sat",
                accepted.id,
                accepted.sequence,
                accepted.fee.to_sat()
            );
            return format.print_as(&accepted, text);
        }
        Until::Broadcast => WithdrawalStatus::Broadcast,
        Until::Settled => WithdrawalStatus::Settled,
    };
    let withdrawal =
        depositor::follow(gateway, request, goal, |step| eprintln!("{}", depositor::describe(step))).await?;
    format.print_as(&withdrawal, depositor::describe(&withdrawal))
}
