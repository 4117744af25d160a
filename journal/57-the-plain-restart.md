# 57. The plain restart

## The problem

A starting replica waited for the testimony of f + 1 replicas that had kept running, or else of all the others ([bug 1](bugs/01-old-disks-fork-the-log.md)). So after a power cut nothing was paid until the last replica was back, or an operator risked an override.
Now that a block counts only once t members have it, they can say how far the log went.

## Choices

**The replica polls by itself, and compares only positions.** The first plan was to ask its follower whether that had caught up. By reading, we found three ways in which that sticks or is wrong.

- A follower knows no hashes from before its snapshot, so members one block behind that count for nothing while the log stands still.
- A follower's snapshot can be ahead of the replica's log, and the engine starts from the log.
- A follower with an empty disk waited for one more block before it chose a snapshot. That wait now ends once it has the heads.

A hash adds nothing here: a member on another branch shows a fork that waiting does not mend. Nor do terms, since a cut lies beyond all that was confirmed.
A replica that knows of its volume's end, but lacks it, now takes those blocks from members, or their answers would stay ahead of it for ever.

**It polls only if the log needs it.** A new volume and a growing log prove as much as before, so they need no signer and gain no round trip.

**Nodes notice a copied folder.** The design let a quorum of starting members decide after a wait. But the check of promises rolls back *all* signers with f + 1 replicas, while the one whole replica is cut off for 20 s. Rules 2 survive that, and it looks like a power cut.

| Option | Verdict |
|---|---|
| Wait longer | Any wait that fits a 10 s restart loses that case. |
| Ask the ledger | It shows lost payouts, but no lost transfer or refusal. Not built. |
| **A seal: the folder's inode and birth time** | No copy of files keeps it. If the members' seals and the replica's are broken, it waits for the other replicas as before. Images of whole disks, and files overwritten in place, keep it: [bug 136](bugs/136-old-images-of-many-disks.md). |

A second reading dropped the replica's own seal ([bug 187](bugs/187-images-of-replicas-beside-emptied-signers.md)), and made the signer's notice a restore in place ([bug 188](bugs/188-a-restore-in-place-kept-the-seal.md)).

That wait needs no testimony. Heads carry the certificates, and a peer whose votes arrive is running. It is weaker by one case: a block whose last holder has only its notarization.

**A signer with an intact seal needs no poll.** It has forgotten nothing, so it catches up as in [entry 45](45-members-confirm.md), and its heartbeats still show who is left when fewer than t run. One with a broken seal needs a quorum's anchors in its own log.

**The wait for the other members is 5 s, and not 10.** A missing replica often means a missing operator, and a committee of 100 always lacks someone. Seals leave this wait only images to guard against. With every member up there is none.

**A founding still needs every replica, and no signer.** It cannot be told from the loss of all disks but the missing one. Operators start their nodes over hours, and need the log to see who is missing, so the replicas go on alone after 10 s. That was 1 s.

## What it gains

`custody bench handover --signers 7 --coins 1000 --depositors 500 --addresses 0 --fault power-cut` kills every node but the ledger in mid-sweep, and starts all but one replica.
In three runs the longest wait of any request for its payout was **4.33, 4.38 and 4.29 s**, with every answer right and none refused. That was the tests' build, on 4 cores of a very busy host. Before, this wait had no end.
We have not measured it at full size or across regions. With a signer missing too, the replicas in `restarts.rs` voted about 7 s after their start.

## What failed

- We let a wiped signer's unasked answers confirm blocks, as before, since t signers on one branch would catch up together anyway. The test that wipes them in turn confirmed a false block at once: a gateway adds up answers over time. They now count for nothing.
- The tests that fork real replicas by copying them no longer got a fork, since the copies found no quorum. Liars now answer them.
- With three replicas wiped and the fourth paused, that one once finalized a last block as it woke. Nobody had confirmed it, and the others had gone on. Witnesses prevented such a fork. Now its replica must be emptied.

## Fault tests that changed

All in `bulletin`, unless another target is named. `witnesses.rs` is now `restarts.rs`. Its tests and the last five of `lost_votes.rs` have members, and judge what gateways were shown.

| Was | Is | Why |
|---|---|---|
| `three_old_disks_wait_for_the_fourth`, `three_empty_disks_…` | `…_wait_for_the_members`, the same | The same faults and wait. They must then go on without the fourth, which may fork an unconfirmed block. |
| `beside_a_dead_replica_…_two_wait_for_an_operator`, `a_volume_with_a_dead_replica_…_waits_after_two`, `all_are_killed_together_…` | `…_and_so_do_two`, `…_and_then_two`, the same | They demand progress where they demanded a wait. |
| `the_last_block_outlives_…`, `a_block_outlives_two_lost_disks_…` | the same | The members get the block, and are down while the replicas start. |
| the two `a_disk_that_hangs_…_forks_nothing` | `…_undoes_nothing` | The late certificate may exist. No gateway may show it. |
| `replicas_skip_no_block_that_may_be_final_…` | `…_may_be_confirmed_until_a_quorum_denies_it` | A member names the withheld block, since replicas no longer can. |
| `a_liar_hides_no_block_by_testifying_sooner_…` | `starting_members_hide_no_block_…`, and the two `a_liar_gets_no_help_to_fork_…` | The slow holder is a member. |
| `a_running_reader_keeps_…` | the same | Silent members hold the replicas back, where a silent replica did. They then deny the blocks. |
| `a_founding_waits_for_every_replica_or_for_its_operators`; in `cluster`, the founding in `devnet.rs` | `…_and_for_no_member`; the same | The last replica starts, in place of the override. |
| the two `a_wiped_replica_skips_…` and `…_finalizes_…` | `…_before_the_members_have_denied_…` | **Weaker:** after the poll it may cast that vote, and counts among the f. One history must go on. |
| `a_liar_that_withholds_a_block_stops_the_log_only_…` | `…_does_not_stop_the_log` | No operator is needed. |
| `a_wiped_replica_does_not_name_its_own_proposal_…` | the same | It is shown a certificate, and not a notarization. |
| the three `a_confirmed_entry_outlives_…`, `two_replicas_that_run_twice_…`; in `cluster`, the three with twins | the same | The replicas ask no member, or are lied to, so that they still fork. Members of the false branch have intact seals. |
| `members_that_have_not_caught_up_…_answer_no_poll` | `…_count_for_no_read` | They answer, marked. They have intact seals, so that they still confirm the old block. |
| that one, and `a_quorum_that_answers_with_an_old_block_…` | the same | The old block must now have a certificate of its own, or the feed that ends there cannot prove it. On a starved host many have none: the second hung in 1 of 40 runs, and now in 0 of 160. |
| in `cluster`, `wiped_and_damaged_nodes_return_…` | the same | It starts its three signers before it waits for the wiped one. |
| in `operating`, `replicas_that_restart_beside_a_dead_one_…` and `after_a_power_cut_status_names_…` | `…_until_t_signers_run`, `…_the_signers_…` | Two signers are down too, or nobody would wait. |
| six others that used the override to start without a replica; all of `follower` | the same | The override is gone. In `follower` a stand-in answers polls, and confirms nothing. |
| in `operating`, `…_until_t_signers_run` | the same | It also demands `STALLED`, so that it cannot miss [bug 205](bugs/205-no-status-while-the-log-stood-still.md). |
| the three `a_confirmed_entry_outlives_…` | the same, and `…_although_one_member_never_had_it` | They stopped the members once three had the entry, yet demanded the alarm of all four. One that lacks it sees no fork. They now wait until all have it, and the new test stages the other case. |
