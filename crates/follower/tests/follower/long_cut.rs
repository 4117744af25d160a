//! Cuts of a log that is longer than a state remembers.

use std::{fs, ops::Range, path::PathBuf};

use bulletin::{Record, export::Header};
use federation::{
    Committee, Digest, Entry, Key, Position, RULES, Statement, Term, Timestamp,
    cut::{BadCut, BadStop, Cut, SignedCut, Stop},
    genesis::Charter,
};
use follower::{Doubt, Error, Federation, anchor::Anchor, cut, records::Batch, snapshots::Snapshot};

use crate::{
    dissent::report,
    forger::Forgery,
    member::Member,
    site::{Site, eventually, follow_until, patiently, until},
};

const BLOCKS: usize = 4_400;

/// A made-up volume, and its four members.
struct Log {
    site: Site,
    members: [Member; 4],
    records: Vec<Record>,
    tip: Snapshot,
}

impl Log {
    fn new(blocks: usize) -> Self {
        let (site, members) = (Site::new(), ["a", "b", "c", "d"].map(Member::new));
        let cards = members.iter().map(|it| it.committee.members[0].clone()).collect();
        let charter = Charter {
            committee: Committee::new(cards, None, None),
            ..site.federation.genesis.charter.clone()
        };
        fs::write(site.path("genesis.toml"), charter.to_toml()).unwrap();
        let mut state = site.afresh().opening_state().unwrap();
        let (mut forgery, mut hash) = (Forgery::new(state.id().0, &site.key.0), [0; 32]);
        for time in 1..=blocks as u64 {
            let said = state.running_ceremony().map(|it| Member::together(&members.each_ref(), it));
            let sealed: Vec<_> =
                said.into_iter().flatten().map(|(author, it)| it.seal(&state, &author.identity)).collect();
            let entries: Vec<_> = sealed.iter().map(|it| Entry::open(it, state.id()).unwrap()).collect();
            hash = forgery.push(time, &sealed);
            state.apply(&hash, Timestamp(time), federation::volume::size_of(&sealed), &entries);
        }
        let frames = &mut &forgery.frames()[..];
        let records = (0..blocks).map(|_| Record::read(frames).unwrap()).collect();
        let log = Self { site, members, records, tip: Snapshot { state: state.into(), hash } };
        log.tip.save_as_signer(&log.site.path("signer"), &log.members[0].identity).unwrap();
        log.keep(0..blocks);
        log
    }

    /// Leaves the signer only these records.
    fn keep(&self, places: Range<usize>) {
        let folder = self.site.path("signer/records/0");
        let _ = fs::remove_dir_all(&folder);
        fs::create_dir_all(&folder).unwrap();
        let name = (places.start + 1).to_string();
        fs::write(folder.join(name), Batch::encode(&self.records[places], Some(self.tip.anchor()))).unwrap();
    }

    /// Gives the signer `holder` a branch that shares this log's first blocks, and says what its one file holds. So many members
    /// report the block `reported` there.
    fn branch(&self, shared: usize, reported: usize, reporters: usize) -> Vec<u8> {
        let mut state = self.site.afresh().opening_state().unwrap();
        let (mut forgery, mut hash) = (Forgery::new(state.id().0, &self.site.key.0), [0; 32]);
        let (blocks, mut reports) = (shared + 20, Vec::new());
        for place in 0..blocks {
            let (time, sealed): (_, Vec<Vec<u8>>) =
                match self.records[..shared].get(place).map(Record::to_block) {
                    Some(block) => (block.timestamp_ms, block.entries.iter().map(|it| it.to_vec()).collect()),
                    None => (place as u64 + 2, std::mem::take(&mut reports)),
                };
            let open = |it: &Vec<u8>| Entry::open(it, state.id()).unwrap();
            let entries: Vec<_> = sealed.iter().map(open).collect();
            hash = forgery.push(time, &sealed);
            state.apply(&hash, Timestamp(time), federation::volume::size_of(&sealed), &entries);
            if place + 1 == reported {
                let seal = |it: &Member| Statement::Report(report(&state)).seal(&state, &it.identity);
                reports = self.members[..reporters].iter().map(seal).collect();
            }
        }
        assert_eq!(state.confirmed_by_reports().0, if reporters < 3 { 0 } else { reported as u64 });
        let frames = &mut &forgery.frames()[..];
        let records = Vec::from_iter((0..blocks).map(|_| Record::read(frames).unwrap()));
        assert_eq!(records[shared - 1].to_block().hash, self.anchor(shared).hash);
        let bytes = Batch::encode(&records, Some(Anchor { position: state.position(), hash }));
        fs::create_dir_all(self.site.path("holder/records/0")).unwrap();
        fs::write(self.site.path("holder/records/0/1"), &bytes).unwrap();
        bytes.to_vec()
    }

    fn archive(&self) {
        let header = Header { namespace: self.tip.state.id().0, heights: 1..=self.records.len() as u64 };
        let frames = self.records.iter().flat_map(Record::frame);
        fs::create_dir(self.site.path("archive")).unwrap();
        let bytes = Vec::from_iter(header.to_bytes().into_iter().chain(frames));
        fs::write(self.site.path("archive/volume-00000.log"), bytes).unwrap();
    }

    fn anchor(&self, position: usize) -> Anchor {
        Anchor { position: Position(position as u64), hash: self.records[position - 1].to_block().hash }
    }

    fn gatherer(&self) -> Key {
        self.members[0].identity.public().into()
    }

    /// As a command on the signer's machine finds it.
    fn federation(&self) -> Federation {
        let mut federation = self.site.afresh();
        federation.borrow_snapshots(&self.site.path("signer"), self.gatherer());
        federation
    }

    fn stops(&self, anchors: &[Anchor]) -> Vec<Stop> {
        let stop = |(member, at): (&Member, &Anchor)| {
            Stop::sign(self.tip.state.id(), Term(0), at.position, Digest(at.hash), &member.identity)
        };
        self.members.iter().zip(anchors).map(stop).collect()
    }

    fn write_with(&self, name: &str, anchors: &[Anchor], cut: Cut) -> PathBuf {
        let approvals =
            self.members.iter().map(|it| cut.approve(self.tip.state.id(), &it.custodian)).collect();
        let (signed, path) = (SignedCut { cut, stops: self.stops(anchors), approvals }, self.site.path(name));
        cut::write(&self.site.afresh(), &self.site.path("signer"), self.gatherer(), &signed, &path).unwrap();
        path
    }

    fn cut(&self) -> Cut {
        self.tip.state.cut(&self.tip.hash)
    }

    fn write(&self, name: &str) -> PathBuf {
        self.write_with(name, &[self.tip.anchor(); 3], self.cut())
    }

    fn bookmark_the_cut(&self) {
        let (mut state, cut) = (federation::State::clone(&self.tip.state), self.cut());
        let hash = cut.id(state.id()).0;
        state.apply_cut(&hash, &cut);
        self.site.afresh().save_bookmark(&Snapshot { state: state.into(), hash }).unwrap();
    }

    /// Starts a node, and runs it until it has passed the cut.
    async fn take(&self, options: follower::Options) -> follower::Follower {
        let mut node = patiently(follower::Follower::start(&self.site.afresh(), options)).await.unwrap();
        if node.state().term() == Term(0) {
            until(&mut node, |it| it.state.term() == Term(1)).await.unwrap();
        }
        node
    }

    fn signer(&self) -> follower::Options {
        follower::Options { identity: Some(self.members[0].identity.clone()), ..self.site.signer("signer") }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stops_that_the_state_has_forgotten_count_only_if_they_lie_on_the_log() {
    let log = Log::new(BLOCKS);
    let anchors = [BLOCKS, 200, 100, 50].map(|position| log.anchor(position));
    for (place, name) in [(1, "b"), (2, "c"), (3, "d")] {
        let mut anchors = anchors;
        anchors[place].hash[31] ^= 1;
        let refusal = cut::verify(&log.federation(), &log.write_with("false", &anchors, log.cut())).map(drop);
        let astray = BadCut::Stop(name.into(), BadStop::Branch(anchors[place].position));
        assert!(matches!(&refusal, Err(Error::BadCut { bad, .. }) if *bad == astray), "{refusal:?}");
    }
    cut::install(&log.federation(), &log.write_with("true", &anchors, log.cut())).unwrap();
    log.take(log.site.node("new")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_draft_carries_a_forgotten_stop_only_if_the_quorum_needs_it() {
    let log = Log::new(BLOCKS);
    let carried =
        |positions: [usize; 4]| log.tip.state.stops_to_carry(&log.stops(&positions.map(|it| log.anchor(it))));
    assert_eq!([[BLOCKS; 4], [BLOCKS, BLOCKS, BLOCKS, 50], [BLOCKS, 200, 100, 50]].map(carried), [4, 3, 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_draft_counts_no_stop_that_only_its_authors_archive_could_prove() {
    let log = Log::new(BLOCKS);
    log.archive();
    log.keep(150..BLOCKS);
    let counts = |position| {
        cut::is_ancestor(&log.federation(), &log.site.path("signer"), log.anchor(position), &log.tip)
    };
    assert_eq!([100, 200].map(counts), [false, true]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_machine_needs_only_what_install_has_left_on_one_with_the_archive() {
    let log = Log::new(300);
    log.archive();
    log.keep(150..300);
    let file = log.write("final");
    cut::install(&log.federation(), &file).unwrap();
    fs::remove_dir_all(log.site.path("archive")).unwrap();
    fs::remove_file(log.site.path("cut-1")).unwrap();
    cut::install(&log.site.afresh(), &file).unwrap();
    log.take(log.site.node("new")).await;
}

/// Neither the file nor the node has the blocks before the cut, and the only bookmark lies beyond it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_missed_a_cut_takes_it_on_the_word_of_a_later_bookmark() {
    let log = Log::new(300);
    let held = log.branch(100, 100, 4);
    log.keep(150..300);
    let file = log.write("final");
    log.bookmark_the_cut();
    cut::install(&log.site.afresh(), &file).unwrap();
    fs::create_dir_all(log.site.path("sponsor/snapshots")).unwrap();
    for options in [log.site.signer("holder"), log.site.node("sponsor")] {
        assert_eq!(log.take(options).await.state().position(), Position(301));
    }
    assert!(fs::read(log.site.path("holder/before-cut-1/records/0/1")).unwrap() == held);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_bookmark_does_not_make_a_signer_give_up_a_block_which_it_can_prove_confirmed() {
    let log = Log::new(300);
    let held = log.branch(100, 101, 3);
    log.keep(150..300);
    let file = log.write("final");
    log.bookmark_the_cut();
    cut::install(&log.site.afresh(), &file).unwrap();
    let start = patiently(follower::Follower::start(&log.site.afresh(), log.site.signer("holder"))).await;
    assert!(matches!(start, Err(Error::NoCutFile(_))));
    assert!(fs::read(log.site.path("holder/records/0/1")).unwrap() == held);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_missed_cut_that_is_the_upgrade_is_left_to_the_earlier_release() {
    let (log, earlier) = (Log::new(300), federation::Rules(RULES.0 - 1));
    let draft = log.write("draft");
    let charter = Charter { rules: earlier, ..log.site.afresh().genesis.charter.clone() };
    fs::write(log.site.path("genesis.toml"), charter.to_toml()).unwrap();
    let mut state = log.site.afresh().opening_state().unwrap();
    let cut = Cut { rules: RULES, ..state.cut(&[0; 32]) };
    let approvals = log.members.iter().map(|it| cut.approve(state.id(), &it.custodian)).collect();
    let hash = cut.id(state.id()).0;
    state.apply_cut(&hash, &cut);
    // A snapshot begins with the rules of the release that has taken it.
    let state = state.restore(&[&[RULES.0 as u8], &state.snapshot()[1..]].concat()).unwrap();
    cut::reseal(&draft, &SignedCut { cut, stops: Vec::new(), approvals }, &log.site.path("cut-1")).unwrap();
    log.site.afresh().save_bookmark(&Snapshot { state: state.into(), hash }).unwrap();
    fs::create_dir_all(log.site.path("sponsor/snapshots")).unwrap();
    let start =
        patiently(follower::Follower::start(&log.site.afresh(), log.site.node("sponsor"))).await.map(drop);
    assert!(matches!(&start, Err(Error::Rules(other)) if other.0 == earlier), "{start:?}");
}

/// The drafter has only the end of the log, a second member only the middle, and a third only the start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_member_adds_the_blocks_that_it_holds_until_a_cut_reaches_back_to_genesis() {
    let (log, read) = (Log::new(300), |path: &PathBuf| fs::read(path).unwrap());
    let whole = log.write("whole");
    log.keep(200..300);
    let file = log.write("draft");
    for (places, adds, lacks) in [
        (0..120, false, Some(200)),
        (100..250, true, Some(100)),
        (100..300, false, Some(100)),
        (0..120, true, None),
        (0..300, false, None),
    ] {
        log.keep(places);
        assert_eq!(cut::fill(&log.federation(), &log.site.path("signer"), &file).unwrap(), adds);
        let lacking = cut::last_lacking(&log.federation(), &file, &log.tip.state).unwrap();
        assert_eq!(lacking, lacks.map(Position));
        assert_eq!(matches!(cut::verify(&log.site.afresh(), &file), Err(Error::NoWayTo(_))), lacks.is_some());
    }
    assert!(read(&file) == read(&whole));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_that_a_cut_has_set_aside_are_added_once_another_member_has_closed_the_gap() {
    let log = Log::new(300);
    let (whole, early) = (log.write("whole"), log.site.path("early"));
    fs::create_dir_all(early.join("records/0")).unwrap();
    fs::write(early.join("records/0/1"), Batch::encode(&log.records[..120], Some(log.anchor(120)))).unwrap();
    log.keep(200..300);
    let file = log.write("final");
    cut::install(&log.federation(), &file).unwrap();
    drop(log.take(log.site.signer("early")).await);

    log.keep(100..300);
    for member in [log.site.path("signer"), early] {
        assert!(cut::fill(&log.federation(), &member, &file).unwrap(), "{} adds nothing", member.display());
    }
    assert!(fs::read(file).unwrap() == fs::read(whole).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_that_lacks_both_blocks_and_stops_gets_the_blocks_and_is_refused_for_the_stops() {
    let log = Log::new(300);
    log.keep(200..300);
    let file = log.write_with("draft", &[log.tip.anchor(); 2], log.cut());
    log.keep(0..300);
    assert!(cut::fill(&log.site.afresh(), &log.site.path("signer"), &file).unwrap());
    let refusal = cut::verify(&log.site.afresh(), &file).map(drop);
    assert!(matches!(refusal, Err(Error::BadCut { bad: BadCut::Stops { count: 2, .. }, .. })), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_of_another_branch_add_nothing_to_a_cut() {
    let mut log = Log::new(300);
    log.keep(150..300);
    let (file, mut other) = (log.write("draft"), Forgery::new(log.tip.state.id().0, &log.site.key.0));
    let before = fs::read(&file).unwrap();
    (1_001..=1_150).for_each(|time| _ = other.push(time, &[]));
    // At first only their start is false, and they end with the very block that the file lacks.
    for false_ones in [100, 150] {
        let frames = &mut &other.frames()[..];
        log.records[..false_ones].fill_with(|| Record::read(frames).unwrap());
        log.keep(0..150);
        assert!(!cut::fill(&log.federation(), &log.site.path("signer"), &file).unwrap());
        assert!(fs::read(&file).unwrap() == before);
    }
}

/// Signers and replicas drop the blocks that an installed file holds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_with_fewer_blocks_replaces_only_a_damaged_one() {
    let (log, read) = (Log::new(300), |path: &PathBuf| fs::read(path).unwrap());
    let whole = log.write("whole");
    log.keep(150..300);
    let short = log.write("short");
    for (file, kept) in [(&short, &short), (&whole, &whole), (&short, &whole)] {
        assert!(read(&cut::install(&log.federation(), file).unwrap()) == read(kept));
    }
    let mut damaged = read(&whole);
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(log.site.path("cut-1"), damaged).unwrap();
    assert!(read(&cut::install(&log.federation(), &short).unwrap()) == read(&short));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_of_the_dropped_branch_goes_although_a_bookmark_has_its_position() {
    let log = Log::new(300);
    let mut astray = log.site.afresh().opening_state().unwrap();
    for time in 1..=300 {
        astray.apply(&[7; 32], Timestamp(time), 0, []);
    }
    Snapshot { state: astray.into(), hash: [7; 32] }.save(&log.site.path("astray")).unwrap();
    log.keep(150..300);
    cut::install(&log.federation(), &log.write("final")).unwrap();
    log.take(log.site.node("astray")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_that_is_killed_while_it_takes_a_cut_finishes_that_at_its_next_start() {
    let log = Log::new(300);
    cut::install(&log.federation(), &log.write("final")).unwrap();
    let note = log.site.path(&format!("signer/cut-1-{}", log.cut().id(log.tip.state.id())));
    fs::write(&note, "").unwrap();
    // Before it has deleted anything, and after.
    for _crash in 0..2 {
        fs::rename(&note, note.with_extension("taking")).unwrap();
        assert!(cut::freeze(&log.federation(), &log.site.path("signer")).is_err());
        drop(log.take(log.signer()).await);
        log.site.await_silence("signer");
        eventually(|| log.site.snapshots("signer").iter().any(|it| it.position == Position(301))).await;
        assert!(note.exists() && !note.with_extension("taking").exists());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_that_changes_the_rules_leaves_a_snapshot_for_the_next_release() {
    let log = Log::new(300);
    let file = log.write_with("final", &[log.tip.anchor(); 3], Cut { rules: RULES.next(), ..log.cut() });
    cut::install(&log.federation(), &file).unwrap();
    for (name, options) in [("signer", log.signer()), ("new", log.site.node("new"))] {
        let stopped = until(&mut log.take(options).await, |_| false).await;
        assert!(matches!(stopped, Err(Error::Rules(other)) if other.0 == RULES.next()));
        assert_eq!(log.site.snapshots(name).pop().unwrap().position, Position(301));
    }
}

/// The cut is too low, or is higher but on another branch, or is so much higher that its state has forgotten the fork.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_and_its_commands_refuse_a_cut_that_lacks_a_block_which_it_can_prove_confirmed() {
    for (blocks, shared) in [(300, 300), (300, 100), (BLOCKS, 100)] {
        let log = Log::new(blocks);
        let (held, file) = (log.branch(shared, shared + 1, 3), log.write("final"));
        cut::install(&log.federation(), &file).unwrap();
        let refusal = cut::check_keeps(&log.site.afresh(), &log.site.path("holder"), &file);
        assert!(matches!(refusal, Err(Error::Undoes { .. })), "{refusal:?}");
        let mut holder = log.site.follow(log.site.signer("holder")).await;
        let kept = fs::read(log.site.path("holder/records/0/1"));
        assert!(kept.is_ok_and(|it| it == held), "it has given up confirmed blocks");
        let progress = holder.progress();
        follow_until(&mut holder, || progress.doubt() == Some(Doubt::RefusedCut(Term(1)))).await;
    }
}

/// Reports lag, so blocks may be confirmed although too few have reported them, or all have reported only earlier ones.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_without_such_proof_takes_the_cut_and_sets_aside_all_that_it_drops() {
    for (blocks, shared, reported, reporters) in
        [(300, 300, 300, 4), (300, 100, 101, 2), (300, 100, 100, 4), (BLOCKS, 100, 100, 4)]
    {
        let log = Log::new(blocks);
        let (held, file) = (log.branch(shared, reported, reporters), log.write("final"));
        cut::check_keeps(&log.site.afresh(), &log.site.path("holder"), &file).unwrap();
        cut::install(&log.federation(), &file).unwrap();
        drop(log.take(log.site.signer("holder")).await);
        let aside = fs::read(log.site.path("holder/before-cut-1/records/0/1"));
        assert!(aside.is_ok_and(|it| it == held), "it has deleted blocks that may be confirmed");
    }
}
