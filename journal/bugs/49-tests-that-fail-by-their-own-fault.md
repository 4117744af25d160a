# 49. Tests fail now and then, or by their own fault

**Status:** partly fixed

**How it showed.** A campaign of fresh seeds, repeats and fuzzing had failures that were not the system's, and the journal had left some more. A test that fails now and then can keep any change from landing.

**Cause.** See the table. Three more were the system's: bugs 29, 35 and 42.

| Test | Cause | Now |
|---|---|---|
| the fuzz target `state_machine` | Its ledger mined a child whose parent a reorganisation had lost, which no ledger can do | It mines nothing before its parents |
| the dashboard's check | A deposit address can spell "null" | Whole addresses are taken out before the search. `\bnull\b` would also have passed "nullms" |
| the ports of `devnet init` and `up` | They are reserved only while the command runs, so another devnet could take a dead node's | `lab/outside` already held the locks. The dashboard's and the bridge's checks, which also kill nodes, now hold them too |
| simulator seeds 1003843 and 1003908 | The payout got back in and was dropped again between two looks of the judge, which went on counting from the first eviction | The count starts again whenever the ledger takes the payout. Seed 1002576 still fails, rightly (bug 29) |
| history 1007476 | With `max_fee_rate` at 1, a retirement waits for the reserve because of a coin of 337 sat, which is not small by the rules and cannot be swept alone | Left failing. A handover must end without a top-up (bug 14), and mending the test would widen an excuse |
| histories 1002591, 1003332, 1005364, 1005732 and 1008864 | `may_overdraw` means to excuse dust that paid nothing, and misses held dust | Left failing. The reserve really is overdrawn, which is bug 16, and mending the test would widen an excuse |
| thin-links seed 1000744 | Ten members get 2 s for each phase on links of 250 kbit/s, where `genesis assemble` gives at least 10 s | Open. A longer deadline changes the timing of every seed of the profile, so it needs a second reader |
| thin-links seeds 710120 and 700154, at one commit each | In the first, ceremonies abort again and again at 250 kbit/s, as in the row above. In the second, settlement waits for a restarted member, and it needs 224 s to catch up. Most likely the others' reports fill its link, since they repeat the unsettled blocks twice a second | Open. Both pass on later code, by chance |
| the history checker, with profiles laid over one another | After a rewind, it judges a deposit by a grace window that was fixed after the deposit was credited | Open. No profile of the project has shown it |
| chaos `braked` 9101 and `hostile` 9201; one wait of 12 s in [a control](../30-greedy-parties.md#with-the-smaller-budget) | Not known. The first two ran on a saturated disk, and the third left no logs | Open |
| the check of promises, A14, in `storm` with `--leave`, seed 116 | It takes the bookmark of a gateway to be the highest that its `status` ever gave. One that never caught up gave none, and its true `archived` answers were held against an earlier bookmark | Open. Each answer should be judged by the bookmark that the gateway then ran from, and that change needs a second reader |
| two races "in the tests' own timing" | Not known. The journal never named the tests, nor does the commit that noted them (`a5b84ee`) | Open |

**Fix.** See the last column.

**Tests.** The fuzzer's input is now one of its seeds, `lab/fuzz/inputs/child-of-a-lost-parent`. It failed before the fix and passes with it, and so do the five runs of the two simulator seeds. The fuzzer then ran 5,242 more inputs without a failure.
The dashboard's check first tries its search on an address that spells "null". No test shows the ports.

**Cost.** None to the system.

**What failed.** No limit, seed or workload has changed. The fuzzer can no longer reach states that need an impossible block.

**Review.** A second reader judged four changes. The fuzzer's miner drops only blocks that no ledger accepts. The new count of an eviction is what the judge always meant, the time for which the ledger has lacked the payout without a break,
and its limit is the same. The dashboard's search skips only whole addresses. Those three correct tests that were wrong. The fourth let the histories' operators top up for larger coins, which hid a retirement that really waits.
It is undone: history 1007476 fails again, and seeds 0 to 149 pass.

**Still open.** A few fault tests can fail by their own fault or on a very slow disk, and three rare failures are unexplained. `known_bug_49_a_ceremony_on_thin_links_has_as_long_as_founders_would_give_it`.
