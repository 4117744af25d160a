//! Statements and searches.

use std::{ops::Range, str::FromStr, time::UNIX_EPOCH};

use bitcoin::{Amount, SignedAmount};
use federation::{AddressNumber, Key, Position, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Account, Deposit, Event, Transfer, Withdrawal};

/// One page of an account's changes of balance, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    /// The log position that this answer reflects.
    pub position: Position,
    /// This gateway lacks the lines up to this position. 0 if it lacks nothing.
    pub history_after: Position,
    /// Whose it is.
    pub account: Key,
    /// The balance before this page's lines.
    #[schema(value_type = u64)]
    pub opening_balance: Amount,
    /// The balance after them.
    #[schema(value_type = u64)]
    pub closing_balance: Amount,
    /// Empty only at the end of the statement.
    pub items: Vec<Line>,
    /// The `after` of the next page. Every gateway goes on from exactly there, or says 503.
    pub next: String,
}

/// One change of a balance, by `amount` less `fee`. It is final, and the same at every gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Line {
    /// The block of the log that caused it.
    pub position: Position,
    /// Its place among that block's events.
    pub index: u32,
    /// That block's time.
    pub time: Timestamp,
    /// What happened.
    pub kind: LineKind,
    /// A deposit's `txid:vout`, or a request's id.
    pub reference: Option<String>,
    /// The address that a withdrawal paid, or the other account.
    pub counterparty: Option<String>,
    /// The number of the address that was paid or opened. Null for dust from before this gateway's history that rules 4 or earlier released.
    pub number: Option<AddressNumber>,
    /// What came in, or if it is negative, what went out.
    #[serde(with = "bitcoin::amount::serde::as_sat")]
    #[schema(value_type = i64)]
    pub amount: SignedAmount,
    /// What the account paid the federation for it.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// The balance after it.
    #[schema(value_type = u64)]
    pub balance: Amount,
}

/// What can change a balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LineKind {
    /// A deposit was credited.
    Deposit,
    /// A held deposit was released.
    Release,
    /// A withdrawal was accepted.
    Withdrawal,
    /// Another account paid this one.
    TransferIn,
    /// This account paid another.
    TransferOut,
    /// The custodians paid it from the reserve.
    Disbursement,
    /// It paid for a deposit address, for itself or another account.
    AddressOpened,
    /// It paid to announce a request.
    Announcement,
    /// It paid to change its policy, or to close order numbers.
    Control,
}

impl Statement {
    /// Whether each balance follows from the one before it.
    pub fn adds_up(&self) -> bool {
        let step = |before: Amount, line: &Line| {
            let after =
                before.to_sat().checked_add_signed(line.amount.to_sat())?.checked_sub(line.fee.to_sat())?;
            (after == line.balance.to_sat()).then_some(line.balance)
        };
        self.items.iter().try_fold(self.opening_balance, step) == Some(self.closing_balance)
    }
}

/// Which lines to give.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// The first day, second or millisecond, in UTC: `2027-01-31`, `2027-01-31T09:30:00Z`, or 13 digits of Unix time.
    #[param(value_type = Option<String>)]
    pub from: Option<Date>,
    /// The last, which is included.
    #[param(value_type = Option<String>)]
    pub to: Option<Date>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most lines to give: 1,000 by default, and never more.
    pub limit: Option<u32>,
}

impl StatementQuery {
    /// Fails if no time lies between its dates.
    pub fn check(&self) -> Result<(), BadDates> {
        match (&self.from, &self.to) {
            (Some(from), Some(to)) if from.span.start >= to.span.end => {
                Err(BadDates::Reversed(from.text.clone(), to.text.clone()))
            }
            _ => Ok(()),
        }
    }
}

/// A day, a second or a millisecond, in UTC.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Date {
    text: String,
    /// The milliseconds that it covers.
    pub span: Range<Timestamp>,
}

/// Why dates name no period.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadDates {
    #[error(
        "{0:?} is no date: give a day as 2027-01-31, a time as 2027-01-31T09:30:00Z, or 13 digits of Unix milliseconds"
    )]
    Unreadable(String),
    #[error("the period from {0} to {1} ends before it begins")]
    Reversed(String, String),
}

impl FromStr for Date {
    type Err = BadDates;
    fn from_str(text: &str) -> Result<Self, BadDates> {
        let parse = |text: &str| {
            Some(humantime::parse_rfc3339(text).ok()?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
        };
        let (start, length_ms) = match text.len() {
            _ if !text.is_ascii() => (None, 0),
            10 => (parse(&format!("{text}T00:00:00Z")), 86_400_000),
            13 => (text.parse().ok(), 1),
            20 => (parse(text), 1_000),
            24 => (parse(text), 1),
            _ => (None, 0),
        };
        let start = Timestamp(start.ok_or_else(|| BadDates::Unreadable(text.chars().take(40).collect()))?);
        Ok(Self { text: text.into(), span: start..start + length_ms })
    }
}

impl TryFrom<String> for Date {
    type Error = BadDates;
    fn try_from(text: String) -> Result<Self, BadDates> {
        text.parse()
    }
}

impl From<Date> for String {
    fn from(date: Date) -> Self {
        date.text
    }
}

/// What to search for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SearchQuery {
    /// A whole txid, account, request id or address.
    pub q: String,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most items to give: 100 by default, and never more than 1,000.
    pub limit: Option<u32>,
}

/// One result of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Found {
    /// The account, if it has ever had a balance.
    Account(Account),
    /// A deposit in the transaction, or to the address.
    Deposit(Deposit),
    /// A withdrawal with the id, to the address, or in the transaction.
    Withdrawal(Withdrawal),
    /// A transfer with the id.
    Transfer(Transfer),
    /// The federation's own transaction was planned or settled, or a request for an address was decided.
    Event(Event),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_covers_all_that_it_names_and_nothing_doubtful_is_read() {
        let span = |text: &str| text.parse().ok().map(|Date { span, .. }| span.start.0..span.end.0);
        let day = 1_801_353_600_000;
        assert_eq!(span("2027-01-31"), Some(day..day + 86_400_000));
        assert_eq!(span("2027-01-31T00:00:01Z"), Some(day + 1_000..day + 2_000));
        assert_eq!(span("2027-01-31T00:00:00.005Z"), Some(day + 5..day + 6));
        assert_eq!(span("1801353600000"), Some(day..day + 1));
        let in_seconds = "1801353600";
        for bad in
            ["2027-02-30", "31/01/2027", "20270131", "2027", in_seconds, "2027-01-31T09:30:00+02:00", "ééééé"]
        {
            assert_eq!(span(bad), None, "{bad}");
        }
    }
}
