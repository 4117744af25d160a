//! The past that the benchmark gives its federation.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bitcoin::TxOut;
use federation::{
    Amount, State, Timestamp,
    accounts::{Accounts, MAX_CHANGES},
};
use follower::{Reader, snapshots::Snapshot};
use keys::{KeyFile, SignerKeys};
use rand::seq::SliceRandom;
use tokio::task::{JoinSet, block_in_place};

use super::full_blocks;
use crate::devnet::{KEY_FILE, PASSPHRASE};
use crate::{Depositors, Devnet, Recorder, Role, depositors::BUSY_ACCOUNTS, patiently};

/// The busy accounts, and one that has all the rest of the money.
pub(super) const FOUNDERS: u64 = BUSY_ACCOUNTS + 1;
/// The rich have half of the money. Every page has one, and is as wide as that balance needs.
const RICH_ONE_IN: usize = 10_000;
pub(super) const DUST: Amount = Amount::from_sat(330);

/// Opens the depositors' accounts before any signer has run, and gives the state at position 0 that has them.
///
/// Millions of transfers would take the log hours. So they are made here, and nodes get the result as a bookmark of block 1.
pub(super) async fn let_join(devnet: &Devnet, depositors: Depositors, with_addresses: bool) -> Result<State> {
    let federation = devnet.federation();
    let founded = federation.opening_state()?.accounts().clone();
    let accounts = block_in_place(|| share_out(founded, depositors, with_addresses))?;
    let opening = State::new(&federation.genesis, accounts);
    devnet.start_together(&devnet.names(Role::Bulletin))?;
    // The replicas begin only once every signer has said that it has no block, which is true.
    let mut answering = JoinSet::new();
    for name in devnet.names(Role::Signer) {
        let (folder, cluster) = (devnet.dir().join(name), federation.cluster());
        let keys = SignerKeys::unlock(folder.join(KEY_FILE), Some(&folder.join(PASSPHRASE)))?;
        let member = follower::member::new(federation.genesis.id, keys.identity.into());
        answering.spawn(async move { member.attend(&cluster).await });
    }
    let first = patiently("the first block", async { Ok(Reader::new(federation).next().await?) }).await?;
    answering.shutdown().await;
    let mut state = opening.clone();
    state.apply(&first.hash, Timestamp(first.timestamp_ms), federation::volume::size_of(&first.entries), []);
    block_in_place(|| {
        federation.save_bookmark(&Snapshot { state: Arc::new(state), hash: first.hash })?;
        devnet.down()
    })?;
    Ok(opening)
}

/// The last founder pays every newcomer. Some then pay others, so that as many changes wait to be folded as ever can.
fn share_out(mut accounts: Accounts, depositors: Depositors, with_addresses: bool) -> Result<Accounts> {
    let keys = depositors.accounts();
    let (payer, later) = keys[BUSY_ACCOUNTS as usize..].split_first().expect("there are founders");
    let half = accounts.balance(payer).unwrap_or_default() / 2;
    let (share, fortune) = (half / later.len() as u64, half / later.len().div_ceil(RICH_ONE_IN) as u64);
    ensure!(share > DUST, "so many depositors need more coins");
    let shares = (0..later.len()).map(|index| if index % RICH_ONE_IN == 0 { fortune } else { share });
    accounts.debit(*payer, shares.clone().sum());
    for (account, share) in later.iter().zip(shares) {
        accounts.credit(*account, share);
        if with_addresses {
            accounts.open_address(*account);
        }
    }
    let anyone = || *later.choose(&mut rand::thread_rng()).expect("someone has joined");
    for _ in 0..later.len().min(2 * MAX_CHANGES) {
        accounts.debit(anyone(), Amount::ONE_SAT);
        accounts.credit(anyone(), Amount::ONE_SAT);
    }
    Ok(accounts)
}

/// Pays the vault dust without a memo, in full blocks, and returns once all of it has settled.
pub(super) async fn send_dust(devnet: &Devnet, recorder: &Recorder, count: usize) -> Result<()> {
    let state = recorder.state();
    let script_pubkey = state.active().context("no key is active")?.group_key.script();
    let outputs = vec![TxOut { value: DUST, script_pubkey }; count];
    for block in outputs.chunks(full_blocks::capacity(&state)) {
        let tip = full_blocks::mine(devnet, &full_blocks::paying(devnet, block).await?).await?;
        // Blocks come one at a time, as Bitcoin's do.
        devnet.ledger().mine(state.params().confirmation_depth as u32).await?;
        recorder.wait_for("the dust to settle", |state| state.settled_height() >= tip).await?;
    }
    Ok(())
}
