# 72. A hundred signers on one host

The patch that this entry ends with has since gone in. [Entry 97](97-the-last-series.md) has its runs.

## The problem

`custody bench handover --signers 100` waited 951 ms against a target of 130, and swept for 7.4 s against 5. "The wait" is the p99 in the worst 5 s.

We traced twelve runs of seed 7201 on 32 vCPUs with portable arithmetic and frame pointers. [72-trials.patch](72-trials.patch) applies to `85ebdb9f`, and has the tracer and the switches, whose names are in brackets.
**We stopped these runs after the sweep, so they have no verdict and no wait.** They give each payout's *span* instead: up to 95 ms for its batch, and then from its block's proposal to the ledger.

## Where a payout waits

These are from the two runs of the unchanged code.

| Hop, ms | At rest, median | In the sweep, median | Slowest of one run | Slowest of the other |
|---|---|---|---|---|
| The batch, as assumed | 95 | 95 | 95 | 95 |
| Its block becomes final | 7 to 9 | 12 to 19 | 11 | 17 |
| The lead reads, applies and syncs it | 6 to 7 | 7 to 11 | 8 | 27 |
| The lead can ask, once the payout before is signed | 1 | 1 | **169** | **185** |
| A quorum signs | 3 to 4 | 20 to 26 | 63 | **756** |
| The ledger takes it | 1 to 2 | 3 to 4 | 37 | 14 |
| The span | 114 to 116 | 142 to 160 | 384 | 1,094 |

Long waits are queues of turns, in the sweep's first two seconds. A turn needs a processor several times in each of 67 members: to verify the payout before, to submit it, to read the verdict, and to answer.
With the host full, nine tenths of the members had their verdicts only after 60 to 411 ms. Once a turn takes longer than a batch, payouts queue, and stand-bys and pings add to the load: the slowest had seven sessions.

## What each change gains by itself

The longest span, in ms. Each row is one run, and **like runs differ threefold**.

| Change | In the ceremony | In the sweep's first second | Later in it | Sweep, s |
|---|---|---|---|---|
| None | 239 | 302 | 384 | 6.6 |
| None | 297 | 1,094 | 1,082 | 7.9 |
| **The sweep stops while a payout is unsigned** (`yield=3`) | 306 | **190** | **197** | 7.2 |
| The ledger judges only the first copy of a payout (`first`) | 305 | 760 | 361 | 7.2 |
| Only members whose wave is near ping when a payout is late (`late`) | 292 | 728 | 587 | 7.4 |
| That, and no more pings in a sweep than at rest (`quiet`) | 258 | 241 | 226 | 6.6 |
| Most replies do not run all duties (`lean=20`)† | 347 | 257 | 631 | 8.5 |
| Longer rests (`cap=8,polite=16`) | 314 | 278 | 297 | 8.5 |
| `first`, `late`, `quiet` and `lean` | 243 | 757 | 543 | 7.3 |
| Those four and `yield`, under `perf` | 255 | 199 | 187 | 7.4 |
| That without `perf`, with shorter rests, and the ceremony's jobs at low priority (`cap=1,aside`) | 265 | 230 | 198 | 7.4 |
| The four, `aside`, and the [idle class](bugs/35-starved-handover.md) without rests | 281 | 194 | 169 | 8.5 |

† The host's other tenants took 30 s. In the other runs they took 7 at most.

**Three of our guesses were wrong, or too small to see:** the ledger's copies, the pings and the passes through the duties. With all of them mended a queue still formed. We left them out.
No queue formed in the three runs in which the sweep gave way. Members learn of a payout together, so their sweeps stop together, which their separate rests cannot do. We did not try to stagger the first orders of nonces.

## The patch

**The sweep gives way,** under two limits that the trial lacked. It may stop only for twice as long as it has rested, and 300 ms at a time. So it never does on an idle host, and rests and stops together are at most nine times its work.
And it stops only if a quorum is within 60 ms. Across providers, we expect, some payout is nearly always unsigned, and waits for the network.

**Commitments are evaluated by affine additions.** In the ceremony's second, followers used 10.1 vCPUs, against 2.4 at rest, and the ceremony's jobs 5.2. Checking shares against commitments was 47% of those jobs, and deriving the key 16% of the followers.
By itself this took a member's key generation from 43.2, 43.0 and 46.2 ms of processor time to 40.1, 39.2 and 41.6. Those are runs in turn of `bench signing --signers 100`, in a test build on a busy host. We had expected a third, and not 9%.

Neither changes a decision of the duties or the state, so the simulator's seeds, 84413 among them, run as before.

**No handover has been timed with the patch itself,** and none here had 64 or 128 signers. The table shows only the trial's simpler rule, and only one run has that alone.

## The roofline

- **The wait.** At rest the longest span is already 118 to 154 ms, of which the batch is 95. So neither 130 ms here nor 80 by default can be met with batches of 85 ms. Shorter ones [would often cost more than the 40 vB allowed](69-a-queue-of-full-batches.md#one-host).
- **The sweep.** Its arithmetic took about 92 s of processor time, and had 12.4 vCPUs. All else used 13.7, and 8.6 at rest. So 5 s would take every vCPU that is left, with none free for payouts.
- **The ceremony** costs 15 s beyond the load at rest, which is 0.63 s of the 23 vCPUs that are free. So another thread would not bring key generation to 0.6 s: only less work can. A quarter of the followers' time there goes on single signatures, which could be checked in batches.

## What the patch still needs

It passes both runs of clippy, the tests of `threshold` (less those of timing), `federation`, `duties` and `seeds`, and its own five. `custody chaos --signers 5 --replace 1 --seed 7210` kept every promise through 32 faults, though we did not record whether its sweeps ever gave way.

- Three whole runs in turn with [the unchanged code](77-earlier-series.md), for 64, 100 and 128 signers. The trials' switches `gate,affine` turn it on.
- The whole of CI, a second reader, and a check of the promises by someone who did not write it.
- [Bug 35](bugs/35-starved-handover.md)'s case, and a handover at 8,000 requests a second. In both a sweep may now be slower.
- A run across providers, to see that nothing changes there.
