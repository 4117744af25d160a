//! Faults strike: entering a phase sets off its faults, and each then picks its victims and its length.

use std::time::Duration;

use federation::{Height, State, governance::Action};
use ledger::model::Rate;
use rand::{
    Rng,
    seq::{IteratorRandom, SliceRandom},
};
use signer::misbehave::Lie;

use crate::{
    scenario::{Climate, DEEPEST_REWIND, Fault, Phase, pick},
    time::{NEVER, Time, ms},
    world::{
        World,
        agenda::Due,
        faults::Place,
        signers::{Host, HostId},
    },
};

impl World {
    /// Sets off the faults of a phase as it is entered.
    pub fn follow_phase(&mut self, state: &State) {
        let phase = Phase::of(state);
        if self.faults.phase.replace(phase) == Some(phase) {
            return;
        }
        let entered = self.faults.entered.entry(phase).or_default();
        let time = std::mem::replace(entered, *entered + 1);
        let usual_length = match phase {
            Phase::Dealing | Phase::Verdicts | Phase::Proving => {
                2 * self.scenario.latency + self.scenario.log_pace
            }
            Phase::Founding => ms(500),
            Phase::Steady | Phase::Grace | Phase::Sweeping => ms(2 * self.scenario.params.block_interval_ms),
        };
        for (.., fault) in self.scenario.faults.clone().into_iter().filter(|it| (it.0, it.1) == (phase, time))
        {
            let delay = if self.rng.gen_ratio(1, 3) { Duration::ZERO } else { self.up_to(usual_length) };
            self.faults.calm_from = self.faults.calm_from.max(self.now + delay);
            self.after(delay, Due::Strike(fault));
        }
    }

    pub fn strike(&mut self, fault: Fault) {
        // A hostile ledger waits for the vault to be funded. Nobody would bump the founders' own payment.
        if self.scenario.is_ledger_hostile && self.people.schedule.is_none() {
            return self.after(self.blocks(1), Due::Strike(fault));
        }
        let longest = pick(&mut self.rng, &[300, 2_000, 2_000, 6_000, 12_000]);
        let span = self.up_to(ms(longest));
        let has_struck = self.strike_services(fault, span).or_else(|| self.strike_from_outside(fault));
        let has_struck = has_struck.unwrap_or_else(|| self.strike_signers(fault, span));
        if has_struck {
            self.faults.calm_from = self.faults.calm_from.max(self.now + span);
            *self.findings.strikes.entry((fault, Phase::of(&self.log.state()))).or_default() += 1;
        }
    }

    /// Says whether the fault found anything to strike, or nothing if it is not one of these.
    fn strike_services(&mut self, fault: Fault, span: Duration) -> Option<bool> {
        let (until, depth, state) =
            (self.now + span, self.scenario.params.confirmation_depth, self.log.state());
        match fault {
            Fault::Reorg if depth == 1 => return Some(false),
            Fault::AbortVote if state.running_ceremony().is_none() || state.active().is_none() => {
                return Some(false);
            }
            Fault::KillAll => {
                self.faults.outage_until = self.faults.outage_until.max(until);
                self.chain.sponsor.wipe();
                for host in self.hosts_in_service(|_| true) {
                    let down = self.up_to(span);
                    self.kill(host, down);
                }
            }
            Fault::LogOutage => self.faults.outage_until = self.faults.outage_until.max(until),
            Fault::LogDisorder => self.faults.disorder_until = self.faults.disorder_until.max(until),
            Fault::LogClockSkew => self.faults.log_skew = (until, self.rng.gen_range(-5_000..=5_000)),
            Fault::Fork => self.fork(),
            Fault::LostLog if !self.lose_log() => return Some(false),
            Fault::LostLog => {}
            Fault::Reorg | Fault::DeepReorg => {
                let blocks = self.rng.gen_range(if fault == Fault::Reorg {
                    1..depth
                } else {
                    depth..depth + DEEPEST_REWIND
                });
                self.reorganise(blocks, &[]);
            }
            Fault::LostMempool => {
                self.chain.lose_mempool(&mut self.rng);
                self.upset();
            }
            Fault::FeeSpike => {
                self.faults.fee_spike = (until, Rate(pick(&mut self.rng, &[5, 30, 150]) * 1_000))
            }
            Fault::LostReplies => self.faults.lost_replies_until = self.faults.lost_replies_until.max(until),
            Fault::AbortVote => self.vote(&state, Action::Abort),
            Fault::Absence => {
                let (committee, until) =
                    (&state.newest_ceremony().committee, self.now + self.scenario.absence);
                for card in &committee.members[committee.min_ready.into()..] {
                    self.signers.hosts[self.people.member(&card.identity)].paused_until = until;
                }
                self.faults.calm_from = self.faults.calm_from.max(until);
            }
            Fault::Desertion => {
                self.scenario.corrupt.clone().into_iter().for_each(|liar| self.kill(liar, NEVER))
            }
            _ => return None,
        }
        self.note(format_args!("FAULT {fault:?} for {span:?}"));
        Some(true)
    }

    fn strike_signers(&mut self, fault: Fault, span: Duration) -> bool {
        let (climate, corrupt) = (self.scenario.climate, self.scenario.corrupt.clone());
        let only_corrupt = match fault {
            Fault::Lies => true,
            Fault::Wipe | Fault::Rollback | Fault::Twin => climate != Climate::Severe,
            _ => climate == Climate::Tolerable,
        };
        let mut victims = self.hosts_in_service(|host| !only_corrupt || corrupt.contains(&host.member));
        victims.shuffle(&mut self.rng);
        victims.truncate(pick(&mut self.rng, &[1, 1, 2, 2, 3, 8]));
        let is_for_good = climate == Climate::Tolerable && self.rng.gen_bool(0.5);
        let span = if is_for_good { NEVER } else { span };
        self.note(format_args!("FAULT {fault:?} on hosts {victims:?} for {span:?}"));
        if matches!(fault, Fault::Partition | Fault::OneWayPartition) {
            self.partition(&victims, fault == Fault::OneWayPartition, span);
        } else {
            victims.iter().for_each(|host| self.strike_host(fault, *host, span));
        }
        !victims.is_empty()
    }

    fn hosts_in_service(&self, is_fit: impl Fn(&Host) -> bool) -> Vec<HostId> {
        let hosts = self.signers.hosts.iter().enumerate();
        hosts.filter(|(_, host)| host.in_service && is_fit(host)).map(|(id, _)| id).collect()
    }

    fn strike_host(&mut self, fault: Fault, id: HostId, span: Duration) {
        let (until, moment) = (self.now + span, self.up_to(ms(200).min(span)));
        let host = &mut self.signers.hosts[id];
        match fault {
            Fault::Kill => self.kill(id, span),
            Fault::Restart => self.kill(id, moment),
            Fault::Pause => host.paused_until = host.paused_until.max(until),
            Fault::Slow => host.slow_until = host.slow_until.max(until),
            Fault::Wipe | Fault::Rollback => {
                host.disk.truncate(if fault == Fault::Wipe {
                    0
                } else {
                    self.rng.gen_range(0..=host.disk.len())
                });
                self.kill(id, moment);
            }
            Fault::Twin => {
                let twin = Host { pid: None, down_until: Time::ZERO, ..host.clone() };
                self.signers.hosts.push(twin);
                self.start(self.signers.hosts.len() - 1);
                self.after(span, Due::Mend(self.signers.hosts.len() - 1));
            }
            Fault::ClockSkew => {
                host.drift = (until, pick(&mut self.rng, &[0.3, 0.9, 1.1, 3.0]));
                let jump = ms(pick(&mut self.rng, &[0, 1_000, 200_000]));
                if let Some(process) = host.pid.and_then(|pid| self.signers.process(pid)) {
                    process.clock.0 += jump;
                }
            }
            Fault::StaleLedger => {
                let height = self.chain.tip().height.0.saturating_sub(self.rng.gen_range(0..6));
                host.stale_ledger = self.chain.hash_at(Height(height)).map(|tip| (until, tip));
            }
            Fault::Lies => {
                self.corrupt(id, span);
                self.kill(id, Duration::ZERO);
            }
            _ => unreachable!("{fault:?} does not strike one host"),
        }
    }

    /// Whatever starts on this host tells a few lies, for this long.
    pub fn corrupt(&mut self, id: HostId, span: Duration) {
        let count = self.rng.gen_range(1..=3);
        let mut own = Lie::ALL.into_iter().choose_multiple(&mut self.rng, count);
        own.extend((self.scenario.seed % 3 == 1).then_some(Lie::ReorderedPayouts));
        let lies = if self.scenario.plot.is_empty() { own } else { self.scenario.plot.clone() };
        self.note(format_args!("host {id} tells {lies:?} for {span:?}"));
        self.signers.hosts[id].lies = lies.iter().copied().collect();
        lies.into_iter().for_each(|lie| *self.findings.lies.entry(lie).or_default() += 1);
        self.after(span, Due::Mend(id));
    }

    /// Lies about key generation need a liar that is there before the ceremony is.
    pub fn corrupt_from_the_start(&mut self) {
        // In a severe climate, liars and the members that they left without a share may be more than n−t.
        let span = if self.scenario.climate == Climate::Severe { self.up_to(ms(30_000)) } else { NEVER };
        for member in self.scenario.corrupt.clone() {
            self.corrupt(member, span);
        }
    }

    pub fn mend(&mut self, id: HostId) {
        let host = &mut self.signers.hosts[id];
        if host.member != id {
            self.switch_off(id);
        } else if !std::mem::take(&mut host.lies).is_empty() {
            self.faults.calm_from = self.faults.calm_from.max(self.now);
            self.kill(id, Duration::ZERO);
        }
    }

    fn partition(&mut self, victims: &[HostId], is_one_way: bool, span: Duration) {
        let inside: Vec<Place> =
            victims.iter().map(|id| Place::Member(self.signers.hosts[*id].member)).collect();
        let everywhere = (0..self.scenario.signers()).map(Place::Member).chain([Place::Log, Place::Ledger]);
        // Often some paths stay, so that signers disagree on who is there.
        let share = pick(&mut self.rng, &[0.5, 0.8, 1.0]);
        let outside =
            everywhere.filter(|place| !inside.contains(place) && self.rng.gen_bool(share)).collect();
        let mut sides: [Vec<Place>; 2] = [inside, outside];
        sides.shuffle(&mut self.rng);
        let [these, those] = sides;
        self.note(format_args!("nothing gets from {these:?} to {those:?}"));
        if !is_one_way {
            self.faults.cuts.push((self.now + span, those.clone(), these.clone()));
        }
        self.faults.cuts.push((self.now + span, these, those));
    }

    /// Splits the log, and then keeps moving signers between the branches, to have a coin signed away on both.
    /// Corrupt signers help, by forgetting their anchors.
    fn fork(&mut self) {
        if self.faults.forked_at.is_none() {
            self.faults.forked_at = Some(self.now);
            self.log.branches.push(self.log.branches[0].clone());
        }
        let share_on_second = pick(&mut self.rng, &[0.0, 0.2, 0.5, 0.8, 1.0]);
        for id in 0..self.signers.hosts.len() {
            let branch = usize::from(self.rng.gen_bool(share_on_second));
            let host = &mut self.signers.hosts[id];
            if self.scenario.corrupt.contains(&host.member) {
                host.disk.clear();
            }
            // A running follower would see that the hashes do not link. Only the anchor tells a new process.
            if std::mem::replace(&mut host.branch, branch) != branch {
                self.kill(id, Duration::ZERO);
            }
        }
        let delay = ms(1_000) + self.up_to(ms(3_000));
        self.after(delay, Due::Strike(Fault::Fork));
    }
}
