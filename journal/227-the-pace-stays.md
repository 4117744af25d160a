# 227. The pace stays, and what fills one host

## The question

100 signers at five providers wait longer on one host than with rotating leaders. [Entry 170](170-the-pace-of-the-log.md) found blocks 100 ms apart better there by every figure, and asked for real machines. [This patch](227-pace.patch) gives each member a millisecond across regions, for blocks and polls.

## Measured

Each figure is one run, in ms. On one host they were on 32 quiet vCPUs, with batches of 25 ms, and all were correct.

| `--network providers --ledger-nodes own --signers 100 --burst 1000`, the east lost | The wait | Median | p99 of the calm windows | The nodes' CPU, s |
|---|---|---|---|---|
| blocks and polls at 100 ms | 1,861; 1,606 | 646; 637 | 695 to 745 | 1,059; 919 |
| blocks at 50, polls at 100 | 2,302 | 640 | 657 to 704 | 1,023 |

On 122 machines the median was 431 to 441 before the loss and 620 to 665 after it, against 390 to 399 and 580 to 625. That run also had batches of 85 ms in place of 25, so the pace has only a part in those 40 ms.

**We keep 50 ms.** Across regions the leader learns a batch's deadline too late, so the slowest requests wait for the batch and then for a whole pace. The hard case is within 10 ms of its target at 100 ms, and its median is over. One host misses its own at either pace.

## What fills the host

The worst window is the one in which the sweep begins. The slowest 1% spent 550 to 580 ms behind earlier payouts, and 110 to 480 until a proposal held, while [every link between replicas paused](226-false-verdicts-and-who-calls.md#on-a-full-host). Later windows, the loss included, had a p99 of at most 905 ms.

| No options | The wait | p99 after the sweep | Slowest 1%: waits for blocks; votes; delivered, applied and synced; signed |
|---|---|---|---|
| blocks and polls at 32 ms | 163; 152 | 102 to 108 | 91, 81; 4, 9; 18, 26; 18, 21 |
| blocks at 25 ms | 159 | 103 to 111 | 96; 8; 8; 28 |
| polls at 64 ms | 147 | 106 to 110 | 92; 12; 14; 17 |

Stages of under 3 ms are left out. **So the log's pace does not set the default case's wait.** That is the batch's 85 ms, and then signers that are busy with the sweep. Rarer polls cost each read 3 ms, and their gain is within the noise.

## In turn with rotating leaders

`87db655c` against `fa04af96`, on 32 quiet vCPUs, with three seeds and without `--timings`. Both had batches of 85 ms. All runs were correct, and refused nothing. The new code also has that day's other changes.

| | The wait, ms | Median | Sweep, s | The nodes' CPU, s |
|---|---|---|---|---|
| 100 signers at providers, the east lost: old | 1,393; 1,296; 1,235 | 796; 743; 713 | 13.2; 12.4; 13.1 | 934; 803; 825 |
| new | **1,961; 2,283; 1,792** | 653; 697; 675 | 14.2; 14.0; 14.9 | 899; 876; 907 |
| no options: old | 144; 137; 138 | 74; 75; 70 | 3.1; 3.1; 3.0 | 369; 367; 371 |
| new | **142; 154; 141** | 74; 71; 68 | 3.0; 2.8; 2.8 | 339; 324; 336 |

**The first row is still worse than with rotating leaders, by half, and twice its target.** Whole runs now take about as much processor time as they did, so what stands in the way is the peak as the sweep begins. The leader changed once in each span, and we did not record whether that was at the loss or before it. So [the new patience](226-false-verdicts-and-who-calls.md#on-a-full-host) is not shown on a full host. In the first run the west lost its place too, 22 s later, when the east may have been coming back.

The default case's median run is 4 ms slower, which is within the old code's range.

What is left to try: start the sweep gradually, or space blocks by the replicas' own lateness, so that only a full host pays for that.

## A segment's end

[Entry 181](181-links-that-outlast-a-segment.md) had only a crowded host, and a median of 214 ms. With its command on a quiet one, four ends took **181, 185, 187 and 198 ms,** against a target of 200. The first proposal came after 25 to 41 ms, and the rest is one round of votes. Nothing was changed for it.
