# 45. Members confirm

## The problem

An acknowledged withdrawal rested on three replicas' disks. Bugs [1](bugs/01-old-disks-fork-the-log.md) and [3](bugs/03-replicas-that-run-twice.md) show that no rule of the replicas can keep it
when those are rolled back or run twice. And "caught up" rested on a timeout, which some log is always too slow for ([84](bugs/84-a-slow-log-is-never-live.md)).

Now a block counts only once t members have it on disk. This entry is about the transport and the follower. [Entry 46](46-acting-on-what-is-confirmed.md) is about who must confirm, and about signing.
To make every signer a replica had been tried before, and took 389 kB for each node and block at 64 members.

## Choices

**Confirmation needs no challenge.** The first plan had a replica poll after each block. But an old answer proves just as well that its member has the block. So a member signs once after each sync, for all replicas, and sends that unasked.
That saves a round trip and up to 25 ms of waiting for a round in each acknowledgement, and three signatures in four. Only reads need a fresh poll.

**The asker says how many answers it needs.** A relay that sends "a quorum" cannot know which anchors are on the asker's branch, so liars could spoil every batch. One that streams each answer wakes each asker n times a block.
Ours sends nothing until it has `enough`, then all at once with no timer, and the rest 2 ms later. The batch is verified together, and answers that can change nothing are not verified at all.
A gateway asks for block p + 1 while it has p, so its request is never on the critical path.

**The relay verifies one signature for each link,** and none for each answer. At 64 members and 20 blocks a second that spares each replica 1,280 checks a second. The greeting names the replica, or a lying one could pass it on and speak for the member.

**Reads keep the replicas' highest votes.** At 11 of 16, five liars and one signer that runs twice make a poll stale, and the released version was not open to that. So a read needs both.
But votes wait for a block that is in flight, which is most of the time on slow disks. So a poll that *every* member has answered does without them.
We first missed that this fails if all signers are wiped together: they would agree on an old block. So a member answers polls only once it has caught up since its start.

**Signers do not poll on the ordinary path.** With every node catching up by a poll, two stopped signers of four would silence the others' heartbeats just when operators need to see who is left. And 64 signers that poll verify n² signatures.
A signer catches up by the replicas' votes, once. We then saw that this takes n − f replicas within its reach, where the release took f + 1, so after 2 s a poll of the others does too.

**The follower holds unconfirmed blocks, and never gives one out.** The first plan gave them out marked, once too many were held, since in a replay the members' anchors lie beyond the log's end. A gateway on a losing branch would then have had to rebuild its index.
But t reports on the log confirm history as it is read. What is left is a long time without members, for which the follower keeps only hashes, and reads those blocks twice. To leave a losing branch is then only to drop a queue.
The last blocks before a change of rules are the exception: the release that could see them confirmed cannot apply them.

**Members give blocks back.** To show a certificate, as the release did, only stops the log. A signer now anchors every block, so without more, each loss of the replicas' last blocks would have needed an operator. Signers have no port that replicas know, so they push.

**Replicas stay at a fork too.** They used to exit. The winning branch may need the very replica that sees the other.

**A founding waits a second.** To lose all disks looks like a founding, and founders voted at once, so members would often have come too late.

**Voters abstain.** The engine's contract takes `false` for a verdict that never changes, and we gave it for clock skew and budget. A voter now waits. A leader whose clock is far off costs a view's timeout, where it cost a round trip.

## What it costs

`custody bench handover --steady 12 --coins 2000 --depositors 10000`, with 64 signers on a quiet host of 32 vCPUs without IFMA. `9b681397` is the code just before this change, and `6d3a818a` has it, without the new fees.
They ran in turn, three times each. Times are in ms, and each cell has all three runs.

| | One host, before | After | `--network regions`, before | After |
|---|---|---|---|---|
| Acknowledgement, median | 26, 26, 26 | 32, 32, 33 | 228, 229, 230 | 357, 318, 324 |
| Its p99 | 46, 41, 46 | 52, 51, 49 | 295, 294, 298 | 408, 384, 387 |
| Read, median | 1.9, 1.9, 1.8 | 4.6, 6.0, 4.8 | 137, 140, 137 | 268, 222, 218 |
| Its p99 | 5.7, 2.6, 5.0 | 35, 30, 35 | 186, 181, 187 | 323, 268, 266 |
| Wait for the payout, median | 67, 66, 67 | 66, 66, 67 | 324, 326, 327 | 328, 325, 331 |
| Its p99 | 114, 109, 114 | 114, 110, 111 | 390, 391, 395 | 392, 391, 397 |

So an acknowledgement costs 6 ms more on one host and 90 to 130 ms across regions, and a read 3 ms and 80 to 130 ms. A payout waits no longer. A read's p99 on one host is the 25 ms between a relay's polls.
At these 50 requests a second, processor time rose by 30 to 35% for a signer, by a quarter for a replica, and doubled for a gateway. It is spent for each block, and not for each request.

## What failed

The replays of bug 1 passed their checks of safety at once, and then all four hung where the log should resume. There were two causes.

- An engine that had begun to vote at a certificate, and got the block from a member later, never saw it: its store fetches only from other engines, and skipped to the log only when 64 blocks behind. It now skips after a second without progress.
  By reading we found the like for a block beyond that certificate, so a replica now tells the other engines of a block that its own has not reached.
- A gateway on the losing branch kept showing its certificate to the emptied replicas, which rightly waited for that block for ever. It now shows only confirmed ones.

By reading: a gateway that was far from the heads never left a relay that had too few members.

## What is left

- A signer's disk grows as a replica's does, until an amendment ends the volume. A batch that has rotted is not fetched again.
- Members give back only the last two volumes. If all replicas lose an earlier one, it must come from the archive.
- If the replicas fork before any member reaches them, an operator must empty them. If the members split, some must be emptied.
- The audit and `log export` read certified blocks, and ask no member.
- While a member is down, a read on a very slow log waits for the block in flight.

## Fault tests that changed

| Was | Is | Why |
|---|---|---|
| the three `known_bug_01_an_entry_outlives_…` | `a_confirmed_entry_outlives_…` | The same faults. They now demand the fork, that nothing of it is confirmed, and that the entry comes back. `members_that_keep_running_…` is the first with members up. |
| `known_bug_03_…` | `two_replicas_that_run_twice_get_only_one_branch_confirmed` | The same faults, and a member that runs twice. |
| `known_bug_84_…` and `no_slowness_lets_a_silent_engine_count_for_over_sixteen_seconds` | `a_replica_stays_live_between_blocks_…`, `reads_go_on_between_blocks_…`, `a_gateway_that_is_cut_off_takes_nothing_for_the_present` | The two contradicted each other. **The cap of 16 s is gone**, since no answer rests on it. The bound is four views. |
| `a_restarted_signer_keeps_the_replicas_from_replacing_…` | `…_and_gives_it_back` | It demands the same block and a growing log, where it demanded a standstill. |
| `a_restarted_gateway_keeps_the_replicas_from_replacing_…`, `a_gateway_that_returns_too_late_halts_…` | `a_confirmed_entry_outlives_…` | Gateways keep no certificate. A new gateway on the forked log is shown nothing of it. |
| `a_file_from_another_federation_counts_as_damaged`, the unit tests of torn writes to `anchor` and `certificates` | `records_that_the_replicas_have_not_certified_are_not_applied`, `a_torn_write_costs_its_own_blocks_…`, `the_last_releases_newest_whole_slot_is_inherited` | Those files are no longer written. |
| `former_replicas_plant_no_certificate_…` | `former_replicas_plant_no_record_…` | The same, for a signer's records. |
| `another_branch_is_never_signed_for_…`, `no_fork_around_a_change_of_volume_…` | the same | They expect an alarm where a running signer exited. The second's blocks were stamped in 2027, which a signer may now wait for, so they are stamped in 2023. Its blocks also carry the payouts' signatures, without which no third is planned. |
| `work_whose_anchor_cannot_be_written_…` | the same | It seals the records' file. |
| the other tests of `follower` | the same | They run no signer, so they ask for unconfirmed blocks, which is what they had. |
| `former_replicas_that_claim_to_be_live_…`, `writers_believe_neither_…`, `a_part_of_a_finished_volume_is_not_served` | stricter | They demand a fork, that a lie was told, and that the replica is alive. |
