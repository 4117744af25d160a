# The third check after the last fixes

[The second check](the-second-final-check.md) left one failure open: full chaos seed 407 did not retire its old key in 180 s. More
fixes followed, so someone who had written none of the system repeated the check on **`470990f`**. The programs were built at
`b3a3561`, which differs from it only in two documents.

Each test ran once, with the same limits and seeds as before, on virtual hosts with 8 vCPUs (AMD EPYC) that did nothing else. The
workloads are the same too, but that a lying coordinator [now also lies about `first_message`](mending-what-was-left-open.md).
Four seeds are new: 204 for the outside check, and 8117, 8263 and 8549 for full chaos.

**No run failed, and none broke P1 to P5. But no host was as slow as the one on which seed 407 had failed.**

## Results

| Command | Seeds | Result |
|---|---|---|
| `lab/outside/run --signers 64 --replace 3 --coins 40000 --rate 50 --block-ms 1000 --depth 6 --phase-ms 10000 --seconds 60` | 201–204 | all 52 clauses hold four times; 124 faults, 12,174 paid, longest wait 16.5 s |
| `lab/outside/run` | 31 with `--tamper`; 32 | all hold, and all 52 falsifications are noticed |
| the same with `--signers 16 --replicas 7 --rotations 3` | 33 | all hold |
| with `--rate 400 --gateways 2` | 34 | all hold; 10,536 paid |
| with `--signers 4 --replace 1 --rotations 5 --depth 2` | 35 | all hold |
| with `--signers 10 --replace 10 --coins 30` | 36 | all hold |
| `lab/outside/run --interface` | | 122 of 122 |
| `lab/chaos small`, five at a time | 2, 3, 3001–3043 | 45 of 45; 1,260 faults, longest wait 32 s |
| `lab/chaos medium`, two at a time | 103, 501–507 | 8 of 8; 224 faults, 27 s |
| `lab/chaos full`, one to a host | below | 21 of 21; 294 faults, 34 s |
| `cargo simulate --count 2500` | from 0, 2500, 5000, 7500 | none of 10,000 failed; 15.7 s with at most n − t faulty |
| `cargo simulate --siege 64 --count 16` | 0–15 | none failed; 4.7 s |
| `--test misbehave`, each test with 64 signers alone on its host | | 6 of 6. With 21 silent or lying dealers the key activated within 20.6 s. With 21 lying signers the old one retired 69 s after activation, and no wait passed 4.3 s |
| `lab/fuzz/run 600` | | 12 targets, no failure in 93 million inputs, of which 43,285 were whole histories |

The outside check's waits run from acceptance, and those of chaos from the scheduled send. In chaos, each of the 16 kinds of fault hit
each of the 7 phases, and all 19 lies were told. Liars got 263,173 answers to requests without a mandate, and all were refusals.

## How much of the 180 s was left

The 180 s start when the last fault ends, which we reckon from its planned length. *Host* is the time that eight
`custody bench signing` took at once, in the same build, just after the run. Less is faster.

| Full seed | Left now | Left on `99a2f19` | Grace to retirement now | and on `99a2f19` | Host |
|---|---|---|---|---|---|
| 39 | 121 s | 47 s | 74 s | 148 s | 5.0 s |
| 42 | 111 s | 17 s | 89 s | 188 s | 6.4 s |
| 206 | 120 s | 93 s | 77 s | 103 s | 6.1 s |
| 401 | 137 s | 82 s | 57 s | 112 s | 3.5 s |
| 402 | 95 s | 65 s | 102 s | 134 s | 7.1 s |
| 403 | 112 s | 32 s | 88 s | 177 s | 4.0 s |
| 404 | 121 s | 91 s | 86 s | 118 s | 4.5 s |
| 405 | 128 s | 111 s | 77 s | 92 s | 6.4 s |
| 406 | 122 s | 20 s | 78 s | 190 s | 4.8 s |
| **407** | 148 s | **none** | 57 s | not reached | 3.6 s |
| 408 | 136 s | 93 s | 67 s | 110 s | 4.0 s |
| 409 | 140 s | 70 s | 57 s | 122 s | 6.0 s |
| 410 | 142 s | 69 s | 56 s | 130 s | 5.0 s |
| 411 | 155 s | 101 s | 59 s | 118 s | 4.8 s |
| 605 | 134 s | 9 s | 64 s | 193 s | 4.0 s |
| 701 | 122 s | 74 s | 73 s | 120 s | 5.4 s |
| 702 | 149 s | 68 s | 55 s | 144 s | 3.8 s |
| 703 | 154 s | 64 s | 49 s | 146 s | 3.8 s |
| 8117 | 156 s | | 43 s | | 5.0 s |
| 8263 | 150 s | | 48 s | | 5.7 s |
| 8549 | 153 s | | 41 s | | 3.9 s |

Every old seed has more room than it had. The least is 95 s. Over the 18 seeds that both rounds share, the median from grace to retirement
fell from 132 to 70 s. A run made 1.8 to 2.3 million partial signatures, where it made 1.8 to 2.8; the sweep needs 1.7.

**Part of that gain is the hosts'.** These took 3.5 to 7.1 s. Last time they took 5.0 to 7.5 s, and that of seed 407 took 11.1 s. Today 407
drew one of the fastest, so its pass says little about its failure. A fairer comparison is the eight old seeds whose hosts fall in last
time's range. They had 95 to 142 s left, where the same seeds had 17 to 111 s. So the fixes help. Whether they are enough on a host that
takes 11 s, this check does not show.

## Promises that are new

P1 to P5 are worded as before, and the outside checker is unchanged. So it has no clause for any of these. The history checker has one
new rule: no liar gets a signature without a mandate. Tests that are named below were read here, and not run.

| Promise | What checks it |
|---|---|
| `abandon` passes the payouts that a lost deposit strands, lets their epoch retire, and frees no coin | `federation/tests/federation/lost_deposits.rs`, and one test on real processes. **Nothing while nodes fail:** chaos, the outside check, the simulator and the fuzzer never vote for it |
| a stranded transaction gets no child | `a_stranded_transaction_gets_no_child_until_its_deposit_is_back` |
| `log export` saves a log that stands still, and says `growing: false` | `the_evidence_is_saved_while_the_log_stands_still`, with two of four replicas up. Nothing tries it with only one, or with one that withholds a block |
| `motion check` fails a `pass` while the active key cannot sign | one test on real processes |
| a starved signer reads the log in gulps, and keeps every promise | the full-size runs here; see below. The simulator's signers do not gulp. That a lying replica cannot hold one back has a test of the one decision, and none on processes |
| a trial finds liars cheaply, and pings slow down in a slow sweep | `signer/tests/duties/sweeps.rs`; the counts of partial signatures above |
| the ledger verifies a sweep although its background threads starve | `a_sweep_is_judged_although_the_background_never_runs`. We did not see whether a run here needed it |
| a reader polls a third as often while blocks keep coming | every run here did so, but none measures the rate |
| whoever has a session dropped is not asked next | `liars_that_have_a_large_session_dropped_are_not_asked_again` |

No report says whether a signer was starved. So in the runs with new seeds, and only there, we read `signer_starved` from five or six
signers every 3 s. Some were starved in 10, 0 and 6 of about 45 readings in chaos, and in 11 of 44 in the outside check, which runs a
release build. So gulps did happen in runs that both checkers passed.

## Promised, but not checked

All that [the last list](the-second-final-check.md#promised-but-not-checked) has, but for requests without a mandate. No chaos run drew
`busy` this time either. The planted bugs, the power cuts and the benchmarks were not repeated here. And nothing checks:

- a handover in the time allowed, on a host as slow as that of the last failure;
- `abandon`, or an export of a log that stands still, under load or among liars;
- that payouts wait only a gulp longer while signers are starved;
- a lying replica against a starved signer, on real processes.
