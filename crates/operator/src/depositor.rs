//! A depositor's side: where to pay, and withdrawing so that no retry can pay twice.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Address, ScriptBuf, address::NetworkUnchecked};
use federation::settlement::Memo;
use federation::{Amount, Epoch, Key};
use gateway::Client;
use gateway::api::{Accepted, SignedRequest, Withdrawal, WithdrawalStatus};
use keys::AccountKey;
use serde::Serialize;

use crate::files;
use crate::words::sat;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How to make a deposit.
#[derive(Serialize)]
pub struct Instructions {
    /// The active epoch's address.
    pub address: String,
    epoch: Epoch,
    /// What the `OP_RETURN` output pushes.
    #[serde(with = "hex")]
    memo: Vec<u8>,
    memo_script: ScriptBuf,
    min_deposit: Amount,
    confirmation_depth: u64,
}

impl Instructions {
    /// Asks the gateway for today's address.
    pub async fn fetch(gateway: &Client, memo: Memo) -> Result<Self> {
        let status = gateway.status().await?;
        ensure!(status.caught_up, "the gateway is not caught up, so its address may be an old one");
        let (address, epoch) =
            status.deposit_address.zip(status.epoch).context("there is no active key yet")?;
        let (memo_script, params) = (memo.script(), status.params);
        // After `OP_RETURN` and the length.
        let memo = memo_script.as_bytes()[2..].to_vec();
        let (min_deposit, confirmation_depth) = (params.min_deposit, params.confirmation_depth);
        Ok(Self { address, epoch, memo, memo_script, min_deposit, confirmation_depth })
    }
}

impl fmt::Display for Instructions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Make one transaction with these two outputs, in any order:")?;
        writeln!(f, "  1. {}\tat least {}", self.address, sat(self.min_deposit.to_sat()))?;
        writeln!(f, "  2. OP_RETURN {}", hex::encode(&self.memo))?;
        writeln!(f, "It is credited after {} confirmations.", self.confirmation_depth)?;
        writeln!(f, "The address changes with the committee: ask again before every deposit.")
    }
}

/// What a depositor wants paid.
pub struct Order {
    /// The recipient.
    pub to: Address<NetworkUnchecked>,
    /// What the recipient gets.
    pub amount: Amount,
}

impl Order {
    /// The one signed request for this order. It is on disk before it is ever sent, and is read from there ever
    /// after: the federation pays a request at most once, so the same file can never pay twice.
    pub async fn request(self, gateway: &Client, key: &AccountKey, file: &Path) -> Result<SignedRequest> {
        let Self { to, amount } = self;
        if file.try_exists()? {
            let request = read_request(file)?;
            let same = (request.account, request.amount) == (Key::from(key.0.public()), amount)
                && request.address == to.assume_checked().to_string();
            ensure!(same, "{} holds another withdrawal; use a new file for each", file.display());
            return Ok(request);
        }
        let status = gateway.status().await?;
        let network = status.network;
        let to =
            to.require_network(network).ok().with_context(|| format!("that is no address on {network}"))?;
        let request = SignedRequest::new(&status.federation_id, &key.0, &to, amount);
        files::write(
            file,
            "A signed withdrawal. However often it is sent, it is paid at most once.",
            &request,
        )?;
        Ok(request)
    }
}

/// Reads a request that [`Order::request`] wrote.
pub fn read_request(file: &Path) -> Result<SignedRequest> {
    files::read(file, "a withdrawal request")
}

/// Sends a request until it is decided, and otherwise says what is safe to do next.
pub async fn send(gateway: &Client, request: &SignedRequest, patience: Duration) -> Result<Accepted> {
    match gateway.withdraw(request, patience).await {
        Ok(accepted) => Ok(accepted),
        Err(error) if error.is_undecided() => {
            bail!(
                "undecided, and it may yet be paid: {error}. Run the same command again, with the same file"
            )
        }
        Err(error) if error.problem().is_some_and(|problem| problem.status == 422) => {
            bail!("refused for good, and nothing was paid: {error}")
        }
        Err(error) => bail!("this gateway did not pass the request on: {error}"),
    }
}

/// Waits until an accepted request has come this far. `tell` hears of each step on the way.
pub async fn follow(
    gateway: &Client,
    request: &SignedRequest,
    goal: WithdrawalStatus,
    mut tell: impl FnMut(&Withdrawal),
) -> Result<Withdrawal> {
    let mut told = None;
    loop {
        match gateway.withdrawal(&request.account, request.id).await {
            Ok(Some(withdrawal)) if withdrawal.status >= goal && !withdrawal.orphaned => {
                return Ok(withdrawal);
            }
            Ok(Some(withdrawal)) if told < Some(withdrawal.status) => {
                told = Some(withdrawal.status);
                tell(&withdrawal);
            }
            Err(error) if !error.is_undecided() => return Err(error.into()),
            // Another gateway may not have heard of it yet, or none may answer for a while.
            _ => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A withdrawal in one line.
pub fn describe(withdrawal: &Withdrawal) -> String {
    let Withdrawal { id, amount, .. } = withdrawal;
    let output =
        withdrawal.txid.zip(withdrawal.vout).map(|(txid, vout)| format!(", in output {txid}:{vout}"));
    let state = match (withdrawal.status, withdrawal.reason) {
        _ if withdrawal.orphaned => "UNPAID, as a deep reorganisation has undone its payout".into(),
        (WithdrawalStatus::Accepted, _) => "accepted, and will be paid".into(),
        _ if withdrawal.evicted => "evicted from the ledger's mempool, and being sent again".into(),
        (WithdrawalStatus::Broadcast, _) => "broadcast".into(),
        (WithdrawalStatus::Settled, _) => "settled".into(),
        (WithdrawalStatus::Refused, reason) => {
            format!("refused: {}", reason.map(|r| r.to_string()).unwrap_or_default())
        }
    };
    format!("Withdrawal {id} of {} is {state}{}", sat(amount.to_sat()), output.unwrap_or_default())
}
