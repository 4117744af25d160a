//! Money leaves the reserve for an account only as a threshold of custodians has voted, and once for each vote.

use std::collections::HashSet;

use federation::{Event, governance::Action};

use super::keys::{Activation, is_approved, proposals};
use crate::History;

pub(super) fn check(history: &History, activations: &[Activation]) -> Vec<String> {
    let (proposals, mut found) = (proposals(history), Vec::new());
    let (mut activations, mut voters) = (activations.iter(), None);
    let (mut carried, mut used) = (None, HashSet::new());
    for (block, event) in history.events() {
        match event {
            Event::Activated { .. } => voters = activations.next(),
            Event::MotionCarried { motion } => {
                carried = proposals.get(motion).filter(|_| used.insert(motion))
            }
            &Event::Disbursed { account, amount } => {
                let is_voted = carried.take().zip(voters).is_some_and(|(motion, voters)| {
                    motion.action == Action::Disburse { account, amount }
                        && is_approved(history, motion, voters, block.position)
                });
                if !is_voted {
                    found.push(format!("{amount} is disbursed to {account} without a vote for that"));
                }
            }
            _ => {}
        }
    }
    found
}
