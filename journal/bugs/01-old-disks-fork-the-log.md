# 01. Replicas with old or empty disks fork the log

**Status:** fixed

**Found by:** an independent tester of the log, and the independent check of promises, at `d894cfd`.

**How it showed.** Of four replicas, one lagged, one was paused, and two came back with old or empty disks. They went on from an older block, and a paid withdrawal read 404. Nobody lied.

**Cause.** Replicas that had forgotten vouched for one another. Our first fix left a *late vote*: two voters were wiped in turn and voted to skip a block, whose third voter had testified just before it got the block.

**Fix.** A starting replica assumes that it has forgotten. It needs the testimony of `f + 1` replicas that have kept running, or twice that of all the others, and never votes at or below a view that anyone has shown it.
In the next few views it neither proposes nor votes to finalize, and it votes to skip one only after `f + 1` others have. Only `f` replicas are outside a certificate, so none of its voters can be the first to do that.
That leaves the forks below, which no rule of the replicas can prevent. So a block now counts only once [t members have it on disk](../45-members-confirm.md). They give replicas back what those have lost, and confirm no other branch.
[The bulletin](../../docs/architecture.md#old-and-empty-disks) states the promise.

[The plain restart](../57-the-plain-restart.md) has since replaced the testimonies, and their costs below, with a poll of the members.

**Tests.** `bulletin/tests/bulletin/restarts.rs`, `lost_votes.rs`, `forks.rs`, `polls.rs` and `follower/tests/follower/resupply.rs`. The four tests of the late vote and of a liar that testifies first fail under the earlier rule.

**Cost.** At a founding, and once fewer than `f + 1` replicas have kept running, the log waits for the last one or for an override. A founding, and a restart that the log needs, take two more views (four across regions), and that replica is no witness until then.
Beside a dead replica, restarts in quick succession stretch the timeouts, so that across regions each can stop the log for 24 to 41 s. A payout that is not yet signed misses its blocks while the log waits, which broke M13 in one run of the check of promises.

**What failed.** A rule that went by heads alone lost the last block in 11 of 50 runs. We also made an empty folder wait for all the others. That ended the second fork below for empty disks, but a liar's silence then stopped the log whenever a disk was replaced, so we took it out.

**Review.** Reviews found five holes, which are mended, and the costs above. A second restart before the first replica is ready, beside a dead one, stops the log, and two tests were eased for that. [The longer notes](notes.md#bug-1) have the runs.

**What the replicas cannot do.** In each pair of runs below, the honest replicas that must decide have the same disks and get the same messages, so any rule does the same in both. The replicas are A, B, C and D, and `t` is a moment before block X.

- *Every voter has lost the block.* In one run the power fails everywhere at `t`, and all return. The log must go on. In the other, D stops at `t`, the rest make X final, and they return with their disks of `t`. Only a reader can tell, and replicas cannot wait for every gateway, since anyone may run one.
- *A liar denies the block.* In one run D dies at `t`, and A restarts with its own disk. A, B and C must go on. In the other, C is cut off at `t`, and A, B and D make X final. Then D is cut off instead, A returns with its disk of `t`, and B lies by acting as it did in the first run.
- *The same with an empty disk,* which A can recognise. In one run D is a liar that falls silent at `t`, and A's disk is replaced. If no liar may stop the log, A, B and C must go on. The other run is as above, with A's disk empty. So this one is a choice: the fix that we tried works, and breaks promise L11 and its tests.

In these cases the replicas start another branch, if no signer reaches them before they vote. Each test `a_confirmed_entry_outlives_…` in `forks.rs` brings that about, checks that nothing of it is confirmed, and then restores the log from the members.
Where fewer than `f + 1` replicas have kept running, the rule also assumes that no vote stays in the network throughout its sender's restart. After a power cut everywhere, someone must be the first to skip a view, and cannot know of such a vote.
