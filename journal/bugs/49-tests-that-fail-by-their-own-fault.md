# 49. Tests fail now and then, or by their own fault

**Status:** partly fixed, and the rest given up

**Found by:** an independent tester who ran fresh seeds, repeats and the fuzzer, at `d894cfd`. Our own journal already had some of the cases, and later runs added others.

**How it showed.** Fresh seeds, repeats and fuzzing gave failures that were not the system's. Three more were the system's: bugs 29, 35 and 42.

**Cause and fix.**

| Test | Cause | Now |
|---|---|---|
| the fuzz target `state_machine` | It mined a child whose parent was lost | Parents come first |
| the fuzz target `snapshots` | The fuzzer sees comparisons, and copied the right checksum into a new anchor, which was then rightly believed. That failed a run of CI | What is believed must stand in the input with its true checksum, as the target works it out |
| the dashboard's check | An address can spell "null" | Addresses are taken out first |
| `each_replica_is_rolled_back_in_turn` | It copied a folder before all the replica's threads had stopped | A pause waits for them |
| `a_leader_gets_no_more_than_its_share…` | On a slow host all the liar's blocks are overfull, so its attack never took place | A less greedy liar then plays too, under the same bound |
| a devnet's ports | Another devnet could take a dead node's | Checks that kill nodes hold the locks |
| simulator seeds 1003843 and 1003908 | The judge missed a payout's return between two evictions | Its count restarts whenever the ledger takes the payout |
| the check of promises, A14, seed 116 | It judged every answer by the highest bookmark shown | Each `archived` is judged by the bookmark that it names, which an operator must have made. No decided request may be `expired` or 404 |
| `lab/outside`, `hostile` seed 223 | Its miner stopped just as a block reward to a retired key matured, so that move could not settle | The calm lasts until the last such reward has moved |
| `lab/outside`, `hostile` seed 226 | `deposits.grace` counted a report that the log skips as stale | It skips those too |
| `known_bug_01_an_entry_outlives_a_liar…` | By its logs, a replica was cut off between a certificate and its blocks, which no running replica then had, so the log rightly waited and did not fork | A rest of 2 s only narrowed that. Now another replica is paused first, so that no block gets a quorum without the one that drops out, and that one has archived all before (`make_a_keeper`). All three tests of that bug do so |
| `three_old_disks_wait_for_the_fourth` and `three_empty_disks_are_no_founding` | By reading, the same race: the one replica that keeps its disk was paused at any moment. We never saw them fail so. But in 1 of 136 runs under heavy load, a replica took over 10 s to start, and did not yet say whom it waited for | The same staging, and the 10 s begin once it says so |
| `known_bug_03_two_replicas_that_run_twice…` | It hung in 3 of 27 runs, with eight copies on two cores. The second runs voted to skip a view that the first runs had voted to finalize, so replica 3 banned them for 10 s, again and again | The same staging, and replica 3 restarts before it meets the second runs, so that it holds no such vote. The liar in bug 1's tests hears the others before its override, for the same reason |
| chaos `hostile` 12002, 12003, 12006 and 12007 | The recipient who pins asked for its money before its deposit had seasoned, and was rightly refused. Since any refusal fails a run, so did these | The run begins once that deposit has seasoned, so early pins really take place. A failure names the refusals |
| the tests of `lost_votes.rs` that stop a view halfway | Their replicas call the test's leader only once, and it turned one away if it was dialling that one just then. That failed a run of CI, and 6 of 400 runs under stress | The leader no longer dials. None of 1,000 such runs failed |
| the history checker | It judged a rewound deposit by a grace window fixed after its credit | That deposit is judged as the key then stood |
| thin-links seeds 1000744 and 710120 | A ceremony's phase gets 2 or 4 s at 250 kbit/s, where founders give at least 10 s | `--real-deadline` gives 10 s. Without it a new seed can still fail, as 84413 does |
| thin-links seed 7000125, with `--real-settings` | The log's clock ran ahead at an activation. The checker held a ledger block's stamp against the true time, where the rule has the log's | It reads the log's timestamp, as it does with real processes |
| history 1007476 | With `max_fee_rate` at 1, a coin of 337 sat is not small and cannot be swept alone, so a retirement waits for the reserve | The test was right. The seed now passes, but the case is an expected failure of [bug 14](14-an-epoch-never-retires.md) |
| histories 1002591, 1003332, 1005364, 1005732 and 1008864 | `may_overdraw` missed held dust | Bug 16's fix ended the overdraft, and the excuse is deleted |

**Tests.** `lab/fuzz/inputs/child-of-a-lost-parent`, the falsifications `A14 later` and `A14 invented`, and `only_a_rewound_deposit_from_before_the_activation_may_lie_above_its_window`. CI plays each of its 200 thin-links seeds with both deadlines, and the two that failed with the real one. That deadline is longer, and so no stricter, but it is the least that founders would give. The short ones stay so that old seeds keep their timing. No test shows the ports.

**Cost.** None to the system. No limit or seed has changed, but the calm at the end of `lab/outside` can be 100 blocks longer.

**What failed.** Letting the histories' operators top up for larger coins hid a retirement that really waits, and was undone. Seed 116 was not judged again.

**Review.** Other readers agreed that these tests were wrong. They found one check that a new staging had weakened, and it is restored. [The longer notes](notes.md#bug-49) have their findings.
By reading, the leader of `lost_votes.rs` was wrong too, and its tests are as strict: it knew no true address, so its dialling could only turn a caller away, and no assertion or limit has changed.

**Given up.** The old thin-links scripts keep their short deadline: `a_seed_on_thin_links_that_has_failed_by_its_own_deadline_passes`, whose seed passes by luck under rules 3. Its seed was the one that failed of some 300 with ten members, 2 s and 250 kbit/s, so a change of the signers' timing may call for a new one.
The following have not come back and cannot be made to fail at will, so they have no expected failure.

- In thin-links seed 700154, at one commit, a restarted member needed 224 s to catch up, most likely because repeated reports filled its link, which is [bug 104](104-reports-kept-a-member-behind.md). It passes on later code.
- Chaos `braked` 9101 and `hostile` 9201 failed on a saturated disk, and [a control](../30-greedy-parties.md#with-the-smaller-budget) that left no logs had a wait of 12 s. The causes are not known.
- Two races "in the tests' own timing" were noted in `a5b84ee`, but nobody named the tests.

One more has a known cause, and is unchanged. `liars_that_leave_too_few_dealers_are_named…` keeps 15 members paused until the dealing phase has ended, and then needs all of them to deal within the ceremony's 10 s. On a starved host that phase took 9 s, so the ceremony rightly aborted.
That happened once beside other work, and in 1 of 12 runs under stress. Only a longer deadline would cure it, and that would ease the test.
