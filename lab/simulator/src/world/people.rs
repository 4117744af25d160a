//! Operators' and depositors' keys, and the genesis file that is made from them.

use bitcoin::Network;
use federation::{
    Amount, Card, Committee, Digest, Genesis, Height, Key, Request, RequestId,
    accounts::Accounts,
    genesis::{BalancesFile, Charter, Replica},
};
use harness::{Depositors, load::Schedule};
use rand::{CryptoRng, Rng};
use std::{collections::BTreeMap, sync::Arc};
use threshold::Secret;

use crate::{
    scenario::{Lineup, Member, Scenario, name},
    time::Time,
    world::theft::{OWN, Theft},
};

const DEPOSITORS: u64 = 10;

const OPENING_BALANCE: Amount = Amount::from_sat(5_000_000);

pub(crate) struct People {
    pub operators: Vec<Operator>,
    pub depositors: Depositors,
    pub is_funded: bool,
    pub schedule: Option<Schedule>,
    pub orders: usize,
    /// The ledger's tip when the last order was carried out.
    pub last_order_tip: Height,
    /// The requests that the log has not decided, each with its entry and when it was last sent.
    pub undecided: BTreeMap<RequestId, (Request, Vec<u8>, Time)>,
    /// The openings among them, each with what will be paid to its address, and whether under any key.
    pub openings: Vec<(Request, Amount, bool)>,
    /// Custodians put no motion before this.
    pub next_vote: Time,
    /// When operators last saw no need to pay into the reserve, or had just done so.
    pub content_at: Time,
    /// While honest operators want a pause: how many epochs had retired when they began to.
    pub pausing_since: Option<usize>,
    /// Every vote on a pause that has been signed.
    pub pause_votes: Vec<Vec<u8>>,
    pub theft: Option<Theft>,
}

/// One member's keys, and its newest card.
pub(crate) struct Operator {
    pub card: Card,
    pub identity: Arc<Secret>,
    /// The key file, which only grows.
    pub encryption: Vec<Arc<Secret>>,
    pub custodian: Secret,
}

impl Operator {
    pub fn new(member: Member, rng: &mut (impl Rng + CryptoRng)) -> Self {
        let [identity, encryption, custodian] = [(); 3].map(|()| Secret::generate(rng));
        let card = Card::new(&name(member), "host:1", &identity, &encryption, &custodian);
        Self { card, identity: Arc::new(identity), encryption: vec![Arc::new(encryption)], custodian }
    }

    pub fn renew_card(&mut self, rng: &mut (impl Rng + CryptoRng)) {
        let encryption = Secret::generate(rng);
        self.card = Card::new(&self.card.name, "host:1", &self.identity, &encryption, &self.custodian);
        self.encryption.push(Arc::new(encryption));
    }
}

impl People {
    pub fn new(scenario: &Scenario, rng: &mut (impl Rng + CryptoRng)) -> Self {
        let operators = (0..scenario.signers()).map(|member| Operator::new(member, rng)).collect();
        let depositors = Depositors { seed: Digest(*Secret::generate(rng).to_bytes()), count: DEPOSITORS };
        Self {
            operators,
            depositors,
            theft: scenario.has_a_thief.then(|| Theft::new(depositors, scenario.seed)),
            is_funded: false,
            schedule: None,
            orders: 0,
            last_order_tip: Height(0),
            undecided: BTreeMap::new(),
            openings: Vec::new(),
            next_vote: Time::ZERO,
            content_at: Time::ZERO,
            pausing_since: None,
            pause_votes: Vec::new(),
        }
    }

    /// The genesis file, and the opening balances.
    pub fn found(&self, scenario: &Scenario) -> (Genesis, Accounts) {
        let accounts = DEPOSITORS + u64::from(scenario.is_greedy);
        let balances = (0..accounts).map(|index| (self.depositors.account(index), OPENING_BALANCE));
        let opener = scenario.has_addresses.then(|| (self.opener().public().into(), OPENING_BALANCE));
        let balances =
            balances.chain(opener).chain(self.theft.iter().map(|it| (it.key(OWN), OPENING_BALANCE)));
        let (balances, file) =
            BalancesFile::encode("balances", balances.collect()).expect("they are distinct");
        let opening = Accounts::opening(&balances, &file[..]).expect("it was just encoded");
        let replica = Replica {
            name: "b1".into(),
            key: [1; 32],
            peer_address: "b1:1".into(),
            client_address: "b1:2".into(),
            provider: None,
        };
        let charter = Charter {
            rules: federation::RULES,
            network: Network::Regtest,
            params: scenario.params.clone(),
            balances: Some(balances),
            replicas: vec![replica],
            committee: self.committee(&scenario.committees[0]),
        };
        (Genesis::parse(&charter.to_toml()).expect("a scenario is valid"), opening)
    }

    /// The depositor after those that the load uses.
    pub fn greedy_account(&self) -> Secret {
        self.depositors.secret(DEPOSITORS)
    }

    /// The account that pays for every numbered address.
    pub fn opener(&self) -> Secret {
        self.depositors.secret(3 * DEPOSITORS)
    }

    pub fn member(&self, identity: &Key) -> Member {
        self.operators.iter().position(|it| it.card.identity == *identity).expect("all cards are ours")
    }

    pub fn committee(&self, lineup: &Lineup) -> Committee {
        let cards = lineup.members.iter().map(|member| self.operators[*member].card.clone());
        let usual = Committee::new(cards.collect(), Some(lineup.threshold as u16), None);
        if lineup.lenient { usual } else { Committee { min_ready: harness::with_margin(&usual), ..usual } }
    }
}
