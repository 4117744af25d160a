//! What a seed means: which faults strike whom, in which phase and for how long, and who lies.
//!
//! Faults overlap, and may stop the whole federation for a while. They stay inside what the promises assume.

use std::{collections::BTreeMap, time::Duration};

use federation::{Committee, Epoch, State, ceremony, epochs::EpochState};
use rand::{Rng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::{Devnet, Role, devnet::layout::LEDGER};

const FAULTS_PER_PHASE: usize = 2;
/// Each pair of signers with an exposed one has two routes through the relays.
const MAX_EXPOSED_SIGNERS: usize = 16;
/// Every liar tells this one too, beside those that it draws.
const REORDERING: &str = "reordered_payouts";
const CLOCK_ERRORS_MS: [i64; 4] = [700, 5_000, 3_600_000, 172_800_000];

/// How far a handover has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// No ceremony is running yet.
    Voting,
    /// Members post their dealings.
    Dealing,
    /// Members check their shares.
    Verdicts,
    /// Members prove that they can sign.
    Proving,
    /// The new key is active, and the old one is being swept.
    Grace,
    /// The grace window has settled, and the last coins are on their way.
    Sweeping,
    /// The old key has retired.
    Retired,
}

impl Phase {
    const ALL: [Self; 7] = [
        Self::Voting,
        Self::Dealing,
        Self::Verdicts,
        Self::Proving,
        Self::Grace,
        Self::Sweeping,
        Self::Retired,
    ];

    /// Where the handover from `old` stands.
    pub(super) fn of(state: &State, old: Epoch) -> Self {
        match state.epoch(old).map(|record| state.epoch_state(record)) {
            Some(EpochState::Grace) => Self::Grace,
            Some(EpochState::Sweeping) => Self::Sweeping,
            Some(EpochState::Retired) => Self::Retired,
            Some(EpochState::Active) | None => match state.newest_ceremony().phase {
                ceremony::Phase::Dealing { .. } => Self::Dealing,
                ceremony::Phase::Verdicts { .. } | ceremony::Phase::Escrow { .. } => Self::Verdicts,
                ceremony::Phase::Proving { .. } => Self::Proving,
                ceremony::Phase::Activated { .. } | ceremony::Phase::Aborted { .. } => Self::Voting,
            },
        }
    }
}

/// A family of faults. Each has scripts of its own, so that a new one leaves every seed of the others as it was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultProfile {
    /// Machines, disks, clocks and links fail, and members lie.
    #[default]
    Classic,
    /// Fees rise, transactions are evicted and pinned, dust arrives, blocks are slow, and the committees are split.
    HostileLedger,
    /// The same with the default `fee_patience_blocks`, where `hostile-ledger` has three.
    PatientLedger,
    /// The classic faults, where every node's link has so little capacity that a handover fills it.
    ThinLinks,
    /// The faults of `hostile-ledger`, while users sign for a quote, and not for any price.
    Priced,
    /// One member, replica, gateway, account and outsider each take all that they can, in four regions at 100 Mbit/s.
    Greedy,
    /// The classic faults, while each handover's vote also replaces a replica and changes the fee.
    Amendments,
    /// The classic faults, while accounts transfer, one that has split itself presses on the outflow limit, and
    /// members pause and unpause.
    Braked,
    /// More replicas are destroyed than the log can bear, and people cut it.
    Cut,
    /// Every member is replaced twice and the leavers' files are deleted, and then somebody pays the first address.
    Heirs,
}

/// What can go wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Nodes are killed, and stay down.
    Kill,
    /// Nodes are killed and started again at once, over and over.
    Restart,
    /// Nodes are frozen, with their sockets open.
    Pause,
    /// Nodes are killed, and come back with empty disks.
    Wipe,
    /// Nodes are killed, and come back with the disks that they had before the handover.
    RollBack,
    /// A second copy of a signer runs, from a copy of its disk, and gets half of its calls.
    Twin,
    /// Nodes and all the others hear nothing of each other.
    Partition,
    /// Nodes hear the others, but are not heard.
    Mute,
    /// Nodes are heard, but hear nothing.
    Deaf,
    /// Nodes run a tenth of the time.
    Slow,
    /// All that nodes send arrives late.
    Lag,
    /// Nodes' clocks jump ahead or back.
    ClockSkew,
    /// Every node is killed at once, the ledger too.
    KillAll,
    /// The ledger replaces blocks that are not yet deep enough to settle.
    Reorganisation,
    /// The ledger forgets its mempool, over and over.
    LostMempool,
    /// Nodes get their calls, but many of their replies are lost.
    LostReplies,
    /// Fees rise, by up to twenty times, and may stay there.
    FeeRise,
    /// The same, and the mempool's floor rises with them.
    Eviction,
    /// A recipient spends its outputs so as to keep a sponsor's child out, and fees rise.
    Pin,
    /// Hundreds of small coins are paid in.
    Dust,
    /// Blocks come much more slowly than usual.
    SlowBlocks,
    /// The old committee cannot reach any other signer until it has retired.
    Split,
}

impl Kind {
    const OUTSIDERS: [Self; 6] =
        [Self::FeeRise, Self::Eviction, Self::Pin, Self::Dust, Self::SlowBlocks, Self::Split];

    /// Whether only a hostile ledger's profile has it.
    pub(super) fn is_outsiders(self) -> bool {
        Self::OUTSIDERS.contains(&self)
    }
}

impl FaultProfile {
    /// Whether a run is also held to the guarantees of a hostile ledger.
    pub(super) fn is_hostile_ledger(self) -> bool {
        matches!(self, Self::HostileLedger | Self::PatientLedger | Self::Priced)
    }

    /// The kinds that it draws from.
    pub(super) fn kinds(self) -> Vec<Kind> {
        match self {
            Self::Classic | Self::ThinLinks | Self::Amendments | Self::Braked => {
                let all = <Kind as clap::ValueEnum>::value_variants().iter().copied();
                all.filter(|kind| !kind.is_outsiders()).collect()
            }
            Self::Greedy | Self::Cut | Self::Heirs => Vec::new(),
            Self::HostileLedger | Self::PatientLedger | Self::Priced => {
                [&Kind::OUTSIDERS[..], &[Kind::Reorganisation, Kind::LostMempool]].concat()
            }
        }
    }
}

/// One fault of a script.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Fault {
    /// What happens.
    pub kind: Kind,
    /// To whom.
    pub nodes: Vec<String>,
    /// It strikes when the log shows this phase.
    pub aimed_at: Phase,
    /// Or this much later, in the phases that last.
    pub delay_ms: u64,
    /// How long it lasts, or 0 if it is for good.
    pub duration_ms: u64,
    /// A clock's error or a lag, in milliseconds, a reorganisation's depth, or the seed of an outsider's choices.
    pub size: i64,
    /// Whether what was in flight is lost: across a cut, or in the replaced blocks. A rise in fees then stays.
    pub lossy: bool,
}

impl Fault {
    pub(super) fn duration(&self) -> Duration {
        Duration::from_millis(self.duration_ms)
    }
}

/// Draws a run's faults.
pub(super) struct Script {
    rng: ChaCha8Rng,
    /// Sponsors' faults have a generator of their own, so that a seed gives the others with any number of sponsors.
    sponsors_rng: ChaCha8Rng,
    sponsors: Vec<String>,
    kinds: Vec<Kind>,
    signers: Vec<String>,
    /// The signers that faults of the network may strike.
    pub(super) exposed: Vec<String>,
    replicas: Vec<String>,
    gateways: Vec<String>,
    /// The f replicas whose disks and clocks may be wrong. More would be outside the bulletin's assumptions.
    unreliable: Vec<String>,
    committee: Committee,
    params: federation::Params,
}

impl Script {
    pub(super) fn new(devnet: &Devnet, mut rng: ChaCha8Rng, kinds: &[Kind]) -> Self {
        let (replicas, charter) = (devnet.names(Role::Bulletin), &devnet.federation().genesis.charter);
        let (signers, may_fail) = (devnet.names(Role::Signer), (charter.replicas.len() - 1) / 3);
        let mut sponsors_rng = rng.clone();
        sponsors_rng.set_stream(1);
        Self {
            sponsors_rng,
            sponsors: devnet.names(Role::Sponsor),
            exposed: signers.choose_multiple(&mut rng, MAX_EXPOSED_SIGNERS).cloned().collect(),
            unreliable: replicas.choose_multiple(&mut rng, may_fail).cloned().collect(),
            kinds: kinds.to_vec(),
            signers,
            gateways: devnet.names(Role::Gateway),
            committee: charter.committee.clone(),
            params: charter.params.clone(),
            replicas,
            rng,
        }
    }

    /// Who tells which of `lies`. They are few enough that a ceremony can do without them, and without some that faults strike.
    pub(super) fn liars(&mut self, lies: &[String]) -> BTreeMap<String, Vec<String>> {
        let (size, ready) = (self.committee.members.len(), usize::from(crate::with_margin(&self.committee)));
        if lies.is_empty() || size == ready {
            return BTreeMap::new();
        }
        let count = self.rng.gen_range(1..=size - ready);
        // A member that faults keep from complaining in time is left with its bad share. A threshold of honest
        // members then has good ones only if it fits into `ready` beside the liars.
        let may_deal_badly = count + self.committee.threshold() <= ready;
        let lies: Vec<&String> = lies.iter().filter(|lie| may_deal_badly || *lie != "bad_shares").collect();
        let names: Vec<String> = self.signers.choose_multiple(&mut self.rng, count).cloned().collect();
        let mut some_lies = || {
            let drawn = lies.choose_multiple(&mut self.rng, 3).map(|lie| lie.to_string());
            drawn.chain([REORDERING.into()]).collect()
        };
        names.into_iter().map(|name| (name, some_lies())).collect()
    }

    /// The faults of one handover, in the order of their phases.
    pub(super) fn handover(&mut self) -> Vec<Fault> {
        let phases = Phase::ALL.iter().flat_map(|phase| [*phase; FAULTS_PER_PHASE]);
        let mut faults: Vec<Fault> = phases.map(|phase| self.fault(phase)).collect();
        faults.extend(self.sponsors_faults());
        faults.sort_by_key(|fault| fault.aimed_at);
        faults
    }

    /// The first sponsor is killed while the coins move, and then wiped. Any other keeps the payouts in time.
    fn sponsors_faults(&mut self) -> Vec<Fault> {
        let Some(first) = self.sponsors.first() else { return Vec::new() };
        let fault = |(kind, aimed_at)| {
            let (delay_ms, duration_ms) =
                (self.sponsors_rng.gen_range(0..3_000), self.sponsors_rng.gen_range(500..6_000));
            Fault { kind, nodes: vec![first.clone()], aimed_at, delay_ms, duration_ms, size: 0, lossy: false }
        };
        [(Kind::Kill, Phase::Grace), (Kind::Wipe, Phase::Sweeping)].map(fault).into()
    }

    fn fault(&mut self, aimed_at: Phase) -> Fault {
        let kind = *self.kinds.choose(&mut self.rng).expect("there is a kind of fault");
        let nodes = self.victims(kind);
        let rng = &mut self.rng;
        let lasts = matches!(aimed_at, Phase::Grace | Phase::Sweeping);
        let delay_ms =
            if lasts { rng.gen_range(0..=self.params.block_interval_ms.min(1_000) * 3) } else { 0 };
        // One in six outlasts a phase's usual deadline, and the time for which a member counts as present.
        let duration_ms =
            if rng.gen_ratio(1, 6) { rng.gen_range(10_000..18_000) } else { rng.gen_range(500..6_000) };
        let size = match kind {
            Kind::ClockSkew => CLOCK_ERRORS_MS[rng.gen_range(0..4)] * if rng.r#gen() { 1 } else { -1 },
            Kind::Lag => rng.gen_range(50..1_500),
            Kind::Reorganisation if self.params.confirmation_depth > 1 => {
                rng.gen_range(1..self.params.confirmation_depth as i64)
            }
            kind if kind.is_outsiders() => rng.r#gen::<u32>().into(),
            _ => 0,
        };
        Fault { kind, nodes, aimed_at, delay_ms, duration_ms, size, lossy: rng.r#gen() }
    }

    fn victims(&mut self, kind: Kind) -> Vec<String> {
        let (rng, ledger) = (&mut self.rng, vec![LEDGER.to_string()]);
        let replicas = match kind {
            Kind::KillAll => {
                return [&ledger[..], &self.gateways, &self.replicas, &self.signers, &self.sponsors].concat();
            }
            Kind::Reorganisation | Kind::LostMempool => return ledger,
            Kind::Split => return self.signers.clone(),
            kind if kind.is_outsiders() => return ledger,
            Kind::LostReplies if rng.gen_ratio(1, 3) => return ledger,
            Kind::Twin => return self.exposed.choose(rng).into_iter().cloned().collect(),
            Kind::Wipe | Kind::RollBack | Kind::ClockSkew => &self.unreliable,
            _ => &self.replicas,
        };
        let signers = match kind {
            Kind::Partition | Kind::Mute | Kind::Deaf | Kind::Lag | Kind::LostReplies => &self.exposed,
            _ => &self.signers,
        };
        let spare = [self.committee.max_faulty(), self.unreliable.len(), self.gateways.len() - 1];
        let mut nodes = Vec::new();
        while nodes.is_empty() {
            for (role, spare) in [signers, replicas, &self.gateways].into_iter().zip(spare) {
                // Often as many as the role can spare, and now and then more.
                let count = match rng.gen_range(0..8) {
                    0..3 => 0,
                    3..5 => rng.gen_range(1..=spare.max(1)),
                    5..7 => spare,
                    _ => rng.gen_range(0..=role.len()),
                };
                nodes.extend(role.choose_multiple(rng, count).cloned());
            }
        }
        nodes
    }
}
