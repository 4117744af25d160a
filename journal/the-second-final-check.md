# The second check after the last fixes

Much has changed since [the first](final-check.md), so someone who had written none of the system repeated it on
**`866a471`**. Each test ran once, with its limits, workload and seeds as committed, on virtual hosts with 8 vCPUs (AMD EPYC)
that did nothing else.

Two runs failed: simulator seed 7654 reported a breach that was none, and full chaos seed 403 did not retire its old key in
time. After the fixes for those, [the check was repeated](#again-after-the-fixes) on **`99a2f19`**.

**No run in either round broke P1 to P5. In the second, full seed 407 failed as 403 had, and that is open.** [The third check](the-third-final-check.md) follows it up.

## Results on `866a471`

| Command | Seeds | Result |
|---|---|---|
| `lab/outside/run --signers 64 --replace 3 --coins 40000 --rate 50 --block-ms 1000 --depth 6 --phase-ms 10000 --seconds 60` | 201, 202, 203 | all 52 clauses hold; 81 faults, 8,997 paid, longest wait 21.5 s |
| `lab/outside/run` | 31 with `--tamper`; 32, 37 | all hold, and all 52 falsifications are noticed |
| the same with `--signers 16 --replicas 7 --rotations 3` | 33 | all hold |
| with `--rate 400 --gateways 2` | 34 | all hold; 10,306 paid |
| with `--signers 4 --replace 1 --rotations 5 --depth 2` | 35 | all hold |
| with `--signers 10 --replace 10 --coins 30` | 36 | all hold |
| `lab/outside/run --interface` | | 122 of 122 |
| `lab/chaos small`, five at a time | 2, 3, 3001–3043 | 45 of 45; 1,260 faults, longest wait 30 s |
| `lab/chaos medium`, two at a time | 103, 501–507 | 8 of 8; 224 faults, 30 s |
| `lab/chaos full`, one to a host | 39, 42, 206, 401–411 | **13 of 14**; 194 faults, 37 s |
| `cargo simulate --count 2500` | from 0, 2500, 5000, 7500 | **one of 10,000 failed**; 12.3 s with at most n − t faulty |
| `cargo simulate --siege 64 --count 16` | 0–15 | none failed; 4.8 s |
| `--test misbehave`, each test with 64 signers alone on its host | | 6 of 6. With 21 silent or lying dealers the key activated in 20.6 s. With 21 lying signers it retired in 157 s, and no wait passed 14.3 s |
| `lab/fuzz/run 600` | | 12 targets, no failure in 59 million inputs, of which only 27,511 were whole histories |

The outside check's waits run from acceptance, and those of chaos from the scheduled send. In chaos, each of the 16 kinds of
fault hit each of the 7 phases, and all 19 lies were told. A rehearsal on `5ff88c5`, with one to five runs of each kind and 200 simulator
seeds, had no failure.

## Simulator seed 7654: the test was wrong

It says `P1 is broken: a signer answered a request that the log had not planned`. One of the requests that a lying coordinator
counts as unplanned is for the proof of the key that is already active. In the trace, s6 is cut off from the log at position 62, and
the key activates at 63. So s6 is still proving, has a true mandate, and signs the proving message, which can spend nothing. The
liar judged by its own state, where it had to judge by its victim's.

## `lab/chaos full 403 403`: a starved sweep

It says `waited 180 s for the phase Retired`, as seed 42 did last time. The checker and the audit found nothing, and no payout waited more than 25 s.
Three runs that passed were nearly as late:

| Full seed | Liars | Partial signatures (the sweep needs 1.7 million) | Grace to retirement | Left of the 180 s |
|---|---|---|---|---|
| 411 | 2 | 1.8 million | 88 s | 130 s |
| 42 | 8 | 2.4 million, where it had 5.3 | 113 s | 87 s |
| 206 | 13 | 2.4 million, where it had 3.7 | 129 s | 71 s |
| 404 to 409 | 3 to 15 | 1.9 to 2.7 million | 121 to 162 s | 49 to 85 s |
| 39 | 13 | 2.9 million | 173 s | 25 s |
| 410, 401, 402 | 8, 11, 5 | 2.5, 2.6, 2.0 million | 193, 181, 214 s | 16, 14, 5 s |
| **403** | 4 | 2.0 million | **not after 204 s** | none |

The 180 s start when the last fault ends. We reckon that from its planned length, so a little more may have been left.

**The cause is not the old one: little work was wasted.** Seed 403 kills every node as the sweep begins. The host was then saturated
for 170 s, and low-priority threads, which do the sweep, got a fifth of it. That load fell off in the last 10 s, as it does before
a retirement. So it was most likely about to end, though nobody saw it.

Most runs took longer than last time with less work, and we suspected the code. So we ran both commits on six new seeds, each pair on
one host, three in either order:

| Grace to retirement | 601 | 602 | 603 | 604 | 605 | 606 |
|---|---|---|---|---|---|---|
| `423d709` | 165 s | 125 s | 183 s | 112 s | **failed**, in the same way | 163 s |
| `866a471` | 135 s | 92 s | 150 s | 87 s | 178 s | 178 s |

The code has not become slower; these hosts were. In mid-sweep both commits divide the 8 vCPUs alike: 3.3 to 3.8 go to the signers'
main threads, 0.7 to 0.8 to their followers, and only 1.3 to 1.8 to the sweep. Payouts go first by design, so with 74 debug builds on one
host the sweep lives on what they leave, and a slower host costs it twice.

## Again, after the fixes

`f8096a3` mends the simulator's verdict, and `97ab310` and `99a2f19` [make a sweep a little cheaper](20-scheduling-sweeps.md).
The same commands and seeds then ran once more, on new hosts of the same kind.

| Test | Result on `99a2f19` |
|---|---|
| the outside check at 43-of-64 | all 52 clauses hold three times; 82 faults, 9,389 paid, longest wait 11.3 s |
| its seeds 31 to 36, and `--interface` | all hold, all 52 falsifications are noticed, and 122 of 122 |
| chaos, small and medium | 45 of 45 and 8 of 8; 1,484 faults, longest wait 30 s |
| chaos, full, with 605 and 701–703 too | **17 of 18**; 250 faults, 36 s |
| 10,000 simulator seeds, and 16 sieges | none failed; 14.6 s with at most n − t faulty |
| `lab/simulator/plant-bugs`, on 32 vCPUs | all 14 are caught |
| `--test misbehave` | 6 of 6. With 21 lying signers the key retired in 107 s, and no wait passed 7.5 s |
| ten minutes of fuzzing `signing` and `link` | no failure |

| Full seed | 39 | 42 | 206 | 403 | 406 | **407** | 605 | the other eleven |
|---|---|---|---|---|---|---|---|---|
| Left of the 180 s | 47 s | 17 s | 93 s | 32 s | 20 s | **none** | 9 s | 64 to 111 s |
| and on `866a471` | 25 s | 87 s | 71 s | none | 55 s | 85 s | 25 s | 5 to 130 s, for eight of them |

**`lab/chaos full 407 407`** says `waited 180 s for the phase Retired`, and nothing else; its longest wait was 32 s. It was not repeated.
It has 15 liars, wipes 22 signers in mid-sweep, and made 2.7 million partial signatures. Its host was saturated for all of the 180 s, the sweep's
threads got a fifth of it, and their load ended at about the limit. That host was also the slowest of the 18: just afterwards, eight
`custody bench signing` at once took 11.1 s there, and 5.0 to 7.5 s on the others.

So the fixes have not closed this. Over the 14 seeds that both rounds share, the median from grace to retirement fell from 145 to 126 s,
but one seed differs by more than that from host to host. On 8 such vCPUs this test has too little room: it failed once in each of three
rounds, on three different seeds.

## Tests that changed

These are the changes since [the last reading](tests-that-changed.md), and the two by that reader.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `39ec990`: a call to a port that is closed is not counted as turned away | Yes | Yes. Only opening the connection can give that error, and a replica turns a call away after accepting it. Every pair must still get its link |
| `b8ef413`: the flood's queue is doubled | Yes, it had been halved | Stricter. The bound on memory stays, and the new test pins the limit from both sides |
| `e798ee8`: in `batched`, a block that does not move the clock counts as 25 ms | It became so. The rule changed, in protocol.md too | Yes. The same time bounds a batch from both sides. On seed 37's record, old and new alike notice all 207 batches closed a block early, and 201 closed a block late. That record has no such block, so it does not try the new term |
| `358d071`: a planted bug moves to `Chain::is_deep` | It no longer applied | Yes. It is the same depth less one, in the only place where a signer judges depth |
| `2ebb117`: small sessions are never dropped | No | **It covers less,** as [its author says](review-of-the-final-code.md). `liars_that_take_turns_to_answer_too_late…` is unchanged, but no longer makes a session drop. No test showed that those who cause that are shunned, [until later](mending-what-was-left-open.md) |
| `f8096a3`: a proof of the active key is judged by the signer's own log | Yes, see above | Stricter. It now judges every proof that any signer makes, whoever asked. The liar's requests are the same but for a session's number. At that commit seed 7654 still draws s6's answer, and passes. Two new planted bugs make each half of the check fire |
| the same commit keeps seed 7654 as a test | | After `97ab310` that seed no longer met the case, so the test could not fail for it. Of the 10,000, only 6553 does now, and `6d079b9` adds it |
| `99a2f19`: a new test of heirs, whose limit its author raised from a guessed 25 s to 30 s before it landed | It took 25.2 s | Its limit is now the head start that the fix removes, and with the fix taken out it fails |
| `2317a3a`: `deploy/check` takes labels' values as exported | Yes. It took them for metrics | Nearly. A misspelt metric that equals some label's value would pass. It is not a fault test. (Its author has since made it tell the two apart) |

## Promised, but not checked

All that [the last list](tests-that-changed.md#still-not-checked-from-outside) has, and:

| Promise | What checks it |
|---|---|
| a signer refuses a request without a mandate | the simulator and the signer's own tests. On real processes a liar that gets an answer only logged it, and no test read that. [Now the checker does](mending-what-was-left-open.md) |
| a final block, and the anchor, survive a power cut | nothing that ran here; [runs on real machines](27-real-machines.md) |
| a restart within 5 s after 5 million withdrawals; every figure for speed | benchmarks, not repeated here |
| `busy` under faults | no chaos run here drew one |
| a handover in a release build under liars | nothing: liars run only in debug builds, and in the simulator |
| anything against Bitcoin Core's daemon | nothing, as SECURITY.md says |

What SECURITY.md says that liars can still do, such as freezing a new key with the network's help, was not tried.
