//! Why an epoch cannot count on a member, and who has no link to it. It is for operators, and no rule reads it.
//!
//! It travels as **notes** in a report's `unable`. Those are numbers that no epoch reaches, so a reader that looks there for an
//! epoch passes them over. A note is 2^62 + epoch × 2^40 + part × 2^32 + 32 bits.

use std::collections::BTreeSet;

use super::Report;
use crate::{Epoch, MemberIndex};

/// The room for notes in one report.
pub const MAX_NOTES: usize = 64;
const FIRST_NOTE: u64 = 1 << 62;
const NO_SHARE: u32 = 1;
const LEDGER: u32 = 2;

/// What a member says of its place in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Troubles {
    /// It lacks its share.
    pub lacks_share: bool,
    /// Its ledger node does not keep up.
    pub has_ledger_fault: bool,
    /// The members that are present, and have no link to it or do not answer its pings.
    pub unlinked: BTreeSet<MemberIndex>,
}

impl Troubles {
    /// As notes. Part 0 has the faults, and each later part 32 seats.
    pub fn notes(&self, epoch: Epoch) -> Vec<Epoch> {
        let mut parts =
            vec![u32::from(self.lacks_share) * NO_SHARE + u32::from(self.has_ledger_fault) * LEDGER];
        for seat in &self.unlinked {
            let part = 1 + usize::from(seat.0 / 32);
            parts.resize(part + 1, 0);
            parts[part] |= 1 << (seat.0 % 32);
        }
        let note =
            |(part, bits): (u64, u32)| Epoch(FIRST_NOTE | epoch.0 << 40 | part << 32 | u64::from(bits));
        (0..).zip(parts).filter(|(_, bits)| *bits != 0).map(note).collect()
    }
}

impl Report {
    /// The epochs that cannot count on its author: `unable` without its notes.
    pub fn unable_epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.unable.iter().filter(|it| it.0 < FIRST_NOTE)
    }

    /// What its notes say of this epoch. A liar's may name seats that do not exist.
    pub fn troubles(&self, epoch: Epoch) -> Troubles {
        let mut troubles = Troubles::default();
        for note in self.unable.iter().filter(|it| it.0 >> 40 == FIRST_NOTE >> 40 | epoch.0) {
            let (part, bits) = (u16::from((note.0 >> 32) as u8), note.0 as u32);
            if part == 0 {
                (troubles.lacks_share, troubles.has_ledger_fault) =
                    (bits & NO_SHARE != 0, bits & LEDGER != 0);
            } else {
                let seats = (0..32).filter(|bit| bits >> bit & 1 == 1);
                troubles.unlinked.extend(seats.map(|bit| MemberIndex(32 * (part - 1) + bit)));
            }
        }
        troubles
    }
}
