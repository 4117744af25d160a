//! What goes on beside the faults in the profile `braked`: transfers, an attack on the outflow limit, and pauses.

use std::{collections::HashMap, time::Duration};

use anyhow::{Result, ensure};
use bitcoin::Address;
use client::api::{AccountName, Recipient, SignedRequest};
use federation::{Amount, Event, Key, State, Statement, withdrawals::Deferral};
use futures::future::{join_all, try_join_all};
use keys::{KeyFile, SignerKeys};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use threshold::Secret;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Plan, World, machines::TWIN};
use crate::{
    Answer, History, Options, Role,
    devnet::layout::{KEY_FILE, PASSPHRASE},
};

/// The load takes a sixth of this, and its largest withdrawal is within a quarter.
const LIMIT: Amount = Amount::from_int_btc(4);
const WINDOW_S: u64 = 5;
/// The greedy account splits into this many, which then ask for three times the limit.
const PARTS: usize = 8;
const WITHDRAWALS_PER_PART: u64 = 3;
const WITHDRAWAL: Amount = Amount::from_sat(50_000_000);
const PART: Amount = Amount::from_int_btc(2);
const ROUND: Duration = Duration::from_millis(250);

pub(super) fn with_limit(options: &Options) -> Options {
    let limited = Options { set: Vec::new(), ..options.clone() };
    let mut limited = limited.with("outflow_limit", LIMIT.to_sat()).with("outflow_window_s", WINDOW_S);
    limited.set.extend(options.set.iter().cloned());
    limited
}

/// What the run should have brought about, and has not.
pub(super) fn missed(history: &History) -> impl Iterator<Item = String> {
    let has = |test: fn(&Event) -> bool| history.events().any(|(_, event)| test(event));
    let all = [
        (has(|event| matches!(event, Event::Transferred { .. })), "a transfer"),
        (has(|event| matches!(event, Event::Unpaused { .. })), "a pause"),
        (has(|event| matches!(event, Event::Deferred { reason: Deferral::Limited, .. })), "the limit"),
    ];
    all.into_iter().filter(|(has, _)| !has).map(|(_, what)| format!("the run never met {what}"))
}

impl World {
    /// Does all that for as long as the `handovers` last.
    pub(super) async fn braking(
        &self,
        plan: &Plan,
        handovers: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (mut rng, ended) = (ChaCha8Rng::seed_from_u64(plan.seed), CancellationToken::new());
        let [whale, parts @ ..] = [(); PARTS + 1].map(|()| Secret::generate(&mut rng));
        let account = Key::from(whale.public());
        self.recorder.deposit(account, PART * (PARTS as u64 + 1)).await?;
        self.recorder.wait_for("a deposit", |state| state.available(&account) > Amount::ZERO).await?;

        let handovers = async { handovers.await.inspect(|()| ended.cancel()) };
        let greed = try_join_all(parts.iter().map(|part| self.press_the_limit(&whale, part, &ended)));
        tokio::try_join!(handovers, greed, self.pause_now_and_then(rng, &ended)).map(drop)
    }

    /// One part of the whale gets its money and withdraws most of it. Then the two pay each other.
    async fn press_the_limit(&self, whale: &Secret, part: &Secret, ended: &CancellationToken) -> Result<()> {
        let name = |secret: &Secret| AccountName(secret.public().into());
        self.transfer(whale, name(part), PART).await?;
        let outside = Address::from_script(&name(part).0.script(), self.recorder.state().network())?;
        // These may be refused for want of coins.
        join_all((0..WITHDRAWALS_PER_PART).map(|_| self.ask(part, &outside, WITHDRAWAL))).await;
        while !ended.is_cancelled() {
            self.transfer(part, name(whale), Amount::from_sat(2)).await?;
            self.transfer(whale, name(part), Amount::ONE_SAT).await?;
            sleep(ROUND).await;
        }
        Ok(())
    }

    async fn transfer(&self, from: &Secret, to: AccountName, amount: Amount) -> Result<()> {
        let answer = self.ask(from, &to, amount).await;
        ensure!(matches!(answer, Answer::Accepted(_)), "a sound transfer was answered with {answer:?}");
        Ok(())
    }

    async fn ask(&self, from: &Secret, to: &impl Recipient, amount: Amount) -> Answer {
        let state = self.recorder.state();
        let max_fee = state.quote(amount, &to.script()).max_fee;
        self.recorder.withdraw(&SignedRequest::new(state.id(), from, to, amount, Some(max_fee))).await
    }

    /// n − t members always vote to pause, one more does at times, and old votes are sent again throughout.
    async fn pause_now_and_then(&self, mut rng: ChaCha8Rng, ended: &CancellationToken) -> Result<()> {
        let devnet = &self.machines.devnet;
        let mut identities = HashMap::new();
        for name in devnet.names(Role::Signer).into_iter().filter(|name| name != TWIN) {
            let folder = devnet.dir().join(&name);
            let keys = SignerKeys::unlock(folder.join(KEY_FILE), Some(&folder.join(PASSPHRASE)))?;
            identities.insert(name, keys.identity);
        }
        let (writer, mut sent) = (devnet.federation().writer(), Vec::new());
        let (mut wants_pause, mut until) = (false, Instant::now());
        loop {
            let state = self.recorder.state();
            if ended.is_cancelled() && !wants_pause && !state.is_paused() {
                return Ok(());
            }
            if state.is_paused() != wants_pause {
                until = Instant::now() + Duration::from_millis(rng.gen_range(500..6_000));
            } else if Instant::now() > until {
                wants_pause = !wants_pause && !ended.is_cancelled();
            }
            let mut votes = votes_for(&state, wants_pause, &identities);
            sent.extend(votes.clone());
            votes.extend(sent.choose(&mut rng).cloned());
            // The next round sends again what the faults have kept from the log.
            let _outcomes = timeout(4 * ROUND, join_all(votes.into_iter().map(|it| writer.append(it)))).await;
            sleep(ROUND).await;
        }
    }
}

fn votes_for(state: &State, wants_pause: bool, identities: &HashMap<String, Secret>) -> Vec<Vec<u8>> {
    let committee = &state.active().expect("the devnet is founded").committee;
    let voters = committee.max_faulty() + usize::from(wants_pause);
    let vote = |(seat, card): (usize, &federation::Card)| {
        let pause = seat < voters;
        let stands = state.pause_voters().any(|voter| voter == card) == pause;
        (!stands).then(|| {
            Statement::Pause { position: state.position(), pause }.seal(state, &identities[&card.name])
        })
    };
    committee.members.iter().enumerate().filter_map(vote).collect()
}
