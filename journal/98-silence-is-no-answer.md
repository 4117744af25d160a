# 98. Silence is no answer

## The problem

[Entry 57](57-the-plain-restart.md) let a starting replica go on without silent nodes if the signers' folders looked like their own. That rule was patched three times ([187](bugs/187-images-of-replicas-beside-emptied-signers.md), [188](bugs/188-a-restore-in-place-kept-the-seal.md), [189](bugs/189-a-late-member-did-not-end-the-wait.md)), and still lost an acknowledged withdrawal on real processes ([136](bugs/136-old-images-of-many-disks.md)).
A power cut beside a dead node gives every running node the same disk and the same messages as old images beside a slow holder. So a rule can resume unaided in the first case, or keep the block in the second, but not both.

## Options

A reviewer wrote a model of one block that tries every order of restarts, old images and empty disks, for up to 7 replicas, 5-of-7, and two committees of 3-of-4. We built the rule that passed it.

| Rule | In the model |
|---|---|
| Seals, timeouts, and f + 1 voting replicas in place of all | Loses a block with images, and [with empty disks alone](bugs/328-voting-replicas-spoke-for-a-silent-holder.md) |
| Do without f replicas and k members | Loses one once t − k signers are stale |
| Do without just one replica, or just one member | Loses one |
| **More than n − t members that have caught up, or else a fresh answer from every node** | Keeps what any member or replica still holds |
| The same for signers' own starts too | No safer, and hangs in more cases |

## Choices

**People waive by name, in a file that each start deletes.** A setting would stay on, and bring the old rule back. A waiver stands in for no quorum. One for a silent signer does not cover blocks that it then claims: that has its own name, `signer NAME (ahead)`.

**An answer counts for 5 s from its question.** Otherwise a replica could add up denials from hours apart, while the last copy moves. The word of a member that has caught up stands for the whole wait, as before, or a liar who feeds the members blocks could prolong it for ever.

**The replica watches for a standstill while it waits.** It used to begin afterwards, which takes a new disk 13.5 s with `timing = "regions"`.

**A restarted signer is like an emptied one,** and posts nothing until t members answer. So the log no longer shows who runs, and a gateway names the absent by their answers to its polls.

**`cut stop` asks.** It cannot demand a signer that has caught up, since after a power cut that also took the replicas there is none. `--yes` does not answer that question: scripts that were written before it existed would answer it unread. See [bug 324](bugs/324-a-stop-from-a-restored-folder.md).

## What it costs

**If the log stands still, at most n − t members of a committee have caught up, and any signer or replica is silent, nothing is accepted until that node returns or the operators of 2f + 1 replicas waive it.** That is so after a power cut, at a founding and after a cut, and a large committee nearly always lacks someone. One liar can cause it then. Rules 3 resumed by itself in 4 to 7 s.

These are the times until a withdrawal was accepted, at 3-of-4 with `timing = "regions"`. Each is one run of the tests' build, on 5 cores of a very busy host.

| Restarted | Needs people | Seconds |
|---|---|---|
| all nodes | no | 6.0 |
| all nodes, one signer and one replica emptied | no | 6.3 |
| all nodes, one signer and all replicas emptied | no | 13.8 |
| three replicas, with the fourth and a signer dead | no | 5.5 |
| all but a dead replica and a dead signer, one replica emptied | **yes** | 0.7 from the waiver, which came after 15 s |

[SECURITY.md](../SECURITY.md#one-history) lists what can still be lost.

## Fault tests that changed

They keep their faults, load and seeds. `waive` first demands that each replica names exactly the missing nodes.

| Test | Change |
|---|---|
| in `bulletin`: `after_each_power_cut_…`, `three_old_disks_…`, `three_empty_disks_…`, `a_late_member_…`, `beside_a_dead_replica_another_…`, `replicas_skip_no_block_…`, the two `a_liar_gets_no_help_…`, `…_although_one_member_never_had_it`, `nothing_is_shown_or_read_…`, and the five of `lost_votes.rs` that stop a view halfway | They demand the wait, waive, and demand progress. |
| in `cluster`: `after_each_power_cut_…`, `the_dead_replicas_return_…`, `of_two_rival_cuts_…`; `bench handover --fault power-cut` | The same, but see [bug 509](bugs/509-four-checks-failed-by-their-own-fault.md). |
| `a_founding_waits_for_every_replica_and_for_no_member` | It is now `…_and_every_member`. `members_that_keep_running_…` starts its members before the founding. |
| `known_bug_136_…`, `known_bug_288_…` | They are ordinary tests. The holders return, and the log must go on from their blocks. |
| `two_replicas_that_run_twice_…`; in `cluster`, `a_new_committee_cannot_take_over_…` and `the_log_is_cut_before_…` | Their signers restarted beside no quorum, and now do nothing there, so the fault no longer came about. Liars answer until they have caught up. The assertions are the same. |
| `members_that_have_not_caught_up_…` | Such members no longer confirm even the old block, so it waits until all stand there. |
| in `follower`: `every_append_is_where_…` | A real signer replaces the stand-in, which never catches up. It needs no waiver. |
| the storm's C8 | The replicas must name the missing one within 10 s of their start, and each must be seen to wait still over 10 s later. Only then is it waived. Nothing may be paid before the waiver, and something within 10 s of it. At first we waived at once, so a timeout of 5 s would have passed. |
| the storm's L5 | A stall does not count while a replica names a node that a fault silences, **and** the recorded faults leave a committee at most n − t members that have run on. A member has run on unless it is silenced, or was restarted during the stall or in the 5 s before it. At first we took the replica's word, so a wrong wait after a minority's restart passed. |
| the storm's C3 | A lost provider leaves t members running, so nobody is waived. Every waiver of a run is recorded, and must meet L5's condition. At first we waived the provider's nodes, with no record. |

Four of the outside testers' scripts lacked a new step, and were run as copies that judge the same. Those of bugs 136 and 207, and the control of W12, waive a node that they keep down; that of 136 does so only while it takes its images. That of 206 and W12's control give `--not-restored`, and the first lets its emptied signer catch up.
