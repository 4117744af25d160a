//! A block from a ledger node: its scan for our outputs and their memos, and their classification.

use bitcoin::{Amount, Block, ScriptBuf, consensus};
use federation::{
    AddressNumber, Event, Height, Request,
    addresses::opening_script,
    settlement::{Memo, scan},
};

use crate::{fixtures::STAGES, world::World};

/// Just after an activation, when there are two keys to pay, and one address is open.
fn world() -> World {
    let mut world = STAGES.last().unwrap().clone();
    world.mempool.clear();
    let opening = Request {
        script: opening_script(&world.account()),
        max_fee: Some(Amount::ONE_BTC),
        ..world.request(0)
    };
    assert!(matches!(world.ask(&opening), Some(Event::AddressOpened { .. })));
    world.advance(1);
    world.mempool.clear();
    world
}

fn addresses(world: &World) -> Vec<ScriptBuf> {
    let numbers = Vec::from_iter((0..=world.state.watched().addresses).map(AddressNumber));
    let keys = world.state.watched_keys().flat_map(|watched| watched.key.at_each(&numbers).unwrap());
    keys.map(|key| key.script()).collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let block = |memo| {
        let mut world = world();
        world.pay(&world.address(0), &[50_000, 400], memo);
        world.pay(&world.address(1), &[70_000], memo);
        world.pay(&addresses(&world)[1], &[60_000], memo);
        world.mine();
        consensus::serialize(world.chain.last().unwrap())
    };
    [None, Some(Memo::Reserve), Some(Memo::Account(world().account()))].map(block).into()
}

pub fn run(input: &[u8]) {
    let Ok(block) = consensus::deserialize::<Block>(input) else { return };
    let mut world = world();
    let (_, chunks) = scan(&block, Height(1), &world.state.watchlist(world.state.watched()));
    let outputs = || block.txdata.iter().flat_map(|transaction| &transaction.output);
    let addresses = addresses(&world);
    let ours = outputs().filter(|output| addresses.contains(&output.script_pubkey));
    let found: usize = chunks.iter().map(|chunk| chunk.outputs.len()).sum();
    assert_eq!(ours.count(), found, "P3: an output was missed");
    if found == 0 || !could_be_mined(&block) {
        return;
    }
    world.events.clear();
    block
        .txdata
        .into_iter()
        .for_each(|transaction| world.broadcast(transaction, federation::FeeRate::per_kvb(u64::MAX), None));
    world.settle();
    let is_class = |event: &Event| {
        matches!(
            event,
            Event::DepositCredited { .. } | Event::ReserveFunded { .. } | Event::DepositHeld { .. }
        )
    };
    assert_eq!(world.count(is_class), found, "P3: every output ends in one class");
}

/// The two rules of consensus that the state machine leans on.
fn could_be_mined(block: &Block) -> bool {
    let mut outputs = block.txdata.iter().flat_map(|transaction| &transaction.output);
    let total = outputs.try_fold(Amount::ZERO, |sum, output| sum.checked_add(output.value));
    let txids = std::collections::BTreeSet::from_iter(block.txdata.iter().map(|tx| tx.compute_txid()));
    total.is_some_and(|total| total < Amount::MAX_MONEY) && txids.len() == block.txdata.len()
}
