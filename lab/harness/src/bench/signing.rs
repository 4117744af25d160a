//! The signing benchmark, which plays every role on this thread. No work is shared between members, and all that
//! would cross a link is encoded and decoded. `lab/peers`, the comparison with other libraries, builds
//! this file too.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use cpu_time::ThreadTime;
use rand::seq::SliceRandom;
use rand::thread_rng;
use threshold::keygen::{Context, Dealing, GroupKey, Share};
use threshold::signing::{self, Message, Session};
use threshold::{MemberIndex, Secret};

/// Each member's own copy of the key, and its share.
pub struct Committee(Vec<(GroupKey, Share)>);

/// What signing has cost so far.
#[derive(Default)]
pub struct Cost {
    /// The signers' CPU time for making nonces.
    pub nonces: Duration,
    /// Their CPU time for partial signatures.
    pub answers: Duration,
    /// The coordinator's CPU time.
    pub coordinator: Duration,
    /// What would have crossed a link.
    pub bytes: usize,
}

impl Cost {
    /// The CPU time of all roles.
    pub fn total(&self) -> Duration {
        self.nonces + self.answers + self.coordinator
    }
}

impl Committee {
    /// Runs a ceremony, and gives the CPU time of all members together.
    pub fn generate(threshold: u16, members: u16) -> Result<(Self, Duration)> {
        let secrets: Vec<_> = (0..members).map(|_| Secret::generate(&mut thread_rng())).collect();
        let encryption_keys = secrets.iter().map(Secret::public).collect();
        let context =
            Context { federation: rand::random(), ceremony: 0, threshold, encryption_keys, reshares: None };

        let start = ThreadTime::now();
        let deal = |(dealer, secret)| Dealing::deal(&context, dealer, secret, &mut thread_rng()).to_bytes();
        let log: Vec<_> = context.members().zip(&secrets).map(deal).collect();
        let members = context.members().zip(&secrets).map(|(me, secret)| follow(&context, &log, me, secret));
        Ok((Self(members.collect::<Result<_>>()?), start.elapsed()))
    }

    /// Has a random t members sign a batch of random messages.
    pub fn sign(&self, batch: usize, cost: &mut Cost) -> Result<()> {
        self.sign_at(0, batch, cost)
    }

    /// The same, for coins at random ones of this many numbered addresses.
    pub fn sign_at(&self, addresses: u32, batch: usize, cost: &mut Cost) -> Result<()> {
        let number = || rand::random::<u32>().checked_rem(addresses).map_or(0, |index| index + 1);
        let key = &self.0[0].0;
        let signers: Vec<_> = self.0.choose_multiple(&mut thread_rng(), key.threshold().into()).collect();
        let messages: Vec<_> =
            (0..batch).map(|_| Message { digest: rand::random(), offset: number() }).collect();
        let salt = Secret::generate(&mut thread_rng());
        let mut clock = Laps(ThreadTime::now());

        let (mut kept, mut sent) = (Vec::new(), Vec::new());
        for (_, share) in &signers {
            let (secret, public) = signing::hedged_nonces(batch, &salt, &[0; 24], &mut thread_rng());
            kept.push(secret);
            sent.push((share.member(), postcard::to_stdvec(&public)?));
        }
        cost.nonces += clock.lap();

        let nonces = sent.iter().map(|(member, bytes)| Ok((*member, postcard::from_bytes(bytes)?)));
        let mut session = Session::start(key, messages.clone(), nonces.collect::<Result<_>>()?)?;
        let request = postcard::to_stdvec(session.request())?;
        cost.coordinator += clock.lap();

        let mut answers = Vec::new();
        for ((key, share), nonces) in signers.iter().zip(kept) {
            let answer = signing::sign(share, key, &postcard::from_bytes(&request)?, &messages, nonces)?;
            answers.push((share.member(), postcard::to_stdvec(&answer)?));
        }
        cost.answers += clock.lap();

        for (member, bytes) in &answers {
            session.receive(*member, postcard::from_bytes(bytes)?)?;
        }
        ensure!(session.finish()?.len() == batch, "a signature is missing");
        cost.coordinator += clock.lap();

        cost.bytes += request.len() * signers.len();
        cost.bytes += sent.iter().chain(&answers).map(|(_, bytes)| bytes.len()).sum::<usize>();
        Ok(())
    }
}

/// One member's work on the posted dealings.
fn follow(context: &Context, log: &[Vec<u8>], me: MemberIndex, secret: &Secret) -> Result<(GroupKey, Share)> {
    let dealings = context.members().zip(log).map(|(dealer, bytes)| Dealing::check(bytes, context, dealer));
    let dealings = dealings.collect::<Result<Vec<_>, _>>()?;
    let dealings: Vec<_> = dealings.iter().collect();
    if Dealing::good_dealers(&dealings, me, secret).len() != dealings.len() {
        return Err(anyhow!("member {me} was dealt a bad share"));
    }
    Ok((GroupKey::derive(context, &dealings)?, Share::derive(context, &dealings, me, secret)?))
}

struct Laps(ThreadTime);

impl Laps {
    fn lap(&mut self) -> Duration {
        let start = std::mem::replace(&mut self.0, ThreadTime::now());
        self.0.duration_since(start)
    }
}
