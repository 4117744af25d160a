//! Each statement has just the changes of balance that the log shows, and every gateway gives the same lines.

use std::collections::HashMap;

use client::api::LineKind;
use federation::{Amount, Event, Key, Position};

use crate::History;

/// `balances` has each account's true balance after each of its changes, but for the fees of announcements and controls.
pub(super) fn check(
    history: &History,
    balances: &HashMap<Key, Vec<(Position, Amount)>>,
    found: &mut Vec<String>,
) {
    let mut first_seen = HashMap::new();
    let mut fees = HashMap::<_, Vec<_>>::new();
    for (block, event) in history.events() {
        if let Event::Announced { request, fee, .. } | Event::Controlled { request, fee } = event {
            fees.entry(request.account)
                .or_default()
                .extend((*fee > Amount::ZERO).then_some((block.position, *fee)));
        }
    }
    for statement in &history.statements {
        let (account, lines) = (statement.account, &statement.items);
        let truth = balances.get(&account).map_or(&[][..], Vec::as_slice);
        let (before, since) = truth.split_at(truth.partition_point(|(at, _)| *at <= statement.history_after));
        let opening = before.last().map(|(_, balance)| *balance).or(history.opening.balance(&account));
        let fees =
            fees.get(&account).into_iter().flatten().copied().filter(|(at, _)| *at <= statement.position);
        let (earlier, due): (Vec<_>, Vec<_>) = fees.partition(|(at, _)| *at <= statement.history_after);
        let earlier: Amount = earlier.iter().map(|(_, fee)| *fee).sum();
        let (mut paid, mut charged, mut shown) = (earlier, Vec::new(), Vec::new());
        for line in lines {
            if matches!(line.kind, LineKind::Announcement | LineKind::Control) {
                paid += line.fee;
                charged.push((line.position, line.fee));
            } else {
                shown.push((line.position, line.balance + paid));
            }
        }
        let is_whole = since.get(shown.len()).is_none_or(|(next, _)| *next > statement.position);
        if statement.opening_balance + earlier != opening.unwrap_or_default()
            || charged != due
            || !since.starts_with(&shown)
            || !is_whole
        {
            found.push(format!("a statement of account {account} is not what the log shows"));
        }

        let sats = |amount: Amount| amount.to_sat() as i64;
        let sum: i64 = lines.iter().map(|line| line.amount.to_sat() - sats(line.fee)).sum();
        let last = lines.last().map_or(statement.opening_balance, |line| line.balance);
        if sats(statement.opening_balance) + sum != sats(last) || statement.closing_balance != last {
            found.push(format!("a statement of account {account} does not sum to its balance"));
        }
        if lines
            .iter()
            .any(|line| *first_seen.entry((account, line.position, line.index)).or_insert(line) != line)
        {
            found.push(format!("the gateways' statements of account {account} differ"));
        }
    }
}
