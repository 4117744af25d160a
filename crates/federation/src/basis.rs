//! What each statement is bound to.
//!
//! Anyone can copy a statement to another log: a fork, or a second start from the same genesis file. There a verdict
//! would confirm dealings that its author never saw, and a report would attest another state. So a statement is signed
//! together with its **basis**, a hash of what its author was looking at. Every node works out from its own state what
//! that basis must be, and skips a statement that has another.
//!
//! A basis names a block by its hash, and so the whole log up to that block.

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::{
    Basis, Digest, Key, Position, Rules, State, Statement, Term,
    ceremony::{Ceremony, Phase, digest_of},
    motion::Motion,
    units::BlockName,
};

/// A report or a checkpoint must reach the log within this many blocks, which is 100 s at the fastest pace.
pub(crate) const REMEMBERED_BLOCKS: usize = 4_096;

/// The names of the newest blocks, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentBlocks(Vector<BlockName>);

impl State {
    /// The basis that this statement by this author must have. `None` if it speaks of something that this state has
    /// not seen, or has forgotten.
    pub fn basis(&self, author: &Key, statement: &Statement) -> Option<Basis> {
        match statement {
            Statement::Propose(motion) => self.basis_of_proposal(motion),
            Statement::Approve(_) => Some(self.as_of_now(self.newest_ceremony().basis_of_votes()?)),
            Statement::Dealing { ceremony, .. } => self.ceremony(*ceremony)?.basis([]),
            Statement::Escrow { ceremony, .. } => {
                let ceremony = self.ceremony(*ceremony)?;
                ceremony.basis([ceremony.dealing_digests.get(&ceremony.dealers().member(author)?)])
            }
            Statement::Verdict { ceremony, findings, complaints } => {
                let ceremony = self.ceremony(*ceremony)?;
                let mut escrowers = findings.valid_escrows;
                escrowers.insert_all(findings.invalid_escrows);
                let mut dealers = escrowers;
                dealers.insert_all(findings.good_shares);
                for complaint in complaints {
                    let (accused, _) = ceremony.dealing_digests.get_key_value(&complaint.dealer())?;
                    dealers.insert(*accused);
                }
                let dealings = dealers.iter().map(|it| ceremony.dealing_digests.get(&it));
                ceremony.basis(dealings.chain(escrowers.iter().map(|it| ceremony.escrow_digests.get(&it))))
            }
            Statement::ShareProof { ceremony, .. } | Statement::KeyProof { ceremony, .. } => {
                let ceremony = self.ceremony(*ceremony)?;
                ceremony.basis([Some(&Digest(ceremony.key()?.transcript_hash()))])
            }
            Statement::Report(report) => Some(Basis(self.block_name(report.position)?.into())),
            Statement::Checkpoint(checkpoint) => Some(Basis(self.block_name(checkpoint.position)?.into())),
            Statement::Pause { position, .. }
            | Statement::PauseAccounts { position, .. }
            | Statement::Remoteness { position, .. } => Some(Basis(self.block_name(*position)?.into())),
            Statement::Signed { number, .. } => {
                Some(Basis(self.vault.flight(*number)?.planned.txid[..].into()))
            }
            // A chunk counts only if an agreed block names its digest, whoever posts it.
            Statement::Chunk(_) => Some(Basis::default()),
        }
    }

    /// The basis of a proposal of this motion, whoever makes it.
    pub fn basis_of_proposal(&self, motion: &Motion) -> Option<Basis> {
        let of_votes = self.ceremony(motion.ceremony)?.basis_of_votes()?;
        Some(motion.basis_after(self.halts(), self.as_of_now(of_votes)))
    }

    fn as_of_now(&self, of_votes: Basis) -> Basis {
        self.under_rules(of_votes, self.volume().rules).in_term(self.term())
    }

    /// This basis of votes, under these rules. An upgrade voids all earlier approvals, since the new rules might carry a
    /// motion that the old ones have called void.
    pub fn under_rules(&self, of_votes: Basis, rules: Rules) -> Basis {
        if self.volumes[0].rules == rules {
            return of_votes;
        }
        Basis(threshold::tagged_hash("custody/basis/rules/v1", &[&of_votes.0, &rules.0.to_be_bytes()]).into())
    }

    /// Whether this is the basis that the motion gets if the running ceremony activates its key, or after the next halt.
    /// A replica's state may not have come that far.
    pub(crate) fn is_coming_basis(&self, motion: &Motion, basis: &Basis) -> bool {
        let activated =
            self.running_ceremony().filter(|it| it.id == motion.ceremony).and_then(|it| it.basis([]));
        let present = self.ceremony(motion.ceremony).and_then(|it| it.basis_of_votes());
        activated.into_iter().chain(present).map(|it| self.as_of_now(it)).any(|of_votes| {
            (self.halts()..=self.halts() + 1)
                .any(|halts| motion.basis_after(halts, of_votes.clone()) == *basis)
        })
    }

    /// Whether this block is so old that no statement can name it any more.
    pub(crate) fn has_forgotten(&self, position: Position) -> bool {
        position <= self.position && self.block_name(position).is_none()
    }

    /// Block 0 has no name, since it is the same in every log that starts from the genesis file.
    pub fn block_name(&self, position: Position) -> Option<BlockName> {
        let age = usize::try_from(self.position.0.checked_sub(position.0)?).ok()?;
        let RecentBlocks(names) = &self.recent_blocks;
        names.get(names.len().checked_sub(1)?.checked_sub(age)?).copied()
    }

    /// Takes the hash of the block that is being applied.
    pub(crate) fn remember_block(&mut self, hash: &[u8; 32]) {
        let RecentBlocks(names) = &mut self.recent_blocks;
        names.push_back(*hash.first_chunk().expect("a name is shorter than a hash"));
        if names.len() > REMEMBERED_BLOCKS {
            names.pop_front();
        }
    }
}

impl Basis {
    /// This basis of votes, after so many cuts. A cut can drop a vote that was carried, and the custodians then take it
    /// again. So it voids all earlier approvals, which anyone could copy from the dropped blocks.
    pub fn in_term(self, term: Term) -> Self {
        if term.0 == 0 {
            return self;
        }
        Self(threshold::tagged_hash("custody/basis/term/v1", &[&self.0, &term.0.to_be_bytes()]).into())
    }
}

impl Motion {
    /// The basis of its proposals after so many halts, given that of its ceremony's votes. Only a rewind can bring back
    /// what a motion about money spoke of: a halt, a lost or held deposit, or a payout in flight. So each halt voids its
    /// approvals, also those that have not reached the log.
    pub fn basis_after(&self, halts: u64, of_votes: Basis) -> Basis {
        if halts == 0 || self.action.is_about_succession() {
            return of_votes;
        }
        Basis(threshold::tagged_hash("custody/basis/halts/v1", &[&of_votes.0, &halts.to_be_bytes()]).into())
    }
}

impl Ceremony {
    /// The basis that names this ceremony, on this log, and these things in it. `None` if one of them is missing.
    pub fn basis<'a>(&self, named: impl IntoIterator<Item = Option<&'a Digest>>) -> Option<Basis> {
        let named: Vec<&Digest> = named.into_iter().collect::<Option<_>>()?;
        let digest = Digest::of("custody/basis/v1", &(self.started_in?, self.context_hash, named));
        Some(Basis(digest.0.into()))
    }

    /// The basis of approvals that name this ceremony. Its activation changes that, and so voids all earlier approvals,
    /// also those that have not reached the log.
    pub fn basis_of_votes(&self) -> Option<Basis> {
        match self.phase {
            Phase::Activated { .. } => self.basis([]),
            _ => self.basis_before_activation(),
        }
    }

    /// What [`Self::basis_of_votes`] is unless the key has been activated.
    pub fn basis_before_activation(&self) -> Option<Basis> {
        self.basis([Some(&Digest([0; 32]))])
    }

    /// Whether the digests are those of what is kept beside them. Members check the one, and name the other.
    pub(crate) fn is_whole(&self) -> bool {
        let fits = |digest: Option<&Digest>, bytes: Vec<u8>| digest == Some(&digest_of(&bytes));
        self.context_hash == self.context.hash()
            && self.dealings.iter().all(|(dealer, it)| fits(self.dealing_digests.get(dealer), it.to_bytes()))
            && self.escrows.iter().all(|(dealer, it)| fits(self.escrow_digests.get(dealer), it.to_bytes()))
    }
}
