//! False reports of the ledger, and entries that are not statements at all.

use bitcoin::{Amount, OutPoint, Txid, hashes::Hash};
use federation::{
    FeeRate, Height, Key, KeyId, PlanNumber, State, Statement,
    settlement::{Chunk, Memo, Observation, Output, Report, Stuck},
};
use rand::Rng;
use threshold::Secret;

use super::Random;

/// The kind, the author and the signature.
const HEADER_LEN: usize = 97;

pub(super) fn false_observation(rng: &mut impl Random) -> Observation {
    let mut extreme = || if rng.gen_bool(0.5) { 0 } else { u64::MAX };
    Observation { tip: Height(extreme()), fee_rate: Some(FeeRate::per_kvb(extreme().max(1))) }
}

/// A report that finds a deposit in every block, and the chunks that would prove it.
///
/// All liars invent the same deposit, so that their votes add up.
pub(super) fn false_report(mut report: Report, state: &State, rng: &mut impl Random) -> Vec<Statement> {
    let mut chunks = Vec::new();
    for block in &mut report.blocks {
        let output = Output {
            outpoint: OutPoint::new(Txid::from_byte_array(block.hash.to_byte_array()), 0),
            amount: Amount::ONE_BTC,
            key: KeyId(report.watched.keys.saturating_sub(1).into()),
            memo: Some(Memo::Account(Key([1; 32]))),
            flaw: federation::settlement::Flaw::None,
        };
        let chunk = Chunk { height: block.height, outputs: vec![output] };
        block.chunks = vec![chunk.digest()];
        chunks.push(Statement::Chunk(chunk));
    }
    report.observation = false_observation(rng);
    report.relayed = PlanNumber(if rng.gen_bool(0.5) { 0 } else { u64::MAX });
    let all_missing =
        state.vault().flights().map(|flight| Stuck { number: flight.planned.number, missing: true });
    report.stuck = all_missing.take(100).collect();
    report.lost = state.agreed_hash();
    [Statement::Report(report)].into_iter().chain(chunks.into_iter().take(1)).collect()
}

/// This statement's entry, spoilt: cut short, altered, or with a broken body under a good signature.
pub(super) fn junk(
    statement: &Statement,
    state: &State,
    identity: &Secret,
    rng: &mut impl Random,
) -> Vec<u8> {
    let mut entry = statement.seal(state, identity);
    let place = rng.gen_range(HEADER_LEN..entry.len());
    match rng.gen_range(0..3) {
        0 => entry.truncate(rng.gen_range(1..=place)),
        1 => entry[place] ^= rng.gen_range(1..=u8::MAX),
        _ => {
            entry.truncate(place);
            let (header, body) = entry.split_at_mut(HEADER_LEN);
            let message =
                threshold::tagged_hash("custody/statement/v1", &[&state.id().0, &header[1..33], body]);
            header[33..].copy_from_slice(&identity.sign(&message).serialize());
        }
    }
    entry
}
