//! What the bulletin lets on to the log: well-signed entries, from keys that the federation knows.

use std::{collections::HashSet, net::IpAddr, sync::Arc, time::Duration};

use bulletin::{Admission, Admitted, Archived, Class, Committee, Confirmers, Hash, Refusal};
use federation::{Body, Entry, Key, Request, State, Statement};
use follower::{Federation, census::Health, member};
use tokio::sync::watch;

use crate::copies::Stock;

/// Judges by the newest state that the replica's own follower has, which may lag the log.
pub(super) struct Hook {
    pub state: watch::Receiver<Option<Arc<State>>>,
    pub known: watch::Receiver<HashSet<IpAddr>>,
    pub stock: Arc<Stock>,
    pub federation: Federation,
}

impl Admission for Hook {
    fn admit(&self, entry: &[u8]) -> Result<Admitted, Refusal> {
        self.admit_all(&[entry]).remove(0)
    }

    fn admit_all(&self, entries: &[&[u8]]) -> Vec<Result<Admitted, Refusal>> {
        let Some(state) = self.state.borrow().clone() else {
            return vec![Err(Refusal::retry_later("the replica is starting")); entries.len()];
        };
        admit_all(&state, entries)
    }

    fn knows(&self, address: IpAddr) -> bool {
        self.known.borrow().contains(&service::network(address))
    }

    fn is_from_member(&self, key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
        let (state, key) = (self.state.borrow().clone(), Key(*key));
        state.is_some_and(|state| {
            state.is_serving(&key)
                && !member::who_signed(state.id(), message, &[(key, *signature)]).is_empty()
        })
    }

    fn confirmers(&self, volume: u64) -> Option<Confirmers> {
        let state = self.state.borrow().clone()?;
        let base = state.volumes().rfind(|it| it.number == volume)?.base.0;
        let committees = state.confirmers().map(|committee| Committee {
            members: committee.members.iter().map(|card| (card.name.clone(), card.identity.0)).collect(),
            threshold: committee.threshold(),
        });
        Some(Confirmers { base, position: state.position().0, committees: committees.collect() })
    }

    fn first_volume_without_a_confirmed_end(&self) -> u64 {
        let Some(state) = self.state.borrow().clone() else { return 0 };
        let confirmed = state.confirmed_on_the_log();
        state.volumes().rfind(|it| it.base <= confirmed).map_or(0, |it| it.number)
    }

    fn archived(&self, namespace: &Hash) -> Option<Archived> {
        let volume = self.federation.volumes().into_iter().find(|it| it.namespace.0 == *namespace)?;
        let (last, _) = self
            .federation
            .ordered_end(&volume)
            .filter(|_| self.stock.inventory.sound().contains(volume.number))?;
        Some(Archived {
            cluster: self.federation.cluster_of(&volume),
            last,
            path: self.federation.archive_path(&volume),
        })
    }

    fn rest(&self) -> Option<Duration> {
        let state = self.state.borrow().clone()?;
        // A state that lags cannot tell.
        let is_current = |rest_ms: &u64| service::now_ms() < state.now().0 + 2 * rest_ms;
        state.idle_block_ms().filter(is_current).map(Duration::from_millis)
    }

    fn deadline_ms(&self) -> Option<u64> {
        let state = self.state.borrow().clone()?;
        if state.is_review_due() {
            return Some(0);
        }
        // While the log's clock is ahead of ours it stands still, and a batch counts blocks.
        state.batch_deadline().map(|at| if state.now().0 > service::now_ms() { 0 } else { at.0 })
    }

    fn health(&self) -> Vec<u8> {
        let (position, term) =
            self.state.borrow().as_ref().map(|state| (state.position(), state.term())).unwrap_or_default();
        let health = Health {
            position,
            term,
            next_release: follower::next_release(),
            clock_ms: Some(service::now_ms()),
            unlinked: self.stock.status.wait().unlinked(),
            is_disk_unbounded: self.stock.alarm.is_raised(),
            awaited: self.stock.status.wait().awaited(),
            disk_ms: service::stages::Part::Disk.delay_ms(),
            late_ms: service::stages::Part::Peers.delay_ms(),
            holdings: self.stock.holdings(),
        };
        serde_json::to_vec(&health).expect("it is plain data")
    }
}

/// Whether a replica with this state takes an entry.
pub fn admit(state: &State, bytes: &[u8]) -> Result<Admitted, Refusal> {
    admit_all(state, &[bytes]).remove(0)
}

/// What [`admit`] says of each. The cheap check comes first, and the signatures that are left are checked together.
pub fn admit_all(state: &State, entries: &[&[u8]]) -> Vec<Result<Admitted, Refusal>> {
    let known: Vec<_> = entries.iter().map(|bytes| check_author(state, bytes).map(|()| *bytes)).collect();
    let to_open: Vec<_> = known.iter().flatten().copied().collect();
    let mut opened = Entry::open_all(&to_open, state.id()).into_iter();
    let mut judge_next = || {
        let entry = opened.next().expect("each entry is opened or turned down");
        judge(state, &entry.map_err(|bad| Refusal::permanent(bad.to_string()))?)
    };
    known.into_iter().map(|known| known.and_then(|_| judge_next())).collect()
}

fn check_author(state: &State, bytes: &[u8]) -> Result<(), Refusal> {
    let (kind, author) = Entry::claim(bytes).map_err(|bad| Refusal::permanent(bad.to_string()))?;
    if !state.knows(kind, &author) {
        // The block that introduces this key may be one that we have yet to apply.
        return Err(Refusal::retry_later("the federation does not know the entry's author"));
    }
    Ok(())
}

fn judge(state: &State, entry: &Entry) -> Result<Admitted, Refusal> {
    if state.is_stale(entry) {
        return Err(Refusal::permanent("the entry can no longer have any effect"));
    }
    if !state.may_say(entry) {
        return Err(Refusal::retry_later("the entry's author no longer serves, or is no key of its account"));
    }
    let class = match entry.body() {
        Body::Request(request) => class_of(state, request),
        // A report with no block to vote for is a heartbeat, and can wait for the next block of an idle log.
        Body::Statement(Statement::Report(report)) if report.blocks.is_empty() => Class::Background,
        Body::Statement(Statement::Chunk(_)) => Class::Attachment,
        // An heir's reports and payouts' signatures must not wait behind these.
        Body::Statement(Statement::Dealing { ceremony, .. } | Statement::Escrow { ceremony, .. })
            if ceremony.is_bequest() =>
        {
            Class::Attachment
        }
        Body::Statement(_) => Class::Control,
    };
    let author = if let Body::Request(request) = entry.body() { request.signer() } else { *entry.author() };
    Ok(Admitted { class, author: author.0 })
}

/// Only an accepted request pays a fee, so only one that would be accepted now is bulk. Its account can still spoil it
/// before it is ordered, with another that takes its id or its money. But that ends in a refusal or costs a fee, and
/// each refusal puts the account behind all those that have had fewer.
fn class_of(state: &State, request: &Request) -> Class {
    match state.would_accept(request) {
        true => Class::Bulk { rank: state.accounts().refusals(&request.signer()) },
        false => Class::Doubtful,
    }
}
