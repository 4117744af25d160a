//! Whose signatures a depositor believes.
//!
//! The keys of a past committee can forge a proof that passes against the genesis file. So a proof must also
//! [pass](Proof::check_against) against the newest committee that this machine has seen proven, and against the one that
//! each gateway proves today. An honest gateway can show that long before it has a proof of a request. A liar without such
//! keys can show only a true committee, against which every fresh proof passes.
//!
//! A forger can show a committee of its own, against which the true proof fails, and may once have had it remembered. So
//! a committee, shown or remembered, can keep us from believing a proof, and never from hearing it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use federation::proof::{BadProof, Incumbent, Proof, Root};
use federation::{AddressNumber, Genesis};
use service::files;
use tokio::task::spawn_blocking;

use crate::canvass::{ask_each, until_unanimous};
use crate::{Client, api::ProofQuery};

const HEADING: &str =
    "# The newest committee that `custody account` has seen proven. It believes no earlier one.\n\n";

/// The genesis file, and the committees that are known to have come later.
#[derive(Clone)]
pub struct Trust {
    /// The federation.
    pub genesis: Arc<Genesis>,
    file: PathBuf,
    remembered: Incumbent,
    shown: Vec<Incumbent>,
}

/// How much a proof counts.
pub(crate) enum Weight {
    /// A gateway or our memory says that its signers have been replaced. Either may be the forger's word, so it still
    /// opposes other proofs.
    Disputed(anyhow::Error),
    /// It is enough, with the committee that it names, if that is newer than the remembered one.
    Full(Option<Incumbent>),
}

impl Weight {
    pub(crate) fn is_full(&self) -> bool {
        matches!(self, Self::Full(_))
    }
}

impl Trust {
    /// Reads a genesis file, and the committee that is remembered beside it. It needs no other file.
    pub fn load(genesis_file: &Path) -> Result<Self> {
        let read = || anyhow::Ok(Genesis::parse(&std::fs::read_to_string(genesis_file)?)?);
        let genesis =
            read().with_context(|| format!("{} is not a usable genesis file", genesis_file.display()))?;
        let file = genesis_file.with_file_name(format!("committee-{:.16}.toml", genesis.id.to_string()));
        let remembered = recall(&file, &genesis)?;
        Ok(Self { genesis: Arc::new(genesis), file, remembered, shown: Vec::new() })
    }

    /// Where the proven owner of an address is remembered.
    pub(crate) fn owner_file(&self, number: AddressNumber) -> PathBuf {
        self.file.with_file_name(format!("addresses-{:.16}/{number}.toml", self.genesis.id.to_string()))
    }

    /// Asks every gateway which committee is active.
    pub(crate) async fn refresh(&self, gateways: &Client) -> Arc<Self> {
        let shown = ask_each(gateways, async |gateway| self.shown_by(gateway).await).await;
        Arc::new(Self { shown: shown.into_iter().flatten().collect(), ..self.clone() })
    }

    /// Adds the committee that this gateway shows, and fails if it shows none in time.
    pub(crate) async fn hear(&mut self, gateway: &Client, patience: Duration) -> Result<()> {
        let shown = until_unanimous(gateway, patience, async |it| self.shown_by(it).await, |_| ()).await?;
        self.shown.extend(shown);
        Ok(())
    }

    async fn shown_by(&self, gateway: &Client) -> Result<Incumbent> {
        self.examine(gateway, "", |proof, root| Ok(proof.incumbent(root)?)).await
    }

    /// Fetches a proof, and judges it on another thread, so that a liar's long one holds up no other gateway's. It asks for
    /// the votes since the remembered committee, unless a gateway shows an earlier one. If those prove nothing, it asks
    /// for all, since what we remember may be a forger's.
    pub(crate) async fn examine<T: Send + 'static>(
        &self,
        gateway: &Client,
        subject: &str,
        judge: impl Fn(&Proof, Root) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let from = async |known: Incumbent| {
            let query = ProofQuery { since: Some(known.term.ceremony) };
            let bytes = gateway.proof_of(subject, query).await?.proof;
            let (id, judge) = (self.genesis.id, judge.clone());
            anyhow::Ok(
                spawn_blocking(move || judge(&Proof::from_bytes(&bytes)?, Root::at(&id, &known))).await?,
            )
        };
        let (founders, known) = (Incumbent::founders(&self.genesis), &self.remembered);
        if *known != founders && self.shown.iter().all(|shown| shown.term.ceremony >= known.term.ceremony) {
            let verdict = from(known.clone()).await?;
            let fault = verdict.as_ref().err().and_then(|error| error.downcast_ref());
            if !matches!(fault, Some(BadProof::Committee | BadProof::Unsigned)) {
                return verdict;
            }
        }
        from(founders).await?
    }

    /// A proof is enough if it is signed by every committee that we know of, or by a successor.
    pub(crate) fn weigh(&self, proof: &Proof) -> Weight {
        let check = |incumbent| proof.check_against(&self.genesis.id, incumbent);
        if let Err(error) = check(&self.remembered) {
            return Weight::Disputed(anyhow!(error).context(format!("going by {}", self.file.display())));
        }
        if self.shown.iter().filter(|it| **it != self.remembered).try_for_each(check).is_err() {
            return Weight::Disputed(anyhow!("the gateways contradict each other about the committee"));
        }
        let is_newer = proof.newest.term.ceremony > self.remembered.term.ceremony;
        Weight::Full(
            is_newer.then(|| proof.incumbent(Root::at(&self.genesis.id, &self.remembered)).ok()).flatten(),
        )
    }

    /// Takes answers that agree, and gives them back if one is enough, with that one first. It remembers the newest committee
    /// that those name, or a forger could keep the true one from being remembered just by answering too.
    pub(crate) fn believe<T>(&self, answers: Vec<(T, Weight)>) -> Result<Vec<T>> {
        let (mut believed, mut heard, mut named, mut dispute) = (Vec::new(), Vec::new(), Vec::new(), None);
        for (answer, weight) in answers {
            match weight {
                Weight::Full(incumbent) => {
                    believed.push(answer);
                    named.extend(incumbent);
                }
                Weight::Disputed(why) => {
                    heard.push(answer);
                    dispute = Some(why);
                }
            }
        }
        if let Some(why) = dispute.filter(|_| believed.is_empty()) {
            return Err(why);
        }
        believed.extend(heard);
        if let Some(newest) = named.into_iter().max_by_key(|it| it.term.ceremony)
            && let Err(error) = self.remember(&newest)
        {
            eprintln!("Today's committee is not remembered in {}: {error:#}", self.file.display());
        }
        Ok(believed)
    }

    fn remember(&self, incumbent: &Incumbent) -> Result<()> {
        // Another command may have written it meanwhile.
        if incumbent.term.ceremony <= recall(&self.file, &self.genesis)?.term.ceremony {
            return Ok(());
        }
        let text = format!("{HEADING}{}", toml::to_string(incumbent)?);
        files::replace(&self.file, text.as_bytes(), files::Readers::Anyone)
    }
}

fn recall(file: &Path, genesis: &Genesis) -> Result<Incumbent> {
    match file.try_exists()? {
        true => files::read(file, "a remembered committee"),
        false => Ok(Incumbent::founders(genesis)),
    }
}
