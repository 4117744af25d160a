//! Operators cut the log as the runbook says, and make the mistakes that people make at night.

use std::fs;

use federation::{Digest, Position, RULES, Rules, Term, cut::Stop};
use keys::{KeyFile, SignerKeys};
use service::files::{self, Readers};

use crate::documents::step;
use crate::founders::{Founders, Operator};
use crate::machine::{Machine, eventually, labelled};

const ALICE: usize = 0;
const BOB: usize = 1;
const CAROL: usize = 2;
const DAVE: usize = 3;

impl Machine {
    /// When this node took the cut, and what it has logged since.
    fn since_the_cut(&self, role: &str) -> Option<(String, String)> {
        let log = fs::read_to_string(self.file(&format!("{role}.log"))).unwrap();
        let (before, later) = log.split_once("has taken a cut")?;
        Some((before.lines().last()?.split(' ').next()?.into(), later.into()))
    }
}

impl Founders {
    /// Carol and Dave lose their replicas, keys and all, and make new ones.
    async fn lose_two_replicas(&mut self) {
        for index in [CAROL, DAVE] {
            self.operators[index].hot.kill("bulletin").await;
        }
        for Operator { hot, .. } in &mut self.operators {
            hot.discard(".replica");
            hot.set("LOST", "carol dave");
        }
        for index in [CAROL, DAVE] {
            let Operator { hot, name, .. } = &self.operators[index];
            hot.run("rm -r replica.key bulletin-data").await;
            hot.step("replica-card").await;
            self.hand_out(&format!("{name}.replica"), index);
        }
    }

    /// Gives the operator that has stopped at the highest block.
    async fn stop(&self, operators: &[usize]) -> usize {
        let mut positions = Vec::new();
        for &index in operators {
            let Operator { hot, name, .. } = &self.operators[index];
            hot.run(&format!("{} --yes --not-restored", step("cut-stop").trim())).await;
            let again = hot.json(&format!("cut stop --yes --not-restored --out {name}.stop")).await;
            positions.push((again["position"].as_u64().unwrap(), index));
            self.hand_out(&format!("{name}.stop"), index);
        }
        positions.into_iter().max().unwrap().1
    }

    async fn approve_cut(&mut self, gatherer: usize, voter: usize) {
        self.hand_out("draft.cut", gatherer);
        let Operator { name, hot, cold, .. } = &mut self.operators[voter];
        let id = labelled(&hot.step("cut-check").await, "Cut id");
        hot.carry("draft.cut", cold);
        cold.set("CUT", id).step("cut-approve").await;
        let approval = format!("{name}.approval");
        self.operators[voter].cold.carry(&approval, &self.operators[gatherer].hot);
    }

    async fn finish_and_install(&mut self, gatherer: usize) {
        self.operators[gatherer].hot.step("cut-finish").await;
        self.hand_out("final.cut", gatherer);
        for Operator { hot, .. } in &self.operators {
            hot.step("cut-install").await;
        }
        for index in [CAROL, DAVE] {
            self.operators[index].hot.start("bulletin");
        }
    }

    /// Every step, in a federation that has paid one withdrawal. The options are for the draft.
    pub async fn lose_two_replicas_and_cut(&mut self, options: &str) {
        self.lose_two_replicas().await;
        let gatherer = self.stop(&[ALICE, BOB, CAROL]).await;
        self.operators[gatherer].hot.run(&format!("{} {options}", step("cut-new").trim())).await;
        for voter in [ALICE, BOB, CAROL] {
            self.approve_cut(gatherer, voter).await;
        }
        self.finish_and_install(gatherer).await;
        self.assert_all_is_well_after(1).await;
    }

    /// A cut that changes nothing, under these rules, while Dave's machine is down. He has only been sent the file.
    pub async fn cut_without_dave(&mut self, rules: Rules, have_upgraded: bool) {
        for role in ["signer", "bulletin"] {
            self.operators[DAVE].hot.kill(role).await;
        }
        // From rules 4 on, a stop asks about restored folders.
        let is_careful = rules.0 >= 4;
        let (mut positions, promise) = (Vec::new(), if is_careful { "--not-restored" } else { "" });
        for index in [ALICE, BOB, CAROL] {
            let Operator { hot, name, .. } = &self.operators[index];
            let stop = hot.json(&format!("cut stop --yes {promise} --out {name}.stop")).await;
            positions.push((stop["position"].as_u64().unwrap(), index));
            self.hand_out(&format!("{name}.stop"), index);
        }
        let gatherer = positions.into_iter().max().unwrap().1;
        self.operators[gatherer].hot.run("custody cut new *.stop").await;
        for voter in [ALICE, BOB, CAROL] {
            self.approve_cut(gatherer, voter).await;
        }
        self.operators[gatherer].hot.step("cut-finish").await;
        self.hand_out("final.cut", gatherer);
        self.clear_vote();
        self.operators[ALICE].hot.kill("gateway").await;
        for index in [ALICE, BOB, CAROL] {
            self.operators[index].hot.step("cut-install").await;
        }
        self.operators[ALICE].hot.start("gateway");
        // Under rules 4 the replicas then wait for those who are missing. Later ones know that they have run all along.
        for operator in self.operators[..DAVE].iter().filter(|_| rules == Rules(4)) {
            // It may vote only if it has heard two signers as caught up, before those took the cut. But a process that
            // has come through an upgrade still knows that it has run since before the cut, and so has forgotten no vote.
            let waits_or_may_vote = async || {
                let (time, later) = operator.hot.since_the_cut("bulletin")?;
                let is_later =
                    |it: &&Operator| it.hot.since_the_cut("signer").is_none_or(|(its, _)| its > time);
                let may_vote = have_upgraded || self.operators[..DAVE].iter().filter(is_later).count() >= 2;
                let votes = may_vote && later.contains("voting height");
                (votes || operator.replica_says().await?.contains("signer dave")).then_some(())
            };
            eventually("a replica to wait for Dave", waits_or_may_vote).await;
            operator.hot.run("echo 'dave, signer dave' >bulletin-data/bulletin/vote-without-witnesses").await;
        }
        self.alice().await_json("status", "/caught_up", true).await;
        self.assert_pays().await;
    }

    async fn assert_all_is_well_after(&self, withdrawals: u64) {
        for operator in &self.operators {
            let is_ready = async || {
                (operator.signer_is_ready().await && operator.replica_is_ready().await).then_some(())
            };
            eventually(operator.name, is_ready).await;
        }
        self.alice().await_json("status", "/caught_up", true).await;
        self.assert_pays().await;
        let audit = self.alice().run("custody audit --genesis genesis.toml").await;
        assert!(audit.contains(&format!(" {} withdrawals", withdrawals + 1)), "{audit}");
    }
}

#[tokio::test]
async fn custodians_go_on_once_more_than_f_replicas_are_lost() {
    let mut founders = Founders::found().await;
    founders.operators[DAVE].hot.kill("signer").await;
    founders.assert_pays().await;
    founders.lose_two_replicas().await;

    founders.alice().assert_fails(step("cut-stop"), "give --yes").await;
    let first = founders.stop(&[ALICE, DAVE]).await;
    founders.operators[first].hot.assert_fails(step("cut-new"), "and has 2. Ask bob, carol for theirs").await;
    founders.operators[BOB].hot.assert_fails(step("cut-new"), "run `custody cut stop` first").await;
    let gatherer = founders.stop(&[ALICE, BOB]).await;
    founders.operators[DAVE].hot.assert_fails(step("cut-new"), "would be too low").await;

    let hot = &founders.operators[gatherer].hot;
    let stop = fs::read_to_string(hot.file("dave.stop")).unwrap();
    for (mangled, why) in [
        (stop.replace("position = ", "position = 1"), "dave.stop was altered"),
        (stop[..stop.len() - 20].into(), "dave.stop is not a member's stop"),
    ] {
        fs::write(hot.file("dave.stop"), mangled).unwrap();
        hot.assert_fails(step("cut-new"), why).await;
    }
    fs::write(hot.file("dave.stop"), format!("\u{feff}{}", stop.replace('\n', "\r\n"))).unwrap();
    hot.assert_fails("custody cut new *.stop --remove-replica $LOST", "4 to 31 replicas").await;
    hot.assert_fails(&format!("{} --rules {}", step("cut-new").trim(), RULES.next()), "on the path").await;
    hot.step("cut-new").await;
    let mut upgrade = follower::cut::read(&hot.file("draft.cut")).unwrap();
    upgrade.cut.rules = RULES.next();
    follower::cut::reseal(&hot.file("draft.cut"), &upgrade, &hot.file("upgrade.cut")).unwrap();
    hot.assert_fails("custody cut check upgrade.cut --config signer.toml", "on the path").await;
    let rival = hot.run(&format!("{} --leaders bob --out rival.cut", step("cut-new").trim())).await;
    hot.assert_fails("head -c -1 draft.cut >torn.cut; custody cut check torn.cut", "not a whole cut file")
        .await;
    hot.assert_fails("custody cut install draft.cut", "is a draft").await;

    for voter in [BOB, CAROL] {
        founders.approve_cut(gatherer, voter).await;
    }
    let (hot, cold) = (&founders.operators[gatherer].hot, &founders.operators[CAROL].cold);
    hot.assert_fails(step("cut-finish"), "approvals of 3 custodians, and has 2").await;
    hot.carry("rival.cut", cold);
    cold.assert_fails(
        "custody cut approve rival.cut --id $CUT --out rival.yes",
        "not the cut that you checked",
    )
    .await;
    let approve_rival =
        format!("custody cut approve rival.cut --id {} --out rival.yes", labelled(&rival, "Cut id"));
    let refusal = cold.attempt(&approve_rival).await;
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("you have approved another cut 1"));
    assert!(!cold.file("rival.yes").exists());
    cold.run(&format!("{approve_rival} --instead-of $CUT")).await;
    cold.carry("rival.yes", hot);
    hot.assert_fails("custody cut finish draft.cut *.approval rival.yes", "rival.yes approves another cut")
        .await;

    founders.approve_cut(gatherer, DAVE).await;
    founders.finish_and_install(gatherer).await;
    founders.operators[DAVE].hot.start("signer");
    assert_refuses_a_forgery(&founders.operators[gatherer].hot).await;
    founders.assert_all_is_well_after(1).await;
    assert_audits_the_archive(founders.alice()).await;
    assert_checks_the_cuts_file(founders.alice()).await;
}

/// Bug 519. The file is damaged in the cut, in its blocks or at its end, or is missing.
async fn assert_checks_the_cuts_file(machine: &Machine) {
    let (check, place) = ("custody config check signer signer.toml", machine.file("cut-1"));
    let sound = fs::read(&place).unwrap();
    let flipped = |at: usize| [&sound[..at], &[sound[at] ^ 1], &sound[at + 1..]].concat();
    for damaged in
        [Some(flipped(40)), Some(flipped(sound.len() / 2)), Some(sound[..sound.len() - 1].into()), None]
    {
        // The running nodes keep the file that they have opened.
        fs::remove_file(&place).unwrap();
        damaged.into_iter().for_each(|bytes| fs::write(&place, bytes).unwrap());
        machine.assert_fails(check, "cut-1").await;
        machine.step("cut-install").await;
    }
    assert!(machine.run(check).await.contains("the files up to cut-1"));
}

/// The archive leaves volume 0 to the cut's file, and will begin with volume 1.
async fn assert_audits_the_archive(machine: &Machine) {
    const HEADER: &[u8] = b"bulletin-log-v1\n";
    machine.run("custody log archive --genesis genesis.toml").await;
    machine.run("custody log export --genesis genesis.toml --out whole.log").await;
    let whole = fs::read(machine.file("whole.log")).unwrap();
    let last = whole.windows(HEADER.len()).rposition(|bytes| bytes == HEADER).unwrap();
    fs::write(machine.file("archive/volume-00001.log"), &whole[last..]).unwrap();
    let audit = machine.run("custody audit --genesis genesis.toml --log archive/*.log").await;
    assert!(audit.contains(" 2 withdrawals"), "{audit}");
}

/// The true cut's signatures on the rival's contents.
async fn assert_refuses_a_forgery(machine: &Machine) {
    let mut forged = follower::cut::read(&machine.file("final.cut")).unwrap();
    forged.cut = follower::cut::read(&machine.file("rival.cut")).unwrap().cut;
    follower::cut::reseal(&machine.file("rival.cut"), &forged, &machine.file("forged.cut")).unwrap();
    machine.assert_fails("custody cut install forged.cut", "not a sitting custodian's for this cut").await;
}

#[tokio::test]
async fn a_split_is_named_and_ends_once_a_member_joins_the_other_branch() {
    let mut founders = Founders::found().await;
    founders.assert_pays().await;
    founders.lose_two_replicas().await;
    let gatherer = founders.stop(&[ALICE, BOB]).await;
    for index in [CAROL, DAVE] {
        stop_on_another_branch(&founders.operators[index], &founders.operators[gatherer].hot);
    }
    let split = "split: carol, dave stopped on another branch, so have one of them try. If no branch has enough, 1 of them must";
    founders.operators[gatherer].hot.assert_fails(step("cut-new"), split).await;

    founders.operators[CAROL]
        .hot
        .set("OTHER", "alice")
        .run(&format!("{} --yes", step("cut-join").trim()))
        .await;
    founders.hand_out("carol.stop", CAROL);
    let draft = founders.operators[gatherer].hot.step("cut-new").await;
    assert!(draft.contains("dave.stop: its anchor, block 5, lies on another branch"), "{draft}");
    for voter in [ALICE, BOB, CAROL] {
        founders.approve_cut(gatherer, voter).await;
    }
    founders.finish_and_install(gatherer).await;
    founders.assert_all_is_well_after(1).await;
}

/// Dave is down when a withdrawal is paid, and Alice's and Bob's folders then go back to before it. Only Carol still has it.
#[tokio::test]
async fn restored_folders_give_no_stop_unasked_and_a_signer_that_knows_better_refuses_their_cut() {
    let mut founders = Founders::found().await;
    founders.operators[DAVE].hot.kill("signer").await;
    for Operator { hot, .. } in &mut founders.operators[..CAROL] {
        hot.kill("signer").await;
        hot.run("cp -a signer-data backup").await;
        hot.start("signer");
    }
    founders.assert_pays().await;
    founders.lose_two_replicas().await;
    let stop = format!("{} --yes", step("cut-stop").trim());
    for Operator { hot, .. } in &mut founders.operators[..CAROL] {
        hot.kill("signer").await;
        hot.run("rm -r signer-data; cp -a backup signer-data").await;
        hot.assert_fails(&stop, "give --not-restored").await;
        assert!(!hot.file("signer-data/stopped-in-term-0").exists());
    }

    // Their operators give their word all the same.
    let gatherer = founders.stop(&[ALICE, BOB, DAVE]).await;
    founders.operators[gatherer].hot.step("cut-new").await;
    for voter in [ALICE, BOB, DAVE] {
        founders.approve_cut(gatherer, voter).await;
    }
    founders.operators[gatherer].hot.step("cut-finish").await;
    founders.hand_out("final.cut", gatherer);
    let carol = founders.operators[CAROL].hot.set("OTHER", "alice");
    for command in [step("cut-check"), step("cut-install"), &format!("{} --yes", step("cut-join").trim())] {
        carol.assert_fails(command, "would undo confirmed blocks").await;
    }
    assert!(!carol.file("cut-1").exists());
}

#[tokio::test]
async fn an_emptied_signer_gives_no_stop_until_it_has_caught_up() {
    let mut founders = Founders::found_without_money().await;
    for operator in [BOB, CAROL, DAVE] {
        founders.operators[operator].hot.kill("signer").await;
    }
    let bob = &mut founders.operators[BOB].hot;
    bob.run("rm -r signer-data").await;
    bob.start("signer");
    let stop = format!("{} --yes --not-restored", step("cut-stop").trim());
    let is_refused_for_that = async || {
        let output = bob.attempt(&stop).await;
        assert!(!output.status.success(), "it has stopped before it caught up");
        String::from_utf8_lossy(&output.stderr).contains("it began empty").then_some(())
    };
    eventually("its first records", is_refused_for_that).await;

    founders.operators[CAROL].hot.start("signer");
    let bob = &founders.operators[BOB].hot;
    eventually("its stop", async || bob.attempt(&stop).await.status.success().then_some(())).await;
}

/// Writes the stop that this operator's signer would give, had the replicas shown it another block 5.
fn stop_on_another_branch(Operator { name, hot, .. }: &Operator, to: &Machine) {
    files::create(&hot.file("passphrase"), format!("what {name} has sealed").as_bytes(), Readers::Owner)
        .unwrap();
    let keys = SignerKeys::unlock(hot.file("signer.key"), Some(&hot.file("passphrase"))).unwrap();
    let federation = operator::genesis::read(&hot.file("genesis.toml")).unwrap().id;
    let stop = Stop::sign(&federation, Term(0), Position(5), Digest([1; 32]), &keys.identity);
    let text = format!("federation = \"{federation}\"\n[stop]\n{}", toml::to_string(&stop).unwrap());
    fs::write(to.file(&format!("{name}.stop")), text).unwrap();
}
