//! One log entry, from the replica's admission to the state machine, at any stage of a rotation.
//!
//! The input is `stage ‖ author ‖ entry`. Unless `author` is nobody, the entry is signed anew by that key.

use federation::{Entry, Key, Request, RequestId, Statement, terms::Terms};

use crate::{
    fixtures::{STAGES, decode, with_terms},
    world::{World, sats},
};

const HEADER_BYTES: usize = 1 + 32 + 64;

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (stage, world) in STAGES.iter().enumerate() {
        for entry in &world.outbox {
            let (_, key) = Entry::claim(entry).unwrap();
            let author = authors(world).position(|secret| Key::from(secret.public()) == key).unwrap();
            seeds.extend([author as u8, u8::MAX].map(|author| [&[stage as u8, author], &entry[..]].concat()));
        }
    }
    let (world, depositor) = (&STAGES[0], authors(&STAGES[0]).count() as u8 - 1);
    for request in with_terms() {
        let entry = request.seal(&world.depositor.sign(&request.message(world.state.id()).0));
        seeds.push([&[0, depositor], &entry[..]].concat());
    }
    let (position, accounts) = (world.state.position(), vec![world.account()]);
    let vote = Statement::PauseAccounts { position, accounts, pause: true };
    seeds.push([&[0, 0], &vote.seal(&world.state, &world.members[0].identity)[..]].concat());
    seeds
}

pub fn run(input: &[u8]) {
    let [stage, author, bytes @ ..] = input else { return };
    let world = &STAGES[usize::from(*stage) % STAGES.len()];
    let bytes = resigned(world, *author, bytes).unwrap_or_else(|| bytes.to_vec());
    let admitted = replica::admit(&world.state, &bytes).is_ok();
    let Ok(entry) = Entry::open(&bytes, world.state.id()) else {
        return assert!(!admitted, "junk was admitted");
    };
    let mut state = world.state.clone();
    state.apply(&[0; 32], world.now + 25, 0, [&entry]);
    assert!(state.books().is_balanced());
}

fn authors(world: &World) -> impl Iterator<Item = &threshold::Secret> {
    let members = world.members[..6].iter().flat_map(|member| [&*member.identity, &*member.custodian]);
    members.chain([&*world.depositor])
}

fn resigned(world: &World, author: u8, entry: &[u8]) -> Option<Vec<u8>> {
    let (secret, body) = (authors(world).nth(author.into())?, entry.get(HEADER_BYTES..)?);
    if entry[0] == 1 {
        return Some(decode::<Statement>(body)?.seal(&world.state, secret));
    }
    let body = body.get(size_of::<threshold::Hints>()..)?;
    let (amount, script) = body.get(16..)?.split_first_chunk()?;
    let id: RequestId = decode(&[&[16], &body[..16]].concat())?;
    let amount = sats(u64::from_be_bytes(*amount));
    let (mut max_fee, mut terms, mut script) = (None, None, script);
    if entry[0] == 3 {
        let (bound, rest) = script.split_first_chunk()?;
        let (read, rest) = postcard::take_from_bytes::<Box<Terms>>(rest).ok()?;
        (max_fee, terms, script) = (Some(sats(u64::from_be_bytes(*bound))), Some(read), rest);
    }
    let request = Request {
        account: secret.public().into(),
        id,
        amount,
        max_fee,
        script: script.to_vec().into(),
        terms,
    };
    Some(request.seal(&secret.sign(&request.message(world.state.id()).0)))
}
