# 177. Do the log's tests stage their faults?

[The standing leader](135-one-standing-leader.md) changed who leads, so a test could pass because its liar no longer did anything. We took each guard out of a real replica, once each, and ran its tests.

| Taken out | Fails |
|---|---|
| a wiped replica waits for the witnesses | `a_wiped_replica_skips_no_view…`, `…_finalizes_no_block…`, `a_liar_that_withholds_a_block…` |
| that, and it votes only beyond what it was shown | `one_liar_cannot_fork_a_growing_log…`, `…_gives_no_old_vote…`. Either guard is enough for these two |
| a replica that is new to its disk waits for them | `a_block_outlives_two_lost_disks…` |
| witnesses hand over notarized blocks | `a_block_outlives_all_disks…` |
| votes wait for the sync | `no_replica_votes_for_a_block_that_is_not_on_its_disk` |
| voters keep the budget | `an_overfull_block…` |
| voters object to an overdrawn share | `a_leader_gets_no_more_than_its_share…` |

So all eight of `lost_votes.rs` stage their faults. The two of `floods.rs` **did not:** with their old bounds put back they passed without their guards, since the liar runs the honest code and now limits itself. Its junk now gathers for 90 ms before each block, and both sizes of liar are always played.

Two more were staged anew. The liar with empty blocks had begun to order demands, and now can afford none. The leader that shows its blocks only to the next was no longer the leader. Both now assert that their fault came about.

## In CI

`lab/simulator/replicas.py` builds one copy of the log's unit tests with 13 planted bugs, beside the normal build's dependencies. It plays 200 seeds with none of them on, and each bug against the test that must name it. On a busy host the build took 62 s, and on four processors the seeds took 72 and the bugs 35.

A third of the seeds' liars sign two blocks for each view, and vote both to finalize and to give up. With one such liar too many the log forks, which is the control. All 200 seeds passed at the first try.

A fourteenth bug was **not caught,** and is left out: a quota's period that is no longer than a view's timeout. By arithmetic that matters only for 44 ms of 300, at one site.

## A second reading of the journal and the starts

We found no fault in [entry 136](136-one-journal-for-consensus.md), nor in entry 135's argument for starts. That argument leaves out a forgotten vote to give up. One at or before the final block's view is healed by that block's certificate. One beyond it would need that block's notarization before the start, which its stamp rules out.

## A second reading of the reads' proof, and of the simulator's judge

Both are by a model that wrote neither, and by reading only.

**A highest vote that counts only votes to finalize holds.** The engine casts none without a certification, and each of those passes `will_finalize` or is replayed from an earlier run. After a replay the replica names nothing until it approves a block, in a later view, which descends from every block that can still become final. A replica that starts from a lost disk in a standstill can name too little, as before, and counts among the f.

**The judge's excuses for pins are narrower than before in three ways, and wider in one:** a recipient's spend now counts toward a pin, as P4's exception says. `LATE_BEQUEST` covers every epoch from the first that was ever held up. It is excused only while some handover is, so that is a small gap.

## What did not shrink

The log's crate was to end smaller than at `3cf1f59e`. Entries 175 and 176 add about 470 lines instead. We looked at deleting `fetch.rs`, whose 190 lines keep the engine from waiting on a lost peer. Its library has one fixed timeout, which is either too long at a leader's loss or too short for slow links for ever. Demands could go only if leaders took turns under any backlog, which [lost](175-a-leaders-share-and-quota.md#options-that-lost).
