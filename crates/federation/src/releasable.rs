//! Which held deposits the custodians could release.

use std::{cell::OnceCell, collections::BTreeSet};

use bitcoin::Txid;

use crate::{
    State,
    deposits::{Held, Place},
};

/// The held deposits that can be released in one state. The first question may take a pass over the vault, so ask one of
/// these about all deposits.
pub struct Releasable<'a> {
    state: &'a State,
    /// The transactions that have an output under a retired key.
    unswept: OnceCell<BTreeSet<Txid>>,
}

impl State {
    /// The held deposits that the custodians could release now.
    pub fn releasable(&self) -> Releasable<'_> {
        Releasable { state: self, unswept: OnceCell::new() }
    }
}

impl Releasable<'_> {
    /// Whether this deposit is seasoned, and its money is ours to spend.
    pub fn contains(&self, held: &Held) -> bool {
        let state = self.state;
        let Some(epoch) = state.epoch_of(held.key).map(|record| record.epoch) else { return false };
        let is_ours = || match held.place {
            Place::Apart => {
                epoch == state.active_epoch() && !state.vault.is_orphan(&held.deposit.outpoint.txid)
            }
            Place::Moving | Place::Lost => false,
            Place::Vault(txid) => {
                // No epoch waits for a move or its trail, so those can reach a key that former members can sign for.
                let may_be_frozen = state.is_retired(epoch) || held.carriers().nth(1).is_some();
                !(state.vault.is_orphan(&txid)
                    || may_be_frozen && held.carriers().any(|it| self.unswept().contains(&it)))
            }
        };
        // While halted, nobody knows yet which coins the ledger has lost.
        !state.is_halted() && held.is_mature(state.settled_height()) && is_ours()
    }

    fn unswept(&self) -> &BTreeSet<Txid> {
        let all = || self.state.coins_under(State::is_retired).map(|coin| coin.outpoint.txid).collect();
        self.unswept.get_or_init(all)
    }
}
