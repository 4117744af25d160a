//! The steps of a [cut](federation::cut). None of them uses the network, since no replica may be left.
//!
//! ```text
//! each operator: stop ─► one operator: draft ─► each custodian: check, approve ─► anyone: finish ─► each node: install
//! ```

mod draft;
mod summary;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use federation::cut::{Approval, Cut, Stop};
use federation::{Digest, Position, RULES, Term};
use follower::Federation;
use keys::SignerKeys;
use serde::{Deserialize, Serialize};
use service::files;

pub use self::{draft::Draft, summary::Summary};
use crate::genesis::check_federation;

/// An operator's own signer, which need not be running.
#[allow(missing_docs, reason = "the types say it")]
pub struct OwnSigner {
    pub federation: Federation,
    pub data_dir: PathBuf,
    pub keys: SignerKeys,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StopFile {
    federation: Digest,
    stop: Stop,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalFile {
    /// The cut's id, which covers the federation's.
    cut: Digest,
    approval: Approval,
}

impl OwnSigner {
    /// The signer with this configuration. The `passphrase_file` goes before the one that is configured.
    pub fn open(config: &Path, passphrase_file: Option<&Path>) -> Result<Self> {
        service::config::load::<signer::Config>(config)?;
        let node = crate::config::Node::load(config)?;
        let keys: SignerKeys = node.unlock(passphrase_file)?;
        Ok(Self {
            federation: node.lend_snapshots(node.federation()?, Some(&keys)),
            data_dir: node.data_dir(),
            keys,
        })
    }

    /// Freezes the anchor, and writes the member's word for that. Its operator must have said that the folder was not restored.
    pub fn stop(&self, out: &Path) -> Result<Stop> {
        follower::cut::check_memory(&self.federation, &self.data_dir)?;
        let (term, anchor) = follower::cut::freeze(&self.federation, &self.data_dir)?;
        self.write_stop(
            Stop::sign(self.id(), term, anchor.position, Digest(anchor.hash), &self.keys.identity),
            out,
        )
    }

    /// Stops at another member's anchor, and so disowns whatever else this signer has confirmed. That makes it faulty.
    pub fn stop_with(&self, other: &Path, out: &Path) -> Result<Stop> {
        let Stop { term, position, hash, .. } = read_stop(other, self.id())?;
        self.check_reaches(term, position)?;
        follower::cut::stop_in(&self.federation, &self.data_dir, term)?;
        self.write_stop(Stop::sign(self.id(), term, position, hash, &self.keys.identity), out)
    }

    /// Adds to a cut's file the blocks that it lacks and this signer holds, and then [checks](check) it.
    pub fn check(&self, path: &Path) -> Result<Summary> {
        let filled = self.fill(path)?;
        Ok(Summary { filled, ..check(&self.federation, path)? })
    }

    /// Adds to a cut's file the blocks that it lacks and this signer holds, and says whether there were any. It refuses a cut that
    /// drops what this signer knows to be confirmed. Every step that has a signer at hand does this.
    pub fn fill(&self, path: &Path) -> Result<bool> {
        // Without the added blocks, there may be no way to the cut's state.
        let filled = follower::cut::fill(&self.federation, &self.data_dir, path)?;
        follower::cut::check_keeps(&self.federation, &self.data_dir, path)?;
        Ok(filled)
    }

    fn check_reaches(&self, term: Term, last_kept: Position) -> Result<()> {
        Ok(follower::cut::check_reaches(&self.federation, &self.data_dir, term, last_kept)?)
    }

    fn id(&self) -> &Digest {
        &self.federation.genesis.id
    }

    /// Signatures differ each time, so a second run keeps the file of the first.
    fn write_stop(&self, stop: Stop, out: &Path) -> Result<Stop> {
        if let Ok(there) = read_stop(out, self.id())
            && there == (Stop { signature: there.signature, ..stop.clone() })
        {
            return Ok(there);
        }
        let file = StopFile { federation: *self.id(), stop };
        files::write(out, "A member's stop, for `custody cut new`.", &file)
            .context("the signer is stopped, but you have no file that says so; run this again")?;
        Ok(file.stop)
    }
}

fn read_stop(path: &Path, federation: &Digest) -> Result<Stop> {
    let file: StopFile = files::read(path, "a member's stop")?;
    check_federation(path, &file.federation, federation)?;
    ensure!(
        file.stop.is_signed(federation),
        "{} was altered after it was signed; ask for it again",
        path.display()
    );
    Ok(file.stop)
}

/// On the cold machine: signs a cut. Two cuts of one term can split the members, so a copy of the approval stays beside the
/// key, and another cut is signed only `instead_of` that one.
pub fn approve(
    (federation, cut): (&Digest, &Cut),
    (key_file, key): (&Path, &crate::custodian::Custodian),
    instead_of: Option<Digest>,
    out: &Path,
) -> Result<()> {
    const COMMENT: &str = "A custodian's approval, for `custody cut finish`.";
    let (id, copy) = (cut.id(federation), key_file.with_added_extension(format!("cut-{}", number(cut))));
    let earlier = copy.exists().then(|| read_approval(&copy)).transpose()?;
    let file = match earlier {
        Some(earlier) if earlier.cut == id => earlier,
        Some(ApprovalFile { cut: rival, .. }) if instead_of != Some(rival) => bail!(
            "you have approved another cut {}, and two can split the members. If everyone agrees that it will never be \
             installed, add --instead-of {rival}",
            number(cut)
        ),
        _ => {
            let file = ApprovalFile {
                cut: id,
                approval: Approval { custodian: key.key(), signature: key.sign(&id)? },
            };
            service::write_atomically(&copy, toml::to_string(&file)?)
                .with_context(|| format!("cannot note the approval in {}", copy.display()))?;
            file
        }
    };
    files::write(out, COMMENT, &file)
}

fn read_approval(path: &Path) -> Result<ApprovalFile> {
    let file: ApprovalFile = files::read(path, "an approval of a cut")?;
    let is_signed = file.approval.custodian.signed_as_custodian(&file.cut, &file.approval.signature);
    ensure!(is_signed, "{} was altered after it was signed; ask for it again", path.display());
    Ok(file)
}

/// Replays the log to a draft or a finished cut, and checks all that it has.
pub fn check(federation: &Federation, path: &Path) -> Result<Summary> {
    let signed = follower::cut::read(path)?;
    let replay = if signed.approvals.is_empty() { follower::cut::parent } else { follower::cut::verify };
    let state = replay(federation, path)?.state;
    check_release(&signed.cut)?;
    Summary::checked(federation, &state, path)
}

/// The rules never go back, so not even another cut could leave those that no release has.
fn check_release(Cut { rules, .. }: &Cut) -> Result<()> {
    ensure!(
        *rules == RULES || follower::next_release() == Some(*rules),
        "this cut would upgrade to version {rules} of the rules for good, and no `{}` on the path says that it has them",
        rules.release()
    );
    Ok(())
}

/// Adds the custodians' approvals to a draft.
pub fn finish(federation: &Federation, draft: &Path, approvals: &[PathBuf], out: &Path) -> Result<Summary> {
    let mut signed = follower::cut::read(draft)?;
    let id = signed.cut.id(&federation.genesis.id);
    check_is_free(out, &signed.cut)?;
    let state = follower::cut::parent(federation, draft)?.state;
    let committee = &state.active().context("no key is active")?.committee;
    for path in approvals {
        let (ApprovalFile { cut, approval }, name) = (read_approval(path)?, path.display());
        ensure!(cut == id, "{name} approves another cut, {cut}. Agree on one: two can split the members");
        ensure!(
            committee.custodian(&approval.custodian).is_some(),
            "{name} is by no custodian of the active committee"
        );
        if signed.approvals.iter().all(|it| it.custodian != approval.custodian) {
            signed.approvals.push(approval);
        }
    }
    signed.check_approvals(state.id(), committee)?;
    follower::cut::reseal(draft, &signed, out)?;
    Summary::checked(federation, &state, out)
}

/// Checks a finished cut, and puts it where the nodes with this genesis file find it.
pub fn install(federation: &Federation, path: &Path) -> Result<PathBuf> {
    let is_draft = follower::cut::read(path)?.approvals.is_empty();
    ensure!(
        !is_draft,
        "{} is a draft; install the file that `custody cut finish` makes of it",
        path.display()
    );
    Ok(follower::cut::install(federation, path)?)
}

/// A command can be run again, but overwrites nothing else.
fn check_is_free(out: &Path, cut: &Cut) -> Result<()> {
    let is_free = !out.exists() || follower::cut::read(out).is_ok_and(|there| there.cut == *cut);
    ensure!(is_free, "{} exists already with other contents; choose another name", out.display());
    Ok(())
}

/// People count cuts from 1, by the term that each begins.
fn number(cut: &Cut) -> Term {
    cut.term + 1
}
