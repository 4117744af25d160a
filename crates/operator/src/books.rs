//! An account's statement, and searches.

use std::fmt;

use anyhow::{Context, Result, ensure};
use client::{
    Client,
    api::{AccountName, Date, Found, Line, SearchQuery, Statement, StatementQuery},
    canvass::ask_each,
    depositor::describe,
    words::{date, sat, word},
};
use federation::{Digest, Key, Position};

use crate::lists::{Row, Table, all_pages, or_dash};

/// Fails unless every gateway says that it serves this federation, if one is given. Figures have no proof that would show it.
pub async fn check_federation(gateways: &Client, ours: Option<Digest>) -> Result<()> {
    ask_each(gateways, async |gateway| check_one(gateway, ours).await).await.into_iter().collect()
}

async fn check_one(gateway: &Client, ours: Option<Digest>) -> Result<()> {
    let Some(ours) = ours else { return Ok(()) };
    ensure!(gateway.status().await?.federation_id == ours, "{} serves another federation", gateway.url(0));
    Ok(())
}

/// Every line between these dates, from a gateway that has them all and serves this federation, if one is given.
pub async fn statement(
    gateways: &Client,
    ours: Option<Digest>,
    account: &Key,
    [from, to]: [Option<Date>; 2],
) -> Result<Statement> {
    // Without this, a gateway would begin wherever its history does.
    let after = from.is_none().then(|| "-1".into());
    let query = StatementQuery { from, to, after, limit: None };
    query.check()?;
    let read = async |gateways: &Client| {
        check_one(gateways, ours).await?;
        let statement = match gateways.whole_statement(account, query.clone()).await {
            Err(error) if error.is_archived() => Err(error)
                .context("no gateway has all of that period: give a later `--from`, or an older gateway")?,
            answer => answer?,
        };
        ensure!(
            statement.account == *account && statement.adds_up(),
            "the gateways' statement does not add up"
        );
        Ok(Statement { history_after: Position(0), ..statement })
    };
    if ours.is_none() {
        return read(gateways).await;
    }
    let mut failures = Vec::new();
    for gateway in gateways.each() {
        match read(&gateway).await {
            Ok(statement) => return Ok(statement),
            Err(error) => failures.push(format!("{error:#}")),
        }
    }
    anyhow::bail!("{}", failures.join("; "))
}

/// A statement's lines.
pub fn lines(statement: &Statement) -> Table<Line> {
    Table { caught_up: true, history_after: statement.history_after, items: statement.items.clone() }
}

/// A statement for people.
pub fn show(statement: &Statement) -> impl fmt::Display {
    let [opening, closing] =
        [statement.opening_balance, statement.closing_balance].map(|it| sat(it.to_sat()));
    format!("Opening balance: {opening}\n{}Closing balance: {closing}", lines(statement))
}

impl Row for Line {
    const HEADING: &'static str = "TIME\tKIND\tAMOUNT\tFEE\tBALANCE\tREFERENCE\tCOUNTERPARTY";
    const FIELDS: &'static str = "time position index kind reference counterparty number amount fee balance";

    fn cells(&self) -> Vec<String> {
        let checksummed =
            |text: &String| text.parse().map_or(text.clone(), |name: AccountName| name.to_string());
        vec![
            date(self.time),
            word(&self.kind),
            sat(self.amount.to_sat()),
            sat(self.fee.to_sat()),
            sat(self.balance.to_sat()),
            or_dash(self.reference.as_ref()),
            or_dash(self.counterparty.as_ref().map(checksummed)),
        ]
    }
}

/// All that is known of a txid, an account, a request's id or an address.
pub async fn search(gateways: &Client, text: &str) -> Result<Table<Found>> {
    let query = |after| SearchQuery { q: text.into(), after, limit: Some(1_000) };
    all_pages(gateways, async |gateway, after| gateway.search(&query(after)).await).await
}

impl Row for Found {
    const HEADING: &'static str = "FOUND";

    fn cells(&self) -> Vec<String> {
        vec![match self {
            Self::Account(it) => {
                format!("Account {} has {}", AccountName(it.account), sat(it.balance.to_sat()))
            }
            Self::Deposit(it) => format!(
                "Deposit {}:{} of {} for {} is {}{}, at height {}",
                it.txid,
                it.vout,
                sat(it.amount.to_sat()),
                it.account.map_or("no account".into(), |account| AccountName(account).to_string()),
                word(&it.status),
                it.reason.map(|reason| format!(" ({})", word(&reason))).unwrap_or_default(),
                crate::lists::height(it),
            ),
            Self::Withdrawal(it) => {
                format!(
                    "{}. It is from {} to {}",
                    describe(it),
                    AccountName(it.account),
                    or_dash(it.address.as_ref())
                )
            }
            Self::Transfer(it) => format!(
                "Transfer {} of {} from {} to {} is {}",
                it.id,
                sat(it.amount.to_sat()),
                AccountName(it.account),
                AccountName(it.to),
                word(&it.status),
            ),
            Self::Event(it) => {
                format!("Event `{}` at {}, in position {}", it.kind, date(it.time), it.position)
            }
        }]
    }
}
