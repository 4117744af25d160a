//! Whether a numbered deposit address is an account's. If not, a payment to it would go to a stranger.
//!
//! The proof is that of the request that opened it. A number is its owner's for good, so what has been proven once is
//! remembered beside the genesis file: years later, every gateway may have started from a later bookmark.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use federation::{
    AddressNumber, Key, Sequence,
    proof::{Proof, Root},
    sheets::Fate,
};
use gateway::{
    Client,
    api::{AccountName, DepositAddress},
};
use serde::{Deserialize, Serialize};

use crate::canvass::{ask_each, unanimous, unopposed};
use crate::{files, proven, trust::Trust};

#[derive(Serialize, Deserialize)]
struct Remembered {
    owner: AccountName,
}

/// Fails unless `owner` has this number: by a proof, or without the genesis file, by the word of every gateway.
pub async fn check(
    gateways: &Client,
    trust: Option<&Trust>,
    owner: Key,
    number: AddressNumber,
    patience: Duration,
) -> Result<()> {
    let mut words = ask_each(gateways, async |gateway| ask(gateway, owner, number).await).await;
    let is_denial =
        |word: &Result<_>| word.as_ref().is_err_and(|error| !error.is::<gateway::client::Error>());
    words.sort_by_key(|word| !is_denial(word));
    let (is_claimed, is_denied) = (words.iter().any(Result::is_ok), words.iter().any(is_denial));
    let verdict = match trust {
        Some(trust) if !is_denied && recall(trust, number) == Some(owner) => Ok(()),
        Some(trust) if is_claimed || !is_denied => prove(gateways, trust, owner, number, patience).await,
        _ => unanimous(words, |_| ()).map(drop),
    };
    verdict.with_context(|| format!("address {number} is not known to be this account's, so do not pay it"))
}

async fn ask(gateway: &Client, owner: Key, number: AddressNumber) -> Result<DepositAddress> {
    match gateway.address(number).await? {
        Some(address) if address.account == owner => Ok(address),
        Some(other) => Err(anyhow!("a gateway says that it belongs to {}", AccountName(other.account))),
        None => Err(anyhow!("a gateway says that it has not been opened; `custody account open` opens one")),
    }
}

async fn prove(
    gateways: &Client,
    trust: &Trust,
    owner: Key,
    number: AddressNumber,
    patience: Duration,
) -> Result<()> {
    let trust = &trust.refresh(gateways).await;
    let prove_at = async |gateway: &Client| {
        let opening = ask(gateway, owner, number).await?.request;
        let opening = opening
            .context("it is older than the gateway's history: ask an older gateway, or open another")?;
        let read = move |proof: &Proof, root: Root| {
            let fate = proof.fate(root, &opening.request(&owner))?;
            let is_its_own =
                matches!(fate, Fate::Accepted(Sequence(opened), _) if opened == u64::from(number.0));
            ensure!(is_its_own, "the members do not vouch for the gateway's word");
            Ok(())
        };
        proven::check(gateway, Some((opening.account, opening.id)), trust, read).await
    };
    trust.believe(unopposed(gateways, patience, prove_at, |_| (), |it| it.1.is_full()).await?)?;
    remember(trust, owner, number);
    Ok(())
}

/// Notes what has been proven.
pub(crate) fn remember(trust: &Trust, owner: Key, number: AddressNumber) {
    let (file, owner) = (trust.owner_file(number), AccountName(owner));
    let write = || {
        std::fs::create_dir_all(service::folder_of(&file))?;
        files::write(
            &file,
            "The owner of this deposit address, as the members have vouched.",
            &Remembered { owner },
        )
    };
    if let Err(error) = write() {
        eprintln!("The address's owner is not remembered in {}: {error:#}", file.display());
    }
}

fn recall(trust: &Trust, number: AddressNumber) -> Option<Key> {
    files::read(&trust.owner_file(number), "an address's owner").ok().map(|Remembered { owner }| owner.0)
}
