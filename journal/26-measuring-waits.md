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

## Does it still stand?

Yes. [docs/performance.md](../docs/performance.md) has the current figures.
