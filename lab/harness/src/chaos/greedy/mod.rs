//! The greedy profile: one member, one replica, one gateway, one account and one outsider each take all that they can,
//! while the others pay withdrawals, rotate, and in the end vote that member out.
//!
//! The attacks are made from here, with the parties' own keys and over their own links, so they work on any build. None
//! sends enough to fill a victim's link, which no protocol could survive.

mod account;
mod gateway;
mod http;
mod member;
mod outsider;
mod party;
mod replica;
mod wire;

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use federation::Event;
pub use party::Attack;
use serde::Serialize;
use tokio::{
    runtime::{Builder, Runtime},
    time::sleep,
};

use self::{
    gateway::Liar,
    outsider::Hoard,
    party::{Attacks, Party},
};
use super::{Plan, World, machines::TWIN};
use crate::{
    Answer, Devnet, History, Role, Rotation,
    bench::{handover::overall, percentile},
    devnet::Usage,
    eventually,
    load::{GatewayChoice, Habits, On503, Profile},
    network::{Network, Places, Shape},
};

pub(super) const SHAPE: Shape = Shape { places: Some(Places::Regions), link_mbit: Some(100) };
/// The second of the two replicas that lead across regions.
const REPLICA: &str = "b2";
/// The parties that are no node of the devnet. They sit in the east, beside the honest leader and the nearest gateway.
const STRANGERS: [&str; 3] = ["gateway", "account", "outsider"];
/// The attackers' threads, which they share.
const THREADS: usize = 3;
/// Long enough for queues to fill, and for a crowd to take its seats.
const WARM_UP: Duration = Duration::from_secs(8);

/// What a greedy run adds to a report.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    /// The highest p99 wait of any five seconds of the run. A request that was never paid waits for ever.
    pub worst_5s_p99_ms: f64,
    /// The median wait.
    pub wait_p50_ms: f64,
    /// The p99 of the part of a wait that passed before a leader proposed the request.
    pub acceptance_p99_ms: f64,
    /// The longest time from a last approval to its key's activation.
    pub keygen_max_s: f64,
    /// Every attack that was made. The control has none.
    pub attacks: BTreeMap<String, Attack>,
}

/// The greedy parties of one run.
pub(super) struct Greed {
    member: String,
    attacks: Arc<Attacks>,
    is_control: bool,
    liar: Option<Arc<Liar>>,
}

impl Greed {
    /// Puts a devnet that has not started on a network in which each party has a link and an address of its own.
    pub(super) fn install(binary: &std::path::Path, devnet: &Devnet, plan: &Plan) -> Result<(Self, Network)> {
        let committee = &devnet.federation().genesis.charter.committee;
        if committee.max_faulty() == 0 || devnet.federation().cluster().max_faulty() == 0 {
            return Err(Usage("the greedy profile needs a member and a replica to spare".into()).into());
        }
        let member = committee.members.last().expect("there are several").name.clone();
        let attackers = [&[&member, REPLICA][..], &STRANGERS].concat();
        let network =
            Network::with_attackers(binary, devnet, SHAPE, &devnet.names(Role::Signer), &attackers)?;
        let attacks = Arc::new(Attacks::only(&plan.only));
        let upstream = format!("http://{}", network.address("gateway", "g1", 0));
        let score = (!plan.control).then(|| attacks.begin("gateway.lies")).flatten();
        let liar = score.map(|score| Liar::new(upstream, score)).transpose()?;
        Ok((Self { member, attacks, is_control: plan.control, liar }, network))
    }

    /// The gateways that honest clients know.
    pub(super) fn gateways(&self, network: &Network) -> Vec<String> {
        self.liar.iter().map(|liar| &liar.url).chain(&network.gateways).cloned().collect()
    }

    /// The attacks last until every honest request is decided and paid.
    pub(super) async fn endure(&self, world: &World, plan: &Plan) -> Result<()> {
        account::open(&world.recorder).await?;
        if self.is_control {
            return self.carry_on(world, plan).await;
        }
        let (devnet, runtime) = (&world.machines.devnet, Attackers::start()?);
        let party = |name, caller| self.party(name, caller, world, runtime.handle());
        let (member, replica) = (party("member", &self.member), party("replica", REPLICA));
        let victim = devnet.depositors()?.account(0);
        let card =
            devnet.cards()?.into_iter().find(|card| card.name == self.member).context("no such member")?;
        let accomplices = [card.identity, card.custodian, account::key()];

        let _usurper = replica::usurp(&replica, world, REPLICA, victim, Hoard::new(&accomplices)).await?;
        self.liar.iter().try_for_each(|liar| liar.serve(&party("gateway", "gateway")))?;
        member::attack_log(&member, devnet, &self.member)?;
        account::attack(&party("account", "account"));
        outsider::attack(&party("outsider", "outsider"), victim, Hoard::new(&accomplices));
        let replica_name = REPLICA.to_string();
        tokio::select! {
            biased;
            failed = member::attack_signers(&member, devnet, &world.recorder, &self.member) => failed,
            failed = replica::stall(&replica, world, &replica_name) => failed,
            carried_on = self.carry_on(world, plan) => carried_on,
        }
    }

    /// What the honest parties do, which is the same in the control.
    async fn carry_on(&self, world: &World, plan: &Plan) -> Result<()> {
        let World { recorder, machines, say, .. } = world;
        let profile = Profile { rate: plan.rate.into(), seed: plan.seed, ..Profile::default() };
        let habits = Habits { choice: GatewayChoice::Nearest, on_503: On503::Retry, ..Habits::default() };
        let load = recorder.load_with(profile, habits).await?;
        sleep(WARM_UP).await;
        ensure!(self.is_control || !self.attacks.so_far().is_empty(), Usage("--only names no attack".into()));
        let have_arrived = async || Ok(self.attacks.missing().is_empty().then_some(()));
        let arrived = eventually("every attack to reach its victims", have_arrived).await;
        arrived.with_context(|| self.attacks.missing().join(", "))?;
        say(format!("{} attacks are under way", self.attacks.so_far().len()));

        for handover in 1..=plan.handovers {
            let expels = handover == plan.handovers;
            let rotation = machines.devnet.rotate(&self.rotation(world, plan, expels)?).await?;
            let fate = if expels { "without" } else { "still with" };
            say(format!("the rotation to epoch {}, {fate} {}, is approved", rotation.epoch, self.member));
            recorder.await_activation(&rotation).await?;
            say(format!("epoch {} is active", rotation.epoch));
            recorder.await_handover(&rotation).await?;
            say("the old epoch has retired".into());
        }
        load.stop().await;
        recorder.await_settlement(recorder.await_decisions().await?.next_sequence()).await?;
        for node in machines.devnet.nodes().iter().filter(|node| self.is_honest(&node.name)) {
            machines.devnet.await_ready(&node.name).await?;
        }
        machines.hands().await.check_for_crashes()
    }

    /// The greedy member comes last, so that no vote needs its custodian.
    fn rotation(&self, world: &World, plan: &Plan, expels: bool) -> Result<Rotation> {
        let mut members =
            world.machines.devnet.replacement(&world.recorder.state(), plan.replace.into())?.members;
        members.retain(|name| self.is_honest(name));
        members.extend((!expels).then(|| self.member.clone()));
        Ok(Rotation { members, ..Rotation::default() })
    }

    fn is_honest(&self, node: &str) -> bool {
        ![&self.member, REPLICA, TWIN].contains(&node)
    }

    fn party(
        &self,
        name: &'static str,
        caller: &str,
        world: &World,
        runtime: &tokio::runtime::Handle,
    ) -> Party {
        let devnet = &world.machines.devnet;
        let reach = |role, port| {
            let honest = devnet.with_role(role).filter(|node| self.is_honest(&node.name));
            honest.map(move |node| (node.name.clone(), world.network.address(caller, &node.name, port)))
        };
        let mut cluster = devnet.federation().cluster();
        for replica in &mut cluster.replicas {
            replica.client_address = world.network.address(caller, &replica.name, 1).to_string();
        }
        Party {
            name,
            cluster,
            replicas: reach(Role::Bulletin, 1).map(|(_, address)| address).collect(),
            gateways: reach(Role::Gateway, 0).map(|(_, address)| address).collect(),
            signers: reach(Role::Signer, 0).collect(),
            states: world.recorder.states(),
            attacks: Arc::clone(&self.attacks),
            runtime: runtime.clone(),
        }
    }

    /// Leaves in the history what honest gateways said. Where a client stopped at the liar's word, the log's takes its
    /// place. Returns the figures, and how the run has failed.
    pub(super) fn judge(&self, history: &mut History) -> (Findings, Vec<String>) {
        self.liar.iter().for_each(|liar| liar.strike_from(history));
        let (mut accepted, mut approved_us, mut keygen_max_us) = (HashMap::new(), None, 0);
        for (block, event) in history.events() {
            match event {
                Event::Accepted { request, sequence, .. } => drop(accepted.insert(request.id, *sequence)),
                Event::MotionCarried { .. } => approved_us = Some(block.time_us),
                Event::Activated { .. } => {
                    keygen_max_us = keygen_max_us.max(approved_us.map_or(0, |since| block.time_us - since));
                }
                _ => {}
            }
        }
        let mut wronged = BTreeMap::<String, usize>::new();
        for exchange in &mut history.exchanges {
            let is_refusal = |answer: &&Answer| answer.is_final() && !matches!(answer, Answer::Accepted(_));
            match (exchange.answers.iter().find(is_refusal), accepted.get(&exchange.request.id)) {
                (Some(refusal), _) => *wronged.entry(format!("were answered {refusal:?}")).or_default() += 1,
                (None, None) => *wronged.entry("never reached the log".into()).or_default() += 1,
                (None, Some(sequence)) => exchange.answers.push(Answer::Accepted(*sequence)),
            }
        }
        let figures = overall(history);
        let findings = Findings {
            worst_5s_p99_ms: figures.worst_5s_p99_ms,
            wait_p50_ms: figures.wait_p50_ms,
            acceptance_p99_ms: percentile(history.waits().iter().map(|wait| wait.acceptance_ms), 99),
            keygen_max_s: (keygen_max_us / 1_000) as f64 / 1e3,
            attacks: self.attacks.so_far(),
        };
        (findings, wronged.into_iter().map(|(how, count)| format!("{count} honest requests {how}")).collect())
    }
}

/// The attackers' own runtime, so that they hold up no honest client. Dropping it ends their attacks.
struct Attackers(Option<Runtime>);

impl Attackers {
    fn start() -> Result<Self> {
        Ok(Self(Some(Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?)))
    }

    fn handle(&self) -> &tokio::runtime::Handle {
        self.0.as_ref().expect("it is taken only on drop").handle()
    }
}

impl Drop for Attackers {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
