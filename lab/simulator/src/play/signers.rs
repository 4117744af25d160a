//! Signers start, step and die. This takes the place of the signer's shell and of its follower.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use federation::{Event, Key};
use follower::anchor::{Anchor, Guard, Step};
use harness::history::NonceUse;
use signer::{
    Action, Input, Job, Lane, Reply, Signer, Subject,
    ledger::Question,
    misbehave::{Evidence, Liar},
};

use crate::{
    scenario::{Member, name},
    time::{NEVER, Time, ms},
    trace::{Brief, Trace},
    world::{
        World,
        agenda::Due,
        faults::Place,
        links::End,
        log::Block,
        signers::{Host, HostId, Pid, Process, Signers},
    },
};

/// A follower applies this many blocks at a time.
const RUN_BLOCKS: usize = 64;
/// A follower whose last block is older than this does not count as caught up.
const STALE_AFTER: Duration = Duration::from_secs(2);
const CURVE_MULTIPLICATION: Duration = Duration::from_micros(40);

impl World {
    pub fn start(&mut self, id: HostId) {
        let (pid, origin) = (self.signers.processes.len(), self.up_to(ms(5_000)));
        let host = &mut self.signers.hosts[id];
        if host.pid.is_some() || self.now < host.down_until {
            return;
        }
        let keys = &self.people.operators[host.member];
        let liar = || Liar::new(host.lies.clone(), Arc::clone(&keys.identity));
        self.signers.processes.push(Some(Process {
            host: id,
            signer: Signer::new(keys.card.identity, keys.encryption.clone()),
            liar: (!host.lies.is_empty()).then(liar),
            guard: Guard::new(host.disk.last().copied()),
            position: 0,
            activated: Vec::new(),
            is_reading: false,
            peers: BTreeSet::new(),
            is_dialling: false,
            inbox: Vec::new(),
            clock: (origin, self.now),
            alarm: NEVER,
        }));
        (host.pid, host.in_service, host.paused_until) = (Some(pid), true, Time::ZERO);
        let member = host.member;
        self.note(format_args!("{} starts on host {id}", name(member)));
        self.offer_blocks(pid);
    }

    /// Ends the host's process, and starts another once it has been `down` for long enough.
    pub fn kill(&mut self, id: HostId, down: Duration) {
        let host = &mut self.signers.hosts[id];
        host.down_until = host.down_until.max(self.now + down);
        let (pid, in_service) = (host.pid.take(), host.in_service);
        if let Some(pid) = pid {
            self.signers.processes[pid] = None;
            self.close_links_of(pid);
        }
        if in_service {
            self.after(down, Due::Start(id));
        }
    }

    pub fn switch_off(&mut self, id: HostId) {
        self.signers.hosts[id].in_service = false;
        self.kill(id, NEVER);
    }

    pub fn give(&mut self, pid: Pid, input: Input) {
        if let Some(process) = self.signers.process(pid) {
            process.inbox.push(input);
            self.step(pid);
        }
    }

    pub fn wake(&mut self, pid: Pid) {
        if let Some(process) = self.signers.process(pid).filter(|process| process.alarm == self.now) {
            process.alarm = NEVER;
            self.step(pid);
        }
    }

    fn step(&mut self, pid: Pid) {
        let Signers { hosts, processes } = &mut self.signers;
        let Some(process) = &mut processes[pid] else { return };
        let Host { member, branch, paused_until, drift: (drift_until, speed), .. } = hosts[process.host];
        if self.now < paused_until {
            return self.set_alarm(pid, paused_until);
        }
        let speed = if self.now < drift_until { speed } else { 1.0 };
        let local = process.clock.0 + (self.now - process.clock.1).mul_f64(speed);
        process.clock = (local, self.now);

        let inputs = std::mem::take(&mut process.inbox);
        for input in &inputs {
            if let Input::Log { state, .. } = input {
                process.activated = state.epochs().map(|record| record.group_key).collect();
            }
        }
        let (actions, junk) = match &mut process.liar {
            None => (process.signer.step(local, inputs), Vec::new()),
            Some(liar) => {
                let answered_from: Vec<_> = inputs
                    .iter()
                    .filter_map(|input| match input {
                        Input::Reply(link, Reply::Answer(..)) => self.findings.signed_from.get(link).copied(),
                        _ => None,
                    })
                    .collect();
                let deeds = liar.step(&mut process.signer, local, inputs, &mut self.rng);
                // A fork's other branch may plan the same transaction under another number. That is a mandate only for
                // a signer that had read it there.
                for bait in deeds.baits.iter().filter(|bait| bait.is_signed) {
                    let had_mandate = |&(signer, branch, position): &(Member, usize, usize)| {
                        signer == self.people.member(&bait.peer)
                            && bait
                                .renumbered
                                .is_some_and(|it| plans(&self.log.branches[branch].blocks[..=position], it))
                    };
                    self.findings.signed_without_mandate |= !answered_from.iter().any(had_mandate);
                }
                (deeds.actions, deeds.junk)
            }
        };
        for action in actions.iter().filter(|_| self.faults.forked_at.is_some()) {
            if let Action::Reply(link, Reply::Answer(_, Ok(_))) = action {
                self.findings.signed_from.insert(*link, (member, branch, process.position));
            }
        }
        self.findings.signed_without_mandate |=
            actions.iter().any(|action| proves_one_of(&process.activated, action));
        let wake_at = self.now + (process.signer.wake_at() - local).div_f64(speed);
        self.set_alarm(pid, wake_at);
        for action in actions {
            self.perform(pid, member, branch, action);
        }
        for entry in junk {
            self.post(Place::Member(member), branch, entry);
        }
    }

    /// An alarm that is set already may ring early, which a signer must not mind.
    fn set_alarm(&mut self, pid: Pid, at: Time) {
        if let Some(process) = self.signers.process(pid).filter(|process| at < process.alarm) {
            process.alarm = at;
            self.after(at - self.now, Due::Wake(pid));
        }
    }

    fn perform(&mut self, pid: Pid, member: Member, branch: usize, action: Action) {
        match action {
            Action::Post(statement) => {
                self.print(Trace::Messages, format_args!("{} posts {}", name(member), Brief(&statement)));
                let Some(state) = self.signers.process(pid).and_then(|it| it.signer.state()) else { return };
                let entry = statement.seal(state, &self.people.operators[member].identity);
                self.post(Place::Member(member), branch, entry);
            }
            Action::Confirm(position) => self.poll(pid, position),
            Action::ReadKeys => {
                let keys = self.people.operators[member].encryption.clone();
                let delay = self.up_to(ms(200));
                self.after(delay, Due::Input(pid, Box::new(Input::Keys(keys))));
            }
            Action::Connect(peers) => {
                let peers = peers.keys().map(|identity| self.people.member(identity)).collect();
                self.connect(pid, peers);
            }
            Action::Call(link, call) => {
                self.overhear(pid, &call);
                self.send(link, End::Acceptor, Input::Call(link, call));
            }
            Action::Reply(link, reply) => self.send(link, End::Dialler, Input::Reply(link, reply)),
            Action::Run(lane, job) => {
                if let Job::Sign { mandate, .. } = &job
                    && let Some(planned) = mandate.planned()
                    && let Some(state) = self.signers.process(pid).and_then(|it| it.signer.state().cloned())
                {
                    self.judge_partial_signature(member, branch, &state, planned);
                }
                let work = CURVE_MULTIPLICATION * job.weight() as u32;
                let queued = if lane == Lane::Background { ms(50) } else { ms(1) };
                let delay = work + self.up_to(queued) + self.slowness(pid);
                self.after(delay, Due::Run(pid, Box::new(job)));
            }
            Action::Ledger(question) => {
                let sending =
                    self.transmit(Place::Member(member), Place::Ledger, || question_bytes(&question));
                let delay = self.latency() + self.slowness(pid) + sending;
                self.after(delay, Due::Ask(pid, Box::new(question)));
            }
        }
    }

    /// What a slow host adds to all that it does.
    pub fn slowness(&mut self, pid: Pid) -> Duration {
        let is_slow = self.signers.host_of(pid).is_some_and(|host| self.now < host.slow_until);
        if is_slow { self.up_to(ms(800)) } else { Duration::ZERO }
    }

    pub fn run_job(&mut self, pid: Pid, job: Job) {
        let Some(member) = self.signers.host_of(pid).map(|host| host.member) else { return };
        for evidence in Evidence::of_job(&job) {
            if let Evidence::Nonce { nonce, .. } = evidence {
                let nonce = postcard::to_stdvec(&nonce).expect("a nonce encodes");
                self.findings.nonce_uses.push(NonceUse { signer: name(member), nonce });
            }
        }
        let done = job.run(&mut self.rng);
        self.give(pid, Input::Done(done));
    }

    /// Tells a process that there are blocks to read.
    pub fn offer_blocks(&mut self, pid: Pid) {
        self.offer_blocks_after(pid, Duration::ZERO);
    }

    fn offer_blocks_after(&mut self, pid: Pid, download: Duration) {
        if self.signers.process(pid).is_some_and(|process| !std::mem::replace(&mut process.is_reading, true))
        {
            let delay = self.latency() + self.slowness(pid) + download;
            self.after(delay, Due::ReadLog(pid));
        }
    }

    /// As the follower does: each block passes the guard, and the anchor is durable before the duties see it.
    pub fn read_log(&mut self, pid: Pid) {
        let Signers { hosts, processes } = &mut self.signers;
        let Some(process) = &mut processes[pid] else { return };
        let (id, host) = (process.host, &mut hosts[process.host]);
        process.is_reading = false;
        if self.now < host.paused_until
            || self.faults.is_cut(self.now, Place::Log, Place::Member(host.member))
        {
            return;
        }
        let (blocks, mut signable) = (&self.log.branches[host.branch].blocks, None);
        let (member, mut bytes) = (host.member, 0);
        for block in blocks.iter().skip(process.position + 1).take(RUN_BLOCKS) {
            if host.is_stopped
                && host.disk.last().is_none_or(|anchor| anchor.position < block.record.position)
            {
                return;
            }
            bytes += block.bytes;
            match process.guard.observe(Anchor { position: block.record.position, hash: block.hash }) {
                Ok(Step::Wait) => {}
                Ok(Step::Go) => signable = Some(block),
                Ok(Step::Record(anchor)) => {
                    host.disk.push(anchor);
                    self.findings.anchors.push((member, anchor));
                    signable = Some(block);
                }
                Err(fork) => {
                    self.findings.count("signers that refused a forked log");
                    self.note(format_args!("host {id} halts: {fork}"));
                    return self.kill(id, ms(1_000));
                }
            }
            process.position += 1;
        }
        let is_behind = process.position + 1 < blocks.len();
        let signable = signable.cloned();
        let download = self.transmit(Place::Log, Place::Member(member), || bytes);
        if let Some(block) = signable {
            let caught_up = !is_behind && self.now + download < block.made_at + STALE_AFTER;
            let input = Input::Log { state: Arc::clone(&block.state), caught_up };
            if download.is_zero() {
                self.give(pid, input)
            } else {
                self.after(download, Due::Input(pid, Box::new(input)))
            }
        }
        if is_behind {
            self.offer_blocks_after(pid, download);
        }
    }
}

/// JSON-RPC carries transactions and their ids as hex.
fn question_bytes(question: &Question) -> usize {
    2 * match question {
        Question::Submit { transaction, .. } => transaction.total_size() + 2 * 32,
        Question::Find(plans) => 32 * plans.len(),
        Question::Tip { .. } | Question::Block { .. } => 0,
    }
}

fn plans(blocks: &[Arc<Block>], subject: Subject) -> bool {
    blocks.iter().flat_map(|block| &block.record.events).any(|event| match event {
        Event::Planned { transaction } => {
            Subject::Transaction(transaction.number, transaction.txid) == subject
        }
        _ => false,
    })
}

/// Whether this signs the proving message of one of these keys.
fn proves_one_of(keys: &[Key], action: &Action) -> bool {
    let Action::Run(_, Job::Sign { mandate, .. }) = action else { return false };
    let key = mandate.key();
    keys.contains(&key.output_key().into()) && mandate.messages() == [key.proving_message().into()]
}
