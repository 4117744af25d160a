# Where the time went in the handover to epoch 1

Clocks were up to 123 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.5 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 562 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 2088 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.52 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.8 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.8 | 8.07 | the 1678 s that signers computed, on their 208 processors |
| The handover, s | 60.0 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 440 | 439 | 7 | 461 | 555 | 81.6 | 9735 | 337 |
| 5 | 29.2 | 31 | 7 | 421 | 530 | 78.2 | 20460 | 283 |
| 10 | 37.2 | 36.4 | 6.80 | 430 | 512 | 81.6 | 19041 | 296 |
| 15 | 250 | 234 | 4.20 | 1743 | 1992 | 633 | 10461 | 1515 |
| 20 | 53.8 | 69.4 | 5 | 661 | 878 | 146 | 21483 | 562 |
| 25 | 34 | 33.2 | 6 | 740 | 1014 | 149 | 16030 | 625 |
| 30 | 24.2 | 25 | 6.40 | 690 | 829 | 201 | 479 | 604 |
| 35 | 31 | 31.2 | 6.40 | 650 | 794 | 131 | 0 | 560 |
| 40 | 35.8 | 34.8 | 6.20 | 627 | 744 | 138 | 1.40 | 504 |
| 45 | 56.4 | 57.8 | 6.20 | 636 | 820 | 149 | 2.80 | 571 |
| 50 | 38 | 38.2 | 6.20 | 617 | 702 | 74.8 | 0 | 452 |
| 55 | 77.8 | 77.4 | 6.08 | 612 | 739 | 174 | 0 | 550 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 128 | 0.21 | 0.26 | 0.33 | 0.07 |
| posted its verdict | 128 | 0.81 | 0.87 | 0.95 | 0.08 |
| proved its share | 128 | 1.30 | 1.37 | 1.42 | 0.05 |
| read the activation | 131 | 1.72 | 1.77 | 1.78 | 0.01 |
| its last sweep was taken, from activation | 102 | 27.3 | 27.7 | 27.9 | 0.20 |
| the same for all coins | 488467 | 13.3 | 25.4 | 45.6 | 20.3 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 343 | 343 | 0 |
| a signer has synced it | 104 | 323 | 354 | 379 | 25.1 |
| a member has answered for a payout, from the session's opening | 85 | 77.1 | 113 | 127 | 13.8 |
| the same for a sweep | 68 | 108 | 138 | 159 | 20.5 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 269 | 405 |
| in that one's queue, and for nonces | 706 | 901 |
| earlier parts, and sessions that failed | 46.9 | 4.97 |
| until the last part's answers are in | 311 | 264 |
| added up | 15.3 | 13.3 |
| submitted and taken | 36.1 | 38.5 |

## Single requests

These are means in ms, over the middle fifth of the 5535 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.44 | 0.62 |
| to a gateway | 27.7 | 94.6 |
| in the gateway | 0.25 | 4.06 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.17 | 10.8 |
| admitted | 0.52 | 0.67 |
| until a proposal that holds | 35.0 | 85.3 |
| its batch waits for a block | 33.8 | 1070 |
| notarized | 150 | 189 |
| final | 89.2 | 129 |
| delivered to the coordinator | 4.75 | 109 |
| applied | 3.42 | 7.76 |
| synced | 1.08 | 3.88 |
| earlier payouts are taken | 58.2 | 27.5 |
| until a session opens | 0.11 | 2.36 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 138 | 234 |
| added up | 0.11 | 0.11 |
| until it is submitted | 1.77 | 2.04 |
| Bitcoin's node takes it | 15.4 | 15.3 |
| **all stages** | 565 | 1987 |
| **the measured wait** | 563 | 1985 |
| unexplained | -2.41 (-0.4%) | -1.70 (-0.1%) |

## What the machines did

This is for the 25.4 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.53; 0.74 | 0.45; 0.55 | 0.29; 0.34 | 0.47; 0.61 | 0.60 |
| its threads waited for one | 0.19; 1.17 | 0.18; 1.67 | 0.02; 0.12 | 0.26; 0.61 | 0.04 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 39.8; 57.8 | 28.9; 31.7 | 12.5; 16.5 | 27.3; 42.5 | 13.8 |
| stolen by other tenants, % | 1.23; 33.5 | 8.04; 56.7 | 1.01; 10.7 | 2.16; 19.6 | 2.46 |
| waiting for a disk, % | 0.12; 0.27 | 0.22; 0.80 | 0; 0 | 0.06; 0.08 | 0.03 |
| idle, % | 58.3; 84.4 | 63.5; 67.6 | 78.6; 87.3 | 67.0; 80.8 | 83.7 |
| its disk was busy, % | 0.60; 3.13 | 2.02; 15.7 | 0; 0.02 | 0.28; 0.43 | 0.44 |
| it sent, MB/s | 4.06; 4.95 | 3.12; 4.00 | 0.36; 0.38 | 86.6; 97.1 | 0.48 |
| it received, MB/s | 7.36; 8.14 | 1.14; 1.27 | 0.55; 0.66 | 5.33; 10.00 | 4.56 |
| over its loopback, MB/s | 7.52; 8.44 | 1.93; 2.09 | 0.69; 0.81 | 5.55; 10.1 | 4.70 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 104 | 3.61 | 28.4 | 5.38; 31.9 |
| Signer | `syncing` | 104 | 0.95 | 7.07 | 1.53; 9.01 |
| Signer | `turn` | 104 | 0.76 | 510 | 25.3; 48.5 |
| Signer | `signing` | 5 | 194 | 1037 | 28.6; 62.4 |
| Signer | `background_turn` | 102 | 3.22 | 97.9 | 26.4; 51.0 |
| Signer | `background_signing` | 102 | 295 | 861 | 31.1; 50.9 |
| Signer | `submission` | 104 | 16.9 | 80.1 | 14.3; 24.9 |
| Replica | `admission` | 5 | 0.48 | 50.0 | 5.49; 23.1 |
| Replica | `proposal` | 1 | 39.3 | 261 | 29.4 |
| Replica | `votes` | 5 | 155 | 437 | 98.8; 98.9 |
| Replica | `delivery` | 5 | 0.80 | 88.3 | 1.35; 14.1 |
| Replica | `applying` | 5 | 3.59 | 84.2 | 5.44; 16.8 |
| Gateway | `intake` | 4 | 0.24 | 7.17 | 4.26; 4.84 |
| Gateway | `decision` | 4 | 462 | 1599 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 3.06 | 13.2 | 4.68; 5.89 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101, s106, s111, s116, s121, s126, s129 | *A fault.* They read no block for over 3 s |
| posted its dealing | s52 (west) | It was 119 ms after the median, and had the block 39.9 ms after it. *A slower machine:* % stolen, 41.1 against 0.90 |
| posted its verdict | s55 (south) | It was 136 ms after the median, and had the block 119 ms after it. *A slower machine:* % stolen, 43.2 against 1.04 |
| proved its share | s55 (south) | It was 127 ms after the median, and had the block 98.7 ms after it. *A slower machine:* % stolen, 43.2 against 1.22 |
| read the activation | s55 (south) | It was 59.4 ms after the median, and had the block 59.4 ms after it. *A slower machine:* % stolen, 42.0 against 1.20 |
| its last sweep was taken, from activation | s48 (europe) | It was 587 ms after the median. Its machine was like the others |
| answering for payouts | s55 (south) | It was last for 84 of 368. Its median answer took it 3.06 ms, against 0.92. *A slower machine:* % stolen, 37.4 against 1.26 |
| answering for payouts | s79 (asia) | It was last for 24 of 368. Its median answer took it 71.1 ms, against 0.92. *A slower machine:* % stolen, 21.1 against 1.26 |
| answering for payouts | s15 (south) | It was last for 20 of 368. Its median answer took it 0.75 ms, against 0.92. *The way there and back* |
| answering for sweeps | s55 (south) | It was last for 324 of 2973. Its median answer took it 16.0 ms, against 3.18. *A slower machine:* % stolen, 37.4 against 1.26 |
| answering for sweeps | s79 (asia) | It was last for 188 of 2973. Its median answer took it 4.17 ms, against 3.18. *A slower machine:* % stolen, 21.1 against 1.26 |
| answering for sweeps | s8 (europe) | It was last for 152 of 2973. Its median answer took it 10.8 ms, against 3.18. *A slower machine:* threads that waited, 0.22 against 0.09 |
| the slowest 1% of requests |  | They waited 1423 ms more than the typical: 1036 in "its batch waits for a block", 105 in "delivered to the coordinator", 96.0 in "until the answers are in" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 633 | 17.1 | 95 kB by b2 (west) | 271 | 7 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 253 | 17.8 | 47 kB by b2 (west) | -160 |  |
| 201 | 31.2 | 0 kB by b2 (west) | -224 |  |
| 195 | 33.4 | 0 kB by b2 (west) | -273 |  |
| 174 | 55.6 | 8 kB by b2 (west) | -220 |  |
| 174 | 31.4 | 4 kB by b2 (west) | -232 |  |
