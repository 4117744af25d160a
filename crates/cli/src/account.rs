//! `custody account`: a depositor's commands.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Address, OutPoint, address::NetworkUnchecked};
use clap::builder::RangedU64ValueParser;
use client::{
    api::{AccountName, Date, Nobody, Recipient, RequestKind, SignedRequest, WithdrawalStatus},
    depositor::{self, Order},
    instructions::Instructions,
    ownership,
    policies::{self, Mandate},
    proven,
    trust::Trust,
    words::{date, sat},
};
use federation::settlement::Memo;
use federation::terms::{Control, MAX_DELAY_S, Orders, Terms};
use federation::{AddressNumber, Amount, Key, RequestId};
use keys::{AccountKey, AnyKeys};
use operator::books;
use serde_json::json;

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
  custody account follow rent.request
  custody account policy policy.toml --request policy.request
  custody account freeze --account ACCOUNT --key approver.key
  custody account credit TXID:VOUT --genesis genesis.toml")]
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
        ordering: Ordering,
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
        ordering: Ordering,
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
    /// Print an account's policy, whether it is frozen or paused, what it has announced, and its used order numbers.
    Show { account: AccountName },
    /// Give an account the policy in a file. That also ends a freeze, and cancels all that is announced.
    Policy {
        /// It has `spender`, `approvers`, `quorum`, `delay_s` and `daily_limit`.
        file: PathBuf,
        /// Go on although those who sign this change are no quorum of the new policy. Nobody can replace a lost quorum.
        #[arg(long)]
        confirm_approvers: bool,
        #[command(flatten)]
        signing: Signing,
    },
    /// Add an approver's signature to a saved request, and print what that asks for. It needs `--genesis`, and no gateway.
    Sign {
        request: PathBuf,
        /// The approver's key file. Without it nothing is signed, so read the request that way first.
        #[arg(long, value_name = "FILE")]
        key: Option<PathBuf>,
    },
    /// Stop an account's payments until its next change of policy. Any one of its keys can.
    Freeze(Signer),
    /// Cancel an announced request. Any one key of the account can, but a change of policy takes a quorum.
    Cancel {
        /// Its id, from `account show`.
        id: RequestId,
        #[command(flatten)]
        signing: Signing,
    },
    /// Use up order numbers that will never be paid. It takes a quorum and the delay.
    CloseOrders {
        #[arg(value_parser = order_number())]
        first: u64,
        #[arg(value_parser = order_number())]
        last: u64,
        #[command(flatten)]
        signing: Signing,
    },
    /// Prove which request has used an order number. It needs `--genesis`.
    Order { account: AccountName, number: u64 },
    /// Prove what a deposit has added to which account. It needs `--genesis`.
    Credit {
        #[arg(value_name = "TXID:VOUT")]
        deposit: OutPoint,
    },
}

#[derive(clap::Args)]
struct Signer {
    /// The account, if the key is its spender or an approver, and not its own.
    #[arg(long, value_name = "ACCOUNT")]
    account: Option<AccountName>,
    /// The key file that signs.
    #[arg(long, value_name = "FILE", default_value = "account.key")]
    key: PathBuf,
}

#[derive(clap::Args, Default)]
struct Ordering {
    /// An order number, which the account can have accepted only once, ever.
    #[arg(long, value_name = "NUMBER", value_parser = order_number())]
    order: Option<u64>,
    /// Take the price out of the amount, so that the account pays exactly that.
    #[arg(long)]
    includes_fee: bool,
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
    /// What to pay on top of the price, in satoshis, to pass those that wait. It counts toward `--max-fee`. By default it is
    /// what every gateway asks, if that is at most a thousandth of the amount, taken as at least 20,000 and at most 400,000.
    #[arg(long, value_name = "SAT", value_parser = amount())]
    priority_fee: Option<u64>,
    /// Have the request expire unless it is accepted within this time, and wait for the proof of either. It needs `--genesis`.
    #[arg(long, value_name = "TIME", value_parser = patience, conflicts_with = "approvers")]
    deadline: Option<Duration>,
    /// Where the signed request is kept. If the file exists, that request is sent again and no new one is made.
    #[arg(long, value_name = "FILE")]
    request: PathBuf,
    #[command(flatten)]
    signer: Signer,
    /// The approvers who will sign, with `--key` among them, separated by commas. A payment then passes the daily limit,
    /// and waits out the delay. The others add their signatures with `account sign`.
    #[arg(long, value_name = "KEYS", value_delimiter = ',')]
    approvers: Vec<AccountName>,
    /// How much longer than the delay the request is to wait. The others have that and `request_lifetime_s` to sign.
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = signing_time)]
    signing_time: Duration,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Until {
    Announced,
    Accepted,
    Broadcast,
    Settled,
}

/// A longer one would overflow the clock, and nobody can tell it from this.
fn patience(text: &str) -> Result<Duration, humantime::DurationError> {
    const THIRTY_YEARS: Duration = Duration::from_secs(30 * 365 * 86_400);
    Ok(humantime::parse_duration(text)?.min(THIRTY_YEARS))
}

fn signing_time(text: &str) -> Result<Duration> {
    Some(humantime::parse_duration(text)?)
        .filter(|it| it.as_secs() <= MAX_DELAY_S)
        .context("it is at most 30 days")
}

/// A request's file is TOML, which has no larger numbers.
fn order_number() -> RangedU64ValueParser {
    clap::value_parser!(u64).range(..=i64::MAX as u64)
}

fn amount() -> RangedU64ValueParser {
    clap::value_parser!(u64).range(..=Amount::MAX_MONEY.to_sat())
}

pub fn run(Args { command, gateways, genesis, patience, passphrase, format }: Args) -> Result<()> {
    let gateway = gateways.client();
    let trust = genesis.as_deref().map(Trust::load).transpose()?;
    let ours = trust.as_ref().map(|it| it.genesis.id);
    let needed_trust = || trust.as_ref().context("this command needs `--genesis`");
    let send = async |request: &SignedRequest, patience: Duration| {
        let unsigned = request.unsigned();
        ensure!(unsigned.is_empty(), "it lacks the signatures of {}", policies::names(&unsigned));
        let is_far_off = request.id.time().0 > service::now_ms() + patience.as_millis() as u64;
        if is_far_off && let Some(due) = policies::announce(&gateway, request, patience).await? {
            bail!(
                "it is announced, and undecided. From {} on, `custody account follow` has it decided",
                date(due)
            );
        }
        depositor::send(&gateway, trust.as_ref(), request, patience).await
    };
    let print_unsigned = |request: &SignedRequest, what: String| {
        let unsigned = request.unsigned();
        let next = match unsigned.is_empty() {
            true => "All have signed. `custody account follow` sends it".into(),
            false => {
                format!("It is not sent. It lacks `custody account sign` by {}", policies::names(&unsigned))
            }
        };
        format.print_as(&json!({"id": request.id, "unsigned": unsigned}), format!("{what}.\n{next}."))
    };
    let pay = async |to: Box<dyn Recipient>, amount, Ordering { order, includes_fee }, signing| {
        let Signing {
            max_fee,
            priority_fee,
            deadline,
            request,
            signer: Signer { account, key },
            approvers,
            signing_time,
        } = signing;
        let (signers, is_payment) = (Vec::from_iter(approvers.iter().map(|it| it.0)), to.control().is_none());
        let terms = Terms {
            order,
            includes_fee,
            approved: is_payment && !signers.is_empty(),
            signers,
            ..Terms::default()
        };
        let backdated =
            deadline.map_or(Ok(Duration::ZERO), |it| policies::backdating(&needed_trust()?.genesis, it))?;
        let mandate = Mandate { account: account.map(|name| name.0), terms, signing_time, backdated };
        let (amount, max_fee) = (Amount::from_sat(amount), max_fee.map(Amount::from_sat));
        let priority_fee = priority_fee.map(Amount::from_sat);
        let order = Order { to, amount, max_fee, priority_fee, federation: ours, patience, mandate };
        let tell = |price: &depositor::Price| eprintln!("{price}");
        let receipt = match order.request(&gateway, &passphrase.unlock(&key)?, &request, tell).await {
            Ok(request) if !request.unsigned().is_empty() => {
                return print_unsigned(&request, format!("Request {} is saved", request.id));
            }
            Ok(request) => send(&request, patience + deadline.unwrap_or_default()).await?,
            Err(error) => {
                let withheld: depositor::Withheld = error.downcast()?;
                eprintln!("{withheld}. Asking what has become of it");
                withheld.look_up(&gateway, trust.as_ref(), patience).await?
            }
        };
        format.print_as(&receipt, &receipt)
    };
    let control = async |it, signing| pay(Box::new(Nobody(it)), 0, Ordering::default(), signing).await;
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
            Command::Open { owner, signing } => {
                pay(Box::new(AccountName(owner)), 0, Ordering::default(), signing).await
            }
            Command::Balance { account } => {
                books::check_federation(&gateway, ours).await?;
                let answer = depositor::balance(&gateway, &account.0).await?;
                if answer.available < answer.balance {
                    eprintln!(
                        "{} sat are available now, and the rest once it has seasoned",
                        answer.available.to_sat()
                    );
                }
                if answer.safeguards.frozen || answer.safeguards.paused {
                    eprintln!("Its payments are stopped: see `custody account show`");
                }
                format.print_as(&answer, answer.balance.to_sat())
            }
            Command::Statement { account, from, to, csv } => {
                let statement = books::statement(&gateway, ours, &account.0, [from, to]).await?;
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
            Command::Withdraw { payment: Payment { to, amount }, ordering, signing } => {
                pay(Box::new(checked(to)?), amount, ordering, signing).await
            }
            Command::Transfer { to, amount, ordering, signing } => {
                pay(Box::new(AccountName(to)), amount, ordering, signing).await
            }
            Command::Show { account } => {
                books::check_federation(&gateway, ours).await?;
                let it = policies::safeguards(&gateway, &account.0).await?;
                format.print_as(&it, policies::show(&it, gateway.status().await?.network))
            }
            Command::Policy { file, confirm_approvers, signing } => {
                let policy = policies::read_policy(&file)?;
                if !confirm_approvers {
                    let mut signers = Vec::from_iter(signing.approvers.iter().map(|it| it.0));
                    if signers.is_empty() {
                        signers.push(passphrase.unlock::<AccountKey>(&signing.signer.key)?.0.public().into());
                    }
                    policies::check_not_locked_out(&policy, &signers)?;
                }
                control(Control::Policy(policy), signing).await
            }
            Command::Sign { request, key } => {
                let genesis = &needed_trust()?.genesis;
                let key = key.map(|file| passphrase.unlock(&file)).transpose()?;
                let (signed, request) = policies::sign(&request, key, genesis)?;
                print_unsigned(&signed, policies::describe(&request, genesis.charter.network))
            }
            // It keeps no file, since an old freeze would answer that it is accepted long after it has ended.
            Command::Freeze(Signer { account, key }) => {
                let mandate = Mandate { account: account.map(|name| name.0), ..Mandate::default() };
                let (to, amount) = (Box::new(Nobody(Control::Freeze)), Amount::ZERO);
                let order = Order {
                    to,
                    amount,
                    max_fee: Some(amount),
                    priority_fee: None,
                    federation: ours,
                    patience,
                    mandate,
                };
                let request = order.sign(&gateway, &passphrase.unlock(&key)?, |_| {}).await?;
                if let Err(error) = send(&request, patience).await {
                    let now = policies::safeguards(&gateway, &request.account).await;
                    now.ok().filter(|it| it.frozen).ok_or(error).context("the account may not be frozen")?;
                }
                format
                    .print_as(&json!({"account": request.account, "frozen": true}), "The account is frozen.")
            }
            Command::Cancel { id, signing } => control(Control::Cancel(id), signing).await,
            Command::CloseOrders { first, last, signing } => {
                control(Control::CloseOrders(Orders { first, last }), signing).await
            }
            Command::Order { account, number } => {
                let trust = needed_trust()?;
                let used = proven::order(&gateway, trust, account.0, number, patience).await?;
                format.print_as(&used, policies::describe(&used.request, trust.genesis.charter.network))
            }
            Command::Credit { deposit } => {
                let it = proven::credit(&gateway, needed_trust()?, deposit, patience).await?;
                let (amount, account) = (sat(it.amount.to_sat()), AccountName(it.account));
                format.print_as(
                    &it,
                    format!(
                        "The members vouch that it added {amount} to {account}, by address {}.",
                        it.number
                    ),
                )
            }
            Command::Follow { request, until } => {
                let request = SignedRequest::read(&request)?;
                if until == Until::Announced
                    && request.unsigned().is_empty()
                    && let Some(due) = policies::announce(&gateway, &request, patience).await?
                {
                    let text = format!(
                        "It is announced. From {} on, `custody account follow` has it decided.",
                        date(due)
                    );
                    return format
                        .print_as(&json!({"status": "announced", "id": request.id, "due_time": due}), text);
                }
                let receipt = send(&request, patience).await?;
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
