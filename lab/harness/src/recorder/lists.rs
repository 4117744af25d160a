//! Reads what every gateway shows: some balances, its whole list of deposits, and some statements.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use client::{
    Client,
    api::{Statement, Status},
};
use federation::{Key, Position};
use futures::future::{join_all, try_join_all};

use super::{deposits, pages::Guesses, statements};
use crate::{
    History,
    history::{Exchange, Listing, LogBlock, Reading},
};

const MAX_READINGS: usize = 200;

/// What to ask each gateway for.
pub(super) struct Wanted {
    balances: BTreeSet<Key>,
    deposits: Guesses,
    statements: BTreeMap<Key, Guesses>,
}

/// What they have answered.
#[derive(Default)]
pub(crate) struct Lists {
    readings: Vec<Reading>,
    listings: Vec<Listing>,
    statements: Vec<Statement>,
}

impl Lists {
    pub(super) fn added_to(self, history: History) -> History {
        let Self { readings, listings, statements } = self;
        History { readings, listings, statements, ..history }
    }
}

impl Wanted {
    pub(super) fn of(log: &[LogBlock], exchanges: &[Exchange]) -> Self {
        Self {
            balances: exchanges.iter().take(MAX_READINGS).map(|it| it.request.account).collect(),
            deposits: deposits::guess_cursors(log),
            statements: statements::sample(log),
        }
    }

    /// Each gateway may lack the history up to its position. One that fails is left out.
    pub(super) async fn read(self, gateways: Vec<(Client, Position)>) -> Result<Lists> {
        let read = |(gateway, excused): (Client, Position)| {
            let wanted = &self;
            async move {
                let statements = statements::read(&gateway, &wanted.statements);
                tokio::join!(wanted.read_funds(&gateway, excused), statements)
            }
        };
        let mut lists = Lists::default();
        for (funds, statements) in join_all(Vec::from_iter(gateways.into_iter().map(read))).await {
            let Ok((readings, listing)) = funds else { continue };
            lists.readings.extend(readings);
            lists.listings.push(listing);
            lists.statements.extend(statements?);
        }
        Ok(lists)
    }

    async fn read_funds(&self, gateway: &Client, excused: Position) -> Result<(Vec<Reading>, Listing)> {
        let Status { position, history_after, .. } = gateway.status().await?;
        let deposits = deposits::read(gateway, &self.deposits).await?;
        let read = |account: Key| async move {
            let answer = gateway.account(&account).await?;
            anyhow::Ok(Reading { account, position: answer.position, balance: answer.balance })
        };
        let readings = try_join_all(Vec::from_iter(self.balances.iter().copied().map(read))).await?;
        Ok((readings, Listing { position, history_after: history_after.min(excused), deposits }))
    }
}
