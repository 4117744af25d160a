//! A volume ends only where a threshold of custodians has amended it, or by size with no change. The parameters that the other parts go by come
//! from their motions, and not from what the state machine says that it made of them.

use federation::{Amendment, Event, Params, Position, governance::Action};

use super::{
    keys::{Activation, is_approved, proposals},
    terms::Terms,
};
use crate::History;

/// The terms, and what was wrong with the amendments that made them.
pub(super) fn follow(history: &History, activations: &[Activation]) -> (Terms, Vec<String>) {
    let (proposals, mut found) = (proposals(history), Vec::new());
    let mut terms = vec![(Position(0), history.genesis.charter.params.clone())];
    let (mut epochs, mut amended_volume) = (0_usize, 0);
    for block in &history.log {
        let (position, volume, mut opened) = (block.position, terms.len() as u64 - 1, None);
        for event in &block.events {
            match event {
                Event::Activated { .. } => epochs += 1,
                Event::VolumeOpened { volume, by_size, .. } => {
                    opened = Some(*volume);
                    match by_size {
                        true => terms.push((position, terms[terms.len() - 1].1.clone())),
                        false => amended_volume = *volume,
                    }
                }
                // Its signatures are not on the log. The audit checks them.
                Event::Cut { .. } => terms.push((position, terms[terms.len() - 1].1.clone())),
                Event::MotionCarried { motion } => {
                    let Some(motion) = proposals.get(motion) else { continue };
                    let Action::Amend(amendment) = &motion.action else { continue };
                    let voters = epochs.checked_sub(1).map(|active| &activations[active]);
                    if !voters.is_some_and(|voters| is_approved(history, motion, voters, position)) {
                        found.push(format!("volume {volume} was amended by too few custodians"));
                    }
                    match amended(&terms[terms.len() - 1].1, amendment) {
                        Some(params) if (amended_volume..=volume).contains(&amendment.volume) => {
                            terms.push((position, params))
                        }
                        _ => found
                            .push(format!("volume {volume} was amended by a motion that does not fit it")),
                    }
                }
                _ => {}
            }
        }
        let due = Some(terms.len() as u64 - 1).filter(|next| *next != volume);
        if opened != due {
            found.push(format!("position {position} opens volume {opened:?}, and its motions say {due:?}"));
        }
    }
    (Terms(terms), found)
}

fn amended(params: &Params, amendment: &Amendment) -> Option<Params> {
    let mut fields = serde_json::to_value(params).ok()?;
    for (name, value) in &amendment.params {
        *fields.get_mut(name)? = (*value).into();
    }
    serde_json::from_value(fields).ok()
}
