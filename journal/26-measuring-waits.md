# Measuring waits: from the scheduled send to the ledger's own clock

## The problem

The benchmark shares its processors with 74 nodes that use all of them during a sweep. It must not report a better number because it was
itself short of time. The figures in the next two sections were measured on 32 vCPUs (Xeon at 2.3 GHz) that builds kept at a load average of
120 to 400. That made them useless as speeds, and a good test of the instrument.

## The choice

**Neither end of a wait is read from the benchmark's own progress.** It starts at the time that the seed gave the request, and ends at the
ledger's timestamp on its first acceptance. Polling the gateway or the mempool would have added our own delays, and a timer around the HTTP
call would have measured acceptance and not payment. Across machines, five probe payments bound the ledger's clock against ours, and the
least lag of any block does so for the log's.

- A refusal is an endless wait. JSON has no infinity, and the library writes `null`, which a script may read as zero. So it is 10¹⁵ ms.
- Percentiles are exact, by nearest rank. A 5-second window holds about 250 requests, so its p99 is its third-longest wait.
- The usual Prometheus counter of CPU time drops fractions of a second, which is up to 67 s over 67 signers. Nodes now export the exact
  figure and their peak memory, so the benchmark needs no access to their machines.

## What we got wrong

**Stopping the load hid its backlog.** We thought that a fixed schedule was enough against coordinated omission. Then
`--steady 30 --rate 5000` reported 64,482 requests sent, not 150,000. The sending thread was 24 s behind, and `stop` ended it where it
stood: the 57% that would have waited longest were never counted. Now a stop or a change of rate has a time, and takes effect when the
schedule reaches it (`ea7b6e4`). A run of 15 s at 10,000 a second went from 83,720 sent to 151,731. Its p99 went from 7 s to 72 s, partly
for the reason two paragraphs down.

**A signer that did not answer counted as using nothing.** The same run reported no CPU and no memory, since every metrics request had timed
out. They are now tried four times, and `signers_unmeasured` counts those still missing.

**The bound on connections was above the process's limit.** With 12,000 for each of two gateways, the process sat at its limit of 20,000
descriptors. Requests that only queued for a connection also counted as silence, and were sent to the second gateway too. Eight seconds at
10,000 a second drew 650,000 answers of 503, nearly all `catching_up`, and took 94 s to drain (load average 300 to 400). Now a request takes
one slot for its whole life, and the slots fit the limit (`69508c0`). The same run had no retries and a longest wait of 3.2 s, but at a load
average of 120, so we cannot say how much the change did. The price is that beyond the slots, at most 20,000, the load no longer presses on
the gateways, though its waiting still counts. The first run stands as a finding: under a storm of retries on a starved host, gateways fall
behind the log.

**Priority did less than we hoped.** The sending threads take nice -10 where they may. In the runs at a load average of 250 and more, they
were still 11 to 15 s late. `send_lag_p99_ms` is in the report so that nobody has to guess.

The benchmark was later wrong in three more ways [under overload](23-client-and-overload.md), and for a time it had a better client than our
users did.

## The baseline

Speed work is measured against **`0d1fd4a`**, the first commit at which `custody bench handover` passed at full size: 43-of-64 with three
members replaced, 40,000 coins, 2 million depositors, 50 withdrawals a second. It is the commit that added the benchmark, and it passed at
the first attempt.

This is one run of `custody bench handover --seed 2115370065`, on 32 vCPUs (Xeon at 2.3 GHz). The machine was busy with builds, at a load
average of 140 to 200, so these are not figures to compare with: run the two commits alternately instead.

| | |
|---|---|
| correct, sent, refused | yes, 1,616, 0 |
| wait p50, p99, max | 102, 238, 339 ms |
| p99 in the worst 5 s | 263 ms |
| p99 until mined | 2 blocks |
| overhead | 12.2 vB a withdrawal |
| key generation, sweep, handover | 0.60, 8.71, 18.6 s |
| coins swept | 40,079 |
| signers' CPU, largest signer | 180 s, 142 MiB |

Two things matter when comparing. The baseline's benchmark still hides a saturated run's backlog, so at thousands a second, check that
`sent` is the rate times the duration. And its `sweep_s` has a floor, because the old key keeps 300 coins for about seven blocks. Of 40,000
coins those are just under the 1% that the figure ignores, and of 10,000 they are not. Runs of that size took 7.0 and 8.0 s, and one of
1,158 coins took 7.9 s.

## Earlier series on one host

These ran on virtual machines with 32 vCPUs (AMD EPYC) that ran nothing else. *Stolen* is the processor time that the physical host's other tenants took, in a run of about 36 s.
Unless it says otherwise the code is `866a471`.

### From `c780bb3` to `fe0fad2`

`custody bench handover`: 43-of-64, 40,000 coins, 2 million depositors, a bursty 50 withdrawals a second. The two commits ran in turn, and the pairs had
seeds 101 to 103. These hosts had **no AVX-512 IFMA**, so these runs show nothing of what [`eightfold`](02-curve-arithmetic.md) gains.

| | `7ebe2eb` | `fe0fad2` |
|---|---|---|
| **wait p99 in the worst 5 s, ms** | 202, 172, 152 | **131, 166, 165** |
| wait p99, ms | 146, 140, 130 | 117, 155, 125 |
| wait p50, ms | 76, 73, 76 | 70, 77, 78 |
| key generation, s | 0.31, 0.36, 0.35 | 0.32, 0.38, 0.33 |
| **sweep, s** | 3.2, 3.5, 3.3 | 3.2, 3.6, 3.3 |
| requests sent | 1,105, 1,186, 900 | 1,322, 1,336, 838 |
| overhead, vB a withdrawal | 21.0, 17.9, 25.6 | 25.7, 20.1, 38.2 |
| the handover's overhead, vB | 33,548, 32,946, 33,419 | 33,474, 32,505, 33,194 |
| all nodes' CPU in the run, s | 377, 735, 375 | 363, 369, 356 |
| stolen, s | 2, 19, 16 | 0, 4, 2 |

The waits' ranges overlap, and more was stolen from the older code, so these show neither a gain nor a loss in speed. **Overhead for each withdrawal rose in every pair,** by 13% to 49%.
That fits [the price of a second change output](08-raising-a-fee.md) in every payout. The 735 s of CPU is doubtful: the physical host counted 506 s for that whole run.

In an earlier series, every run drew its own seed.

| | `c780bb3` | `a2cc236` | `c780bb3`, `--warm-up 0` | `a2cc236`, `--warm-up 0` |
|---|---|---|---|---|
| **wait p99 in the worst 5 s, ms** | 145, 131, 144 | **170, 190, 175** | 156, 147 | 180, 161 |
| wait p99, ms | 127, 128, 119 | 143, 159, 150 | 133, 144 | 156, 134 |
| wait p50, ms | 84, 79, 67 | 79, 77, 74 | 79, 87 | 80, 79 |
| key generation, s | 0.62, 0.57, 0.64 | 0.31, 0.35, 0.33 | 0.56, 0.59 | 0.38, 0.38 |
| **sweep, s** | 3.3, 3.4, 3.3 | 3.4, 3.3, 3.3 | 8.2, 8.2 | 7.7, 7.4 |
| handover, s | 16.5, 15.2, 19.2 | 18.9, 19.1, 15.6 | 19.0, 19.3 | 18.4, 18.3 |
| requests sent | 928, 704, 1,945 | 1,142, 1,393, 1,303 | 791, 578 | 741, 881 |
| overhead, vB a withdrawal | 25.4, 27.4, 12.3 | 27.4, 18.2, 14.1 | 23.3, 32.9 | 24.5, 20.7 |
| the handover's overhead, vB | not reported | 33,333, 33,656, 33,548 | not reported | 32,612, 32,279 |
| all nodes' CPU in the run, s | not reported | 383, 380, 369 | not reported | 357, 344 |
| largest signer, MiB | 138, 140, 139 | 140, 141, 141 | 131, 131 | 136, 135 |
| stolen, s | 8, 3, 2 | 8, 3, 4 | 7, 7 | 16, 5 |

The worst 5 s seemed to have become longer, but six more pairs did not confirm that: their ranges were 141 to 203 ms and 137 to 207. Key generation takes about half as long, and the sweep is unchanged.

These had one run each, at `a2cc236`. Targets are in brackets, and bold figures miss them.

| Options | Key generation, s | Worst 5 s p99, ms | Sweep, s | Handover, s | All nodes' CPU, s | Stolen, s |
|---|---|---|---|---|---|---|
| `--absent 1` | 2.5 (3) | 167 (300) | 3.6 | 21.1 | 417 | 8 |
| `--absent 3` | 3.4 (5) | 160 (300) | 3.3 | 16.8 | 413 | 1 |
| `--absent 15` | 6.5 (15) | 178 (300) | 3.7 | 20.5 | 524 | 9 |
| `--absent 21 --min-ready 43` | 7.3 (20) | 210 (300) | 3.5 | 26.1 | 552 | 1 |
| `--flood 21` | 0.58 | **2,801** (twice 175) | 48.9 | 57.8 | 1,636 | 13 |

An earlier series of 18 runs (both commits as in the first table, and `--absent 1` and `15`) all exited with success, but our script lost their figures.

### Against the baseline

**This section and the next three were measured on older code**, from before `c780bb3`.

`custody bench handover`: 43-of-64, 40,000 coins, 2 million depositors, a bursty 50 withdrawals a second. `a5b84ee` ran in turn with the baseline, and each pair had one seed.

| | Target | `baseline` (`0d1fd4a`) | `a5b84ee` |
|---|---|---|---|
| **wait p99 in the worst 5 s, ms** | 300 | 391, 343, 214, 315, 247 | **253, 173, 171, 190, 135** |
| wait p99, ms | 250 | 379, 286, 207, 258, 232 | 175, 145, 161, 164, 121 |
| wait p50, ms | | 156, 113, 110, 108, 104 | 78, 78, 77, 83, 73 |
| worst wait, ms | | 426, 355, 223, 316, 268 | 308, 177, 176, 193, 173 |
| key generation, s | 1.5 | 0.44, 0.39, 0.38, 0.41, 0.41 | 0.73, 0.67, 0.62, 0.66, 0.58 |
| **sweep, s** | 7.8 | 10.4, 9.5, 8.8, 10.2, 9.3 | **4.6, 4.1, 3.6, 4.4, 3.3** |
| overhead, vB a withdrawal | 25 | 21.6, 24.6, 22.5, 19.2, 19.6 | 19.5, 22.7, 20.6, 24.6, 13.4 |
| requests sent | | 958, 825, 1,111, 1,241, 960 | 1,179, 1,016, 973, 1,204, 1,158 |
| signers' CPU in the handover, s | | 309, 302, 285, 307, 289 | 162, 155, 129, 158, 124 |
| largest signer, MiB | 256 | 134, 137, 137, 140, 136 | 136, 138, 136, 137, 139 |
| stolen, s | | 51, 16, 7, 33, 7 | 52, 22, 7, 35, 2 |

The sweep's target is twice its arithmetic: 2 × 3.12 ms × 40,000 ÷ 32 on this kind of host.

- **The worst 5 s fell from a median of 315 ms to 173.** Every pair gained, but the ranges overlap, and both sides rise with what is stolen.
- Five earlier pairs, on a quieter host, had 237, 282, 237, 302 and 201 ms against **141, 173, 147, 149 and 145** at `470990f`, with sweeps
  of 8.3 to 9.8 s against 3.0 to 3.6. We did not run `470990f` and `a5b84ee` in turn, so a small loss between them is not ruled out. `e530631`
  had 178, 129, 194, 121 and 146 ms, and `866a471` 133 to 230 in nine runs.
- **The sweep fell from 9.5 s to 4.1, mostly by [making nonces ahead](21-nonces-and-priorities.md).** That moves CPU out of the
  handover and does not save it: over a whole run `e530631` used 362 to 416 s of the host's, and the baseline 419 to 450.
- Key generation was 0.2 s slower, since [members then took turns](21-nonces-and-priorities.md#smoothing-a-ceremony) to let payouts through.
- Overhead's ranges overlap. It follows the number of requests that a run happens to draw.

| `--handovers 2` | Worst 5 s p99, ms | Key generation, s | Sweep, s | Overhead, vB |
|---|---|---|---|---|
| the first | 147, 133, 230 | 0.63, 0.53, 0.56 | 3.9, 2.9, 3.4 | 21.4, 30.5, 23.0 |
| the second, straight after | 117, 115, 116 | 0.53, 0.55, 0.55 | 6.1, 6.2, 6.2 | 30.1, 19.0, 17.2 |

The second has only 2,700 coins, which are soon signed. Its time is the old key's float waiting for the new key's coins to settle.
In one such run at `a5b84ee`, the worse figures of the two handovers were 168 ms, 6.2 s and **29.6** vB.
An idle federation of 64 uses 1.5 cores, its replicas included (one reading of 20 s; the target is 2).

### Failure in mid-sweep

Two runs each with `--fault`, at `99a2f19`. The target for the worst wait is 1.5 s. The physical host became busy part of the way
through, so the table also shows what that costs.

| Fault | Worst wait, ms | Worst 5 s p99, ms | Sweep, s | Stolen, s |
|---|---|---|---|---|
| `kill-lead` | 158, 321 | 149, 309 | 3.3, 6.3 | 1, 66 |
| `pause-lead` | 300, 315 | 287, 260 | 4.8, 7.4 | 6, 77 |
| `kill-replica` | 274, 241 | 272, 220 | 3.2, 5.7 | 50, 58 |
| `pause-replica` | 287, 467 | 271, 425 | 2.9, 6.8 | 0, 124 |
| `kill-gateway` | 479, 261 | 445, 244 | 8.7, 6.1 | 267, 98 |
| `pause-gateway` (a client gives a silent one 750 ms) | 864, 978 | 859, 954 | 2.9, 6.7 | 0, 147 |
| `pause-signers` (21 of 64) | 154, 431 | 152, 422 | 6.5, 10.0 | 0, 201 |
| `slow-signers` (4) | 293, 248 | 286, 248 | 3.8, 8.2 | 1, 116 |

At `470990f`, once or twice each, the worst wait was 229 ms with `kill-lead`, 332 with `pause-lead`, 302 with `kill-replica`, 341 and 248 with
`pause-replica`, 230 with `pause-signers` and 187 with `slow-signers`. Those sweeps took 3.2 to 7.6 s. At `a5b84ee` it was 148 and 180 ms
with `kill-gateway`, 877 and 859 with `pause-gateway` (whose second run cost **27.0** vB), and 310 with `kill-replica`.

### Headroom

The entries on [overload](23-client-and-overload.md#shedding-load) and on [the cost of a request](24-cost-of-a-request.md#results) have the main series. One steady run had a p99 of 301 ms at `470990f`, and one 262 ms at `a5b84ee`. One surge there accepted 8,842 a second, paid them all, and
was back to normal at once.

### Growth

| Options | Worst 5 s p99, ms | Key generation, s | Sweep, s | Signers' CPU, s | Largest signer, MiB |
|---|---|---|---|---|---|
| `--signers 16` | 107, 105, 109 | 0.19, 0.19, 0.21 | 1.1, 1.0, 1.1 | 32, 30, 32 | 134, 134, 134 |
| `--signers 25` | 113, 118, 113 | 0.24, 0.22, 0.24 | 1.4, 1.4, 1.3 | 45, 48, 45 | 137, 136, 135 |
| 64 signers, the medians of five | 152 | 0.59 | 3.4 | 135 | 138 |
| `--signers 128` | 1,084, 928, 1,471 | 2.1, 2.0, 2.0 | 13.8, 13.3, 12.3 | 501, 478, 458 | 146, 145, 145 |
| `--coins 400000` | 253, 177, 222 | 0.58, 0.60, 0.60 | 74, 71, 78 | 1,970, 1,906, 2,042 | 232, 227, 236 |
| `--coins 400000 --warm-up 60` | 162, 150, 147 | 0.56, 0.52, 0.56 | 32, 32, 32 | 790, 791, 770 | 288, 294, 291 |

One run with `--coins 400000` at `470990f` had 242 ms and a sweep of 68 s. At `a5b84ee`, once each, 16, 25 and 128 signers had 108,
112 and 1,081 ms, and sweeps of 1.0, 1.3 and 13.9 s.

## Does it still stand?

Yes. [docs/performance.md](../docs/performance.md) has the current figures.
