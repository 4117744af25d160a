//! From what an operator asks for to the action that custodians vote on.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{OutPoint, Txid};
use federation::governance::{Action, MAX_RELEASES, Objection};
use federation::vault::Flight;
use federation::{Committee, Height, Key, Planned, State};

use crate::card;

const NOT_FOUNDED: &str = "the founding ceremony has not finished";

/// A change to today's committee.
#[derive(clap::Args)]
pub struct Rotation {
    /// The members that leave.
    #[arg(long, value_name = "NAME", num_args = 1..)]
    remove: Vec<String>,
    /// The cards of the members that join.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    add: Vec<PathBuf>,
    /// Members needed to sign [default: today's if the size stays, else the least above two thirds].
    #[arg(long, value_name = "T")]
    threshold: Option<u16>,
    // Above the threshold, a key starts with a margin. It is off because n − `min_ready` + 1 members can then abort the
    // ceremony: 16 of 64 did at the old default. Raise it if you prefer that risk to a key with no margin
    // (journal/bugs/36-fewer-than-a-third-abort-a-ceremony.md).
    /// Members that must prove their share before the key activates [default: the threshold].
    #[arg(long, value_name = "N")]
    min_ready: Option<u16>,
}

impl Rotation {
    /// The action that makes this change to the active committee.
    pub fn action(self, state: &State) -> Result<Action> {
        let parent = state.active().context(NOT_FOUNDED)?.epoch;
        Ok(Action::Rotate { parent, committee: self.committee(state)? })
    }

    pub(super) fn committee(self, state: &State) -> Result<Arc<Committee>> {
        let active = state.active().context(NOT_FOUNDED)?;
        let mut members = active.committee.members.clone();
        for name in &self.remove {
            let seat = members.iter().position(|card| card.name == *name);
            members.remove(seat.with_context(|| format!("epoch {} has no member {name}", active.epoch))?);
        }
        for card in card::read_each(&self.add, card::read)? {
            let name = &card.name;
            let taken = members.iter().any(|member| member.name == *name);
            ensure!(!taken, "{name} is a member already; to replace its card, also give --remove {name}");
            members.push(card);
        }
        // Founders who chose more than the least threshold must not lose it by leaving out an option.
        let same_size = members.len() == active.committee.members.len();
        let threshold = self.threshold.or(same_size.then_some(active.committee.threshold));
        Ok(Arc::new(Committee::new(members, threshold, self.min_ready)))
    }
}

/// Releases each held deposit to the account beside it, or else to the account in its memo.
pub async fn release(
    state: &State,
    gateways: &client::Client,
    deposits: Vec<(OutPoint, Option<Key>)>,
) -> Result<Action> {
    let is_recorded = |(deposit, _): &&(OutPoint, _)| state.held_deposit(deposit).is_some();
    let mut dust = Vec::new();
    for &(deposit, account) in deposits.iter().filter(|it| state.has_counted_dust() && !is_recorded(it)) {
        dust.push(super::dust::look_up(gateways, deposit, account).await?);
    }
    if let Some(first) = dust.first() {
        ensure!(
            dust.len() == deposits.len(),
            "{} is dust that only gateways list: release such dust with a motion of its own",
            first.outpoint
        );
        return Ok(Action::ReleaseDust(dust));
    }
    let resolve = |(deposit, account): (OutPoint, Option<Key>)| {
        let named = state.held_deposit(&deposit).ok_or(Objection::NotHeld(deposit))?.deposit.account;
        let account = account.or(named).with_context(|| format!("{deposit} has no memo: give --account"))?;
        ensure!(account.point().is_some(), "{account} is not a public key, so it could never withdraw");
        Ok((deposit, account))
    };
    Ok(Action::Release(deposits.into_iter().map(resolve).collect::<Result<_>>()?))
}

/// Releases as many deposits as a motion holds, of those that can go to the accounts in their memos. It leaves out
/// dust, with which anyone could otherwise open accounts for next to nothing.
pub fn release_all(state: &State) -> Result<Action> {
    let held = state.held_deposits().filter(|held| held.deposit.amount >= state.params().min_deposit);
    let releasable = state.releasable();
    let ready = held.filter(|held| releasable.contains(held)).map(|held| &held.deposit);
    let named = ready.filter_map(|it| Some((it.outpoint, it.account.filter(|key| key.point().is_some())?)));
    let releases: Vec<_> = named.take(MAX_RELEASES).collect();
    ensure!(!releases.is_empty(), "no held deposit with a memo can be released now, dust aside");
    Ok(Action::Release(releases))
}

/// Abandons this lost deposit, or else the only one.
pub fn abandon(state: &State, txid: Option<Txid>) -> Result<Action> {
    let lost: Vec<Txid> = state.vault().lost_deposits().copied().collect();
    match (txid, &lost[..]) {
        (Some(txid), _) | (None, &[txid]) => Ok(Action::Abandon { txid }),
        (None, []) => Err(Objection::NotLost.into()),
        (None, _) => bail!("name one of the lost deposits: {lost:?}"),
    }
}

/// Fails if this ledger node has the deposit again, in a block or in its mempool. The log learns that only once it settles.
pub async fn check_lost(state: &State, txid: Txid, ledger: Option<&str>) -> Result<String> {
    let Some(ledger) = ledger else { bail!("give `--ledger`, to see that it has not come back") };
    let (ledger, vault) = (chain::Client::patient(ledger)?, state.vault());
    let tip = ledger.get_blockchain_info().await?.blocks;
    ensure!(
        u64::from(tip) + 1 >= state.tip().0,
        "your ledger node is behind, at {tip} of {}, so it cannot tell",
        state.tip()
    );
    if let Some(flight) = vault.flight_of(&txid) {
        return check_dead(&flight.planned, &ledger).await;
    }
    let free = vault.orphaned_coins().map(|(_, coin)| coin.outpoint);
    let held = state.held_deposits().map(|held| held.deposit.outpoint);
    // Only with too little seasoning has any of our transactions spent it.
    let (mut family, mut spenders) = (BTreeSet::from([txid]), Vec::new());
    for Flight { planned, .. } in vault.flights() {
        if planned.inputs.iter().any(|coin| family.contains(&coin.outpoint.txid)) {
            family.insert(planned.txid);
            spenders.push(planned);
        }
    }
    let spent = spenders.iter().flat_map(|planned| &planned.inputs).map(|coin| coin.outpoint);
    let own = free.chain(held).chain(spent).filter(|coin| coin.txid == txid);
    let descendants = spenders.iter().flat_map(|planned| planned.change_coins()).map(|coin| coin.outpoint);
    for coin in own.chain(descendants) {
        ensure!(
            ledger.get_tx_out(coin, true).await?.is_none(),
            "it is back on your ledger node, which has {coin}"
        );
    }
    Ok("your ledger node does not have it".into())
}

/// Fails unless another transaction has spent one of this move's coins, in a block of this ledger node.
async fn check_dead(planned: &Planned, ledger: &chain::Client) -> Result<String> {
    for coin in &planned.inputs {
        if ledger.get_tx_out(coin.outpoint, false).await?.is_none() {
            let own = ledger.get_tx_out(OutPoint::new(planned.txid, 0), false).await?;
            ensure!(own.is_none(), "your ledger node has this move in a block");
            return Ok(format!("another transaction has spent {}", coin.outpoint));
        }
    }
    bail!("your ledger node has all its coins, so it can still be mined")
}

/// Fails if this ledger node lacks the block that a resume would go on from.
pub async fn check_fork(state: &State, height: Height, ledger: &str) -> Result<String> {
    let common = last_common_block(state, &chain::Client::patient(ledger)?).await?;
    ensure!(height <= common, "your ledger node has no settled block above {common}: make a new motion");
    Ok("your ledger node has it".into())
}

/// The highest settled block that is still on this ledger node's best chain.
pub async fn last_common_block(state: &State, ledger: &chain::Client) -> Result<Height> {
    let tip = ledger.get_blockchain_info().await?.blocks;
    for height in (0..=state.settled_height().0.min(tip.into())).rev() {
        if Height(height) == state.params().start_height {
            return Ok(Height(height));
        }
        let Some(settled) = state.settled_hash(Height(height)) else { break };
        if ledger.get_block_hash(height as u32).await? == settled {
            return Ok(Height(height));
        }
    }
    bail!("this ledger node has none of the settled blocks that are still remembered")
}
