# The bulletin's latency

`cargo bench -p bulletin` runs 4 replica processes, and 130 readers that each verify every block. Load is open-loop, with
entries of 250 bytes and an admission hook of 40 µs. A delay runs from an entry's scheduled time to its delivery.

## On a quiet machine

Every target is met. Three runs of the parts `steady` and `faults` (as far as its kills and restarts) at `d30f084`, on
32 vCPUs of an AMD EPYC that ran nothing else, with real syncs. Times are in ms.

| 130 readers | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 50 a second, p50 / p99 | p99 60 | 26 / 42 | 26 / 42 | 25 / 41 |
| 10,000 a second, p50 / p99 | p99 100 | 30 / 48 | 30 / 48 | 30 / 48 |
| 128 entries of 8 kB at once, p50 / p99 | | 70 / 134 | 73 / 121 | 69 / 130 |
| worst delay, each of the four replicas killed in turn | 500 | 222 | 253 | 266 |
| worst delay, each restarted | | 317 | 307 | 315 |
| history of the light load, entries a second | 50,000 | 155,508 | 197,861 | 195,684 |
| history of both loads, entries a second | 50,000 | 1,291,802 | 1,657,355 | 1,423,231 |

That history is short, and in the page cache. A reader verifies certificates and hashes, not the entries' own signatures.
At 10,000 a second the replicas use 3.6 cores in all, and the clients 1.7.

## On a busy one, while it was built

These figures are from 32 vCPUs (Xeon at 2.3 GHz) with **one disk shared by all four replicas and by other people's builds**.
The machine was never quiet, so each column gives its load average. Each is one run; cells are p50 / p99 in ms.

| | Target | Load 7–14, before the two changes below | Load 120–380, at nice −15 | Load 120–150, at nice −15, data in memory |
|---|---|---|---|---|
| 50 a second | p99 60 | 28 / 45 | 40 / 88 | 24 / 45 |
| 10,000 a second | p99 100 | void, see below | 150 / 815 | 39 / 115 |
| 128 entries of 8 kB at once | | 79 / 108 | 125 / 204 | 85 / 166 |
| 50 a second, one replica dead for good | near normal | 26 / 43 | 52 / 94 | |
| worst delay, a replica killed | 500 | 228 | 323 | |
| worst delay, a replica paused | | 317 | 374 | |
| worst delay, a replica restarted | | 360 | 376 | |
| idle with 70 readers: cores, replicas + clients | well under 1 | 0.32 + 0.13 | 0.29 + 0.14 | 0.23 + 0.14 |
| 4 regions (70–210 ms), 16 readers | | | 296 / 407 | |
| the same, worst delay with the nearest killed | | | 1,146 | |

A replica's memory peaked at 34 MiB at 50 a second, and 75 MiB at 10,000.

These runs could not show the target at 10,000 a second. The last column has no real syncs, so it is no result; it says only
that much of the delay in the one before is the busy disk. A block waits for several syncs in a row, as the engine makes
each vote durable before it sends it. The run with every core busy at nice 19 (42 / 138 at a load of 240) also says little.
We have not repeated that one on a quiet machine.

## What we changed

**Serving a block when it is certified.** At first a block reached readers after the engine's store had synced it once
more. A quorum already has it on disk by then, so a replica now serves it on seeing the certificate. Alternating runs of the
two could not tell them apart at a load of 50 (p99 84–92 ms against 76–86). Timing both paths for the same block could: over
2,688 deliveries at a load of 110, the short cut was ahead by 4 ms at the median and 35 ms at p99, and missed 18.

**Admission in fewer turns.** A connection's entries were admitted 16 at a time, and each turn waits twice to be scheduled.
We suspected this when 10,000 a second fell seconds behind at a load of 240, with the replicas using less CPU than the work
needs. A batch is now split once among the threads. The p99 went from 2,260 to 659 ms, but the load fell to 170 between the
runs, so this is not proof.

## Wrong guesses

- The first runs at 10,000 a second had a p99 of 6 s, which looked like a bottleneck. The benchmark had given every entry
  the same author, whose limit is 2 MiB a second. It did show a cost: an entry that is told "later" is admitted again at
  each retry, and the replicas' CPU rose to 6 cores.
- We blamed the engine's tracing spans for its 6 ms of CPU a block at each replica. Turning them off saved about a tenth. A
  profile is mostly the kernel switching and waking threads; signatures are a few percent. One worker thread instead of two
  saved nothing that we could measure.

## Left alone

A restart often costs one more view timeout (about 300 ms). Our guess is that the replica starts to vote before all its links
are up. A killed replica costs a leader timeout for each of its turns until it has been silent for a view timeout; after that
its turns are skipped at once.
