//! Why an epoch cannot count on a member, and who has no link to it. It is for operators, and no rule reads it.
//!
//! It travels as **notes** in a report's `unable`. Those are numbers that no epoch reaches, so a reader that looks there for an
//! epoch passes them over. A note is 2^62 + epoch × 2^40 + part × 2^32 + 32 bits.

use std::collections::BTreeSet;

use super::Report;
use crate::{Epoch, MemberIndex, PlanNumber, Timestamp};

/// The room for notes in one report.
pub const MAX_NOTES: usize = 64;
const FIRST_NOTE: u64 = 1 << 62;
/// The last two parts of epoch 0 have no seats. They hold when the author's node took payouts, and the author's delays.
const TAKEN: u64 = FIRST_NOTE | 254 << 32;
const DELAYS: u64 = FIRST_NOTE | 255 << 32;
/// Such a note has the last bits of the time, and above them those of the payout's number.
const TIME_BITS: u64 = 20;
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

    /// How many milliseconds its author's Bitcoin node and disk have lately taken, each if that is slow, and otherwise 0.
    pub fn delays(&self) -> [u16; 2] {
        let note = self.unable.iter().find(|it| it.0 >> 32 == DELAYS >> 32);
        note.map_or([0; 2], |it| [it.0 as u16, (it.0 >> 16) as u16])
    }

    /// When its author's node took this payout, if it says. That must have been within minutes of `now`.
    pub fn taken_at(&self, payout: PlanNumber, now: Timestamp) -> Option<Timestamp> {
        let wanted = taken_note(payout, now) >> TIME_BITS;
        let note = self.unable.iter().find(|it| it.0 >> TIME_BITS == wanted)?;
        let ahead_ms = (note.0.wrapping_sub(now.0) << (64 - TIME_BITS)).cast_signed() >> (64 - TIME_BITS);
        Some(Timestamp(now.0.saturating_add_signed(ahead_ms)))
    }

    /// Adds what those two read, as far as there is room for notes.
    pub fn add_timing(
        &mut self,
        [ledger_ms, disk_ms]: [u16; 2],
        taken: impl Iterator<Item = (PlanNumber, Timestamp)>,
    ) {
        let delays =
            Some(DELAYS | u64::from(disk_ms) << 16 | u64::from(ledger_ms)).filter(|it| *it != DELAYS);
        let notes = delays.into_iter().chain(taken.map(|(payout, at)| taken_note(payout, at)));
        let end = self.unable.iter().take_while(|it| it.0 < 2 * FIRST_NOTE).count();
        self.unable.splice(end..end, notes.map(Epoch).take(MAX_NOTES.saturating_sub(end)));
    }

    /// Whether its author cannot sign for this epoch. One whose Bitcoin node falls behind by answering slowly still does.
    pub fn cannot_sign(&self, epoch: Epoch) -> bool {
        let is_only_slow = |it: Troubles| it.has_ledger_fault && !it.lacks_share && self.delays()[0] > 0;
        self.unable.contains(&epoch) && !is_only_slow(self.troubles(epoch))
    }

    /// What its notes say of this epoch. A liar's may name seats that do not exist.
    pub fn troubles(&self, epoch: Epoch) -> Troubles {
        let mut troubles = Troubles::default();
        for note in self.unable.iter().filter(|it| it.0 >> 40 == FIRST_NOTE >> 40 | epoch.0) {
            let (part, bits) = (u16::from((note.0 >> 32) as u8), note.0 as u32);
            if part == 0 {
                (troubles.lacks_share, troubles.has_ledger_fault) =
                    (bits & NO_SHARE != 0, bits & LEDGER != 0);
            } else if part < 254 {
                let seats = (0..32).filter(|bit| bits >> bit & 1 == 1);
                troubles.unlinked.extend(seats.map(|bit| MemberIndex(32 * (part - 1) + bit)));
            }
        }
        troubles
    }
}

fn taken_note(payout: PlanNumber, at: Timestamp) -> u64 {
    TAKEN | u64::from((payout.0 << TIME_BITS | (at.0 % (1 << TIME_BITS))) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_on_timing_read_back_and_disturb_no_other() {
        let troubles =
            Troubles { has_ledger_fault: true, unlinked: [MemberIndex(40)].into(), ..Troubles::default() };
        let mut report: Report = postcard::from_bytes(&[0; 200]).unwrap();
        report.unable = [vec![Epoch(0)], troubles.notes(Epoch(0)), vec![Epoch(1 << 63)]].concat();
        assert!(report.cannot_sign(Epoch(0)));
        // The low bits of the time wrap around here.
        let (at, payout) = (Timestamp((1_800_000 << TIME_BITS) - 5), PlanNumber(70_000));
        report.add_timing([2_000, 300], (0..100).map(|later| (payout + later, at)));
        assert_eq!((report.delays(), report.troubles(Epoch(0))), ([2_000, 300], troubles));
        assert_eq!((report.unable.len(), report.names().count()), (MAX_NOTES + 1, 1));
        for now in [Timestamp(at.0 - 900), at + 900] {
            assert_eq!([payout, PlanNumber(69_999)].map(|it| report.taken_at(it, now)), [Some(at), None]);
        }
        assert!(!report.cannot_sign(Epoch(0)), "a node that only answers slowly stops no signature");
    }
}
