//! Made-up blocks, for tests that need no log.

use std::sync::Arc;

use federation::{
    accounts::Accounts,
    genesis::{BalancesFile, Charter},
    *,
};
use follower::Update;
use threshold::Secret;

/// A state with these balances. Each block's time is its position, in seconds.
pub fn state(position: u64, balances: &[(Key, u64)]) -> Arc<State> {
    let [identity, encryption, custodian] = [(); 3].map(|()| Secret::generate(&mut rand::thread_rng()));
    let charter = Charter {
        rules: RULES,
        network: bitcoin::Network::Regtest,
        params: Params::default(),
        balances: None,
        replicas: Vec::new(),
        committee: Committee::new(
            vec![Card::new("s1", "s1:1", &identity, &encryption, &custodian)],
            None,
            None,
        ),
    };
    let balances = balances.iter().map(|&(account, sats)| (account, Amount::from_sat(sats)));
    let (file, bytes) = BalancesFile::encode("", balances.collect()).unwrap();
    let opening = Accounts::opening(&file, &bytes[..]).unwrap();
    let mut state = State::new(&Genesis { id: Digest([0; 32]), charter }, opening);
    for block in 1..=position {
        state.apply(&[block as u8; 32], Timestamp(block * 1_000), 0, &[]);
    }
    Arc::new(state)
}

/// A confirmed block that causes these events, and leaves these balances.
pub fn update(position: u64, balances: &[(Key, u64)], events: Vec<Event>) -> Update {
    let (state, hash) = (state(position, balances), [position as u8; 32]);
    Update { state, hash, events, timings: Vec::new(), caught_up: true, synced: None, confirmed: true }
}
