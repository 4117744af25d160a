//! No request is accepted during a pause, and what is left of the outflow limit follows from the withdrawals.

use bitcoin::Amount;
use federation::{Event, Params, State, Uptime};

use crate::failure::{Check, require};

/// How the brake stood before a block.
pub(super) struct Brake {
    is_paused: bool,
    left: Option<Amount>,
    uptime: Uptime,
}

impl Brake {
    pub fn of(state: &State) -> Self {
        Self { is_paused: state.is_paused(), left: state.outflow_left(), uptime: state.uptime() }
    }

    /// Checks the block that was applied under `params`, caused these events, and gave the state `after`.
    pub fn check(mut self, params: &Params, events: &[Event], after: &State) -> Check {
        let mut withdrawn = Amount::ZERO;
        for event in events {
            match event {
                Event::Paused { .. } | Event::Unpaused { .. } => {
                    self.is_paused = matches!(event, Event::Paused { .. })
                }
                Event::Accepted { request, .. } | Event::Transferred { request, .. } if self.is_paused => {
                    return Err(format!("request {} is accepted during a pause", request.id));
                }
                Event::Accepted { request, fee, .. } => withdrawn += request.paid(*fee),
                _ => {}
            }
        }
        let Some(left) = self.left else { return Ok(()) };
        let limit = params.outflow_limit;
        let flow = u128::from(limit.to_sat()) * u128::from(after.uptime().since(self.uptime));
        let refill = Amount::from_sat(flow.div_ceil(u128::from(params.outflow_window_s) * 1_000) as u64);
        // An amendment of the limit changes what is left.
        let kept = after.outflow_left().filter(|_| after.params() == params).unwrap_or_default();
        require(withdrawn + kept <= limit.min(left + refill), || {
            "withdrawals exceed the outflow limit".into()
        })
    }
}
