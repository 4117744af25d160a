# Where the time went in the handover to epoch 1

Clocks were up to 84.3 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 89.0 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 618 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 955 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.29 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 28.2 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 28.2 | 8.04 | the 1319 s that signers computed, on their 164 processors |
| The handover, s | 58.9 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 489 | 488 | 8.20 | 453 | 610 | 87.7 | 7788 | 296 |
| 5 | 42.6 | 42 | 7 | 417 | 505 | 71.3 | 26697 | 268 |
| 10 | 30 | 30.4 | 7.20 | 435 | 572 | 67.5 | 14817 | 271 |
| 15 | 261 | 232 | 5.80 | 722 | 842 | 412 | 9471 | 568 |
| 20 | 71.6 | 99.2 | 6.80 | 745 | 902 | 151 | 21054 | 496 |
| 25 | 95.2 | 95.6 | 6.20 | 718 | 838 | 178 | 17294 | 517 |
| 30 | 34.6 | 34.8 | 6 | 681 | 788 | 170 | 581 | 524 |
| 35 | 29 | 28.2 | 5.40 | 672 | 791 | 156 | 0 | 526 |
| 40 | 44.4 | 45.2 | 5.80 | 679 | 835 | 106 | 2.40 | 475 |
| 45 | 47 | 45.8 | 6 | 684 | 797 | 121 | 1.60 | 488 |
| 50 | 42.8 | 40 | 6 | 704 | 839 | 178 | 0 | 564 |
| 55 | 47.2 | 34.3 | 5.93 | 668 | 777 | 90.7 | 0 | 468 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.24 | 0.37 | 0.14 |
| posted its verdict | 100 | 0.68 | 0.71 | 0.75 | 0.04 |
| proved its share | 100 | 1.09 | 1.13 | 1.20 | 0.07 |
| read the activation | 103 | 1.48 | 1.51 | 1.55 | 0.04 |
| its last sweep was taken, from activation | 80 | 27.9 | 28.1 | 28.3 | 0.21 |
| the same for all coins | 488530 | 13.6 | 25.7 | 44.9 | 19.3 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 310 | 341 | 341 | 0 |
| a signer has synced it | 82 | 324 | 346 | 374 | 27.1 |
| a member has answered for a payout, from the session's opening | 66 | 91.5 | 135 | 149 | 15.0 |
| the same for a sweep | 53 | 113 | 144 | 203 | 59.3 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 244 | 325 |
| in that one's queue, and for nonces | 1132 | 985 |
| earlier parts, and sessions that failed | 50.6 | 4.77 |
| until the last part's answers are in | 362 | 285 |
| added up | 21.7 | 19.7 |
| submitted and taken | 33.6 | 33.5 |

## Single requests

These are means in ms, over the middle fifth of the 6120 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.48 | 0.46 |
| to a gateway | 25.4 | 38.4 |
| in the gateway | 0.33 | 0.76 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.07 | 9.97 |
| admitted | 0.65 | 0.37 |
| until a proposal that holds | 27.0 | 43.1 |
| its batch waits for a block | 37.5 | 129 |
| notarized | 150 | 176 |
| final | 89.1 | 114 |
| delivered to the coordinator | 14.8 | 29.4 |
| applied | 9.45 | 8.17 |
| synced | 3.80 | 6.16 |
| earlier payouts are taken | 99.6 | 120 |
| until a session opens | 0.22 | 0.13 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 132 | 172 |
| added up | 0.14 | 0.18 |
| until it is submitted | 4.30 | 3.13 |
| Bitcoin's node takes it | 15.8 | 16.3 |
| **all stages** | 615 | 869 |
| **the measured wait** | 613 | 867 |
| unexplained | -2.29 (-0.4%) | -1.76 (-0.2%) |

## What the machines did

This is for the 25.7 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.57; 0.73 | 0.42; 0.49 | 0.29; 0.34 | 0.48; 0.57 | 0.61 |
| its threads waited for one | 0.26; 1.98 | 0.13; 0.26 | 0.03; 0.04 | 0.26; 0.62 | 0.04 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 44.0; 91.7 | 28.3; 31.5 | 12.8; 15.5 | 27.2; 40.3 | 13.9 |
| stolen by other tenants, % | 0.91; 41.3 | 1.74; 9.48 | 0.38; 5.00 | 2.99; 8.85 | 2.57 |
| waiting for a disk, % | 0.15; 0.27 | 0.28; 0.38 | 0; 0 | 0.04; 0.07 | 0.04 |
| idle, % | 51.9; 83.4 | 69.9; 71.5 | 83.4; 87.2 | 68.1; 82.6 | 83.5 |
| its disk was busy, % | 0.79; 4.47 | 2.05; 3.24 | 0; 0 | 0.21; 0.36 | 0.58 |
| it sent, MB/s | 4.38; 4.85 | 2.67; 3.36 | 0.42; 0.43 | 70.3; 72.3 | 0.54 |
| it received, MB/s | 7.57; 8.05 | 1.15; 1.16 | 0.52; 0.55 | 5.30; 13.9 | 3.97 |
| over its loopback, MB/s | 7.72; 8.22 | 1.93; 2.06 | 0.67; 0.70 | 5.50; 14.0 | 4.12 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.93 | 28.6 | 5.99; 25.3 |
| Signer | `syncing` | 82 | 0.92 | 20.0 | 2.12; 12.7 |
| Signer | `turn` | 82 | 0.98 | 227 | 22.5; 78.4 |
| Signer | `signing` | 3 | 266 | 451 | 50.6; 62.4 |
| Signer | `background_turn` | 80 | 3.64 | 126 | 30.1; 48.8 |
| Signer | `background_signing` | 80 | 346 | 899 | 45.5; 68.7 |
| Signer | `submission` | 82 | 16.1 | 77.0 | 16.7; 39.0 |
| Replica | `admission` | 5 | 0.35 | 2.11 | 4.33; 6.35 |
| Replica | `proposal` | 1 | 28.7 | 160 | 34.1 |
| Replica | `votes` | 5 | 153 | 327 | 99.2; 99.4 |
| Replica | `delivery` | 5 | 0.62 | 2.63 | 1.33; 1.90 |
| Replica | `applying` | 5 | 2.63 | 8.00 | 5.01; 5.85 |
| Gateway | `intake` | 4 | 0.21 | 7.07 | 3.09; 3.58 |
| Gateway | `decision` | 4 | 433 | 598 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 2.50 | 7.02 | 4.49; 4.99 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s95 (south) | It was 168 ms after the median, and had the block 144 ms after it. *A slower machine:* % stolen, 40.6 against 0.66 |
| posted its verdict | s35 (south) | It was 67.6 ms after the median, and had the block 67.6 ms after it. *A slower machine:* threads that waited, 0.65 against 0.03 |
| proved its share | s63 (europe) | It was 106 ms after the median, and had the block 85.8 ms after it. *A slower machine:* threads that waited, 0.54 against 0.05 |
| read the activation | s15 (south) | It was 69.4 ms after the median, and had the block 69.4 ms after it. *A slower machine:* % stolen, 46.7 against 0.84 |
| its last sweep was taken, from activation | s87 (west) | It was 451 ms after the median. *A slower machine:* threads that waited, 1.16 against 0.22 |
| answering for payouts | s75 (south) | It was last for 117 of 376. Its median answer took it 0.46 ms, against 1.36. *A slower machine:* threads that waited, 1.15 against 0.12 |
| answering for payouts | s35 (south) | It was last for 26 of 376. Its median answer took it 0.60 ms, against 1.36. *A slower machine:* threads that waited, 0.95 against 0.12 |
| answering for payouts | s63 (europe) | It was last for 25 of 376. Its median answer took it 0.47 ms, against 1.36. *A slower machine:* threads that waited, 1.16 against 0.12 |
| answering for sweeps | s95 (south) | It was last for 220 of 2972. Its median answer took it 5.80 ms, against 3.59. *A slower machine:* % stolen, 13.2 against 0.96 |
| answering for sweeps | s44 (asia) | It was last for 212 of 2972. Its median answer took it 5.33 ms, against 3.59. *The way there and back* |
| answering for sweeps | s28 (europe) | It was last for 210 of 2972. Its median answer took it 15.6 ms, against 3.59. *A slower machine:* % stolen, 31.3 against 0.96 |
| the slowest 1% of requests |  | They waited 254 ms more than the typical: 91.9 in "its batch waits for a block", 40.4 in "until the answers are in", 26.2 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 412 | 16.1 | 44 kB by b2 (west) | 127 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 1 kB by b1 (east), 1 kB by b1 (east) |
| 178 | 52.9 | 2 kB by b2 (west) | -220 |  |
| 178 | 28.6 | 1 kB by b2 (west) | -218 |  |
| 170 | 31.2 | 0 kB by b2 (west) | -237 |  |
| 169 | 28.7 | 0 kB by b2 (west) | -242 |  |
| 168 | 50.8 | 6 kB by b2 (west) | -239 |  |
