//! Releasing dust that only gateways list. The log takes the custodians' word for it, so every gateway must agree.

use anyhow::{Context, Result, ensure};
use bitcoin::OutPoint;
use client::{
    Client,
    api::{DepositQuery, DepositStatus},
    canvass::{ask_each, unanimous},
};
use federation::{Key, Position, dust::Dust, governance::Objection};

/// This held deposit as the gateways list it, for `account`, or else for the one in its memo.
pub(super) async fn look_up(gateways: &Client, outpoint: OutPoint, account: Option<Key>) -> Result<Dust> {
    let find = async |gateway: &Client| {
        let (txid, status) = (Some(outpoint.txid), Some(DepositStatus::Held));
        let mut query = DepositQuery { txid, status, ..DepositQuery::default() };
        loop {
            let page = gateway.deposits(&query).await;
            let page = page.with_context(|| {
                format!("{}, unless it is dust that a gateway lists", Objection::NotHeld(outpoint))
            })?;
            ensure!(
                !page.items.is_empty() || page.history_after == Position(0),
                "{outpoint} is not held, unless it is dust from before position {}. {} lacks that past: ask other gateways",
                page.history_after,
                gateway.url(0)
            );
            ensure!(!page.items.is_empty(), Objection::NotHeld(outpoint));
            if let Some(found) = page.items.iter().find(|deposit| deposit.vout == outpoint.vout) {
                return Ok((found.amount, found.epoch, found.number, found.height, found.account));
            }
            query.after = Some(page.next);
        }
    };
    let (amount, epoch, number, height, named) = unanimous(ask_each(gateways, find).await, |it| *it)?[0];
    let account = account.or(named).with_context(|| format!("{outpoint} has no memo: give --account"))?;
    Ok(Dust { outpoint, amount, epoch, number, height, account })
}

/// Fails unless the gateways list each of these as it is stated.
pub async fn check_dust(gateways: &Client, stated: &[Dust]) -> Result<String> {
    for dust in stated {
        let listed = look_up(gateways, dust.outpoint, Some(dust.account)).await?;
        ensure!(
            listed == *dust,
            "the gateways list {} with another amount, address or height",
            dust.outpoint
        );
    }
    Ok("the gateways list each as the motion states it".into())
}
