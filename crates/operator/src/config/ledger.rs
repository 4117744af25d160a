//! Whether a ledger node can do what a signer or a sponsor needs of it. Nothing is submitted.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bitcoin::Network;
use chain::{BlockchainInfo, Client, Error, code};
use federation::{FeeRate, genesis::Charter};
use serde_json::{Value, json};

use super::Role;
use crate::checks::Checks;

const READS: [&str; 5] = ["getblockhash", "getblock", "gettxout", "getmempoolentry", "estimatesmartfee"];
/// A header comes a moment before its block.
const MOST_BLOCKS_BEHIND: u32 = 2;

/// Lists all that is wrong with the node, if this role has one. Gives the height of its oldest block.
pub(super) async fn check(checks: &mut Checks, url: &str, charter: &Charter, role: Role) -> u32 {
    let methods: &[&str] = match role {
        Role::Signer => &["sendrawtransaction", "getmempoolinfo", "waitfornewblock"],
        Role::Sponsor => &["sendrawtransaction", "submitpackage"],
        Role::Bulletin | Role::Gateway => return 0,
    };
    let connect = async {
        let node = Client::new(url)?;
        let info = node.get_blockchain_info().await?;
        anyhow::Ok((node, info))
    };
    let Ok((node, info)) = connect.await.map_err(|error| checks.require("ledger", Err(error))) else {
        return 0;
    };
    checks.require("ledger", follows_the_chain(&info, charter));
    let mut faults = vec![allows(&node, &info, methods).await];
    let mut doubts = vec![relays_cheaply(&node, charter).await];
    match node.estimate_smart_fee(2).await {
        Ok(Some(_)) | Err(Error::Unauthorized | Error::Forbidden(_)) => {}
        Ok(None) => doubts.push(Err(anyhow!("the ledger node has no fee estimate yet"))),
        Err(error) => faults.push(Err(error).context("the ledger node cannot estimate fees")),
    }
    match node.get_network_info().await {
        Ok(network) if !network.relays => {
            faults.push(Err(anyhow!("the ledger node relays no transactions: take -blocksonly off")));
        }
        Ok(network) if network.connections == 0 => {
            // A regtest node can be its own miner.
            let found = if charter.network == Network::Regtest { &mut doubts } else { &mut faults };
            found.push(Err(anyhow!(
                "the ledger node has no peers, so no block reaches it, and no payout leaves"
            )));
        }
        Ok(_) => {}
        Err(error) => {
            doubts.push(Err(error).context("without getnetworkinfo, the ledger node's peers are unknown"));
        }
    }
    faults.into_iter().filter_map(Result::err).for_each(|fault| checks.require("ledger", Err(fault)));
    doubts.into_iter().filter_map(Result::err).for_each(|doubt| checks.advise("ledger", Err(doubt)));
    info.prune_height
}

fn follows_the_chain(info: &BlockchainInfo, charter: &Charter) -> Result<String> {
    let (BlockchainInfo { chain, blocks, headers, .. }, network) = (info, charter.network);
    ensure!(
        chain == network.to_core_arg(),
        "the ledger node is on {chain}, but the federation is on {network}"
    );
    ensure!(
        !info.initial_block_download && *headers <= blocks.saturating_add(MOST_BLOCKS_BEHIND),
        "the ledger node is still downloading blocks, at {blocks} of {headers}"
    );
    let start_height = charter.params.start_height;
    ensure!(
        u64::from(*blocks) >= start_height.0,
        "the ledger node is at height {blocks}, below the genesis file's start_height of {start_height}: no key is made \
         before that block"
    );
    Ok(format!("{network}, at height {blocks}"))
}

async fn allows(node: &Client, info: &BlockchainInfo, methods: &[&str]) -> Result<()> {
    let mut barred = Vec::new();
    for &method in READS.iter().chain(methods) {
        let answer = match method {
            "waitfornewblock" => {
                match node.wait_for_new_block(Duration::ZERO, Some(info.best_block_hash)).await {
                    Err(Error::Rpc(refusal)) if refusal.code == code::MISC => bail!(
                        "the ledger node is too old: its waitfornewblock takes no tip, as that of Bitcoin Core 30 does"
                    ),
                    answer => answer.map(drop),
                }
            }
            // Without its parameters, a method that is allowed only says how to call it.
            _ => node.call::<Value>(method, json!([])).await.map(drop),
        };
        match answer {
            Err(Error::Unauthorized | Error::Forbidden(_)) => barred.push(method),
            Err(error) if error.code() == Some(code::METHOD_NOT_FOUND) => barred.push(method),
            Ok(()) | Err(Error::Rpc(_)) => {}
            Err(error) => return Err(error).context(format!("cannot try {method}")),
        }
    }
    ensure!(barred.is_empty(), "the ledger node does not allow {}: see its -rpcwhitelist", barred.join(", "));
    Ok(())
}

async fn relays_cheaply(node: &Client, charter: &Charter) -> Result<()> {
    let mempool = node.get_mempool_info().await.context("the ledger node's -minrelaytxfee is unknown")?;
    let (least, ours) =
        (FeeRate::per_kvb(chain::sat_per_kvb(mempool.min_relay_fee)), charter.params.min_fee_rate);
    ensure!(
        least <= ours,
        "the ledger node's -minrelaytxfee is {least} sat/vB, so it refuses payouts at the founders' min_fee_rate of {ours}"
    );
    Ok(())
}
