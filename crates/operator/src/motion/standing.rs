//! How a motion's vote stands. Every command asks here, so none calls a motion void that was carried, or still can be.

use client::words::date;
use federation::governance::{Action, MAX_MOTION_LIFETIME_MS, Motion};
use federation::{Rules, State};

/// The first rules whose state remembers every carried motion.
const REMEMBERING_RULES: Rules = Rules(3);

/// How a motion's vote stands.
#[derive(Debug, PartialEq, Eq)]
pub enum Standing {
    /// Approvals would count.
    Open,
    /// It has taken effect.
    Carried,
    /// It cannot be carried now, for this reason, which may pass.
    Blocked(String),
    /// It can never be carried, for this reason.
    Void(String),
}

impl Standing {
    /// A carried motion no longer applies, so that is asked first.
    pub fn of(state: &State, motion: &Motion) -> Self {
        let id = motion.id();
        let may_be_forgotten = state.volumes().zip(state.volumes().skip(1)).any(|(volume, next)| {
            volume.rules.0 < REMEMBERING_RULES.0 && motion.expires <= next.opened + MAX_MOTION_LIFETIME_MS
        });
        let has_amended = matches!(&motion.action, Action::Amend(it) if state.was_amended_by(it));
        if state.is_carried(&id) || may_be_forgotten && has_amended {
            return Self::Carried;
        }
        let objection = match state.check_motion(motion) {
            Err(objection) if state.is_final(&objection) => objection.to_string(),
            _ if state.is_closed(&id) => "the motion is stale: its vote is closed".into(),
            Err(objection) => return Self::Blocked(objection.to_string()),
            Ok(()) => return Self::Open,
        };
        let leaves_a_trace = matches!(motion.action, Action::Rotate { .. } | Action::Amend(_));
        Self::Void(match may_be_forgotten && !leaves_a_trace {
            true => format!(
                "{objection}, unless it passed before the upgrade to rules 3, which `/v1/events` would show"
            ),
            false => objection,
        })
    }
}

/// What to tell a custodian whose motion is blocked.
pub(super) fn not_now(motion: &Motion, objection: impl std::fmt::Display) -> String {
    format!(
        "{objection}. If that changes before {}, anyone can still carry this motion with its approvals. \
         So hand them in again then, and make no second motion for the same purpose",
        date(motion.expires)
    )
}
