# 127. The stand-in at four million coins

**Problem.** The largest run that we aim at has 4 million coins, 20 million depositors, 100 signers and 2,000 withdrawals a second, for about 280 s. The ledger, the funding, the recorder and the checker must bear that, or the run measures them.

**That run has not been made.** All below is from smaller ones, in a development build on three processors of an overloaded host, one run each. Counts of work can be trusted, and times are upper bounds.

## What would not have borne it

| Part | Before | Now |
|---|---|---|
| The funding's transactions | All were submitted at once. They take 334 MB of a mempool of 300, and one that is too small ends the funding with `mempool full` ([741](bugs/741-a-large-funding-overflowed-the-mempool.md)) | Instalments of a twelfth of the mempool, which is 580,000 coins |
| The wait for them to settle | One wait of 180 s. 1.2 million coins took 70 s, so 4 million would take 235 | One wait for each instalment |
| Reading the record | Each of a payout's 100 submissions came with its 25 kB of hex, which the recorder copied and hashed. At seven payouts a second that is 4.9 GB, by arithmetic | A brief page has each transaction once, which leaves about 100 MB for payouts. With sweeps, reading takes 0.02 s for each second of the run |

## What should

| | 250,000 coins, 82,000 withdrawals | 1.2 million coins, no handover | The run, at 16 times the first |
|---|---|---|---|
| The benchmark's peak memory, MiB | 800 | 1,629 | 13,000 |
| The miner's | 395 | 399 | 6,300 |
| A provider's node's | 220 | | 3,500 |
| The miner's disk, MB | 79 | 105 | 1,300 |
| Reading the history, s | 4 | 9 | 70 |

The last column is too high for what is constant, such as the cache of blocks. It leaves out the depositors, which the benchmark holds as any node does, and a storm's millions of calls. So give the load 32 GiB, the miner 16 and each provider's node 8. Every ledger keeps the whole chain in memory, so on one host the six take over 20 GiB.

## Whether the providers' nodes keep up

`custody bench ledger --provider-sizes 33,27,20,12,8` leaves the signers out. All 100 members fetch every block, and submit 14 full payouts a second, which is 4,000 withdrawals. Sweeps fill the rest of 1 MvB a second.

| | `l1` | `l2` | `l3` | `l4` | `l5` | The miner |
|---|---|---|---|---|---|---|
| Processors kept busy | 0.53 | 0.45 | 0.33 | 0.22 | 0.16 | 0.21 |

A member had its verdict after 35 ms at the median, where three rounds of the 16 threads take 30. The record had every verdict 20 ms after the last. The p99 was 223 ms, and 65 of 14,860 submissions found a queue full. The six ledgers and their clients shared three processors, and 33 members fill a queue in a stall of 170 ms. That wants a run on quiet machines.

**The sweep's limit is still in reach.** Ten signers at five providers swept 30,000 coins into blocks of 100,000 vB, so that the ledger set the pace:

| `--ledger-nodes` | Sweep, s | Its limit | Median wait, ms | Worst 5 s |
|---|---|---|---|---|
| `shared` | 17.1 | 17.3 | 474 | 720 |
| `own` | 17.4 | 17.3 | 468 | 712 |
