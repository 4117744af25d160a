//! Which transactions a child could help now, and what the mempool has of them.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use chain::{Error, MempoolEntry};
use federation::{FeeRate, Height, Planned, State, vault::Flight};

use crate::{Node, key::Anchor};

/// A stuck transaction, or the undone ancestor of one, that is in no block although its inputs are.
pub(crate) struct Need<'a> {
    pub flight: &'a Flight,
    pub anchor: Anchor,
    /// Whether a withdrawal waits for it.
    pub is_urgent: bool,
    pub is_pooled: bool,
    /// More than one only after a reorganisation.
    pub children: Vec<(Txid, MempoolEntry)>,
    /// What to offer in place of the market's bid, since blocks have passed over what that calls enough.
    pub own_bid: Option<FeeRate>,
}

/// The needs, the most pressing first.
pub(crate) fn find<'a>(state: &'a State, node: &mut impl Node) -> Result<Vec<Need<'a>>, Error> {
    look_up(state, with_ancestors(state, state.bumpable()), node)
}

/// The same when the log cannot say what is stuck: every payout that a block up to `tip` has passed over.
pub(crate) fn passed_over<'a>(
    state: &'a State,
    tip: Height,
    node: &mut impl Node,
) -> Result<Vec<Need<'a>>, Error> {
    let payouts = state.vault().flights().filter(|it| it.planned.is_payout());
    let late = payouts.filter(|it| it.planned.planned_tip < tip || state.is_stuck(it));
    look_up(state, with_ancestors(state, late.collect()), node)
}

/// The stuck reshapes that no withdrawal waits for, also those that must not be raised now.
pub(crate) fn reshapes<'a>(state: &'a State, node: &mut impl Node) -> Result<Vec<Need<'a>>, Error> {
    let urgent = with_ancestors(state, state.bumpable()).into_iter().filter(|(_, is_urgent)| *is_urgent);
    let urgent: BTreeSet<_> = urgent.map(|(flight, _)| flight.planned.number).collect();
    let others = state.stuck().filter(|(flight, _)| !urgent.contains(&flight.planned.number));
    look_up(state, others.map(|(flight, _)| (flight, false)).collect(), node)
}

/// The transaction of the vault that is this one's only child, if that has a single descendant. Only a reorganisation does that.
pub(crate) fn only_child<'a>(
    state: &'a State,
    need: &Need,
    node: &mut impl Node,
) -> Result<Option<Need<'a>>, Error> {
    let [(txid, entry @ MempoolEntry { descendant_count: 2, .. })] = &need.children[..] else {
        return Ok(None);
    };
    let entries = entry.spent_by.iter().copied().zip(node.entries(&entry.spent_by)?);
    let children = entries.filter_map(|(txid, entry)| Some((txid, entry?))).collect();
    Ok(state.vault().flight_of(txid).and_then(|flight| {
        Some(Need { flight, anchor: Anchor::Hook(flight.planned.hook()?), children, ..*need })
    }))
}

fn look_up<'a>(
    state: &State,
    mut flights: Vec<(&'a Flight, bool)>,
    node: &mut impl Node,
) -> Result<Vec<Need<'a>>, Error> {
    flights.retain(|(flight, _)| flight.planned.hook().is_some());

    // Version 3 allows one unconfirmed generation. Nothing else spends our inputs, so they are gone once it is mined.
    let inputs: Vec<_> = flights.iter().map(|(flight, _)| telling_inputs(state, &flight.planned)).collect();
    let mut outputs = node.outputs(&inputs.concat(), false)?.into_iter();
    let mut is_next =
        inputs.iter().map(|own| outputs.by_ref().take(own.len()).flatten().count() == own.len());
    flights.retain(|_| is_next.next().unwrap_or_default());

    let entries = node.entries(&flights.iter().map(|(flight, _)| flight.planned.txid).collect::<Vec<_>>())?;
    let txids: Vec<Txid> = entries.iter().flatten().flat_map(|entry| entry.spent_by.clone()).collect();
    let mut children = node.entries(&txids)?.into_iter().zip(txids).map(|(entry, txid)| Some((txid, entry?)));
    let need = |((flight, is_urgent), entry): ((&'a Flight, bool), Option<MempoolEntry>)| {
        let count = entry.as_ref().map_or(0, |entry| entry.spent_by.len());
        let children = children.by_ref().take(count).flatten().collect();
        Some(Need {
            flight,
            anchor: Anchor::Hook(flight.planned.hook()?),
            is_urgent,
            is_pooled: entry.is_some(),
            children,
            own_bid: None,
        })
    };
    Ok(flights.into_iter().zip(entries).filter_map(need).collect())
}

/// What may be bumped, with its ancestors that are in flight again, and whether a withdrawal waits for each.
fn with_ancestors<'a>(state: &'a State, flights: Vec<&'a Flight>) -> Vec<(&'a Flight, bool)> {
    let (payouts, reshapes): (Vec<_>, Vec<_>) =
        flights.into_iter().partition(|flight| flight.planned.is_payout());
    let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
    for (mut open, is_urgent) in [(payouts, true), (reshapes, false)] {
        while let Some(flight) = open.pop() {
            if seen.insert(flight.planned.number) {
                all.push((flight, is_urgent));
                let parents = flight.planned.inputs.iter().map(|coin| &coin.outpoint.txid);
                open.extend(parents.filter_map(|txid| state.vault().flight_of(txid)));
            }
        }
    }
    all.sort_by_key(|(flight, is_urgent)| (!is_urgent, flight.planned.number));
    all
}

/// The first input, and those that come from a transaction in flight. The others have settled.
fn telling_inputs(state: &State, planned: &Planned) -> Vec<OutPoint> {
    let inputs = planned.inputs.iter().map(|coin| coin.outpoint).enumerate();
    let telling =
        inputs.filter(|(index, input)| *index == 0 || state.vault().flight_of(&input.txid).is_some());
    telling.map(|(_, input)| input).collect()
}
