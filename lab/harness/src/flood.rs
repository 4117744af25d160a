//! Members that call the other signers as fast as they are answered, with their own keys and well-formed calls.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use federation::{Card, Position, State};
use keys::{KeyFile, SignerKeys};
use signer::{
    Call, Lane, SessionId, Subject, max_order,
    secure::{Credentials, Stream, encode},
};
use threshold::signing::{self, Request, Session};
use tokio::{
    net::TcpStream,
    runtime::{Builder, Runtime},
    sync::watch,
    time::sleep,
};

use crate::{
    Devnet, Recorder,
    devnet::layout::{KEY_FILE, PASSPHRASE},
};

/// The calls that a flooder has out on each link. A signer takes twice as many before it refuses any.
const CALLS_AT_ONCE: usize = 32;
/// The largest order that a signer fills on the thread that pays.
const SMALL_ORDER: usize = 16;
/// The flooders' own threads. Calls cost their senders much less than their receivers.
const THREADS: usize = 4;
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// The first byte of `Reply::Nonces`.
const NONCES: u8 = 1;

/// What a flooder sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Orders for 16 nonces.
    SmallOrders,
    /// Orders for as many nonces as a call can name.
    LargeOrders,
    /// Requests to sign the newest payout of one input, each with a fresh nonce.
    Requests,
    /// False signatures for the next transactions.
    Signatures,
    /// Pings.
    Pings,
}

/// A flood on both lanes of every other signer. Dropping it ends the flood.
pub struct Flood {
    answered: Arc<AtomicU64>,
    runtime: Option<Runtime>,
}

impl Flood {
    /// Starts beside the flooders' own signers. The `kinds` are dealt round among them.
    pub fn start(devnet: &Devnet, recorder: &Recorder, flooders: &[String], kinds: &[Kind]) -> Result<Self> {
        let mut victims = devnet.cards()?;
        victims.retain(|card| !flooders.contains(&card.name));
        Self::of(&victims, devnet, recorder, flooders, kinds)
    }

    /// The same, of these signers at their cards' endpoints.
    pub(crate) fn of(
        victims: &[Card],
        devnet: &Devnet,
        recorder: &Recorder,
        flooders: &[String],
        kinds: &[Kind],
    ) -> Result<Self> {
        let (states, answered) = (recorder.states(), Arc::<AtomicU64>::default());
        let state = Arc::clone(&states.borrow());
        let request = request_for_anyone(&state)?;
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        let flood = Self { answered, runtime: Some(runtime) };
        for (name, kind) in flooders.iter().zip(kinds.iter().cycle()) {
            let folder = devnet.dir().join(name);
            let keys = SignerKeys::unlock(folder.join(KEY_FILE), Some(&folder.join(PASSPHRASE)))?;
            let flooder = Arc::new(Flooder {
                credentials: Credentials { federation: *state.id(), identity: Arc::new(keys.identity) },
                kind: *kind,
                request: request.clone(),
                states: states.clone(),
                answered: Arc::clone(&flood.answered),
            });
            for (victim, lane) in victims.iter().flat_map(|victim| Lane::ALL.map(|lane| (victim, lane))) {
                let runtime = flood.runtime.as_ref().expect("it is taken only on drop");
                runtime.spawn(Arc::clone(&flooder).persist(victim.clone(), lane));
            }
        }
        Ok(flood)
    }

    /// The calls that the victims have got through so far.
    pub fn answered(&self) -> u64 {
        self.answered.load(Ordering::Relaxed)
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// A request for one signature that lists every member, so that none refuses it. Nobody checks its nonce.
fn request_for_anyone(state: &State) -> Result<Request> {
    let ceremony = state.active().and_then(|active| state.ceremony(active.ceremony));
    let (key, ceremony) = ceremony.and_then(|it| Some((it.key()?, it))).context("no key is active")?;
    let (_, nonce) = signing::nonces(1, &mut rand::thread_rng());
    let seats = ceremony.committee.iter().map(|(member, _)| (member, nonce.clone()));
    Ok(Session::start(key, vec![[0; 32]], seats.collect())?.request().clone())
}

struct Flooder {
    credentials: Credentials,
    kind: Kind,
    request: Request,
    states: watch::Receiver<Arc<State>>,
    answered: Arc<AtomicU64>,
}

impl Flooder {
    async fn persist(self: Arc<Self>, victim: Card, lane: Lane) {
        loop {
            let _closed = self.flood(&victim, lane).await;
            sleep(REDIAL_AFTER).await;
        }
    }

    async fn flood(&self, victim: &Card, lane: Lane) -> io::Result<()> {
        let socket = TcpStream::connect(&victim.endpoint).await?;
        socket.set_nodelay(true)?;
        let Stream { mut reader, mut writer, .. } =
            self.credentials.dial(socket, victim.identity, lane).await?;
        for round in 0.. {
            let calls = self.calls(round, lane);
            for call in &calls {
                writer.write(&encode(call)).await?;
            }
            for _ in calls.iter().filter(|call| matches!(call, Call::Order(_))) {
                while reader.read::<u8>().await? != NONCES {}
            }
            self.answered.fetch_add(calls.len() as u64, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Each round ends with an order, whose reply shows that the victim has got that far.
    fn calls(&self, round: u64, lane: Lane) -> Vec<Call> {
        let state = Arc::clone(&self.states.borrow());
        let mut calls = match self.kind {
            Kind::SmallOrders => return vec![Call::Order(SMALL_ORDER); CALLS_AT_ONCE],
            Kind::LargeOrders => return vec![Call::Order(max_order(lane)); 4],
            Kind::Requests => return self.requests(&state, round),
            Kind::Pings => vec![Call::Ping { position: Position(0), challenge: 0 }; CALLS_AT_ONCE],
            Kind::Signatures => {
                let (number, signatures) =
                    (state.vault().next_number(), vec![self.credentials.identity.sign(&[0; 32])]);
                vec![Call::Signed { number, signatures }; CALLS_AT_ONCE]
            }
        };
        calls.push(Call::Order(0));
        calls
    }

    /// Uses the nonces that the last round ordered.
    fn requests(&self, state: &State, round: u64) -> Vec<Call> {
        let payout = state
            .vault()
            .flights()
            .map(|flight| &flight.planned)
            .filter(|it| it.is_payout() && it.inputs.len() == 1)
            .last();
        let nonces = round.saturating_sub(1) * SMALL_ORDER as u64..round * SMALL_ORDER as u64;
        let request = |first_nonce| {
            let subject = payout.map(|payout| Subject::Transaction(payout.number, payout.txid))?;
            let (session, request) = (SessionId(0), self.request.clone());
            let shares = state.sharing(payout?.signer).id;
            Some(Call::Sign { session, subject, shares, first_message: 0, first_nonce, request })
        };
        nonces.filter_map(request).chain([Call::Order(SMALL_ORDER)]).collect()
    }
}
