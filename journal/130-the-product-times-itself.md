# The product times itself

## The problem

Every trace of where the time goes was a patch on one commit, with Python beside it ([entry 117](117-the-hard-case-traced.md)). Each went stale with the next redesign, and an operator had none of it. The log, signing and the sweep were about to be redesigned at once, so the new stamps had to lie where those leave them alone.

## The design

**One call, `stamp(point, subject, detail)`, and one table of stages.** A stage is two points with the same subject on one node. So no code carries a start time around, and the histograms and the benchmark's table cannot disagree about what was timed.

- The newest 131,072 stamps stay in a ring of 4 MB, which `/stamps` serves. A stamp holds a time, a point, and numbers or hashes that the log or a peer is shown anyway.
- The signer is stamped only in its shell, from the inputs and actions of `Signer::step`. The duties still read no clock, and can be rewritten freely.
- The answer to `/stamps` also has the node's clock, and its machine's counts. So the benchmark's one question a second replaces the old sampler on each machine, and its clock service.

| Option | Why not |
|---|---|
| Spans of `tracing` | A request's stages cross tasks, threads and machines, so each span would have to be carried through the code that is being redesigned |
| Files on each node, as the patch wrote | They need a bound, a way to collect them, and the disk that they measure |
| Histograms alone | Percentiles of stages do not add up, and cannot say what one slow request waited for |
| A histogram of a block's age on arrival | It would subtract the leader's clock from the reader's |

## What it costs

These are the shares of a node's samples under `perf` that were inside the stamps' code, with all that it calls. Four signers bore an even load for 20 s, in a release build on a crowded host. Each cell is one run.

| | Signer | Replica | Gateway |
|---|---|---|---|
| Each stamp paired at once, with the standard hasher; 1,000 requests a second | 0.69% | **1.30%** | 0.96% |
| **Paired 256 at a time, with `ahash`** | 0.40% | 0.67% | 0.55% |
| The same at 50 a second | 0.50% | 0.26% | 0.32% |

We had guessed 0.1 µs for a stamp, and the first design took over 1 µs at a replica. We take cold caches for the cause: a node does a few hundred microseconds of other work between two stamps. Batches and the hasher came together, so neither was measured alone.

The histogram of calls to Bitcoin is outside those figures. All of a signer's histograms together took 0.23%. So is serving `/stamps`, which only the benchmark asks for.

## The table

**No stage is a remainder.** The old script clamped every hop to the ledger's time, so its hops added up by construction. Now the last stage ends at the signer's own stamp, and the wait comes from the ledger's record. Where a stamp is missing, the stages on both sides count nothing, and the time shows as unexplained. With all stamps, the stages exceed the wait by the ledger node's answer, which was 1 to 3 ms on one host.

Stages can overlap, as when a session opens before its turn. Each counts from when all before it have ended. So the table says what a request was last waiting for, in the order of today's path. A design with another order needs the list in `requests.rs` reordered.

**Clocks.** Each question for stamps is also a round trip for the clock. The probe that counts for a time is the one with the least bound, which is half its round trip plus 200 ppm of its age. From the east to Asia that bound is 85 ms, though equal ways make the offset exact. An error moves time between neighbouring stages, and can change their sum only by the last signer's. In a rehearsal across network namespaces, a host whose clocks were set 200 ms ahead was measured at 200 ms, within 1.1.

**Limits** are computed from the round trips between the nodes that are left. They give entry 70's 275, 440 and 470 ms again, which had been worked by hand.

## What it cannot see

- A sweep's wait for nonces and its time in the coordinator's queue are one stage. So are its earlier parts and its failed sessions.
- A failed view shows only as a proposal that never became final, or as a late one. Votes are not stamped.
- A coordinator's own answer never passes the shell.
- A machine is read once a second, which is coarse beside a ceremony.
