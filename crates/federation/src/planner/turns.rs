//! When answers for a payout may be given, and when the signers will be ready for another.
//!
//! Signatures reach the log several turns after they were made, so waiting for them would leave the signers idle. Closing
//! batches by a fixed clock builds a queue whenever a turn outlasts it. So each payout's signatures say where the signers'
//! queue then stood, and we add a usual turn for each payout since. An error thus lasts only until the next signatures.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CeremonyId, EarlyList, MemberSet, PlanNumber, Planned, State, Uptime};

/// No longer span is believed.
const MAX_MS: u64 = 5_000;
/// A payout that takes this long has met liars or faults, which no measure of turns foretells.
const TROUBLE_MS: u64 = 1_000;

/// What a member has measured of a payout. Only speed depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// From when its log showed the payout, until it had the signatures.
    pub total_ms: u16,
    /// From the signatures of the payout before until the last answer that waited for those, or 0 if it found no queue.
    pub turn_ms: u16,
    /// How long its Bitcoin node took over the payout.
    pub verdict_ms: u16,
    /// Which of the key's [lists](State::early_lists) suits the members that it now finds late.
    pub list: u8,
    /// When its Bitcoin node said that it had the payout, by its own clock, or else 0. It is for operators, and no rule reads it.
    pub taken_at: crate::Timestamp,
}

/// P4: when members may give their answers for a payout. That is fixed as it is planned, since the early members of two lists
/// could be a threshold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cue {
    /// These may at once.
    pub early: MemberSet,
    /// The others may once the ledger has taken the payouts below this number.
    pub turn: PlanNumber,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Turns {
    /// Those of the payouts that are not known to be relayed, each with the ceremony whose members it means.
    #[serde(deserialize_with = "crate::decode_map")]
    cues: OrdMap<PlanNumber, (CeremonyId, Cue)>,
    /// The round trip that the newest payout needs, if it finds no queue.
    trip_ms: u64,
    /// The latest that the last signed payout could have been planned, and been signed no later.
    needed_at: Uptime,
    /// Whether that took so long that batches must go by signatures on the log alone.
    is_troubled: bool,
    /// What the next turns should take.
    turn_ms: u64,
    /// Moving averages of the turns in a queue, and of the time from planning a payout to its signatures on the log.
    queued_ms: u64,
    age_ms: u64,
    /// Until when no withdrawal is accepted that needs parts.
    rest_until: Uptime,
    /// About the last sixteen turns together. One turn is too uneven to set the gateways' pace by.
    sixteen_ms: u64,
    /// When most members had last seen the ledger take a payout.
    pub(crate) relayed_at: Uptime,
}

impl Turns {
    pub(super) fn rests_from_parts(&self, now: Uptime) -> bool {
        now < self.rest_until
    }

    /// The log has taken the signatures of a payout that was planned then.
    fn measured(&mut self, now: Uptime, planned_at: Uptime, timing: Timing) {
        let age_ms = now.since(planned_at);
        let [total_ms, turn_ms, verdict_ms] =
            [timing.total_ms, timing.turn_ms, timing.verdict_ms].map(|ms| MAX_MS.min(ms.into()));
        self.needed_at = planned_at + age_ms.min(total_ms).saturating_sub(self.trip_ms);
        self.is_troubled = total_ms >= TROUBLE_MS;
        self.queued_ms = match turn_ms {
            // A payout that found no queue says only that turns may have become shorter, and are no longer than it took.
            0 => (self.queued_ms * 15 / 16).min(total_ms + verdict_ms),
            _ => (3 * self.queued_ms + turn_ms).div_ceil(4).max(turn_ms / 2),
        };
        self.turn_ms = self.queued_ms.max(verdict_ms);
        self.sixteen_ms =
            (self.sixteen_ms * 15 / 16 + self.turn_ms).clamp(8 * self.turn_ms, 32 * self.turn_ms);
        self.age_ms = (3 * self.age_ms + MAX_MS.min(age_ms)) / 4;
    }

    pub(super) fn usual_ms(&self) -> u64 {
        self.sixteen_ms / 16
    }

    /// Whether a payout of this age should have been signed, so that past turns say nothing of the present.
    pub(super) fn is_overdue(&self, age_ms: u64) -> bool {
        self.is_troubled || age_ms >= self.age_ms * 3 / 2
    }

    /// When to plan a payout behind the unsigned ones, which were planned at these times. Those that came in a rush count as
    /// half a turn each: in a queue every lead has its early answers, and no turn is there and back.
    pub(super) fn due(&self, unsigned: impl Iterator<Item = Uptime>) -> Uptime {
        if self.is_troubled {
            return Uptime(0);
        }
        let next = |(before, needed_at): (Uptime, Uptime), planned_at: Uptime| {
            let turn_ms = planned_at.since(before).clamp(self.turn_ms / 2, self.turn_ms);
            (planned_at, planned_at.max(needed_at + turn_ms))
        };
        unsigned.fold((Uptime(0), self.needed_at), next).1 + self.turn_ms
    }

    /// The same if all of their queue is believed, with the length of a turn and a payout's usual age when it is signed.
    pub(super) fn forecast(&self, unsigned: impl Iterator<Item = Uptime>) -> (Uptime, u64, u64) {
        let last = unsigned.fold(self.needed_at, |before, planned_at| planned_at.max(before + self.turn_ms));
        (last + self.turn_ms, self.turn_ms, self.age_ms)
    }
}

impl State {
    /// For a payout that most members have seen taken, or that earlier rules planned, nobody is early.
    pub fn cue(&self, payout: &Planned) -> Cue {
        let fixed =
            self.turns.cues.get(&payout.number).filter(|(of, _)| *of == self.sharing(payout.signer).id);
        fixed.map_or(Cue { early: MemberSet::default(), turn: payout.turn() }, |(_, cue)| *cue)
    }

    /// The log has taken this payout's signatures. All that come after parts wait while those are signed. So if any did, parts
    /// get only half of the time.
    pub(crate) fn end_turn(&mut self, payout: &Planned, timing: Timing) {
        self.name_list(self.sharing(payout.signer).id, timing.list);
        if payout.part.is_none() {
            self.turns.measured(self.uptime, payout.planned_at, timing);
        } else if self.batched().next().is_some()
            || self
                .vault
                .flights_from(payout.number)
                .any(|it| it.planned.is_payout() && it.planned.part.is_none())
        {
            self.turns.rest_until = self.uptime + MAX_MS.min(self.uptime.since(payout.planned_at));
        }
    }

    pub(super) fn fix_cue(&mut self, payout: &Planned) {
        while let Some((first, _)) = self.turns.cues.get_min().filter(|(it, _)| *it < self.relayed()) {
            self.turns.cues.remove(&{ *first });
        }
        let (ceremony, earlier) = (self.sharing(payout.signer), self.turns.cues.keys().rev());
        let turn = earlier
            .take(self.params.payouts_per_turn as usize - 1)
            .fold(payout.turn(), |turn, it| turn.min(*it));
        let (id, EarlyList { early, trip_ms, .. }) = (ceremony.id, self.early_now(ceremony));
        self.turns.cues.insert(payout.number, (id, Cue { early, turn }));
        self.turns.trip_ms = trip_ms;
    }
}
