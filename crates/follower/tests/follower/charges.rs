//! The auditor's model of prices, on logs that the test writes block by block.

use std::sync::Arc;

use audit::Auditor;
use bitcoin::{Amount, ScriptBuf};
use bulletin::Block;
use federation::{
    Entry, Key, Params, Request, RequestId, Statement, Timestamp,
    ceremony::Phase,
    governance::{Action, Motion},
    settlement::Memo,
};

use crate::{member::Member, site::Site};

struct Log {
    site: Site,
    auditor: Auditor,
    payee: Key,
}

impl Log {
    /// Prices are on, a key is active, and the payee has an account.
    fn new() -> Self {
        let site = Site::with(Params {
            fee_cover_percent: 125,
            min_deposit: Amount::from_sat(40_000),
            ..Params::default()
        });
        let mut log = Self::found(site);
        log.append(vec![log.transfer(Memo::Account(log.payee).script())]);
        log
    }

    fn found(site: Site) -> Self {
        let auditor = Auditor::new(site.federation.opening_state().unwrap());
        let mut log = Self { payee: site.founder.identity.public().into(), site, auditor };
        log.append(Vec::new());
        while log.auditor.state().running_ceremony().is_some() {
            log.append(log.next_phase(&log.site.founder));
        }
        log
    }

    fn append(&mut self, entries: Vec<Vec<u8>>) {
        let state = self.auditor.state();
        let opened: Vec<_> = entries.iter().map(|bytes| Entry::open(bytes, state.id()).unwrap()).collect();
        let (height, entries) = (state.position().0 + 1, entries.into_iter().map(Into::into).collect());
        let timestamp_ms = 1_800_000_000_000 + 10 * height;
        let block = Block { height, hash: rand::random(), parent: [0; 32], timestamp_ms, entries };
        self.auditor.apply(&block, &opened).unwrap();
    }

    fn next_phase(&self, member: &Member) -> Vec<Vec<u8>> {
        let state = self.auditor.state();
        let statements = member.statements(state.running_ceremony().unwrap());
        statements.into_iter().map(|statement| statement.seal(state, &member.identity)).collect()
    }

    fn transfer(&self, script: ScriptBuf) -> Vec<u8> {
        let (state, secret) = (self.auditor.state(), &self.site.depositor);
        let id = RequestId::new(Timestamp(state.now().0), rand::random());
        let (account, amount) = (secret.public().into(), Amount::from_sat(100_000));
        let request = Request { account, id, amount, max_fee: Some(amount), script, terms: None };
        request.seal(&secret.sign(&request.message(state.id()).0))
    }

    fn assert_passes_with(&self, transfers: u64) {
        assert_eq!((self.auditor.finish(), self.auditor.counts().transfers), (Ok(()), transfers));
    }
}

#[tokio::test]
async fn a_transfer_passes_however_its_memo_is_pushed() {
    let mut log = Log::new();
    for push in [&[0x4c, 35][..], &[0x4d, 35, 0], &[0x4e, 35, 0, 0, 0]] {
        let script = [&[0x6a], push, b"LL\x01", &log.payee.0].concat();
        log.append(vec![log.transfer(script.into())]);
    }
    log.assert_passes_with(4);
}

/// Prices follow a rise only after two seconds, and the new key is active sooner.
#[tokio::test]
async fn a_request_passes_in_the_block_of_an_activation_just_after_the_least_fee_rate_was_raised() {
    let (mut log, heir) = (Log::new(), Member::new("heir"));
    let state = log.auditor.state();
    let mut amendment = state.amendment();
    amendment.params.insert("min_fee_rate".into(), 45);
    amendment.committee = Some(Arc::new(heir.committee.clone()));
    let (ceremony, expires) = (state.newest_ceremony().id, state.now() + 600_000);
    let motion = Motion { ceremony, expires, action: Action::Amend(amendment.into()) };
    log.append(vec![Statement::Propose(motion).seal(state, &log.site.founder.custodian)]);
    while let Some(ceremony) = log.auditor.state().running_ceremony() {
        let mut entries = log.next_phase(&heir);
        if matches!(ceremony.phase, Phase::Proving { .. }) {
            entries.push(log.transfer(Memo::Account(log.payee).script()));
        }
        log.append(entries);
    }
    log.assert_passes_with(2);
}

#[tokio::test]
#[should_panic(expected = "the request counts on both logs")]
async fn known_bug_47_a_request_counts_on_one_log_only_if_a_genesis_file_is_started_twice() {
    let mut first = Log::new();
    let request = first.transfer(Memo::Account(first.payee).script());
    first.append(vec![request.clone()]);
    first.assert_passes_with(2);
    let mut second = Log::found(first.site);
    second.append(vec![request]);
    assert!(second.auditor.counts().transfers == 0, "the request counts on both logs");
}
