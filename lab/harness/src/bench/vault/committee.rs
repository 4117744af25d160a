//! Ideal committees. One member is enough for that, as the planner does not look at a committee's size.

use std::sync::Arc;

use anyhow::{Context, Result};
use federation::{
    Body, Card, Committee, Entry, Height, MemberIndex, PlanNumber, State, Statement,
    ceremony::{Ceremony, Findings, Phase},
    governance::{Action, Motion},
    settlement::{Chunk, MAX_REPORT_BLOCKS, Observation, Report, Sighting, Summary, scan},
    vault::Flight,
};
use rand_chacha::ChaCha8Rng;
use threshold::{
    Secret,
    keygen::{Dealing, Share},
    signing::{self, Session},
};

use super::miner::Miner;

pub(super) struct Member {
    card: Card,
    encryption: Secret,
    custodian: Secret,
}

impl Member {
    pub(super) fn new(name: &str, rng: &mut ChaCha8Rng) -> Self {
        let [identity, encryption, custodian] = [(); 3].map(|()| Secret::generate(rng));
        let card = Card::new(name, "localhost:1", &identity, &encryption, &custodian);
        Self { card, encryption, custodian }
    }

    pub(super) fn committee(&self) -> Committee {
        Committee::new(vec![self.card.clone()], None, None)
    }

    /// Its custodian's vote to hand over.
    pub(super) fn hand_over_to(&self, next: &Self, state: &State) -> Result<Entry> {
        let parent = state.active().context("no key is active")?.epoch;
        self.carry(Action::Rotate { parent, committee: Arc::new(next.committee()) }, state)
    }

    /// Its custodian's vote, which is all that a motion needs.
    pub(super) fn carry(&self, action: Action, state: &State) -> Result<Entry> {
        let motion = Motion { ceremony: state.newest_ceremony().id, expires: state.now() + 60_000, action };
        Ok(Entry::open(&Statement::Propose(motion).seal(state, &self.custodian), state.id())?)
    }

    /// Its part in the ceremony's present phase.
    pub(super) fn play(&self, state: &State, miner: &Miner, rng: &mut ChaCha8Rng) -> Result<Vec<Entry>> {
        let ceremony = state.newest_ceremony();
        let seat = ceremony.committee.member(&self.card.identity).context("the ceremony is another's")?;
        let statements = match ceremony.phase {
            Phase::Dealing { .. } => {
                let dealing = Dealing::deal(&ceremony.context, seat, &self.encryption, rng).to_bytes();
                vec![Statement::Dealing { ceremony: ceremony.id, dealing }]
            }
            Phase::Verdicts { .. } => {
                let findings = Findings { good_shares: [seat].into_iter().collect(), ..Findings::default() };
                vec![Statement::Verdict { ceremony: ceremony.id, findings, complaints: Vec::new() }]
            }
            _ => self.prove(ceremony, seat, observe(miner), rng)?,
        };
        Ok(statements.into_iter().map(|statement| self.says(statement, state)).collect())
    }

    fn prove(
        &self,
        ceremony: &Ceremony,
        seat: MemberIndex,
        observation: Observation,
        rng: &mut ChaCha8Rng,
    ) -> Result<Vec<Statement>> {
        let key = ceremony.key().context("the ceremony has no key")?;
        let share = Share::derive(&ceremony.context, &ceremony.counted(), seat, &self.encryption)?;
        let (message, (secret, public)) = (key.proving_message(), signing::nonces(1, rng));
        let mut session = Session::start(key, vec![message], [(seat, public)].into_iter().collect())?;
        session.receive(seat, signing::sign(&share, key, session.request(), &[message], secret)?)?;
        let proof = share.prove(key, &observation.to_bytes(), rng);
        Ok(vec![
            Statement::ShareProof { ceremony: ceremony.id, observation, proof },
            Statement::KeyProof { ceremony: ceremony.id, signature: session.finish()?[0] },
        ])
    }

    /// The entry in which it says this, if it is still needed.
    pub(super) fn post(&self, statement: &Statement, state: &State) -> Option<Entry> {
        state.is_serving(&self.card.identity).then(|| self.says(statement.clone(), state))
    }

    fn says(&self, statement: Statement, state: &State) -> Entry {
        let basis = state.basis(&self.card.identity, &statement).unwrap_or_default();
        #[expect(clippy::disallowed_methods, reason = "the members are ideal")]
        Entry::presumed_signed(self.card.identity, Body::Statement(statement), basis)
    }
}

fn observe(miner: &Miner) -> Observation {
    Observation { tip: miner.tip(), fee_rate: Some(miner.fee_estimate()) }
}

/// What every member reports now, and the chunks of the blocks that it votes on.
pub(super) fn report(state: &State, miner: &Miner, relayed: PlanNumber) -> (Report, Vec<Chunk>) {
    let (ledger, observation) = (&miner.ledger, observe(miner));
    let deep = (observation.tip + 1).since(Height(state.params().confirmation_depth));
    let scan_block = |height: u64| {
        // Other people's traffic pays no key of ours, and is slow to build.
        let block = ledger.chain().at(height as u32).expect("it is below the tip");
        let txdata = block.transactions.iter().map(|tx| bitcoin::Transaction::clone(tx)).collect();
        let watched = state.watchlist(state.watched());
        scan(&bitcoin::Block { header: block.header, txdata }, Height(height), &watched)
    };
    let (blocks, chunks): (Vec<Summary>, Vec<Vec<Chunk>>) =
        (state.agreed_height().0 + 1..=deep).take(MAX_REPORT_BLOCKS).map(scan_block).unzip();
    let sight = |flight: &Flight| match flight.planned.txid {
        txid if ledger.chain().height_of(txid).is_some() => Sighting::Mined,
        txid if ledger.mempool().get(txid).is_some() => Sighting::Pooled,
        _ => Sighting::Missing,
    };
    let report = Report {
        stuck: state.stuck_flights(&observation, sight),
        position: state.position(),
        observation,
        relayed,
        watched: state.watched(),
        epochs: state.epoch_count(),
        blocks,
        lost: None,
        attestation: state.attestation(),
        sheet: state.wanted_sheet(),
        unable: Vec::new(),
        replacement: None,
    };
    (report, chunks.concat())
}
