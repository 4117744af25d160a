# Tests that changed, and the promises listed again

A test that its author changes must be read by somebody else. So one who had written none of this read every change to a test,
chaos, the simulator, the history checker, the load and `checks/` from `f779fcb` to **`540467a`**, and then held today's
documents against the [outside checker](independent-check.md).

**One test had become weaker, one check had not kept up with a format, and one test was wrong. All three are mended.**

## Method

Commit messages were not relied on. Every `#[test]` was compared by name between the two commits: none of the 370 is gone.
Where files were moved, each function's text was compared with its old self. Verdicts come from reading, unless they say otherwise.

## Verdicts

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `1d4a7d8`: the flood test's comment says 4 MiB, where it said 8 | No. A few authors can now fill only half of a queue, and the test's setting stayed | **No.** A control entry had half as much to overtake, under the same bound on memory, and no test reached a queue's full limit. `b8ef413` doubles the setting, and tests that limit |
| `bc81be4`: the outside checker skips a request's hints | Yes. The format had changed | **No.** An entry with wrong hints is junk, and the checker would have taken it. `314cd15` works them out, and compares |
| `4f86148`: chaos's relays have their own processes | Yes, [it had been weakened](final-check.md#tests-that-their-authors-changed) | Stricter than before `8e2d193`. Clients have their old 75% of the descriptors (7,500 requests at a limit of 20,000). A wait of over 120 s from the scheduled send fails the run, and so does a relay that ends or runs out of descriptors. A rule is confirmed before its fault's time starts |
| `624fde4`: the lab's files move | No | The same. The checker's, the schedule's and the script's functions are unchanged but for one constant's path, so a seed draws the same faults, liars and load |
| `af1df17`: the simulator's files move | No | The same. Of 159 functions and types, one calls a helper for the same filter, and one has two lines taken out into a function. A seed's scenario is the same, but not its fingerprint: the system under it has changed |
| `1d4a7d8`: `one_connection_too_many_is_told_so` | It became so. A connection whose hello has not been read yet now gives way, so the old test raced | Stricter. The error is the same, and all 32 seats must first be shown to work |
| `cefe93a`: the lying relay signs its heads | It became so. Unsigned lies would fail on the signature, and test nothing | Yes. The lies and limits are the same, and a new test shows that the liar's signature is taken |
| `453d569`: `replays.rs` waits 12 s and 10 blocks, where it waited for 400 blocks | Yes. It asserted a speed, and its cut could come before the survey that it was to follow | Yes. 400 blocks are 10 s at the fastest, the timers that it must outlast are by the clock, and the assertion is the same |
| `a038223`: the stockpile holds 2,450 to 2,950, where it held 2,900 to 3,500 | No. The rule changed, to t/n and an eighth | Yes. Both ends are the old ones times 3/4 × 9/8, and the rest of the test, that the sweep uses them, is untouched |
| `23afb77`, `3ba95c9`, `6066538`: a batch's new closing rule | No | Yes. They add tests, and the second starts the first's after a payout, as a first request is now paid at once; their deadlines stay. No older bound moved, among them the planner's 25 vB a withdrawal |
| `4d3fd2d`: the batch checks' tests and the vectors take hints | No | Stricter: with right, wrong and no hints. When hints broke `no_changed_byte…`, the code was mended and not the test |
| two alerts' tests name other metrics | No. The alerts do | Yes, at the same minutes |
| `8327680`: the duties' network can lag, and a node can be on a stale block | No | Yes. The new settings are off unless a new test sets them |
| `cbc2dd0`: the pool's tests pass a limit on entries; `replays.rs` has a new mode | No | Yes. That limit is above what they select, and the old modes are untouched |
| `9d2f7ea`, `36261e6`: new names, in chaos and the checker too | No | The same. Only names change |

Other changes rename, or call a shared helper that does the same.

### A test that failed once, and passed the next time

`distant_replicas_that_start_together_…` failed on a host with a load average of 250, and its message was lost. The guess was
that a replica started late, and that calls to its closed port counted as calls that it had turned away. Starting one replica
58 s late does fail it in that way, with 42 and 45 calls against a limit of 20. That shows a fault in the test, though not that
it was the fault of that run.

`39ec990` leaves such calls out, and the late start then passes. In eight runs without one, no call met a closed port, so the
test counts what it did. The worst pair of 120 had 10 failed calls. As its author judged the others, somebody else checked this
change: the test still fails with the old pause of 250 ms between calls.

## The promises, today

P1 to P5 are worded as before, and the 38 clauses still say what the documents say. But `docs/` and the API's schema promise
more than those checked. These 14 are new, each with a falsification:

| Promise | From | Clauses |
|---|---|---|
| A transaction has one form, a standard size and a bounded fee, and sends its change to the active key | protocol.md | `form`, `fee` |
| Only a child spends what has not settled. Held coins fund nothing | protocol.md | `ripe`, `apart` |
| Whatever is planned is mined: nothing is replaced or given up | protocol.md, runbook.md | `landed` |
| A batch closes by its rule, neither sooner nor later | protocol.md | `batched` |
| A head is signed over a challenge, and a final block survives every fault | bulletin.md | `heads` |
| The log's clock neither goes back nor runs ahead | bulletin.md | `clock` |
| Every member takes the same snapshot, and it takes a threshold to sign one | recovery.md | `snapshots`, `checkpoint` |
| A withdrawal's status never goes back, and a cursor works at any gateway | the schema, api.md | `onward`, `pages` |
| The reserve gains each withdrawal fee, and pays each ledger fee when it is planned | protocol.md | `reserve` |
| An operator is told to leave only after retirement | runbook.md | `leave` |

`--interface` now also meets the limit of 512 streams, `busy` and `Retry-After`, the closing of a mute connection, the modes
of key files, and each node's limit on core dumps. The load, the faults and their seeds are unchanged. Falsifications run four at
a time, so the run takes no longer.

| `lab/outside/run`, on 32 vCPUs at a load average of 70 to 160 | Seed | Result |
|---|---|---|
| `--tamper` | 1 | 52 hold, and 52 falsifications are noticed |
| and `--signers 16 --replicas 7 --rotations 3` | 21 | the same |
| and `--rate 400 --gateways 2` | 22 | the same; 10,850 paid |
| and `--signers 4 --replace 1 --rotations 5 --depth 2` | 23 | the same |
| and `--signers 10 --replace 10 --coins 30` | 24 | the same |
| 43-of-64 as in its README, but with 2,000 coins and for 40 s | 25 | 52 hold; it had just one checkpoint to judge |
| `--interface` | | 122 of 122 |

These were on `e3fe5ab`, and seed 25 on `142d8f8`. On `622c18b`, with `batched` following that commit's rule, seed 1, seed 26
(`--signers 16 --rate 100`) and `--interface` passed too. No run failed, and none was at full size.

### Still not checked from outside

All that [the first check could not see](independent-check.md#what-cannot-be-seen-from-outside), and:

| Promise | Why not | What checks it |
|---|---|---|
| in a fee spike nothing is left behind, and a sweep waits for the reserve | these runs have no coin that is worth less than its fee | `federation/tests/federation/fees.rs` |
| whom an abort in proving names; founding's longer deadlines | faults cannot be aimed at that phase | `federation/tests/federation/ceremony.rs` |
| a full port or queue gives way to others | it takes a flood from several addresses | `bulletin`'s and `service`'s tests |
| `busy` beyond 2,500 requests, and `overloaded` | the load stays below both | `cluster/busy.rs`, `gateway/overload.rs` |
| no one passes off an old head; a lying replica or gateway | nobody lies here | `replays.rs`, `scenarios/lying_*.rs` |
| that a member may be switched off `briefly` | it rests on the gateway's word for who is present | `scenarios/absences.rs`, `operating/replacement.rs` |
| the log's `entries_per_s` | the load is far below it | `bulletin/tests/bulletin/floods.rs` |

A lying coordinator in chaos never lied about the new `first_message`. Only the test
`a_request_for_inputs_that_the_transaction_lacks_is_refused` did, [until later](mending-what-was-left-open.md).
