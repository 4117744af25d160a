//! TCP between signers: in order and without loss, or closed.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, seq::IteratorRandom};
use signer::{Input, Lane, LinkId};

use super::capacity::size;
use crate::{
    scenario::{Member, name},
    time::ms,
    trace::{Brief, Trace},
    world::{
        World,
        agenda::Due,
        faults::Place,
        links::{End, Link},
        signers::Pid,
    },
};

/// A link closes when a message has been held up for this long, as the real sockets are set to.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(5);
const RETRANSMIT_AFTER: Duration = ms(200);

impl World {
    /// From now on, this process has links with these members only.
    pub fn connect(&mut self, pid: Pid, peers: BTreeSet<Member>) {
        let is_unwanted =
            |link: &Link| (0..2).any(|end| link.pids[end] == pid && !peers.contains(&link.members[1 - end]));
        self.close_links(is_unwanted);
        if let Some(process) = self.signers.process(pid) {
            process.peers = peers;
            self.dial_soon(pid, ms(20));
        }
    }

    fn dial_soon(&mut self, pid: Pid, pause: Duration) {
        if self.signers.process(pid).is_some_and(|process| !std::mem::replace(&mut process.is_dialling, true))
        {
            let delay = self.up_to(pause) + 2 * self.latency();
            self.after(delay, Due::Dial(pid));
        }
    }

    /// Opens the links that a process lacks, and tries again later for those that it cannot.
    pub fn dial(&mut self, pid: Pid) {
        let Some(process) = self.signers.process(pid) else { return };
        process.is_dialling = false;
        let mut missing: BTreeSet<(Member, Lane)> =
            process.peers.iter().flat_map(|peer| Lane::ALL.map(|lane| (*peer, lane))).collect();
        for link in self.links.open.values().filter(|link| link.pids[0] == pid) {
            missing.remove(&(link.members[1], link.lane));
        }
        missing.retain(|(peer, lane)| self.open_link(pid, *peer, *lane).is_none());
        if !missing.is_empty() {
            self.dial_soon(pid, ms(500));
        }
    }

    /// If there are two copies of the peer, either may pick up.
    fn open_link(&mut self, dialler: Pid, peer: Member, lane: Lane) -> Option<()> {
        let me = self.signers.host_of(dialler).filter(|host| self.now >= host.paused_until)?.member;
        let awake =
            self.signers.hosts.iter().filter(|host| host.member == peer && self.now >= host.paused_until);
        let acceptor = awake.filter_map(|host| host.pid).choose(&mut self.rng)?;
        let is_cut = |from, to| self.faults.is_cut(self.now, Place::Member(from), Place::Member(to));
        if is_cut(me, peer) || is_cut(peer, me) || !self.signers.process(acceptor)?.peers.contains(&me) {
            return None;
        }
        let link = LinkId(LinkId::FIRST.0 + self.links.made);
        self.links.made += 1;
        let queues = Default::default();
        self.links.open.insert(link, Link { lane, pids: [dialler, acceptor], members: [me, peer], queues });
        self.give(acceptor, Input::Accepted { link, peer: self.people.operators[me].card.identity, lane });
        self.give(dialler, Input::Dialled { link, peer: self.people.operators[peer].card.identity, lane });
        Some(())
    }

    pub fn send(&mut self, id: LinkId, to: End, message: Input) {
        let Some(&Link { pids, members, .. }) = self.links.open.get(&id) else { return };
        let [sender, receiver] = [1 - to as usize, to as usize].map(|end| Place::Member(members[end]));
        let bytes = || match &message {
            Input::Call(_, call) => size(call),
            Input::Reply(_, reply) => size(reply),
            _ => 0,
        };
        let delay =
            self.latency() + self.slowness(pids[1 - to as usize]) + self.transmit(sender, receiver, bytes);
        let queue = &mut self.links.open.get_mut(&id).expect("it is open").queues[to as usize];
        queue.push_back((self.now + delay, message));
        if queue.len() == 1 {
            self.after(delay, Due::Deliver(id, to));
        }
    }

    pub fn deliver(&mut self, id: LinkId, to: End) {
        let Some(link) = self.links.open.get_mut(&id) else { return };
        let (pid, sender, receiver) =
            (link.pids[to as usize], link.members[1 - to as usize], link.members[to as usize]);
        let queue = &mut link.queues[to as usize];
        if self.faults.is_cut(self.now, Place::Member(sender), Place::Member(receiver)) {
            let is_dead = self.now >= queue[0].0 + UNACKNOWLEDGED_LIMIT;
            return if is_dead { self.close(id) } else { self.after(RETRANSMIT_AFTER, Due::Deliver(id, to)) };
        }
        let (_, message) = queue.pop_front().expect("a delivery is due only for a message");
        if let Some(next) = queue.front().map(|(due, _)| *due) {
            self.after(next.saturating_sub(self.now), Due::Deliver(id, to));
        }
        if self.trace >= Trace::Messages {
            let (from, to) = (name(sender), name(receiver));
            match &message {
                Input::Call(_, call) => self.note(format_args!("{from} calls {to}: {}", Brief(call))),
                Input::Reply(_, reply) => self.note(format_args!("{from} answers {to}: {}", Brief(reply))),
                _ => {}
            }
        }
        self.give(pid, message);
    }

    pub fn close_links_of(&mut self, pid: Pid) {
        self.close_links(|link| link.pids.contains(&pid));
    }

    fn close_links(&mut self, is_doomed: impl Fn(&Link) -> bool) {
        let doomed = self.links.open.iter().filter(|(_, link)| is_doomed(link));
        for id in doomed.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close(id);
        }
    }

    /// An end may learn of it late, as when the other has lost power.
    fn close(&mut self, id: LinkId) {
        let Some(link) = self.links.open.remove(&id) else { return };
        for pid in link.pids {
            let delay =
                if self.rng.gen_ratio(1, 8) { self.up_to(UNACKNOWLEDGED_LIMIT) } else { self.latency() };
            self.after(delay, Due::Input(pid, Box::new(Input::Closed(id))));
        }
        self.dial_soon(link.pids[0], ms(100));
    }
}
