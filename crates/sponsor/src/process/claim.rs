//! The statement that a federation is asked to repay: of blocks that it takes for final, and of its own transactions' children.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use bitcoin::{Network, Script, Txid};
use federation::{Params, State};
use follower::Federation;
use tokio::runtime::Handle;

use super::Rpc;
use crate::{MinedChild, Statement, Wallet};

/// The statement of a wallet that has caught up, which ends at `until` or else as late as it may. Without the
/// `federation`, no child is proven.
///
/// # Panics
/// Outside a Tokio runtime.
pub fn claim(
    wallet: &Wallet,
    node: &Rpc,
    federation: Option<&Federation>,
    from: u32,
    until: Option<u32>,
) -> Result<Statement> {
    let params = federation.map_or_else(Params::default, |it| it.genesis.charter.params.clone());
    let depth = final_depth(&params, node.check()?);
    let last = wallet.last_block().and_then(|(tip, _)| (tip + 1).checked_sub(depth));
    ensure!(
        until <= last,
        "--until must name a block with {depth} confirmations, since a later one may be replaced"
    );
    let until = until.or(last);
    let unchecked = wallet.statement_of(from, until, |_| None);
    let Some(federation) = federation.filter(|_| !unchecked.unproven.is_empty()) else {
        return Ok(unchecked);
    };
    let state = Handle::current().block_on(federation.unconfirmed_state());
    let state = state.context("only the log can tell which transactions are the federation's")?;
    let verdicts = judge_parents(&unchecked.unproven, node, &state)?;
    Ok(wallet.statement_of(from, until, |parent| verdicts.get(parent).copied()))
}

/// The confirmations that a deposit needs before its money may leave. Off regtest, no rewind goes that far back.
fn final_depth(params: &Params, network: Network) -> u32 {
    let remembered = if network == Network::Regtest { 0 } else { params.reorg_memory_blocks };
    let depth = params.confirmation_depth + params.seasoning_blocks.max(remembered);
    depth.try_into().expect("a genesis file is checked")
}

/// Whether each parent spends a coin of the vault, as only the federation can. Anyone can copy all else about its
/// transactions. A parent whose block the node has pruned is left out.
fn judge_parents(children: &[MinedChild], node: &Rpc, state: &State) -> Result<BTreeMap<Txid, bool>> {
    let wanted = BTreeSet::from_iter(children.iter().flat_map(|child| [child.txid, child.parent]));
    let (mut heights, mut spent) =
        (BTreeSet::from_iter(children.iter().map(|it| it.height)), BTreeMap::new());
    while let Some(height) = heights.pop_last() {
        spent.extend(node.first_inputs(height)?.into_iter().filter(|(txid, _)| wanted.contains(txid)));
        let hooks = children.iter().filter(|it| it.height == height).filter_map(|it| spent.get(&it.txid));
        heights.extend(hooks.map(|hook| hook.height).filter(|of_parent| *of_parent < height));
    }
    let keys = Vec::from_iter(state.epochs().map(|epoch| epoch.group_key.0));
    let judge = |parent| {
        Some((parent, is_vaults(&spent.get(&parent)?.script_pubkey, &keys, state.watched().addresses)))
    };
    Ok(children.iter().filter_map(|child| judge(child.parent)).collect())
}

/// Whether this is the script of one of these keys, or of one of their numbered addresses.
fn is_vaults(script: &Script, keys: &[[u8; 32]], addresses: u32) -> bool {
    let key = script.as_bytes().last_chunk().filter(|_| script.is_p2tr());
    key.is_some_and(|key| {
        keys.contains(key) || threshold::find_offsets(keys, addresses, &[*key])[0].is_some()
    })
}

#[cfg(test)]
mod tests {
    use federation::{AddressNumber, Key};

    use super::*;

    #[test]
    fn the_vault_has_the_numbered_addresses_of_all_its_keys() {
        let [old, new, other] =
            [1, 2, 3].map(|it| Key::from(threshold::Secret::from_bytes(&[it; 32]).unwrap().public()));
        for (key, number, is_ours) in
            [(old, 0, true), (old, 9, true), (new, 1, true), (new, 10, false), (other, 0, false)]
        {
            let script = key.at(AddressNumber(number)).unwrap().script();
            assert_eq!(is_vaults(&script, &[old.0, new.0], 9), is_ours);
        }
    }
}
