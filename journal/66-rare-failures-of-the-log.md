# 66. Rare failures of the log

## The problem

One run of CI decides whether work lands, and three of the last four rare failures were in the suites `bulletin` and `follower`. Each came about once in 25 to 90 runs, and a run takes minutes. So plain repeats find little.

## How we searched

| Method | What it found |
|---|---|
| The failing test alone, 30 copies at a time, with the replicas' votes and links printed at a failure | [Bug 209](bugs/209-a-failed-call-kept-replicas-apart.md), in 1 of 90 runs |
| Several whole suites at once on six cores | [Bug 211](bugs/211-a-repeated-entry-could-wait-for-minutes.md). Otherwise only starvation: a run took 700 s, and 300 blocks once took over 120 s |
| **Random pauses of single threads** | [Bug 210](bugs/210-a-follower-could-deadlock.md), and three races in tests |
| Reading every test | The same races in other tests, and the cause of [bug 207](bugs/207-a-last-block-without-its-certificate.md) |
| Printing each wait of over 4 s | With CI's share of processors, the longest was 27 s of 120. One slow path is below |

The pauses came from a preloaded library that wraps `syscall`, `send` and the syncs. A thread slept after one call in 1,000 to 6,000, for up to 150 to 1,500 ms. The threads of tests, followers and snapshots slept far more often.
That costs no processor time, and opens windows that starvation hardly does, since the other threads keep their speed.

## What failed

- Our first guesses for bug 209 were a member without the last block, and a poll that kept asking the dead member. Every member had caught up.
- To stage its whole course, we cut one link and started one replica late. All 16 runs passed. Its test stages only the missing call.
- For bug 207 we weighed two other designs. To drop uncertified blocks at a start can lose ones that the engine will not deliver again. To hold back every block without a certificate of its own stalls the engine after 256 of them.

## Tests that changed

No limit or assertion has changed. All are in `follower`.

| Tests | Race | Now |
|---|---|---|
| two in `wiped.rs`, one in `records.rs`, `a_signer_starts_only_from_…`, `take_snapshots` | A node skips a snapshot when the next is already due, and they waited for that very one | They wait for one that was taken |
| `a_node_that_disagrees_…`, `an_outvoted_node_stops_…`, `a_signer_that_is_frozen_…` | Nobody took the follower's updates, so it stopped after 64 blocks | They are taken during the wait |
| `after_the_founder` | By reading, the new replica still read volume 0, and showed the forger the true certificate. The forger never made a block | It is ready before the founder stops |

A signer's follower also keeps its records locked until its last snapshot is written, since tests take that lock for the end of all writes.

## Runs

| | Before: passed, failed | After |
|---|---|---|
| the test with blocks 20 s apart | 89, 1 | 90, 0 |
| `bulletin`, 8 threads | 2, 1, starved. Two more were ended early, each after a wait for 300 blocks had run out | 4, 0 |
| `bulletin` on two cores | not run | 6, 0 |
| `bulletin` with pauses | not run | 3, 1: pauses of 800 ms kept a flood from sending its GiB in time |
| `follower` | 4, 0 | 8, 0 |
| `follower` with pauses | 3, 3 | 20, 2: the last two races above, before their fixes |

So few whole runs cannot rule out a failure of 1 in 25.

## Left

- A gateway on a false branch that grows and is shorter than the true one leaves it only on reaching the members' height. In `two_replicas_that_run_twice_…` that took 13 s after the false side had stalled, and twice 50 s on a starved host with pauses.
- Replicas that are all emptied still found a rival log after 10 s if no signer shows them the first volume. Nothing of it is confirmed. From the third volume on, signers call under a namespace that such replicas do not know, so a cure needs a new message.
