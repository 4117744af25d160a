//! What confirms a block, for a follower on a real replica and for the bare tally.

use std::{fs, sync::Arc};

use federation::{Committee, Key, Position, State, Statement, Timestamp, genesis::Charter};
use follower::{Doubt, Federation, Follower, Options, anchor::Anchor, tally::Tally};
use futures::future::join_all;
use tokio::task::JoinSet;

use crate::{
    dissent::report,
    member::Member,
    site::{Site, eventually, follow_until, patiently, unconfirmed, until},
};

async fn run_signer(site: &Site, name: &str, member: &Member) -> JoinSet<()> {
    site.stop_the_stand_ins();
    let identity = Some(Arc::clone(&member.identity));
    let mut follower = site.follow(Options { anchored: true, identity, ..site.node(name) }).await;
    JoinSet::from_iter([async move { while follower.next().await.is_ok() {} }])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_committee_confirms_alone_only_once_the_old_has_reported_its_activation() {
    let (site, heir) = (Site::new(), Member::new("heir"));
    site.start_replica();
    site.make_key(&site.founder).await;
    let activated = site.hand_over(&heir).await;
    let _heir = run_signer(&site, "heir", &heir).await;
    let mut gateway = site.follow(Options::default()).await;
    let progress = gateway.progress();
    eventually(|| progress.doubt() == Some(Doubt::TooFew { answered: 0, needed: 1 })).await;
    assert!(progress.confirmed() < activated.position());

    let state = site.federation.unconfirmed_state().await.unwrap();
    let relieved = site.say(&site.founder.identity, Statement::Report(report(&state))).await;
    until(&mut gateway, |update| update.caught_up).await.unwrap();
    assert!(patiently(site.federation.current_state()).await.unwrap().position() >= relieved);
}

/// So it is for a wiped gateway, when no reports were made for a long time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_blocks_than_can_be_held_are_all_shown_in_order_once_they_are_confirmed() {
    let site = Site::new();
    let config = bulletin::Config::new(site.path("b1/bulletin"));
    let mut forgery = crate::forger::Forgery::new(site.federation.genesis.id.0, &site.key.0);
    let hashes: Vec<_> = (0..5_000).map(|at| forgery.push(1_700_000_000_000 + at, &[])).collect();
    fs::create_dir_all(config.log_folder(0)).unwrap();
    fs::write(config.log_folder(0).join("blocks"), forgery.frames()).unwrap();
    site.start_replica();

    let mut gateway = site.follow(Options::default()).await;
    let progress = gateway.progress();
    eventually(|| progress.newest().position().0 >= 5_000).await;
    assert_eq!(progress.confirmed(), Position(0));
    let _founder = run_signer(&site, "founder", &site.founder).await;
    for (position, hash) in (1..).zip(hashes) {
        let update = patiently(gateway.next()).await.unwrap();
        assert_eq!((update.state.position().0, update.hash, update.confirmed), (position, hash, true));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_append_returns_and_a_snapshot_is_taken_only_once_its_block_is_confirmed() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    let mut gateway = site.follow(Options { unconfirmed: false, ..site.node("gateway") }).await;
    let (writer, progress) = (gateway.writer(follower::LINGER), gateway.progress());
    tokio::spawn(async move { while gateway.next().await.is_ok() {} });
    let appends = (0..3).map(|_| site.request(&site.depositor)).collect::<Vec<_>>();
    let appended =
        tokio::spawn(async move { join_all(appends.into_iter().map(|it| writer.append(it))).await });
    let filled = site.fill().await;
    eventually(|| progress.newest().position() > filled + 5).await;
    assert!(!appended.is_finished() && site.snapshots("gateway").is_empty());

    let _founder = run_signer(&site, "founder", &site.founder).await;
    assert!(patiently(appended).await.unwrap().iter().all(Result::is_ok));
    eventually(|| !site.snapshots("gateway").is_empty()).await;
}

/// A log of empty blocks, and a committee of 3 of 4.
struct Bench {
    tally: Tally,
    members: Vec<Key>,
}

fn at(position: u64) -> Anchor {
    Anchor { position: Position(position), hash: [position as u8; 32] }
}

impl Bench {
    fn new(blocks: u64) -> Self {
        let site = Site::new();
        let card = |index| Member::new(&format!("s{index}")).committee.members.remove(0);
        let committee = Committee::new((0..4).map(card).collect(), None, None);
        let members = committee.members.iter().map(|card| card.identity).collect();
        let charter = Charter { committee, ..site.federation.genesis.charter.clone() };
        fs::write(site.path("genesis.toml"), charter.to_toml()).unwrap();
        let state = Federation::load(site.path("genesis.toml")).unwrap().opening_state().unwrap();
        let mut bench = Self { tally: Tally::new(Arc::new(state), at(0).hash), members };
        bench.grow(blocks);
        bench
    }

    fn grow(&mut self, blocks: u64) {
        for _ in 0..blocks {
            let mut state = State::clone(self.tally.state());
            let hash = at(state.position().0 + 1).hash;
            state.apply(&hash, Timestamp(1), 0, []);
            self.tally.extend(Arc::new(state), hash);
        }
    }

    /// Gives what is confirmed and fresh afterwards.
    fn hear(&mut self, member: usize, anchor: Anchor, poll: u64) -> (u64, u64) {
        self.tally.hear(self.members[member], anchor, poll);
        (self.tally.confirmed().0, self.tally.fresh())
    }
}

#[tokio::test]
async fn only_t_members_in_the_own_log_confirm_a_block_or_make_a_poll_fresh() {
    let mut bench = Bench::new(9);
    assert_eq!([bench.hear(0, at(9), 5), bench.hear(0, at(8), 6), bench.hear(1, at(7), 5)], [(0, 0); 3]);
    bench.tally.hear(Member::new("stranger").identity.public().into(), at(9), 7);
    assert_eq!(bench.hear(2, Anchor { hash: [99; 32], ..at(9) }, 7), (0, 0), "another branch counts");
    assert_eq!(bench.hear(2, at(4), 0), (4, 0), "an answer to no poll is fresh");
    assert_eq!(bench.hear(3, at(10), 7), (4, 0), "an anchor beyond the log counts");
    bench.grow(1);
    assert_eq!((bench.tally.confirmed().0, bench.tally.fresh(), bench.tally.unanimous()), (7, 5, 0));
    assert_eq!((bench.hear(2, at(1), 6), bench.tally.unanimous()), ((7, 6), 5));
}

#[tokio::test]
async fn a_log_that_lags_reaches_the_members_although_they_keep_moving() {
    let mut bench = Bench::new(0);
    for position in 100..300 {
        (0..3).for_each(|member| _ = bench.hear(member, at(position), 0));
        bench.grow(1);
    }
    assert!(bench.tally.confirmed() >= Position(100));
}

#[tokio::test]
async fn a_branch_is_given_up_only_when_t_members_are_on_another() {
    let (mut bench, other) = (Bench::new(3), Anchor { hash: [99; 32], ..at(4) });
    (0..2).for_each(|member| _ = bench.hear(member, other, 0));
    assert!(!bench.tally.is_outrun());
    bench.hear(2, other, 0);
    assert!(bench.tally.is_outrun() && !bench.tally.is_losing());
    bench.grow(1);
    assert!(bench.tally.is_losing() && bench.tally.confirmed() == Position(0));
}

#[tokio::test]
async fn answers_from_before_a_cut_and_after_it_do_not_add_up() {
    let mut bench = Bench::new(3);
    assert_eq!([bench.hear(0, at(3), 5), bench.hear(1, at(4), 5), bench.hear(2, at(4), 5)], [(0, 0); 3]);
    let mut state = State::clone(bench.tally.state());
    state.apply_cut(&at(4).hash, &state.cut(&at(3).hash));
    bench.tally.extend(Arc::new(state), at(4).hash);
    assert_eq!(bench.hear(3, at(3), 5), (0, 0));
    assert_eq!(bench.hear(3, at(4), 5), (4, 5));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_goes_on_to_a_new_volume_while_other_threads_ask_for_its_doubts() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    let (mut follower, asking) = (site.follow(unconfirmed()).await, Arc::new(()));
    for _ in 0..2 {
        let (progress, asking) = (follower.progress(), Arc::downgrade(&asking));
        std::thread::spawn(move || {
            while asking.strong_count() > 0 {
                progress.doubt();
            }
        });
    }
    for volume in 1..=3 {
        site.amend(|_| ()).await;
        until(&mut follower, |update| update.state.volume().number == volume).await.unwrap();
    }
}

/// The signer is down while a volume ends, and the replica then loses its disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_leaves_a_lost_branch_that_has_crossed_the_end_of_a_volume() {
    let site = Site::new();
    let replica = site.start_replica();
    let founded = site.make_key(&site.founder).await.position();
    site.stop_the_stand_ins();
    let start_signer = async || {
        let mut signer = patiently(Follower::start(&site.afresh(), site.signer("signer"))).await.unwrap();
        JoinSet::from_iter([async move { while signer.next().await.is_ok() {} }])
    };
    let mut signer = start_signer().await;
    let mut gateway = patiently(Follower::start(&site.afresh(), Options::default())).await.unwrap();
    until(&mut gateway, |update| update.state.position() > founded).await.unwrap();
    signer.shutdown().await;
    site.await_silence("signer");

    let (progress, lost) = (gateway.progress(), site.amend(|_| ()).await.position());
    follow_until(&mut gateway, || progress.newest().volume().number == 1).await;
    replica.abort();
    eventually(|| !service::DataDir::is_locked(site.path("b1"))).await;
    eventually(|| fs::remove_dir_all(site.path("b1")).is_ok()).await;
    let (writer, request) = (gateway.writer(follower::LINGER), site.request(&site.depositor));
    let appended = tokio::spawn(async move { writer.append(request).await });
    site.start_replica();
    let _signer = start_signer().await;

    let mut shown = gateway.state().position();
    let is_beyond = |update: &follower::Update| {
        assert_eq!((update.state.position(), update.state.volume().number), (shown + 1, 0));
        shown = update.state.position();
        shown > lost && update.caught_up
    };
    until(&mut gateway, is_beyond).await.unwrap();
    follow_until(&mut gateway, || appended.is_finished()).await;
}
