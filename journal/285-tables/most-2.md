# Where the time went in the handover to epoch 1

Clocks were up to 117 ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that node. It is exact if both ways are as long, and otherwise wrong by at most 87.8 ms, which moves time between stages. No stamp was dropped.

## How long it took, and the limit

|  | Took | Limit | How the limit is counted |
|---|---|---|---|
| The median wait, ms | 582 | 275 | the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum |
| The p99 of the worst 5 s, ms | 912 | 470 | the same, without the nodes that a fault struck |
| Key generation, s | 1.39 | 0.92 | three rounds of the log to the furthest member, and one of signing |
| The sweep, s | 27.6 | 28.1 | the vbytes of ours that the ledger took meanwhile, at the pace of its blocks |
| The sweep, if the ledger set no limit | 27.6 | 8.20 | the 1706 s that signers computed, on their 208 processors |
| The handover, s | 60.4 | 78.9 | key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both |

| From, s | Sent a second | Paid | Payouts | Median wait, ms | p99 | The log's longest gap | Coins swept a second | p99 until t signers have synced the block that accepts it |
|---|---|---|---|---|---|---|---|---|
| 0 | 426 | 426 | 7.40 | 421 | 506 | 98.3 | 10395 | 331 |
| 5 | 34.6 | 33.8 | 7 | 419 | 541 | 77.9 | 20493 | 278 |
| 10 | 40.2 | 38.8 | 7.20 | 419 | 509 | 76.7 | 19602 | 276 |
| 15 | 292 | 277 | 6 | 653 | 807 | 387 | 11682 | 560 |
| 20 | 40.4 | 54.2 | 5.80 | 649 | 751 | 140 | 20988 | 480 |
| 25 | 28.2 | 30.2 | 6.20 | 671 | 797 | 171 | 14013 | 560 |
| 30 | 66.6 | 68.4 | 6.40 | 637 | 775 | 140 | 516 | 538 |
| 35 | 31 | 28.4 | 6.60 | 595 | 689 | 71.1 | 0 | 450 |
| 40 | 83.4 | 85.6 | 6.40 | 668 | 794 | 213 | 2 | 647 |
| 45 | 42.2 | 41.2 | 6.60 | 670 | 773 | 198 | 2 | 576 |
| 50 | 47.2 | 47.4 | 6.40 | 668 | 910 | 164 | 0 | 658 |
| 55 | 71.5 | 72.3 | 6.37 | 650 | 819 | 175 | 0 | 550 |

## When the machines finished

| From the last approval, s | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| posted its dealing | 128 | 0.20 | 0.23 | 0.26 | 0.03 |
| posted its verdict | 128 | 0.81 | 0.84 | 0.86 | 0.02 |
| proved its share | 128 | 1.22 | 1.25 | 1.26 | 0.01 |
| read the activation | 131 | 1.57 | 1.60 | 1.61 | 0 |
| its last sweep was taken, from activation | 102 | 27.1 | 27.6 | 27.7 | 0.13 |
| the same for all coins | 488465 | 13.4 | 24.9 | 46.3 | 21.4 |

| The median round, ms | How many | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| a replica has a block as final, from its proposal | 5 | 312 | 341 | 341 | 0 |
| a signer has synced it | 104 | 324 | 348 | 359 | 11.4 |
| a member has answered for a payout, from the session's opening | 85 | 77.4 | 118 | 126 | 8.14 |
| the same for a sweep | 69 | 111 | 140 | 183 | 42.3 |

| The mean sweep, ms | The first 90% of coins | The rest |
|---|---|---|
| from its proposal to its coordinator's disk | 241 | 331 |
| in that one's queue, and for nonces | 787 | 892 |
| earlier parts, and sessions that failed | 54.8 | 7.32 |
| until the last part's answers are in | 330 | 267 |
| added up | 16.7 | 13.3 |
| submitted and taken | 37.8 | 37.6 |

## Single requests

These are means in ms, over the middle fifth of the 6043 waits and over the slowest 1%. Another 0 requests were refused or never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the ledger's record. Time beside a missing stamp is unexplained.

| Stage | Typical | Slowest 1% |
|---|---|---|
| in the client | 0.44 | 0.44 |
| to a gateway | 34.1 | 50.2 |
| in the gateway | 0.29 | 1.61 |
| deferred, and sent again | 0 | 0 |
| to the leader that proposes it | 4.72 | 31.5 |
| admitted | 0.54 | 0.53 |
| until a proposal that holds | 30.5 | 40.3 |
| its batch waits for a block | 14.8 | 71.6 |
| notarized | 171 | 193 |
| final | 100 | 149 |
| delivered to the coordinator | 3.67 | 8.63 |
| applied | 4.40 | 1.91 |
| synced | 1.52 | 1.34 |
| earlier payouts are taken | 55.2 | 101 |
| until a session opens | 0.22 | 0.10 |
| sessions that did not finish first | 0 | 0 |
| until the answers are in | 138 | 158 |
| added up | 0.14 | 0.15 |
| until it is submitted | 2.11 | 2.41 |
| Bitcoin's node takes it | 16.8 | 28.2 |
| **all stages** | 579 | 840 |
| **the measured wait** | 575 | 827 |
| unexplained | -3.57 (-0.6%) | -13.1 (-1.6%) |

## What the machines did

This is for the 24.9 s from activation until 90% of the coins were swept. Cells give the median node and the highest, of those that no fault struck. Nodes that share a machine share its figures.

|  | Signer | Replica | Gateway | Ledger | Load |
|---|---|---|---|---|---|
| the node computed, in processors | 0.55; 0.73 | 0.42; 0.48 | 0.30; 0.36 | 0.50; 0.63 | 0.59 |
| its threads waited for one | 0.20; 1.83 | 0.19; 0.21 | 0.02; 0.14 | 0.28; 0.78 | 0.02 |
| the machine has processors | 2; 2 | 4; 4 | 4; 4 | 3; 3 | 8 |
| they were busy, % | 40.9; 58.7 | 28.4; 32.7 | 13.5; 16.6 | 29.3; 43.5 | 13.8 |
| stolen by other tenants, % | 1.39; 47.1 | 4.40; 7.12 | 0.53; 17.4 | 1.08; 20.5 | 1.72 |
| waiting for a disk, % | 0.14; 0.27 | 0.28; 0.32 | 0; 0 | 0.04; 0.09 | 0.03 |
| idle, % | 56.3; 84.8 | 64.5; 71.8 | 77.2; 88.5 | 69.6; 81.5 | 84.4 |
| its disk was busy, % | 0.64; 4.33 | 2.28; 2.52 | 0; 0.02 | 0.25; 0.42 | 0.53 |
| it sent, MB/s | 4.21; 5.08 | 3.00; 4.24 | 0.35; 0.41 | 86.5; 96.1 | 0.46 |
| it received, MB/s | 7.55; 8.20 | 1.11; 1.18 | 0.48; 0.62 | 5.46; 10.5 | 4.57 |
| over its loopback, MB/s | 7.71; 8.40 | 1.92; 2.07 | 0.62; 0.76 | 5.70; 10.6 | 4.71 |

These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.

| Role | Stage | Nodes | Median, ms | p99 | In it, % of the time |
|---|---|---|---|---|---|
| Signer | `applying` | 104 | 3.58 | 21.8 | 5.61; 43.0 |
| Signer | `syncing` | 104 | 0.96 | 8.67 | 1.64; 14.3 |
| Signer | `turn` | 104 | 0.67 | 155 | 11.1; 57.7 |
| Signer | `signing` | 3 | 193 | 281 | 28.9; 64.8 |
| Signer | `background_turn` | 102 | 3.33 | 100 | 27.2; 56.3 |
| Signer | `background_signing` | 102 | 315 | 831 | 33.9; 61.6 |
| Signer | `submission` | 104 | 17.2 | 87.1 | 15.5; 35.2 |
| Replica | `admission` | 5 | 0.36 | 2.17 | 5.76; 6.04 |
| Replica | `proposal` | 1 | 32.2 | 150 | 34.7 |
| Replica | `votes` | 5 | 154 | 343 | 99.4; 99.4 |
| Replica | `delivery` | 5 | 0.71 | 3.04 | 1.25; 1.40 |
| Replica | `applying` | 5 | 3.32 | 9.36 | 5.34; 5.99 |
| Gateway | `intake` | 4 | 0.23 | 8.57 | 3.26; 4.24 |
| Gateway | `decision` | 4 | 443 | 609 | 99.9; 100.0 |
| Gateway | `applying` | 4 | 3.19 | 13.3 | 5.12; 7.07 |

## Why the last ones were last

| Phase | Who | Why |
|---|---|---|
| following the log | b1, b6, g1, p1, s1, s6, s11, s16, s21, s26, s31, s36, s41, s46, s51, s56, s61, s66, s71, s76, s81, s86, s91, s96, s101, s106, s111, s116, s121, s126, s129 | *A fault.* They read no block for over 3 s |
| posted its dealing | s131 (europe) | It was 61.5 ms after the median, and had the block 15.0 ms after it. *A slower machine:* threads that waited, 0.18 against 0.02 |
| posted its verdict | s79 (asia) | It was 55.1 ms after the median, and had the block 35.1 ms after it. *A slower machine:* % stolen, 41.3 against 1.53 |
| proved its share | s8 (europe) | It was 42.7 ms after the median, and had the block 34.4 ms after it. *Waiting for the log* |
| read the activation | s110 (south) | It was 35.7 ms after the median, and had the block 35.7 ms after it. *A slower machine:* % stolen, 10.1 against 1.54 |
| its last sweep was taken, from activation | s39 (asia) | It was 653 ms after the median. *A slower machine:* % stolen, 12.2 against 1.28 |
| answering for payouts | s79 (asia) | It was last for 35 of 395. Its median answer took it 81.4 ms, against 0.71. *A slower machine:* % stolen, 40.8 against 1.18 |
| answering for payouts | s40 (south) | It was last for 24 of 395. Its median answer took it 0.39 ms, against 0.71. *A slower machine:* threads that waited, 0.23 against 0.10 |
| answering for payouts | s45 (south) | It was last for 21 of 395. Its median answer took it 0.53 ms, against 0.71. *A slower machine:* % stolen, 12.2 against 1.18 |
| answering for sweeps | s79 (asia) | It was last for 433 of 2972. Its median answer took it 30.9 ms, against 3.29. *A slower machine:* % stolen, 40.8 against 1.18 |
| answering for sweeps | s83 (europe) | It was last for 232 of 2972. Its median answer took it 16.9 ms, against 3.29. *A slower machine:* threads that waited, 0.28 against 0.10 |
| answering for sweeps | s19 (asia) | It was last for 213 of 2972. Its median answer took it 5.98 ms, against 3.29. *A slower machine:* threads that waited, 0.25 against 0.10 |
| the slowest 1% of requests |  | They waited 252 ms more than the typical: 56.7 in "its batch waits for a block", 49.3 in "final", 45.9 in "earlier payouts are taken" |

| The log's longest gaps, ms | At, s | The block that ended it | Proposed after, ms | Proposals that failed in it |
|---|---|---|---|---|
| 387 | 15.4 | 20 kB by b2 (west) | 116 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 213 | 43.0 | 12 kB by b2 (west) | -232 |  |
| 198 | 45.0 | 24 kB by b2 (west) | -264 |  |
| 177 | 15.8 | 40 kB by b2 (west) | -96.6 | 0 kB by b1 (east), 0 kB by b1 (east), 0 kB by b1 (east) |
| 175 | 43.3 | 23 kB by b2 (west) | -288 |  |
| 175 | 56.6 | 14 kB by b2 (west) | -240 |  |
