# 49. Tests fail now and then, or by their own fault

**Status:** partly fixed

**Found by:** an independent tester who ran fresh seeds, repeats and the fuzzer, at `d894cfd`. Our own journal already had some of the cases, and later runs added others.

**How it showed.** Fresh seeds, repeats and fuzzing gave failures that were not the system's. Three more were the system's: bugs 29, 35 and 42.

**Cause and fix.**

| Test | Cause | Now |
|---|---|---|
| the fuzz target `state_machine` | It mined a child whose parent was lost | It mines nothing before its parents |
| the dashboard's check | An address can spell "null" | Whole addresses are taken out first |
| `each_replica_is_rolled_back_in_turn` | It copied a replica's folder before the signal had stopped all its threads, and a file vanished | A pause waits until they have stopped |
| a devnet's ports | Another devnet could take a dead node's | Checks that kill nodes hold the locks |
| simulator seeds 1003843 and 1003908 | The judge missed a payout's brief return between two evictions | Its count starts again whenever the ledger takes the payout |
| the check of promises, A14, seed 116 | It judged every answer by the highest bookmark that `status` had shown | Each `archived` is judged by the bookmark that it names, which an operator must have made. No decided request may ever be `expired` or 404 |
| the history checker | It judged a rewound deposit by a grace window that was fixed after its credit | Such a deposit is judged as the key then stood, and every other as before |
| thin-links seeds 1000744 and 710120 | Ceremonies get 2 or 4 s for a phase at 250 kbit/s, where founders give at least 10 s | `--real-deadline` plays the same scripts with 10 s. Without it nothing has changed, so a new seed can still fail in this way |
| history 1007476 | With `max_fee_rate` at 1, a retirement waits for the reserve because of a coin of 337 sat, which is not small by the rules and cannot be swept alone | The test was right: a handover must end without a top-up. The seed passes on later code, but the case remains, and has an expected failure under [bug 14](14-an-epoch-never-retires.md) |
| histories 1002591, 1003332, 1005364, 1005732 and 1008864 | `may_overdraw` means to excuse dust that paid nothing, and misses held dust | They pass. The reserve really was overdrawn, which bug 16's fix has ended, and the excuse is deleted |
| thin-links seed 700154, at one commit | A restarted member needed 224 s to catch up, most likely because repeated reports filled its link | Open. It passes on later code, by chance |
| chaos `braked` 9101 and `hostile` 9201; one wait of 12 s in [a control](../30-greedy-parties.md#with-the-smaller-budget) | Not known. The first two ran on a saturated disk, and the third left no logs | Open |
| two races "in the tests' own timing" | Not known. The journal never named the tests, nor does the commit that noted them (`a5b84ee`) | Open |

**Tests.** The fuzzer's input is `lab/fuzz/inputs/child-of-a-lost-parent`. The others are the falsifications `A14 later` and `A14 invented`, and `only_a_rewound_deposit_from_before_the_activation_may_lie_above_its_window`. CI plays thin links with both deadlines. No test shows the ports.

**Cost.** None to the system. No limit, seed or workload has changed.

**What failed.** Letting the histories' operators top up for larger coins hid a retirement that really waits, and was undone. Seed 116 was not judged again.

**Review.** A second reader found that the changes to the fuzzer, the dashboard's search and the count of an eviction correct tests that were wrong.

**Still open.** The rows marked open. None of them can be made to fail at will. The deadline that thin links have by default is `known_bug_49_a_ceremony_on_thin_links_has_as_long_as_founders_would_give_it`.
