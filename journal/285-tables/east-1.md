# Where the time went in the handover to epoch 1

Clocks were up to 55.3 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.6 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 532 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 818 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.20 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.7 | 28.2 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.7 | 8.09 | the 1326 s that signers computed, on their 164 processors |
| The handover, s | 60.4 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 440 | 438 | 8 | 415 | 499 | 67.7 | 11484 | 294 |
| 5 | 31.2 | 33.8 | 8 | 396 | 487 | 66.4 | 23430 | 272 |
| 10 | 101 | 82.6 | 8 | 390 | 453 | 74.9 | 16401 | 270 |
| 15 | 285 | 301 | 6 | 638 | 793 | 384 | 10560 | 561 |
| 20 | 67 | 49 | 6.20 | 633 | 789 | 122 | 20922 | 472 |
| 25 | 56 | 59.2 | 5.80 | 646 | 760 | 130 | 14650 | 531 |
| 30 | 58 | 53.6 | 6.40 | 586 | 699 | 184 | 255 | 536 |
| 35 | 61 | 78.4 | 6.40 | 593 | 677 | 63.5 | 0 | 442 |
| 40 | 67.8 | 71 | 6.40 | 613 | 757 | 128 | 1.20 | 493 |
| 45 | 29 | 27.8 | 6 | 614 | 707 | 164 | 1.20 | 493 |
| 50 | 36.2 | 30.8 | 6.40 | 580 | 684 | 106 | 0 | 463 |
| 55 | 38.6 | 36.0 | 6.35 | 601 | 712 | 174 | 0 | 498 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 100 | 0.20 | 0.23 | 0.32 | 0.09 |
| posted its verdict | 100 | 0.68 | 0.70 | 0.73 | 0.03 |
| proved its share | 100 | 1.05 | 1.08 | 1.13 | 0.06 |
| read the activation | 103 | 1.40 | 1.42 | 1.44 | 0.02 |
| its last sweep was taken, from activation | 80 | 27.2 | 27.7 | 27.8 | 0.14 |
| the same for all coins | 488518 | 13.2 | 25.2 | 46.2 | 21.0 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 310 | 341 | 341 | 0 |
| a signer has synced it | 82 | 322 | 345 | 350 | 4.49 |
| a member has answered for a payout, from the session's opening | 66 | 76.6 | 93.1 | 102 | 9.05 |
| the same for a sweep | 55 | 108 | 139 | 167 | 27.3 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 245 | 325 |
| in that one's queue, and for nonces | 859 | 877 |
| earlier parts, and sessions that failed | 63.2 | 1.29 |
| until the last part's answers are in | 321 | 254 |
| added up | 16.8 | 12.9 |
| submitted and taken | 34.3 | 34.9 |

## Single requests

These are means in ms, over the middle fifth of the 6366 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.45 | 0.52 |
| to a gateway | 25.0 | 36.4 |
| in the gateway | 0.35 | 0.37 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 5.70 | 4.40 |
| admitted | 0.72 | 0.59 |
| until a proposal that holds | 26.9 | 33.7 |
| its batch waits for a block | 26.6 | 111 |
| notarized | 149 | 174 |
| final | 86.3 | 108 |
| delivered to the coordinator | 6.80 | 28.9 |
| applied | 6.53 | 4.33 |
| synced | 1.70 | 3.27 |
| earlier payouts are taken | 37.1 | 110 |
| until a session opens | 0.17 | 0.12 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 133 | 151 |
| added up | 0.15 | 0.13 |
| until it is submitted | 2.27 | 1.84 |
| Bitcoin's node takes it | 15.3 | 16.2 |
| **all stages** | 524 | 784 |
| **the measured wait** | 521 | 782 |
| unexplained | -2.61 (-0.5%) | -2.48 (-0.3%) |

## What the machines did

This is for the 25.2 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.55; 0.75 | 0.41; 0.48 | 0.29; 0.37 | 0.42; 0.63 | 0.64 |
| its threads waited for one | 0.22; 1.51 | 0.23; 0.29 | 0.03; 0.08 | 0.22; 0.64 | 0.03 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 41.0; 61.6 | 28.1; 31.8 | 12.9; 17.9 | 23.1; 39.5 | 14.3 |
| stolen by other tenants, % | 1.46; 47.9 | 3.78; 13.7 | 1.41; 9.74 | 1.23; 21.0 | 1.74 |
| waiting for a disk, % | 0.15; 0.36 | 0.30; 0.40 | 0; 0 | 0.04; 0.09 | 0.04 |
| idle, % | 56.3; 87.9 | 64.0; 71.3 | 85.1; 88.7 | 60.2; 84.9 | 83.9 |
| its disk was busy, % | 0.79; 5.20 | 2.81; 3.82 | 0.02; 0.05 | 0.22; 0.67 | 0.55 |
| it sent, MB/s | 4.14; 4.60 | 2.61; 3.29 | 0.41; 0.52 | 71.1; 73.2 | 0 |
| it received, MB/s | 7.48; 10.9 | 1.16; 5.23 | 0.51; 0.52 | 5.14; 17.5 | 9.74 |
| over its loopback, MB/s | 7.62; 8.00 | 1.97; 2.03 | 0.65; 0.66 | 5.35; 13.9 | 4.27 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 82 | 2.98 | 18.3 | 5.78; 34.8 |
| Signer | `syncing` | 82 | 0.92 | 9.45 | 2.05; 15.0 |
| Signer | `turn` | 82 | 0.64 | 150 | 14.7; 63.6 |
| Signer | `signing` | 3 | 182 | 355 | 27.7; 61.5 |
| Signer | `background_turn` | 80 | 3.40 | 106 | 28.0; 51.4 |
| Signer | `background_signing` | 80 | 303 | 728 | 41.2; 56.9 |
| Signer | `submission` | 82 | 15.9 | 81.5 | 16.4; 32.3 |
| Replica | `admission` | 5 | 0.38 | 2.49 | 6.14; 7.29 |
| Replica | `proposal` | 1 | 28.8 | 151 | 30.7 |
| Replica | `votes` | 5 | 156 | 344 | 99.2; 99.4 |
| Replica | `delivery` | 5 | 0.67 | 3.45 | 1.69; 2.02 |
| Replica | `applying` | 5 | 2.74 | 11.2 | 5.94; 6.26 |
| Gateway | `intake` | 4 | 0.21 | 6.80 | 3.52; 4.39 |
| Gateway | `decision` | 4 | 316 | 592 | 100.0; 100.0 |
| Gateway | `applying` | 4 | 2.52 | 9.21 | 4.63; 6.26 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101 | *A fault.* They read no block for over 3 s |
| posted its dealing | s101 (east) | It was 118 ms after the median, and had the block -14.8 ms after it. *A slower machine:* % stolen, 29.1 against 0.99 |
| posted its verdict | s84 (asia) | It was 54.5 ms after the median, and had the block 28.5 ms after it. *A slower machine:* % stolen, 53.1 against 1.13 |
| proved its share | s73 (europe) | It was 81.0 ms after the median, and had the block 79.1 ms after it. *A slower machine:* % stolen, 52.2 against 1.22 |
| read the activation | s84 (asia) | It was 44.0 ms after the median, and had the block 44.0 ms after it. *A slower machine:* % stolen, 54.2 against 1.31 |
| its last sweep was taken, from activation | s67 (west) | It was 585 ms after the median. Its machine was like the others |
| answering for payouts | s5 (south) | It was last for 71 of 403. Its median answer took it 0.31 ms, against 0.65. *A slower machine:* % stolen, 13.0 against 1.41 |
| answering for payouts | s73 (europe) | It was last for 29 of 403. Its median answer took it 0.35 ms, against 0.65. *A slower machine:* % stolen, 39.0 against 1.41 |
| answering for payouts | s50 (south) | It was last for 27 of 403. Its median answer took it 0.34 ms, against 0.65. *The way there and back* |
| answering for sweeps | s4 (asia) | It was last for 341 of 2972. Its median answer took it 11.5 ms, against 3.38. *A slower machine:* % stolen, 24.3 against 1.41 |
| answering for sweeps | s84 (asia) | It was last for 266 of 2972. Its median answer took it 13.7 ms, against 3.38. *A slower machine:* % stolen, 39.4 against 1.41 |
| answering for sweeps | s73 (europe) | It was last for 248 of 2972. Its median answer took it 15.6 ms, against 3.38. *A slower machine:* % stolen, 39.0 against 1.41 |
| the slowest 1% of requests |  | They waited 261 ms more than the typical: 84.1 in "its batch waits for a block", 73.0 in "earlier payouts are taken", 25.1 in "notarized" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 384 | 15.8 | 30 kB by b2 (west) | 113 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 184 | 33.0 | 1 kB by b2 (west) | -217 |  |
| 182 | 16.2 | 40 kB by b2 (west) | -94.9 | 0 kB by b1 (east) |
| 174 | 56.1 | 1 kB by b2 (west) | -218 |  |
| 170 | 33.2 | 6 kB by b2 (west) | -249 |  |
| 167 | 56.3 | 0 kB by b2 (west) | -236 |  |
