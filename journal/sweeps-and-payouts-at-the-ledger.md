# At the ledger, sweeps queue before the locks and yield the processor

**Problem.** A payout's wait ends at the ledger, and a sweep brings it 40,000 signatures at once: 1.6 s of CPU by the
preliminary study. The target is the sweep in under 2 s, while small transactions keep a p99 under 20 ms.

From the start, signatures were verified, blocks built and encoded, and files written outside the ledger's lock, and we
thought that was all there was to it. The first benchmark gave a p99 of 24.5 ms, and 67 ms during a sweep. The ledger's own
histograms showed why. In a later run its lock was held for over 5 ms 7 times in 11,000, but 417 of 2,700 writes of the
*record* waited longer than that. Our reading: 200 sweeps stood in line for the record's mutex, each needed the
scheduler to wake it, and a payout stood behind them all.

## Options

- **A.** Every submission goes straight for the locks (commit `38a7863`).
- **B.** Sweeps, meaning more than 64 inputs, pass a gate two at a time before they take a lock (`7ac7930`). They are
  verified at the lowest priority, as in A.
- **C.** Like B, but verified at normal priority. That is B less one line, `lower_thread_priority`, and was not committed.

Measured with `custody bench ledger` (five sweeps of 40,000 inputs, 100 payouts a second, 64 clients that fetch every
block) on 32 vCPUs, Xeon at 2.3 GHz, with the options run in turn. **We never had that machine to ourselves**: builds and
other clusters held its load average between 100 and 280. Each cell lists every run.

With the benchmark's scheduling group at nice −20, the nearest we could get to a quiet machine:

| | slowest sweep, s | payout p99, ms | p99 of those due during a sweep, ms |
|---|---|---|---|
| A | 0.35, 0.29 | 24.4, 19.0 | 64, 36 |
| **B** | 0.33, 0.25, 0.29 | 11.0, 7.7, 10.4 | 35, 27, 29 |
| C | 0.20, 0.19 | 6.6, 9.5 | 17, 37 |
| B, `--watchers 128 --copies 3` | 0.44 | 19.4 | 66 |

At ordinary priority among the builds, with `--busy-threads 32`:

| | slowest sweep, s | payout p99, ms | p99 of those due during a sweep, ms |
|---|---|---|---|
| A | 3.9, 5.8, 1.2 | 31, 60, 37 | 31, 66, 78 |
| **B** | 5.8, 0.9, 2.8 | 32, 16, 49 | 48, 43, 57 |
| C | 0.7, 0.2, 0.7 | 57, 21, 62 | 106, 54, 100 |

## What we chose

B. The gate about halves the p99 in the first table. Low priority gains nothing there, but on an overloaded host it gave
the lower p99 in each of three turns, at the price of a sweep up to eight times as long. A payout's wait matters most.

**The target is met only in part.** Over a whole run B holds it in the first table. Counting only payouts that are due in the
0.3 s of a sweep it does not, and on an overloaded host neither half holds. We do not know how much of that is the other
load. What remains of our own, as far as we can see: a sweep is still decoded and hashed at normal priority, and some twenty
holds of the lock in a run, we think those that apply a full block, take 2.5 to 5 ms.

## On a quiet machine

Three runs of `custody bench ledger` at `d30f084`, on 32 vCPUs of an AMD EPYC that ran nothing else:

| slowest sweep, s | payout p50, ms | payout p99, ms | p99 of those due during a sweep, ms |
|---|---|---|---|
| 0.20, 0.18, 0.21 | 1.8, 1.8, 2.0 | 9.7, 6.8, 9.9 | 62, 49, 52 |

So the target holds over a whole run, and the miss inside a sweep is our own, not the other load's. Fewer than 100 payouts
fall in the five sweeps together, so that p99 is simply the slowest payout of the run. We left it: the benchmark offers
40,000 inputs in one instant, where a federation takes seconds to sign them.
