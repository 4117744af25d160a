//! The files that operators are handed: genesis, opening balances, cards, motions, approvals and requests.

use std::fs;

use federation::{
    Committee, Genesis, Height, Key, State,
    accounts::Accounts,
    genesis::{BalancesFile, Charter, Replica},
    governance::Action,
};
use keys::CustodianKey;
use operator::motion::{Approval, Proposal};
use sha2::{Digest, Sha256};

use crate::{
    fixtures::{STAGES, file, params, rng, tagged},
    world::sats,
};

pub fn seeds() -> Vec<Vec<u8>> {
    let world = &STAGES[0];
    let cards: Vec<_> = world.members[..4].iter().map(|member| member.card.clone()).collect();
    let (balances, list) =
        BalancesFile::encode("b", vec![(Key([1; 32]), sats(5)), (Key([2; 32]), sats(7))]).unwrap();
    let replica = Replica {
        name: "b1".into(),
        key: [1; 32],
        peer_address: "p:1".into(),
        client_address: "c:1".into(),
        provider: None,
    };
    let charter = Charter {
        rules: federation::RULES,
        network: bitcoin::Network::Regtest,
        params: params(),
        balances: Some(balances),
        replicas: vec![replica],
        committee: Committee::new(cards[..1].to_vec(), None, None),
    };
    let mut seeds =
        vec![tagged(0, charter.to_toml()), tagged(1, list), tagged(2, toml::to_string(&cards[0]).unwrap())];
    let release = Action::Release(vec![(Default::default(), world.account())]);
    let custodian =
        operator::custodian::Custodian::File(CustodianKey(threshold::Secret::generate(&mut rng())));
    let disburse = Action::Disburse { account: world.account(), amount: sats(1) };
    for action in
        [world.rotation(1..3), Action::Abort, Action::Resume { height: Height(3) }, release, disburse]
    {
        let proposal = Proposal::of(&world.state, world.motion(action));
        seeds.push(tagged(3, toml::to_string(&proposal).unwrap()));
        seeds.push(tagged(4, toml::to_string(&proposal.approve(&custodian).unwrap()).unwrap()));
    }
    seeds.push(tagged(6, format!("I{}=", "A".repeat(86))));
    seeds.push(tagged(5, toml::to_string(&super::api::request()).unwrap()));
    seeds
}

pub fn run(input: &[u8]) {
    let [tag @ 0..=6, bytes @ ..] = input else { return };
    let (file, state) = (file(bytes), &STAGES[0].state);
    match tag {
        0 => drop(operator::genesis::read(file.path()).map(|genesis| found(&genesis))),
        1 => balances(&fs::read(file).unwrap()),
        2 => drop(operator::card::read(file.path())),
        3 => {
            let Ok(proposal) = Proposal::read(file.path(), state.id()) else { return };
            drop((proposal.to_string(), state.check_motion(&proposal.motion)));
        }
        4 => drop(Approval::read(file.path(), state.id())),
        6 => {
            let (text, custodian) =
                (String::from_utf8_lossy(bytes), state.newest_ceremony().committee.members[0].custodian);
            drop(operator::custodian::read_key(&text));
            assert!(operator::custodian::read_signature(&text, &custodian, state.id()).is_err());
        }
        _ => drop(client::api::SignedRequest::read(file.path())),
    }
}

/// Whatever parameters pass the check must also run.
fn found(genesis: &Genesis) {
    let mut state = State::new(genesis, Accounts::default());
    state.apply(&[0; 32], STAGES[0].now, 0, []);
    assert!(state.books().is_balanced());
}

/// The genesis file's author chooses the hash too, so it is made to fit.
fn balances(bytes: &[u8]) {
    let amounts = bytes.chunks_exact(40).map(|line| u64::from_be_bytes(*line.last_chunk().unwrap()));
    let expected = BalancesFile {
        file: "b".into(),
        sha256: federation::Digest(Sha256::digest(bytes).into()),
        accounts: bytes.len().div_ceil(40) as u64,
        total: sats(amounts.fold(0, u64::wrapping_add)),
    };
    let Ok(accounts) = Accounts::opening(&expected, bytes) else { return };
    for line in bytes.chunks_exact(40) {
        let balance = accounts.balance(&Key(*line.first_chunk().unwrap()));
        assert_eq!(balance, Some(sats(u64::from_be_bytes(*line.last_chunk().unwrap()))));
    }
}
