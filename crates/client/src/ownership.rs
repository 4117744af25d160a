//! Whether a numbered deposit address is an account's. If not, a payment to it would go to a stranger.
//!
//! The proof is that of the request that opened it. A number is its owner's for good, so what has been proven once is
//! remembered beside the genesis file: years later, every gateway may have started from a later bookmark. What is
//! remembered may be a forger's, so a later proof replaces it.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use federation::{
    AddressNumber, Key, Sequence,
    proof::{Proof, Root},
    sheets::Fate,
};
use serde::{Deserialize, Serialize};
use service::files;

use crate::canvass::{ask_each, unanimous, unopposed};
use crate::{
    Client,
    api::{AccountName, DepositAddress},
};
use crate::{proven, trust::Trust};

const HEADING: &str = "# The owner of this deposit address, as the members have vouched.\n\n";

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
    let denials = gateways.each().zip(&words).filter(|(_, word)| is_denial(word));
    let deniers: BTreeSet<_> = denials.map(|(gateway, _)| gateway.url(0).to_owned()).collect();
    words.sort_by_key(|word| !is_denial(word));
    let (is_claimed, is_denied) = (words.iter().any(Result::is_ok), !deniers.is_empty());
    if let Some(trust) = trust.filter(|trust| is_denied && recall(trust, number) == Some(owner)) {
        mend(gateways, trust, owner, number).await;
    }
    let verdict = match trust {
        Some(trust) if !is_denied && recall(trust, number) == Some(owner) => Ok(()),
        Some(trust) if is_claimed || !is_denied => {
            prove(gateways, deniers, trust, owner, number, patience).await
        }
        _ => unanimous(words, |_| ()).map(drop),
    };
    verdict.with_context(|| format!("address {number} is not known to be this account's, so do not pay it"))
}

/// Remembers another owner in place of this one, if a gateway proves that now. A mere denial erases nothing.
async fn mend(gateways: &Client, trust: &Trust, remembered: Key, number: AddressNumber) {
    let words = ask_each(gateways, async |gateway| gateway.address(number).await.ok().flatten()).await;
    let named: BTreeSet<_> = words.into_iter().flatten().map(|address| address.account).collect();
    for rival in named.into_iter().filter(|named| *named != remembered) {
        if prove(gateways, BTreeSet::new(), trust, rival, number, Duration::ZERO).await.is_ok() {
            return;
        }
    }
}

fn is_denial(word: &Result<DepositAddress>) -> bool {
    word.as_ref().is_err_and(|error| !error.is::<crate::Error>())
}

async fn ask(gateway: &Client, owner: Key, number: AddressNumber) -> Result<DepositAddress> {
    match gateway.address(number).await? {
        Some(address) if address.account == owner => Ok(address),
        Some(other) => Err(anyhow!("a gateway says that it belongs to {}", AccountName(other.account))),
        None => Err(anyhow!("a gateway says that it has not been opened; `custody account open` opens one")),
    }
}

/// A past committee's keys can forge the proof. So it outweighs a denial only once that gateway has shown its committee.
async fn prove(
    gateways: &Client,
    deniers: BTreeSet<String>,
    trust: &Trust,
    owner: Key,
    number: AddressNumber,
    patience: Duration,
) -> Result<()> {
    let (mut trust, mut heard) = (trust.refresh(gateways).await, BTreeSet::new());
    let deniers = Mutex::new(deniers);
    let deniers = || deniers.lock().expect("nothing panics with this lock");
    loop {
        let prove_at = async |gateway: &Client| {
            let word = ask(gateway, owner, number).await;
            deniers().extend(is_denial(&word).then(|| gateway.url(0).to_owned()));
            let opening = word?
                .request
                .context("it is older than the gateway's history: ask an older gateway, or open another")?;
            let request = opening.request(&owner);
            let read = move |proof: &Proof, root: Root| {
                let fate = proof.fate(root, &request)?;
                let is_its_own =
                    matches!(fate, Fate::Accepted(Sequence(opened), _) if opened == u64::from(number.0));
                ensure!(is_its_own, "the members do not vouch for the gateway's word");
                Ok(())
            };
            proven::check(gateway, &format!("/{}/{}", opening.account, opening.id), &trust, read).await
        };
        let answers = unopposed(gateways, patience, prove_at, |_| (), |it| it.1.is_full()).await?;
        let is_unheard = |it: &Client| deniers().contains(it.url(0)) && heard.insert(it.url(0).to_owned());
        let unheard: Vec<_> = gateways.each().filter(is_unheard).collect();
        if unheard.is_empty() {
            trust.believe(answers)?;
            remember(&trust, owner, number);
            return Ok(());
        }
        for denier in unheard {
            let shown = Arc::make_mut(&mut trust).hear(&denier, patience).await;
            shown.with_context(|| format!("{} denies it, and shows no committee", denier.url(0)))?;
        }
    }
}

/// Notes what has been proven.
pub(crate) fn remember(trust: &Trust, owner: Key, number: AddressNumber) {
    let (file, owner) = (trust.owner_file(number), AccountName(owner));
    let write = || {
        service::disk::create_folder(service::folder_of(&file))?;
        let text = format!("{HEADING}{}", toml::to_string(&Remembered { owner })?);
        files::replace(&file, text.as_bytes(), files::Readers::Anyone)
    };
    if let Err(error) = write() {
        eprintln!("The address's owner is not remembered in {}: {error:#}", file.display());
    }
}

fn recall(trust: &Trust, number: AddressNumber) -> Option<Key> {
    files::read(&trust.owner_file(number), "an address's owner").ok().map(|Remembered { owner }| owner.0)
}
