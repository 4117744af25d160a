# Where the time went in the handover to epoch 1

Clocks were up to 54.2 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.1 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 506 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 727 | 440 | the same, without the nodes that a fault struck |
| Key generation, s | 1.20 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.7 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.7 | 8.02 | the 1315 s that signers computed, on their 164 processors |
| The handover, s | 59.0 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 463 | 461 | 8.20 | 430 | 501 | 65.7 | 12672 | 333 |
| 5 | 82 | 67 | 8.20 | 421 | 511 | 70.0 | 23166 | 297 |
| 10 | 314 | 327 | 7.80 | 549 | 660 | 383 | 10791 | 518 |
| 15 | 89.8 | 65.6 | 6.60 | 570 | 656 | 165 | 19536 | 436 |
| 20 | 98.6 | 124 | 6.80 | 558 | 656 | 123 | 17061 | 436 |
| 25 | 24 | 25.2 | 6.40 | 575 | 700 | 85.3 | 14253 | 415 |
| 30 | 29.8 | 28.4 | 6.40 | 566 | 684 | 169 | 222 | 501 |
| 35 | 39.8 | 40.2 | 6.60 | 558 | 635 | 60.2 | 0 | 400 |
| 40 | 67.8 | 68 | 6.80 | 554 | 643 | 124 | 1.80 | 440 |
| 45 | 63 | 62 | 7.20 | 569 | 727 | 166 | 2.40 | 513 |
| 50 | 166 | 167 | 6.80 | 551 | 636 | 102 | 0 | 415 |
| 55 | 26.6 | 24.8 | 6.64 | 558 | 635 | 124 | 0 | 438 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.21 | 0.23 | 0.25 | 0.02 |
| posted its verdict | 100 | 0.72 | 0.74 | 0.75 | 0 |
| proved its share | 100 | 1.06 | 1.07 | 1.13 | 0.06 |
| read the activation | 103 | 1.40 | 1.42 | 1.44 | 0.02 |
| its last sweep was taken, from activation | 80 | 27.1 | 27.7 | 27.8 | 0.18 |
| the same for all coins | 488524 | 14.6 | 25.1 | 45.1 | 20.0 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 309 | 339 | 339 | 0 |
| a signer has synced it | 82 | 315 | 343 | 348 | 5.06 |
| a member has answered for a payout, from the session's opening | 66 | 61.8 | 86.6 | 90.2 | 3.61 |
| the same for a sweep | 66 | 107 | 138 | 153 | 15.1 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 250 | 319 |
| in that one's queue, and for nonces | 765 | 861 |
| earlier parts, and sessions that failed | 33.3 | 2.95 |
| until the last part's answers are in | 285 | 251 |
| added up | 15.1 | 11.6 |
| submitted and taken | 34.6 | 35.1 |

## Single requests

These are means in ms, over the middle fifth of the 7295 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.45 | 0.39 |
| to a gateway | 1.98 | 1.99 |
| in the gateway | 0.25 | 0.27 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 12.3 | 6.07 |
| admitted | 0.49 | 0.52 |
| until a proposal that holds | 24.8 | 70.5 |
| its batch waits for a block | 17.0 | 67.8 |
| notarized | 153 | 185 |
| final | 96.3 | 149 |
| delivered to the coordinator | 4.36 | 6.25 |
| applied | 4.12 | 2.42 |
| synced | 1.41 | 2.08 |
| earlier payouts are taken | 56.8 | 32.4 |
| until a session opens | 0.04 | 0.69 |
| sessions that did not finish first | 0 | 0.02 |
| until the answers are in | 118 | 149 |
| added up | 0.13 | 0.09 |
| until it is submitted | 1.83 | 1.18 |
| Bitcoin's node takes it | 15.5 | 18.5 |
| **all stages** | 508 | 695 |
| **the measured wait** | 506 | 690 |
| unexplained | -2.53 (-0.5%) | -4.26 (-0.6%) |

## What the machines did

This is for the 25.1 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.55; 0.76 | 0.40; 0.49 | 0.32; 0.36 | 0.40; 0.62 | 0.75 |
| its threads waited for one | 0.21; 0.66 | 0.15; 0.20 | 0.03; 0.06 | 0.18; 0.65 | 0.07 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 40.9; 56.0 | 27.5; 32.9 | 13.8; 16.5 | 22.8; 36.4 | 15.8 |
| stolen by other tenants, % | 1.08; 29.7 | 0.87; 6.11 | 0.41; 5.11 | 3.59; 19.9 | 3.85 |
| waiting for a disk, % | 0.20; 0.46 | 0.29; 0.38 | 0.01; 0.02 | 0.04; 0.05 | 0.03 |
| idle, % | 56.8; 84.8 | 70.3; 72.0 | 85.5; 88.9 | 74.1; 80.8 | 80.3 |
| its disk was busy, % | 0.93; 3.38 | 2.23; 3.01 | 0.06; 0.09 | 0.25; 0.62 | 0.55 |
| it sent, MB/s | 4.20; 4.62 | 3.22; 3.41 | 0.48; 0.49 | 71.5; 76.8 | 0.67 |
| it received, MB/s | 7.51; 7.94 | 1.16; 1.19 | 0.52; 0.58 | 5.36; 12.4 | 4.18 |
| over its loopback, MB/s | 7.68; 8.11 | 2.00; 2.08 | 0.67; 0.73 | 5.57; 12.5 | 4.35 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.91 | 12.1 | 5.55; 12.5 |
| Signer | `syncing` | 82 | 0.96 | 5.12 | 2.11; 6.69 |
| Signer | `turn` | 82 | 0.59 | 122 | 22.0; 41.0 |
| Signer | `signing` | 4 | 173 | 248 | 8.17; 67.2 |
| Signer | `background_turn` | 80 | 3.26 | 99.0 | 27.5; 54.9 |
| Signer | `background_signing` | 80 | 286 | 644 | 37.5; 53.9 |
| Signer | `submission` | 82 | 15.9 | 76.2 | 16.1; 27.1 |
| Replica | `admission` | 5 | 0.35 | 1.76 | 5.27; 6.01 |
| Replica | `proposal` | 1 | 27.3 | 247 | 38.6 |
| Replica | `votes` | 5 | 252 | 343 | 99.3; 99.4 |
| Replica | `delivery` | 5 | 0.65 | 2.49 | 1.42; 1.67 |
| Replica | `applying` | 5 | 2.73 | 8.00 | 5.10; 6.08 |
| Gateway | `intake` | 4 | 0.20 | 5.81 | 3.90; 4.31 |
| Gateway | `decision` | 4 | 362 | 560 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.46 | 7.05 | 4.66; 5.32 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b2, b7, g2, p2, s2, s7, s12, s17, s22, s27, s32, s37, s42, s47, s52, s57, s62, s67, s72, s77, s82, s87, s92, s97, s102 | *A fault.* They read no block for over 3 s |
| posted its dealing | s52 (west) | It was 35.8 ms after the median, and had the block 11.0 ms after it. *More work:* processors in use, 0.28 against 0.12 |
| posted its verdict | s74 (asia) | It was 23.2 ms after the median, and had the block 20.6 ms after it. *Waiting for the log* |
| proved its share | s4 (asia) | It was 74.5 ms after the median, and had the block 63.6 ms after it. *A slower machine:* % stolen, 31.3 against 0.66 |
| read the activation | s4 (asia) | It was 33.4 ms after the median, and had the block 33.4 ms after it. *A slower machine:* % stolen, 31.3 against 0.66 |
| its last sweep was taken, from activation | s86 (east) | It was 690 ms after the median. Its machine was like the others |
| answering for payouts | s4 (asia) | It was last for 164 of 420. Its median answer took it 0.23 ms, against 0.65. *A slower machine:* % stolen, 31.7 against 1.15 |
| answering for payouts | s94 (asia) | It was last for 15 of 420. Its median answer took it 22.4 ms, against 0.65. Its machine was like the others |
| answering for payouts | s53 (europe) | It was last for 14 of 420. Its median answer took it 0.48 ms, against 0.65. *A slower machine:* % stolen, 15.4 against 1.15 |
| answering for sweeps | s4 (asia) | It was last for 312 of 2972. Its median answer took it 6.28 ms, against 3.20. *A slower machine:* % stolen, 31.7 against 1.15 |
| answering for sweeps | s89 (asia) | It was last for 241 of 2972. Its median answer took it 3.89 ms, against 3.20. *The way there and back* |
| answering for sweeps | s44 (asia) | It was last for 166 of 2972. Its median answer took it 3.98 ms, against 3.20. *The way there and back* |
| the slowest 1% of requests |  | They waited 184 ms more than the typical: 52.5 in "final", 50.8 in "its batch waits for a block", 45.7 in "until a proposal that holds" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 383 | 13.3 | 39 kB by b1 (east) | 108 | 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west), 0 kB by b2 (west) |
| 175 | 13.7 | 40 kB by b1 (east) | -101 | 0 kB by b2 (west) |
| 169 | 31.6 | 0 kB by b1 (east) | -235 |  |
| 166 | 48.9 | 0 kB by b1 (east) | -235 |  |
| 165 | 18.9 | 0 kB by b1 (east) | -228 |  |
| 165 | 48.8 | 10 kB by b1 (east) | -224 |  |
