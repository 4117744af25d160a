//! Any history of deposits, requests, blocks, reorganisations, votes and rotations, with one member that signs
//! whatever it likes. `World` checks after every block that the books balance, that no coin is spent twice, and that
//! payouts are valid and in order. A copy restored from a snapshot must end in the same bytes.

use std::{collections::BTreeSet, sync::LazyLock};

use arbitrary::{Arbitrary, Unstructured};
use bitcoin::{ScriptBuf, Transaction, Txid};
use federation::{
    FeeRate, Height, Key, MemberIndex, Request, RequestId, Statement, Timestamp, governance::Action,
    settlement::Memo,
};
use rand::Rng;

use crate::{
    fixtures::{decode, params, rng},
    world::{BTC, World, recipient, sats},
};

const MAX_STEPS: usize = 80;
/// Every committee has four members or more, so it can bear this one.
const LIAR: usize = 3;

static VAULTS: LazyLock<[World; 3]> = LazyLock::new(|| {
    [&[150_000; 30][..], &[BTC, 5_000, 400], &[9_000]].map(|coins| World::funded(params(), coins))
});

#[derive(Arbitrary, Debug)]
enum Step {
    Deposit { key: u8, amount: Size, count: u8, memo: u8 },
    Withdraw { amount: Size },
    OddRequest { amount: u64, age_ms: i16, id: u8, script: Vec<u8> },
    Blocks(u8),
    MineUnseen,
    Reorganise { depth: u8, keep: u8 },
    Market(u16),
    Wait { quarters: u8 },
    Toggle { member: u8 },
    StopSigning { epoch: u8 },
    Rotate { first: u8, larger: bool },
    PlayPhase,
    FinishCeremony,
    Abort,
    Resume { back: u8 },
    Release(u8),
    Pass(u8),
    Lie { basis: u8, changes: Vec<(u16, u8)> },
    Disburse { amount: Size },
}

/// Spread evenly over orders of magnitude, up to 22 coins.
#[derive(Arbitrary, Debug)]
struct Size(u16, u8);

impl Size {
    fn sats(&self) -> u64 {
        u64::from(self.0) << (self.1 % 16)
    }
}

/// Any bytes are a history. The last one failed under earlier rules.
pub fn seeds() -> Vec<Vec<u8>> {
    let rng = &mut rng();
    let random = (0..32).map(|_| (0..600).map(|_| rng.r#gen()).collect());
    random.chain([include_bytes!("../../inputs/child-of-a-lost-parent").to_vec()]).collect()
}

pub fn run(input: &[u8]) {
    let [vault, input @ ..] = input else { return };
    let (mut world, mut input) = (VAULTS[usize::from(*vault) % 3].clone(), Unstructured::new(input));
    for count in 0..MAX_STEPS {
        let Some(step) = Step::arbitrary(&mut input).ok().filter(|_| !input.is_empty()) else { break };
        if count == usize::from(*vault) / 8 {
            world.twin = Some(world.state.restore(&world.state.snapshot()).unwrap());
        }
        play(&mut world, step);
    }
    world.step();
    assert!(world.state.recount());
    assert!(world.twin.is_none_or(|twin| twin.snapshot() == world.state.snapshot()), "the copies differ");
}

fn pick<T>(choices: impl Iterator<Item = T>, index: u8) -> Option<T> {
    let mut choices: Vec<T> = choices.collect();
    let index = usize::from(index).checked_rem(choices.len())?;
    Some(choices.swap_remove(index))
}

fn play(world: &mut World, step: Step) -> Option<()> {
    let is_rotating = world.state.running_ceremony().is_some();
    match step {
        Step::Deposit { key, amount, count, memo } => {
            let watched = world.state.watched_keys().map(|watched| watched.key.script());
            let script = pick(watched.chain(world.foreseen_address()), key)?;
            let accounts = [world.account(), Key([memo; 32])].map(|account| Some(Memo::Account(account)));
            let memo = pick(accounts.into_iter().chain([Some(Memo::Reserve), None]), memo)?;
            world.pay(&script, &vec![amount.sats(); usize::from(count % 8) + 1], memo);
        }
        Step::Withdraw { amount } => {
            let request = world.request(amount.sats());
            world.ask(&request);
        }
        Step::OddRequest { amount, age_ms, id, mut script } => {
            script.truncate(42);
            let script = pick([ScriptBuf::from(script), recipient(), world.address(0)].into_iter(), id)?;
            let id = RequestId::new(Timestamp(world.now.0.saturating_add_signed(age_ms.into())), [id; 10]);
            world.post(&Request {
                account: world.account(),
                id,
                amount: sats(amount),
                max_fee: None,
                script,
                terms: None,
            });
        }
        Step::Blocks(count) => {
            for _ in 0..=count % 3 {
                mine(world);
                world.report();
            }
        }
        Step::MineUnseen => mine(world),
        Step::Reorganise { depth, keep } => {
            let depth = usize::from(depth % 4) + 1;
            // The first blocks hold the vault.
            let mut lost = (world.chain.len() > depth).then(|| world.reorganise(depth))?;
            lost.truncate(keep.into());
            (0..depth).for_each(|_| world.mine_these(Vec::new()));
            world.mine_these(lost);
        }
        Step::Market(rate) => world.market = FeeRate::per_kvb(u64::from(rate) * 16),
        Step::Wait { quarters } => drop(world.step_by(250 * u64::from(quarters))),
        Step::Toggle { member } => world.members[usize::from(member) % 8].up ^= true,
        Step::StopSigning { epoch } => {
            let epoch = pick(world.state.epochs().map(|record| record.epoch), epoch)?;
            if !world.unsigned.remove(&epoch) {
                world.unsigned.insert(epoch);
            }
        }
        Step::Rotate { first, larger } => {
            let first = usize::from(first % 6);
            world.vote(world.rotation(first..first + 4 + usize::from(larger)));
        }
        Step::PlayPhase => is_rotating.then(|| world.play_phase())?,
        Step::FinishCeremony => world.finish_ceremony(),
        Step::Abort => world.vote(Action::Abort),
        Step::Resume { back } => {
            let height = Height(world.state.settled_height().0.saturating_sub((back % 6).into()));
            world.vote(Action::Resume { height });
        }
        Step::Release(index) => {
            let deposit = pick(world.state.held_deposits().map(|held| held.deposit.outpoint), index)?;
            world.vote(Action::Release(vec![(deposit, world.account())]));
        }
        Step::Pass(index) => {
            let txid = pick(world.state.vault().flights().map(|flight| flight.planned.txid), index)?;
            world.vote(Action::Pass { txid });
        }
        Step::Disburse { amount } => {
            world.vote(Action::Disburse { account: world.account(), amount: sats(amount.sats()) })
        }
        Step::Lie { basis, changes } => lie(world, basis, &changes)?,
    }
    None
}

/// No ledger mines a transaction before its parents. `World::mine` would, once a reorganisation has lost one for good.
fn mine(world: &mut World) {
    let mempool = world.mempool.clone();
    world.mine();
    let mut chosen = world.chain.pop().expect("it was just mined").txdata;
    let ours: BTreeSet<Txid> = world.planned().map(|planned| planned.txid).collect();
    let mut mined: BTreeSet<Txid> =
        world.chain.iter().flat_map(|block| &block.txdata).map(Transaction::compute_txid).collect();
    // Other people's transactions spend coins that the world knows nothing of.
    chosen.retain(|transaction| {
        let txid = transaction.compute_txid();
        let has_parents = transaction.input.iter().all(|input| mined.contains(&input.previous_output.txid));
        (has_parents || !ours.contains(&txid)) && mined.insert(txid)
    });
    world.mempool = mempool.into_iter().filter(|(waiting, ..)| !chosen.contains(waiting)).collect();
    world.mine_these(chosen);
}

/// The liar changes some bytes of what it could honestly say, and signs the result.
fn lie(world: &mut World, basis: u8, changes: &[(u16, u8)]) -> Option<()> {
    let (honest, ceremony) = (world.outbox.len(), world.ceremony());
    let seat = ceremony.committee.member(&world.members[LIAR].card.identity).unwrap_or(MemberIndex(0));
    match basis % 5 {
        0 => world.say(LIAR, Statement::Report(world.honest_report())),
        1 => world.deal(seat, LIAR),
        2 => {
            let findings = ceremony.findings_of(seat);
            world.say(LIAR, Statement::Verdict { ceremony: ceremony.id, findings, complaints: Vec::new() });
        }
        3 => ceremony.dealings.contains_key(&seat).then(|| world.escrow(seat, LIAR))?,
        _ => world.say(LIAR, Statement::Propose(world.motion(world.rotation(0..1)))),
    }
    let mut body = world.outbox.drain(honest..).next()?.split_off(1 + 32 + 64);
    for (place, byte) in changes {
        let place = usize::from(*place) % body.len();
        body[place] = *byte;
    }
    match decode(&body)? {
        vote @ (Statement::Propose(_) | Statement::Approve(_)) => world.custodian_says(LIAR, vote),
        statement => world.say(LIAR, statement),
    }
    world.step();
    None
}
