//! Hosts, their disks, and the signer processes on them.

use std::{collections::BTreeSet, time::Duration};

use bitcoin::BlockHash;
use federation::Key;
use follower::anchor::{Anchor, Guard};
use signer::{
    Input, Signer,
    misbehave::{Liar, Lie},
};

use crate::{scenario::Member, time::Time};

/// A member's own host has the member's number. Hosts of second copies come after those.
pub(crate) type HostId = usize;

/// Names one run of a signer. What was on its way to a process that has died is lost.
pub(crate) type Pid = usize;

pub(crate) struct Signers {
    pub hosts: Vec<Host>,
    pub processes: Vec<Option<Process>>,
}

#[derive(Clone, Default)]
pub(crate) struct Host {
    pub member: Member,
    pub pid: Option<Pid>,
    /// Every anchor that was made durable. The last is what the disk holds; a backup may hold any other.
    pub disk: Vec<Anchor>,
    pub lies: BTreeSet<Lie>,
    /// The branch of the log that it is shown.
    pub branch: usize,
    /// Whether its anchor is frozen.
    pub is_stopped: bool,
    /// The branch of the cut that it has yet to take.
    pub next_branch: Option<usize>,
    /// Whether its operator has it in service.
    pub in_service: bool,
    pub down_until: Time,
    pub paused_until: Time,
    pub slow_until: Time,
    /// Until when its ledger node is stuck at which block.
    pub stale_ledger: Option<(Time, BlockHash)>,
    /// Until when its clock runs at which speed.
    pub drift: (Time, f64),
}

pub(crate) struct Process {
    pub host: HostId,
    pub signer: Signer,
    pub liar: Option<Liar>,
    pub guard: Guard,
    /// The last block of the log that it has applied.
    pub position: usize,
    /// The keys that had been activated, in the last state that it was given.
    pub activated: Vec<Key>,
    pub is_reading: bool,
    /// The members that it keeps links with.
    pub peers: BTreeSet<Member>,
    pub is_dialling: bool,
    /// What has arrived while it was paused.
    pub inbox: Vec<Input>,
    /// Its own clock, and when that was last read.
    pub clock: (Duration, Time),
    pub alarm: Time,
}

impl Signers {
    pub fn new(members: usize) -> Self {
        let hosts = (0..members).map(|member| Host { member, ..Host::default() });
        Self { hosts: hosts.collect(), processes: Vec::new() }
    }

    pub fn process(&mut self, pid: Pid) -> Option<&mut Process> {
        self.processes[pid].as_mut()
    }

    /// The host of a process that is still running.
    pub fn host_of(&self, pid: Pid) -> Option<&Host> {
        Some(&self.hosts[self.processes[pid].as_ref()?.host])
    }

    pub fn running(&self) -> Vec<Pid> {
        self.hosts.iter().filter_map(|host| host.pid).collect()
    }
}
