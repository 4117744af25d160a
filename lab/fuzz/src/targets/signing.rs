//! A whole signer, with a payout to sign, among peers that send it any calls and replies.
//!
//! The seeds are recordings of what it hears from honest peers. Its randomness is fixed, so their nonces and partial
//! signatures still fit when the recording is played again.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, LazyLock},
    time::Duration,
};

use federation::{Key, State};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use signer::{Action, Call, Input, Lane, LinkId, Reply, Signer, Time};

use crate::{
    fixtures::{encode, params},
    world::World,
};

const MEMBERS: u8 = 4;
const MAX_MESSAGES: usize = 128;

static WORLD: LazyLock<World> = LazyLock::new(|| {
    let mut world = World::funded(params(), &[150_000; 20]);
    world.publishes = false;
    world.withdraw(10_000);
    world.step();
    assert!(world.state.vault().flights().any(|flight| flight.planned.is_payout()));
    world
});

/// A message from or to a peer, or a pause.
#[derive(Clone, Serialize, Deserialize)]
enum Message {
    Call(u8, Lane, Call),
    Reply(u8, Lane, Reply),
    Pause { ms: u16 },
}

struct Member {
    signer: Signer,
    rng: ChaCha20Rng,
    now: Time,
    said: Vec<Message>,
    nonces: BTreeSet<Vec<u8>>,
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut members: Vec<_> = (0..MEMBERS).map(Member::new).collect();
    let mut recordings: Vec<_> = (0..MEMBERS).map(|index| vec![index]).collect();
    let mut signed = false;
    for round in 0..12 {
        let mut deliveries = Vec::from_iter((0..MEMBERS).map(|to| (to, Message::Pause { ms: round * 5 })));
        for (from, member) in (0..).zip(&mut members) {
            deliveries.extend(member.said.drain(..).map(|message| match message {
                Message::Call(to, lane, call) => (to, Message::Call(from, lane, call)),
                Message::Reply(to, lane, reply) => (to, Message::Reply(from, lane, reply)),
                Message::Pause { .. } => unreachable!("nobody says that"),
            }));
        }
        for (to, message) in deliveries {
            signed |= matches!(message, Message::Call(.., Call::Signed { .. }));
            recordings[usize::from(to)].extend(encode(&message));
            members[usize::from(to)].hear(message);
        }
    }
    assert!(signed, "the recordings end before the payout is signed");
    recordings
}

pub fn run(input: &[u8]) {
    let Some((index, mut rest)) = input.split_first() else { return };
    let mut member = Member::new(index % MEMBERS);
    for _ in 0..MAX_MESSAGES {
        let Ok((message, more)) = postcard::take_from_bytes(rest) else { return };
        member.hear(message);
        rest = more;
    }
}

impl Member {
    fn new(index: u8) -> Self {
        let identity = |index: u8| -> Key { WORLD.members[usize::from(index)].card.identity };
        let encryption = Arc::clone(&WORLD.members[usize::from(index)].encryption);
        let mut member = Self {
            signer: Signer::new(identity(index), vec![encryption]),
            rng: ChaCha20Rng::seed_from_u64(index.into()),
            now: Duration::from_secs(1),
            said: Vec::new(),
            nonces: BTreeSet::new(),
        };
        member.take(Some(Input::Log { state: Arc::<State>::new(WORLD.state.clone()), caught_up: true }));
        for peer in (0..MEMBERS).filter(|peer| *peer != index) {
            for lane in Lane::ALL {
                member.take(Some(Input::Accepted {
                    link: link(peer, lane, false),
                    peer: identity(peer),
                    lane,
                }));
                member.take(Some(Input::Dialled {
                    link: link(peer, lane, true),
                    peer: identity(peer),
                    lane,
                }));
            }
        }
        member
    }

    fn hear(&mut self, message: Message) {
        match message {
            Message::Call(peer, lane, call) => self.take(Some(Input::Call(link(peer, lane, false), call))),
            Message::Reply(peer, lane, reply) => self.take(Some(Input::Reply(link(peer, lane, true), reply))),
            Message::Pause { ms } => {
                self.now += Duration::from_millis(ms.into());
                self.take(None);
            }
        }
    }

    /// Steps until every job that the input causes has run.
    fn take(&mut self, input: Option<Input>) {
        let mut actions = VecDeque::from(self.signer.step(self.now, input));
        while let Some(action) = actions.pop_front() {
            match action {
                Action::Run(_, job) => {
                    actions.extend(self.signer.step(self.now, [Input::Done(job.run(&mut self.rng))]));
                }
                Action::Call(link, call) => self.said.push(Message::Call(peer(link), lane(link), call)),
                Action::Reply(link, reply) => {
                    if let Reply::Nonces(nonces) = &reply {
                        assert!(nonces.iter().all(|nonce| self.nonces.insert(encode(nonce))), "P5");
                    }
                    self.said.push(Message::Reply(peer(link), lane(link), reply));
                }
                _ => {}
            }
        }
    }
}

fn link(peer: u8, lane: Lane, dialled: bool) -> LinkId {
    LinkId(LinkId::FIRST.0 + 4 * u64::from(peer) + 2 * u64::from(dialled) + lane as u64)
}

fn peer(link: LinkId) -> u8 {
    ((link.0 - LinkId::FIRST.0) / 4) as u8
}

fn lane(link: LinkId) -> Lane {
    Lane::ALL[(link.0 - LinkId::FIRST.0) as usize % 2]
}
