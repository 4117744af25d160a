//! States and files that several targets start from. They are the same in every run, so a crash can be replayed.

use std::{fs, path::PathBuf, sync::LazyLock};

use federation::{
    Params, Request, Statement,
    terms::{Control, Orders, Policy, Terms},
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::{Serialize, de::DeserializeOwned};
use tokio::runtime::{Builder, Runtime};

use crate::world::{BTC, World, sats};

pub static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());

/// A federation at each stage of a rotation, with the honest entries that come next in its outbox.
pub static STAGES: LazyLock<Vec<World>> = LazyLock::new(|| {
    let mut world = World::funded(params(), &[BTC, 900_000, 150_000, 150_000, 150_000, 20_000, 400]);
    let mut stages = Vec::new();
    let mut keep = |world: &mut World| {
        stages.push(world.clone());
        world.step();
    };
    let request = world.request(50_000);
    world.post(&request);
    world.pay(&world.address(0), &[30_000], None);
    keep(&mut world);
    (0..2).for_each(|_| world.mine());
    world.post_reports();
    keep(&mut world);
    world.post_chunks();
    keep(&mut world);
    let motion = world.motion(world.rotation(1..5));
    world.custodian_says(0, Statement::Propose(motion.clone()));
    (1..3).for_each(|custodian| world.custodian_says(custodian, Statement::Approve(motion.id())));
    keep(&mut world);
    for duty in [World::deal, World::give_verdict, World::prove] {
        (0..4).for_each(|seat| duty(&mut world, federation::MemberIndex(seat), usize::from(seat) + 1));
        keep(&mut world);
    }
    world.prove_key();
    keep(&mut world);
    world.advance(1);
    keep(&mut world);
    stages
});

/// A payment with terms, and each control, for the first stage.
pub fn with_terms() -> Vec<Request> {
    let request = Request { max_fee: Some(sats(9_000)), ..STAGES[0].clone().request(50_000) };
    let policy = Policy { delay_s: 2, daily_limit: sats(80_000), ..Policy::of_own_key(request.account) };
    let orders = Orders { first: 3, last: 300 };
    let controls =
        [Control::Policy(policy), Control::Freeze, Control::Cancel(request.id), Control::CloseOrders(orders)];
    let controls = controls.map(|control| Request {
        id: request.id.kept_for(&request.account),
        amount: sats(0),
        script: Default::default(),
        terms: Some(Terms { control: Some(control), ..Terms::default() }.into()),
        ..request.clone()
    });
    let terms =
        Terms { order: Some(7), includes_fee: true, signers: vec![request.account], ..Terms::default() };
    controls.into_iter().chain([Request { terms: Some(terms.into()), ..request }]).collect()
}

/// Short enough that one input can hold several handovers.
pub fn params() -> Params {
    Params {
        confirmation_depth: 2,
        grace_blocks: 2,
        pool_coins: 20,
        phase_deadline_ms: 1_000,
        request_lifetime_s: 30,
        snapshot_interval: 50,
        ..Params::default()
    }
}

pub fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// An input for a target whose first byte picks a decoder.
pub fn tagged(tag: u8, bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&[tag], bytes.as_ref()].concat()
}

/// A file with these contents, for decoders that take a path.
pub fn file(bytes: &[u8]) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new_in(scratch()).unwrap();
    fs::write(&file, bytes).unwrap();
    file
}

/// In memory if possible, as some decoders sync what they open.
pub fn scratch() -> PathBuf {
    Some(PathBuf::from("/dev/shm")).filter(|folder| folder.is_dir()).unwrap_or_else(std::env::temp_dir)
}
